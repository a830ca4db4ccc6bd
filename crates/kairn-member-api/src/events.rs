//! The member's events from a cursor.
//!
//! The node keeps no copy of its stream. It reads the range from two replicas, no further than its
//! books have come, and verifies each statement in it again.

use std::{sync::Arc, time::Duration};

use axum::{
    Json,
    extract::State,
    response::{IntoResponse, Response},
};
use kairn_member::{
    BookedTrade, BooksError, MemberNode,
    books::SignerHistory,
    read_confirmed_page,
    statement::{describe_transfers, views::describe_roll_reason},
};
use kairn_protocol::{
    AssetAmount, Command, Digest, Event, Instruction, LogIndex, MemberId, Outcome, Receipt,
    RecordedCommand, Statement, TradeAck, TradeAcks, TradeGroup, TradeId, TradeNumber,
    decode_events,
};
use serde::Deserialize;
use tokio::time::{Instant, timeout_at};
use utoipa::IntoParams;

use super::{
    carried_positions::find_full_positions,
    cursor::Cursor,
    error::{ApiError, Query},
    freshness::run_until_stopped,
    names::{Names, describe_numbers},
    state::{ApiState, NETWORK_TIMEOUT},
    types::{EventPage, EventView, InstructionKind, RolledTrades, U64, U128},
};

const MAX_WAIT_MS: u64 = 60_000;
/// A page ends with the funding call that takes its carried positions to this count.
const MAX_PAGE_POSITIONS: usize = 100_000;

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub(super) struct EventParameters {
    /// The `next_cursor` of the previous page. The default, 0, starts at the member's admission.
    after: Option<U128>,
    /// How long to wait for the cursor to advance, up to 60,000. The default is 0.
    wait_ms: Option<u64>,
}

enum CheckedEvent {
    Settled(Box<Statement>, Digest),
    Other(Event),
}

/// Returns the next events in log order. A page may be empty while `next_cursor` advances.
///
/// A cursor from a history that a restore abandoned gets 410 `cursor_abandoned`.
#[utoipa::path(get, path = "/v1/events", params(EventParameters),
    responses((status = OK, description = "One page of events", body = EventPage)))]
pub(super) async fn list_events(
    State(state): State<Arc<ApiState>>,
    Query(parameters): Query<EventParameters>,
) -> Result<Response, ApiError> {
    let (after, wait_ms) = (parameters.after.unwrap_or_default(), parameters.wait_ms.unwrap_or(0));
    if wait_ms > MAX_WAIT_MS {
        return Err(ApiError::invalid(format!("wait_ms must be at most {MAX_WAIT_MS}")));
    }
    let after = Cursor::from(after);
    let Some(node) = wait_for_events(&state, after, Duration::from_millis(wait_ms)).await? else {
        let page = EventPage { events: Vec::new(), next_cursor: after.into() };
        return Ok(Json(page).into_response());
    };
    state.read_responses.run_handler(build_response(state.clone(), node, after)).await
}

/// Returns the node once its books are past `after`, or `None` after `duration`. At a key rotation, the
/// wait continues on the next node.
async fn wait_for_events(
    state: &ApiState,
    after: Cursor,
    duration: Duration,
) -> Result<Option<MemberNode>, ApiError> {
    let (mut node, deadline) = (state.get_node()?, Instant::now() + duration);
    loop {
        run_with_timeout(check_foreign_cursor(&node, after)).await?;
        let advanced = node.context().wait_for_progress(|it| it.cursor > after.log_index);
        if let Some(result) = run_until_stopped(&node, timeout_at(deadline, advanced)).await {
            return Ok(result.is_ok().then_some(node));
        }
        match timeout_at(deadline, state.wait_for_current_node()).await {
            Ok(next_node) => node = next_node,
            Err(_) => return Ok(None),
        }
    }
}

async fn run_with_timeout<T>(
    read: impl Future<Output = Result<T, ApiError>>,
) -> Result<T, ApiError> {
    let result = tokio::time::timeout(NETWORK_TIMEOUT, read).await;
    result.map_err(|_| ApiError::unavailable("no replica serves this part of the stream"))?
}

/// Checks a cursor that this node cannot have issued lately, for which a request might otherwise wait
/// without an error.
async fn check_foreign_cursor(node: &MemberNode, after: Cursor) -> Result<(), ApiError> {
    let books_cursor = Cursor::from_books(node, &*node.context().books.read().await);
    if after.epoch != books_cursor.epoch || after.log_index > books_cursor.log_index {
        after.check_history(&node.list_history_epochs().await?)?;
        if after.log_index > node.client().get_identity().await?.log_index {
            return Err(ApiError::cursor_abandoned(None));
        }
    }
    Ok(())
}

