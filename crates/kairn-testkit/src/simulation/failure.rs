//! Why a seed fails.

/// The check that found a failure. The first five are the network's promises.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Check {
    /// An acknowledged trade or confirmed command is never lost and never duplicated.
    ExactlyOnce,
    /// Frozen positions never change, sum to zero, and read identically everywhere.
    FrozenPositions,
    /// A batch applies all surviving transfers or none, and batches are final in order.
    AtomicSettlement,
    /// No balance is negative, and no debit exceeds its authorisation.
    Authorisation,
    /// A replica without a majority refuses, and no replica answers with stale data.
    MinorityRefusal,
    /// `kairn-audit` found a violation in the history.
    Audit,
    /// Replicas differ in their history, digests or accounts.
    ReplicaEquality,
    /// A replica stopped for a reason that no injected fault explains.
    ReplicaStopped,
    /// A member node stopped for a reason that no injected fault explains.
    MemberStopped,
    /// The network did not recover after the faults ended.
    Progress,
    /// A task panicked, for example on a violated invariant.
    Panic,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{check:?}: {message}")]
pub struct Failure {
    pub check: Check,
    pub message: String,
}

pub(crate) type Verdict<T = ()> = Result<T, Failure>;

impl Check {
    pub(crate) fn to_failure(self, message: impl ToString) -> Failure {
        Failure { check: self, message: message.to_string() }
    }
}

/// Returns a [`Failure`] of `$check` from the enclosing function unless `$condition` holds.
macro_rules! require {
    ($check:ident, $condition:expr, $($message:tt)+) => {
        if !$condition {
            return Err($crate::simulation::Check::$check.to_failure(format_args!($($message)+)));
        }
    };
}
pub(crate) use require;
