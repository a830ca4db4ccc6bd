//! Who placed each of the member's holds. The ledger keeps one hold per party, so the policy must
//! not release a trade that the back office also holds.
//!
//! The policy marks its holds in the signed payload, so their owners are a function of the stream. A
//! file stores them for the part of the stream that the checkpoint skips.
//!
//! One replica could omit a hold by the back office, so those do not depend on the books' stream. This
//! process notes its own when they are requested, and the fence confirms those of earlier processes.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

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
    /// Held while the file is written.
    file_lock: Mutex<()>,
    /// Held while the policy releases trades. It delays a hold by the back office until then.
    pub release_lock: tokio::sync::Mutex<()>,
}

struct State {
    /// The trades that only the policy holds, according to the books' stream.
    policy: BTreeSet<TradeNumber>,
    is_stored: bool,
    /// Whether the last known request of the back office for a trade is a hold, or a release.
    back_office: BTreeMap<TradeNumber, bool>,
}

impl State {
    fn iter_policy_holds(&self) -> impl Iterator<Item = TradeNumber> {
        self.policy.iter().copied().filter(|trade| self.back_office.get(trade) != Some(&true))
    }
}

impl HoldOwners {
    pub fn read_stored(disk: &Disk) -> Result<BTreeSet<TradeNumber>, MemberError> {
        Ok(disk.read(&get_holds_file())?.unwrap_or_default())
    }

    pub fn new(policy: BTreeSet<TradeNumber>, back_office: BTreeSet<TradeNumber>) -> Arc<Self> {
        let is_stored = back_office.is_empty();
        let back_office = back_office.into_iter().map(|trade| (trade, true)).collect();
        let state = Mutex::new(State { policy, is_stored, back_office });
        Arc::new(Self { state, file_lock: Mutex::default(), release_lock: Default::default() })
    }

    /// Must complete before a checkpoint is written, and before the fence is stored as placed.
    pub fn store_changes(&self, disk: &Disk) -> Result<(), MemberError> {
        let _guard = self.file_lock.lock();
        let mut state = self.state.lock();
        if std::mem::replace(&mut state.is_stored, true) {
            return Ok(());
        }
        let policy: BTreeSet<_> = state.iter_policy_holds().collect();
        drop(state);
        disk.write(&get_holds_file(), &policy)
    }

    pub fn has_policy_holds(&self) -> bool {
        !self.state.lock().policy.is_empty()
    }

    /// Each of `changes` says whether only the policy holds a trade.
    pub fn apply_changes(&self, changes: impl IntoIterator<Item = (TradeNumber, bool)>) {
        let State { policy, is_stored, .. } = &mut *self.state.lock();
        for (trade, is_policy_hold) in changes {
            let has_changed =
                if is_policy_hold { policy.insert(trade) } else { policy.remove(&trade) };
            *is_stored &= !has_changed;
        }
    }

    /// Must complete before the back office's `command` is sent.
    pub async fn note_request(&self, command: &Command) {
        match command {
            Command::Hold { trade } => {
                let _guard = self.release_lock.lock().await;
                let mut state = self.state.lock();
                state.back_office.insert(*trade, true);
                state.is_stored &= !state.policy.contains(trade);
            }
            Command::Release { trade } => _ = self.state.lock().back_office.insert(*trade, false),
            _ => {}
        }
    }

    /// Adds the back office's holds that two replicas have confirmed. A request to this process is
    /// newer, and takes precedence.
    pub fn note_confirmed_holds(&self, trades: BTreeSet<TradeNumber>) {
        let mut state = self.state.lock();
        state.is_stored &= state.policy.is_disjoint(&trades);
        for trade in trades {
            state.back_office.entry(trade).or_insert(true);
        }
    }

    /// Returns the policy's holds on trades that now have an own record, and forgets the trades
    /// that are final.
    pub fn list_releasable(&self, books: &Books) -> Vec<TradeNumber> {
        let mut state = self.state.lock();
        let may_be_pending = |trade: &TradeNumber| {
            trade.batch_id() > books.settled_batch() || books.find_pending(*trade).is_some()
        };
        state.policy.retain(may_be_pending);
        state.back_office.retain(|trade, _| may_be_pending(trade));
        let has_own_record = |trade: &TradeNumber| {
            books.find_pending(*trade).is_some_and(|pending| pending.has_own_record)
        };
        state.iter_policy_holds().filter(has_own_record).collect()
    }
}