async fn build_response(
    state: Arc<ApiState>,
    node: MemberNode,
    after: Cursor,
) -> Result<Response, ApiError> {
    let (checked, cursor) = run_with_timeout(read_page(&state, &node, after)).await?;
    let response = state.convert(&node, checked, move |names, checked: &Vec<_>| {
        let mut events = Vec::new();
        checked.iter().for_each(|event| describe_event(names, event, &mut events));
        Json(EventPage { events, next_cursor: cursor.into() }).into_response()
    });
    response.await
}

async fn read_page(
    state: &Arc<ApiState>,
    node: &MemberNode,
    after: Cursor,
) -> Result<(Vec<CheckedEvent>, Cursor), ApiError> {
    let books = node.context().books.read().await;
    let (end, signers) = (Cursor::from_books(node, &books), books.checkpoint().signers.clone());
    drop(books);
    let member = node.member_id();
    // The books may have gone back since the caller saw them pass `after`.
    if end.log_index <= after.log_index {
        return Ok((Vec::new(), after));
    }
    let kairn_client::EventPage { replica, through_index, frames } =
        read_confirmed_page(node.client(), member, after.log_index, end.log_index).await?;
    // The epochs are read after the page, so they include any restore that the page comes from.
    let epochs = node.list_history_epochs().await?;
    after.check_history(&epochs)?;
    let next = Cursor { log_index: through_index, ..end };
    next.check_history(&epochs).map_err(|_| {
        ApiError::unavailable("the network was restored, and this node holds the abandoned history")
    })?;
    let state = state.clone();
    let check = move || check_events(&state, &signers, member, &frames);
    let events = node.context().disk.environment.run_blocking(check).await.map_err(|error| {
        node.client().ban_replica(replica);
        ApiError::unavailable(format!("replica {replica} sent bad events: {error}"))
    })?;
    let (mut page, mut position_count, mut next) = (Vec::new(), 0, next);
    for (log_index, mut event) in events {
        if log_index > next.log_index {
            break;
        }
        if let CheckedEvent::Other(Event::FundingCalled(call)) = &mut event
            && call.carried.is_some()
        {
            call.positions = find_full_positions(node, call).await?;
            position_count += call.positions.len();
            if position_count >= MAX_PAGE_POSITIONS {
                next.log_index = log_index;
            }
        }
        page.push(event);
    }
    Ok((page, next))
}

fn check_events(
    state: &ApiState,
    signers: &SignerHistory,
    member: MemberId,
    frames: &[u8],
) -> Result<Vec<(LogIndex, CheckedEvent)>, BooksError> {
    let mut events = Vec::new();
    for event in decode_events(frames) {
        let (log_index, event) = event?;
        let event = match event {
            Event::Settled(certified) => {
                let signers =
                    signers.truncate(&state.genesis, certified.certificate.result.batch_id);
                let digest = signers.verify(&certified.certificate)?;
                CheckedEvent::Settled(Box::new(certified.open_statement(member)?), digest)
            }
            event => CheckedEvent::Other(event),
        };
        events.push((log_index, event));
    }
    Ok(events)
}

fn describe_event(names: &Names, event: &CheckedEvent, views: &mut Vec<EventView>) {
    let event = match event {
        CheckedEvent::Settled(statement, digest) => {
            return views.push(describe_statement(names, statement, digest));
        }
        CheckedEvent::Other(event) => event,
    };
    match *event {
        Event::TradeReceived { number, trade_date, trade_id, terms } => {
            let trade =
                BookedTrade { number, trade_date, trade_id, terms, is_own_submission: false };
            views.push(describe_accepted(names, &trade));
        }
        Event::CommandRecorded(ref recorded) => describe_command(names, recorded, views),
        Event::Deposited(ref amounts) => {
            views.extend(amounts.iter().map(|item| EventView::Deposited {
                asset: names.get_asset_name(item.asset),
                amount: U64(item.amount),
            }))
        }
        Event::CounterpartyInstruction { trade, instruction } => {
            views.push(describe_instruction(trade, instruction, false))
        }
        Event::SuspensionChanged { is_suspended } => {
            views.push(EventView::SuspensionChanged { is_suspended })
        }
        Event::MatchChanged { ref trades, is_matched } => {
            let trade_numbers = trades.iter().map(|number| U64(number.0)).collect();
            views.push(EventView::MatchChanged { trade_numbers, is_matched })
        }
        Event::ConflictHeld { trade } => {
            views.push(EventView::ConflictHeld { trade_number: U64(trade.0) });
            views.push(describe_instruction(trade, Instruction::Hold, true))
        }
        Event::IdHoldApplied { trade } => {
            views.push(describe_instruction(trade, Instruction::Hold, true))
        }
        Event::PauseChanged { is_paused } => views.push(EventView::PauseChanged { is_paused }),
        Event::EpochBegan(epoch) => {
            let (history_epoch, settled_batch) = (U64(epoch.id.0), epoch.last_settled.0);
            views.push(EventView::Restored { history_epoch, settled_batch });
            views.push(EventView::PauseChanged { is_paused: true })
        }
        Event::FundingCalled(ref call) => views.push(EventView::FundingCalled {
            batch_id: call.batch_id.0,
            close_time_ms: call.close_time_ms,
            positions: names.describe_positions(&call.positions),
            retried: describe_numbers(&call.retried),
            withdrawn: call.carried.iter().flat_map(|it| describe_numbers(&it.withdrawn)).collect(),
            carried_count: call.carried.as_ref().map_or(0, |it| it.totals.trade_count),
            carried_cash: super::types::I128(call.carried.as_ref().map_or(0, |it| it.totals.cash)),
        }),
        _ => {}
    }
}

