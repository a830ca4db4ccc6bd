//! Member exclusion: removes short members until the trades between the rest are covered.
//!
//! Each round excludes every member with an uncovered debit, and subtracts its edges and legs from
//! the survivors. If members are still short after [`MAX_EXCLUSION_ROUNDS`], a closing round keeps
//! only those whose worst case is covered in every asset.
//!
//! Only a position *at risk*, whose gross sales exceed its cover, can be short. A member's test stops
//! at its first short position, so a member with a lasting shortfall costs one position a batch.

use itertools::{EitherOrBoth, Itertools};
use kairn_protocol::{AssetId, Exclusion, MemberId};

use super::{
    Backlog, FrozenBatch,
    backlog::Legs,
    edges::compute_worst_cases,
    frozen::{SlotKey, iter_members},
    record::{get_book, get_shard},
    selection::ShardState,
};
use crate::{Cover, Parallelism, cover::get_capped_cover, grouping::Grouped};

/// The most rounds before the closing round.
pub const MAX_EXCLUSION_ROUNDS: u32 = 16;
/// The backlog keeps the legs of a position that has more waiting trades than this.
const MAX_UNCACHED_TRADES: usize = 64;

/// What exclusion learned about the backlog. It changes no result, only the time of later closes.
#[derive(Debug, Default)]
pub(super) struct CacheUpdates {
    /// The positions whose cover is at least their waiting sales.
    pub verified: Vec<(MemberId, AssetId)>,
    /// With the shard of each position.
    pub legs: Vec<(usize, SlotKey, Legs)>,
}

#[derive(Debug, Default)]
pub(super) struct ExclusionResult {
    /// In order of round, then of member.
    pub exclusions: Vec<Exclusion>,
    /// By member: the net cash of the trades between survivors.
    pub cash_nets: Vec<i128>,
    pub edge_visits: u64,
    pub leg_visits: u64,
    pub caches: CacheUpdates,
}

struct PositionAtRisk {
    instrument: AssetId,
    cover: u64,
    /// Its slot in the frozen batch.
    slot: Option<u32>,
    /// Those of the waiting trades in the first round, and of all trades from the second.
    legs: Legs,
}

struct Survivor {
    member: MemberId,
    cash_cover: u64,
    cash_net: i128,
    /// In ascending order. From the second round, only those whose worst case is uncovered.
    positions: Vec<PositionAtRisk>,
    leg_visits: u64,
    caches: CacheUpdates,
}

/// An asset, and the amount by which a member is short of it.
type Shortfall = (AssetId, u128);

fn get_shortfall(asset: AssetId, cover: u64, net: i128) -> Option<Shortfall> {
    let slack = i128::from(cover) + net;
    (slack < 0).then_some((asset, slack.unsigned_abs()))
}

fn sum_debits(legs: &Legs) -> i128 {
    legs.iter().map(|leg| leg.1.min(0)).sum()
}

/// Sums the receipts of each counterparty.
fn net_receipts(mut receipts: Legs) -> Legs {
    receipts.sort_unstable_by_key(|leg| leg.0);
    receipts.dedup_by(|leg, previous| {
        previous.1 += if leg.0 == previous.0 { leg.1 } else { 0 };
        leg.0 == previous.0
    });
    receipts
}

pub(super) struct ExclusionInput<'a> {
    pub batch: &'a FrozenBatch,
    pub backlog: &'a Backlog,
    pub cover: &'a dyn Cover,
    pub shards: &'a [ShardState<'a>],
    /// By member: the instrument and the slot of each frozen position at risk.
    pub slots_at_risk: Grouped<(AssetId, u32)>,
}

