//! Who a caller is, what it may read, and how much of the replica it may occupy.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use kairn_protocol::{Capability, LogIndex, Principal, PublicKey, Rules, StreamId};
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio_util::task::AbortOnDropHandle;
use tonic::Status;

use super::{
    errors::to_unavailable,
    page_budget::{PageBudget, PageReservation},
    unfinished_searches::UnfinishedSearches,
};
use crate::node::Node;

/// An auditor may follow every member's stream; a member needs a few.
const MAX_AUDITOR_CALLS: usize = 4096;
const MAX_CALLS: usize = 256;
/// The sum, over one principal's streams, of each one's largest page.
const MAX_AUDITOR_PAGE_BYTES: usize = 256 << 20;
const MAX_PAGE_BYTES: usize = 16 << 20;
/// A submit stream can hold an incomplete message of 4 MiB, so it counts as this many calls.
const SUBMIT_STREAM_CALLS: u32 = 8;
/// The reads of the disk or of a stage that one principal, and all together, may run at a time.
const MAX_READS_PER_PRINCIPAL: usize = 2;
const MAX_READS: usize = 32;
const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(5);

/// What one principal's calls share.
struct PrincipalLimits {
    calls: Arc<Semaphore>,
    reads: Arc<Semaphore>,
    pages: Arc<PageBudget>,
    searches: UnfinishedSearches,
}

pub(super) struct CallLimits {
    principals: Mutex<BTreeMap<Principal, Arc<PrincipalLimits>>>,
    reads: Arc<Semaphore>,
}

impl Default for CallLimits {
    fn default() -> Self {
        Self { principals: Mutex::default(), reads: Arc::new(Semaphore::new(MAX_READS)) }
    }
}

/// One authenticated call.
pub(super) struct Access {
    pub node: Arc<Node>,
    pub principal: Principal,
    pub key: PublicKey,
    pub pages: PageReservation,
    own_limits: Arc<PrincipalLimits>,
    shared_reads: Arc<Semaphore>,
    call_permit: OwnedSemaphorePermit,
}

fn check_serving(node: &Node) -> Result<(), Status> {
    if *node.health.is_serving.borrow() {
        Ok(())
    } else {
        Err(to_unavailable(format!(
            "replica {} is not in contact with a majority, or is catching up",
            node.id
        )))
    }
}

fn reject_key(key: PublicKey) -> Status {
    Status::unauthenticated(format!("key {key} is not registered in this network"))
}

/// Waits for `catch_up`, unless this replica lags so far that another should answer.
async fn limit_catch_up(catch_up: impl Future<Output = ()>) -> Result<(), Status> {
    tokio::time::timeout(CATCH_UP_TIMEOUT, catch_up)
        .await
        .map_err(|_| to_unavailable("the replica is catching up"))
}

/// Waits until `Admission` has applied everything committed before the call, and returns that index.
async fn pass_read_barrier(node: &Node) -> Result<LogIndex, Status> {
    check_serving(node)?;
    let read_index = node.consensus.get_read_index().await.map_err(to_unavailable)?;
    limit_catch_up(node.wait_for_admission(read_index)).await?;
    Ok(read_index)
}

impl Access {
    pub async fn authenticate(
        node: &Arc<Node>,
        limits: &CallLimits,
        key: PublicKey,
    ) -> Result<Self, Status> {
        let find_principal = || node.get_directory().find_principal(&key);
        if find_principal().is_none() {
            // The key may have been admitted by an entry that this replica has yet to apply.
            pass_read_barrier(node).await?;
        }
        let principal = find_principal().ok_or_else(|| reject_key(key))?;
        let (max_calls, max_page_bytes) = match principal {
            Principal::Auditor(_) => (MAX_AUDITOR_CALLS, MAX_AUDITOR_PAGE_BYTES),
            _ => (MAX_CALLS, MAX_PAGE_BYTES),
        };
        let create_limits = || {
            Arc::new(PrincipalLimits {
                calls: Arc::new(Semaphore::new(max_calls)),
                reads: Arc::new(Semaphore::new(MAX_READS_PER_PRINCIPAL)),
                pages: Arc::new(PageBudget::new(max_page_bytes)),
                searches: UnfinishedSearches::default(),
            })
        };
        let own_limits =
            limits.principals.lock().entry(principal).or_insert_with(create_limits).clone();
        let call_permit = own_limits
            .calls
            .clone()
            .try_acquire_owned()
            .map_err(|_| to_unavailable(format!("{principal} has {max_calls} calls open")))?;
        Ok(Self {
            node: node.clone(),
            principal,
            key,
            pages: PageReservation::new(own_limits.pages.clone()),
            own_limits,
            shared_reads: limits.reads.clone(),
            call_permit,
        })
    }

