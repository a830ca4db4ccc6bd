//! Keeps a release behind the earlier submissions that could hold the same trade again.
//!
//! The node signs a command ahead of its queued trades, and signs those again after a restart. So a
//! release is signed only once each such row has its answer.

use std::time::Duration;

use kairn_protocol::TradeNumber;
use rustc_hash::FxHashSet;
use tokio::time::{Instant, sleep};

use kairn_member::{
    BookedTrade, Books, MemberError, MemberNode, NewTrade,
    outbox::RowId,
    request_order::{RequestStart, TradeSubject},
};

pub(super) const CONFLICT_QUEUED: &str =
    "an earlier submission that may hold the trade is still queued; repeat the release later";
const ANSWER_TIMEOUT: Duration = Duration::from_secs(10);
const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// Waits until `trades` can be released. Returns those that still cannot at the timeout.
pub(super) async fn wait_for_queued_conflicts(
    node: &MemberNode,
    trades: &[(TradeNumber, TradeSubject)],
    start: RequestStart,
) -> Result<FxHashSet<TradeSubject>, MemberError> {
    let (context, deadline) = (node.context(), Instant::now() + ANSWER_TIMEOUT);
    let subjects: FxHashSet<_> = trades.iter().map(|(_, subject)| *subject).collect();
    let position = context.order.get_position(&start, node.node_epoch())?;
    let mut blocked = context.outbox.begin_releases(&subjects, &FxHashSet::default(), position);
    if blocked.is_empty() {
        return Ok(blocked);
    }
    let numbers: Vec<_> =
        trades.iter().filter(|it| blocked.contains(&it.1)).map(|it| it.0).collect();
    let list_matching = move |books: &Books| {
        let (mut matching, mut own_subjects) = (FxHashSet::default(), FxHashSet::default());
        for pending in numbers.into_iter().filter_map(|number| books.find_pending(number)) {
            let BookedTrade { trade_date, trade_id, terms, is_own_submission, .. } = pending.trade;
            let row = RowId::new(&NewTrade { trade_date, trade_id, terms }, true);
            matching.insert(row);
            own_subjects.extend(is_own_submission.then_some(row.subject));
        }
        (matching, own_subjects)
    };
    let (matching, own_subjects) = node.read_books(list_matching).await;
    // A row holds only a trade that the counterparty submitted.
    blocked.retain(|subject| !own_subjects.contains(subject));
    context
        .outbox
        .read(|_| context.order.add_release_barriers(own_subjects.iter().copied(), position));
    loop {
        blocked = context.outbox.begin_releases(&blocked, &matching, position);
        if blocked.is_empty() || Instant::now() >= deadline {
            return Ok(blocked);
        }
        sleep(POLL_INTERVAL).await;
    }
}

#[cfg(test)]
mod tests {
    use kairn_protocol::TradeAck;

    use super::*;
    use crate::node_fixture::*;

    #[tokio::test(start_paused = true)]
    async fn failed_release_leaves_no_barrier_for_the_retry_of_a_queued_row() {
        let mut fixture = Fixture::start(1, create_parameters()).await;
        let buyer = fixture.try_start_node(BUYER, Default::default(), None).await.unwrap();
        let seller = fixture.start_node(SELLER).await;
        let TradeAck::Accepted(number) = submit_trades(&seller, 0..1).await[0] else { panic!() };
        wait_for_batches(&buyer, 1).await;
        fixture.set_isolated(BUYER, true);
        let (order, mut row) = (&buyer.context().order, create_trades(BUYER, 0..1)[0]);
        row.terms.amount += 1;
        let first_token = order.issue_token(buyer.node_epoch()).to_string();
        buyer.submit_trades(vec![row]).await.unwrap();

        let trades = [(number, row.to_subject())];
        let blocked = wait_for_queued_conflicts(&buyer, &trades, order.start_request(None)).await;
        assert_eq!(blocked.unwrap().len(), 1);
        let mut retry = order.start_request(None);
        order.set_first_token(&mut retry, &first_token);
        assert!(!order.is_released_since(&retry, row.to_subject()));
    }
}
