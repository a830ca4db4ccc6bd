//! Takes a backup under load, and later restores every replica from it, as the runbook says.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use kairn_protocol::Command;
use kairn_replica::backup;

use super::{Fault, disk::erase_disk};
use crate::{
    Exchange,
    clock::{Poller, sleep_ms},
    driver::*,
    files::copy_files,
    run::fetch_current_status,
};

const BACKUP_TIMEOUT: Duration = Duration::from_secs(60);
/// Longer than any answer of a stopped replica stays under way.
const QUIET_TIME_MS: u64 = 500;

/// Strikes at most once in a run, and while no other fault does.
pub async fn restore_backup(fault: &Fault<'_>) -> Result<String> {
    if fault.restored.is_cancelled() {
        return Ok(String::new());
    }
    let (auditor, replicas) = (&fault.monitor.endpoint, fault.monitor.list_replicas());
    let (genesis, directory) =
        (&auditor.network.genesis, auditor.data_directory.with_file_name("backup"));
    let (poller, start_us) =
        (Poller::new("a backup succeeds", BACKUP_TIMEOUT), fault.recorder.get_time_us());
    loop {
        let channel = fault.monitor.create_channel(*fault.random.choose_item(&replicas))?;
        match backup::create_backup(&auditor.environment, genesis, channel, &directory, |_, _| {})
            .await
        {
            Ok(_) => break,
            Err(error) => poller.wait_for_retry().await.context(error)?,
        }
    }
    let age = fault.wait_for_outage().await;
    fault.record_start(&replicas);
    fault.group.members.iter().for_each(|member| fault.stop_member(member, Stop::Kill));
    let restore_replicas = async {
        sleep_ms(QUIET_TIME_MS).await;
        for &replica in &replicas {
            erase_disk(fault, replica)?;
            let target = fault.driver.create_endpoint(Host::Replica(replica))?;
            let (config, copy) = (
                fault.driver.load_replica_config(replica)?,
                target.data_directory.with_file_name("backup"),
            );
            copy_files(auditor, directory.clone(), &target, copy.clone()).await?;
            backup::restore_backup(&target.environment, genesis, &copy, &config, true, |_, _| {})
                .await?;
        }
        fault.recorder.record_exchange(start_us, Exchange::Restored);
        fault.restored.cancel();
        sleep_ms(1).await;
        anyhow::Ok(())
    };
    fault.restart_replicas(&replicas, Stop::PowerLoss, restore_replicas).await??;
    for member in &fault.group.members {
        member.forget_history();
        fault.advance_machine(member);
        fault.start_member(member)?;
    }
    fault.monitor.wait_until_healthy().await?;
    for signer in fault.group.members.iter().filter_map(|member| member.direct_signer.as_ref()) {
        signer.resume_streams().await?;
    }
    let get_phases = async || {
        fetch_current_status(&fault.monitor.client)
            .await
            .map(|it| (it.pipeline.last_frozen, it.pipeline.last_closed))
    };
    let phases = get_phases().await?;
    sleep_ms(3 * fault.get_batch_interval_ms() / 4).await;
    fault.authorities.execute_command(Command::AllowWithdrawals).await?;
    sleep_ms(3 * fault.get_batch_interval_ms() / 4).await;
    ensure!(get_phases().await? == phases, "the restored network did not start paused");
    // The probe member's node only reads, and the drain renews its standing caps.
    for member in fault.group.members.iter().filter(|it| it.direct_signer.is_none()) {
        member.set_funding_enabled(true).await?;
    }
    fault.authorities.execute_command(Command::SetPaused { is_paused: false }).await?;
    Ok(format!("every replica was restored from a backup that was {age:?} old"))
}
