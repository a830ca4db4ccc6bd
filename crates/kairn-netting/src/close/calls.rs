//! The figures of the funding calls. They need no [`FrozenBatch`], so the calls can leave before it is built.

use kairn_protocol::{AssetId, MemberId, Position};

use super::{
    Backlog, ByMember, Collector, FrozenBatch, SHARD_COUNT,
    edges::compute_worst_cases,
    frozen::iter_members,
    record::{Record, count_books, get_instrument},
};
use crate::{Parallelism, ranked_set::RankedSet};

/// What a batch may debit from one member's cash, with the trades that wait.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CashCall {
    /// The net of the batch's new trades. A debit is negative.
    pub position: i128,
    /// With this much cover the member is not excluded for cash, unless a trade is withdrawn, or an
    /// earlier open batch settles a waiting trade.
    pub worst_case: u128,
    /// The most that any result can debit.
    pub gross_purchases: u128,
    /// Whether the member is a party to a new trade, a waiting one, or one of an earlier open batch.
    pub has_trades: bool,
}

/// Returns each member's call for the batch of `collector`, which is about to freeze. `earlier` are the frozen
/// batches that [`Backlog::apply`] has not yet been given: any of their trades may roll into this one.
pub fn compute_cash_calls(
    collector: &Collector,
    member_count: usize,
    backlog: &Backlog,
    earlier: &[&FrozenBatch],
) -> Vec<CashCall> {
    let edges = collector.get_edges();
    let worst_cases = compute_worst_cases([edges, &backlog.edges], member_count);
    let calls = iter_members(member_count).zip(worst_cases).map(|(member, worst_case)| {
        let (new, waiting) = (edges.get_totals(member), backlog.edges.get_totals(member));
        let earlier = earlier.iter().map(|batch| batch.edges.get_totals(member));
        let earlier_purchases: u128 = earlier.clone().map(|it| it.purchases.unsigned_abs()).sum();
        let purchases = new.purchases + waiting.purchases;
        CashCall {
            position: new.sales - new.purchases,
            worst_case: worst_case + earlier_purchases,
            gross_purchases: purchases.unsigned_abs() + earlier_purchases,
            has_trades: earlier.chain([new, waiting]).any(|totals| totals.trade_count > 0),
        }
    });
    calls.collect()
}

/// Returns, by shard, the non-zero positions of `collector` in instruments, in ascending order of asset.
pub fn compute_positions(
    collector: &Collector,
    parallelism: Parallelism,
) -> Vec<ByMember<Position>> {
    let member_count = collector.get_edges().member_bound();
    parallelism.limit_to(collector.count_trades()).map_largest_first(
        0..SHARD_COUNT,
        |shard| collector.get_records(shard).len(),
        |shard| net_shard(shard, collector.get_records(shard), member_count),
    )
}

fn net_shard(shard: usize, records: &[Record], member_count: usize) -> ByMember<Position> {
    let book_count = count_books(records);
    let get_key = |member: MemberId, book: usize| member.to_index() * book_count + book;
    let get_keys = |it: &Record| [get_key(it.buyer(), it.book()), get_key(it.seller(), it.book())];
    let keys = RankedSet::new(member_count * book_count, records.iter().flat_map(get_keys));
    let mut positions = vec![Position { asset: AssetId::CASH, net: 0 }; keys.count_keys()];
    for record in records {
        let (asset, quantity) = (get_instrument(shard, record.book()), i128::from(record.quantity));
        let [buyer_key, seller_key] = get_keys(record);
        for (key, receipt) in [(buyer_key, quantity), (seller_key, -quantity)] {
            let position = &mut positions[keys.get_rank(key) as usize];
            *position = Position { asset, net: position.net + receipt };
        }
    }
    let (mut offsets, mut start, mut count) = (vec![0; member_count + 1], 0, 0);
    for (member, offset) in offsets.iter_mut().enumerate().skip(1) {
        let end = keys.get_rank(member * book_count) as usize;
        for index in std::mem::replace(&mut start, end)..end {
            positions[count] = positions[index];
            count += usize::from(positions[count].net != 0);
        }
        *offset = count as u32;
    }
    positions.truncate(count);
    ByMember::from_offsets(offsets, positions)
}
