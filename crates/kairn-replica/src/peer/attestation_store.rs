//! This replica's signatures of what it computed.

use std::collections::VecDeque;

use kairn_protocol::{BatchId, Digest, LogIndex, SecretKey, Signature};
use serde::{Deserialize, Serialize};
use tokio::sync::watch;

const RETAINED_COUNT: usize = 256;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Subject {
    Batch(BatchId),
    Snapshot(LogIndex),
}

/// The most recent attestations, newest first.
#[derive(Default)]
pub(crate) struct Attestations(watch::Sender<VecDeque<(Subject, Digest, Signature)>>);

impl Attestations {
    pub fn sign(&self, key: &SecretKey, subject: Subject, digest: Digest) {
        let signature = key.sign(&digest);
        self.0.send_modify(|attestations| {
            attestations.push_front((subject, digest, signature));
            attestations.truncate(RETAINED_COUNT);
        });
    }

    pub async fn wait_for(&self, subject: Subject) -> (Digest, Signature) {
        let mut found = None;
        crate::watch::wait_until(&self.0, |attestations| {
            found = attestations.iter().find(|(signed, ..)| *signed == subject).copied();
            found.is_some()
        })
        .await;
        found.map(|(_, digest, signature)| (digest, signature)).expect("the condition found one")
    }
}
