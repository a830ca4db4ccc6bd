//! Bounds a server's connections, so that no party can keep the others out.
//!
//! Anyone can open a connection, so a full table does not refuse the next one. It closes the oldest
//! unregistered connection of the address that has the most. Without any, it closes the oldest of the
//! key that has the most, if that is more than a node needs.

use std::{collections::BTreeMap, net::IpAddr, sync::Arc};

use kairn_protocol::PublicKey;
use parking_lot::Mutex;
use tokio_util::sync::CancellationToken;

/// Bounds the memory that strangers can take. It holds the simultaneous handshakes of every member
/// after a failover.
const MAX_UNREGISTERED_CONNECTIONS: usize = 8192;
/// A key with this many connections never loses one to another party.
const PROTECTED_CONNECTIONS_PER_KEY: usize = 16;

/// Tells whether a key belongs to a participant of the network.
pub(crate) type KeyRegistry = Arc<dyn Fn(&PublicKey) -> bool + Send + Sync>;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Owner {
    /// The connection is in its handshake, or has an unregistered key.
    Address(IpAddr),
    Key(PublicKey),
}

struct Connection {
    owner: Owner,
    key: Option<PublicKey>,
    eviction: CancellationToken,
}

#[derive(Default)]
struct State {
    /// By id, which ascends with the time of acceptance.
    connections: BTreeMap<u64, Connection>,
    counts: BTreeMap<Owner, usize>,
    unregistered_count: usize,
    next_id: u64,
}

impl State {
    fn insert(&mut self, id: u64, connection: Connection) {
        *self.counts.entry(connection.owner).or_default() += 1;
        self.unregistered_count += usize::from(matches!(connection.owner, Owner::Address(_)));
        self.connections.insert(id, connection);
    }

    fn remove(&mut self, id: u64) -> Option<Connection> {
        let connection = self.connections.remove(&id)?;
        if let Some(count @ 2..) = self.counts.remove(&connection.owner) {
            self.counts.insert(connection.owner, count - 1);
        }
        self.unregistered_count -= usize::from(matches!(connection.owner, Owner::Address(_)));
        Some(connection)
    }

    /// Returns the connection to close first.
    fn find_victim(&self) -> Option<u64> {
        let candidates = self.counts.iter().filter_map(|(owner, count)| {
            let is_unregistered = matches!(owner, Owner::Address(_));
            (is_unregistered || *count > PROTECTED_CONNECTIONS_PER_KEY)
                .then_some(((is_unregistered, *count), owner))
        });
        let (_, owner) = candidates.max()?;
        self.connections.iter().find(|(_, it)| it.owner == *owner).map(|(id, _)| *id)
    }
}

pub(crate) struct ConnectionTable {
    pub max_connections: usize,
    is_registered: KeyRegistry,
    state: Mutex<State>,
}

impl ConnectionTable {
    pub fn new(max_connections: usize, is_registered: KeyRegistry) -> Arc<Self> {
        Arc::new(Self { max_connections, is_registered, state: Mutex::default() })
    }

    /// Adds a connection from `address`, unless the table is full of protected ones.
    pub fn admit_connection(self: &Arc<Self>, address: IpAddr) -> Option<Slot> {
        let mut state = self.state.lock();
        while state.connections.len() >= self.max_connections
            || state.unregistered_count >= MAX_UNREGISTERED_CONNECTIONS
        {
            let id = state.find_victim()?;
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

    fn find_registered_owner(&self, key: Option<PublicKey>) -> Option<Owner> {
        key.filter(|key| (self.is_registered)(key)).map(Owner::Key)
    }
}

/// One connection's entry in the table, which dropping it removes.
pub(crate) struct Slot {
    table: Arc<ConnectionTable>,
    id: u64,
    /// Cancelled when the connection must close.
    pub eviction: CancellationToken,
}

impl Slot {
    pub fn set_key(&self, key: PublicKey) {
        let owner = self.table.find_registered_owner(Some(key));
        let mut state = self.table.state.lock();
        if let Some(connection) = state.remove(self.id) {
            let owner = owner.unwrap_or(connection.owner);
            state.insert(self.id, Connection { owner, key: Some(key), ..connection });
        }
    }
}

impl Drop for Slot {
    fn drop(&mut self) {
        self.table.state.lock().remove(self.id);
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicBool, Ordering};

    use super::*;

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
