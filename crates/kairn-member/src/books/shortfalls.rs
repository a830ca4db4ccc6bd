//! What the member lacks for all its rolled trades. From rules 4 a statement gives that only for the
//! trades that it lists, so the books compute it.

use kairn_protocol::{AssetId, BatchAuthorisation, Position, RollReason, Side};
use serde::{Deserialize, Serialize};

use super::{Account, PendingTrade, add_positions};

/// Why the member lacked cover in the last batch that had its rolled trades.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct ShortageReasons {
    cash: RollReason,
    securities: RollReason,
}

impl ShortageReasons {
    /// Replaces the reason of a trade that waits for the member's cover, and was not tried since.
    pub fn update_reason(self, pending: &mut PendingTrade) {
        let Some(reason) = pending.roll_reason.filter(|it| it.is_own_shortage()) else { return };
        pending.roll_reason = Some(match (reason, pending.trade.terms.side) {
            (RollReason::OwnSecurities, _) => self.securities,
            (RollReason::OwnCash, _) | (_, Side::Buy) => self.cash,
            (_, Side::Sell) => self.securities,
        });
    }
}

/// Returns what `authorisation` lets a batch debit.
pub(super) fn get_batch_cap(authorisation: Option<&BatchAuthorisation>, asset: AssetId) -> u64 {
    let Some(BatchAuthorisation { cash_cap, delivery_caps, .. }) = authorisation else { return 0 };
    match delivery_caps.binary_search_by_key(&asset, |cap| cap.asset) {
        _ if asset == AssetId::CASH => *cash_cap,
        Ok(index) => delivery_caps[index].amount,
        // A net of the member's own trades is within its gross deliveries.
        Err(_) => u64::MAX,
    }
}

/// `account` is at the close of funding of a batch that settled the net `settled`, and after which the
/// trades with the net `uncovered` wait for the member's cover.
pub(super) fn compute_shortfalls(
    account: &Account,
    authorisation: Option<&BatchAuthorisation>,
    settled: &[Position],
    uncovered: &[Position],
) -> (Vec<(AssetId, u128)>, Option<ShortageReasons>) {
    if uncovered.is_empty() {
        return Default::default();
    }
    let mut shortfalls = Vec::new();
    // For cash and for instruments, if any is short: whether a balance is too small.
    let mut lacks_balance = [None; 2];
    for Position { asset, net } in add_positions(settled, 1, uncovered) {
        let debit = net.min(0).unsigned_abs();
        let cap =
            get_batch_cap(authorisation, asset).saturating_add(account.standing_caps.get(asset));
        let balance = account.balances.get(asset);
        if debit > cap.min(balance).into() {
            shortfalls.push((asset, debit - u128::from(cap.min(balance))));
            *lacks_balance[usize::from(asset != AssetId::CASH)].get_or_insert(false) |=
                debit > balance.into();
        }
    }
    let refine_reason = |reason, lacks_balance| match lacks_balance {
        None | Some(true) => reason,
        _ if authorisation.is_none() && account.is_funding_enabled => RollReason::OwnNoAnswer,
        _ => RollReason::OwnNotAuthorised,
    };
    let [for_cash, for_securities] = lacks_balance;
    let reasons = ShortageReasons {
        cash: refine_reason(RollReason::OwnCash, for_cash.or(for_securities)),
        securities: refine_reason(RollReason::OwnSecurities, for_securities.or(for_cash)),
    };
    (shortfalls, Some(reasons))
}
