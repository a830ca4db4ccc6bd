//! The holders of an asset, which only its issuer and its paying agent may read.

use std::time::Duration;

use kairn_protocol::{AssetId, BatchId, HolderRecord, InstrumentView, Principal, RecordPoint};
use tonic::Status;

use crate::{
    node::Node,
    service::{access::Access, history, to_invalid_argument, to_unavailable},
};

/// How long a read of the current state waits for a batch whose funding has closed.
const SETTLE_TIMEOUT: Duration = Duration::from_secs(5);

pub(super) async fn get_instrument(
    access: &Access,
    asset: AssetId,
) -> Result<InstrumentView, Status> {
    access.synchronize_admission().await?;
    Ok(access.node.get_directory().get_instrument(asset))
}

pub(super) async fn find_holders(
    access: &Access,
    asset: AssetId,
    batch: RecordPoint,
) -> Result<Option<HolderRecord>, Status> {
    access.synchronize_settlement().await?;
    check_permission(access, asset)?;
    let record = match batch {
        RecordPoint::Latest => read_latest(access, asset).await?,
        _ => {
            access.node.holder_records.wait_for_writes().await;
            access.run_history_read(move |node| read_stored(node, asset, batch)).await?
        }
    };
    // The read may have waited, and so have passed a change of the key or of the paying agent.
    access.check_key().and_then(|()| check_permission(access, asset)).map(|()| record)
}

fn check_permission(access: &Access, asset: AssetId) -> Result<(), Status> {
    let directory = access.node.get_directory();
    let is_permitted = match access.principal {
        Principal::Issuer(issuer) => directory.get_issuer(asset) == Some(issuer),
        Principal::Member(member) => directory.get_instrument(asset).paying_agent == Some(member),
        _ => false,
    };
    let message = "only an asset's issuer and its paying agent may read its holders";
    is_permitted.then_some(()).ok_or_else(|| Status::permission_denied(message))
}

async fn read_latest(access: &Access, asset: AssetId) -> Result<Option<HolderRecord>, Status> {
    loop {
        let read = move |node: &Node| {
            let settlement = node.settlement.lock();
            let closed_batch = settlement.proposal().map(|proposal| proposal.result.batch_id);
            let copy = settlement.copy_holders(asset);
            drop(settlement);
            let copy = copy.ok_or(closed_batch)?;
            // To read an item costs about as much as to send a byte of history.
            node.read_pacer.charge_bytes(copy.count_items());
            Ok::<_, Option<BatchId>>(copy.iter_records().next())
        };
        let closed_batch = match access.run_history_read(read).await {
            Ok(record) => return Ok(record),
            Err(closed_batch) => closed_batch
                .ok_or_else(|| to_invalid_argument("no batch has settled under rules 6 yet"))?,
        };
        let mut progress = access.node.progress.settlement.subscribe();
        let settled = progress.wait_for(|_| access.node.history.get_sealed_batch() >= closed_batch);
        if tokio::time::timeout(SETTLE_TIMEOUT, settled).await.is_err() {
            return Err(to_unavailable(format!(
                "batch {closed_batch} has closed, and has not settled"
            )));
        }
    }
}

fn read_stored(
    node: &Node,
    asset: AssetId,
    batch: RecordPoint,
) -> Result<Option<HolderRecord>, Status> {
    let files = &node.holder_records.files;
    for file in files.find_files(batch).map_err(to_unavailable)? {
        let Some(report) = history::find_report(node, file.batch_id)? else { continue };
        let digest = report.certificate.result.compute_digest();
        if let Some(record) = files.read_record(file, digest, asset).map_err(to_unavailable)? {
            node.read_pacer.charge_bytes(size_of_val(&record.pending_trades[..]));
            return Ok(Some(record));
        }
    }
    Ok(None)
}
