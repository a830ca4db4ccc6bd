//! What a replica's console and a member's API share: the listener, its configuration, bearer
//! tokens, the metrics format, and the files of their pages.

mod config;
mod metrics;
mod page;
mod server;
mod token;

pub use config::{ServerConfig, TlsConfig};
pub use metrics::encode_metrics;
pub use page::create_page_routes;
pub use server::Server;
pub use token::{Token, require_token};
