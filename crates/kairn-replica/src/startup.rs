//! Opens a replica's disk, starts its tasks, and stops them together.

use std::{collections::BTreeSet, sync::Arc};

use futures::{FutureExt, future::BoxFuture};
use kairn_api::{
    Connector, Listener, NetworkConfig, Prioritization, create_settlement_server,
    serve_with_reserve,
};
use kairn_consensus::{Consensus, ConsensusConfig};
use kairn_coordinator::flow::fit_batch_to_memory;
use kairn_gateway::broadcast::BroadcastStore;
use kairn_platform::{Environment, Threading};
use kairn_protocol::{ReplicaId, SecretKey};
use kairn_storage::{History, HistoryOptions, HolderFiles};
use parking_lot::{Mutex, RwLock};
use tokio::{
    runtime::Handle,
    sync::{mpsc, watch},
};
use tokio_util::sync::CancellationToken;
use tonic::service::Routes;

use crate::{
    ReplicaConfig, ReplicaError, backup, durability, fault_control,
    holder_records::HolderRecords,
    holder_writer::write_holder_records,
    leader, maintenance, memory,
    monitoring::Console,
    node::{Node, Telemetry},
    peer::{self, PeerTable},
    pipeline,
    quarantine::Quarantine,
    read_pacer::ReadPacer,
    readiness,
    relay::{self, ManifestCodec, Relay},
    service::{SettlementService, guard_routes},
    snapshot::{self, SnapshotReplacement, Snapshots},
    stored_format,
    supervisor::Supervisor,
};

/// A member that lags by a few seconds then reads from memory, which costs a seventh of reading a chunk.
const UNREAD_CACHE_BYTES_PER_CORE: usize = 128 << 20;

/// Everything that a replica runs on. Tests and the simulation pass in-memory parts.
pub struct ReplicaSetup {
    /// Its `network_file`, `key_file` and `listen_address` are not read.
    pub config: ReplicaConfig,
    pub network: NetworkConfig,
    pub key: SecretKey,
    pub environment: Environment,
    pub connector: Arc<dyn Connector>,
    pub listener: Listener,
    /// Serves every caller but the other replicas, so that consensus never waits behind members.
    pub client_runtime: Option<Handle>,
    /// Sizes quotas and queues. With 1, no thread pool is used.
    pub core_count: usize,
}

/// Runs a replica until `shutdown` is cancelled or it fails. Dropping the future is a crash.
pub async fn run_replica(
    setup: ReplicaSetup,
    shutdown: CancellationToken,
) -> Result<(), ReplicaError> {
    run_replica_with_console(setup, shutdown, None).await
}

