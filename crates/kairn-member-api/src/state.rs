//! What the handlers share.

use std::{
    path::PathBuf,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64},
    },
    time::{Duration, Instant},
};

use kairn_client::Directory;
use kairn_member::{
    FundingPolicy, MemberError, MemberNode, NodeHost, RequestStart, TradeIntake, books::Exposures,
};
use kairn_platform::Environment;
use kairn_protocol::{Answer, Genesis, Identity, Problem, PublicKey, Query, TradeDate};
use parking_lot::Mutex;
use tokio::sync::{Semaphore, mpsc, oneshot};

use super::{
    error::ApiError,
    freshness::{PROBE_TIMEOUT, are_books_readable, fetch_log_end, wait_while_running},
    names::Names,
    responses::ResponseLimit,
    shared_scan::SharedScan,
    shortfalls::RecentShortfalls,
    types::NetworkState,
};

/// How long a request waits for the network before it reports that the outcome is unknown.
pub(super) const NETWORK_TIMEOUT: Duration = Duration::from_secs(30);
const RETRY_INTERVAL: Duration = Duration::from_millis(100);
/// The most memory that the submissions in progress use together.
const SUBMISSION_BUDGET_BYTES: usize = 640 << 20;
const MAX_READ_RESPONSES: usize = 32;
const MAX_BULK_RESPONSES: usize = 2;

pub(crate) type RotationReply = oneshot::Sender<Result<PublicKey, MemberError>>;

#[derive(Clone)]
pub(super) struct NetworkProbe {
    pub state: NetworkState,
    pub outages: Vec<Problem>,
    pub next_close_ms: Option<u64>,
    /// The end of the log, unless no majority answered.
    pub identity: Option<Identity>,
    /// The last one that the network gave.
    pub directory: Arc<Directory>,
}

pub(crate) struct ApiState {
    pub genesis: Genesis,
    pub(super) funding: FundingPolicy,
    /// The last problems of the node itself.
    pub(super) problems: Mutex<Vec<Problem>>,
    /// When the books last advanced, as a Unix time.
    pub(super) last_event_ms: AtomicU64,
    /// The last history epoch in which a batch is known to have settled.
    pub(super) recovered_epoch: AtomicU64,
    /// `None` while the node starts, which it does again after a key rotation.
    pub node: Mutex<Option<MemberNode>>,
    pub host: Arc<NodeHost>,
    pub environment: Environment,
    /// The default for a submission.
    pub holds_conflicts: bool,
    /// See [`kairn_member::legacy::find_last_padded_date`].
    pub last_padded_date: Mutex<Option<TradeDate>>,
    /// Set until `last_padded_date` is known, on a network that can have one.
    pub is_padded_date_unknown: AtomicBool,
    /// The dates that the last look-up without a date searched.
    pub(super) retained_dates: Mutex<Vec<TradeDate>>,
    pub rotations: mpsc::Sender<(RequestStart, RotationReply)>,
    /// One permit per byte.
    pub(super) submission_budget: Arc<Semaphore>,
    /// For responses of up to a few mebibytes.
    pub(super) read_responses: ResponseLimit,
    /// For statements and large pages of pending trades.
    pub(super) bulk_responses: ResponseLimit,
    /// For pages of events with a limit above the default.
    pub(super) large_event_responses: ResponseLimit,
    /// For the queued trades. A file of holds reads those first, and must not wait for a statement.
    pub(super) queued_responses: ResponseLimit,
    /// For projections, which keep their permits while they wait for a scan.
    pub(super) projection_responses: ResponseLimit,
    pub(super) exposure_scans: SharedScan<Arc<Exposures>>,
    pub(super) recent_shortfalls: RecentShortfalls,
    /// Serialises the changes of agreements, each of which reads the modes that the last one set.
    pub(super) agreement_lock: tokio::sync::Mutex<()>,
    /// When the last probe ended, and its result. It is held during a probe.
    last_probe: tokio::sync::Mutex<Option<(Instant, NetworkProbe)>>,
}

impl ApiState {
    pub fn new(
        genesis: Genesis,
        (funding, holds_conflicts): (FundingPolicy, bool),
        rotations: mpsc::Sender<(RequestStart, RotationReply)>,
        environment: Environment,
        data_directory: PathBuf,
    ) -> Arc<Self> {
        Arc::new(Self {
            genesis,
            funding,
            problems: Mutex::default(),
            last_event_ms: AtomicU64::new(0),
            recovered_epoch: AtomicU64::new(0),
            node: Mutex::new(None),
            host: NodeHost::new(environment.clone(), data_directory),
            environment,
            holds_conflicts,
            last_padded_date: Default::default(),
            is_padded_date_unknown: AtomicBool::new(false),
            retained_dates: Mutex::default(),
            rotations,
            submission_budget: Arc::new(Semaphore::new(SUBMISSION_BUDGET_BYTES)),
            read_responses: ResponseLimit::new(MAX_READ_RESPONSES),
            bulk_responses: ResponseLimit::new(MAX_BULK_RESPONSES),
            large_event_responses: ResponseLimit::new(MAX_BULK_RESPONSES),
            queued_responses: ResponseLimit::new(MAX_BULK_RESPONSES),
            projection_responses: ResponseLimit::new(MAX_READ_RESPONSES),
            exposure_scans: SharedScan::default(),
            recent_shortfalls: RecentShortfalls::default(),
            agreement_lock: Default::default(),
            last_probe: Default::default(),
        })
    }

