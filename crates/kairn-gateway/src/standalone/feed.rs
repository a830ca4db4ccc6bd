//! The state machine that multiplexes the members' subscriptions over the calls to the replicas.
//!
//! Every subscription is open at the source, and moves to each new source at its cursor. While the
//! source lacks funding calls or statements, a *hedge* asks another replica for the next page too.
//! A page is sealed for the cursor that it follows, so whichever page arrives first is passed on, and
//! the other request starts again at the new cursor. The member notices nothing.

use std::collections::BTreeMap;

use kairn_api::proto::{EventPage, Seal};
use kairn_protocol::{LogIndex, ReplicaId, encode};
use tokio::sync::mpsc;
use tonic::Status;

use crate::link::{
    FeedCommand, Subscription,
    proto::{FeedPage, FeedRequest},
};

/// What a subscription may have unread, beyond its last page. A slow member delays only itself.
const WINDOW_BYTES: u64 = 4 << 20;
/// The `byte_limit` at which a replica sends exactly one page.
const SINGLE_PAGE_BYTE_LIMIT: u64 = 1;

pub(super) type SubscriberId = u64;
/// Unique to one `FeedCommand::Open`, so that no late page is taken for a current one.
type RequestId = u64;
type PageSender = mpsc::UnboundedSender<Result<EventPage, Status>>;
/// A replica, and the requests of the `Feed` call to it.
type FeedCall = (ReplicaId, mpsc::UnboundedSender<FeedRequest>);

#[derive(Default)]
pub(super) struct Feed {
    source: Option<FeedCall>,
    /// The replica that is asked too, by each subscriber whose cursor is below the index.
    hedge: Option<(FeedCall, LogIndex)>,
    requests: OpenRequests,
    subscribers: BTreeMap<SubscriberId, Subscriber>,
    next_id: SubscriberId,
    /// The pages that a hedge delivered before the source.
    pub hedged_page_count: u64,
}

struct Subscriber {
    /// Its `after_index` is that of the last received page. Both requests continue from there.
    subscription: Subscription,
    source_request: Option<RequestId>,
    hedge_request: Option<RequestId>,
    pages: PageSender,
    unread_bytes: u64,
    /// This and the next count from the start of `source_request`.
    received_bytes: u64,
    byte_limit: u64,
}

impl Subscriber {
    fn compute_byte_limit(&self) -> u64 {
        (self.received_bytes + WINDOW_BYTES).saturating_sub(self.unread_bytes)
    }
}

/// The subscriptions that are open at the replicas.
#[derive(Default)]
struct OpenRequests {
    by_id: BTreeMap<RequestId, (SubscriberId, FeedCall)>,
    next_id: RequestId,
}

impl OpenRequests {
    fn send_command(&self, id: Option<RequestId>, command: &FeedCommand) {
        if let Some((&subscription, (_, (_, requests)))) =
            id.and_then(|id| self.by_id.get_key_value(&id))
        {
            // If the call has ended, the routing is about to choose another replica.
            let _ = requests.send(FeedRequest { subscription, command: encode(command).into() });
        }
    }

    fn open_request(
        &mut self,
        subscriber_id: SubscriberId,
        call: &FeedCall,
        subscription: Subscription,
        byte_limit: u64,
    ) -> RequestId {
        let id = self.next_id;
        self.next_id += 1;
        self.by_id.insert(id, (subscriber_id, call.clone()));
        let subscription = subscription.into();
        self.send_command(Some(id), &FeedCommand::Open { subscription, byte_limit });
        id
    }

    fn close_request(&mut self, id: Option<RequestId>) {
        self.send_command(id, &FeedCommand::Close);
        id.and_then(|id| self.by_id.remove(&id));
    }

    /// Returns `None` unless request `id` is open at `replica`.
    fn find_subscriber(&self, replica: ReplicaId, id: RequestId) -> Option<SubscriberId> {
        let (subscriber_id, (asked_replica, _)) = self.by_id.get(&id)?;
        (*asked_replica == replica).then_some(*subscriber_id)
    }
}

impl Feed {
    fn list_subscriber_ids(&self) -> Vec<SubscriberId> {
        self.subscribers.keys().copied().collect()
    }

