//! Authentication, and the stored results that make every command idempotent.

use std::{collections::BTreeMap, sync::Arc};

use kairn_protocol::{
    Capability, Command, Digest, NodeEpoch, NodeId, Outcome, Principal, PublicKey, Receipt,
    Rejection, Rules,
};
use serde::{Deserialize, Serialize};

use super::legacy::StoredAcks;
use crate::{
    Directory, member_table::get_or_extend, prepare::PreparedCommand,
    sequence_window::SequenceWindow,
};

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
pub(super) struct Signers {
    signers: BTreeMap<Principal, Arc<Signer>>,
    /// By member: a copy of the next sequence in `signers`, which each trade group reads.
    member_sequences: Vec<Option<u64>>,
}

impl Signers {
    pub fn new(signers: BTreeMap<Principal, Arc<Signer>>) -> Self {
        let principals = Vec::from_iter(signers.keys().copied());
        let mut signers = Self { signers, member_sequences: Vec::new() };
        principals.into_iter().for_each(|principal| signers.copy_next_sequence(principal));
        signers
    }

    pub fn signers(&self) -> &BTreeMap<Principal, Arc<Signer>> {
        &self.signers
    }

    fn copy_next_sequence(&mut self, principal: Principal) {
        if let Principal::Member(member) = principal {
            let sequence = self.signers[&principal].results.get_next_sequence();
            *get_or_extend(&mut self.member_sequences, member) = Some(sequence);
        }
    }

    /// Returns the stored result of a repeated command, or `None` for a new one that may apply.
    pub fn authenticate(
        &self,
        command: &PreparedCommand,
        directory: &Directory,
        rules: Rules,
    ) -> Result<Option<&StoredResult>, Rejection> {
        let (principal, sequence) = (command.signed.signer, command.signed.sequence);
        let signer = self.signers.get(&principal);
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
        let get_previous_key = || self.signers.get(&principal)?.previous_key.filter(|_| is_repeat);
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
        self.copy_next_sequence(principal);
    }

    pub fn fence_sequences(&mut self, principal: Principal, sequence: u64) {
        self.get_signer_mut(principal).results.raise_floor(sequence);
    }

    pub fn set_previous_key(&mut self, principal: Principal, key: Option<PublicKey>) {
        self.get_signer_mut(principal).previous_key = key;
    }

    pub fn get_next_sequence(&self, principal: Principal) -> u64 {
        let sequence = match principal {
            Principal::Member(it) => self.member_sequences.get(it.to_index()).copied().flatten(),
            _ => self.signers.get(&principal).map(|signer| signer.results.get_next_sequence()),
        };
        sequence.unwrap_or(1)
    }

    fn get_signer_mut(&mut self, principal: Principal) -> &mut Signer {
        Arc::make_mut(self.signers.entry(principal).or_default())
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct MemberNode {
    pub id: Option<NodeId>,
    pub is_promoted: bool,
    pub reported_rules: u32,
}
