//! What the last close could still have debited, and the reason that follows from it for one trade.

use kairn_protocol::{AssetId, BatchAuthorisation, Position, RollReason, Side, TradeTerms};
use serde::{Deserialize, Serialize};

use crate::{Amounts, account::Account};

/// The member's balances and caps just after a close.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Cover {
    balances: Amounts,
    standing_caps: Amounts,
    /// Its caps are reduced by the batch's debits.
    authorisation: Option<BatchAuthorisation>,
    is_funding_enabled: bool,
    pub is_readmission_enabled: bool,
    /// Without readmission, a shortfall in one asset keeps all the member's debits out. This is the reason of that one.
    pub exclusion_reason: Option<RollReason>,
}

/// Returns what `authorisation` lets a batch debit.
pub(crate) fn get_batch_cap(authorisation: Option<&BatchAuthorisation>, asset: AssetId) -> u64 {
    let Some(BatchAuthorisation { cash_cap, delivery_caps, .. }) = authorisation else { return 0 };
    match delivery_caps.binary_search_by_key(&asset, |cap| cap.asset) {
        _ if asset == AssetId::CASH => *cash_cap,
        Ok(index) => delivery_caps[index].amount,
        // A net of the member's own trades is within its gross deliveries.
        Err(_) => u64::MAX,
    }
}

impl Cover {
    /// `account` has just taken the effects of a batch with `authorisation`, whose transfers sum to `nets`.
    pub fn new(
        account: &Account,
        mut authorisation: Option<BatchAuthorisation>,
        nets: &[Position],
        is_readmission_enabled: bool,
    ) -> Self {
        if let Some(BatchAuthorisation { cash_cap, delivery_caps, .. }) = &mut authorisation {
            let caps = delivery_caps.iter_mut().map(|cap| (cap.asset, &mut cap.amount));
            for (asset, cap) in caps.chain([(AssetId::CASH, cash_cap)]) {
                let index = nets.binary_search_by_key(&asset, |position| position.asset);
                let debit = index.map_or(0, |index| u64::try_from(-nets[index].net).unwrap_or(0));
                *cap = cap.saturating_sub(debit);
            }
        }
        Self {
            balances: account.balances.clone(),
            standing_caps: account.standing_caps.clone(),
            authorisation,
            is_funding_enabled: account.is_funding_enabled,
            is_readmission_enabled,
            exclusion_reason: None,
        }
    }

    /// Returns the part of the balance that the caps allow.
    pub fn get_amount(&self, asset: AssetId) -> u64 {
        let batch_cap = get_batch_cap(self.authorisation.as_ref(), asset);
        batch_cap.saturating_add(self.standing_caps.get(asset)).min(self.balances.get(asset))
    }

    /// Returns why `debit` is not covered, or `None` if it is.
    pub fn find_shortage(&self, asset: AssetId, debit: u128) -> Option<RollReason> {
        Some(match debit > self.balances.get(asset).into() {
            true if asset == AssetId::CASH => RollReason::OwnCash,
            true => RollReason::OwnSecurities,
            _ if debit <= self.get_amount(asset).into() => return None,
            _ if self.authorisation.is_none() && self.is_funding_enabled => RollReason::OwnNoAnswer,
            _ => RollReason::OwnNotAuthorised,
        })
    }

    /// Returns the exact reason of a trade that a statement has listed with `reason`.
    #[inline]
    pub fn refine_reason(&self, terms: &TradeTerms, reason: RollReason) -> RollReason {
        if !reason.is_own_shortage() {
            return reason;
        }
        let shortage = match terms.side {
            Side::Buy => self.find_shortage(AssetId::CASH, terms.amount.into()),
            Side::Sell => self.find_shortage(terms.instrument, terms.quantity.into()),
        };
        shortage.or(self.exclusion_reason).unwrap_or(reason)
    }
}
