//! Read requests and their answers.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::{
    Agreement, AssetAmount, AssetId, BatchId, BatchReport, CalendarView, Certificate,
    CertifiedStatement, CloseTimeline, Digest, FundingCall, GatewayView, HistoryEpoch,
    HolderRecord, InstrumentView, IssuerId, LogIndex, MemberId, NodeEpoch, NodeId, NodeUsage,
    Outcome, Parameters, Principal, QuorumView, RecordPoint, ReplicaId, ReplicaInfo, ScheduleSlip,
    StorageStatus, TradeDate, TradeId, TradeNumber,
};

/// A read. A member may name only itself; an auditor may name any member.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Query {
    /// The caller's role and next free sequence. Linearizable.
    Identity,
    /// The members and instruments from these indexes on. Linearizable.
    Directory { first_member: u32, first_instrument: u32 },
    /// The answering replica's own state. It answers even without a majority.
    Status,
    /// Linearizable.
    Account { member: MemberId },
    /// A trade to which the caller is a party; an auditor finds the first with this id. Linearizable.
    Trade { trade_date: TradeDate, trade_id: TradeId },
    /// A frozen or settled batch, as the answering replica computed it.
    Batch { batch_id: BatchId },
    /// A member's frozen positions and, once the batch has settled, its statement.
    Statement { batch_id: BatchId, member: MemberId },
    /// What the answering replica stores. It answers even without a majority.
    Storage,
    /// The rules, the pause and the history epochs. Unless `is_linearizable`, the replica answers
    /// from its own state, even without a majority.
    Network { is_linearizable: bool },
    /// A member's active node and funding switch. Linearizable.
    Node { member: MemberId },
    /// The caller's first command under rules 4 with this [`crate::RequestKey::key`]. Linearizable.
    Request { key: Digest },
    /// Like `Trade`, for the trade to which `member` is a party. It gets [`Answer::Trade`].
    MemberTrade { member: MemberId, trade_date: TradeDate, trade_id: TradeId },
    /// The gateways, as the answering replica knows them. It answers even without a majority.
    Gateways,
    /// What the answering replica knows to be wrong, outages first. It answers even without a
    /// majority. Only the operator and auditors get the warnings.
    Problems,
    /// The rolled trades of each member that has any, for the operator and auditors. Linearizable.
    Backlog,
    /// The non-zero supplies of the calling issuer's assets. An auditor gets all. Linearizable.
    Supply,
    /// The first deposits and redemptions of those assets in the log after `after_index`, and none after
    /// `max_index`. Linearizable.
    Movements { after_index: LogIndex, max_index: LogIndex },
    /// What a change of the replicas must respect. Linearizable.
    ReplicaSet,
    /// The first batch of each version of the rules, past and future, in order. Linearizable.
    Activations,
    /// For each of `trade_ids`, those of `trade_dates` on which the calling member has a trade with it.
    /// The product of both lengths is at most [`crate::limits::MAX_TRADE_LOOKUPS`]. Linearizable.
    TradeDates { trade_ids: Vec<TradeId>, trade_dates: Vec<TradeDate> },
    /// For each of `trade_ids`, the dates on which the calling member has marked it: by a `SetIdHolds`, or
    /// by a row that was rejected after a loss of data. Linearizable.
    MarkedDates { trade_ids: Vec<TradeId> },
    /// The steps of a recent batch's close, as the answering replica saw them.
    CloseTimeline { batch_id: BatchId },
    /// The calling member verified its statement of each batch that many microseconds ago. It changes
    /// only the replicas' timelines.
    ReportVerifications { ages_us: Vec<(BatchId, u64)> },
    /// It answers even without a majority.
    ScheduleSlip,
    /// The counters of the answering replica and of each gateway between two Unix times, for the
    /// operator and auditors. It answers even without a majority.
    Usage { start_ms: u64, end_ms: u64 },
    /// From rules 6: the next sequence of the calling member's trade stream. Linearizable.
    TradeSequence,
    /// The calendar and the business date, as the answering replica knows them. It answers even without a majority.
    Calendar,
    /// From rules 6: the operator's quorum, for the operator, its officers and auditors. Linearizable.
    Quorum,
    /// From rules 6: the members that are in default or removed. Linearizable.
    Standings,
    /// From rules 6: an instrument's status and paying agent. Linearizable.
    Instrument { asset: AssetId },
    /// From rules 6: the holders of `asset`, for its issuer and its paying agent only. Linearizable.
    Holders { asset: AssetId, batch: RecordPoint },
}

