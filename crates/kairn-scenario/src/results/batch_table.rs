//! `batches.csv`.

use std::path::Path;

use kairn_protocol::{BatchCounts, BatchId, BatchTimings};

use super::{OutputError, TableWriter};

const HEADER: &str = "batch_id,trade_count,edge_count,leg_count,settled_count,\
    rolled_count,transfer_count,excluded_count,exclusion_rounds,exclusion_edge_visits,\
    exclusion_leg_visits,readmission_trade_visits,exclusion_us,readmission_us,finality_ms,\
    retried_count,transfer_lower_bound,backlog_count,value,settled_value,close_us";

pub(crate) struct BatchTable(TableWriter);

impl BatchTable {
    pub(crate) fn create(output_directory: &Path) -> Result<Self, OutputError> {
        TableWriter::create(output_directory, "batches.csv", HEADER).map(Self)
    }

    pub(crate) fn write_batch(
        &mut self,
        batch_id: BatchId,
        counts: &BatchCounts,
        timings: &BatchTimings,
    ) -> Result<(), OutputError> {
        for field in [
            batch_id.0,
            counts.trade_count,
            counts.edge_count,
            counts.leg_count,
            counts.settled_count,
            counts.rolled_count,
            counts.transfer_count,
            counts.excluded_count,
            counts.exclusion_rounds,
            counts.exclusion_edge_visits,
            counts.exclusion_leg_visits,
            counts.readmission_trade_visits,
            timings.exclusion_us,
            timings.readmission_us,
            timings.finality_ms,
            counts.retried_count,
            counts.transfer_lower_bound,
            counts.backlog_count,
        ] {
            self.0.push_integer(field);
        }
        self.0.push_integer(counts.value).push_integer(counts.settled_value);
        self.0.push_integer(timings.close_funding_us).end_row()
    }

    /// Makes the rows so far visible to a reader of the file.
    pub(crate) fn flush(&mut self) -> Result<(), OutputError> {
        self.0.flush_buffer()
    }
}
