//! What a replica's console and a member's API share: the listener, its limits and configuration,
//! bearer tokens, the metrics format, and the files of their pages.

mod client_tls;
mod config;
mod connection;
mod histogram;
mod hop_stats;
mod metrics;
mod page;
mod server;
mod state_times;
mod token;

pub use client_tls::{CertificateTrust, create_client_tls_config};
pub use config::{ServerConfig, TlsConfig};
pub use histogram::{BucketCounts, Histogram, HistogramFamily};
pub use hop_stats::{Hop, HopStats, HopTotals};
pub use metrics::encode_metrics;
pub use page::{JAVASCRIPT, create_page_routes};
pub use server::{Server, is_body_timeout, load_tls_acceptor};
pub use state_times::StateTimes;
pub use token::{Token, require_token};
