//! The I/O around [`kairn_coordinator::promotion`].

use std::{collections::BTreeMap, io};

use kairn_coordinator::{
    promotion::{PromotionStep, plan_promotion},
    rejoin::{LogId, Report},
};
use kairn_protocol::ReplicaId;

use crate::{
    entry::{Entry, get_next_index},
    node::Node,
    poll::build_report,
};

/// Promotes the learners if that is needed and this replica has the best log. Returns the replicas
/// for which it must wait first. The loss must have been accepted, and Raft must be stopped.
pub(crate) async fn promote_learners(
    node: &Node,
    reports: &BTreeMap<ReplicaId, Report>,
) -> io::Result<Vec<u64>> {
    let own_report = build_report(node);
    if !node.rejoin.lock().reaches_log_floor(own_report.last_log_id) {
        return Ok(Vec::new());
    }
    let step = plan_promotion(node.rejoin.lock().get_config(), &own_report, reports);
    match step {
        PromotionStep::StartRaft => {}
        PromotionStep::WaitFor(pending_ids) => return Ok(pending_ids),
        PromotionStep::Append { ballot, voters } => {
            tracing::warn!(
                ?voters,
                "promoting the learners, because no majority of the voters remains"
            );
            node.log.raise_vote(ballot).await?;
            let log_id = LogId { ballot, index: get_next_index(own_report.last_log_id) };
            node.log.append_durably(vec![Entry::from_voters(log_id, voters)]).await?;
        }
    }
    Ok(Vec::new())
}
