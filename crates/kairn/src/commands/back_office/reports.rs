//! What the member's node knows: trades and balances.

use kairn_member_api::{
    ApiClient, MAX_REQUEST_TRADES,
    types::{FaultView, NodeStatus, PendingTradeView, TradeKindView, TradeView},
};
use kairn_protocol::TradeDate;

use crate::input::get_utc_date;
use crate::output::{Output, format_fields, format_optional, format_problem, format_table};

/// The most trades that one request asks for.
const PAGE_SIZE: usize = 10_000;

#[derive(Debug, clap::Args)]
pub struct TradeArgs {
    /// The id under which either party submitted the trade
    pub trade_id: String,
    /// The trade's date [default: any date of the retention window]
    #[arg(long, value_name = "YYYY-MM-DD")]
    pub trade_date: Option<TradeDate>,
}

#[derive(Debug, clap::Args)]
pub struct PendingArgs {
    /// The most trades to list, oldest first
    #[arg(long, default_value_t = 100, value_parser = clap::value_parser!(u32).range(1..))]
    limit: u32,
}

/// Returns why a trade is still pending, and the instructions on it.
fn describe_pending(view: &PendingTradeView) -> String {
    let reason = match &*view.wait_reason {
        "own_hold" if view.is_held_for_conflict => "held because this member submitted other terms",
        "own_hold" => "held",
        "counterparty_hold" => "held by the counterparty",
        "own_unmatched" => "awaits this member's submission",
        "counterparty_unmatched" => "awaits the counterparty's submission",
        "suspended" => "a party is suspended",
        "instrument_blocked" => "the issuer has blocked the instrument",
        "cancelling" => "being cancelled",
        "split" => "replaced by two children",
        "not_due" => &format!("due on {}", format_optional(view.trade.settlement_date.as_ref())),
        "network_closed" => "awaits the opening",
        "awaits_predecessor" => {
            &format!("awaits trade {}", format_optional(view.trade.after.as_ref()))
        }
        "next_batch" if view.roll_reason.is_some() => "awaits its next batch",
        _ if view.roll_reason.is_none() => "awaits its first batch",
        _ => &format!("last rolled: {}", format_optional(view.roll_reason.as_ref())),
    };
    let (is_open, is_held) = (
        !matches!(&*view.wait_reason, "cancelling" | "split"),
        view.wait_reason.ends_with("_hold"),
    );
    let flags = [
        (is_held && view.is_held && view.is_held_by_counterparty, "held by the counterparty"),
        (is_held && view.awaits_own_submission, "awaits this member's submission"),
        (is_held && view.awaits_counterparty_submission, "awaits the counterparty's submission"),
        (is_open && view.is_cancel_requested, "cancellation requested"),
        (
            is_open && view.is_cancel_requested_by_counterparty,
            "cancellation requested by the counterparty",
        ),
    ];
    let mut notes = vec![reason.to_owned()];
    notes.extend(flags.iter().filter(|(is_set, _)| *is_set).map(|(_, note)| note.to_string()));
    notes.join("; ")
}

/// Returns the size of the trade, and its optional terms.
pub fn describe_terms(trade: &TradeView) -> String {
    let TradeView { quantity, isin, amount, .. } = trade;
    let size = match trade.kind {
        TradeKindView::Dvp => format!("{quantity} {isin} for {amount}"),
        TradeKindView::Free => format!("{quantity} {isin} free of payment"),
        TradeKindView::Payment => format!("a payment of {amount}"),
    };
    let after = trade.after.as_ref().zip(trade.after_trade_date.as_ref());
    let terms = [
        Some(size),
        trade.settlement_date.as_ref().map(|date| format!("to settle on {date}")),
        after.map(|(trade_id, date)| format!("after {trade_id} of {date}")),
        trade.allows_partial.then(|| "partial settlement allowed".to_owned()),
    ];
    Vec::from_iter(terms.into_iter().flatten()).join(", ")
}

fn format_pending_table(trades: &[PendingTradeView]) -> String {
    let rows = trades.iter().map(|view| {
        let trade = &view.trade;
        [
            trade.trade_id.clone(),
            trade.buyer.clone(),
            trade.seller.clone(),
            format_optional(Some(&trade.isin).filter(|isin| !isin.is_empty())),
            trade.quantity.to_string(),
            trade.amount.to_string(),
            format_optional(view.age_days),
            format_optional(view.at_fault.filter(|party| *party != FaultView::None)),
            describe_pending(view),
        ]
    });
    format_table(
        ["trade", "buyer", "seller", "isin", ">quantity", ">amount", ">age", "at fault", "state"],
        rows,
    )
}

