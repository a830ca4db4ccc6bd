//! The commands that this replica has taken and not yet answered.

use std::{collections::BTreeMap, time::Duration};

use kairn_ledger::Reply;
use kairn_protocol::{
    Digest, Outcome, Principal, Receipt, Refusal, SignedCommand, TradeAck, TradeRejection,
};
use parking_lot::Mutex;
use tokio::{
    sync::{Notify, mpsc},
    time::Instant,
};

use super::{Lane, get_cost_bytes, quota::Quota};

/// The limit for all waiting trade groups together, and again for all other commands.
const MAX_WAITING_BYTES: usize = 128 << 20;
/// The further quota that a repeated trade id costs: it may need a disk read on every replica.
pub(crate) const REPEATED_TRADE_COST_BYTES: usize = 256;
/// A duplicate from this many batches earlier is old. Both parties submitting a trade is not.
pub(crate) const OLD_TRADE_AGE_BATCHES: u64 = 6;

/// Takes `(sequence, outcome)` back to one submit stream.
pub(crate) type ReplySender = mpsc::UnboundedSender<(u64, Outcome)>;

pub(crate) struct Intake {
    member_bytes_per_second: u64,
    state: Mutex<State>,
    has_unsent: Notify,
}

#[derive(Default)]
struct State {
    waiters: BTreeMap<(Principal, u64, Digest), Waiter>,
    unsent: Vec<SignedCommand>,
    quotas: BTreeMap<Lane, Quota>,
    /// Indexed by `Lane::is_trades`.
    waiting_bytes: [usize; 2],
    is_disk_full: bool,
}

struct Waiter {
    command: SignedCommand,
    streams: Vec<ReplySender>,
    sent_at: Instant,
}

impl State {
    fn release(&mut self, command: &SignedCommand) -> &mut Quota {
        let (lane, cost_bytes) = (Lane::from_command(command), get_cost_bytes(command));
        self.waiting_bytes[usize::from(lane.is_trades)] -= cost_bytes;
        let quota = self.quotas.get_mut(&lane).expect("a waiting command was charged to its lane");
        quota.release(cost_bytes);
        quota
    }
}

/// Counts the repeats of trades at least `min_age_batches` old. A conflict does not show its age.
fn count_repeated_trades(outcome: &Outcome, min_age_batches: u64) -> usize {
    let Outcome::Applied(Receipt::Trades(acks)) = outcome else { return 0 };
    let is_repeated = |ack: &TradeAck| match ack {
        TradeAck::Duplicate(number) => {
            number.batch_id().0 + min_age_batches <= acks.first_number.batch_id().0
        }
        _ => matches!(
            ack,
            TradeAck::Rejected(
                TradeRejection::ConflictingTerms | TradeRejection::ConflictingTermsHeld
            )
        ),
    };
    acks.exceptions.iter().filter(|(_, ack)| is_repeated(ack)).count()
}

impl Intake {
    pub fn new(member_bytes_per_second: u64) -> Self {
        Self { member_bytes_per_second, state: Mutex::default(), has_unsent: Notify::new() }
    }

    /// Takes `command`, whose digest is `digest`, and later sends its outcome to `stream`.
    pub fn take_command(
        &self,
        command: SignedCommand,
        digest: Digest,
        stream: &ReplySender,
    ) -> Result<(), Refusal> {
        let (lane, cost_bytes, now) =
            (Lane::from_command(&command), get_cost_bytes(&command), Instant::now());
        let key = (command.signer, command.sequence, digest);
        let state = &mut *self.state.lock();
        if let Some(waiter) = state.waiters.get_mut(&key) {
            waiter.streams.retain(|other| !other.is_closed() && !other.same_channel(stream));
            waiter.streams.push(stream.clone());
            return Ok(());
        }
        if lane.is_trades && state.is_disk_full {
            return Err(Refusal::DiskFull);
        }
        let is_bulk_signer = matches!(lane.signer, Principal::Operator | Principal::Issuer(_));
        let bytes_per_second = (!is_bulk_signer).then_some(self.member_bytes_per_second);
        let quota = state.quotas.entry(lane).or_insert_with(|| Quota::new(bytes_per_second, now));
        let waiting_bytes = &mut state.waiting_bytes[usize::from(lane.is_trades)];
        if *waiting_bytes >= MAX_WAITING_BYTES || !quota.try_acquire(cost_bytes, now) {
            return Err(Refusal::Overloaded);
        }
        *waiting_bytes += cost_bytes;
        state.unsent.push(command.clone());
        state.waiters.insert(key, Waiter { command, streams: vec![stream.clone()], sent_at: now });
        self.has_unsent.notify_one();
        Ok(())
    }

    /// Sends one of this replica's own commands to the leader, once.
    pub fn send_unanswered(&self, command: SignedCommand) {
        self.state.lock().unsent.push(command);
        self.has_unsent.notify_one();
    }

    /// Passes each reply to the streams that wait for it here, if any do.
    pub fn deliver_replies(&self, replies: Vec<Reply>) {
        if replies.is_empty() {
            return;
        }
        let (mut state, now) = (self.state.lock(), Instant::now());
        for reply in replies {
            if let Some(waiter) =
                state.waiters.remove(&(reply.signer, reply.sequence, reply.command_digest))
            {
                let quota = state.release(&waiter.command);
                quota.charge(
                    count_repeated_trades(&reply.outcome, 0) * REPEATED_TRADE_COST_BYTES,
                    now,
                );
                let old_count = count_repeated_trades(&reply.outcome, OLD_TRADE_AGE_BATCHES);
                quota.record_old_trades(old_count, get_cost_bytes(&waiter.command));
                for stream in waiter.streams {
                    let _ = stream.send((reply.sequence, reply.outcome.clone()));
                }
            }
        }
    }

    pub fn set_disk_full(&self, is_disk_full: bool) {
        self.state.lock().is_disk_full = is_disk_full;
    }

    /// Waits for commands that have not been sent to the leader. It is cancel-safe.
    pub(super) async fn take_unsent(&self) -> Vec<SignedCommand> {
        loop {
            let unsent = std::mem::take(&mut self.state.lock().unsent);
            if !unsent.is_empty() {
                return unsent;
            }
            self.has_unsent.notified().await;
        }
    }

    /// Queues again every command that was sent at least `min_age` ago, and forgets the commands
    /// for which no stream waits.
    pub(super) fn resend_commands(&self, min_age: Duration) {
        let (state, now) = (&mut *self.state.lock(), Instant::now());
        let abandoned: Vec<_> = state
            .waiters
            .extract_if(.., |_, waiter| waiter.streams.iter().all(ReplySender::is_closed))
            .collect();
        for (_, waiter) in abandoned {
            state.release(&waiter.command);
        }
        if min_age.is_zero() {
            state.unsent.clear();
        }
        for waiter in state.waiters.values_mut().filter(|waiter| now - waiter.sent_at >= min_age) {
            waiter.sent_at = now;
            state.unsent.push(waiter.command.clone());
        }
        self.has_unsent.notify_one();
    }
}
