//! The recomputed state of a network, and the loop that replays one chunk onto it.

use std::collections::BTreeMap;

use hashbrown::HashMap;
use kairn_protocol::{
    AssetId, BatchId, BatchReport, CertificateChain, Digest, Genesis, LogIndex, MemberId,
    Principal, PublicKey, Signature, StreamId, TradeId, verify_signatures,
};
use serde::Serialize;

use crate::{
    TraceEntry, Violation, ViolationKind,
    account::Account,
    chunk::{DecodedCommand, Input, InputKind, Streams, split_chunk},
    close::ClosedBatch,
    directory::Directory,
    intake::Intake,
    pending::PendingTrades,
    trace::Trace,
    violation::{Check, require},
    workers::Workers,
};

/// Larger batches share more of the work per key, and smaller ones spread better over threads.
const SIGNATURE_BATCH_LENGTH: usize = 2048;

/// The totals of the audited history.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct AuditSummary {
    pub batch_count: u64,
    /// The digest of the last batch's result, which covers all earlier ones.
    pub settlement_digest: Digest,
    pub command_count: u64,
    pub accepted: u64,
    /// Cancelled trades are included.
    pub settled: u64,
    pub cancelled: u64,
    pub pending: u64,
    /// The trades that settled in the batch that acknowledged them.
    pub first_batch_settled: u64,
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

/// The signatures of a chunk, each with the key that its signer held at that point of the log.
#[derive(Default)]
struct SignatureQueue {
    items: Vec<(PublicKey, Digest, Signature)>,
    /// The log index, signer and sequence of each item.
    origins: Vec<(LogIndex, Principal, u64)>,
}

/// Replays a network's history, one chunk at a time. It does no I/O.
///
/// Memory holds the accounts, the unsettled trades, and the trade ids of the retention window.
pub struct Auditor {
    pub(crate) workers: Workers,
    pub(crate) chain: CertificateChain,
    /// The log index and the index in that entry of the input being replayed.
    pub(crate) log_position: (LogIndex, u32),
    pub(crate) directory: Directory,
    pub(crate) intake: Intake,
    pub(crate) pending: PendingTrades,
    pub(crate) closed: Option<ClosedBatch>,
    /// By member id.
    pub(crate) accounts: Vec<Account>,
    pub(crate) supplies: HashMap<AssetId, u64>,
    /// The count and value of the trades that have rolled, by submitter and counterparty.
    pub(crate) backlog: BTreeMap<(MemberId, MemberId), (u64, u128)>,
    pub(crate) summary: AuditSummary,
    pub(crate) trace: Trace,
}

impl Auditor {
    pub fn new(genesis: &Genesis) -> Self {
        Self {
            workers: Workers::default(),
            chain: CertificateChain::new(genesis),
            log_position: (0, 0),
            directory: Directory::new(genesis),
            intake: Intake::new(genesis),
            pending: PendingTrades::new(),
            closed: None,
            accounts: Vec::new(),
            supplies: HashMap::new(),
            backlog: BTreeMap::new(),
            summary: AuditSummary {
                batch_count: 0,
                settlement_digest: Digest::ZERO,
                command_count: 0,
                accepted: 0,
                settled: 0,
                cancelled: 0,
                pending: 0,
                first_batch_settled: 0,
            },
            trace: Trace::default(),
        }
    }

    /// Uses `thread_count` threads. By default everything runs on the caller's thread.
    pub fn with_threads(self, thread_count: usize) -> Self {
        Self { workers: Workers::new(thread_count), ..self }
    }

    /// Collects the history of `trade_id`; see [`Self::get_trace`].
    pub fn with_traced_trade(mut self, trade_id: TradeId) -> Self {
        self.trace.trade_id = Some(trade_id);
        self
    }

    pub fn get_summary(&self) -> AuditSummary {
        self.summary
    }

    /// Returns the batch whose chunk [`Self::audit_chunk`] expects.
    pub fn get_next_batch(&self) -> BatchId {
        self.chain.batch_id.next()
    }

