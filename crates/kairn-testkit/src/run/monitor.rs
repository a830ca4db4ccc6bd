//! Asks each replica directly for its state, and adds up its resource use across restarts.

use std::{collections::BTreeMap, time::Duration};

use anyhow::{Context, Result, ensure};
use futures::future::join_all;
use kairn_client::Client;
use kairn_protocol::*;
use parking_lot::Mutex;

use crate::{
    Report,
    clock::Poller,
    driver::*,
    record::{Recorder, Sink},
};

const PROBE_TIMEOUT: Duration = Duration::from_secs(2);
/// The time that a replica gets to start, to be elected, or to catch up from an empty disk.
const RECOVERY_TIMEOUT: Duration = Duration::from_secs(180);

/// A replica that answers nothing for this long after a run counts as lost.
const LOSS_TIMEOUT: Duration = Duration::from_secs(10);

/// New replicas also leave term 0 one by one, but within far less than this many seconds.
const MIXED_DATA_SECONDS: u32 = 10;

/// The total of a counter that each restart of its process resets.
#[derive(Clone, Copy, Default)]
struct Counter {
    total: u64,
    last_value: u64,
}

impl Counter {
    fn record_value(&mut self, value: u64) {
        self.total += value.checked_sub(self.last_value).unwrap_or(value);
        self.last_value = value;
    }
}

#[derive(Clone, Copy, Default)]
struct Usage {
    cpu_time_ms: Counter,
    written_bytes: Counter,
    peak_rss_bytes: u64,
}

pub struct ReplicaMonitor {
    pub client: Client,
    pub endpoint: Endpoint,
    pub recorder: Recorder,
    /// A client that knows the current replicas.
    probe: Mutex<Client>,
    /// The replicas that [`Self::list_replicas`] omits.
    lost_replicas: Mutex<Vec<ReplicaId>>,
    usage: Mutex<BTreeMap<Host, Usage>>,
}

impl ReplicaMonitor {
    pub fn new(endpoint: Endpoint, recorder: Recorder) -> Self {
        let (client, probe) = (endpoint.create_client(), endpoint.create_client().into());
        let (lost_replicas, usage) = Default::default();
        Self { client, endpoint, recorder, probe, lost_replicas, usage }
    }

    pub fn set_replicas(&self, replicas: &[ReplicaInfo]) {
        let mut endpoint = self.endpoint.clone();
        endpoint.network.replicas = replicas.to_vec();
        *self.probe.lock() = endpoint.create_client();
    }

    pub fn list_replicas(&self) -> Vec<ReplicaId> {
        let ids = self.probe.lock().list_replicas().into_iter().map(|replica| replica.id);
        ids.filter(|id| !self.lost_replicas.lock().contains(id)).collect()
    }

    /// Fails unless the network serves, and at most `max_count` replicas never answer. Later checks
    /// omit those, and the returned text says so.
    pub(crate) async fn exclude_lost_replicas(&self, max_count: usize) -> Result<Option<String>> {
        self.client.with_timeout(LOSS_TIMEOUT).get_identity().await?;
        let (mut lost, poller) =
            (self.list_replicas(), Poller::new("replicas answer", LOSS_TIMEOUT));
        loop {
            let statuses = self.fetch_statuses().await;
            lost.retain(|id| statuses.iter().all(|status| status.replica != *id));
            if lost.is_empty() || max_count == 0 {
                return Ok(None);
            }
            if poller.wait_for_retry().await.is_err() {
                break;
            }
        }
        let ids = Vec::from_iter(lost.iter().map(|replica| replica.0));
        ensure!(
            ids.len() <= max_count,
            "replicas {ids:?} do not answer, but at most {max_count} may be lost"
        );
        *self.lost_replicas.lock() = lost;
        Ok(Some(format!(
            "for the lost replicas {ids:?}, why they stopped, and their digests, streams and accounts after the run"
        )))
    }

