//! The parameters, the schedule, the pause, the clock and the version of the settlement rules.

use std::time::Duration;

use anyhow::{bail, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use kairn_client::{Client, ClientError};
use kairn_ledger::validate_parameters;
use kairn_platform::Environment;
use kairn_protocol::{
    Answer, BatchId, Capability, Command, MemberId, NetworkView, Parameters, Query, Rejection,
    Rules,
};
use serde_json::json;

use crate::{
    exit::DefiniteFailure,
    output::{Output, format_fields, format_time},
};

const MAX_CONCURRENT_QUERIES: usize = 32;
const ACTIVATION_TIMEOUT_MS: u64 = 30_000;
const POLL_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Debug, Default, PartialEq, clap::Args)]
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
    /// The most rolled trades of one submitter. A quarter of it limits the unsettled trades with one
    /// counterparty
    #[arg(long, value_name = "N")]
    max_pending_trades: Option<u64>,
    /// The age of the oldest trade date that is accepted
    #[arg(long, value_name = "DAYS")]
    retention_days: Option<u16>,
    /// The most by which one batch advances the ledger's clock. A larger jump needs confirm-time. It is at least twice the interval, and
    /// is raised to that if only the interval is given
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

pub(super) async fn get_parameters(client: &Client) -> anyhow::Result<Parameters> {
    Ok(client.get_directory(u32::MAX, u32::MAX).await?.parameters)
}