/// The answer to the [`Query`] of the same name. `None` means that there is no such item.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Answer {
    Identity(Identity),
    Directory(DirectoryView),
    Status(ReplicaStatus),
    Account(AccountView),
    Trade(Option<TradeView>),
    Batch(Option<Box<BatchView>>),
    Statement(Option<Box<StatementView>>),
    Storage(StorageStatus),
    Network(NetworkView),
    Node(NodeView),
    Request(Option<RequestView>),
    Gateways(Vec<GatewayView>),
    Problems(Vec<Problem>),
    Backlog(Vec<MemberBacklog>),
    /// The supplies after the entry at `log_index`.
    Supply {
        log_index: LogIndex,
        supplies: Vec<AssetAmount>,
    },
    /// All movements up to `through_index`, in log order.
    Movements {
        through_index: LogIndex,
        movements: Vec<SupplyMovement>,
    },
    ReplicaSet(ReplicaSetView),
    Activations(Vec<(BatchId, u32)>),
    TradeDates(Vec<Vec<TradeDate>>),
    MarkedDates(Vec<Vec<TradeDate>>),
    CloseTimeline(Option<Box<CloseTimeline>>),
    ReportVerifications,
    ScheduleSlip(ScheduleSlip),
    Usage(Vec<NodeUsage>),
    TradeSequence(u64),
    Calendar(CalendarView),
    Quorum(QuorumView),
    Standings(Standings),
    Instrument(InstrumentView),
    /// `None` if the answering replica has no such record. Another may have it.
    Holders(Option<HolderRecord>),
}

