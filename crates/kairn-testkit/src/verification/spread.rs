//! Checks a run whose members ran on machines of their own, and wrote one record file each.
//!
//! The members record only what nobody else has: what they sent, the answers, and checksums of their
//! funding calls and statements. Their streams are read from the replicas here, and never stored.

use std::{collections::HashMap, path::PathBuf, sync::Arc, time::Duration};

use anyhow::Context;
use futures::future::join_all;
use kairn_api::{NetworkConfig, TlsConnector};
use kairn_client::Client;
use kairn_protocol::{Command, MemberId, Query, Receipt, SecretKey, StreamId, TradeDate, TradeId};
use parking_lot::Mutex;
use rayon::prelude::*;
use tokio::runtime::Handle;

use crate::verification::{
    Exchange, Isolation, Record, RecordSink, Verdict,
    checker::Checker,
    reader::ReplicaReader,
    record::{Clock, hash_pages},
    record_file::read_blocks,
};

/// The limit for all replicas to answer one round of reads.
const READ_TIMEOUT: Duration = Duration::from_secs(120);
/// A replay first waits for its stream, so one thread per core would leave cores idle.
const THREADS_PER_CORE: usize = 2;

pub struct SpreadRun {
    pub network: NetworkConfig,
    pub auditor_key: SecretKey,
    pub member_count: u16,
    /// The files of all members, and those of [`probe_replicas`].
    pub record_files: Vec<PathBuf>,
    /// The commands that the issuers sent, which all applied.
    pub deposits: Vec<Command>,
    /// Whether every shortage ended in time for every trade to settle.
    pub is_drained: bool,
    pub isolations: Vec<Isolation>,
}

struct MemorySink {
    clock: Clock,
    records: Mutex<Vec<Record>>,
}

impl RecordSink for MemorySink {
    fn get_time_us(&self) -> u64 {
        self.clock.get_time_us()
    }

    fn write_record(&self, record: Record) {
        self.records.lock().push(record);
    }
}

fn create_reader(
    network: &NetworkConfig,
    auditor_key: &SecretKey,
    sink: Arc<dyn RecordSink>,
) -> ReplicaReader {
    let connector = Arc::new(TlsConnector::new(network.compute_network_id(), auditor_key));
    ReplicaReader { auditor: Client::new_tls(network, auditor_key.clone()), connector, sink }
}

/// Reads from each replica several times a second, and records every answer. It never returns.
pub async fn probe_replicas(
    network: &NetworkConfig,
    auditor_key: &SecretKey,
    member_count: u16,
    sink: Arc<dyn RecordSink>,
) {
    let reader = create_reader(network, auditor_key, sink);
    let replicas = network.replicas.iter();
    join_all(replicas.map(|replica| reader.probe_reads(replica.id, member_count, || None))).await;
}

/// Checks the records of `run` against the replicas, which must all be running. It fails if a file
/// is corrupt or a replica does not answer.
pub async fn check_spread_run(run: SpreadRun) -> anyhow::Result<Verdict> {
    let thread_count = THREADS_PER_CORE * std::thread::available_parallelism()?.get();
    let pool = rayon::ThreadPoolBuilder::new().num_threads(thread_count).build()?;
    let sink = Arc::new(MemorySink { clock: Clock::new(), records: Mutex::default() });
    let reader = create_reader(&run.network, &run.auditor_key, sink.clone());
    let runtime = Handle::current();
    let check = move || pool.install(|| check_with_reader(run, &reader, &sink, &runtime));
    tokio::task::spawn_blocking(check).await?
}

fn wait_for_reads(runtime: &Handle, reads: impl Future<Output = ()>) -> anyhow::Result<()> {
    let result = runtime.block_on(async { tokio::time::timeout(READ_TIMEOUT, reads).await });
    result.with_context(|| format!("a replica has not answered every read in {READ_TIMEOUT:?}"))
}

