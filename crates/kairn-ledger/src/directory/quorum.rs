//! The officers of the operator's quorum, and the check of their approvals.

use std::collections::{BTreeMap, BTreeSet};

use kairn_protocol::{
    ApprovedCommand, Command, Digest, HistoryEpochId, OfficerId, Principal, PublicKey, Quorum,
    QuorumView, Rejection, compute_approval_digest, decode,
    limits::{MAX_APPROVAL_VERSION_GAP, MAX_OFFICERS},
};

use super::{Directory, QuorumState};

impl Directory {
    pub(crate) fn has_quorum(&self) -> bool {
        self.quorum.threshold > 0
    }

    fn list_officers(&self) -> BTreeMap<Principal, PublicKey> {
        let officers = Principal::Officer(OfficerId(0))..=Principal::Officer(OfficerId(u32::MAX));
        self.keys.range(officers).map(|(officer, key)| (*officer, *key)).collect()
    }

    pub fn to_quorum_view(&self) -> QuorumView {
        let QuorumState { threshold, last_version, last_digest, .. } = self.quorum;
        let quorum = Quorum { threshold, keys: self.list_officers().into_values().collect() };
        QuorumView { quorum, last_version, last_digest }
    }

    /// Returns the command and the digest that its approvals sign, if they permit it now.
    pub(crate) fn check_approvals(
        &self,
        approved: &ApprovedCommand,
        history_epoch: HistoryEpochId,
    ) -> Result<(Command, Digest), Rejection> {
        let ApprovedCommand { version, command: encoded, approvals } = approved;
        let reject = |cause: &str| Rejection::Invalid(cause.to_owned());
        let QuorumView { quorum, last_version, .. } = self.to_quorum_view();
        if *version <= last_version {
            return Err(Rejection::Superseded);
        }
        if version - last_version > MAX_APPROVAL_VERSION_GAP {
            return Err(reject("the version exceeds the last one by more than 2^44"));
        }
        let command = decode(encoded).map_err(|_| reject("the approved command is malformed"))?;
        let new_quorum = match &command {
            Command::SetQuorum { quorum, .. } => Some(quorum),
            _ if self.has_quorum() => None,
            _ => return Err(reject("the operator has no quorum")),
        };
        let signers = Vec::from_iter(approvals.iter().map(|(key, _)| *key));
        if signers.len() > 2 * MAX_OFFICERS || !signers.is_sorted_by(|left, right| left < right) {
            return Err(reject(
                "expected at most 32 approvals, in strictly ascending order of key",
            ));
        }
        let quorums = new_quorum.into_iter().chain([&quorum]);
        if let Some(count @ 1..) = quorums.map(|it| it.count_missing_approvals(&signers)).max() {
            return Err(Rejection::ApprovalsMissing { missing_count: count as u8 });
        }
        let digest = compute_approval_digest(self.network_id, history_epoch, *version, encoded);
        match approvals.iter().find(|(key, signature)| !key.verify(&digest, signature)) {
            Some((key, _)) => Err(Rejection::Invalid(format!(
                "the approval of {key} is not for this command, network and history epoch"
            ))),
            None => Ok((command, digest)),
        }
    }

    pub(crate) fn record_approved_command(&mut self, version: u64, digest: Digest) {
        (self.quorum.last_version, self.quorum.last_digest) = (version, digest);
    }

    /// A key that stays keeps its officer's id, and with that its sequences.
    pub(crate) fn set_quorum(
        &mut self,
        Quorum { threshold, keys }: &Quorum,
        operator_key: Option<PublicKey>,
    ) -> Result<(), Rejection> {
        // With a threshold of all keys, the loss of any one would be fatal.
        if keys.len() > MAX_OFFICERS || !(1..keys.len()).contains(&usize::from(*threshold)) {
            return Err(Rejection::Invalid(format!(
                "the threshold is {threshold} of {} keys; expected from 1 to one less than the \
                 keys, and at most {MAX_OFFICERS} keys",
                keys.len()
            )));
        }
        let all_keys = Vec::from_iter(keys.iter().copied().chain(operator_key));
        if BTreeSet::from_iter(&all_keys).len() < all_keys.len() {
            return Err(Rejection::Invalid("a key occurs twice".to_owned()));
        }
        let officers = self.list_officers();
        let is_new = |key: &PublicKey| officers.values().all(|known| known != key);
        let new_keys = Vec::from_iter(keys.iter().copied().filter(is_new));
        new_keys.iter().chain(&operator_key).try_for_each(|key| self.check_new_key(*key))?;
        for (officer, _) in officers.into_iter().filter(|(_, key)| !keys.contains(key)) {
            self.remove_key(officer);
        }
        for key in new_keys {
            self.insert_key(Principal::Officer(self.quorum.next_officer), key);
            self.quorum.next_officer.0 += 1;
        }
        operator_key.inspect(|key| self.insert_key(Principal::Operator, *key));
        self.quorum.threshold = *threshold;
        Ok(())
    }
}
