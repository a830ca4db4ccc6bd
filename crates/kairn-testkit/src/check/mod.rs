//! The checker. It has no model of the rules: the auditor recomputes the history (`audit`), and the
//! other modules compare that history with what the clients sent and were told.
//!
//! Every run is checked from summaries. Each member folds what it sees into a few digests per batch
//! (`summary`), and `merge` compares those with each other, the certificates and the replicas.
//!
//! A run that keeps its [`Record`]s is also checked in full. Each member's raw event stream is read
//! (`stream`), which yields the same summaries for the same merge (`batches`). The streams are then
//! compared with what was sent and answered (`submissions`, `requests`), with each member node
//! (`nodes`) and with each replica (`reads`).

mod audit;
mod batches;
mod digest;
mod lost;
mod merge;
mod nodes;
mod outcome_fold;
mod reads;
mod requests;
mod stream;
mod submissions;
mod summary;
mod trade_index;
mod verdict;

use std::{
    borrow::Cow,
    collections::{BTreeSet, HashMap, HashSet},
};

use anyhow::{Context, Result};
use bytes::Bytes;
use kairn_protocol::*;
use parking_lot::Mutex;
use rayon::prelude::*;

pub(crate) use self::{
    audit::{AuditResult, check_audit, convert_audit_result},
    digest::*,
    lost::{LostMember, LostMembers, describe_lost_members},
    outcome_fold::{CalledTrades, OutcomeFold},
    verdict::check,
};
pub use self::{
    merge::{Evidence, ExpectedOutcomes},
    summary::*,
    verdict::*,
};
use self::{
    stream::{BatchChecksums, MemberHistory},
    trade_index::{TradeIndex, TradeIndexBuilder},
};
use crate::record::{Exchange, MAX_SKEW_MS, Record, hash_pages};

/// The most by which the clocks of two machines without a fault may differ.
const MAX_CLOCK_ERROR_MS: u64 = 100;

/// The streams, against which the records are then checked.
pub(crate) struct Checker<'a> {
    genesis: &'a Genesis,
    network_events: Vec<(LogIndex, Event)>,
    histories: Vec<MemberHistory>,
    /// The time of each batch's `Freeze`, from batch 1.
    freeze_times_ms: Vec<u64>,
    /// How far the time of a `Freeze` may be ahead of the records' clocks.
    pub freeze_lead_ms: u64,
    /// The members whose records are missing or incomplete, if the caller allows that.
    lost_members: BTreeSet<MemberId>,
    /// The trades whose sellers never get the securities, so that they outlast the drain.
    pub uncured_count: u64,
    /// Of the batches that every stream holds, from batch 1.
    reports: Vec<BatchReport>,
    trades: TradeIndex,
    /// Each trade for which the member that received it has sent a row with other terms.
    disputed_trades: Mutex<HashSet<(MemberId, TradeNumber)>>,
}

