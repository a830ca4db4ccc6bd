//! The queries about this replica's own timings and counters.

use std::ops::Range;

use kairn_protocol::{
    Answer, BatchId, CloseTimeline, NodeUsage, Principal, encode, limits::MAX_REPORTED_BATCHES,
};
use tonic::Status;

use crate::{
    relay::get_hop_stats,
    service::{access::Access, errors::to_invalid_argument},
};

pub(super) fn get_timeline(access: &Access, batch_id: BatchId) -> Result<Answer, Status> {
    access.check_current()?;
    let timeline = access.node.telemetry.timelines.get_timeline(batch_id, access.node.id);
    Ok(Answer::CloseTimeline(timeline.map(|timeline| {
        let members = timeline.members.filter(|_| access.may_read_reports());
        Box::new(CloseTimeline { members, ..timeline })
    })))
}

pub(super) fn add_report(access: &Access, ages_us: &[(BatchId, u64)]) -> Result<Answer, Status> {
    let Principal::Member(member) = access.principal else {
        return Err(Status::permission_denied("only a member may report a verification"));
    };
    if ages_us.len() > MAX_REPORTED_BATCHES {
        let message = format!("ages_us has more than {MAX_REPORTED_BATCHES} items");
        return Err(to_invalid_argument(message));
    }
    access.node.telemetry.timelines.add_report(member, ages_us);
    Ok(Answer::ReportVerifications)
}

pub(super) fn list_usage(access: &Access, period_ms: Range<u64>) -> Result<Answer, Status> {
    if !access.may_read_reports() {
        return Err(Status::permission_denied("only the operator and auditors may read the usage"));
    }
    let node = &access.node;
    let usage = node.telemetry.usage.lock().measure_period(period_ms.clone());
    let hop_stats = encode(&get_hop_stats(node));
    let mut nodes = vec![NodeUsage { node: Principal::Replica(node.id), usage, hop_stats }];
    for gateway in node.get_directory().list_gateways() {
        let hop_stats = node.relay.links.lock().get(&gateway.id).map(|it| encode(&it.hop_stats));
        nodes.push(NodeUsage {
            node: Principal::Gateway(gateway.id),
            usage: node.telemetry.gateway_usage.measure_period(gateway.id, period_ms.clone()),
            hop_stats: hop_stats.unwrap_or_default(),
        });
    }
    Ok(Answer::Usage(nodes))
}
