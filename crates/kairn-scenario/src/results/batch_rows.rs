//! One batch's rows of `positions.csv`, `transfers.csv` and `exclusions.csv`.

use kairn_protocol::{BatchId, Exclusion, MemberId, Position, Statement};

use super::{OutputError, TableWriter, names::Names};

pub(super) fn write_positions(
    table: &mut TableWriter,
    names: &Names,
    batch_id: BatchId,
    members: &[(MemberId, Vec<Position>)],
) -> Result<(), OutputError> {
    for (member, positions) in members {
        for position in positions {
            let row = table.push_integer(batch_id.0).push_name(names.get_bic(*member));
            row.push_name(names.get_asset_name(position.asset))
                .push_integer(position.net)
                .end_row()?;
        }
    }
    Ok(())
}

/// Writes each transfer from its sender's statement.
pub(super) fn write_transfers(
    table: &mut TableWriter,
    names: &Names,
    statements: &[Statement],
) -> Result<(), OutputError> {
    for Statement { batch_id, member, transfers, .. } in statements {
        for transfer in transfers.iter().filter(|transfer| transfer.amount < 0) {
            let row =
                table.push_integer(batch_id.0).push_name(names.get_asset_name(transfer.asset));
            row.push_name(names.get_bic(*member)).push_name(names.get_bic(transfer.counterparty));
            row.push_integer(transfer.amount.unsigned_abs()).end_row()?;
        }
    }
    Ok(())
}

pub(super) fn write_exclusions(
    table: &mut TableWriter,
    names: &Names,
    batch_id: BatchId,
    exclusions: &[Exclusion],
) -> Result<(), OutputError> {
    for Exclusion { member, round, asset, shortfall } in exclusions {
        let row = table.push_integer(batch_id.0).push_name(names.get_bic(*member));
        row.push_integer(*round).push_name(names.get_asset_name(*asset));
        row.push_integer(*shortfall).end_row()?;
    }
    Ok(())
}
