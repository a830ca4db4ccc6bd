//! The approvals that a command needs before the client signs it.

use kairn_protocol::{ApprovedCommand, Command, NetworkView};
use parking_lot::Mutex;

/// Supplies the officers' approvals that the commands of an operator with a quorum need.
pub trait Approver: Send + Sync {
    /// The error tells the user what to do next.
    fn find_approvals(&self, command: &Command) -> Result<ApprovedCommand, String>;
}

/// The state of the ledger from which a caller derives its commands.
pub(crate) struct Basis {
    pub network: NetworkView,
    /// The signer's next sequence, until an ordered command takes it.
    pub free_sequence: Mutex<Option<u64>>,
}
