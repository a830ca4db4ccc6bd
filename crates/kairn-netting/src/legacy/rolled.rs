//! Why each trade rolled, and how much more cover each member needed.

use std::hint::select_unpredictable;

use kairn_protocol::{AssetId, Exclusion, RollReason, Side, Trade};
use serde::{Deserialize, Serialize};

use crate::legacy::{
    FrozenBatch, MemberStatus,
    liquidity::Liquidity,
    readmission::{Role, Selection, TradeState},
    trade_graph::GraphTrade,
};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RolledTrade {
    /// An index into [`FrozenBatch::trades`].
    pub trade_index: u32,
    pub cause: RollCause,
}

impl RolledTrade {
    /// Returns the trade, if its index counts the trades of `earlier` and then those of `later`.
    #[inline]
    pub fn get_trade<'a>(&self, earlier: &'a [Trade], later: &'a [Trade]) -> &'a Trade {
        let index = self.trade_index as usize;
        earlier.get(index).unwrap_or_else(|| &later[index - earlier.len()])
    }
}

/// Why a trade did not settle. `BuyerSecurities` and `SellerCash` occur only without readmission,
/// where a shortfall in any asset removes all of a member's trades.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum RollCause {
    BuyerCash,
    BuyerSecurities,
    SellerCash,
    SellerSecurities,
    /// [`crate::legacy::Funding::withheld`] lists the trade.
    Withheld,
    /// A party is suspended, whether or not the trade is also withheld.
    Suspended,
}

impl RollCause {
    /// Every cause, in the order of the discriminants.
    pub const ALL: [Self; 6] = [
        Self::BuyerCash,
        Self::BuyerSecurities,
        Self::SellerCash,
        Self::SellerSecurities,
        Self::Withheld,
        Self::Suspended,
    ];

    /// Returns the cause as the party on `side` sees it, or `None` for a withheld trade, for which
    /// only the caller knows the reason.
    pub fn to_reason(self, side: Side) -> Option<RollReason> {
        let is_cash = matches!(self, Self::BuyerCash | Self::SellerCash);
        Some(match (self.get_short_side(), is_cash) {
            (Some(short_side), true) if short_side == side => RollReason::OwnCash,
            (Some(short_side), false) if short_side == side => RollReason::OwnSecurities,
            (Some(_), true) => RollReason::CounterpartyCash,
            (Some(_), false) => RollReason::CounterpartySecurities,
            (None, _) if self == Self::Suspended => RollReason::Suspended,
            (None, _) => return None,
        })
    }

    /// Returns the side of the party whose cover was insufficient.
    pub fn get_short_side(self) -> Option<Side> {
        match self {
            Self::BuyerCash | Self::BuyerSecurities => Some(Side::Buy),
            Self::SellerCash | Self::SellerSecurities => Some(Side::Sell),
            Self::Withheld | Self::Suspended => None,
        }
    }
}

/// Why the trades of a member that stays out roll.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Absence {
    /// The round of its exclusion, or `u32::MAX` if it does not stay out. The party with the lower
    /// round is responsible for a trade, and both are if the rounds are equal.
    pub(crate) round: u32,
    purchase_cause: Option<RollCause>,
    sale_cause: Option<RollCause>,
}

impl Absence {
    pub(crate) fn has_same_causes(&self, other: &Self) -> bool {
        (self.purchase_cause, self.sale_cause) == (other.purchase_cause, other.sale_cause)
    }

    pub(crate) fn new(role: Role, exclusion: Option<Exclusion>, status: MemberStatus) -> Self {
        let Some(exclusion) = exclusion.filter(|_| role == Role::StaysOut) else {
            return Self { round: u32::MAX, purchase_cause: None, sale_cause: None };
        };
        let (purchase_cause, sale_cause) = match (status, exclusion.asset) {
            // A member that authorised nothing lacks whichever asset it owes in the trade.
            (MemberStatus::Unauthorised, _) => (RollCause::BuyerCash, RollCause::SellerSecurities),
            (_, AssetId::CASH) => (RollCause::BuyerCash, RollCause::SellerCash),
            _ => (RollCause::BuyerSecurities, RollCause::SellerSecurities),
        };
        Self {
            round: exclusion.round,
            purchase_cause: Some(purchase_cause),
            sale_cause: Some(sale_cause),
        }
    }
}

pub(crate) struct Explanation {
    pub rolled: Vec<RolledTrade>,
    /// The sum of the cash amounts of `rolled`.
    pub rolled_value: u128,
    /// By member: the deficits that it would have if the trades that rolled for its own cover
    /// settled too.
    pub shortfalls: Vec<Vec<(AssetId, u128)>>,
}

