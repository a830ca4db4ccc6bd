//! Audits of stored history.

use std::path::PathBuf;

use kairn_audit::{AuditError, Auditor, audit_directories};
use kairn_platform::Environment;
use kairn_protocol::{BatchId, EventBuffer};
use kairn_storage::{History, HistoryOptions};

use crate::generator::generate_history;

#[tokio::test(flavor = "multi_thread")]
async fn audits_a_history_directory_together_with_its_archive() {
    let (network, environment) = (generate_history(1), Environment::from_system());
    let root = tempfile::tempdir().unwrap();
    let directories = ["history", "archive"].map(|name| root.path().join(name));
    let options =
        HistoryOptions { archive_directory: Some(directories[1].clone()), ..Default::default() };
    let mut history = History::open(&environment, &directories[0], options, BatchId(0), 0).unwrap();
    for (batch, chunk) in (1..).zip(network.get_settled_chunks()) {
        for records in chunk.records.chunk_by(|left, right| left.log_index == right.log_index) {
            let mut events = EventBuffer::default();
            records.iter().for_each(|record| events.push(record.stream, &record.event));
            history.append(records[0].log_index, &events).unwrap();
        }
        history.seal(BatchId(batch), chunk.records.last().unwrap().log_index).unwrap();
    }
    history.get_handle().sync().unwrap();
    assert_eq!(history.get_handle().archive_chunks(BatchId(2)).unwrap(), 2);

    let audit_stored = |directories: &[PathBuf]| {
        let mut auditor = Auditor::new(&network.genesis);
        audit_directories(&mut auditor, &environment, directories, |_, _| {})?;
        Ok(auditor.finish()?.summary.settlement_digest)
    };
    assert_eq!(audit_stored(&directories).unwrap(), network.ledger.settlement().chain().digest);
    assert!(matches!(audit_stored(&directories[..1]), Err(AuditError::MissingBatch(BatchId(1)))));
    assert!(matches!(audit_stored(&[root.path().into()]), Err(AuditError::MissingBatch(_))));

    // The reader is at most two chunks ahead when these move.
    let (mut auditor, last_batch) =
        (Auditor::new(&network.genesis), history.get_handle().get_sealed_batch());
    let mut moved_count = 0;
    audit_directories(&mut auditor, &environment, &directories, |_, _| {
        moved_count += history.get_handle().archive_chunks(last_batch).unwrap();
    })
    .unwrap();
    assert!(moved_count > 2, "only {moved_count} chunks have moved");
    assert_eq!(auditor.finish().unwrap().summary.batch_count, last_batch.0);
}
