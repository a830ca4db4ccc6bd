//! Sends the deposits of `market` and `gridlock` on schedule.

use anyhow::{Context, Result};
use futures::{StreamExt, TryStreamExt, stream};
use kairn_scenario::build_deposit_commands;

use super::ScheduledDeposits;
use crate::{RunPlan, clock::RunClock, run::Authorities};

/// Over a batch's deposits, so that a slow answer delays no other. Far below the sequence window.
const MAX_OPEN_DEPOSITS: usize = 100;

/// Returns once every deposit of the plan's workload has applied.
pub async fn play_deposits(plan: &RunPlan, issuers: &Authorities, clock: RunClock) -> Result<()> {
    let schedule = plan.get_workload().into_iter().flat_map(|it| it.generate_deposits());
    let commands = schedule.flat_map(|ScheduledDeposits { time_us, deposits }| {
        build_deposit_commands(&deposits).into_iter().map(move |(_, command)| (time_us, command))
    });
    let send_deposit = async |(time_us, command)| {
        clock.sleep_until(plan.scale_time_us(time_us)).await;
        issuers.execute_command(command).await.context("cannot send a deposit of the workload")
    };
    stream::iter(commands).map(send_deposit).buffered(MAX_OPEN_DEPOSITS).try_collect().await
}
