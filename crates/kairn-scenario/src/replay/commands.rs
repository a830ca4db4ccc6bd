//! The form that a replay's commands have under each version of the rules.

use bytes::Bytes;
use kairn_protocol::{
    Capability, Command, CommandFields, Instruction, Principal, RequestVersion, Row, RowGroup,
    Rules, Signature, SignedCommand, TermsRow, TradeGroup, TradeId, TradeNumber, encode,
};

use super::set_up::TRADE_DATE;
use crate::{ScheduledInstruction, ScheduledTrade, TradeAction};

pub(super) fn encode_payload(rules: Rules, command: &Command) -> Bytes {
    match rules.has(Capability::TaggedPayloads) {
        true => SignedCommand::encode_tagged_payload(command, &CommandFields::default()),
        false => encode(command).into(),
    }
}

/// Replay's commands never leave the process, so they are neither signed nor verified.
pub(super) fn build_unsigned(signer: Principal, sequence: u64, payload: Bytes) -> SignedCommand {
    SignedCommand { signer, sequence, payload, signature: Signature([0; 64]) }
}

/// `trades` have one submitter, and fit one group.
pub(super) fn build_group<'a>(
    rules: Rules,
    trades: impl Iterator<Item = &'a ScheduledTrade> + Clone,
) -> Command {
    if rules.has(Capability::OrderedStreams) {
        return build_row_group(&Vec::from_iter(trades.map(build_terms_row)));
    }
    let trades = trades.map(|trade| (trade.trade_id.as_bytes(), trade.terms));
    Command::SubmitTrades(TradeGroup::pack(TRADE_DATE, trades))
}

pub(super) fn build_row_group(rows: &[Row<TradeId>]) -> Command {
    Command::SubmitRows(RowGroup::pack(TRADE_DATE, 0, rows.iter()))
}

/// A scenario's conflicting row is only rejected, and a row's hold is an instruction of its own.
pub(super) fn build_terms_row(trade: &ScheduledTrade) -> Row<TradeId> {
    let row = TermsRow::new(trade.trade_id, trade.terms, RequestVersion(0));
    let optional_terms = trade.optional_terms.to_optional_terms(TRADE_DATE).map(Box::new);
    Row::Terms(TermsRow { optional_terms, ignores_conflict: true, ..row })
}

/// `number` is that of the named trade, if the ledger has accepted one.
pub(super) fn build_instruction(
    rules: Rules,
    scheduled: &ScheduledInstruction,
    number: Option<TradeNumber>,
) -> Command {
    let (TradeAction::Instruct(instruction), false) =
        (scheduled.action, rules.has(Capability::OrderedStreams))
    else {
        return scheduled.to_command(TRADE_DATE, number);
    };
    match (instruction, number) {
        (Instruction::Hold, Some(trade)) => Command::Hold { trade },
        (Instruction::Release, Some(trade)) => Command::Release { trade },
        (Instruction::Cancel, Some(trade)) => Command::Cancel { trade },
        (_, None) => {
            Command::InstructId { instruction, id: (TRADE_DATE, scheduled.trade_id.compute_key()) }
        }
    }
}
