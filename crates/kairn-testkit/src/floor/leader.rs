//! The floor's leader: it starts and stops the run, replicates the gateways' bytes, and acknowledges
//! those that a majority of the replicas has synced.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::SeqCst},
        mpsc,
    },
};

use anyhow::{Context, Result, anyhow, bail, ensure};
use kairn_protocol::MemberId;
use mio::{Events, Token, Waker};

use super::{
    FloorSamples,
    config::{NetworkSize, Role},
    connection::{EventLoop, Message, Session},
    inbound::{Inbound, OWNER_TOKEN, PeerEvent},
    sync_file::SyncFile,
};

#[derive(Clone, Copy, PartialEq)]
enum Phase {
    Waiting,
    Running,
    Stopped,
}

/// The nodes that are connected.
struct Roster {
    size: NetworkSize,
    phase: Phase,
    /// Each follower's connection and durable bytes.
    followers: BTreeMap<u64, (Token, u64)>,
    gateways: BTreeSet<u64>,
    /// The node through which each member joined.
    members: BTreeMap<MemberId, Role>,
    duration_ms: u64,
}

impl Roster {
    fn handle_peer(&mut self, role: Role, token: Token, event: PeerEvent) -> Result<()> {
        let is_waiting = self.phase == Phase::Waiting;
        match (role, event) {
            (_, PeerEvent::Connected) if !is_waiting => bail!("the run has started"),
            (Role::Follower { id }, PeerEvent::Connected) => {
                let has_capacity = self.followers.len() < self.size.follower_count;
                ensure!(has_capacity && !self.followers.contains_key(&id), "{role} is unexpected");
                self.followers.insert(id, (token, 0));
            }
            (Role::Gateway { id }, PeerEvent::Connected) => {
                let has_capacity = self.gateways.len() < self.size.gateway_count;
                ensure!(has_capacity && self.gateways.insert(id), "{role} is unexpected");
            }
            (Role::Member { .. }, PeerEvent::Connected) => {
                ensure!(self.size.gateway_count == 0, "{role} must connect to its gateway")
            }
            (Role::Follower { id }, PeerEvent::Message(Message::Ack(durable_bytes))) => {
                self.followers.insert(id, (token, durable_bytes));
            }
            (_, PeerEvent::Message(Message::Join { member, duration_ms })) => {
                if is_waiting && member.to_index() < self.size.member_count {
                    self.members.entry(member).or_insert(role);
                    self.duration_ms = self.duration_ms.max(duration_ms);
                }
            }
            (_, PeerEvent::Message(Message::Leave { member })) => {
                if self.members.get(&member) == Some(&role) {
                    self.members.remove(&member);
                }
            }
            (_, PeerEvent::Closed(cause)) => {
                self.members.retain(|_, source| *source != role);
                let is_server = match role {
                    Role::Follower { id } => self.followers.remove(&id).is_some(),
                    Role::Gateway { id } => self.gateways.remove(&id),
                    _ => false,
                };
                if is_server && self.phase == Phase::Running {
                    return Err(cause.context(format!("lost {role}")));
                }
            }
            _ => bail!("{role} sent an unexpected message"),
        }
        Ok(())
    }

    fn count_nodes(&self) -> NetworkSize {
        NetworkSize {
            follower_count: self.followers.len(),
            gateway_count: self.gateways.len(),
            member_count: self.members.len(),
        }
    }

    fn describe_nodes(&self) -> String {
        let (size, connected) = (self.size, self.count_nodes());
        format!(
            "{} of {} followers, {} of {} gateways and {} of {} members are connected",
            connected.follower_count,
            size.follower_count,
            connected.gateway_count,
            size.gateway_count,
            connected.member_count,
            size.member_count
        )
    }
}

/// Returns the bytes that a majority of the leader and its followers has synced.
fn compute_committed_bytes(leader_bytes: u64, follower_bytes: impl Iterator<Item = u64>) -> u64 {
    let mut synced_bytes = Vec::from_iter(follower_bytes.chain([leader_bytes]));
    synced_bytes.sort_unstable();
    synced_bytes[(synced_bytes.len() - 1) / 2]
}

