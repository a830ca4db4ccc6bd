//! Builds each member's statement from a close, and checks the close against the register.

use bytes::Bytes;
use kairn_netting::{
    Parallelism,
    close::{Blocker, ByMember, Close},
};
use kairn_protocol::{
    AssetAmount, AssetId, BacklogSummary, Digest, MemberId, RollReason, Statement,
    StatementExtension, TradeNumber, TradeNumberSet, compute_statement_digest, encode,
    prefetch_line,
};

use super::{Member, book::BatchTrades, freeze::OpenBatch, shard_merge::merge_parts};
use crate::{
    book_change::SubmittedTrade,
    member_table::map_members,
    settlement::{
        cover::{BatchCover, compute_standing_draws},
        nets::{assert_zero_sum, compute_balances, sum_transfers},
    },
};

/// One member's part of a closed batch.
#[derive(Clone, Debug)]
pub(super) struct MemberResult {
    /// The non-zero changes of balance, in ascending order of asset. The debits are reserved.
    pub nets: Vec<(AssetId, i64)>,
    pub standing_draws: Vec<AssetAmount>,
    pub summary: BacklogSummary,
    pub statement: Bytes,
    pub statement_digest: Digest,
}

/// A trade that a statement names, with the reason why it does not settle, or none if it does.
///
/// It has 8 bytes, because a statement after a long default sorts millions. The high bits are the
/// number's distance from the end of the batch, so the order is descending by number, and then by reason.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct TradeOutcome(u64);

impl TradeOutcome {
    const REASON_BITS: u32 = 5;

    /// `end` is the first number of the next batch.
    #[inline]
    fn new(end: TradeNumber, number: TradeNumber, reason: Option<RollReason>) -> Self {
        let distance = (end.0 - number.0).strict_mul(1 << Self::REASON_BITS);
        Self(distance + reason.map_or(0, |reason| reason as u64 + 1))
    }

    #[inline]
    fn get_number(self, end: TradeNumber) -> TradeNumber {
        TradeNumber(end.0 - (self.0 >> Self::REASON_BITS))
    }

    #[inline]
    fn get_reason(self) -> Option<RollReason> {
        (self.0 % (1 << Self::REASON_BITS))
            .checked_sub(1)
            .map(|index| RollReason::ALL[index as usize])
    }
}

/// The trades that one member's statement names.
#[derive(Clone, Debug, Default, PartialEq)]
struct ListedTrades {
    outcomes: Vec<TradeOutcome>,
    cancelled: TradeNumberSet,
}

/// A member's result of a prepared close, if its batch authorisation covers all its debits.
#[derive(Debug)]
pub(super) struct PreparedStatement {
    result: MemberResult,
    listed: ListedTrades,
    /// Between a `Settle` and the next `CloseFunding`, every change of a balance changes this.
    movements_digest: Digest,
}

impl PreparedStatement {
    pub fn get_nets(&self) -> &[(AssetId, i64)] {
        &self.result.nets
    }

    /// Returns whether the member has its balances of the preparation, and needs no standing cap.
    pub fn is_funded(&self, member: MemberId, cover: &BatchCover) -> bool {
        self.movements_digest == cover.accounts[member.to_index()].movements_digest
            && cover.is_within_batch_caps(member, &self.result.nets)
    }
}

pub(super) struct StatementInputs<'a> {
    pub batch: &'a OpenBatch,
    pub trades: &'a BatchTrades,
    pub close: &'a Close,
    pub cancelled: &'a [SubmittedTrade],
    pub cover: &'a BatchCover<'a>,
    pub members: &'a [Member],
}

