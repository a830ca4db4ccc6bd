//! Releases the holds with which a node enforced `requires_own_record` before rules 4.
//!
//! The ledger keeps one hold per party. The policy marked its holds in the signed payload, and the books
//! derive from that which trades the back office does not hold too.

use kairn_protocol::{
    Command, LogIndex, Outcome, TradeInstruction, TradeNumber, TradeReference,
    limits::MAX_COMMAND_ITEMS,
};

use crate::{
    Books, MemberError,
    books::POLICY_HOLD_KEY,
    confirmed_commands::read_confirmed_commands,
    context::{Context, Progress},
};

/// Releases each hold of the policy once the trade has an own record, or the ledger awaits one.
pub async fn release_matched_holds(context: &Context) -> Result<(), MemberError> {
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
        let release = TradeInstruction::Release { accepted_terms: None };
        for trades in trades.chunks(MAX_COMMAND_ITEMS) {
            let items = trades.iter().map(|trade| (TradeReference::Number(*trade), release));
            context
                .send_policy_command(
                    Command::InstructTrades(items.collect()),
                    Some(POLICY_HOLD_KEY),
                )
                .await?;
        }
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
                Ok((Command::InstructTrades(items), _)) => {
                    for item in items {
                        if let (TradeReference::Number(trade), TradeInstruction::Hold) = item {
                            self.trades.insert(trade);
                        }
                    }
                }
                _ => {}
            }
        }
        Ok(())
    }
}
