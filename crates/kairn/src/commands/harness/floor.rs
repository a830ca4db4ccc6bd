//! `kairn load floor`.

use std::{path::PathBuf, time::Duration};

use anyhow::Context;
use kairn_testkit::{
    Progress,
    floor::{FloorOptions, FloorReport, merge_floor_samples, run_floor},
};

use super::create_progress_sink;
use crate::output::Output;

#[derive(Debug, clap::Args)]
pub struct FloorArgs {
    /// The directories of this machine's replicas, gateways and members, or of a whole network
    #[arg(default_value = "network", value_name = "DIRECTORY")]
    directories: Vec<PathBuf>,
    /// The directory for this machine's samples. It is required on a machine with only some members
    #[arg(long, value_name = "DIR")]
    output: Option<PathBuf>,
    /// Run no node, but report on the samples in this directory, at any depth
    #[arg(long, value_name = "DIR", conflicts_with_all = ["directories", "output"])]
    merge: Option<PathBuf>,
    /// Added to each real node's port, so that both can run at once. The same on every machine
    #[arg(long, default_value_t = 1000, value_name = "N")]
    port_offset: u16,
    /// How long to wait for the other nodes before the load, and for the answers after it
    #[arg(long, default_value_t = 600, value_name = "SECONDS")]
    #[arg(value_parser = clap::value_parser!(u64).range(1..=86_400))]
    wait_seconds: u64,
}

pub fn run(args: FloorArgs, plan_file: Option<PathBuf>, output: Output) -> anyhow::Result<()> {
    if let Some(directory) = &args.merge {
        return print_report(&merge_floor_samples(directory)?);
    }
    if let Some(directory) = &args.output {
        std::fs::create_dir_all(directory)
            .with_context(|| format!("cannot create {}", directory.display()))?;
    }
    let options = FloorOptions {
        directories: args.directories,
        plan_file,
        port_offset: args.port_offset,
        timeout: Duration::from_secs(args.wait_seconds),
        needs_all_members: args.output.is_none(),
    };
    let samples = run_floor(&options, &create_progress_sink())?;
    let file = args.output.map(|directory| samples.save(&directory)).transpose()?;
    if samples.is_complete() {
        return print_report(&samples.build_report()?);
    }
    output.print(&serde_json::json!({ "samples": file }), || match &file {
        Some(file) => format!("wrote {}", file.display()),
        None => "the run has ended".to_owned(),
    })
}

fn print_report(report: &FloorReport) -> anyhow::Result<()> {
    create_progress_sink()(&Progress::Step(report.to_string()));
    Output { is_json: true }.print(report, String::new)
}
