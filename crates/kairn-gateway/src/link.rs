//! The messages between a gateway and a replica; see `proto/relay.proto`.

use std::time::Duration;

use bytes::Bytes;
use kairn_api::SubscriptionGrant;
use kairn_protocol::{
    Digest, GatewayInfo, HistoryEpochId, LogIndex, PublicKey, ReplicaInfo, StreamId,
};
use serde::{Deserialize, Serialize};

use crate::{IntakeConditions, ReplySummary, WaiterKey};

pub mod proto {
    tonic::include_proto!("kairn.relay.v1");
}

/// A replica sends its [`ReplicaState`] this often, when its role changes, and when it has published
/// funding calls or statements.
pub const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(200);
/// The subscriptions that one member may have at one gateway.
pub const MAX_MEMBER_SUBSCRIPTIONS: usize = 8;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum LinkUpdate {
    /// The first message, which is sent again when it changes.
    Directory(GatewayDirectory),
    State(ReplicaState),
    /// Each has its sealed outcome.
    Replies(HistoryEpochId, Vec<(WaiterKey, ReplySummary, Bytes)>),
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct GatewayDirectory {
    /// By member id.
    pub member_keys: Vec<PublicKey>,
    /// One that is still as in the genesis has an empty address.
    pub replicas: Vec<ReplicaInfo>,
    pub gateways: Vec<GatewayInfo>,
}

/// Returns `SubmitResponse::topology_hash`.
pub fn compute_topology_hash(replicas: &[ReplicaInfo], gateways: &[GatewayInfo]) -> u64 {
    let digest = Digest::hash_value("kairn topology", &(replicas, gateways));
    u64::from_le_bytes(*digest.0.first_chunk().expect("a digest has 32 bytes"))
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct ReplicaState {
    /// The replica's term, while it leads.
    pub leader_term: Option<u64>,
    pub has_majority: bool,
    pub is_serving: bool,
    /// The last `source_token` that the replica has received.
    pub source_token: u64,
    pub conditions: IntakeConditions,
    /// The least time between two bundles to this replica while it leads.
    pub bundle_interval_us: u32,
    /// A gateway of release 0.6.0 reads this as the phase of the interval.
    pub obsolete_phase_us: u32,
    /// The recent mean time from the preparation of an entry until its events are written.
    pub apply_latency: Duration,
    /// The rate from which this gateway sends its bundles to the followers too.
    pub broadcast_bytes_per_second: u64,
}

/// A subscription gets another page while its sealed bytes so far are below `byte_limit`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum FeedCommand {
    Open { subscription: Box<Subscription>, byte_limit: u64 },
    Extend { byte_limit: u64 },
    Close,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Subscription {
    pub member_key: PublicKey,
    pub grant: SubscriptionGrant,
    pub stream: StreamId,
    pub after_index: LogIndex,
}
