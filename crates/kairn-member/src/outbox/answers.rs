//! Finds the trades of the outbox that another process of the member has got an answer for.
//!
//! That process may have grouped and signed them differently. Sending such a trade again could get it
//! accepted after the back office was told of its rejection.

use kairn_protocol::{
    Command, MemberId, NodeEpoch, Outcome, Receipt, Side, SignedCommand, TradeAck, TradeDate,
    TradeGroup, TradeId, TradeRejection,
};
use rustc_hash::FxHashMap;

use super::{NewTrade, queue::unpack_trades};

/// One of the member's own trades in 16 bytes, with 80 bits of a hash for its id and other terms.
type RowKey = (u64, u16, TradeDate, MemberId, Side);

/// The highest sequences under which the stream records a tracked trade, or 0.
#[derive(Default)]
struct AnswerSequences {
    unflagged: u64,
    /// It omits a conflict that held nothing, to which the row with the conflict flag has another answer.
    flagged: u64,
}

#[derive(Default)]
pub(super) struct AnswerTracker {
    sequences: FxHashMap<RowKey, AnswerSequences>,
    /// Each tracked trade with a padded id, without the padding, and whether the network has accepted it
    /// so under rules 4. Another node refuses the padded id, so the back office repeats it that way.
    trimmed_repeats: FxHashMap<RowKey, bool>,
    pub has_new_answers: bool,
}

impl AnswerTracker {
    pub fn track_group(&mut self, group: &TradeGroup) {
        self.track_trades(&unpack_trades(group));
    }

    pub fn track_trades(&mut self, trades: &[NewTrade]) {
        for trade in trades {
            self.sequences.entry(compute_row_key(trade)).or_default();
            if let Some(key) = compute_trimmed_key(trade) {
                self.trimmed_repeats.entry(key).or_default();
            }
        }
    }

    pub fn note_recorded(&mut self, command: &SignedCommand, outcome: &Outcome) {
        if self.sequences.is_empty() {
            return;
        }
        let Ok(parts) = command.decode_parts() else { return };
        let Command::SubmitTrades(group) = &parts.command else { return };
        let mut acks = match outcome {
            Outcome::Applied(Receipt::Trades(acks)) => Some(acks.iter()),
            _ => None,
        };
        // Before rules 4, which began node epochs, a flagged row was signed without its flag.
        let has_node_epoch = NodeEpoch::from_sequence(command.sequence) > NodeEpoch(0);
        let is_unflagged = !parts.holds_conflicts && has_node_epoch;
        for trade in unpack_trades(group) {
            let (key, ack) = (compute_row_key(&trade), acks.as_mut().and_then(Iterator::next));
            let is_conflict = ack == Some(TradeAck::Rejected(TradeRejection::ConflictingTerms));
            if let Some(TradeAck::Accepted(_) | TradeAck::Duplicate(_)) = ack
                && has_node_epoch
                && let Some(is_accepted) = self.trimmed_repeats.get_mut(&key)
            {
                (*is_accepted, self.has_new_answers) = (true, true);
            }
            if let Some(sequences) = self.sequences.get_mut(&key) {
                sequences.unflagged = sequences.unflagged.max(command.sequence);
                if !(is_unflagged && is_conflict) {
                    sequences.flagged = sequences.flagged.max(command.sequence);
                }
                self.has_new_answers = true;
            }
        }
    }

    /// If any trade of `group` was answered from `first_sequence` on, returns the others.
    pub fn filter_answered(
        &self,
        group: &TradeGroup,
        holds_conflicts: bool,
        first_sequence: u64,
    ) -> Option<Vec<NewTrade>> {
        let mut trades = unpack_trades(group);
        let row_count = trades.len();
        trades.retain(|trade| {
            let sequences = self.sequences.get(&compute_row_key(trade));
            sequences.map(|it| if holds_conflicts { it.flagged } else { it.unflagged })
                < Some(first_sequence)
        });
        if NodeEpoch::from_sequence(first_sequence) == NodeEpoch(0) {
            let is_repeated = |key| self.trimmed_repeats.get(&key) == Some(&true);
            trades.retain(|trade| !compute_trimmed_key(trade).is_some_and(is_repeated));
        }
        (trades.len() < row_count).then_some(trades)
    }
}

/// Returns the key of `trade` without the spaces around its id, if it has any.
fn compute_trimmed_key(trade: &NewTrade) -> Option<RowKey> {
    let id = trade.trade_id.as_bytes();
    let trade_id = TradeId::new(Some(id.trim_ascii()).filter(|it| it.len() < id.len())?)?;
    Some(compute_row_key(&NewTrade { trade_id, ..*trade }))
}

fn compute_row_key(trade: &NewTrade) -> RowKey {
    let (key, terms) = (trade.trade_id.compute_key(), &trade.terms);
    (key.hash_terms(terms), key.0 as u16, trade.trade_date, terms.counterparty, terms.side)
}

#[cfg(test)]
mod tests {
    use kairn_protocol::{NodeEpoch, TradeId};

    use super::*;
    use crate::{
        node_fixture::{BUYER, create_trades},
        outbox::queue::pack_trades,
    };

    #[test]
    fn padded_row_from_before_rules_4_is_dropped_once_its_trimmed_id_is_accepted() {
        let trimmed = create_trades(BUYER, 0..1)[0];
        let padded = NewTrade { trade_id: TradeId::new(b"TRADE-0 ").unwrap(), ..trimmed };
        let (mut tracker, group) = (AnswerTracker::default(), pack_trades(&[padded]));
        tracker.track_group(&group);
        assert_eq!(tracker.filter_answered(&group, false, 1), None);
        *tracker.trimmed_repeats.get_mut(&compute_row_key(&trimmed)).unwrap() = true;
        assert_eq!(tracker.filter_answered(&group, false, 1), Some(Vec::new()));
        assert_eq!(tracker.filter_answered(&group, false, NodeEpoch(1).claim_sequence()), None);
    }
}
