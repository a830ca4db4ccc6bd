//! The file in which the operator's commands collect the officers' approvals.

use std::{
    collections::BTreeMap,
    io::Write,
    path::{Path, PathBuf},
    sync::OnceLock,
};

use anyhow::{Context, ensure};
use kairn_client::Approver;
use kairn_platform::Environment;
use kairn_protocol::{
    ApprovedCommand, Command, Digest, HistoryEpochId, NetworkId, PublicKey, QuorumView, SecretKey,
    Signature, compute_approval_digest, encode,
};
use serde::{Deserialize, Serialize};

#[derive(Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Proposal {
    pub network_id: NetworkId,
    history_epoch: HistoryEpochId,
    version: u64,
    pub command: Command,
    pub approvals: BTreeMap<PublicKey, Signature>,
}

impl Proposal {
    pub fn load(path: &Path) -> anyhow::Result<Self> {
        let load = || anyhow::Ok(serde_json::from_slice(&std::fs::read(path)?)?);
        load().with_context(|| format!("cannot read the proposal {}", path.display()))
    }

    /// Replaces `path` atomically.
    pub fn save(&self, path: &Path) -> anyhow::Result<()> {
        let save = || {
            let directory = std::path::absolute(path)?.with_file_name("");
            let mut file = tempfile::NamedTempFile::new_in(directory)?;
            writeln!(file, "{}", serde_json::to_string_pretty(self)?)?;
            file.as_file().sync_data()?;
            anyhow::Ok(file.persist(path)?)
        };
        save().map(drop).with_context(|| format!("cannot write {}", path.display()))
    }

    fn compute_digest(&self) -> Digest {
        let command = encode(&self.command);
        compute_approval_digest(self.network_id, self.history_epoch, self.version, &command)
    }

    /// Fails if the file was edited after an officer approved it.
    pub fn check_approvals(&self) -> anyhow::Result<()> {
        let digest = self.compute_digest();
        for (key, signature) in &self.approvals {
            let is_valid = key.verify(&digest, signature);
            ensure!(is_valid, "the approval of {key} does not match the proposal's contents");
        }
        Ok(())
    }

    pub fn add_approval(&mut self, key: &SecretKey) {
        self.approvals.insert(key.public_key(), key.sign(&self.compute_digest()));
    }
}

/// Takes the approvals from the file at `path`, or writes the command there if it has none for it yet.
pub struct ProposalFile {
    pub path: Option<PathBuf>,
    pub network_id: NetworkId,
    pub history_epoch: HistoryEpochId,
    pub view: QuorumView,
    /// The proposal that this process sent. One command line can need several in turn.
    pub sent_digest: OnceLock<Digest>,
}

impl ProposalFile {
    /// Returns the file's proposal if it is for `command`, and `None` if the file is free for a new one.
    fn load_proposal(&self, path: &Path, command: &Command) -> anyhow::Result<Option<Proposal>> {
        if !path.try_exists()? {
            return Ok(None);
        }
        let (proposal, name) = (Proposal::load(path)?, path.display());
        let digest = Some(proposal.compute_digest());
        if [Some(self.view.last_digest), self.sent_digest.get().copied()].contains(&digest) {
            ensure!(proposal.command != *command, "the command in {name} has already applied");
            return Ok(None);
        }
        ensure!(proposal.network_id == self.network_id, "{name} is for another network");
        ensure!(
            proposal.history_epoch == self.history_epoch,
            "{name} was written before a loss of data; propose the command in a new file"
        );
        ensure!(
            proposal.version > self.view.last_version,
            "a later proposal has applied, so {name} no longer can; if its command has not applied, \
             propose it in a new file"
        );
        ensure!(
            proposal.command == *command,
            "{name} holds another command; give the same arguments, and any time or batch \
             explicitly, or use a new file"
        );
        proposal.check_approvals().map(|()| Some(proposal))
    }

    fn collect_approvals(&self, command: &Command) -> anyhow::Result<ApprovedCommand> {
        let path = self.path.as_deref().context(
            "this command needs the officers' approvals; repeat it with --proposal FILE",
        )?;
        let proposal = match self.load_proposal(path, command)? {
            Some(proposal) => proposal,
            None => {
                let proposal = Proposal {
                    network_id: self.network_id,
                    history_epoch: self.history_epoch,
                    version: Environment::from_system()
                        .get_time_ms()
                        .max(self.view.last_version + 1),
                    command: command.clone(),
                    approvals: BTreeMap::new(),
                };
                proposal.save(path).map(|()| proposal)?
            }
        };
        let signers = Vec::from_iter(proposal.approvals.keys().copied());
        let mut quorums = vec![("current", &self.view.quorum)];
        if let Command::SetQuorum { quorum, .. } = command {
            quorums.push(("new", quorum));
        }
        for (kind, quorum) in quorums {
            let (missing_count, name) = (quorum.count_missing_approvals(&signers), path.display());
            ensure!(
                missing_count == 0,
                "not sent: {name} needs the approval of {missing_count} more of the {kind} officers. \
                 Each runs `kairn operator approve {name} --key FILE`; then repeat this command"
            );
        }
        self.sent_digest.get_or_init(|| proposal.compute_digest());
        let approvals = proposal.approvals.into_iter().collect();
        Ok(ApprovedCommand {
            version: proposal.version,
            command: encode(command).into(),
            approvals,
        })
    }
}

impl Approver for ProposalFile {
    fn find_approvals(&self, command: &Command) -> Result<ApprovedCommand, String> {
        self.collect_approvals(command).map_err(|error| format!("{error:#}"))
    }
}
