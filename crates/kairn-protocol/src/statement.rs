//! What one member is told about one batch: its certified statement.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{
    AssetAmount, AssetId, BatchId, Certificate, DecodeError, Digest, MemberId, MerkleProof,
    TradeNumber, TradeNumberSet, decode, encode_into,
    varint_rows::{convert_to_zigzag, encode_rows},
};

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
    /// From rules 6: the trade's settlement date has not opened.
    NotDue,
    /// From rules 6: the network is closed.
    NetworkClosed,
    /// From rules 6: the trade that `after` names has not settled.
    AwaitsPredecessor,
    /// From rules 6: two children have replaced the trade. A later statement lists it in `cancelled`.
    Split,
    /// From rules 6: the issuer has blocked or retired the instrument.
    InstrumentBlocked,
}

impl RollReason {
    /// Every reason, in ascending order, which is the order of the discriminants.
    pub const ALL: [Self; 17] = [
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
        Self::NotDue,
        Self::NetworkClosed,
        Self::AwaitsPredecessor,
        Self::Split,
        Self::InstrumentBlocked,
    ];

    /// Returns whether the trade rolled because the party that is given this reason lacked cover.
    pub fn is_own_shortage(self) -> bool {
        matches!(
            self,
            Self::OwnCash | Self::OwnSecurities | Self::OwnNotAuthorised | Self::OwnNoAnswer
        )
    }

    pub fn is_counterparty_shortage(self) -> bool {
        matches!(self, Self::CounterpartyCash | Self::CounterpartySecurities)
    }
}

/// A member's outcome of one batch, computed at `CloseFunding`. It is one leaf of the Merkle tree.
///
/// Each of the member's trades that the batch acknowledged, or that is in `retried`, settled unless
/// `rolled` lists it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Statement {
    pub batch_id: BatchId,
    pub member: MemberId,
    /// See [`crate::FundingCall::compute_digest`].
    pub call_digest: Digest,
    /// The carried trades that the batch tried, or withheld. The others roll again, for the same
    /// reasons as before. Before rules 4, it equals the funding call's `retried`.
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
    /// not in the batch's positions. From rules 6, it also has the trades that were split.
    pub cancelled: TradeNumberSet,
    /// The further cover per asset, in ascending order, with which none of the trades of `rolled`
    /// would have rolled for its own cash or securities. From rules 6 it is empty, and the member computes it.
    pub shortfalls: Vec<(AssetId, u128)>,
    /// The member's deposits and withdrawals up to `CloseFunding`; see [`extend_movements_digest`].
    pub movements_digest: Digest,
    /// A constant that no other member knows. Another member's proof holds this statement's digest,
    /// and without the salt that member could confirm a guess of its contents.
    pub salt: Digest,
    #[serde(
        default,
        skip_serializing_if = "StatementExtension::is_empty",
        deserialize_with = "read_optional_end"
    )]
    pub extension: StatementExtension,
}

impl Statement {
    /// Returns the bytes of [`crate::encode`], in about a third of its time.
    pub fn encode_bytes(&self) -> Vec<u8> {
        let Self {
            batch_id,
            member,
            call_digest,
            retried,
            transfers,
            balances,
            standing_draws,
            rolled,
            cancelled,
            shortfalls,
            movements_digest,
            salt,
            extension,
        } = self;
        let sets = rolled.iter().map(|(_, numbers)| numbers).chain([retried]);
        let set_bytes: usize = sets.map(TradeNumberSet::count_bytes).sum();
        let mut bytes =
            Vec::with_capacity(8 * (transfers.len() + balances.len()) + set_bytes + 512);
        encode_into(&(batch_id, member, call_digest), &mut bytes);
        retried.append_encoding(&mut bytes);
        let get_fields = |it: &StatementTransfer| {
            [it.asset.0.into(), it.counterparty.0.into(), convert_to_zigzag(it.amount)]
        };
        encode_rows(transfers, get_fields, &mut bytes);
        encode_rows(balances, |it| [it.asset.0.into(), it.amount], &mut bytes);
        encode_into(&(standing_draws, rolled.len()), &mut bytes);
        for (reason, numbers) in rolled {
            encode_into(reason, &mut bytes);
            numbers.append_encoding(&mut bytes);
        }
        encode_into(&(cancelled, shortfalls, movements_digest, salt), &mut bytes);
        if !extension.is_empty() {
            encode_into(extension, &mut bytes);
        }
        bytes
    }
}

/// The fields that rules 4 added. The encoding omits them if all are empty.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StatementExtension {
    /// All the member's trades of this and earlier batches that are unsettled after it.
    pub backlog: BacklogSummary,
    /// The [`crate::BlockHasher`] digest of the member's trades that the batch acknowledged, in order of
    /// number. It is present if the batch collected them under rules 4 or later.
    pub trades_digest: Option<Digest>,
}

impl StatementExtension {
    pub fn is_empty(&self) -> bool {
        *self == Self::default()
    }
}

/// Reads the last field of a value that fills its bytes exactly, and may end before that field.
pub fn read_optional_end<'de, D: serde::Deserializer<'de>, T: Default + Deserialize<'de>>(
    deserializer: D,
) -> Result<T, D::Error> {
    Ok(T::deserialize(deserializer).unwrap_or_default())
}

/// The size of a set of trades, and a checksum of their numbers that does not depend on their order.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct BacklogSummary {
    pub trade_count: u64,
    pub checksum: [u8; 8],
}

impl BacklogSummary {
    pub fn is_empty(&self) -> bool {
        *self == Self::default()
    }

    /// Adds the trade if `sign` is 1, or removes it if `sign` is -1.
    #[inline]
    pub fn add_trade(&mut self, number: TradeNumber, sign: i64) {
        let hash = xxhash_rust::xxh3::xxh3_64(&number.0.to_le_bytes()).wrapping_mul(sign as u64);
        self.trade_count = self.trade_count.wrapping_add_signed(sign);
        self.checksum = u64::from_le_bytes(self.checksum).wrapping_add(hash).to_le_bytes();
    }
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

#[cfg(test)]
mod tests {
    use super::*;
    use crate::encode;

    #[test]
    fn statement_has_the_bytes_of_postcard() {
        let numbers = TradeNumberSet::from_iter((0..64).map(|shift| TradeNumber(1 << shift)));
        let amounts = (0..63)
            .map(|shift| AssetAmount { asset: AssetId(1 << (shift / 2)), amount: 1 << shift });
        let transfers = amounts.clone().zip(0..).map(|(it, index)| StatementTransfer {
            asset: it.asset,
            counterparty: MemberId(30 * index),
            amount: it.amount as i64 * if index % 2 == 0 { 1 } else { -1 },
        });
        let mut statement = Statement {
            batch_id: BatchId(300),
            member: MemberId(200),
            call_digest: Digest([1; 32]),
            retried: numbers.clone(),
            transfers: transfers.collect(),
            balances: amounts.clone().collect(),
            standing_draws: amounts.take(3).collect(),
            rolled: RollReason::ALL.map(|reason| (reason, numbers.clone())).into(),
            cancelled: numbers,
            shortfalls: vec![(AssetId(5), u128::MAX)],
            movements_digest: Digest([2; 32]),
            salt: Digest([3; 32]),
            extension: StatementExtension::default(),
        };
        assert_eq!(statement.encode_bytes(), encode(&statement));
        statement.extension.trades_digest = Some(Digest([4; 32]));
        assert_eq!(statement.encode_bytes(), encode(&statement));
    }
}
