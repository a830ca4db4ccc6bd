//! Single messages to one real follower, sent by the test in place of a leader.

use std::{
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::SeqCst},
    },
    time::Duration,
};

use bytes::Bytes;
use futures::{FutureExt, StreamExt};
use kairn_coordinator::{
    generations::Generations,
    rejoin::{Ballot, Floors, LogId},
};
use kairn_protocol::{PublicKey, ReplicaId, encode};
use openraft::raft::{AppendEntriesRequest, AppendError, AppendResult, VoteRequest, VoteResponse};
use rand::{RngExt, SeedableRng};
use tonic::{Code, Status};

use super::cluster::*;
use crate::{
    ApplyPoint, Peers, SnapshotPoint,
    entry::{Entry, EntryHeader, EntryKind},
    fence::{EncodedVector, Fence},
    raft_types::*,
    transport::{Client, Transport},
    wire::{Envelope, decode_append_result, encode_append, proto::raft_client::RaftClient},
};

const FOLLOWER: u64 = 1;
const SENDER: u64 = 2;

fn create_log_id(term: u64, index: u64) -> LogId {
    LogId { ballot: Ballot { term, candidate: ReplicaId(SENDER) }, index }
}

fn create_transport(cluster: &Cluster, id: u64) -> Transport {
    let connector = cluster.network.create_connector(&get_host(id), NETWORK_ID, &get_key(id));
    let node = &cluster.get_consensus(FOLLOWER).node;
    let generations = Generations::new(ReplicaId(id), [].into(), u32::MAX.into(), 0);
    let fence = Fence::new(generations, node.log.clone(), Default::default());
    Transport::new(connector, Arc::new(TestPeers::default()), [].into(), fence)
}

fn create_client(cluster: &Cluster, id: u64) -> Client {
    let connector = cluster.network.create_connector(&get_host(id), NETWORK_ID, &get_key(id));
    let endpoint = TestPeers::default().get_endpoint(ReplicaId(FOLLOWER)).unwrap();
    let channel = connector.create_channel(&endpoint.address, endpoint.key);
    RaftClient::with_interceptor(channel, EncodedVector::default())
}

/// Returns a cluster in which only the follower runs, and that follower's last entry.
async fn launch_follower() -> (Cluster, ApplyPoint) {
    let mut cluster = Cluster::launch(3).await;
    cluster.kill(2).await;
    cluster.kill(3).await;
    let point = cluster.lock_machine(FOLLOWER).point.clone().unwrap();
    (cluster, point)
}

/// Starts the follower, and lets it rejoin through peers that only answer its polls.
async fn rejoin_follower(cluster: &mut Cluster) {
    for id in [2, 3] {
        cluster.get_replica(id).peers_override = Some(Arc::new(PassivePeers::default()));
    }
    cluster.start_all(1..=3).await;
    wait_until("it rejoins", || cluster.get_status(FOLLOWER).is_rejoined).await;
}

fn create_append(term: u64, previous: LogId, log_ids: &[LogId]) -> Envelope {
    encode_append(create_request(term, previous, log_ids), false)
}

fn create_request(term: u64, previous: LogId, log_ids: &[LogId]) -> AppendEntriesRequest<Types> {
    let entries = log_ids.iter().map(|&log_id| Entry {
        header: EntryHeader { log_id, kind: EntryKind::Blank },
        payload: Bytes::new(),
    });
    AppendEntriesRequest {
        vote: to_raft_vote(create_log_id(term, 0).ballot, true),
        prev_log_id: Some(to_raft_log_id(previous)),
        entries: to_raft_entries(entries.collect()),
        leader_commit: None,
    }
}

async fn send_append(cluster: &Cluster, append: Envelope) -> Result<AppendResult<Types>, Status> {
    decode_append_result(create_client(cluster, SENDER).heartbeat(append).await?.get_ref())
}

fn get_last_log_id(cluster: &Cluster) -> LogId {
    cluster.get_consensus(FOLLOWER).node.log.get_durable_log_id().unwrap()
}

#[tokio::test(start_paused = true)]
async fn refuses_appends_with_gaps_or_misordered_terms() {
    let (cluster, ApplyPoint { log_id: last, .. }) = launch_follower().await;
    let next = last.index + 1;
    for log_ids in [
        vec![create_log_id(9, next + 1)],
        vec![create_log_id(9, next), create_log_id(9, next + 2)],
        vec![create_log_id(9, next), create_log_id(8, next + 1)],
        vec![create_log_id(10, next)],
    ] {
        let result = send_append(&cluster, create_append(9, last, &log_ids)).await;
        assert_eq!(result.unwrap_err().code(), Code::InvalidArgument, "{log_ids:?}");
    }
    assert_eq!(get_last_log_id(&cluster), last);
}

