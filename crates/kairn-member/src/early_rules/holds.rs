//! Enforces `requires_own_record` with holds.
//!
//! The ledger keeps one hold per party. The policy marks its holds in the signed payload, and the books
//! derive from that which trades the back office does not hold too.

use futures::{StreamExt, TryStreamExt};
use kairn_protocol::{Command, LogIndex, Outcome, TradeNumber};

use super::read_confirmed_commands;
use crate::{
    Books, MemberError,
    books::POLICY_HOLD_KEY,
    context::{Context, Progress},
};

const CONCURRENT_COMMANDS: usize = 64;

/// Returns whether every hold applied.
pub(crate) async fn hold_trades(
    context: &Context,
    trades: Vec<TradeNumber>,
) -> Result<bool, MemberError> {
    send_commands(context, trades.into_iter().map(|trade| Command::Hold { trade }).collect()).await
}

/// Returns whether every revocation applied. Funding would otherwise close under those caps before a hold.
pub(crate) async fn revoke_standing_caps(context: &Context) -> Result<bool, MemberError> {
    let mut holdings = context.read_books(Books::compute_holdings).await;
    holdings.retain(|holding| holding.standing_cap > 0);
    if !holdings.is_empty() {
        tracing::warn!(
            cap_count = holdings.len(),
            "revoking the standing caps: before rules 4 they bypass funding.requires_own_record"
        );
    }
    let revocations = holdings.iter().map(|holding| Command::Revoke { asset: holding.asset });
    send_commands(context, revocations.collect()).await
}

async fn send_commands(context: &Context, commands: Vec<Command>) -> Result<bool, MemberError> {
    let results = futures::stream::iter(commands)
        .map(|command| context.send_policy_command(command, Some(POLICY_HOLD_KEY)));
    let results: Vec<bool> = results.buffered(CONCURRENT_COMMANDS).try_collect().await?;
    Ok(!results.contains(&false))
}

/// Releases each hold of the policy once the trade has an own record, or the ledger awaits one.
pub(crate) async fn release_matched_holds(context: &Context) -> Result<(), MemberError> {
    let mut confirmed = BackOfficeHolds::default();
    let mut cursor = 0;
    loop {
        context.wait_until_acting().await;
        context.wait_for_progress(|it: &Progress| it.has_policy_holds && it.cursor != cursor).await;
        cursor = context.progress.borrow().cursor;
        if !context.is_acting() || context.read_books(Books::list_releasable).await.is_empty() {
            continue;
        }
        // The first reading may be long, so it does not delay the back office.
        confirmed.read_stream(context).await?;
        let _guard = context.exclude_back_office().await?;
        let mut trades = context.read_books(Books::list_releasable).await;
        confirmed.read_stream(context).await?;
        trades.retain(|trade| !confirmed.trades.contains(trade));
        let releases = trades.into_iter().map(|trade| Command::Release { trade });
        send_commands(context, releases.collect()).await?;
    }
}

/// The back office's holds according to two replicas. The books read one, which could omit a hold.
#[derive(Default)]
struct BackOfficeHolds {
    cursor: LogIndex,
    trades: std::collections::BTreeSet<TradeNumber>,
}

impl BackOfficeHolds {
    async fn read_stream(&mut self, context: &Context) -> Result<(), MemberError> {
        let books = context.books.read().await;
        let Some(start) = books.find_oldest_policy_hold() else { return Ok(()) };
        let cursors = start.max(self.cursor)..books.cursor();
        drop(books);
        self.cursor = self.cursor.max(cursors.end);
        for recorded in read_confirmed_commands(&context.client, context.member, cursors).await? {
            let Outcome::Applied(_) = recorded.outcome else { continue };
            match recorded.command.decode_payload() {
                Ok((_, Some(POLICY_HOLD_KEY))) => {}
                Ok((Command::Hold { trade }, _)) => _ = self.trades.insert(trade),
                Ok((Command::Release { trade }, _)) => _ = self.trades.remove(&trade),
                _ => {}
            }
        }
        Ok(())
    }
}
