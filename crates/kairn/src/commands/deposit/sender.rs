//! Sends deposits in commands, so that each reference is credited once.

use std::{path::Path, sync::Arc};

use anyhow::{Context, bail};
use kairn_client::{Client, ClientError, Directory};
use kairn_protocol::{
    Capability, Command, Outcome, Receipt, ReferencedDeposit, Rejection,
    limits::{MAX_COMMAND_BYTES, MAX_DEPOSIT_REFERENCE_BYTES},
};

use super::legacy::{Journal, UnreferencedDeposits};
use crate::{
    commands::operator::rules::require_capability, exit::DefiniteFailure, session::ClientFactory,
};

/// The other fields of a row take fewer bytes than the longest reference.
pub(super) const MAX_ROWS_PER_COMMAND: usize =
    MAX_COMMAND_BYTES / (2 * MAX_DEPOSIT_REFERENCE_BYTES);

pub(super) struct Sender<'a> {
    client: &'a Client,
    /// Present if this machine made deposits before rules 4.
    journal: Option<Journal>,
    /// No command from this sequence on had applied before this run.
    first_free_sequence: u64,
    /// Whether only `--sequence` says which earlier deposit this one repeats.
    pub(super) is_identified_by_sequence: bool,
    /// Whether to refuse a row that may repeat a deposit whose reference neither the ledger nor the
    /// journal has.
    pub(super) refuses_possible_repeats: bool,
    /// Read once, before this run's first command.
    unreferenced: Option<UnreferencedDeposits>,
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
        let mut network = require_capability(client, Capability::RequestKeys).await?;
        let history_epoch = network.epochs.pop().unwrap_or_default().id;
        let journal = (journal_file.try_exists()?)
            .then(|| Journal::open(journal_file, directory, create_client, history_epoch))
            .transpose();
        let journal = journal.with_context(|| {
            format!("cannot use the deposit journal {} (see --journal)", journal_file.display())
        })?;
        Ok(Self {
            client,
            journal,
            first_free_sequence: client.get_identity().await?.next_sequence,
            is_identified_by_sequence: false,
            refuses_possible_repeats: false,
            unreferenced: None,
            finished_count: 0,
            duplicate_indexes: Vec::new(),
        })
    }

    /// Sends `rows` in order, under consecutive sequences. The `row` of a
    /// [`Rejection::ReferenceReused`] counts from `finished_count`.
    pub(super) async fn send_rows(
        &mut self,
        rows: &[ReferencedDeposit],
        first_sequence: u64,
    ) -> anyhow::Result<()> {
        for (chunk, sequence) in rows.chunks(MAX_ROWS_PER_COMMAND).zip(first_sequence..) {
            let mut duplicates = self.send_chunk(chunk, sequence, rows).await?;
            duplicates.sort_unstable();
            self.duplicate_indexes.extend(duplicates.iter().map(|it| self.finished_count + it));
            self.finished_count += chunk.len();
        }
        Ok(())
    }

    async fn check_rows_are_new(
        &mut self,
        rows: &[ReferencedDeposit],
        all_rows: &[ReferencedDeposit],
    ) -> anyhow::Result<()> {
        let unreferenced = match &mut self.unreferenced {
            Some(deposits) => deposits,
            empty => {
                // The journal goes first, so that the history has every deposit that it explains.
                let known = match &mut self.journal {
                    Some(journal) => journal.list_credited_deposits(all_rows).await?,
                    None => Vec::new(),
                };
                empty.insert(UnreferencedDeposits::read(self.client, &known).await.context(
                    "cannot compare the deposit with those before rules 4, which needs two replicas; \
                     repeat it once they serve",
                )?)
            }
        };
        if let Some(index) = unreferenced.find_possible_repeat(rows.iter().map(|it| it.deposit)) {
            bail!(DefiniteFailure(format!(
                "stopped after {} rows: the member, asset and amount of {:?} equal those of a deposit \
                 that was credited before rules 4, and that this machine's journal does not \
                 confirm, so it may be a repeat; check `kairn movements`, and if it is a further \
                 deposit, pass --new",
                self.finished_count, rows[index].reference
            )));
        }
        Ok(())
    }

    /// The ledger's references make a new sequence safe.
    fn may_change_sequence(&self, rejection: &Rejection) -> bool {
        match rejection {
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
        all_rows: &[ReferencedDeposit],
    ) -> anyhow::Result<Vec<usize>> {
        let credited = match &mut self.journal {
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
        let rows: Vec<_> = indexes.iter().map(|index| chunk[*index].clone()).collect();
        if self.refuses_possible_repeats {
            self.check_rows_are_new(&rows, all_rows).await?;
        }
        // The look-up in the journal may have cancelled this sequence.
        let sequence = match &self.journal {
            Some(journal) if journal.has_cancelled(sequence) => {
                self.client.reserve_sequences(1).await?
            }
            _ => sequence,
        };
        let command = Command::DepositOnce(rows);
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