    /// Returns a client whose reads make one attempt, at `replica`.
    pub fn get_probe(&self, replica: ReplicaId) -> Client {
        self.probe.lock().with_replica(replica).with_timeout(PROBE_TIMEOUT)
    }

    pub fn get_info(&self, replica: ReplicaId) -> Result<ReplicaInfo> {
        let info = self.probe.lock().list_replicas().into_iter().find(|info| info.id == replica);
        info.with_context(|| format!("the network has no replica {replica}"))
    }

    pub fn create_channel(&self, replica: ReplicaId) -> Result<kairn_api::Channel> {
        self.get_info(replica).map(|it| self.endpoint.connector.create_channel(&it.address, it.key))
    }

    /// Returns the status of each replica that answers.
    pub async fn fetch_statuses(&self) -> Vec<ReplicaStatus> {
        let fetch_status = async |replica| self.get_probe(replica).get_status().await;
        let answers = join_all(self.list_replicas().into_iter().map(fetch_status)).await;
        let statuses: Vec<_> = answers.into_iter().flatten().collect();
        let mut usage_by_replica = self.usage.lock();
        for status in &statuses {
            let usage = usage_by_replica.entry(Host::Replica(status.replica)).or_default();
            usage.cpu_time_ms.record_value(status.cpu_time_ms);
            usage.peak_rss_bytes = usage.peak_rss_bytes.max(status.peak_rss_bytes);
        }
        statuses
    }

    pub async fn fetch_gateways(&self) -> Result<Vec<GatewayView>> {
        match self.client.query(&Query::Gateways).await? {
            Answer::Gateways(gateways) => Ok(gateways),
            answer => anyhow::bail!("the answer is {answer:?}, expected Gateways"),
        }
    }

    /// Returns once every admitted gateway serves.
    pub async fn wait_for_gateways(&self) -> Result<()> {
        let poller = Poller::new("every gateway serves", RECOVERY_TIMEOUT);
        let is_serving = |it: &GatewayView| it.status.as_ref().is_some_and(|it| it.is_serving);
        while !self.fetch_gateways().await?.iter().all(is_serving) {
            poller.wait_for_retry().await?;
        }
        Ok(())
    }

    /// Fetches the resource use of each replica and gateway that answers.
    pub(crate) async fn update_usage(&self) {
        for status in self.fetch_statuses().await {
            if let Ok(Answer::Storage(storage)) =
                self.get_probe(status.replica).query(&Query::Storage).await
            {
                let (host, mut usage) = (Host::Replica(status.replica), self.usage.lock());
                usage.entry(host).or_default().written_bytes.record_value(storage.written_bytes);
            }
        }
        for GatewayView { info, status } in self.fetch_gateways().await.unwrap_or_default() {
            let mut usage = self.usage.lock();
            let usage = usage.entry(Host::Gateway(info.id)).or_default();
            status.inspect(|status| usage.cpu_time_ms.record_value(status.cpu_time_ms));
        }
    }

    /// Adds the resource use as last fetched to `report`, in order of id.
    pub(crate) fn report_usage(&self, report: &mut Report) {
        for (host, usage) in self.usage.lock().iter() {
            let cpu_seconds = usage.cpu_time_ms.total as f64 / 1000.0;
            if let Host::Gateway(_) = host {
                report.gateway_cpu_seconds.push(cpu_seconds);
            } else {
                report.replica_cpu_seconds.push(cpu_seconds);
                report.replica_peak_rss_bytes.push(usage.peak_rss_bytes);
                report.replica_written_bytes.push(usage.written_bytes.total);
            }
        }
    }

    /// Polls until `select` returns a value. `condition` completes the phrase "waiting until".
    async fn wait_until<T>(
        &self,
        condition: &str,
        timeout: Duration,
        mut select: impl FnMut(&[ReplicaStatus]) -> Option<T>,
    ) -> Result<T> {
        let poller = Poller::new(condition, timeout);
        loop {
            let statuses = self.fetch_statuses().await;
            if let Some(value) = select(&statuses) {
                return Ok(value);
            }
            if let Err(error) = poller.wait_for_retry().await {
                let states: Vec<_> = statuses.iter().map(describe_status).collect();
                anyhow::bail!("{error}; the replicas that answer are [{}]", states.join(", "));
            }
        }
    }

