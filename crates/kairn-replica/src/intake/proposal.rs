//! The leader's fair queue of commands, and the task that proposes them.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use kairn_protocol::{Entry, SignedCommand, encode_into};
use parking_lot::Mutex;
use tokio::{
    sync::{Notify, Semaphore},
    task::JoinSet,
    time::Instant,
};

use super::{Lane, get_cost_bytes, interval::get_proposal_interval};
use crate::{node::Node, spread::Span};

/// What one lane may put into an entry before the next lane's turn.
const TURN_BYTES: usize = 64 << 10;
/// What trade groups may put into an entry, and again what other commands may.
const ENTRY_BYTES: usize = 512 << 10;
/// Past this, commands are dropped, and the replicas that took them send them again.
const MAX_QUEUED_BYTES: usize = 256 << 20;
/// Enough for the encoding of a command without its payload.
const ENVELOPE_BYTES: usize = 96;
/// The bytes per core that may be proposed and not yet applied. A command that arrives now waits for
/// no more than these, however long another member's queue is.
const IN_FLIGHT_BYTES_PER_CORE: usize = 512 << 10;

/// A command, and where the followers find its bytes if it was spread.
type QueuedCommand = (SignedCommand, Option<Span>);

#[derive(Default)]
pub(crate) struct ProposalQueue {
    /// Indexed by `Lane::is_trades`, so that other commands come first.
    queues: Mutex<[FairQueue; 2]>,
    has_commands: Notify,
}

/// Serves lanes round-robin.
#[derive(Default)]
struct FairQueue {
    lanes: BTreeMap<Lane, VecDeque<QueuedCommand>>,
    turns: VecDeque<Lane>,
    queued_bytes: usize,
    last_push: Option<Instant>,
}

impl FairQueue {
    fn push(&mut self, (command, span): QueuedCommand, now: Instant) {
        if self.queued_bytes < MAX_QUEUED_BYTES {
            self.last_push = Some(now);
            let lane = Lane::from_command(&command);
            let commands = self.lanes.entry(lane).or_default();
            // The longer the queue, the more retries arrive, and every replica would verify each.
            if commands.iter().any(|(queued, _)| *queued == command) {
                return;
            }
            self.queued_bytes += get_cost_bytes(&command);
            if commands.is_empty() {
                self.turns.push_back(lane);
            }
            commands.push_back((command, span));
        }
    }

    /// Gives each lane at most one turn.
    fn take_commands(&mut self, entry: &mut Vec<QueuedCommand>) {
        let entry_end = self.queued_bytes.saturating_sub(ENTRY_BYTES);
        for _ in 0..self.turns.len() {
            if self.queued_bytes <= entry_end {
                break;
            }
            let lane = self.turns.pop_front().expect("the loop counts the turns");
            let commands = self.lanes.get_mut(&lane).expect("a lane with a turn has a queue");
            let turn_end = self.queued_bytes.saturating_sub(TURN_BYTES);
            while let Some(command) = commands.pop_front_if(|_| self.queued_bytes > turn_end) {
                self.queued_bytes -= get_cost_bytes(&command.0);
                entry.push(command);
            }
            if !commands.is_empty() {
                self.turns.push_back(lane);
            }
        }
    }
}

impl ProposalQueue {
    pub fn push_commands(&self, commands: impl IntoIterator<Item = QueuedCommand>) {
        let (mut queues, now) = (self.queues.lock(), Instant::now());
        for command in commands {
            queues[usize::from(command.0.is_trade_group())].push(command, now);
        }
        self.has_commands.notify_one();
    }

    /// Drops the queued commands if none has arrived for `max_age`.
    pub fn expire_commands(&self, max_age: Duration) {
        for queue in self.queues.lock().iter_mut() {
            if queue.last_push.is_some_and(|last_push| last_push.elapsed() >= max_age) {
                *queue = FairQueue::default();
            }
        }
    }

    /// Waits for the commands of the next entry, and returns them and whether more are queued.
    async fn take_entry(&self) -> (Vec<QueuedCommand>, bool) {
        loop {
            let mut commands = Vec::new();
            let has_more = self.queues.lock().iter_mut().fold(false, |has_more, queue| {
                queue.take_commands(&mut commands);
                has_more || !queue.turns.is_empty()
            });
            if !commands.is_empty() {
                return (commands, has_more);
            }
            self.has_commands.notified().await;
        }
    }
}

/// Proposes queued commands for as long as this replica leads.
pub(crate) async fn propose_commands(node: &Arc<Node>) {
    let window_bytes = IN_FLIGHT_BYTES_PER_CORE * node.core_count.clamp(2, 16);
    let window = Arc::new(Semaphore::new(window_bytes));
    let mut in_flight = JoinSet::new();
    loop {
        let (commands, has_more) = node.proposals.take_entry().await;
        let (commands, spans): (Vec<_>, Vec<_>) = commands.into_iter().unzip();
        // The log's cache keeps this buffer, so growth by doubling would waste memory and copies.
        let capacity = commands.iter().map(|it| it.payload.len() + ENVELOPE_BYTES).sum();
        let mut payload = Vec::with_capacity(capacity);
        encode_into(&Entry::Commands(commands.clone()), &mut payload);
        let payload = Bytes::from(payload);
        let permit =
            window.clone().acquire_many_owned(payload.len().min(window_bytes) as u32).await;
        node.spreader.record_entry(&payload, &commands, &spans);
        let (proposal, applier) = (node.consensus.propose(payload), node.clone());
        in_flight.spawn(async move {
            match proposal.await {
                Ok(index) => applier.wait_for_admission(index).await,
                Err(error) => {
                    tracing::debug!(%error, "a proposal failed; its commands will be sent again")
                }
            }
            drop(permit);
        });
        while in_flight.try_join_next().is_some() {}
        if !has_more {
            tokio::time::sleep(get_proposal_interval(node)).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use kairn_protocol::{MemberId, Principal, Signature};

    use super::*;

    fn make_command(member: u16, first_byte: u8, length: usize) -> SignedCommand {
        let payload = vec![first_byte; length].into();
        SignedCommand {
            signer: Principal::Member(MemberId(member)),
            sequence: 1,
            payload,
            signature: Signature([0; 64]),
        }
    }

    fn push_commands(queue: &ProposalQueue, commands: Vec<SignedCommand>) {
        queue.push_commands(commands.into_iter().map(|command| (command, None)));
    }

    async fn take_entry(queue: &ProposalQueue) -> (Vec<SignedCommand>, bool) {
        let (commands, has_more) = queue.take_entry().await;
        (commands.into_iter().map(|(command, _)| command).collect(), has_more)
    }

    #[tokio::test]
    async fn drops_a_retry_only_while_the_same_command_is_queued() {
        let queue = ProposalQueue::default();
        let (command, other) = (make_command(0, 0, 50), make_command(0, 0, 51));
        for _ in 0..2 {
            push_commands(&queue, vec![command.clone(), other.clone(), command.clone()]);
            assert_eq!(take_entry(&queue).await, (vec![command.clone(), other.clone()], false));
        }
    }

    #[tokio::test]
    async fn flooding_member_delays_neither_others_nor_its_own_funding() {
        let queue = ProposalQueue::default();
        let (flood, other, funding) =
            (make_command(0, 0, 100_000), make_command(1, 0, 50), make_command(0, 4, 50));
        push_commands(
            &queue,
            (1..=100).map(|sequence| SignedCommand { sequence, ..flood.clone() }).collect(),
        );
        push_commands(&queue, vec![other.clone(), funding.clone()]);
        assert_eq!(take_entry(&queue).await, (vec![funding, flood, other], true));
    }
}
