//! The recomputed state of a network, and the loop that replays one chunk onto it.

use std::collections::VecDeque;

use hashbrown::HashMap;
use kairn_protocol::{
    AssetId, BatchId, BatchReport, Capability, CertificateChain, Command, Digest, Genesis,
    HistoryEpochId, LogIndex, Rules, StreamId, TradeId,
};
use serde::Serialize;

use crate::{
    AuditError, TraceEntry, Violation, ViolationKind,
    account::Account,
    agreements::Agreements,
    calendar::BusinessTime,
    chunk::{DecodedCommand, Input, InputKind, Streams, split_chunk},
    clock::Clock,
    current::Book,
    deferred::{DeferredChecks, DeferredCommand, run_jobs},
    deposits::DepositReferences,
    directory::Directory,
    funding::FundingBatch,
    legacy::LegacyState,
    order::CommandOrder,
    quorum::Officers,
    request_keys::RequestKeys,
    schedule::Schedule,
    sequences::Sequences,
    standing::Standings,
    statement::Movements,
    trace::Trace,
    trade_ids::TradeIds,
    violation::{Check, require},
    workers::Workers,
};

/// The ledger may implement newer rules than the auditor does.
const NEWEST_AUDITED_RULES: Rules = Rules::new(6);

/// The totals of the audited history.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct AuditSummary {
    pub batch_count: u64,
    /// The digest of the last batch's result, which covers all earlier ones.
    pub settlement_digest: Digest,
    pub command_count: u64,
    /// The children of splits are included.
    pub accepted: u64,
    /// Cancelled trades are included.
    pub settled: u64,
    /// Split trades are included.
    pub cancelled: u64,
    pub pending: u64,
    /// The trades that settled in the batch that acknowledged them.
    pub first_batch_settled: u64,
    /// The closes that reported reaching their work limit. A covered trade may have rolled in them.
    pub unfinished_close_count: u64,
    /// The number of times that the end of the log was abandoned, each of which began a history epoch.
    pub restore_count: u64,
    pub history_epoch: HistoryEpochId,
}

/// The result of an audit that found no violation.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct AuditReport {
    pub summary: AuditSummary,
    /// The steps of the traced trade id, on any trade date, in log order.
    pub trace: Vec<TraceEntry>,
}

/// One audited batch. The `new_` fields count the trades that this batch acknowledged.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct BatchSummary {
    pub batch_id: BatchId,
    pub report: BatchReport,
    pub new_count: u64,
    pub new_settled_count: u64,
    pub new_value: u128,
    pub new_settled_value: u128,
}

impl BatchSummary {
    pub(crate) fn new(report: BatchReport) -> Self {
        let batch_id = report.certificate.result.batch_id;
        Self {
            batch_id,
            report,
            new_count: 0,
            new_settled_count: 0,
            new_value: 0,
            new_settled_value: 0,
        }
    }

    #[inline]
    pub(crate) fn count_new_trade(&mut self, amount: u64, is_settled: bool) {
        self.new_count += 1;
        self.new_value += u128::from(amount);
        if is_settled {
            self.new_settled_count += 1;
            self.new_settled_value += u128::from(amount);
        }
    }
}

/// Replays a network's history, one chunk at a time. Only [`Self::finish`] completes the audit.
///
/// Memory holds the accounts, the unsettled trades, the request keys and the deposit references.
/// Beyond a million trades, what the history says about each trade id is kept in the system's
/// temporary directory.
pub struct Auditor {
    pub(crate) workers: Workers,
    pub(crate) chain: CertificateChain,
    /// The log index and the index in that entry of the input being replayed.
    pub(crate) log_position: (LogIndex, u32),
    /// The log index of each batch's `Settle`, in ascending order.
    pub(crate) settle_indexes: Vec<LogIndex>,
    pub(crate) directory: Directory,
    pub(crate) officers: Officers,
    pub(crate) standings: Standings,
    pub(crate) schedule: Schedule,
    pub(crate) clock: Clock,
    pub(crate) business_time: BusinessTime,
    pub(crate) sequences: Sequences,
    pub(crate) request_keys: RequestKeys,
    pub(crate) command_order: CommandOrder,
    pub(crate) deposit_references: DepositReferences,
    pub(crate) agreements: Agreements,
    trade_ids: TradeIds,
    pub(crate) collecting_batch: BatchId,
    /// The batches whose funding is open, oldest first.
    pub(crate) funding_batches: VecDeque<FundingBatch>,
    /// By member: what the batch whose funding has closed will move. Its debits are reserved.
    pub(crate) reserved: Option<Vec<Movements>>,
    /// The unsettled trades under rules 1 to 5, and from rules 6.
    pub(crate) legacy: LegacyState,
    pub(crate) book: Book,
    /// By member id.
    pub(crate) accounts: Vec<Account>,
    pub(crate) supplies: HashMap<AssetId, u64>,
    pub(crate) summary: AuditSummary,
    pub(crate) trace: Trace,
}

