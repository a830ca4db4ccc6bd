//! The replica set, and the version of the rules that it applies.

use kairn_protocol::{
    BatchId, Capability, MemberId, Principal, Rejection, ReplicaId, ReplicaInfo, ReplicaKey, Rules,
    limits::MAX_REPLICAS,
};

use super::{Directory, Replica, registration::check_capacity};

/// A DNS name of 253 bytes, a colon and a port.
const MAX_ADDRESS_BYTES: usize = 259;

impl Directory {
    /// Returns the current replicas by id. One that is still as in the genesis has no address.
    pub fn list_replicas(&self) -> Vec<ReplicaInfo> {
        let replicas = self.list_replica_keys().into_iter().zip(self.replicas.values());
        replicas
            .map(|(ReplicaKey { id, key }, replica)| ReplicaInfo {
                id,
                key,
                address: replica.address.clone(),
            })
            .collect()
    }

    pub fn list_replica_keys(&self) -> Vec<ReplicaKey> {
        let ids = self.replicas.keys();
        ids.map(|&id| ReplicaKey { id, key: self.keys[&Principal::Replica(id)] }).collect()
    }

    /// Returns the signers of the batch after `batch_id`.
    ///
    /// A single replica may add a second that has yet to prove its key. Since rules 2 it signs alone
    /// until then, because a mistyped key would be needed for every certificate.
    pub(crate) fn list_next_signers(&self, batch_id: BatchId) -> Vec<ReplicaKey> {
        let mut signers = self.list_replica_keys();
        if self.get_rules(batch_id).has(Capability::SoleSigner)
            && self.count_reported_replicas() == 1
        {
            signers.retain(|signer| self.replicas[&signer.id].reported_rules > 0);
        }
        signers
    }

    /// Returns whether `replica` was in the set once, and is no longer.
    pub fn is_replica_removed(&self, replica: ReplicaId) -> bool {
        self.removed_replicas.contains(&replica)
    }

    pub fn list_removed_replicas(&self) -> Vec<ReplicaId> {
        self.removed_replicas.iter().copied().collect()
    }

    pub fn has_replica(&self, replica: ReplicaId) -> bool {
        self.replicas.contains_key(&replica)
    }

    /// Returns the newest rules that `replica` implements, or 0 if it has not reported yet.
    pub fn get_reported_rules(&self, replica: ReplicaId) -> Option<u32> {
        self.replicas.get(&replica).map(|replica| replica.reported_rules)
    }

    /// Returns each batch from which the rules change, with the new version.
    pub fn list_activations(&self) -> Vec<(BatchId, u32)> {
        let mut activations = Vec::from_iter(self.rules_versions.iter().map(|(id, it)| (*id, *it)));
        activations.dedup_by_key(|(_, version)| *version);
        activations
    }

    pub fn get_rules(&self, batch_id: BatchId) -> Rules {
        let activation = self.rules_versions.range(..=batch_id).next_back();
        activation.map_or(Rules::FIRST, |(_, version)| Rules::new(*version))
    }

    /// Returns the rules under which `batch_id` collects its trades: those of the batch before it.
    pub(crate) fn get_collection_rules(&self, batch_id: BatchId) -> Rules {
        self.get_rules(BatchId(batch_id.0 - 1))
    }

    pub(crate) fn add_replica(&mut self, info: ReplicaInfo) -> Result<(), Rejection> {
        let ReplicaInfo { id, key, address } = info;
        check_address(&address)?;
        if self.get_key(Principal::Replica(id)) == Some(key) {
            self.replicas.entry(id).and_modify(|replica| replica.address = address);
            return Ok(());
        }
        if id == ReplicaId(0) {
            return Err(Rejection::Invalid("replica ids start at 1".to_owned()));
        }
        if self.replicas.contains_key(&id) || self.is_replica_removed(id) {
            return Err(Rejection::AlreadyRegistered(format!("replica {id}")));
        }
        check_capacity("replicas", self.replicas.len() + 1, MAX_REPLICAS)?;
        // A single replica could otherwise never get a second.
        if self.replicas.len() > 1 {
            check_reported_majority(self.count_reported_replicas(), self.replicas.len() + 1)?;
        }
        self.set_key(Principal::Replica(id), key)?;
        self.replicas.insert(id, Replica { address, reported_rules: 0 });
        Ok(())
    }

