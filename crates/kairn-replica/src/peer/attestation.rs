//! This replica's signatures of what it computed, and the gathering of a majority's.

use std::time::Duration;

use futures::{StreamExt, stream};
use kairn_coordinator::attestation::{AttestationTally, Verdict};
use kairn_protocol::{Attestation, Digest, ReplicaId, ReplicaKey};

use super::{PeerRequest, attestation_store::Subject};
use crate::{ReplicaError, node::Node};

const RETRY_INTERVAL: Duration = Duration::from_millis(100);

/// Asks `signers` until a majority has signed one digest, and fails unless it is `own_digest`.
pub(crate) async fn gather_attestations(
    node: &Node,
    subject: Subject,
    own_digest: Digest,
    signers: Vec<ReplicaKey>,
) -> Result<Vec<Attestation>, ReplicaError> {
    let mut answers = stream::select_all(signers.iter().map(|signer| {
        let replica = signer.id;
        // A signer that disagreed is asked again, because it may be rebuilt.
        let delays =
            stream::iter(std::iter::once(Duration::ZERO).chain(std::iter::repeat(RETRY_INTERVAL)));
        delays.filter_map(move |delay| request_attestation(node, replica, subject, delay)).boxed()
    }));
    let mut tally = AttestationTally::new(own_digest, signers);
    loop {
        let (digest, attestation) =
            answers.next().await.expect("a network has a signer, and its stream is endless");
        match tally.add_attestation(digest, attestation) {
            Verdict::Pending => {}
            Verdict::Certified(attestations) => return Ok(attestations),
            Verdict::Outvoted(digest) => {
                return Err(ReplicaError::Diverged(format!(
                    "for {subject:?} a majority computed {digest}, not {own_digest}"
                )));
            }
        }
    }
}

async fn request_attestation(
    node: &Node,
    replica: ReplicaId,
    subject: Subject,
    delay: Duration,
) -> Option<(Digest, Attestation)> {
    if !delay.is_zero() {
        tokio::time::sleep(delay).await;
    }
    let (digest, signature) = if replica == node.id {
        node.attestations.wait_for(subject).await
    } else {
        node.peers.call(replica, &PeerRequest::Attest(subject)).await.ok()?
    };
    Some((digest, Attestation { replica, signature }))
}
