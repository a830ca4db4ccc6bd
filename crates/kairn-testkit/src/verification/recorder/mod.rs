//! Provisions a network, loads it, drains it, and records every exchange.

mod load;
mod probe;
mod provision;
mod workload;

use std::{
    path::PathBuf,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    time::Duration,
};

use anyhow::{Context as _, ensure};
use futures::future::try_join_all;
use kairn_api::{Connector, NetworkConfig};
use kairn_client::Client;
use kairn_member::{FundingDecision, FundingPolicy, MemberNode, NodeConfig};
use kairn_platform::Environment;
use kairn_protocol::{
    BatchId, Command, LogIndex, MemberAdmission, MemberId, SecretKey, StreamId, TradeDate, TradeId,
};
use parking_lot::Mutex;
use tokio::{
    sync::{mpsc, watch},
    task::JoinSet,
    time::{Instant, timeout},
};
use tokio_util::{sync::CancellationToken, task::TaskTracker};

use self::workload::{AMPLE_AMOUNT, Workload};
use crate::verification::{Exchange, MemberRecorder, Record, RecordSink, reader::ReplicaReader};

/// Clients retry through any outage; only [`Options::timeout`] ends a run.
const CLIENT_TIMEOUT: Duration = Duration::from_secs(86_400);

pub struct Options {
    pub seed: u64,
    /// Trades per second, on average.
    pub rate: u64,
    pub duration: Duration,
    pub instrument_count: u32,
    pub batch_interval_ms: u64,
    /// The limit for provisioning, and again for the drain.
    pub timeout: Duration,
    /// The parent of the member nodes' data directories.
    pub data_directory: PathBuf,
}

/// The private keys of a test network that has not been provisioned.
pub struct Keys {
    pub operator: SecretKey,
    pub central_bank: SecretKey,
    pub depository: SecretKey,
    pub auditor: SecretKey,
    /// At least four. The last runs no node: it sends trades straight to each replica.
    pub members: Vec<(MemberAdmission, SecretKey)>,
}

/// Creates the connector of the principal with the given key.
type ConnectorFactory = dyn Fn(&SecretKey) -> Arc<dyn Connector> + Send + Sync;

/// The real or in-memory machine on which the recorder runs.
pub struct Platform {
    pub network: NetworkConfig,
    pub environment: Environment,
    pub create_connector: Box<ConnectorFactory>,
}

impl Platform {
    fn create_client(&self, key: &SecretKey) -> Client {
        let connector = (self.create_connector)(key);
        Client::new(&self.network, key.clone(), self.environment.clone(), connector)
            .with_timeout(CLIENT_TIMEOUT)
    }
}

/// What the recorder's tasks share.
struct Recorder {
    sink: mpsc::UnboundedSender<Record>,
    start: Instant,
    start_us: u64,
    trade_date: TradeDate,
    central_bank: Client,
    depository: Client,
    auditor: Client,
    is_draining: AtomicBool,
    last_acknowledged: Mutex<Option<TradeId>>,
    /// The requests that wait for an answer.
    requests: TaskTracker,
    /// Makes those requests record that they got none.
    abandon: CancellationToken,
}

impl Recorder {
    /// Waits for `request`, unless the run is abandoned first.
    async fn wait_for_answer<T, E: ToString>(
        &self,
        request: impl Future<Output = Result<T, E>>,
    ) -> Result<T, String> {
        let answer = self.abandon.run_until_cancelled(request).await.ok_or("no answer")?;
        answer.map_err(|error| error.to_string())
    }

    async fn record_stream(
        self: Arc<Self>,
        client: Client,
        stream: StreamId,
        cursor: watch::Sender<LogIndex>,
    ) {
        let mut events = client.subscribe(stream, 0);
        loop {
            let page = match events.next_page().await {
                Ok(page) => page,
                Err(error) => {
                    return self
                        .record_event(Exchange::Failure(format!("stream {stream}: {error}")));
                }
            };
            let kairn_client::EventPage { replica, through_index, frames } = page;
            self.record_event(Exchange::Page { stream, replica, through_index, frames });
            cursor.send_replace(through_index);
        }
    }
}

impl RecordSink for Recorder {
    fn get_time_us(&self) -> u64 {
        self.start_us + self.start.elapsed().as_micros() as u64
    }

    fn write_record(&self, record: Record) {
        // A closed sink means that the writer failed, which the caller learns from the writer.
        let _ = self.sink.send(record);
    }
}

/// Runs one whole test on a fresh network, and sends its records to `sink`. An error is recorded too.
pub async fn record_run(
    platform: Platform,
    keys: Keys,
    options: Options,
    sink: mpsc::UnboundedSender<Record>,
) -> anyhow::Result<()> {
    ensure!(
        keys.members.len() >= 4,
        "the network has {} members, expected at least 4",
        keys.members.len()
    );
    let time_ms = platform.environment.get_time_ms();
    let recorder = Arc::new(Recorder {
        sink,
        start: Instant::now(),
        start_us: time_ms * 1000,
        trade_date: TradeDate::from_time_ms(time_ms),
        central_bank: platform.create_client(&keys.central_bank),
        depository: platform.create_client(&keys.depository),
        auditor: platform.create_client(&keys.auditor),
        is_draining: AtomicBool::new(false),
        last_acknowledged: Mutex::new(None),
        requests: TaskTracker::new(),
        abandon: CancellationToken::new(),
    });
    let genesis = Box::new(platform.network.genesis.clone());
    recorder.record_event(Exchange::Started { genesis, member_count: keys.members.len() as u16 });
    let result = run_phases(&recorder, &platform, &keys, &options).await;
    recorder.abandon.cancel();
    recorder.requests.close();
    recorder.requests.wait().await;
    recorder.record_event(match &result {
        Ok(batch_id) => Exchange::Finished { batch_id: *batch_id, is_drained: true },
        Err(error) => Exchange::Failure(format!("{error:#}")),
    });
    result.map(drop)
}

