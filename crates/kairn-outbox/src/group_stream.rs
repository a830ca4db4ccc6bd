//! The trade stream: its sequences, its groups in flight, and when a further one may be sent.

use std::{collections::VecDeque, ops::Range, time::Duration};

use kairn_api::{Backlog, Pacer, PacerLimits};
use kairn_protocol::{
    Outcome, RequestVersion, Signature,
    limits::{MAX_GROUP_TRADES, SEQUENCE_WINDOW},
};
use tokio::time::Instant;

use crate::{books_window::BooksWindow, row_table::RowHandle};

/// A group costs the network as much as about 50 trades, so it backs off further than a bundle or an entry.
const GROUP_PACING: PacerLimits = PacerLimits {
    idle_interval: Duration::ZERO,
    busy_interval: Duration::from_millis(5),
    max_interval: Duration::from_millis(32),
    tolerated_delay: Duration::from_millis(9),
    backoff_percent: 300,
};
/// A standing delay above this is an overload once it has lasted for [`OVERLOAD_DURATION`]. A failover is shorter.
const OVERLOAD_DELAY: Duration = Duration::from_millis(25);
const OVERLOAD_DURATION: Duration = Duration::from_millis(500);
/// The longest interval then. At the usual one, 320 members' groups take half of a replica's core, however small.
const MAX_OVERLOAD_INTERVAL: Duration = Duration::from_millis(80);
/// As many rows may be in flight as were answered in this period. Under overload the leader's queue then holds
/// about this much work. Much more would outlast the timeouts after which commands are sent again.
const ANSWER_PERIOD: Duration = Duration::from_secs(1);
const MIN_WINDOW_ROWS: usize = 512;
/// About half of the bytes that the leader queues for one signer.
const MAX_WINDOW_ROWS: usize = 1 << 18;

pub(crate) struct OpenGroup {
    pub sequence: u64,
    pub signature: Signature,
    /// Each row, with the version under which it was signed.
    pub rows: Vec<(RowHandle, RequestVersion)>,
    /// Whether the group had room for further rows.
    pub is_partial: bool,
    pub send_time: Instant,
    /// It waits here until the earlier groups have theirs. The flag says whether the member's stream has shown it.
    pub outcome: Option<(Outcome, bool)>,
}

pub(crate) struct GroupStream {
    pub next_sequence: u64,
    /// The groups whose results have not been read, in order.
    pub open: VecDeque<OpenGroup>,
    open_row_count: usize,
    pub books_window: BooksWindow,
    pacer: Pacer,
    /// A moving average of the rows answered per [`ANSWER_PERIOD`].
    answer_rate: usize,
    last_answer_time: Option<Instant>,
    /// Since when the standing delay has exceeded [`OVERLOAD_DELAY`].
    overload_start: Option<Instant>,
}

impl GroupStream {
    pub fn new(next_sequence: u64) -> Self {
        let (open, pacer) = (VecDeque::new(), Pacer::new(GROUP_PACING));
        Self {
            next_sequence,
            open,
            open_row_count: 0,
            books_window: BooksWindow::default(),
            pacer,
            answer_rate: 0,
            last_answer_time: None,
            overload_start: None,
        }
    }

    pub fn open_row_count(&self) -> usize {
        self.open_row_count
    }

    /// Returns the sequences from the first whose result has not been read, up to the next one.
    pub fn get_unread_sequences(&self) -> Range<u64> {
        self.open.front().map_or(self.next_sequence, |group| group.sequence)..self.next_sequence
    }

    /// Returns the most rows of different requests that go into one group.
    pub fn get_size_limit(&self) -> usize {
        self.answer_rate.clamp(MIN_WINDOW_ROWS, MAX_GROUP_TRADES)
    }

    /// Returns when to send rows that are ready from `ready_time`, or `None` while the windows have no room.
    pub fn find_send_time(&self, ready_time: Instant, is_full: bool) -> Option<Instant> {
        let count_partial = || self.open.iter().filter(|group| group.is_partial).count();
        let has_capacity = self.get_unread_sequences().count() < SEQUENCE_WINDOW / 2
            && self.open_row_count < self.answer_rate.clamp(MIN_WINDOW_ROWS, MAX_WINDOW_ROWS)
            && self.books_window.has_capacity()
            && (is_full || count_partial() < self.pacer.compute_window());
        let backlog = if is_full { Backlog::Full } else { Backlog::Trades };
        has_capacity.then(|| self.pacer.find_send_time(backlog, ready_time))
    }

    /// `group` has the next sequence.
    pub fn push_group(&mut self, group: OpenGroup) {
        self.pacer.record_send(group.send_time);
        self.open_row_count += group.rows.len();
        self.next_sequence += 1;
        self.open.push_back(group);
    }

    pub fn find_group(&mut self, sequence: u64) -> Option<&mut OpenGroup> {
        let index = self.open.binary_search_by_key(&sequence, |group| group.sequence).ok()?;
        self.open.get_mut(index)
    }

    fn update_max_interval(&mut self, now: Instant) {
        let is_delayed = self.pacer.get_excess_delay() > OVERLOAD_DELAY;
        self.overload_start = is_delayed.then(|| self.overload_start.unwrap_or(now));
        self.pacer.limits.max_interval = match self.overload_start {
            Some(start) if now - start >= OVERLOAD_DURATION => MAX_OVERLOAD_INTERVAL,
            _ => GROUP_PACING.max_interval,
        };
    }

    /// Removes the oldest group if it has an outcome, or with `is_forced` in any case.
    pub fn pop_group(&mut self, is_forced: bool, now: Instant) -> Option<OpenGroup> {
        let group = self.open.pop_front_if(|group| is_forced || group.outcome.is_some())?;
        self.open_row_count -= group.rows.len();
        if let Some((Outcome::Applied(_), is_in_stream)) = group.outcome {
            self.books_window.record_answer(group.sequence, group.rows.len(), is_in_stream);
        }
        if group.outcome.is_some() {
            self.pacer.record_answer(group.send_time, now);
            self.update_max_interval(now);
            let elapsed = self.last_answer_time.replace(now).map_or(ANSWER_PERIOD, |it| now - it);
            let weight = ANSWER_PERIOD.div_duration_f64(ANSWER_PERIOD + elapsed);
            self.answer_rate = ((self.answer_rate + group.rows.len()) as f64 * weight) as usize;
        }
        Some(group)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn interval_grows_beyond_its_usual_limit_only_during_a_lasting_delay() {
        let (mut stream, mut now) = (GroupStream::new(0), Instant::now());
        let intervals_ms =
            [(5, 100), (60, 400), (60, 400), (5, 100)].map(|(round_trip_ms, duration_ms)| {
                for _ in 0..duration_ms / 10 {
                    now += Duration::from_millis(10);
                    stream.pacer.record_answer(now - Duration::from_millis(round_trip_ms), now);
                    stream.update_max_interval(now);
                }
                stream.pacer.limits.max_interval.as_millis()
            });
        assert_eq!(intervals_ms, [32, 32, 80, 32]);
    }
}
