//! The JSON bodies of the API. Members are BICs, and assets are ISINs or the currency code.

mod events;
mod holders;

use kairn_member::define_keywords;
use kairn_protocol::Problem;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

pub use kairn_member::statement::views::{
    BalanceLine, CounterpartyLine, DailyStatement, FaultView, FinalTradeLine, I128, MovementKind,
    MovementView, PendingLine, TradeKindView, TradeState, TradeView, U64, U128,
};

pub use self::events::{ChildView, EventPage, EventView, RolledTrades};
pub use self::holders::{HolderLine, Holders, PendingTransferLine};

define_keywords! {
    /// `queued`: no answer yet, but the trade is in the durable outbox and will be sent.
    /// `unknown`: no answer yet. Submitting the trade again is safe in both cases.
    SubmissionStatus { Accepted, Duplicate, Rejected, Queued, Unknown }
    LimitKind { BatchCash, DailyCash, StandingCap, Agreement }
    InstructionKind { Hold, Release, Cancel }
    /// `matched`: the submitter's trade settles only once this member has submitted equal terms.
    /// `trusted`: the submitter's trade binds this member by itself.
    AgreementModeView { Matched, Trusted }
    /// Only the `active` node submits, sends commands and funds. `superseded` was active before.
    #[derive(Default)]
    NodeRoleView { #[default] Active, Standby, Superseded }
    /// `paused`: trades and commands are taken, but no batch closes until the operator resumes.
    /// `closed`: trades and commands are taken, and trades settle from the calendar's next opening.
    /// `unreachable`: no majority of replicas answers.
    #[derive(Default)]
    NetworkState { #[default] Running, Paused, Closed, Unreachable }
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct ErrorBody {
    /// A stable keyword, such as `rejected` or `outcome_unknown`.
    pub code: String,
    pub message: String,
    /// Only with `cursor_abandoned`, if the node knows where the two histories part.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub resume: Option<Box<ResumePoint>>,
}

/// The end of the part of an abandoned history that survived.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct ResumePoint {
    pub cursor: U128,
    pub settled_batch: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct NodeStatus {
    pub bic: String,
    pub member_id: u16,
    pub currency: String,
    pub network_id: String,
    pub is_ready: bool,
    pub is_suspended: bool,
    /// False while funding is stopped, or the node has no `funding.batch_cash_limit`.
    pub is_funding_enabled: bool,
    pub settled_batch: u64,
    pub pending_count: u64,
    /// Pass it to `/v1/events` to get the events from now on.
    pub cursor: U128,
    #[serde(default)]
    pub role: NodeRoleView,
    /// It rises with each start or promotion of an active node.
    #[serde(default)]
    pub node_epoch: u32,
    /// It is 0 until the network is restored from a backup.
    #[serde(default)]
    pub history_epoch: U64,
    #[serde(default)]
    pub network_state: NetworkState,
    /// That of the last frozen batch. Without a calendar, it is the UTC date.
    #[serde(default)]
    pub business_date: String,
    /// Outages first. It is empty while all is well.
    #[serde(default)]
    pub problems: Vec<ProblemView>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct ProblemView {
    /// A stable keyword, such as `no_majority` or `funding_stopped`.
    pub code: String,
    /// Whether the member's trades cannot settle, or are refused. Otherwise it is a warning.
    pub is_outage: bool,
    pub since_ms: Option<u64>,
    pub message: String,
}

impl From<Problem> for ProblemView {
    fn from(Problem { code, is_outage, since_ms, message }: Problem) -> Self {
        Self { code, is_outage, since_ms, message }
    }
}

/// What the member will owe if the collecting batch closes now.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Projection {
    pub batch_id: u64,
    /// The batch's scheduled close.
    pub close_time_ms: Option<u64>,
    /// The new and rolled trades that the batch can settle.
    pub trade_count: u64,
    /// The pending trades that are held, cancelled, unmatched or of a suspended member.
    pub withheld_count: u64,
    /// Cash, then the instruments with a shortfall, then the others.
    pub assets: Vec<ProjectedAsset>,
    /// The number of `assets` without the request's `limit`.
    pub asset_count: u64,
    /// The number of assets with a `shortfall`.
    pub short_count: u64,
    pub limits: Vec<LimitView>,
    /// The settlement dates that have not opened, in ascending order. No other field counts their trades.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub dates: Vec<ProjectedDate>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct ProjectedDate {
    pub settlement_date: String,
    /// The trades that wait only for the date, or also for a predecessor.
    pub trade_count: u64,
    /// The date's other trades, which are in no net.
    pub withheld_count: u64,
    /// Cash, then the instruments with a shortfall, then the others with a net.
    pub assets: Vec<DatedAsset>,
    /// The number of `assets` without the request's `limit`.
    pub asset_count: u64,
    pub short_count: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct DatedAsset {
    pub asset: String,
    /// Negative for a debit.
    pub net: I128,
    /// The deposit, in all, with which the balance covers `net` after every earlier eligible trade has settled.
    pub shortfall: U128,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct ProjectedAsset {
    pub asset: String,
    pub balance: U64,
    /// The net of the batches that are frozen and have not settled. Negative for a debit.
    pub frozen_net: I128,
    /// The net of the collecting batch. Negative for a debit.
    pub net: I128,
    /// The debit of all those batches if each counterparty that owes the member fails, and each
    /// trade that only a counterparty withholds is released against the member.
    pub worst_case_debit: U128,
    /// The deposit with which the balance covers `frozen_net` and `net`.
    pub shortfall: U128,
    /// The deposit with which the balance covers `worst_case_debit`.
    pub worst_case_shortfall: U128,
    /// The most that a withdrawal can take without causing a shortfall.
    pub surplus: U64,
    /// The part of the batch's debit that neither the funding policy nor a standing cap authorises.
    pub unauthorised: U128,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct LimitView {
    pub kind: LimitKind,
    /// The asset, or the submitter of an agreement.
    pub subject: String,
    pub limit: U64,
    /// It includes the projected debit.
    pub used: U128,
    pub remaining: U64,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Promotion {
    pub node_epoch: u32,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct QueuedPage {
    pub trades: Vec<TradeRequest>,
    /// The member, as in `/v1/status`, which a node cannot serve until it has reached the network.
    #[serde(default)]
    pub bic: String,
    #[serde(default)]
    pub currency: String,
    pub total_count: u64,
    /// The indexes in `trades` of those that were submitted with `holds_conflicts=false`.
    pub no_conflict_hold_indexes: Vec<u64>,
}

/// Both parties must submit equal values of every field but `hold`.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct TradeRequest {
    /// 1 to 52 printable ASCII characters, without a space at either end.
    /// With `trade_date`, it identifies the trade.
    pub trade_id: String,
    /// `YYYY-MM-DD`, without a time.
    pub trade_date: String,
    pub buyer: String,
    pub seller: String,
    /// Only a payment may omit it, and `quantity`.
    #[serde(default)]
    pub isin: String,
    #[serde(default)]
    pub quantity: U64,
    /// The total cash that the buyer pays, in minor units. Only a free delivery may omit it.
    #[serde(default)]
    pub amount: U64,
    /// `YYYY-MM-DD`. The trade settles on that business date or later. Without it, the trade is due at once.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub settlement_date: Option<String>,
    #[serde(default, skip_serializing_if = "TradeKindView::is_dvp")]
    pub kind: TradeKindView,
    /// The id of an earlier trade of the same two parties, which must settle first.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub after: Option<String>,
    /// The trade date of `after`. The default is `trade_date`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub after_trade_date: Option<String>,
    /// Whether the seller may split the trade, to deliver a part of it.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub allows_partial: bool,
    /// Whether the member holds the trade from this submission on. It is no term of the trade.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub hold: bool,
}

impl From<TradeView> for TradeRequest {
    fn from(view: TradeView) -> Self {
        Self {
            trade_id: view.trade_id,
            trade_date: view.trade_date,
            buyer: view.buyer,
            seller: view.seller,
            isin: view.isin,
            quantity: view.quantity,
            amount: view.amount,
            settlement_date: view.settlement_date,
            kind: view.kind,
            after: view.after,
            after_trade_date: view.after_trade_date,
            allows_partial: view.allows_partial,
            hold: false,
        }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct SubmitRequest {
    pub trades: Vec<TradeRequest>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct TradeResult {
    pub trade_id: String,
    pub status: SubmissionStatus,
    /// The batch that first acknowledged the trade.
    pub batch_id: Option<u64>,
    pub trade_number: Option<U64>,
    pub reason: Option<String>,
    /// The trade was rejected because the counterparty submitted other terms, and this member now
    /// holds that trade until it releases it.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_counterparty_trade_held: bool,
    /// For a `queued` trade: on how many of the member's nodes it is on disk. With 1, a standby that
    /// takes over does not know of the trade, or of its `hold`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub copy_count: Option<u8>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct SubmitResponse {
    /// One per trade, in the order of the request.
    pub results: Vec<TradeResult>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct PendingTradeView {
    pub trade: TradeView,
    /// Why the trade last rolled: `own_cash`, `own_securities`, `counterparty_cash`,
    /// `counterparty_securities`, `own_hold`, `counterparty_hold`, `suspended`, `cancelling`,
    /// `own_unmatched`, `counterparty_unmatched`, `own_not_authorised`, `own_no_answer`, `not_due`,
    /// `network_closed`, `awaits_predecessor`, `split` or `instrument_blocked`.
    pub roll_reason: Option<String>,
    /// Why the trade waits now: one of the values of `roll_reason`, or `next_batch` if no reason remains.
    #[serde(default)]
    pub wait_reason: String,
    pub is_held: bool,
    pub is_held_by_counterparty: bool,
    pub is_cancel_requested: bool,
    pub is_cancel_requested_by_counterparty: bool,
    /// Whether this member has submitted the trade.
    pub has_own_record: bool,
    /// Whether `is_held` was set by this member's submission of other terms.
    #[serde(default)]
    pub is_held_for_conflict: bool,
    /// The trade is unmatched: it cannot settle until this member submits equal terms.
    #[serde(default)]
    pub awaits_own_submission: bool,
    /// The trade is unmatched, so this member can cancel it alone.
    #[serde(default)]
    pub awaits_counterparty_submission: bool,
    /// The business days since the one on which the trade was due. It is absent before that day.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub age_days: Option<u16>,
    /// Present with `age_days`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub at_fault: Option<FaultView>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct FailPage {
    pub trades: Vec<PendingTradeView>,
    /// The last business date that has opened.
    pub business_date: String,
    /// Whether that date's last batch has settled.
    pub is_final: bool,
    /// The value of `after` for the next page, if there is one.
    pub next: Option<U64>,
    pub total_count: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct TradeDetails {
    pub trade_id: String,
    pub trade_date: String,
    pub trade_number: U64,
    pub buyer: String,
    pub seller: String,
    pub status: TradeState,
    pub acknowledged_batch: u64,
    /// The batch that settled or cancelled the trade.
    pub final_batch: Option<u64>,
    /// The terms. They are null for a moment after the acknowledgement, and for a final trade that the
    /// node's archive lacks.
    pub trade: Option<TradeView>,
    pub pending: Option<PendingTradeView>,
    /// The ids of the two trades that replaced it. They are omitted a retention window after the last is final.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub children: Vec<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct AssetTotal {
    pub asset: String,
    pub amount: U128,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct PendingPage {
    pub trades: Vec<PendingTradeView>,
    /// The value of `after` for the next page, if there is one.
    pub next: Option<U64>,
    pub total_count: u64,
    /// The further cover with which no trade would have rolled for the member's own shortage, in
    /// the last batch that had a shortage or retried a trade.
    pub shortfalls: Vec<AssetTotal>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct HoldingView {
    pub asset: String,
    pub balance: U64,
    pub standing_cap: U64,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Balances {
    pub settled_batch: u64,
    pub holdings: Vec<HoldingView>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct PositionView {
    pub asset: String,
    /// Negative for a debit.
    pub net: I128,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct FundingCallView {
    pub batch_id: u64,
    pub close_time_ms: u64,
    pub positions: Vec<PositionView>,
    /// The most that the exclusion of other members, and unmatched trades, can leave this member owing.
    pub worst_case_cash: U128,
    /// The cash balance, less the most that earlier batches can still draw.
    pub cash_headroom: U64,
    pub authorised_cash: Option<U64>,
    pub is_open: bool,
}

/// The member's part of one verified batch.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct BatchSummary {
    pub batch_id: u64,
    pub close_time_ms: u64,
    pub settlement_digest: String,
    pub transfer_count: u64,
    pub rolled_count: u64,
    /// Negative for a debit.
    pub net_cash: I128,
}

/// The most that the cash amounts of the submitter's unsettled trades with this member may sum to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum AgreementLimitView {
    Revoked,
    Unlimited,
    Value(U64),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct AgreementView {
    pub submitter: String,
    pub limit: AgreementLimitView,
    /// Without it, an existing agreement keeps its mode, and a new one is `matched`.
    // A request's digest is part of its idempotency key, so an absent field must not change it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub mode: Option<AgreementModeView>,
}

/// It is always matched, and its limit applies to each submitter by itself.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct DefaultAgreement {
    /// `revoked` if the member has no default agreement.
    pub limit: AgreementLimitView,
    /// The members that it does not cover, because this member has revoked their agreements.
    pub revoked_submitters: Vec<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(tag = "action", rename_all = "snake_case", deny_unknown_fields)]
pub enum CommandRequest {
    /// Raises the standing cap on `asset` by `amount`.
    Authorise {
        asset: String,
        amount: U64,
    },
    /// Cancels the part of the standing cap on `asset` that is neither drawn nor reserved.
    Revoke {
        asset: String,
    },
    Withdraw {
        asset: String,
        amount: U64,
    },
    /// Answers a funding call, replacing an earlier answer. It authorises all the batch's
    /// deliveries.
    AuthoriseBatch {
        batch_id: u64,
        cash_cap: U64,
    },
    Hold {
        trade_id: String,
        trade_date: Option<String>,
    },
    Release {
        trade_id: String,
        trade_date: Option<String>,
    },
    /// Agrees to cancel a trade, which takes effect once both parties have, or at once if it
    /// awaits the counterparty's submission. It cannot be withdrawn.
    Cancel {
        trade_id: String,
        trade_date: Option<String>,
    },
    /// Replaces a sale that has `allows_partial` with two children, of which the first has `quantity`.
    Split {
        trade_id: String,
        trade_date: Option<String>,
        quantity: U64,
    },
    SetAgreements {
        agreements: Vec<AgreementView>,
    },
    /// Sets the matched agreement with each member, present or future, for which this member has set none.
    SetDefaultAgreement {
        limit: AgreementLimitView,
    },
    /// Ends the member's recovery from a loss of data without resuming funding.
    FinishRecovery {},
    /// Makes funding wait for the member's answers again, after it has left a call unanswered.
    ReportReady {},
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct CommandResult {
    pub revoked_amount: Option<U64>,
    pub is_cancellation_complete: Option<bool>,
    /// Whether a cancellation withdrew a queued trade, whose id can never be accepted.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_withdrawn: bool,
    /// After a withdrawal, the projected shortfall of its asset, if there is one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub projected_shortfall: Option<U128>,
    /// After a split.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub children: Vec<ChildView>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct FundingSetting {
    pub is_enabled: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct KeyRotation {
    pub public_key: String,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct TradeReference {
    pub trade_id: String,
    /// Without it, the id must exist on only one date, among the pending trades and in the retention window.
    pub trade_date: Option<String>,
}

/// It has either `counterparty` or `trades`.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct InstructionRequest {
    pub instruction: InstructionKind,
    pub counterparty: Option<String>,
    pub trades: Option<Vec<TradeReference>>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
pub struct InstructionReport {
    pub applied_count: u64,
    /// The applied cancellations to which both parties have now agreed.
    pub cancelled_count: u64,
    /// The applied cancellations that withdrew a queued trade. Such a cancellation is complete.
    #[serde(default)]
    pub withdrawn_count: u64,
    /// With `counterparty`, these trades are settling, have just settled, or have a later instruction.
    pub failed_count: u64,
    /// The failed items of `trades`, in their order.
    pub failures: Vec<InstructionFailure>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct InstructionFailure {
    pub trade: TradeReference,
    pub reason: String,
}