async fn run_phases(
    recorder: &Arc<Recorder>,
    platform: &Platform,
    keys: &Keys,
    options: &Options,
) -> anyhow::Result<BatchId> {
    let mut workload = Workload::new(options, keys.members.len() - 1);
    let provisioning = provision::provision_network(recorder, platform, keys, options, &workload);
    let nodes =
        timeout(options.timeout, provisioning).await.context("provisioning timed out")??;

    let mut background = JoinSet::new();
    let mut cursors = Vec::new();
    for stream in 0..=keys.members.len() {
        let (sender, cursor) = watch::channel(0);
        // A member's own client spreads the subscriptions over the replicas.
        let node = stream.checked_sub(1).and_then(|index| nodes.get(index));
        let client = node.map_or(&recorder.auditor, MemberNode::client).clone();
        background.spawn(recorder.clone().record_stream(client, StreamId(stream as u32), sender));
        cursors.push(cursor);
    }
    for node in &nodes {
        let (recorder, node) = (recorder.clone(), node.clone());
        background.spawn(async move {
            let error = node.wait_for_failure().await;
            recorder.record_event(Exchange::Failure(format!("node {}: {error}", node.member_id())));
        });
    }
    let reader = Arc::new(ReplicaReader {
        auditor: recorder.auditor.clone(),
        connector: (platform.create_connector)(&keys.auditor),
        sink: recorder.clone(),
    });
    for replica in platform.network.replicas.iter().map(|replica| replica.id) {
        let (reader, recorder) = (reader.clone(), recorder.clone());
        let member_count = nodes.len() as u16;
        let get_trade = move || Some((recorder.trade_date, (*recorder.last_acknowledged.lock())?));
        background.spawn(async move { reader.probe_reads(replica, member_count, get_trade).await });
    }
    let prober = probe::Prober::start(recorder, platform, keys, &workload).await?;

    tracing::info!("the load starts");
    load::drive_load(recorder, &nodes, &mut workload, options).await;
    tracing::info!("the load has ended; draining");
    let drain = async {
        let batch_id = drain_trades(recorder, &nodes, &workload).await?;
        tracing::info!(%batch_id, "every trade has settled; reading every replica");
        prober.record_end();
        let member_count = keys.members.len() as u16;
        reader.read_final_state(member_count, batch_id).await;
        let log_index = recorder.auditor.get_identity().await?.log_index;
        for replica in &platform.network.replicas {
            for stream in (0..=member_count.into()).map(StreamId) {
                reader.record_stream_copy(replica, stream, log_index).await?;
            }
        }
        for cursor in &mut cursors {
            cursor.wait_for(|cursor| *cursor >= log_index).await?;
        }
        Ok(batch_id)
    };
    timeout(options.timeout, drain).await.context("the drain timed out")?
}

async fn start_node(
    recorder: &Arc<Recorder>,
    platform: &Platform,
    member: MemberId,
    data_directory: PathBuf,
    key: &SecretKey,
) -> anyhow::Result<MemberNode> {
    let observer = Arc::new(MemberRecorder::new(member, recorder.clone()));
    let recorder = recorder.clone();
    let funding_rule = observer.wrap_funding_rule(Arc::new(move |member, call| {
        if !recorder.is_draining.load(Ordering::Relaxed) {
            return workload::decide_funding(member, call);
        }
        Some(FundingDecision { cash_cap: call.worst_case_cash as u64, delivery_caps: Vec::new() })
    }));
    let config = NodeConfig {
        network: platform.network.clone(),
        data_directory,
        funding: FundingPolicy::default(),
        funding_rule: Some(funding_rule),
    };
    let (environment, connector) = (platform.environment.clone(), (platform.create_connector)(key));
    Ok(MemberNode::start(config, key.clone(), environment, connector, Some(observer)).await?)
}

/// Ends every shortage, and returns a batch by which the nodes have no pending trade. A trade that
/// the network lost can therefore not pass as one that is still rolling.
async fn drain_trades(
    recorder: &Arc<Recorder>,
    nodes: &[MemberNode],
    workload: &Workload,
) -> anyhow::Result<BatchId> {
    recorder.is_draining.store(true, Ordering::Relaxed);
    recorder.requests.close();
    recorder.requests.wait().await;
    let mut deposits = workload.list_deposits();
    deposits.retain(|deposit| deposit.amount < AMPLE_AMOUNT);
    deposits.iter_mut().for_each(|deposit| deposit.amount = AMPLE_AMOUNT);
    recorder.send_deposits(deposits).await;
    try_join_all(nodes.iter().map(|node| node.execute_command(Command::ReportReady, None))).await?;

    let mut batch_id = recorder.auditor.get_identity().await?.settled_batch;
    loop {
        batch_id = batch_id.next();
        let mut pending_count = 0;
        for node in nodes {
            node.wait_for_batch(batch_id).await?;
            pending_count += node.read_books(|books| books.count_pending()).await;
        }
        if pending_count == 0 {
            break;
        }
    }
    for node in nodes {
        MemberRecorder::new(node.member_id(), recorder.clone()).record_end(node).await;
    }
    Ok(recorder.auditor.get_identity().await?.settled_batch)
}
