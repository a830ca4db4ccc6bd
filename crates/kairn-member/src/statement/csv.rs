//! The daily statement, and lists of trades, as CSV.

use std::borrow::Cow;

use serde::Serialize;

use crate::api::types::{DailyStatement, TradeRequest};

const HEADER: &str = "record,batch_id,asset,counterparty,debit,credit,balance,\
                      trade_id,trade_date,side,quantity,amount,roll_reason\n";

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
}

/// A counterparty chooses trade ids. An apostrophe keeps a spreadsheet from evaluating one, and is
/// also put before an apostrophe so that the escaping can be undone.
fn escape_formula(text: &str) -> Cow<'_, str> {
    let is_formula = text.trim_start().starts_with(['=', '+', '-', '@', '\'']);
    if is_formula { format!("'{text}").into() } else { text.into() }
}

/// Returns the opening balances, movements, closing balances and pending trades, one per row.
pub fn format_csv(statement: &DailyStatement) -> Vec<u8> {
    let list_balances = |is_opening: bool| {
        statement.balances.iter().map(move |line| {
            let (record, batch_id, balance) = match is_opening {
                true => ("opening", statement.first_batch, line.opening),
                false => ("closing", statement.last_batch, line.closing),
            };
            Row {
                record: record.into(),
                batch_id,
                asset: &line.asset,
                balance: Some(balance.0),
                ..Row::default()
            }
        })
    };
    let movements = statement.movements.iter().map(|movement| Row {
        record: movement.kind.to_string().into(),
        batch_id: movement.batch_id,
        asset: &movement.asset,
        counterparty: movement.counterparty.as_deref().unwrap_or_default(),
        debit: (movement.amount.0 < 0).then_some(movement.amount.0.unsigned_abs()),
        credit: u128::try_from(movement.amount.0).ok(),
        ..Row::default()
    });
    let pending = statement.pending.iter().flatten().map(|line| {
        let trade = &line.trade;
        let (side, counterparty) = if trade.buyer == statement.bic {
            ("buy", &trade.seller)
        } else {
            ("sell", &trade.buyer)
        };
        Row {
            record: "pending".into(),
            batch_id: trade.batch_id,
            asset: &trade.isin,
            counterparty,
            trade_id: escape_formula(&trade.trade_id),
            trade_date: &trade.trade_date,
            side,
            quantity: Some(trade.quantity.0),
            amount: Some(trade.amount.0),
            roll_reason: &line.roll_reason,
            ..Row::default()
        }
    });
    let rows = list_balances(true).chain(movements).chain(list_balances(false)).chain(pending);
    format_rows(HEADER, rows)
}

/// Returns `trades` as a file for `kairn submit`.
pub fn format_trade_file(trades: &[TradeRequest]) -> Vec<u8> {
    format_rows("trade_id,trade_date,buyer,seller,isin,quantity,amount\n", trades.iter())
}

fn format_rows(header: &str, rows: impl Iterator<Item: Serialize>) -> Vec<u8> {
    let mut writer = csv::WriterBuilder::new().has_headers(false).from_writer(Vec::from(header));
    for row in rows {
        writer.serialize(row).expect("a row is flat, and the output is memory");
    }
    writer.into_inner().expect("the output is memory")
}
