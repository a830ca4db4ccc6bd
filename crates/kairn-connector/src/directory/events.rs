//! Turns the member's events into statuses, for all its trades, whoever submitted them.

use std::collections::{BTreeSet, HashMap};

use anyhow::{bail, ensure};
use kairn_member_api::{
    ApiClientError,
    types::{ChildView, EventView, InstructionKind, RolledTrades, TradeView, U64},
};
use kairn_protocol::{CHILD_ID_SEPARATOR, TradeDate, TradeNumber};

use super::{
    Channel,
    state::{Change, PendingTrade, Position, State},
};
use crate::{
    Rejection, RejectionCode, Side,
    channel::ChannelContext,
    status::{
        CancellationStatus, OwnDetails, Status, TradeStatus, TradeSummary, derive_message_id,
    },
};

const PENDING_PAGE_TRADES: usize = 50_000;
/// The roll reasons that an event of their own has already reported.
const REPORTED_REASONS: [&str; 5] =
    ["own_hold", "counterparty_hold", "own_unmatched", "counterparty_unmatched", "cancelling"];

/// At the first start, the state begins with the node's current cursor and pending trades.
pub(super) async fn open_state(context: &ChannelContext) -> anyhow::Result<State> {
    let path = context.data_directory.join("state.log");
    let mut state = State::load(context.environment.file_system.clone(), &path)?;
    let node = context.retry_request(|| context.client.get_status()).await?;
    let identity = (node.network_id, node.bic);
    if state.position != Position::default() {
        let name = path.display();
        ensure!(state.position.identity == identity, "{name} is of another member or network");
        return Ok(state);
    }
    state.position = Position {
        identity,
        cursor: node.cursor.0,
        history_epoch: node.history_epoch.0,
        settled_batch: node.settled_batch,
        ..Position::default()
    };
    let mut after = None;
    loop {
        let request = || context.client.list_pending(after, PENDING_PAGE_TRADES);
        let page = context.retry_request(request).await?;
        for pending in page.trades.into_iter().filter(|it| it.wait_reason != "split") {
            let trade = convert_trade(pending.trade, !pending.awaits_own_submission, &context.bic)?;
            let holds = [pending.is_held, pending.is_held_by_counterparty];
            state.apply_change(Change::SetTrade(PendingTrade { holds, ..trade }));
        }
        after = page.next.map(|number| number.0);
        if after.is_none() {
            state.commit()?;
            return Ok(state);
        }
    }
}

fn convert_trade(
    trade: TradeView,
    is_own_submission: bool,
    own_bic: &str,
) -> anyhow::Result<PendingTrade> {
    let side = Side::from_buyer(&trade.buyer, own_bic);
    let summary = TradeSummary {
        trade_number: trade.trade_number.0,
        trade_id: trade.trade_id.split(CHILD_ID_SEPARATOR).next().unwrap_or_default().to_owned(),
        trade_date: trade.trade_date.parse()?,
        side,
        counterparty: if side == Side::Buy { trade.seller } else { trade.buyer },
        isin: trade.isin,
        quantity: trade.quantity.0,
        amount: trade.amount.0,
        settlement_date: trade.settlement_date.map(|date| date.parse()).transpose()?,
        is_child: trade.parent_number.is_some(),
    };
    let (batch_id, (status_count, holds, wait_reason)) = (trade.batch_id, Default::default());
    Ok(PendingTrade { summary, batch_id, is_own_submission, status_count, holds, wait_reason })
}

impl Channel {
    /// Returns whether the page had events.
    pub(super) async fn process_event_page(&mut self, wait_ms: u64) -> anyhow::Result<bool> {
        let (context, cursor) = (&self.context, self.state.position.cursor);
        let page = match context.retry_request(|| context.client.list_events(cursor, wait_ms)).await
        {
            Err(ApiClientError::Response { status: 410, message, .. }) => bail!(
                "the network was restored from a backup, so statuses in the outbound directory can \
                 be void ({message}); reconcile with the statement, delete {} and restart",
                self.state.get_path().display()
            ),
            result => result?,
        };
        self.state.position.cursor = page.next_cursor.0;
        if page.events.is_empty() {
            return Ok(false);
        }
        page.events.into_iter().try_for_each(|event| self.handle_event(event))?;
        self.commit_step()?;
        Ok(true)
    }

