//! Gateways, as the directory lists them.

use serde::{Deserialize, Serialize};

use crate::{GatewayId, PublicKey};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GatewayInfo {
    pub id: GatewayId,
    pub key: PublicKey,
    /// Where members connect, as `host:port`.
    pub address: String,
    /// A draining gateway still works, and members move to the others.
    pub is_draining: bool,
}

/// What a gateway reports about itself to every replica, once a second.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct GatewayStatus {
    /// Whether it reaches the leader and a replica that sends it replies.
    pub is_serving: bool,
    pub submit_stream_count: u64,
    pub subscription_count: u64,
    /// The commands that it has answered since it started.
    pub reply_count: u64,
    /// The trades that it has acknowledged, by bucket of the metric `ack_latency_seconds`.
    pub ack_counts: Vec<u64>,
    pub cpu_time_ms: u64,
    pub version: String,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GatewayView {
    pub info: GatewayInfo,
    /// `None` unless the gateway is connected to the answering replica.
    pub status: Option<GatewayStatus>,
}
