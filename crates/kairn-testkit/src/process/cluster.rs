//! The replica and gateway processes of a network on this machine.

use std::{
    cell::RefCell,
    collections::{BTreeMap, btree_map::Entry},
    convert::Infallible,
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::Result;
use futures::{FutureExt, future::LocalBoxFuture};
use kairn_protocol::{GatewayId, GatewayInfo, ReplicaId};
use kairn_replica::{Faults, ReplicaConfig};
use rustix::process::Signal;

use super::{
    CoreAssignment, NetworkLayout, NodeProcess,
    create::write_gateway,
    layout::{load_endpoint, load_member_endpoint},
};
use crate::{
    RunPlan,
    clock::RunClock,
    driver::*,
    ports,
    record::{Recorder, Sink},
    run::{Admissions, Authorities},
};

pub(super) const SUPERVISION_INTERVAL: Duration = Duration::from_millis(200);

/// Dropping it kills the processes.
pub struct LocalCluster {
    pub layout: NetworkLayout,
    /// The processes that must be running.
    pub processes: RefCell<BTreeMap<Host, NodeProcess>>,
    /// The members' APIs and further gateways take the free ports from this one on.
    pub first_port: u16,
    executable: PathBuf,
    cores: CoreAssignment,
    bics: Vec<String>,
}

impl LocalCluster {
    /// Starts no replica.
    pub fn new(
        executable: &Path,
        layout: &NetworkLayout,
        plan: &RunPlan,
        cores: CoreAssignment,
    ) -> Self {
        let bics = plan.scenario.members.iter().map(|member| member.bic.clone()).collect();
        let (layout, executable) = (layout.clone(), executable.to_owned());
        Self {
            layout,
            processes: RefCell::default(),
            first_port: ports::choose_first_port(),
            executable,
            cores,
            bics,
        }
    }

    /// Starts and returns each replica of `network.toml` that has a directory in the layout.
    pub fn start_replicas(&self) -> Result<Vec<ReplicaId>> {
        let ids = self.layout.load_network()?.replicas.into_iter().map(|replica| replica.id);
        let ids = ids.filter(|id| self.layout.get_replica_directory(*id).is_dir());
        ids.map(|id| self.start_replica(id).map(|()| id)).collect()
    }

    /// Provisions everything but the members' agreements and the schedule.
    pub async fn provision_ledger(&self, plan: &RunPlan) -> Result<Authorities> {
        let authorities = Authorities::new(self, Recorder::from_system_clock(Sink::Discard))?;
        authorities.provision_ledger(plan, self.load_admissions()?).await.map(|()| authorities)
    }

    /// Returns only when a replica exits.
    pub async fn supervise_replicas(&self) -> Result<Infallible> {
        loop {
            self.processes.borrow_mut().values_mut().try_for_each(NodeProcess::ensure_running)?;
            tokio::time::sleep(SUPERVISION_INTERVAL).await;
        }
    }

    fn start_process(
        &self,
        host: Host,
        role: &str,
        directory: &Path,
        cores: &[usize],
    ) -> Result<()> {
        if let Entry::Vacant(entry) = self.processes.borrow_mut().entry(host) {
            entry.insert(NodeProcess::start(&self.executable, role, directory, cores)?);
        }
        Ok(())
    }

    fn update_faults(&self, host: Host, update: impl FnOnce(&mut Faults)) -> Result<()> {
        let Host::Replica(replica) = host else { return Ok(()) };
        let contents = std::fs::read(self.layout.get_fault_control_file(replica));
        let mut faults = toml::from_slice(&contents.unwrap_or_default())?;
        update(&mut faults);
        self.set_faults(replica, &faults)
    }
}

impl Driver for LocalCluster {
    fn create_clock(&self) -> RunClock {
        RunClock::from_system()
    }

    fn load_admissions(&self) -> Result<Admissions> {
        Ok(kairn_api::load_toml(&self.layout.get_admissions_file())?)
    }

    fn load_replica_config(&self, replica: ReplicaId) -> Result<ReplicaConfig> {
        Ok(ReplicaConfig::load(&self.layout.get_replica_config_file(replica))?)
    }

    fn create_endpoint(&self, host: Host) -> Result<Endpoint> {
        match host {
            Host::Replica(replica) => load_endpoint(&self.layout.get_replica_directory(replica)),
            Host::Gateway(gateway) => load_endpoint(&self.layout.get_gateway_directory(gateway)),
            Host::Role(role) => load_endpoint(&self.layout.get_root().join(role)),
            Host::Member(member, index) => {
                let directory = self.layout.get_member_directory(&self.bics[member.to_index()]);
                let mut endpoint = load_member_endpoint(&directory)?;
                endpoint.first_api_port = Some(self.first_port);
                if index > 0 {
                    endpoint.data_directory.add_extension(index.to_string());
                }
                Ok(endpoint)
            }
        }
    }

    fn start_replica(&self, replica: ReplicaId) -> Result<()> {
        let directory = self.layout.get_replica_directory(replica);
        let cores = self.cores.get_replica_cores(replica.to_index() - 1);
        self.start_process(Host::Replica(replica), "replica", &directory, cores)
    }

    fn create_gateway(&self, gateway: GatewayId) -> Result<GatewayInfo> {
        let address = ports::find_free_addresses(self.first_port, 1)?[0].to_string();
        write_gateway(&self.layout, &self.layout.load_network()?, gateway, &address, &address)
    }

    fn start_gateway(&self, gateway: GatewayId) -> Result<()> {
        let host = Host::Gateway(gateway);
        self.start_process(host, "gateway", &self.layout.get_gateway_directory(gateway), &[])?;
        self.processes.borrow_mut().get_mut(&host).map_or(Ok(()), NodeProcess::ensure_running)
    }

    fn kill_gateway(&self, gateway: GatewayId) {
        self.processes.borrow_mut().remove(&Host::Gateway(gateway));
    }

    fn stop_replica(&self, replica: ReplicaId, stop: Stop) -> LocalBoxFuture<'_, Result<()>> {
        let processes = Vec::from_iter(self.processes.borrow_mut().remove(&Host::Replica(replica)));
        let signal = if stop == Stop::Terminate { Signal::TERM } else { Signal::KILL };
        NodeProcess::stop_all(processes, signal).boxed_local()
    }

    /// A process restarts itself after a disk error or a wrong result, so those are no exits.
    fn take_exit(&self, replica: ReplicaId) -> Option<(ExitCause, String)> {
        let error =
            self.processes.borrow_mut().get_mut(&Host::Replica(replica))?.ensure_running().err()?;
        self.processes.borrow_mut().remove(&Host::Replica(replica));
        let marker = self.layout.get_fault_control_file(replica).with_added_extension("fired");
        Some((
            if marker.exists() { ExitCause::InjectedCrash } else { ExitCause::Other },
            error.to_string(),
        ))
    }

    fn set_faults(&self, replica: ReplicaId, faults: &Faults) -> Result<()> {
        // It is not synced, so that a busy disk does not delay the fault.
        let file = self.layout.get_fault_control_file(replica);
        std::fs::write(file.with_extension("tmp"), toml::to_string(faults)?)?;
        Ok(std::fs::rename(file.with_extension("tmp"), file)?)
    }

    fn set_link_blocked(&self, from: Host, to: Host, is_blocked: bool) -> Result<()> {
        let (Host::Replica(_), Host::Replica(peer)) = (from, to) else { return Ok(()) };
        if !self.processes.borrow().contains_key(&from) {
            return Ok(());
        }
        self.update_faults(from, |faults| {
            faults.blocked_peers.retain(|id| *id != peer.0);
            faults.blocked_peers.extend(is_blocked.then_some(peer.0));
        })
    }

    fn get_link_delay(&self) -> Duration {
        Duration::from_secs(1)
    }

    fn set_paused(&self, host: Host, is_paused: bool) -> Result<()> {
        let signal = if is_paused { Signal::STOP } else { Signal::CONT };
        self.processes.borrow_mut().get_mut(&host).map_or(Ok(()), |it| it.send_signal(signal))
    }

    fn set_clock_offset(&self, host: Host, offset_ms: i64) -> Result<()> {
        let offset_ms = offset_ms.try_into()?;
        self.update_faults(host, |faults| faults.clock_offset_ms = offset_ms)
    }
}
