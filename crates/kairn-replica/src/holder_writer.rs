//! The worker that stores the holders of record, off the ledger's threads.

use std::sync::Arc;

use kairn_ledger::HolderCopy;
use kairn_protocol::TradeDate;
use kairn_storage::HolderFile;

use crate::{ReplicaError, node::Node};

/// A command of 3 KB can request a record of millions of pending trades in every batch, and so fill the disk.
const MAX_REQUESTED_BYTES_PER_DATE: u64 = 1 << 30;

/// The bytes of the requested records that this process has written for the latest business date.
#[derive(Default)]
struct RequestBudget {
    date: TradeDate,
    used_bytes: u64,
}

impl RequestBudget {
    /// A day's last batch is always recorded.
    fn permits_file(&self, file: HolderFile) -> bool {
        file.is_end_of_day
            || file.business_date != self.date
            || self.used_bytes < MAX_REQUESTED_BYTES_PER_DATE
    }

    fn charge_file(&mut self, file: HolderFile, length: u64) {
        if file.business_date != self.date {
            *self = Self { date: file.business_date, used_bytes: 0 };
        }
        self.used_bytes += if file.is_end_of_day { 0 } else { length };
    }
}

pub(crate) async fn write_holder_records(node: Arc<Node>) -> Result<(), ReplicaError> {
    let (records, mut budget) = (&node.holder_records, RequestBudget::default());
    loop {
        let copy = records.take_request().await;
        let HolderCopy { batch_id, business_date, settlement_digest, .. } = copy;
        let file = HolderFile { batch_id, business_date, is_end_of_day: copy.assets.is_none() };
        if budget.permits_file(file) {
            let length = records.files.write_file(file, settlement_digest, copy.iter_records())?;
            budget.charge_file(file, length);
            tracing::info!(%batch_id, file.is_end_of_day, length, "stored the holders of record");
        } else {
            tracing::warn!(%batch_id, %business_date, "skipped a requested record of holders, because this date's exceed 1 GiB");
        }
        drop(copy);
        // A wrong clock raises the retention floor, but only trades on later dates raise this one.
        let index_floor = node.admission.lock().index_floor();
        records.files.remove_dates_before(index_floor)?;
        records.finish_write();
    }
}

#[cfg(test)]
mod tests {
    use kairn_protocol::BatchId;

    use super::*;

    #[test]
    fn exhausted_budget_refuses_only_the_requested_records_of_its_date() {
        let requested =
            HolderFile { batch_id: BatchId(1), business_date: TradeDate(9), is_end_of_day: false };
        let next_date = HolderFile { business_date: TradeDate(10), ..requested };
        let mut budget = RequestBudget::default();
        budget.charge_file(requested, MAX_REQUESTED_BYTES_PER_DATE - 1);
        assert!(budget.permits_file(requested));
        budget.charge_file(requested, 1);
        assert!(!budget.permits_file(requested));
        assert!(budget.permits_file(HolderFile { is_end_of_day: true, ..requested }));
        assert!(budget.permits_file(next_date));
        budget.charge_file(next_date, 1);
        assert!(budget.permits_file(next_date));
    }
}
