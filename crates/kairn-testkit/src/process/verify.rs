//! The full check of a run over many machines, whose members wrote one record file per process.
//!
//! The members record only what nobody else has: what they sent, the answers, and checksums of their
//! funding calls and statements. Their streams are read from the replicas here, and never stored.

use std::{
    collections::HashMap,
    path::{Path, PathBuf},
    str::FromStr,
    sync::Arc,
    time::Duration,
};

use anyhow::{Context, Result, bail};
use kairn_protocol::*;
use parking_lot::Mutex;
use rayon::prelude::*;
use tokio::runtime::Handle;

use super::{LossLimits, NetworkLayout};
use crate::{
    AuditMode, RunPlan, Verdict, WorkloadKind,
    check::{Checker, check_audit},
    files::find_files,
    record::*,
    run::{ReplicaMonitor, audit_history},
};

const RECORD_PREFIX: &str = "record-";
const RECORD_SUFFIX: &str = ".bin";

/// The limit for all replicas to answer one round of reads.
const READ_TIMEOUT: Duration = Duration::from_secs(120);
/// A thread first waits for its stream, so one thread per core would leave cores idle.
const THREADS_PER_CORE: usize = 2;

/// A period throughout which a replica could exchange nothing with a majority.
#[derive(Clone, Debug)]
pub struct Isolation(Record);

impl FromStr for Isolation {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let numbers = text.split(':').map(str::parse).collect::<Result<Vec<u64>, _>>()?;
        let [replica, start_ms, end_ms] = numbers[..] else {
            bail!("expected REPLICA:START_MS:END_MS")
        };
        let [start_us, end_us] = [start_ms, end_ms].map(|time_ms| time_ms.saturating_mul(1000));
        Ok(Self(Record { start_us, end_us, exchange: Exchange::Isolated(ReplicaId(replica)) }))
    }
}

/// Creates the record file of the process `name` in `directory`.
pub(super) fn create_record_file(directory: &Path, name: &str) -> Result<Arc<RecordFile>> {
    std::fs::create_dir_all(directory)
        .with_context(|| format!("cannot create {}", directory.display()))?;
    RecordFile::create(&directory.join(format!("{RECORD_PREFIX}{name}{RECORD_SUFFIX}")))
        .map(Arc::new)
}

/// Reads from every replica for `duration`, and writes the answers to a record file.
pub async fn probe_run(
    layout: &NetworkLayout,
    plan: &RunPlan,
    output_directory: &Path,
    duration: Duration,
) -> Result<()> {
    let file = create_record_file(output_directory, "probe")?;
    let monitor = layout.create_monitor(Sink::File(file.clone()))?;
    let probes = monitor.probe_reads(plan.scenario.members.len());
    // The probes end only at the timeout.
    let _ = tokio::time::timeout(duration, probes).await;
    file.close()
}

/// Checks the record files below `record_directory` against the running replicas. It fails if a file
/// is corrupt or a replica does not answer.
pub async fn verify_run(
    layout: &NetworkLayout,
    plan: &RunPlan,
    record_directory: &Path,
    isolations: Vec<Isolation>,
    limits: LossLimits,
    audit_mode: AuditMode,
) -> Result<Verdict> {
    let files = find_files(record_directory, RECORD_PREFIX, RECORD_SUFFIX)?;
    let workload = plan.get_workload().context("the plan is not a generated workload")?;
    let uncured_count = workload.count_uncured_trades();
    let is_drained = match workload.get_spec().kind {
        WorkloadKind::DeliveryFails | WorkloadKind::UnpayableFlood => false,
        WorkloadKind::Mixed => {
            files.iter().any(|it| it.ends_with(format!("{RECORD_PREFIX}drain{RECORD_SUFFIX}")))
        }
        _ => true,
    };
    let records = Vec::from_iter(isolations.iter().map(|isolation| isolation.0.clone()));
    let monitor = layout.create_monitor(Sink::Memory(Arc::new(records.into())))?;
    let lost_replicas = monitor.exclude_lost_replicas(limits.max_lost_replicas).await?;
    for (_, command) in plan.scenario.build_opening_deposits() {
        let outcome = Outcome::Applied(Receipt::Done);
        monitor.recorder.record_event(Exchange::Command {
            member: None,
            key: None,
            command,
            outcome,
        });
    }
    let (member_count, replica_count) =
        (plan.scenario.members.len(), monitor.list_replicas().len());
    let batch_id = limit_reads(monitor.read_final_state(member_count)).await??;
    monitor.recorder.record_event(Exchange::Finished { batch_id, is_drained });

    let is_audited = audit_mode.includes(plan.count_trades());
    let thread_count = THREADS_PER_CORE * std::thread::available_parallelism()?.get();
    let (pool, runtime) =
        (rayon::ThreadPoolBuilder::new().num_threads(thread_count).build()?, Handle::current());
    let check = move || {
        pool.install(|| {
            let max_lost_count = limits.max_lost_members;
            check_files(
                &files,
                &monitor,
                member_count,
                max_lost_count,
                uncured_count,
                is_audited.then_some(batch_id),
                &runtime,
            )
        })
    };
    let (mut verdict, has_probes) = tokio::task::spawn_blocking(check).await??;
    verdict.unchecked.extend(lost_replicas);
    let gaps = [
        (!is_audited, "that the history follows the rules (no audit)"),
        (!has_probes, "reads during the run (no record of `load probe`)"),
        (isolations.is_empty(), "MinorityRefusal (no --isolated period)"),
        (!is_drained, "that every trade settles (cash stays scarce, or no record of `load drain`)"),
        (replica_count < 2, "IdenticalStreams (one replica)"),
        (!plan.is_mixed(), "trades sent to an isolated replica (not the mixed workload)"),
        (
            !plan.is_mixed(),
            match workload.has_deposits() {
                true => "withdrawals, caps, conflicts and trade reads (not the mixed workload)",
                false => {
                    "commands, conflicts, low balances and trade reads (not the mixed workload)"
                }
            },
        ),
        (true, "custody, privacy, wrong results and the work of exclusion"),
    ];
    verdict.unchecked.extend(gaps.iter().filter(|it| it.0).map(|it| it.1.to_owned()));
    Ok(verdict)
}

