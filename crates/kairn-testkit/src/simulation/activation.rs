//! Activates the newest rules under load, as an operator does after an upgrade.

use anyhow::Result;
use kairn_protocol::{Command, Outcome, RULES_VERSION, Rejection};

use crate::{Cluster, clock::sleep_ms, run::fetch_current_status};

const RETRY_INTERVAL_MS: u64 = 100;
/// On slow links, the command can take a whole batch interval. After this many attempts whose batch
/// froze first, it names the batch after the collecting one, as `activate-rules` does.
const MAX_LATE_ATTEMPTS: u64 = 10;

/// From `time_ms` on, repeats the command until every node has reported the rules.
pub(super) async fn activate_rules(cluster: &Cluster<'_>, time_ms: Option<u64>) -> Result<()> {
    let (Some(time_ms), version) = (time_ms, RULES_VERSION) else { return Ok(()) };
    report_probe_rules(cluster, version).await;
    cluster.group.get_clock().sleep_until(1000 * time_ms).await;
    let mut late_count = 0;
    loop {
        let pipeline = fetch_current_status(&cluster.monitor.client).await?.pipeline;
        let first_batch = match pipeline.collecting_batch() {
            batch_id if late_count < MAX_LATE_ATTEMPTS => batch_id,
            batch_id => batch_id.next(),
        };
        let command = Command::ActivateRules { version, first_batch };
        let outcome = cluster.authorities.submit_command(command, None).await?;
        late_count += u64::from(matches!(&outcome,
            Outcome::Rejected(Rejection::Invalid(cause)) if cause.starts_with("first_batch is")));
        if let Outcome::Applied(_) = outcome {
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
