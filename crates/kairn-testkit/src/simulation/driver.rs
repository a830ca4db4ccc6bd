//! In-memory machines.

use std::{cell::RefCell, collections::BTreeMap, sync::Arc, time::Duration};

use anyhow::Result;
use futures::{FutureExt, future::LocalBoxFuture};
use kairn_gateway::{GatewaySetup, Misbehavior, run_gateway};
use kairn_platform::{MemoryFileSystem, ThreadDelay, WallClock};
use kairn_protocol::{GatewayId, GatewayInfo, MemberAdmission, ReplicaId};
use kairn_replica::{Faults, ReplicaConfig, ReplicaError, testing::*};
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio_util::task::AbortOnDropHandle;

use super::{Settings, faults, logging::run_on_host, settings::randomize_tuning};
use crate::{RunPlan, clock::RunClock, driver::*, faults::Fault, random::Random, run::Admissions};

/// The faults of one machine's clock and threads.
#[derive(Clone, Copy, Default)]
pub(super) struct Timing {
    clock_offset_ms: i64,
    /// A prefix of thread names, and the longest delay in milliseconds of each step of those threads.
    pub stall: Option<(&'static str, u64)>,
}

pub(super) struct RunningGateway {
    pub misbehavior: watch::Sender<Misbehavior>,
    _task: AbortOnDropHandle<()>,
}

pub(super) struct Simulation {
    pub inactive_timeout_ms: Option<u64>,
    pub cluster: RefCell<MemoryCluster>,
    pub timings: Arc<Mutex<BTreeMap<Host, Timing>>>,
    pub gateways: RefCell<BTreeMap<GatewayId, RunningGateway>>,
    /// The number of gateways that provisioning admits.
    gateway_count: u16,
    /// Of every host but the replicas.
    disks: RefCell<BTreeMap<Host, MemoryFileSystem>>,
    bics: Vec<String>,
    random: Random,
    thread_delay_probability: f64,
}

impl Simulation {
    pub fn new(settings: &Settings, plan: &RunPlan) -> Self {
        let random = Random::new(Random::new(settings.workload.seed).draw_seed());
        let cluster =
            MemoryCluster::new(random.draw_seed(), settings.replica_count, plan.parameters.clone());
        let max_delay = Duration::from_millis(settings.max_network_delay_ms);
        cluster.network.set_default_delay(Duration::ZERO..=max_delay);
        let simulation = Self {
            inactive_timeout_ms: settings.inactive_timeout_ms,
            cluster: cluster.into(),
            timings: Arc::default(),
            gateways: RefCell::default(),
            gateway_count: settings.gateway_count,
            disks: RefCell::default(),
            bics: plan.scenario.members.iter().map(|member| member.bic.clone()).collect(),
            random,
            thread_delay_probability: settings.thread_delay_probability,
        };
        (1..=settings.replica_count).for_each(|id| simulation.configure_replica(ReplicaId(id)));
        simulation
    }

    pub fn configure_replica(&self, replica: ReplicaId) {
        let timing = self.create_timing(Host::Replica(replica));
        let cluster = &mut *self.cluster.borrow_mut();
        cluster.set_faults(replica, &Faults::default());
        let machine = cluster.get_machine(replica);
        (machine.wall_clock, machine.thread_delay) = timing;
        randomize_tuning(&self.random, machine);
        let timeout_ms = &mut machine.config.consensus.inactive_timeout_ms;
        *timeout_ms = self.inactive_timeout_ms.unwrap_or(*timeout_ms);
    }

    fn create_timing(&self, host: Host) -> (WallClock, Option<ThreadDelay>) {
        let (timings, correct_clock) =
            (self.timings.clone(), self.cluster.borrow().wall_clock.clone());
        let get_timing = move || timings.lock().get(&host).copied().unwrap_or_default();
        let (random, probability, get_stall) =
            (self.random.clone(), self.thread_delay_probability, get_timing.clone());
        let draw_delay = move |name: &str| {
            Duration::from_millis(match get_stall().stall {
                Some((prefix, max_ms)) if name.starts_with(prefix) => random.draw_from(0..=max_ms),
                _ if random.draw_bool(probability) => random.draw_from(1..=4),
                _ => 0,
            })
        };
        let get_time_ms =
            move || correct_clock().saturating_add_signed(get_timing().clock_offset_ms);
        (Arc::new(get_time_ms), Some(Arc::new(draw_delay)))
    }

    pub fn get_disk(&self, host: Host) -> MemoryFileSystem {
        let create_disk = || MemoryFileSystem::new(self.random.draw_seed());
        match host {
            Host::Replica(replica) => self.cluster.borrow_mut().get_machine(replica).disk.clone(),
            _ => self.disks.borrow_mut().entry(host).or_insert_with(create_disk).clone(),
        }
    }
}

impl Driver for Simulation {
    fn create_clock(&self) -> RunClock {
        RunClock::from_simulated_time((self.cluster.borrow().wall_clock)())
    }

    fn load_admissions(&self) -> Result<Admissions> {
        let get_key = |name: &str| derive_key(name).public_key();
        let members = self.bics.iter().map(|bic| MemberAdmission {
            bic: bic.clone(),
            key: get_key(bic),
            recovery_key: get_key(&format!("{bic}-recovery")),
        });
        let (depository_key, auditor_key) = (get_key(DEPOSITORY), get_key(AUDITOR));
        let gateways = (1..=self.gateway_count).map(|id| self.create_gateway(GatewayId(id)));
        let gateways = gateways.collect::<Result<_>>()?;
        Ok(Admissions { gateways, depository_key, auditor_key, members: members.collect() })
    }

