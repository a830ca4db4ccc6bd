//! Makes a reference apply once under rules 1 to 3, whose ledger stores no references.
//!
//! Each command is written here before it is sent. The journal holds no outcomes: sending a command
//! again under its sequence gives the ledger's own answer, and applies it at most once.

use std::{
    collections::{BTreeMap, HashMap},
    fs::File,
    io::{Read, Write},
    path::Path,
};

use anyhow::Context;
use kairn_client::{Client, ClientError};
use kairn_protocol::{Command, Deposit, ReferencedDeposit, Rejection};
use serde::{Deserialize, Serialize};

/// One line of the file, as JSON.
#[derive(Serialize, Deserialize)]
struct Entry {
    sequence: u64,
    rows: Vec<ReferencedDeposit>,
}

impl Entry {
    fn to_command(&self) -> Command {
        Command::Deposit(self.rows.iter().map(|row| row.deposit).collect())
    }
}

/// The entries of earlier runs. It holds an exclusive lock on its file.
pub(super) struct Journal {
    file: File,
    entries: Vec<Entry>,
    /// For each reference, the index of the last entry that has it, and its terms there.
    references: HashMap<String, (usize, Deposit)>,
}

impl Journal {
    pub(super) fn open(path: &Path) -> anyhow::Result<Self> {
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
        Ok(Self { file, references: references.collect(), entries })
    }

    /// Durably records `rows`, and returns the command to send under `sequence`.
    pub(super) fn append_entry(
        &mut self,
        sequence: u64,
        rows: Vec<ReferencedDeposit>,
    ) -> anyhow::Result<Command> {
        let entry = Entry { sequence, rows };
        self.file.write_all((serde_json::to_string(&entry)? + "\n").as_bytes())?;
        self.file.sync_data()?;
        Ok(entry.to_command())
    }

    /// Maps the index of each of `rows` that an earlier run's command credits to that command's
    /// sequence. A command that had not applied, or that a restore lost, applies now.
    pub(super) async fn find_credited_rows(
        &self,
        client: &Client,
        rows: &[ReferencedDeposit],
    ) -> Result<BTreeMap<usize, u64>, ClientError> {
        let mut rows_by_entry = BTreeMap::<_, Vec<_>>::new();
        for (index, row) in rows.iter().enumerate() {
            if let Some((entry_index, deposit)) = self.references.get(&row.reference) {
                rows_by_entry.entry(*entry_index).or_default().push((index, deposit));
            }
        }
        let mut credited = BTreeMap::new();
        for (entry_index, earlier_rows) in rows_by_entry {
            let entry = &self.entries[entry_index];
            match client.execute_with_sequence(&entry.to_command(), entry.sequence).await {
                Err(ClientError::Rejected(Rejection::SequenceReused { .. })) => continue,
                Err(ClientError::Rejected(rejection)) if rejection.is_recorded() => continue,
                result => result?,
            };
            for (index, deposit) in earlier_rows {
                if rows[index].deposit != *deposit {
                    let row = index as u32;
                    return Err(ClientError::Rejected(Rejection::ReferenceReused { row }));
                }
                credited.insert(index, entry.sequence);
            }
        }
        Ok(credited)
    }
}