/// `exclusions` and `statuses` are by member.
pub(crate) fn explain_rolled_trades(
    batch: &FrozenBatch,
    selection: Selection,
    exclusions: &[Option<Exclusion>],
    statuses: &[MemberStatus],
) -> Explanation {
    let Selection { graph, liquidity, states, roles, absent_trades, .. } = selection;
    let members = roles.iter().zip(exclusions).zip(statuses);
    let absences: Vec<_> = members
        .map(|((role, exclusion), status)| Absence::new(*role, *exclusion, *status))
        .collect();
    let mut rolled_value = 0;
    let causes = batch.trades.iter().map(|(trade, is_removed)| {
        if is_removed {
            return None;
        }
        let (buyer, seller) = (absences[trade.buyer.to_index()], absences[trade.seller.to_index()]);
        let has_rolled = buyer.round.min(seller.round) != u32::MAX;
        rolled_value += u128::from(select_unpredictable(has_rolled, trade.amount, 0));
        select_unpredictable(buyer.round <= seller.round, buyer.purchase_cause, seller.sale_cause)
    });
    let mut causes: Vec<_> = causes.collect();

    let dropped = graph.trades.iter().zip(states).filter(|(_, state)| !state.is_included());
    let dropped: Vec<_> =
        dropped.map(|(trade, state)| (trade, find_drop_cause(trade, state, &liquidity))).collect();
    let mut slacks = liquidity.slacks;
    for (trade, cause) in dropped {
        causes[trade.trade_index as usize] = Some(cause);
        rolled_value += u128::from(trade.amount);
        let is_buyer_short = cause == RollCause::BuyerCash;
        add_trade_to_parties(trade, [is_buyer_short, !is_buyer_short], &mut slacks);
    }
    for trade in absent_trades.iter().map(|index| &graph.trades[*index as usize]) {
        let [buyer_round, seller_round] =
            [trade.buyer, trade.seller].map(|it| absences[it.to_index()].round);
        let is_responsible = [buyer_round <= seller_round, seller_round <= buyer_round];
        add_trade_to_parties(trade, is_responsible, &mut slacks);
    }
    Explanation {
        rolled: list_rolled_trades(&causes),
        rolled_value,
        shortfalls: list_shortfalls(batch, &slacks),
    }
}

/// Later drops may have repaired the slot for which the trade was dropped.
fn find_drop_cause(trade: &GraphTrade, state: TradeState, liquidity: &Liquidity) -> RollCause {
    let (can_pay, can_deliver) = (liquidity.can_pay(trade), liquidity.can_deliver(trade));
    let is_cash = match state {
        TradeState::DroppedForCash => !can_pay || can_deliver,
        _ => can_deliver && !can_pay,
    };
    if is_cash { RollCause::BuyerCash } else { RollCause::SellerSecurities }
}

/// Adds a rolled trade to the slacks of its buyer and of its seller, if that party `is_responsible`.
#[inline]
fn add_trade_to_parties(trade: &GraphTrade, is_responsible: [bool; 2], slacks: &mut [i128]) {
    let [(bought, paid), (sold, received)] = is_responsible.map(|is_responsible| {
        select_unpredictable(is_responsible, (trade.quantity, trade.amount), (0, 0))
    });
    slacks[trade.buyer_slot as usize] += i128::from(bought);
    slacks[trade.buyer.to_index()] -= i128::from(paid);
    slacks[trade.seller_slot as usize] -= i128::from(sold);
    slacks[trade.seller.to_index()] += i128::from(received);
}

fn list_shortfalls(batch: &FrozenBatch, slacks: &[i128]) -> Vec<Vec<(AssetId, u128)>> {
    let mut shortfalls = vec![Vec::new(); batch.member_count()];
    for shard in &batch.shards {
        let mut assets = shard.iter_assets().peekable();
        let slacks = slacks[shard.get_slot_range()].iter().enumerate();
        for (offset, slack) in slacks.filter(|(_, slack)| **slack < 0) {
            while assets.next_if(|(_, offsets)| offsets.end <= offset).is_some() {}
            let (asset, _) = assets.peek().expect("every slot has an asset");
            shortfalls[shard.members[offset].to_index()].push((*asset, slack.unsigned_abs()));
        }
    }
    shortfalls
}

/// Lists the trades that have a cause; `causes` is by trade index.
pub(crate) fn list_rolled_trades(causes: &[Option<RollCause>]) -> Vec<RolledTrade> {
    // Writing every trade avoids a branch on whether it rolled, which is unpredictable.
    let mut rolled_count = 0;
    let placeholder = RolledTrade { trade_index: 0, cause: RollCause::Withheld };
    let mut rolled = vec![placeholder; causes.iter().filter(|cause| cause.is_some()).count() + 1];
    for (cause, trade_index) in causes.iter().zip(0..) {
        rolled[rolled_count] =
            RolledTrade { trade_index, cause: cause.unwrap_or(placeholder.cause) };
        rolled_count += usize::from(cause.is_some());
    }
    rolled.truncate(rolled_count);
    rolled
}
