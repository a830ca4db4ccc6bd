//! What a session sends: new messages, resends, and replays after a reset.

use std::ops::Range;

use super::Session;
use crate::fix::{
    codec::{Defect, FieldWriter, Message, write_frame},
    store::{Answer, SentMessage},
};

/// The fields in which the headers of a session's messages differ.
struct Header<'a> {
    message_type: &'a str,
    index: u64,
    /// `OrigSendingTime` (122), of a message with `PossDupFlag` (43).
    original_time_ms: Option<u64>,
    is_replay: bool,
}

/// Returns the Reject (35=3) of `message`.
pub fn create_reject(message: &Message, defect: &Defect) -> Answer {
    let mut body = FieldWriter::default();
    body.push_integer(45, message.find_integer(34).unwrap_or_default())
        .push_optional(371, defect.tag.map(|tag| tag.to_string()))
        .push_optional(372, message.find_value(35))
        .push_integer(373, defect.reason_code)
        .push_field(58, &defect.text);
    Answer { message_type: "3".into(), body: body.0.into() }
}

impl Session {
    /// Answers the oldest unanswered message. Without a connection, the answer is only stored.
    pub fn send_answer(&mut self, answer: Answer) {
        self.unanswered_count -= 1;
        self.send_stored_message(answer, false);
        self.confirm_logout();
    }

    /// Ends the connection. `text` gives the reason, unless this confirms the peer's Logout.
    pub fn send_logout(&mut self, text: Option<&str>) {
        let Some(connection) = self.get_open_connection() else { return };
        connection.resends.clear();
        connection.output.append(&mut connection.deferred_output);
        tracing::info!(session = self.peer_comp_id, reason = text, "logging out");
        self.send_session_message("5", FieldWriter::default().push_optional(58, text));
        self.connection.iter_mut().for_each(|connection| connection.is_closing = true);
    }

    pub(super) fn send_resend_request(&mut self) {
        let mut body = FieldWriter::default();
        body.push_integer(7, self.commit.state.next_inbound_number).push_integer(16, 0);
        self.send_session_message("2", &body);
    }

    pub(super) fn send_test_request(&mut self) {
        let state = &self.commit.state;
        // During a replay, its Heartbeat would confirm answers that have not been sent.
        let purpose = if state.replay_indexes.is_empty() { "CONFIRM" } else { "TEST" };
        let id = format!("{purpose}-{}", state.next_index);
        self.send_session_message("1", FieldWriter::default().push_field(112, id));
        let now_ms = self.time.monotonic_ms;
        self.connection.iter_mut().for_each(|connection| connection.last_test_request_ms = now_ms);
    }

    /// Sends a message that a resend replaces with a gap fill.
    pub(super) fn send_session_message(&mut self, message_type: &str, body: &FieldWriter) {
        let index = self.commit.state.next_index;
        self.commit.state.next_index += 1;
        let header = Header { message_type, index, original_time_ms: None, is_replay: false };
        self.write_message(header, &body.0);
    }

    fn send_stored_message(&mut self, answer: Answer, is_replay: bool) {
        let index = self.commit.state.next_index;
        (self.commit.state.next_index, self.answer_end_index) = (index + 1, index + 1);
        let message_type = &answer.message_type;
        let header = Header { message_type, index, original_time_ms: None, is_replay };
        self.write_message(header, &answer.body);
        self.commit.sent.push(SentMessage { index, time_ms: self.time.unix_ms, is_replay, answer });
    }

    fn write_message(&mut self, header: Header, body: &[u8]) {
        let Some(connection) = self.connection.as_mut().filter(|it| !it.is_closing) else { return };
        let mut fields = FieldWriter(Vec::with_capacity(128));
        fields
            .push_field(35, header.message_type)
            .push_field(49, &self.own_comp_id)
            .push_field(56, &self.peer_comp_id)
            .push_integer(34, header.index - self.commit.state.index_offset);
        fields.0.extend(&connection.routing_fields.0);
        fields
            .push_optional(43, header.original_time_ms.map(|_| "Y"))
            .push_optional(97, header.is_replay.then_some("Y"))
            .push_timestamp(52, self.time.unix_ms);
        if let Some(time_ms) = header.original_time_ms {
            // A peer rejects an OrigSendingTime after SendingTime, which a clock correction can cause.
            fields.push_timestamp(122, time_ms.min(self.time.unix_ms));
        }
        let output = match header.original_time_ms.is_none() && !connection.resends.is_empty() {
            true => &mut connection.deferred_output,
            false => &mut connection.output,
        };
        write_frame(output, &fields.0, body);
        connection.last_sent_ms = self.time.monotonic_ms;
    }

    /// Returns the index from which [`Self::handle_stored_messages`] needs messages, if it does. The
    /// caller bounds its memory by reading them only once it has sent the earlier output.
    pub fn get_read_index(&self) -> Option<u64> {
        let connection = self.connection.as_ref().filter(|connection| !connection.is_closing)?;
        let indexes = connection.resends.front().unwrap_or(&self.commit.state.replay_indexes);
        (!indexes.is_empty()).then_some(indexes.start)
    }

    /// Continues a resend or a replay with the next stored `messages`, which are empty if none remains.
    pub fn handle_stored_messages(&mut self, messages: &[SentMessage]) {
        match self.get_open_connection().map(|connection| connection.resends.front().cloned()) {
            Some(Some(indexes)) => self.continue_resend(indexes, messages),
            Some(None) => self.continue_replay(messages),
            None => {}
        }
        self.confirm_logout();
    }

    fn continue_resend(&mut self, mut indexes: Range<u64>, messages: &[SentMessage]) {
        let end_index = indexes.end;
        for message in messages.iter().take_while(|message| message.index < end_index) {
            self.write_gap_fill(indexes.start..message.index);
            let header = Header {
                message_type: &message.answer.message_type,
                index: message.index,
                original_time_ms: Some(message.time_ms),
                is_replay: message.is_replay,
            };
            self.write_message(header, &message.answer.body);
            indexes.start = message.index + 1;
        }
        if messages.last().is_none_or(|message| message.index >= end_index) {
            self.write_gap_fill(indexes.clone());
            indexes.start = end_index;
        }
        let Some(connection) = &mut self.connection else { return };
        connection.resends[0] = indexes;
        connection.resends.retain(|indexes| !indexes.is_empty());
        if connection.resends.is_empty() {
            connection.output.append(&mut connection.deferred_output);
        }
    }

    fn write_gap_fill(&mut self, indexes: Range<u64>) {
        if indexes.is_empty() {
            return;
        }
        let mut body = FieldWriter::default();
        body.push_field(123, "Y").push_integer(36, indexes.end - self.commit.state.index_offset);
        let original_time_ms = Some(self.time.unix_ms);
        let header =
            Header { message_type: "4", index: indexes.start, original_time_ms, is_replay: false };
        self.write_message(header, &body.0);
    }

    fn continue_replay(&mut self, messages: &[SentMessage]) {
        let end_index = self.commit.state.replay_indexes.end;
        for message in messages.iter().take_while(|message| message.index < end_index) {
            // The original of an unconfirmed replay is also in the range. A reject names its message
            // by a number from before the reset.
            if !message.is_replay && message.answer.message_type == "AR" {
                self.send_stored_message(message.answer.clone(), true);
            }
        }
        let next_index = messages.last().map_or(end_index, |message| message.index + 1);
        self.commit.state.replay_indexes.start = next_index.min(end_index);
    }
}