    fn load_replica_config(&self, replica: ReplicaId) -> Result<ReplicaConfig> {
        Ok(self.cluster.borrow_mut().get_machine(replica).config.clone())
    }

    fn create_endpoint(&self, host: Host) -> Result<Endpoint> {
        let (disk, timing, mut key_name) =
            (self.get_disk(host), self.create_timing(host), host.to_string());
        let cluster = &mut *self.cluster.borrow_mut();
        let mut environment = cluster.create_environment(&disk);
        if let Host::Member(member, _) = host {
            (environment.wall_clock, environment.thread_delay) = timing;
            key_name.clone_from(&self.bics[member.to_index()]);
        }
        let (network, key) = (cluster.config.clone(), derive_key(&key_name));
        let connector = cluster.create_connector(&host.to_string(), &key);
        Ok(Endpoint {
            network,
            key,
            environment,
            connector,
            data_directory: DATA_DIRECTORY.into(),
            first_api_port: None,
        })
    }

    fn start_replica(&self, replica: ReplicaId) -> Result<()> {
        run_on_host(&get_replica_host(replica), || {
            self.cluster.borrow_mut().start_replica(replica)
        });
        Ok(())
    }

    fn stop_replica(&self, replica: ReplicaId, stop: Stop) -> LocalBoxFuture<'_, Result<()>> {
        match stop {
            Stop::PowerLoss => self.cluster.borrow_mut().cut_power(replica),
            Stop::Kill | Stop::Terminate => self.cluster.borrow_mut().kill_replica(replica),
        }
        async { Ok(()) }.boxed_local()
    }

    fn create_gateway(&self, id: GatewayId) -> Result<GatewayInfo> {
        let host = Host::Gateway(id).to_string();
        let (key, address) = (derive_key(&host).public_key(), format!("{host}:7600"));
        Ok(GatewayInfo { id, key, address, is_draining: false })
    }

    fn start_gateway(&self, gateway: GatewayId) -> Result<()> {
        if self.gateways.borrow().contains_key(&gateway) {
            return Ok(());
        }
        let host = Host::Gateway(gateway);
        let Endpoint { network, key, environment, connector, .. } = self.create_endpoint(host)?;
        let listener = self.cluster.borrow().network.listen(&self.create_gateway(gateway)?.address);
        let mut setup = GatewaySetup::new(network, key, environment, connector, listener);
        let misbehavior = watch::Sender::default();
        setup.misbehavior = misbehavior.subscribe();
        let spawn_task = || tokio::spawn(run_gateway(setup, Default::default()));
        let _task = AbortOnDropHandle::new(run_on_host(&host.to_string(), spawn_task));
        self.gateways.borrow_mut().insert(gateway, RunningGateway { misbehavior, _task });
        Ok(())
    }

    fn kill_gateway(&self, gateway: GatewayId) {
        self.gateways.borrow_mut().remove(&gateway);
        self.cluster.borrow().network.reset_connections(&Host::Gateway(gateway).to_string());
    }

    fn take_exit(&self, replica: ReplicaId) -> Option<(ExitCause, String)> {
        use ReplicaError::*;
        let cluster = &mut *self.cluster.borrow_mut();
        // The task has ended, so its result is ready.
        let error = tokio::task::unconstrained(cluster.take_failure(replica)).now_or_never()??;
        let cause = match error {
            Storage(_) | Io(_) | Consensus(_) => ExitCause::Disk,
            Diverged(_) => ExitCause::Diverged,
            InjectedCrash => ExitCause::InjectedCrash,
            _ => ExitCause::Other,
        };
        Some((cause, error.to_string()))
    }

    fn set_faults(&self, replica: ReplicaId, faults: &Faults) -> Result<()> {
        self.cluster.borrow_mut().set_faults(replica, faults);
        Ok(())
    }

    fn set_link_blocked(&self, from: Host, to: Host, is_blocked: bool) -> Result<()> {
        let (from, to) = (from.to_string(), to.to_string());
        self.cluster.borrow().network.set_link_blocked(&from, &to, is_blocked);
        Ok(())
    }

    fn get_link_delay(&self) -> Duration {
        Duration::from_millis(10)
    }

    /// The host's tasks keep running, but it exchanges no message.
    fn set_paused(&self, host: Host, is_paused: bool) -> Result<()> {
        self.cluster.borrow().network.set_host_isolated(&host.to_string(), is_paused);
        Ok(())
    }

    fn set_clock_offset(&self, host: Host, offset_ms: i64) -> Result<()> {
        self.timings.lock().entry(host).or_default().clock_offset_ms = offset_ms;
        Ok(())
    }

    fn start_member(&self, host: Host, start_node: &dyn Fn()) {
        run_on_host(&host.to_string(), start_node);
    }

    fn stop_member(&self, host: Host, stop: Stop) {
        let disk = self.get_disk(host);
        let disk = if stop == Stop::PowerLoss { disk.cut_power() } else { disk.kill_process() };
        self.disks.borrow_mut().insert(host, disk);
        self.cluster.borrow().network.reset_connections(&host.to_string());
    }

    fn inject_hardware_fault<'a>(&'a self, fault: &'a Fault) -> LocalBoxFuture<'a, Result<String>> {
        faults::inject_fault(self, fault).map(|result| result.map(|()| String::new())).boxed_local()
    }
}
