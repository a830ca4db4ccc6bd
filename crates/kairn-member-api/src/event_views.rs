//! Translates the events of the member's stream into those of the API.

use kairn_member::{
    BookedTrade,
    statement::{describe_transfers, views::describe_roll_reason},
};
use kairn_protocol::{
    AssetAmount, BatchResult, Command, Event, Instruction, InstructionOutcome, Outcome, Receipt,
    RecordedCommand, Row, RowGroup, RowResult, RowResults, Statement, TradeAck, TradeAcks,
    TradeDate, TradeGroup, TradeId, TradeInstruction, TradeNumber, TradeRejection,
};

use super::{
    names::{Names, describe_numbers},
    types::{EventView, I128, InstructionKind, RolledTrades, U64},
};

pub(super) enum CheckedEvent {
    Settled(Box<Statement>, Box<BatchResult>),
    Other(Event),
}

/// Returns how much of a page's limit `event` uses. A list of ten numbers is about as long as one trade.
pub(super) fn count_items(event: &CheckedEvent) -> usize {
    match event {
        CheckedEvent::Settled(statement, _) => {
            let rolled_count: usize = statement.rolled.iter().map(|it| it.1.len()).sum();
            let number_count = rolled_count + statement.retried.len() + statement.cancelled.len();
            1 + statement.transfers.len() + number_count / 10
        }
        CheckedEvent::Other(Event::FundingCalled(call)) => {
            1 + call.positions.len() + call.retried.len() / 10
        }
        CheckedEvent::Other(Event::MatchChanged { trades, .. }) => 1 + trades.len() / 10,
        CheckedEvent::Other(Event::Deposited(amounts)) => amounts.len(),
        CheckedEvent::Other(Event::CommandRecorded(recorded)) => match &recorded.outcome {
            Outcome::Applied(Receipt::Trades(acks)) => acks.row_count as usize,
            Outcome::Applied(Receipt::Rows(results)) => results.iter().count(),
            Outcome::Applied(Receipt::Instructions(results)) => results.len(),
            Outcome::Applied(Receipt::InstructionOutcomes(outcomes)) => outcomes.len(),
            _ => 1,
        },
        CheckedEvent::Other(_) => 1,
    }
}

pub(super) fn describe_event(names: &Names, event: &CheckedEvent, views: &mut Vec<EventView>) {
    let event = match event {
        CheckedEvent::Settled(statement, result) => {
            return views.push(describe_statement(names, statement, result));
        }
        CheckedEvent::Other(event) => event,
    };
    match *event {
        Event::TradeReceived { number, trade_date, trade_id, terms } => {
            push_accepted(
                names,
                &BookedTrade::new(number, (trade_date, trade_id), terms),
                false,
                views,
            );
        }
        Event::CounterpartySubmitted(ref notice) => {
            push_accepted(names, &notice.into(), notice.is_unmatched, views)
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
        Event::Swept(withdrawal) => views.push(describe_withdrawal(names, withdrawal)),
        Event::SuspensionChanged { is_suspended } => {
            views.push(EventView::SuspensionChanged { is_suspended })
        }
        Event::MatchChanged { ref trades, is_matched } => {
            let trade_numbers = trades.iter().map(|number| U64(number.0)).collect();
            views.push(EventView::MatchChanged { trade_numbers, is_matched })
        }
        Event::ConflictHeld { trade } => {
            push_own_instruction(trade, TradeInstruction::Dispute, views)
        }
        Event::IdHoldApplied { trade } => {
            views.push(describe_instruction(trade, Instruction::Hold, true))
        }
        Event::TradeSplit(split) => views.push(EventView::TradeSplit {
            trade_number: U64(split.parent.0),
            children: split.children.map(Into::into).into(),
        }),
        Event::InstrumentsChanged { status, ref assets } => {
            let isins = assets.iter().map(|asset| names.get_asset_name(*asset)).collect();
            views.push(EventView::InstrumentsChanged { isins, status: status.to_string() })
        }
        Event::CancelledByRetirement { trade } => {
            views.push(EventView::CancelledByRetirement { trade_number: U64(trade.0) })
        }
        Event::CancelledWithPredecessor { trade } => {
            views.push(EventView::CancelledWithPredecessor { trade_number: U64(trade.0) })
        }
        Event::ChildInstructed {
            trade,
            instruction,
            outcome: InstructionOutcome::Applied(_) | InstructionOutcome::Cancelled(_),
            ..
        } => push_own_instruction(trade, instruction, views),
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
            carried_cash: I128(call.carried.as_ref().map_or(0, |it| it.totals.cash)),
        }),
        _ => {}
    }
}

