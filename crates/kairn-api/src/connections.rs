//! Bounds a server's connections, so that no party can keep the others out.
//!
//! Anyone can open a connection, so a full table does not refuse the next one. It closes the oldest
//! unregistered connection of the address that has the most. Without any, it closes the oldest of the
//! key that has the most, if that is more than a node needs.

use std::{collections::BTreeMap, net::IpAddr, sync::Arc, time::Duration};

use parking_lot::Mutex;
use rustix::process::{Resource, getrlimit};
use tokio::{
    net::{TcpListener, TcpStream},
    task::JoinSet,
};
use tokio_util::sync::CancellationToken;

/// Bounds the memory that strangers can take. It holds the simultaneous handshakes of every member
/// after a failover.
const MAX_UNREGISTERED_CONNECTIONS: usize = 8192;
/// A key with this many connections never loses one to another party.
const PROTECTED_CONNECTIONS_PER_KEY: usize = 16;
/// Holds the connections of all other replicas and of the operator, and their handshakes.
const MAX_RESERVED_CONNECTIONS: usize = 128;
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);
/// A revoked key's connections close after one to two of these, so that the reply to its own
/// `RotateKey` still arrives. Until then, the services check the key before each message.
const REVOCATION_CHECK_INTERVAL: Duration = Duration::from_millis(250);

/// Tells whether a key belongs to a participant of the network.
pub(crate) type KeyRegistry<K> = Arc<dyn Fn(&K) -> bool + Send + Sync>;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Owner<K> {
    /// The connection is in its handshake, or has an unregistered key.
    Address(IpAddr),
    Key(K),
}

struct Connection<K> {
    owner: Owner<K>,
    key: Option<K>,
    eviction: CancellationToken,
}

struct State<K> {
    /// By id, which ascends with the time of acceptance.
    connections: BTreeMap<u64, Connection<K>>,
    counts: BTreeMap<Owner<K>, usize>,
    unregistered_count: usize,
    next_id: u64,
}

impl<K: Copy + Ord> State<K> {
    fn insert(&mut self, id: u64, connection: Connection<K>) {
        *self.counts.entry(connection.owner).or_default() += 1;
        self.unregistered_count += usize::from(matches!(connection.owner, Owner::Address(_)));
        self.connections.insert(id, connection);
    }

    fn remove(&mut self, id: u64) -> Option<Connection<K>> {
        let connection = self.connections.remove(&id)?;
        if let Some(count @ 2..) = self.counts.remove(&connection.owner) {
            self.counts.insert(connection.owner, count - 1);
        }
        self.unregistered_count -= usize::from(matches!(connection.owner, Owner::Address(_)));
        Some(connection)
    }

    /// Returns the connection to close first.
    fn find_victim(&self, includes_unregistered: bool) -> Option<u64> {
        let candidates = self.counts.iter().filter_map(|(owner, count)| {
            let is_unregistered = matches!(owner, Owner::Address(_));
            let is_candidate = if is_unregistered {
                includes_unregistered
            } else {
                *count > PROTECTED_CONNECTIONS_PER_KEY
            };
            is_candidate.then_some(((is_unregistered, *count), owner))
        });
        let (_, owner) = candidates.max()?;
        self.connections.iter().find(|(_, it)| it.owner == *owner).map(|(id, _)| *id)
    }
}

/// The open connections of one server. `K` identifies an authenticated caller.
pub struct ConnectionTable<K> {
    max_connections: usize,
    is_registered: KeyRegistry<K>,
    /// The keys that may use the last connections of the table, if it reserves any.
    may_use_reserve: Option<KeyRegistry<K>>,
    state: Mutex<State<K>>,
}

impl<K: Copy + Ord> ConnectionTable<K> {
    pub fn new(max_connections: usize, is_registered: KeyRegistry<K>) -> Arc<Self> {
        Self::with_reserve(max_connections, is_registered, None)
    }

    pub(crate) fn with_reserve(
        max_connections: usize,
        is_registered: KeyRegistry<K>,
        may_use_reserve: Option<KeyRegistry<K>>,
    ) -> Arc<Self> {
        let (connections, counts) = (BTreeMap::new(), BTreeMap::new());
        let state = Mutex::new(State { connections, counts, unregistered_count: 0, next_id: 0 });
        Arc::new(Self { max_connections, is_registered, may_use_reserve, state })
    }

