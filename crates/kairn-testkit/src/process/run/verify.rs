//! The auditor's part in the independent check of a run over many machines.

use std::{
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use crate::verification::{
    Isolation, RecordFile, SpreadRun, Verdict, check_spread_run, probe_replicas,
};
use anyhow::{Context, Result};
use kairn_scenario::WorkloadKind;

use crate::process::{
    RunPlan,
    files::{create_directory, find_files},
    network::NetworkLayout,
};

const RECORD_PREFIX: &str = "record-";
const RECORD_SUFFIX: &str = ".bin";

/// Creates the record file of the process `name` in `output_directory`.
pub fn create_record_file(output_directory: &Path, name: &str) -> Result<Arc<RecordFile>> {
    create_directory(output_directory)?;
    let path = output_directory.join(format!("{RECORD_PREFIX}{name}{RECORD_SUFFIX}"));
    Ok(Arc::new(RecordFile::create(&path)?))
}

/// Reads from every replica for `duration`, and writes the answers to a record file.
pub async fn probe_run(
    layout: &NetworkLayout,
    plan: &RunPlan,
    output_directory: &Path,
    duration: Duration,
) -> Result<()> {
    let (network, auditor) = (layout.load_network()?, layout.create_auditor_client()?);
    let file = create_record_file(output_directory, "probe")?;
    let member_count = plan.scenario.members.len() as u16;
    let probes = probe_replicas(&network, auditor.key(), member_count, file.clone());
    // The probes end only at the timeout.
    let _ = tokio::time::timeout(duration, probes).await;
    file.close()
}

/// Checks the record files below `record_directory` against the running replicas.
pub async fn verify_run(
    layout: &NetworkLayout,
    plan: &RunPlan,
    record_directory: &Path,
    isolations: Vec<Isolation>,
) -> Result<Verdict> {
    let record_files: Vec<PathBuf> = find_files(record_directory, RECORD_PREFIX, RECORD_SUFFIX)?;
    let kind = plan.get_workload().context("the plan is not a generated workload")?.get_spec().kind;
    let auditor = layout.create_auditor_client()?;
    // Fails clearly if the replicas have been stopped.
    auditor.with_timeout(Duration::from_secs(10)).get_identity().await?;
    let deposits = plan.scenario.build_opening_deposits();
    check_spread_run(SpreadRun {
        network: layout.load_network()?,
        auditor_key: auditor.key().clone(),
        member_count: plan.scenario.members.len() as u16,
        record_files,
        deposits: deposits.into_iter().map(|(_, command)| command).collect(),
        // Its members keep their cash scarce to the end.
        is_drained: kind != WorkloadKind::DeliveryFails,
        isolations,
    })
    .await
}
