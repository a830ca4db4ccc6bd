//! The control entries: the phases of the pipeline, the schedule and the ledger's clock.

use std::sync::Arc;

use kairn_protocol::{
    BatchId, CertificateChain, Genesis, Parameters, PipelineState, ReplicaKey, SettleEntry,
    TradeDate, compute_backlog_digest, limits::MAX_BATCHES_IN_FLIGHT,
};
use serde::{Deserialize, Serialize};

use super::Admission;
use crate::admitted::{AdmittedBody, AdmittedClose, AdmittedFreeze, AdmittedSettle, RetryRules};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Pipeline {
    pub state: PipelineState,
    /// The interval with which the last `Freeze` set the next close, unless the operator has since.
    pub max_collection_ms: Option<u64>,
    pub chain: CertificateChain,
    /// The replica set at the last `CloseFunding`, which signs the batch after that one.
    pub next_signers: Vec<ReplicaKey>,
    pub collecting_trade_count: u32,
    pub time_ms: u64,
    pub retention_floor: TradeDate,
}

impl Pipeline {
    pub fn new(genesis: &Genesis) -> Self {
        Self {
            state: PipelineState::default(),
            max_collection_ms: None,
            chain: CertificateChain::new(genesis),
            next_signers: genesis.replicas.clone(),
            collecting_trade_count: 0,
            time_ms: genesis.time_ms,
            retention_floor: compute_retention_floor(genesis.time_ms, &genesis.parameters),
        }
    }

    fn advance_clock(&mut self, time_ms: u64, parameters: &Parameters) {
        let latest_ms = self.time_ms.saturating_add(parameters.max_clock_step_ms);
        self.time_ms = time_ms.clamp(self.time_ms, latest_ms);
        // A longer retention must not bring back dates whose trade ids are already dropped.
        self.retention_floor =
            self.retention_floor.max(compute_retention_floor(self.time_ms, parameters));
    }
}

fn compute_retention_floor(time_ms: u64, parameters: &Parameters) -> TradeDate {
    TradeDate(TradeDate::from_time_ms(time_ms).0.saturating_sub(parameters.retention_days))
}

/// Returns the close that follows `close_time_ms`, whose batch froze at `time_ms`.
fn compute_next_close_ms(close_time_ms: u64, time_ms: u64, parameters: &Parameters) -> u64 {
    let interval_ms = parameters.batch_interval_ms;
    match close_time_ms.checked_sub(time_ms) {
        // Another leader's clock is slightly behind.
        Some(early_ms) if early_ms <= parameters.max_clock_step_ms => {
            close_time_ms.saturating_add(interval_ms)
        }
        // A leader with a wrong clock moved the schedule far ahead: return to the present.
        Some(early_ms) => time_ms + (early_ms - 1) % interval_ms + 1,
        None => time_ms.saturating_add(interval_ms - (time_ms - close_time_ms) % interval_ms),
    }
}

impl Admission {
    pub(super) fn freeze_batch(&mut self, batch_id: BatchId, time_ms: u64) -> Option<AdmittedBody> {
        let parameters = self.directory.parameters();
        let state = &mut self.pipeline.state;
        let close_time_ms = state.next_close_ms?;
        if batch_id != state.collecting_batch()
            || state.count_batches_in_flight() >= MAX_BATCHES_IN_FLIGHT
        {
            return None;
        }
        state.last_frozen = batch_id;
        state.next_close_ms = Some(compute_next_close_ms(close_time_ms, time_ms, parameters));
        self.pipeline.max_collection_ms = Some(parameters.batch_interval_ms);
        self.pipeline.collecting_trade_count = 0;
        self.pipeline.advance_clock(time_ms, parameters);
        self.index_checksums.retain(|date, _| *date >= self.pipeline.retention_floor);
        let retry_rules = RetryRules::new(&self.directory, batch_id);
        Some(AdmittedBody::Freeze(AdmittedFreeze { batch_id, time_ms, close_time_ms, retry_rules }))
    }

    pub(super) fn close_funding(&mut self, batch_id: BatchId) -> Option<AdmittedBody> {
        let state = &mut self.pipeline.state;
        if batch_id != state.last_settled.next()
            || batch_id <= state.last_closed
            || batch_id > state.last_frozen
        {
            return None;
        }
        state.last_closed = batch_id;
        self.pipeline.next_signers = self.directory.list_next_signers(batch_id);
        Some(AdmittedBody::CloseFunding(AdmittedClose {
            batch_id,
            is_readmission_enabled: self.directory.parameters().is_readmission_enabled,
            rules_version: self.directory.get_rules_version(batch_id),
            next_signers: self.pipeline.next_signers.clone(),
        }))
    }

    pub(super) fn settle_batch(&mut self, settle: SettleEntry) -> Option<AdmittedBody> {
        let SettleEntry { certificate, backlog, batch_salt, is_snapshot_due } = settle;
        let batch_id = certificate.result.batch_id;
        if batch_id != self.pipeline.state.last_closed {
            return None;
        }
        let chain = self.pipeline.chain.verify_next(&certificate).ok()?;
        if compute_backlog_digest(batch_salt, &backlog) != certificate.result.backlog_digest {
            return None;
        }
        self.pipeline.state.last_settled = batch_id;
        self.pipeline.chain = chain.clone();
        let mut remaining = backlog.as_slice();
        for (submitter, exposure) in self.exposures.iter_mut().enumerate() {
            let length = remaining.partition_point(|item| item.submitter.to_index() <= submitter);
            Arc::make_mut(exposure).settle_batch(batch_id, &remaining[..length]);
            remaining = &remaining[length..];
        }
        Some(AdmittedBody::Settle(Box::new(AdmittedSettle { certificate, chain, is_snapshot_due })))
    }
}