    /// Adds a connection from `address`, unless the table is full of protected ones.
    fn admit_connection(self: &Arc<Self>, address: IpAddr) -> Option<Slot<K>> {
        let mut state = self.state.lock();
        while state.connections.len() >= self.max_connections
            || state.unregistered_count >= MAX_UNREGISTERED_CONNECTIONS
        {
            let id = state.find_victim(true)?;
            let connection = state.remove(id)?;
            // The key may have been admitted since the handshake.
            match self.find_registered_owner(connection.key) {
                Some(owner) if owner != connection.owner => {
                    state.insert(id, Connection { owner, ..connection })
                }
                _ => connection.eviction.cancel(),
            }
        }
        let (id, eviction) = (state.next_id, CancellationToken::new());
        state.next_id += 1;
        let owner = Owner::Address(address);
        state.insert(id, Connection { owner, key: None, eviction: eviction.clone() });
        Some(Slot { table: self.clone(), id, eviction })
    }

    /// Closes each connection whose key was registered, and is no longer. A call that is idle, or
    /// that its caller does not read, would otherwise never end. It never returns.
    pub(crate) async fn close_revoked_connections(&self) {
        loop {
            let revoked = self.list_revoked_connections();
            tokio::time::sleep(REVOCATION_CHECK_INTERVAL).await;
            revoked.iter().for_each(CancellationToken::cancel);
        }
    }

    /// Also assigns each connection to its key, if that has been admitted since the handshake.
    fn list_revoked_connections(&self) -> Vec<CancellationToken> {
        let (mut state, mut revoked, mut admitted) = (self.state.lock(), Vec::new(), Vec::new());
        for (id, connection) in &state.connections {
            match (connection.owner, self.find_registered_owner(connection.key)) {
                (Owner::Key(_), None) => revoked.push(connection.eviction.clone()),
                (Owner::Address(_), Some(owner)) => admitted.push((*id, owner)),
                _ => {}
            }
        }
        for (id, owner) in admitted {
            let connection = state.remove(id).expect("the connection was just listed");
            state.insert(id, Connection { owner, ..connection });
        }
        revoked
    }

    fn find_registered_owner(&self, key: Option<K>) -> Option<Owner<K>> {
        key.filter(|key| (self.is_registered)(key)).map(Owner::Key)
    }
}

/// One connection's entry in the table, which dropping it removes.
pub struct Slot<K: Copy + Ord> {
    table: Arc<ConnectionTable<K>>,
    id: u64,
    /// Cancelled when the connection must close.
    eviction: CancellationToken,
}

impl<K: Copy + Ord> Slot<K> {
    pub fn is_evicted(&self) -> bool {
        self.eviction.is_cancelled()
    }

    pub fn set_key(&self, key: K) {
        let owner = self.table.find_registered_owner(Some(key));
        let is_limited =
            owner.is_some() && self.table.may_use_reserve.as_ref().is_some_and(|it| !it(&key));
        let mut state = self.table.state.lock();
        let Some(connection) = state.remove(self.id) else { return };
        let owner = owner.unwrap_or(connection.owner);
        state.insert(self.id, Connection { owner, key: Some(key), ..connection });
        let max_connections = self.table.max_connections;
        let max_registered = max_connections - MAX_RESERVED_CONNECTIONS.min(max_connections / 4);
        if is_limited && state.connections.len() - state.unregistered_count > max_registered {
            let victim = state.find_victim(false).unwrap_or_else(|| {
                tracing::warn!("refusing a connection: raise the limit on open files");
                self.id
            });
            state.remove(victim).inspect(|it| it.eviction.cancel());
        }
    }
}

impl<K: Copy + Ord> Drop for Slot<K> {
    fn drop(&mut self) {
        self.table.state.lock().remove(self.id);
    }
}

/// Returns the process's limit on open file descriptors.
pub fn get_descriptor_limit() -> usize {
    getrlimit(Resource::Nofile).current.map_or(usize::MAX, |limit| limit as usize)
}

