//! The commands that change the ledger.

mod signed;

use serde::{Deserialize, Serialize};

pub use self::signed::{CommandFields, PayloadParts, RequestKey, SignedCommand};
use crate::{
    ApprovedCommand, AssetAction, AssetId, AuditorId, BatchId, CalendarDay, Capability, Digest,
    GatewayId, GatewayInfo, Instruction, IssuerId, MemberId, NodeId, Parameters, PublicKey, Quorum,
    ReplicaId, ReplicaInfo, RowGroup, SplitRequest, TermsDigest, TradeDate, TradeGroup,
    TradeInstruction, TradeKey, TradeNumber, TradeReference,
};

/// A request to change the ledger. Each applies whole or is rejected whole, except that the trades
/// of a group are accepted or rejected one by one.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Command {
    /// Member: submits matched trades to which it is a party.
    SubmitTrades(TradeGroup),
    /// Member: sets or revokes the submission agreements that let others bind it.
    SetAgreements(Vec<Agreement>),
    /// Member: raises standing caps by these increments.
    Authorise(Vec<AssetAmount>),
    /// Member: cancels the part of a standing cap that is neither drawn nor reserved.
    Revoke { asset: AssetId },
    /// Member: answers a funding call.
    AuthoriseBatch(BatchAuthorisation),
    /// Member: asks to be waited for again after it missed a funding call.
    ReportReady,
    /// Member: redeems part of its unreserved balance.
    Withdraw(AssetAmount),
    /// Member: keeps one of its unsettled trades from settling.
    Hold { trade: TradeNumber },
    /// Member: lifts its own hold.
    Release { trade: TradeNumber },
    /// Member: agrees to cancel one of its unsettled trades. It takes effect once both parties have.
    Cancel { trade: TradeNumber },
    /// Recovery key: replaces the member's signing key, and revokes all its authorisations that
    /// are not reserved. An issuer's replaces the issuer's key.
    RecoverKey { new_key: PublicKey },
    /// Any principal but a replica, a gateway or an officer: replaces the key that signs this command.
    RotateKey { new_key: PublicKey },
    /// Issuer: credits its own assets to members.
    Deposit(Vec<Deposit>),
    /// Operator: admits members, which take the next free ids in this order.
    AdmitMembers(Vec<MemberAdmission>),
    /// Operator: admits an issuer, which takes the next free id.
    AdmitIssuer { key: PublicKey },
    /// Operator: admits an auditor, which takes the next free id.
    AdmitAuditor { key: PublicKey },
    /// Operator, or from rules 6 `issuer` itself: lists instruments, which take the next free asset ids in this order.
    ListInstruments { issuer: IssuerId, isins: Vec<String> },
    /// Operator: suspends or reinstates a member.
    SetSuspended { member: MemberId, is_suspended: bool },
    /// Operator: replaces the network's parameters.
    SetParameters(Parameters),
    /// Operator: starts or moves the schedule. Batches close at `first_close_ms` (a Unix time) and
    /// every `batch_interval_ms` after it. No batch freezes before the first such command.
    SetSchedule { first_close_ms: u64 },
    /// Operator: adds a replica, or changes the address of one with the same id and key.
    AddReplica(ReplicaInfo),
    /// Operator: removes a replica and revokes its key.
    RemoveReplica { replica: ReplicaId },
    /// Operator: applies rules `version` from `first_batch`, which has not frozen. It is rejected
    /// unless every replica, and from rules 4 every member that is not suspended, has reported that
    /// it supports `version`.
    ActivateRules { version: u32, first_batch: BatchId },
    /// Replica or member: reports the newest rules that it implements. A member may send it once
    /// every replica has reported rules 4.
    ReportRules { version: u32 },
    /// Member: sets its funding switch. From rules 4, a stop withdraws and rejects every
    /// `AuthoriseBatch` without a [`RequestKey`]. Earlier rules only record the command.
    ReportFundingEnabled { is_enabled: bool },
    /// Member, from rules 2: makes its unused sequences below this command's invalid, so that no
    /// command of a failed process can apply later.
    Fence,
    /// Operator, from rules 2: revokes an auditor's key, whichever it is by now.
    RevokeAuditor { auditor: AuditorId },
    /// Member, from rules 4: makes `node` its active node. The command's sequence must be the
    /// [`crate::NodeEpoch::claim_sequence`] of the epoch after the active one. `nonce` is random, so
    /// that two processes with copies of one disk never sign the same claim. `is_promoted`
    /// tells a takeover from an ordinary start; the ledger only stores it.
    ClaimEpoch { node: NodeId, is_promoted: bool, nonce: u64 },
    /// Member, from rules 4: makes those of `trades` that its counterparties submitted unmatched.
    RequireMatch { trades: Vec<TradeNumber> },
    /// Issuer, from rules 4: like `Deposit`, but each reference is credited at most once.
    DepositOnce(Vec<ReferencedDeposit>),
    /// Operator, from rules 4 or after a restore: pauses or resumes settlement.
    SetPaused { is_paused: bool },
    /// Operator, from rules 4: lets the next `Freeze` move the ledger's clock back to its time.
    RewindClock,
    /// Operator, from rules 4: admits a gateway, or changes the address or the draining of one with
    /// the same id and key.
    SetGateway(GatewayInfo),
    /// Operator, from rules 4: removes a gateway and revokes its key.
    RemoveGateway { gateway: GatewayId },
    /// Member, from rules 4: a `Hold`, `Release` or `Cancel` of each of `trades`. It skips those for
    /// which that command would be rejected.
    Instruct { instruction: Instruction, trades: Vec<TradeNumber> },
    /// Operator, from rules 5: lets members withdraw again during the pause after a loss of data.
    AllowWithdrawals,
    /// Member, from rules 5: sets whether it holds a trade with each of `ids` from its acceptance. It
    /// changes no accepted trade. It skips an id that a higher sequence has set, whose date is outside
    /// the retention window, or that exceeds [`crate::limits::MAX_MARKED_IDS`].
    /// With `counterparty`, it concerns only a trade with that member.
    SetIdHolds { is_held: bool, counterparty: Option<MemberId>, ids: Vec<(TradeDate, TradeKey)> },
    /// Member, from rules 5: sets whether it holds, from its acceptance, each trade with `counterparty`
    /// whose id it marked under a lower sequence. It lifts the hold of a `SetIdHolds` only if that had
    /// a `counterparty`.
    SetCounterpartyHold { counterparty: MemberId, is_held: bool },
    /// Member, from rules 5: ends its recovery from a loss of data, but leaves the funding switch off.
    FinishRecovery,
    /// Member, from rules 5: holds, releases or withdraws the trade with `id`, unless that is accepted
    /// already. It skips an id as `SetIdHolds` does, but a withdrawal ignores the mark's sequence.
    InstructId { instruction: Instruction, id: (TradeDate, TradeKey) },
    /// Member, from rules 6: submits and matches trades. It is the only command of
    /// [`crate::CommandStream::Trades`].
    SubmitRows(RowGroup),
    /// Member, from rules 6: applies each instruction by itself, under the command's version.
    InstructTrades(Vec<(TradeReference, TradeInstruction)>),
    /// Member, from rules 6: sets the agreement with each submitter, present or future, for which the
    /// member has set none. A trusted limit counts as a matched one.
    SetDefaultAgreement(AgreementLimit),
    /// Operator, from rules 6: replaces the business days that have not opened, and the cut-off of the
    /// one in progress. See [`crate::validate_calendar`]. An empty list removes the calendar, once the day in progress
    /// has ended and the UTC date has reached the next date.
    SetCalendar(Vec<CalendarDay>),
    /// Operator, from rules 6: states the current Unix time. After the replicas' clocks have advanced by more
    /// than `max_clock_step_ms` between two batches, no date opens or ends without it.
    ConfirmTime { time_ms: u64 },
    /// Member, from rules 6: replaces each trade with two children. Each item takes two trade numbers,
    /// whether or not it applies.
    SplitTrades(Vec<SplitRequest>),
    /// Operator or officer, from rules 6: a command of the operator. Once there is a quorum, they apply only
    /// in this form.
    Approved(ApprovedCommand),
    /// Only inside `Approved`: replaces the quorum, and with `operator_key` the operator's own key. It needs the
    /// approvals of the current quorum and of the new one, which proves that the new keys can sign.
    SetQuorum { quorum: Quorum, operator_key: Option<PublicKey> },
    /// Issuer, from rules 6: registers the recovery key that the operator has permitted, unless it has one.
    AddRecoveryKey { key: PublicKey },
    /// Operator, from rules 6: suspends a member, blocks its withdrawals, and lets each counterparty cancel
    /// their trades alone. A reinstatement ends all three.
    DeclareDefault { member: MemberId },
    /// Operator, from rules 6: blocks deposits for a suspended member, and revokes its keys at the `Settle` of the next
    /// batch whose funding closes. If the member has a balance or a pending trade then, the request lapses.
    RemoveMember { member: MemberId },
    /// Operator, from rules 6: names the only key that the `AddRecoveryKey` of `issuer` may register.
    PermitRecoveryKey { issuer: IssuerId, key: PublicKey },
    /// Issuer, from rules 6: applies `action` to its own `assets`, which are in strictly ascending order.
    ServiceAssets { action: AssetAction, assets: Vec<AssetId> },
    /// Member, from rules 6: updates its [`crate::CounterpartyRecord`]. It changes no accepted trade.
    InstructCounterparty { counterparty: MemberId, instruction: Instruction },
    /// Member, from rules 6: matches each pending trade that waits for the signer and has these terms, whatever its
    /// trade date. It skips every other item, and does not apply to the descendants of a split trade.
    MatchTrades(Vec<(TradeNumber, TermsDigest)>),
    /// Member, from rules 6: sets or removes the cash balance above which each business day's last batch redeems the
    /// signer's cash. See [`crate::Event::Swept`].
    SetSweepThreshold(Option<u64>),
}

