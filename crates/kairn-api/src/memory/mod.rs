//! An in-process network for tests and the deterministic simulation.
//!
//! It carries the HTTP requests and responses of tonic, so clients and services run unchanged, but
//! it has no sockets, TLS or HTTP/2 framing. It behaves as TCP does: the frames of a body keep their
//! order, a blocked link is silent and delivers late, and a stopped server resets its calls.

mod call;
mod link;

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::RangeInclusive,
    sync::Arc,
    time::Duration,
};

use kairn_protocol::{NetworkId, PublicKey, SecretKey};
use parking_lot::Mutex;
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use tokio::sync::Notify;
use tokio_util::sync::CancellationToken;

use crate::{Connector, handler::Handler};

/// A set of hosts joined by one-way links. The host of an address is its part before the colon.
#[derive(Clone)]
pub struct MemoryNetwork {
    state: Arc<Mutex<State>>,
    link_changes: Arc<Notify>,
}

/// The sending and the receiving host.
type HostPair = (String, String);

struct State {
    rng: ChaCha8Rng,
    servers: BTreeMap<String, Server>,
    default_delay: RangeInclusive<Duration>,
    link_delays: BTreeMap<HostPair, RangeInclusive<Duration>>,
    bytes_per_second: Option<u32>,
    blocked_links: BTreeSet<HostPair>,
    isolated_hosts: BTreeSet<String>,
    /// Cancelled to reset the calls from and to a host.
    host_resets: BTreeMap<String, CancellationToken>,
}

#[derive(Clone)]
struct Server {
    key: PublicKey,
    handler: Handler,
    stopped: CancellationToken,
}

impl MemoryNetwork {
    /// Returns a network without delay. `seed` fixes the delays drawn later.
    pub fn new(seed: u64) -> Self {
        let state = State {
            rng: ChaCha8Rng::seed_from_u64(seed),
            servers: BTreeMap::new(),
            default_delay: Duration::ZERO..=Duration::ZERO,
            link_delays: BTreeMap::new(),
            bytes_per_second: None,
            blocked_links: BTreeSet::new(),
            isolated_hosts: BTreeSet::new(),
            host_resets: BTreeMap::new(),
        };
        Self { state: Arc::new(Mutex::new(state)), link_changes: Arc::default() }
    }

    /// Returns a connector whose calls come from `host`, with `key` as their caller.
    pub fn create_connector(
        &self,
        host: &str,
        network_id: NetworkId,
        key: &SecretKey,
    ) -> Arc<dyn Connector> {
        let (network, host, key) = (self.clone(), host.to_owned(), key.public_key());
        Arc::new(call::MemoryConnector { network, host, network_id, key })
    }

    /// Sets the range of the one-way delay of each request, response and body frame.
    pub fn set_default_delay(&self, delay: RangeInclusive<Duration>) {
        self.state.lock().default_delay = delay;
    }

    /// Limits the rate of each request and response body, or removes the limit.
    pub fn set_bandwidth(&self, bytes_per_second: Option<u32>) {
        self.state.lock().bytes_per_second = bytes_per_second;
    }

    /// Overrides the default delay on one link, or restores it.
    pub fn set_link_delay(
        &self,
        from_host: &str,
        to_host: &str,
        delay: Option<RangeInclusive<Duration>>,
    ) {
        let hosts = (from_host.to_owned(), to_host.to_owned());
        self.change_links(|state| match delay {
            Some(delay) => state.link_delays.insert(hosts, delay),
            None => state.link_delays.remove(&hosts),
        });
    }

    /// Holds what `from_host` sends to `to_host`. A call that waits as long as the keep-alive
    /// timeout fails.
    pub fn set_link_blocked(&self, from_host: &str, to_host: &str, is_blocked: bool) {
        let hosts = (from_host.to_owned(), to_host.to_owned());
        self.change_links(|state| set_membership(&mut state.blocked_links, hosts, is_blocked));
    }

    /// Blocks every link from and to `host`.
    pub fn set_host_isolated(&self, host: &str, is_isolated: bool) {
        let host = host.to_owned();
        self.change_links(|state| set_membership(&mut state.isolated_hosts, host, is_isolated));
    }

    /// Fails every open call from or to `host`.
    pub fn reset_connections(&self, host: &str) {
        let reset = self.state.lock().host_resets.remove(host);
        reset.inspect(|reset| reset.cancel());
    }

    /// Ends all blocking, isolation and link delays.
    pub fn heal(&self) {
        self.change_links(|state| {
            state.link_delays.clear();
            state.blocked_links.clear();
            state.isolated_hosts.clear();
        });
    }

    fn change_links<T>(&self, change: impl FnOnce(&mut State) -> T) {
        change(&mut self.state.lock());
        self.link_changes.notify_waiters();
    }

    fn get_reset_token(&self, host: &str) -> CancellationToken {
        self.state.lock().host_resets.entry(host.to_owned()).or_default().clone()
    }
}

fn set_membership<T: Ord>(set: &mut BTreeSet<T>, item: T, is_member: bool) -> bool {
    if is_member { set.insert(item) } else { set.remove(&item) }
}

/// An address in a [`MemoryNetwork`].
pub struct MemoryListener {
    pub(crate) network: MemoryNetwork,
    pub(crate) address: String,
}

impl MemoryListener {
    /// Accepts calls until the result is dropped. An earlier server at the address is stopped.
    pub(crate) fn register_server(self, key: PublicKey, handler: Handler) -> Registration {
        let stopped = CancellationToken::new();
        let server = Server { key, handler, stopped: stopped.clone() };
        let previous = self.network.state.lock().servers.insert(self.address.clone(), server);
        previous.inspect(|previous| previous.stopped.cancel());
        Registration { listener: self, stopped }
    }
}

pub(crate) struct Registration {
    listener: MemoryListener,
    stopped: CancellationToken,
}

impl Drop for Registration {
    fn drop(&mut self) {
        if !self.stopped.is_cancelled() {
            self.stopped.cancel();
            // The services are dropped after the lock is released, since they may use the network.
            let _server = self.listener.network.state.lock().servers.remove(&self.listener.address);
        }
    }
}
