//! The command that splits a sale.

use kairn_member::{MemberNode, RequestStart};
use kairn_protocol::{
    CHILD_ID_SEPARATOR, Command, Instruction, SplitChild, SplitRejection, SplitRequest, TradeSplit,
    split_child_id,
};

use super::{
    error::ApiError,
    freshness::wait_for_accepted_trades,
    state::NETWORK_TIMEOUT,
    trade_references::{parse_reference, resolve_references},
    types::{ChildView, CommandResult},
};

pub(super) async fn create_split_command(
    node: &MemberNode,
    (trade_id, trade_date): (&str, Option<&str>),
    quantity: u64,
    start: RequestStart,
) -> Result<Command, ApiError> {
    let reference = parse_reference(trade_id, trade_date)?;
    let trade = resolve_references(node, (Instruction::Hold, start), &[reference]).await?.remove(0);
    let trade = trade.map_err(|error| error.into_api_error(trade_id))?;
    let key = trade.trade_id.compute_key();
    let find_number = async || {
        let books = node.context().books.read().await;
        let pending = books.iter_family(trade.trade_date, key).next()?;
        trade.child.or_else(|| Some(books.find_root(pending.trade.number)?.number))
    };
    let mut number = find_number().await;
    if number.is_none() {
        wait_for_accepted_trades(node, NETWORK_TIMEOUT).await?;
        number = find_number().await;
    }
    let trade = number.ok_or_else(|| {
        ApiError::rejected(format!("trade {trade_id:?} is final, or not accepted yet"))
    })?;
    Ok(Command::SplitTrades(vec![SplitRequest { trade, quantity }]))
}

/// `trade_id` is the parent's.
pub(super) fn describe_split(
    result: Result<TradeSplit, SplitRejection>,
    trade_id: &str,
) -> Result<CommandResult, ApiError> {
    let split = result.map_err(|rejection| {
        ApiError::rejected(format!("trade {trade_id:?} was not split: {rejection}"))
    })?;
    let (root_id, _) = split_child_id(trade_id);
    let describe = |child: SplitChild| ChildView {
        trade_id: Some(format!("{root_id}{CHILD_ID_SEPARATOR}{}", child.part)),
        ..child.into()
    };
    Ok(CommandResult { children: split.children.map(describe).into(), ..Default::default() })
}