#[tokio::test(start_paused = true)]
async fn refuses_an_unknown_key_and_another_replicas_ballot() {
    let (cluster, ApplyPoint { log_id: last, .. }) = launch_follower().await;
    for id in [3, 200] {
        let result = create_client(&cluster, id).heartbeat(create_append(9, last, &[])).await;
        assert_eq!(result.unwrap_err().code(), Code::PermissionDenied);
    }
}

#[tokio::test(start_paused = true)]
async fn survives_malformed_messages() {
    let (mut cluster, _) = launch_follower().await;
    let mut client = create_client(&cluster, 8);
    let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(1);
    for _ in 0..300 {
        let length = rng.random_range(0..24);
        let header: Vec<u8> = (0..length).map(|_| rng.random_range(0..3)).collect();
        let envelope = Envelope { header: header.into(), ..Envelope::default() };
        assert!(client.heartbeat(envelope.clone()).await.is_err());
        assert!(client.vote(envelope.clone()).await.is_err());
        assert!(client.transfer_leader(envelope.clone()).await.is_err());
        assert!(client.install_snapshot(envelope.clone()).await.is_err());
        client.copy_log(envelope).await.ok();
    }
    cluster.start_all([2, 3]).await;
    cluster.write(1).await;
    cluster.check_convergence().await;
}

#[tokio::test(start_paused = true)]
async fn deposed_leaders_message_is_no_evidence_of_a_majority() {
    let (cluster, ApplyPoint { log_id: last, .. }) = launch_follower().await;
    sleep_ms(5000).await;
    send_append(&cluster, create_append(9, last, &[])).await.unwrap().unwrap();
    for (term, expected) in [(8, false), (9, true)] {
        let append = encode_append(create_request(term, last, &[]), true);
        assert_eq!(send_append(&cluster, append).await.unwrap().is_ok(), expected);
        sleep_ms(100).await;
        assert_eq!(cluster.get_status(FOLLOWER).has_majority, expected, "term {term}");
    }
}

#[tokio::test(start_paused = true)]
async fn grants_a_pre_vote_only_once_the_leader_is_suspected() {
    let (cluster, ApplyPoint { log_id: last, .. }) = launch_follower().await;
    let append = encode_append(create_request(9, last, &[]), true);
    send_append(&cluster, append).await.unwrap().unwrap();
    let vote = to_raft_vote(Ballot { term: 10, candidate: ReplicaId(3) }, false);
    let request =
        Envelope::from_header(&VoteRequest::<Types>::new(vote, Some(to_raft_log_id(last))));
    for (wait_ms, expected) in [(350, false), (100, true)] {
        sleep_ms(wait_ms).await;
        let reply = create_client(&cluster, 3).pre_vote(request.clone()).await.unwrap();
        let response: VoteResponse<Types> = reply.get_ref().decode_header().unwrap();
        assert_eq!(response.vote_granted, expected);
    }
}

#[tokio::test(start_paused = true)]
async fn answers_a_commit_notice_together_with_the_next_entry() {
    let (cluster, ApplyPoint { log_id: last, .. }) = launch_follower().await;
    let (sender, requests) = futures::channel::mpsc::unbounded();
    let mut replies = create_client(&cluster, SENDER).append(requests).await.unwrap().into_inner();
    let next = create_log_id(9, last.index + 1);
    for (append, wait_ms, expected_count) in [
        (create_append(9, last, &[]), 10, 0),
        (create_append(9, last, &[next]), 5, 2),
        (create_append(9, next, &[]), 30, 1),
    ] {
        sender.unbounded_send(append).unwrap();
        sleep_ms(wait_ms).await;
        assert_eq!(std::iter::from_fn(|| replies.next().now_or_never()).count(), expected_count);
    }
}

/// openraft once treated a purged previous entry as a conflict, and deleted committed entries.
#[tokio::test(start_paused = true)]
async fn stale_append_after_purge_and_restart_removes_nothing() {
    let (mut cluster, ApplyPoint { log_id: last, .. }) = launch_follower().await;
    sleep_ms(10_000).await;
    cluster.compact_logs().await;
    let tail = create_log_id(9, last.index + 1);
    send_append(&cluster, create_append(9, last, &[tail])).await.unwrap().unwrap();
    cluster.kill(FOLLOWER).await;
    rejoin_follower(&mut cluster).await;
    let stale = create_append(9, LogId { index: 2, ..last }, &[LogId { index: 3, ..last }]);
    send_append(&cluster, stale).await.unwrap().unwrap();
    assert_eq!(get_last_log_id(&cluster), tail);
}

