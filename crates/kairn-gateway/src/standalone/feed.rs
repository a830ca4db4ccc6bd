//! The state machine that multiplexes the members' subscriptions over the call to one replica.
//!
//! A subscription moves to each new source at its cursor, and the member notices nothing.

use std::collections::BTreeMap;

use kairn_api::proto::{EventPage, Seal};
use kairn_protocol::{ReplicaId, encode};
use tokio::sync::mpsc;
use tonic::Status;

use crate::link::{
    FeedCommand, Subscription,
    proto::{FeedPage, FeedRequest},
};

/// What a subscription may have unread, beyond its last page. A slow member delays only itself.
const WINDOW_BYTES: u64 = 4 << 20;

pub(super) type SubscriberId = u64;
type PageSender = mpsc::UnboundedSender<Result<EventPage, Status>>;
type FeedSource = (ReplicaId, mpsc::UnboundedSender<FeedRequest>);

#[derive(Default)]
pub(super) struct Feed {
    source: Option<FeedSource>,
    /// A subscription's id at the source is its subscriber's id plus this. It grows past all earlier
    /// ids at each change of source, so that no late page is taken for a current one.
    id_offset: u64,
    subscribers: BTreeMap<SubscriberId, Subscriber>,
    next_id: SubscriberId,
}

struct Subscriber {
    /// Its `after_index` is that of the last received page.
    subscription: Subscription,
    pages: PageSender,
    unread_bytes: u64,
    /// This and the next count from the last `FeedCommand::Open`.
    received_bytes: u64,
    byte_limit: u64,
}

impl Subscriber {
    fn compute_byte_limit(&self) -> u64 {
        (self.received_bytes + WINDOW_BYTES).saturating_sub(self.unread_bytes)
    }
}

impl Feed {
    fn send_command(&self, id: SubscriberId, command: &FeedCommand) {
        if let Some((_, requests)) = &self.source {
            let (subscription, command) = (id + self.id_offset, encode(command).into());
            // If the call has ended, the source is about to change.
            let _ = requests.send(FeedRequest { subscription, command });
        }
    }

    fn open_at_source(&mut self, id: SubscriberId) {
        let subscriber = self.subscribers.get_mut(&id).expect("the subscriber exists");
        subscriber.received_bytes = 0;
        subscriber.byte_limit = subscriber.compute_byte_limit();
        let (subscription, byte_limit) = (subscriber.subscription.into(), subscriber.byte_limit);
        self.send_command(id, &FeedCommand::Open { subscription, byte_limit });
    }

    pub fn set_source(&mut self, source: Option<FeedSource>) {
        let ids: Vec<_> = self.subscribers.keys().copied().collect();
        ids.iter().for_each(|id| self.send_command(*id, &FeedCommand::Close));
        self.source = source;
        self.id_offset += self.next_id;
        ids.into_iter().for_each(|id| self.open_at_source(id));
    }

    pub fn add_subscriber(
        &mut self,
        subscription: Subscription,
        pages: PageSender,
    ) -> SubscriberId {
        let id = self.next_id;
        self.next_id += 1;
        let subscriber =
            Subscriber { subscription, pages, unread_bytes: 0, received_bytes: 0, byte_limit: 0 };
        self.subscribers.insert(id, subscriber);
        self.open_at_source(id);
        id
    }

    pub fn remove_subscriber(&mut self, id: SubscriberId) {
        self.subscribers.remove(&id);
        self.send_command(id, &FeedCommand::Close);
    }

    pub fn deliver_page(&mut self, replica: ReplicaId, page: FeedPage) {
        let FeedPage { subscription, through_index, history_epoch, sealed_frames, error } = page;
        let is_source = self.source.as_ref().is_some_and(|(source, _)| *source == replica);
        let id = subscription.checked_sub(self.id_offset).filter(|_| is_source);
        let Some(subscriber) = id.and_then(|id| self.subscribers.get_mut(&id)) else { return };
        let item = match error {
            Some(error) => Err(Status::unavailable(format!("replica {replica}: {error}"))),
            None => {
                subscriber.subscription.after_index = through_index;
                subscriber.unread_bytes += sealed_frames.len() as u64;
                subscriber.received_bytes += sealed_frames.len() as u64;
                let seal = Some(Seal { replica: replica.0, history_epoch });
                Ok(EventPage { through_index, frames: sealed_frames, seal })
            }
        };
        let _ = subscriber.pages.send(item);
    }

    /// Notes that the member has read a page with `byte_count` bytes of frames.
    pub fn record_read(&mut self, id: SubscriberId, byte_count: usize) {
        let Some(subscriber) = self.subscribers.get_mut(&id) else { return };
        subscriber.unread_bytes -= byte_count as u64;
        let byte_limit = subscriber.compute_byte_limit();
        if byte_limit >= subscriber.byte_limit + WINDOW_BYTES / 4 {
            subscriber.byte_limit = byte_limit;
            self.send_command(id, &FeedCommand::Extend { byte_limit });
        }
    }
}

#[cfg(test)]
mod tests {
    use kairn_api::SubscriptionGrant;
    use kairn_protocol::{PublicKey, Signature, StreamId, decode};

    use super::*;

    #[test]
    fn reopens_at_the_cursor_with_the_remaining_window_and_ignores_late_pages() {
        let (requests, mut sent) = mpsc::unbounded_channel::<FeedRequest>();
        let mut take_last_command = || {
            let request = std::iter::from_fn(|| sent.try_recv().ok()).last().unwrap();
            (request.subscription, decode::<FeedCommand>(&request.command).unwrap())
        };
        let (mut feed, replica) = (Feed::default(), ReplicaId(2));
        feed.set_source(Some((replica, requests.clone())));
        let subscription = Subscription {
            member_key: PublicKey([0; 32]),
            grant: SubscriptionGrant { nonce: [0; 32], signature: Signature([0; 64]) },
            stream: StreamId(1),
            after_index: 5,
        };
        let (sender, pages) = mpsc::unbounded_channel();
        let id = feed.add_subscriber(subscription, sender);
        let page = FeedPage {
            subscription: take_last_command().0,
            through_index: 9,
            sealed_frames: vec![0; 3 << 20].into(),
            ..FeedPage::default()
        };
        feed.deliver_page(replica, page.clone());

        feed.set_source(Some((replica, requests)));
        let (_, FeedCommand::Open { subscription, byte_limit }) = take_last_command() else {
            panic!("expected Open");
        };
        assert_eq!((subscription.after_index, byte_limit), (9, 1 << 20));
        feed.deliver_page(replica, page);
        assert_eq!(pages.len(), 1);
        feed.record_read(id, 3 << 20);
        assert!(matches!(take_last_command().1, FeedCommand::Extend { byte_limit: WINDOW_BYTES }));
    }
}
