//! Reads the references that releases 0.5.0 and 0.6.0 stored under rules 1 to 3.
//!
//! They wrote each command here before they sent it. A repeat relies
//! on no stored outcome. It first cancels the earlier command, by consuming its sequence. If that is
//! consumed already, sending the command again gives the ledger's own answer.

use std::{
    collections::{BTreeMap, BTreeSet, HashMap, HashSet},
    fs::File,
    io::{Read, Write},
    path::Path,
    sync::Arc,
};

use anyhow::Context;
use kairn_client::{Client, ClientError, Directory};
use kairn_protocol::{
    AssetId, Command, Deposit, HistoryEpochId, MemberId, Outcome, ReferencedDeposit, Rejection,
};
use serde::{Deserialize, Serialize};

use crate::session::ClientFactory;

/// The names of the ids in some rows. After a restore, an id can have another name, or none.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
struct Names {
    members: BTreeMap<MemberId, String>,
    assets: BTreeMap<AssetId, String>,
}

impl Names {
    fn from_rows(directory: &Directory, rows: &[ReferencedDeposit]) -> Option<Self> {
        let mut names = Self::default();
        for Deposit { member, asset, .. } in rows.iter().map(|row| row.deposit) {
            names.members.insert(member, directory.get_bic(member)?.to_owned());
            names.assets.insert(asset, directory.get_asset_name(asset)?.to_owned());
        }
        Some(names)
    }
}

/// One line of the file, as JSON.
#[derive(Clone, Serialize, Deserialize)]
struct Entry {
    sequence: u64,
    rows: Vec<ReferencedDeposit>,
    names: Names,
    /// The history epoch in which the command is known to have applied.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    applied_epoch: Option<HistoryEpochId>,
}

impl Entry {
    fn to_command(&self) -> Command {
        Command::Deposit(self.rows.iter().map(|row| row.deposit).collect())
    }
}

/// The entries of earlier runs. It holds an exclusive lock on its file.
pub struct Journal {
    file: File,
    directory: Arc<Directory>,
    create_client: ClientFactory,
    history_epoch: HistoryEpochId,
    entries: Vec<Entry>,
    /// For each reference, the index of the last entry that has it, and its terms there.
    references: HashMap<String, (usize, Deposit)>,
    /// Those of the entries that this run found not to have applied.
    cancelled_sequences: Vec<u64>,
}

impl Journal {
    pub fn open(
        path: &Path,
        directory: Arc<Directory>,
        create_client: ClientFactory,
        history_epoch: HistoryEpochId,
    ) -> anyhow::Result<Self> {
        let mut file = File::options().read(true).append(true).open(path)?;
        file.lock()?;
        let mut bytes = Vec::new();
        file.read_to_end(&mut bytes)?;
        // The command of an incomplete last line was never sent.
        bytes.truncate(bytes.iter().rposition(|byte| *byte == b'\n').map_or(0, |index| index + 1));
        file.set_len(bytes.len() as u64)?;
        let entries = serde_json::Deserializer::from_slice(&bytes).into_iter();
        let entries: Vec<Entry> = entries.collect::<Result<_, _>>()?;
        let references = entries.iter().enumerate().flat_map(|(index, entry)| {
            entry.rows.iter().map(move |row| (row.reference.clone(), (index, row.deposit)))
        });
        Ok(Self {
            file,
            directory,
            create_client,
            history_epoch,
            references: references.collect(),
            entries,
            cancelled_sequences: Vec::new(),
        })
    }

    /// Records that the command of `entry` has applied, which the ledger reports only for a while.
    fn record_applied_entry(&mut self, entry: Entry) -> anyhow::Result<()> {
        let entry = Entry { applied_epoch: Some(self.history_epoch), ..entry };
        let line = serde_json::to_string(&entry)? + "\n";
        let result = self.file.write_all(line.as_bytes()).and_then(|()| self.file.sync_data());
        result.context("cannot write the deposit journal")
    }