/// openraft 0.10.2 violates its log order in this case.
#[tokio::test(start_paused = true)]
async fn installs_a_snapshot_over_a_shorter_log_of_a_higher_term() {
    let (cluster, point) = launch_follower().await;
    let uncommitted = create_log_id(8, point.log_id.index + 1);
    send_append(&cluster, create_append(8, point.log_id, &[uncommitted])).await.unwrap().unwrap();

    let log_id = create_log_id(7, 100);
    let descriptor = encode(&cluster.acknowledged).into();
    let snapshot = SnapshotPoint { point: ApplyPoint { log_id, ..point }, descriptor };
    let request = Envelope::from_header(&(create_log_id(9, 0).ballot, snapshot));
    create_client(&cluster, SENDER).install_snapshot(request).await.unwrap();
    assert_eq!(get_last_log_id(&cluster), log_id);
    let raft = cluster.get_consensus(FOLLOWER).node.get_raft().unwrap();
    assert_eq!(crate::raft::read_metrics(&raft).unwrap().last_log_index, Some(100));
    let next = create_log_id(9, 101);
    send_append(&cluster, create_append(9, log_id, &[next])).await.unwrap().unwrap();
    assert_eq!(get_last_log_id(&cluster), next);
}

/// openraft 0.10.2 acknowledges recovered entries without syncing them.
#[tokio::test(start_paused = true)]
async fn entries_recovered_from_the_page_cache_survive_a_power_loss() {
    for operation_count in 0..4 {
        let (mut cluster, ApplyPoint { log_id: last, .. }) = launch_follower().await;
        let tail = create_log_id(9, last.index + 1);
        send_append(&cluster, create_append(9, last, &[])).await.unwrap().unwrap();
        cluster.replicas[&FOLLOWER].disk.fail_after(operation_count);
        send_append(&cluster, create_append(9, last, &[tail])).await.ok();
        cluster.kill(FOLLOWER).await;
        cluster.start(FOLLOWER).await;
        let recovered = get_last_log_id(&cluster);
        cluster.cut_power(FOLLOWER).await;
        cluster.start(FOLLOWER).await;
        assert_eq!(get_last_log_id(&cluster), recovered);
    }
}

/// Makes a replica answer calls, but never make one.
#[derive(Default)]
struct PassivePeers {
    peers: TestPeers,
    /// Accepts a call and refuses its first message, so every append stream ends without a reply.
    is_alternating: bool,
    check_count: AtomicUsize,
}

impl Peers for PassivePeers {
    fn get_endpoint(&self, _: ReplicaId) -> Option<crate::PeerEndpoint> {
        None
    }

    fn authorize_caller(&self, key: &PublicKey) -> Option<ReplicaId> {
        let is_even = self.check_count.fetch_add(1, SeqCst).is_multiple_of(2);
        self.peers.authorize_caller(key).filter(|_| is_even || !self.is_alternating)
    }
}

#[tokio::test(start_paused = true)]
async fn replica_below_its_log_floor_grants_no_vote_and_keeps_its_vote_floor() {
    let mut cluster = Cluster::launch(3).await;
    cluster.erase_disk(FOLLOWER).await;
    for id in [2, 3] {
        cluster.cut_power(id).await;
        cluster.get_replica(id).peers_override = Some(Arc::new(PassivePeers::default()));
    }
    cluster.start_all([2, 3]).await;
    sleep_ms(10).await;
    // Replica 3 reports a high vote and leadership, so the follower waits for it and copies nothing.
    let node = cluster.get_consensus(3).node.clone();
    node.log.save_vote(Ballot { term: 9, candidate: ReplicaId(3) }, false).await.unwrap();
    node.status
        .send_modify(|status| (status.role, status.has_majority) = (crate::Role::Leader, true));
    cluster.start(FOLLOWER).await;
    wait_until("Raft runs", || cluster.get_consensus(FOLLOWER).node.get_raft().is_ok()).await;

    let result = send_append(&cluster, create_append(8, LogId::GENESIS, &[])).await.unwrap();
    assert!(matches!(result, Err(AppendError::HigherVote(_))), "{result:?}");
    let vote = to_raft_vote(create_log_id(10, 0).ballot, false);
    let request = Envelope::from_header(&VoteRequest::<Types>::new(vote, None));
    let mut client = create_client(&cluster, SENDER);
    assert_eq!(
        client.pre_vote(request.clone()).await.unwrap_err().code(),
        Code::FailedPrecondition
    );
    assert_eq!(client.vote(request).await.unwrap_err().code(), Code::FailedPrecondition);
}

