//! The creation of a network in which every party has generated its own key.

use std::path::PathBuf;

use anyhow::{Context, ensure};
use kairn_api::NetworkConfig;
use kairn_platform::Environment;
use kairn_protocol::{
    Genesis, Parameters, PublicKey, ReplicaId, ReplicaInfo, ReplicaKey, parse_currency,
};
use serde_json::json;

use crate::output::Output;

#[derive(Debug, clap::Args)]
pub struct CreateNetworkArgs {
    /// The file to create
    file: PathBuf,
    /// The ISO 4217 code of the cash asset
    #[arg(long, default_value = "EUR")]
    currency: String,
    /// The operator's key, as `kairn keygen` printed it
    #[arg(long, value_name = "PUBLIC_KEY")]
    operator_key: PublicKey,
    /// The key of the issuer of cash
    #[arg(long, value_name = "PUBLIC_KEY")]
    central_bank_key: PublicKey,
    /// Once per replica. They get the ids 1, 2, ... in this order
    #[arg(long = "replica", required = true, value_name = "PUBLIC_KEY@HOST:PORT")]
    #[arg(value_parser = parse_replica)]
    replicas: Vec<(PublicKey, String)>,
}

fn parse_replica(text: &str) -> Result<(PublicKey, String), String> {
    let (key, address) = text.split_once('@').ok_or("expected PUBLIC_KEY@HOST:PORT")?;
    Ok((key.parse().map_err(|error| format!("invalid public key: {error}"))?, address.to_owned()))
}

pub fn create_network(args: CreateNetworkArgs, output: Output) -> anyhow::Result<()> {
    let CreateNetworkArgs { file, currency, operator_key, central_bank_key, replicas } = args;
    parse_currency(&currency).context("--currency")?;
    ensure!(!file.exists(), "{} exists, and is never overwritten", file.display());
    let replicas: Vec<_> = ((1..).map(ReplicaId).zip(replicas))
        .map(|(id, (key, address))| ReplicaInfo { id, key, address })
        .collect();
    let genesis = Genesis {
        currency,
        rules_version: kairn_protocol::RULES_VERSION,
        time_ms: Environment::from_system().get_time_ms(),
        operator_key,
        central_bank_key,
        replicas: replicas.iter().map(|it| ReplicaKey { id: it.id, key: it.key }).collect(),
        parameters: Parameters::default(),
    };
    let network = NetworkConfig { genesis, replicas };
    network.save(&file)?;
    let network_id = network.compute_network_id();
    output.print(&json!({ "network_id": network_id, "network_file": file }), || {
        format!("{} describes network {network_id}", file.display())
    })
}
