//! Builds each member's statement, and checks the result of netting against the register.

use bytes::Bytes;
use itertools::Itertools;
use kairn_netting::{Parallelism, legacy::RollCause};
use kairn_protocol::{
    AssetAmount, AssetId, BacklogSummary, Digest, MemberId, RollReason, Side, Statement,
    StatementExtension, StatementTransfer, TradeNumber, TradeNumberSet, compute_statement_digest,
    encode,
};

use super::{
    LegacySettlement, carried::CarriedOutcome, freeze::Frozen, freeze::OpenBatch,
    resolution::BatchResolution,
};
use crate::{
    member_table::{iter_member_ids, map_members},
    settlement::{
        cover::{BatchCover, compute_standing_draws},
        nets::{assert_zero_sum, compute_balances, sum_transfers},
        register::Account,
    },
};

/// One member's part of a closed batch.
#[derive(Clone, Debug)]
pub(super) struct MemberResult {
    /// The non-zero changes of balance, in ascending order of asset. The debits are reserved.
    pub nets: Vec<(AssetId, i64)>,
    pub standing_draws: Vec<AssetAmount>,
    backlog: BacklogSummary,
    pub statement: Bytes,
    pub statement_digest: Digest,
}

/// What the resolution of a batch means for one member.
#[derive(Default)]
pub(super) struct MemberOutcome {
    pub transfers: Vec<StatementTransfer>,
    pub shortfalls: Vec<(AssetId, u128)>,
    /// By reason.
    pub rolled: [TradeNumberSet; RollReason::ALL.len()],
    pub cancelled: TradeNumberSet,
    pub retried: TradeNumberSet,
    pub backlog: BacklogSummary,
}

impl LegacySettlement {
    /// Takes the transfers and the shortfalls out of `resolved`.
    pub(super) fn build_statements(
        &self,
        batch: &OpenBatch,
        resolved: &mut BatchResolution,
        cancelled: &[TradeNumber],
        parallelism: Parallelism,
    ) -> Vec<MemberResult> {
        let cover = BatchCover { accounts: &self.register.accounts, caps: &batch.caps };
        let stated_reasons =
            iter_member_ids().zip(&resolved.resolution.shortfalls).map(|(member, shortfalls)| {
                let refine = |reason| self.refine_roll_reason(&cover, member, shortfalls, reason);
                if resolved.carried.is_some() {
                    RollReason::ALL.map(refine)
                } else {
                    RollReason::ALL
                }
            });
        let stated_reasons: Vec<_> = stated_reasons.collect();
        let outcomes = self.list_outcomes(&batch.frozen, resolved, cancelled, &stated_reasons);
        let mut prepared_results = std::mem::take(&mut resolved.prepared_results);
        prepared_results.resize(outcomes.len(), None);
        let inputs = outcomes.into_iter().zip(prepared_results);
        let results = map_members(parallelism, inputs, |member, (mut outcome, prepared)| {
            if resolved.carried.is_some() {
                outcome.backlog = self.backlog_totals.get_summary(member);
            }
            let prepared = prepared.filter(|it| {
                outcome.cancelled.is_empty()
                    && outcome.retried.is_empty()
                    && it.backlog == outcome.backlog
            });
            let account = &cover.accounts[member.to_index()];
            let compute_draws = |nets: &_| compute_standing_draws(&cover, member, nets);
            prepared
                .or_else(|| {
                    build_member_result(&batch.frozen, member, account, outcome, compute_draws)
                })
                .expect("a debit exceeds its balance, or a net exceeds the supply")
        });
        assert_zero_sum(results.iter().map(|result| &result.nets[..]));
        results
    }