fn check_with_reader(
    run: SpreadRun,
    reader: &ReplicaReader,
    sink: &MemorySink,
    runtime: &Handle,
) -> anyhow::Result<Verdict> {
    let batch_id = runtime.block_on(reader.auditor.get_identity())?.settled_batch;
    wait_for_reads(runtime, reader.read_final_state(run.member_count, batch_id))?;
    let through_index = runtime.block_on(reader.auditor.get_identity())?.log_index;

    let replicas = reader.auditor.list_replicas();
    let checksums = Mutex::new(HashMap::new());
    let checker = Checker::replay_streams(&run.network.genesis, run.member_count, |stream| {
        let get_replica = |offset| &replicas[(stream.0 as usize + offset) % replicas.len()];
        let mut pages = Vec::new();
        runtime.block_on(futures::future::try_join(
            reader.read_stream(get_replica(0), stream, through_index, |page| pages.push(page)),
            reader.record_stream_copy(get_replica(1), stream, through_index),
        ))?;
        let checksum = hash_pages(&pages);
        checksums.lock().insert(stream, checksum);
        Ok(pages)
    })?;

    let FileContents { submissions, mut records, sample_trades } =
        read_files(&run.record_files, &checker)?;
    let has_probes = records.iter().any(|record| matches!(record.exchange, Exchange::Read { .. }));
    let unchecked = list_unchecked(&run, has_probes, replicas.len());
    let trade_date = TradeDate::from_time_ms(run.network.genesis.time_ms);
    let trades = sample_trades.into_values().map(|trade_id| Query::Trade { trade_date, trade_id });
    wait_for_reads(runtime, reader.read_every_replica(&Vec::from_iter(trades)))?;

    for command in run.deposits {
        let (command, answer) = (Box::new(command), Ok(Ok(Receipt::Done)));
        sink.record_event(Exchange::Command { member: None, command, answer });
    }
    sink.record_event(Exchange::Finished { batch_id, is_drained: run.is_drained });
    records.append(&mut sink.records.lock());
    let checksums = checksums.into_inner();
    let hash_stream = |stream: StreamId, _| checksums.get(&stream).copied();
    let records = Vec::from_iter(&records);
    let mut verdict = checker.finish_checks(submissions, &records, &run.isolations, hash_stream);
    verdict.unchecked = unchecked;
    Ok(verdict)
}

fn list_unchecked(run: &SpreadRun, has_probes: bool, replica_count: usize) -> Vec<&'static str> {
    let gaps = [
        (!has_probes, "reads during the run (no record of `load probe`)"),
        (run.isolations.is_empty(), "MinorityRefusal (no --isolated period)"),
        (!run.is_drained, "that every trade settles (the workload's cash stays scarce)"),
        (replica_count < 2, "IdenticalStreams (one replica)"),
        (
            true,
            "trades sent to an isolated replica, and trade reads during the run (no probe has a member's key)",
        ),
        (
            true,
            "conflicting terms, holds, cancellations, withdrawals, standing caps and low balances (not in the workload)",
        ),
        (
            true,
            "custody, privacy, a replica with a wrong result, and the work of exclusion (no record shows them)",
        ),
    ];
    gaps.into_iter().filter_map(|(is_unchecked, text)| is_unchecked.then_some(text)).collect()
}

/// What is kept of the record files.
#[derive(Default)]
struct FileContents {
    submissions: Verdict,
    /// All but the trades.
    records: Vec<Record>,
    /// One trade of each member.
    sample_trades: HashMap<MemberId, TradeId>,
}

fn read_files(paths: &[PathBuf], checker: &Checker) -> anyhow::Result<FileContents> {
    let contents = Mutex::new(FileContents::default());
    paths.iter().flat_map(|path| read_blocks(path)).par_bridge().try_for_each(|block| {
        let mut records = block?.decode_records()?;
        let verdict = checker.check_submissions(&records);
        let mut sample_trades = HashMap::new();
        records.retain(|record| {
            let Exchange::Trades { member, trades, .. } = &record.exchange else { return true };
            sample_trades.extend(trades.first().map(|(trade_id, _)| (*member, *trade_id)));
            false
        });
        let mut contents = contents.lock();
        contents.submissions.merge(verdict);
        contents.records.extend(records);
        contents.sample_trades.extend(sample_trades);
        anyhow::Ok(())
    })?;
    Ok(contents.into_inner())
}