    pub async fn wait_for_any(
        &self,
        condition: &str,
        timeout: Duration,
        is_match: impl Fn(&ReplicaStatus) -> bool,
    ) -> Result<ReplicaStatus> {
        self.wait_until(condition, timeout, |it| it.iter().find(|it| is_match(it)).cloned()).await
    }

    pub async fn find_leader(&self) -> Option<ReplicaId> {
        select_leader(&self.fetch_statuses().await).map(|status| status.replica)
    }

    pub async fn wait_for_leader(&self) -> Result<ReplicaStatus> {
        self.wait_until("a leader serves", RECOVERY_TIMEOUT, select_leader).await
    }

    /// Returns only if some replicas have data, and too many others have none for a majority to
    /// form. They wait for ever, because that is also the state after a majority lost its disks.
    async fn wait_for_mixed_data(&self) -> anyhow::Error {
        let mut mixed_seconds = 0;
        loop {
            tokio::time::sleep(Duration::from_secs(1)).await;
            let statuses = self.fetch_statuses().await;
            let with_data = statuses.iter().filter(|status| status.term > 0);
            let with_data: Vec<_> = with_data.map(|status| status.replica.0).collect();
            let empty_count = statuses.len() - with_data.len();
            let is_mixed = !with_data.is_empty() && 2 * empty_count >= self.list_replicas().len();
            mixed_seconds = if is_mixed { mixed_seconds + 1 } else { 0 };
            if mixed_seconds == MIXED_DATA_SECONDS {
                return anyhow::anyhow!(
                    "replicas {with_data:?} have the data of an earlier run, and {empty_count} others have none: stop every replica, and remove every data directory and data.served"
                );
            }
        }
    }

    /// Returns once every replica serves and has applied what the leader had at the call.
    pub async fn wait_until_healthy(&self) -> Result<()> {
        let leader_index = self.wait_for_leader().await?.applied_index;
        let replica_count = self.list_replicas().len();
        self.wait_until("every replica serves", RECOVERY_TIMEOUT, |statuses| {
            let is_healthy =
                |status: &&ReplicaStatus| status.is_serving && status.applied_index >= leader_index;
            (statuses.iter().filter(is_healthy).count() == replica_count).then_some(())
        })
        .await
    }
}

/// Returns the operator's client once every replica serves, also before it is provisioned.
pub async fn wait_for_replicas(driver: &dyn Driver) -> Result<Client> {
    let recorder = Recorder { clock: driver.create_clock(), sink: Sink::Discard };
    let monitor = ReplicaMonitor::new(driver.create_endpoint(Host::Role(OPERATOR))?, recorder);
    tokio::select! {
        result = monitor.wait_until_healthy() => result.map(|()| monitor.client.clone()),
        error = monitor.wait_for_mixed_data() => Err(error),
    }
}

/// Returns the status of a replica that has applied every command that was applied before the call.
pub async fn fetch_current_status(client: &Client) -> Result<ReplicaStatus> {
    let log_index = client.get_identity().await?.log_index;
    let poller = Poller::new("a replica has caught up", RECOVERY_TIMEOUT);
    loop {
        let status = client.get_status().await?;
        if status.applied_index >= log_index {
            return Ok(status);
        }
        poller.wait_for_retry().await?;
    }
}

fn select_leader(statuses: &[ReplicaStatus]) -> Option<ReplicaStatus> {
    let leaders = statuses.iter().filter(|it| it.role == ReplicaRole::Leader && it.is_serving);
    leaders.max_by_key(|status| status.term).cloned()
}

fn describe_status(status: &ReplicaStatus) -> String {
    let ReplicaStatus { replica, role, term, applied_index, is_serving, .. } = status;
    format!("{replica}: {role:?} in term {term} at index {applied_index}, serving: {is_serving}")
}
