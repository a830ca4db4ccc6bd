//! Generates the keys and the configuration of a test network.

use std::{collections::BTreeSet, fs, net::SocketAddr, path::Path};

use anyhow::{Context, Result, anyhow, ensure};
use kairn_api::{NetworkConfig, generate_key_file, save_toml, validate_address};
use kairn_gateway::GatewayConfig;
use kairn_member::{ApiConfig, MemberConfig};
use kairn_protocol::{
    GatewayId, GatewayInfo, Genesis, MemberAdmission, ReplicaId, ReplicaInfo, ReplicaKey,
    limits::{MAX_GATEWAYS, MAX_REPLICAS},
};
use kairn_replica::{ConsoleConfig, FaultInjection, Faults, ReplicaConfig};
use kairn_scenario::ScenarioMember;
use rayon::prelude::*;

use super::layout::*;
use crate::{
    LocalRunOptions, RunPlan, WorkloadPlan, clock::get_unix_time, driver::*, ports, run::Admissions,
};

const DEFAULT_REPLICA_PORT: u16 = 7400;
const DEFAULT_GATEWAY_PORT: u16 = 7600;

/// Where the nodes of a new network listen.
#[derive(Clone, Debug, Default)]
pub struct Topology {
    /// `host:port`, for replica 1 and so on.
    replica_addresses: Vec<String>,
    gateway_addresses: Vec<String>,
    /// Whether each of those listens on every interface of a machine of its own.
    is_remote: bool,
    /// The address of each member's back-office API. Members beyond the list have none.
    member_addresses: Vec<SocketAddr>,
    /// The address of each replica's console. Replicas beyond the list have none.
    console_addresses: Vec<SocketAddr>,
    /// The first contents of each replica's fault control file, if the replicas poll one.
    faults: Option<Faults>,
}

impl Topology {
    /// Puts the replicas, the members' APIs, the consoles and the gateways on the free loopback ports
    /// from `first_port` on.
    pub fn on_loopback(
        replica_count: usize,
        gateway_count: usize,
        member_count: usize,
        first_port: u16,
    ) -> Result<Self> {
        check_counts(replica_count, gateway_count)?;
        let port_count = 2 * replica_count + member_count + gateway_count;
        let addresses = &mut ports::find_free_addresses(first_port, port_count)?.into_iter();
        Ok(Self {
            replica_addresses: addresses.take(replica_count).map(|it| it.to_string()).collect(),
            member_addresses: addresses.take(member_count).collect(),
            console_addresses: addresses.take(replica_count).collect(),
            gateway_addresses: addresses.map(|it| it.to_string()).collect(),
            ..Self::default()
        })
    }

    /// Puts a gateway on each of the last `gateway_count` hosts in `hosts_file`, and a replica on each
    /// of the others.
    pub fn on_hosts(hosts_file: &Path, gateway_count: usize) -> Result<Self> {
        let mut replica_addresses = read_addresses(hosts_file, gateway_count)?;
        let replica_count = replica_addresses.len().saturating_sub(gateway_count);
        check_counts(replica_count, gateway_count)?;
        let gateway_addresses = replica_addresses.split_off(replica_count);
        // Replicas on different ports may share a machine, where their consoles would collide.
        let ports = replica_addresses.iter().filter_map(|address| address.rsplit(':').next());
        let has_one_port = ports.collect::<BTreeSet<_>>().len() == 1;
        let console_count = if has_one_port { replica_count } else { 0 };
        let console_addresses = vec![ConsoleConfig::get_default_address(); console_count];
        Ok(Self {
            replica_addresses,
            gateway_addresses,
            is_remote: true,
            console_addresses,
            ..Self::default()
        })
    }

    fn get_listen_address(&self, address: &str) -> String {
        match address.rsplit_once(':') {
            Some((host, port)) if self.is_remote && host.starts_with('[') => format!("[::]:{port}"),
            Some((_, port)) if self.is_remote => format!("0.0.0.0:{port}"),
            _ => address.to_owned(),
        }
    }

    pub(crate) fn with_fault_injection(self) -> Self {
        Self { faults: Some(Faults::default()), ..self }
    }

