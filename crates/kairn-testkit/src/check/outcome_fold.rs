//! Adds the trades of a member's statements to its summaries, whether they come from its node's books
//! or from its stream.

use kairn_protocol::*;
use rustc_hash::FxHashMap;

use super::{AssetDigest, BatchSummary, get_batch};

/// What a funding call says about the trades in its positions.
#[derive(Default)]
pub struct CalledTrades {
    batch_id: BatchId,
    /// The trades of earlier batches that are in the positions.
    joined: TradeNumberSet,
    /// In ascending order. The batch's own trades that are not in the positions.
    omitted: Vec<TradeNumber>,
}

impl CalledTrades {
    pub fn new(call: &FundingCall) -> Self {
        Self {
            batch_id: call.batch_id,
            joined: call.retried.clone(),
            omitted: call.carried.iter().flat_map(|carried| carried.withdrawn.iter()).collect(),
        }
    }
}

/// For each batch in order, call [`Self::start_batch`], then [`Self::add_trade`] for each trade of its
/// statement, and then [`Self::finish_batch`].
#[derive(Default)]
pub struct OutcomeFold {
    called: CalledTrades,
    /// The member's net in each trade that has rolled and is not final.
    unsettled_nets: FxHashMap<TradeNumber, AssetDigest>,
    /// The same for the trades that the last statement cancelled. The next batch may have frozen with them.
    cancelled_nets: FxHashMap<TradeNumber, AssetDigest>,
}

impl OutcomeFold {
    pub fn start_batch(&mut self, summary: &mut BatchSummary, called: CalledTrades) {
        for number in called.joined.iter() {
            let net = self.unsettled_nets.get(&number).or(self.cancelled_nets.get(&number));
            summary.called_net = summary.called_net + net.copied().unwrap_or_default();
        }
        self.cancelled_nets.clear();
        self.called = called;
    }

    /// `trade` has `status` after the batch. `compute_hash` returns its [`super::hash_trade`].
    #[inline]
    pub fn add_trade(
        &mut self,
        summaries: &mut Vec<BatchSummary>,
        member: MemberId,
        trade: &Trade,
        status: TradeStatus,
        compute_hash: impl FnOnce() -> u64,
    ) {
        let (batch_id, number) = (self.called.batch_id, trade.number);
        let (mut net, mut hash) = (AssetDigest::default(), 0);
        net.add_trade(trade, member);
        if status == TradeStatus::Pending {
            self.unsettled_nets.insert(number, net);
        } else {
            hash = compute_hash();
            get_batch(summaries, number.batch_id().min(batch_id)).finalised.insert(hash);
            if number.batch_id() < batch_id {
                self.unsettled_nets.remove(&number);
            }
        }
        if let TradeStatus::Cancelled(_) = status {
            self.cancelled_nets.insert(number, net);
        }
        let summary = get_batch(summaries, batch_id);
        let is_omitted =
            status == TradeStatus::Pending && self.called.omitted.binary_search(&number).is_ok();
        if number.batch_id() == batch_id && !is_omitted {
            summary.called_net = summary.called_net + net;
        }
        summary.add_outcome((member, batch_id), trade, status, (hash, net));
    }

    pub fn finish_batch(&self, summary: &mut BatchSummary) {
        summary.unsettled_count = self.unsettled_nets.len() as u64;
    }
}
