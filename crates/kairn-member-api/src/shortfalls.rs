//! The member's shortfalls, with what only the directory says: suspensions, and readmission.

use std::sync::Arc;

use kairn_member::{
    CurrentShortfalls, MemberNode, NetworkConditions, RolledTrades, RolledTradesVersion,
};
use kairn_protocol::MemberId;

use super::state::ApiState;

/// The last result, with its inputs. The status and the metrics must not scan the backlog on each read.
pub(super) type ShortfallCache =
    tokio::sync::Mutex<Option<((RolledTradesVersion, NetworkConditions), Arc<CurrentShortfalls>)>>;

pub(super) async fn read_shortfalls(state: &ApiState, node: &MemberNode) -> Arc<CurrentShortfalls> {
    let rolled = node.context().books.read().await.share_rolled_trades();
    compute_shortfalls(state, node, rolled).await
}

pub(super) async fn compute_shortfalls(
    state: &ApiState,
    node: &MemberNode,
    rolled: RolledTrades,
) -> Arc<CurrentShortfalls> {
    let directory = node.context().directory.get();
    let members = (0..directory.member_count() as u16).map(MemberId);
    let conditions = NetworkConditions {
        suspended_members: members.filter(|member| directory.is_suspended(*member)).collect(),
        is_readmission_enabled: directory.parameters().is_readmission_enabled,
    };
    let inputs = (rolled.get_version(), conditions.clone());
    let mut cache = state.shortfalls.lock().await;
    if let Some((_, shortfalls)) = cache.as_ref().filter(|(cached, _)| *cached == inputs) {
        return shortfalls.clone();
    }
    let policy = state.funding.clone();
    let decide_cash_cap = move |paid| Some(policy.decide_funding(u128::MAX, paid)?.cash_cap);
    let job = move || Arc::new(rolled.compute_shortfalls(&conditions, decide_cash_cap));
    let shortfalls = node.context().disk.environment.run_blocking(job).await;
    cache.insert((inputs, shortfalls)).1.clone()
}
