//! Authentication, and the stored results that make every command idempotent.

use std::{collections::BTreeMap, sync::Arc};

use kairn_protocol::{
    Capability, Command, Digest, NodeEpoch, Outcome, Principal, PublicKey, Receipt, Rejection,
    Rules,
};
use serde::{Deserialize, Serialize};

use super::legacy::StoredAcks;
use crate::{Directory, prepare::PreparedCommand, sequence_window::SequenceWindow};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) enum StoredResult {
    Outcome(Box<Outcome>),
    Trades(StoredAcks),
    /// `Settlement` stores the outcome.
    Deferred,
    /// `Settlement` stores which of the conflicts held a trade.
    ConflictingTrades(StoredAcks),
}

impl StoredResult {
    pub fn from_outcome(outcome: &Outcome) -> Self {
        match outcome {
            Outcome::Applied(Receipt::Trades(acks)) => Self::Trades(StoredAcks::new(acks)),
            _ => Self::Outcome(Box::new(outcome.clone())),
        }
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Signer {
    results: SequenceWindow<(Digest, StoredResult)>,
    /// The key before the last rotation. It authenticates only repeats, so that a signer who missed
    /// the answer to `RotateKey` can still get it.
    previous_key: Option<PublicKey>,
}

#[derive(Clone, Debug, Default)]
pub(super) struct Signers(pub BTreeMap<Principal, Arc<Signer>>);

impl Signers {
    /// Returns the stored result of a repeated command, or `None` for a new one that may apply.
    pub fn authenticate(
        &self,
        command: &PreparedCommand,
        directory: &Directory,
        rules: Rules,
    ) -> Result<Option<&StoredResult>, Rejection> {
        let (principal, sequence) = (command.signed.signer, command.signed.sequence);
        let signer = self.0.get(&principal);
        let stored = signer.and_then(|signer| signer.results.get(sequence));
        let repeated = stored.filter(|(digest, _)| *digest == command.digest);
        self.check_signature(command, directory, rules, repeated.is_some())?;
        if let Some((_, result)) = repeated {
            return Ok(Some(result));
        }
        let empty_window = SequenceWindow::default();
        let results = signer.map_or(&empty_window, |signer| &signer.results);
        let next_sequence = results.get_next_sequence();
        let active_epoch = NodeEpoch::from_sequence(next_sequence - 1);
        let (mut is_stale, mut is_in_range) = (false, results.is_in_range(sequence));
        if rules.has(Capability::NodeEpochs) && matches!(principal, Principal::Member(_)) {
            let epoch = NodeEpoch::from_sequence(sequence);
            (is_stale, is_in_range) = match command.get_command() {
                Some(Command::ClaimEpoch { .. }) => {
                    (epoch <= active_epoch, sequence == active_epoch.next().claim_sequence())
                }
                _ => (epoch < active_epoch, is_in_range && epoch == active_epoch),
            };
        }
        if is_stale {
            Err(Rejection::StaleEpoch { active_epoch })
        } else if stored.is_some() {
            Err(Rejection::SequenceReused { next_sequence })
        } else if !is_in_range {
            Err(Rejection::SequenceOutsideWindow { next_sequence })
        } else {
            Ok(None)
        }
    }

    /// A repeat may have the signature of the signer's previous key.
    pub fn check_signature(
        &self,
        command: &PreparedCommand,
        directory: &Directory,
        rules: Rules,
        is_repeat: bool,
    ) -> Result<(), Rejection> {
        let principal = command.signed.signer;
        let key = directory.get_key(principal).ok_or(Rejection::UnknownSigner)?;
        let get_previous_key = || self.0.get(&principal)?.previous_key.filter(|_| is_repeat);
        let is_authentic = command.is_signed_by(key, rules)
            || get_previous_key().is_some_and(|key| command.is_signed_by(key, rules));
        if is_authentic { Ok(()) } else { Err(Rejection::InvalidSignature) }
    }

    pub fn store_result(
        &mut self,
        principal: Principal,
        sequence: u64,
        digest: Digest,
        result: StoredResult,
    ) {
        self.get_signer_mut(principal).results.insert(sequence, (digest, result));
    }

    pub fn fence_sequences(&mut self, principal: Principal, sequence: u64) {
        self.get_signer_mut(principal).results.raise_floor(sequence);
    }

    pub fn set_previous_key(&mut self, principal: Principal, key: Option<PublicKey>) {
        self.get_signer_mut(principal).previous_key = key;
    }

    pub fn get_next_sequence(&self, principal: Principal) -> u64 {
        self.0.get(&principal).map_or(1, |signer| signer.results.get_next_sequence())
    }

    fn get_signer_mut(&mut self, principal: Principal) -> &mut Signer {
        Arc::make_mut(self.0.entry(principal).or_default())
    }
}
