//! Keeps the index records of recent unmatched trades in memory, so that their matches read no file.

use std::{sync::Arc, time::Duration};

use kairn_ledger::ExpectedMatches;
use kairn_protocol::Capability;

use crate::{ReplicaError, node::Node};

/// Most trades are matched within this time, so a run's first update leaves few records.
const UPDATE_INTERVAL: Duration = Duration::from_millis(250);

/// Runs on a worker. It must not have a low priority, because it takes the lock of `Admission`.
pub(super) async fn retain_expected_records(node: Arc<Node>) -> Result<(), ReplicaError> {
    loop {
        if node.admission.lock().get_active_rules().has(Capability::OrderedStreams) {
            let trade_index = node.trade_index.read().clone();
            trade_index.update_retained_records(|numbers| {
                let expected = node.admission.lock().copy_expected_matches(numbers);
                expected.map(ExpectedMatches::list_numbers).unwrap_or_default()
            })?;
        }
        tokio::time::sleep(UPDATE_INTERVAL).await;
    }
}
