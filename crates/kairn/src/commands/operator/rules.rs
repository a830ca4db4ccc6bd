//! The parameters, the schedule and the version of the settlement rules.

use anyhow::ensure;
use kairn_client::Client;
use kairn_platform::Environment;
use kairn_protocol::{BatchId, Command, Parameters};
use serde_json::json;

use crate::output::{Output, format_fields, format_time};

#[derive(Debug, clap::Args)]
pub struct ParametersArgs {
    /// The time between the closes of two batches
    #[arg(long, value_name = "MS")]
    batch_interval_ms: Option<u64>,
    /// The longest wait for members' authorisations
    #[arg(long, value_name = "MS")]
    funding_timeout_ms: Option<u64>,
    /// Whether the trades of excluded members are added back where they fit
    #[arg(long, value_name = "BOOL")]
    readmission: Option<bool>,
    /// The most new trades in a batch
    #[arg(long, value_name = "N")]
    max_batch_trades: Option<u32>,
    /// The most rolled trades that rejoin one batch
    #[arg(long, value_name = "N")]
    max_retry_trades: Option<u32>,
    /// The most unsettled trades of one submitter
    #[arg(long, value_name = "N")]
    max_pending_trades: Option<u64>,
    /// The age of the oldest trade date that is accepted
    #[arg(long, value_name = "DAYS")]
    retention_days: Option<u16>,
    /// The most by which one batch advances the ledger's clock
    #[arg(long, value_name = "MS")]
    max_clock_step_ms: Option<u64>,
}

#[derive(Debug, clap::Args)]
pub struct ScheduleArgs {
    /// The next close, such as 2027-03-01T07:00:00Z [default: one batch interval from now]
    #[arg(long, value_name = "TIME")]
    first_close: Option<jiff::Timestamp>,
}

#[derive(Debug, clap::Args)]
pub struct ActivateRulesArgs {
    /// The version of the rules
    #[arg(id = "rules_version", value_name = "VERSION")]
    version: u32,
    /// The first batch under these rules [default: the one after the collecting batch]
    #[arg(long, value_name = "BATCH_ID")]
    first_batch: Option<u64>,
}

async fn get_parameters(client: &Client) -> anyhow::Result<Parameters> {
    Ok(client.get_directory(u32::MAX, u32::MAX).await?.parameters)
}

pub async fn update_parameters(
    client: &Client,
    args: ParametersArgs,
    output: Output,
) -> anyhow::Result<()> {
    let current = get_parameters(client).await?;
    let parameters = Parameters {
        batch_interval_ms: args.batch_interval_ms.unwrap_or(current.batch_interval_ms),
        funding_timeout_ms: args.funding_timeout_ms.unwrap_or(current.funding_timeout_ms),
        is_readmission_enabled: args.readmission.unwrap_or(current.is_readmission_enabled),
        max_batch_trades: args.max_batch_trades.unwrap_or(current.max_batch_trades),
        max_retry_trades: args.max_retry_trades.unwrap_or(current.max_retry_trades),
        max_pending_trades: args.max_pending_trades.unwrap_or(current.max_pending_trades),
        retention_days: args.retention_days.unwrap_or(current.retention_days),
        max_clock_step_ms: args.max_clock_step_ms.unwrap_or(current.max_clock_step_ms),
    };
    if parameters != current {
        client.execute(&Command::SetParameters(parameters.clone())).await?;
    }
    let fields = serde_json::to_value(&parameters)?;
    output.print(&parameters, || {
        let fields = fields.as_object().into_iter().flatten();
        format_fields(fields.map(|(name, value)| (name.as_str(), value.to_string())))
    })
}

pub async fn set_schedule(
    client: &Client,
    args: ScheduleArgs,
    output: Output,
) -> anyhow::Result<()> {
    let interval_ms = get_parameters(client).await?.batch_interval_ms;
    let now_ms = Environment::from_system().get_time_ms();
    let first_close_ms = match args.first_close {
        Some(time) => {
            ensure!(time.as_millisecond() >= now_ms as i64, "--first-close {time} is in the past");
            time.as_millisecond() as u64
        }
        None => now_ms + interval_ms,
    };
    client.execute(&Command::SetSchedule { first_close_ms }).await?;
    let result = json!({ "first_close_ms": first_close_ms, "batch_interval_ms": interval_ms });
    output.print(&result, || {
        format!("batches close at {} and every {interval_ms} ms after", format_time(first_close_ms))
    })
}

pub async fn activate_rules(
    client: &Client,
    ActivateRulesArgs { version, first_batch }: ActivateRulesArgs,
    output: Output,
) -> anyhow::Result<()> {
    let first_batch = match first_batch {
        Some(batch_id) => BatchId(batch_id),
        None => client.get_status().await?.pipeline.collecting_batch().next(),
    };
    client.execute(&Command::ActivateRules { version, first_batch }).await?;
    output.print(&json!({ "version": version, "first_batch": first_batch }), || {
        format!("rules version {version} applies from batch {first_batch}")
    })
}
