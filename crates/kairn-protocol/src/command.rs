//! Commands, and the signed envelope in which they enter the log.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{
    AssetId, AuditorId, BatchId, DecodeError, Digest, FIRST_RULES_VERSION, GatewayId, GatewayInfo,
    Instruction, IssuerId, MemberId, NetworkId, NodeId, Parameters, Principal, PublicKey, RULES_4,
    ReplicaId, ReplicaInfo, SecretKey, Signature, TradeGroup, TradeNumber, decode, decode_next,
    encode, encode_into,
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
    /// are not reserved.
    RecoverKey { new_key: PublicKey },
    /// Any principal but a replica or a gateway: replaces the key that signs this command.
    RotateKey { new_key: PublicKey },
    /// Issuer: credits its own assets to members.
    Deposit(Vec<Deposit>),
    /// Operator: admits members, which take the next free ids in this order.
    AdmitMembers(Vec<MemberAdmission>),
    /// Operator: admits an issuer, which takes the next free id.
    AdmitIssuer { key: PublicKey },
    /// Operator: admits an auditor, which takes the next free id.
    AdmitAuditor { key: PublicKey },
    /// Operator: lists instruments, which take the next free asset ids in this order.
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
}

impl Command {
    /// Returns the first rules whose replicas can decode the command.
    pub fn get_required_rules(&self) -> u32 {
        let is_matched = |it: &Agreement| it.limit.get_mode() == Some(AgreementMode::Matched);
        match self {
            Self::SetAgreements(agreements) if agreements.iter().any(is_matched) => RULES_4,
            Self::ClaimEpoch { .. }
            | Self::RequireMatch { .. }
            | Self::Instruct { .. }
            | Self::DepositOnce(_)
            | Self::SetPaused { .. }
            | Self::SetGateway(_)
            | Self::RemoveGateway { .. }
            | Self::RewindClock => RULES_4,
            Self::Fence | Self::RevokeAuditor { .. } => 2,
            _ => FIRST_RULES_VERSION,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AssetAmount {
    pub asset: AssetId,
    pub amount: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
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

/// The digests of a back office's idempotency key, and of the request that first used it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RequestKey {
    pub key: Digest,
    pub request: Digest,
}

impl RequestKey {
    pub fn new(key: &[u8], request: &impl Serialize) -> Self {
        let key = Digest::hash_parts("kairn idempotency key", &[key]);
        Self { key, request: Digest::hash_value("kairn request", request) }
    }
}

/// An encoded [`Command`] with its signature. Each `(signer, sequence)` applies at most once.
///
/// Sequences start at 1, and need not be consecutive or arrive in order; see
/// [`crate::limits::SEQUENCE_WINDOW`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SignedCommand {
    pub signer: Principal,
    pub sequence: u64,
    /// A [`Command`], optionally followed by a [`RequestKey`]. A trade group may instead be
    /// followed by the flag of [`Self::encode_trade_payload`].
    pub payload: Bytes,
    pub signature: Signature,
}

const HOLD_CONFLICTS_FLAG: u8 = 1;

/// A decoded [`SignedCommand::payload`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PayloadParts {
    pub command: Command,
    pub request_key: Option<RequestKey>,
    /// See [`SignedCommand::encode_trade_payload`].
    pub holds_conflicts: bool,
}

impl PayloadParts {
    /// Returns the request key, unless rules 4 ignore it. Trade ids make a group idempotent, and a
    /// claim that consumes its sequence has begun its epoch, so no key may reject it.
    pub fn get_effective_key(&self) -> Option<RequestKey> {
        let is_exempt =
            matches!(self.command, Command::SubmitTrades(_) | Command::ClaimEpoch { .. });
        self.request_key.filter(|it| it.key != Digest::ZERO && !is_exempt)
    }
}

impl SignedCommand {
    pub fn sign(
        network_id: NetworkId,
        signer: Principal,
        sequence: u64,
        command: &Command,
        key: &SecretKey,
    ) -> Self {
        let payload = Self::encode_payload(command, None);
        Self::sign_payload(network_id, signer, sequence, payload, key)
    }

    pub fn encode_payload(command: &Command, request_key: Option<RequestKey>) -> Bytes {
        let mut payload = encode(command);
        request_key.inspect(|request_key| encode_into(request_key, &mut payload));
        payload.into()
    }

    /// With `holds_conflicts`, which needs rules 4, a row that conflicts with an unsettled trade
    /// that its counterparty submitted holds that trade, and a padded trade id is rejected.
    pub fn encode_trade_payload(group: TradeGroup, holds_conflicts: bool) -> Bytes {
        let mut payload = encode(&Command::SubmitTrades(group));
        payload.extend(holds_conflicts.then_some(HOLD_CONFLICTS_FLAG));
        payload.into()
    }

    pub fn sign_payload(
        network_id: NetworkId,
        signer: Principal,
        sequence: u64,
        payload: Bytes,
        key: &SecretKey,
    ) -> Self {
        let unsigned = Self { signer, sequence, payload, signature: Signature([0; 64]) };
        Self { signature: key.sign(&unsigned.compute_digest(network_id)), ..unsigned }
    }

    /// Returns the digest that `signature` signs.
    pub fn compute_digest(&self, network_id: NetworkId) -> Digest {
        let header = encode(&(network_id, self.signer, self.sequence));
        Digest::hash_parts("kairn command", &[&header, &self.payload])
    }

    pub fn decode_command(&self) -> Result<Command, DecodeError> {
        Ok(self.decode_payload()?.0)
    }

    pub fn decode_payload(&self) -> Result<(Command, Option<RequestKey>), DecodeError> {
        self.decode_parts().map(|parts| (parts.command, parts.request_key))
    }

    pub fn decode_parts(&self) -> Result<PayloadParts, DecodeError> {
        let mut remainder = &self.payload[..];
        let command = decode_next(&mut remainder)?;
        let holds_conflicts =
            matches!(command, Command::SubmitTrades(_)) && remainder == [HOLD_CONFLICTS_FLAG];
        let has_key = !holds_conflicts && !remainder.is_empty();
        let request_key = has_key.then(|| decode(remainder)).transpose()?;
        Ok(PayloadParts { command, request_key, holds_conflicts })
    }

    /// Returns whether the payload's variant is [`Command::SubmitTrades`], without decoding it.
    pub fn is_trade_group(&self) -> bool {
        // The decoder also accepts a variant index that is padded to several bytes.
        decode_next::<u32>(&mut &self.payload[..]) == Ok(0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::TradeDate;

    #[test]
    fn recognises_a_trade_group_whose_variant_index_is_padded() {
        let command = Command::SubmitTrades(TradeGroup::pack(TradeDate(1), std::iter::empty()));
        let signed = SignedCommand {
            signer: Principal::Member(MemberId(0)),
            sequence: 1,
            payload: [&[0x80], &encode(&command)[..]].concat().into(),
            signature: Signature([0; 64]),
        };
        assert_eq!(signed.decode_command(), Ok(command));
        assert!(signed.is_trade_group());
    }
}
