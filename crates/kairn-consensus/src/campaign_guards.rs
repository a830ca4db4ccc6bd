//! Keeps overlapping campaigns from deposing the leader that one of them has elected.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

/// How long a replica that has granted a pre-vote does not campaign for the same term.
const CANDIDATE_TIMEOUT: Duration = Duration::from_millis(200);

/// Limits a fast campaign to the term after the lost leader's.
///
/// The trigger can reach Raft just after it has voted for another candidate. Raft would then
/// campaign one term higher, and depose the leader that it has just elected.
#[derive(Default)]
pub(crate) struct CampaignLimit(Mutex<Option<u64>>);

impl CampaignLimit {
    pub fn set_max_term(&self, max_term: Option<u64>) {
        *self.0.lock() = max_term;
    }

    pub fn allows_pre_vote(&self, term: u64) -> bool {
        self.0.lock().is_none_or(|max_term| term <= max_term)
    }
}

/// The highest term for which this replica has granted a pre-vote, and when it first did.
///
/// A candidate syncs its vote before it requests the others'. If one with a lower ballot wins the
/// same term meanwhile, the first deposes it and cannot win either.
#[derive(Default)]
pub(crate) struct GrantedPreVote(Mutex<Option<(u64, Instant)>>);

impl GrantedPreVote {
    /// A repeated grant does not extend the wait, since its candidate may be unable to win.
    pub fn record_grant(&self, term: u64) {
        let mut grant = self.0.lock();
        if grant.is_none_or(|(granted_term, _)| term > granted_term) {
            *grant = Some((term, Instant::now()));
        }
    }

    pub fn is_candidate_expected(&self, term: u64) -> bool {
        self.0.lock().is_some_and(|(granted_term, time)| {
            granted_term == term && time.elapsed() < CANDIDATE_TIMEOUT
        })
    }
}
