//! A simulated member: the real member node, with a back office that plays a plan into it.

mod ack_record;
mod driver;
mod events;
mod stream_record;

use std::{path::Path, sync::Arc, time::Duration};

use crate::verification::{MemberRecorder, RecordSink};
pub use ack_record::AckRecord;
#[cfg(test)]
pub use ack_record::NumberRanges;
use anyhow::{Context, Result};
pub use driver::{LoadCounters, play_trades};
pub use events::play_events;
use kairn_api::{NetworkConfig, TlsConnector};
use kairn_member::{MemberConfig, MemberError, MemberNode, NodeConfig};
use kairn_platform::Environment;
use kairn_protocol::{BatchId, Command, MemberId, ReplicaId, SecretKey, TradeAck, TradeNumber};
pub use stream_record::StreamRecord;
use stream_record::{SharedStreamRecord, StreamObserver};
use tokio::sync::watch;
use tokio_util::sync::CancellationToken;

use crate::process::{
    RunPlan,
    check::MemberSummary,
    clock::{Poller, RunClock},
    network::MEMBER_CONFIG_FILE,
    run::EventSender,
};

/// The time that a crashed node's tasks get to release its data directory.
const RESTART_TIMEOUT: Duration = Duration::from_secs(30);
/// The time within which a member's stream must show what a replica's balances already include.
const STREAM_LAG_TIMEOUT: Duration = Duration::from_secs(20);

/// Simulated members share one disk, often with the replicas. After each batch all of them sync
/// their statements, and without this limit a replica's log would queue behind hundreds of syncs.
const MAX_CONCURRENT_DISK_JOBS: usize = 2;

fn create_environment() -> Environment {
    static DISK_PERMITS: std::sync::LazyLock<Arc<tokio::sync::Semaphore>> =
        std::sync::LazyLock::new(|| {
            Arc::new(tokio::sync::Semaphore::new(MAX_CONCURRENT_DISK_JOBS))
        });
    let mut environment = Environment::from_system();
    environment.disk_permits = Some(DISK_PERMITS.clone());
    environment
}

/// A node from its start to its crash. Every user drops its clone when `crash` is cancelled, which
/// ends the node's tasks.
#[derive(Clone)]
struct Incarnation {
    node: MemberNode,
    crash: CancellationToken,
}

/// The back office outlives its node's crashes, as a bank's would.
pub struct SimulatedMember {
    pub id: MemberId,
    pub key: SecretKey,
    pub config: NodeConfig,
    plan: Arc<RunPlan>,
    incarnation: watch::Sender<Option<Incarnation>>,
    stream_record: SharedStreamRecord,
    recorder: Option<MemberRecorder>,
}

impl SimulatedMember {
    /// Reads the member's own `directory`. `events` gets a copy of the member's stream.
    pub fn load(
        id: MemberId,
        directory: &Path,
        plan: Arc<RunPlan>,
        events: Option<EventSender>,
    ) -> Result<Self> {
        let MemberConfig { network_file, key_file, data_directory, funding, .. } =
            MemberConfig::load(&directory.join(MEMBER_CONFIG_FILE))?;
        let network = NetworkConfig::load(&network_file)?;
        let funding_rule = plan.build_funding_rule();
        Ok(Self {
            id,
            key: kairn_api::load_key(&key_file)?,
            config: NodeConfig { network, data_directory, funding, funding_rule },
            plan,
            incarnation: watch::Sender::new(None),
            stream_record: Arc::new(StreamRecord::new(id, events).into()),
            recorder: None,
        })
    }

    /// Also writes everything that the member sends and gets back to `sink`.
    pub fn with_recorder(mut self, sink: Arc<dyn RecordSink>) -> Self {
        let recorder = MemberRecorder::new(self.id, sink);
        self.config.funding_rule =
            self.config.funding_rule.map(|rule| recorder.wrap_funding_rule(rule));
        Self { recorder: Some(recorder), ..self }
    }

    /// Starts the node, or restarts it from its data directory.
    pub async fn start_node(&self) -> Result<()> {
        let network_id = self.config.network.compute_network_id();
        let poller = Poller::new(format!("member {} starts", self.id), RESTART_TIMEOUT);
        let node = loop {
            let start = MemberNode::start(
                self.config.clone(),
                self.key.clone(),
                create_environment(),
                Arc::new(TlsConnector::new(network_id, &self.key)),
                Some(Arc::new(StreamObserver::new(&self.stream_record, self.recorder.clone()))),
            );
            match start.await {
                Ok(node) => break node,
                Err(error) => poller.wait_for_retry().await.context(error)?,
            }
        };
        self.incarnation.send_replace(Some(Incarnation { node, crash: CancellationToken::new() }));
        Ok(())
    }

