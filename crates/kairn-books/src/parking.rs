//! Why a pending trade is not eligible, from the member's stream alone.

use kairn_protocol::{MemberId, RollReason, TradeNumber, TradeTerms};

use crate::{PendingTrade, TradeInstructions, account::Account};

/// A [`PendingTrade`] without its id, which a scan of a large backlog need not read.
#[derive(Clone, Copy)]
pub(crate) struct TradeState {
    pub number: TradeNumber,
    pub terms: TradeTerms,
    pub roll_reason: Option<RollReason>,
    pub is_own_submission: bool,
    pub is_unmatched: bool,
}

impl From<&PendingTrade> for TradeState {
    fn from(&PendingTrade { trade, roll_reason, is_unmatched, .. }: &PendingTrade) -> Self {
        let (number, terms, is_own_submission) =
            (trade.number, trade.terms, trade.is_own_submission);
        Self { number, terms, roll_reason, is_own_submission, is_unmatched }
    }
}

impl Account {
    /// Returns the first cause that parks a trade of `member`, in the order of the ledger.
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
                RollReason::Cancelling
            }
            _ if own.is_held => RollReason::OwnHold,
            _ if counterparty.is_held => RollReason::CounterpartyHold,
            true if trade.is_own_submission => RollReason::CounterpartyUnmatched,
            true => RollReason::OwnUnmatched,
            _ if self.is_party_unavailable(member, trade) => RollReason::Suspended,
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
