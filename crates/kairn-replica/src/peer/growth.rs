//! Stops the first replica of a network that has grown, if it runs on an image from before that.
//!
//! Such an image has an old network file too, so the replica refuses its peers and would serve alone.
//! The peers therefore send it what it can verify: its own signature of the batch that added a signer.
//! That covers a peer that has no [`super::growth_attestation`] yet.

use std::{sync::Arc, time::Duration};

use kairn_protocol::{BatchId, Certificate, ReplicaId, encode};
use tokio::time::{sleep, timeout};

use super::proto::Encoded;
use crate::{ReplicaError, node::Node, service::find_report};

pub(super) const REPORT_INTERVAL: Duration = Duration::from_millis(250);
pub(super) const REPORT_TIMEOUT: Duration = Duration::from_secs(3);
/// How long a starting replica that is the only voter waits for such a certificate before it leads.
pub(crate) const SOLE_VOTER_DELAY: Duration = Duration::from_secs(1);

/// Returns whether `first` answers polls, and has other voters.
pub(super) fn has_grown(node: &Node, first: ReplicaId) -> bool {
    node.peers
        .list_health()
        .iter()
        .any(|it| it.status.replica == first && it.status.voters != [first])
}

/// Sends the certificate to `first`, the only replica of the genesis, while that does not answer polls,
/// or answers as the only voter. A signer can still be a learner, so a second voter must be committed.
pub(crate) async fn report_growth(node: Arc<Node>, first: ReplicaId) -> Result<(), ReplicaError> {
    let mut certificate = None;
    loop {
        sleep(REPORT_INTERVAL).await;
        if has_grown(&node, first) || first == node.id || node.peers.get_voters().len() < 2 {
            continue;
        }
        let Ok(mut client) = node.peers.get_client(first, false) else { continue };
        if certificate.is_none() {
            certificate = node.run_blocking(find_growth_certificate).await;
        }
        match &certificate {
            Some(certificate) => {
                let request = Encoded { postcard: encode(certificate).into() };
                let _ = timeout(REPORT_TIMEOUT, client.report_growth(request)).await;
            }
            None => sleep(REPORT_TIMEOUT).await,
        }
    }
}

/// Returns the first certificate with more than one next signer. The ledger never returns to one.
fn find_growth_certificate(node: &Node) -> Option<Certificate> {
    let (mut batch_ids, mut first_found) = (1..node.history.get_sealed_batch().0 + 1, None);
    while !batch_ids.is_empty() {
        let batch_id = batch_ids.start.midpoint(batch_ids.end);
        let certificate = find_report(node, BatchId(batch_id)).ok()??.certificate;
        if certificate.result.next_signers.len() > 1 {
            (batch_ids.end, first_found) = (batch_id, Some(certificate));
        } else {
            batch_ids.start = batch_id + 1;
        }
    }
    first_found
}

/// Takes a certificate from any caller. One that a restore has abandoned has an earlier epoch.
pub(super) fn handle_growth_report(
    node: &Node,
    Certificate { result, attestations }: &Certificate,
) {
    let own_attestation = attestations.iter().find(|attestation| attestation.replica == node.id);
    if let Some(signer) = result.next_signers.iter().find(|signer| signer.id != node.id)
        && node.consensus.is_sole_voter()
        && result.network_id == node.network_id
        && result.context.unwrap_or_default().epoch >= node.consensus.get_vote_epoch()
        && own_attestation
            .is_some_and(|it| node.key.public_key().verify(&result.compute_digest(), &it.signature))
    {
        node.consensus.record_added_signer(signer.id);
    }
}
