//! The `Settlement` service, with its message limits.

use crate::Channel;
use proto::{
    settlement_client::SettlementClient,
    settlement_server::{Settlement, SettlementServer},
};

/// The code generated from `proto/settlement.proto`.
pub mod proto {
    tonic::include_proto!("kairn.v1");
}

/// The largest message that a replica accepts. It bounds the memory that one stream can hold.
pub const MAX_REQUEST_BYTES: usize = 4 << 20;

/// The largest message that a client accepts. A page holds all events of a log entry, which include
/// a dealer's statement for a batch of millions of trades.
pub const MAX_RESPONSE_BYTES: usize = 1 << 30;

pub fn create_settlement_server<S: Settlement>(service: S) -> SettlementServer<S> {
    SettlementServer::new(service)
        .max_decoding_message_size(MAX_REQUEST_BYTES)
        .max_encoding_message_size(MAX_RESPONSE_BYTES)
}

pub fn create_settlement_client(channel: Channel) -> SettlementClient<Channel> {
    SettlementClient::new(channel)
        .max_encoding_message_size(MAX_REQUEST_BYTES)
        .max_decoding_message_size(MAX_RESPONSE_BYTES)
}

/// The largest checkpoint that a replica keeps for a member.
pub const MAX_CHECKPOINT_BYTES: usize = 1 << 30;
