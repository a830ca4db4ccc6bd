//! Hashes the trades of a member's verified statements, without ever making its books wait.
//!
//! That takes longer than verifying a statement: seconds for a dealer. On the members' threads it would also delay the
//! statements of the other members of this process, which in a deployment have their own machines.

use std::sync::{Arc, LazyLock, mpsc};

use kairn_member::{BatchTrades, SettledBatch, TradeOutcome};
use kairn_platform::LowPriority;
use kairn_protocol::*;
use parking_lot::{Mutex, MutexGuard};

use super::{stream_record::hash_booked_trade, waiting_net::WaitingNet};
use crate::check::{BatchSummary, CalledTrades, OutcomeFold, get_batch};

static CHECK_QUEUE: LazyLock<mpsc::Sender<Arc<StatementTrades>>> = LazyLock::new(|| {
    let (sender, members) = mpsc::channel::<Arc<StatementTrades>>();
    std::thread::spawn(move || {
        LowPriority::Background.apply_to_thread();
        members.iter().for_each(|trades| drop(trades.fold_queue()));
    });
    sender
});

#[derive(Default)]
pub(super) struct StatementTrades {
    /// The statements that `folded` does not include yet. This lock is held only briefly.
    queue: Mutex<Vec<(MemberId, BatchId, CalledTrades, BatchTrades)>>,
    folded: Mutex<FoldedTrades>,
}

#[derive(Default)]
pub(super) struct FoldedTrades {
    /// They have only the fields of [`BatchSummary::copy_outcomes`].
    pub batches: Vec<BatchSummary>,
    outcomes: OutcomeFold,
    /// Present from the start of a node whose funding the workload decides.
    pub waiting_net: Option<WaitingNet>,
}

impl StatementTrades {
    pub fn push_statement(&self, member: MemberId, settled: &SettledBatch<'_>) {
        let (batch_id, called) = (settled.call.batch_id, CalledTrades::new(settled.call));
        self.queue.lock().push((member, batch_id, called, settled.trades.clone()));
    }

    /// Makes one thread of low priority call [`Self::fold_queue`].
    pub fn fold_in_background(self: &Arc<Self>) {
        CHECK_QUEUE.send(self.clone()).expect("the checking thread never ends");
    }

    /// Returns the result for every statement so far.
    pub fn fold_queue(&self) -> MutexGuard<'_, FoldedTrades> {
        let mut folded = self.folded.lock();
        let queue = std::mem::take(&mut *self.queue.lock());
        let FoldedTrades { batches, outcomes, waiting_net } = &mut *folded;
        for (member, batch_id, called, trades) in queue {
            outcomes.start_batch(get_batch(batches, batch_id), called);
            for (booked, outcome) in trades.iter() {
                let status = match outcome {
                    TradeOutcome::Settled => TradeStatus::Settled(batch_id),
                    TradeOutcome::Cancelled => TradeStatus::Cancelled(batch_id),
                    TradeOutcome::Rolled(_) => TradeStatus::Pending,
                };
                if let Some(waiting_net) = waiting_net {
                    waiting_net.record_outcome(booked.number, booked.terms, outcome);
                }
                let trade = booked.terms.to_trade(member, booked.number);
                let compute_hash = || hash_booked_trade(&booked, member);
                outcomes.add_trade(batches, member, &trade, status, compute_hash);
            }
            outcomes.finish_batch(get_batch(batches, batch_id));
        }
        folded
    }
}