impl Command {
    /// Returns the capability without which the rules treat the command as undecodable.
    pub fn get_required_capability(&self) -> Option<Capability> {
        let is_matched = |it: &Agreement| it.limit.get_mode() == Some(AgreementMode::Matched);
        Some(match self {
            Self::Fence => Capability::SequenceFence,
            Self::RevokeAuditor { .. } => Capability::AuditorRevocation,
            Self::SetAgreements(agreements) if agreements.iter().any(is_matched) => {
                Capability::Matching
            }
            Self::RequireMatch { .. } => Capability::Matching,
            Self::ClaimEpoch { .. } => Capability::NodeEpochs,
            Self::Instruct { .. } => Capability::BulkInstructions,
            Self::DepositOnce(_) => Capability::RequestKeys,
            Self::SetPaused { .. } => Capability::Pause,
            Self::SetGateway(_) | Self::RemoveGateway { .. } => Capability::Gateways,
            Self::RewindClock => Capability::ReversibleClock,
            Self::AllowWithdrawals | Self::FinishRecovery => Capability::PermissionReset,
            Self::InstructId { .. }
            | Self::SetIdHolds { .. }
            | Self::SetCounterpartyHold { .. } => Capability::IdInstructions,
            Self::SubmitRows(_) | Self::InstructTrades(_) | Self::InstructCounterparty { .. } => {
                Capability::OrderedStreams
            }
            Self::SetDefaultAgreement(_) => Capability::DefaultAgreement,
            Self::SetCalendar(_)
            | Self::ConfirmTime { .. }
            | Self::SplitTrades(_)
            | Self::MatchTrades(_) => Capability::BusinessDay,
            Self::DeclareDefault { .. }
            | Self::RemoveMember { .. }
            | Self::Approved(_)
            | Self::SetQuorum { .. }
            | Self::SetSweepThreshold(_)
            | Self::PermitRecoveryKey { .. }
            | Self::ServiceAssets { .. }
            | Self::AddRecoveryKey { .. } => Capability::AssetServicing,
            _ => return None,
        })
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AssetAmount {
    pub asset: AssetId,
    pub amount: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Deposit {
    pub member: MemberId,
    pub asset: AssetId,
    pub amount: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReferencedDeposit {
    /// Unique among all deposits of the issuer; see [`is_valid_deposit_reference`].
    pub reference: String,
    pub deposit: Deposit,
}

/// Returns whether `reference` has 1 to 128 bytes, no control character, and no white space at
/// either end.
pub fn is_valid_deposit_reference(reference: &str) -> bool {
    (1..=crate::limits::MAX_DEPOSIT_REFERENCE_BYTES).contains(&reference.len())
        && reference.trim() == reference
        && !reference.contains(char::is_control)
}

/// The signer's consent to be bound by the trades that `submitter` submits.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Agreement {
    pub submitter: MemberId,
    pub limit: AgreementLimit,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum AgreementLimit {
    /// No agreement. Trades already accepted stay.
    #[default]
    Revoked,
    /// The most that the cash amounts of all unsettled trades under the agreement may sum to.
    Value(u64),
    Unlimited,
    /// From rules 4: like `Value`, in [`AgreementMode::Matched`].
    MatchedValue(u64),
    /// From rules 4: like `Unlimited`, in [`AgreementMode::Matched`].
    MatchedUnlimited,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum AgreementMode {
    /// A trade settles only once the grantor has submitted equal terms.
    Matched,
    /// One submission binds both parties.
    Trusted,
}

impl AgreementLimit {
    /// A `value` of `None` is unlimited.
    pub fn new(mode: AgreementMode, value: Option<u64>) -> Self {
        match mode {
            AgreementMode::Matched => value.map_or(Self::MatchedUnlimited, Self::MatchedValue),
            AgreementMode::Trusted => value.map_or(Self::Unlimited, Self::Value),
        }
    }

    /// Returns the same limit in [`AgreementMode::Matched`]. A revoked agreement stays revoked.
    pub fn to_matched(self) -> Self {
        self.get_mode().map_or(self, |_| Self::new(AgreementMode::Matched, self.get_value()))
    }

    /// Returns `None` if the agreement is revoked.
    #[inline]
    pub fn get_mode(self) -> Option<AgreementMode> {
        match self {
            Self::Revoked => None,
            Self::Value(_) | Self::Unlimited => Some(AgreementMode::Trusted),
            Self::MatchedValue(_) | Self::MatchedUnlimited => Some(AgreementMode::Matched),
        }
    }

    /// Returns `None` if the agreement is unlimited or revoked.
    #[inline]
    pub fn get_value(self) -> Option<u64> {
        match self {
            Self::Value(value) | Self::MatchedValue(value) => Some(value),
            Self::Revoked | Self::Unlimited | Self::MatchedUnlimited => None,
        }
    }
}

/// Lets one batch debit the signer. It lapses with the batch, and is drawn before standing caps.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BatchAuthorisation {
    pub batch_id: BatchId,
    /// The result of [`crate::compute_call_digest`] for the positions that the member computed.
    pub call_digest: Digest,
    pub cash_cap: u64,
    /// Caps for single instruments, in ascending order of asset. Every other instrument is
    /// authorised up to the member's gross deliveries in the batch.
    pub delivery_caps: Vec<AssetAmount>,
}

/// An admission request. It holds public keys only.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct MemberAdmission {
    pub bic: String,
    pub key: PublicKey,
    pub recovery_key: PublicKey,
}
