//! Adds the carried trades to the positions of a funding call, which the stream gives without them.

use std::time::Duration;

use kairn_member::{
    MemberNode,
    books::{add_positions, get_carried},
};
use kairn_protocol::{CarriedTotals, FundingCall, Position, TradeDate};

use super::error::ApiError;

const STORAGE_POLL_INTERVAL: Duration = Duration::from_millis(20);

/// Returns all frozen positions of `call`, which the books have passed. If its batch has settled, this
/// waits until the statement is on disk.
pub(super) async fn find_full_positions(
    node: &MemberNode,
    call: &FundingCall,
) -> Result<Vec<Position>, ApiError> {
    let (context, batch_id) = (node.context(), call.batch_id);
    let date = TradeDate::from_time_ms(call.close_time_ms);
    let Some(carried) = get_carried(call) else { return Ok(call.positions.clone()) };
    let net = loop {
        let calls = context.books.read().await.list_calls();
        if let Some(state) = calls.iter().find(|state| state.call.batch_id == batch_id) {
            break add_positions(&state.call.positions, -1, &call.positions);
        }
        let is_archived = *context.archived_batch.borrow() >= batch_id;
        match context.disk.run(move |disk| disk.read_carried_net(date, batch_id)).await? {
            Some(net) => break net,
            None if is_archived => {
                return Err(ApiError::unavailable(format!(
                    "the statements of {date} are missing, and hold the carried positions of batch {batch_id}"
                )));
            }
            None => tokio::time::sleep(STORAGE_POLL_INTERVAL).await,
        }
    };
    let totals = CarriedTotals::from_positions(carried.totals.trade_count, net.iter().copied());
    if totals != carried.totals {
        let message = format!("the carried positions of batch {batch_id} differ from its call");
        return Err(ApiError::unavailable(message));
    }
    Ok(add_positions(&call.positions, 1, &net))
}
