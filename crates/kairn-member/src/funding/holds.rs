//! Who placed each of the member's holds. The ledger keeps one hold per party, so the policy must
//! not release a trade that the back office also holds.

use std::{collections::BTreeSet, sync::Arc};

use kairn_protocol::{Command, TradeNumber};
use tokio::sync::{Mutex, OwnedMutexGuard};

use crate::{
    MemberError,
    context::Context,
    disk::{Disk, ValueFile},
};

fn get_holds_file() -> ValueFile {
    ValueFile::new("policy-holds", b"KAIRNMPH")
}

pub(crate) struct HoldOwners {
    /// The trades that only the policy holds. They are stored.
    pub policy: BTreeSet<TradeNumber>,
    /// The holds that the back office has requested since the start, which the books may lack.
    pub back_office: BTreeSet<TradeNumber>,
}

impl HoldOwners {
    pub fn load(disk: &Disk) -> Result<Arc<Mutex<Self>>, MemberError> {
        let policy = disk.read(&get_holds_file())?.unwrap_or_default();
        Ok(Arc::new(Mutex::new(Self { policy, back_office: BTreeSet::new() })))
    }

    pub async fn lock(context: &Context) -> OwnedMutexGuard<Self> {
        context.hold_owners.clone().lock_owned().await
    }

    /// Keeps the lock until the file is written, even if the caller is cancelled.
    pub async fn save(owners: OwnedMutexGuard<Self>, context: &Context) -> Result<(), MemberError> {
        context.disk.run(move |disk| disk.write(&get_holds_file(), &owners.policy)).await
    }

    /// Must complete before the back office's `command` is sent.
    pub async fn record_command(context: &Context, command: &Command) -> Result<(), MemberError> {
        match command {
            Command::Hold { trade } => {
                let mut owners = Self::lock(context).await;
                owners.back_office.insert(*trade);
                if owners.policy.remove(trade) {
                    Self::save(owners, context).await?;
                }
            }
            Command::Release { trade } => _ = Self::lock(context).await.back_office.remove(trade),
            _ => {}
        }
        Ok(())
    }
}
