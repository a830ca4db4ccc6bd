//! Free loopback ports.

use std::net::{Ipv4Addr, SocketAddr, TcpListener};

use anyhow::{Result, ensure};

/// Linux takes the source ports of outgoing connections from here on. One of those could occupy a
/// killed replica's port before the replica restarts.
const FIRST_EPHEMERAL_PORT: u16 = 32768;

/// Returns the first `count` loopback addresses from `first_port` on that can be bound now.
pub fn find_free_addresses(first_port: u16, count: usize) -> Result<Vec<SocketAddr>> {
    let addresses: Vec<_> = (first_port..FIRST_EPHEMERAL_PORT)
        .map(|port| SocketAddr::from((Ipv4Addr::LOCALHOST, port)))
        .filter(|address| TcpListener::bind(address).is_ok())
        .take(count)
        .collect();
    ensure!(
        addresses.len() == count,
        "fewer than {count} ports are free from {first_port} to {FIRST_EPHEMERAL_PORT}"
    );
    Ok(addresses)
}

/// Returns a random first port, so that concurrent runs do not choose the same ports.
pub fn choose_first_port() -> u16 {
    rand::random_range(10_000..FIRST_EPHEMERAL_PORT - 100)
}
