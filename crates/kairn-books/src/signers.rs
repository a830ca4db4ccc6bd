//! The replicas that sign certificates, derived from the genesis alone.

use kairn_protocol::{
    BatchId, Certificate, CertificateChain, CertificateError, Digest, Genesis, NetworkId,
    ReplicaKey,
};
use serde::{Deserialize, Serialize};

use crate::BooksError;

/// The current signers, with the certificates in which each set named its successor. The proof of
/// a signer set therefore grows with the number of replica changes, not of batches.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SignerHistory {
    pub network_id: NetworkId,
    pub signers: Vec<ReplicaKey>,
    pub changes: Vec<Certificate>,
}

impl SignerHistory {
    pub fn new(genesis: &Genesis) -> Self {
        let CertificateChain { network_id, signers, .. } = CertificateChain::new(genesis);
        Self { network_id, signers, changes: Vec::new() }
    }

    /// Returns the last batch that changed the signers, or 0.
    pub fn last_change(&self) -> BatchId {
        self.changes.last().map_or(BatchId(0), |certificate| certificate.result.batch_id)
    }

    /// Verifies that a majority of the current signers signed `certificate` after the last change,
    /// and returns its digest. The link to the previous certificate is the caller's to check.
    pub fn verify(&self, certificate: &Certificate) -> Result<Digest, CertificateError> {
        let result = &certificate.result;
        let chain = CertificateChain {
            network_id: self.network_id,
            batch_id: BatchId(result.batch_id.0.saturating_sub(1)).max(self.last_change()),
            digest: result.previous_digest,
            signers: self.signers.clone(),
        };
        Ok(chain.verify_next(certificate)?.digest)
    }

    /// Like [`Self::verify`], and checks that `certificate` follows `previous`, a batch with its
    /// digest.
    pub fn verify_link(
        &self,
        certificate: &Certificate,
        previous: Option<(BatchId, Digest)>,
    ) -> Result<Digest, BooksError> {
        let (result, digest) = (&certificate.result, self.verify(certificate)?);
        match previous {
            Some((batch_id, _)) if result.batch_id != batch_id.next() => {
                Err(BooksError::UnexpectedBatch(result.batch_id))
            }
            Some((_, previous_digest)) if result.previous_digest != previous_digest => {
                Err(BooksError::Forked(result.batch_id))
            }
            _ => Ok(digest),
        }
    }

    /// Returns the history whose current signers are those of `batch_id`.
    pub fn truncate(&self, genesis: &Genesis, batch_id: BatchId) -> Self {
        let mut history = Self::new(genesis);
        let earlier = self.changes.iter().filter(|change| change.result.batch_id < batch_id);
        earlier.for_each(|change| history.advance(change));
        history
    }

    /// Adopts the next signers of `certificate`, which [`Self::verify`] has accepted.
    pub fn advance(&mut self, certificate: &Certificate) {
        if certificate.result.next_signers != self.signers {
            self.signers = certificate.result.next_signers.clone();
            self.changes.push(certificate.clone());
        }
    }
}
