//! `kairn batch`: one frozen or settled batch.

mod timeline;

use std::time::Duration;

use anyhow::{Context, ensure};
use kairn_client::{Client, Directory, DirectoryCache};
use kairn_protocol::{BatchId, BatchReport, BatchView, CloseTimeline, ReplicaId};
use serde::Serialize;

use self::timeline::{TimelineOutput, describe_answer, format_timeline};
use crate::{
    output::{Output, format_fields, format_optional, format_table, format_time},
    session::SessionArgs,
};

/// A replica that is slower than this contributes no timeline.
const TIMELINE_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Debug, clap::Args)]
pub struct BatchArgs {
    /// The batch [default: the last settled one]
    batch_id: Option<u64>,
    /// Ask only this replica, to compare its digests with another's
    #[arg(long, value_name = "ID")]
    replica: Option<u64>,
    #[command(flatten)]
    session: SessionArgs,
}

#[derive(Serialize)]
struct BatchOutput {
    phase: &'static str,
    #[serde(flatten)]
    view: BatchView,
    /// `None` if no replica has the batch in memory.
    timeline: Option<TimelineOutput>,
}

pub fn run(args: BatchArgs, output: Output) -> anyhow::Result<()> {
    crate::block_on(async {
        let client = args.session.create_client("operator")?;
        let replica = args.replica.map_or(client.clone(), |id| client.with_replica(ReplicaId(id)));
        let view = get_batch(&replica, &args).await?;
        let has_exclusions = view.report.as_ref().is_some_and(|it| !it.exclusions.is_empty());
        let names = DirectoryCache::default();
        let timelines = replica.with_timeout(TIMELINE_TIMEOUT).list_timelines(view.batch_id).await;
        let timeline = CloseTimeline::select_best(&timelines).cloned();
        if has_exclusions && !output.is_json
            || timeline.as_ref().is_some_and(|it| it.members.is_some())
        {
            names.refresh(&client).await?;
        }
        let phase = match view.certificate {
            Some(_) => "settled",
            None if replica.get_status().await?.pipeline.last_closed >= view.batch_id => "settling",
            None => "funding",
        };
        let batch = BatchOutput {
            phase,
            view,
            timeline: timeline.map(|it| TimelineOutput::new(it, &names.get())),
        };
        output.print(&batch, || format_batch(&batch, &names.get()))
    })
}

async fn get_batch(client: &Client, args: &BatchArgs) -> anyhow::Result<BatchView> {
    let batch_id = match args.batch_id {
        Some(batch_id) => BatchId(batch_id),
        None => {
            // Unlike the status, the identity is linearizable.
            let last_settled = client.get_identity().await?.settled_batch;
            ensure!(last_settled >= BatchId::FIRST, "no batch has settled yet");
            last_settled
        }
    };
    let view = client.get_batch(batch_id).await?;
    view.with_context(|| format!("batch {batch_id} has not frozen; see `kairn status`"))
}

fn format_batch(batch: &BatchOutput, directory: &Directory) -> String {
    let BatchOutput { phase, view, timeline } = batch;
    let steps = timeline.as_ref().map(|it| format_timeline(it, directory)).unwrap_or_default();
    let mut fields = vec![
        ("batch", view.batch_id.to_string()),
        ("phase", phase.to_string()),
        ("positions digest", view.positions_digest.to_string()),
        ("settlement digest", format_optional(view.settlement_digest)),
    ];
    if let Some(certificate) = &view.certificate {
        let signers: Vec<_> =
            certificate.attestations.iter().map(|it| it.replica.to_string()).collect();
        fields.push(("scheduled close", format_time(certificate.result.close_time_ms)));
        fields.push(("signed by replicas", signers.join(", ")));
    }
    fields.extend(view.timings.map(|it| ("finality", format!("{} ms", it.finality_ms))));
    let Some(BatchReport { counts, exclusions, is_unfinished, .. }) = &view.report else {
        return format!("{}\n{steps}", format_fields(fields));
    };
    fields.extend([
        ("trades", format!("{} ({} retried)", counts.trade_count, counts.retried_count)),
        ("settled", counts.settled_count.to_string()),
        ("rolled", counts.rolled_count.to_string()),
        ("cancelled", counts.cancelled_count.to_string()),
        ("settled value", format!("{} of {}", counts.settled_value, counts.value)),
        ("transfers", counts.transfer_count.to_string()),
        ("backlog", counts.backlog_count.to_string()),
    ]);
    let search = "stopped at its work limit; the next batch continues it";
    fields.extend(is_unfinished.then(|| ("search", search.to_owned())));
    let rows = exclusions.iter().map(|exclusion| {
        [
            exclusion.round.to_string(),
            format_optional(directory.get_bic(exclusion.member)),
            describe_answer(timeline.as_ref(), exclusion.member).to_owned(),
            format_optional(directory.get_asset_name(exclusion.asset)),
            exclusion.shortfall.to_string(),
        ]
    });
    let table = format_table([">round", "excluded", "funding call", "asset", ">shortfall"], rows);
    let table = if exclusions.is_empty() { "" } else { &table };
    let fields = format_fields(fields);
    let sections = [&fields, &steps, table].map(str::trim_end);
    Vec::from_iter(sections.into_iter().filter(|section| !section.is_empty())).join("\n\n")
}
