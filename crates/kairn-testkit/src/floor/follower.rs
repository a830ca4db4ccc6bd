//! The floor's follower: it syncs whatever has arrived, and then acknowledges it.

use anyhow::{Context, Result, bail, ensure};
use mio::{Events, Token};

use super::{
    FloorSamples,
    config::Role,
    connection::{Connection, EventLoop, Message, Session},
    sync_file::SyncFile,
};

pub fn run_follower(
    id: u64,
    leader_address: &str,
    mut file: SyncFile,
    session: Session,
) -> Result<FloorSamples> {
    let (mut event_loop, mut events) = (EventLoop::new(session)?, Events::with_capacity(1));
    let mut leader =
        Connection::connect(leader_address, Role::Follower { id }, &event_loop, Token(0))?;
    leader.allow_data(32);
    let (mut data, mut started_run_id, mut is_stopped) = (Vec::new(), None, false);
    loop {
        event_loop.wait_for_events(&mut events, None)?;
        for event in &events {
            let is_open = leader.receive(event, |message| {
                match message {
                    Message::Data(bytes) => data.extend_from_slice(bytes),
                    Message::Start { run_id, duration_ms } => {
                        event_loop.start_load(duration_ms)?;
                        started_run_id = Some(run_id);
                    }
                    Message::Stop => is_stopped = true,
                    _ => bail!("the leader sent an unexpected message"),
                }
                // A follower that is far behind must not hold its whole backlog in memory.
                if data.len() >= SyncFile::LENGTH {
                    file.append_durably(&std::mem::take(&mut data))?;
                }
                Ok(!is_stopped)
            });
            ensure!(is_open.context("lost the leader")?, "the leader closed the connection");
        }
        if is_stopped {
            return Ok(file.into_samples(started_run_id.context("the run did not start")?));
        }
        file.append_durably(&data)?;
        data.clear();
        if let Some(durable_bytes) = file.take_progress() {
            leader.queue_message(&Message::Ack(durable_bytes));
        }
        leader.flush().context("cannot send to the leader")?;
    }
}
