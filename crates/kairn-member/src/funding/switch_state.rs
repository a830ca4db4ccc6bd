//! The node's own state of the funding switch; see [`super::switch`].

use std::sync::Arc;

use kairn_protocol::RequestVersion;
use parking_lot::Mutex;
use tokio::sync::watch;

use crate::{
    MemberError,
    disk::{Disk, ValueFile},
};

pub(super) fn get_stop_file() -> ValueFile {
    ValueFile::new("funding-stop", b"KAIRNMFL")
}

/// How far the last stop of funding has come.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum StopReach {
    /// Another node that takes over would fund.
    ThisNode,
    BothNodes,
    Ledger,
}

pub struct FundingSwitch {
    /// The version of the last local stop, or 0.
    pub(crate) stop_version: watch::Sender<RequestVersion>,
    /// The highest version of a stop for which this process has the ledger's answer.
    pub(super) answered_version: watch::Sender<RequestVersion>,
    /// The version of the last stop that the member's other node has stored.
    pub(crate) copied_version: watch::Sender<RequestVersion>,
    /// The contents of the file. It is locked during a write.
    pub(super) stored_version: Mutex<RequestVersion>,
    /// Held from the last check of the switch until the answer to a funding call has an outcome.
    pub answer_lock: tokio::sync::Mutex<()>,
}

impl FundingSwitch {
    pub fn load(disk: &Disk) -> Result<Arc<Self>, MemberError> {
        let stop_version = disk.read(&get_stop_file())?.unwrap_or_default();
        Ok(Arc::new(Self {
            stop_version: watch::Sender::new(stop_version),
            answered_version: watch::Sender::default(),
            copied_version: watch::Sender::default(),
            stored_version: Mutex::new(stop_version),
            answer_lock: Default::default(),
        }))
    }

    pub(crate) fn get_stop_reach(&self) -> StopReach {
        let version = *self.stop_version.borrow();
        match (*self.answered_version.borrow() >= version, *self.copied_version.borrow() >= version)
        {
            _ if version == RequestVersion(0) => StopReach::ThisNode,
            (true, _) => StopReach::Ledger,
            (false, true) => StopReach::BothNodes,
            (false, false) => StopReach::ThisNode,
        }
    }
}
