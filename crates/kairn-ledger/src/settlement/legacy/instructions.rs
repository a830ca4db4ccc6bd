//! Holds and cancellations of unsettled trades.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    sync::Arc,
};

use kairn_protocol::{
    BatchId, Instruction, MemberId, Receipt, Rejection, RollReason, Side, Trade, TradeNumber,
};
use serde::{Deserialize, Serialize};

use super::{
    LegacySettlement, freeze::OpenBatch, matching::UnmatchedTrades, trade_list::get_counterparty,
};
use crate::settlement::{cover::MemberState, recording::check_order};

/// What the two parties have asked for one trade, each indexed by [`Side`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct TradeInstructions {
    pub is_held_by: [bool; 2],
    pub is_cancelled_by: [bool; 2],
}

impl TradeInstructions {
    pub fn is_cancelled(self) -> bool {
        self.is_cancelled_by == [true; 2]
    }

    pub fn is_withheld(self) -> bool {
        self.get_roll_reason(Side::Buy).is_some()
    }

    /// Returns why the trade may not settle, as the party on `side` sees it.
    pub fn get_roll_reason(self, side: Side) -> Option<RollReason> {
        if self.is_cancelled() {
            Some(RollReason::Cancelling)
        } else if self.is_held_by[side as usize] {
            Some(RollReason::OwnHold)
        } else {
            self.is_held_by.contains(&true).then_some(RollReason::CounterpartyHold)
        }
    }
}

/// The unsettled trades that have a hold or a cancellation, or are unmatched. The skipped fields are
/// derived, or sections of a snapshot.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Instructions {
    by_trade: Arc<BTreeMap<TradeNumber, TradeInstructions>>,
    /// The trades of `by_trade` that both parties have cancelled.
    #[serde(skip)]
    cancelled: BTreeSet<TradeNumber>,
    #[serde(skip)]
    pub unmatched: UnmatchedTrades,
    /// The sequence of each party's last hold or release.
    #[serde(skip)]
    pub hold_sequences: Arc<BTreeMap<(TradeNumber, MemberId), u64>>,
}

impl Instructions {
    #[inline]
    pub fn get(&self, number: TradeNumber) -> TradeInstructions {
        self.by_trade.get(&number).copied().unwrap_or_default()
    }

    pub fn is_empty(&self) -> bool {
        self.by_trade.is_empty() && self.unmatched.is_empty()
    }

    /// Returns why the trade may not settle, as the buyer and the seller see it.
    pub fn get_roll_reasons(&self, number: TradeNumber) -> [Option<RollReason>; 2] {
        let (instructions, awaited_side) =
            (self.get(number), self.unmatched.get_awaited_side(number));
        [Side::Buy, Side::Sell].map(|side| {
            let unmatched = awaited_side.map(|awaited| {
                if awaited == side {
                    RollReason::OwnUnmatched
                } else {
                    RollReason::CounterpartyUnmatched
                }
            });
            instructions.get_roll_reason(side).or(unmatched)
        })
    }

    /// Returns each trade in `range` of which anything is recorded, at least once.
    pub fn iter_numbers(&self, range: Range<TradeNumber>) -> impl Iterator<Item = TradeNumber> {
        let held = self.hold_sequences.range((range.start, MemberId(0))..(range.end, MemberId(0)));
        self.by_trade.range(range).map(|(number, _)| *number).chain(held.map(|(key, _)| key.0))
    }

    pub fn iter_cancelled(&self) -> impl Iterator<Item = TradeNumber> {
        self.cancelled.iter().copied()
    }

    /// Must follow the reading of a snapshot.
    pub fn index_cancelled_trades(&mut self) {
        let cancelled =
            self.by_trade.iter().filter(|(_, instructions)| instructions.is_cancelled());
        self.cancelled = cancelled.map(|(number, _)| *number).collect();
    }

    /// Returns whether a trade that `batch_id`, or a later batch, acknowledged is held or cancelled.
    pub fn has_withheld_since(&self, batch_id: BatchId) -> bool {
        self.by_trade
            .range(TradeNumber::new(batch_id, 0)..)
            .any(|(_, instructions)| instructions.is_withheld())
    }

    /// Returns whether `trade` must wait outside the batches.
    #[inline]
    pub fn is_blocked(&self, trade: &Trade, members: &[MemberState]) -> bool {
        members[trade.buyer.to_index()].is_suspended
            || members[trade.seller.to_index()].is_suspended
            || self.get(trade.number).is_withheld()
            || self.unmatched.get_awaited_side(trade.number).is_some()
    }

    pub fn remove_trades(&mut self, numbers: &[TradeNumber]) {
        for &number in numbers {
            // A map that a snapshot shares is copied only if it changes.
            if self.by_trade.contains_key(&number) {
                Arc::make_mut(&mut self.by_trade).remove(&number);
                self.cancelled.remove(&number);
            }
            while let Some((&key, _)) = self.hold_sequences.range((number, MemberId(0))..).next()
                && key.0 == number
            {
                Arc::make_mut(&mut self.hold_sequences).remove(&key);
            }
        }
    }

