//! The result of a batch, and the majority certificate that makes it final.

use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

use crate::{
    AgreementBacklog, BatchId, BusinessDay, Capability, Digest, Genesis, HistoryEpochId, NetworkId,
    PublicKey, ReplicaId, Rules, Signature, TradeDate, codec::read_field,
};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ReplicaKey {
    pub id: ReplicaId,
    pub key: PublicKey,
}

/// What each replica computes at `CloseFunding`, and signs.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct BatchResult {
    pub network_id: NetworkId,
    pub batch_id: BatchId,
    /// The digest of the previous batch's result, or [`Digest::ZERO`] for batch 1.
    pub previous_digest: Digest,
    pub rules_version: u32,
    /// The batch's scheduled close, as a Unix time.
    pub close_time_ms: u64,
    /// See [`compute_positions_digest`].
    pub positions_digest: Digest,
    /// The Merkle root of the statements of all members admitted before `Freeze`, by member id.
    pub statements_root: Digest,
    /// See [`compute_backlog_digest`]. From rules 6, it is a salted digest of the close's decision, which
    /// determines the next backlog.
    pub backlog_digest: Digest,
    /// The replicas that sign the next batch, in ascending order of id.
    pub next_signers: Vec<ReplicaKey>,
    /// Present exactly from rules 4. The encoding of an earlier result ends before this field.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub context: Option<BatchContext>,
    /// Present if the network had a calendar at `Freeze`. Before rules 6, the encoding ends before this field.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub business_day: Option<BusinessDay>,
}

/// The history epoch and the directory at a batch's `CloseFunding`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct BatchContext {
    pub epoch: HistoryEpochId,
    pub member_count: u32,
    pub instrument_count: u32,
    /// See [`compute_directory_digest`].
    pub directory_digest: Digest,
}

/// Hashes the names of the first `member_count` members and `instrument_count` instruments of a
/// [`BatchContext`], in order of id. Names never change, so any later directory starts with them.
pub fn compute_directory_digest<'a>(
    currency: &str,
    bics: impl IntoIterator<Item = &'a str>,
    isins: impl IntoIterator<Item = &'a str>,
) -> Digest {
    Digest::hash_value("kairn directory", &(currency, Vec::from_iter(bics), Vec::from_iter(isins)))
}

impl Serialize for BatchResult {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        #[derive(Serialize)]
        struct WithoutDay<'a>(#[serde(with = "BatchResult")] &'a BatchResult, Option<BusinessDay>);

        let has_field =
            !serializer.is_human_readable() && self.rules().has(Capability::BusinessDay);
        if has_field && self.business_day.is_none() {
            WithoutDay(self, None).serialize(serializer)
        } else {
            Self::serialize(self, serializer)
        }
    }
}

impl<'de> Deserialize<'de> for BatchResult {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        if deserializer.is_human_readable() {
            Self::deserialize(deserializer)
        } else {
            deserializer.deserialize_tuple(RESULT_FIELD_COUNT, BinaryResultVisitor)
        }
    }
}

const RESULT_FIELD_COUNT: usize = 11;

/// Reads the optional fields only if `rules_version` has them.
struct BinaryResultVisitor;

impl<'de> de::Visitor<'de> for BinaryResultVisitor {
    type Value = BatchResult;

    fn expecting(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        formatter.write_str("a batch result")
    }

    fn visit_seq<A: de::SeqAccess<'de>>(self, mut fields: A) -> Result<BatchResult, A::Error> {
        let mut result = BatchResult {
            network_id: read_field(&mut fields)?,
            batch_id: read_field(&mut fields)?,
            previous_digest: read_field(&mut fields)?,
            rules_version: read_field(&mut fields)?,
            close_time_ms: read_field(&mut fields)?,
            positions_digest: read_field(&mut fields)?,
            statements_root: read_field(&mut fields)?,
            backlog_digest: read_field(&mut fields)?,
            next_signers: read_field(&mut fields)?,
            context: None,
            business_day: None,
        };
        if result.rules().has(Capability::CertifiedContext) {
            result.context = read_field(&mut fields)?;
        }
        if result.rules().has(Capability::BusinessDay) {
            result.business_day = read_field(&mut fields)?;
        }
        Ok(result)
    }
}

