//! The outbox's log on disk.

use kairn_outbox::{Record, RecordBatch, RecoveredRecords};
use kairn_storage::{Log, LogOptions, StorageError};

use super::durable_end::DurableEnd;
use crate::{MemberError, disk::Disk, legacy::LegacyOutbox};

const RECOVERY_READ_BYTES: usize = 8 << 20;

pub(crate) struct OutboxFiles {
    pub(super) log: Log,
    pub(super) durable_end: DurableEnd,
    /// The first failed write, whose records are lost. Every later flush reports it.
    pub(super) failure: Option<MemberError>,
}

impl OutboxFiles {
    pub(super) fn open(disk: &Disk) -> Result<(Self, RecoveredRecords), MemberError> {
        let directory = disk.resolve("outbox");
        let log = Log::open(&disk.environment, &directory, LogOptions::SMALL)?;
        let mut unread = log.get_range();
        let durable_end = DurableEnd::load(disk, unread.end)?;
        let (mut recovered, mut legacy) = (RecoveredRecords::default(), None);
        while !unread.is_empty() {
            for bytes in log.read(unread.clone(), RECOVERY_READ_BYTES)? {
                let applied = Record::decode_bytes(&bytes).and_then(|record| {
                    match record {
                        None => {
                            legacy.get_or_insert_with(LegacyOutbox::default).apply_record(&bytes)?
                        }
                        Some(Record::Converted) => legacy = None,
                        Some(record) => recovered.apply_record(record),
                    }
                    Ok(())
                });
                applied.map_err(|error| StorageError::Corrupt {
                    path: directory.clone(),
                    reason: error.to_string(),
                })?;
                unread.start += 1;
            }
        }
        if let Some(legacy) = legacy {
            legacy.add_contents(&mut recovered);
        }
        Ok((Self { log, durable_end, failure: None }, recovered))
    }

    pub(super) fn append_batch(&self, batch: &RecordBatch) -> Result<(), MemberError> {
        let records = Vec::from_iter(batch.records.iter().map(Record::encode_bytes));
        Ok(self.log.append(batch.live_indexes.end - records.len() as u64, &records)?)
    }
}
