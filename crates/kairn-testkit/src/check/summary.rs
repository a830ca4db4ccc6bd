//! One member's view of a run, in a few hundred bytes per batch.

use kairn_protocol::*;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::{AssetDigest, SetDigest, hash_transfer};
use crate::{
    member::{AckTimeline, LatencyTimeline, MemberTimings},
    record::compute_checksum,
};

pub const SUMMARY_FORMAT_VERSION: u32 = 5;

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
    /// Empty in a local run without faults.
    pub latency_timeline: LatencyTimeline,
    pub timings: MemberTimings,
    /// The accepted trades with a lower number than one that was submitted earlier to the same counterparty.
    pub reordered_count: u64,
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
    /// The trades with this batch's id that splits created.
    pub children: SetDigest,
    /// Those of `children` whose parent has this batch's id too, so that only the next statement ends it.
    pub early_child_count: u64,
    /// The member's submissions that got `Duplicate` with this batch's id, hashed as `received` is.
    pub duplicates: SetDigest,
    /// The trades with this batch's id that any statement settled.
    pub finalised: SetDigest,
    /// The trades with this batch's id that the books hold as unsettled at the end.
    pub pending: SetDigest,
    /// The trades that settled in this batch, as buyer and as seller.
    pub bought: SetDigest,
    pub sold: SetDigest,
    /// The numbers of the trades that rolled or were cancelled in this batch.
    pub unsettled_purchases: SetDigest,
    pub unsettled_sales: SetDigest,
    /// The purchases that this batch's statement lists as cancelled, which includes split ones.
    pub cancelled_count: u64,
    /// The number of `bought` that had never rolled.
    pub first_attempt_count: u64,
    /// The net of the batch's settled trades, and of its rolled ones.
    pub settled_net: AssetDigest,
    pub rolled_net: AssetDigest,
    /// The net of the trades that the funding call lists as its own, and the positions of that call.
    pub called_net: AssetDigest,
    pub positions: AssetDigest,
    /// The trades of this and earlier batches that the member's statements leave unsettled.
    pub unsettled_count: u64,
    pub transfers_net: AssetDigest,
    pub sent_transfers: SetDigest,
    pub received_transfers: SetDigest,
    /// Present once the member has verified the statement.
    pub certificate_checksum: Option<u128>,
    pub call_digest: Digest,
    pub statement_salt: Digest,
    /// The run's time at which the member held the verified statement.
    pub final_time_us: u64,
    pub finality_us: u64,
    /// From the scheduled close until the member had verified its funding call.
    pub call_us: Option<u64>,
}

/// Returns the summary of `batch_id`, and first extends `batches` to it.
pub(crate) fn get_batch(batches: &mut Vec<BatchSummary>, batch_id: BatchId) -> &mut BatchSummary {
    if batches.len() < batch_id.to_index() {
        batches.resize_with(batch_id.to_index(), BatchSummary::default);
    }
    &mut batches[batch_id.to_index() - 1]
}

impl MemberSummary {
    /// Returns the last batch of the unbroken series that the member saw settle.
    pub fn get_settled_batch(&self) -> BatchId {
        let settled = self.batches.iter().take_while(|it| it.certificate_checksum.is_some());
        BatchId(settled.count() as u64)
    }

    /// Returns whether the movements and the transfers explain the closing balances.
    pub fn has_expected_balances(&self) -> bool {
        let batches = self.batches.iter().take(self.closing_batch.to_index());
        batches.fold(self.movements, |sum, it| sum + it.transfers_net) == self.closing_balances
    }
}

impl BatchSummary {
    /// Adds a trade of `member` that has `status` after this batch, and in which the member has `net`.
    /// `hash` is read only if it settled.
    #[inline]
    pub(super) fn add_outcome(
        &mut self,
        (member, batch_id): (MemberId, BatchId),
        trade: &Trade,
        status: TradeStatus,
        (hash, net): (u64, AssetDigest),
    ) {
        let is_buyer = trade.buyer == member;
        if let TradeStatus::Settled(_) = status {
            self.settled_net = self.settled_net + net;
            self.first_attempt_count += u64::from(is_buyer && trade.number.batch_id() == batch_id);
            return if is_buyer { self.bought.insert(hash) } else { self.sold.insert(hash) };
        }
        let is_cancelled = status != TradeStatus::Pending;
        if !is_cancelled {
            self.rolled_net = self.rolled_net + net;
        }
        self.cancelled_count += u64::from(is_buyer && is_cancelled);
        let digest =
            if is_buyer { &mut self.unsettled_purchases } else { &mut self.unsettled_sales };
        digest.insert(xxh3_64_with_seed(&trade.number.0.to_le_bytes(), is_cancelled.into()));
    }

    /// Takes the fields that an [`super::OutcomeFold`] sets from `source`.
    pub(crate) fn copy_outcomes(&mut self, source: &Self) {
        Self {
            finalised: self.finalised,
            bought: self.bought,
            sold: self.sold,
            unsettled_purchases: self.unsettled_purchases,
            unsettled_sales: self.unsettled_sales,
            cancelled_count: self.cancelled_count,
            first_attempt_count: self.first_attempt_count,
            settled_net: self.settled_net,
            rolled_net: self.rolled_net,
            called_net: self.called_net,
            unsettled_count: self.unsettled_count,
            ..
        } = *source;
    }

    pub(crate) fn add_child(&mut self, hash: u64, has_parent_of_batch: bool) {
        self.children.insert(hash);
        self.early_child_count += u64::from(has_parent_of_batch);
    }

    /// Hashes everything that [`Self::add_outcome`] has added.
    pub(crate) fn hash_outcomes(&self) -> u128 {
        let sets = [self.bought, self.sold, self.unsettled_purchases, self.unsettled_sales];
        compute_checksum(&(sets, self.rolled_net))
    }

    /// Adds the funding call and the statement of `member`, without their trades.
    pub(crate) fn add_statement(
        &mut self,
        member: MemberId,
        call: &FundingCall,
        statement: &Statement,
        certificate: &Certificate,
    ) {
        self.positions = call.positions.iter().map(|item| (item.asset, item.net)).collect();
        for &StatementTransfer { asset, counterparty, amount } in &statement.transfers {
            self.transfers_net.add_amount(asset, amount.into());
            let (digest, sender, receiver) = match amount < 0 {
                true => (&mut self.sent_transfers, member, counterparty),
                false => (&mut self.received_transfers, counterparty, member),
            };
            digest.insert(hash_transfer(asset, sender, receiver, amount.unsigned_abs()));
        }
        self.certificate_checksum = Some(compute_checksum(certificate));
        (self.call_digest, self.statement_salt) = (statement.call_digest, statement.salt);
    }
}
