//! Whether the node answers funding calls.
//!
//! The ledger holds the switch, and keeps the setting with the highest version. A stop also applies on this node at
//! once, as a *local stop* with the request's version. A recorded setting with that version or a higher one replaces
//! it, so an old copy of its file has no effect.

use std::sync::Arc;

use kairn_outbox::{RequestStart, Topic};
use kairn_protocol::{Command, NodeEpoch, RequestVersion};

use super::switch_state::{FundingSwitch, get_stop_file};
use crate::{
    MemberError,
    context::Context,
    disk::{Disk, ValueFile},
};

pub(super) const STOP_COMMAND: Command = Command::ReportFundingEnabled { is_enabled: false };

/// It holds the version of the last stop that the node took while it was not active.
fn get_standby_stop_file() -> ValueFile {
    ValueFile::new("funding-stop-standby", b"KAIRNMFS")
}

/// Returns a version above those of earlier processes, and below that of each request to this one.
pub(super) fn get_start_version(context: &Context) -> RequestVersion {
    RequestVersion::new(context.role.get_state().epoch, 0)
}

impl FundingSwitch {
    async fn store_local_stop(self: &Arc<Self>, context: &Context) -> Result<(), MemberError> {
        let switch = self.clone();
        let store = move |disk: &Disk| {
            let mut stored_version = switch.stored_version.lock();
            let stop_version = *switch.stop_version.borrow();
            if stop_version != *stored_version {
                disk.write(&get_stop_file(), &stop_version)?;
                *stored_version = stop_version;
            }
            Ok(())
        };
        context.disk.run(store).await
    }

    /// Stops funding until the stream shows a setting from `version` on. [`Self::send_stops`] sends that stop.
    pub(crate) async fn add_local_stop(
        self: &Arc<Self>,
        context: &Context,
        version: RequestVersion,
    ) -> Result<(), MemberError> {
        if version == RequestVersion(0) {
            return Ok(());
        }
        self.stop_version.send_if_modified(|it| std::mem::replace(it, version.max(*it)) < version);
        self.store_local_stop(context).await
    }

    /// Stores a stop on a node that is not active, which then funds nothing if it takes over. Any setting that the
    /// ledger records from now on replaces it.
    pub async fn add_standby_stop(self: &Arc<Self>, context: &Context) -> Result<(), MemberError> {
        context.wait_for_log_end().await?;
        let next_version = RequestVersion(context.progress.borrow().switch_sequence + 1);
        let version = next_version.max(get_start_version(context)).max(*self.stop_version.borrow());
        context.disk.run(move |disk| disk.write(&get_standby_stop_file(), &version)).await?;
        self.add_local_stop(context, version).await
    }

    /// It keeps a stop of [`Self::add_standby_stop`].
    pub async fn discard_local_stop(
        self: &Arc<Self>,
        context: &Context,
    ) -> Result<(), MemberError> {
        let standby_stop = context.disk.run(|disk| disk.read(&get_standby_stop_file())).await?;
        if standby_stop == Some(*self.stop_version.borrow()) {
            return Ok(());
        }
        self.stop_version.send_replace(RequestVersion(0));
        self.store_local_stop(context).await
    }

    /// Returns once the books show this setting or a later one. After a stop, no automatic
    /// authorisation can be drawn any more.
    pub async fn set_enabled(
        self: &Arc<Self>,
        context: &Context,
        is_enabled: bool,
        start: RequestStart,
    ) -> Result<(), MemberError> {
        context.role.check_active()?;
        context.order.record_request(Topic::FundingSwitch { is_enabled }, &start)?;
        if is_enabled {
            let command = Command::ReportFundingEnabled { is_enabled };
            match context.execute_back_office_command(command, None, start).await {
                // The ledger also rejects it after a later resumption.
                Err(MemberError::RequestSuperseded) => {
                    context.order.record_request(Topic::FundingSwitch { is_enabled }, &start)?
                }
                result => drop(result?),
            }
            return context.wait_for_books().await;
        }
        let version = context.order.get_version(&start)?;
        self.add_local_stop(context, version).await?;
        let mut answered_version = self.answered_version.subscribe();
        let is_replaced = || {
            context.role.check_active().is_err()
                || context.progress.borrow().switch_sequence > version.0
        };
        tokio::select! {
            biased;
            _ = answered_version.wait_for(|answered| *answered >= version) => {}
            () = context.wait_until(is_replaced) => {}
        }
        context.role.check_active()?;
        drop(self.answer_lock.lock().await);
        context.wait_for_books().await?;
        let last_batch = context.books.read().await.find_last_automatic_batch();
        if let Some(batch_id) = last_batch {
            context.wait_for_progress(|progress| progress.settled_batch >= batch_id).await;
        }
        Ok(())
    }

    /// Sends each stop that the ledger may lack: a local stop, also from before a restart, or one that was recorded
    /// before rules 4.
    pub async fn send_stops(self: &Arc<Self>, context: &Context) -> Result<(), MemberError> {
        let mut stop_versions = self.stop_version.subscribe();
        let find_missing_stop = || {
            let (progress, version) = (*context.progress.borrow(), *self.stop_version.borrow());
            let is_early = NodeEpoch::from_sequence(progress.switch_sequence) == NodeEpoch(0);
            // The books tell whether a stop of an earlier process is still missing.
            let is_new = version >= get_start_version(context);
            let version = match context.is_acting() {
                _ if is_new && context.role.check_active().is_ok() => version,
                true if is_early && !progress.is_funding_enabled => get_start_version(context),
                true if version.0 > progress.switch_sequence => version,
                _ => return None,
            };
            Some(version).filter(|version| *version > *self.answered_version.borrow())
        };
        loop {
            tokio::select! {
                biased;
                _ = stop_versions.changed() => {}
                () = context.wait_until(|| find_missing_stop().is_some()) => {}
            }
            let Some(version) = find_missing_stop() else { continue };
            context.send_versioned_command(STOP_COMMAND, None, version).await?;
            if context.role.check_active().is_ok() {
                self.answered_version.send_replace(version);
            }
            // If the request could not write the file, this stops the node with the cause.
            self.store_local_stop(context).await?;
        }
    }
}
