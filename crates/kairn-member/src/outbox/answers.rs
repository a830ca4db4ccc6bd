//! Finds the trades of the outbox that another process of the member has got an answer for.
//!
//! That process may have grouped and signed them differently. Sending such a trade again could get it
//! accepted after the back office was told of its rejection.

use kairn_protocol::{
    Command, MemberId, NodeEpoch, Outcome, Receipt, Side, SignedCommand, TradeAck, TradeDate,
    TradeGroup, TradeRejection,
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
    pub has_new_answers: bool,
}

impl AnswerTracker {
    pub fn track_group(&mut self, group: &TradeGroup) {
        self.track_trades(&unpack_trades(group));
    }

    pub fn track_trades(&mut self, trades: &[NewTrade]) {
        for trade in trades {
            self.sequences.entry(compute_row_key(trade)).or_default();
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
        // Before rules 4, a flagged row is signed without its flag.
        let is_unflagged =
            !parts.holds_conflicts && NodeEpoch::from_sequence(command.sequence) > NodeEpoch(0);
        for trade in unpack_trades(group) {
            let is_conflict = acks.as_mut().and_then(Iterator::next)
                == Some(TradeAck::Rejected(TradeRejection::ConflictingTerms));
            if let Some(sequences) = self.sequences.get_mut(&compute_row_key(&trade)) {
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
        (trades.len() < row_count).then_some(trades)
    }
}

fn compute_row_key(trade: &NewTrade) -> RowKey {
    let (key, terms) = (trade.trade_id.compute_key(), &trade.terms);
    (key.hash_terms(terms), key.0 as u16, trade.trade_date, terms.counterparty, terms.side)
}