    fn set(&mut self, number: TradeNumber, instructions: TradeInstructions) {
        self.cancelled.extend(instructions.is_cancelled().then_some(number));
        let map = Arc::make_mut(&mut self.by_trade);
        if instructions == TradeInstructions::default() {
            map.remove(&number);
        } else {
            map.insert(number, instructions);
        }
    }
}

impl LegacySettlement {
    /// Returns a trade that `member` can still keep from settling, and its submitter.
    pub(super) fn find_instructable_trade(
        &self,
        member: MemberId,
        number: TradeNumber,
    ) -> Result<(Trade, MemberId), Rejection> {
        // Another member's trade gets the same answer as one that does not exist.
        let found = self
            .find_pending_trade(number)
            .filter(|(trade, _)| trade.buyer == member || trade.seller == member);
        let found = found.ok_or(Rejection::TradeNotPending(number))?;
        if self.closed_batch.as_ref().is_some_and(|batch| batch.is_settling(number)) {
            return Err(Rejection::TradeReserved(number));
        }
        Ok(found)
    }

    /// Returns the receipt, and the counterparty that must be told. See [`check_order`] for `sequence`.
    pub(super) fn apply_instruction(
        &mut self,
        member: MemberId,
        sequence: Option<u64>,
        number: TradeNumber,
        instruction: Instruction,
    ) -> Result<(Receipt, MemberId), Rejection> {
        let (trade, submitter) = self.find_instructable_trade(member, number)?;
        if instruction != Instruction::Cancel {
            let sequences = Arc::make_mut(&mut self.instructions.hold_sequences);
            check_order(sequence, sequences.get(&(number, member)).copied())?;
            sequences.extend(sequence.map(|sequence| ((number, member), sequence)));
        }

        let mut instructions = self.instructions.get(number);
        let side = trade.to_terms(member).side as usize;
        let mut receipt = Receipt::Done;
        match instruction {
            Instruction::Hold => instructions.is_held_by[side] = true,
            Instruction::Release => instructions.is_held_by[side] = false,
            Instruction::Cancel => {
                instructions.is_cancelled_by[side] = true;
                if member == submitter
                    && self.instructions.unmatched.get_awaited_side(number).is_some()
                {
                    instructions.is_cancelled_by = [true; 2];
                }
                receipt = Receipt::Cancellation { is_complete: instructions.is_cancelled() };
            }
        }
        self.instructions.set(number, instructions);
        self.update_backlog_tag(&trade);
        if instructions.is_withheld() {
            self.note_withheld_trade(number);
        }
        Ok((receipt, get_counterparty(&trade, member)))
    }

    pub(super) fn update_backlog_tag(&mut self, trade: &Trade) {
        // The backlog has only trades of settled batches.
        if trade.number.batch_id() <= self.chain.batch_id
            && self
                .backlog
                .set_blocked(trade.number, self.instructions.is_blocked(trade, &self.members))
        {
            self.discard_prepared_retries();
        }
    }

    pub(super) fn note_withheld_trade(&mut self, number: TradeNumber) {
        for batch in &mut self.open_batches {
            batch.has_withheld_trades |= batch.frozen.netted.find_trade_index(number).is_some();
        }
    }
}

impl OpenBatch {
    /// Returns whether the debits may differ from the frozen ones because a trade is withheld.
    pub fn may_withhold_trades(&self, instructions: &Instructions) -> bool {
        self.has_withheld_trades || instructions.unmatched.has_new_trades(self.frozen.batch_id)
    }

    /// Returns the ascending indexes of the trades that are held, cancelled or unmatched.
    pub fn list_withheld_indexes(&self, instructions: &Instructions) -> Vec<u32> {
        let (frozen, unmatched) = (&self.frozen, &instructions.unmatched);
        let instructed = instructions.by_trade.range(frozen.get_number_range());
        let instructed = instructed.filter(|(_, instructions)| instructions.is_withheld());
        let mut indexes: Vec<_> =
            instructed.filter_map(|(number, _)| frozen.netted.find_trade_index(*number)).collect();
        // Only a `RequireMatch` after the `Freeze` makes a retried trade unmatched.
        if self.has_withheld_trades && !unmatched.is_empty() {
            let retried = (0..).zip(&frozen.netted.trades()[..frozen.retried_count]);
            indexes.extend(retried.filter_map(|(index, trade)| {
                unmatched.get_awaited_side(trade.number).map(|_| index)
            }));
        }
        let first_new_index = frozen.retried_count as u32;
        indexes.extend(
            unmatched
                .iter_new_trades(frozen.batch_id)
                .map(|number| first_new_index + number.index_in_batch()),
        );
        indexes.sort();
        indexes.dedup();
        indexes
    }
}
