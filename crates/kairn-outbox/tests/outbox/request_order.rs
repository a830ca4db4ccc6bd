//! Order tokens and versions.

use kairn_outbox::{OutboxError, PreparedRows, RequestOrder, RequestStart, Topic};
use kairn_protocol::*;

use crate::{network::*, node::*};

fn start_with_token(order: &RequestOrder, epoch: u32) -> RequestStart {
    order.start_request(Some(&order.issue_token(NodeEpoch(epoch)).to_string()))
}

#[test]
fn versions_follow_the_tokens_across_a_renewal() {
    let order = RequestOrder::new(1);
    let mut starts = vec![start_with_token(&order, 0)];
    assert_eq!(order.get_version(&starts[0]).map(RequestVersion::epoch), Ok(NodeEpoch(0)));
    for epoch in [5, 6] {
        order.record_claim(NodeEpoch(epoch), true);
        let token = order.issue_token(NodeEpoch(epoch)).to_string();
        let later = order.start_request(None);
        starts.extend([order.start_request(Some(&token)), later]);
    }
    let versions = Vec::from_iter(starts.iter().map(|start| order.get_version(start).unwrap()));
    assert!(versions.is_sorted_by(|left, right| left < right));
    assert_eq!(Vec::from_iter(versions.iter().map(|it| it.epoch().0)), [5, 5, 5, 6, 6]);
}

#[test]
fn token_is_stale_after_a_takeover_or_in_another_process() {
    let order = RequestOrder::new(1);
    order.record_claim(NodeEpoch(1), true);
    let token = order.issue_token(NodeEpoch(1)).to_string();
    let other = RequestOrder::new(2);
    other.record_claim(NodeEpoch(1), true);
    for text in [&token, "", "2-1-999-1", "2-1"] {
        assert_eq!(
            other.check_token(&other.start_request(Some(text))),
            Err(OutboxError::StaleOrderToken)
        );
    }
    order.record_other_epoch(NodeEpoch(2));
    order.record_claim(NodeEpoch(3), false);
    assert_eq!(
        order.check_token(&order.start_request(Some(&token))),
        Err(OutboxError::StaleOrderToken)
    );
}

#[test]
fn first_token_lowers_the_version_only_if_its_node_was_active() {
    let [active, standby, order] = [1, 2, 3].map(RequestOrder::new);
    active.record_claim(NodeEpoch(1), true);
    standby.record_other_epoch(NodeEpoch(1));
    order.record_claim(NodeEpoch(2), false);
    for (first_token, expected_epoch) in [
        (active.issue_token(NodeEpoch(1)).to_string(), 1),
        (standby.issue_token(NodeEpoch(1)).to_string(), 2),
        ("1-9-1-1".to_owned(), 2),
    ] {
        let mut start = start_with_token(&order, 2);
        order.set_first_token(&mut start, &first_token);
        assert_eq!(order.get_version(&start).unwrap().epoch(), NodeEpoch(expected_epoch));
    }
}

#[test]
fn delayed_request_is_superseded_on_its_topic_and_by_a_later_release() {
    let (order, id) = (RequestOrder::new(1), (TODAY, TradeId::new(b"X").unwrap()));
    let [earlier, later] = [(); 2].map(|()| start_with_token(&order, 0));
    assert_eq!(order.record_request(Topic::FundingSwitch { is_enabled: true }, &later), Ok(()));
    assert_eq!(
        order.record_request(Topic::FundingSwitch { is_enabled: false }, &earlier),
        Err(OutboxError::RequestSuperseded)
    );
    assert_eq!(order.record_request(Topic::KeyRotation, &earlier), Ok(()));
    assert_eq!(
        order.record_request(Topic::KeyRotation, &later),
        Err(OutboxError::RequestSuperseded)
    );
    order.record_releases(&later, [id]).unwrap();
    assert_eq!(
        [earlier, later].map(|start| order.has_later_release(&start, id)),
        [Ok(true), Ok(false)]
    );
}

#[test]
fn delayed_submission_adds_no_trade_that_was_rejected_since() {
    let mut network = Network::new(Parameters::default(), AgreementMode::Trusted);
    let mut node = Node::start(&mut network, ALICE);
    let start = start_with_token(&node.order, 1);
    node.submit(vec![build_row(ALICE, ALICE, "X")]);
    node.run(&mut network);
    let results = ["X", "Y"].map(|trade_id| {
        node.state
            .push_rows(PreparedRows::new(vec![build_row(ALICE, BOB, trade_id)]), &start, node.now)
            .err()
    });
    assert_eq!(results, [Some(OutboxError::StaleOrderToken), None]);
}
