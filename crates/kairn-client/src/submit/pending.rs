//! The commands that have no final outcome yet, as a state machine without I/O.

use std::{
    collections::BTreeMap,
    sync::{Arc, OnceLock},
    time::Duration,
};

use kairn_api::{CommandId, MAX_REQUEST_BYTES};
use kairn_protocol::{
    CommandStream, NetworkId, NodeEpoch, Outcome, Principal, Refusal, SignedCommand,
    limits::SEQUENCE_WINDOW,
};
use tokio::{sync::oneshot, time::Instant};

use crate::{ClientError, ServerId};

const FIRST_REFUSAL_BACKOFF: Duration = Duration::from_millis(25);
const MAX_REFUSAL_BACKOFF: Duration = Duration::from_millis(800);
/// How long the oldest command may lack an authentic reply. It covers a server that sends heartbeats
/// but has lost the command. Later commands may wait any time for the leader's flow control.
const MAX_UNANSWERED_TICKS: u32 = 100;
/// A gateway must not withhold the answer to a funding call for the whole funding timeout.
const MAX_UNANSWERED_GATEWAY_TICKS: u32 = 10;
/// A request ends with the command that reaches this size.
const REQUEST_BYTES: usize = MAX_REQUEST_BYTES / 64;
/// Smaller groups stay with the first route.
const MIN_STRIPED_BYTES: usize = 32 << 10;
/// A copy of a larger command would add noticeably to an overload.
const MAX_HEDGED_BYTES: usize = 32 << 10;

/// Why commands wait, other than for their turn.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SubmitDelay {
    #[error("the network refuses for now: {0}")]
    Refused(Refusal),
    #[error("the network is unavailable; the last error was from {0}")]
    Unavailable(String),
}

pub(super) struct Waiter {
    pub sender: oneshot::Sender<Result<Outcome, ClientError>>,
    pub deadline: Option<Instant>,
}

impl Waiter {
    pub fn send_result(self, result: Result<Outcome, ClientError>) {
        // The caller may have dropped its Submission.
        let _ = self.sender.send(result);
    }
}

pub(super) struct OutgoingCommand {
    pub signed: SignedCommand,
    /// Only a gateway needs it.
    id: OnceLock<CommandId>,
}

impl OutgoingCommand {
    pub fn get_id(&self, network_id: NetworkId) -> CommandId {
        *self.id.get_or_init(|| CommandId::new(&self.signed, network_id))
    }
}

#[derive(Clone, Copy, PartialEq)]
enum State {
    Unsent,
    Sent(ServerId),
    Refused { retry_time: Instant },
}

struct PendingCommand {
    command: Arc<OutgoingCommand>,
    is_trade_group: bool,
    /// Whether the command is in a member's ordered stream, and so waits while an earlier one of that is refused.
    is_ordered: bool,
    waiters: Vec<Waiter>,
    state: State,
    send_time: Option<Instant>,
    /// The latest refusal, and the back-off that followed it.
    refusal: Option<(Refusal, Duration)>,
    /// The server that owes an authentic reply, and the ticks for which this command was the oldest.
    unanswered: Option<(ServerId, u32)>,
}

impl PendingCommand {
    fn expect_reply(&mut self, server: ServerId) {
        self.unanswered.take_if(|(id, _)| *id != server);
        self.unanswered.get_or_insert((server, 0));
    }
}

fn get_stream(sequence: u64) -> (NodeEpoch, CommandStream) {
    (NodeEpoch::from_sequence(sequence), CommandStream::from_sequence(sequence))
}

#[derive(Default)]
pub(super) struct PendingCommands {
    commands: BTreeMap<u64, PendingCommand>,
    /// The active server, then any others that share the large trade groups.
    routes: Vec<ServerId>,
    /// The standby and the sequence of a copy that its connection has not taken yet.
    queued_hedge: Option<(ServerId, u64)>,
    last_failure: Option<String>,
}

impl PendingCommands {
    pub fn insert_command(&mut self, signed: SignedCommand, waiter: Waiter) {
        let sequence = signed.sequence;
        match self.commands.get_mut(&sequence) {
            Some(pending) if pending.command.signed == signed => pending.waiters.push(waiter),
            Some(_) => {
                let cause = format!("another command with sequence {sequence} has no outcome yet");
                waiter.send_result(Err(ClientError::InvalidRequest(cause)));
            }
            None => {
                let pending = PendingCommand {
                    is_trade_group: signed.is_trade_group(),
                    is_ordered: signed.is_tagged() && matches!(signed.signer, Principal::Member(_)),
                    command: Arc::new(OutgoingCommand { signed, id: OnceLock::new() }),
                    waiters: vec![waiter],
                    state: State::Unsent,
                    send_time: None,
                    refusal: None,
                    unanswered: None,
                };
                self.commands.insert(sequence, pending);
            }
        }
    }