    /// Refuses a member's node that cannot follow the active rules. See [`kairn_api::read_caller_rules`].
    pub fn check_caller_rules(&self, caller_rules: Option<Rules>) -> Result<(), Status> {
        let active_rules = self.node.progress.admission.borrow().rules;
        if matches!(self.principal, Principal::Member(_))
            && let Some(rules) = active_rules.filter(|it| it.has(Capability::OrderedStreams))
            && !caller_rules.is_some_and(|it| it.includes(rules))
        {
            return Err(Status::failed_precondition(format!(
                "the network has rules {rules}, which this member node does not implement; upgrade it \
                 to release {} or later, and start it on the same data directory, which keeps its queued trades",
                env!("CARGO_PKG_VERSION")
            )));
        }
        Ok(())
    }

    /// Makes this call count as a submit stream.
    pub fn reserve_submit_stream(&mut self) -> Result<(), Status> {
        let calls = self.call_permit.semaphore().clone();
        let permits = calls.try_acquire_many_owned(SUBMIT_STREAM_CALLS - 1).map_err(|_| {
            to_unavailable(format!("{} has too many submit streams open", self.principal))
        })?;
        self.call_permit.merge(permits);
        Ok(())
    }

    /// Fails if the replica has stopped serving, or the caller's key has been replaced.
    pub fn check_current(&self) -> Result<(), Status> {
        check_serving(&self.node)?;
        self.check_key()
    }

    pub fn check_key(&self) -> Result<(), Status> {
        let is_key_current = self.node.directory.read().get_key(self.principal) == Some(self.key);
        if is_key_current { Ok(()) } else { Err(reject_key(self.key)) }
    }

    pub fn get_searches(&self) -> &UnfinishedSearches {
        &self.own_limits.searches
    }

    pub fn is_auditor(&self) -> bool {
        matches!(self.principal, Principal::Auditor(_))
    }

    /// Returns whether the caller may see which members were excluded, late or silent.
    pub fn may_read_reports(&self) -> bool {
        self.is_auditor() || self.principal == Principal::Operator
    }

    /// A member may read its own stream and account, and an auditor any.
    pub fn may_read(&self, stream: StreamId) -> bool {
        self.is_auditor()
            || matches!(self.principal, Principal::Member(member) if StreamId::from(member) == stream)
    }

    pub fn check_readable(&self, stream: StreamId) -> Result<(), Status> {
        if self.may_read(stream) {
            Ok(())
        } else {
            Err(Status::permission_denied(format!("{} may read only its own data", self.principal)))
        }
    }

    /// Makes a following read of `Admission` linearizable, and returns the index that it reflects.
    pub async fn synchronize_admission(&self) -> Result<LogIndex, Status> {
        let read_index = pass_read_barrier(&self.node).await?;
        self.check_current().map(|()| read_index)
    }

    /// Makes a following read of either stage, or of history, linearizable.
    pub async fn synchronize_settlement(&self) -> Result<(), Status> {
        self.wait_for_settlement(self.synchronize_admission().await?).await
    }

    pub async fn wait_for_settlement(&self, index: LogIndex) -> Result<(), Status> {
        limit_catch_up(self.node.wait_for_settlement(index)).await
    }

    /// Runs `read` off the runtime, within the limits on concurrent reads.
    pub async fn run_read<T: Send + 'static>(
        &self,
        read: impl FnOnce(&Node) -> T + Send + 'static,
    ) -> T {
        self.run_read_after(async {}, read).await
    }

    /// Like [`Self::run_read`], but within the budget of `Node::read_pacer`, which `read` charges.
    pub async fn run_history_read<T: Send + 'static>(
        &self,
        read: impl FnOnce(&Node) -> T + Send + 'static,
    ) -> T {
        let accepted_trade_count = self.node.progress.admission.borrow().accepted_trade_count;
        let node = self.node.clone();
        let delay = async move { node.read_pacer.wait_for_budget(accepted_trade_count).await };
        self.run_read_after(delay, read).await
    }

    /// `delay` starts within the principal's own limit, so that one principal cannot fill its queue.
    async fn run_read_after<T: Send + 'static>(
        &self,
        delay: impl Future<Output = ()> + Send + 'static,
        read: impl FnOnce(&Node) -> T + Send + 'static,
    ) -> T {
        let (node, own_limit, shared_limit) =
            (self.node.clone(), self.own_limits.reads.clone(), self.shared_reads.clone());
        // A task, because a response that its client does not read is not polled, and would keep
        // its turn in the shared queues.
        let task = tokio::spawn(async move {
            let own_permit = own_limit.acquire_owned().await;
            delay.await;
            let permits = (own_permit, shared_limit.acquire_owned().await);
            let read_with_permits = move |node: &Node| {
                let _permits = permits;
                read(node)
            };
            node.run_blocking(read_with_permits).await
        });
        match AbortOnDropHandle::new(task).await.map_err(|error| error.try_into_panic()) {
            Ok(value) => value,
            Err(Ok(panic)) => std::panic::resume_unwind(panic),
            // The runtime is shutting down, and will drop this future.
            Err(Err(_)) => std::future::pending().await,
        }
    }
}