    pub fn with_delayed_settlement(self) -> Self {
        Self { faults: Some(Faults { delay_settle: true, ..Faults::default() }), ..self }
    }

    pub(crate) fn for_local_run(options: &LocalRunOptions) -> Result<Self> {
        let mut topology =
            Self::on_loopback(options.replica_count, options.gateway_count, 0, options.first_port)?;
        topology.console_addresses.truncate(options.has_console.into());
        Ok(if options.faults.is_empty() { topology } else { topology.with_fault_injection() })
    }
}

fn check_counts(replica_count: usize, gateway_count: usize) -> Result<()> {
    ensure!(
        (1..=MAX_REPLICAS).contains(&replica_count),
        "the replica count is {replica_count}, but must be from 1 to {MAX_REPLICAS}"
    );
    ensure!(
        gateway_count <= MAX_GATEWAYS,
        "the gateway count is {gateway_count}, but must be at most {MAX_GATEWAYS}"
    );
    Ok(())
}

/// Reads one `host` or `host:port` per line. `#` starts a comment.
fn read_addresses(hosts_file: &Path, gateway_count: usize) -> Result<Vec<String>> {
    let name = hosts_file.display();
    let text = fs::read_to_string(hosts_file).with_context(|| format!("cannot read {name}"))?;
    let mut addresses = Vec::new();
    let hosts = text.lines().map(|line| line.split('#').next().unwrap_or_default().trim());
    let hosts = Vec::from_iter((1..).zip(hosts).filter(|(_, host)| !host.is_empty()));
    for &(line_number, host) in &hosts {
        let is_replica = hosts.len() - addresses.len() > gateway_count;
        let port = if is_replica { DEFAULT_REPLICA_PORT } else { DEFAULT_GATEWAY_PORT };
        let has_port = host.contains(':') && !host.ends_with(']');
        let address = if has_port { host.into() } else { format!("{host}:{port}") };
        validate_address(&address)
            .map_err(|cause| anyhow!("{name}, line {line_number}: {cause}"))?;
        ensure!(!addresses.contains(&address), "{name}, line {line_number}: {address} is repeated");
        addresses.push(address);
    }
    Ok(addresses)
}

/// Writes a network for `workload_plan` into a directory that is empty or does not exist.
pub fn create_network(
    layout: &NetworkLayout,
    topology: &Topology,
    workload_plan: &WorkloadPlan,
) -> Result<NetworkConfig> {
    let plan = RunPlan::from_workload(workload_plan)?;
    let network = topology.write_network(layout, &plan)?;
    save_toml(&layout.get_plan_file(), workload_plan)?;
    plan.scenario.members.par_iter().try_for_each(|member| {
        save_toml(&layout.get_member_directory(&member.bic).join(PLAN_FILE), workload_plan)
    })?;
    Ok(network)
}

