//! Keeps the flagged rows that the ledger rejected for their date, until their conflicts are held.
//!
//! The ledger compares such a row with no trade, although a pending trade with its id can still settle.
//! The rows come from the member's stream, so a restarted node and a standby find them too.

use std::{collections::BTreeMap, time::Duration};

use kairn_protocol::{
    Command, Instruction, LogIndex, Outcome, Receipt, SignedCommand, TradeAck, TradeNumber,
    TradeRejection,
};
use rustc_hash::{FxHashMap, FxHashSet};
use tokio::time::{Instant, sleep};

use super::{RowId, queue::unpack_trades};
use crate::{
    context::Context,
    request_order::{Position, TradeSubject},
};

pub(super) const OUTSIDE_WINDOW: TradeAck = TradeAck::Rejected(TradeRejection::DateOutsideWindow);
const HOLD_TIMEOUT: Duration = Duration::from_secs(1);
const POLL_INTERVAL: Duration = Duration::from_millis(50);
/// A node that is not active cannot send the hold, and the active one may never do so. It stores a checkpoint
/// that is overdue by this many bytes of the stream, which bounds what its restart reads.
const MAX_OVERDUE_BYTES: u64 = 256 << 20;

#[derive(Default)]
pub(super) struct ExpiredGroup {
    pub rows: Vec<RowId>,
    /// When the last request with each row arrived at this process.
    pub arrivals: FxHashMap<TradeSubject, Position>,
    /// The trades that the member has released under a higher sequence.
    released: FxHashSet<TradeNumber>,
    /// The ledger's next trade number at the rejection, once the stream has shown that.
    next_number: Option<TradeNumber>,
    /// A log index before the group's event, once the stream has shown that.
    previous_cursor: Option<LogIndex>,
}

impl ExpiredGroup {
    /// A rejected row leaves its id free, so it holds no trade that was accepted after the rejection.
    pub fn can_hold(&self, trade: TradeNumber) -> bool {
        self.next_number.is_some_and(|next| trade < next) && !self.released.contains(&trade)
    }
}

/// The groups by sequence.
#[derive(Default)]
pub(super) struct ExpiredGroups(pub BTreeMap<u64, ExpiredGroup>);

impl ExpiredGroups {
    /// Takes the answer to a row of this process, so that a release waits from now on.
    pub fn note_answer(&mut self, sequence: u64, row: RowId, arrival: Option<Position>) {
        let group = self.0.entry(sequence).or_default();
        group.rows.push(row);
        group.arrivals.extend(arrival.map(|arrival| (row.subject, arrival)));
    }

    pub fn note_recorded(
        &mut self,
        command: &SignedCommand,
        outcome: &Outcome,
        previous_cursor: LogIndex,
    ) {
        match outcome {
            Outcome::Applied(Receipt::Trades(acks))
                if acks.iter().any(|it| it == OUTSIDE_WINDOW) =>
            {
                let Ok(parts) = command.decode_parts() else { return };
                if let (Command::SubmitTrades(group), true) = (parts.command, parts.holds_conflicts)
                {
                    let rows = unpack_trades(&group).into_iter().zip(acks.iter());
                    let rows = rows.filter(|(_, ack)| *ack == OUTSIDE_WINDOW);
                    let group = self.0.entry(command.sequence).or_default();
                    group.rows = rows.map(|(trade, _)| RowId::new(&trade, true)).collect();
                    group.next_number = Some(acks.first_number);
                    group.previous_cursor = Some(previous_cursor);
                } else {
                    // Before rules 4, a flagged row is signed without its flag.
                    self.0.remove(&command.sequence);
                }
            }
            Outcome::Applied(_) if !self.0.is_empty() && !command.is_trade_group() => {
                let trades = match command.decode_command() {
                    Ok(Command::Release { trade }) => vec![trade],
                    Ok(Command::Instruct { instruction: Instruction::Release, trades }) => trades,
                    _ => return,
                };
                for (_, group) in self.0.range_mut(..command.sequence) {
                    group.released.extend(&trades);
                }
            }
            _ => {}
        }
    }

    pub fn iter_rows(&self) -> impl Iterator<Item = RowId> {
        self.0.values().flat_map(|group| group.rows.iter().copied())
    }

    /// Returns the groups that the stream has shown.
    pub fn iter_recorded(&self) -> impl Iterator<Item = (u64, &ExpiredGroup)> {
        self.0
            .iter()
            .filter(|(_, group)| group.previous_cursor.is_some())
            .map(|(key, group)| (*key, group))
    }

    fn delays_checkpoint(&self, cursor: LogIndex, is_active: bool, overdue_bytes: u64) -> bool {
        (is_active || overdue_bytes < MAX_OVERDUE_BYTES)
            && self.0.values().any(|group| group.previous_cursor.is_some_and(|it| it < cursor))
    }
}

/// Returns false if this node may still have to send a hold for a group before `cursor`, now or after a
/// promotion. A restart from a checkpoint at `cursor` would not find that group. `overdue_bytes` is the
/// length of the stream since a checkpoint became due.
pub async fn wait_for_expired_holds(
    context: &Context,
    cursor: LogIndex,
    overdue_bytes: u64,
) -> bool {
    let deadline = Instant::now() + HOLD_TIMEOUT;
    while context.outbox.read(|state| {
        state.expired.delays_checkpoint(cursor, state.role.check_active().is_ok(), overdue_bytes)
    }) {
        if !context.is_acting() || Instant::now() >= deadline {
            return false;
        }
        sleep(POLL_INTERVAL).await;
    }
    true
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn standby_delays_a_checkpoint_only_up_to_max_overdue_bytes() {
        let group = ExpiredGroup { previous_cursor: Some(5), ..Default::default() };
        let groups = ExpiredGroups([(1, group)].into());
        assert!(!groups.delays_checkpoint(5, false, 0));
        assert!(groups.delays_checkpoint(6, false, MAX_OVERDUE_BYTES - 1));
        assert!(!groups.delays_checkpoint(6, false, MAX_OVERDUE_BYTES));
        assert!(groups.delays_checkpoint(6, true, MAX_OVERDUE_BYTES));
    }
}
