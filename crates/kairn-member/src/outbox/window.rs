//! Assigns sequence numbers, and decides which commands the ledger's sequence window has room for.

use std::collections::{BTreeMap, BTreeSet};

use kairn_protocol::limits::SEQUENCE_WINDOW;

use super::attempt::{Attempt, OpenCommand};

/// Trades use half of the sequence window, which leaves the rest to funding commands.
const TRADE_WINDOW: u64 = SEQUENCE_WINDOW as u64 / 2;

/// The commands without an outcome, by sequence.
pub(super) type OpenCommands = BTreeMap<u64, OpenCommand>;

pub(super) struct Sequences {
    next: u64,
    /// The highest `SEQUENCE_WINDOW` sequences that the stream has shown since the start.
    recorded: BTreeSet<u64>,
}

impl Sequences {
    pub fn new(next: u64) -> Self {
        Self { next, recorded: BTreeSet::new() }
    }

    pub fn peek_next(&self) -> u64 {
        self.next
    }

    pub fn skip_to(&mut self, sequence: u64) {
        self.next = self.next.max(sequence);
    }

    pub fn take_next(&mut self) -> u64 {
        // A process that lost its disk may have had the same command in flight under this sequence.
        // Signing it again would return that outcome, whose event the stream has already passed.
        while self.recorded.contains(&self.next) {
            self.next += 1;
        }
        self.next += 1;
        self.next - 1
    }

    pub fn note_recorded(&mut self, sequence: u64) {
        self.recorded.insert(sequence);
        if self.recorded.len() > SEQUENCE_WINDOW {
            self.recorded.pop_first();
        }
    }

    /// Returns whether the stream shows that the ledger's window has passed `sequence`.
    pub fn is_below_window(&self, sequence: u64) -> bool {
        self.recorded.len() == SEQUENCE_WINDOW
            && self.recorded.first().is_some_and(|start| sequence < *start)
    }
}

/// A command that awaits the stream gets a new sequence before it is sent, so it does not count.
pub(super) fn has_room_for_group(open: &OpenCommands, sequences: &Sequences) -> bool {
    let oldest = open.iter().find(|(_, open)| !matches!(open.attempt, Attempt::AwaitingStream(_)));
    oldest.is_none_or(|(oldest, _)| sequences.next.saturating_sub(*oldest) < TRADE_WINDOW)
}

/// Stops sending the groups that would hold back `sequence`. The client does not send past the window
/// of its oldest unanswered command, and a group can be refused for as long as the member does not fund.
pub(super) fn displace_groups(open: &mut OpenCommands, sequence: u64) {
    for (_, older) in open.range_mut(..=sequence.saturating_sub(SEQUENCE_WINDOW as u64)) {
        if older.stored.command.is_trade_group() && matches!(older.attempt, Attempt::Sending(_)) {
            older.attempt = Attempt::Displaced;
        }
    }
}

/// Returns the displaced and recovered commands whose sending would not hold back a later one.
pub(super) fn list_resumable(open: &mut OpenCommands) -> impl Iterator<Item = &mut OpenCommand> {
    let newest_command = open.iter().rev().find(|(_, open)| {
        !open.stored.command.is_trade_group() && matches!(open.attempt, Attempt::Sending(_))
    });
    let first_sequence = newest_command
        .map_or(0, |(sequence, _)| (sequence + 1).saturating_sub(SEQUENCE_WINDOW as u64));
    let candidates = open.range_mut(first_sequence..).map(|(_, open)| open);
    candidates.filter(|open| matches!(open.attempt, Attempt::Displaced))
}