    /// Maps the index of each of `rows` that an earlier run's command credits to that command's
    /// sequence. A command that had not applied, or that a restore lost, is cancelled, and its
    /// references are forgotten.
    pub async fn find_credited_rows(
        &mut self,
        rows: &[ReferencedDeposit],
    ) -> Result<BTreeMap<usize, u64>, ClientError> {
        let mut rows_by_entry = BTreeMap::<_, Vec<_>>::new();
        for (index, row) in rows.iter().enumerate() {
            if let Some((entry_index, deposit)) = self.references.get(&row.reference) {
                rows_by_entry.entry(*entry_index).or_default().push((index, *deposit));
            }
        }
        let mut credited = BTreeMap::new();
        for (entry_index, earlier_rows) in rows_by_entry {
            if !self.resolve_entry(entry_index).await? {
                continue;
            }
            for (index, deposit) in earlier_rows {
                if rows[index].deposit != deposit {
                    let row = index as u32;
                    return Err(ClientError::Rejected(Rejection::ReferenceReused { row }));
                }
                credited.insert(index, self.entries[entry_index].sequence);
            }
        }
        Ok(credited)
    }

    /// Returns the terms of each reference of an earlier run that equal those of one of `rows`, and
    /// are known to be credited in the current history.
    pub async fn list_credited_deposits(
        &mut self,
        rows: &[ReferencedDeposit],
    ) -> anyhow::Result<Vec<Deposit>> {
        let terms: HashSet<_> = rows.iter().map(|row| row.deposit).collect();
        let candidates: Vec<_> =
            self.references.values().copied().filter(|(_, it)| terms.contains(it)).collect();
        let indexes: BTreeSet<_> = candidates.iter().map(|(index, _)| *index).collect();
        let (mut applied_indexes, unconfirmed_indexes): (BTreeSet<_>, BTreeSet<_>) = (indexes
            .iter())
        .partition(|index| self.entries[**index].applied_epoch == Some(self.history_epoch));
        for index in unconfirmed_indexes.into_iter().rev() {
            match self.resolve_entry(index).await {
                Ok(true) => {
                    self.record_applied_entry(self.entries[index].clone())?;
                    applied_indexes.insert(index);
                }
                Ok(false) => {}
                // The ledger has forgotten this outcome, and so those of the earlier entries too.
                Err(ClientError::OutcomeUnknown { .. }) => break,
                Err(error) => return Err(error.into()),
            }
        }
        let applied = candidates.into_iter().filter(|(index, _)| applied_indexes.contains(index));
        Ok(applied.map(|(_, deposit)| deposit).collect())
    }

    pub fn has_cancelled(&self, sequence: u64) -> bool {
        self.cancelled_sequences.contains(&sequence)
    }

    /// Returns whether the entry at `entry_index` has applied, and otherwise forgets its references.
    async fn resolve_entry(&mut self, entry_index: usize) -> Result<bool, ClientError> {
        let entry = &self.entries[entry_index];
        let is_applied = self.check_entry_applied(entry).await?;
        if !is_applied {
            self.cancelled_sequences.push(entry.sequence);
            self.references.retain(|_, (index, _)| *index != entry_index);
        }
        Ok(is_applied)
    }

    /// After `false`, the command of `entry` cannot apply any more, even if it is still in flight.
    async fn check_entry_applied(&self, entry: &Entry) -> Result<bool, ClientError> {
        // A restore that lost the registration of an id has also lost the later command.
        if Names::from_rows(&self.directory, &entry.rows).as_ref() != Some(&entry.names) {
            return Ok(false);
        }
        for (command, is_entry) in
            [(Command::Deposit(Vec::new()), false), (entry.to_command(), true)]
        {
            // Each needs a new client. A reply names only its sequence, so a shared client could take the
            // late reply to a hedged copy of the first command for the outcome of the second.
            let outcome =
                (self.create_client)().submit_with_sequence(&command, entry.sequence).await?;
            match outcome {
                Outcome::Rejected(Rejection::SequenceReused { .. }) => {}
                // A restore has lost it, together with the commands that brought its sequence in range.
                Outcome::Rejected(Rejection::SequenceOutsideWindow { next_sequence })
                    if next_sequence <= entry.sequence =>
                {
                    return Ok(false);
                }
                Outcome::Rejected(rejection) if rejection.is_recorded() => return Ok(false),
                outcome => {
                    return Client::convert_outcome(outcome, entry.sequence).map(|_| is_entry);
                }
            }
        }
        Ok(false)
    }
}
