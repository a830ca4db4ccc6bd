//! Keeps one opaque checkpoint for each member.
//!
//! Nothing is synced: the member's signature reveals a torn file, and its stream can rebuild the contents.

use std::{
    path::PathBuf,
    sync::{Arc, atomic::Ordering},
    time::Duration,
};

use futures::{StreamExt, stream};
use kairn_api::{
    MAX_CHECKPOINT_BYTES,
    proto::{
        CheckpointPiece, LoadCheckpointRequest, StoreCheckpointResponse,
        checkpoints_server::Checkpoints,
    },
};
use kairn_protocol::Principal;
use tonic::{Request, Response, Status, Streaming};

use super::{
    ResponseStream, SettlementService,
    access::Access,
    errors::{to_invalid_argument, to_unavailable},
};
use crate::node::Node;

const DIRECTORY_NAME: &str = "member-checkpoints";
const PIECE_TIMEOUT: Duration = Duration::from_secs(10);
/// A checkpoint may have this size, and [`BYTES_PER_TRADE`] for each of the member's waiting or parked trades.
const BASE_CHECKPOINT_BYTES: usize = 64 << 20;
const BYTES_PER_TRADE: usize = 256;
const READ_BYTES: u64 = 256 << 10;

fn compute_max_bytes(node: &Node, principal: Principal) -> usize {
    let backlogs = node.settlement.lock().list_member_backlogs();
    let own = backlogs.iter().find(|backlog| Principal::Member(backlog.member) == principal);
    let trade_count = own.map_or(0, |backlog| backlog.trade_count as usize);
    MAX_CHECKPOINT_BYTES.min(BASE_CHECKPOINT_BYTES + trade_count * BYTES_PER_TRADE)
}

impl SettlementService {
    /// Returns the caller's access, and the path of its checkpoint.
    fn locate_checkpoint(&self, mut access: Access) -> Result<(Access, PathBuf), Status> {
        let Principal::Member(member) = access.principal else {
            return Err(Status::permission_denied("only a member has a checkpoint"));
        };
        // The call holds as much memory as a submit stream.
        access.reserve_submit_stream()?;
        access.check_current()?;
        let path = access.node.config.data_directory.join(DIRECTORY_NAME).join(member.to_string());
        Ok((access, path))
    }
}

#[tonic::async_trait]
impl Checkpoints for SettlementService {
    type LoadStream = ResponseStream<CheckpointPiece>;

    async fn store(
        &self,
        request: Request<Streaming<CheckpointPiece>>,
    ) -> Result<Response<StoreCheckpointResponse>, Status> {
        let (access, path) = self.locate_checkpoint(self.authenticate(&request).await?)?;
        if access.node.relay.is_disk_full.load(Ordering::Relaxed) {
            return Err(to_unavailable("the replica's disk is nearly full"));
        }
        let temporary_path = path.with_extension("tmp");
        let create = move |node: &Node| {
            let file_system = &node.environment.file_system;
            file_system.create_directory(&node.config.data_directory.join(DIRECTORY_NAME))?;
            file_system.create_file(&temporary_path)
        };
        let file = access.run_read(create).await.map_err(to_unavailable)?;
        let (mut pieces, mut offset, mut is_complete) = (request.into_inner(), 0, false);
        let mut max_bytes = None;
        while !is_complete {
            let piece = tokio::time::timeout(PIECE_TIMEOUT, pieces.message()).await;
            let CheckpointPiece { bytes, is_last } = (piece.map_err(to_unavailable)??)
                .ok_or_else(|| to_invalid_argument("no piece has is_last"))?;
            let (file, end_offset) = (file.clone(), offset + bytes.len());
            if end_offset > BASE_CHECKPOINT_BYTES && max_bytes.is_none() {
                let principal = access.principal;
                max_bytes =
                    Some(access.run_read(move |node| compute_max_bytes(node, principal)).await);
            }
            if let Some(max_bytes) = max_bytes.filter(|max_bytes| end_offset > *max_bytes) {
                return Err(to_invalid_argument(format!("it exceeds {max_bytes} bytes")));
            }
            // Otherwise the rename sends the whole file to the disk at once, ahead of the log's syncs.
            let write = move |_: &Node| {
                file.write_all_at(&bytes, offset as u64)?;
                file.start_writeback()
            };
            access.run_read(write).await.map_err(to_unavailable)?;
            (offset, is_complete) = (end_offset, is_last);
        }
        let rename = move |node: &Node| {
            file.evict_prefix(offset as u64);
            node.environment.file_system.rename_file(&path.with_extension("tmp"), &path)
        };
        access.check_key()?;
        access.run_read(rename).await.map_err(to_unavailable)?;
        Ok(Response::new(StoreCheckpointResponse {}))
    }

    async fn load(
        &self,
        request: Request<LoadCheckpointRequest>,
    ) -> Result<Response<Self::LoadStream>, Status> {
        let (access, path) = self.locate_checkpoint(self.authenticate(&request).await?)?;
        let open = move |node: &Node| {
            let file = node.environment.file_system.open_file_read_only(&path)?;
            file.get_length().map(|length| (file, length))
        };
        let Ok((file, length)) = access.run_read(open).await else {
            return Ok(Response::new(stream::empty().boxed()));
        };
        let access = Arc::new(access);
        let pieces = stream::iter((0..length).step_by(READ_BYTES as usize)).then(move |offset| {
            let (access, file) = (access.clone(), file.clone());
            let read = move |_: &Node| {
                let mut bytes = vec![0; (length - offset).min(READ_BYTES) as usize];
                file.read_exact_at(&mut bytes, offset).map_err(to_unavailable)?;
                Ok(CheckpointPiece { bytes: bytes.into(), is_last: length - offset <= READ_BYTES })
            };
            async move {
                let piece = access.run_read(read).await;
                access.check_key().and(piece)
            }
        });
        Ok(Response::new(pieces.boxed()))
    }
}
