use kairn_api::SubscriptionGrant;
use kairn_protocol::{PublicKey, Signature, StreamId, decode};

use super::*;

const FIRST_CURSOR: LogIndex = 5;
const URGENT_INDEX: LogIndex = 20;

/// Tracks the subscriptions that a feed has open at one replica.
struct MockReplica {
    call: FeedCall,
    requests: mpsc::UnboundedReceiver<FeedRequest>,
    /// The cursor at the opening, and the byte limit.
    subscriptions: BTreeMap<RequestId, (LogIndex, u64)>,
}

impl MockReplica {
    fn new(id: u64) -> Self {
        let (sender, requests) = mpsc::unbounded_channel();
        Self { call: (ReplicaId(id), sender), requests, subscriptions: BTreeMap::new() }
    }

    fn list_subscriptions(&mut self) -> Vec<(LogIndex, u64)> {
        while let Ok(FeedRequest { subscription: id, command }) = self.requests.try_recv() {
            match decode(&command).unwrap() {
                FeedCommand::Open { subscription, byte_limit } => {
                    self.subscriptions.insert(id, (subscription.after_index, byte_limit));
                }
                FeedCommand::Extend { byte_limit } => {
                    self.subscriptions.get_mut(&id).unwrap().1 = byte_limit;
                }
                FeedCommand::Close => _ = self.subscriptions.remove(&id).unwrap(),
            }
        }
        self.subscriptions.values().copied().collect()
    }

    /// Builds a page for the only open subscription.
    fn build_page(&mut self, through_index: LogIndex, byte_count: usize) -> FeedPage {
        assert_eq!(self.list_subscriptions().len(), 1);
        FeedPage {
            subscription: *self.subscriptions.keys().next().unwrap(),
            through_index,
            sealed_frames: vec![0; byte_count].into(),
            ..FeedPage::default()
        }
    }

    fn send_page(&mut self, feed: &mut Feed, through_index: LogIndex, byte_count: usize) {
        feed.deliver_page(self.call.0, self.build_page(through_index, byte_count));
    }
}

type PageReceiver = mpsc::UnboundedReceiver<Result<EventPage, Status>>;

/// Returns a feed with subscriber 0, its pages, the source (replica 2) and replica 3.
fn create_feed() -> (Feed, PageReceiver, MockReplica, MockReplica) {
    let (mut feed, source) = (Feed::default(), MockReplica::new(2));
    feed.set_source(Some(source.call.clone()));
    let subscription = Subscription {
        member_key: PublicKey([0; 32]),
        grant: SubscriptionGrant { nonce: [0; 32], signature: Signature([0; 64]) },
        stream: StreamId(1),
        after_index: FIRST_CURSOR,
    };
    let (sender, pages) = mpsc::unbounded_channel();
    feed.add_subscriber(subscription, sender);
    (feed, pages, source, MockReplica::new(3))
}

/// Returns the replica and the `through_index` of each page.
fn take_pages(pages: &mut PageReceiver) -> Vec<(u64, LogIndex)> {
    let pages = std::iter::from_fn(|| pages.try_recv().ok()).map(Result::unwrap);
    pages.map(|page| (page.seal.unwrap().replica, page.through_index)).collect()
}

#[test]
fn reopens_at_the_cursor_with_the_remaining_window_and_ignores_late_pages() {
    let (mut feed, pages, mut source, _) = create_feed();
    let page = source.build_page(9, 3 << 20);
    feed.deliver_page(ReplicaId(2), page.clone());
    feed.set_source(Some(source.call.clone()));
    assert_eq!(source.list_subscriptions(), [(9, 1 << 20)]);
    feed.deliver_page(ReplicaId(2), page);
    assert_eq!(pages.len(), 1);
    feed.record_read(0, 3 << 20);
    assert_eq!(source.list_subscriptions(), [(9, WINDOW_BYTES)]);
}

#[test]
fn first_page_wins_and_the_other_request_restarts_at_its_cursor() {
    let (mut feed, mut pages, mut source, mut other) = create_feed();
    feed.set_hedge(Some((other.call.clone(), URGENT_INDEX)));
    let late_page = other.build_page(12, 0);
    source.send_page(&mut feed, FIRST_CURSOR, 0);
    assert_eq!(other.build_page(12, 0), late_page, "a heartbeat restarted the hedge");
    source.send_page(&mut feed, 9, 0);
    feed.deliver_page(ReplicaId(3), late_page);
    assert_eq!(other.list_subscriptions(), [(9, SINGLE_PAGE_BYTE_LIMIT)]);

    let late_page = source.build_page(15, 0);
    other.send_page(&mut feed, 12, 0);
    feed.deliver_page(ReplicaId(2), late_page);
    other.send_page(&mut feed, URGENT_INDEX, 0);
    assert_eq!(take_pages(&mut pages), [(2, FIRST_CURSOR), (2, 9), (3, 12), (3, URGENT_INDEX)]);
    assert_eq!(source.list_subscriptions(), [(URGENT_INDEX, WINDOW_BYTES)]);
    assert_eq!((other.list_subscriptions(), feed.hedged_page_count), (vec![], 2));
}

#[test]
fn failed_or_empty_hedge_is_not_repeated_and_does_not_reach_the_member() {
    for (through_index, error) in [(URGENT_INDEX, Some("failed".into())), (FIRST_CURSOR, None)] {
        let (mut feed, mut pages, mut source, mut other) = create_feed();
        feed.set_hedge(Some((other.call.clone(), URGENT_INDEX)));
        let page = source.build_page(9, 0);
        feed.deliver_page(ReplicaId(3), page.clone());
        feed.deliver_page(ReplicaId(3), FeedPage { error, ..other.build_page(through_index, 0) });
        assert_eq!(other.list_subscriptions(), []);
        feed.deliver_page(ReplicaId(2), page);
        assert_eq!(take_pages(&mut pages), [(2, 9)]);
    }
}

#[test]
fn hedge_waits_for_the_window_and_ends_with_its_subscriber() {
    let (mut feed, _pages, mut source, mut other) = create_feed();
    feed.set_hedge(Some((other.call.clone(), URGENT_INDEX)));
    other.send_page(&mut feed, 9, WINDOW_BYTES as usize);
    assert_eq!((source.list_subscriptions(), other.list_subscriptions()), (vec![(9, 0)], vec![]));
    feed.record_read(0, WINDOW_BYTES as usize);
    assert_eq!(source.list_subscriptions(), [(9, WINDOW_BYTES)]);
    assert_eq!(other.list_subscriptions(), [(9, SINGLE_PAGE_BYTE_LIMIT)]);
    feed.remove_subscriber(0);
    assert_eq!((source.list_subscriptions(), other.list_subscriptions()), (vec![], vec![]));
    assert!(feed.requests.by_id.is_empty());
}
