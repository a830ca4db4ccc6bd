//! The text that `kairn status` prints.

use kairn_protocol::{BusinessStatus, GatewayStatus, GatewayView, HistoryCopies, ReplicaStatus};

use super::network::{NetworkStatus, ReplicaEntry, rank_status};
use crate::output::{
    format_fields, format_flag, format_optional, format_problem, format_table, format_time,
};

pub(super) fn format_status(network: &NetworkStatus) -> String {
    let problems: Vec<_> = network.replicas.iter().flat_map(list_problems).collect();
    let lines =
        network.problems.iter().map(|it| format_problem(it.is_outage, it.since_ms, &it.message));
    let header: String = lines.chain(network.problems.first().map(|_| "\n".to_owned())).collect();
    let tables = format_replicas(&network.replicas) + &format_gateways(&network.gateways);
    [header + &format_summary(network), tables, problems.join("\n")].join("\n")
}

fn format_gateways(gateways: &[GatewayView]) -> String {
    let rows = gateways.iter().map(|GatewayView { info, status }| {
        let format_cell =
            |get_text: fn(&GatewayStatus) -> String| format_optional(status.as_ref().map(get_text));
        let state = match status {
            None => "unreachable",
            Some(status) if !status.is_serving => "not serving",
            Some(_) if info.is_draining => "draining",
            Some(_) => "serving",
        };
        [
            info.id.to_string(),
            info.address.clone(),
            state.to_owned(),
            format_cell(|it| it.submit_stream_count.to_string()),
            format_cell(|it| it.subscription_count.to_string()),
            format_cell(|it| it.version.escape_default().to_string()),
        ]
    });
    let headers = [">gateway", "address", "state", ">submit streams", ">subscriptions", "version"];
    if gateways.is_empty() { String::new() } else { format!("\n{}", format_table(headers, rows)) }
}

pub(super) fn format_batches(copies: HistoryCopies) -> String {
    let HistoryCopies { batch_count, first_batch, last_batch, .. } = copies;
    match batch_count {
        1 => format!("batch {first_batch}"),
        _ => format!("{batch_count} batches between {first_batch} and {last_batch}"),
    }
}

fn format_copies(network: &NetworkStatus, copies: HistoryCopies) -> String {
    let (copy_count, replica_count) = (copies.min_copy_count, network.replicas.len() as u64);
    let batches =
        if copy_count == replica_count { "every batch".to_owned() } else { format_batches(copies) };
    let bound = if network.has_uncounted_replica() { "at least " } else { "" };
    format!("{bound}{copy_count} of {replica_count} copies of {batches}")
}

fn format_business_day(status: &BusinessStatus) -> String {
    match status.date.as_ref().zip(status.until_ms.map(format_time)) {
        Some((date, time)) if status.is_open => format!("{date} is open until {time}"),
        Some((date, time)) => format!("closed; {date} opens at {time}"),
        None => "closed; the calendar has no further date".to_owned(),
    }
}

fn format_summary(network: &NetworkStatus) -> String {
    let mut fields = vec![("network", network.network_id.to_string())];
    let statuses = network.replicas.iter().flat_map(|replica| &replica.status);
    if let Some(newest) = statuses.max_by_key(|status| rank_status(status)) {
        let pipeline = newest.pipeline;
        let close = match (network.is_paused, pipeline.next_close_ms) {
            (Some(true), _) => "settlement is PAUSED; run `kairn operator resume`".to_owned(),
            (_, Some(time_ms)) => format!("closes at {}", format_time(time_ms)),
            (_, None) => "not scheduled; run `kairn operator schedule`".to_owned(),
        };
        let (accepted, settled) = (newest.accepted_trade_count, newest.settled_trade_count);
        fields.extend([
            ("collecting", format!("batch {}, {close}", pipeline.collecting_batch())),
            ("last frozen", format!("batch {}", pipeline.last_frozen)),
            ("last settled", format!("batch {}", pipeline.last_settled)),
            ("trades", format!("{accepted} accepted, {settled} settled or cancelled")),
        ]);
    }
    fields
        .extend(network.business_day.as_ref().map(|it| ("business day", format_business_day(it))));
    fields.extend(network.schedule_slip.filter(|slip| slip.slip_ms > 0).map(|slip| {
        let (seconds, count) = (slip.slip_ms as f64 / 1000.0, slip.skipped_close_count);
        ("schedule", format!("slipped by {seconds:.1} s, in {count} skipped closes"))
    }));
    fields.extend(network.rules_version.map(|version| ("rules", version.to_string())));
    fields.extend(network.pending_rules.as_ref().map(|pending| {
        ("pending", format!("rules {} from batch {}", pending.version, pending.first_batch))
    }));
    fields.extend(network.history_copies.map(|it| ("history", format_copies(network, it))));
    fields.extend(network.history_epoch.map(|epoch| {
        ("history epoch", format!("{}, from log index {}", epoch.id, epoch.first_index))
    }));
    format_fields(fields)
}

fn format_replicas(replicas: &[ReplicaEntry]) -> String {
    let rows = replicas.iter().map(|replica| {
        let format_cell = |get_text: fn(&ReplicaStatus) -> String| {
            format_optional(replica.status.as_ref().map(get_text))
        };
        let role = replica.status.as_ref().map(|it| format!("{:?}", it.role).to_lowercase());
        [
            replica.id.to_string(),
            replica.address.clone(),
            role.unwrap_or_else(|| "unreachable".to_owned()),
            format_cell(|it| format_flag(it.is_serving)),
            format_cell(|it| it.term.to_string()),
            format_cell(|it| it.applied_index.to_string()),
            format_cell(|it| it.pipeline.last_settled.to_string()),
            format_cell(|it| format!("{:.12}", it.settled_digest)),
            format_cell(|it| it.version.clone()),
        ]
    });
    let headers = [
        ">replica", "address", "role", "serving", ">term", ">applied", ">settled", "digest",
        "version",
    ];
    format_table(headers, rows)
}

fn list_problems(replica: &ReplicaEntry) -> Vec<String> {
    let Some(storage) = &replica.storage else { return Vec::from_iter(replica.error.clone()) };
    let missing_count = storage.history.count_missing_batches();
    let problems = [
        (missing_count > 0).then(|| format!("lacks the history of {missing_count} batches")),
        storage
            .is_disk_low
            .then(|| "has less than min_free_disk_bytes free, and refuses trades".to_owned()),
        storage.archive_error.as_ref().map(|error| format!("cannot use its archive: {error}")),
        storage.snapshot_error.as_ref().map(|error| format!("has a damaged snapshot: {error}")),
    ];
    problems
        .into_iter()
        .flatten()
        .map(|problem| format!("replica {} {problem}", replica.id))
        .collect()
}
