//! What an issuer may read: the supply of its assets, and each change of it.

use kairn_protocol::{
    Answer, AssetAmount, AssetId, Command, Deposit, Event, LogIndex, Outcome, Principal, Receipt,
    RecordedCommand, StreamId, SupplyMovement, decode_events,
};
use tonic::Status;

use crate::{
    node::Node,
    service::{access::Access, errors::to_unavailable, history::read_page},
};

/// About how much of the network stream one query reads.
const MAX_READ_BYTES: usize = 256 << 10;

/// Prepares a linearizable read, and returns a test of whether the caller may read an asset.
async fn create_asset_filter(
    access: &Access,
) -> Result<impl Fn(&Node, AssetId) -> bool + use<>, Status> {
    let issuer = match access.principal {
        Principal::Issuer(issuer) => Some(issuer),
        Principal::Auditor(_) => None,
        other => {
            return Err(Status::permission_denied(format!(
                "{other} is not an issuer or an auditor"
            )));
        }
    };
    access.synchronize_settlement().await?;
    Ok(move |node: &Node, asset| {
        issuer.is_none() || node.directory.read().get_issuer(asset) == issuer
    })
}

pub(super) async fn get_supply(access: &Access) -> Result<Answer, Status> {
    let is_readable = create_asset_filter(access).await?;
    let read_supply = move |node: &Node| {
        // `Settlement` publishes its index before it unlocks.
        let settlement = node.settlement.lock();
        let log_index = node.progress.settlement.borrow().index;
        let assets = (0..node.get_directory().asset_count() as u32).map(AssetId);
        let supplies =
            assets.map(|asset| AssetAmount { asset, amount: settlement.get_supply(asset) });
        let supplies = supplies.filter(|it| it.amount > 0 && is_readable(node, it.asset)).collect();
        Answer::Supply { log_index, supplies }
    };
    Ok(access.run_read(read_supply).await)
}

pub(super) async fn list_movements(
    access: &Access,
    after_index: LogIndex,
    max_index: LogIndex,
) -> Result<Answer, Status> {
    let is_readable = create_asset_filter(access).await?;
    let read_movements = move |node: &Node| {
        let max_index = max_index.min(node.history.get_through_index());
        let (mut movements, mut through_index, mut read_bytes) = (Vec::new(), after_index, 0);
        while through_index < max_index && read_bytes < MAX_READ_BYTES {
            let page = read_page(node, StreamId::NETWORK, through_index, MAX_READ_BYTES)?;
            for event in decode_events(&page.frames) {
                let (log_index, event) = event.map_err(to_unavailable)?;
                movements.extend(list_event_movements(log_index, event));
            }
            through_index = page.through_index.min(max_index);
            read_bytes += page.frames.len();
        }
        movements.retain(|it| it.log_index <= through_index && is_readable(node, it.asset));
        Ok(Answer::Movements { through_index, movements })
    };
    access.run_history_read(read_movements).await
}

fn list_event_movements(log_index: LogIndex, event: Event) -> impl Iterator<Item = SupplyMovement> {
    let (is_deposit, rows) = match event {
        Event::Redeemed { member, withdrawal: AssetAmount { asset, amount } } => {
            (false, vec![(Deposit { member, asset, amount }, None)])
        }
        Event::CommandRecorded(recorded) => (true, list_credits(&recorded)),
        _ => (false, Vec::new()),
    };
    rows.into_iter().map(move |(Deposit { member, asset, amount }, reference)| SupplyMovement {
        log_index,
        is_deposit,
        member,
        asset,
        amount,
        reference,
    })
}

/// Returns the deposits that a command credited, with their references.
fn list_credits(recorded: &RecordedCommand) -> Vec<(Deposit, Option<String>)> {
    match (recorded.command.decode_command(), &recorded.outcome) {
        (Ok(Command::Deposit(deposits)), Outcome::Applied(_)) => {
            deposits.into_iter().map(|deposit| (deposit, None)).collect()
        }
        (
            Ok(Command::DepositOnce(rows)),
            Outcome::Applied(Receipt::Deposits { duplicate_rows }),
        ) => {
            let credited =
                (0..).zip(rows).filter(|it| duplicate_rows.binary_search(&it.0).is_err());
            credited.map(|(_, row)| (row.deposit, Some(row.reference))).collect()
        }
        _ => Vec::new(),
    }
}
