//! The checks of a chunk's commands that need no state, and so run beside the replay on all threads:
//! signatures, and the bytes of each `TradeReceived`. They also collect the claims about trade ids.

use std::{
    io,
    sync::mpsc::{Receiver, Sender, channel},
};

use kairn_protocol::{
    BatchId, Capability, Event, LogIndex, NetworkId, PublicKey, Rules, TradeAck, TradeDate,
    TradeId, TradeNumber, encode_into, verify_signatures,
};

use crate::{
    Violation, ViolationKind,
    chunk::DecodedCommand,
    claim::{Claim, IdScope, OUTSIDE_WINDOW, RowOrigin, is_conflict},
    trade_ids::TradeIds,
    workers::Workers,
};

/// Larger jobs share more of the work per key, and smaller ones spread better over threads.
const MAX_JOB_COMMANDS: usize = 2048;
const MAX_JOB_TRADES: usize = 16_384;
/// The claims of this many jobs are in memory at once.
const MAX_RUNNING_JOBS: usize = 64;

pub(crate) struct DeferredCommand<'a> {
    pub(crate) log_index: LogIndex,
    /// The key that the signer held at that point.
    pub(crate) key: PublicKey,
    pub(crate) rules: Rules,
    pub(crate) decoded: &'a DecodedCommand,
    /// Whether a row's `DateOutsideWindow` claims that it repeats no trade.
    pub(crate) has_future_date: bool,
}

/// Consecutive commands of the log.
#[derive(Default)]
pub(crate) struct DeferredJob<'a> {
    commands: Vec<DeferredCommand<'a>>,
    /// For each conflicting row, whether a free id would have been accepted. A violation ends the list early.
    acceptable_conflicts: Vec<bool>,
    /// The event that the replay took for each accepted trade. A violation ends the list early.
    received_events: Vec<&'a [u8]>,
    /// The row of the last command whose acknowledgement the replay found wrong.
    wrong_row: Option<usize>,
    /// From rules 6, the replay makes the claims itself.
    claims: Vec<(TradeDate, Claim)>,
}

/// Collects the checks into jobs, and queues each when it is full.
pub(crate) struct DeferredChecks<'a> {
    job: DeferredJob<'a>,
    sender: Sender<DeferredJob<'a>>,
}

struct JobResult {
    /// An invalid signature comes first, since it is the cause of anything else in its command.
    violations: Vec<Violation>,
    /// In log order.
    claims: Vec<(TradeDate, Vec<Claim>)>,
}

impl<'a> DeferredChecks<'a> {
    /// Also returns the queue for [`run_jobs`].
    pub(crate) fn new() -> (Self, Receiver<DeferredJob<'a>>) {
        let (sender, receiver) = channel();
        (Self { job: DeferredJob::default(), sender }, receiver)
    }

    pub(crate) fn push_command(&mut self, command: DeferredCommand<'a>) {
        let DeferredJob { commands, received_events, claims, .. } = &self.job;
        if commands.len() >= MAX_JOB_COMMANDS
            || received_events.len() + claims.len() >= MAX_JOB_TRADES
        {
            self.queue_job();
        }
        self.job.commands.push(command);
    }

    /// Adds the last command's next conflicting row.
    pub(crate) fn push_conflict(&mut self, is_otherwise_acceptable: bool) {
        self.job.acceptable_conflicts.push(is_otherwise_acceptable);
    }

    /// Adds the event of the last command's next accepted trade.
    #[inline]
    pub(crate) fn push_received_event(&mut self, event: &'a [u8]) {
        self.job.received_events.push(event);
    }

    #[inline]
    pub(crate) fn push_claim(&mut self, trade_date: TradeDate, claim: Claim) {
        self.job.claims.push((trade_date, claim));
    }

    /// Sets [`DeferredCommand::has_future_date`] of the last command.
    pub(crate) fn mark_future_date(&mut self) {
        self.job.commands.last_mut().expect("a command precedes its rows").has_future_date = true;
    }

    /// Ends the checks before `row` of the last command, since the claims from there on are void.
    pub(crate) fn stop_at_row(&mut self, row: usize) {
        self.job.wrong_row = Some(row);
    }

    fn queue_job(&mut self) {
        // The receiver is gone only if `run_jobs` has failed, and then it returns the error.
        let _ = self.sender.send(std::mem::take(&mut self.job));
    }
}

impl Drop for DeferredChecks<'_> {
    fn drop(&mut self) {
        self.queue_job();
    }
}

