//! `kairn demo`: a dealer's default on a real cluster, told phase by phase.

use std::sync::Arc;

use kairn_testkit::{
    LocalRunOptions, Progress, RunPlan, WorkloadKind, WorkloadPlan, WorkloadSpec, run_locally,
};

use super::ensure_checks_passed;
use crate::output::{Output, print_diagnostic};

const BATCH_COUNT: u64 = 8;
/// The dealer funds batch 1, none of the next three, and then all.
const OUTAGE_BATCHES: u64 = 3;

const INTRODUCTION: &str = "\
Five replica processes and 40 member nodes run on this machine, over mutual TLS. The members submit
2,000 trades a second. Each batch is frozen, funded by the members' signed authorisations, and
settled all or nothing under a majority certificate. One dealer is a party to 30% of the trades.
";

#[derive(Debug, clap::Args)]
pub struct DemoArgs {
    /// Run this many times faster
    #[arg(long, default_value_t = 1.0, value_name = "X")]
    speed: f64,
    /// The number of gateway processes
    #[arg(long, default_value_t = 2, value_name = "N")]
    gateways: usize,
}

pub fn run(args: DemoArgs, output: Output) -> anyhow::Result<()> {
    let workload = WorkloadSpec {
        rate: 2000,
        batch_count: BATCH_COUNT,
        member_count: 40,
        instrument_count: 2000,
        batch_interval_ms: 6000,
        outage_batches: Some(OUTAGE_BATCHES),
        ..WorkloadSpec::new(WorkloadKind::DealerDefault)
    };
    let plan = RunPlan::from_workload(&WorkloadPlan { is_readmission_enabled: true, workload })?;
    let print_line = move |text: &str| {
        if output.is_json {
            print_diagnostic(text)
        } else {
            drop(output.print(&(), || text.to_owned()))
        }
    };
    let progress = Arc::new(move |progress: &Progress| {
        if !matches!(progress, Progress::Load { .. }) {
            print_line(&progress.to_string());
        }
        explain_progress(progress).inspect(|text| print_line(&format!("          >> {text}")));
    });
    let options = LocalRunOptions {
        has_console: true,
        gateway_count: args.gateways,
        ..LocalRunOptions::new(std::env::current_exe()?, progress)
    };
    let plan = plan.with_speed(args.speed)?;
    print_line(INTRODUCTION);
    let report = run_locally(plan, &options)?;
    output.print(&report, || format!("\n{report}"))?;
    ensure_checks_passed(&report)
}

/// Says what the workload does next, or why a batch ended as it did.
fn explain_progress(progress: &Progress) -> Option<String> {
    let Progress::Settled { report, .. } = progress else { return None };
    let counts = &report.counts;
    let percent = 100.0 * counts.settled_count as f64 / counts.trade_count.max(1) as f64;
    match report.certificate.result.batch_id.0 {
        1 => Some("The dealer now stops answering funding calls.".to_owned()),
        2 => Some(format!(
            "Funding timed out. Excluding the dealer left {} others short; readmission still \
             settled {percent:.0}% of the trades, and the rest roll.",
            counts.excluded_count.saturating_sub(1)
        )),
        3 => Some("The network no longer waits for the dealer.".to_owned()),
        batch if batch == 1 + OUTAGE_BATCHES => Some("The dealer funds again.".to_owned()),
        _ if counts.retried_count > 0 && counts.backlog_count == 0 => {
            Some("Every rolled trade has now settled.".to_owned())
        }
        _ => None,
    }
}