/// A node of an earlier release reports no date, and follows the UTC date.
pub fn get_business_date(status: &NodeStatus) -> TradeDate {
    status.business_date.parse().unwrap_or_else(|_| get_utc_date())
}

pub fn print_outages(status: &NodeStatus, output: Output) {
    for outage in status.problems.iter().filter(|problem| problem.is_outage) {
        output.print_notice(&format_problem(true, outage.since_ms, &outage.message));
    }
}

/// Runs `read`, and prints the node's outages, because the books are then out of date or lack the
/// queued trades.
async fn read_with_outages<T>(
    client: &ApiClient,
    output: Output,
    read: impl Future<Output = T>,
) -> T {
    let report_outages = async {
        // A failed status leaves the error to `read`.
        if !output.is_json
            && let Ok(status) = client.get_status().await
        {
            print_outages(&status, output);
        }
    };
    tokio::join!(read, report_outages).0
}

pub async fn show_trade(client: &ApiClient, args: TradeArgs, output: Output) -> anyhow::Result<()> {
    let trade_date = args.trade_date.map(|date| date.to_string());
    let request = client.get_trade(&args.trade_id, trade_date.as_deref());
    let trade = read_with_outages(client, output, request).await?;
    let mut fields = vec![
        ("trade", trade.trade_id.clone()),
        ("trade date", trade.trade_date.clone()),
        ("buyer", trade.buyer.clone()),
        ("seller", trade.seller.clone()),
        ("status", format!("{:?}", trade.status).to_lowercase()),
        ("acknowledged in batch", trade.acknowledged_batch.to_string()),
        ("final in batch", format_optional(trade.final_batch)),
    ];
    if let Some(terms) = &trade.trade {
        fields.push(("terms", describe_terms(terms)));
    }
    if !trade.children.is_empty() {
        fields.push(("children", trade.children.join(", ")));
    }
    fields.extend(
        trade
            .pending
            .as_ref()
            .and_then(|it| Some(("age in business days", it.age_days?.to_string()))),
    );
    fields.extend(trade.pending.as_ref().map(|pending| ("state", describe_pending(pending))));
    output.print(&trade, || format_fields(fields))
}

pub async fn list_pending(
    client: &ApiClient,
    args: PendingArgs,
    output: Output,
) -> anyhow::Result<()> {
    let limit = args.limit as usize;
    let request = client.list_pending(None, limit.min(PAGE_SIZE));
    let mut list = read_with_outages(client, output, request).await?;
    while let Some(next) = list.next.as_ref().filter(|_| list.trades.len() < limit) {
        let page_size = (limit - list.trades.len()).min(PAGE_SIZE);
        let page = client.list_pending(Some(next.0), page_size).await?;
        list.trades.extend(page.trades);
        list.next = page.next;
    }
    output.print(&list, || {
        let mut lines = vec![format_pending_table(&list.trades)];
        lines.push(format!("{} of {} pending trades", list.trades.len(), list.total_count));
        let shortfalls = list.shortfalls.iter();
        lines.extend(
            shortfalls
                .map(|it| format!("not covered in the last batch: {} {}", it.amount, it.asset)),
        );
        if !list.shortfalls.is_empty() {
            lines.push(
                "`kairn funding` shows whether a balance or an authorisation is missing now"
                    .to_owned(),
            );
        }
        lines.join("\n")
    })
}

pub async fn list_fails(
    client: &ApiClient,
    args: PendingArgs,
    output: Output,
) -> anyhow::Result<()> {
    // Each page scans the backlog, so the pages are as large as possible.
    let limit = args.limit as usize;
    let request = client.list_fails(None, limit.min(MAX_REQUEST_TRADES));
    let mut list = read_with_outages(client, output, request).await?;
    while let Some(next) = list.next.filter(|_| list.trades.len() < limit) {
        let page = client
            .list_fails(Some(next.0), (limit - list.trades.len()).min(MAX_REQUEST_TRADES))
            .await?;
        list.trades.extend(page.trades);
        list.next = page.next;
    }
    output.print(&list, || {
        let moment = if list.is_final { "at the cut-off of" } else { "so far on" };
        let (table, count) = (format_pending_table(&list.trades), list.trades.len());
        format!("{table}\n{count} of {} fails {moment} {}", list.total_count, list.business_date)
    })
}

pub async fn show_balances(client: &ApiClient, output: Output) -> anyhow::Result<()> {
    let balances = read_with_outages(client, output, client.get_balances()).await?;
    let rows = balances.holdings.iter().map(|holding| {
        [holding.asset.clone(), holding.balance.to_string(), holding.standing_cap.to_string()]
    });
    output.print(&balances, || {
        let table = format_table(["asset", ">balance", ">standing cap"], rows);
        format!("{table}\nlast settled batch: {}", balances.settled_batch)
    })
}