impl Auditor {
    pub fn new(genesis: &Genesis) -> Self {
        Self {
            workers: Workers::default(),
            chain: CertificateChain::new(genesis),
            log_position: (0, 0),
            settle_indexes: Vec::new(),
            directory: Directory::new(genesis),
            officers: Officers::default(),
            standings: Standings::default(),
            schedule: Schedule::new(genesis),
            clock: Clock::new(genesis),
            business_time: BusinessTime::new(genesis.time_ms),
            sequences: Sequences::default(),
            request_keys: RequestKeys::default(),
            command_order: CommandOrder::default(),
            deposit_references: DepositReferences::default(),
            agreements: Agreements::default(),
            trade_ids: TradeIds::default(),
            collecting_batch: BatchId::FIRST,
            funding_batches: VecDeque::new(),
            reserved: None,
            legacy: LegacyState::default(),
            book: Book::default(),
            accounts: Vec::new(),
            supplies: HashMap::new(),
            summary: AuditSummary {
                batch_count: 0,
                settlement_digest: Digest::ZERO,
                command_count: 0,
                accepted: 0,
                settled: 0,
                cancelled: 0,
                pending: 0,
                first_batch_settled: 0,
                unfinished_close_count: 0,
                restore_count: 0,
                history_epoch: HistoryEpochId(0),
            },
            trace: Trace::default(),
        }
    }

    /// Uses `thread_count` threads. By default everything runs on the caller's thread.
    pub fn with_threads(self, thread_count: usize) -> Self {
        Self { workers: Workers::new(thread_count), ..self }
    }

    /// Keeps about `trade_id_count` trade ids in memory, and as many per thread while it verifies
    /// them. The default is 2^20.
    pub fn with_trade_id_limit(mut self, trade_id_count: usize) -> Self {
        self.trade_ids.max_buffered_claims = trade_id_count.max(1);
        self
    }

    /// Collects the history of `trade_id`; see [`AuditReport::trace`].
    pub fn with_traced_trade(mut self, trade_id: TradeId) -> Self {
        self.trace.trade_id = Some(trade_id);
        self
    }

    /// Returns the totals so far, for progress reports.
    pub fn get_summary(&self) -> AuditSummary {
        self.summary
    }

    /// Returns the batch whose chunk [`Self::audit_chunk`] expects.
    pub fn get_next_batch(&self) -> BatchId {
        self.chain.batch_id.next()
    }

    /// Audits the next batch's chunk: the events after the previous `Settle`, up to its own.
    ///
    /// Each page holds whole frames of one stream, and a stream's pages are in order. After an
    /// error the state is partly updated, so the audit cannot continue.
    pub fn audit_chunk(
        &mut self,
        pages: &[(StreamId, impl AsRef<[u8]>)],
    ) -> Result<BatchSummary, AuditError> {
        let (batch_id, network_id) = (self.get_next_batch(), self.chain.network_id);
        let rules = self.schedule.get_rules(batch_id);
        if !NEWEST_AUDITED_RULES.includes(rules) {
            return Err(AuditError::UnknownRules { batch_id, version: rules.version() });
        }
        let pages = pages.iter().map(|(stream, frames)| (*stream, frames.as_ref()));
        let (inputs, streams) = match split_chunk(pages, &self.workers) {
            Ok((inputs, streams)) => (inputs, Ok(streams)),
            Err(kind) => (Vec::new(), Err(kind)),
        };
        let (deferred, jobs) = DeferredChecks::new();
        let (workers, mut trade_ids) = (self.workers.clone(), std::mem::take(&mut self.trade_ids));
        let (result, violations) = workers.run_pipeline(
            || {
                // Dropping it ends the queue of jobs.
                let mut deferred = deferred;
                self.replay_chunk(&inputs, streams?, &mut deferred)
            },
            || run_jobs(jobs, (network_id, batch_id), &mut trade_ids, &workers),
        );
        self.trade_ids = trade_ids;
        let mut violations = violations?;
        // A wrong claim of any date may be the cause of another violation.
        let (has_failed, index_floor) =
            (result.is_err() || !violations.is_empty(), self.clock.index_floor);
        let is_due = |date| has_failed || date < index_floor;
        violations.extend(self.trade_ids.verify_dates(is_due, &self.workers)?);
        let log_index = self.log_position.0;
        // The replay stops at its violation, so any other precedes it.
        match violations.into_iter().min_by_key(|violation| violation.log_index) {
            Some(violation) => Err(violation.into()),
            None => Ok(result.map_err(|kind| Violation { batch_id, log_index, kind })?),
        }
    }

