//! Why a pending trade is not eligible, from the member's stream alone.

use kairn_protocol::{MemberId, RollReason};

use crate::{TradeInstructions, account::Account, trade::TradeState};

impl Account {
    /// Returns the first cause that parks a trade of `member`, in the order of the ledger. It omits those that
    /// end before a close first tries the trade; see [`crate::Books::find_parking_reason`].
    #[inline]
    pub(crate) fn find_parking_reason(
        &self,
        member: MemberId,
        trade: &TradeState,
    ) -> Option<RollReason> {
        let TradeInstructions { own, counterparty } =
            self.instructions.get(&trade.number).copied().unwrap_or_default();
        Some(match trade.is_unmatched {
            _ if own.is_cancel_requested && counterparty.is_cancel_requested => {
                match self.current.split_trades.contains(&trade.number) {
                    true => RollReason::Split,
                    false => RollReason::Cancelling,
                }
            }
            _ if own.is_held => RollReason::OwnHold,
            _ if counterparty.is_held => RollReason::CounterpartyHold,
            true if trade.is_own_submission => RollReason::CounterpartyUnmatched,
            true => RollReason::OwnUnmatched,
            _ if self.is_party_unavailable(member, trade) => RollReason::Suspended,
            _ if self.current.inactive_instruments.contains_key(&trade.terms.instrument) => {
                RollReason::InstrumentBlocked
            }
            _ => return None,
        })
    }

    #[inline]
    fn is_party_unavailable(&self, member: MemberId, trade: &TradeState) -> bool {
        let current = &self.current;
        // No event names the members that have not reported rules 6 yet.
        let is_outdated = || {
            Some(trade.number.batch_id()) <= current.activation_batch
                || (!current.is_genesis_current && trade.roll_reason == Some(RollReason::Suspended))
        };
        self.is_suspended
            || current.availability.get(&member) == Some(&false)
            || current
                .availability
                .get(&trade.terms.counterparty)
                .map_or_else(is_outdated, |it| !it)
    }
}
