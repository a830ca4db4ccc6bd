//! Who and what exists: keys, members, instruments and parameters, as the operator set them.

use std::collections::{BTreeMap, BTreeSet};

use hashbrown::{HashMap, HashSet};
use kairn_protocol::{
    AssetId, BatchContext, Capability, Genesis, HistoryEpochId, IssuerId, MemberId, Parameters,
    Principal, PublicKey, ReplicaKey, Rules, compute_directory_digest,
};

use crate::parties::iter_member_ids;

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
    pub(crate) permitted_recovery_keys: BTreeMap<IssuerId, PublicKey>,
    pub(crate) auditor_count: u16,
    pub(crate) suspended_members: BTreeSet<MemberId>,
    /// The rules that each replica and member last reported. An added replica has joined once it has any.
    pub(crate) reported_rules: HashMap<Principal, u32>,
    /// The last result of [`Self::compute_context`].
    context: Option<BatchContext>,
}

impl Directory {
    pub(crate) fn new(genesis: &Genesis) -> Self {
        let replicas = genesis.replicas.iter().map(|it| (Principal::Replica(it.id), it.key));
        let founders = [
            (Principal::Operator, genesis.operator_key),
            (Principal::Issuer(IssuerId::CENTRAL_BANK), genesis.central_bank_key),
        ];
        let keys: BTreeMap<_, _> = replicas.clone().chain(founders).collect();
        Self {
            parameters: genesis.parameters.clone(),
            keys_in_use: keys.values().copied().collect(),
            keys,
            bics: Vec::new(),
            assets: vec![(genesis.currency.clone(), IssuerId::CENTRAL_BANK)],
            asset_names: [genesis.currency.clone()].into(),
            issuer_count: 1,
            permitted_recovery_keys: BTreeMap::new(),
            auditor_count: 0,
            suspended_members: BTreeSet::new(),
            reported_rules: replicas.map(|(replica, _)| (replica, genesis.rules_version)).collect(),
            context: None,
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

    fn iter_replicas(&self) -> impl Iterator<Item = ReplicaKey> {
        self.keys.iter().filter_map(|(principal, key)| match principal {
            Principal::Replica(id) => Some(ReplicaKey { id: *id, key: *key }),
            _ => None,
        })
    }

    /// Returns every replica, or since rules 2 the only one that has reported.
    pub(crate) fn list_next_signers(&self, rules: Rules) -> Vec<ReplicaKey> {
        let replicas: Vec<_> = self.iter_replicas().collect();
        let mut reported = replicas.clone();
        reported.retain(|replica| {
            self.has_reported(Principal::Replica(replica.id), Rules::FIRST.version())
        });
        if rules.has(Capability::SoleSigner) && reported.len() == 1 { reported } else { replicas }
    }

    fn has_reported(&self, principal: Principal, version: u32) -> bool {
        self.reported_rules.get(&principal) >= Some(&version)
    }

    pub(crate) fn have_replicas_reported(&self, version: u32) -> bool {
        self.iter_replicas()
            .all(|replica| self.has_reported(Principal::Replica(replica.id), version))
    }

    /// Suspended members do not count.
    pub(crate) fn have_members_reported(&self, version: u32) -> bool {
        iter_member_ids(self.bics.len())
            .filter(|member| !self.suspended_members.contains(member))
            .all(|member| self.has_reported(Principal::Member(member), version))
    }

    /// Returns what a result must certify. Names never change, so equal counts have an equal digest.
    pub(crate) fn compute_context(&mut self, epoch: HistoryEpochId) -> BatchContext {
        let ((currency, _), instruments) = self.assets.split_first().expect("asset 0 is cash");
        let (member_count, instrument_count) = (self.bics.len() as u32, instruments.len() as u32);
        let directory_digest = match self.context {
            Some(last)
                if (last.member_count, last.instrument_count)
                    == (member_count, instrument_count) =>
            {
                last.directory_digest
            }
            _ => compute_directory_digest(
                currency,
                self.bics.iter().map(String::as_str),
                instruments.iter().map(|(isin, _)| isin.as_str()),
            ),
        };
        *self.context.insert(BatchContext {
            epoch,
            member_count,
            instrument_count,
            directory_digest,
        })
    }
}