/// Runs `jobs` until their [`DeferredChecks`] is dropped. `batch_id` is that of the chunk.
pub(crate) fn run_jobs(
    jobs: Receiver<DeferredJob>,
    (network_id, batch_id): (NetworkId, BatchId),
    trade_ids: &mut TradeIds,
    workers: &Workers,
) -> io::Result<Vec<Violation>> {
    let mut violations = Vec::new();
    for first_job in &jobs {
        let queued = std::iter::once(first_job).chain(jobs.try_iter()).take(MAX_RUNNING_JOBS);
        for result in workers.map_items(queued, |job| job.run(network_id, batch_id)) {
            violations.extend(result.violations);
            for (trade_date, claims) in result.claims {
                trade_ids.append_claims(trade_date, &claims)?;
            }
        }
    }
    Ok(violations)
}

impl DeferredJob<'_> {
    fn run(&self, network_id: NetworkId, batch_id: BatchId) -> JobResult {
        let violations = Vec::from_iter(self.find_invalid_signature(network_id, batch_id));
        let mut result = JobResult { violations, claims: Vec::new() };
        let (mut received_events, mut expected) = (self.received_events.iter(), Vec::new());
        let mut wrong_event = None;
        let mut acceptable_conflicts = self.acceptable_conflicts.iter();
        for (count, command) in (1..).zip(&self.commands) {
            let DeferredCommand { log_index, rules, decoded, has_future_date, .. } = *command;
            let Some((submitter, group, acks)) = decoded.get_applied_group() else { continue };
            let trade_date = group.trade_date;
            if result.claims.last().is_none_or(|(date, _)| *date != trade_date) {
                result.claims.push((trade_date, Vec::new()));
            }
            let (_, claims) = result.claims.last_mut().expect("the list is not empty");
            let row_limit = self.wrong_row.filter(|_| count == self.commands.len());
            let rows = group
                .iter_rows()
                .map_while(Result::ok)
                .zip(acks.iter())
                .take(row_limit.unwrap_or(usize::MAX));
            for (row_index, (row, ack)) in (0..=u16::MAX).zip(rows) {
                let Some(trade_id) = TradeId::from_parts(&group.id_prefix, row.id_suffix) else {
                    continue;
                };
                if ack == OUTSIDE_WINDOW && !has_future_date {
                    continue;
                }
                let trade = row.terms.to_trade(submitter, TradeNumber(0));
                let is_acceptable = match ack {
                    _ if is_conflict(ack) => acceptable_conflicts.next() != Some(&false),
                    _ => matches!(ack, TradeAck::Accepted(_)),
                };
                let scope = match is_acceptable {
                    _ if !rules.has(Capability::PartyScopedIds) => IdScope::Network,
                    true => IdScope::BothParties,
                    false => IdScope::Submitter,
                };
                let origin = RowOrigin { batch_id, log_index, submitter, row: row_index };
                claims.extend(Claim::new(
                    decoded.row_keys[usize::from(row_index)],
                    &trade,
                    ack,
                    scope,
                    origin,
                ));
                if let TradeAck::Accepted(number) = ack
                    && let Some(actual) = received_events.next()
                {
                    let terms = trade.to_terms(row.terms.counterparty);
                    expected.clear();
                    encode_into(
                        &Event::TradeReceived { number, trade_date, trade_id, terms },
                        &mut expected,
                    );
                    if *actual != expected {
                        wrong_event.get_or_insert((log_index, row.terms.counterparty.into()));
                    }
                }
            }
        }
        let dates = self.claims.chunk_by(|left, right| left.0 == right.0);
        result
            .claims
            .extend(dates.map(|claims| (claims[0].0, claims.iter().map(|it| it.1).collect())));
        result.violations.extend(wrong_event.map(|(log_index, stream)| {
            let kind = ViolationKind::MissingEvent { stream, event: "TradeReceived" };
            Violation { batch_id, log_index, kind }
        }));
        result
    }

    fn find_invalid_signature(
        &self,
        network_id: NetworkId,
        batch_id: BatchId,
    ) -> Option<Violation> {
        let items = self.commands.iter().map(|DeferredCommand { key, decoded, .. }| {
            let command = &decoded.recorded.command;
            (*key, command.compute_digest(network_id), command.signature)
        });
        let index =
            verify_signatures(&Vec::from_iter(items)).iter().position(|is_valid| !is_valid)?;
        let DeferredCommand { log_index, decoded, .. } = self.commands[index];
        let (signer, sequence) =
            (decoded.recorded.command.signer, decoded.recorded.command.sequence);
        let kind = ViolationKind::InvalidSignature { signer, sequence };
        Some(Violation { batch_id, log_index, kind })
    }
}
