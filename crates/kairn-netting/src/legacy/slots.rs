//! Nets each instrument into slots: one per member that traded it.
//!
//! Slots are numbered by asset. The first `member_count` are cash, by member id. Within an
//! instrument, members are in order of their first trade, so no number depends on the sharding.

use std::ops::Range;

use kairn_protocol::{AssetId, MemberId, Position};

use crate::{
    Parallelism,
    grouping::MemberValues,
    legacy::{
        deliveries::{Deliveries, Delivery},
        edges::CashTotals,
    },
};

/// Several shards per thread even out the load: an instrument cannot be split between shards.
const SHARDS_PER_THREAD: usize = 3;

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

    /// Returns the slots of `assets` in `older`, with the nets of `deliveries` added.
    fn merge(
        older: &[Shard],
        deliveries: &Deliveries,
        assets: Range<usize>,
        member_count: usize,
    ) -> Self {
        let older_slot_count: usize = older.iter().map(|shard| shard.count_slots(&assets)).sum();
        let max_slot_count = (older_slot_count + 2 * deliveries.count_trades(&assets))
            .min(assets.len() * member_count);
        let older = older.iter().flat_map(|shard| {
            let slots = shard.iter_assets_from(shard.count_assets_before(assets.start));
            slots.map(|(asset, slots)| (asset, &shard.members[slots.clone()], &shard.nets[slots]))
        });
        let mut older = older.peekable();
        let mut asset_ends = Vec::new();
        let mut members = Vec::with_capacity(max_slot_count);
        let mut nets = Vec::with_capacity(max_slot_count);
        // Each member records the last asset that it traded, so nothing is cleared between assets.
        // The counter advances without branches, which would be unpredictable here.
        let mut last_asset_by_member = vec![0u32; member_count];
        let mut net_by_member = vec![0i128; member_count];
        let mut parties = vec![MemberId(0); member_count + 1];
        for asset in assets.clone().map(|index| AssetId(index as u32)) {
            let (_, older_members, older_nets) =
                older.next_if(|older| older.0 == asset).unwrap_or((asset, &[], &[]));
            if deliveries.has_trades(asset) {
                for (member, net) in older_members.iter().zip(older_nets) {
                    last_asset_by_member[member.to_index()] = asset.0;
                    net_by_member[member.to_index()] = *net;
                }
                let mut party_count = 0;
                deliveries.visit(asset, |&Delivery { quantity, buyer, seller, .. }| {
                    let quantity = i128::from(quantity);
                    for (member, change) in [(buyer, quantity), (seller, -quantity)] {
                        net_by_member[member.to_index()] += change;
                        parties[party_count] = member;
                        let last_asset = &mut last_asset_by_member[member.to_index()];
                        party_count +=
                            usize::from(std::mem::replace(last_asset, asset.0) != asset.0);
                    }
                });
                let mut net_sum = 0;
                for &member in older_members.iter().chain(&parties[..party_count]) {
                    let net = std::mem::take(&mut net_by_member[member.to_index()]);
                    net_sum += net;
                    members.push(member);
                    nets.push(net);
                }
                assert_eq!(net_sum, 0, "the frozen positions of asset {asset} do not sum to zero");
            } else if older_members.is_empty() {
                continue;
            } else {
                members.extend_from_slice(older_members);
                nets.extend_from_slice(older_nets);
            }
            asset_ends.push((asset, nets.len() as u32));
        }
        Self { asset_ends, members, nets, ..Self::default() }
    }

    fn count_assets_before(&self, asset_index: usize) -> usize {
        self.asset_ends.partition_point(|(asset, _)| asset.to_index() < asset_index)
    }

    /// Returns the number of slots of the first `asset_count` traded assets.
    fn count_slots_before(&self, asset_count: usize) -> usize {
        self.asset_ends[..asset_count].last().map_or(0, |(_, end)| *end as usize)
    }

    fn count_slots(&self, assets: &Range<usize>) -> usize {
        self.count_slots_before(self.count_assets_before(assets.end))
            - self.count_slots_before(self.count_assets_before(assets.start))
    }

    /// Returns each traded asset, with the range of its slots in `members` and `nets`.
    #[inline]
    pub fn iter_assets(&self) -> impl Iterator<Item = (AssetId, Range<usize>)> + '_ {
        self.iter_assets_from(0)
    }

    /// Like [`Self::iter_assets`], without the first `skipped_count` assets.
    #[inline]
    fn iter_assets_from(
        &self,
        skipped_count: usize,
    ) -> impl Iterator<Item = (AssetId, Range<usize>)> + '_ {
        let first_start = self.count_slots_before(skipped_count);
        self.asset_ends[skipped_count..].iter().scan(first_start, |start, &(asset, end)| {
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

/// Adds `newer` to the instruments' `shards`, which net `deliveries`, and then to `deliveries`.
pub(crate) fn add_deliveries(
    shards: &mut Vec<Shard>,
    deliveries: &mut Deliveries,
    newer: Deliveries,
    member_count: usize,
    parallelism: Parallelism,
) {
    let ranges = deliveries.split_assets(&newer, count_shards(parallelism));
    *shards = parallelism.map(ranges, |assets| Shard {
        trade_count: deliveries.count_trades(&assets) + newer.count_trades(&assets),
        ..Shard::merge(shards, &newer, assets, member_count)
    });
    deliveries.append(newer);
}

/// Returns the instruments' `shards`, which net `netted`, with `added` and `opposites`. Each of
/// `opposites` reverses one of `netted`, and neither then counts as a trade.
pub(crate) fn amend_shards(
    shards: &[Shard],
    [netted, added, opposites]: [&Deliveries; 3],
    member_count: usize,
    parallelism: Parallelism,
) -> Vec<Shard> {
    parallelism.map(netted.split_assets(added, count_shards(parallelism)), |assets| {
        let [netted_count, added_count, opposite_count] =
            [netted, added, opposites].map(|it| it.count_trades(&assets));
        let merge =
            |older: &[Shard], newer| Shard::merge(older, newer, assets.clone(), member_count);
        let shard = match (added_count, opposite_count) {
            (_, 0) => merge(shards, added),
            (0, _) => merge(shards, opposites),
            _ => merge(&[merge(shards, added)], opposites),
        };
        Shard { trade_count: netted_count + added_count - opposite_count, ..shard }
    })
}

fn count_shards(parallelism: Parallelism) -> usize {
    match parallelism {
        Parallelism::Sequential => 1,
        Parallelism::CurrentPool => parallelism.get_thread_count() * SHARDS_PER_THREAD,
    }
}

/// Puts the cash shard before the instruments' `shards`, and numbers all slots.
pub(crate) fn number_slots(mut shards: Vec<Shard>, cash_totals: &[CashTotals]) -> Vec<Shard> {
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
