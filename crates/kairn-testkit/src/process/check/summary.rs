//! What one member hands in at the end of a run.

use kairn_protocol::{BatchId, Digest, MemberId, NetworkId};
use serde::{Deserialize, Serialize};

use super::{AckTimeline, AssetDigest, LatencyTimeline, SetDigest};

pub const SUMMARY_FORMAT_VERSION: u32 = 1;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MemberSummary {
    pub format_version: u32,
    pub network_id: NetworkId,
    pub plan_digest: Digest,
    pub member: MemberId,
    pub first_submission_us: Option<u64>,
    /// The non-empty buckets of an HDR histogram, as `(microseconds, count)`.
    pub ack_latencies: Vec<(u64, u64)>,
    pub ack_timeline: AckTimeline,
    /// Empty unless the run injects faults. Only a local run does, and it stores no summary.
    #[serde(skip)]
    pub latency_timeline: LatencyTimeline,
    /// Deposits less withdrawals, from the member's stream.
    pub movements: AssetDigest,
    /// The balances that a replica reported at the end, and its last settled batch at that time.
    pub closing_balances: AssetDigest,
    pub closing_batch: BatchId,
    /// From batch 1.
    pub batches: Vec<BatchSummary>,
}

/// One member's view of one batch.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct BatchSummary {
    /// The member's submissions that were acknowledged with this batch's id.
    pub acknowledged: SetDigest,
    /// The counterparties' submissions with this batch's id.
    pub received: SetDigest,
    /// The trades with this batch's id that any statement settled.
    pub finalised: SetDigest,
    /// The trades with this batch's id that the books hold as unsettled at the end.
    pub pending: SetDigest,
    /// The trades that settled in this batch, as buyer and as seller.
    pub bought: SetDigest,
    pub sold: SetDigest,
    /// The number of `bought` that had never rolled.
    pub first_attempt_count: u64,
    /// The net of the batch's settled trades, and of its rolled ones.
    pub settled_net: AssetDigest,
    pub rolled_net: AssetDigest,
    /// The frozen positions of the funding call.
    pub positions: AssetDigest,
    pub transfers_net: AssetDigest,
    pub sent_transfers: SetDigest,
    pub received_transfers: SetDigest,
    /// The statement's call digest and the certificate's digest, once the member has verified them.
    pub digests: Option<(Digest, Digest)>,
    pub statement_salt: Digest,
    /// The run's time at which the member held the verified statement.
    pub final_time_us: u64,
    pub finality_us: u64,
}

impl MemberSummary {
    pub fn new(network_id: NetworkId, plan_digest: Digest, member: MemberId) -> Self {
        Self {
            format_version: SUMMARY_FORMAT_VERSION,
            network_id,
            plan_digest,
            member,
            first_submission_us: None,
            ack_latencies: Vec::new(),
            ack_timeline: AckTimeline::default(),
            latency_timeline: LatencyTimeline::default(),
            movements: AssetDigest::default(),
            closing_balances: AssetDigest::default(),
            closing_batch: BatchId(0),
            batches: Vec::new(),
        }
    }

    /// Returns the last batch of the unbroken series that the member saw settle.
    pub fn get_settled_batch(&self) -> BatchId {
        BatchId(self.batches.iter().take_while(|batch| batch.digests.is_some()).count() as u64)
    }

    /// Returns whether the movements and the transfers explain the closing balances.
    pub fn has_expected_balances(&self) -> bool {
        let batches = self.batches.iter().take(self.closing_batch.to_index());
        self.movements + batches.map(|batch| batch.transfers_net).sum() == self.closing_balances
    }
}
