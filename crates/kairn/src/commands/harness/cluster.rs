//! `kairn cluster up`.

use kairn_testkit::{NetworkLayout, Progress, RunningMember, RunningNetwork, run_test_network};

use super::{create_progress_sink, init::InitArgs};
use crate::{
    block_on,
    output::{Output, format_optional, format_table},
    session::NetworkArgs,
};

const LISTED_ISIN_COUNT: usize = 3;

#[derive(Debug, clap::Args)]
pub struct ClusterArgs {
    #[command(subcommand)]
    action: Action,
    #[command(flatten)]
    network: NetworkArgs,
}

#[derive(Debug, clap::Subcommand)]
enum Action {
    /// Run every replica and member node until Ctrl-C. The first start provisions the network, and
    /// creates it if its directory does not exist
    Up {
        /// The number of gateways of a network that this command creates [default: 0]
        #[arg(long, value_name = "N")]
        gateways: Option<usize>,
    },
}

pub fn run(
    ClusterArgs { action: Action::Up { gateways }, network }: ClusterArgs,
    output: Output,
) -> anyhow::Result<()> {
    let progress = create_progress_sink();
    let layout = NetworkLayout::new(network.get_directory());
    if !network.network.exists() {
        progress(&Progress::Step(format!(
            "creating a test network in {}",
            layout.get_root().display()
        )));
        InitArgs::with_defaults(layout.get_root().to_owned(), gateways.unwrap_or(0))?
            .create_network()?;
    } else if let Some(expected) = gateways {
        let count = layout.get_root().join("gateways").read_dir().map_or(0, Iterator::count);
        anyhow::ensure!(
            count == expected,
            "--gateways is {expected}, but the network was created with {count}"
        );
    }
    network.load_network()?;
    let report_ready =
        |running: &RunningNetwork| output.print(running, || describe_network(running));
    block_on(run_test_network(&std::env::current_exe()?, &layout, &progress, report_ready))
}

fn describe_network(network: &RunningNetwork) -> String {
    let replicas = network
        .replicas
        .iter()
        .map(|replica| [format!("replica {}", replica.id), replica.address.clone()]);
    let gateways =
        network.gateways.iter().map(|it| [format!("gateway {}", it.id), it.address.clone()]);
    let members = network.members.iter().map(|RunningMember { bic, address }| {
        [
            format!("member {bic}"),
            format_optional(address.map(|address| format!("http://{address}"))),
        ]
    });
    let isins = &network.isins;
    let console = format!(
        "Each replica has a console:\n  {}\nA member's address shows its own view, given the token in \
         members/BIC/api-token.\n",
        network.console_urls.join("\n  ")
    );
    format!(
        "{}\nThe {} instruments start with {}.\n{console}The network is ready. Try `kairn status` in another \
         terminal. Ctrl-C stops every node.",
        format_table(["node", "address"], replicas.chain(gateways).chain(members)),
        isins.len(),
        isins[..isins.len().min(LISTED_ISIN_COUNT)].join(", "),
    )
}
