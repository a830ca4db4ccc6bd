//! The close of rules 6: decides which trades of a batch and of the backlog settle.
//!
//! A [`Collector`] takes the eligible trades and freezes them. [`close_batch`] reads the
//! [`FrozenBatch`] and the [`Backlog`], and [`Backlog::apply`] records its result. A replica that is
//! behind can call [`adopt_decision`] instead of searching. `journal/close.md` has the design.
//!
//! Every close keeps these rules:
//!
//! 1. A trade between two members that are not excluded settles.
//! 2. No trade rolls that the remaining cover could pay for: the slack of its [`Blocker`] is less than
//!    its debit.
//! 3. No trade settles that debits a member that stays out. That member's position is its blocker.
//! 4. A delivery whose buyer can pay does not roll if it could settle in place of a newer delivery of
//!    the same position, of which neither party needs what it receives.
//! 5. A trade is *overdue* after [`OVERDUE_BATCHES`], and *payable* if the cover alone suffices for each
//!    of its debits. An overdue payable trade settles if, in both positions, the cover suffices for
//!    it, all older such trades, and the net debit of the trades of rule 1.
//!
//! Rules 2 and 4 hold unless the result has [`Work::is_unfinished`]. Rule 4 never displaces a trade
//! of rule 1, or an overdue payable one.
//!
//! Terms: a *shard* is a fixed subset of the instruments, and a *book* is an instrument's index in
//! its shard. A *slot* is the index of a position that a close touches. An *item* is a new trade, or
//! a waiting one that the close has *loaded*.

mod adoption;
mod backlog;
mod by_member;
mod calls;
mod collector;
mod decision;
mod edges;
mod exclusion;
mod frozen;
mod inputs;
mod record;
mod result;
mod selection;
mod trade_copy;
mod transfers;

pub use backlog::{Backlog, BacklogHeader, BacklogPage, BacklogSnapshot, InvalidSnapshot, PageId};
pub use by_member::ByMember;
pub use calls::{CashCall, compute_cash_calls, compute_positions};
pub use collector::Collector;
pub use decision::{Decision, InvalidDecision, Work};
use exclusion::ExclusionInput;
pub use exclusion::MAX_EXCLUSION_ROUNDS;
pub use frozen::FrozenBatch;
use kairn_protocol::AssetId;
pub use record::{Blocker, EligibleTrade, SHARD_COUNT, get_shard};
pub use result::{Close, ClosedShard, TradeChange};
pub use selection::SlotCache;
use selection::{Context, InitialSlots, ShardState, select_trades};
pub use trade_copy::TradeCopy;
pub use transfers::{Net, Transfers};

pub use self::{
    adoption::{adopt_decision, close_covered_batch},
    inputs::{Funding, OVERDUE_BATCHES, Step},
};
use crate::{Parallelism, cover::get_capped_cover, grouping::Grouped};

/// Work that was done for a close ahead of it. It changes no result.
#[derive(Debug, Default)]
pub struct Prepared<'a> {
    /// An earlier result for the same batch, with any funding and withdrawals. Shards whose nets are
    /// unchanged keep its transfers.
    pub close: Option<&'a Close>,
    pub slots: SlotCache,
}

/// Decides which trades of `batch` and `backlog` settle. The result is a function of those two and
/// `funding`. It calls `on_step` as each step ends, so that a caller with a clock can time them.
///
/// # Panics
///
/// If `funding.is_authorised` does not have one value per member of `batch`, or an earlier batch had
/// more members.
pub fn close_batch(
    batch: &FrozenBatch,
    backlog: &Backlog,
    funding: &Funding,
    prepared: Prepared,
    parallelism: Parallelism,
    on_step: &mut dyn FnMut(Step),
) -> Close {
    let (member_count, cover) = (batch.member_count(), funding.cover);
    assert_eq!(funding.is_authorised.len(), member_count, "expected one value per member");
    assert!(backlog.members.len() <= member_count, "the backlog has over {member_count} members");
    let parallelism = parallelism.limit_to(batch.count_trades() + backlog.count_trades());

    let SlotCache { shards: cached, has_outdated_covers } = prepared.slots;
    let cached = cached.into_iter().map(Some).chain(std::iter::repeat_with(|| None));
    let shards = batch.map_shards(parallelism, (0..SHARD_COUNT).zip(cached), |(index, cached)| {
        let inputs = (index, batch, backlog, cover);
        let initial = InitialSlots::update_or_build(cached, &has_outdated_covers, inputs);
        let slots_at_risk = Vec::from_iter(initial.iter_slots_at_risk().map(|(key, slot)| {
            (key.member.to_index(), (record::get_instrument(index, key.book.into()), slot))
        }));
        let shard = ShardState::new(index, batch, backlog, cover, initial.slots);
        let losses = shard.iter_expected_losses(slots_at_risk.iter().map(|it| it.1.1)).collect();
        (shard, slots_at_risk, losses)
    });
    let (mut shards, slots_at_risk, losses): (Vec<_>, Vec<_>, Vec<_>) =
        shards.into_iter().collect();
    let members = frozen::iter_members(member_count);
    let cash_covers: Vec<_> =
        members.map(|it| get_capped_cover(cover, it, AssetId::CASH)).collect();
    on_step(Step::Cover);

    let slots_at_risk = Grouped::new(member_count, slots_at_risk.iter().flatten().copied());
    let input = ExclusionInput { batch, backlog, cover, shards: &shards, slots_at_risk };
    let exclusion = input.exclude_members(&cash_covers, parallelism);
    on_step(Step::Exclusion);

    let losses = if exclusion.exclusions.is_empty() { Vec::new() } else { losses };
    let context = Context::new(batch, backlog, funding, cash_covers, &exclusion, &losses);
    let (work, sweep_cursor) = select_trades(&context, &mut shards, parallelism, on_step);
    let decision = Decision {
        batch_id: batch.batch_id(),
        staying_out: context.list_members_staying_out(),
        exclusions: exclusion.exclusions,
        work: Work { edge_visits: exclusion.edge_visits, leg_visits: exclusion.leg_visits, ..work },
        sweep_cursor,
        shards: batch.map_shards(parallelism, &shards, ShardState::build_decision),
    };
    let close =
        result::build_close((batch, backlog, cover), shards, decision, prepared.close, parallelism);
    let close = close.unwrap_or_else(|error| panic!("the selection is infeasible: {error}"));
    on_step(Step::Transfers);
    Close { caches: exclusion.caches, ..close }
}
