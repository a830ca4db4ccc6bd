//! The client's handle and its construction.

use std::{
    sync::{Arc, OnceLock, atomic::AtomicBool},
    time::Duration,
};

use kairn_api::{Connector, NetworkConfig, TlsConnector};
use kairn_platform::Environment;
use kairn_protocol::{
    NetworkId, Outcome, Principal, ReplicaId, ReplicaInfo, SecretKey, SignedCommand,
};
use tokio::time::Instant;
use tokio_util::task::AbortOnDropHandle;

use crate::{
    Approver, ClientError, ServerId, Submission, SubmitDelay, WriteObserver, approval::Basis,
    server_set::ServerSet, submit::SubmitterHandle,
};

const DEFAULT_TIMEOUT: Duration = Duration::from_secs(10);
/// Together with the time to detect an overdue call, this is well within the default funding timeout.
const DIRECT_COPY_DELAY: Duration = Duration::from_millis(400);

/// One principal's access to a network. Clones share connections, and the background tasks end
/// when the last clone is dropped.
#[derive(Clone)]
pub struct Client {
    pub(crate) shared: Arc<Shared>,
    pub(crate) timeout: Duration,
    /// The only replica that reads may go to.
    pub(crate) target: Option<ReplicaId>,
    pub(crate) write_observer: &'static dyn WriteObserver,
    /// See [`Self::bind_to_current_state`].
    pub(crate) basis: Option<Arc<Basis>>,
    pub(crate) approver: Option<Arc<dyn Approver>>,
}

pub(crate) struct Shared {
    pub currency: String,
    pub key: SecretKey,
    pub servers: Arc<ServerSet>,
    pub principal: OnceLock<Principal>,
    /// The next sequence of [`Client::execute`], once the ledger has been asked.
    pub next_sequence: tokio::sync::Mutex<Option<u64>>,
    /// Held while [`Client::execute`] has a command of a member's ordered stream in flight.
    pub stream_lock: tokio::sync::Mutex<()>,
    /// Whether the client has seen the network with a member's ordered streams.
    pub has_seen_ordered_streams: AtomicBool,
    pub submitter: OnceLock<SubmitterHandle>,
    _topology_poller: AbortOnDropHandle<()>,
}

impl Client {
    /// Returns a client without waiting for the network. It must be called inside a tokio runtime,
    /// and `connector` must authenticate with `key`.
    pub fn new(
        network: &NetworkConfig,
        key: SecretKey,
        environment: Environment,
        connector: Arc<dyn Connector>,
    ) -> Self {
        let servers = Arc::new(ServerSet::new(network, &key, environment, connector));
        let poller = tokio::spawn(servers.clone().poll_topology());
        let shared = Shared {
            currency: network.genesis.currency.clone(),
            key,
            servers,
            principal: OnceLock::new(),
            next_sequence: Default::default(),
            stream_lock: Default::default(),
            has_seen_ordered_streams: AtomicBool::new(false),
            submitter: OnceLock::new(),
            _topology_poller: AbortOnDropHandle::new(poller),
        };
        Self {
            shared: Arc::new(shared),
            timeout: DEFAULT_TIMEOUT,
            target: None,
            write_observer: &(),
            basis: None,
            approver: None,
        }
    }

    /// Like [`Self::new`], but also checks that the network answers and knows `key`.
    pub async fn connect(
        network: &NetworkConfig,
        key: SecretKey,
        environment: Environment,
        connector: Arc<dyn Connector>,
    ) -> Result<Self, ClientError> {
        let client = Self::new(network, key, environment, connector);
        client.get_identity().await?;
        Ok(client)
    }

    /// [`Self::new`] on the real machine, over mutual TLS.
    pub fn new_tls(network: &NetworkConfig, key: SecretKey) -> Self {
        let connector = Arc::new(TlsConnector::new(network.compute_network_id(), &key));
        Self::new(network, key, Environment::from_system(), connector)
    }

    /// [`Self::connect`] on the real machine, over mutual TLS.
    pub async fn connect_tls(network: &NetworkConfig, key: SecretKey) -> Result<Self, ClientError> {
        let client = Self::new_tls(network, key);
        client.get_identity().await?;
        Ok(client)
    }