/// Runs `serve_connection` for each connection of `listener`, until it ends or `table` evicts it.
/// It never returns. Dropping it closes every connection.
pub async fn serve_connections<K: Copy + Ord + Send + 'static, F>(
    listener: TcpListener,
    table: Arc<ConnectionTable<K>>,
    serve_connection: impl Fn(TcpStream, Slot<K>) -> F,
) where
    F: Future<Output = Result<(), tower::BoxError>> + Send + 'static,
{
    let mut connections = JoinSet::new();
    loop {
        while connections.try_join_next().is_some() {}
        match listener.accept().await {
            Ok((stream, peer)) => {
                let Some(slot) = table.admit_connection(peer.ip()) else {
                    tracing::warn!(%peer, "refusing a connection: raise the limit on open files");
                    tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
                    continue;
                };
                let eviction = slot.eviction.clone();
                let connection = serve_connection(stream, slot);
                connections.spawn(async move {
                    if let Some(Err(error)) = eviction.run_until_cancelled(connection).await {
                        tracing::debug!(%peer, %error, "connection ended");
                    }
                });
                // An evicted connection holds its file descriptor until its task has run.
                if connections.len() > table.max_connections {
                    connections.join_next().await;
                }
            }
            Err(error) => {
                tracing::warn!(%error, "cannot accept a connection");
                tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicBool, Ordering};

    use kairn_protocol::PublicKey;

    use super::*;

    type ConnectionTable = super::ConnectionTable<PublicKey>;
    type Slot = super::Slot<PublicKey>;

    fn connect(table: &Arc<ConnectionTable>, host: u8, key: Option<u8>) -> Option<Slot> {
        let slot = table.admit_connection(IpAddr::from([10, 0, 0, host]))?;
        key.inspect(|key| slot.set_key(PublicKey([*key; 32])));
        Some(slot)
    }

    fn list_evicted(slots: &[Slot]) -> Vec<usize> {
        (0..slots.len()).filter(|index| slots[*index].eviction.is_cancelled()).collect()
    }

    #[test]
    fn flood_from_one_address_does_not_end_the_handshake_of_another() {
        let table = ConnectionTable::new(4, Arc::new(|_| false));
        let slots = [1, 2, 2, 2, 2, 2].map(|host| connect(&table, host, None).unwrap());
        assert_eq!(list_evicted(&slots), [1, 2]);
    }

    #[test]
    fn registered_key_loses_only_the_connections_above_its_share() {
        let table = ConnectionTable::new(PROTECTED_CONNECTIONS_PER_KEY + 2, Arc::new(|_| true));
        let keys = [1].into_iter().chain([2; PROTECTED_CONNECTIONS_PER_KEY + 1]).chain([3]);
        let mut slots: Vec<_> = keys.map(|key| connect(&table, 1, Some(key)).unwrap()).collect();
        assert_eq!(list_evicted(&slots), [1]);
        assert!(connect(&table, 1, Some(4)).is_none());
        slots.pop();
        assert!(connect(&table, 1, Some(4)).is_some());
    }

    #[test]
    fn members_that_fill_the_table_leave_capacity_for_a_replica() {
        let is_replica = Arc::new(|key: &PublicKey| key.0[0] == 0);
        let table = ConnectionTable::with_reserve(8, Arc::new(|_| true), Some(is_replica));
        let keys = [1, 2, 3, 4, 5, 6, 7, 8, 0, 0];
        let slots = keys.map(|key| connect(&table, 1, Some(key)).expect("the table has room"));
        assert_eq!(list_evicted(&slots), [6, 7]);
    }

    #[test]
    fn key_that_is_admitted_after_its_handshake_keeps_the_connection() {
        static IS_ADMITTED: AtomicBool = AtomicBool::new(false);
        let is_registered = |key: &PublicKey| key.0[0] == 1 && IS_ADMITTED.load(Ordering::Relaxed);
        let table = ConnectionTable::new(2, Arc::new(is_registered));
        let slots = [1, 2].map(|key| connect(&table, 1, Some(key)).unwrap());
        IS_ADMITTED.store(true, Ordering::Relaxed);
        connect(&table, 1, None).unwrap();
        assert_eq!(list_evicted(&slots), [1]);
    }
}
