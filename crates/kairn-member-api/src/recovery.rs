//! Requests that a member repeats after a loss of data, when the ledger is in another state than
//! at their first use.

use std::sync::atomic::Ordering::Relaxed;

use kairn_member::MemberNode;
use kairn_protocol::{AssetAmount, BatchId, HistoryEpochId};

use super::{error::ApiError, state::ApiState};

/// Returns whether the network has lost data, and has settled no batch of its new history epoch.
pub(super) async fn is_recovering(state: &ApiState, node: &MemberNode) -> Result<bool, ApiError> {
    let (context, client) = (node.context(), node.client());
    let epoch = context.history_epoch;
    if epoch == HistoryEpochId(0) || state.recovered_epoch.load(Relaxed) == epoch.0 {
        return Ok(false);
    }
    let batch_id = context.progress.borrow().settled_batch;
    let batch = if batch_id > BatchId(0) { client.get_batch(batch_id).await? } else { None };
    let is_recovering = match batch.and_then(|batch| batch.certificate?.result.context) {
        Some(certified) => certified.epoch != epoch,
        // Before rules 4 no certificate names its epoch.
        None => return Ok(client.get_network().await?.is_paused),
    };
    if !is_recovering {
        state.recovered_epoch.store(epoch.0, Relaxed);
    }
    Ok(is_recovering)
}

/// Fails if the ledger would reject `withdrawal` and use up its key. The deposits and settlements
/// that paid for it may not have been repeated yet.
pub(super) async fn check_withdrawal(
    node: &MemberNode,
    withdrawal: AssetAmount,
) -> Result<(), ApiError> {
    let holdings = node.client().get_account(node.member_id()).await?.holdings;
    let holding = holdings.iter().find(|holding| holding.asset == withdrawal.asset);
    let available = holding.map_or(0, |holding| holding.balance - holding.reserved);
    if withdrawal.amount <= available {
        return Ok(());
    }
    Err(ApiError::recovering(format!(
        "after a loss of data, the unreserved balance is only {available}; repeat the request with \
         the same idempotency key once its trades have settled again"
    )))
}
