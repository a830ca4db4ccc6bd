//! Books the cancellations that need no request of both parties.

use kairn_protocol::{Instruction, InstrumentStatus, TradeNumber};

use crate::{Books, BooksError, account::AccountChange};

impl Books {
    pub(crate) fn cancel_for_both_parties(&mut self, trade: TradeNumber) -> Result<(), BooksError> {
        [true, false].into_iter().try_for_each(|is_own| {
            self.add_change(AccountChange::Instructed {
                trade,
                instruction: Instruction::Cancel,
                is_own,
            })
        })
    }

    /// The notice of the retirement precedes the event.
    pub(crate) fn cancel_retired_trade(&mut self, trade: TradeNumber) -> Result<(), BooksError> {
        // A restart reads the event again for a trade that the checkpoint's batch has ended.
        let Some(pending) = self.find_pending(trade) else { return Ok(()) };
        match self.account.current.inactive_instruments.get(&pending.trade.terms.instrument) {
            Some(InstrumentStatus::Retired) => self.cancel_for_both_parties(trade),
            _ => Err(BooksError::InstructionIgnored(trade)),
        }
    }

    /// The request precedes the event, and a member in default is suspended.
    pub(crate) fn cancel_in_default(&mut self, trade: TradeNumber) -> Result<(), BooksError> {
        // A restart reads the event again for a trade that the checkpoint's batch has ended.
        if self.find_pending(trade).is_none() {
            return Ok(());
        }
        let parties = self.account.instructions.get(&trade).copied().unwrap_or_default();
        let is_own = !parties.own.is_cancel_requested;
        if is_own && !(parties.counterparty.is_cancel_requested && self.account.is_suspended) {
            return Err(BooksError::InstructionIgnored(trade));
        }
        self.add_change(AccountChange::Instructed {
            trade,
            instruction: Instruction::Cancel,
            is_own,
        })
    }
}
