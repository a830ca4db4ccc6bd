//! The measured latencies beside the least that the hardware could need.

use super::{
    Floor, Report, RunTimings,
    table::{ABSENT, compute_median, format_ms, format_table, to_milliseconds},
};

/// An estimate of one core's least time to net a trade, and of a replica's to send its statements.
const NETTING_NS_PER_TRADE: f64 = 75.0;
const SENDING_NS_PER_TRADE: f64 = 17.5;
/// `Freeze`, the answers, `CloseFunding` and `Settle`.
const CLOSE_COMMIT_COUNT: f64 = 4.0;

pub(super) fn format_limits(timings: &RunTimings, report: &Report, floor: Option<Floor>) -> String {
    let replicas = timings.list_replica_usage();
    let counters = replicas.iter().map(|(_, usage)| usage.counters).filter(|it| it.sync_count > 0);
    let sync_ms =
        compute_median(counters.map(|it| to_milliseconds(it.sync_us) / it.sync_count as f64));
    let core_count = replicas.iter().map(|(_, usage)| usage.core_count).min().unwrap_or(1).max(1);
    let batches = report.batches.iter().filter(|it| timings.batch_ids.contains(&it.batch_id));
    let trade_count = compute_median(batches.map(|it| it.trade_count as f64)).unwrap_or(0.0);
    // The one-way hops between a member and the leader.
    let hop_count = if timings.count_gateways() > 0 { 2.0 } else { 1.0 };
    // Calls, answers and statements each travel one way, and the signatures take one round trip.
    let (ack_trips, close_trips) = (hop_count + 1.0, CLOSE_COMMIT_COUNT + 1.0 + 1.5 * hop_count);
    let work_ms =
        trade_count * (NETTING_NS_PER_TRADE / f64::from(core_count) + SENDING_NS_PER_TRADE) / 1e6;
    let measured = timings.servers.round_trip_ms.zip(sync_ms);
    let ack_ms = measured.map(|(trip_ms, sync_ms)| ack_trips * trip_ms + sync_ms);
    let finality_ms = measured
        .map(|(trip_ms, sync_ms)| close_trips * trip_ms + CLOSE_COMMIT_COUNT * sync_ms + work_ms);
    let source = if floor.is_some() { "measured by `kairn load floor`" } else { "estimate" };
    let rows = [
        (
            "acknowledgement, p50",
            report.ack_ms.p50,
            floor.map(|it| it.ack_ms.p50).or(ack_ms),
            source,
        ),
        (
            "acknowledgement, p99",
            report.ack_ms.p99,
            floor.map(|it| it.ack_ms.p99).or(ack_ms),
            source,
        ),
        ("finality, p50", report.finality_ms.p50, finality_ms, "estimate"),
        ("finality, p99", report.finality_ms.p99, finality_ms, "estimate"),
    ];
    let rows = rows.map(|(name, time_ms, limit_ms, source)| {
        let ratio =
            limit_ms.map_or(ABSENT.to_owned(), |limit_ms| format!("{:.1}", time_ms / limit_ms));
        vec![name.to_owned(), format_ms(time_ms), format_ms(limit_ms), ratio, source.to_owned()]
    });
    let table = format_table(&["", ">Measured, ms", ">Limit, ms", ">Ratio", "The limit is"], rows);
    let ack_method = match floor {
        Some(floor) => format!(
            "The floor sends each trade over the same hops, with one fdatasync ({} ms at p50) and no other work.",
            format_ms(floor.sync_ms.p50)
        ),
        None => format!(
            "An acknowledgement needs {ack_trips} round trips and one fdatasync. That estimate has no \
             noise, so it understates the limit of p99: `--floor` supplies a measured one."
        ),
    };
    format!(
        "## The time beside the limit\n\n{table}\nA round trip from the checking machine to the idle \
         leader took {} ms, and the median replica's fdatasync {} ms on average under load. {ack_method} \
         Finality needs {close_trips} round trips, {CLOSE_COMMIT_COUNT} fdatasyncs, and {} ms for the median \
         batch's {trade_count} trades, at an assumed {NETTING_NS_PER_TRADE} ns each to net, divided by a \
         replica's cores ({core_count}), and {SENDING_NS_PER_TRADE} ns each to send.\n",
        format_ms(timings.servers.round_trip_ms),
        format_ms(sync_ms),
        format_ms(work_ms),
    )
}
