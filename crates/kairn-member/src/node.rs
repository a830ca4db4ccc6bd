//! Starts a member node's tasks, and is the handle on them.

use std::{path::PathBuf, sync::Arc, time::Duration};

use kairn_api::{Connector, NetworkConfig};
use kairn_client::Client;
use kairn_outbox::{NewRow, NewTrade, OutboxState, RequestOrder, RequestStart, Submission};
use kairn_platform::Environment;
use kairn_protocol::{
    BatchId, Command, Genesis, HistoryEpoch, HistoryEpochId, Instruction, InstructionOutcome,
    MemberId, NetworkId, NodeEpoch, Principal, Receipt, RequestKey, Rules, SecretKey,
};
use parking_lot::Mutex;
use tokio::{
    sync::{Notify, RwLock, mpsc, watch},
    task::JoinSet,
};
use tokio_util::{sync::CancellationToken, task::AbortOnDropHandle};

use crate::{
    Books, FundingPolicy, FundingRule, InstructedTrade, MemberError, NodeHost, Observer,
    OutboxStatus, TradeIntake,
    activation::{ActivationProblem, report_rules, wait_for_required_rules},
    archive::{ArchiveWriter, Backfill},
    context::{Context, Progress},
    continuity::{
        check_epoch, check_identity, check_trade_stream, get_answered_sequences,
        monitor_continuity, retry_query, store_outbox_epoch, wait_for_epochs, wait_for_identity,
    },
    disk::{Disk, ValueFile},
    event_consumer::consume_events,
    funding::{
        Funder, FundingSwitch, invalidate_discarded_stops, register_sweep_threshold,
        send_early_stops,
    },
    host::{OpenIntake, store_names, store_new_names},
    last_run::{check_last_run, end_run, read_last_epoch},
    lease::answer_renewal_requests,
    legacy::{check_directory_age, release_matched_holds},
    metrics::Metrics,
    outbox::{Outbox, compare_rows_with_books, send_commands, watch_delays},
    peer::{PeerLink, PeerSetup, copy_to_peer, serve_peer},
    remote_checkpoint::restore_checkpoint,
    role::{PromotionRequest, RoleManager, promote_node},
    role_state::NodeRole,
    takeover::take_over_on_expiry,
};

/// A takeover then takes less than the default interval between batches.
pub(crate) const DEFAULT_LEASE_TIMEOUT: Duration = Duration::from_secs(8);

#[derive(Clone)]
pub struct NodeConfig {
    pub network: NetworkConfig,
    pub data_directory: PathBuf,
    pub funding: FundingPolicy,
    pub funding_rule: Option<FundingRule>,
    /// The link to the member's other node.
    pub peer: Option<PeerSetup>,
}

#[derive(Clone, Copy, Debug)]
pub struct NodeOptions {
    /// Whether the node starts as a standby. Once it has taken over, it stays active across
    /// restarts until another node takes over.
    pub is_standby: bool,
    /// Whether a submission whose terms conflict with the counterparty's holds that party's trade.
    pub holds_conflicts: bool,
    /// While it is not active, the node takes over from one that has signed nothing for this long. With `None`, only
    /// [`MemberNode::promote`] makes it active.
    pub lease_timeout: Option<Duration>,
}

impl Default for NodeOptions {
    fn default() -> Self {
        Self {
            is_standby: false,
            holds_conflicts: true,
            lease_timeout: Some(DEFAULT_LEASE_TIMEOUT),
        }
    }
}

/// A handle on a running member node. Dropping the last clone ends its tasks, as a crash would.
#[derive(Clone)]
pub struct MemberNode(Arc<Node>);

struct Node {
    context: Arc<Context>,
    promotions: mpsc::Sender<PromotionRequest>,
    requires_own_record: bool,
    holds_conflicts: bool,
    /// See [`MemberNode::scan_books`].
    scan_lock: Arc<tokio::sync::Mutex<()>>,
    /// Present until the node has shut down, if it has a [`NodeHost`].
    intake: Mutex<Option<OpenIntake>>,
    stop_request: CancellationToken,
    /// Set once all tasks have ended.
    failure: watch::Receiver<Option<MemberError>>,
    _supervisor: AbortOnDropHandle<()>,
}

