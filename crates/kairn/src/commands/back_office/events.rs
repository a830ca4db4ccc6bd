//! `kairn events`: the member's events from a cursor.

use std::time::Duration;

use kairn_member_api::{
    ApiClient, ApiClientError,
    types::{EventPage, EventView, TradeKindView, TradeView},
};
use tokio::time::{Instant, sleep};

use super::reports::describe_terms;
use crate::output::Output;

const LONG_POLL_MS: u64 = 20_000;
const RETRY_DELAY: Duration = Duration::from_millis(200);
const RETRY_TIMEOUT: Duration = Duration::from_secs(30);

#[derive(Debug, clap::Args)]
pub struct EventsArgs {
    /// The last cursor of an earlier run. 0 starts at the member's admission
    #[arg(long, default_value_t = 0, value_name = "CURSOR")]
    after: u128,
    /// Keep printing new events until Ctrl-C
    #[arg(long)]
    follow: bool,
}

/// Prints each page as it arrives, so memory does not grow with the history.
pub async fn list_events(
    client: &ApiClient,
    args: EventsArgs,
    output: Output,
) -> anyhow::Result<()> {
    let status = client.get_status().await?;
    anyhow::ensure!(status.is_ready, "the member node is reading its event stream; try again");
    let mut cursor = args.after;
    loop {
        let wait_ms = if args.follow || cursor < status.cursor.0 { LONG_POLL_MS } else { 0 };
        let page = fetch_page(client, cursor, wait_ms).await?;
        cursor = page.next_cursor.0;
        let is_last = !args.follow && cursor >= status.cursor.0;
        if is_last || !page.events.is_empty() {
            let is_open = output.try_print(&page, || format_page(&page))?;
            if is_last || !is_open {
                return Ok(());
            }
        }
    }
}

/// Repeats a request that gets 503, as during a key rotation.
async fn fetch_page(client: &ApiClient, cursor: u128, wait_ms: u64) -> anyhow::Result<EventPage> {
    let mut deadline = None;
    loop {
        let result = client.list_events(cursor, wait_ms).await;
        let is_unavailable = matches!(result, Err(ApiClientError::Response { status: 503, .. }));
        let now = Instant::now();
        if !is_unavailable || now >= *deadline.get_or_insert(now + RETRY_TIMEOUT) {
            return Ok(result?);
        }
        sleep(RETRY_DELAY).await;
    }
}

fn format_page(page: &EventPage) -> String {
    let mut lines: Vec<_> = page.events.iter().map(describe_event).collect();
    lines.push(format!("cursor {}", page.next_cursor));
    lines.join("\n")
}

fn describe_event(event: &EventView) -> String {
    match event {
        EventView::TradeAccepted { trade, .. } => {
            let TradeView { trade_id, trade_number, trade_date, batch_id, buyer, seller, .. } =
                trade;
            let action = match trade.kind {
                TradeKindView::Payment => {
                    format!("{buyer} makes {seller} {}", describe_terms(trade))
                }
                _ => format!("{buyer} buys from {seller} {}", describe_terms(trade)),
            };
            format!(
                "accepted {trade_id} of {trade_date} as trade {trade_number} in batch {batch_id}: {action}"
            )
        }
        EventView::TradeSplit { trade_number, children } => {
            let children = children
                .iter()
                .map(|it| format!("trade {} ({} for {})", it.trade_number, it.quantity, it.amount));
            format!("trade {trade_number} is split into {}", Vec::from_iter(children).join(" and "))
        }
        EventView::InstrumentsChanged { isins, status } => {
            format!("now {status}: {}", isins.join(", "))
        }
        EventView::CancelledByRetirement { trade_number } => {
            format!("trade {trade_number} is cancelled, because its instrument is retired")
        }
        EventView::CancelledWithPredecessor { trade_number } => {
            format!("trade {trade_number} is cancelled with its predecessor")
        }
        EventView::TradeRejected { trade_id, trade_date, reason } => {
            format!("rejected {trade_id} of {trade_date}: {reason}")
        }
        EventView::Deposited { asset, amount } => format!("deposited {amount} {asset}"),
        EventView::Withdrawn { asset, amount } => format!("withdrew {amount} {asset}"),
        EventView::Instructed { trade_number, instruction, is_own } => {
            let party = if *is_own { "this member" } else { "the counterparty" };
            format!("{instruction} of trade {trade_number} by {party}")
        }
        EventView::SuspensionChanged { is_suspended: true } => "suspended".to_owned(),
        EventView::SuspensionChanged { is_suspended: false } => "reinstated".to_owned(),
        EventView::MatchChanged { trade_numbers, is_matched } => {
            let state = if *is_matched { "matched" } else { "unmatched" };
            let lines = trade_numbers.iter().map(|number| format!("trade {number} is {state}"));
            lines.collect::<Vec<_>>().join("\n")
        }
        EventView::ConflictHeld { trade_number } => {
            format!("trade {trade_number} conflicts with this member's terms")
        }
        EventView::PauseChanged { is_paused: true } => "settlement is paused".to_owned(),
        EventView::PauseChanged { is_paused: false } => "settlement has resumed".to_owned(),
        EventView::Restored { history_epoch, settled_batch } => {
            format!("restored to batch {settled_batch}, as history epoch {history_epoch}")
        }
        EventView::FundingCalled { batch_id, positions, .. } => {
            format!("funding call of batch {batch_id}: {} positions", positions.len())
        }
        EventView::Settled {
            batch_id,
            transfers,
            rolled,
            cancelled,
            business_date,
            is_last_of_day,
            ..
        } => format!(
            "settled batch {batch_id}{}: {} transfers, {} trades rolled, {} cancelled",
            if *is_last_of_day { format!(", the last of {business_date}") } else { String::new() },
            transfers.len(),
            rolled.iter().map(|group| group.trade_numbers.len()).sum::<usize>(),
            cancelled.len(),
        ),
    }
}