impl BatchResult {
    pub fn rules(&self) -> Rules {
        Rules::new(self.rules_version)
    }

    /// Returns the date of the daily statement that includes the batch. Without a calendar, that is the
    /// UTC date of its close.
    pub fn get_business_date(&self) -> TradeDate {
        self.business_day.map_or(TradeDate::from_time_ms(self.close_time_ms), |day| day.date)
    }

    /// Returns the settlement digest, which replicas sign.
    pub fn compute_digest(&self) -> Digest {
        Digest::hash_value("kairn batch result", self)
    }
}

/// Hashes the [`crate::Statement::salt`] of each member admitted before `Freeze`, in order of member
/// id. Every member sees a certificate's digests, and without this salt could confirm a guess of
/// the other members' positions or backlog.
pub fn compute_batch_salt(statement_salts: impl IntoIterator<Item = Digest>) -> Digest {
    Digest::hash_value("kairn batch salt", &Vec::from_iter(statement_salts))
}

/// Hashes the call digests of all members admitted before `Freeze`, in order of member id.
pub fn compute_positions_digest(batch_salt: Digest, call_digests: &[Digest]) -> Digest {
    Digest::hash_value("kairn positions", &(batch_salt, call_digests))
}

pub fn compute_backlog_digest(batch_salt: Digest, backlog: &[AgreementBacklog]) -> Digest {
    Digest::hash_value("kairn backlog", &(batch_salt, backlog))
}

/// One replica's signature of a digest that it computed itself.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Attestation {
    pub replica: ReplicaId,
    pub signature: Signature,
}

/// Returns whether `attestations`, in ascending order of replica, are valid signatures of `digest`
/// by a majority of `signers`.
pub fn is_attested_by_majority(
    digest: &Digest,
    attestations: &[Attestation],
    signers: &[ReplicaKey],
) -> bool {
    attestations.len() > signers.len() / 2
        && attestations.is_sorted_by(|left, right| left.replica < right.replica)
        && attestations.iter().all(|attestation| {
            let signer = signers.iter().find(|signer| signer.id == attestation.replica);
            signer.is_some_and(|signer| signer.key.verify(digest, &attestation.signature))
        })
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Certificate {
    pub result: BatchResult,
    pub attestations: Vec<Attestation>,
}

/// The end of a verified chain of certificates: all that is needed to verify the next one.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CertificateChain {
    pub network_id: NetworkId,
    /// The last certified batch, or 0.
    pub batch_id: BatchId,
    pub digest: Digest,
    /// The replicas that sign the next batch.
    pub signers: Vec<ReplicaKey>,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum CertificateError {
    #[error("the certificate is for network {0}")]
    WrongNetwork(NetworkId),
    #[error("the certificate is for batch {actual}, expected batch {expected}")]
    WrongBatch { expected: BatchId, actual: BatchId },
    #[error("the certificate of batch {0} does not follow the previous certificate")]
    WrongPreviousDigest(BatchId),
    #[error("the certificate of batch {0} lacks valid signatures from a majority of replicas")]
    NoMajority(BatchId),
}

impl CertificateChain {
    pub fn new(genesis: &Genesis) -> Self {
        Self {
            network_id: genesis.compute_network_id(),
            batch_id: BatchId(0),
            digest: Digest::ZERO,
            signers: genesis.replicas.clone(),
        }
    }

    /// Verifies `certificate` as the next of this chain, and returns the extended chain.
    pub fn verify_next(&self, certificate: &Certificate) -> Result<Self, CertificateError> {
        let result = &certificate.result;
        let digest = result.compute_digest();
        if result.network_id != self.network_id {
            Err(CertificateError::WrongNetwork(result.network_id))
        } else if result.batch_id != self.batch_id.next() {
            Err(CertificateError::WrongBatch {
                expected: self.batch_id.next(),
                actual: result.batch_id,
            })
        } else if result.previous_digest != self.digest {
            Err(CertificateError::WrongPreviousDigest(result.batch_id))
        } else if !is_attested_by_majority(&digest, &certificate.attestations, &self.signers) {
            Err(CertificateError::NoMajority(result.batch_id))
        } else {
            let signers = result.next_signers.clone();
            Ok(Self { network_id: self.network_id, batch_id: result.batch_id, digest, signers })
        }
    }
}
