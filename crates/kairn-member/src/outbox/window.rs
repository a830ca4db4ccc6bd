//! Assigns sequence numbers, and decides which commands the windows have room for.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use kairn_api::PacerLimits;
use kairn_protocol::limits::SEQUENCE_WINDOW;

use super::command::{Attempt, Effect, OpenCommand};

/// Trades use half of the sequence window, which leaves the rest to funding commands.
const TRADE_WINDOW: u64 = SEQUENCE_WINDOW as u64 / 2;
/// A group costs the network as much as about 50 trades, so it backs off further than a bundle or an entry.
pub(super) const GROUP_PACING: PacerLimits = PacerLimits {
    idle_interval: Duration::ZERO,
    busy_interval: Duration::from_millis(5),
    max_interval: Duration::from_millis(32),
    backoff_percent: 300,
};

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

/// A command that awaits the stream gets a new sequence before it is sent, so its present one does not
/// count. Nor does a group that a quota refuses, which later ones displace. `max_partial_count` is given for a
/// group that has room for more trades, and limits the unanswered groups of that kind.
pub(super) fn has_room_for_group(
    open: &OpenCommands,
    sequences: &Sequences,
    max_partial_count: Option<usize>,
) -> bool {
    let oldest = open.iter().find(|(_, open)| {
        !matches!(open.attempt(), Attempt::AwaitingStream(_)) && !open.is_refused
    });
    let own_groups = open.values().filter(|open| !open.is_inherited);
    oldest.is_none_or(|(oldest, _)| sequences.next.saturating_sub(*oldest) < TRADE_WINDOW)
        && max_partial_count
            .is_none_or(|count| own_groups.filter(|it| it.is_partial).count() < count)
}

/// A refused row does not count, because each counterparty can have one for as long as a quota is full.
pub(super) fn count_unanswered_trades(open: &OpenCommands) -> usize {
    let groups = open.values().filter(|open| !open.is_inherited && !open.is_refused);
    groups.map(|open| open.trade_count).sum()
}

/// Stops sending the groups that would hold back `sequence`. The client does not send past the window
/// of its oldest unanswered command, and a group can be refused for as long as the member does not fund.
pub(super) fn displace_groups(open: &mut OpenCommands, sequence: u64, effects: &mut Vec<Effect>) {
    for (_, older) in open.range_mut(..=sequence.saturating_sub(SEQUENCE_WINDOW as u64)) {
        if older.stored.command.is_trade_group() && older.attempt() == Attempt::Sending {
            older.set_attempt(Attempt::Displaced, effects);
        }
    }
}

/// Sends the displaced groups that would no longer hold back a later command.
pub(super) fn resume_groups(open: &mut OpenCommands, effects: &mut Vec<Effect>) {
    let newest_command = open.iter().rev().find(|(_, open)| open.attempt() == Attempt::Sending);
    let first_sequence = newest_command
        .map_or(0, |(sequence, _)| (sequence + 1).saturating_sub(SEQUENCE_WINDOW as u64));
    for (_, group) in open.range_mut(first_sequence..) {
        if group.attempt() == Attempt::Displaced {
            group.set_attempt(Attempt::Sending, effects);
        }
    }
}
