//! Event streams: the ordered record of everything that happened to one member, or to the network.
//!
//! A stream is a concatenation of encoded [`EventFrame`] values in log order. It has the same bytes
//! on every replica, and a member's books are a function of its stream alone. The streams together
//! hold every recorded command, so an auditor can recompute the whole history from them.

use std::mem::MaybeUninit;

use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

use crate::{
    AssetAmount, AssetId, BatchId, BusinessDay, Capability, Certificate, CertifiedStatement,
    DecodeError, EncodedPositions, FundingCall, HistoryEpoch, InstructionOutcome, InstrumentStatus,
    LogIndex, MemberId, OptionalTerms, Outcome, PublicKey, RequestVersion, SignedCommand, StreamId,
    TradeDate, TradeId, TradeInstruction, TradeNumber, TradeSplit, TradeTerms, codec::read_field,
    decode, decode_sequence, encode_into, trade::serialize_bytes,
};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Event {
    /// Member stream: another member submitted this trade. `terms` are from the receiver's side.
    TradeReceived {
        number: TradeNumber,
        trade_date: TradeDate,
        trade_id: TradeId,
        terms: TradeTerms,
    },
    /// The signer's stream: the first application of a command that consumed its sequence.
    CommandRecorded(Box<RecordedCommand>),
    /// Member stream: an issuer's command credited these amounts.
    Deposited(Vec<AssetAmount>),
    /// Member stream: the counterparty held or released a trade, or agreed to cancel it.
    CounterpartyInstruction { trade: TradeNumber, instruction: Instruction },
    /// Member stream: the operator suspended or reinstated the member.
    SuspensionChanged { is_suspended: bool },
    /// Member stream: a batch froze.
    FundingCalled(Box<FundingCall>),
    /// The network stream, and the stream of each member that got the batch's funding call.
    FundingClosed { batch_id: BatchId },
    /// The stream of each member that got the batch's funding call.
    Settled(Box<CertifiedStatement>),
    /// Network stream: a `Freeze` applied, with the time that the entry carried.
    BatchFrozen { batch_id: BatchId, time_ms: u64 },
    /// Network stream: a `Settle` applied.
    BatchSettled(Box<BatchReport>),
    /// Member stream, always its first event: the member was admitted with the signing key `key`
    /// while `first_batch` was collecting. Its first statement is for that batch.
    Admitted { member: MemberId, first_batch: BatchId, key: PublicKey },
    /// Member stream, from rules 4: commands follow the rules `version` from here on.
    RulesActivated { version: u32 },
    /// Both parties' streams: these trades now wait for a second submission, or no longer do.
    MatchChanged { trades: Vec<TradeNumber>, is_matched: bool },
    /// Member stream: the member's conflicting submission set its own hold on `trade`.
    ConflictHeld { trade: TradeNumber },
    /// Member stream, from rules 4: the operator paused or resumed settlement.
    PauseChanged { is_paused: bool },
    /// The network stream, and from rules 4 each member's: a `BeginEpoch` applied, and settlement
    /// is paused.
    EpochBegan(HistoryEpoch),
    /// Network stream, from rules 4: a `Withdraw` of `member` applied, or its cash was swept.
    Redeemed { member: MemberId, withdrawal: AssetAmount },
    /// Member stream, from rules 5, after `EpochBegan`: the member's agreements are now matched, its
    /// funding switch is off, and its sweep threshold and unreserved authorisations are revoked. Until
    /// settlement resumes, every new trade is unmatched.
    PermissionsReset,
    /// Network stream, from rules 5: a `ReportDate` applied.
    DateReported(TradeDate),
    /// Member stream, from rules 5: the member held the id of `trade`, which has just been accepted,
    /// and now holds the trade.
    IdHoldApplied { trade: TradeNumber },
    /// Member stream, from rules 6, in place of `TradeReceived`.
    CounterpartySubmitted(SubmissionNotice),
    /// Member stream, from rules 6: whether the trades of `member` can be eligible. They cannot while it
    /// is suspended, nor from the activation of the rules until its node reports them.
    AvailabilityChanged { member: MemberId, is_available: bool },
    /// Member stream, with a calendar: precedes each `FundingCalled`.
    BatchDated { batch_id: BatchId, business_day: BusinessDay },
    /// Both parties' streams, from rules 6: `trade` is cancelled, because the trade that its `after` names is.
    CancelledWithPredecessor { trade: TradeNumber },
    /// Both parties' streams, from rules 6: two trades of the collecting batch have replaced their parent.
    TradeSplit(TradeSplit),
    /// Member stream, from rules 6: the member's instruction for a split trade was applied to its descendant
    /// `trade`, as if it had named that.
    ChildInstructed {
        trade: TradeNumber,
        instruction: TradeInstruction,
        version: RequestVersion,
        outcome: InstructionOutcome,
    },
    /// Both parties' streams, from rules 6: one party's request has cancelled `trade`, because the other is in default.
    CancelledInDefault { trade: TradeNumber },
    /// Member stream, from rules 6: the issuer of `assets` has set their status.
    InstrumentsChanged { status: InstrumentStatus, assets: Vec<AssetId> },
    /// Both parties' streams, from rules 6: a `Freeze` has cancelled `trade`, because its instrument is retired.
    CancelledByRetirement { trade: TradeNumber },
    /// Member stream, from rules 6, just before the `FundingClosed` of a day's last batch: the ledger has withdrawn the
    /// cash above the member's [`crate::Command::SetSweepThreshold`].
    Swept(AssetAmount),
    /// Member stream, from rules 6, without a calendar: precedes a `FundingCalled` whose close is on a date that is not
    /// due, as during a jump of the clocks that the operator has not confirmed.
    DateNotDue { batch_id: BatchId },
}