async fn limit_reads<T>(reads: impl Future<Output = T>) -> Result<T> {
    let result = tokio::time::timeout(READ_TIMEOUT, reads).await;
    result.with_context(|| format!("a replica has not answered every read in {READ_TIMEOUT:?}"))
}

/// Audits the history through `audited_batch`. Also returns whether `files` hold any read of a replica.
fn check_files(
    files: &[PathBuf],
    monitor: &ReplicaMonitor,
    member_count: usize,
    max_lost_count: usize,
    uncured_count: u64,
    audited_batch: Option<BatchId>,
    runtime: &Handle,
) -> Result<(Verdict, bool)> {
    let through_index = runtime.block_on(monitor.client.get_identity())?.log_index;
    let (replicas, checksums) = (monitor.list_replicas(), Mutex::new(HashMap::new()));
    let read_stream = |stream: StreamId| {
        let get_replica = |offset| replicas[(stream.0 as usize + offset) % replicas.len()];
        let mut pages = Vec::new();
        runtime.block_on(futures::future::try_join(
            monitor.read_stream(get_replica(0), stream, through_index, |page| pages.push(page)),
            monitor.record_stream_copy(get_replica(1), stream, through_index),
        ))?;
        let checksum = hash_pages(&pages, LogIndex::MAX);
        checksums.lock().insert(stream, checksum);
        Ok(pages)
    };
    let (genesis, mut verdict) = (&monitor.endpoint.network.genesis, Verdict::default());
    // The audit is mostly serial, so it runs beside the reading of the streams.
    let (checker, audit) = std::thread::scope(|scope| {
        let audit = audited_batch.map(|BatchId(count)| {
            (count as usize, scope.spawn(move || runtime.block_on(audit_history(monitor, count))))
        });
        let checker = Checker::read_streams(genesis, member_count, read_stream, &mut verdict);
        (checker, audit.map(|(count, it)| (count, it.join().expect("the audit does not panic"))))
    });
    let mut checker = checker?;
    checker.uncured_count = uncured_count;
    if let Some((count, result)) = audit {
        let reports = checker.get_reports().get(..count);
        let reports = reports.with_context(|| format!("a stream ends before batch {count}"))?;
        check_audit(&result?.map(|(summary, _)| summary), reports, &mut verdict);
    }

    // Of the trades, only one of each member is kept, to be read from every replica.
    let state = Mutex::new((verdict, Vec::new(), HashMap::new()));
    files.iter().flat_map(|path| read_blocks(path)).par_bridge().try_for_each(|block| {
        let (mut records, mut verdict, mut samples) =
            (block?.decode_records()?, Verdict::default(), HashMap::new());
        records.retain(|record| {
            checker.check_submission(record, &mut verdict);
            let Exchange::Trades { member, trade_date, ref trades, .. } = record.exchange else {
                return true;
            };
            samples.extend(
                trades
                    .first()
                    .map(|&(trade_id, ..)| (member, Query::Trade { trade_date, trade_id })),
            );
            false
        });
        let (total, all_records, all_samples) = &mut *state.lock();
        total.merge(verdict);
        all_records.extend(records);
        all_samples.extend(samples);
        anyhow::Ok(())
    })?;
    let (mut verdict, mut records, samples) = state.into_inner();
    let has_probes = records.iter().any(|record| matches!(&record.exchange, Exchange::Read { query, .. } if **query == Query::Status));
    runtime.block_on(limit_reads(
        monitor.read_every_replica(&Vec::from_iter(samples.into_values())),
    ))?;
    records.extend(monitor.recorder.take_records());
    checker.finish_checks(
        &records,
        max_lost_count,
        |stream, _| checksums.lock().get(&stream).copied(),
        &mut verdict,
    );
    Ok((verdict, has_probes))
}
