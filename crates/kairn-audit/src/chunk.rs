//! Splits one chunk of history into the inputs of the ledger and the events that they must explain.
//!
//! The inputs are the recorded commands and the control events. Replaying one consumes the events
//! that it should have caused, so a chunk is valid only if nothing is missing and nothing remains.

use std::collections::{BTreeMap, VecDeque};

use kairn_protocol::{
    BatchId, BatchReport, Command, DecodeError, Digest, Event, EventFrame, HistoryEpoch,
    HistoryEpochId, LogIndex, MemberId, Outcome, Principal, Receipt, RecordedCommand, RequestKey,
    Row, StreamId, TradeAcks, TradeDate, TradeGroup, TradeId, TradeKey, decode, decode_sequence,
    encode_into, limits::MAX_GROUP_TRADES,
};

use crate::{
    ViolationKind,
    violation::{Check, require},
    workers::Workers,
};

/// The first bytes of an encoded [`Event::TradeReceived`] and [`Event::CounterpartySubmitted`]. Variants
/// keep their index for ever.
const TRADE_EVENT_TAGS: [u8; 2] = [0, 20];

pub(crate) struct Input {
    pub(crate) log_index: LogIndex,
    pub(crate) index_in_entry: u32,
    pub(crate) stream: StreamId,
    pub(crate) kind: InputKind,
}

pub(crate) enum InputKind {
    Command(Box<DecodedCommand>),
    Freeze { batch_id: BatchId, time_ms: u64 },
    CloseFunding { batch_id: BatchId },
    Settle(Box<BatchReport>),
    BeginEpoch(HistoryEpoch),
    ReportDate(TradeDate),
}

pub(crate) struct DecodedCommand {
    pub(crate) recorded: RecordedCommand,
    /// Absent if the payload is malformed, which is valid only for a rejected command.
    pub(crate) command: Option<Command>,
    pub(crate) request_key: Option<RequestKey>,
    pub(crate) holds_conflicts: bool,
    pub(crate) adds_no_trade: bool,
    pub(crate) history_epoch: Option<HistoryEpochId>,
    /// Present for a well-formed trade group.
    pub(crate) row_count: Option<u32>,
    /// By row of such a group. It is 0 for a row without a valid id.
    pub(crate) row_keys: Vec<TradeKey>,
    /// What orders the command against others of its subject: a member's version, or else the sequence.
    pub(crate) version: u64,
}

impl DecodedCommand {
    /// Returns the submitter, the rows and the answers of a member's applied trade group.
    #[inline]
    pub(crate) fn get_applied_group(&self) -> Option<(MemberId, &TradeGroup, &TradeAcks)> {
        match (self.recorded.command.signer, &self.command, &self.recorded.outcome) {
            (
                Principal::Member(submitter),
                Some(Command::SubmitTrades(group)),
                Outcome::Applied(Receipt::Trades(acks)),
            ) => Some((submitter, group, acks)),
            _ => None,
        }
    }
}

/// An encoded event, or `None` for an event that is itself an [`Input`].
type Frame<'a> = (LogIndex, Option<&'a [u8]>);

/// The events of a chunk that have not been explained yet.
pub(crate) struct Streams<'a> {
    /// By stream id.
    frames: Vec<VecDeque<Frame<'a>>>,
    /// The index of the entry being replayed.
    log_index: LogIndex,
    scratch: Vec<u8>,
}

/// Returns the inputs in log order, and all streams.
pub(crate) fn split_chunk<'a>(
    pages: impl Iterator<Item = (StreamId, &'a [u8])>,
    workers: &Workers,
) -> Check<(Vec<Input>, Streams<'a>)> {
    let mut pages_by_stream = BTreeMap::<StreamId, Vec<&[u8]>>::new();
    for (stream, frames) in pages {
        let is_valid = stream.to_index() <= kairn_protocol::limits::MAX_MEMBERS;
        require(is_valid, ViolationKind::UnexpectedEvent(stream))?;
        pages_by_stream.entry(stream).or_default().push(frames);
    }
    let split_streams =
        workers.try_map_items(&pages_by_stream, |(stream, pages)| split_stream(*stream, pages))?;
    let mut streams = Streams { frames: Vec::new(), log_index: 0, scratch: Vec::new() };
    let mut inputs = Vec::new();
    for (stream, (stream_inputs, frames)) in pages_by_stream.keys().zip(split_streams) {
        streams.frames.resize_with(stream.to_index(), VecDeque::new);
        streams.frames.push(frames);
        inputs.extend(stream_inputs);
    }
    inputs.sort_by_cached_key(|input| (input.log_index, input.index_in_entry));
    Ok((inputs, streams))
}

