//! The result files of a run.

mod account_events;
mod acks;
mod balances;
mod batch_rows;
mod batch_table;
mod carried;
mod collector;
mod error;
mod names;
mod outcomes;
mod waiting;
mod writer;

use std::{io, path::Path};

pub use self::error::CollectError;
pub use acks::AckWriter;
pub(crate) use batch_table::BatchTable;
pub use collector::ResultCollector;
use kairn_protocol::{BatchView, ReplicaId};
pub(crate) use names::Names;
pub use outcomes::TradeTotals;
use serde::Serialize;
pub use writer::OutputError;
pub(crate) use writer::TableWriter;

const REPORT_FILE: &str = "report.json";

/// Refuses a directory that holds a scenario, whose `balances.csv` a run would overwrite. Removes
/// an earlier run's report, so that a run that fails does not appear complete.
pub fn prepare_output_directory(output_directory: &Path) -> Result<(), OutputError> {
    if output_directory.join("scenario.toml").exists() {
        let source = io::Error::other("it holds a scenario; choose another output directory");
        return Err(OutputError { path: output_directory.into(), source });
    }
    let path = output_directory.join(REPORT_FILE);
    if path.exists() {
        std::fs::remove_file(&path).map_err(|source| OutputError { path, source })?;
    }
    Ok(())
}

/// Removes the result files that an earlier run wrote, and that a run of only `batches.csv` would not replace.
pub(crate) fn remove_detail_files(output_directory: &Path) -> Result<(), OutputError> {
    for name in
        ["acks", "outcomes", "positions", "transfers", "account_events", "balances", "exclusions"]
    {
        let path = output_directory.join(format!("{name}.csv"));
        if path.exists() {
            std::fs::remove_file(&path).map_err(|source| OutputError { path, source })?;
        }
    }
    Ok(())
}

/// Writes `replica_digests.csv`: what each replica returned for each batch.
pub fn write_replica_digests(
    output_directory: &Path,
    rows: &[(ReplicaId, BatchView)],
) -> Result<(), OutputError> {
    let header = "replica,batch_id,positions_digest,settlement_digest";
    let mut table = TableWriter::create(output_directory, "replica_digests.csv", header)?;
    for (replica, view) in rows {
        let settlement_digest = view.settlement_digest.map(|digest| digest.to_string());
        table.push_integer(replica.0).push_integer(view.batch_id.0);
        table.push_name(&view.positions_digest.to_string());
        table.push_name(&settlement_digest.unwrap_or_default()).end_row()?;
    }
    table.finish()
}

/// Writes `report.json`.
pub fn write_report(output_directory: &Path, report: &impl Serialize) -> Result<(), OutputError> {
    let path = output_directory.join(REPORT_FILE);
    let write_file = || {
        std::fs::create_dir_all(output_directory)?;
        std::fs::write(&path, serde_json::to_string_pretty(report)? + "\n")
    };
    write_file().map_err(|source| OutputError { path, source })
}
