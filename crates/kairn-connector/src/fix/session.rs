//! The acceptor's side of one FIX 4.4 session, as a state machine without I/O.
//!
//! After any call, the caller must, in this order:
//! 1. append [`Session::take_commit`] to the store, and process the messages that it has received;
//! 2. sync the store;
//! 3. send [`Session::take_output`], and then disconnect if [`Session::is_closing`].
//!
//! A message with too high a number is dropped, since the peer resends everything from the gap on.
//!
//! FIX has no receipts, and a reset at logon would lose the answers that were in flight. So the
//! session sends a TestRequest after its answers, whose Heartbeat *confirms* them, and after a reset
//! it *replays* the unconfirmed ones under new numbers.

mod outbound;
#[cfg(test)]
mod tests;

use std::{collections::VecDeque, ops::Range};

use bytes::Bytes;

pub use self::outbound::create_reject;
use super::{
    codec::{Defect, FieldWriter, Message, is_timestamp, parse_integer},
    store::{Commit, SequenceState},
};

const MAX_HEARTBEAT_SECONDS: u64 = 3600;
const CONFIRMATION_INTERVAL_MS: u64 = 1000;
/// A ResendRequest is repeated if the gap has not narrowed for this long.
const RESEND_TIMEOUT_MS: u64 = 5000;
/// How long the confirmation of a Logout waits for a gap to close and for outstanding answers.
const LOGOUT_TIMEOUT_MS: u64 = 10_000;
const MAX_QUEUED_RESENDS: usize = 64;

/// A reading of both clocks.
#[derive(Clone, Copy, Debug)]
pub struct Time {
    pub unix_ms: u64,
    pub monotonic_ms: u64,
}

/// The state that ends with a connection.
#[derive(Default)]
struct Connection {
    /// The sub and location ids of the Logon, reversed.
    routing_fields: FieldWriter,
    heartbeat_interval_ms: u64,
    last_received_ms: u64,
    last_sent_ms: u64,
    last_test_request_ms: u64,
    /// The highest inbound number that was dropped, and when the gap was requested or last narrowed.
    gap: Option<(u64, u64)>,
    /// The indexes that the peer has requested.
    resends: VecDeque<Range<u64>>,
    /// A TestRequest below this index confirms nothing, as the peer had a gap when it arrived.
    min_confirmation_index: u64,
    logout_deadline_ms: Option<u64>,
    is_closing: bool,
    output: Vec<u8>,
    /// New messages, which wait for the end of `resends`.
    deferred_output: Vec<u8>,
}

pub struct Session {
    own_comp_id: String,
    peer_comp_id: String,
    commit: Commit,
    committed_state: SequenceState,
    unanswered_count: usize,
    /// The index after the last answer that may be unconfirmed.
    answer_end_index: u64,
    connection: Option<Connection>,
    time: Time,
}

impl Session {
    pub fn new(
        (own_comp_id, peer_comp_id): (String, String),
        state: SequenceState,
        unanswered_count: usize,
        time: Time,
    ) -> Self {
        Self {
            own_comp_id,
            peer_comp_id,
            answer_end_index: state.next_index,
            committed_state: state.clone(),
            commit: Commit { state, ..Commit::default() },
            unanswered_count,
            connection: None,
            time,
        }
    }

    /// Sets the time of the calls that follow.
    pub fn set_time(&mut self, time: Time) {
        self.time = time;
    }

    pub fn take_commit(&mut self) -> Option<Commit> {
        // Every received or sent message changes a sequence number.
        (self.commit.state != self.committed_state || !self.commit.received.is_empty()).then(|| {
            self.committed_state = self.commit.state.clone();
            let next = Commit { state: self.commit.state.clone(), ..Commit::default() };
            std::mem::replace(&mut self.commit, next)
        })
    }

    pub fn take_output(&mut self) -> Vec<u8> {
        self.connection.as_mut().map(|it| std::mem::take(&mut it.output)).unwrap_or_default()
    }

    pub fn count_deferred_bytes(&self) -> usize {
        self.connection.as_ref().map_or(0, |connection| connection.deferred_output.len())
    }

    pub fn is_closing(&self) -> bool {
        self.connection.as_ref().is_some_and(|connection| connection.is_closing)
    }

    fn get_open_connection(&mut self) -> Option<&mut Connection> {
        self.connection.as_mut().filter(|connection| !connection.is_closing)
    }

    pub fn handle_disconnection(&mut self) {
        self.connection = None;
    }

    /// Starts a connection. The caller must have authenticated `logon`.
    pub fn handle_connection(&mut self, logon: &Message) {
        let mut connection = Connection {
            last_received_ms: self.time.monotonic_ms,
            last_test_request_ms: self.time.monotonic_ms,
            ..Connection::default()
        };
        for (inbound_tag, outbound_tag) in [(57, 50), (143, 142), (50, 57), (142, 143)] {
            connection.routing_fields.push_optional(outbound_tag, logon.find_value(inbound_tag));
        }
        self.connection = Some(connection);
        if let Err(text) = self.handle_logon(logon) {
            self.send_logout(Some(&text));
        }
    }