impl<'a> Checker<'a> {
    /// Reads the pages that `read_stream` returns for each stream. Only the streams that are being
    /// read are in memory.
    pub fn read_streams(
        genesis: &'a Genesis,
        member_count: usize,
        read_stream: impl Fn(StreamId) -> Result<Vec<Bytes>> + Sync,
        verdict: &mut Verdict,
    ) -> Result<Self> {
        let pages = read_stream(StreamId::NETWORK)?;
        let events: Result<Vec<_>, _> = pages.iter().flat_map(|page| decode_events(page)).collect();
        let network_events = events.context("cannot decode the network stream")?;
        let freeze_times_ms = Vec::from_iter(network_events.iter().filter_map(|it| match it.1 {
            Event::BatchFrozen { time_ms, .. } => Some(time_ms),
            _ => None,
        }));
        let index_builder = TradeIndexBuilder::new();
        // In order of id, so that a workload's dealer, whose stream is the longest, starts first.
        let results = (0..member_count as u16).map(MemberId).par_bridge().map(|member| {
            let result = stream::read_stream(member, read_stream(member.into())?);
            let (mut history, verdict) =
                result.with_context(|| format!("cannot decode the stream of member {member}"))?;
            history.rolled_trades = Default::default();
            index_builder.insert_trades(std::mem::take(&mut history.accepted));
            Ok((member, (history, verdict)))
        });
        let results = results.collect::<Result<std::collections::BTreeMap<_, _>>>()?;
        let (histories, verdicts): (Vec<MemberHistory>, Vec<_>) = results.into_values().unzip();
        verdict.merge_all(verdicts.into_par_iter());
        let batch_count = histories.iter().map(|history| history.checksums.len()).min();
        let reports = network_events.iter().filter_map(|(_, event)| match event {
            Event::BatchSettled(report) => Some(BatchReport::clone(report)),
            _ => None,
        });
        let reports = reports.take(batch_count.unwrap_or(0)).collect();
        let count_split_numbers = |batch_id| {
            histories.iter().filter_map(|history| history.split_number_counts.get(&batch_id)).sum()
        };
        let trades = index_builder.build_index(count_split_numbers, verdict);
        Ok(Self {
            genesis,
            network_events,
            histories,
            freeze_times_ms,
            freeze_lead_ms: MAX_CLOCK_ERROR_MS,
            reports,
            trades,
            lost_members: BTreeSet::new(),
            uncured_count: 0,
            disputed_trades: Mutex::default(),
        })
    }

    /// Checks `records`, after [`Self::check_submission`] has seen every trade. `hash_stream`
    /// returns the checksum of a stream that was read, through a log index.
    pub fn finish_checks(
        mut self,
        records: &[Record],
        max_lost_count: usize,
        hash_stream: impl Fn(StreamId, LogIndex) -> Option<u128>,
        verdict: &mut Verdict,
    ) {
        self.find_lost_members(records, max_lost_count, verdict);
        let (mut final_batch, mut has_drained) = (BatchId(0), false);
        let mut history_checksums = HashMap::new();
        for record in records {
            match record.exchange {
                Exchange::Failure(ref cause) => check!(verdict, Liveness, false, "{cause}"),
                Exchange::Finished { batch_id, is_drained } => {
                    (final_batch, has_drained) = (batch_id, is_drained);
                }
                Exchange::StreamCopy { stream, replica, through_index, checksum } => {
                    let is_same = hash_stream(stream, through_index) == Some(checksum);
                    check!(
                        verdict,
                        IdenticalStreams,
                        is_same,
                        "replica {replica} differs in stream {stream}"
                    );
                }
                Exchange::HistoryCopy { replica, batch_id, checksum } => {
                    let is_same =
                        *history_checksums.entry(batch_id).or_insert(checksum) == checksum;
                    check!(
                        verdict,
                        IdenticalStreams,
                        is_same,
                        "replica {replica} differs in batch {batch_id}"
                    );
                }
                Exchange::Isolated(replica) => {
                    self.check_isolation(
                        records,
                        replica,
                        record.start_us..=record.end_us,
                        verdict,
                    );
                }
                _ => {}
            }
        }
        let is_complete = self.get_result(final_batch).is_some();
        check!(verdict, Liveness, is_complete, "the record ends before the run's last batch");
        self.check_batches(verdict);
        self.check_accepted_trades(has_drained, verdict);
        self.check_commands(records, verdict);
        self.check_nodes(records, final_batch, verdict);
        self.check_reads(records, verdict);
        verdict.count_latencies();
    }

    fn get_result(&self, batch_id: BatchId) -> Option<&BatchResult> {
        Some(&self.reports.get(batch_id.to_index().checked_sub(1)?)?.certificate.result)
    }

    fn get_checksums(&self, member: MemberId, batch_id: BatchId) -> Option<&BatchChecksums> {
        self.histories.get(member.to_index())?.checksums.get(batch_id.to_index().checked_sub(1)?)
    }
}