pub(crate) async fn run_replica_with_console(
    setup: ReplicaSetup,
    shutdown: CancellationToken,
    console: Option<Arc<Console>>,
) -> Result<(), ReplicaError> {
    let ReplicaSetup {
        config,
        network,
        key,
        environment,
        connector,
        mut listener,
        client_runtime,
        core_count,
    } = setup;
    let id = ReplicaId(config.id);
    if !network.replicas.iter().any(|replica| replica.id == id && replica.key == key.public_key()) {
        let key = key.public_key();
        return Err(ReplicaError::Config(format!(
            "the network file lists no replica {id} with key {key}"
        )));
    }
    let network_id = network.compute_network_id();
    environment.file_system.create_directory(&config.data_directory)?;
    let _lock = environment.file_system.lock_directory(&config.data_directory)?;
    stored_format::check_directory_age(&environment, &config, &network.genesis)?;
    backup::check_restore_finished(&environment, &config)?;
    stored_format::check_directory_owner(&environment, &config, network_id)?;

    let peers = Arc::new(PeerTable::new(id, &network, &config.lost_replicas, connector.clone()));
    let genesis_voters: BTreeSet<_> =
        network.genesis.replicas.iter().map(|replica| replica.id).collect();
    let mut consensus_config =
        ConsensusConfig::new(id, genesis_voters, config.data_directory.join("consensus"));
    consensus_config.tuning = config.consensus.clone();
    consensus_config.lost_replicas = config.lost_replicas.iter().copied().map(ReplicaId).collect();

    let mut quarantine = Quarantine::new(&environment, &config);
    let (store, mut state) =
        snapshot::restore_state(&environment, &config, &network.genesis, &mut quarantine)?;
    if state.index == 0 {
        let replacement = SnapshotReplacement {
            environment: &environment,
            tuning: &config.tuning,
            genesis: &network.genesis,
            consensus_config: &consensus_config,
            peers: &peers,
            store: &store,
        };
        let Some(fetched) = shutdown.run_until_cancelled(replacement.fetch_state()).await else {
            return Ok(());
        };
        state = fetched?.unwrap_or(state);
    }
    if state.index == 0 {
        // After a lost majority, a replay from the genesis would overwrite the last copies.
        quarantine.move_files("history", None)?;
    }
    let history_options = HistoryOptions {
        archive_directory: config.archive_directory.clone(),
        archive_owner: format!("replica {id} of network {network_id}"),
        quarantine_directories: quarantine.list_history_directories()?,
        unread_cache_bytes: core_count * UNREAD_CACHE_BYTES_PER_CORE,
        ..HistoryOptions::default()
    };
    let history_directory = config.data_directory.join("history");
    let history = History::open(
        &environment,
        &history_directory,
        history_options,
        state.admission.chain().batch_id,
        state.index,
    )?;

    peers.update_directory(state.admission.directory());
    peers.locate_rejoined_peers().await;
    let (broadcast, relay) = (Arc::new(BroadcastStore::new(core_count)), Relay::default());
    relay.update_directory(state.admission.directory());
    let codec = ManifestCodec { peers: peers.clone(), store: broadcast.clone() };
    consensus_config.payload_codec = Some(Arc::new(codec));
    let (early_preparation, appended_entries) = pipeline::EarlyPreparation::new();
    let early_preparation = Arc::new(early_preparation);
    // On one core it would delay the replication, and verify fewer signatures at a time.
    if core_count > 1 {
        consensus_config.append_observer = Some(early_preparation.clone());
    }
    consensus_config.bootstrap_deadline_ms =
        backup::read_bootstrap_deadline_ms(&environment, &config, &network.genesis);
    consensus_config.restored_replicas = backup::find_restored_replicas(
        &environment,
        &config,
        &consensus_config,
        &network.genesis,
        &store,
    );
    consensus_config.sole_voter_delay = peer::SOLE_VOTER_DELAY;
    consensus_config.seed_replicas = (peers.list_peers().into_iter())
        .filter(|id| network.replicas.iter().any(|replica| replica.id == *id))
        .collect();
    let restored = store.get_latest().as_ref().map(snapshot::describe_snapshot).transpose()?;
    if let Some(restored) = &restored {
        peers.set_voters(restored.point.get_voters());
    }
    let (output_sender, output) = mpsc::channel(4);
    let consensus = Consensus::start(
        consensus_config,
        environment.clone(),
        connector,
        peers.clone(),
        restored,
        output_sender,
    )
    .await?;

    let max_batch_trades = environment.read_memory_limit().map(fit_batch_to_memory);
    consensus.update_report(|report| report.max_batch_trades = max_batch_trades);

    let node = Arc::new(Node {
        telemetry: Telemetry { usage: environment.record_usage(), ..Default::default() },
        progress: Default::default(),
        health: Default::default(),
        id,
        key: key.clone(),
        network_id,
        holder_records: HolderRecords::new(HolderFiles::new(
            &environment,
            config.data_directory.join("holders"),
        )),
        environment,
        core_count,
        consensus,
        peers,
        directory: RwLock::new(state.admission.directory().clone()),
        trade_index: RwLock::new(state.trade_index.get_reader()),
        admission: Mutex::new(state.admission),
        settlement: Mutex::new(state.settlement),
        history: history.get_handle(),
        durability: Default::default(),
        read_pacer: ReadPacer::new(config.tuning.history_bytes_per_second_per_core, core_count),
        snapshots: Snapshots::new(store),
        batches: Default::default(),
        attestations: Default::default(),
        intake: Default::default(),
        proposals: Default::default(),
        burst_bytes: Default::default(),
        early_preparation,
        broadcast,
        relay,
        faults: watch::Sender::default(),
        config,
    });

    let (failure_sender, mut failures) = mpsc::unbounded_channel();
    let supervisor =
        Supervisor { cancellation: CancellationToken::new(), failures: failure_sender };
    pipeline::start_stages(
        &node,
        &supervisor,
        (appended_entries, output),
        state.trade_index,
        history,
        state.index,
    );
    if let Some(console) = console {
        console.attach_node(&node);
    }
    supervisor.spawn(fault_control::poll_control_file(node.clone()));
    supervisor.spawn(readiness::track_readiness(node.clone()));
    supervisor.spawn(relay::forward_own_commands(node.clone()));
    supervisor.spawn(backup::record_first_service(node.clone()));
    supervisor.spawn(leader::lead_when_elected(node.clone()));
    supervisor.spawn(maintenance::monitor_health(node.clone()));
    supervisor.spawn(maintenance::locate_silent_peers(node.clone()));
    supervisor.spawn(maintenance::share_verifications(node.clone()));
    if let [first] = network.genesis.replicas[..] {
        supervisor.spawn(peer::report_growth(node.clone(), first.id));
        supervisor.spawn(peer::exchange_growth_attestations(node.clone(), first.id));
    }
    supervisor.spawn(quarantine.remove_once_rebuilt(node.clone()));
    supervisor.spawn(durability::poll_peer_storage(node.clone()));
    let commit_points = supervisor.supervise(backup::record_commit_points(node.clone()));
    node.environment.spawn_worker("commit-point", commit_points);
    let spawn_background = |name, worker: BoxFuture<'static, _>| {
        node.environment.spawn_background_worker(name, supervisor.supervise(worker));
    };
    spawn_background("snapshot", snapshot::build_snapshots(node.clone()).boxed());
    spawn_background("holders", write_holder_records(node.clone()).boxed());
    spawn_background("backfill", durability::backfill_history(node.clone()).boxed());
    spawn_background("archive", durability::maintain_archive(node.clone()).boxed());
    spawn_background("directories", durability::monitor_directories(node.clone()).boxed());
    spawn_background("scrub-history", durability::scrub_history(node.clone()).boxed());
    spawn_background("scrub-snapshot", durability::scrub_snapshots(node.clone()).boxed());
    if node.environment.threading == Threading::Threads {
        spawn_background("prefault", memory::prefault_heap(node.clone()).boxed());
    }

    if let Some(client_runtime) = client_runtime {
        let peers = node.peers.clone();
        listener = listener.prioritize(Prioritization {
            client_runtime,
            priority_runtime: Handle::current(),
            has_priority: Arc::new(move |key| peers.has_key(key)),
        });
    }
    let service = SettlementService::new(node.clone());
    let routes = Routes::new(create_settlement_server(service.clone()))
        .add_service(kairn_api::proto::checkpoints_server::CheckpointsServer::new(service.clone()))
        .add_service(service.to_relay_server())
        .add_service(peer::proto::backup_server::BackupServer::new(service))
        .add_service(peer::create_server(node.clone()));
    let (peers, reserve_node) = (node.peers.clone(), node.clone());
    let may_use_reserve = Arc::new(move |key: &_| {
        reserve_node.peers.has_key(key)
            || reserve_node.get_directory().find_principal(key)
                == Some(kairn_protocol::Principal::Operator)
    });
    let server = serve_with_reserve(
        listener,
        network_id,
        key,
        guard_routes(node.consensus.add_service(routes), node.peers.clone()),
        move |key| peers.is_registered(key),
        Some(may_use_reserve),
        CancellationToken::new(),
    );
    tracing::info!(replica = %id, %network_id, snapshot_index = state.index, "started");
    let result = tokio::select! {
        biased;
        Some(error) = failures.recv() => Err(error),
        error = node.consensus.wait_for_fatal_error() => Err(error.into()),
        () = async { shutdown.cancelled().await; leader::transfer_leadership(&node).await } => Ok(()),
        () = server => Ok(()),
    };
    drop(supervisor);
    node.set_serving(false);
    node.consensus.shutdown().await;
    if let Err(ReplicaError::Storage(error)) = &result
        && error.is_corrupt()
    {
        snapshot::mark_snapshot_corrupt(&node.environment, &node.config)?;
    }
    result
}
