//! Makes a reference apply once under rules 1 to 3, whose ledger stores no references.
//!
//! Each command is written here before it is sent. The journal holds no outcomes. A repeat first
//! cancels the earlier command, by consuming its sequence. If that is consumed already, sending the
//! command again gives the ledger's own answer.

use std::{
    collections::{BTreeMap, HashMap},
    fs::File,
    io::{Read, Write},
    path::Path,
    sync::Arc,
};

use anyhow::Context;
use kairn_client::{Client, ClientError, Directory};
use kairn_protocol::{AssetId, Command, Deposit, MemberId, Outcome, ReferencedDeposit, Rejection};
use serde::{Deserialize, Serialize};

use crate::session::ClientFactory;

/// The names of the ids in some rows. After a restore, an id can have another name, or none.
#[derive(Default, PartialEq, Serialize, Deserialize)]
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
#[derive(Serialize, Deserialize)]
struct Entry {
    sequence: u64,
    rows: Vec<ReferencedDeposit>,
    names: Names,
}

impl Entry {
    fn to_command(&self) -> Command {
        Command::Deposit(self.rows.iter().map(|row| row.deposit).collect())
    }
}

/// The entries of earlier runs. It holds an exclusive lock on its file.
pub(super) struct Journal {
    file: File,
    directory: Arc<Directory>,
    create_client: ClientFactory,
    entries: Vec<Entry>,
    /// For each reference, the index of the last entry that has it, and its terms there.
    references: HashMap<String, (usize, Deposit)>,
    /// Those of the entries that this run found not to have applied.
    cancelled_sequences: Vec<u64>,
}

impl Journal {
    pub(super) fn open(
        path: &Path,
        directory: Arc<Directory>,
        create_client: ClientFactory,
    ) -> anyhow::Result<Self> {
        let mut file = File::options().read(true).append(true).create(true).open(path)?;
        file.lock()?;
        File::open(path.canonicalize()?.parent().context("the path has no parent")?)?.sync_all()?;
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
            references: references.collect(),
            entries,
            cancelled_sequences: Vec::new(),
        })
    }

    /// Durably records `rows`, and returns the command to send under `sequence`.
    pub(super) fn append_entry(
        &mut self,
        sequence: u64,
        rows: Vec<ReferencedDeposit>,
    ) -> anyhow::Result<Command> {
        let names = Names::from_rows(&self.directory, &rows).context("a row has an unknown id")?;
        let entry = Entry { sequence, rows, names };
        self.file.write_all((serde_json::to_string(&entry)? + "\n").as_bytes())?;
        self.file.sync_data()?;
        Ok(entry.to_command())
    }

    /// Maps the index of each of `rows` that an earlier run's command credits to that command's
    /// sequence. A command that had not applied, or that a restore lost, is cancelled, and its
    /// references are forgotten.
    pub(super) async fn find_credited_rows(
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
            let entry = &self.entries[entry_index];
            if !self.check_entry_applied(entry).await? {
                self.cancelled_sequences.push(entry.sequence);
                self.references.retain(|_, (index, _)| *index != entry_index);
                continue;
            }
            for (index, deposit) in earlier_rows {
                if rows[index].deposit != deposit {
                    let row = index as u32;
                    return Err(ClientError::Rejected(Rejection::ReferenceReused { row }));
                }
                credited.insert(index, entry.sequence);
            }
        }
        Ok(credited)
    }

    /// Returns the terms of each reference of an earlier run, unless its command is known not to apply.
    pub(super) fn iter_deposits(&self) -> impl Iterator<Item = Deposit> {
        self.references.values().map(|(_, deposit)| *deposit)
    }

    pub(super) fn has_cancelled(&self, sequence: u64) -> bool {
        self.cancelled_sequences.contains(&sequence)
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