/// Consecutive unmatched trades share one `match_changed`, which follows the last of them.
fn push_accepted(
    names: &Names,
    trade: &BookedTrade,
    is_unmatched: bool,
    views: &mut Vec<EventView>,
) {
    let is_shared = |view: &mut EventView| {
        is_unmatched && matches!(view, EventView::MatchChanged { is_matched: false, .. })
    };
    let mut trade_numbers = match views.pop_if(is_shared) {
        Some(EventView::MatchChanged { trade_numbers, .. }) => trade_numbers,
        _ => Vec::new(),
    };
    views.push(EventView::TradeAccepted {
        trade: names.describe_trade(trade),
        is_own_submission: trade.is_own_submission,
    });
    if is_unmatched {
        trade_numbers.push(U64(trade.number.0));
        views.push(EventView::MatchChanged { trade_numbers, is_matched: false });
    }
}

fn describe_withdrawal(names: &Names, AssetAmount { asset, amount }: AssetAmount) -> EventView {
    EventView::Withdrawn { asset: names.get_asset_name(asset), amount: U64(amount) }
}

fn describe_rejection(
    trade_date: TradeDate,
    trade_id: TradeId,
    rejection: TradeRejection,
) -> EventView {
    EventView::TradeRejected {
        trade_id: trade_id.to_string(),
        trade_date: trade_date.to_string(),
        reason: rejection.to_string(),
    }
}

fn push_own_instruction(
    trade: TradeNumber,
    instruction: TradeInstruction,
    views: &mut Vec<EventView>,
) {
    let instruction = match instruction {
        TradeInstruction::Hold => Instruction::Hold,
        TradeInstruction::Release { .. } => Instruction::Release,
        TradeInstruction::Cancel => Instruction::Cancel,
        TradeInstruction::Dispute => {
            views.push(EventView::ConflictHeld { trade_number: U64(trade.0) });
            Instruction::Hold
        }
    };
    views.push(describe_instruction(trade, instruction, true));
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
        (Command::SubmitRows(group), Receipt::Rows(results)) => {
            describe_rows(names, &group, results, views)
        }
        (Command::InstructTrades(items), Receipt::InstructionOutcomes(outcomes)) => {
            for ((_, instruction), outcome) in items.into_iter().zip(outcomes) {
                if let InstructionOutcome::Applied(trade) | InstructionOutcome::Cancelled(trade) =
                    *outcome
                {
                    push_own_instruction(trade, instruction, views);
                }
            }
        }
        (Command::SubmitTrades(group), Receipt::Trades(acks)) => {
            describe_group(names, &group, acks, views)
        }
        (Command::Withdraw(withdrawal), _) => views.push(describe_withdrawal(names, withdrawal)),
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

fn describe_rows(
    names: &Names,
    group: &RowGroup,
    results: &RowResults,
    views: &mut Vec<EventView>,
) {
    let trade_date = group.trade_date;
    for (row, result) in group.iter_rows().flatten().zip(results.iter().flatten()) {
        let Row::Terms(row) = row else { continue };
        let Some(trade_id) = TradeId::from_parts(&group.id_prefix, row.id) else { continue };
        match result {
            RowResult::Accepted { number, is_unmatched } => {
                if let Some(trade) = BookedTrade::from_row(group, &row, number) {
                    push_accepted(names, &trade, is_unmatched, views);
                }
            }
            RowResult::Rejected(rejection) => {
                views.push(describe_rejection(trade_date, trade_id, rejection))
            }
            RowResult::Duplicate(_) | RowResult::Deferred(_) => {}
        }
    }
}

/// For a group of rules 1 to 5.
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
                    optional_terms: None,
                    link: None,
                    is_own_submission: true,
                };
                push_accepted(names, &trade, false, views);
            }
            TradeAck::Rejected(rejection) => {
                views.push(describe_rejection(trade_date, trade_id, rejection))
            }
            TradeAck::Duplicate(_) => {}
        }
    }
}

fn describe_statement(names: &Names, statement: &Statement, result: &BatchResult) -> EventView {
    let rolled = statement.rolled.iter().map(|(reason, numbers)| RolledTrades {
        reason: describe_roll_reason(*reason),
        trade_numbers: describe_numbers(numbers),
    });
    EventView::Settled {
        batch_id: statement.batch_id.0,
        business_date: result.get_business_date().to_string(),
        is_last_of_day: result.business_day.is_some_and(|day| day.is_last),
        is_closed: result.business_day.is_some_and(|day| !day.is_open),
        settlement_digest: result.compute_digest().to_string(),
        transfers: describe_transfers(names, statement).collect(),
        retried: describe_numbers(&statement.retried),
        rolled: rolled.collect(),
        cancelled: describe_numbers(&statement.cancelled),
        shortfalls: names.describe_shortfalls(&statement.shortfalls),
    }
}
