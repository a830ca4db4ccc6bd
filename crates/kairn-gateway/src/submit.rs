//! One caller's stream of commands and replies.

use std::{collections::BTreeMap, time::Duration};

use futures::{StreamExt, stream::BoxStream};
use kairn_api::{
    CommandId,
    proto::{SubmitRequest, SubmitResponse},
};
use kairn_protocol::{
    NetworkId, Outcome, Principal, Rejection, SignedCommand, decode, limits::MAX_COMMAND_BYTES,
};
use tokio::{
    sync::{mpsc, watch},
    time::{Instant, sleep_until},
};
use tonic::{Status, Streaming};

use crate::{BundledCommand, Endorsement, Intake, IntakeConditions, Reply, intake::ReplySender};

/// Clients leave after 500 ms of silence. A shorter interval would add packets to an overload.
const WAITING_HEARTBEAT_INTERVAL: Duration = Duration::from_millis(200);
const IDLE_HEARTBEAT_INTERVAL: Duration = Duration::from_secs(1);
/// If a control command waits this long, the caller should try elsewhere. Trades may wait for capacity.
const STALL_TIMEOUT: Duration = Duration::from_secs(5);

/// A reply has less than 60 KiB, and a member accepts `MAX_REQUEST_BYTES` in a gateway's response.
const MAX_RESPONSE_REPLIES: usize = 64;

/// An authenticated caller of a replica or of a standalone gateway.
pub trait Submitter: Send + Sync + 'static {
    fn get_principal(&self) -> Principal;
    fn get_network_id(&self) -> NetworkId;
    fn get_intake(&self) -> &Intake;
    /// Changes when [`Self::check_current`] may have begun to fail.
    fn watch_serving(&self) -> watch::Receiver<bool>;
    /// Fails if the server has stopped serving, or the caller's key has been replaced.
    fn check_current(&self) -> Result<IntakeConditions, Status>;
    /// Returns `None` on a replica, whose own replies the caller trusts.
    fn create_endorsement(&self) -> Option<Endorsement>;
    /// Returns a response without replies.
    fn create_heartbeat(&self) -> SubmitResponse;
}

/// Requests are read only while the caller reads responses, which bounds the unread replies.
struct Session<S> {
    submitter: S,
    /// `None` once the caller has closed its side.
    requests: Option<Streaming<SubmitRequest>>,
    reply_sender: ReplySender,
    replies: mpsc::UnboundedReceiver<Reply>,
    /// When each unanswered command arrived, and whether it is a trade group.
    waiting_sequences: BTreeMap<u64, (Instant, bool)>,
    is_serving: watch::Receiver<bool>,
    /// The last response, or the first command after an idle time.
    last_activity: Instant,
}

pub fn open_submit_stream(
    submitter: impl Submitter,
    requests: Streaming<SubmitRequest>,
) -> Result<BoxStream<'static, Result<SubmitResponse, Status>>, Status> {
    let is_serving = submitter.watch_serving();
    submitter.check_current()?;
    let greeting = submitter.create_heartbeat();
    let (reply_sender, replies) = mpsc::unbounded_channel();
    let session = Box::new(Session {
        submitter,
        requests: Some(requests),
        reply_sender,
        replies,
        waiting_sequences: BTreeMap::new(),
        is_serving,
        last_activity: Instant::now(),
    });
    let responses = futures::stream::try_unfold(session, async |mut session| {
        Ok(session.wait_for_response().await?.map(|response| (response, session)))
    });
    Ok(futures::stream::iter([Ok(greeting)]).chain(responses).boxed())
}

impl<S: Submitter> Session<S> {
    /// Returns `None` when the caller has closed its side and has all its replies.
    async fn wait_for_response(&mut self) -> Result<Option<SubmitResponse>, Status> {
        let mut replies = Vec::new();
        while self.requests.is_some() || !self.waiting_sequences.is_empty() {
            let is_idle = self.waiting_sequences.is_empty();
            let heartbeat_interval =
                if is_idle { IDLE_HEARTBEAT_INTERVAL } else { WAITING_HEARTBEAT_INTERVAL };
            let requests = self.requests.as_mut();
            tokio::select! {
                biased;
                _ = self.replies.recv_many(&mut replies, MAX_RESPONSE_REPLIES) => {
                    return Ok(Some(self.build_response(replies)));
                }
                Ok(()) = self.is_serving.changed() => self.submitter.check_current().map(drop)?,
                () = sleep_until(self.last_activity + heartbeat_interval) => {
                    self.check_progress()?;
                    return Ok(Some(self.build_response(replies)));
                }
                Some(request) = async { Some(requests?.message().await) } => match request? {
                    Some(request) => self.take_commands(request)?,
                    None => self.requests = None,
                },
            }
        }
        Ok(None)
    }

    fn check_progress(&self) -> Result<(), Status> {
        self.submitter.check_current()?;
        let mut waiting = self.waiting_sequences.values();
        if waiting.any(|(arrival, is_trades)| !is_trades && arrival.elapsed() > STALL_TIMEOUT) {
            return Err(Status::unavailable("the server's commands are not being applied"));
        }
        Ok(())
    }

    fn take_commands(&mut self, request: SubmitRequest) -> Result<(), Status> {
        let (conditions, now) = (self.submitter.check_current()?, Instant::now());
        if self.waiting_sequences.is_empty() {
            self.last_activity = now;
        }
        for bytes in request.commands {
            let command: SignedCommand =
                decode(&bytes).map_err(|error| Status::invalid_argument(error.to_string()))?;
            let endorsement = self.submitter.create_endorsement();
            let sequence = command.sequence;
            self.waiting_sequences.entry(sequence).or_insert((now, command.is_trade_group()));
            let outcome = match self.find_rejection(&command) {
                // The caller would not believe a gateway's rejection.
                Some(rejection) if endorsement.is_some() => {
                    return Err(Status::invalid_argument(rejection.to_string()));
                }
                Some(rejection) => Some(Outcome::Rejected(rejection)),
                None => {
                    let id = CommandId::new(&command, self.submitter.get_network_id());
                    let command = BundledCommand { command, endorsement, spans: [None; 2] };
                    let intake = self.submitter.get_intake();
                    let result = intake.take_command(command, id, &conditions, &self.reply_sender);
                    result.err().map(Outcome::Refused)
                }
            };
            if let Some(outcome) = outcome {
                let _ = self.reply_sender.send(Reply::from_outcome(sequence, &outcome));
            }
        }
        Ok(())
    }

    fn find_rejection(&self, command: &SignedCommand) -> Option<Rejection> {
        let length = command.payload.len();
        if command.signer != self.submitter.get_principal() {
            // Replies carry stored results, so nobody may submit, or replay, another's command.
            return Some(Rejection::NotPermitted);
        }
        (length > MAX_COMMAND_BYTES).then(|| {
            Rejection::Invalid(format!(
                "the payload has {length} bytes, and the limit is {MAX_COMMAND_BYTES}"
            ))
        })
    }

    fn build_response(&mut self, replies: Vec<Reply>) -> SubmitResponse {
        self.last_activity = Instant::now();
        let mut response = self.submitter.create_heartbeat();
        let mut metrics = self.submitter.get_intake().metrics.lock();
        for Reply { message, summary } in replies {
            if let Some((arrival, _)) = self.waiting_sequences.remove(&message.sequence) {
                metrics.record_reply(summary, self.last_activity - arrival);
            }
            response.replies.push(message);
        }
        response
    }
}
