//! Builds each member's statement from a close, and checks the close against the register.

use bytes::Bytes;
use kairn_netting::{
    Parallelism,
    close::{Blocker, ByMember, Close},
};
use kairn_protocol::{
    AssetAmount, AssetId, BacklogSummary, Digest, MemberId, RollReason, Statement,
    StatementExtension, TradeNumber, TradeNumberSet, compute_statement_digest,
};

use super::{
    book::BatchTrades,
    member::Member,
    open_batch::OpenBatch,
    shard_merge::merge_parts,
    trade_outcomes::{BatchLists, OutcomeParts, TradeOutcome, merge_outcomes},
};
use crate::{
    book_change::SubmittedTrade,
    member_table::iter_member_ids,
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

/// The trades that one member's statement names.
#[derive(Clone, Debug, Default, PartialEq)]
struct ListedTrades {
    joined: TradeNumberSet,
    omitted: Vec<TradeOutcome>,
    cancelled: TradeNumberSet,
}

impl ListedTrades {
    fn new(lists: &BatchLists, member: MemberId, cancelled: TradeNumberSet) -> Self {
        let omitted = lists.omitted.collect_outcomes(member);
        Self { joined: lists.collect_joined(member), omitted, cancelled }
    }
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
        let (changes, (lists, cancelled)) =
            parallelism.join(|| self.group_changes(parallelism), || self.list_trades(parallelism));
        let is_checked = !prepared.is_empty();
        let prepared = prepared.into_iter().map(Some).chain(std::iter::repeat_with(|| None));
        let inputs = cancelled.into_iter().zip(prepared);
        let results = self.map_members(parallelism, inputs, |member, (cancelled, prepared)| {
            let listed = ListedTrades::new(&lists, member, cancelled);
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
        let ((lists, cancelled), changes) =
            (self.list_trades(parallelism), OutcomeParts::default());
        let statements = self.map_members(parallelism, cancelled, |member, cancelled| {
            let listed = ListedTrades::new(&lists, member, cancelled);
            let result =
                self.build_result(member, (listed.clone(), &changes), |_| Vec::new(), parallelism)?;
            let movements_digest = self.cover.accounts[member.to_index()].movements_digest;
            Some(PreparedStatement { result, listed, movements_digest })
        });
        let statements = statements.into_iter().collect::<Option<Vec<_>>>()?;
        assert_zero_sum(statements.iter().map(PreparedStatement::get_nets));
        Some(statements)
    }

    /// The members with the longest statements start first.
    fn map_members<I: Send, T: Send>(
        &self,
        parallelism: Parallelism,
        inputs: impl IntoIterator<Item = I>,
        map: impl Fn(MemberId, I) -> T + Send + Sync,
    ) -> Vec<T> {
        let get_size = |index: usize| self.batch.calls[index].position_count as usize;
        let inputs = iter_member_ids().zip(inputs);
        parallelism.map_largest_first(inputs, get_size, |(member, input)| map(member, input))
    }

    fn get_end(&self) -> TradeNumber {
        TradeNumber::new(self.batch.batch_id.next(), 0)
    }

    /// Returns, by shard, the trades that the close changed.
    fn group_changes(&self, parallelism: Parallelism) -> OutcomeParts {
        let (shards, end) = (&self.close.shards, self.get_end());
        let get_size = |index: usize| shards[index].trade_changes.len();
        OutcomeParts(parallelism.map_largest_first(shards, get_size, |shard| {
            let sides = shard.trade_changes.iter().flat_map(|change| {
                [(change.buyer, true), (change.seller, false)].map(|(party, is_buyer)| {
                    let reason = change.blocker.map(|blocker| convert_to_reason(blocker, is_buyer));
                    (party, TradeOutcome::new(end, change.number, reason))
                })
            });
            ByMember::new(self.batch.calls.len(), sides)
        }))
    }

    /// Returns the trades that the statements name whatever the close decides, and the cancelled ones by member.
    fn list_trades(&self, parallelism: Parallelism) -> (BatchLists, Vec<TradeNumberSet>) {
        let mut cancelled = vec![TradeNumberSet::default(); self.batch.calls.len()];
        for SubmittedTrade { trade, .. } in self.cancelled {
            [trade.buyer, trade.seller]
                .iter()
                .for_each(|party| cancelled[party.to_index()].push(trade.number));
        }
        (BatchLists::new(self.trades, cancelled.len(), parallelism), cancelled)
    }

    fn build_result(
        &self,
        member: MemberId,
        (listed, changes): (ListedTrades, &OutcomeParts),
        compute_draws: impl FnOnce(&[(AssetId, i64)]) -> Vec<AssetAmount>,
        parallelism: Parallelism,
    ) -> Option<MemberResult> {
        let (ListedTrades { joined, omitted, cancelled }, index) = (listed, member.to_index());
        let mut parts = vec![self.close.cash_transfers.get(member)];
        parts.extend(self.close.shards.iter().map(|shard| shard.transfers.get(member)));
        let transfers = merge_parts(&parts, |transfer| transfer.asset);
        let mut changes = changes.collect_outcomes(member);
        parallelism.sort_items(&mut changes);

        let (mut summary, mut retried) = (self.members[index].summary, TradeNumberSet::default());
        let mut rolled = RollReason::ALL.map(|reason| (reason, TradeNumberSet::default()));
        let (end, mut joined) = (self.get_end(), joined.iter().peekable());
        let is_own = |it: &TradeOutcome| it.get_number(end).batch_id() == self.batch.batch_id;
        let (own_changes, earlier_changes) = changes.split_at(changes.partition_point(is_own));
        for outcome in earlier_changes.iter().rev() {
            let (number, reason) = (outcome.get_number(end), outcome.get_reason());
            while let Some(settled) = joined.next_if(|it| *it <= number).filter(|it| *it < number) {
                retried.push(settled);
                summary.add_trade(settled, -1);
            }
            retried.push(number);
            match reason {
                Some(reason) => rolled[reason as usize].1.push(number),
                None => summary.add_trade(number, -1),
            }
        }
        for settled in joined {
            retried.push(settled);
            summary.add_trade(settled, -1);
        }
        for outcome in merge_outcomes(&omitted, own_changes) {
            let reason = outcome.get_reason().expect("a new trade is listed only if it rolls");
            rolled[reason as usize].1.push(outcome.get_number(end));
            summary.add_trade(outcome.get_number(end), 1);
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
        let encoded = Bytes::from(statement.encode_bytes());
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
