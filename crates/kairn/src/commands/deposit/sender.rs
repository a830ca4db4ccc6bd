//! Sends deposits in commands, so that each reference is credited once under any rules.

use std::{path::Path, sync::Arc};

use anyhow::Context;
use kairn_client::{Client, ClientError, Directory};
use kairn_protocol::{
    Command, Outcome, RULES_4, Receipt, ReferencedDeposit, Rejection,
    limits::{MAX_COMMAND_BYTES, MAX_COMMAND_ITEMS, MAX_DEPOSIT_REFERENCE_BYTES},
};

use super::journal::Journal;
use crate::session::{ClientFactory, find_network_view};

/// The other fields of a row take fewer bytes than the longest reference.
const MAX_REFERENCED_ROWS: usize = MAX_COMMAND_BYTES / (2 * MAX_DEPOSIT_REFERENCE_BYTES);

pub(super) struct Sender<'a> {
    client: &'a Client,
    has_ledger_references: bool,
    /// From rules 4, it is only read, for the deposits that preceded the activation.
    journal: Option<Journal>,
    /// No command from this sequence on had applied before this run.
    first_free_sequence: u64,
    /// Whether only `--sequence` says which earlier deposit this one repeats.
    pub(super) is_identified_by_sequence: bool,
    /// The number of leading rows that are known to be credited, now or earlier.
    pub(super) finished_count: usize,
    /// The indexes of the rows that had been credited earlier.
    pub(super) duplicate_indexes: Vec<usize>,
}

impl<'a> Sender<'a> {
    pub(super) async fn new(
        client: &'a Client,
        directory: Arc<Directory>,
        create_client: ClientFactory,
        journal_file: &Path,
    ) -> anyhow::Result<Self> {
        let has_ledger_references =
            find_network_view(client).await?.is_some_and(|it| it.rules_version >= RULES_4);
        let needs_journal = !has_ledger_references || journal_file.try_exists()?;
        let journal = needs_journal
            .then(|| Journal::open(journal_file, directory, create_client))
            .transpose();
        let journal = journal.with_context(|| {
            format!("cannot use the deposit journal {} (see --journal)", journal_file.display())
        })?;
        Ok(Self {
            client,
            has_ledger_references,
            journal,
            first_free_sequence: client.get_identity().await?.next_sequence,
            is_identified_by_sequence: false,
            finished_count: 0,
            duplicate_indexes: Vec::new(),
        })
    }

    pub(super) fn get_rows_per_command(&self) -> usize {
        if self.has_ledger_references { MAX_REFERENCED_ROWS } else { MAX_COMMAND_ITEMS }
    }

    /// Sends `rows` in order, under consecutive sequences. The `row` of a
    /// [`Rejection::ReferenceReused`] counts from `finished_count`.
    pub(super) async fn send_rows(
        &mut self,
        rows: &[ReferencedDeposit],
        first_sequence: u64,
    ) -> anyhow::Result<()> {
        for (chunk, sequence) in rows.chunks(self.get_rows_per_command()).zip(first_sequence..) {
            let mut duplicates = self.send_chunk(chunk, sequence).await?;
            duplicates.sort_unstable();
            self.duplicate_indexes.extend(duplicates.iter().map(|it| self.finished_count + it));
            self.finished_count += chunk.len();
        }
        Ok(())
    }

    /// The ledger's references make a new sequence safe.
    fn may_change_sequence(&self, rejection: &Rejection) -> bool {
        self.has_ledger_references
            && match rejection {
                Rejection::SequenceOutsideWindow { .. } => true,
                Rejection::SequenceReused { .. } => !self.is_identified_by_sequence,
                _ => false,
            }
    }

    /// Returns the indexes of the rows that a command with another sequence had credited.
    async fn send_chunk(
        &mut self,
        chunk: &[ReferencedDeposit],
        sequence: u64,
    ) -> anyhow::Result<Vec<usize>> {
        let credited = match &self.journal {
            Some(journal) => journal.find_credited_rows(chunk).await?,
            None => Default::default(),
        };
        let indexes: Vec<_> = (0..chunk.len()).filter(|it| !credited.contains_key(it)).collect();
        let duplicates = credited
            .into_iter()
            .filter(|(_, earlier)| *earlier != sequence && *earlier < self.first_free_sequence);
        let mut duplicates: Vec<_> = duplicates.map(|(index, _)| index).collect();
        if indexes.is_empty() {
            return Ok(duplicates);
        }
        let rows = indexes.iter().map(|index| chunk[*index].clone()).collect();
        let command = match self.journal.as_mut().filter(|_| !self.has_ledger_references) {
            Some(journal) => {
                journal.append_entry(sequence, rows).context("cannot write the deposit journal")?
            }
            None => Command::DepositOnce(rows),
        };
        let mut result = match self.client.submit_with_sequence(&command, sequence).await? {
            Outcome::Rejected(rejection) if self.may_change_sequence(&rejection) => {
                self.client.execute(&command).await
            }
            outcome => Client::convert_outcome(outcome, sequence),
        };
        if let Err(ClientError::Rejected(Rejection::ReferenceReused { row })) = &mut result {
            *row = indexes[*row as usize] as u32;
        }
        if let Receipt::Deposits { duplicate_rows } = result? {
            duplicates.extend(duplicate_rows.iter().map(|row| indexes[*row as usize]));
        }
        Ok(duplicates)
    }
}