    fn handle_logon(&mut self, logon: &Message) -> Result<(), String> {
        check_header(logon).map_err(|defect| defect.text)?;
        let read_integer = |tag| logon.require_integer(tag).map_err(|defect| defect.text);
        let (number, heartbeat_seconds) = (read_integer(34)?, read_integer(108)?);
        let is_reset = logon.has_flag(141);
        if read_integer(98)? != 0 {
            return Err("EncryptMethod (98) must be 0".to_owned());
        } else if !(1..=MAX_HEARTBEAT_SECONDS).contains(&heartbeat_seconds) {
            return Err(format!("HeartBtInt (108) must be 1 to {MAX_HEARTBEAT_SECONDS}"));
        } else if logon.has_flag(464) {
            return Err("TestMessageIndicator (464) is Y, but this session settles trades".into());
        } else if is_reset && number != 1 {
            return Err(format!("MsgSeqNum (34) is {number}, but ResetSeqNumFlag (141) needs 1"));
        } else if !is_reset && number < self.commit.state.next_inbound_number {
            return Err(self.describe_low_number(number));
        }
        let (state, Some(connection)) = (&mut self.commit.state, &mut self.connection) else {
            return Ok(());
        };
        if is_reset {
            state.next_inbound_number = 1;
            state.index_offset = state.next_index - 1;
            state.replay_indexes = state.unconfirmed_index..state.next_index;
            (connection.gap, connection.resends, connection.deferred_output) = Default::default();
        }
        connection.heartbeat_interval_ms = heartbeat_seconds * 1000;
        connection.min_confirmation_index = state.next_index;
        let mut body = FieldWriter::default();
        body.push_integer(98, 0).push_integer(108, heartbeat_seconds);
        self.send_session_message("A", body.push_optional(141, is_reset.then_some("Y")));
        self.accept_number(number);
        Ok(())
    }

    fn describe_low_number(&self, number: u64) -> String {
        let expected = self.commit.state.next_inbound_number;
        format!("MsgSeqNum too low, expecting {expected} but received {number}")
    }

    pub fn handle_message(&mut self, message: &Message) {
        let now_ms = self.time.monotonic_ms;
        let Some(connection) = self.get_open_connection() else { return };
        connection.last_received_ms = now_ms;
        match self.dispatch_message(message) {
            Ok(()) => self.confirm_logout(),
            Err(text) => self.send_logout(Some(&text)),
        }
    }

    /// An error is the text of the Logout that ends the connection.
    fn dispatch_message(&mut self, message: &Message) -> Result<(), String> {
        for (tag, expected) in [(49, &self.peer_comp_id), (56, &self.own_comp_id)] {
            if message.find_value(tag) != Some(expected.as_bytes()) {
                return Err(format!("CompID problem: tag {tag} must be {expected}"));
            }
        }
        let number = message.require_integer(34).map_err(|defect| defect.text)?;
        let expected = self.commit.state.next_inbound_number;
        let message_type = message.get_type();
        let is_hard_reset = message_type == b"4" && !message.has_flag(123);
        if message_type == b"A" && message.has_flag(141) && !message.has_flag(43) {
            return self.handle_logon(message);
        } else if number < expected && !is_hard_reset {
            return message.has_flag(43).then_some(()).ok_or(self.describe_low_number(number));
        } else if !matches!(message_type, b"0" | b"1" | b"2" | b"3" | b"4" | b"5" | b"A" | b"j") {
            if self.accept_number(number) {
                self.commit.received.push(Bytes::copy_from_slice(message.frame));
                self.unanswered_count += 1;
            }
            return Ok(());
        }
        // These apply despite a gap: the peer may need the response to fill it.
        let is_urgent = is_hard_reset || matches!(message_type, b"1" | b"2" | b"5");
        let is_expected = !is_hard_reset && self.accept_number(number);
        if (is_expected || is_urgent)
            && let Err(defect) = self.handle_session_message(message)
        {
            let body = create_reject(message, &defect).body;
            self.send_session_message("3", &FieldWriter(body.into()));
        }
        Ok(())
    }

    /// Consumes `number` if it is the expected one, and otherwise requests the gap before it.
    fn accept_number(&mut self, number: u64) -> bool {
        let now_ms = self.time.monotonic_ms;
        if number == self.commit.state.next_inbound_number {
            self.advance_inbound_number(number + 1);
            return true;
        }
        match self.connection.as_mut().map(|connection| &mut connection.gap) {
            Some(Some((highest_number, _))) => *highest_number = number.max(*highest_number),
            Some(gap) => {
                *gap = Some((number, now_ms));
                self.send_resend_request();
            }
            None => {}
        }
        false
    }

    fn advance_inbound_number(&mut self, next_number: u64) {
        self.commit.state.next_inbound_number = next_number;
        if let Some(connection) = &mut self.connection {
            let open_gap = connection.gap.filter(|(highest, _)| *highest >= next_number);
            connection.gap = open_gap.map(|(highest, _)| (highest, self.time.monotonic_ms));
        }
    }