    pub(super) fn get_node(&self) -> Result<MemberNode, ApiError> {
        self.node.lock().clone().ok_or_else(|| self.create_starting_error())
    }

    /// Unlike [`Self::get_node`], it can succeed before the node has reached the network.
    pub(super) fn get_intake(&self) -> Result<TradeIntake, ApiError> {
        let intake = self.get_node().ok().map(|node| node.get_intake());
        intake.or_else(|| self.host.get_intake()).ok_or_else(|| self.create_starting_error())
    }

    pub(super) fn create_starting_error(&self) -> ApiError {
        match &*self.host.activation_problem.lock() {
            Some(problem) => ApiError::unavailable(problem),
            None => ApiError::unavailable("the member node is waiting for the cluster"),
        }
    }

    /// Returns whether the node's policy answers funding calls.
    pub(super) fn is_funding_enabled(&self, node: &MemberNode) -> bool {
        self.funding.batch_cash_limit.is_some() && node.is_funding_enabled()
    }

    /// Without a calendar, it is the UTC date of this machine.
    pub(super) fn get_business_date(&self, books: &kairn_member::Books) -> TradeDate {
        let utc_date = TradeDate::from_time_ms(self.environment.get_time_ms());
        books.get_business_day().map_or(utc_date, |day| day.date)
    }

    /// Books that are still catching up would show old balances as current.
    pub(super) fn get_ready_node(&self) -> Result<MemberNode, ApiError> {
        let node = Some(self.get_node()?).filter(are_books_readable);
        node.ok_or_else(ApiError::books_behind)
    }

    /// Returns the node once its books show all that the network had applied before this call.
    pub(super) async fn get_current_node(&self) -> Result<MemberNode, ApiError> {
        let node = self.get_node()?;
        let log_index = fetch_log_end(&node).await?;
        let caught_up = node.context().wait_for_progress(|progress| progress.cursor >= log_index);
        wait_while_running(&node, NETWORK_TIMEOUT, caught_up)
            .await
            .ok_or_else(ApiError::books_behind)?;
        Ok(node)
    }

    /// Repeats [`Self::get_current_node`] until it succeeds, also across a key rotation.
    pub(super) async fn wait_for_current_node(&self) -> MemberNode {
        loop {
            match self.get_current_node().await {
                Ok(node) => return node,
                Err(_) => tokio::time::sleep(RETRY_INTERVAL).await,
            }
        }
    }

    /// Runs `convert` on another thread. If it meets a member or an asset that the cached directory
    /// lacks, it runs again after a refresh, so the usual request needs no query.
    pub(super) async fn convert<I: Send + Sync + 'static, T: Send + 'static>(
        &self,
        node: &MemberNode,
        input: impl Into<Arc<I>>,
        convert: impl Fn(&Names, &I) -> T + Copy + Send + Sync + 'static,
    ) -> Result<T, ApiError> {
        let input = input.into();
        let run = |directory| {
            let (input, names) = (input.clone(), Names::new(directory, node.member_id()));
            self.environment.run_blocking(move || (convert(&names, &input), names.has_missed()))
        };
        if let (output, false) = run(node.context().directory.get()).await {
            return Ok(output);
        }
        Ok(run(node.context().directory.refresh(node.client()).await?).await.0)
    }

    /// Runs `job` on another thread, unless it `is_small`: two changes of thread would then take longer.
    pub(super) async fn run_sized_job<T: Send + 'static>(
        &self,
        is_small: bool,
        job: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        if is_small { job() } else { self.environment.run_blocking(job).await }
    }

    /// Asks a majority of replicas. Concurrent calls share one query, since `/readyz` needs no token.
    pub(super) async fn probe_network(&self, node: &MemberNode) -> NetworkProbe {
        let arrival_time = Instant::now();
        let mut last_probe = self.last_probe.lock().await;
        if let Some((end_time, probe)) = &*last_probe
            && *end_time >= arrival_time
        {
            return probe.clone();
        }
        let client = node.client().with_timeout(PROBE_TIMEOUT);
        let (network, identity, problems, status, _) = tokio::join!(
            client.get_network(),
            client.get_identity(),
            client.query(&Query::Problems),
            client.get_status(),
            tokio::time::timeout(PROBE_TIMEOUT, node.context().directory.refresh(&client)),
        );
        let state = match network {
            Ok(network) if network.is_paused => NetworkState::Paused,
            Ok(_) => NetworkState::Running,
            Err(_) => NetworkState::Unreachable,
        };
        let mut outages = if let Ok(Answer::Problems(it)) = problems { it } else { Vec::new() };
        // These concern only the replica that answered, and `state` tells whether a majority serves.
        outages.retain(|outage| !matches!(&*outage.code, "no_majority" | "not_serving"));
        let next_close_ms = status.ok().and_then(|status| status.pipeline.next_close_ms);
        let probe = NetworkProbe {
            state,
            outages,
            next_close_ms,
            identity: identity.ok(),
            directory: node.context().directory.get(),
        };
        last_probe.insert((Instant::now(), probe)).1.clone()
    }
}