pub async fn update_parameters(
    client: &Client,
    args: ParametersArgs,
    output: Output,
) -> anyhow::Result<()> {
    let current = get_parameters(client).await?;
    let min_clock_step_ms = args.batch_interval_ms.unwrap_or(0).saturating_mul(2);
    let parameters = Parameters {
        batch_interval_ms: args.batch_interval_ms.unwrap_or(current.batch_interval_ms),
        funding_timeout_ms: args.funding_timeout_ms.unwrap_or(current.funding_timeout_ms),
        is_readmission_enabled: args.readmission.unwrap_or(current.is_readmission_enabled),
        max_batch_trades: args.max_batch_trades.unwrap_or(current.max_batch_trades),
        max_retry_trades: current.max_retry_trades,
        max_pending_trades: args.max_pending_trades.unwrap_or(current.max_pending_trades),
        retention_days: args.retention_days.unwrap_or(current.retention_days),
        max_clock_step_ms: args
            .max_clock_step_ms
            .unwrap_or(current.max_clock_step_ms.max(min_clock_step_ms)),
    };
    // Unchanged values are sent too, because that keeps a delayed change from applying.
    if args != ParametersArgs::default() {
        validate_parameters(&parameters, Rules::NEWEST).map_err(anyhow::Error::msg)?;
        // The command has every parameter, so it would undo any change since they were read.
        match client.execute_exclusively(&Command::SetParameters(parameters.clone())).await {
            Err(ClientError::Rejected(Rejection::SequenceReused { .. })) => {
                bail!("rejected: another command of the operator applied first; repeat this one")
            }
            result => result?,
        };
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

/// Fails unless the active rules have `capability`, which a restored network can lack. The ledger would
/// only say "malformed".
pub async fn require_capability(
    client: &Client,
    capability: Capability,
) -> anyhow::Result<NetworkView> {
    let network = client.get_network().await?;
    ensure!(
        Rules::new(network.rules_version).has(capability),
        DefiniteFailure(format!(
            "this command needs rules {}; see `kairn operator activate-rules`",
            capability.first_rules()
        ))
    );
    Ok(network)
}

pub async fn set_paused(client: &Client, is_paused: bool, output: Output) -> anyhow::Result<()> {
    // A restored network can pause under any rules.
    if client.get_network().await?.epochs.len() <= 1 {
        require_capability(client, Capability::Pause).await?;
    }
    client.execute(&Command::SetPaused { is_paused }).await?;
    let text = match is_paused {
        true => "settlement is paused; a batch whose funding has closed still settles",
        false => "settlement is resumed",
    };
    output.print(&json!({ "is_paused": is_paused }), || text.to_owned())
}

pub async fn allow_withdrawals(client: &Client, output: Output) -> anyhow::Result<()> {
    // Earlier rules do not block them.
    if Rules::new(client.get_network().await?.rules_version).has(Capability::PermissionReset) {
        client.execute(&Command::AllowWithdrawals).await?;
    }
    output.print(&json!({}), || "members can withdraw".to_owned())
}

pub async fn rewind_clock(client: &Client, output: Output) -> anyhow::Result<()> {
    let NetworkView { time_ms, .. } =
        require_capability(client, Capability::ReversibleClock).await?;
    client.execute(&Command::RewindClock).await?;
    output.print(&json!({ "ledger_time_ms": time_ms }), || {
        format!(
            "the ledger's clock is at {}; if that is ahead of the replicas' clocks, the next \
             batch moves it back",
            format_time(time_ms)
        )
    })
}

/// Returns the BICs of the members that are not suspended and have not reported `version`.
async fn list_outdated_members(client: &Client, version: u32) -> Result<Vec<String>, ClientError> {
    let directory = client.get_directory(0, u32::MAX).await?;
    let members = (0..).map(MemberId).zip(directory.bics);
    stream::iter(members.filter(|(member, _)| !directory.suspended_members.contains(member)))
        .map(async |(member, bic)| {
            Ok((client.get_node(member).await?.reported_rules < version).then_some(bic))
        })
        .buffered(MAX_CONCURRENT_QUERIES)
        .try_filter_map(async |bic| Ok(bic))
        .try_collect()
        .await
}

/// Returns the first batch and the version of the newest rules, active or not.
pub async fn find_last_activation(client: &Client) -> Result<Option<(BatchId, u32)>, ClientError> {
    match client.query(&Query::Activations).await? {
        Answer::Activations(activations) => Ok(activations.last().copied()),
        answer => {
            Err(ClientError::InvalidResponse(format!("expected activations, got {answer:?}")))
        }
    }
}

pub async fn activate_rules(
    client: &Client,
    ActivateRulesArgs { version, first_batch }: ActivateRulesArgs,
    output: Output,
) -> anyhow::Result<()> {
    // The ledger cannot check this: a logged activation must replay with the same outcome.
    validate_parameters(&get_parameters(client).await?, Rules::new(version)).map_err(|cause| {
        anyhow::anyhow!("under rules {version}, {cause}; change it with `operator parameters`")
    })?;
    let has_explicit_batch = first_batch.is_some();
    let first_batch = match first_batch {
        Some(batch_id) => BatchId(batch_id),
        None => client.get_status().await?.pipeline.collecting_batch().next(),
    };
    let result = client.execute(&Command::ActivateRules { version, first_batch }).await;
    if let Err(rejection @ ClientError::Rejected(_)) = &result
        && Rules::new(version).has(Capability::MemberRulesReports)
        // Members report later rules only after their activation.
        && !Rules::new(version).has(Capability::OrderedStreams)
        && let Ok(bics) = list_outdated_members(client, version).await
        && !bics.is_empty()
    {
        bail!(
            "{rejection}\nmembers that have not reported rules {version}: {}\nupgrade every \
             replica first; then upgrade and start these members' nodes, or suspend the members",
            bics.join(", ")
        );
    }
    result?;
    // The ledger keeps an earlier activation of the same version.
    let activation = find_last_activation(client).await?.filter(|(_, it)| *it == version);
    let (requested_batch, first_batch) = (first_batch, activation.map_or(first_batch, |it| it.0));
    if has_explicit_batch && first_batch < requested_batch {
        let active_version = client.get_network().await?.rules_version;
        ensure!(
            Rules::new(active_version).includes(Rules::new(version)),
            DefiniteFailure(format!(
                "rules version {version} already applies from batch {first_batch}; to postpone \
                 it, first run `activate-rules {active_version} --first-batch {first_batch}`"
            ))
        );
    }
    // A backup has the rules of the last frozen batch, and the operator takes one next.
    let is_active = (!has_explicit_batch || first_batch < requested_batch)
        && wait_for_freeze(client, first_batch).await.unwrap_or(false);
    let result = json!({ "version": version, "first_batch": first_batch, "is_active": is_active });
    output.print(&result, || {
        let text = format!("rules version {version} applies from batch {first_batch}");
        match is_active {
            true => text,
            false => text + "; take a backup once that batch has frozen",
        }
    })
}

/// Returns whether `batch_id` has frozen. It waits only if that is due within [`ACTIVATION_TIMEOUT_MS`].
async fn wait_for_freeze(client: &Client, batch_id: BatchId) -> anyhow::Result<bool> {
    let environment = Environment::from_system();
    let deadline_ms = environment.get_time_ms() + ACTIVATION_TIMEOUT_MS;
    let interval_ms = get_parameters(client).await?.batch_interval_ms;
    loop {
        let pipeline = client.get_status().await?.pipeline;
        let Some(earlier_count) = batch_id.0.checked_sub(pipeline.collecting_batch().0) else {
            return Ok(true);
        };
        let close_ms = pipeline.next_close_ms.unwrap_or(u64::MAX).max(environment.get_time_ms());
        let is_paused = client.get_network().await?.is_paused;
        if is_paused || close_ms.saturating_add(earlier_count * interval_ms) > deadline_ms {
            return Ok(false);
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}
