//! Holds and cancellations of unsettled trades.

use std::{collections::BTreeMap, sync::Arc};

use kairn_protocol::{
    BatchId, Instruction, MemberId, Receipt, Rejection, RollReason, Side, Trade, TradeNumber,
};
use serde::{Deserialize, Serialize};

use super::{MemberState, Settlement, trade_list::get_counterparty};

/// What the two parties have asked for one trade, each indexed by [`Side`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct TradeInstructions {
    is_held_by: [bool; 2],
    is_cancelled_by: [bool; 2],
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

/// The unsettled trades that have a hold or a cancellation.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Instructions(Arc<BTreeMap<TradeNumber, TradeInstructions>>);

impl Instructions {
    #[inline]
    pub fn get(&self, number: TradeNumber) -> TradeInstructions {
        self.0.get(&number).copied().unwrap_or_default()
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn iter(&self) -> impl Iterator<Item = (TradeNumber, TradeInstructions)> {
        self.0.iter().map(|(number, instructions)| (*number, *instructions))
    }

    /// Returns whether a trade that `batch_id`, or a later batch, acknowledged is withheld.
    pub fn has_withheld_since(&self, batch_id: BatchId) -> bool {
        self.0
            .range(TradeNumber::new(batch_id, 0)..)
            .any(|(_, instructions)| instructions.is_withheld())
    }

    /// Returns whether `trade` must wait outside the batches.
    #[inline]
    pub fn is_blocked(&self, trade: &Trade, members: &[MemberState]) -> bool {
        members[trade.buyer.to_index()].is_suspended
            || members[trade.seller.to_index()].is_suspended
            || self.get(trade.number).is_withheld()
    }

    pub fn retain(&mut self, is_kept: impl Fn(TradeNumber) -> bool) {
        Arc::make_mut(&mut self.0).retain(|number, _| is_kept(*number));
    }

    fn set(&mut self, number: TradeNumber, instructions: TradeInstructions) {
        let map = Arc::make_mut(&mut self.0);
        if instructions == TradeInstructions::default() {
            map.remove(&number);
        } else {
            map.insert(number, instructions);
        }
    }
}

impl Settlement {
    /// Returns the receipt, and the counterparty that must be told.
    pub(super) fn apply_instruction(
        &mut self,
        member: MemberId,
        number: TradeNumber,
        instruction: Instruction,
    ) -> Result<(Receipt, MemberId), Rejection> {
        // Another member's trade gets the same answer as one that does not exist.
        let trade = self
            .find_pending_trade(number)
            .filter(|trade| trade.buyer == member || trade.seller == member);
        let trade = trade.ok_or(Rejection::TradeNotPending(number))?;
        if self.closed_batch.as_ref().is_some_and(|batch| batch.is_settling(number)) {
            return Err(Rejection::TradeReserved(number));
        }

        let mut instructions = self.instructions.get(number);
        let side = trade.to_terms(member).side as usize;
        let mut receipt = Receipt::Done;
        match instruction {
            Instruction::Hold => instructions.is_held_by[side] = true,
            Instruction::Release => instructions.is_held_by[side] = false,
            Instruction::Cancel => {
                instructions.is_cancelled_by[side] = true;
                receipt = Receipt::Cancellation { is_complete: instructions.is_cancelled() };
            }
        }
        self.instructions.set(number, instructions);
        if self.backlog.set_blocked(number, self.instructions.is_blocked(&trade, &self.members)) {
            self.prepared_freeze.0 = None;
        }
        for batch in &mut self.open_batches {
            batch.has_withheld_trades |= instructions.is_withheld()
                && batch.frozen.netted.find_trade_index(number).is_some();
        }
        Ok((receipt, get_counterparty(&trade, member)))
    }
}
