//! Makes the ledger enforce `requires_own_record`.

use std::collections::BTreeSet;

use kairn_protocol::{
    Agreement, AgreementLimit, AgreementMode, BatchId, Command, TradeNumber,
    limits::MAX_COMMAND_ITEMS,
};

use crate::{BookedTrade, Books, MemberError, NewRow, NewTrade, context::Context};

/// Changes each trusted agreement to a matched one with the same limit.
pub(super) async fn convert_agreements(context: &Context) -> Result<(), MemberError> {
    let list_converted = |books: &Books| -> Vec<_> {
        let agreements = books.list_agreements().into_iter();
        let trusted = agreements.filter(|it| it.limit.get_mode() == Some(AgreementMode::Trusted));
        let convert = |Agreement { submitter, limit }| Agreement {
            submitter,
            limit: AgreementLimit::new(AgreementMode::Matched, limit.get_value()),
        };
        trusted.map(convert).collect()
    };
    if !list_converted(&*context.books.read().await).is_empty() {
        let _guard = context.exclude_back_office().await?;
        let agreements = list_converted(&*context.books.read().await);
        context.send_policy_command(Command::SetAgreements(agreements), None).await?;
        // The books then hold every trade that was accepted on trust.
        context.wait_for_books().await?;
    }
    Ok(())
}

/// Keeps the trades that were accepted on trust, and lack an own record, from settling. Returns whether
/// every command applied, so that `batch_id` may be authorised.
pub async fn block_trusted_trades(
    context: &Context,
    batch_id: Option<BatchId>,
) -> Result<bool, MemberError> {
    let trades = context.read_books(move |books| {
        let calls = books.list_calls();
        // After a rewind the books no longer know the batch, and so none of its trades.
        let is_known =
            batch_id.is_none_or(|id| calls.iter().any(|state| state.call.batch_id == id));
        is_known.then(|| books.iter_trusted_without_record().collect::<Vec<_>>())
    });
    let Some(trades) = trades.await else { return Ok(false) };
    for trades in trades.chunks(MAX_COMMAND_ITEMS) {
        let command = Command::RequireMatch { trades: trades.to_vec() };
        if !context.send_policy_command(command, None).await? {
            return Ok(false);
        }
    }
    if batch_id.is_none() && !trades.is_empty() {
        // The answer to a call would otherwise block the same trades again.
        context.wait_for_books().await?;
    }
    Ok(true)
}

/// Submits again each trade whose own record reached the ledger just before `RequireMatch`, unless it
/// is in `resubmitted`, the result of the previous call.
pub(super) async fn repeat_own_records(
    context: &Context,
    resubmitted: &BTreeSet<TradeNumber>,
) -> Result<BTreeSet<TradeNumber>, MemberError> {
    let (trades, cursor) =
        context.read_books(|it| (it.list_unmatched_with_record(), it.cursor())).await;
    // A repeat would share the answer of a first copy that the outbox has not completed yet.
    context.wait_for_progress(|progress| trades.is_empty() || progress.cursor >= cursor).await;
    let new_trades = trades.iter().filter(|trade| !resubmitted.contains(&trade.number));
    let to_record = |&BookedTrade { trade_date, trade_id, terms, optional_terms, .. }| NewRow {
        optional_terms: optional_terms.map(Box::new),
        ignores_conflict: true,
        ..NewTrade { trade_date, trade_id, terms }.into()
    };
    // It fails only if the node is no longer active.
    let submission = context
        .outbox
        .push_rows(new_trades.map(to_record).collect(), context.order.start_request(None));
    Ok(trades.iter().filter(|_| submission.is_ok()).map(|trade| trade.number).collect())
}
