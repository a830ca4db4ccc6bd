//! Nets each instrument into slots: one per member that traded it.
//!
//! Slots are numbered by asset. The first `member_count` are cash, by member id. Within an
//! instrument, members are in order of their first trade, so no number depends on the sharding.

use std::ops::Range;

use kairn_protocol::{AssetId, MemberId, Position, Trade};

use crate::{
    Parallelism,
    edges::{CashTotals, count_pairs, get_pair_index},
    grouping::{Grouped, MemberValues},
};

/// The most trades in one counting sort. Its 8 MB output stays within the last-level cache.
const MAX_CHUNK_TRADES: usize = 1 << 19;
/// Several shards per thread even out the load: an instrument cannot be split between shards.
const SHARDS_PER_THREAD: usize = 3;

/// The securities side of a trade.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Delivery {
    pub quantity: u64,
    pub trade_index: u32,
    pub buyer: MemberId,
    pub seller: MemberId,
}

/// A batch's deliveries, grouped by instrument within each chunk of consecutive trades.
#[derive(Debug)]
pub(crate) struct Deliveries {
    chunks: Vec<Grouped<Delivery>>,
    asset_count: usize,
}

impl Deliveries {
    /// `asset_count` exceeds the id of every instrument in `trades`.
    pub fn new(trades: &[Trade], asset_count: usize, parallelism: Parallelism) -> Self {
        let chunk_length =
            trades.len().div_ceil(parallelism.get_thread_count()).clamp(1, MAX_CHUNK_TRADES);
        let chunks = parallelism.map(trades.chunks(chunk_length).enumerate(), |(index, chunk)| {
            let pairs = chunk.iter().enumerate().map(|(offset, trade)| {
                let Trade { quantity, buyer, seller, .. } = *trade;
                let trade_index = (index * chunk_length + offset) as u32;
                (trade.instrument.to_index(), Delivery { quantity, trade_index, buyer, seller })
            });
            Grouped::new(asset_count, pairs)
        });
        Self { chunks, asset_count }
    }

    /// Visits the deliveries of `asset` in ascending order of trade index.
    #[inline]
    pub fn visit(&self, asset: AssetId, mut visit: impl FnMut(&Delivery)) {
        for chunk in &self.chunks {
            for delivery in chunk.get(asset.to_index()) {
                visit(delivery);
            }
        }
    }

    fn count_before(&self, asset_index: usize) -> usize {
        self.chunks.iter().map(|chunk| chunk.count_before(asset_index)).sum()
    }

    /// Splits the asset ids into `range_count` ranges with similar numbers of trades.
    fn split_assets(&self, range_count: usize) -> Vec<Range<usize>> {
        let trade_count = self.count_before(self.asset_count);
        let mut start = 0;
        let ranges = (1..=range_count).map(|range_number| {
            let (mut end, mut upper_bound) = (start, self.asset_count);
            while end < upper_bound {
                let middle = end.midpoint(upper_bound);
                if self.count_before(middle) < trade_count * range_number / range_count {
                    end = middle + 1;
                } else {
                    upper_bound = middle;
                }
            }
            std::mem::replace(&mut start, end)..end
        });
        ranges.collect()
    }
}

/// The slots of consecutive assets: the unit of parallel work.
#[derive(Debug, Default)]
pub(crate) struct Shard {
    /// The batch-wide number of the shard's first slot.
    pub first_slot: usize,
    /// Each traded asset, with the index in `members` and `nets` at which its slots end.
    asset_ends: Vec<(AssetId, u32)>,
    pub members: Vec<MemberId>,
    /// The frozen nets, including those that are zero.
    pub nets: Vec<i128>,
    pub trade_count: usize,
    pub leg_count: usize,
}

impl Shard {
    fn from_cash(totals: &[CashTotals]) -> Self {
        Self {
            asset_ends: vec![(AssetId::CASH, totals.len() as u32)],
            members: (0..totals.len() as u16).map(MemberId).collect(),
            nets: totals.iter().map(|totals| totals.net).collect(),
            ..Self::default()
        }
    }

