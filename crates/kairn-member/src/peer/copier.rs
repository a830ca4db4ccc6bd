//! Sends the other node what it lacks, and keeps a new active node from funding before it has acted on its copies.

use std::{sync::Arc, time::Duration};

use kairn_outbox::{NewRow, OutboxState};
use kairn_protocol::RequestVersion;
use tokio::time::{sleep, timeout};

use super::link::PeerLink;
use crate::{Books, MemberError, Outbox, context::Context};

/// A row that nobody waits for is copied once it has been queued for one to two of these.
const COPY_INTERVAL: Duration = Duration::from_secs(1);
/// How long a submission waits for its copies.
const COPY_TIMEOUT: Duration = Duration::from_secs(5);
/// This many of the longest rows fit a message.
const ROWS_PER_CALL: usize = 1 << 13;
const ROW_POLL_INTERVAL: Duration = Duration::from_millis(20);

impl Outbox {
    /// Tries to copy the queued rows to the member's other node. Returns, for each of `rows`, whether that node has it
    /// on disk.
    pub async fn copy_queued_rows(&self, rows: &[NewRow]) -> Vec<bool> {
        let Some(link) = self.peer.get() else { return vec![false; rows.len()] };
        if !link.has_recent_failure() {
            let end_serial = self.read(OutboxState::get_next_serial);
            drop(timeout(COPY_TIMEOUT, self.copy_rows(link, end_serial)).await);
        }
        let mut is_copied = Vec::with_capacity(rows.len());
        for rows in rows.chunks(ROWS_PER_CALL) {
            self.read(|state| is_copied.extend(rows.iter().map(|row| state.is_copied(row))));
            tokio::task::yield_now().await;
        }
        is_copied
    }

    /// Returns why the member's other node stores no copies, if this node has a link to one.
    pub fn get_peer_failure(&self) -> Option<String> {
        self.peer.get()?.get_failure()
    }

    /// Offers each row below `end_serial` that the other node lacks. It makes at least one call.
    async fn copy_rows(&self, link: &PeerLink, end_serial: u64) -> Option<()> {
        let (mut receiver, mut last_handle) = (link.row_receiver.lock().await, None);
        loop {
            let copies = match *receiver {
                Some((_, epoch)) => {
                    self.read(|it| it.list_copies((last_handle, end_serial), ROWS_PER_CALL, epoch))
                }
                None => Default::default(),
            };
            let rows = (receiver.unwrap_or_default().0, copies.pack_rows());
            let response = link.store_copies(RequestVersion(0), rows).await?;
            let previous = receiver.replace((response.instance_id, response.node_epoch));
            if previous != *receiver {
                // That node may have lost its disk, or has become the one that sends the rows.
                self.update(OutboxState::forget_copies);
                last_handle = None;
                continue;
            }
            self.update(|state| state.confirm_copies(&copies, &response.is_stored));
            last_handle = Some(copies.get_continuation()?);
        }
    }
}

pub(crate) async fn copy_to_peer(context: Arc<Context>) -> Result<(), MemberError> {
    let Some(link) = context.outbox.peer.get() else { return Ok(()) };
    let copy_waiting_rows = async {
        loop {
            let end_serial = context.outbox.read(OutboxState::get_next_serial);
            sleep(COPY_INTERVAL).await;
            context.outbox.copy_rows(link, end_serial).await;
        }
    };
    tokio::select! {
        biased;
        result = exchange_stops(&context, link) => result,
        () = copy_waiting_rows => Ok(()),
    }
}

/// No row delays this.
async fn exchange_stops(context: &Context, link: &PeerLink) -> Result<(), MemberError> {
    let switch = &context.funding_switch;
    let mut stop_versions = switch.stop_version.subscribe();
    loop {
        let version = context.get_unrecorded_stop();
        if let Some(response) = link.store_copies(version, Default::default()).await {
            // A node of a later epoch may have taken a resumption, whose version is higher although it came first.
            if response.node_epoch <= version.epoch() {
                switch.copied_version.send_replace(version);
            }
            switch.add_local_stop(context, response.stop_version).await?;
        }
        link.has_exchanged_stops.send_replace(true);
        drop(timeout(COPY_INTERVAL, stop_versions.changed()).await);
    }
}

/// Waits until the node has any stop of funding from the other node, and until the ledger has, ahead of any later
/// command, the hold or the dispute of each pending trade that a queued row names. Such a row needs no quota.
pub(crate) async fn wait_for_copied_requests(context: &Context) {
    let (outbox, Some(link)) = (&context.outbox, context.outbox.peer.get()) else { return };
    drop(link.has_exchanged_stops.subscribe().wait_for(|it| *it).await);
    let end_serial = outbox.read(OutboxState::get_next_serial);
    let mut held_rows = outbox.list_rows(usize::MAX, |row| row.is_held).await;
    let select_pending = move |books: &Books| {
        held_rows.retain(|NewRow { trade, .. }| {
            books.find_pending_by_key(trade.trade_date, trade.trade_id.compute_key()).is_some()
        });
        held_rows
    };
    let mut held_rows = context.read_books(select_pending).await;
    let mut is_waiting = |state: &OutboxState| {
        while held_rows.pop_if(|row| !state.has_row(row)).is_some() {}
        !held_rows.is_empty() || state.has_unchecked_rows(end_serial)
    };
    while context.role.check_active().is_ok() && outbox.read(&mut is_waiting) {
        sleep(ROW_POLL_INTERVAL).await;
    }
}
