//! The first replica's signed attestation that it is no longer the only voter; see [`super::growth`].
//!
//! Unlike a certificate, it exists during a pause, and a peer has it before it has replayed its log.

use std::sync::Arc;

use kairn_protocol::{Digest, HistoryEpochId, ReplicaId, Signature, decode, encode};
use kairn_storage::{Format, read_value, write_value};
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};

use super::{
    growth::{REPORT_INTERVAL, REPORT_TIMEOUT, has_grown},
    proto::Encoded,
};
use crate::{ReplicaError, node::Node};

const FILE_NAME: &str = "growth";
const FORMAT: Format = Format { magic: *b"KAIRNGRW", version: 1 };

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct GrowthAttestation {
    epoch: HistoryEpochId,
    other_voter: ReplicaId,
    signature: Signature,
}

fn compute_digest(node: &Node, epoch: HistoryEpochId, other_voter: ReplicaId) -> Digest {
    Digest::hash_value("kairn growth statement", &(node.network_id, epoch, other_voter))
}

/// Stores the attestation of `first` for each history epoch, and returns it to `first` while that does
/// not answer polls, or answers as the only voter.
pub(crate) async fn exchange_growth_attestations(
    node: Arc<Node>,
    first: ReplicaId,
) -> Result<(), ReplicaError> {
    let path = node.config.data_directory.join(FILE_NAME);
    let read_path = path.clone();
    // A damaged file is replaced.
    let read_file =
        move |node: &Node| read_value(&node.environment, &read_path, FORMAT).ok().flatten();
    let mut stored: Option<GrowthAttestation> = node.run_blocking(read_file).await;
    loop {
        sleep(REPORT_INTERVAL).await;
        let is_current =
            stored.as_ref().is_some_and(|it| it.epoch >= node.consensus.get_vote_epoch());
        if first == node.id || is_current && has_grown(&node, first) {
            continue;
        }
        let Ok(mut client) = node.peers.get_client(first, false) else { continue };
        let call = client.report_growth_statement(Encoded { postcard: encode(&stored).into() });
        let Ok(Ok(response)) = timeout(REPORT_TIMEOUT, call).await else { continue };
        let Ok(Some(attestation)) =
            decode::<Option<GrowthAttestation>>(&response.get_ref().postcard)
        else {
            continue;
        };
        if stored.as_ref().is_none_or(|it| it.epoch < attestation.epoch) {
            let (path, value) = (path.clone(), attestation.clone());
            let write_file =
                move |node: &Node| write_value(&node.environment, &path, FORMAT, &value);
            // After an error, such as a full disk, the next round tries again.
            stored = node.run_blocking(write_file).await.map(|()| attestation).ok().or(stored);
        }
    }
}

/// Takes a attestation from any caller. One that a restore has abandoned has an earlier epoch.
pub(super) fn handle_growth_attestation(node: &Node, attestation: &GrowthAttestation) {
    let GrowthAttestation { epoch, other_voter, signature } = attestation;
    if node.consensus.is_sole_voter()
        && *epoch >= node.consensus.get_vote_epoch()
        && node.key.public_key().verify(&compute_digest(node, *epoch, *other_voter), signature)
    {
        node.consensus.record_added_signer(*other_voter);
    }
}

/// Returns `None` unless this replica serves, and has applied a membership with another voter.
pub(super) fn sign_growth_attestation(node: &Node) -> Option<GrowthAttestation> {
    let epoch = node.progress.admission.borrow().history_epoch;
    let other_voter = node.peers.get_voters().into_iter().find(|voter| *voter != node.id)?;
    let is_serving = *node.health.is_serving.borrow();
    is_serving.then(|| {
        let signature = node.key.sign(&compute_digest(node, epoch, other_voter));
        GrowthAttestation { epoch, other_voter, signature }
    })
}
