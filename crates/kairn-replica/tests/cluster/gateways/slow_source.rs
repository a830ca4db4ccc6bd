//! A gateway whose source applies entries late.

use std::sync::atomic::{AtomicU64, Ordering};

use super::*;

const SETTLEMENT_DELAY: Duration = Duration::from_millis(400);
/// The gateway's delay before a hedge, and five messages of at most 2 ms, with a margin.
const MAX_HEDGED_LAG: Duration = Duration::from_millis(30);

struct ReceivedPage {
    time: Instant,
    replica: ReplicaId,
    through_index: LogIndex,
    frames: Bytes,
}

type PageLog = watch::Receiver<Vec<ReceivedPage>>;

/// Records each item of `pages` with its time of arrival, until the handle is dropped.
fn record_pages(
    mut pages: stream::BoxStream<'static, (ReplicaId, LogIndex, Bytes)>,
) -> (PageLog, AbortOnDropHandle<()>) {
    let (sender, log) = watch::channel(Vec::new());
    let task = tokio::spawn(async move {
        while let Some((replica, through_index, frames)) = pages.next().await {
            let page = ReceivedPage { time: Instant::now(), replica, through_index, frames };
            sender.send_modify(|log| log.push(page));
        }
    });
    (log, AbortOnDropHandle::new(task))
}

/// Returns the page of each funding call and each statement.
fn list_urgent_pages(pages: &[ReceivedPage]) -> Vec<&ReceivedPage> {
    let is_urgent = |event: &Event| matches!(event, Event::FundingCalled(_) | Event::Settled(_));
    let events = pages
        .iter()
        .flat_map(|page| decode_events(&page.frames).map(move |result| (page, result.unwrap().1)));
    events.filter(|(_, event)| is_urgent(event)).map(|(page, _)| page).collect()
}

#[tokio::test(start_paused = true)]
async fn slow_source_delays_no_funding_call_and_no_statement() {
    let (mut fixture, slow_replica) = (GatewayFixture::start().await, Arc::new(AtomicU64::new(0)));
    for id in (1..=5).map(ReplicaId) {
        let slow_replica = slow_replica.clone();
        fixture.network.cluster.kill_replica(id);
        fixture.network.cluster.get_machine(id).thread_delay = Some(Arc::new(move |name| {
            let is_slow = name == "settlement" && slow_replica.load(Ordering::Relaxed) == id.0;
            if is_slow { SETTLEMENT_DELAY } else { Duration::ZERO }
        }));
        fixture.network.cluster.start_replica(id);
        fixture.network.wait_for_status(id, |status| status.is_serving).await;
    }
    sleep_ms(5_000).await;

    let (info, stream_id) = (fixture.info.clone(), SIGNER.stream_id());
    let cursor = fixture.network.operator.get_identity().await.unwrap().log_index;
    let (request, mut opener) =
        fixture.create_keyring(BUYER, 5).create_subscription(info.key, stream_id, cursor, [1; 32]);
    let mut client =
        create_settlement_client(fixture.create_channel(BUYER, &info.address, info.key));
    let pages = client.subscribe(request).await.unwrap().into_inner().map(move |page| {
        let (replica, page) = opener.open_page(page.unwrap()).unwrap();
        (replica, page.through_index, page.frames)
    });
    let (relayed, _relayed_task) = record_pages(pages.boxed());
    let leader = fixture.network.auditor.with_replica(fixture.network.find_leader().await);
    let pages = stream::unfold(leader.subscribe(stream_id, cursor), async |mut events| {
        let page = events.next_page().await.unwrap();
        Some(((page.replica, page.through_index, page.frames), events))
    });
    let (direct, _direct_task) = record_pages(pages.boxed());
    let trade_for_two_batches = async |first_group_index: u64| {
        for group_index in first_group_index..first_group_index + 4 {
            assert_applied(fixture.submit_purchase(group_index).await);
            sleep_ms(500).await;
        }
    };

    trade_for_two_batches(0).await;
    let source = relayed.borrow()[0].replica;
    assert!(relayed.borrow().iter().all(|page| page.replica == source), "a needless hedge won");
    let slow_start = Instant::now();
    slow_replica.store(source.0, Ordering::Relaxed);
    trade_for_two_batches(4).await;
    slow_replica.store(0, Ordering::Relaxed);
    sleep_ms(2_000).await;

    let (relayed, direct) = (relayed.borrow(), direct.borrow());
    let urgent_pages = list_urgent_pages(&relayed).into_iter().zip(list_urgent_pages(&direct));
    let mut hedged_count = 0;
    for (page, leader_page) in urgent_pages {
        let (lag, index) = (page.time.duration_since(leader_page.time), page.through_index);
        assert!(lag <= MAX_HEDGED_LAG, "the page through {index} is {lag:?} after the leader's");
        hedged_count += usize::from(page.replica != source);
    }
    assert!(hedged_count >= 4, "{hedged_count} calls and statements came from another replica");
    let is_from_source = |page: &ReceivedPage| page.replica == source && page.time > slow_start;
    assert!(relayed.iter().any(|page| is_from_source(page) && !page.frames.is_empty()));
    let [relayed, direct] = [&relayed, &direct]
        .map(|pages| Vec::from_iter(pages.iter().flat_map(|page| page.frames.iter().copied())));
    assert!(direct.starts_with(&relayed) || relayed.starts_with(&direct));
}