    /// Returns the steps of the traced trade id so far, on any trade date, in log order.
    pub fn get_trace(&self) -> &[TraceEntry] {
        &self.trace.entries
    }

    /// Audits the next batch's chunk: the events after the previous `Settle`, up to its own.
    ///
    /// Each page holds whole frames of one stream, and a stream's pages are in order. After an
    /// error the state is partly updated, so the audit cannot continue.
    pub fn audit_chunk(
        &mut self,
        pages: &[(StreamId, impl AsRef<[u8]>)],
    ) -> Result<BatchSummary, Violation> {
        let batch_id = self.get_next_batch();
        let pages = pages.iter().map(|(stream, frames)| (*stream, frames.as_ref()));
        let mut signatures = SignatureQueue::default();
        let result = split_chunk(pages, self.chain.network_id, &self.workers)
            .and_then(|(inputs, streams)| self.replay_chunk(inputs, streams, &mut signatures));
        // A forged command is the cause of any violation that follows it, so it is reported first.
        if let Some((log_index, signer, sequence)) = self.find_invalid_signature(&signatures) {
            let kind = ViolationKind::InvalidSignature { signer, sequence };
            return Err(Violation { batch_id, log_index, kind });
        }
        result.map_err(|kind| Violation { batch_id, log_index: self.log_position.0, kind })
    }

    fn replay_chunk(
        &mut self,
        mut inputs: Vec<Input>,
        mut streams: Streams,
        signatures: &mut SignatureQueue,
    ) -> Check<BatchSummary> {
        let settle = inputs.pop();
        let Some(settle @ Input { kind: InputKind::Settle(report), .. }) = &settle else {
            let (stream, event) = (StreamId::NETWORK, "BatchSettled");
            return Err(ViolationKind::MissingEvent { stream, event });
        };
        let next_chain = self.chain.verify_next(&report.certificate);
        let next_chain = next_chain.inspect_err(|_| self.log_position = (settle.log_index, 0))?;
        let groups = inputs.iter_mut().filter_map(|input| match &mut input.kind {
            InputKind::Command(decoded) => decoded.ids.as_mut(),
            _ => None,
        });
        self.intake.trade_ids.resolve(groups.collect(), &self.workers);
        for input in inputs {
            self.advance_to_input(&input, &mut streams)?;
            match input.kind {
                InputKind::Command(decoded) => {
                    self.authenticate_command(input.stream, &decoded, signatures)?;
                    self.replay_command(&decoded, &mut streams)?;
                }
                InputKind::Freeze { batch_id, time_ms } => {
                    self.replay_freeze(batch_id, time_ms, &mut streams)?;
                }
                InputKind::CloseFunding { batch_id } => {
                    self.replay_close_funding(batch_id, report, &mut streams)?;
                }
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
    fn authenticate_command(
        &mut self,
        stream: StreamId,
        decoded: &DecodedCommand,
        signatures: &mut SignatureQueue,
    ) -> Check {
        let command = &decoded.recorded.command;
        let (signer, sequence) = (command.signer, command.sequence);
        require(signer.stream_id() == stream, ViolationKind::UnexpectedEvent(stream))?;
        let key = self.directory.keys.get(&signer);
        let key = key.ok_or(ViolationKind::InvalidSignature { signer, sequence })?;
        signatures.items.push((*key, decoded.digest, command.signature));
        signatures.origins.push((self.log_position.0, signer, sequence));
        self.summary.command_count += 1;
        let is_free = self.directory.consume_sequence(signer, sequence);
        require(is_free, ViolationKind::RepeatedSequence { signer, sequence })
    }

    fn find_invalid_signature(&self, queue: &SignatureQueue) -> Option<(LogIndex, Principal, u64)> {
        let results =
            self.workers.map_items(queue.items.chunks(SIGNATURE_BATCH_LENGTH), verify_signatures);
        let index = results.iter().flatten().position(|is_valid| !is_valid)?;
        Some(queue.origins[index])
    }
}
