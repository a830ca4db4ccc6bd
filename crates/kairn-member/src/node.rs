//! Starts a member node's tasks, and is the handle on them.

use std::{
    path::PathBuf,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
    time::Duration,
};

use kairn_api::{Connector, NetworkConfig};
use kairn_client::Client;
use kairn_platform::Environment;
use kairn_protocol::{
    BatchId, Command, Genesis, MemberId, NetworkId, Principal, Receipt, RequestKey, SecretKey,
};
use parking_lot::Mutex;
use tokio::{
    sync::{Notify, RwLock, Semaphore, mpsc, watch},
    task::JoinSet,
};
use tokio_util::{sync::CancellationToken, task::AbortOnDropHandle};

use crate::{
    Books, FundingPolicy, FundingRule, MAX_QUEUED_TRADES, MemberError, NewTrade, Observer,
    Submission,
    context::{Context, Progress},
    continuity::{check_identity, monitor_continuity, wait_for_identity},
    disk::{Disk, ValueFile},
    follower::{archive_batches, follow_stream},
    funding::{Funder, FundingSwitch, HoldOwners},
    metrics::Metrics,
    outbox::{Fence, Message, OutboxLog, QueuedTrades, Sender, place_fence},
};

/// The longest time for which a record that nobody waits for stays off the disk.
const OUTBOX_FLUSH_DELAY: Duration = Duration::from_millis(250);
/// The most pages of settled batches that wait for the disk before the stream pauses.
const MAX_ARCHIVE_JOBS: usize = 8;

#[derive(Clone)]
pub struct NodeConfig {
    pub network: NetworkConfig,
    pub data_directory: PathBuf,
    pub funding: FundingPolicy,
    pub funding_rule: Option<FundingRule>,
}

/// A handle on a running member node. Dropping the last clone ends its tasks, as a crash would.
#[derive(Clone)]
pub struct MemberNode(Arc<Node>);

struct Node {
    context: Arc<Context>,
    queue_permits: Arc<Semaphore>,
    funding_switch: Arc<FundingSwitch>,
    requires_own_record: bool,
    stop_request: CancellationToken,
    /// Set once all tasks have ended.
    failure: watch::Receiver<Option<MemberError>>,
    _supervisor: AbortOnDropHandle<()>,
}

impl MemberNode {
    /// Recovers `config.data_directory`, and waits for as long as the cluster is unavailable.
    pub async fn start(
        config: NodeConfig,
        key: SecretKey,
        environment: Environment,
        connector: Arc<dyn Connector>,
        observer: Option<Arc<dyn Observer>>,
    ) -> Result<Self, MemberError> {
        let disk = Disk::open(environment.clone(), config.data_directory).await?;
        let client = Client::new(&config.network, key, environment, connector);
        let identity = wait_for_identity(&client).await?;
        let Principal::Member(member) = identity.principal else {
            return Err(MemberError::NotMember(identity.principal));
        };
        client.open_submit_streams();
        let network_id = client.network_id();
        let recovery = disk.run(move |disk| {
            claim_directory(disk, network_id, member)?;
            Ok((disk.open_archive()?, FundingSwitch::load(disk)?, HoldOwners::read_stored(disk)?))
        });
        let ((checkpoint, held), funding_switch, policy_holds) = recovery.await?;
        let books = checkpoint
            .map_or_else(|| Books::new(&config.network.genesis, member), Books::from_checkpoint);
        let (outbox, recovered) = OutboxLog::open(&disk, books.settled_batch()).await?;
        let progress = Progress::new(&books, held, identity.log_index);
        let rules_version = config.network.genesis.rules_version;
        let fence =
            Fence::open(&disk, progress.checkpoint_cursor, identity.next_sequence, rules_version)
                .await?;
        let (messages, message_receiver) = mpsc::unbounded_channel();
        let context = Arc::new(Context {
            member,
            client,
            disk,
            outbox,
            observer,
            metrics: Metrics::default(),
            books: Arc::new(RwLock::new(books)),
            progress: watch::Sender::new(progress),
            archived_batch: watch::Sender::new(progress.settled_batch),
            identity: Mutex::new(identity),
            fence,
            funding_changed: Notify::new(),
            hold_owners: HoldOwners::new(policy_holds, recovered.list_requested_holds()),
            messages,
            applied_sequence: AtomicU64::new(0),
        });
        let sender = Sender::new(context.clone(), recovered, identity.next_sequence);
        check_identity(&identity, &progress, context.applied_sequence.load(Ordering::Relaxed))?;

        let requires_own_record = config.funding.requires_own_record;
        let funder = Funder::new(
            context.clone(),
            config.funding,
            config.funding_rule,
            funding_switch.clone(),
        );
        let mut tasks = JoinSet::new();
        tasks.spawn(sender.run(message_receiver));
        tasks.spawn(funder.run());
        tasks.spawn(funding_switch.clone().report_settings(context.clone()));
        tasks.spawn(maintain_books(context.clone(), config.network.genesis));
        let queue_permits = Arc::new(Semaphore::new(MAX_QUEUED_TRADES));
        let stop_request = CancellationToken::new();
        let (failure_sender, failure) = watch::channel(None);
        let supervisor = supervise_tasks(tasks, stop_request.clone(), failure_sender);
        let _supervisor = AbortOnDropHandle::new(tokio::spawn(supervisor));
        Ok(Self(Arc::new(Node {
            context,
            queue_permits,
            funding_switch,
            requires_own_record,
            stop_request,
            failure,
            _supervisor,
        })))
    }

    pub fn member_id(&self) -> MemberId {
        self.0.context.member
    }

    pub fn client(&self) -> &Client {
        &self.0.context.client
    }