impl ExclusionInput<'_> {
    pub fn exclude_members(
        &self,
        cash_covers: &[u64],
        parallelism: Parallelism,
    ) -> ExclusionResult {
        let (edges, member_count) = ([&self.batch.edges, &self.backlog.edges], cash_covers.len());
        let survivors = iter_members(member_count).zip(cash_covers).map(|(member, &cash_cover)| {
            let totals = edges.map(|edges| edges.get_totals(member));
            let cash_net = totals.iter().map(|totals| totals.sales - totals.purchases).sum();
            let (positions, leg_visits, caches) = Default::default();
            Survivor { member, cash_cover, cash_net, positions, leg_visits, caches }
        });
        let mut survivors: Vec<_> = survivors.collect();
        let mut result = ExclusionResult { cash_nets: vec![0; member_count], ..Default::default() };
        let mut is_excluded = vec![false; member_count];
        for round in 1..=MAX_EXCLUSION_ROUNDS + 1 {
            let mut shortfalls = parallelism.map(&mut survivors, |survivor| {
                get_shortfall(AssetId::CASH, survivor.cash_cover, survivor.cash_net).or_else(|| {
                    match round {
                        1 => self.list_positions_at_risk(survivor),
                        _ => self.find_short_position(survivor, &is_excluded, round == 2),
                    }
                })
            });
            if round > MAX_EXCLUSION_ROUNDS && shortfalls.iter().any(Option::is_some) {
                let worst_cases = compute_worst_cases(edges, member_count);
                shortfalls =
                    survivors.iter().map(|it| it.find_uncovered_worst_case(&worst_cases)).collect();
            }
            let first_exclusion = result.exclusions.len();
            for (survivor, shortfall) in survivors.iter_mut().zip(shortfalls) {
                result.leg_visits += std::mem::take(&mut survivor.leg_visits);
                result.caches.verified.append(&mut survivor.caches.verified);
                result.caches.legs.append(&mut survivor.caches.legs);
                if let Some((asset, shortfall)) = shortfall {
                    is_excluded[survivor.member.to_index()] = true;
                    result.exclusions.push(Exclusion {
                        member: survivor.member,
                        round,
                        asset,
                        shortfall,
                    });
                }
            }
            let excluded = &result.exclusions[first_exclusion..];
            if excluded.is_empty() {
                break;
            }
            survivors.retain(|survivor| !is_excluded[survivor.member.to_index()]);
            for &mut Survivor { member, ref mut cash_net, .. } in &mut survivors {
                for other in excluded.iter().map(|exclusion| exclusion.member) {
                    if edges.iter().any(|edges| edges.has_edge(member, other)) {
                        *cash_net -=
                            edges.iter().map(|it| it.get_receipt(member, other)).sum::<i128>();
                        result.edge_visits += 1;
                    }
                }
            }
        }
        survivors.iter().for_each(|it| result.cash_nets[it.member.to_index()] = it.cash_net);
        result
    }

    /// The first round. It returns the first short position, if there is one.
    fn list_positions_at_risk(&self, survivor: &mut Survivor) -> Option<Shortfall> {
        let member = survivor.member;
        let mut frozen = self.slots_at_risk.get(member.to_index()).to_vec();
        frozen.sort_unstable();
        let waiting = self.backlog.members.get(member.to_index()).into_iter();
        let waiting = waiting.flat_map(|it| it.unverified.ones()).map(|it| AssetId(it as u32));
        for position in frozen.into_iter().merge_join_by(waiting, |left, right| left.0.cmp(right)) {
            let (instrument, slot) = match position {
                EitherOrBoth::Left((instrument, slot))
                | EitherOrBoth::Both((instrument, slot), _) => (instrument, Some(slot)),
                EitherOrBoth::Right(instrument) => (instrument, None),
            };
            let (shard, key) = (get_shard(instrument), SlotKey::new(get_book(instrument), member));
            let waiting = &self.backlog.shards[shard];
            let (cover, net) = match slot {
                Some(slot) => {
                    let slot = &self.shards[shard].table.slots[slot as usize];
                    (slot.cover, slot.get_net())
                }
                None => {
                    // If it has a frozen slot, then that is not at risk, and so neither is this.
                    let seller = waiting.find_seller(key);
                    let cover =
                        seller.map_or(0, |_| get_capped_cover(self.cover, member, instrument));
                    if seller.is_none_or(|seller| seller.get_quantity() <= cover.into()) {
                        survivor.caches.verified.push((member, instrument));
                        continue;
                    }
                    (cover, 0)
                }
            };
            let legs = waiting.legs.get(&key).cloned().unwrap_or_else(|| {
                let receipts: Legs = waiting.iter_receipts(key).collect();
                let (is_large, legs) =
                    (receipts.len() > MAX_UNCACHED_TRADES, net_receipts(receipts));
                survivor.caches.legs.extend(is_large.then(|| (shard, key, legs.clone())));
                legs
            });
            let net = net + legs.iter().map(|leg| leg.1).sum::<i128>();
            if let Some(shortfall) = get_shortfall(instrument, cover, net) {
                return Some(shortfall);
            }
            survivor.positions.push(PositionAtRisk { instrument, cover, slot, legs });
        }
        None
    }

    /// A later round. The second one adds the new trades to the legs.
    fn find_short_position(
        &self,
        survivor: &mut Survivor,
        is_excluded: &[bool],
        is_second_round: bool,
    ) -> Option<Shortfall> {
        for position in &mut survivor.positions {
            if is_second_round {
                self.add_frozen_legs(position);
            }
            survivor.leg_visits += position.legs.len() as u64;
            let legs = position.legs.iter().filter(|leg| !is_excluded[leg.0.to_index()]);
            let shortfall =
                get_shortfall(position.instrument, position.cover, legs.map(|it| it.1).sum());
            if shortfall.is_some() {
                return shortfall;
            }
        }
        if is_second_round {
            survivor.positions.retain(|it| -sum_debits(&it.legs) > it.cover.into());
        }
        None
    }

    /// It also drops the legs that net to zero, which a cache may have and a recount may not.
    fn add_frozen_legs(&self, position: &mut PositionAtRisk) {
        if let Some(slot) = position.slot {
            let frozen = &self.batch.shards[get_shard(position.instrument)];
            let get_item = |index: u32| {
                (!frozen.withdrawn.contains(index as usize)).then(|| &frozen.items[index as usize])
            };
            let sales = frozen.get_sales(slot).filter_map(get_item);
            let purchases = frozen
                .get_purchases_by_slot()
                .get(slot as usize)
                .iter()
                .copied()
                .filter_map(get_item);
            let mut receipts = std::mem::take(&mut position.legs);
            receipts.extend(sales.map(|item| (item.buyer, -i128::from(item.quantity))));
            receipts.extend(purchases.map(|item| (item.seller, i128::from(item.quantity))));
            position.legs = net_receipts(receipts);
        }
        position.legs.retain(|leg| leg.1 != 0);
    }
}

impl Survivor {
    fn find_uncovered_worst_case(&self, cash_worst_cases: &[u128]) -> Option<Shortfall> {
        let cash_net = 0i128.strict_sub_unsigned(cash_worst_cases[self.member.to_index()]);
        get_shortfall(AssetId::CASH, self.cash_cover, cash_net).or_else(|| {
            let position = self.positions.first()?;
            get_shortfall(position.instrument, position.cover, sum_debits(&position.legs))
        })
    }
}
