//! Why the member's trades do not settle, or are not taken.

use std::{
    sync::{Arc, atomic::Ordering},
    time::Duration,
};

use kairn_client::SubmitDelay;
use kairn_member::{Delay, MemberNode, NodeRole};
use kairn_protocol::{Problem, TradeDate};

use super::{state::ApiState, state::NetworkProbe, types::NetworkState};

const CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// Fewer trades wait behind a full window whenever a few answers are late.
const MAX_ORDINARY_OUTBOX_TRADES: usize = 100_000;

/// Checks the node periodically, so that each problem has the time of its start. It never returns.
pub(super) async fn track_problems(state: Arc<ApiState>) {
    let mut last_cursor = None;
    loop {
        if let Ok(node) = state.get_node() {
            let cursor = node.context().progress.borrow().cursor;
            if last_cursor.replace(cursor) != Some(cursor) {
                let time_ms = node.context().disk.environment.get_time_ms();
                state.last_event_ms.store(time_ms, Ordering::Relaxed);
            }
            update_node_problems(&state, &node).await;
        }
        tokio::time::sleep(CHECK_INTERVAL).await;
    }
}

/// Returns the outages of the network, then the problems of this node.
pub(super) async fn list_problems(
    state: &ApiState,
    node: &MemberNode,
    probe: &NetworkProbe,
) -> Vec<Problem> {
    let mut problems = match probe.state {
        NetworkState::Running | NetworkState::Paused | NetworkState::Closed => {
            probe.outages.clone()
        }
        NetworkState::Unreachable => vec![Problem {
            since_ms: Some(state.last_event_ms.load(Ordering::Relaxed)).filter(|it| *it > 0),
            ..Problem::new_outage(
                "no_majority",
                format!(
                    "Nothing settles: no majority of the replicas answers this node. Submitted \
                     trades are queued ({} now; see `kairn queued`), and will be sent; do not enter \
                     them again under another id.",
                    node.get_outbox_status().trade_count
                ),
            )
        }],
    };
    problems.extend(update_node_problems(state, node).await);
    problems
}

async fn update_node_problems(state: &ApiState, node: &MemberNode) -> Vec<Problem> {
    let is_uncovered = !state.recent_shortfalls.read_recent(node).await.amounts.is_empty();
    let books = node.context().books.read().await;
    let is_suspended = books.is_suspended();
    let has_policy = state.funding.batch_cash_limit.is_some();
    let is_unfunded = !(has_policy && node.is_funding_enabled())
        && books.compute_holdings().iter().all(|holding| holding.standing_cap == 0);
    drop(books);
    let mut problems = Vec::new();
    let mut report = |is_present: bool, is_outage, code, message: &str| {
        problems.extend(
            is_present.then(|| Problem { is_outage, ..Problem::new_outage(code, message) }),
        );
    };
    report(
        !node.is_ready(),
        true,
        "catching_up",
        "This node is reading its event stream, and funds no batch until it has caught up.",
    );
    let last_padded_date = *state.last_padded_date.lock();
    if let Some(last_date) = last_padded_date {
        let today = TradeDate::from_time_ms(node.context().disk.environment.get_time_ms());
        let message = format!(
            "Trades dated {last_date} or earlier are refused, because release 0.4.0 may have accepted \
             their ids with spaces. See `skips_padded_id_check` in docs/earlier-releases.md."
        );
        report(true, today <= last_date, "padded_ids_possible", &message);
    }
    report(
        node.role() == NodeRole::Superseded,
        true,
        "superseded",
        "Trades are refused here: another node of the member has taken over.",
    );
    report(
        is_suspended,
        true,
        "suspended",
        "None of the member's trades settles: the operator has suspended it.",
    );
    report(
        !has_policy,
        is_unfunded,
        "no_funding_policy",
        "The node authorises no batch: member.toml has no funding.batch_cash_limit. Only standing \
         caps and manual authorisations let trades settle.",
    );
    report(
        !node.is_funding_enabled(),
        is_unfunded,
        "funding_stopped",
        "The node authorises no batch until `kairn funding resume`. Only standing caps and manual \
         authorisations let trades settle. After an unanswered call, the next stays open only after \
         `kairn funding report-ready`.",
    );
    report(
        is_uncovered && !is_unfunded && !is_suspended,
        false,
        "uncovered",
        "Trades rolled in the last batch because the member did not cover them. The projected \
         funding shows what is missing.",
    );
    if let Some(cause) = node.context().outbox.get_peer_failure() {
        let message = format!(
            "Queued trades and a stop of funding have no second copy, because the node at peer.address \
             stores none: {cause}."
        );
        report(true, false, "peer_unreachable", &message);
    }
    let outbox = node.get_outbox_status();
    if let Some(delay @ (Delay::Window | Delay::Books | Delay::Network(SubmitDelay::Refused(_)))) =
        outbox.delay
    {
        let is_lasting =
            matches!(delay, Delay::Network(_)) || outbox.trade_count > MAX_ORDINARY_OUTBOX_TRADES;
        let message = format!("Submitted trades wait in the outbox, because {delay}.");
        report(is_lasting, false, "trades_queued", &message);
    }
    let mut known = state.problems.lock();
    Problem::update_list(&mut known, problems, node.context().disk.environment.get_time_ms());
    known.clone()
}
