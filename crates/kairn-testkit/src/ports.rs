//! Free loopback ports.

use std::net::{Ipv4Addr, SocketAddr, TcpListener, UdpSocket};

use anyhow::{Result, ensure};
use parking_lot::Mutex;

/// Linux takes the source ports of outgoing connections from here on. One of those could occupy a
/// killed replica's port before the replica restarts.
const FIRST_EPHEMERAL_PORT: u16 = 32768;

/// A TCP port is free before its node starts, and while a fault keeps that stopped. The UDP port of
/// the same number stays bound until this process exits, so that a concurrent run skips it.
static RESERVATIONS: Mutex<Vec<UdpSocket>> = Mutex::new(Vec::new());

fn reserve_address(address: &SocketAddr) -> bool {
    let socket = UdpSocket::bind(address).ok().filter(|_| TcpListener::bind(address).is_ok());
    socket.map(|socket| RESERVATIONS.lock().push(socket)).is_some()
}

/// Returns the first `count` loopback addresses from `first_port` on that can be bound now.
pub fn find_free_addresses(first_port: u16, count: usize) -> Result<Vec<SocketAddr>> {
    let addresses: Vec<_> = (first_port..FIRST_EPHEMERAL_PORT)
        .map(|port| SocketAddr::from((Ipv4Addr::LOCALHOST, port)))
        .filter(reserve_address)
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
    rand::random_range(10_000..FIRST_EPHEMERAL_PORT - 1000)
}

#[test]
fn address_without_a_listener_is_not_returned_twice() {
    let first = find_free_addresses(choose_first_port(), 1).unwrap();
    assert_ne!(find_free_addresses(first[0].port(), 1).unwrap(), first);
}
