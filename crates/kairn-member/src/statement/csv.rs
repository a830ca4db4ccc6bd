//! The daily statement as CSV.

use std::{
    borrow::Cow,
    io::{self, Write},
};

use serde::Serialize;

use super::{Day, NameSource, ReadError};
use crate::statement::views::{BalanceLine, FaultView, PendingLine, TradeKindView, TradeView};

const HEADER: &str = "record,batch_id,asset,counterparty,debit,credit,balance,\
                      trade_id,trade_date,side,quantity,amount,roll_reason,\
                      settlement_date,kind,after,after_trade_date,allows_partial,\
                      age_days,at_fault,wait_reason\n";

/// Amounts are unsigned and split into `debit` and `credit`, so that no field starts with a minus.
#[derive(Default, Serialize)]
struct Row<'a> {
    record: Cow<'a, str>,
    batch_id: u64,
    asset: &'a str,
    counterparty: &'a str,
    debit: Option<u128>,
    credit: Option<u128>,
    balance: Option<u64>,
    trade_id: Cow<'a, str>,
    trade_date: &'a str,
    side: &'a str,
    quantity: Option<u64>,
    amount: Option<u64>,
    roll_reason: &'a str,
    settlement_date: Option<&'a str>,
    kind: Option<TradeKindView>,
    after: Option<Cow<'a, str>>,
    after_trade_date: Option<&'a str>,
    allows_partial: Option<bool>,
    age_days: Option<u16>,
    at_fault: Option<FaultView>,
    wait_reason: Option<&'a str>,
}

/// A counterparty chooses trade ids. An apostrophe keeps a spreadsheet from evaluating one, and is
/// also put before an apostrophe so that the escaping can be undone.
fn escape_formula(text: &str) -> Cow<'_, str> {
    let is_formula = text.trim_start().starts_with(['=', '+', '-', '@', '\'']);
    if is_formula { format!("'{text}").into() } else { text.into() }
}

impl<'a> Row<'a> {
    fn from_trade(
        record: Cow<'a, str>,
        batch_id: u64,
        trade: &'a TradeView,
        own_bic: &str,
    ) -> Self {
        let (side, counterparty) =
            if trade.buyer == own_bic { ("buy", &trade.seller) } else { ("sell", &trade.buyer) };
        Row {
            record,
            batch_id,
            asset: &trade.isin,
            counterparty,
            trade_id: escape_formula(&trade.trade_id),
            trade_date: &trade.trade_date,
            side,
            quantity: Some(trade.quantity.0),
            amount: Some(trade.amount.0),
            settlement_date: trade.settlement_date.as_deref(),
            kind: Some(trade.kind).filter(|kind| !kind.is_dvp()),
            after: trade.after.as_deref().map(escape_formula),
            after_trade_date: trade.after_trade_date.as_deref(),
            allows_partial: trade.allows_partial.then_some(true),
            ..Row::default()
        }
    }
}

impl Day {
    /// Writes the opening balances, movements, closing balances, final and pending trades, one per row.
    pub fn write_csv<W: Write>(mut self, output: &mut W) -> Result<(), ReadError> {
        output.write_all(HEADER.as_bytes())?;
        let mut writer = csv::WriterBuilder::new().has_headers(false).from_writer(output);
        let mut write_row = |row: Row| writer.serialize(row).map_err(io::Error::from);
        let bic = self.header.directory.get_bic(self.header.member);
        let balances = self.balances.describe_balances(&self.header.directory);
        let iter_balance_rows =
            |record: &'static str, batch_id, get_balance: fn(&BalanceLine) -> u64| {
                balances.iter().map(move |line| Row {
                    record: record.into(),
                    batch_id,
                    asset: &line.asset,
                    balance: Some(get_balance(line)),
                    ..Row::default()
                })
            };
        if !self.is_complete {
            write_row(Row {
                record: "incomplete".into(),
                batch_id: *self.batches.end(),
                ..Row::default()
            })?;
        }
        iter_balance_rows("opening", *self.batches.start(), |it| it.opening.0)
            .try_for_each(&mut write_row)?;
        self.for_each_movement(|movement| {
            write_row(Row {
                record: movement.kind.to_string().into(),
                batch_id: movement.batch_id,
                asset: &movement.asset,
                counterparty: movement.counterparty.as_deref().unwrap_or_default(),
                debit: (movement.amount.0 < 0).then_some(movement.amount.0.unsigned_abs()),
                credit: u128::try_from(movement.amount.0).ok(),
                ..Row::default()
            })
        })?;
        iter_balance_rows("closing", *self.batches.end(), |it| it.closing.0)
            .try_for_each(&mut write_row)?;
        let replay = self.for_each_final_trade(|line| {
            write_row(Row::from_trade(
                line.status.to_string().into(),
                line.final_batch,
                &line.trade,
                &bic,
            ))
        })?;
        if replay.has_unlisted_trades {
            write_row(Row {
                record: "missing_trades".into(),
                batch_id: *self.batches.end(),
                ..Row::default()
            })?;
        }
        for line in replay.iter_pending(&self.header).take_while(|_| self.is_series_end) {
            let PendingLine { trade, roll_reason, age_days, at_fault, wait_reason } = &line?;
            write_row(Row {
                age_days: *age_days,
                at_fault: *at_fault,
                wait_reason: wait_reason.as_deref(),
                roll_reason,
                ..Row::from_trade("pending".into(), trade.batch_id, trade, &bic)
            })?;
        }
        Ok(writer.flush()?)
    }
}
