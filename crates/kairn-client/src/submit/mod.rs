//! Pipelined commands over one `Submit` stream, with a second stream as its standby.
//!
//! One task owns both streams and the unanswered commands. When the active stream fails or goes
//! silent, the standby becomes active and every unanswered command is sent again, so failover costs
//! no handshake. The same happens when the standby's replica is the better one, as when the active
//! one leads or lags.

mod hedge;
mod pending;
mod stream;

use std::{
    pin::Pin,
    sync::Arc,
    task::{Context, Poll},
    time::Duration,
};

use futures::FutureExt;
use kairn_api::proto::SubmitResponse;
use kairn_protocol::{
    Outcome, Refusal, ReplicaId, SignedCommand, decode, encode, limits::MAX_COMMAND_BYTES,
};
use parking_lot::Mutex;
use tokio::{
    sync::{mpsc, oneshot},
    time::{Instant, MissedTickBehavior, sleep_until},
};
use tokio_util::task::AbortOnDropHandle;
use tonic::Status;

use crate::{ClientError, error::convert_decode_error, replica_set::ReplicaSet};
use hedge::{Action, Hedger};
use pending::{NewCommand, PendingCommands, Waiter};
use stream::{Silences, SubmitStream};

/// The resolution of deadlines, of retries after a refusal, and of failure detection.
const TICK_INTERVAL: Duration = Duration::from_millis(100);
const MIN_STANDBY_LIFETIME: Duration = Duration::from_secs(10);

/// The future outcome of a command, which is never [`Outcome::Refused`].
///
/// Dropping it stops the retries, but the command may still be applied.
#[must_use = "dropping a Submission stops the retries of its command"]
pub struct Submission(oneshot::Receiver<Result<Outcome, ClientError>>);

impl Future for Submission {
    type Output = Result<Outcome, ClientError>;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Self::Output> {
        self.0.poll_unpin(context).map(|result| result.unwrap_or(Err(ClientError::Closed)))
    }
}

pub(crate) struct SubmitterHandle {
    commands: mpsc::UnboundedSender<NewCommand>,
    active_replica: Arc<Mutex<Option<ReplicaId>>>,
    _task: AbortOnDropHandle<()>,
}

impl SubmitterHandle {
    pub fn spawn(replicas: Arc<ReplicaSet>) -> Self {
        let (commands, receiver) = mpsc::unbounded_channel();
        let active_replica = Arc::default();
        let submitter = Submitter {
            replicas,
            active_replica: Arc::clone(&active_replica),
            streams: [None, None],
            pending: PendingCommands::default(),
            hedger: Hedger::default(),
            silences: Silences::default(),
        };
        let task = AbortOnDropHandle::new(tokio::spawn(submitter.run(receiver)));
        Self { commands, active_replica, _task: task }
    }

    pub fn get_active_replica(&self) -> Option<ReplicaId> {
        *self.active_replica.lock()
    }

    pub fn submit_command(&self, command: SignedCommand, deadline: Option<Instant>) -> Submission {
        let (sender, receiver) = oneshot::channel();
        let waiter = Waiter { sender, deadline };
        if command.payload.len() > MAX_COMMAND_BYTES {
            waiter.send_result(Err(ClientError::InvalidRequest(format!(
                "the command has {} bytes, and the limit is {MAX_COMMAND_BYTES}",
                command.payload.len()
            ))));
        } else {
            let (sequence, bytes) = (command.sequence, encode(&command).into());
            // If the runtime has stopped the task, the Submission reports `Closed`.
            let _ = self.commands.send(NewCommand { sequence, bytes, waiter });
        }
        Submission(receiver)
    }
}

/// The indexes of `Submitter::streams`.
const ACTIVE: usize = 0;
const STANDBY: usize = 1;

struct Submitter {
    replicas: Arc<ReplicaSet>,
    streams: [Option<SubmitStream>; 2],
    /// The replica of the active stream, published for the handle.
    active_replica: Arc<Mutex<Option<ReplicaId>>>,
    pending: PendingCommands,
    hedger: Hedger,
    silences: Silences,
}

impl Submitter {
    async fn run(mut self, mut commands: mpsc::UnboundedReceiver<NewCommand>) {
        let mut ticks = tokio::time::interval(TICK_INTERVAL);
        // Silence is counted in ticks, so a stall of this process is not blamed on the replica.
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let mut new_commands = Vec::new();
        loop {
            let hedge_deadline = self.get_hedge_deadline();
            let [active, standby] = &mut self.streams;
            *self.active_replica.lock() = active.as_ref().map(|stream| stream.replica.info.id);
            tokio::select! {
                biased;
                _ = ticks.tick() => self.handle_tick(),
                result = receive_response(active) => self.handle_response(ACTIVE, result),
                result = receive_response(standby) => self.handle_response(STANDBY, result),
                Some(action) = async {
                    let (deadline, action) = hedge_deadline?;
                    sleep_until(deadline).await;
                    Some(action)
                } => self.handle_hedge_action(action),
                count = commands.recv_many(&mut new_commands, usize::MAX) => {
                    if count == 0 {
                        return;
                    }
                    new_commands.drain(..).for_each(|command| self.pending.insert_command(command));
                }
            }
            if let Some(active) = self.streams[ACTIVE].as_mut().filter(|stream| stream.is_open()) {
                active.send_commands(self.pending.take_sendable());
            }
        }
    }

