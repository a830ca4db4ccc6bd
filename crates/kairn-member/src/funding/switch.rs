//! Whether the node answers funding calls.
//!
//! The ledger holds the switch. A stop also applies on this node at once, as a *local stop*: the
//! node's next sequence at the time. The first setting that the stream records from that sequence on
//! replaces it, so an old copy of its file has no effect.

use std::sync::Arc;

use kairn_protocol::{Command, NodeEpoch};
use parking_lot::Mutex;
use tokio::sync::watch;

use crate::{
    MemberError,
    context::{Context, Progress},
    disk::{Disk, ValueFile},
    request_order::{Change, Position, RequestStart},
};

fn get_stop_file() -> ValueFile {
    ValueFile::new("funding-stop", b"KAIRNMFL")
}

#[derive(Clone, Copy, Default)]
struct Request {
    is_enabled: bool,
    position: Position,
    /// The number of requests since the start.
    revision: u64,
    /// The sequence of the last local stop, or 0.
    stop_sequence: u64,
}

pub struct FundingSwitch {
    request: watch::Sender<Request>,
    recorded_revision: watch::Sender<u64>,
    /// The contents of the file. It is locked during a write.
    stored_sequence: Mutex<u64>,
    /// Held from the last check of the switch until the answer to a funding call has an outcome.
    pub answer_lock: tokio::sync::Mutex<()>,
}

impl FundingSwitch {
    pub fn load(disk: &Disk) -> Result<Arc<Self>, MemberError> {
        let stop_sequence = disk.read(&get_stop_file())?.unwrap_or(0);
        Ok(Arc::new(Self {
            request: watch::Sender::new(Request { stop_sequence, ..Request::default() }),
            recorded_revision: watch::Sender::new(0),
            stored_sequence: Mutex::new(stop_sequence),
            answer_lock: Default::default(),
        }))
    }

    pub fn is_enabled(&self, progress: &Progress) -> bool {
        progress.is_funding_enabled && !self.has_local_stop(progress)
    }

    fn has_local_stop(&self, progress: &Progress) -> bool {
        progress.switch_sequence < self.request.borrow().stop_sequence
    }

    async fn store_local_stop(self: &Arc<Self>, context: &Context) -> Result<(), MemberError> {
        let switch = self.clone();
        let store = move |disk: &Disk| {
            let mut stored_sequence = switch.stored_sequence.lock();
            let stop_sequence = switch.request.borrow().stop_sequence;
            if stop_sequence != *stored_sequence {
                disk.write(&get_stop_file(), &stop_sequence)?;
                *stored_sequence = stop_sequence;
            }
            Ok(())
        };
        context.disk.run(store).await
    }

    /// Stops funding until the stream shows a setting from the node's next sequence on.
    pub(super) async fn add_local_stop(
        self: &Arc<Self>,
        context: &Context,
    ) -> Result<(), MemberError> {
        let sequence = context.outbox.read(|outbox| outbox.next_sequence());
        self.request
            .send_modify(|request| request.stop_sequence = request.stop_sequence.max(sequence));
        self.store_local_stop(context).await
    }

    pub async fn discard_local_stop(
        self: &Arc<Self>,
        context: &Context,
    ) -> Result<(), MemberError> {
        self.request.send_modify(|request| request.stop_sequence = 0);
        self.store_local_stop(context).await
    }