    fn handle_event(&mut self, event: EventView) -> anyhow::Result<()> {
        match event {
            EventView::TradeAccepted { trade, is_own_submission } => {
                let mut trade = convert_trade(trade, is_own_submission, &self.context.bic)?;
                // The reply to the member's own message has reported the acceptance.
                if !self.state.get_tables().details.contains_key(&trade.get_key()) {
                    self.report_status(&trade, TradeStatus::Accepted)?;
                }
                trade.status_count = 1;
                self.state.apply_change(Change::SetTrade(trade));
            }
            EventView::MatchChanged { trade_numbers, is_matched } => {
                for U64(number) in trade_numbers {
                    self.update_trade(number, |trade| match is_matched {
                        true => Some(TradeStatus::Matched),
                        false => Some(TradeStatus::Unmatched {
                            awaits_own_submission: !trade.is_own_submission,
                        }),
                    })?;
                }
            }
            EventView::Instructed { trade_number, instruction, is_own } => {
                self.update_trade(trade_number.0, |it| apply_instruction(it, instruction, is_own))?
            }
            EventView::TradeSplit { trade_number, children } => {
                self.handle_split(trade_number.0, &children)?
            }
            EventView::Settled { batch_id, business_date, retried, rolled, cancelled, .. } => self
                .handle_settlement(
                    (batch_id, business_date.parse()?),
                    &retried,
                    &rolled,
                    &cancelled,
                )?,
            EventView::Restored { history_epoch, .. } => {
                self.state.position.history_epoch = history_epoch.0
            }
            _ => {}
        }
        Ok(())
    }

    /// The children take the parent's references and its sese.020, and the parent gets no further status.
    fn handle_split(&mut self, number: u64, children: &[ChildView]) -> anyhow::Result<()> {
        let Some(parent) = self.state.get_tables().trades.get(&number).cloned() else {
            return Ok(());
        };
        self.report_status(&parent, TradeStatus::Pending("split"))?;
        for &ChildView {
            trade_number: U64(trade_number),
            quantity: U64(quantity),
            amount: U64(amount),
            ..
        } in children
        {
            self.state.apply_change(Change::SetTrade(PendingTrade {
                summary: TradeSummary {
                    trade_number,
                    quantity,
                    amount,
                    is_child: true,
                    ..parent.summary.clone()
                },
                batch_id: TradeNumber(trade_number).batch_id().0,
                status_count: 0,
                wait_reason: String::new(),
                ..parent
            }));
            if let Some(request) = self.state.get_tables().cancellations.get(&number).cloned() {
                self.state.apply_change(Change::SetCancellation(trade_number, request));
            }
        }
        self.state.apply_change(Change::RemoveTrade(number));
        Ok(())
    }

    fn handle_settlement(
        &mut self,
        (batch_id, date): (u64, TradeDate),
        retried: &[U64],
        rolled: &[RolledTrades],
        cancelled: &[U64],
    ) -> anyhow::Result<()> {
        let mut numbers = BTreeSet::from_iter(self.state.take_batch_trades(batch_id));
        numbers.extend(retried.iter().map(|number| number.0));
        let reasons = HashMap::<_, _>::from_iter(rolled.iter().flat_map(|group| {
            group.trade_numbers.iter().map(|number| (number.0, group.reason.as_str()))
        }));
        numbers.extend(reasons.keys());
        for number in cancelled {
            self.finish_trade(number.0, None)?;
        }
        for number in numbers {
            match reasons.get(&number) {
                None => self.finish_trade(number, Some(date))?,
                Some(reason) if REPORTED_REASONS.contains(reason) => {}
                Some(reason) => self.update_trade(number, |it| set_wait_reason(it, reason))?,
            }
        }
        Ok(())
    }

