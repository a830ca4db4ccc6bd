//! Why each trade rolled, and how much more cover each member needed.

use kairn_protocol::{AssetId, Exclusion, MemberId, RollReason, Side};

use crate::{
    FrozenBatch, MemberStatus, Parallelism,
    grouping::{MemberValues, group_by_member},
    readmission::{Role, Selection, TradeState},
    slots::Shard,
    trade_graph::GraphTrade,
};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RolledTrade {
    /// An index into [`FrozenBatch::trades`].
    pub trade_index: u32,
    pub cause: RollCause,
}

/// Why a trade did not settle. `BuyerSecurities` and `SellerCash` occur only without readmission,
/// where a shortfall in any asset removes all of a member's trades.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum RollCause {
    BuyerCash,
    BuyerSecurities,
    SellerCash,
    SellerSecurities,
    /// [`crate::Funding::withheld`] lists the trade.
    Withheld,
    /// A party is suspended, whether or not the trade is also withheld.
    Suspended,
}

impl RollCause {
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

/// The final selection, with what explains it.
pub(crate) struct Explainer<'a> {
    pub batch: &'a FrozenBatch,
    pub selection: &'a Selection<'a>,
    /// By member.
    pub exclusions: &'a [Option<Exclusion>],
    pub statuses: &'a [MemberStatus],
}

/// The explanation of one shard's trades.
struct ShardExplanation {
    rolled: Vec<RolledTrade>,
    /// By member: its net cash in the trades that rolled for its own cover.
    own_cash: Vec<i128>,
    shortfalls: Vec<(MemberId, (AssetId, u128))>,
}

impl MemberValues for ShardExplanation {
    type Value = (AssetId, u128);

    const PLACEHOLDER: Self::Value = (AssetId::CASH, 0);

    fn visit_values(&self, mut visit: impl FnMut(usize, Self::Value)) {
        self.shortfalls.iter().for_each(|&(member, shortfall)| visit(member.to_index(), shortfall));
    }
}

