//! Who and what exists: keys, members, instruments and parameters, as the operator set them.

use std::collections::{BTreeMap, BTreeSet};

use hashbrown::{HashMap, HashSet};
use kairn_protocol::{
    AssetId, Genesis, IssuerId, MemberId, Parameters, Principal, PublicKey, ReplicaId, ReplicaKey,
    limits::SEQUENCE_WINDOW,
};

pub(crate) struct Directory {
    pub(crate) parameters: Parameters,
    keys: BTreeMap<Principal, PublicKey>,
    keys_in_use: HashSet<PublicKey>,
    /// By member id.
    pub(crate) bics: Vec<String>,
    /// The name and issuer of each asset, by asset id.
    pub(crate) assets: Vec<(String, IssuerId)>,
    pub(crate) asset_names: HashSet<String>,
    pub(crate) issuer_count: u16,
    pub(crate) auditor_count: u16,
    pub(crate) suspended_members: BTreeSet<MemberId>,
    /// The added replicas that have not reported their rules yet.
    pub(crate) unreported_replicas: BTreeSet<ReplicaId>,
    sequences: HashMap<Principal, UsedSequences>,
}

#[derive(Default)]
struct UsedSequences {
    /// No sequence up to this one may be used any more.
    floor: u64,
    highest: BTreeSet<u64>,
}

impl Directory {
    pub(crate) fn new(genesis: &Genesis) -> Self {
        let replicas = genesis.replicas.iter().map(|it| (Principal::Replica(it.id), it.key));
        let founders = [
            (Principal::Operator, genesis.operator_key),
            (Principal::Issuer(IssuerId::CENTRAL_BANK), genesis.central_bank_key),
        ];
        let keys: BTreeMap<_, _> = replicas.chain(founders).collect();
        Self {
            parameters: genesis.parameters.clone(),
            keys_in_use: keys.values().copied().collect(),
            keys,
            bics: Vec::new(),
            assets: vec![(genesis.currency.clone(), IssuerId::CENTRAL_BANK)],
            asset_names: [genesis.currency.clone()].into(),
            issuer_count: 1,
            auditor_count: 0,
            suspended_members: BTreeSet::new(),
            unreported_replicas: BTreeSet::new(),
            sequences: HashMap::new(),
        }
    }

    pub(crate) fn get_key(&self, principal: Principal) -> Option<PublicKey> {
        self.keys.get(&principal).copied()
    }

    pub(crate) fn is_key_in_use(&self, key: PublicKey) -> bool {
        self.keys_in_use.contains(&key)
    }

    pub(crate) fn set_key(&mut self, principal: Principal, key: PublicKey) {
        self.remove_key(principal);
        self.keys.insert(principal, key);
        self.keys_in_use.insert(key);
    }

    pub(crate) fn remove_key(&mut self, principal: Principal) {
        if let Some(key) = self.keys.remove(&principal) {
            self.keys_in_use.remove(&key);
        }
    }

    #[inline]
    pub(crate) fn has_member(&self, member: MemberId) -> bool {
        member.to_index() < self.bics.len()
    }

    #[inline]
    pub(crate) fn has_asset(&self, asset: AssetId) -> bool {
        asset.to_index() < self.assets.len()
    }

    #[inline]
    pub(crate) fn is_any_suspended(&self, members: [MemberId; 2]) -> bool {
        members.iter().any(|member| self.suspended_members.contains(member))
    }

    /// Returns every replica, or since rules 2 the only one that has reported.
    pub(crate) fn list_next_signers(&self, rules_version: u32) -> Vec<ReplicaKey> {
        let to_replica_key = |(principal, key): (&Principal, &PublicKey)| match principal {
            Principal::Replica(id) => Some(ReplicaKey { id: *id, key: *key }),
            _ => None,
        };
        let replicas: Vec<_> = self.keys.iter().filter_map(to_replica_key).collect();
        let mut reported = replicas.clone();
        reported.retain(|replica| !self.unreported_replicas.contains(&replica.id));
        if rules_version >= 2 && reported.len() == 1 { reported } else { replicas }
    }

    /// Makes the sequences of `signer` up to `sequence` unusable.
    pub(crate) fn fence_sequences(&mut self, signer: Principal, sequence: u64) {
        self.sequences.entry(signer).or_default().floor = sequence;
    }

    /// Returns whether `sequence` was still free.
    pub(crate) fn consume_sequence(&mut self, signer: Principal, sequence: u64) -> bool {
        let used = self.sequences.entry(signer).or_default();
        let is_free = sequence > used.floor && used.highest.insert(sequence);
        if used.highest.len() > SEQUENCE_WINDOW {
            used.floor = used.floor.max(used.highest.pop_first().expect("the set is not empty"));
        }
        is_free
    }
}