    fn restart_source_request(&mut self, id: SubscriberId) {
        let subscriber = self.subscribers.get_mut(&id).expect("the subscriber exists");
        self.requests.close_request(subscriber.source_request);
        subscriber.received_bytes = 0;
        subscriber.byte_limit = subscriber.compute_byte_limit();
        subscriber.source_request = self.source.as_ref().map(|call| {
            self.requests.open_request(id, call, subscriber.subscription, subscriber.byte_limit)
        });
    }

    /// Ends the subscriber's hedge, and starts another if it needs one and its window allows a page.
    fn restart_hedge_request(&mut self, id: SubscriberId) {
        let subscriber = self.subscribers.get_mut(&id).expect("the subscriber exists");
        self.requests.close_request(subscriber.hedge_request.take());
        if let Some((call, urgent_index)) = &self.hedge
            && subscriber.subscription.after_index < *urgent_index
            && subscriber.unread_bytes < WINDOW_BYTES
        {
            let subscription = subscriber.subscription;
            subscriber.hedge_request =
                Some(self.requests.open_request(id, call, subscription, SINGLE_PAGE_BYTE_LIMIT));
        }
    }

    pub fn set_source(&mut self, source: Option<FeedCall>) {
        self.source = source;
        self.list_subscriber_ids().into_iter().for_each(|id| self.restart_source_request(id));
    }

    /// With `None`, the hedges that were already sent may still win.
    pub fn set_hedge(&mut self, hedge: Option<(FeedCall, LogIndex)>) {
        self.hedge = hedge;
        if self.hedge.is_some() {
            self.list_subscriber_ids().into_iter().for_each(|id| self.restart_hedge_request(id));
        }
    }

    pub fn add_subscriber(
        &mut self,
        subscription: Subscription,
        pages: PageSender,
    ) -> SubscriberId {
        let id = self.next_id;
        self.next_id += 1;
        let subscriber = Subscriber {
            subscription,
            source_request: None,
            hedge_request: None,
            pages,
            unread_bytes: 0,
            received_bytes: 0,
            byte_limit: 0,
        };
        self.subscribers.insert(id, subscriber);
        self.restart_source_request(id);
        self.restart_hedge_request(id);
        id
    }

    pub fn remove_subscriber(&mut self, id: SubscriberId) {
        if let Some(subscriber) = self.subscribers.remove(&id) {
            self.requests.close_request(subscriber.source_request);
            self.requests.close_request(subscriber.hedge_request);
        }
    }

    pub fn deliver_page(&mut self, replica: ReplicaId, page: FeedPage) {
        let FeedPage { subscription, through_index, history_epoch, sealed_frames, error } = page;
        let Some(id) = self.requests.find_subscriber(replica, subscription) else { return };
        let subscriber = self.subscribers.get_mut(&id).expect("an open request has a subscriber");
        let cursor = subscriber.subscription.after_index;
        let is_hedged = subscriber.hedge_request == Some(subscription);
        if is_hedged && (error.is_some() || through_index <= cursor) {
            return self.requests.close_request(subscriber.hedge_request.take());
        }
        if let Some(error) = error {
            let status = Status::unavailable(format!("replica {replica}: {error}"));
            return drop(subscriber.pages.send(Err(status)));
        }
        subscriber.subscription.after_index = through_index;
        subscriber.unread_bytes += sealed_frames.len() as u64;
        subscriber.received_bytes += sealed_frames.len() as u64;
        let seal = Some(Seal { replica: replica.0, history_epoch });
        let _ = subscriber.pages.send(Ok(EventPage { through_index, frames: sealed_frames, seal }));
        if is_hedged {
            self.hedged_page_count += 1;
            self.restart_source_request(id);
        }
        if through_index != cursor {
            self.restart_hedge_request(id);
        }
    }

    /// Notes that the member has read a page with `byte_count` bytes of frames.
    pub fn record_read(&mut self, id: SubscriberId, byte_count: usize) {
        let Some(subscriber) = self.subscribers.get_mut(&id) else { return };
        let was_window_full = subscriber.unread_bytes >= WINDOW_BYTES;
        subscriber.unread_bytes -= byte_count as u64;
        let byte_limit = subscriber.compute_byte_limit();
        if byte_limit >= subscriber.byte_limit + WINDOW_BYTES / 4 {
            subscriber.byte_limit = byte_limit;
            let command = FeedCommand::Extend { byte_limit };
            self.requests.send_command(subscriber.source_request, &command);
        }
        if was_window_full {
            self.restart_hedge_request(id);
        }
    }
}

#[cfg(test)]
mod tests;