/// A trade that another member submitted. `terms` are from the receiver's side.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SubmissionNotice {
    pub number: TradeNumber,
    pub trade_date: TradeDate,
    pub trade_id: TradeId,
    pub terms: TradeTerms,
    /// Whether the trade waits for the receiver's own submission.
    pub is_unmatched: bool,
    pub optional_terms: OptionalTerms,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecordedCommand {
    /// The command's index within its log entry.
    pub index_in_entry: u32,
    pub command: SignedCommand,
    pub outcome: Outcome,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Instruction {
    Hold,
    Release,
    Cancel,
}

/// The operator's and the auditor's view of a settled batch.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct BatchReport {
    pub certificate: Certificate,
    pub counts: BatchCounts,
    pub exclusions: Vec<Exclusion>,
    /// From rules 6: the close reached its work limit, so a trade that the remaining cover could pay
    /// for may have rolled. The binary encoding of an earlier report ends before this field.
    #[serde(default)]
    pub is_unfinished: bool,
}

impl Serialize for BatchReport {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if serializer.is_human_readable() || has_unfinished_field(&self.certificate) {
            Self::serialize(self, serializer)
        } else {
            (&self.certificate, self.counts, &self.exclusions).serialize(serializer)
        }
    }
}

impl<'de> Deserialize<'de> for BatchReport {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        if deserializer.is_human_readable() {
            Self::deserialize(deserializer)
        } else {
            deserializer.deserialize_tuple(REPORT_FIELD_COUNT, BinaryReportVisitor)
        }
    }
}

const REPORT_FIELD_COUNT: usize = 4;

fn has_unfinished_field(certificate: &Certificate) -> bool {
    certificate.result.rules().has(Capability::EligibleTrades)
}

/// Reads [`BatchReport::is_unfinished`] only if the certificate's rules have it.
struct BinaryReportVisitor;

impl<'de> de::Visitor<'de> for BinaryReportVisitor {
    type Value = BatchReport;

    fn expecting(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        formatter.write_str("a batch report")
    }

    fn visit_seq<A: de::SeqAccess<'de>>(self, mut fields: A) -> Result<BatchReport, A::Error> {
        let certificate = read_field(&mut fields)?;
        let (counts, exclusions) = (read_field(&mut fields)?, read_field(&mut fields)?);
        let is_unfinished = has_unfinished_field(&certificate) && read_field(&mut fields)?;
        Ok(BatchReport { certificate, counts, exclusions, is_unfinished })
    }
}

/// The size of a batch and of the work that it took. Every replica counts the same.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct BatchCounts {
    /// New trades, and the `retried_count` earlier ones that the batch carried or retried.
    pub trade_count: u64,
    pub retried_count: u64,
    /// The pairs of members with a trade. From rules 6, this and `leg_count` count the trades that
    /// `Freeze` netted, and no waiting ones.
    pub edge_count: u64,
    /// The combinations of such a pair and an instrument.
    pub leg_count: u64,
    pub settled_count: u64,
    pub rolled_count: u64,
    pub cancelled_count: u64,
    pub transfer_count: u64,
    /// The sum, over assets, of the larger of the numbers of debtors and creditors.
    pub transfer_lower_bound: u64,
    pub excluded_count: u64,
    pub exclusion_rounds: u64,
    pub exclusion_edge_visits: u64,
    pub exclusion_leg_visits: u64,
    pub readmission_trade_visits: u64,
    /// The unsettled trades of this batch and all earlier ones, after this batch.
    pub backlog_count: u64,
    /// The sum of the cash amounts of the batch's trades.
    pub value: u128,
    pub settled_value: u128,
}

/// A member that exclusion removed, with one asset that it was short of. Rounds count from 1.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Exclusion {
    pub member: MemberId,
    pub round: u32,
    pub asset: AssetId,
    pub shortfall: u128,
}

/// One encoded [`Event`], with the index of the log entry that caused it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct EventFrame<'a> {
    pub log_index: LogIndex,
    #[serde(serialize_with = "serialize_bytes")]
    pub event: &'a [u8],
}

/// Decodes consecutive [`EventFrame`] values and their events.
pub fn decode_events(
    frames: &[u8],
) -> impl Iterator<Item = Result<(LogIndex, Event), DecodeError>> {
    decode_sequence::<EventFrame>(frames)
        .map(|frame| frame.and_then(|frame| Ok((frame.log_index, decode(frame.event)?))))
}