/// All these members are suspended.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Standings {
    pub defaulted: BTreeSet<MemberId>,
    /// Each with the batch whose `Settle` decides its removal.
    pub pending_removals: BTreeMap<MemberId, BatchId>,
    pub removed: BTreeSet<MemberId>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplicaSetView {
    /// Each set of replicas of which a majority must sign a batch that has not settled, oldest first.
    pub signer_sets: Vec<Vec<ReplicaId>>,
    pub removed_replicas: Vec<ReplicaId>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Problem {
    /// A stable keyword, such as `paused`.
    pub code: String,
    /// Whether nothing settles or trades are refused. Otherwise it is a warning.
    pub is_outage: bool,
    /// A Unix time, if the start is known.
    pub since_ms: Option<u64>,
    pub message: String,
}

impl Problem {
    pub fn new_outage(code: &str, message: impl Into<String>) -> Self {
        Self { code: code.to_owned(), is_outage: true, since_ms: None, message: message.into() }
    }

    pub fn new_warning(code: &str, message: impl Into<String>) -> Self {
        Self { is_outage: false, ..Self::new_outage(code, message) }
    }

    /// Replaces `known` with `current`, outages first. A problem without `since_ms` keeps that of the
    /// known one with its code, or else starts at `time_ms`.
    pub fn update_list(known: &mut Vec<Self>, mut current: Vec<Self>, time_ms: u64) {
        for problem in &mut current {
            let previous = known.iter().find(|it| it.code == problem.code);
            problem.since_ms.get_or_insert(previous.and_then(|it| it.since_ms).unwrap_or(time_ms));
        }
        current.sort_by_key(|problem| !problem.is_outage);
        *known = current;
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NetworkView {
    /// The rules that commands follow now.
    pub rules_version: u32,
    /// Whether a member's `ReportRules` would apply.
    pub accepts_member_reports: bool,
    pub is_paused: bool,
    /// Oldest first, from that of the genesis to the current one; see [`crate::is_in_history`].
    pub epochs: Vec<HistoryEpoch>,
    /// The ledger's clock, as a Unix time.
    pub time_ms: u64,
    /// The oldest trade date whose ids the ledger looks up. Without dated trades, it is the oldest accepted one.
    pub retention_floor: TradeDate,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeView {
    pub epoch: NodeEpoch,
    /// The node that claimed `epoch`, or `None` before the first claim.
    pub node: Option<NodeId>,
    pub is_promoted: bool,
    /// `None` until the member sets the switch under rules 4. The ledger treats that as enabled.
    pub is_funding_enabled: Option<bool>,
    /// The rules that the member last reported, or 0.
    pub reported_rules: u32,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RequestView {
    /// The [`crate::RequestKey::request`] of the first command.
    pub request: Digest,
    pub log_index: LogIndex,
    pub outcome: Outcome,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Identity {
    pub principal: Principal,
    pub next_sequence: u64,
    /// The last settled batch, and the digest of its result.
    pub settled_batch: BatchId,
    pub settled_digest: Digest,
    /// A log index at or after every command that was applied before the query.
    pub log_index: LogIndex,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DirectoryView {
    /// The BIC of each member from `first_member` on.
    pub bics: Vec<String>,
    /// The ISIN and issuer of each instrument from `first_instrument` on. The instrument at index 0
    /// is asset 1.
    pub instruments: Vec<(String, IssuerId)>,
    pub suspended_members: Vec<MemberId>,
    /// The current replicas. One that is still as in the genesis has an empty address.
    pub replicas: Vec<ReplicaInfo>,
    pub parameters: Parameters,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ReplicaRole {
    /// The replica neither votes nor serves until it has caught up.
    Rejoining,
    Learner,
    Follower,
    Candidate,
    Leader,
}

/// How far the batch pipeline has come. Each field is 0 before the first such entry.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct PipelineState {
    pub last_frozen: BatchId,
    pub last_closed: BatchId,
    pub last_settled: BatchId,
    /// The collecting batch's scheduled close as a Unix time, once the operator has set a schedule.
    pub next_close_ms: Option<u64>,
}

impl PipelineState {
    pub fn collecting_batch(&self) -> BatchId {
        self.last_frozen.next()
    }

    /// Returns the number of unsettled batches, the collecting one included.
    pub fn count_batches_in_flight(&self) -> u64 {
        self.collecting_batch().0 - self.last_settled.0
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplicaStatus {
    pub replica: ReplicaId,
    pub role: ReplicaRole,
    pub term: u64,
    pub leader: Option<ReplicaId>,
    /// Includes a removed replica until its key is revoked. Empty while the replica rejoins.
    pub voters: Vec<ReplicaId>,
    /// Whether the replica takes commands and linearizable reads.
    pub is_serving: bool,
    pub applied_index: LogIndex,
    pub snapshot_index: LogIndex,
    pub pipeline: PipelineState,
    /// The digest of the result of `pipeline.last_settled`.
    pub settled_digest: Digest,
    /// The highest `count_batches_in_flight` since the process started.
    pub max_batches_in_flight: u64,
    pub accepted_trade_count: u64,
    pub settled_trade_count: u64,
    pub cpu_time_ms: u64,
    pub peak_rss_bytes: u64,
    pub version: String,
}

impl ReplicaStatus {
    /// Returns whether this status shows that no majority can need the vote of `removed` again.
    pub fn confirms_removal(&self, removed: ReplicaId) -> bool {
        self.is_serving && !self.voters.is_empty() && !self.voters.contains(&removed)
    }
}

/// One asset of a member's account.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Holding {
    pub asset: AssetId,
    pub balance: u64,
    /// The part of `balance` that a batch whose funding has closed will debit.
    pub reserved: u64,
    /// The standing cap that is neither drawn nor reserved.
    pub standing_cap: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AccountView {
    pub last_settled: BatchId,
    /// The holdings with a non-zero field, in ascending order of asset.
    pub holdings: Vec<Holding>,
    /// The agreements that the member has granted and not revoked.
    pub agreements: Vec<Agreement>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum TradeStatus {
    Pending,
    Settled(BatchId),
    /// The trade and its linked opposite trade settled in this batch.
    Cancelled(BatchId),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TradeView {
    pub number: TradeNumber,
    pub buyer: MemberId,
    pub seller: MemberId,
    pub status: TradeStatus,
}

/// How long one replica took over a batch.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct BatchTimings {
    pub freeze_us: u64,
    pub exclusion_us: u64,
    pub readmission_us: u64,
    /// All work from `CloseFunding` to the signed result, exclusion and readmission included.
    pub close_funding_us: u64,
    pub settle_us: u64,
    /// From the scheduled close until the replica applied `Settle`.
    pub finality_ms: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BatchView {
    pub batch_id: BatchId,
    pub positions_digest: Digest,
    /// Present once the batch has settled.
    pub settlement_digest: Option<Digest>,
    /// Present once the batch has settled.
    pub certificate: Option<Certificate>,
    /// Present once the batch has settled, for the operator and auditors only.
    pub report: Option<BatchReport>,
    /// Present for recent batches that the answering process computed.
    pub timings: Option<BatchTimings>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StatementView {
    pub call: FundingCall,
    pub statement: Option<CertifiedStatement>,
}

/// The rolled trades to which `member` is a party.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct MemberBacklog {
    pub member: MemberId,
    pub trade_count: u64,
    /// The sum of their cash amounts.
    pub value: u128,
}

/// A deposit or a redemption.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SupplyMovement {
    pub log_index: LogIndex,
    pub is_deposit: bool,
    pub member: MemberId,
    pub asset: AssetId,
    pub amount: u64,
    pub reference: Option<String>,
}
