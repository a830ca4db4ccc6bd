//! Sends the deposits of `market` and `gridlock` on schedule.

use anyhow::{Context, Result};
use futures::{StreamExt, TryStreamExt, stream};
use kairn_client::Client;
use kairn_scenario::build_deposit_commands;

use super::ScheduledDeposits;
use crate::{
    RunPlan,
    clock::{Poller, RunClock},
    run::{Authorities, fetch_current_status},
};

/// More than a batch's commands, so that a slow answer delays no other. Far below the sequence window.
const MAX_OPEN_DEPOSITS: usize = 100;

/// Returns once every deposit of the plan's workload has applied.
pub async fn play_deposits(
    plan: &RunPlan,
    issuers: &Authorities,
    auditor: &Client,
    clock: RunClock,
) -> Result<()> {
    let Some(workload) = plan.get_workload().filter(|it| it.has_deposits()) else { return Ok(()) };
    let commands =
        workload.generate_deposits().flat_map(|ScheduledDeposits { time_us, deposits }| {
            let commands = build_deposit_commands(&deposits).into_iter();
            commands.map(move |(_, command)| (plan.scale_time_us(time_us), command))
        });
    let (mut commands, end_us) = (commands.peekable(), plan.get_measured_period_us().end);
    let send_deposit = async |(time_us, command)| {
        clock.sleep_until(time_us).await;
        issuers.execute_command(command).await.context("cannot send a deposit of the workload")
    };
    let send_deposits = async |commands: &mut dyn Iterator<Item = _>| {
        stream::iter(commands)
            .map(&send_deposit)
            .buffered(MAX_OPEN_DEPOSITS)
            .try_collect::<()>()
            .await
    };
    send_deposits(&mut std::iter::from_fn(|| commands.next_if(|it| it.0 < end_us))).await?;
    clock.sleep_until(end_us).await;
    wait_for_load_batches(plan, auditor, clock.get_start_time_ms()).await?;
    send_deposits(&mut commands).await
}

/// Waits until the batches of the load have settled. A slow network would otherwise settle them with the
/// ample cash of the drain, and report a higher share than a fast one.
async fn wait_for_load_batches(plan: &RunPlan, auditor: &Client, start_time_ms: u64) -> Result<()> {
    let end_ms =
        start_time_ms + plan.compute_load_duration_ms() + plan.parameters.batch_interval_ms / 2;
    let poller = Poller::new("the batches of the load have settled", plan.compute_stall_timeout());
    let mut last_batch = None;
    loop {
        let pipeline = fetch_current_status(auditor).await?.pipeline;
        last_batch =
            last_batch.or((pipeline.next_close_ms > Some(end_ms)).then_some(pipeline.last_frozen));
        if last_batch.is_some_and(|batch| pipeline.last_settled >= batch) {
            return Ok(());
        }
        poller.wait_for_retry().await?;
    }
}