/// What the event loop and the thread that syncs share. Each stores its own value before it loads
/// the other's, so at least one of them sees a commit.
#[derive(Default)]
struct SyncProgress {
    durable_bytes: AtomicU64,
    /// The bytes that would be committed if the leader had synced everything. A sync wakes the event
    /// loop only if that is above the previous `durable_bytes`.
    awaited_bytes: AtomicU64,
}

fn sync_chunks(
    mut file: SyncFile,
    chunks: mpsc::Receiver<Vec<u8>>,
    progress: &SyncProgress,
    waker: &Waker,
) -> Result<SyncFile> {
    while let Ok(mut data) = chunks.recv() {
        chunks.try_iter().for_each(|chunk| data.extend(chunk));
        file.append_durably(&data)?;
        if let Some(durable_bytes) = file.take_progress()
            && progress.durable_bytes.swap(durable_bytes, SeqCst)
                < progress.awaited_bytes.load(SeqCst)
        {
            waker.wake()?;
        }
    }
    Ok(file)
}

pub fn run_leader(
    mut peers: Inbound,
    file: SyncFile,
    size: NetworkSize,
    session: Session,
) -> Result<FloorSamples> {
    let (mut event_loop, mut events) = (EventLoop::new(session)?, Events::with_capacity(1024));
    peers.start_accepting(event_loop.get_registry())?;
    let waker = Waker::new(event_loop.get_registry(), OWNER_TOKEN)?;
    let ((chunk_sender, chunks), progress) = (mpsc::channel(), Arc::<SyncProgress>::default());
    let syncer = std::thread::spawn({
        let progress = progress.clone();
        move || sync_chunks(file, chunks, &progress, &waker)
    });
    let (followers, gateways, members, duration_ms) = Default::default();
    let mut roster =
        Roster { size, phase: Phase::Waiting, followers, gateways, members, duration_ms };
    let run_id = rand::random();
    loop {
        event_loop.wait_for_events(&mut events, None).with_context(|| roster.describe_nodes())?;
        for event in &events {
            peers.handle_event(event, event_loop.get_registry(), |role, peer_event| {
                roster.handle_peer(role, event.token(), peer_event)
            })?;
        }
        if !peers.data.is_empty() {
            peers.forward_data(roster.followers.values().map(|(token, _)| *token))?;
            // The thread ends early only with an error, which the join below returns.
            if chunk_sender.send(std::mem::take(&mut peers.data)).is_err() {
                break;
            }
        }
        match roster.phase {
            Phase::Waiting if roster.count_nodes() == size => {
                let duration_ms = roster.duration_ms;
                event_loop.start_load(duration_ms)?;
                peers.broadcast(&Message::Start { run_id, duration_ms });
                roster.phase = Phase::Running;
            }
            Phase::Running if roster.members.is_empty() => {
                peers.broadcast(&Message::Stop);
                roster.phase = Phase::Stopped;
            }
            Phase::Running => {
                let follower_bytes = roster.followers.values().map(|(_, bytes)| *bytes);
                let awaited_bytes = compute_committed_bytes(u64::MAX, follower_bytes.clone());
                progress.awaited_bytes.store(awaited_bytes, SeqCst);
                let leader_bytes = progress.durable_bytes.load(SeqCst);
                peers.acknowledge(compute_committed_bytes(leader_bytes, follower_bytes));
            }
            _ => {}
        }
        // If the leader closed first, a reset could discard the `Stop` of a follower that is behind.
        let is_idle = roster.followers.is_empty() && roster.gateways.is_empty();
        if roster.phase == Phase::Stopped && is_idle {
            break;
        }
    }
    drop(chunk_sender);
    let file = syncer.join().map_err(|_| anyhow!("the thread that syncs panicked"))??;
    Ok(file.into_samples(run_id))
}

#[test]
fn bytes_commit_when_a_majority_has_synced_them() {
    let compute =
        |leader, followers: &[u64]| compute_committed_bytes(leader, followers.iter().copied());
    assert_eq!(compute(7, &[]), 7);
    assert_eq!(compute(7, &[3]), 3);
    assert_eq!(compute(9, &[8, 0, 1, 5]), 5);
    assert_eq!(compute(0, &[8, 7, 1, 5]), 5);
    assert_eq!(compute(9, &[8, 1, 0]), 1);
}