fn split_stream<'a>(
    stream: StreamId,
    pages: &[&'a [u8]],
) -> Check<(Vec<Input>, VecDeque<Frame<'a>>)> {
    let (mut inputs, mut frames) = (Vec::<Input>::new(), VecDeque::new());
    for frame in pages.iter().flat_map(|page| decode_sequence::<EventFrame>(page)) {
        let EventFrame { log_index, event } = frame?;
        // Most events are these, and they are compared byte for byte, so they need no decoding.
        if event.first().is_some_and(|tag| TRADE_EVENT_TAGS.contains(tag)) {
            frames.push_back((log_index, Some(event)));
            continue;
        }
        let (index_in_entry, kind) = match (decode(event)?, stream) {
            (Event::CommandRecorded(recorded), _) => {
                (recorded.index_in_entry, InputKind::Command(decode_command(*recorded)))
            }
            (Event::BatchFrozen { batch_id, time_ms }, StreamId::NETWORK) => {
                (0, InputKind::Freeze { batch_id, time_ms })
            }
            (Event::FundingClosed { batch_id }, StreamId::NETWORK) => {
                (0, InputKind::CloseFunding { batch_id })
            }
            (Event::EpochBegan(epoch), StreamId::NETWORK) => (0, InputKind::BeginEpoch(epoch)),
            (Event::DateReported(date), StreamId::NETWORK) => (0, InputKind::ReportDate(date)),
            (Event::BatchSettled(report), StreamId::NETWORK) => (0, InputKind::Settle(report)),
            _ => {
                frames.push_back((log_index, Some(event)));
                continue;
            }
        };
        let previous = inputs.last().map(|input| (input.log_index, input.index_in_entry));
        require(previous < Some((log_index, index_in_entry)), ViolationKind::OutOfOrder)?;
        frames.push_back((log_index, None));
        inputs.push(Input { log_index, index_in_entry, stream, kind });
    }
    Ok((inputs, frames))
}

fn decode_command(recorded: RecordedCommand) -> Box<DecodedCommand> {
    let parts = recorded.command.decode_parts().ok();
    let compute_key = |prefix, suffix| {
        TradeId::from_parts(prefix, suffix).map_or(TradeKey(0), |trade_id| trade_id.compute_key())
    };
    let row_keys = match parts.as_ref().map(|parts| &parts.command) {
        Some(Command::SubmitTrades(group)) => {
            list_row_keys(group.iter_rows(), |row| compute_key(&group.id_prefix, row.id_suffix))
        }
        Some(Command::SubmitRows(group)) => list_row_keys(group.iter_rows(), |row| match row {
            Row::Terms(row) => compute_key(&group.id_prefix, row.id),
            Row::Match { .. } => TradeKey(0),
        }),
        _ => None,
    };
    let (fields, is_member) =
        (parts.as_ref(), matches!(recorded.command.signer, Principal::Member(_)));
    Box::new(DecodedCommand {
        request_key: fields.and_then(|it| it.request_key).filter(|it| it.key != Digest::ZERO),
        holds_conflicts: fields.is_some_and(|it| it.holds_conflicts),
        adds_no_trade: fields.is_some_and(|it| it.adds_no_trade),
        history_epoch: fields.and_then(|it| it.history_epoch),
        version: (fields.and_then(|it| it.version).filter(|_| is_member))
            .map_or(recorded.command.sequence, |version| version.0),
        row_count: row_keys.as_ref().map(|keys| keys.len() as u32),
        row_keys: row_keys.unwrap_or_default(),
        command: parts.map(|parts| parts.command),
        recorded,
    })
}

/// Returns `None` if a row is malformed, or there are too many.
fn list_row_keys<T>(
    rows: impl Iterator<Item = Result<T, DecodeError>>,
    compute_key: impl Fn(T) -> TradeKey,
) -> Option<Vec<TradeKey>> {
    let keys = rows.take(MAX_GROUP_TRADES + 1).map(|row| row.ok().map(&compute_key));
    keys.collect::<Option<Vec<_>>>().filter(|keys| keys.len() <= MAX_GROUP_TRADES)
}

impl<'a> Streams<'a> {
    /// Starts to replay `input`, which must be the next event of its stream.
    pub(crate) fn consume_input(&mut self, input: &Input) -> Check {
        self.log_index = input.log_index;
        let frame = self.frames[input.stream.to_index()].pop_front();
        require(
            frame == Some((input.log_index, None)),
            ViolationKind::UnexpectedEvent(input.stream),
        )
    }

    /// Consumes the next event of `stream`, which the current entry must have caused.
    #[inline]
    pub(crate) fn take_event(&mut self, stream: StreamId, name: &'static str) -> Check<&'a [u8]> {
        match self.frames.get_mut(stream.to_index()).and_then(VecDeque::pop_front) {
            Some((log_index, Some(event))) if log_index == self.log_index => Ok(event),
            _ => Err(ViolationKind::MissingEvent { stream, event: name }),
        }
    }

    /// Like [`Self::take_event`], but the event must equal `expected`.
    #[inline]
    pub(crate) fn expect_event(
        &mut self,
        stream: StreamId,
        name: &'static str,
        expected: &Event,
    ) -> Check {
        self.scratch.clear();
        encode_into(expected, &mut self.scratch);
        let is_equal = self.take_event(stream, name)? == self.scratch;
        require(is_equal, ViolationKind::MissingEvent { stream, event: name })
    }

    /// Returns the last event of `stream`, which for a called member is the chunk's statement.
    pub(crate) fn peek_last_event(&self, stream: StreamId) -> Option<&'a [u8]> {
        self.frames.get(stream.to_index())?.back()?.1
    }

    pub(crate) fn check_all_consumed(&self) -> Check {
        let remaining = self.frames.iter().position(|frames| !frames.is_empty());
        remaining
            .map_or(Ok(()), |index| Err(ViolationKind::UnexpectedEvent(StreamId(index as u32))))
    }
}