    pub(crate) fn context(&self) -> &Arc<Context> {
        &self.0.context
    }

    /// Queues `trades` behind all earlier ones. It waits only while [`MAX_QUEUED_TRADES`] are
    /// queued.
    pub async fn submit_trades(&self, trades: Vec<NewTrade>) -> Result<Submission, MemberError> {
        let permit_count = trades.len().min(MAX_QUEUED_TRADES) as u32;
        let permit = self.0.queue_permits.clone().acquire_many_owned(permit_count).await;
        let (queued, submission) =
            QueuedTrades::new(trades, permit.map_err(|_| MemberError::Stopped)?);
        self.0.context.send_message(Message::Trades(queued))?;
        Ok(submission)
    }

    /// Stores `command`, and sends it until it has a final outcome, also across a restart. A later
    /// call with the same `idempotency_key` gets the first one's result.
    pub async fn execute_command(
        &self,
        command: Command,
        idempotency_key: Option<&str>,
    ) -> Result<Receipt, MemberError> {
        let key = idempotency_key.map(|key| RequestKey::new(key.as_bytes(), &command));
        self.0.context.execute_back_office_command(command, key).await
    }

    pub(crate) fn requires_own_record(&self) -> bool {
        self.0.requires_own_record
    }

    pub fn is_funding_enabled(&self) -> bool {
        self.0.funding_switch.is_enabled() && self.0.context.progress.borrow().is_funding_enabled
    }

    /// Stops or resumes answering funding calls. Authorisations already given stay.
    ///
    /// It returns once the network has recorded the setting, which then survives a lost disk. A stop
    /// applies on this node at once, also without a network.
    pub async fn set_funding_enabled(&self, is_enabled: bool) -> Result<(), MemberError> {
        tokio::select! {
            biased;
            result = self.0.funding_switch.set_enabled(&self.0.context, is_enabled) => result,
            _ = self.wait_for_failure() => Err(MemberError::Stopped),
        }
    }

    /// Runs `read` on the books, which do not advance meanwhile.
    pub async fn read_books<T: Send + 'static>(
        &self,
        read: impl FnOnce(&Books) -> T + Send + 'static,
    ) -> T {
        self.0.context.read_books(read).await
    }

    /// Returns whether the node runs, and its books have caught up.
    pub fn is_ready(&self) -> bool {
        self.0.failure.borrow().is_none() && self.0.context.progress.borrow().is_current()
    }

    /// Waits until the statement of `batch_id` is verified and booked.
    pub async fn wait_for_batch(&self, batch_id: BatchId) -> Result<(), MemberError> {
        let booked =
            self.0.context.wait_for_progress(|progress| progress.settled_batch >= batch_id);
        tokio::select! {
            biased;
            () = booked => Ok(()),
            error = self.wait_for_failure() => Err(error),
        }
    }

    /// Waits until the node stops, and returns why.
    pub async fn wait_for_failure(&self) -> MemberError {
        let mut failure = self.0.failure.clone();
        let failure = failure.wait_for(Option::is_some).await;
        failure.ok().and_then(|error| error.clone()).unwrap_or(MemberError::Stopped)
    }

    /// Ends the tasks, stores the outbox, and releases the data directory.
    pub async fn shut_down(&self) {
        self.0.stop_request.cancel();
        self.wait_for_failure().await;
        match self.0.context.outbox.flush().await {
            Ok(()) | Err(MemberError::Stopped) => {}
            Err(error) => tracing::error!(%error, "cannot store the outbox"),
        }
        self.0.context.disk.close().await;
    }
}

/// Resending another member's or network's outbox would sign its commands with this key.
fn claim_directory(
    disk: &Disk,
    network_id: NetworkId,
    member: MemberId,
) -> Result<(), MemberError> {
    let file = ValueFile::new("owner", b"KAIRNMOW");
    match disk.read::<(NetworkId, MemberId)>(&file)? {
        None => disk.write(&file, &(network_id, member)),
        Some(owner) if owner == (network_id, member) => Ok(()),
        Some(_) => Err(MemberError::ForeignDataDirectory),
    }
}

async fn maintain_books(context: Arc<Context>, genesis: Genesis) -> Result<(), MemberError> {
    let (job_sender, job_receiver) = mpsc::channel(MAX_ARCHIVE_JOBS);
    let result = tokio::try_join!(
        follow_stream(&context, &genesis, job_sender),
        archive_batches(&context, job_receiver),
        monitor_continuity(&context),
        place_fence(&context),
        flush_outbox_periodically(&context),
    );
    result.map(drop)
}

async fn flush_outbox_periodically(context: &Context) -> Result<(), MemberError> {
    loop {
        context.outbox.appended.notified().await;
        tokio::time::sleep(OUTBOX_FLUSH_DELAY).await;
        context.outbox.flush().await?;
    }
}

/// Ends all `tasks` when one fails, and publishes the cause.
async fn supervise_tasks(
    mut tasks: JoinSet<Result<(), MemberError>>,
    stop_request: CancellationToken,
    failure: watch::Sender<Option<MemberError>>,
) {
    let error = loop {
        match stop_request.run_until_cancelled(tasks.join_next()).await.flatten() {
            // This task only noticed that another one had failed.
            Some(Ok(Ok(()) | Err(MemberError::Stopped))) => {}
            Some(Ok(Err(error))) => {
                tracing::error!(%error, "the member node stops");
                break error;
            }
            Some(Err(error)) if error.is_panic() => std::panic::resume_unwind(error.into_panic()),
            Some(Err(_)) | None => break MemberError::Stopped,
        }
    };
    tasks.shutdown().await;
    failure.send_replace(Some(error));
}
