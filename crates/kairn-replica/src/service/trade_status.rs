//! Finds the batch that settled or cancelled a trade.
//!
//! Only that batch's statement says so, and a trade can wait for days. The search therefore runs
//! from both ends, in short steps between which other reads get their turn. It continues where an
//! earlier attempt has timed out.

use std::ops::Range;

use kairn_protocol::{BatchId, BatchReport, Capability, MemberId, TradeNumber, TradeStatus};
use tonic::Status;

use super::{access::Access, errors::to_unavailable, history};
use crate::node::Node;

/// A step ends after this many batches from each end, or this many bytes of statements.
const MAX_STEP_BATCHES: usize = 32;
const MAX_STEP_BYTES: usize = 256 << 10;

/// `party` is the trade's buyer or seller. `Settlement` must have seen the trade.
pub(super) async fn find_trade_status(
    access: &Access,
    party: MemberId,
    number: TradeNumber,
) -> Result<TradeStatus, Status> {
    // A trade that leaves `Admission` meanwhile is in `Settlement` once that has applied the same entry.
    let read_admission = move |node: &Node| {
        let admission = node.admission.lock();
        (admission.owns_trade(number), node.progress.admission.borrow().index)
    };
    let (is_unmatched, index) = access.run_read(read_admission).await;
    if !is_unmatched {
        access.wait_for_settlement(index).await?;
    }
    if is_unmatched
        || access.run_read(move |node| node.settlement.lock().is_trade_pending(number)).await
    {
        return Ok(TradeStatus::Pending);
    }
    let all_batches = number.batch_id().0..access.node.history.get_sealed_batch().0 + 1;
    let mut batches = access.get_searches().get_batches(number).unwrap_or(all_batches);
    while !batches.is_empty() {
        let mut search = Search { party, number, batches, byte_count: 0 };
        let step = move |node: &Node| search.run_step(node).map(|status| (status, search.batches));
        let status;
        (status, batches) = access.run_history_read(step).await?;
        if let Some(status) = status {
            return Ok(status);
        }
        access.get_searches().store_batches(number, batches.clone());
    }
    Err(to_unavailable(format!("this replica's history has no outcome of trade {number}")))
}

/// From rules 6, an earlier trade that becomes eligible counts as one of the batch's new trades.
fn ends_no_earlier_trade(report: BatchReport) -> bool {
    let has_late_joins = report.certificate.result.rules().has(Capability::EligibleTrades);
    let counts = report.counts;
    counts.cancelled_count == 0
        && (counts.settled_count == 0 || (counts.retried_count == 0 && !has_late_joins))
}

struct Search {
    party: MemberId,
    number: TradeNumber,
    batches: Range<u64>,
    byte_count: usize,
}

impl Search {
    /// Fails only if the batches at both ends are unreadable.
    fn run_step(&mut self, node: &Node) -> Result<Option<TradeStatus>, Status> {
        for _ in 0..MAX_STEP_BATCHES {
            if self.batches.is_empty() || self.byte_count >= MAX_STEP_BYTES {
                break;
            }
            let oldest = self.read_outcome(node, BatchId(self.batches.start));
            if matches!(oldest, Ok(Some(_))) {
                return oldest;
            }
            let newest = self.read_outcome(node, BatchId(self.batches.end - 1));
            if matches!(newest, Ok(Some(_))) || oldest.is_err() && newest.is_err() {
                return newest;
            }
            self.batches.start += u64::from(oldest.is_ok());
            self.batches.end -= u64::from(newest.is_ok());
        }
        Ok(None)
    }

    /// Returns the trade's final status, if it got that in `batch_id`.
    fn read_outcome(
        &mut self,
        node: &Node,
        batch_id: BatchId,
    ) -> Result<Option<TradeStatus>, Status> {
        let (number, is_first_batch) = (self.number, batch_id == self.number.batch_id());
        // A report is far shorter than a dealer's statement.
        if !is_first_batch
            && history::find_report(node, batch_id)?.is_some_and(ends_no_earlier_trade)
        {
            return Ok(None);
        }
        let Some(certified) = history::find_statement(node, self.party, batch_id)? else {
            return Ok(None);
        };
        self.byte_count += certified.statement.len();
        let statement = certified.open_statement(self.party).map_err(to_unavailable)?;
        if statement.cancelled.contains(number) {
            return Ok(Some(TradeStatus::Cancelled(batch_id)));
        }
        let is_in_batch = is_first_batch || statement.retried.contains(number);
        let is_rolled = statement.rolled.iter().any(|(_, numbers)| numbers.contains(number));
        Ok((is_in_batch && !is_rolled).then_some(TradeStatus::Settled(batch_id)))
    }
}
