//! What one member is told about one batch: its funding call and its certified statement.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{
    AssetAmount, AssetId, BatchId, Certificate, DecodeError, Digest, EncodedPositions, MemberId,
    MerkleProof, TradeNumberSet, decode, encode,
};

/// A member's net in one asset. A negative `net` is a debit.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Position {
    pub asset: AssetId,
    pub net: i128,
}

/// Hashes a member's frozen non-zero `positions`, which are in ascending order of asset.
pub fn compute_call_digest(batch_id: BatchId, member: MemberId, positions: &[Position]) -> Digest {
    EncodedPositions::new(positions).compute_call_digest(batch_id, member)
}

impl EncodedPositions {
    /// See [`compute_call_digest`].
    pub fn compute_call_digest(&self, batch_id: BatchId, member: MemberId) -> Digest {
        Digest::hash_parts("kairn funding call", &[&encode(&(batch_id, member)), &self.0])
    }
}

/// Sent at `Freeze` to every member, whether or not it has trades in the batch.
///
/// The member's trades in the batch are those that the batch acknowledged, and `retried`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FundingCall<P = Vec<Position>> {
    pub batch_id: BatchId,
    /// The batch's scheduled close, as a Unix time.
    pub close_time_ms: u64,
    /// The member's rolled trades that rejoined this batch.
    pub retried: TradeNumberSet,
    /// The frozen non-zero positions, in ascending order of asset.
    pub positions: P,
    /// The sum of the member's debit cash edges: the most that member exclusion can leave it owing.
    pub worst_case_cash: u128,
    /// The member's cash balance, less the most that earlier batches can still draw.
    pub cash_headroom: u64,
    /// The member's standing cash cap, less the most that earlier batches can still draw.
    pub standing_cash_headroom: u64,
}

/// One bilateral transfer, as one of its two members sees it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StatementTransfer {
    pub asset: AssetId,
    pub counterparty: MemberId,
    /// Negative when the member sends.
    pub amount: i64,
}

/// Why a trade did not settle in a batch, as one of its parties sees it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum RollReason {
    OwnCash,
    OwnSecurities,
    CounterpartyCash,
    CounterpartySecurities,
    OwnHold,
    CounterpartyHold,
    /// One of the parties is suspended.
    Suspended,
    /// Both parties cancelled the trade after it froze. A later statement lists it in `cancelled`.
    Cancelling,
    /// From rules 4: the member has not submitted the trade, and its agreement requires that.
    OwnUnmatched,
    /// From rules 4: the counterparty has not submitted the trade, and its agreement requires that.
    CounterpartyUnmatched,
    /// From rules 4: the member's balances sufficed, but its caps did not, or it stopped funding.
    OwnNotAuthorised,
    /// From rules 4: the member's balances sufficed, but it did not answer the funding call.
    OwnNoAnswer,
}

impl RollReason {
    /// Every reason, in ascending order, which is the order of the discriminants.
    pub const ALL: [Self; 12] = [
        Self::OwnCash,
        Self::OwnSecurities,
        Self::CounterpartyCash,
        Self::CounterpartySecurities,
        Self::OwnHold,
        Self::CounterpartyHold,
        Self::Suspended,
        Self::Cancelling,
        Self::OwnUnmatched,
        Self::CounterpartyUnmatched,
        Self::OwnNotAuthorised,
        Self::OwnNoAnswer,
    ];
}

/// A member's outcome of one batch, computed at `CloseFunding`. It is one leaf of the Merkle tree.
///
/// Each of the member's trades in the batch settled, unless `rolled` lists it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Statement {
    pub batch_id: BatchId,
    pub member: MemberId,
    /// See [`compute_call_digest`].
    pub call_digest: Digest,
    /// Equal to the funding call's `retried`.
    pub retried: TradeNumberSet,
    /// In ascending order of asset.
    pub transfers: Vec<StatementTransfer>,
    /// For each asset of `transfers`, in ascending order: the balance at `CloseFunding` plus the
    /// transfers. Later deposits and withdrawals are not included.
    pub balances: Vec<AssetAmount>,
    /// What the debits drew from standing caps, in ascending order of asset.
    pub standing_draws: Vec<AssetAmount>,
    /// Non-empty sets, in ascending order of reason.
    pub rolled: Vec<(RollReason, TradeNumberSet)>,
    /// Trades that settled together with their linked opposite trades, with no movement. They are
    /// not in the batch's positions.
    pub cancelled: TradeNumberSet,
    /// The further cover per asset, in ascending order, with which none of the member's trades
    /// would have rolled for its own cash or securities.
    pub shortfalls: Vec<(AssetId, u128)>,
    /// The member's deposits and withdrawals up to `CloseFunding`; see [`extend_movements_digest`].
    pub movements_digest: Digest,
    /// A constant that no other member knows. Another member's proof holds this statement's digest,
    /// and without the salt that member could confirm a guess of its contents.
    pub salt: Digest,
}

/// Chains the deposits of one command to a member, or one withdrawal, onto `previous`, which
/// starts as [`Digest::ZERO`].
pub fn extend_movements_digest(
    previous: Digest,
    is_deposit: bool,
    movements: &[AssetAmount],
) -> Digest {
    Digest::hash_value("kairn movements", &(previous, is_deposit, movements))
}

/// Returns the Merkle leaf of an encoded [`Statement`].
pub fn compute_statement_digest(encoded_statement: &[u8]) -> Digest {
    Digest::hash_parts("kairn statement", &[encoded_statement])
}

/// A statement with the proof that a majority of replicas computed it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CertifiedStatement {
    pub certificate: Certificate,
    pub proof: MerkleProof,
    /// An encoded [`Statement`].
    pub statement: Bytes,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum StatementError {
    #[error(transparent)]
    Decode(#[from] DecodeError),
    #[error(
        "the statement is not the one that the certificate of batch {0} covers for this member"
    )]
    NotCertified(BatchId),
}

impl CertifiedStatement {
    /// Returns `member`'s statement if the certificate's result covers it. The caller verifies the
    /// certificate itself, with a [`crate::CertificateChain`].
    pub fn open_statement(&self, member: MemberId) -> Result<Statement, StatementError> {
        let result = &self.certificate.result;
        let root =
            self.proof.compute_root(compute_statement_digest(&self.statement), member.to_index());
        if root == result.statements_root {
            let statement: Statement = decode(&self.statement)?;
            if statement.member == member && statement.batch_id == result.batch_id {
                return Ok(statement);
            }
        }
        Err(StatementError::NotCertified(result.batch_id))
    }
}
