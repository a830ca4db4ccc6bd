//! Counting replicas' signatures of a batch result or of a snapshot.

use std::collections::BTreeMap;

use kairn_protocol::{Attestation, Digest, ReplicaId, ReplicaKey};

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Verdict {
    /// No digest has a majority yet.
    Pending,
    /// A majority signed the digest that this replica computed. They are in order of replica.
    Certified(Vec<Attestation>),
    /// A majority signed this other digest, so this replica's state is wrong.
    Outvoted(Digest),
}

/// The attestations that one replica has gathered for one subject.
#[derive(Clone, Debug)]
pub struct AttestationTally {
    own_digest: Digest,
    signers: Vec<ReplicaKey>,
    received: BTreeMap<ReplicaId, (Digest, Attestation)>,
}

impl AttestationTally {
    pub fn new(own_digest: Digest, signers: Vec<ReplicaKey>) -> Self {
        Self { own_digest, signers, received: BTreeMap::new() }
    }

    /// Counts `attestation` if it is a signer's valid signature of `digest`. It replaces that
    /// signer's earlier one, because a rebuilt replica may have corrected its result.
    pub fn add_attestation(&mut self, digest: Digest, attestation: Attestation) -> Verdict {
        let signer = self.signers.iter().find(|signer| signer.id == attestation.replica);
        if !signer.is_some_and(|signer| signer.key.verify(&digest, &attestation.signature)) {
            return Verdict::Pending;
        }
        self.received.insert(attestation.replica, (digest, attestation));
        let matching = self.received.values().filter(|(other, _)| *other == digest);
        let attestations: Vec<_> = matching.map(|(_, attestation)| *attestation).collect();
        if attestations.len() <= self.signers.len() / 2 {
            Verdict::Pending
        } else if digest == self.own_digest {
            Verdict::Certified(attestations)
        } else {
            Verdict::Outvoted(digest)
        }
    }
}

#[cfg(test)]
mod tests {
    use kairn_protocol::{SecretKey, is_attested_by_majority};

    use super::*;

    const CORRECT: Digest = Digest([1; 32]);
    const WRONG: Digest = Digest([2; 32]);

    fn list_signers() -> Vec<ReplicaKey> {
        (1..=5)
            .map(|id| ReplicaKey {
                id: ReplicaId(id.into()),
                key: SecretKey::from_seed([id; 32]).public_key(),
            })
            .collect()
    }

    fn attest(replica: u8, key_seed: u8, digest: Digest) -> Attestation {
        Attestation {
            replica: ReplicaId(replica.into()),
            signature: SecretKey::from_seed([key_seed; 32]).sign(&digest),
        }
    }

    #[test]
    fn counts_each_signer_once_and_ignores_forgeries_and_other_digests() {
        let mut tally = AttestationTally::new(CORRECT, list_signers());
        for (replica, key_seed, digest) in [
            (3, 3, CORRECT),
            (3, 3, CORRECT),
            (1, 1, CORRECT),
            (2, 1, CORRECT),
            (6, 6, CORRECT),
            (4, 4, WRONG),
        ] {
            assert_eq!(
                tally.add_attestation(digest, attest(replica, key_seed, digest)),
                Verdict::Pending
            );
        }
        let Verdict::Certified(attestations) =
            tally.add_attestation(CORRECT, attest(5, 5, CORRECT))
        else {
            panic!("three of five signers must certify");
        };
        assert!(is_attested_by_majority(&CORRECT, &attestations, &list_signers()));
    }

    #[test]
    fn replica_with_a_wrong_result_is_outvoted() {
        let mut tally = AttestationTally::new(WRONG, list_signers());
        let verdicts = [2, 3, 4]
            .map(|replica| tally.add_attestation(CORRECT, attest(replica, replica, CORRECT)));
        assert_eq!(verdicts, [Verdict::Pending, Verdict::Pending, Verdict::Outvoted(CORRECT)]);
    }
}
