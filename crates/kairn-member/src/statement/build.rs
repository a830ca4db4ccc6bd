//! Builds a daily statement from the archive.

use std::{collections::BTreeSet, ops::RangeInclusive};

use kairn_protocol::{BatchId, Genesis, NetworkId, Statement, TradeDate, encode};

use super::{
    FORMAT_WITH_DIRECTORY, FORMAT_WITHOUT_DIRECTORY, Proof, apply_batch, describe_batch,
    directory::CertifiedDirectory,
};
use crate::{
    BooksError, Checkpoint, MemberError,
    api::{
        names::{Names, describe_roll_reason},
        types::{BalanceLine, CounterpartyLine, DailyStatement, PendingLine, U64},
    },
    books::{Amounts, Backlog, StatementRecord},
    disk::Disk,
};

/// The most bytes of certified statements in one daily statement, whose JSON is about ten times
/// that.
const MAX_PROOF_BYTES: usize = 32 << 20;

#[derive(Debug, thiserror::Error)]
pub(crate) enum ReadError {
    #[error("the member has no settled batch in this range on {0}")]
    NoBatches(TradeDate),
    #[error(
        "the statement is too large; request it in parts, the first with last_batch={last_batch}"
    )]
    TooLarge { last_batch: BatchId },
    #[error(
        "a file under statements/ is missing; remove the checkpoint file and restart to rebuild it"
    )]
    MissingFile,
    #[error(transparent)]
    Disk(#[from] MemberError),
    #[error("the stored statements are inconsistent: {0}")]
    Inconsistent(#[from] BooksError),
}

pub(crate) struct Day {
    network_id: NetworkId,
    date: TradeDate,
    opening: Amounts,
    closing: Amounts,
    /// The opened form of each record of `proof`. It is not empty.
    statements: Vec<Statement>,
    proof: Proof,
    backlog: Option<Backlog>,
}

fn read_record(
    disk: &Disk,
    date: TradeDate,
    batch_id: BatchId,
) -> Result<StatementRecord, ReadError> {
    disk.read_statement(date, batch_id)?.ok_or(ReadError::MissingFile)
}

/// Reads the part of `date` that is in `batches`. The archive must hold the batch of `checkpoint`.
pub(crate) fn read_day(
    disk: &Disk,
    genesis: &Genesis,
    checkpoint: Checkpoint,
    date: TradeDate,
    batches: RangeInclusive<BatchId>,
) -> Result<Day, ReadError> {
    let mut dates = disk.list_dates()?;
    dates.retain(|date| *date <= checkpoint.date);
    let date_index = dates.binary_search(&date).map_err(|_| ReadError::NoBatches(date))?;
    let opening = disk.read_opening(date)?.ok_or(ReadError::MissingFile)?;
    let (last_of_date, backlog) = match dates.get(date_index + 1) {
        Some(next_date) => {
            let next = disk.read_opening(*next_date)?.ok_or(ReadError::MissingFile)?;
            (next.first_batch.0 - 1, next.backlog)
        }
        None => (checkpoint.settled_batch.0, checkpoint.backlog),
    };
    let first_batch = opening.first_batch.max(*batches.start());
    let last_batch = BatchId(last_of_date).min(*batches.end());
    if first_batch > last_batch {
        return Err(ReadError::NoBatches(date));
    }
    let previous_date =
        if first_batch > opening.first_batch { Some(&date) } else { dates[..date_index].last() };
    let previous = previous_date
        .map(|date| read_record(disk, *date, BatchId(first_batch.0 - 1)))
        .transpose()?;
    let previous = previous.map(|record| record.certified);
    let first_proven =
        previous.as_ref().map_or(first_batch, |certified| certified.certificate.result.batch_id);
    let signer_changes = checkpoint.signers.truncate(genesis, first_proven).changes;

    let mut day = Day {
        network_id: checkpoint.signers.network_id,
        date,
        opening: Amounts::default(),
        closing: opening.balances,
        statements: Vec::new(),
        proof: Proof { signer_changes, previous, records: Vec::new() },
        backlog: (last_batch.0 == last_of_date).then_some(backlog),
    };
    let mut proof_bytes = 0;
    for batch_id in (opening.first_batch.0..=last_batch.0).map(BatchId) {
        if batch_id == first_batch {
            day.opening = day.closing.clone();
        } else if proof_bytes > MAX_PROOF_BYTES {
            return Err(ReadError::TooLarge { last_batch: BatchId(batch_id.0 - 1) });
        }
        let record = read_record(disk, date, batch_id)?;
        let statement =
            record.certified.open_statement(checkpoint.member).map_err(BooksError::from)?;
        apply_batch(&mut day.closing, &record.movements, &statement)?;
        if batch_id >= first_batch {
            proof_bytes += record.certified.statement.len();
            day.statements.push(statement);
            day.proof.records.push(record);
        }
    }
    Ok(day)
}

pub(crate) fn build_statement(names: &Names, day: &Day) -> DailyStatement {
    let records = &day.proof.records;
    let transfers = day.statements.iter().flat_map(|statement| &statement.transfers);
    let moved =
        records.iter().flat_map(|record| &record.movements).flat_map(|movement| &movement.amounts);
    let mut assets: BTreeSet<_> = day.opening.iter_assets().collect();
    assets.extend(
        moved.map(|item| item.asset).chain(transfers.clone().map(|transfer| transfer.asset)),
    );
    let balances = assets.into_iter().map(|asset| BalanceLine {
        asset: names.get_asset_name(asset),
        asset_id: asset.0,
        opening: U64(day.opening.get(asset)),
        closing: U64(day.closing.get(asset)),
    });
    let counterparties: BTreeSet<_> = transfers.map(|transfer| transfer.counterparty).collect();
    let counterparties = counterparties
        .into_iter()
        .map(|member| CounterpartyLine { bic: names.get_bic(member), member_id: member.0 });
    let batches = records.iter().zip(&day.statements);
    let pending = day.backlog.as_ref().map(|backlog| {
        let lines = backlog.iter_pending().map(|pending| PendingLine {
            trade: names.describe_trade(&pending.trade),
            roll_reason: pending.roll_reason.map(describe_roll_reason).unwrap_or_default(),
        });
        lines.collect()
    });
    let (format_version, proof) = match day.proof.get_context() {
        Some(context) => {
            (FORMAT_WITH_DIRECTORY, encode(&(&day.proof, CertifiedDirectory::new(names, context))))
        }
        None => (FORMAT_WITHOUT_DIRECTORY, encode(&day.proof)),
    };
    DailyStatement {
        format_version,
        network_id: day.network_id.to_string(),
        bic: names.get_bic(names.member),
        member_id: names.member.0,
        date: day.date.to_string(),
        first_batch: day.statements[0].batch_id.0,
        last_batch: day.statements[day.statements.len() - 1].batch_id.0,
        balances: balances.collect(),
        counterparties: counterparties.collect(),
        movements: batches
            .flat_map(|(record, statement)| describe_batch(names, &record.movements, statement))
            .collect(),
        pending,
        proof: hex::encode(proof),
    }
}