impl Topology {
    /// Writes every key and configuration file that `plan` needs.
    pub(crate) fn write_network(
        &self,
        layout: &NetworkLayout,
        plan: &RunPlan,
    ) -> Result<NetworkConfig> {
        let root = layout.get_root();
        let is_empty = fs::read_dir(root).map_or(true, |mut entries| entries.next().is_none());
        ensure!(
            is_empty,
            "{} is not empty: choose another directory, or remove it",
            root.display()
        );

        let generate_key = |directory: &Path| -> Result<_> {
            Ok(generate_key_file(&directory.join(KEY_FILE))?.public_key())
        };
        let mut replicas = Vec::new();
        for (id, address) in (1..).map(ReplicaId).zip(&self.replica_addresses) {
            let key = generate_key(&layout.get_replica_directory(id))?;
            replicas.push(ReplicaInfo { id, key, address: address.clone() });
        }
        let genesis = Genesis {
            currency: plan.scenario.settings.currency.clone(),
            rules_version: kairn_protocol::RULES_VERSION,
            time_ms: get_unix_time().as_millis() as u64,
            operator_key: generate_key(&root.join(OPERATOR))?,
            central_bank_key: generate_key(&root.join(CENTRAL_BANK))?,
            replicas: replicas
                .iter()
                .map(|info| ReplicaKey { id: info.id, key: info.key })
                .collect(),
            parameters: plan.parameters.clone(),
        };
        let network = NetworkConfig { genesis, replicas };
        for replica in &network.replicas {
            self.write_replica(layout, &network, replica)?;
        }
        let members = plan.scenario.members.par_iter().enumerate().map(|(index, member)| {
            write_member(layout, &network, member, self.member_addresses.get(index).copied())
        });
        let gateways = (1..).map(GatewayId).zip(&self.gateway_addresses).map(|(id, address)| {
            write_gateway(layout, &network, id, address, &self.get_listen_address(address))
        });
        let admissions = Admissions {
            gateways: gateways.collect::<Result<_>>()?,
            depository_key: generate_key(&root.join(DEPOSITORY))?,
            auditor_key: generate_key(&root.join(AUDITOR))?,
            members: members.collect::<Result<_>>()?,
        };
        save_toml(&layout.get_admissions_file(), &admissions)?;
        for role in [OPERATOR, CENTRAL_BANK, DEPOSITORY, AUDITOR] {
            network.save(&root.join(role).join(NETWORK_FILE))?;
        }
        network.save(&layout.get_network_file())?;
        Ok(network)
    }

    fn write_replica(
        &self,
        layout: &NetworkLayout,
        network: &NetworkConfig,
        replica: &ReplicaInfo,
    ) -> Result<()> {
        let listen_address = self.get_listen_address(&replica.address);
        let mut config = ReplicaConfig::new(
            replica.id.0,
            NETWORK_FILE,
            KEY_FILE,
            DATA_DIRECTORY,
            listen_address,
        );
        let console_address = self.console_addresses.get(replica.id.to_index() - 1);
        config.console = console_address.map(|&listen_address| ConsoleConfig {
            listen_address,
            token_file: "console-token".into(),
            tls: None,
        });
        if let Some(faults) = &self.faults {
            config.fault_injection =
                Some(FaultInjection { control_file: FAULT_CONTROL_FILE.into() });
            save_toml(&layout.get_fault_control_file(replica.id), faults)?;
        }
        let directory = layout.get_replica_directory(replica.id);
        network.save(&directory.join(NETWORK_FILE))?;
        Ok(save_toml(&directory.join(REPLICA_CONFIG_FILE), &config)?)
    }
}

pub(super) fn write_gateway(
    layout: &NetworkLayout,
    network: &NetworkConfig,
    id: GatewayId,
    address: &str,
    listen_address: &str,
) -> Result<GatewayInfo> {
    let directory = layout.get_gateway_directory(id);
    let key = generate_key_file(&directory.join(KEY_FILE))?.public_key();
    network.save(&directory.join(NETWORK_FILE))?;
    let config = GatewayConfig::new(NETWORK_FILE, KEY_FILE, listen_address);
    save_toml(&directory.join("gateway.toml"), &config)?;
    Ok(GatewayInfo { id, key, address: address.to_owned(), is_draining: false })
}

fn write_member(
    layout: &NetworkLayout,
    network: &NetworkConfig,
    member: &ScenarioMember,
    api_address: Option<SocketAddr>,
) -> Result<MemberAdmission> {
    let directory = layout.get_member_directory(&member.bic);
    let mut config = MemberConfig::new(NETWORK_FILE.into(), KEY_FILE.into(), DATA_DIRECTORY.into());
    config.funding.batch_cash_limit = member.batch_cash_limit;
    config.api = api_address.map(|listen_address| ApiConfig {
        listen_address,
        token_file: "api-token".into(),
        tls: None,
    });
    save_toml(&directory.join(MEMBER_CONFIG_FILE), &config)?;
    network.save(&directory.join(NETWORK_FILE))?;
    Ok(MemberAdmission {
        bic: member.bic.clone(),
        key: generate_key_file(&directory.join(KEY_FILE))?.public_key(),
        recovery_key: generate_key_file(&layout.get_recovery_key_file(&member.bic))?.public_key(),
    })
}