fn iter_applied_commands(
    events: &[(LogIndex, Event)],
) -> impl Iterator<Item = (stream::LogPosition, Command)> {
    events.iter().filter_map(|(log_index, event)| match event {
        Event::CommandRecorded(recorded) if matches!(recorded.outcome, Outcome::Applied(_)) => {
            Some(((*log_index, recorded.index_in_entry), recorded.command.decode_command().ok()?))
        }
        _ => None,
    })
}

/// The ledger's time follows a majority of the replicas' clocks, even if those are wrong.
fn has_majority_clock_fault(records: &[Record]) -> bool {
    records.iter().any(|it| matches!(it.exchange, Exchange::ClockFault { is_majority: true, .. }))
}

/// The ledger's time may follow a skew of any clocks, and a larger offset of a majority.
fn compute_clock_lead_ms(records: &[Record]) -> u64 {
    let max_lead_ms = if has_majority_clock_fault(records) { i64::MAX } else { MAX_SKEW_MS };
    let leads = records.iter().map(|record| match record.exchange {
        Exchange::ClockFault { offset_ms, .. } if offset_ms <= max_lead_ms => offset_ms.max(0),
        _ => 0,
    });
    leads.max().unwrap_or(0) as u64
}

/// Removes the answers from a history that a restore abandoned. All that preceded the backup stay.
fn remove_abandoned_answers(records: &[Record]) -> Cow<'_, [Record]> {
    let restore = records.iter().find(|record| record.exchange == Exchange::Restored);
    let Some(&Record { start_us, end_us, .. }) = restore else { return records.into() };
    let mut records = records.to_vec();
    records.retain_mut(|record| match &mut record.exchange {
        _ if record.end_us > end_us => true,
        // Every stream is recorded again from its start.
        Exchange::Page { .. } => false,
        _ if record.end_us <= start_us => true,
        Exchange::Trades { answer, .. } => {
            *answer = Err("the answer is of an abandoned history".to_owned());
            true
        }
        Exchange::Command { member: Some(member), key: None, command, outcome } => {
            let (member, command, outcome) = (*member, command.clone(), outcome.clone());
            record.exchange = Exchange::UncertainCommand { member, command, outcome };
            true
        }
        Exchange::Command { member: Some(member), key: Some(key), .. } => {
            record.exchange = Exchange::UncertainRequest { member: *member, key: key.clone() };
            true
        }
        other => matches!(
            other,
            Exchange::FundingDecision { .. }
                | Exchange::FundingSwitch { .. }
                | Exchange::UncertainRequest { .. }
        ),
    });
    records.into()
}

/// Checks every guarantee from `records`, which hold the streams. It fails only if one of those
/// cannot be decoded. Up to `max_lost_count` members may lack a complete record.
pub fn check_records(
    genesis: &Genesis,
    member_count: usize,
    records: &[Record],
    max_lost_count: usize,
) -> Result<Verdict> {
    let records = &remove_abandoned_answers(records);
    let mut pages = HashMap::<StreamId, Vec<Bytes>>::new();
    for record in records.iter() {
        if let Exchange::Page { stream, frames, .. } = &record.exchange {
            pages.entry(*stream).or_default().push(frames.clone());
        }
    }
    let read_stream = |stream| Ok(pages.get(&stream).cloned().unwrap_or_default());
    let mut verdict = Verdict::default();
    let mut checker = Checker::read_streams(genesis, member_count, read_stream, &mut verdict)?;
    checker.freeze_lead_ms += compute_clock_lead_ms(records);
    let audit_result = convert_audit_result(checker.audit_pages(&pages))?;
    check_audit(&audit_result, checker.get_reports(), &mut verdict);
    records.iter().for_each(|record| checker.check_submission(record, &mut verdict));
    let hash_stream = |stream, through_index| Some(hash_pages(pages.get(&stream)?, through_index));
    checker.finish_checks(records, max_lost_count, hash_stream, &mut verdict);
    Ok(verdict)
}