fn describe_accepted(names: &Names, trade: &BookedTrade) -> EventView {
    EventView::TradeAccepted {
        trade: names.describe_trade(trade),
        is_own_submission: trade.is_own_submission,
    }
}

fn describe_instruction(trade: TradeNumber, instruction: Instruction, is_own: bool) -> EventView {
    let instruction = match instruction {
        Instruction::Hold => InstructionKind::Hold,
        Instruction::Release => InstructionKind::Release,
        Instruction::Cancel => InstructionKind::Cancel,
    };
    EventView::Instructed { trade_number: U64(trade.0), instruction, is_own }
}

fn describe_command(names: &Names, recorded: &RecordedCommand, views: &mut Vec<EventView>) {
    let (Ok(command), Outcome::Applied(receipt)) =
        (recorded.command.decode_command(), &recorded.outcome)
    else {
        return;
    };
    match (command, receipt) {
        (Command::SubmitTrades(group), Receipt::Trades(acks)) => {
            describe_group(names, &group, acks, views)
        }
        (Command::Withdraw(AssetAmount { asset, amount }), _) => {
            views.push(EventView::Withdrawn {
                asset: names.get_asset_name(asset),
                amount: U64(amount),
            });
        }
        (Command::Instruct { instruction, trades }, _) => views.extend(
            receipt
                .select_instructed(&trades)
                .map(|it| describe_instruction(it, instruction, true)),
        ),
        (Command::Hold { trade }, _) => {
            views.push(describe_instruction(trade, Instruction::Hold, true))
        }
        (Command::Release { trade }, _) => {
            views.push(describe_instruction(trade, Instruction::Release, true))
        }
        (Command::Cancel { trade }, _) => {
            views.push(describe_instruction(trade, Instruction::Cancel, true))
        }
        _ => {}
    }
}

fn describe_group(names: &Names, group: &TradeGroup, acks: &TradeAcks, views: &mut Vec<EventView>) {
    let trade_date = group.trade_date;
    for (row, ack) in group.iter_rows().flatten().zip(acks.iter()) {
        let Some(trade_id) = TradeId::from_parts(&group.id_prefix, row.id_suffix) else { continue };
        match ack {
            TradeAck::Accepted(number) => {
                let trade = BookedTrade {
                    number,
                    trade_date,
                    trade_id,
                    terms: row.terms,
                    is_own_submission: true,
                };
                views.push(describe_accepted(names, &trade));
            }
            TradeAck::Rejected(rejection) => views.push(EventView::TradeRejected {
                trade_id: trade_id.to_string(),
                trade_date: trade_date.to_string(),
                reason: rejection.to_string(),
            }),
            TradeAck::Duplicate(_) => {}
        }
    }
}

fn describe_statement(names: &Names, statement: &Statement, digest: &Digest) -> EventView {
    let rolled = statement.rolled.iter().map(|(reason, numbers)| RolledTrades {
        reason: describe_roll_reason(*reason),
        trade_numbers: describe_numbers(numbers),
    });
    EventView::Settled {
        batch_id: statement.batch_id.0,
        settlement_digest: digest.to_string(),
        transfers: describe_transfers(names, statement).collect(),
        retried: describe_numbers(&statement.retried),
        rolled: rolled.collect(),
        cancelled: describe_numbers(&statement.cancelled),
        shortfalls: names.describe_shortfalls(&statement.shortfalls),
    }
}
