//! Activates the newest rules under load, as an operator does after an upgrade.

use anyhow::Result;
use kairn_protocol::{Command, Outcome, RULES_VERSION};

use crate::{Cluster, clock::sleep_ms, run::fetch_current_status};

const RETRY_INTERVAL_MS: u64 = 100;

/// From `time_ms` on, repeats the command until every node has reported the rules.
pub(super) async fn activate_rules(cluster: &Cluster<'_>, time_ms: Option<u64>) -> Result<()> {
    let (Some(time_ms), version) = (time_ms, RULES_VERSION) else { return Ok(()) };
    report_probe_rules(cluster, version).await;
    cluster.group.get_clock().sleep_until(1000 * time_ms).await;
    loop {
        let first_batch =
            fetch_current_status(&cluster.monitor.client).await?.pipeline.collecting_batch();
        let command = Command::ActivateRules { version, first_batch };
        if let Outcome::Applied(_) = cluster.authorities.submit_command(command, None).await? {
            cluster.group.wait_for_batch(first_batch).await?;
            cluster.authorities.has_activated_rules.set(true);
            cluster.counts.borrow_mut().add_count("rules_activated", 1);
            return Ok(());
        }
        // A restore may have lost the report.
        if cluster.restored.is_cancelled() {
            report_probe_rules(cluster, version).await;
        }
        sleep_ms(RETRY_INTERVAL_MS).await;
    }
}

/// The probe member's node is a standby, which reports nothing.
async fn report_probe_rules(cluster: &Cluster<'_>, version: u32) {
    for client in cluster.group.members.iter().filter_map(|it| it.direct_client.as_ref()) {
        while client.execute(&Command::ReportRules { version }).await.is_err() {
            sleep_ms(RETRY_INTERVAL_MS).await;
        }
    }
}
