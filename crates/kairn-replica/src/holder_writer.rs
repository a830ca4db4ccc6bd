//! The worker that stores the holders of record, off the ledger's threads.

use std::sync::Arc;

use kairn_ledger::HolderCopy;
use kairn_storage::HolderFile;

use crate::{ReplicaError, node::Node};

pub(crate) async fn write_holder_records(node: Arc<Node>) -> Result<(), ReplicaError> {
    let records = &node.holder_records;
    loop {
        let copy = records.take_request().await;
        let HolderCopy { batch_id, business_date, settlement_digest, .. } = copy;
        let file = HolderFile { batch_id, business_date, is_end_of_day: copy.assets.is_none() };
        records.files.write_file(file, settlement_digest, copy.iter_records())?;
        drop(copy);
        // A wrong clock raises the retention floor, but only trades on later dates raise this one.
        let index_floor = node.admission.lock().index_floor();
        records.files.remove_dates_before(index_floor)?;
        records.finish_write();
    }
}