    /// Applies `update` and reports its status, unless it returns none. A trade is unknown if it
    /// became final while the channel first started.
    fn update_trade<'a>(
        &mut self,
        number: u64,
        update: impl FnOnce(&mut PendingTrade) -> Option<TradeStatus<'a>>,
    ) -> anyhow::Result<()> {
        let Some(old_trade) = self.state.get_tables().trades.get(&number) else { return Ok(()) };
        let mut trade = old_trade.clone();
        match update(&mut trade) {
            None if trade == *old_trade => return Ok(()),
            None => {}
            Some(status) => {
                self.report_status(&trade, status)?;
                trade.status_count += 1;
            }
        }
        self.state.apply_change(Change::SetTrade(trade));
        Ok(())
    }

    /// Without `settled_date`, the trade was cancelled.
    fn finish_trade(&mut self, number: u64, settled_date: Option<TradeDate>) -> anyhow::Result<()> {
        let Some(mut trade) = self.state.get_tables().trades.get(&number).cloned() else {
            return Ok(());
        };
        let TradeSummary { trade_id, trade_date, is_child, .. } = &trade.summary;
        let has_pending_siblings = *is_child
            && self.state.get_tables().iter_children(trade_id, Some(*trade_date)).nth(1).is_some();
        let status = settled_date.map_or(TradeStatus::Cancelled, |date| TradeStatus::Settled {
            date,
            has_pending_siblings,
        });
        // The id of the final status depends on no earlier status.
        trade.status_count = u32::MAX;
        self.report_status(&trade, status)?;
        let position = &self.state.position;
        let request = self.state.get_tables().cancellations.get(&number);
        if let Some(request) = request.filter(|it| it.history_epoch == position.history_epoch) {
            let too_late = Rejection::new(RejectionCode::AlreadySettled, "");
            let status = Status::Cancellation {
                request_id: request.request_id.as_deref(),
                own_reference: &request.own_reference,
                side: Some(trade.summary.side),
                is_free: trade.summary.amount == 0,
                status: match status {
                    TradeStatus::Cancelled => {
                        CancellationStatus::Completed { trade_number: number }
                    }
                    _ => CancellationStatus::Rejected(&too_late),
                },
            };
            let subject = ("cancellation", &position.identity, position.history_epoch, number);
            self.outbound.add_status(&derive_message_id(&subject), status)?;
        }
        self.state.apply_change(Change::RemoveTrade(number));
        Ok(())
    }

    fn report_status(&mut self, trade: &PendingTrade, status: TradeStatus) -> anyhow::Result<()> {
        let (Position { identity, history_epoch, .. }, summary) =
            (&self.state.position, &trade.summary);
        let subject = ("event", identity, history_epoch, summary.trade_number, trade.status_count);
        let no_details = OwnDetails::default();
        let details = self.state.get_tables().details.get(&trade.get_key()).unwrap_or(&no_details);
        let status = Status::Trade { trade: summary, details, status };
        self.outbound.add_status(&derive_message_id(&subject), status)
    }
}

fn apply_instruction(
    trade: &mut PendingTrade,
    instruction: InstructionKind,
    is_own: bool,
) -> Option<TradeStatus<'static>> {
    if instruction == InstructionKind::Cancel {
        return Some(TradeStatus::CancellationRequested { is_own });
    }
    trade.holds[usize::from(!is_own)] = instruction == InstructionKind::Hold;
    let reason = match trade.holds {
        [true, _] => "own_hold",
        [false, true] => "counterparty_hold",
        [false, false] => "next_batch",
    };
    set_wait_reason(trade, reason)
}

fn set_wait_reason<'a>(trade: &mut PendingTrade, reason: &'a str) -> Option<TradeStatus<'a>> {
    (trade.wait_reason != reason).then(|| {
        trade.wait_reason = reason.to_owned();
        TradeStatus::Pending(reason)
    })
}
