//! Replaces the payloads of an append with manifests, and rebuilds them on the follower.

use std::{fmt, sync::Arc, time::Duration};

use bytes::Bytes;
use futures::{
    FutureExt,
    future::{BoxFuture, try_join_all},
};
use kairn_consensus::{MAX_PAYLOAD_BYTES, PayloadCodec};
use kairn_gateway::broadcast::{BroadcastStore, BundleId, EntryManifest};
use kairn_protocol::{ReplicaId, decode};
use tonic::Status;

use crate::{
    peer::{PeerRequest, PeerTable},
    service::to_invalid_argument,
};

/// A bundle has a head start of one hop on the entry, so a longer wait means a slow sender.
const BUNDLE_TIMEOUT: Duration = Duration::from_millis(8);

pub(crate) struct ManifestCodec {
    pub peers: Arc<PeerTable>,
    pub store: Arc<BroadcastStore>,
}

impl ManifestCodec {
    async fn fetch_bundle(&self, leader: ReplicaId, id: BundleId) -> Result<Bytes, Status> {
        self.peers.call(leader, &PeerRequest::ReadBundle(id)).await
    }

    async fn load_bundle(&self, leader: ReplicaId, id: BundleId) -> Result<Bytes, Status> {
        let bundles = &self.store.bundles;
        let fetch = async {
            tokio::time::sleep(BUNDLE_TIMEOUT).await;
            self.fetch_bundle(leader, id).await
        };
        tokio::select! {
            biased;
            bundle = bundles.wait_for_bundle(id) => Ok(bundle),
            result = fetch => result.inspect(|bundle| bundles.insert(id, bundle.clone())),
        }
    }

    async fn build_payload(
        &self,
        leader: ReplicaId,
        manifest: EntryManifest,
    ) -> Result<Bytes, Status> {
        let ids = manifest.list_bundles();
        let assemble = |bundles: Vec<Bytes>| {
            manifest
                .assemble_payload(&ids.iter().copied().zip(bundles).collect(), MAX_PAYLOAD_BYTES)
        };
        let bundles = try_join_all(ids.iter().map(|id| self.load_bundle(leader, *id))).await?;
        if let Some(payload) = assemble(bundles) {
            return Ok(payload);
        }
        // A faulty gateway can send the leader and a follower different bytes under one id.
        let payload =
            assemble(try_join_all(ids.iter().map(|id| self.fetch_bundle(leader, *id))).await?);
        payload.ok_or_else(|| Status::data_loss("the bundles do not give the manifest's digest"))
    }
}

impl PayloadCodec for ManifestCodec {
    fn encode_payloads(&self, payloads: &[Bytes]) -> Option<Bytes> {
        self.store.encode_manifests(payloads)
    }

    fn decode_payloads(
        &self,
        leader: ReplicaId,
        encoded: Bytes,
    ) -> BoxFuture<'_, Result<Vec<Bytes>, Status>> {
        async move {
            let manifests: Vec<EntryManifest> = decode(&encoded).map_err(to_invalid_argument)?;
            try_join_all(manifests.into_iter().map(|it| self.build_payload(leader, it))).await
        }
        .boxed()
    }
}

impl fmt::Debug for ManifestCodec {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("ManifestCodec")
    }
}
