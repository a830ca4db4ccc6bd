//! What the member's node knows: trades, balances and funding calls.

use anyhow::Context;
use kairn_member::api::{ApiClient, ApiClientError, types::PendingTradeView};
use kairn_protocol::TradeDate;
use serde_json::json;

use crate::{
    exit::OutcomeUnknown,
    output::{Output, format_fields, format_flag, format_optional, format_table},
};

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

#[derive(Debug, clap::Args)]
pub struct FundingArgs {
    /// A change to make first
    action: Option<FundingAction>,
}

#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
enum FundingAction {
    /// Answer no more funding calls. Standing caps still count
    Stop,
    /// Answer funding calls by the node's policy
    Resume,
}

/// Returns why a trade is still pending, and the instructions on it.
fn describe_pending(view: &PendingTradeView) -> String {
    let flags = [
        (view.awaits_own_submission, "awaits this member's submission"),
        (view.awaits_counterparty_submission, "awaits the counterparty's submission"),
        (view.is_held_for_conflict, "held because this member submitted other terms"),
        (view.is_held && !view.is_held_for_conflict, "held"),
        (view.is_held_by_counterparty, "held by the counterparty"),
        (view.is_cancel_requested, "cancellation requested"),
        (view.is_cancel_requested_by_counterparty, "cancellation requested by the counterparty"),
    ];
    let reason = view.roll_reason.as_ref().map(|reason| format!("last rolled: {reason}"));
    let mut notes = vec![reason.unwrap_or_else(|| "awaits its first batch".to_owned())];
    notes.extend(flags.iter().filter(|(is_set, _)| *is_set).map(|(_, note)| note.to_string()));
    notes.join("; ")
}

pub async fn show_trade(client: &ApiClient, args: TradeArgs, output: Output) -> anyhow::Result<()> {
    let trade_date = args.trade_date.map(|date| date.to_string());
    let trade = client.get_trade(&args.trade_id, trade_date.as_deref()).await?;
    let mut fields = vec![
        ("trade", trade.trade_id.clone()),
        ("trade date", trade.trade_date.clone()),
        ("buyer", trade.buyer.clone()),
        ("seller", trade.seller.clone()),
        ("status", format!("{:?}", trade.status).to_lowercase()),
        ("acknowledged in batch", trade.acknowledged_batch.to_string()),
        ("final in batch", format_optional(trade.final_batch)),
    ];
    if let Some(pending) = &trade.pending {
        let terms = &pending.trade;
        fields.push(("terms", format!("{} {} for {}", terms.quantity, terms.isin, terms.amount)));
        fields.push(("state", describe_pending(pending)));
    }
    output.print(&trade, || format_fields(fields))
}

pub async fn list_pending(
    client: &ApiClient,
    args: PendingArgs,
    output: Output,
) -> anyhow::Result<()> {
    let limit = args.limit as usize;
    let mut list = client.list_pending(None, limit.min(PAGE_SIZE)).await?;
    while let Some(next) = list.next.as_ref().filter(|_| list.trades.len() < limit) {
        let page_size = (limit - list.trades.len()).min(PAGE_SIZE);
        let page = client.list_pending(Some(next.0), page_size).await?;
        list.trades.extend(page.trades);
        list.next = page.next;
    }
    output.print(&list, || {
        let rows = list.trades.iter().map(|view| {
            let trade = &view.trade;
            [
                trade.trade_id.clone(),
                trade.buyer.clone(),
                trade.seller.clone(),
                trade.isin.clone(),
                trade.quantity.to_string(),
                trade.amount.to_string(),
                describe_pending(view),
            ]
        });
        let headers = ["trade", "buyer", "seller", "isin", ">quantity", ">amount", "state"];
        let mut lines = vec![format_table(headers, rows)];
        lines.push(format!("{} of {} pending trades", list.trades.len(), list.total_count));
        let shortfalls = list.shortfalls.iter();
        lines.extend(shortfalls.map(|it| format!("short of {} {}", it.amount, it.asset)));
        lines.join("\n")
    })
}

pub async fn show_balances(client: &ApiClient, output: Output) -> anyhow::Result<()> {
    let balances = client.get_balances().await?;
    let rows = balances.holdings.iter().map(|holding| {
        [holding.asset.clone(), holding.balance.to_string(), holding.standing_cap.to_string()]
    });
    output.print(&balances, || {
        let table = format_table(["asset", ">balance", ">standing cap"], rows);
        format!("{table}\nlast settled batch: {}", balances.settled_batch)
    })
}

pub async fn show_funding(
    client: &ApiClient,
    args: FundingArgs,
    output: Output,
) -> anyhow::Result<()> {
    if let Some(action) = args.action {
        match client.set_funding_enabled(action == FundingAction::Resume).await {
            Err(error @ ApiClientError::Response { status: 504, .. }) => {
                return Err(error).context(OutcomeUnknown("the same arguments".to_owned()));
            }
            result => result?,
        }
    }
    let node = client.get_status().await?;
    // A node that is catching up refuses to list its calls, and its state is still of use.
    let calls = if node.is_ready { client.list_funding_calls().await? } else { Vec::new() };
    output.print(&json!({ "node": node, "calls": calls }), || {
        let fields = format_fields([
            ("member", node.bic.clone()),
            ("role", node.role.to_string()),
            ("network", node.network_state.to_string()),
            ("ready", format_flag(node.is_ready)),
            ("suspended", format_flag(node.is_suspended)),
            ("funding enabled", format_flag(node.is_funding_enabled)),
            ("last settled batch", node.settled_batch.to_string()),
            ("pending trades", node.pending_count.to_string()),
        ]);
        let rows = calls.iter().map(|call| {
            let cash = call.positions.iter().find(|position| position.asset == node.currency);
            [
                call.batch_id.to_string(),
                format_flag(call.is_open),
                cash.map_or(0, |position| position.net.0).to_string(),
                call.worst_case_cash.to_string(),
                call.cash_headroom.to_string(),
                format_optional(call.authorised_cash.as_ref()),
            ]
        });
        let headers = [">batch", "open", ">net cash", ">worst case", ">headroom", ">authorised"];
        format!("{fields}\n{}", format_table(headers, rows))
    })
}