    fn get_hedge_deadline(&self) -> Option<(Instant, Action)> {
        self.streams[STANDBY].as_ref().filter(|standby| standby.is_open())?;
        self.hedger.get_deadline(self.pending.iter_sent().next().map(|(_, _, time)| time))
    }

    fn handle_hedge_action(&mut self, action: Action) {
        let [Some(active), Some(standby)] = &mut self.streams else { return };
        match action {
            Action::HedgeOldestCommand => {
                if let Some((sequence, bytes, _)) = self.pending.iter_sent().next() {
                    standby.send_commands(vec![bytes.clone()]);
                    self.hedger.note_hedge(sequence);
                }
            }
            Action::LeaveActiveReplica => {
                active.replica.record_lag();
                standby.replica.end_lag();
                self.hedger.cancel_hedge();
                self.arrange_streams();
                self.reconsider_standby();
            }
        }
    }

    fn handle_tick(&mut self) {
        self.pending.handle_tick();
        for index in [STANDBY, ACTIVE] {
            let oldest_send_time = self.pending.find_oldest_send_time().filter(|_| index == ACTIVE);
            if let Some(stream) = &mut self.streams[index]
                && let Err(status) = stream.check_liveness(oldest_send_time, &mut self.silences)
            {
                self.close_stream(index, &status);
            }
        }
        self.reconsider_standby();
        self.arrange_streams();
    }

    /// Replaces the standby if a better replica has become eligible, so that a replica that was
    /// restarted or added gets its share of the clients.
    ///
    /// A standby that leads never takes over, so it is replaced at once if the active replica lags.
    fn reconsider_standby(&mut self) {
        let [Some(active), Some(standby)] = &self.streams else { return };
        let in_use = Some(active.replica.info.id);
        let best = if active.replica.is_lagging() {
            self.replicas.choose_follower(in_use)
        } else if standby.is_older_than(MIN_STANDBY_LIFETIME) {
            self.replicas.choose_replica(in_use)
        } else {
            None
        };
        if let Some(best) = best.filter(|best| best.info != standby.replica.info) {
            self.streams[STANDBY] = Some(SubmitStream::open(&self.replicas, best));
            // The previous standby's reply is lost, and a hedge without a reply blocks the next.
            self.hedger.cancel_hedge();
        }
    }

    fn handle_response(&mut self, index: usize, result: Result<SubmitResponse, Status>) {
        if let Err(status) = result.and_then(|response| self.handle_replies(index, response)) {
            self.close_stream(index, &status);
        }
        self.arrange_streams();
    }

    /// Returns an error if the replica should be left.
    fn handle_replies(&mut self, index: usize, response: SubmitResponse) -> Result<(), Status> {
        let mut result = Ok(());
        for reply in response.replies {
            let outcome = decode(&reply.outcome).map_err(convert_decode_error)?;
            if let Outcome::Refused(refusal @ (Refusal::NoMajority | Refusal::DiskFull)) = outcome {
                result = Err(Status::unavailable(refusal.to_string()));
            }
            if index == ACTIVE {
                let send_time = self.pending.get_send_time(reply.sequence);
                self.hedger.note_active_reply(reply.sequence, send_time);
            } else if matches!(outcome, Outcome::Refused(_)) {
                // The command still waits at the active replica.
                continue;
            } else {
                self.hedger.note_standby_reply(reply.sequence);
            }
            self.pending.record_outcome(reply.sequence, outcome);
        }
        result
    }

    fn close_stream(&mut self, index: usize, status: &Status) {
        let Some(stream) = self.streams[index].take() else { return };
        self.hedger.cancel_hedge();
        if let Err(error) = self.replicas.record_failure(&stream.replica, status) {
            self.replicas.record_unavailable(&stream.replica);
            self.pending.fail_all(&error);
        }
        if index == ACTIVE {
            self.pending.resend_all(Some(stream.replica.describe_failure(status)));
        }
    }

    /// Makes the better stream the active one, and opens any that is missing.
    fn arrange_streams(&mut self) {
        let [active, standby] = self.streams.each_ref().map(|stream| {
            let replica = stream.as_ref().filter(|it| it.is_open()).map(|it| &it.replica);
            (
                stream.is_none(),
                replica.is_none(),
                replica.map(|it| (it.get_penalty(), it.is_lagging(), it.rank)),
            )
        });
        if standby < active {
            self.streams.swap(ACTIVE, STANDBY);
            self.hedger.cancel_hedge();
            self.pending.resend_all(None);
        }
        for (index, other_index) in [(ACTIVE, STANDBY), (STANDBY, ACTIVE)] {
            if self.streams[index].is_none() {
                let in_use = self.streams[other_index].as_ref().map(|other| other.replica.info.id);
                let replica = self.replicas.choose_replica(in_use);
                self.streams[index] = replica.map(|it| SubmitStream::open(&self.replicas, it));
            }
        }
    }
}

async fn receive_response(stream: &mut Option<SubmitStream>) -> Result<SubmitResponse, Status> {
    match stream {
        Some(stream) => stream.receive_response().await,
        None => std::future::pending().await,
    }
}
