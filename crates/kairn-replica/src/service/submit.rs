//! One caller's stream of commands and replies.

use std::{collections::BTreeMap, time::Duration};

use futures::StreamExt;
use kairn_api::proto::{Reply, SubmitRequest, SubmitResponse};
use kairn_consensus::Role;
use kairn_protocol::{
    Outcome, Rejection, SignedCommand, decode, encode, limits::MAX_COMMAND_BYTES,
};
use tokio::{
    sync::{mpsc, watch},
    time::{Instant, sleep_until},
};
use tonic::{Status, Streaming};

use super::{ResponseStream, access::Access, to_invalid_argument, to_unavailable};
use crate::intake::{ReplySender, find_date_refusal};

/// Clients leave after 400 ms of silence. A shorter interval would add packets to an overload.
const WAITING_HEARTBEAT_INTERVAL: Duration = Duration::from_millis(200);
const IDLE_HEARTBEAT_INTERVAL: Duration = Duration::from_secs(1);
/// After this long with commands waiting and none answered, the caller should try another replica.
const STALL_TIMEOUT: Duration = Duration::from_secs(5);

/// Requests are read only while the caller reads responses, which bounds the unread replies.
struct Session {
    access: Access,
    /// `None` once the caller has closed its side.
    requests: Option<Streaming<SubmitRequest>>,
    reply_sender: ReplySender,
    replies: mpsc::UnboundedReceiver<(u64, Outcome)>,
    /// The time at which each unanswered command arrived.
    waiting_sequences: BTreeMap<u64, Instant>,
    is_serving: watch::Receiver<bool>,
    /// The last response, or the first command after an idle time.
    last_activity: Instant,
    last_progress: Instant,
}

pub(super) fn open_stream(
    access: Access,
    requests: Streaming<SubmitRequest>,
) -> Result<ResponseStream<SubmitResponse>, Status> {
    access.check_current()?;
    let (reply_sender, replies) = mpsc::unbounded_channel();
    let mut session = Session {
        is_serving: access.node.is_serving.subscribe(),
        access,
        requests: Some(requests),
        reply_sender,
        replies,
        waiting_sequences: BTreeMap::new(),
        last_activity: Instant::now(),
        last_progress: Instant::now(),
    };
    let greeting = session.build_response(Vec::new());
    let responses = futures::stream::try_unfold(session, async |mut session| {
        Ok(session.wait_for_response().await?.map(|response| (response, session)))
    });
    Ok(futures::stream::iter([Ok(greeting)]).chain(responses).boxed())
}

impl Session {
    /// Returns `None` when the caller has closed its side and has all its replies.
    async fn wait_for_response(&mut self) -> Result<Option<SubmitResponse>, Status> {
        let mut outcomes = Vec::new();
        while self.requests.is_some() || !self.waiting_sequences.is_empty() {
            let is_waiting = !self.waiting_sequences.is_empty();
            let heartbeat_interval =
                if is_waiting { WAITING_HEARTBEAT_INTERVAL } else { IDLE_HEARTBEAT_INTERVAL };
            let requests = self.requests.as_mut();
            tokio::select! {
                biased;
                _ = self.replies.recv_many(&mut outcomes, usize::MAX) => return Ok(Some(self.build_response(outcomes))),
                _ = self.is_serving.changed() => self.access.check_current()?,
                () = sleep_until(self.last_activity + heartbeat_interval) => {
                    self.access.check_current()?;
                    if is_waiting && self.last_progress.elapsed() > STALL_TIMEOUT {
                        return Err(to_unavailable("the replica is not applying commands"));
                    }
                    return Ok(Some(self.build_response(outcomes)));
                }
                Some(request) = async { Some(requests?.message().await) } => match request? {
                    Some(request) => self.take_commands(request)?,
                    None => self.requests = None,
                },
            }
        }
        Ok(None)
    }

    fn take_commands(&mut self, request: SubmitRequest) -> Result<(), Status> {
        self.access.check_current()?;
        if self.waiting_sequences.is_empty() {
            (self.last_activity, self.last_progress) = (Instant::now(), Instant::now());
        }
        for bytes in request.commands {
            let command: SignedCommand = decode(&bytes).map_err(to_invalid_argument)?;
            let sequence = command.sequence;
            self.waiting_sequences.entry(sequence).or_insert_with(Instant::now);
            if let Err(outcome) = self.take_command(command) {
                let _ = self.reply_sender.send((sequence, outcome));
            }
        }
        Ok(())
    }

    fn take_command(&self, command: SignedCommand) -> Result<(), Outcome> {
        let (node, length) = (&self.access.node, command.payload.len());
        let next_close_ms = node.admission_progress.borrow().pipeline.next_close_ms;
        let max_time_ms = node.consensus.get_majority_time().map(|time| time.max_time_ms);
        if command.signer != self.access.principal {
            // Replies carry stored results, so nobody may submit, or replay, another's command.
            Err(Outcome::Rejected(Rejection::NotPermitted))
        } else if length > MAX_COMMAND_BYTES {
            Err(Outcome::Rejected(Rejection::Invalid(format!(
                "the payload has {length} bytes, and the limit is {MAX_COMMAND_BYTES}"
            ))))
        } else if let Some(refusal) = find_date_refusal(&command, next_close_ms, max_time_ms) {
            Err(Outcome::Refused(refusal))
        } else {
            let digest = command.compute_digest(node.network_id);
            node.intake.take_command(command, digest, &self.reply_sender).map_err(Outcome::Refused)
        }
    }

    fn build_response(&mut self, outcomes: Vec<(u64, Outcome)>) -> SubmitResponse {
        self.last_activity = Instant::now();
        let replies = outcomes.into_iter().map(|(sequence, outcome)| {
            if let Some(arrival) = self.waiting_sequences.remove(&sequence) {
                let latency = self.last_activity - arrival;
                self.access.node.metrics.record_reply(&outcome, latency);
            }
            self.last_progress = self.last_activity;
            Reply { sequence, outcome: encode(&outcome).into(), seal: None }
        });
        let replies = replies.collect();
        SubmitResponse {
            topology_hash: 0,
            replies,
            is_busy: self.access.node.consensus.watch_status().borrow().role == Role::Leader,
        }
    }
}
