//! Keeps recent sources of invalid signatures out of the batches of other sources.

use std::collections::{BTreeMap, BTreeSet};

use kairn_protocol::{GatewayId, Principal};

use crate::Source;

/// All failures are forgotten after this many signatures. That bounds the memory, and ends the
/// isolation of a signer whose signatures failed only around a key rotation.
pub(crate) const ISOLATION_PERIOD_SIGNATURES: usize = 1 << 16;

/// The signatures with which the library verifies a signature.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Partition {
    Common,
    /// Several signers failed through this gateway, which may be forging their commands.
    Gateway(Option<GatewayId>),
    /// No batch: each signature is verified alone.
    Single,
}

#[derive(Default)]
pub(crate) struct Isolation {
    /// By gateway, so that a forgery does not isolate its victim's commands through other gateways.
    failed_signers: BTreeMap<Option<GatewayId>, BTreeSet<Principal>>,
    period_signature_count: usize,
}

impl Isolation {
    pub fn select_partition(&self, source: Source) -> Partition {
        match self.failed_signers.get(&source.gateway) {
            Some(signers) if signers.contains(&source.signer) => Partition::Single,
            Some(signers) if signers.len() > 1 => Partition::Gateway(source.gateway),
            _ => Partition::Common,
        }
    }

    pub fn record_failure(&mut self, source: Source) {
        self.failed_signers.entry(source.gateway).or_default().insert(source.signer);
    }

    pub fn advance_period(&mut self, signature_count: usize) {
        self.period_signature_count += signature_count;
        if self.period_signature_count >= ISOLATION_PERIOD_SIGNATURES {
            *self = Self::default();
        }
    }
}
