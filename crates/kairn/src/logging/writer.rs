//! Writes the log on its own thread, so that a reader that stops does not stop the node.
//!
//! The caller still waits briefly for each line. That keeps the order with other output, and loses
//! nothing at an exit or an abort, which a plain queue would.

use std::{
    io::{self, Write},
    sync::{Arc, Condvar, Mutex, MutexGuard},
    time::Duration,
};

/// After a line has taken this long, no caller waits until the queue has been written.
const WRITE_TIMEOUT: Duration = Duration::from_millis(100);
/// Further lines are dropped and counted.
const MAX_QUEUED_BYTES: usize = 1 << 20;
const POISONED_MESSAGE: &str = "nothing panics under the log's lock";

#[derive(Default)]
struct State {
    queue: Vec<Vec<u8>>,
    /// The bytes that have been queued, and those of them that have been written.
    accepted_bytes: usize,
    written_bytes: usize,
    dropped_line_count: u64,
    is_stalled: bool,
}

#[derive(Default)]
pub(super) struct LogWriter {
    state: Mutex<State>,
    changed: Condvar,
}

impl LogWriter {
    pub fn start(output: impl Write + Send + 'static) -> Arc<Self> {
        let writer = Arc::new(Self::default());
        let (builder, worker) =
            (std::thread::Builder::new().name("log".to_owned()), writer.clone());
        builder.spawn(move || worker.write_lines(output)).expect("cannot start a thread");
        writer
    }

    fn lock_state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect(POISONED_MESSAGE)
    }

    fn write_lines(&self, mut output: impl Write) {
        loop {
            let state = self.changed.wait_while(self.lock_state(), |state| state.queue.is_empty());
            let lines = std::mem::take(&mut state.expect(POISONED_MESSAGE).queue);
            // One write per line keeps the lines whole in a pipe that processes share.
            lines.iter().for_each(|line| _ = output.write_all(line));
            let mut state = self.lock_state();
            state.written_bytes += lines.iter().map(Vec::len).sum::<usize>();
            let dropped_line_count = std::mem::take(&mut state.dropped_line_count);
            state.is_stalled &= dropped_line_count > 0 || !state.queue.is_empty();
            drop(state);
            self.changed.notify_all();
            if dropped_line_count > 0 {
                tracing::warn!(dropped_line_count, "standard error was not read");
            }
        }
    }
}

impl Write for &LogWriter {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        let mut state = self.lock_state();
        if state.accepted_bytes - state.written_bytes >= MAX_QUEUED_BYTES {
            state.dropped_line_count += 1;
            return Ok(line.len());
        }
        state.queue.push(line.to_vec());
        state.accepted_bytes += line.len();
        let end_offset = state.accepted_bytes;
        self.changed.notify_all();
        let is_pending = |state: &mut State| !state.is_stalled && state.written_bytes < end_offset;
        let result = self.changed.wait_timeout_while(state, WRITE_TIMEOUT, is_pending);
        let (mut state, wait) = result.expect(POISONED_MESSAGE);
        state.is_stalled |= wait.timed_out();
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::io::{BufRead, BufReader};

    use super::*;

    #[test]
    fn unread_output_blocks_no_caller_and_keeps_the_first_lines() {
        let (reader, output) = io::pipe().unwrap();
        let writer = LogWriter::start(output);
        for number in 0..100_000 {
            (&*writer).write_all(format!("{number:099}\n").as_bytes()).unwrap();
        }
        assert!(writer.lock_state().dropped_line_count > 0);
        let numbers =
            BufReader::new(reader).lines().map(|line| line.unwrap().parse::<u32>().unwrap());
        assert!(numbers.take(10_000).eq(0..10_000));
    }
}
