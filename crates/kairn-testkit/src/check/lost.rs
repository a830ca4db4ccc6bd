//! Checks a run in which members' machines were lost, together with their summaries and records.
//!
//! A lost member's stream is still on the replicas. It gives the other half of each trade and
//! transfer that a counterparty recorded.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
use bytes::Bytes;
use kairn_protocol::*;

use super::{
    BatchSummary, Checker, MemberSummary, Verdict,
    stream::{MemberHistory, read_stream},
};
use crate::{Exchange, Record, RunPlan};

/// Returns what cannot be checked for `members`.
pub fn describe_lost_members(members: &[impl std::fmt::Debug]) -> String {
    format!(
        "for the lost members {members:?}, that the network has every trade and command that they had \
         an answer to, and only those that they sent; their funding decisions, books and latencies; \
         and that their trades settle"
    )
}

impl Checker<'_> {
    /// If more than `max_count` records are incomplete, none is excused.
    pub(super) fn find_lost_members(
        &mut self,
        records: &[Record],
        max_count: usize,
        verdict: &mut Verdict,
    ) {
        let mut members = BTreeSet::from_iter((0..self.histories.len() as u16).map(MemberId));
        for record in records {
            if let Exchange::Books { member, .. } = record.exchange {
                members.remove(&member);
            }
        }
        if (1..=max_count).contains(&members.len()) {
            let ids = Vec::from_iter(members.iter().map(|member| member.0));
            verdict.unchecked.push(describe_lost_members(&ids));
            self.lost_members = members;
        }
    }
}

/// What the replicas' streams show of the members that wrote no summary.
#[derive(Default)]
pub struct LostMembers {
    pub bics: Vec<String>,
    pub verdict: Verdict,
    /// Their trades of the plan that the network has not accepted.
    pub unsent_count: u64,
    pub members: Vec<MemberId>,
    /// The number of their submissions in the plan, by counterparty.
    pub planned_counts: BTreeMap<MemberId, u64>,
    /// For each of their trades that rolled, whether it was still pending at the end of the run.
    pub rolled_trades: BTreeMap<TradeNumber, bool>,
}

/// The stream of one lost member.
pub struct LostMember(MemberId, MemberHistory, Verdict);

impl LostMember {
    pub fn read_stream(member: MemberId, pages: Vec<Bytes>) -> Result<Self> {
        read_stream(member, pages).map(|it| Self(member, it.0, it.1))
    }
}

impl LostMembers {
    /// Returns the member's summary through `last_batch`.
    pub fn rebuild_summary(
        &mut self,
        network_id: NetworkId,
        plan: &RunPlan,
        LostMember(member, history, verdict): LostMember,
        last_batch: BatchId,
    ) -> MemberSummary {
        self.verdict.merge(verdict);
        self.bics.push(plan.scenario.members[member.to_index()].bic.clone());
        let rolls = history.rolled_trades.into_iter().filter(|it| it.0.batch_id() <= last_batch);
        let is_pending =
            |final_batch: Option<BatchId>| final_batch.is_none_or(|it| it > last_batch);
        self.rolled_trades.extend(rolls.map(|(number, batch_id)| (number, is_pending(batch_id))));
        // The member has no books and no answers with which to compare its stream.
        let batches = history.summaries.into_iter().take(last_batch.to_index());
        let batches = Vec::from_iter(batches.map(|it| BatchSummary {
            pending: it.acknowledged + it.received + it.children,
            finalised: Default::default(),
            duplicates: it.received,
            ..it
        }));
        let accepted_count = batches.iter().map(|batch| batch.acknowledged.count).sum();
        let mut submission_count = 0u64;
        for trade in plan.iter_trades(member) {
            submission_count += 1;
            *self.planned_counts.entry(trade.terms.counterparty).or_default() += 1;
        }
        self.members.push(member);
        self.unsent_count += submission_count.saturating_sub(accepted_count);
        MemberSummary {
            network_id,
            plan_digest: plan.compute_digest(),
            member,
            batches,
            format_version: super::SUMMARY_FORMAT_VERSION,
            first_submission_us: None,
            ack_latencies: Vec::new(),
            ack_timeline: Default::default(),
            latency_timeline: Default::default(),
            reordered_count: 0,
            timings: Default::default(),
            movements: Default::default(),
            closing_balances: Default::default(),
            closing_batch: BatchId(0),
        }
    }
}