/// A party to a trade whose match has changed, and that trade.
pub type PartyMatch = (MemberId, TradeNumber);

/// The encoded events that one log entry caused, for all streams, in order.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct EventBuffer {
    bytes: Vec<u8>,
    /// Each event's stream, and the offset in `bytes` at which it ends.
    ends: Vec<(StreamId, usize)>,
    has_implicit_trades: bool,
    matches: Vec<PartyMatch>,
    /// For each list in `matches`: the number of events that precede it, and the index at which it ends.
    match_ends: Vec<(usize, usize)>,
}

/// An element of an [`EventBuffer`].
#[derive(Clone, Copy, Debug)]
pub enum BufferedEvent<'a> {
    Encoded(StreamId, &'a [u8]),
    /// Stands for the events that [`EventBuffer::push_matches`] gives a buffer without implicit trades.
    Matches(&'a [PartyMatch]),
}

/// Returns one [`Event::MatchChanged`] for each member of `changes`, with its trades in ascending order.
pub fn build_match_notices(
    changes: &mut [PartyMatch],
    is_matched: bool,
) -> impl Iterator<Item = (MemberId, Event)> {
    changes.sort_unstable();
    changes.chunk_by(|left, right| left.0 == right.0).map(move |changes| {
        let trades = changes.iter().map(|(_, number)| *number).collect();
        (changes[0].0, Event::MatchChanged { trades, is_matched })
    })
}

impl EventBuffer {
    /// Returns a buffer that gets no [`Event::TradeReceived`] and no [`Event::CounterpartySubmitted`].
    /// The record of a trade group then stands for itself, followed by one such event for each accepted
    /// row. History derives those, and the notices of [`Self::push_matches`], when a stream is read.
    pub fn with_implicit_trades() -> Self {
        Self { has_implicit_trades: true, ..Self::default() }
    }

    #[inline]
    pub fn has_implicit_trades(&self) -> bool {
        self.has_implicit_trades
    }

    #[inline]
    pub fn push(&mut self, stream: StreamId, event: &Event) {
        encode_into(event, &mut self.bytes);
        self.ends.push((stream, self.bytes.len()));
    }

    /// Returns the reserved memory, so that a caller with several threads can take its page faults.
    pub fn reserve_bytes(&mut self, byte_count: usize) -> &mut [MaybeUninit<u8>] {
        self.bytes.reserve(byte_count);
        &mut self.bytes.spare_capacity_mut()[..byte_count]
    }

    /// Appends an event that is already encoded.
    #[inline]
    pub fn push_encoded(&mut self, stream: StreamId, event: &[u8]) {
        self.bytes.extend_from_slice(event);
        self.ends.push((stream, self.bytes.len()));
    }

    /// Appends an [`Event::FundingCalled`].
    pub fn push_funding_call(&mut self, stream: StreamId, call: &FundingCall<EncodedPositions>) {
        call.encode_event(&mut self.bytes);
        self.ends.push((stream, self.bytes.len()));
    }

    /// Appends the [`build_match_notices`] of trades that are now matched.
    pub fn push_matches(&mut self, matches: &mut [PartyMatch]) {
        if !self.has_implicit_trades {
            build_match_notices(matches, true).for_each(|(party, it)| self.push(party.into(), &it));
        } else if !matches.is_empty() {
            self.matches.extend_from_slice(matches);
            self.match_ends.push((self.ends.len(), self.matches.len()));
        }
    }

    /// Like [`Self::iter`], with the implicit matches between the events.
    #[inline]
    pub fn iter_with_matches(&self) -> impl Iterator<Item = BufferedEvent<'_>> {
        let (mut events, mut match_ends) = (self.iter(), &self.match_ends[..]);
        let (mut event_count, mut match_start) = (0, 0);
        std::iter::from_fn(move || match match_ends {
            [(preceding_count, end), later_ends @ ..] if *preceding_count == event_count => {
                match_ends = later_ends;
                let range = std::mem::replace(&mut match_start, *end)..*end;
                Some(BufferedEvent::Matches(&self.matches[range]))
            }
            _ => {
                event_count += 1;
                events.next().map(|(stream, event)| BufferedEvent::Encoded(stream, event))
            }
        })
    }

    /// Returns each explicit event's stream and encoding.
    #[inline]
    pub fn iter(&self) -> impl Iterator<Item = (StreamId, &[u8])> {
        let mut start = 0;
        self.ends.iter().map(move |(stream, end)| {
            (*stream, &self.bytes[std::mem::replace(&mut start, *end)..*end])
        })
    }

    pub fn count_bytes(&self) -> usize {
        self.bytes.len()
    }

    pub fn is_empty(&self) -> bool {
        self.ends.is_empty() && self.matches.is_empty()
    }

    pub fn clear(&mut self) {
        self.bytes.clear();
        self.ends.clear();
        self.matches.clear();
        self.match_ends.clear();
    }
}
