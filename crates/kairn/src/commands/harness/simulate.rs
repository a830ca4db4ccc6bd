//! `kairn simulate`.

use std::path::PathBuf;

use kairn_scenario::prepare_output_directory;
use kairn_testkit::{RunPlan, run_locally};

use super::{LocalRunArgs, print_report};

#[derive(Debug, clap::Args)]
pub struct SimulateArgs {
    /// The scenario's directory
    scenario: PathBuf,
    /// The directory for the result files
    #[arg(long, value_name = "DIR")]
    output: PathBuf,
    #[command(flatten)]
    run: LocalRunArgs,
}

pub fn run(args: SimulateArgs) -> anyhow::Result<()> {
    prepare_output_directory(&args.output)?;
    let plan = RunPlan::load_scenario(&args.scenario, !args.run.no_readmission)?;
    let options = args.run.build_options(Some(args.output))?;
    print_report(&run_locally(plan.with_speed(args.run.speed)?, &options)?)
}
