//! Checks that the operator's commands had the approvals of its quorum.

use std::collections::BTreeSet;

use kairn_protocol::{
    ApprovedCommand, Command, OfficerId, Principal, PublicKey, Quorum, Receipt,
    compute_approval_digest, decode,
};

use crate::{
    Auditor,
    chunk::Streams,
    validation::{Validity, are_all_new, require_rule},
    violation::Check,
};

#[derive(Default)]
pub(crate) struct Officers {
    pub(crate) threshold: usize,
    /// Every key that was ever registered, by id. A removed one is `None`.
    keys: Vec<Option<PublicKey>>,
    last_version: u64,
}

impl Auditor {
    pub(crate) fn validate_approved_command(&self, approved: &ApprovedCommand) -> Validity {
        let (officers, epoch) = (&self.officers, self.summary.history_epoch);
        let ApprovedCommand { version, command, approvals } = approved;
        require_rule(*version > officers.last_version, "its approvals were used or superseded")?;
        let digest = compute_approval_digest(self.chain.network_id, epoch, *version, command);
        let valid = approvals.iter().filter(|(key, signature)| key.verify(&digest, signature));
        let signers: BTreeSet<_> = valid.map(|(key, _)| *key).collect();
        let approving = officers.keys.iter().flatten().filter(|key| signers.contains(key));
        require_rule(approving.count() >= officers.threshold, "too few officers approved it")?;
        match decode(command).map_err(|_| "the approved command is malformed")? {
            Command::SetQuorum { quorum: Quorum { threshold, keys }, operator_key } => {
                let threshold = usize::from(threshold);
                require_rule(are_all_new(&keys, |_| false), "a key occurs twice")?;
                require_rule(0 < threshold && threshold < keys.len(), "the threshold is invalid")?;
                let approving = keys.iter().filter(|key| signers.contains(key));
                require_rule(approving.count() >= threshold, "too few new officers approved it")?;
                let new_keys = keys.into_iter().filter(|key| !officers.keys.contains(&Some(*key)));
                self.validate_new_keys(new_keys.chain(operator_key))
            }
            command => {
                require_rule(officers.threshold > 0, "the operator had no quorum")?;
                self.validate_operator_command(&command)
            }
        }
    }

    pub(crate) fn replay_approved_command(
        &mut self,
        approved: &ApprovedCommand,
        streams: &mut Streams,
    ) -> Check<Receipt> {
        self.officers.last_version = approved.version;
        let command = decode(&approved.command).expect("the command is valid");
        let Command::SetQuorum { quorum, operator_key } = command else {
            return self.replay_operator_command(&command, streams);
        };
        let (officers, directory) = (&mut self.officers, &mut self.directory);
        let to_principal = |index: usize| Principal::Officer(OfficerId(index as u32));
        for (index, key) in officers.keys.iter_mut().enumerate() {
            if key.take_if(|key| !quorum.keys.contains(key)).is_some() {
                directory.remove_key(to_principal(index));
            }
        }
        for key in quorum.keys {
            if !officers.keys.contains(&Some(key)) {
                directory.set_key(to_principal(officers.keys.len()), key);
                officers.keys.push(Some(key));
            }
        }
        operator_key.inspect(|key| directory.set_key(Principal::Operator, *key));
        officers.threshold = quorum.threshold.into();
        Ok(Receipt::Done)
    }
}
