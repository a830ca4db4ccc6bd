//! The gRPC API of a replica, the transports that carry it, and the files that configure them.
//!
//! There is no certificate authority. Each party presents a self-signed certificate, and its
//! identity is the Ed25519 key with which it signs the TLS 1.3 handshake. A client names the key that
//! it expects in [`Connector::create_channel`]; a server reads the client's from [`Caller`].
//!
//! [`MemoryNetwork`] carries the same services without sockets, for tests and simulation.

mod channel;
mod config_file;
mod connections;
mod handler;
mod key_file;
mod key_rotation;
mod member_keyring;
mod memory;
mod metadata;
mod network_config;
mod pacer;
mod pair_key;
mod priority;
mod resolver;
mod server;
mod settlement;
mod socket;
mod tls;
mod tls_connector;

pub use self::handler::Caller;
pub use channel::{Channel, Connector};
pub use config_file::{ConfigError, Validate, load_toml, resolve_path, save_toml};
pub use connections::{ConnectionTable, Slot, get_descriptor_limit, serve_connections};
pub use key_file::{
    check_secret_mode, generate_key_file, load_key, load_secret, save_key, save_secret,
};
pub use key_rotation::RotationFiles;
pub use member_keyring::{MemberKeyring, PageOpener};
pub use memory::{MemoryListener, MemoryNetwork};
pub use metadata::read_caller_rules;
pub use network_config::{NetworkConfig, validate_address};
pub use pacer::{Backlog, Pacer, PacerLimits, must_wake_sender, wait_for_wake};
pub use pair_key::{
    CommandId, MAX_AUTHENTICATOR_BYTES, PairKey, SEAL_BYTES, SealContext, SubscriptionGrant,
};
pub use priority::Prioritization;
pub use resolver::resolve_address;
pub use server::{Listener, bind_tcp_listener, serve, serve_with_reserve};
pub use settlement::*;
pub use tls_connector::TlsConnector;

type HttpRequest = http::Request<tonic::body::Body>;
type HttpResponse = http::Response<tonic::body::Body>;