    pub fn get_command(&self, sequence: u64) -> Option<Arc<OutgoingCommand>> {
        self.commands.get(&sequence).map(|pending| pending.command.clone())
    }

    pub fn get_send_time(&self, sequence: u64) -> Option<Instant> {
        self.commands.get(&sequence)?.send_time
    }

    /// Returns the sequence and send time of the oldest command at the active server, unless it is large.
    pub fn find_hedge_candidate(&self) -> Option<(u64, Instant)> {
        let state = State::Sent(*self.routes.first()?);
        let (sequence, oldest) = self.commands.iter().find(|(_, it)| it.state == state)?;
        let is_small = oldest.command.signed.payload.len() <= MAX_HEDGED_BYTES;
        is_small.then_some((*sequence, oldest.send_time?))
    }

    pub fn queue_hedge(&mut self, standby: ServerId, sequence: u64) {
        self.queued_hedge = Some((standby, sequence));
    }

    pub fn discard_hedge(&mut self, server: ServerId) {
        self.queued_hedge.take_if(|(standby, _)| *standby == server);
    }

    /// Sends again whatever waits at a server that is not among `routes`.
    pub fn set_routes(&mut self, routes: Vec<ServerId>) {
        for server in std::mem::replace(&mut self.routes, routes) {
            if !self.routes.contains(&server) {
                self.resend_commands(server);
            }
        }
    }

    pub fn record_failure(&mut self, server: ServerId, cause: String) {
        if self.routes.is_empty() || self.routes.contains(&server) {
            self.last_failure = Some(cause);
        }
        self.routes.retain(|route| *route != server);
        self.resend_commands(server);
    }

    fn resend_commands(&mut self, server: ServerId) {
        for pending in self.commands.values_mut() {
            pending.unanswered.take_if(|(id, _)| *id == server);
            if pending.state == State::Sent(server) {
                pending.state = State::Unsent;
            }
        }
    }

    /// Returns the unsent commands within the sequence window, each with its server.
    fn iter_sendable(&self) -> impl Iterator<Item = (ServerId, &PendingCommand)> {
        // The stream of the previous command, its lowest sequence, and whether it has a refused command.
        let mut current = None;
        let is_sendable = move |(sequence, it): &(&u64, &PendingCommand)| {
            let stream = it.is_ordered.then(|| get_stream(**sequence));
            current.take_if(|(previous, _, _)| *previous != stream);
            let (_, lowest, is_blocked) = current.get_or_insert((stream, **sequence, false));
            let is_waiting = *is_blocked || **sequence - *lowest >= SEQUENCE_WINDOW as u64;
            *is_blocked |= it.is_ordered && it.refusal.is_some();
            it.state == State::Unsent && !is_waiting
        };
        self.commands.iter().filter(is_sendable).filter_map(|(sequence, it)| {
            let is_striped =
                it.is_trade_group && it.command.signed.payload.len() >= MIN_STRIPED_BYTES;
            let stripe = if is_striped { *sequence as usize } else { 0 };
            Some((self.routes[stripe.checked_rem(self.routes.len())?], it))
        })
    }

    pub fn is_waiting_at(&self, server: ServerId) -> bool {
        self.commands.values().any(|pending| pending.state == State::Sent(server))
    }

    pub fn has_sendable(&self, server: ServerId) -> bool {
        self.queued_hedge.is_some_and(|(standby, _)| standby == server)
            || (self.routes.contains(&server)
                && self.iter_sendable().any(|(route, _)| route == server))
    }

    /// Returns the commands of the next request to `server`, and marks them as sent. Trade groups go
    /// last.
    pub fn take_request(&mut self, server: ServerId, now: Instant) -> Vec<Arc<OutgoingCommand>> {
        let hedge = self.queued_hedge.take_if(|(standby, _)| *standby == server);
        if let Some(command) = hedge.and_then(|(_, sequence)| self.get_command(sequence)) {
            return vec![command];
        }
        let sendable = self.iter_sendable().filter(|(route, _)| *route == server);
        let mut sendable: Vec<_> = sendable.map(|(_, pending)| pending).collect();
        sendable.sort_by_key(|pending| pending.is_trade_group);
        let mut byte_count = 0;
        let request = sendable.iter().map(|pending| pending.command.clone()).take_while(|it| {
            let has_capacity = byte_count < REQUEST_BYTES;
            byte_count += it.signed.payload.len();
            has_capacity
        });
        let request: Vec<_> = request.collect();
        for command in &request {
            let pending = self.commands.get_mut(&command.signed.sequence).expect("it is pending");
            pending.state = State::Sent(server);
            pending.send_time = Some(now);
            pending.expect_reply(server);
        }
        request
    }