impl StatementInputs<'_> {
    /// `prepared` is empty, or by member and of the same close. Only the outdated ones are built again.
    pub fn build_statements(
        &self,
        prepared: Vec<PreparedStatement>,
        parallelism: Parallelism,
    ) -> Vec<MemberResult> {
        let changes = self.group_changes(parallelism);
        let is_checked = !prepared.is_empty();
        let prepared = prepared.into_iter().map(Some).chain(std::iter::repeat_with(|| None));
        let inputs = self.list_trades().into_iter().zip(prepared);
        let results = map_members(parallelism, inputs, |member, (listed, prepared)| {
            let valid =
                prepared.filter(|it| it.listed == listed && it.is_funded(member, self.cover));
            let compute_draws = |nets: &_| compute_standing_draws(self.cover, member, nets);
            (valid.map(|prepared| prepared.result))
                .or_else(|| {
                    self.build_result(member, (listed, &changes), compute_draws, parallelism)
                })
                .expect("a debit exceeds its balance, or a net exceeds the supply")
        });
        if !is_checked {
            assert_zero_sum(results.iter().map(|result| &result.nets[..]));
        }
        results
    }

    /// The close must have no trade change. Returns `None` if a debit exceeds its balance.
    pub fn prepare_statements(&self, parallelism: Parallelism) -> Option<Vec<PreparedStatement>> {
        let statements = map_members(parallelism, self.list_trades(), |member, listed| {
            let result =
                self.build_result(member, (listed.clone(), &[]), |_| Vec::new(), parallelism)?;
            let movements_digest = self.cover.accounts[member.to_index()].movements_digest;
            Some(PreparedStatement { result, listed, movements_digest })
        });
        let statements = statements.into_iter().collect::<Option<Vec<_>>>()?;
        assert_zero_sum(statements.iter().map(PreparedStatement::get_nets));
        Some(statements)
    }

    fn get_end(&self) -> TradeNumber {
        TradeNumber::new(self.batch.batch_id.next(), 0)
    }

    /// Returns, by shard, the trades that the close changed.
    fn group_changes(&self, parallelism: Parallelism) -> Vec<ByMember<TradeOutcome>> {
        let shards = self.close.shards.iter().filter(|shard| !shard.trade_changes.is_empty());
        let end = self.get_end();
        parallelism.map(shards, |shard| {
            let sides = shard.trade_changes.iter().flat_map(|change| {
                [(change.buyer, true), (change.seller, false)].map(|(party, is_buyer)| {
                    let reason = change.blocker.map(|blocker| convert_to_reason(blocker, is_buyer));
                    (party, TradeOutcome::new(end, change.number, reason))
                })
            });
            ByMember::new(self.batch.calls.len(), sides)
        })
    }

    /// Returns, by member, the trades that its statement names whatever the close decides.
    fn list_trades(&self) -> Vec<ListedTrades> {
        let mut lists = vec![ListedTrades::default(); self.batch.calls.len()];
        let earlier = self.trades.iter_earlier().map(|(number, trade)| (number, trade, [None; 2]));
        let omitted = (self.trades.iter_omitted())
            .map(|(number, trade, cause)| (number, trade, cause.to_roll_reasons().map(Some)));
        for (number, trade, reasons) in earlier.chain(omitted) {
            for (party, reason) in [trade.buyer, trade.seller].into_iter().zip(reasons) {
                lists[party.to_index()].outcomes.push(TradeOutcome::new(
                    self.get_end(),
                    number,
                    reason,
                ));
            }
        }
        for SubmittedTrade { trade, .. } in self.cancelled {
            [trade.buyer, trade.seller]
                .iter()
                .for_each(|it| lists[it.to_index()].cancelled.push(trade.number));
        }
        lists
    }

    fn build_result(
        &self,
        member: MemberId,
        (listed, changes): (ListedTrades, &[ByMember<TradeOutcome>]),
        compute_draws: impl FnOnce(&[(AssetId, i64)]) -> Vec<AssetAmount>,
        parallelism: Parallelism,
    ) -> Option<MemberResult> {
        let (ListedTrades { mut outcomes, cancelled }, index) = (listed, member.to_index());
        let mut parts = vec![self.close.cash_transfers.get(member)];
        parts.extend(self.close.shards.iter().map(|shard| shard.transfers.get(member)));
        let transfers = merge_parts(&parts, |transfer| transfer.asset);
        let changes = changes.iter().map(|shard| shard.get(member));
        let changes = Vec::from_iter(changes.inspect(|changes| prefetch_line(changes, 0)));
        outcomes.reserve_exact(changes.iter().map(|changes| changes.len()).sum());
        changes.into_iter().for_each(|changes| outcomes.extend_from_slice(changes));
        parallelism.sort_items(&mut outcomes);

        let (mut summary, mut retried) = (self.members[index].summary, TradeNumberSet::default());
        let mut rolled = RollReason::ALL.map(|reason| (reason, TradeNumberSet::default()));
        let (end, mut previous_number) = (self.get_end(), None);
        for outcome in outcomes.into_iter().rev() {
            let (number, reason) = (outcome.get_number(end), outcome.get_reason());
            // An earlier trade that joined this batch and rolls is listed twice, first with its reason.
            if previous_number.replace(number) == Some(number) {
                continue;
            }
            let is_earlier = number.batch_id() < self.batch.batch_id;
            if is_earlier {
                retried.push(number);
            }
            if let Some(reason) = reason {
                rolled[reason as usize].1.push(number);
            }
            summary.add_trade(number, i64::from(reason.is_some()) - i64::from(is_earlier));
        }
        cancelled.iter().for_each(|number| summary.add_trade(number, -1));

        let (nets, account, call) =
            (sum_transfers(&transfers)?, &self.cover.accounts[index], self.batch.calls[index]);
        let statement = Statement {
            batch_id: self.batch.batch_id,
            member,
            call_digest: call.digest,
            retried,
            transfers,
            balances: compute_balances(account, &nets)?,
            standing_draws: compute_draws(&nets),
            rolled: rolled.into_iter().filter(|(_, numbers)| !numbers.is_empty()).collect(),
            cancelled,
            shortfalls: Vec::new(),
            movements_digest: account.movements_digest,
            salt: account.statement_salt,
            extension: StatementExtension {
                backlog: summary,
                trades_digest: Some(call.trades_digest),
            },
        };
        let encoded = Bytes::from(encode(&statement));
        Some(MemberResult {
            nets,
            standing_draws: statement.standing_draws,
            summary,
            statement_digest: compute_statement_digest(&encoded),
            statement: encoded,
        })
    }
}

fn convert_to_reason(blocker: Blocker, is_buyer: bool) -> RollReason {
    match (blocker, is_buyer) {
        (Blocker::Cash, true) => RollReason::OwnCash,
        (Blocker::Cash, false) => RollReason::CounterpartyCash,
        (Blocker::Securities, true) => RollReason::CounterpartySecurities,
        (Blocker::Securities, false) => RollReason::OwnSecurities,
    }
}