    /// Ends the node's tasks at their next await, with nothing flushed and no request answered.
    pub fn crash_node(&self) {
        if let Some(incarnation) = self.incarnation.send_replace(None) {
            incarnation.crash.cancel();
        }
    }

    pub async fn shut_down_node(&self) {
        if let Some(incarnation) = self.incarnation.send_replace(None) {
            incarnation.node.shut_down().await;
        }
    }

    /// Returns the replica that the node sends its trades to now, or `None` if it has none.
    pub fn get_submit_replica(&self) -> Option<ReplicaId> {
        self.incarnation.borrow().as_ref()?.node.client().get_submit_replica()
    }

    pub fn set_clock(&self, clock: RunClock) {
        self.stream_record.lock().clock = Some(clock);
    }

    async fn wait_for_node(&self) -> Incarnation {
        let mut receiver = self.incarnation.subscribe();
        let incarnation = receiver.wait_for(Option::is_some).await;
        incarnation.ok().and_then(|current| current.clone()).expect("self holds the sender")
    }

    /// Runs the idempotent `request` until an incarnation of the node completes it.
    async fn call_node<T, F: Future<Output = T>>(&self, request: impl Fn(MemberNode) -> F) -> T {
        loop {
            let Incarnation { node, crash } = self.wait_for_node().await;
            if let Some(value) = crash.run_until_cancelled(request(node)).await {
                return value;
            }
        }
    }

    /// Applies `command` once, however often the node crashes.
    pub async fn execute_command(&self, command: &Command, key: &str) -> Result<(), MemberError> {
        let request = |node: MemberNode| async move {
            node.execute_command(command.clone(), Some(key)).await
        };
        let result = self.call_node(request).await;
        match (&self.recorder, &result) {
            (Some(recorder), Ok(receipt)) => recorder.record_command(command, Ok(receipt.clone())),
            (Some(recorder), Err(MemberError::Rejected(rejection))) => {
                recorder.record_command(command, Err(rejection.clone()));
            }
            _ => {}
        }
        result.map(drop)
    }

    /// Returns once the node has read its stream through its own first command, and so through its
    /// opening balances.
    pub async fn wait_for_first_command(&self) -> Result<()> {
        let poller =
            Poller::new(format!("member {} has read its stream", self.id), RESTART_TIMEOUT);
        while !self.stream_record.lock().has_own_command {
            poller.wait_for_retry().await?;
        }
        Ok(())
    }

    pub async fn wait_for_batch(&self, batch_id: BatchId) -> Result<()> {
        let result =
            self.call_node(|node| async move { node.wait_for_batch(batch_id).await }).await;
        result.with_context(|| format!("member {} failed before batch {batch_id}", self.id))
    }

    pub async fn wait_for_failure(&self) -> anyhow::Error {
        let error = self.call_node(|node| async move { node.wait_for_failure().await }).await;
        anyhow::Error::new(error).context(format!("the node of member {} stopped", self.id))
    }

    /// Returns the summary, and the answer to each trade if `ack_record` kept them.
    pub async fn summarise(&self, ack_record: AckRecord) -> Result<(MemberSummary, Vec<TradeAck>)> {
        let node = self.wait_for_node().await.node;
        let poller = Poller::new("the stream explains the balances", STREAM_LAG_TIMEOUT);
        let mut summary =
            MemberSummary::new(node.client().network_id(), self.plan.compute_digest(), self.id);
        let account = node.client().get_account(self.id).await?;
        let holdings = account.holdings.iter();
        summary.closing_balances = holdings.map(|item| (item.asset, item.balance.into())).collect();
        summary.closing_batch = account.last_settled;
        node.wait_for_batch(account.last_settled).await?;
        // After the timeout, the merge reports the mismatch.
        loop {
            let stream_record = Arc::clone(&self.stream_record);
            // Inside `read_books`, the record and the books are at the same point of the stream.
            let read = node.read_books(move |books| {
                let pending = books.iter_pending(TradeNumber(0)).map(|pending| pending.trade);
                stream_record.lock().summarise(pending)
            });
            (summary.batches, summary.movements) = read.await;
            if summary.has_expected_balances() || poller.wait_for_retry().await.is_err() {
                break;
            }
        }
        if let Some(recorder) = &self.recorder {
            recorder.record_end(&node).await;
        }
        let acks =
            ack_record.complete_summary(&mut summary, &self.stream_record.lock().own_numbers);
        Ok((summary, acks))
    }
}