/// openraft 0.10.2 refuses to start in this state, which a crash during an installation leaves.
#[tokio::test(start_paused = true)]
async fn restarts_with_a_log_that_conflicts_with_its_snapshot() {
    let (mut cluster, point) = launch_follower().await;
    let tail = [1, 2, 3].map(|offset| create_log_id(7, point.log_id.index + offset));
    send_append(&cluster, create_append(7, point.log_id, &tail)).await.unwrap().unwrap();
    cluster.kill(FOLLOWER).await;
    let log_id = create_log_id(8, tail[1].index);
    let descriptor = encode(&cluster.acknowledged).into();
    let snapshot = SnapshotPoint { point: ApplyPoint { log_id, ..point }, descriptor };
    cluster.lock_machine(FOLLOWER).snapshot = Some(snapshot);
    rejoin_follower(&mut cluster).await;
    assert_eq!(get_last_log_id(&cluster), log_id);
}

/// openraft 0.10.2 reconnects in a busy loop when a reply stream ends early.
#[tokio::test(start_paused = true)]
async fn backs_off_when_a_reply_stream_ends_early() {
    let mut cluster = Cluster::launch(3).await;
    let follower = cluster.list_followers(cluster.wait_for_leader().await)[0];
    cluster.kill(follower).await;
    let peers = Arc::new(PassivePeers { is_alternating: true, ..Default::default() });
    cluster.get_replica(follower).peers_override = Some(peers.clone());
    cluster.start(follower).await;
    cluster.write(1).await;
    sleep_ms(5000).await;
    // 100 heartbeats and about 25 streams make two checks each; a busy loop makes thousands.
    assert!((100..500).contains(&peers.check_count.load(SeqCst)), "{:?}", peers.check_count);
}

/// openraft 0.10.2 does not back off after every early end, but does after every such error.
#[tokio::test(start_paused = true)]
async fn reports_an_early_end_of_the_replies_as_unreachable() {
    use openraft::{RaftNetworkFactory, RaftNetworkV2, errors::RPCError, network::RPCOption};
    let (cluster, ApplyPoint { log_id: last, .. }) = launch_follower().await;
    let mut network = crate::network::Network {
        learner_check: cluster.get_consensus(cluster.list_running()[0]).node.create_learner_check(),
        reports: cluster.get_consensus(cluster.list_running()[0]).node.reports.clone(),
        payload_codec: None,
        transport: Arc::new(create_transport(&cluster, SENDER)),
        detector: Arc::new(crate::detector::FailureDetector::new(
            &Default::default(),
            Arc::default(),
        )),
        log: cluster.get_consensus(cluster.list_running()[0]).node.log.clone(),
        delivery: cluster.get_consensus(cluster.list_running()[0]).node.delivery.clone(),
        campaign_limit: Arc::default(),
    };
    let mut link = network.new_client(FOLLOWER, &openraft::EmptyNode {}).await;
    // The gap makes the follower end the stream without a reply or an error.
    let requests =
        futures::stream::iter([create_request(9, last, &[create_log_id(9, last.index + 2)])]);
    let replies = link.stream_append(requests, RPCOption::new(Default::default())).await;
    assert!(matches!(replies.unwrap().next().await, Some(Err(RPCError::Unreachable(_)))));
}

#[tokio::test(start_paused = true)]
async fn candidate_learns_a_higher_term_from_the_vote_floor_of_a_replica_with_a_shorter_log() {
    let mut cluster = Cluster::launch(3).await;
    let leader = cluster.wait_for_leader().await;
    let follower = cluster.list_followers(leader)[0];
    cluster.set_isolated(follower, true);
    cluster.write(3).await;
    let vote = Ballot { term: 9, candidate: ReplicaId(leader) };
    let node = &cluster.get_consensus(follower).node;
    node.log.save_vote(vote, false).await.unwrap();
    node.rejoin.lock().handle_floors(Floors { vote, log: LogId::GENESIS });
    cluster.kill(leader).await;
    cluster.set_isolated(follower, false);
    cluster.write(1).await;
}

/// openraft can leave ready work until its next event (upstream cce681fdb). That needs a full
/// channel of 65,536 notifications or more, so this checks the wake-ups that bound the delay.
#[tokio::test(start_paused = true)]
async fn raft_runs_every_25_ms_without_messages() {
    use openraft::async_runtime::WatchReceiver;

    let cluster = Cluster::launch(3).await;
    let follower = cluster.list_followers(cluster.wait_for_leader().await)[0];
    cluster.set_isolated(follower, true);
    // Each iteration of Raft's loop publishes its metrics, changed or not.
    let mut metrics = cluster.get_consensus(follower).node.get_rejoined_raft().unwrap().metrics();
    // These end before the election timeout.
    for _ in 0..10 {
        let iteration = tokio::time::timeout(Duration::from_millis(26), metrics.changed());
        iteration.await.expect("Raft did not run for 26 ms").unwrap();
    }
}