    /// Verifies the de-duplication of the dates that the ledger can still accept.
    pub fn finish(mut self) -> Result<AuditReport, AuditError> {
        match self.trade_ids.verify_dates(|_| true, &self.workers)? {
            Some(violation) => Err(violation.into()),
            None => Ok(AuditReport { summary: self.summary, trace: self.trace.entries }),
        }
    }

    /// Returns the rules that commands follow: those of the last frozen batch, or of the genesis.
    pub(crate) fn get_active_rules(&self) -> Rules {
        self.schedule.get_rules(BatchId(self.collecting_batch.0 - 1))
    }

    /// Returns whether rules 6 are active, so that `book` has the unsettled trades.
    pub(crate) fn has_ordered_streams(&self) -> bool {
        self.get_active_rules().has(Capability::OrderedStreams)
    }

    fn replay_chunk<'a>(
        &mut self,
        inputs: &'a [Input],
        mut streams: Streams<'a>,
        deferred: &mut DeferredChecks<'a>,
    ) -> Check<BatchSummary> {
        let Some((settle @ Input { kind: InputKind::Settle(report), .. }, inputs)) =
            inputs.split_last()
        else {
            let (stream, event) = (StreamId::NETWORK, "BatchSettled");
            return Err(ViolationKind::MissingEvent { stream, event });
        };
        let next_chain = self.chain.verify_next(&report.certificate);
        let next_chain = next_chain.inspect_err(|_| self.log_position = (settle.log_index, 0))?;
        for input in inputs {
            self.advance_to_input(input, &mut streams)?;
            match &input.kind {
                InputKind::Command(decoded) => {
                    self.authenticate_command(input.stream, decoded, deferred)?;
                    self.replay_command(decoded, &mut streams, deferred)?;
                }
                InputKind::Freeze { batch_id, time_ms } => {
                    self.replay_freeze(*batch_id, *time_ms, &mut streams)?;
                }
                InputKind::CloseFunding { batch_id } => {
                    self.replay_close_funding(*batch_id, report, &mut streams)?;
                }
                InputKind::BeginEpoch(epoch) => self.replay_begin_epoch(*epoch, &mut streams)?,
                InputKind::ReportDate(date) => self.replay_date_report(*date)?,
                InputKind::Settle(early_report) => {
                    let batch_id = early_report.certificate.result.batch_id;
                    return Err(ViolationKind::WrongPhase { step: "Settle", batch_id });
                }
            }
        }
        self.advance_to_input(settle, &mut streams)?;
        let batch_summary = self.replay_settle(report, &mut streams)?;
        streams.check_all_consumed()?;
        self.chain = next_chain;
        self.settle_indexes.push(settle.log_index);
        self.summary.batch_count += 1;
        self.summary.settlement_digest = self.chain.digest;
        self.summary.pending = self.summary.accepted - self.summary.settled;
        Ok(batch_summary)
    }

    fn advance_to_input(&mut self, input: &Input, streams: &mut Streams) -> Check {
        let position = (input.log_index, input.index_in_entry);
        let previous = std::mem::replace(&mut self.log_position, position);
        require(previous < position, ViolationKind::OutOfOrder)?;
        streams.consume_input(input)
    }

    /// Checks the signer and the sequence, and queues the signature.
    fn authenticate_command<'a>(
        &mut self,
        stream: StreamId,
        decoded: &'a DecodedCommand,
        deferred: &mut DeferredChecks<'a>,
    ) -> Check {
        let command = &decoded.recorded.command;
        let (signer, sequence) = (command.signer, command.sequence);
        require(signer.stream_id() == stream, ViolationKind::UnexpectedEvent(stream))?;
        let key = self.directory.get_key(signer);
        let key = key.ok_or(ViolationKind::InvalidSignature { signer, sequence })?;
        let rules = self.get_active_rules();
        deferred.push_command(DeferredCommand {
            log_index: self.log_position.0,
            key,
            rules,
            decoded,
            has_future_date: false,
        });
        self.summary.command_count += 1;
        let is_claim =
            matches!(self.decode_under_active_rules(decoded), Ok(Command::ClaimEpoch { .. }));
        self.sequences.consume_sequence(command, is_claim, rules)
    }
}