    /// `is_authentic` is false for a gateway's own refusal.
    pub fn record_refusal(
        &mut self,
        (server, sequence): (ServerId, u64),
        refusal: Refusal,
        is_authentic: bool,
        now: Instant,
    ) {
        let pending = self.commands.get_mut(&sequence);
        let Some(pending) = pending.filter(|it| it.state == State::Sent(server)) else { return };
        let backoff = pending.refusal.map_or(FIRST_REFUSAL_BACKOFF, |(_, last)| last * 2);
        let backoff = backoff.min(MAX_REFUSAL_BACKOFF);
        pending.refusal = Some((refusal, backoff));
        pending.state = State::Refused { retry_time: now + backoff };
        pending.unanswered.take_if(|_| is_authentic);
    }

    /// Returns whether `sequence` is the oldest refused command, and has reached the longest back-off.
    pub fn is_refusal_lasting(&self, sequence: u64) -> bool {
        let oldest = self.commands.iter().find_map(|(key, it)| Some((*key, it.refusal?.1)));
        oldest == Some((sequence, MAX_REFUSAL_BACKOFF))
    }

    pub fn record_final_outcome(&mut self, sequence: u64, outcome: Outcome) {
        let Some(pending) = self.commands.remove(&sequence) else { return };
        self.last_failure = None;
        let later = self.commands.range_mut(sequence..);
        let later = later
            .take_while(|(key, _)| pending.is_ordered && get_stream(**key) == get_stream(sequence));
        for (_, later) in later {
            // The cause has ended, so the commands behind it go together and without a back-off.
            let has_ended = |(refusal, _): &mut _| {
                pending.refusal.is_some() || matches!(refusal, Refusal::OutOfOrder { .. })
            };
            if later.refusal.take_if(has_ended).is_some()
                && matches!(later.state, State::Refused { .. })
            {
                later.state = State::Unsent;
            }
        }
        let outcomes = std::iter::repeat_n(outcome, pending.waiters.len());
        for (waiter, outcome) in pending.waiters.into_iter().zip(outcomes) {
            waiter.send_result(Ok(outcome));
        }
    }

    pub fn fail_all(&mut self, error: &ClientError) {
        let commands = std::mem::take(&mut self.commands).into_values();
        commands.flat_map(|it| it.waiters).for_each(|it| it.send_result(Err(error.clone())));
    }

    pub fn get_delay(&self) -> Option<SubmitDelay> {
        let refusal = self.commands.values().find_map(|pending| pending.refusal);
        let refusal = refusal.map(|(refusal, _)| SubmitDelay::Refused(refusal));
        refusal.or_else(|| self.last_failure.clone().map(SubmitDelay::Unavailable))
    }

    /// Ends the back-offs and the deadlines that are due, and forgets commands that nobody awaits.
    /// Returns a server whose reply is overdue.
    pub fn handle_tick(&mut self, now: Instant) -> Option<ServerId> {
        self.commands.retain(|&sequence, pending| {
            if matches!(pending.state, State::Refused { retry_time } if retry_time <= now) {
                pending.state = State::Unsent;
            }
            let is_expired = |waiter: &mut Waiter| {
                waiter.sender.is_closed() || waiter.deadline.is_some_and(|time| time <= now)
            };
            for waiter in pending.waiters.extract_if(.., is_expired) {
                let cause = match (pending.refusal, &self.last_failure) {
                    (Some((refusal, _)), _) => format!("timeout; the last refusal was: {refusal}"),
                    (None, Some(failure)) => format!("timeout; the last error was from {failure}"),
                    (None, None) => "timeout".to_owned(),
                };
                waiter.send_result(Err(ClientError::OutcomeUnknown { sequence, cause }));
            }
            !pending.waiters.is_empty()
        });
        // A server that grants no HTTP/2 window takes no command, and can still send heartbeats.
        let unsent = self.iter_sendable().map(|(server, it)| (server, it.command.signed.sequence));
        for (server, sequence) in Vec::from_iter(unsent) {
            self.commands.get_mut(&sequence).expect("it is pending").expect_reply(server);
        }
        self.count_unanswered_tick(false).or(self.count_unanswered_tick(true))
    }

    fn count_unanswered_tick(&mut self, is_trade_group: bool) -> Option<ServerId> {
        let mut of_kind =
            self.commands.values_mut().filter(|it| it.is_trade_group == is_trade_group);
        let (server, tick_count) = of_kind.find_map(|pending| pending.unanswered.as_mut())?;
        let is_urgent = !is_trade_group && server.is_gateway();
        let max_ticks = if is_urgent { MAX_UNANSWERED_GATEWAY_TICKS } else { MAX_UNANSWERED_TICKS };
        *tick_count += 1;
        (*tick_count >= max_ticks).then_some(*server)
    }
}
