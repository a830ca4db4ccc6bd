//! Adds the carried or waiting trades to the positions of a funding call, which the stream gives without them.

use std::{sync::Arc, time::Duration};

use kairn_member::{
    CallState, MemberNode,
    books::{NetTotals, WaitingNet, add_positions, get_carried},
};
use kairn_protocol::{CarriedTotals, FundingCall, Position};

use super::error::ApiError;

const STORAGE_POLL_INTERVAL: Duration = Duration::from_millis(20);

/// Returns the calls of the unsettled batches, with the waiting trades in their positions.
pub(super) async fn list_full_calls(node: &MemberNode) -> Vec<CallState> {
    let mut calls = node.context().books.read().await.list_calls();
    for state in &mut calls {
        if let Some(waiting) = state.waiting.take() {
            let net = compute_waiting_net(node, waiting).await;
            let call = Arc::make_mut(&mut state.call);
            call.positions = add_positions(&call.positions, 1, &net.positions);
        }
    }
    calls
}

async fn compute_waiting_net(node: &MemberNode, waiting: WaitingNet) -> Arc<NetTotals> {
    node.context().disk.environment.run_blocking(move || waiting.compute_totals()).await
}

/// Adds the carried or waiting trades to the positions and the totals of `call`, which the books have passed, and
/// returns whether it has any. `may_have_backlog` is false if the preceding statement left no trade unsettled.
pub(super) async fn add_omitted_trades(
    node: &MemberNode,
    call: &mut FundingCall,
    may_have_backlog: bool,
) -> Result<bool, ApiError> {
    let (batch_id, certified_totals) = (call.batch_id, get_carried(call).map(|it| it.totals));
    if certified_totals.is_none() && !may_have_backlog {
        return Ok(false);
    }
    let net = match (find_omitted_net(node, call).await?, certified_totals) {
        (Some((net, _)), Some(totals)) => {
            if totals != CarriedTotals::from_positions(totals.trade_count, net.iter().copied()) {
                let message =
                    format!("the carried positions of batch {batch_id} differ from its call");
                return Err(ApiError::unavailable(message));
            }
            net
        }
        (None, Some(_)) => {
            let date = node.context().books.read().await.find_business_date(call);
            return Err(ApiError::unavailable(format!(
                "the statements of {date} are missing, and hold the carried positions of batch {batch_id}"
            )));
        }
        // Without the statement, nothing shows that a trade waited, so deleted files must not block the stream.
        (None | Some((_, 0)), None) => return Ok(false),
        (Some((net, waiting_count)), None) => {
            call.carried.get_or_insert_default().totals =
                CarriedTotals::from_positions(waiting_count, net.iter().copied());
            net
        }
    };
    call.positions = add_positions(&call.positions, 1, &net);
    Ok(true)
}

/// Returns the net that `call` omits and the number of waiting trades in it, or `None` if the statements were deleted.
/// If its batch has settled, this may wait until the statement is on disk.
async fn find_omitted_net(
    node: &MemberNode,
    call: &FundingCall,
) -> Result<Option<(Vec<Position>, u64)>, ApiError> {
    let (context, batch_id) = (node.context(), call.batch_id);
    let date = context.books.read().await.find_business_date(call);
    loop {
        let books = context.books.read().await;
        let state = books.list_calls().into_iter().find(|state| state.call.batch_id == batch_id);
        let (is_settled, may_have_net) =
            (batch_id <= books.settled_batch(), books.may_have_waiting_net(batch_id));
        drop(books);
        match state {
            Some(CallState { waiting: Some(waiting), .. }) => {
                let net = compute_waiting_net(node, waiting).await;
                return Ok(Some((net.positions.clone(), net.trade_count)));
            }
            Some(state) => {
                return Ok(Some((add_positions(&state.call.positions, -1, &call.positions), 0)));
            }
            None if is_settled && !may_have_net && get_carried(call).is_none() => {
                return Ok(Some((Vec::new(), 0)));
            }
            None => {}
        }
        let is_archived = *context.archived_batch.borrow() >= batch_id;
        let net = context.disk.run(move |disk| disk.read_carried_net(date, batch_id)).await?;
        if net.is_some() || is_archived {
            return Ok(net);
        }
        tokio::time::sleep(STORAGE_POLL_INTERVAL).await;
    }
}
