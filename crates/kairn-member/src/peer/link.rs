//! The messages between a member's two nodes, and the calling side.

use std::{io, sync::Arc, time::Duration};

use kairn_api::{
    Channel, Listener,
    proto::{PeerMessage, member_peer_client::MemberPeerClient},
};
use kairn_outbox::PackedCopies;
use kairn_protocol::{HistoryEpochId, NodeEpoch, RequestVersion, decode, encode};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::{sync::watch, time::Instant};

const CALL_TIMEOUT: Duration = Duration::from_secs(2);
/// For this long after a failed call, no request waits for the link. It covers the next periodic call.
const FAILURE_DURATION: Duration = Duration::from_secs(4);

#[derive(Clone)]
pub struct PeerSetup {
    /// Where the other node listens, as `host:port`.
    pub address: String,
    /// Opens this node's listener.
    pub create_listener: Arc<dyn Fn() -> io::Result<Listener> + Send + Sync>,
}

#[derive(Serialize, Deserialize)]
pub(super) struct PeerRequest {
    pub instance_id: u64,
    /// The ids of members and instruments are valid only in this epoch.
    pub history_epoch: HistoryEpochId,
    /// The version of a stop of funding that the caller's books lack, or 0.
    pub stop_version: RequestVersion,
    /// The `instance_id` of the node that has the earlier rows. Any other ignores `rows`, which must keep their order.
    pub receiver_id: u64,
    pub rows: PackedCopies,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct PeerResponse {
    pub instance_id: u64,
    /// The member's active epoch, as the node knew it after it had stored the request.
    pub node_epoch: NodeEpoch,
    /// See [`PeerRequest::stop_version`].
    pub stop_version: RequestVersion,
    /// For each row of the request, whether the node has it on disk.
    pub is_stored: Vec<bool>,
}

pub(crate) struct PeerLink {
    /// It is random, and changes at each start, after which a node may have lost its copies.
    pub instance_id: u64,
    history_epoch: HistoryEpochId,
    channel: Channel,
    /// The `instance_id` and `node_epoch` of the response that confirmed the last rows. It is locked while rows are
    /// copied, so that they keep their order.
    pub row_receiver: tokio::sync::Mutex<Option<(u64, NodeEpoch)>>,
    /// Whether this node has asked for the other's stop of funding, or has failed to.
    pub has_exchanged_stops: watch::Sender<bool>,
    /// The time and the cause, if the last call failed.
    failure: Mutex<Option<(Instant, String)>>,
}

impl PeerLink {
    pub fn new(instance_id: u64, history_epoch: HistoryEpochId, channel: Channel) -> Self {
        let (row_receiver, has_exchanged_stops, failure) = Default::default();
        Self { instance_id, history_epoch, channel, row_receiver, has_exchanged_stops, failure }
    }

    /// Returns why the last call failed, if it did.
    pub fn get_failure(&self) -> Option<String> {
        self.failure.lock().as_ref().map(|(_, cause)| cause.clone())
    }

    pub fn has_recent_failure(&self) -> bool {
        self.failure.lock().as_ref().is_some_and(|(time, _)| time.elapsed() < FAILURE_DURATION)
    }

    /// Returns `None` if the other node may not have stored the request.
    pub async fn store_copies(
        &self,
        stop_version: RequestVersion,
        (receiver_id, rows): (u64, PackedCopies),
    ) -> Option<PeerResponse> {
        let Self { instance_id, history_epoch, .. } = *self;
        let bytes =
            encode(&PeerRequest { instance_id, history_epoch, stop_version, receiver_id, rows })
                .into();
        let mut client = MemberPeerClient::new(self.channel.clone());
        let call = tokio::time::timeout(CALL_TIMEOUT, client.store_copies(PeerMessage { bytes }));
        let result = match call.await {
            Ok(Ok(response)) => decode(&response.get_ref().bytes).map_err(|it| it.to_string()),
            Ok(Err(status)) => Err(status.message().to_owned()),
            Err(_) => Err(format!("no answer within {} s", CALL_TIMEOUT.as_secs())),
        };
        let failure = result.as_ref().err().map(|cause| (Instant::now(), cause.clone()));
        if let (None, Err(cause)) = (std::mem::replace(&mut *self.failure.lock(), failure), &result)
        {
            tracing::warn!(%cause, "the node at peer.address stores no copies");
        }
        result.ok()
    }
}
