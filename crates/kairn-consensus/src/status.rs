//! What a replica reports about itself.

use std::collections::BTreeSet;

use kairn_protocol::{LogIndex, ReplicaId};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Role {
    /// Not yet allowed to vote, or stopped.
    #[default]
    Rejoining,
    Learner,
    Follower,
    Candidate,
    Leader,
}

/// The slowly changing state of a replica. Until it has rejoined, only `rejoin_blocker` is set.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Status {
    pub role: Role,
    pub term: u64,
    pub leader: Option<ReplicaId>,
    /// The voters of the newest membership, of both halves if it is joint.
    pub voters: BTreeSet<ReplicaId>,
    /// The same for the newest membership that is known to be committed.
    pub committed_voters: BTreeSet<ReplicaId>,
    /// Those of `voters` that a reduced active set leaves out. They count in no quorum, and have the role of a learner.
    pub inactive_voters: BTreeSet<ReplicaId>,
    pub learners: BTreeSet<ReplicaId>,
    pub is_joint: bool,
    /// The log is complete. The state machine may still be replaying it.
    pub is_rejoined: bool,
    /// Within about a second, the replica has heard from a majority or from a leader that has one.
    pub has_majority: bool,
    /// Why the replica has not rejoined yet, for the operator.
    pub rejoin_blocker: Option<String>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Progress {
    pub first_log_index: Option<LogIndex>,
    pub last_log_index: Option<LogIndex>,
    pub committed_index: Option<LogIndex>,
}
