//! Why each of a member's trades waits, and how much more cover it needs.

use std::collections::BTreeMap;

use kairn_protocol::{AssetId, MemberId, RollReason, Trade};

use super::Blocker;

/// What one member has, from which the next batch could settle its waiting trades.
pub struct MemberFunding<'a> {
    pub member: MemberId,
    /// Returns the balance of an asset, and the part of it that the member's caps still allow.
    pub get_balance_and_cover: &'a dyn Fn(AssetId) -> (u64, u64),
    /// The member has its funding switch on, and yet gave no authorisation for the last batch.
    pub is_unanswered: bool,
    /// If the member stayed out of the last batch: the asset for which it was excluded.
    pub staying_out_for: Option<AssetId>,
}

/// What a member lacks in one asset for all the trades that wait for its position in that asset.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Shortfall {
    pub asset: AssetId,
    /// The further cover that it needs. It is positive.
    pub cover: u128,
    /// The part of `cover` that a higher cap cannot give, because the balance is too small.
    pub balance: u128,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Explanation {
    /// One for each trade, in their order.
    pub reasons: Vec<RollReason>,
    /// In ascending order of asset.
    pub shortfalls: Vec<Shortfall>,
}

/// Explains `trades`, which are waiting trades of `funding.member` with their blockers. With the
/// balances and the remaining cover after a close, it explains that close. With later or expected
/// ones, it is a projection, in which a trade whose debit is now covered keeps its blocker's reason.
///
/// A reason depends only on its own trade and blocker. A shortfall counts no receipt, because the
/// receipts of waiting trades depend on other members, so it is always enough.
pub fn explain_rolls<'a>(
    funding: &MemberFunding,
    trades: impl IntoIterator<Item = (&'a Trade, Blocker)>,
) -> Explanation {
    let mut debits = BTreeMap::<AssetId, u128>::new();
    let reasons = trades.into_iter().map(|(trade, blocker)| {
        let (debtor, asset, own_reason, counterparty_reason) = match blocker {
            Blocker::Cash => {
                (trade.buyer, AssetId::CASH, RollReason::OwnCash, RollReason::CounterpartyCash)
            }
            Blocker::Securities => (
                trade.seller,
                trade.instrument,
                RollReason::OwnSecurities,
                RollReason::CounterpartySecurities,
            ),
        };
        if debtor != funding.member {
            return counterparty_reason;
        }
        let debit = blocker.get_debit(trade.quantity, trade.amount);
        *debits.entry(asset).or_default() += u128::from(debit);
        let (balance, cover) = (funding.get_balance_and_cover)(asset);
        if debit > balance {
            own_reason
        } else if debit <= cover {
            // Without readmission, a shortfall in one asset keeps all the member's debits out.
            match funding.staying_out_for {
                Some(AssetId::CASH) => RollReason::OwnCash,
                Some(_) => RollReason::OwnSecurities,
                None => own_reason,
            }
        } else if funding.is_unanswered {
            RollReason::OwnNoAnswer
        } else {
            RollReason::OwnNotAuthorised
        }
    });
    let reasons = reasons.collect();
    let shortfalls = debits.into_iter().map(|(asset, debit)| {
        let (balance, cover) = (funding.get_balance_and_cover)(asset);
        let [balance, cover] = [balance, cover].map(|held| debit.saturating_sub(held.into()));
        Shortfall { asset, cover, balance }
    });
    Explanation { reasons, shortfalls: shortfalls.filter(|it| it.cover > 0).collect() }
}
