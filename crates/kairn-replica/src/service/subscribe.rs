//! Streams one member's events from a cursor.

use std::{sync::Arc, time::Duration};

use futures::StreamExt;
use kairn_api::proto::EventPage;
use kairn_protocol::{LogIndex, StreamId};
use kairn_storage::HistoryPage;
use tokio::{sync::watch, time::Instant};
use tokio_util::task::AbortOnDropHandle;
use tonic::Status;

use super::{
    ResponseStream,
    access::Access,
    errors::to_unavailable,
    flush_schedule::{FlushSchedule, MAX_FLUSH_INTERVAL},
    history::read_page,
};
use crate::node::Node;

const HEARTBEAT_INTERVAL: Duration = Duration::from_secs(1);

struct Subscription {
    access: Arc<Access>,
    disk_read: Option<AbortOnDropHandle<Result<HistoryPage, Status>>>,
    stream: StreamId,
    cursor: LogIndex,
    urgent_index: watch::Receiver<LogIndex>,
    own_commands: watch::Receiver<()>,
    is_behind: bool,
    heartbeat_at: Instant,
    flushes: FlushSchedule,
}

pub(super) fn open_stream(
    access: Access,
    stream: StreamId,
    after_index: LogIndex,
    flush_origin: Instant,
) -> Result<ResponseStream<EventPage>, Status> {
    access.check_readable(stream)?;
    access.check_current()?;
    let urgent_index = access.node.progress.urgent_index.subscribe();
    let own_commands = access.node.relay.watch_flushes(stream);
    let subscription = Subscription {
        access: Arc::new(access),
        disk_read: None,
        stream,
        cursor: after_index,
        urgent_index,
        own_commands,
        is_behind: true,
        heartbeat_at: Instant::now(),
        flushes: FlushSchedule::new(flush_origin),
    };
    Ok(futures::stream::try_unfold(subscription, async |mut subscription| {
        Ok(Some((subscription.wait_for_page().await?, subscription)))
    })
    .boxed())
}

impl Subscription {
    /// Returns an empty page if a heartbeat is due first. The read then keeps its turn in the pacer.
    async fn read_next_page(&mut self) -> Result<HistoryPage, Status> {
        let (stream, cursor, max_bytes) =
            (self.stream, self.cursor, self.access.pages.get_page_bytes());
        if self.disk_read.is_none()
            && let Some(page) = self.access.node.history.read_recent(stream, cursor, max_bytes)
        {
            return self.access.pages.reserve_page(page.frames.len()).map(|()| page);
        }
        let disk_read = self.disk_read.get_or_insert_with(|| {
            let access = self.access.clone();
            // A task, so that the page is counted even if the client has stopped reading.
            AbortOnDropHandle::new(tokio::spawn(async move {
                let read = move |node: &Node| read_page(node, stream, cursor, max_bytes);
                let page = access.run_history_read(read).await?;
                access.pages.reserve_page(page.frames.len()).map(|()| page)
            }))
        });
        let Ok(result) = tokio::time::timeout(HEARTBEAT_INTERVAL, disk_read).await else {
            return Ok(HistoryPage { frames: Vec::new(), through_index: cursor });
        };
        self.disk_read = None;
        result.map_err(to_unavailable)?
    }

    async fn wait_for_page(&mut self) -> Result<EventPage, Status> {
        loop {
            if !self.is_behind {
                tokio::select! {
                    biased;
                    _ = self.urgent_index.changed() => {}
                    _ = self.own_commands.changed() => {}
                    () = tokio::time::sleep_until(self.flushes.compute_next_time()) => {}
                }
            }
            let through_index = self.access.node.history.get_through_index();
            let page = self.read_next_page().await?;
            // After the read, so that a replaced key gets no event from after its replacement.
            self.access.check_current()?;
            self.flushes.record_page(page.frames.len());
            self.cursor = page.through_index;
            self.is_behind = page.through_index < through_index;
            if !page.frames.is_empty() || Instant::now() >= self.heartbeat_at {
                self.heartbeat_at = Instant::now() + HEARTBEAT_INTERVAL - MAX_FLUSH_INTERVAL / 2;
                return Ok(EventPage {
                    through_index: page.through_index,
                    frames: page.frames.into(),
                    seal: None,
                });
            }
        }
    }
}
