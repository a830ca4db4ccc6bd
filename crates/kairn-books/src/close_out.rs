//! Books a cancellation that one party asked for alone, because the other is in default.

use kairn_protocol::{Instruction, TradeNumber};

use crate::{Books, BooksError, account::AccountChange};

impl Books {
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
