//! Answers other replicas.

use std::sync::{Arc, atomic::Ordering};

use bytes::Bytes;
use kairn_api::Caller;
use kairn_consensus::Peers;
use kairn_gateway::{decode_bundle, link::proto::Bundle};
use kairn_protocol::{ReplicaId, decode, encode};
use tokio::sync::Semaphore;
use tonic::{Request, Response, Status, Streaming};

use super::{
    FILE_READ_BYTES, MAX_MESSAGE_BYTES, PeerHealth, PeerRequest,
    growth::handle_growth_report,
    growth_attestation::{handle_growth_attestation, sign_growth_attestation},
    proto::{
        Encoded,
        peer_server::{Peer, PeerServer},
    },
};
use crate::{
    durability,
    node::Node,
    service::{find_report, to_invalid_argument, to_unavailable},
    status::get_status,
};

/// A read of the archive can take until its timeout, and the stages need the same threads.
const MAX_HISTORY_READS: usize = 4;

/// The semaphore limits the reads of history.
pub(crate) struct PeerService(Arc<Node>, Arc<Semaphore>);

pub(crate) fn create_server(node: Arc<Node>) -> PeerServer<PeerService> {
    let service = PeerService(node, Arc::new(Semaphore::new(MAX_HISTORY_READS)));
    PeerServer::new(service).max_decoding_message_size(MAX_MESSAGE_BYTES)
}

impl PeerService {
    fn identify(&self, caller: &Caller) -> Result<ReplicaId, Status> {
        let replica = self.0.peers.authorize_caller(&caller.0);
        replica.ok_or_else(|| Status::permission_denied("the caller is not a replica"))
    }

    /// A key that only the network file or a peer names may be of a history that a restore abandoned.
    fn authorize(&self, caller: &Caller) -> Result<(), Status> {
        let (node, id) = (&self.0, self.identify(caller)?);
        if node.get_directory().has_replica(id) || node.consensus.is_member(id) {
            return Ok(());
        }
        Err(Status::permission_denied(format!("replica {id} is not in the ledger or the log")))
    }

    /// Caches each bundle that has an id, and passes every bundle to `handle_bundle`.
    async fn receive_bundles(
        &self,
        request: Request<Streaming<Bundle>>,
        handle_bundle: impl Fn(Bundle) -> Result<(), Status>,
    ) -> Result<Response<Encoded>, Status> {
        let caller = Caller::from_request(&request)?;
        self.authorize(&caller)?;
        let mut bundles = request.into_inner();
        while let Some(bundle) = bundles.message().await? {
            self.authorize(&caller)?;
            self.0.broadcast.cache_bundle(&bundle);
            handle_bundle(bundle)?;
        }
        Ok(Response::new(Encoded::default()))
    }

