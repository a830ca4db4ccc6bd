//! What the handlers share.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use kairn_client::{ClientError, DirectoryCache};
use kairn_protocol::{Genesis, PublicKey};
use parking_lot::Mutex;
use tokio::sync::{Semaphore, mpsc, oneshot};

use super::{error::ApiError, names::Names, responses::ResponseLimit, types::NetworkState};
use crate::{MemberError, MemberNode};

/// How long a request waits for the network before it reports that the outcome is unknown.
pub(super) const NETWORK_TIMEOUT: Duration = Duration::from_secs(30);
const PROBE_TIMEOUT: Duration = Duration::from_secs(2);
/// The most memory that the submissions in progress use together.
const SUBMISSION_BUDGET_BYTES: usize = 640 << 20;
const MAX_READ_RESPONSES: usize = 32;
const MAX_BULK_RESPONSES: usize = 2;

pub(crate) type RotationReply = oneshot::Sender<Result<PublicKey, MemberError>>;

pub(crate) struct ApiState {
    pub genesis: Genesis,
    /// `None` while the node starts, which it does again after a key rotation.
    pub node: Mutex<Option<MemberNode>>,
    pub rotations: mpsc::Sender<RotationReply>,
    /// One permit per byte.
    pub(super) submission_budget: Arc<Semaphore>,
    /// For responses of up to a few mebibytes.
    pub(super) read_responses: ResponseLimit,
    /// For statements and large pages of pending trades.
    pub(super) bulk_responses: ResponseLimit,
    /// Serialises the changes of agreements, each of which reads the modes that the last one set.
    pub(super) agreement_lock: tokio::sync::Mutex<()>,
    /// When the last probe ended, and its result. It is held during a probe.
    last_probe: tokio::sync::Mutex<Option<(Instant, NetworkState)>>,
    directory: DirectoryCache,
}

impl ApiState {
    pub fn new(genesis: Genesis, rotations: mpsc::Sender<RotationReply>) -> Arc<Self> {
        Arc::new(Self {
            genesis,
            node: Mutex::new(None),
            rotations,
            submission_budget: Arc::new(Semaphore::new(SUBMISSION_BUDGET_BYTES)),
            read_responses: ResponseLimit::new(MAX_READ_RESPONSES),
            bulk_responses: ResponseLimit::new(MAX_BULK_RESPONSES),
            agreement_lock: Default::default(),
            last_probe: Default::default(),
            directory: DirectoryCache::default(),
        })
    }

    pub(super) fn get_node(&self) -> Result<MemberNode, ApiError> {
        let node = self.node.lock().clone();
        node.ok_or_else(|| ApiError::unavailable("the member node is waiting for the cluster"))
    }

    /// Books that are still catching up would show old balances as current.
    pub(super) fn get_ready_node(&self) -> Result<MemberNode, ApiError> {
        let node = Some(self.get_node()?).filter(MemberNode::is_ready);
        node.ok_or_else(|| ApiError::unavailable("the member node is reading its event stream"))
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
            let job = move || (convert(&names, &input), names.has_missed());
            node.context().disk.environment.run_blocking(job)
        };
        if let (output, false) = run(self.directory.get()).await {
            return Ok(output);
        }
        Ok(run(self.directory.refresh(node.client()).await?).await.0)
    }

    /// Asks a majority of replicas. Concurrent calls share one query, since `/readyz` needs no token.
    pub(super) async fn probe_network(&self, node: &MemberNode) -> NetworkState {
        let arrival_time = Instant::now();
        let mut last_probe = self.last_probe.lock().await;
        if let Some((_, state)) = last_probe.filter(|(end_time, _)| *end_time >= arrival_time) {
            return state;
        }
        let client = node.client().with_timeout(PROBE_TIMEOUT);
        let state = match client.get_network().await {
            Ok(network) if network.is_paused => NetworkState::Paused,
            Ok(_) => NetworkState::Running,
            // A replica that does not know the query cannot be paused.
            Err(ClientError::InvalidRequest(_)) if client.get_identity().await.is_ok() => {
                NetworkState::Running
            }
            Err(_) => NetworkState::Unreachable,
        };
        last_probe.insert((Instant::now(), state)).1
    }

    pub(super) async fn get_retention_days(&self, node: &MemberNode) -> Result<u16, ApiError> {
        Ok(self.directory.refresh(node.client()).await?.parameters().retention_days)
    }
}