    /// Returns once the books show this setting or a later one. After a stop, no automatic
    /// authorisation can be drawn any more. Without `start`, the request is the latest.
    pub async fn set_enabled(
        self: &Arc<Self>,
        context: &Context,
        is_enabled: bool,
        start: Option<RequestStart>,
    ) -> Result<(), MemberError> {
        context.role.check_active()?;
        let epoch = context.role.get_state().epoch;
        // The outbox's lock orders concurrent requests.
        context.outbox.read(|outbox| {
            let start = start.unwrap_or_else(|| context.order.start_request(None));
            let position = context.order.get_position(&start, epoch)?;
            context.order.record_changes(&[Change::from_funding_setting(is_enabled)], position)?;
            let next_sequence = outbox.next_sequence().max(epoch.claim_sequence());
            self.request.send_modify(|request| {
                let limit = if is_enabled { request.stop_sequence } else { u64::MAX };
                let (revision, stop_sequence) = (request.revision + 1, next_sequence.min(limit));
                *request = Request { is_enabled, position, revision, stop_sequence };
            });
            Ok::<_, MemberError>(())
        })?;
        let revision = self.request.borrow().revision;
        self.store_local_stop(context).await?;
        let mut recorded_revision = self.recorded_revision.subscribe();
        drop(recorded_revision.wait_for(|recorded| *recorded >= revision).await);
        context.role.check_active()?;
        drop(self.answer_lock.lock().await);
        context.wait_for_books().await?;
        let last_batch = context.books.read().await.find_last_automatic_batch();
        if let Some(batch_id) = last_batch.filter(|_| !is_enabled) {
            context.wait_for_progress(|progress| progress.settled_batch >= batch_id).await;
        }
        Ok(())
    }

    /// Returns false if a later stop has superseded `request`. A resumption that the outbox signed after
    /// that stop, or signed again, would lift the local stop.
    async fn send_setting(&self, context: &Context, request: Request) -> Result<bool, MemberError> {
        let command = Command::ReportFundingEnabled { is_enabled: request.is_enabled };
        let mut start = context.order.start_request(None);
        start.arrival = request.position;
        loop {
            let mut setting = context.create_request(&command, None)?;
            setting.precondition.request =
                request.is_enabled.then(|| (start, vec![Change::from_funding_setting(true)]));
            match context.send_policy_request(setting).await {
                Err(MemberError::RequestSuperseded) => {
                    // Without a later request, the table of changes has only evicted the position.
                    start = context.order.start_request(None);
                    if context.outbox.read(|_| self.request.borrow().revision) > request.revision {
                        return Ok(false);
                    }
                }
                // The ledger rejects it only if another program has set the switch with a later sequence.
                Ok(false) if context.role.check_active().is_ok() => {
                    context.wait_for_books().await?
                }
                result => return result.map(|_| true),
            }
        }
    }

    /// Sends each request, one at a time. It also sends a stop that the ledger lacks: a local stop from
    /// before a restart, or one that was recorded before rules 4.
    pub async fn send_settings(self: &Arc<Self>, context: &Context) -> Result<(), MemberError> {
        let mut requests = self.request.subscribe();
        let mut sent_epoch = None;
        loop {
            let recorded_revision = *self.recorded_revision.borrow();
            let is_stop_missing = || {
                let (progress, epoch) =
                    (*context.progress.borrow(), context.role.get_state().epoch);
                let is_early = NodeEpoch::from_sequence(progress.switch_sequence) == NodeEpoch(0);
                let is_missing =
                    self.has_local_stop(&progress) || (!progress.is_funding_enabled && is_early);
                is_missing && sent_epoch < Some(epoch) && context.is_acting()
            };
            tokio::select! {
                biased;
                _ = requests.wait_for(|request| request.revision > recorded_revision) => {}
                () = context.wait_until(is_stop_missing) => {}
            }
            let request = *requests.borrow();
            let is_enabled = request.is_enabled && request.revision > recorded_revision;
            let epoch = context.role.get_state().epoch;
            if !self.send_setting(context, Request { is_enabled, ..request }).await? {
                continue;
            }
            sent_epoch = Some(epoch);
            self.recorded_revision.send_replace(request.revision);
            // If the request could not write the file, this stops the node with the cause.
            self.store_local_stop(context).await?;
            tokio::select! {
                biased;
                _ = requests.wait_for(|newer| newer.revision > request.revision) => {}
                result = context.wait_for_books() => result?,
            }
        }
    }
}
