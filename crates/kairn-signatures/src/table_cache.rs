//! Decides which keys have a table: at most one key of each signer.

use std::sync::Arc;

use hashbrown::HashMap;
use kairn_protocol::{Principal, PublicKey};

use crate::tables::KeyTable;

/// The valid signatures that the library verifies under a key before the key gets a table. They
/// cost more than the table, so no sequence of key rotations can double a signer's cost.
pub(crate) const SIGNATURES_BEFORE_TABLE: u32 = 32;

#[derive(Default)]
pub(crate) struct TableCache {
    slots: HashMap<Principal, Slot>,
}

struct Slot {
    key: PublicKey,
    /// The valid signatures since the key was first seen, or since its table was reserved.
    signature_count: u32,
    table: Option<Arc<KeyTable>>,
}

impl TableCache {
    pub fn find_table(&self, signer: Principal, key: PublicKey) -> Option<Arc<KeyTable>> {
        self.slots.get(&signer).filter(|slot| slot.key == key)?.table.clone()
    }

    /// Counts a valid signature. If `key` is new, this drops the table of the signer's previous key.
    pub fn record_signature(&mut self, signer: Principal, key: PublicKey) {
        let create_slot = || Slot { key, signature_count: 0, table: None };
        let slot = self.slots.entry(signer).or_insert_with(create_slot);
        if slot.key != key {
            *slot = create_slot();
        }
        slot.signature_count = slot.signature_count.saturating_add(1);
    }

    /// Returns the signer's key if it is due a table. The caller builds the table without holding
    /// a lock, and then calls [`Self::insert_table`].
    pub fn reserve_table(&mut self, signer: Principal) -> Option<PublicKey> {
        let slot = self.slots.get_mut(&signer)?;
        (slot.table.is_none() && slot.signature_count >= SIGNATURES_BEFORE_TABLE).then(|| {
            slot.signature_count = 0;
            slot.key
        })
    }

    pub fn insert_table(&mut self, signer: Principal, table: KeyTable) {
        if let Some(slot) = self.slots.get_mut(&signer).filter(|slot| slot.key == table.get_key()) {
            slot.table = Some(Arc::new(table));
        }
    }

    #[cfg(test)]
    pub fn count_tables(&self) -> usize {
        self.slots.values().filter(|slot| slot.table.is_some()).count()
    }
}