impl Explainer<'_> {
    /// Returns the rolled trades, and each member's shortfalls: the deficits that it would have if
    /// the trades that rolled for its own cover settled too.
    pub fn explain_rolled_trades(
        &self,
        parallelism: Parallelism,
    ) -> (Vec<RolledTrade>, Vec<Vec<(AssetId, u128)>>) {
        let mut next_index = 0;
        let shards = self.batch.shards.iter().map(|shard| {
            next_index += shard.trade_count;
            (shard, next_index - shard.trade_count)
        });
        let mut explanations =
            parallelism.map(shards, |(shard, first_index)| self.explain_shard(shard, first_index));

        let member_count = self.batch.member_count();
        let cash_shortfalls = (0..member_count).filter_map(|member| {
            let own_cash: i128 = explanations.iter().map(|part| part.own_cash[member]).sum();
            let slack = self.selection.liquidity.slacks[member] + own_cash;
            (slack < 0).then(|| (MemberId(member as u16), (AssetId::CASH, slack.unsigned_abs())))
        });
        explanations[0].shortfalls = cash_shortfalls.collect();

        let mut causes = vec![None; self.batch.trades().len()];
        for rolled in explanations.iter().flat_map(|part| &part.rolled) {
            causes[rolled.trade_index as usize] = Some(rolled.cause);
        }
        (list_rolled_trades(&causes), group_by_member(&explanations, member_count, parallelism))
    }

    fn explain_shard(&self, shard: &Shard, first_index: usize) -> ShardExplanation {
        let Selection { graph, liquidity, states, .. } = self.selection;
        let mut explanation = ShardExplanation {
            rolled: Vec::new(),
            own_cash: vec![0; self.batch.member_count()],
            shortfalls: Vec::new(),
        };
        let mut own_securities = vec![0i128; self.batch.member_count()];
        let mut graph_index = first_index;
        let end_index = first_index + shard.trade_count;
        for (asset, offsets) in shard.iter_assets() {
            let end_slot = (shard.first_slot + offsets.end) as u32;
            let old_rolled_count = explanation.rolled.len();
            while graph_index < end_index && graph.trades[graph_index].seller_slot < end_slot {
                let trade = &graph.trades[graph_index];
                if let Some((cause, is_shared)) = self.find_cause(trade, states[graph_index]) {
                    explanation.rolled.push(RolledTrade { trade_index: trade.trade_index, cause });
                    for (side, member, sign) in
                        [(Side::Buy, trade.buyer, 1), (Side::Sell, trade.seller, -1)]
                    {
                        if is_shared || cause.get_short_side() == Some(side) {
                            own_securities[member.to_index()] +=
                                i128::from(sign * trade.quantity as i64);
                            explanation.own_cash[member.to_index()] -=
                                i128::from(sign * trade.amount as i64);
                        }
                    }
                }
                graph_index += 1;
            }
            if explanation.rolled.len() > old_rolled_count {
                for offset in offsets {
                    let member = shard.members[offset];
                    let slack = liquidity.slacks[shard.first_slot + offset]
                        + std::mem::take(&mut own_securities[member.to_index()]);
                    if slack < 0 {
                        explanation.shortfalls.push((member, (asset, slack.unsigned_abs())));
                    }
                }
            }
        }
        explanation
    }

    /// Returns `None` if the trade settles. Otherwise returns its cause, and whether the other
    /// party is equally responsible.
    #[inline]
    fn find_cause(&self, trade: &GraphTrade, state: TradeState) -> Option<(RollCause, bool)> {
        if self.selection.get_role(trade) == Role::StaysOut {
            return Some(self.find_exclusion_cause(trade));
        }
        let liquidity = &self.selection.liquidity;
        // Later drops may have repaired the slot for which the trade was dropped.
        let is_cash = match state {
            TradeState::Included | TradeState::Reconsidered => return None,
            TradeState::DroppedForCash => !liquidity.can_pay(trade) || liquidity.can_deliver(trade),
            TradeState::DroppedForSecurities => {
                liquidity.can_deliver(trade) && !liquidity.can_pay(trade)
            }
        };
        Some((if is_cash { RollCause::BuyerCash } else { RollCause::SellerSecurities }, false))
    }

    /// Names the party that stays out. If both do, it names the one that was excluded first.
    #[inline]
    fn find_exclusion_cause(&self, trade: &GraphTrade) -> (RollCause, bool) {
        let [buyer_round, seller_round] = [trade.buyer, trade.seller].map(|member| {
            let stays_out = self.selection.roles[member.to_index()] == Role::StaysOut;
            let exclusion = self.exclusions[member.to_index()].as_ref().filter(|_| stays_out);
            exclusion.map_or(u32::MAX, |exclusion| exclusion.round)
        });
        let is_buyer = buyer_round <= seller_round;
        let member = if is_buyer { trade.buyer } else { trade.seller }.to_index();
        // A member that authorised nothing lacks whichever asset it owes in the trade.
        let is_cash = match self.statuses[member] {
            MemberStatus::Unauthorised => is_buyer,
            _ => self.exclusions[member].is_some_and(|exclusion| exclusion.asset == AssetId::CASH),
        };
        let cause = match (is_buyer, is_cash) {
            (true, true) => RollCause::BuyerCash,
            (true, false) => RollCause::BuyerSecurities,
            (false, true) => RollCause::SellerCash,
            (false, false) => RollCause::SellerSecurities,
        };
        (cause, buyer_round == seller_round)
    }
}

/// Lists the trades that have a cause; `causes` is by trade index.
pub(crate) fn list_rolled_trades(causes: &[Option<RollCause>]) -> Vec<RolledTrade> {
    let causes = causes.iter().zip(0..);
    causes
        .filter_map(|(cause, trade_index)| Some(RolledTrade { trade_index, cause: (*cause)? }))
        .collect()
}