    /// `stated_reasons` has, by member and by reason, the reason that the statement gives.
    fn list_outcomes(
        &self,
        frozen: &Frozen,
        BatchResolution { resolution, carried, .. }: &mut BatchResolution,
        cancelled: &[TradeNumber],
        stated_reasons: &[[RollReason; RollReason::ALL.len()]],
    ) -> Vec<MemberOutcome> {
        let members = resolution.transfers.drain(..).zip(resolution.shortfalls.drain(..));
        let mut outcomes: Vec<_> = members
            .zip(&frozen.retried)
            .map(|((transfers, shortfalls), retried)| MemberOutcome {
                retried: retried.clone(),
                transfers,
                shortfalls,
                ..Default::default()
            })
            .collect();
        const SIDES: [Side; 2] = [Side::Buy, Side::Sell];
        // A table, because a branch on the cause would be unpredictable.
        let reasons_by_cause = RollCause::ALL.map(|cause| SIDES.map(|side| cause.to_reason(side)));
        let carried = match carried {
            Some(carried) => carried,
            None => &CarriedOutcome::default(),
        };
        for trade in carried
            .retried
            .iter()
            .merge_by(&carried.withheld, |left, right| left.number < right.number)
        {
            outcomes[trade.buyer.to_index()].retried.push(trade.number);
            outcomes[trade.seller.to_index()].retried.push(trade.number);
        }
        let [retried, new] =
            [(&carried.rolled, &carried.retried[..]), (&resolution.rolled, frozen.netted.trades())]
                .map(|(rolled, trades)| {
                    rolled.iter().map(|it| (&trades[it.trade_index as usize], it.cause))
                });
        // An instruction takes precedence over this cause.
        let withheld = carried.withheld.iter().map(|trade| (trade, RollCause::Suspended));
        let earlier = retried.merge_by(withheld, |left, right| left.0.number < right.0.number);
        for (trade, cause) in earlier.chain(new) {
            let mut reasons = reasons_by_cause[cause as usize];
            if !self.instructions.is_empty() {
                let instructed_reasons = self.instructions.get_roll_reasons(trade.number);
                for (reason, instructed) in reasons.iter_mut().zip(instructed_reasons) {
                    *reason = instructed.or(*reason);
                }
            }
            for (party, reason) in [(trade.buyer, reasons[0]), (trade.seller, reasons[1])] {
                let reason = reason.expect("a withheld trade has an instruction");
                let reason = stated_reasons[party.to_index()][reason as usize];
                outcomes[party.to_index()].rolled[reason as usize].push(trade.number);
            }
        }
        for (trade, _) in self.backlog.iter_trades(cancelled) {
            outcomes[trade.buyer.to_index()].cancelled.push(trade.number);
            outcomes[trade.seller.to_index()].cancelled.push(trade.number);
        }
        outcomes
    }
}

/// Returns `None` if a balance would go out of range. `compute_draws` gets the member's nets.
pub(super) fn build_member_result(
    frozen: &Frozen,
    member: MemberId,
    account: &Account,
    outcome: MemberOutcome,
    compute_draws: impl FnOnce(&[(AssetId, i64)]) -> Vec<AssetAmount>,
) -> Option<MemberResult> {
    let MemberOutcome { transfers, shortfalls, rolled, cancelled, retried, backlog } = outcome;
    let nets = sum_transfers(&transfers)?;
    let rolled = RollReason::ALL.into_iter().zip(rolled).filter(|(_, numbers)| !numbers.is_empty());
    let statement = Statement {
        batch_id: frozen.batch_id,
        member,
        call_digest: frozen.call_digests[member.to_index()],
        retried,
        transfers,
        balances: compute_balances(account, &nets)?,
        standing_draws: compute_draws(&nets),
        rolled: rolled.collect(),
        cancelled,
        shortfalls,
        movements_digest: account.movements_digest,
        salt: account.statement_salt,
        extension: StatementExtension {
            backlog,
            trades_digest: frozen.trades_digests.get(member.to_index()).copied(),
        },
    };
    let encoded = Bytes::from(encode(&statement));
    Some(MemberResult {
        nets,
        backlog,
        standing_draws: statement.standing_draws,
        statement_digest: compute_statement_digest(&encoded),
        statement: encoded,
    })
}
