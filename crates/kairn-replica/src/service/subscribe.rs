//! Streams one member's events from a cursor.

use std::time::Duration;

use futures::StreamExt;
use kairn_api::proto::EventPage;
use kairn_protocol::{LogIndex, StreamId};
use tokio::{sync::watch, time::Instant};
use tonic::Status;

use super::{ResponseStream, access::Access, history::read_page};

/// Messages cost more than trades, so trades are sent together. Funding calls and statements are not
/// delayed.
const FLUSH_INTERVAL: Duration = Duration::from_millis(250);
const HEARTBEAT_INTERVAL: Duration = Duration::from_secs(1);
pub(super) const PAGE_BYTES: usize = 1 << 20;

struct Subscription {
    access: Access,
    stream: StreamId,
    cursor: LogIndex,
    urgent_events: watch::Receiver<()>,
    is_behind: bool,
    heartbeat_at: Instant,
}

pub(super) fn open_stream(
    access: Access,
    stream: StreamId,
    after_index: LogIndex,
) -> Result<ResponseStream<EventPage>, Status> {
    access.check_readable(stream)?;
    access.check_current()?;
    let urgent_events = access.node.urgent_events.subscribe();
    let subscription = Subscription {
        access,
        stream,
        cursor: after_index,
        urgent_events,
        is_behind: true,
        heartbeat_at: Instant::now(),
    };
    Ok(futures::stream::try_unfold(subscription, async |mut subscription| {
        Ok(Some((subscription.wait_for_page().await?, subscription)))
    })
    .boxed())
}

impl Subscription {
    async fn wait_for_page(&mut self) -> Result<EventPage, Status> {
        loop {
            if !self.is_behind {
                let _ = tokio::time::timeout(FLUSH_INTERVAL, self.urgent_events.changed()).await;
            }
            let (history, stream, cursor) = (&self.access.node.history, self.stream, self.cursor);
            let through_index = history.get_through_index();
            let page = match history.read_recent(stream, cursor, PAGE_BYTES) {
                Some(page) => page,
                None => {
                    self.access
                        .run_history_read(move |node| read_page(node, stream, cursor, PAGE_BYTES))
                        .await?
                }
            };
            // After the read, so that a replaced key gets no event from after its replacement.
            self.access.check_current()?;
            self.cursor = page.through_index;
            self.is_behind = page.through_index < through_index;
            if !page.frames.is_empty() || Instant::now() >= self.heartbeat_at {
                self.heartbeat_at = Instant::now() + HEARTBEAT_INTERVAL;
                return Ok(EventPage {
                    through_index: page.through_index,
                    frames: page.frames.into(),
                });
            }
        }
    }
}
