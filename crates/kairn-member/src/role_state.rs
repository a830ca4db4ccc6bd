//! The node's role, as its tasks read it.

use kairn_protocol::{LogIndex, NodeEpoch};
use tokio::sync::{Notify, watch};

use crate::MemberError;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum NodeRole {
    /// The node submits trades and commands, and answers funding calls.
    Active,
    /// The node keeps its books current, and signs no command with an effect.
    #[default]
    Standby,
    /// Like `Standby`, for a node that was active until another took over.
    Superseded,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct RoleState {
    pub role: NodeRole,
    /// The member's active epoch, which is 0 until a node has been active.
    pub epoch: NodeEpoch,
    /// No command of an earlier epoch is after this log index.
    pub claim_index: LogIndex,
}

impl RoleState {
    pub fn check_active(&self) -> Result<(), MemberError> {
        match self.role {
            NodeRole::Active => Ok(()),
            NodeRole::Standby => Err(MemberError::Standby),
            NodeRole::Superseded => Err(MemberError::Superseded { active_epoch: self.epoch }),
        }
    }
}

#[derive(Default)]
pub struct SharedRole {
    pub state: watch::Sender<RoleState>,
    /// Notified at each sign that the history epoch or the node epoch has changed.
    pub check_requested: Notify,
    /// The sequence of the last renewal request in the stream; see [`crate::lease`].
    pub(crate) renewal_request: watch::Sender<u64>,
    /// Notified at each other command of the member in the stream.
    pub(crate) lease_renewed: watch::Sender<()>,
}

impl SharedRole {
    pub fn get_state(&self) -> RoleState {
        *self.state.borrow()
    }

    pub fn check_active(&self) -> Result<(), MemberError> {
        self.get_state().check_active()
    }
}
