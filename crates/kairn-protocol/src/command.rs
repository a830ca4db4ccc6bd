//! Commands, and the signed envelope in which they enter the log.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{
    AssetId, AuditorId, BatchId, DecodeError, Digest, IssuerId, MemberId, NetworkId, Parameters,
    Principal, PublicKey, ReplicaId, ReplicaInfo, SecretKey, Signature, TradeGroup, TradeNumber,
    decode, decode_next, encode, encode_into,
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
    /// Any principal but a replica: replaces the key that signs this command.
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
    /// unless every replica has reported that it supports `version`.
    ActivateRules { version: u32, first_batch: BatchId },
    /// Replica: reports the newest rules that it implements.
    ReportRules { version: u32 },
    /// Member: records whether its node answers funding calls, so that a rebuilt node knows. It
    /// changes nothing in the ledger.
    ReportFundingEnabled { is_enabled: bool },
    /// Member, from rules 2: makes its unused sequences below this command's invalid, so that no
    /// command of a failed process can apply later.
    Fence,
    /// Operator, from rules 2: revokes an auditor's key, whichever it is by now.
    RevokeAuditor { auditor: AuditorId },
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
    /// A [`Command`], optionally followed by a [`RequestKey`]. The ledger ignores that key; it is
    /// signed so that a member node recovers it from its stream.
    pub payload: Bytes,
    pub signature: Signature,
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
        let mut remainder = &self.payload[..];
        let command = decode_next(&mut remainder)?;
        Ok((command, (!remainder.is_empty()).then(|| decode(remainder)).transpose()?))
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
