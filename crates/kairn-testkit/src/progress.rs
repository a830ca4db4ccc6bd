//! What a run tells its user while it goes on.

use std::{fmt, sync::Arc};

use kairn_protocol::{BatchId, BatchReport};

use crate::FaultRecord;

pub type ProgressSink = Arc<dyn Fn(&Progress) + Send + Sync>;

#[derive(Clone, Debug)]
pub enum Progress {
    /// A step of the set-up or of the final check starts.
    Step(String),
    /// Sent at intervals while trades are played. `max_ack_ms` covers the last interval.
    Load {
        time_ms: u64,
        answered_count: u64,
        trade_count: Option<u64>,
        max_ack_ms: u64,
    },
    Frozen {
        time_ms: u64,
        batch_id: BatchId,
    },
    FundingClosed {
        time_ms: u64,
        batch_id: BatchId,
    },
    /// `finality_ms` runs from the batch's scheduled close until the auditor saw it settle.
    Settled {
        time_ms: u64,
        finality_ms: u64,
        report: Box<BatchReport>,
    },
    FaultRepaired(Box<FaultRecord>),
}

impl fmt::Display for Progress {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (time_ms, text) = match self {
            Self::Step(text) => return formatter.write_str(text),
            Self::Load { time_ms, answered_count, trade_count, max_ack_ms } => {
                let total = trade_count.map(|count| format!(" of {count}")).unwrap_or_default();
                (
                    time_ms,
                    format!(
                        "{answered_count}{total} trades answered, lately within {max_ack_ms} ms"
                    ),
                )
            }
            Self::Frozen { time_ms, batch_id } => (
                time_ms,
                format!(
                    "batch {batch_id} frozen and funding; batch {} collecting",
                    batch_id.next()
                ),
            ),
            Self::FundingClosed { time_ms, batch_id } => {
                (time_ms, format!("batch {batch_id} funded and settling"))
            }
            Self::Settled { time_ms, finality_ms, report } => {
                (time_ms, describe_settlement(report, *finality_ms))
            }
            Self::FaultRepaired(fault) => (&fault.repaired_ms, format!("repaired {fault}")),
        };
        write!(formatter, "{:6.1} s  {text}", *time_ms as f64 / 1000.0)
    }
}

fn describe_settlement(report: &BatchReport, finality_ms: u64) -> String {
    let counts = &report.counts;
    let mut text = format!(
        "batch {} final after {finality_ms} ms: {} of {} trades settled in {} transfers",
        report.certificate.result.batch_id,
        counts.settled_count,
        counts.trade_count,
        counts.transfer_count,
    );
    if counts.excluded_count > 0 || counts.backlog_count > 0 {
        text += &format!(
            "; {} members excluded in {} rounds; backlog {}",
            counts.excluded_count, counts.exclusion_rounds, counts.backlog_count
        );
    }
    text
}
