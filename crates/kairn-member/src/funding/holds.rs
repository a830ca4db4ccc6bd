//! Who placed each of the member's holds. The ledger keeps one hold per party, so the policy must
//! not release a trade that the back office also holds.
//!
//! The policy marks its holds in the signed payload, so their owners are a function of the stream. A
//! file stores them for the part of the stream that the checkpoint skips.

use std::{collections::BTreeSet, sync::Arc};

use kairn_protocol::{Command, TradeNumber};
use parking_lot::Mutex;

use crate::{
    Books, MemberError,
    disk::{Disk, ValueFile},
};

fn get_holds_file() -> ValueFile {
    ValueFile::new("policy-holds", b"KAIRNMPH")
}

pub(crate) struct HoldOwners {
    state: Mutex<State>,
    /// Held while the policy releases trades. It delays a hold by the back office until then.
    pub release_lock: tokio::sync::Mutex<()>,
}

struct State {
    /// The trades that only the policy holds.
    policy: BTreeSet<TradeNumber>,
    is_policy_stored: bool,
    /// The holds that the back office has requested, and that the stream may not show yet.
    back_office: BTreeSet<TradeNumber>,
}

impl HoldOwners {
    pub fn read_stored(disk: &Disk) -> Result<BTreeSet<TradeNumber>, MemberError> {
        Ok(disk.read(&get_holds_file())?.unwrap_or_default())
    }

    pub fn new(policy: BTreeSet<TradeNumber>, back_office: BTreeSet<TradeNumber>) -> Arc<Self> {
        let state = Mutex::new(State { policy, is_policy_stored: true, back_office });
        Arc::new(Self { state, release_lock: Default::default() })
    }

    /// Must complete before a checkpoint is written.
    pub fn store_changes(&self, disk: &Disk) -> Result<(), MemberError> {
        let mut state = self.state.lock();
        if std::mem::replace(&mut state.is_policy_stored, true) {
            return Ok(());
        }
        let policy = state.policy.clone();
        drop(state);
        disk.write(&get_holds_file(), &policy)
    }

    pub fn has_policy_holds(&self) -> bool {
        !self.state.lock().policy.is_empty()
    }

    /// Each of `changes` says whether only the policy holds a trade.
    pub fn apply_changes(&self, changes: impl IntoIterator<Item = (TradeNumber, bool)>) {
        let State { policy, is_policy_stored, .. } = &mut *self.state.lock();
        for (trade, is_policy_hold) in changes {
            let has_changed =
                if is_policy_hold { policy.insert(trade) } else { policy.remove(&trade) };
            *is_policy_stored &= !has_changed;
        }
    }

    /// Must complete before the back office's `command` is sent.
    pub async fn note_request(&self, command: &Command) {
        match command {
            Command::Hold { trade } => {
                let _guard = self.release_lock.lock().await;
                self.state.lock().back_office.insert(*trade);
            }
            Command::Release { trade } => _ = self.state.lock().back_office.remove(trade),
            _ => {}
        }
    }

    /// Returns the policy's holds on trades that now have an own record, and forgets the trades
    /// that are final.
    pub fn list_releasable(&self, books: &Books) -> Vec<TradeNumber> {
        let State { policy, back_office, .. } = &mut *self.state.lock();
        let may_be_pending = |trade: &TradeNumber| {
            trade.batch_id() > books.settled_batch() || books.find_pending(*trade).is_some()
        };
        policy.retain(may_be_pending);
        back_office.retain(may_be_pending);
        let has_own_record = |trade: &TradeNumber| {
            books.find_pending(*trade).is_some_and(|pending| pending.has_own_record)
        };
        policy.difference(back_office).copied().filter(has_own_record).collect()
    }
}