    /// Returns a handle whose reads and commands give up after `timeout` instead of 10 s.
    pub fn with_timeout(&self, timeout: Duration) -> Self {
        Self { timeout, ..self.clone() }
    }

    /// Returns a handle whose reads and event streams make one attempt, at `replica`. Commands
    /// still use any replica.
    pub fn with_replica(&self, replica: ReplicaId) -> Self {
        Self { target: Some(replica), ..self.clone() }
    }

    /// Returns a handle that reports the commands of [`Self::execute`] and its variants.
    pub fn with_write_observer(&self, write_observer: &'static dyn WriteObserver) -> Self {
        Self { write_observer, ..self.clone() }
    }

    /// Returns a handle that sends each of the operator's commands with the approvals from `approver`.
    pub fn with_approver(&self, approver: Arc<dyn Approver>) -> Self {
        Self { approver: Some(approver), ..self.clone() }
    }

    /// See [`Self::with_timeout`].
    pub fn timeout(&self) -> Duration {
        self.timeout
    }

    pub fn network_id(&self) -> NetworkId {
        self.shared.servers.network_id
    }

    pub fn key(&self) -> &SecretKey {
        &self.shared.key
    }

    /// Returns the replicas of the network file, as amended by the latest directory query.
    pub fn list_replicas(&self) -> Vec<ReplicaInfo> {
        self.shared.servers.list_replicas()
    }

    /// Avoids `replica` for a minute, unless all others fail. For a replica that served wrong data.
    pub fn ban_replica(&self, replica: ReplicaId) {
        self.shared.servers.ban_replica(replica);
    }

    /// Queues `command` at once, and sends it until it is applied or rejected. At the timeout the
    /// result is [`ClientError::OutcomeUnknown`].
    ///
    /// Commands are sent in order of sequence, but a trade group or a refused command may be overtaken. In a
    /// member's ordered stream, none is sent while an earlier one is refused. A sequence is held back while
    /// one of its stream that is `SEQUENCE_WINDOW` below it has no outcome.
    pub fn submit(&self, command: SignedCommand) -> Submission {
        self.get_submitter().submit_command(command, self.compute_deadline())
    }

    pub(crate) fn compute_deadline(&self) -> Option<Instant> {
        Instant::now().checked_add(self.timeout)
    }

    /// Like [`Self::submit`], but it fails only if the network denies the client.
    pub fn submit_without_timeout(&self, command: SignedCommand) -> Submission {
        self.get_submitter().submit_command(command, None)
    }

    /// Like [`Self::submit_without_timeout`], but also sends `command` to a replica if it is late. It is
    /// for the answer to a funding call, which has no time to try one slow gateway after another.
    pub fn submit_urgent_command(
        &self,
        command: SignedCommand,
    ) -> impl Future<Output = Result<Outcome, ClientError>> + Send + use<> {
        let submission = self.submit_without_timeout(command.clone());
        let servers = self.shared.servers.clone();
        let submit_copy = async move {
            tokio::time::sleep(DIRECT_COPY_DELAY).await;
            let submitter =
                servers.has_gateways().then(|| SubmitterHandle::spawn(servers, false))?;
            submitter.submit_command(command, None).await.ok()
        };
        async move {
            tokio::select! {
                biased;
                result = submission => result,
                Some(outcome) = submit_copy => Ok(outcome),
            }
        }
    }

    /// Starts to connect for commands, which otherwise happens at the first one.
    pub fn open_submit_streams(&self) {
        self.get_submitter();
    }

    /// Returns the server that a command would go to now, or `None` without an open `Submit` stream.
    pub fn get_submit_server(&self) -> Option<ServerId> {
        self.shared.submitter.get()?.get_active_server()
    }

    /// Like [`Self::get_submit_server`], but `None` for a gateway.
    pub fn get_submit_replica(&self) -> Option<ReplicaId> {
        self.get_submit_server()?.to_replica()
    }

    /// Returns why the unanswered commands wait, unless they only wait for their turn.
    pub fn get_submit_delay(&self) -> Option<SubmitDelay> {
        self.shared.submitter.get()?.get_delay()
    }

    fn get_submitter(&self) -> &SubmitterHandle {
        self.shared
            .submitter
            .get_or_init(|| SubmitterHandle::spawn(self.shared.servers.clone(), true))
    }
}