impl MemberNode {
    /// [`Self::start_with_options`] with the default options.
    pub async fn start(
        config: NodeConfig,
        key: SecretKey,
        environment: Environment,
        connector: Arc<dyn Connector>,
        observer: Option<Arc<dyn Observer>>,
    ) -> Result<Self, MemberError> {
        let options = NodeOptions::default();
        Self::start_with_options(config, options, key, environment, connector, observer).await
    }

    /// Recovers `config.data_directory` and takes a [`NodeRole`]. It waits for as long as the cluster is
    /// unavailable, or has earlier rules than the node needs.
    pub async fn start_with_options(
        config: NodeConfig,
        options: NodeOptions,
        key: SecretKey,
        environment: Environment,
        connector: Arc<dyn Connector>,
        observer: Option<Arc<dyn Observer>>,
    ) -> Result<Self, MemberError> {
        Self::start_in_process((config, options), key, environment, connector, observer, None).await
    }

    /// Like [`Self::start_with_options`]. A process with an API passes its `host`, whose intake can take trades before
    /// this returns.
    pub async fn start_in_process(
        (config, options): (NodeConfig, NodeOptions),
        key: SecretKey,
        environment: Environment,
        connector: Arc<dyn Connector>,
        observer: Option<Arc<dyn Observer>>,
        host: Option<&Arc<NodeHost>>,
    ) -> Result<Self, MemberError> {
        let disk = Disk::open(environment.clone(), config.data_directory).await?;
        let genesis = config.network.genesis.clone();
        disk.run(move |disk| check_directory_age(disk, &genesis)).await?;
        let link_peer = |outbox: &Outbox, history_epoch: HistoryEpochId| {
            let Some(peer) = config.peer.as_ref().filter(|_| outbox.peer.get().is_none()) else {
                return;
            };
            let channel = connector.create_channel(&peer.address, key.public_key());
            outbox
                .peer
                .get_or_init(|| PeerLink::new(environment.generate_u64(), history_epoch, channel));
            outbox.update(OutboxState::enable_copies);
        };
        let client =
            Client::new(&config.network, key.clone(), environment.clone(), connector.clone());
        let stored_intake = match host {
            Some(host) => {
                let settings = (&*config.network.genesis.currency, options.is_standby);
                host.open_stored_intake(&disk, &client, settings).await?
            }
            None => None,
        };
        stored_intake.iter().for_each(|(intake, epoch)| link_peer(&intake.outbox, *epoch));
        host.inspect(|host| host.mark_directory_read());
        let mut identity = wait_for_identity(&client).await?;
        let Principal::Member(member) = identity.principal else {
            return Err(MemberError::NotMember(identity.principal));
        };
        let network_id = client.network_id();
        disk.run(move |disk| claim_directory(disk, network_id, member)).await?;
        let own_problem = ActivationProblem::default();
        let problem = host.map_or(&own_problem, |host| &host.activation_problem);
        if wait_for_required_rules(&client, &disk, (member, options.is_standby), problem).await? {
            identity = wait_for_identity(&client).await?;
        }
        client.enable_gateways().await;
        client.open_submit_streams();
        let epochs = wait_for_epochs(&client).await?;
        let history_epoch = epochs[epochs.len() - 1].id;
        // No token is issued without the API.
        let order = host.map_or_else(|| RequestOrder::new(0), |host| host.order.clone());
        let intake = match stored_intake {
            // The stored names have the ids of an abandoned history, so no further row may use them.
            Some((intake, stored_epoch)) if stored_epoch != history_epoch => {
                let outbox = intake.outbox.clone();
                drop(intake);
                outbox.close().await.map(|()| None)?
            }
            stored_intake => stored_intake.map(|(intake, _)| intake),
        };
        let outbox = match &intake {
            Some(intake) => intake.outbox.clone(),
            None => {
                let last_epoch = disk.run(read_last_epoch).await?;
                Outbox::open(&disk, &client, (member, last_epoch), order.clone()).await?
            }
        };
        link_peer(&outbox, history_epoch);
        let recovery = disk.run(|disk| Ok((disk.open_archive()?, FundingSwitch::load(disk)?)));
        let ((checkpoint, held), funding_switch) = recovery.await?;
        let mut checkpoint = checkpoint.filter(|checkpoint| !outbox.is_older_than(checkpoint));
        let has_had_node = NodeEpoch::from_sequence(identity.next_sequence) > NodeEpoch(0);
        // Stored certificates and trades must be compared with the whole stream.
        let has_evidence = held.is_some() || outbox.opening_end_index > 0;
        if checkpoint.is_none() && has_had_node && !has_evidence {
            checkpoint = restore_checkpoint(&disk, &client).await?;
            identity = wait_for_identity(&client).await?;
        }
        let books = checkpoint
            .map_or_else(|| Books::new(&config.network.genesis, member), Books::from_checkpoint);
        let checkpoint = books.checkpoint();
        if (checkpoint.signers.network_id, checkpoint.member) != (network_id, member) {
            return Err(MemberError::ForeignDataDirectory);
        }
        let checkpoint_epoch = checkpoint.history_epoch();
        let progress = Progress::new(&books, held, identity.log_index);
        outbox.update(|state| state.skip_settled_batches(progress.settled_batch));
        let context = Arc::new(Context {
            member,
            client,
            disk,
            role: outbox.role.clone(),
            outbox,
            order,
            observer,
            metrics: Metrics::default(),
            books: Arc::new(RwLock::new(books)),
            progress: watch::Sender::new(progress),
            archived_batch: watch::Sender::default(),
            identity: Mutex::new(identity),
            history_epoch,
            directory: Default::default(),
            funding_changed: Notify::new(),
            funding_switch,
            back_office_lock: Arc::default(),
            late_command_count: Default::default(),
        });
        let [applied_sequence, trade_sequence] = get_answered_sequences(&context);
        check_identity(&identity, &progress, applied_sequence)?;
        check_trade_stream(&context.client, trade_sequence).await?;
        if let Some(epoch) = checkpoint_epoch {
            check_epoch(&epochs, epoch, progress.checkpoint_cursor)?;
        }
        check_last_run(&context).await?;
        store_outbox_epoch(&context, &epochs).await?;
        let backfill = Backfill::load(&context).await?;
        let mut tasks = JoinSet::new();
        if host.is_some() {
            // The API needs the names to queue a trade during an outage.
            retry_query(|| context.directory.refresh(&context.client)).await?;
            intake.iter().for_each(|intake| intake.replace_directory(context.directory.clone()));
            tasks.spawn(store_new_names(context.clone(), store_names(&context).await?));
        }
        // An address that is in use must fail the start before it claims an epoch.
        let peer_listener = config.peer.as_ref().map(|peer| (peer.create_listener)()).transpose();
        let peer_listener =
            peer_listener.map_err(|it| MemberError::PeerListener(it.to_string()))?;
        if peer_listener.is_some() {
            let next_sequence = retry_query(|| context.client.get_trade_sequence()).await?;
            context.outbox.update(|state| state.skip_groups(next_sequence - 1));
        }
        let role_manager = RoleManager::start(context.clone(), options.is_standby).await?;
        let early_stop_keys = match host {
            Some(host) => host.early_stop.transfer_stop(&context).await?,
            None => Vec::new(),
        };
        let open_intake =
            || Some(host?.open_intake(member, context.directory.clone(), context.outbox.clone()));
        let intake = Mutex::new(intake.or_else(open_intake));

        let requires_own_record = config.funding.requires_own_record;
        if config.funding.splits_deliverable {
            tasks.spawn(crate::funding::split_deliverable_parts(context.clone()));
        }
        tasks.spawn(register_sweep_threshold(context.clone(), config.funding.sweep_threshold));
        let funder = Funder::new(context.clone(), config.funding, config.funding_rule);
        tasks.spawn(send_commands(context.clone()));
        tasks.spawn(funder.run());
        let (promotions, promotion_receiver) = mpsc::channel(1);
        tasks.spawn(role_manager.run(promotion_receiver));
        if let Some(timeout) = options.lease_timeout {
            tasks.spawn(take_over_on_expiry(context.clone(), promotions.clone(), timeout));
        }
        if let Some(listener) = peer_listener {
            tasks.spawn(serve_peer(context.clone(), listener));
            tasks.spawn(copy_to_peer(context.clone()));
        }
        let genesis_rules = Rules::new(config.network.genesis.rules_version);
        tasks.spawn(send_policy_commands(context.clone(), genesis_rules, early_stop_keys));
        tasks.spawn(maintain_books(context.clone(), config.network.genesis, backfill));
        let stop_request = CancellationToken::new();
        let (failure_sender, failure) = watch::channel(None);
        let supervisor =
            supervise_tasks(context.clone(), tasks, stop_request.clone(), failure_sender);
        let _supervisor = AbortOnDropHandle::new(tokio::spawn(supervisor));
        Ok(Self(Arc::new(Node {
            context,
            promotions,
            scan_lock: Arc::default(),
            requires_own_record,
            holds_conflicts: options.holds_conflicts,
            intake,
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

    pub fn context(&self) -> &Arc<Context> {
        &self.0.context
    }

    pub fn get_intake(&self) -> TradeIntake {
        let Context { member, directory, outbox, .. } = &*self.0.context;
        TradeIntake { member: *member, directory: directory.get(), outbox: outbox.clone() }
    }

    /// Queues `trades` behind all earlier ones, under [`NodeOptions::holds_conflicts`]. It waits only while
    /// [`crate::MAX_QUEUED_TRADES`] are queued.
    pub async fn submit_trades(&self, trades: Vec<NewTrade>) -> Result<Submission, MemberError> {
        let ignores_conflict = !self.0.holds_conflicts;
        let rows = trades.into_iter().map(|trade| NewRow { ignores_conflict, ..trade.into() });
        self.submit_rows(rows.collect()).await
    }

    /// Like [`Self::submit_trades`], for rows with their own flags and optional terms.
    pub async fn submit_rows(&self, rows: Vec<NewRow>) -> Result<Submission, MemberError> {
        self.0.context.outbox.submit_rows(rows, self.0.context.order.start_request(None)).await
    }

    /// Holds, releases or cancels `trades`, and returns one outcome for each. A trade that the books lack is named by
    /// its id, so the caller must know that it is not mistyped. With `key`, they are at most
    /// [`crate::MAX_KEYED_INSTRUCTIONS`], and a repeat gets the first outcomes.
    pub async fn instruct_trades(
        &self,
        instruction: Instruction,
        trades: &[InstructedTrade],
        key: Option<RequestKey>,
        start: RequestStart,
    ) -> Result<Vec<InstructionOutcome>, MemberError> {
        self.0.context.instruct_trades(instruction, trades, key, start).await
    }

    /// Returns the time that this process's trade groups have spent in the outbox and in the network.
    pub fn get_hop_stats(&self) -> kairn_http::HopStats {
        self.0.context.outbox.hop_stats.lock().clone()
    }

    /// Returns how many trades have no answer, and why they wait.
    pub fn get_outbox_status(&self) -> OutboxStatus {
        self.0.context.outbox.get_status()
    }

    /// Returns the trades in the outbox that have no answer. On a node that is not active, they are those
    /// that the back office must submit to the active one.
    pub async fn list_queued_trades(&self) -> Result<Vec<NewTrade>, MemberError> {
        let rows = self.0.context.outbox.list_rows(usize::MAX, |_| true).await;
        Ok(rows.into_iter().map(|row| row.trade).collect())
    }

    pub fn role(&self) -> NodeRole {
        self.0.context.role.get_state().role
    }

    /// Returns the member's active node epoch, which is 0 until a node has been active.
    pub fn node_epoch(&self) -> NodeEpoch {
        self.0.context.role.get_state().epoch
    }

    /// Makes this node the active one, unless it is, and returns its epoch. No command of another node
    /// can apply afterwards.
    pub async fn promote(&self) -> Result<NodeEpoch, MemberError> {
        self.request_promotion(self.0.context.order.start_request(None)).await
    }

    /// Like [`Self::promote`]. It fails if another node has been promoted since `start`.
    pub async fn request_promotion(&self, start: RequestStart) -> Result<NodeEpoch, MemberError> {
        promote_node(&self.0.context, &self.0.promotions, start, None).await
    }

    /// Asks the cluster for its history epochs, oldest first; see [`kairn_protocol::is_in_history`].
    /// It waits for as long as the cluster is unavailable.
    pub async fn list_history_epochs(&self) -> Result<Vec<HistoryEpoch>, MemberError> {
        Ok(wait_for_epochs(self.client()).await?)
    }

    /// Sends `command` until it has a final outcome. A later call with the same `idempotency_key`, on any
    /// node of the member, gets the first one's result.
    pub async fn execute_command(
        &self,
        command: Command,
        idempotency_key: Option<&str>,
    ) -> Result<Receipt, MemberError> {
        let key = idempotency_key.map(|key| RequestKey::new(key.as_bytes(), &command));
        let context = &self.0.context;
        context.execute_back_office_command(command, key, context.order.start_request(None)).await
    }

    pub fn requires_own_record(&self) -> bool {
        self.0.requires_own_record
    }

    pub fn holds_conflicts(&self) -> bool {
        self.0.holds_conflicts
    }

    pub fn is_funding_enabled(&self) -> bool {
        self.0.context.is_funding_enabled()
    }

    /// Stops or resumes answering funding calls. Standing caps and manual authorisations stay.
    ///
    /// It returns once the ledger has the setting and, for a stop, once no automatic payment can follow.
    /// A stop applies on this node at once, also without a network.
    pub async fn set_funding_enabled(&self, is_enabled: bool) -> Result<(), MemberError> {
        self.request_funding_setting(is_enabled, None).await
    }

    pub async fn request_funding_setting(
        &self,
        is_enabled: bool,
        start: Option<RequestStart>,
    ) -> Result<(), MemberError> {
        let start = start.unwrap_or_else(|| self.0.context.order.start_request(None));
        tokio::select! {
            biased;
            result = self.0.context.funding_switch.set_enabled(&self.0.context, is_enabled, start) => result,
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

    /// Like [`Self::read_books`], for a `scan` whose time grows with the backlog. Scans run one at a
    /// time, so the stream, and with it the answer to a funding call, waits for at most one.
    pub async fn scan_books<T: Send + 'static>(
        &self,
        scan: impl FnOnce(&Books) -> T + Send + 'static,
    ) -> T {
        let guard = self.0.scan_lock.clone().lock_owned().await;
        self.read_books(move |books| {
            // A scan continues if its caller is dropped.
            let _guard = guard;
            scan(books)
        })
        .await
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
        self.0.intake.lock().take();
        store_outbox(&self.0.context).await;
        self.0.context.disk.close().await;
    }
}

async fn store_outbox(context: &Context) {
    match end_run(context).await {
        Ok(()) | Err(MemberError::Stopped) => {}
        Err(error) => tracing::error!(%error, "cannot store the outbox"),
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

async fn maintain_books(
    context: Arc<Context>,
    genesis: Genesis,
    backfill: Backfill,
) -> Result<(), MemberError> {
    let archive = ArchiveWriter::default();
    let (verifications, report_verifications) = crate::finality_reports::create_reporter(&context);
    let result = tokio::try_join!(
        consume_events(&context, &genesis, &archive, &verifications),
        report_verifications,
        archive.store_batches(&context, &backfill),
        archive.uploader.upload_checkpoints(&context),
        backfill.fill_gaps(&context, &genesis),
        monitor_continuity(&context),
        context.outbox.flush_periodically(&context.metrics),
    );
    result.map(drop)
}

async fn send_policy_commands(
    context: Arc<Context>,
    genesis_rules: Rules,
    early_stop_keys: Vec<RequestKey>,
) -> Result<(), MemberError> {
    // The caller of a promotion may stop waiting before its request has done this.
    let discarded_stops = async {
        context.wait_until_acting().await;
        invalidate_discarded_stops(&context).await
    };
    tokio::try_join!(
        send_early_stops(&context, early_stop_keys),
        context.funding_switch.send_stops(&context),
        discarded_stops,
        answer_renewal_requests(&context),
        report_rules(&context, genesis_rules),
        release_matched_holds(&context),
        watch_delays(&context),
        compare_rows_with_books(&context)
    )
    .map(drop)
}

/// Ends all `tasks` when one fails, and publishes the cause.
async fn supervise_tasks(
    context: Arc<Context>,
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
    if matches!(error, MemberError::RolledBack(_)) {
        store_outbox(&context).await;
    }
    failure.send_replace(Some(error));
}