    /// `signer_sets` are the sets that must still certify a batch. Each must keep its majority.
    pub(crate) fn remove_replica(
        &mut self,
        id: ReplicaId,
        signer_sets: [&[ReplicaKey]; 2],
    ) -> Result<(), Rejection> {
        let Some(replica) = self.replicas.get(&id) else {
            return Err(Rejection::Invalid(format!("replica {id} does not exist")));
        };
        let reported_count =
            self.count_reported_replicas() - usize::from(replica.reported_rules > 0);
        check_reported_majority(reported_count, self.replicas.len() - 1)?;
        let is_remaining =
            |signer: &&ReplicaKey| signer.id != id && self.replicas.contains_key(&signer.id);
        if signer_sets.iter().any(|set| set.iter().filter(is_remaining).count() <= set.len() / 2) {
            return Err(Rejection::Invalid(format!(
                "without replica {id}, the signers of an unsettled batch have no majority"
            )));
        }
        self.replicas.remove(&id);
        self.removed_replicas.insert(id);
        self.remove_key(Principal::Replica(id));
        Ok(())
    }

    pub(crate) fn report_rules(&mut self, id: ReplicaId, version: u32) -> Result<(), Rejection> {
        if !Rules::new(version).includes(Rules::FIRST) {
            return Err(Rejection::Invalid("rules versions start at 1".to_owned()));
        }
        self.replicas.entry(id).and_modify(|replica| replica.reported_rules = version);
        Ok(())
    }

    /// Replaces any activation at or after `first_batch`. `outdated_member` is one that lacks
    /// `version`, and must have it.
    pub(crate) fn activate_rules(
        &mut self,
        version: u32,
        first_batch: BatchId,
        last_frozen: BatchId,
        outdated_member: Option<MemberId>,
    ) -> Result<(), Rejection> {
        let outdated = self.replicas.iter().find(|(_, replica)| replica.reported_rules < version);
        let cause = if first_batch <= last_frozen {
            format!("first_batch is {first_batch}, expected a batch after {last_frozen}")
        } else if !Rules::new(version).includes(self.get_collection_rules(first_batch)) {
            format!("version {version} is older than the rules before batch {first_batch}")
        } else if let Some((id, _)) = outdated {
            format!("replica {id} has not reported support for version {version}")
        } else if let Some(bic) = outdated_member.and_then(|member| self.get_bic(member)) {
            format!("member {bic} has not reported support for version {version}")
        } else {
            self.rules_versions.retain(|batch_id, _| *batch_id < first_batch);
            self.rules_versions.insert(first_batch, version);
            return Ok(());
        };
        Err(Rejection::Invalid(cause))
    }

    fn count_reported_replicas(&self) -> usize {
        self.replicas.values().filter(|replica| replica.reported_rules > 0).count()
    }
}

/// Keeps mistyped or absent replicas from becoming a majority, which no command could repair.
fn check_reported_majority(reported_count: usize, replica_count: usize) -> Result<(), Rejection> {
    if reported_count <= replica_count / 2 {
        return Err(Rejection::Invalid(format!(
            "only {reported_count} of the {replica_count} replicas after this change have joined"
        )));
    }
    Ok(())
}

pub(super) fn check_address(address: &str) -> Result<(), Rejection> {
    let has_host_and_port = address
        .rsplit_once(':')
        .is_some_and(|(host, port)| !host.is_empty() && port.parse::<u16>().is_ok());
    let is_printable = address.bytes().all(|byte| byte.is_ascii_graphic());
    if !has_host_and_port || !is_printable || address.len() > MAX_ADDRESS_BYTES {
        return Err(Rejection::Invalid("address must have the form host:port".to_owned()));
    }
    Ok(())
}
