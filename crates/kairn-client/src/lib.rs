//! The Rust client of a Kairn network.
//!
//! A [`Client`] hides which replica or gateway it talks to. Reads are repeated at another replica, commands are
//! resent with the same signed bytes, which apply at most once, and event streams resume from their
//! cursor, which is valid on every replica.
//!
//! ```no_run
//! # use std::path::Path;
//! use kairn_api::{NetworkConfig, load_key};
//! use kairn_client::{Client, DirectoryCache};
//! use kairn_protocol::{AssetId, Command, Deposit};
//!
//! # async fn deposit_cash() -> Result<(), Box<dyn std::error::Error>> {
//! let network = NetworkConfig::load(Path::new("network/network.toml"))?;
//! let key = load_key(Path::new("network/central-bank/key.pem"))?;
//! let client = Client::connect_tls(&network, key).await?.bind_to_current_state().await?;
//! let directory = DirectoryCache::default().refresh(&client).await?;
//! let member = directory.find_member("DEUTDEFF").ok_or("not a member")?;
//! let deposit = Deposit { member, asset: AssetId::CASH, amount: 1_000_000 };
//! client.execute(&Command::Deposit(vec![deposit])).await?;
//! # Ok(())
//! # }
//! ```
//!
//! The client verifies no certificate and keeps no outbox: those are the member node's jobs.

mod addresses;
mod approval;
mod checkpoints;
mod client;
mod directory;
mod error;
mod event_stream;
mod execute;
mod holders;
mod overdue_call;
mod query;
mod server;
mod server_set;
mod submit;
mod topology;
mod write_observer;

pub use self::approval::Approver;
pub use client::Client;
pub use directory::{Directory, DirectoryCache};
pub use error::ClientError;
pub use event_stream::{EventPage, EventStream};
pub use server::ServerId;
pub use submit::{Submission, SubmitDelay};
pub use write_observer::WriteObserver;