    fn handle_session_message(&mut self, message: &Message) -> Result<(), Defect> {
        check_header(message)?;
        let (state, Some(connection)) = (&mut self.commit.state, &mut self.connection) else {
            return Ok(());
        };
        match message.get_type() {
            b"0" => {
                let id = message.find_value(112).and_then(|id| id.strip_prefix(b"CONFIRM-"));
                let valid_indexes = connection.min_confirmation_index..state.next_index;
                if let Some(index) = id.and_then(parse_integer)
                    && valid_indexes.contains(&index)
                {
                    state.unconfirmed_index = state.unconfirmed_index.max(index);
                }
            }
            b"1" => {
                let id = message.find_value(112).ok_or_else(|| Defect::from_missing_tag(112))?;
                self.send_session_message("0", FieldWriter::default().push_field(112, id));
            }
            b"2" => {
                let last_sent_number = state.next_index - state.index_offset - 1;
                let last_number = match message.require_integer(16)? {
                    0 => last_sent_number,
                    number => number.min(last_sent_number),
                };
                let first_number = message.require_integer(7)?;
                if !(1..=last_number).contains(&first_number) {
                    let predicate = format!("must be 1 to {last_number}");
                    return Err(Defect::from_invalid_value(7, &predicate));
                }
                connection.min_confirmation_index = state.next_index;
                let offset = state.index_offset;
                connection.resends.push_back(first_number + offset..last_number + offset + 1);
                if connection.resends.len() > MAX_QUEUED_RESENDS {
                    self.send_logout(Some("too many ResendRequests are outstanding"));
                }
            }
            b"4" => match (message.require_integer(36)?, state.next_inbound_number) {
                (number, expected) if number >= expected => self.advance_inbound_number(number),
                (_, expected) => {
                    let predicate = format!("is below the expected MsgSeqNum {expected}");
                    return Err(Defect::from_invalid_value(36, &predicate));
                }
            },
            b"5" => {
                let deadline_ms = self.time.monotonic_ms + LOGOUT_TIMEOUT_MS;
                connection.logout_deadline_ms.get_or_insert(deadline_ms);
            }
            b"A" => return Err(Defect::from_invalid_value(35, "is Logon in an active session")),
            _ => tracing::warn!(
                session = self.peer_comp_id,
                number = message.find_integer(45),
                text = ?String::from_utf8_lossy(message.find_value(58).unwrap_or_default()),
                "the peer has rejected a message"
            ),
        }
        Ok(())
    }

    /// Answers the peer's Logout once nothing is outstanding in either direction, or at its deadline.
    fn confirm_logout(&mut self) {
        let Some(connection) = &self.connection else { return };
        let is_idle = connection.gap.is_none()
            && self.unanswered_count == 0
            && self.get_read_index().is_none();
        if connection.logout_deadline_ms.is_some_and(|it| is_idle || it <= self.time.monotonic_ms) {
            self.send_logout(None);
        }
    }

    /// Runs the timers. `is_reading` is false while the caller applies backpressure, during which
    /// the peer's silence means nothing.
    pub fn handle_timer(&mut self, is_reading: bool) {
        let now_ms = self.time.monotonic_ms;
        let state = &self.commit.state;
        let has_unconfirmed_answers = state.unconfirmed_index < self.answer_end_index;
        let Some(connection) = self.get_open_connection() else { return };
        if !is_reading {
            connection.last_received_ms = now_ms;
            connection.gap = connection.gap.map(|(highest, _)| (highest, now_ms));
        }
        let interval_ms = connection.heartbeat_interval_ms;
        let silence_ms = now_ms - connection.last_received_ms;
        let silence_limit_ms = interval_ms + (interval_ms / 5).max(1000);
        if silence_ms >= 2 * silence_limit_ms {
            return self.send_logout(Some("no message has arrived since the TestRequest"));
        }
        let request_age_ms = now_ms - connection.last_test_request_ms;
        let needs_test_request = silence_ms.min(request_age_ms) >= silence_limit_ms
            || (has_unconfirmed_answers
                && is_reading
                && connection.resends.is_empty()
                && request_age_ms >= CONFIRMATION_INTERVAL_MS);
        let needs_heartbeat = now_ms - connection.last_sent_ms >= interval_ms;
        if let Some((_, progress_ms)) = &mut connection.gap
            && now_ms - *progress_ms >= RESEND_TIMEOUT_MS
        {
            *progress_ms = now_ms;
            self.send_resend_request();
        } else if needs_test_request {
            self.send_test_request();
        } else if needs_heartbeat {
            self.send_session_message("0", &FieldWriter::default());
        }
        self.confirm_logout();
    }
}

/// Checks what every message must satisfy, apart from its CompIDs and its number.
pub fn check_header(message: &Message) -> Result<(), Defect> {
    message.defect.clone().map_or(Ok(()), Err)?;
    message.find_value(35).ok_or_else(|| Defect::from_missing_tag(35))?;
    match is_timestamp(message.find_value(52).ok_or_else(|| Defect::from_missing_tag(52))?) {
        true => Ok(()),
        false => Err(Defect::from_invalid_value(52, "is not a UTC timestamp")),
    }
}
