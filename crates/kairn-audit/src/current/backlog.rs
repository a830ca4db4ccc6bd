//! Running totals of the trades that wait for cover, so that no batch reads those trades again.

use std::collections::{BTreeMap, BTreeSet};

use kairn_protocol::{AssetId, MemberId, Trade, TradeNumber};

use crate::parties::{get_or_extend, get_parties};

/// The position that a waiting trade lacks: its buyer's cash, or its seller's securities.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Blocker {
    Cash,
    Securities,
}

impl Blocker {
    /// Returns the position, and what `trade` debits from it.
    fn get_debit(self, trade: &Trade) -> (MemberId, AssetId, u64) {
        match self {
            Self::Cash => (trade.buyer, AssetId::CASH, trade.amount),
            Self::Securities => (trade.seller, trade.instrument, trade.quantity),
        }
    }
}

/// A member's net debit to one counterparty in one asset.
pub(super) type Leg = ((AssetId, MemberId), i128);

/// Returns the legs of `member` in `trade`.
fn list_trade_legs(member: MemberId, trade: &Trade) -> [Leg; 2] {
    let (sign, other) = if trade.buyer == member { (1, trade.seller) } else { (-1, trade.buyer) };
    [
        ((AssetId::CASH, other), sign * i128::from(trade.amount)),
        ((trade.instrument, other), -sign * i128::from(trade.quantity)),
    ]
}

#[derive(Default)]
struct MemberBacklog {
    /// None is 0.
    legs: BTreeMap<(AssetId, MemberId), i128>,
    /// The trades that a position of this member blocks, by asset and then by debit.
    blocked: BTreeSet<(AssetId, u64, TradeNumber)>,
}

#[derive(Default)]
pub(super) struct Backlog {
    members: Vec<MemberBacklog>,
    /// By buyer and seller. None is 0.
    pair_counts: BTreeMap<[MemberId; 2], u64>,
    pub(super) trade_count: u64,
    pub(super) value: u128,
}

impl Backlog {
    pub(super) fn add_trade(&mut self, trade: &Trade, blocker: Blocker) {
        let (member, asset, debit) = blocker.get_debit(trade);
        get_or_extend(&mut self.members, member).blocked.insert((asset, debit, trade.number));
        self.update_totals(trade, 1);
    }

    pub(super) fn remove_trade(&mut self, trade: &Trade, blocker: Blocker) {
        let (member, asset, debit) = blocker.get_debit(trade);
        self.members[member.to_index()].blocked.remove(&(asset, debit, trade.number));
        self.update_totals(trade, -1);
    }

    fn update_totals(&mut self, trade: &Trade, sign: i64) {
        let parties = get_parties(trade);
        for party in parties {
            let legs = &mut get_or_extend(&mut self.members, party).legs;
            for (key, debit) in list_trade_legs(party, trade) {
                let total = legs.entry(key).or_default();
                *total += i128::from(sign) * debit;
                if *total == 0 {
                    legs.remove(&key);
                }
            }
        }
        let pair_count = self.pair_counts.entry(parties).or_default();
        *pair_count = pair_count.strict_add_signed(sign);
        if *pair_count == 0 {
            self.pair_counts.remove(&parties);
        }
        self.trade_count = self.trade_count.strict_add_signed(sign);
        self.value = self.value.strict_add_signed(i128::from(sign) * i128::from(trade.amount));
    }

    /// Returns the legs of `member` in the waiting trades and in `joined`, in ascending order. `only_asset`
    /// limits them to that asset.
    pub(super) fn list_legs(
        &self,
        member: MemberId,
        joined: &[Trade],
        only_asset: Option<AssetId>,
    ) -> Vec<Leg> {
        let first = (only_asset.unwrap_or(AssetId::CASH), MemberId(0));
        let keys = first..=(only_asset.unwrap_or(AssetId(u32::MAX)), MemberId(u16::MAX));
        let waiting = self.members.get(member.to_index()).map(|it| it.legs.range(keys.clone()));
        let new = joined.iter().flat_map(|trade| list_trade_legs(member, trade));
        let mut legs: Vec<_> = new.filter(|(key, _)| keys.contains(key)).collect();
        legs.extend(waiting.into_iter().flatten().map(|(key, debit)| (*key, *debit)));
        legs.sort_unstable_by_key(|(key, _)| *key);
        let by_key = legs.chunk_by(|left, right| left.0 == right.0);
        by_key.map(|legs| (legs[0].0, legs.iter().map(|(_, debit)| debit).sum())).collect()
    }

    /// Returns the buyer and the seller of the waiting trades, each pair once.
    pub(super) fn iter_pairs(&self) -> impl Iterator<Item = [MemberId; 2]> {
        self.pair_counts.keys().copied()
    }

    /// Returns the least debit of each position of `member` that blocks a trade, with that trade.
    pub(super) fn iter_least_debits(
        &self,
        member: MemberId,
    ) -> impl Iterator<Item = (AssetId, u64, TradeNumber)> {
        let blocked = self.members.get(member.to_index()).map(|it| &it.blocked);
        let find_least =
            move |asset: u32| blocked?.range((AssetId(asset), 0, TradeNumber(0))..).next().copied();
        std::iter::successors(find_least(0), move |(asset, ..)| find_least(asset.0 + 1))
    }

    /// Returns the trades that a position blocks, and that debit it by at most `max_debit`.
    pub(super) fn iter_blocked(
        &self,
        (member, asset): (MemberId, AssetId),
        max_debit: i128,
    ) -> impl Iterator<Item = TradeNumber> {
        let max_debit = max_debit.clamp(0, u64::MAX.into()) as u64;
        let keys = (asset, 0, TradeNumber(0))..=(asset, max_debit, TradeNumber(u64::MAX));
        let blocked = self.members.get(member.to_index()).map(|it| it.blocked.range(keys));
        blocked.into_iter().flatten().map(|(.., number)| *number)
    }
}
