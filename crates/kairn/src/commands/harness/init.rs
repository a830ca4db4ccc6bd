//! `kairn init`.

use std::path::PathBuf;

use clap::{Args, FromArgMatches};
use kairn_testkit::{NetworkLayout, Topology, WorkloadPlan, WorkloadSpec, create_network};

use super::WorkloadArgs;
use crate::output::Output;

#[derive(Debug, clap::Args)]
pub struct InitArgs {
    /// The new network's directory, which must be empty or absent
    #[arg(default_value = "network")]
    directory: PathBuf,
    /// The number of replicas, on this machine
    #[arg(long, default_value_t = 5, value_name = "N")]
    replicas: usize,
    /// The number of gateways. With --hosts, they take the last lines of the file
    #[arg(long, default_value_t = 0, value_name = "N")]
    gateways: usize,
    /// Put one replica on each `host` or `host:port` in this file, instead of this machine
    #[arg(long, value_name = "FILE", conflicts_with_all = ["replicas", "first_port"])]
    hosts: Option<PathBuf>,
    /// The replicas, the members' APIs, the consoles and the gateways take the free ports from this one on
    #[arg(long, default_value_t = 7400, value_name = "PORT")]
    #[arg(value_parser = clap::value_parser!(u16).range(1..32768))]
    first_port: u16,
    /// The number of members
    #[arg(long, default_value_t = 4, value_name = "N")]
    members: usize,
    /// The number of instruments
    #[arg(long, default_value_t = 10, value_name = "N")]
    instruments: usize,
    /// Exclude whole members, and add none of their trades back
    #[arg(long)]
    no_readmission: bool,
    /// Keep three batches in flight, through a faults.toml that each replica polls in its directory
    #[arg(long)]
    delay_settle: bool,
    #[command(flatten)]
    workload: WorkloadArgs,
    /// The trades per second that `kairn load` plays [default: 40000]
    #[arg(long, value_name = "N")]
    rate: Option<u64>,
    /// The seed of the workload
    #[arg(long, default_value_t = 0, value_name = "N")]
    #[arg(value_parser = clap::value_parser!(u64).range(..=i64::MAX as u64))]
    seed: u64,
}

impl InitArgs {
    /// Returns the arguments of `kairn init` with only `directory` and `gateways`.
    pub fn with_defaults(directory: PathBuf, gateways: usize) -> anyhow::Result<Self> {
        let matches =
            Self::augment_args(clap::Command::new("init")).try_get_matches_from(["init"])?;
        Ok(Self { directory, gateways, ..Self::from_arg_matches(&matches)? })
    }

    pub fn create_network(&self) -> anyhow::Result<kairn_api::NetworkConfig> {
        let topology = match &self.hosts {
            Some(file) => Topology::on_hosts(file, self.gateways)?,
            None => {
                Topology::on_loopback(self.replicas, self.gateways, self.members, self.first_port)?
            }
        };
        let topology =
            if self.delay_settle { topology.with_delayed_settlement() } else { topology };
        let spec = self.workload.build_spec();
        let workload = WorkloadSpec {
            rate: self.rate.unwrap_or(spec.rate),
            seed: self.seed,
            member_count: self.members,
            instrument_count: self.instruments,
            ..spec
        };
        let plan = WorkloadPlan { is_readmission_enabled: !self.no_readmission, workload };
        let layout = NetworkLayout::new(&self.directory);
        let network = create_network(&layout, &topology, &plan)?;
        kairn_testkit::floor::write_floor_configs(&layout, &network)?;
        Ok(network)
    }
}

pub fn run(args: InitArgs, output: Output) -> anyhow::Result<()> {
    let network = args.create_network()?;
    let (directory, network_id) = (args.directory.display(), network.compute_network_id());
    let description = serde_json::json!({
        "directory": args.directory,
        "network_id": network_id,
        "replicas": network.replicas,
        "member_count": args.members,
    });
    output.print(&description, || {
        let next_step = match args.hosts {
            Some(_) => "Copy each directory under replicas/, gateways/ and members/ to its machine; see `kairn load --help`".to_owned(),
            None => format!("Start it with `kairn cluster up --network {directory}`"),
        };
        format!(
            "Created network {network_id:.16} in {directory}, with {} replicas and {} members.\n\
             It holds every private key, so use it for tests only.\n{next_step}.",
            network.replicas.len(),
            args.members,
        )
    })
}
