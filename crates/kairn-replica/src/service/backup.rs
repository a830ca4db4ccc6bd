//! Gives an auditor's key the snapshot, the log after it, and history chunks, for a backup.

use bytes::Bytes;
use kairn_protocol::{decode, encode};
use kairn_storage::Snapshot;
use tonic::{Request, Response, Status};

use super::{
    SettlementService,
    access::Access,
    errors::{to_invalid_argument, to_unavailable},
};
use crate::{
    backup::{BackupOffer, BackupRequest},
    node::Node,
    peer::{
        FILE_READ_BYTES,
        proto::{Encoded, backup_server::Backup},
    },
};

#[tonic::async_trait]
impl Backup for SettlementService {
    async fn read(&self, request: Request<Encoded>) -> Result<Response<Encoded>, Status> {
        let access = self.authenticate(&request).await?;
        if !access.is_auditor() {
            let message = format!("a backup needs an auditor's key, not {}'s", access.principal);
            return Err(Status::permission_denied(message));
        }
        access.check_current()?;
        let request = decode(&request.get_ref().postcard).map_err(to_invalid_argument)?;
        Ok(Response::new(Encoded { postcard: answer_request(&access, request).await?.into() }))
    }
}

async fn answer_request(access: &Access, request: BackupRequest) -> Result<Vec<u8>, Status> {
    let node = &access.node;
    let file_bytes = match request {
        BackupRequest::Begin => {
            // The snapshot is read first, so that it is not ahead of `last_index`.
            let snapshot = node.snapshots.store.get_latest().as_ref().map(Snapshot::to_manifest);
            let last_index = access.synchronize_admission().await?;
            return Ok(encode(&BackupOffer { snapshot, last_index }));
        }
        BackupRequest::ReadLog { snapshot_index, range } => {
            node.snapshots.extend_retention(snapshot_index);
            let end = range.end.min(node.progress.admission.borrow().index + 1);
            if range.start >= end {
                return Err(to_invalid_argument(format!("log range {range:?} is not committed")));
            }
            let records = node.consensus.read_records(range.start..end).await;
            return Ok(encode(&records.map_err(to_unavailable)?));
        }
        BackupRequest::ReadSnapshotFile { snapshot_index, digest, offset } => {
            node.snapshots.extend_retention(snapshot_index);
            let read =
                move |node: &Node| node.snapshots.store.read_bytes(digest, offset, FILE_READ_BYTES);
            access.run_history_read(read).await
        }
        BackupRequest::ReadChunk { batch_id, offset } => {
            let read = move |node: &Node| {
                node.history.open_chunk(batch_id)?.read_bytes(offset, FILE_READ_BYTES)
            };
            access.run_history_read(read).await
        }
    };
    let file_bytes = file_bytes.map_err(to_unavailable)?;
    node.read_pacer.charge_bytes(file_bytes.len());
    Ok(encode(&Bytes::from(file_bytes)))
}