    fn from_deliveries(deliveries: &Deliveries, assets: Range<usize>, member_count: usize) -> Self {
        let trade_count =
            deliveries.count_before(assets.end) - deliveries.count_before(assets.start);
        let max_slot_count = (2 * trade_count).min(assets.len() * member_count);
        let mut asset_ends = Vec::new();
        let mut members = Vec::with_capacity(max_slot_count);
        let mut nets = Vec::with_capacity(max_slot_count);
        let mut leg_count = 0;
        // Each member and pair records the last asset that it traded, so nothing is cleared between
        // assets. The counters advance without branches, which would be unpredictable here.
        let mut last_asset_by_member = vec![0u32; member_count];
        let mut last_asset_by_pair = vec![0u32; count_pairs(member_count)];
        let mut net_by_member = vec![0i128; member_count];
        let mut parties = vec![MemberId(0); member_count + 1];
        for asset in assets.map(|index| AssetId(index as u32)) {
            let mut party_count = 0;
            deliveries.visit(asset, |&Delivery { quantity, buyer, seller, .. }| {
                let quantity = i128::from(quantity);
                for (member, change) in [(buyer, quantity), (seller, -quantity)] {
                    net_by_member[member.to_index()] += change;
                    parties[party_count] = member;
                    let last_asset = &mut last_asset_by_member[member.to_index()];
                    party_count += usize::from(std::mem::replace(last_asset, asset.0) != asset.0);
                }
                let last_asset = &mut last_asset_by_pair[get_pair_index(buyer, seller)];
                leg_count += usize::from(std::mem::replace(last_asset, asset.0) != asset.0);
            });
            if party_count > 0 {
                let mut net_sum = 0;
                for &member in &parties[..party_count] {
                    let net = std::mem::take(&mut net_by_member[member.to_index()]);
                    net_sum += net;
                    members.push(member);
                    nets.push(net);
                }
                assert_eq!(net_sum, 0, "the frozen positions of asset {asset} do not sum to zero");
                asset_ends.push((asset, nets.len() as u32));
            }
        }
        Self { first_slot: 0, asset_ends, members, nets, trade_count, leg_count }
    }

    /// Returns each traded asset, with the range of its slots in `members` and `nets`.
    #[inline]
    pub fn iter_assets(&self) -> impl Iterator<Item = (AssetId, Range<usize>)> + '_ {
        self.asset_ends.iter().scan(0, |start, &(asset, end)| {
            Some((asset, std::mem::replace(start, end as usize)..end as usize))
        })
    }

    /// Returns the batch-wide numbers of the shard's slots.
    pub fn get_slot_range(&self) -> Range<usize> {
        self.first_slot..self.first_slot + self.nets.len()
    }
}

impl MemberValues for Shard {
    type Value = Position;

    const PLACEHOLDER: Position = Position { asset: AssetId::CASH, net: 0 };

    #[inline]
    fn visit_values(&self, mut visit: impl FnMut(usize, Position)) {
        for (asset, slots) in self.iter_assets() {
            for (member, &net) in self.members[slots.clone()].iter().zip(&self.nets[slots]) {
                if net != 0 {
                    visit(member.to_index(), Position { asset, net });
                }
            }
        }
    }
}

/// Returns the cash shard, followed by the instruments' shards in ascending order of asset.
pub(crate) fn compute_shards(
    deliveries: &Deliveries,
    cash_totals: &[CashTotals],
    parallelism: Parallelism,
) -> Vec<Shard> {
    let shard_count = match parallelism {
        Parallelism::Sequential => 1,
        Parallelism::CurrentPool => parallelism.get_thread_count() * SHARDS_PER_THREAD,
    };
    let mut shards = parallelism.map(deliveries.split_assets(shard_count), |assets| {
        Shard::from_deliveries(deliveries, assets, cash_totals.len())
    });
    shards.insert(0, Shard::from_cash(cash_totals));
    let mut next_slot = 0;
    for shard in &mut shards {
        shard.first_slot = next_slot;
        next_slot += shard.nets.len();
    }
    shards
}

/// Returns the asset of `slot`, by binary search.
pub(crate) fn find_asset(shards: &[Shard], slot: usize) -> AssetId {
    let shard = &shards[shards.partition_point(|shard| shard.get_slot_range().end <= slot)];
    let offset = (slot - shard.first_slot) as u32;
    shard.asset_ends[shard.asset_ends.partition_point(|(_, end)| *end <= offset)].0
}