    async fn read_history<T: Send + 'static>(
        &self,
        read: impl FnOnce(&Node) -> T + Send + 'static,
    ) -> T {
        let permit = self.1.clone().acquire_owned().await;
        let read_with_permit = move |node: &Node| {
            let _permit = permit;
            read(node)
        };
        self.0.run_blocking(read_with_permit).await
    }

    async fn answer(&self, request: PeerRequest) -> Result<Vec<u8>, Status> {
        let node = &self.0;
        let file_bytes = match request {
            PeerRequest::Health => {
                return Ok(encode(&PeerHealth {
                    status: get_status(node),
                    ack_counts: node.intake.metrics.lock().ack_latency.counts,
                    retired: None,
                    is_disk_low: node.health.is_disk_low.load(Ordering::Relaxed),
                    replicas: node.get_directory().list_replicas(),
                }));
            }
            PeerRequest::Attest(subject) => {
                return Ok(encode(&node.attestations.wait_for(subject).await));
            }
            PeerRequest::ReadSnapshotFile { index, digest, offset } => {
                node.snapshots.extend_retention(index);
                node.run_blocking(move |node| {
                    node.snapshots.store.read_bytes(digest, offset, FILE_READ_BYTES)
                })
                .await
            }
            PeerRequest::SnapshotManifest => {
                return Ok(encode(&node.snapshots.store.get_latest().map(|it| it.to_manifest())));
            }
            PeerRequest::HasWholeLog => {
                let log = node.consensus.get_progress();
                return Ok(encode(
                    &(log.first_log_index == Some(0) && log.last_log_index > Some(0)),
                ));
            }
            PeerRequest::CommitPoint => {
                let point = node.run_blocking(crate::backup::read_commit_point).await;
                return Ok(encode(&point.map_err(to_unavailable)?));
            }
            PeerRequest::SettledDigest(batch_id) => {
                let report = self.read_history(move |node| find_report(node, batch_id)).await?;
                return Ok(encode(&report.map(|it| it.certificate.result.compute_digest())));
            }
            PeerRequest::ReportCorruptFile { digest } => {
                node.snapshots.reported_file.send_replace(digest);
                return Ok(encode(&()));
            }
            PeerRequest::ReadBundle(id) => {
                let bundle = node.broadcast.bundles.get_bundle(id);
                return Ok(encode(&bundle.ok_or_else(|| to_unavailable("the bundle is evicted"))?));
            }
            PeerRequest::ShareVerifications(verifications) => {
                node.telemetry.timelines.add_verifications(&verifications);
                return Ok(encode(&()));
            }
            PeerRequest::Retired => return Err(to_invalid_argument("the request is retired")),
            PeerRequest::Storage => return Ok(encode(&durability::get_storage_status(node))),
            PeerRequest::UnverifiedStorage => {
                let list_unverified = || node.history.collect_unverified_batches();
                // A batch that changes between the reads is in one of the two results.
                let (before, status) = (list_unverified(), durability::get_storage_status(node));
                return Ok(encode(&(status, Vec::from_iter(&before | &list_unverified()))));
            }
            PeerRequest::ReadSmallChunks(batches) => {
                let read = move |node: &Node| durability::read_small_chunks(&node.history, batches);
                return Ok(encode(&self.read_history(read).await));
            }
            PeerRequest::HashChunks(batch_ids) => {
                let hash = move |node: &Node| durability::hash_chunks(&node.history, &batch_ids);
                return Ok(encode(&self.read_history(hash).await));
            }
            PeerRequest::ReportCorruptChunk(batch_id) => {
                // A failure makes the chunk missing, which starts its repair.
                let _ = self.read_history(move |node| node.history.verify_chunk(batch_id)).await;
                return Ok(encode(&()));
            }
            PeerRequest::ReadChunk { batch_id, offset } => {
                self.read_history(move |node| {
                    node.history.read_chunk_bytes(batch_id, offset, FILE_READ_BYTES)
                })
                .await
            }
        };
        Ok(encode(&Bytes::from(file_bytes.map_err(to_unavailable)?)))
    }
}

#[tonic::async_trait]
impl Peer for PeerService {
    async fn forward(
        &self,
        request: Request<Streaming<Bundle>>,
    ) -> Result<Response<Encoded>, Status> {
        self.receive_bundles(request, |bundle| {
            let commands = decode_bundle(&bundle, None).map_err(to_invalid_argument)?;
            self.0.proposals.push_commands(None, commands);
            Ok(())
        })
        .await
    }

    async fn spread(
        &self,
        request: Request<Streaming<Bundle>>,
    ) -> Result<Response<Encoded>, Status> {
        self.receive_bundles(request, |_| Ok(())).await
    }

    async fn report_growth(&self, request: Request<Encoded>) -> Result<Response<Encoded>, Status> {
        let certificate = decode(&request.get_ref().postcard).map_err(to_invalid_argument)?;
        if !self.0.peers.is_lost(&Caller::from_request(&request)?.0) {
            handle_growth_report(&self.0, &certificate);
        }
        Ok(Response::new(Encoded::default()))
    }

    async fn report_growth_statement(
        &self,
        request: Request<Encoded>,
    ) -> Result<Response<Encoded>, Status> {
        if let Some(attestation) =
            decode(&request.get_ref().postcard).map_err(to_invalid_argument)?
            && !self.0.peers.is_lost(&Caller::from_request(&request)?.0)
        {
            handle_growth_attestation(&self.0, &attestation);
        }
        Ok(Response::new(Encoded { postcard: encode(&sign_growth_attestation(&self.0)).into() }))
    }

    async fn call(&self, request: Request<Encoded>) -> Result<Response<Encoded>, Status> {
        let caller = Caller::from_request(&request)?;
        self.identify(&caller)?;
        let request = decode(&request.get_ref().postcard).map_err(to_invalid_argument)?;
        let is_health = matches!(request, PeerRequest::Health);
        let authorize = || if is_health { Ok(()) } else { self.authorize(&caller) };
        authorize()?;
        let answer = self.answer(request).await?;
        authorize()?;
        Ok(Response::new(Encoded { postcard: answer.into() }))
    }
}
