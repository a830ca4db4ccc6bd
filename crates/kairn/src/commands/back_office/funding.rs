//! `kairn funding`: the node's problems, its funding calls, and what the collecting batch will need.

use kairn_member_api::{
    ApiClient, ApiClientError,
    types::{CommandRequest, FundingCallView, NetworkState, NodeStatus, ProjectedDate, Projection},
};
use serde_json::json;

use super::instructions::create_random_key;
use crate::output::{
    Output, format_fields, format_flag, format_optional, format_problem, format_table, format_time,
};

const DEFAULT_TEXT_ROWS: usize = 20;

#[derive(Debug, clap::Args)]
pub struct FundingArgs {
    /// A change to make first
    action: Option<FundingAction>,
    /// The most assets and limits to list, shortfalls first [default: 20, or all with --json]
    #[arg(long, value_name = "N")]
    limit: Option<usize>,
}

#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
enum FundingAction {
    /// Answer no more funding calls. Standing caps still count
    Stop,
    /// Answer funding calls by the node's policy
    Resume,
    /// After a loss of data, end the member's recovery without resuming funding
    FinishRecovery,
    /// After an unanswered funding call, make the next one wait for a manual authorisation
    ReportReady,
}

pub async fn show_funding(
    client: &ApiClient,
    args: FundingArgs,
    output: Output,
) -> anyhow::Result<()> {
    if let Some(action) = args.action {
        apply_action(client, action).await?;
    }
    let mut node = client.get_status().await?;
    // A node that is catching up refuses to list its calls, and its state is still of use.
    let calls = if node.is_ready { client.list_funding_calls().await? } else { Vec::new() };

    let limit = args.limit.or((!output.is_json).then_some(DEFAULT_TEXT_ROWS));
    let projection = match node.is_ready && node.network_state != NetworkState::Unreachable {
        true => match client.get_projection(limit).await {
            Err(ApiClientError::Response { status: 404 | 503, .. }) => None,
            result => Some(result?),
        },
        false => None,
    };
    if projection.is_some() {
        // The projection has waited for the books, so the first status may count fewer trades.
        node = client.get_status().await?;
    }
    output.print(&json!({ "node": node, "calls": calls, "projection": projection }), || {
        let problems =
            node.problems.iter().map(|it| format_problem(it.is_outage, it.since_ms, &it.message));
        let projection_text = projection.as_ref().map_or_else(
            || "no projection: the books are not current".to_owned(),
            format_projection,
        );
        let mut parts = vec![
            problems.collect(),
            format_node(&node),
            format_calls(&calls, &node.currency),
            projection_text,
        ];
        parts.extend(projection.iter().flat_map(|it| &it.dates).map(format_date));
        parts.retain(|part| !part.is_empty());
        parts.join("\n")
    })
}

async fn apply_action(client: &ApiClient, action: FundingAction) -> Result<(), ApiClientError> {
    let request = match action {
        FundingAction::Stop => return client.set_funding_enabled(false).await,
        FundingAction::Resume => return client.set_funding_enabled(true).await,
        FundingAction::FinishRecovery => CommandRequest::FinishRecovery {},
        FundingAction::ReportReady => CommandRequest::ReportReady {},
    };
    client.execute_command(&request, &create_random_key()).await.map(drop)
}

fn format_node(node: &NodeStatus) -> String {
    format_fields([
        ("member", node.bic.clone()),
        ("role", node.role.to_string()),
        ("network", node.network_state.to_string()),
        ("business date", node.business_date.clone()),
        ("ready", format_flag(node.is_ready)),
        ("suspended", format_flag(node.is_suspended)),
        ("funding enabled", format_flag(node.is_funding_enabled)),
        ("last settled batch", node.settled_batch.to_string()),
        ("pending trades", node.pending_count.to_string()),
    ])
}

fn format_calls(calls: &[FundingCallView], currency: &str) -> String {
    if calls.is_empty() {
        return String::new();
    }
    let rows = calls.iter().map(|call| {
        let cash = call.positions.iter().find(|position| position.asset == currency);
        [
            call.batch_id.to_string(),
            format_flag(call.is_open),
            cash.map_or(0, |position| position.net.0).to_string(),
            call.worst_case_cash.to_string(),
            call.cash_headroom.to_string(),
            format_optional(call.authorised_cash.as_ref()),
        ]
    });
    let headers = [">frozen batch", "open", ">net cash", ">worst case", ">headroom", ">authorised"];
    format_table(headers, rows)
}

fn format_projection(projection: &Projection) -> String {
    let Projection {
        batch_id,
        trade_count,
        withheld_count,
        assets,
        asset_count,
        short_count,
        limits,
        ..
    } = projection;
    let close_time = format_optional(projection.close_time_ms.map(format_time));
    let rows = assets.iter().map(|it| {
        [
            it.asset.clone(),
            it.balance.to_string(),
            it.frozen_net.to_string(),
            it.net.to_string(),
            it.shortfall.to_string(),
            it.unauthorised.to_string(),
            it.worst_case_debit.to_string(),
            it.worst_case_shortfall.to_string(),
            it.surplus.to_string(),
        ]
    });
    let headers = [
        "asset",
        ">balance",
        ">frozen net",
        ">net",
        ">shortfall",
        ">unauthorised",
        ">worst case",
        ">worst shortfall",
        ">surplus",
    ];
    let limit_rows = limits.iter().map(|it| {
        [
            it.kind.to_string(),
            it.subject.clone(),
            it.limit.to_string(),
            it.used.to_string(),
            it.remaining.to_string(),
        ]
    });
    let limit_headers = ["limit", "of", ">amount", ">used", ">remaining"];
    format!(
        "projection of batch {batch_id}, closing at {close_time}: {trade_count} trades, and \
         {withheld_count} withheld\n{}{} of {asset_count} assets listed, {short_count} with a \
         shortfall\n\n{}",
        format_table(headers, rows),
        assets.len(),
        if limits.is_empty() { String::new() } else { format_table(limit_headers, limit_rows) }
    )
}

fn format_date(date: &ProjectedDate) -> String {
    let ProjectedDate {
        settlement_date,
        trade_count,
        withheld_count,
        assets,
        asset_count,
        short_count,
    } = date;
    let rows =
        assets.iter().map(|it| [it.asset.clone(), it.net.to_string(), it.shortfall.to_string()]);
    format!(
        "settlement date {settlement_date}: {trade_count} trades, and {withheld_count} withheld\n{}{} of \
         {asset_count} assets listed, {short_count} with a shortfall\n",
        format_table(["asset", ">net", ">shortfall"], rows),
        assets.len(),
    )
}
