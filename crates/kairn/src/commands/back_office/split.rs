//! `kairn split`: partial settlement.

use kairn_member_api::{
    ApiClient,
    types::{CommandRequest, U64},
};
use kairn_protocol::TradeDate;

use super::instructions::IdempotencyArgs;
use crate::output::{Output, format_optional, format_table};

#[derive(Debug, clap::Args)]
pub struct SplitArgs {
    /// The id of the trade, or of one of its children
    trade_id: String,
    /// The quantity of the first child. The second gets the rest
    #[arg(value_parser = kairn_table::parse_quantity)]
    quantity: u64,
    /// The trade's date [default: the only date with that id]
    #[arg(long, value_name = "YYYY-MM-DD")]
    trade_date: Option<TradeDate>,
    #[command(flatten)]
    idempotency: IdempotencyArgs,
}

pub async fn split_trade(
    client: &ApiClient,
    args: SplitArgs,
    output: Output,
) -> anyhow::Result<()> {
    let SplitArgs { trade_id, quantity, trade_date, idempotency } = args;
    let trade_date = trade_date.map(|date| date.to_string());
    let request =
        CommandRequest::Split { trade_id: trade_id.clone(), trade_date, quantity: U64(quantity) };
    let result = idempotency.execute_command(client, &request, output).await?;
    output.print(&result, || {
        let rows = result.children.iter().map(|child| {
            [
                format_optional(child.trade_id.as_ref()),
                child.quantity.to_string(),
                child.amount.to_string(),
            ]
        });
        format!(
            "trade {trade_id} is split into:\n{}",
            format_table(["trade", ">quantity", ">amount"], rows)
        )
    })
}
