//! Converts the member API's daily statement into semt.002 and camt.053, in bounded memory.

use std::io::{Read, Seek, Write};

use anyhow::Context;
use kairn_protocol::TradeDate;
use serde::Deserialize;

use super::writer::{AccountOwner, MessageWriter, SERVICER_ID, XmlBuffer};
use crate::status::derive_message_id;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum StatementMessage {
    /// semt.002: the closing balance of each instrument.
    Holdings,
    /// camt.053: the cash balances, and each cash movement.
    Cash,
}

/// The columns of the CSV statement that the messages need.
#[derive(Deserialize)]
struct Row<'a> {
    record: &'a str,
    batch_id: u64,
    asset: &'a str,
    counterparty: &'a str,
    debit: Option<u128>,
    credit: Option<u128>,
    balance: Option<u64>,
}

struct Summary {
    date: String,
    /// It identifies the content, so the same statement always has the same message ids.
    digest: [u8; 32],
    is_complete: bool,
    opening_cash: u64,
    closing_cash: u64,
    has_holdings: bool,
}

/// Writes both messages into one envelope, or only `message` as a bare `Document`. `statement` is
/// the CSV statement of `date`, and `time_ms` the current Unix time.
pub fn write_statement(
    mut statement: impl Read + Seek,
    (owner, date): (&AccountOwner, TradeDate),
    message: Option<StatementMessage>,
    time_ms: u64,
    output: impl Write,
) -> anyhow::Result<()> {
    let summary = summarize_statement(&mut statement, owner, date)?;
    let mut writer = match message {
        None => MessageWriter::new(output, owner, time_ms),
        Some(_) => MessageWriter::without_envelope(output, owner, time_ms),
    };
    if message != Some(StatementMessage::Cash) {
        write_holdings(&mut writer, &mut statement, &summary)?;
    }
    if message != Some(StatementMessage::Holdings) {
        write_cash(&mut writer, &mut statement, &summary)?;
    }
    writer.finish()?;
    Ok(())
}

/// Visits the balances and movements. The rows of trades follow them, and are not read.
fn for_each_row(
    statement: &mut (impl Read + Seek),
    mut visit: impl FnMut(Row) -> anyhow::Result<()>,
) -> anyhow::Result<()> {
    statement.rewind()?;
    let mut reader = csv::Reader::from_reader(statement);
    let (headers, mut record) = (reader.headers()?.clone(), csv::StringRecord::new());
    while reader.read_record(&mut record)? {
        let row: Row = record.deserialize(Some(&headers)).context("the node's statement")?;
        if matches!(row.record, "settled" | "cancelled" | "split" | "pending") {
            break;
        }
        visit(row)?;
    }
    Ok(())
}

fn summarize_statement(
    statement: &mut (impl Read + Seek),
    owner: &AccountOwner,
    date: TradeDate,
) -> anyhow::Result<Summary> {
    statement.rewind()?;
    let mut summary = Summary {
        date: date.to_string(),
        digest: blake3::Hasher::new().update_reader(&mut *statement)?.finalize().into(),
        is_complete: true,
        opening_cash: 0,
        closing_cash: 0,
        has_holdings: false,
    };
    for_each_row(statement, |row| {
        match (row.record, row.asset == owner.currency) {
            ("incomplete", _) => summary.is_complete = false,
            ("opening", true) => summary.opening_cash = row.balance.unwrap_or_default(),
            ("closing", true) => summary.closing_cash = row.balance.unwrap_or_default(),
            ("closing", false) => summary.has_holdings = true,
            _ => {}
        }
        Ok(())
    })?;
    Ok(summary)
}

fn begin_statement(
    writer: &mut MessageWriter<impl Write>,
    definition: &str,
    summary: &Summary,
) -> String {
    let id = derive_message_id(&(definition, &writer.owner.bic, &summary.date, summary.digest));
    writer.begin_message(definition, &id);
    id
}

fn write_holdings(
    writer: &mut MessageWriter<impl Write>,
    statement: &mut (impl Read + Seek),
    summary: &Summary,
) -> anyhow::Result<()> {
    let id = begin_statement(writer, "semt.002.001.12", summary);
    let xml = &mut writer.xml;
    xml.open_path("SctiesBalCtdyRpt");
    xml.add_group("Pgntn", |xml| {
        xml.add_text("PgNb", "1");
        xml.add_text("LastPgInd", "true");
    });
    xml.add_group("StmtGnlDtls", |xml| {
        xml.add_text("StmtId", &id);
        xml.add_text("StmtDtTm/Dt", &summary.date);
        xml.add_text("Frqcy/Cd", if summary.is_complete { "DAIL" } else { "INDA" });
        xml.add_text("UpdTp/Cd", "COMP");
        xml.add_text("StmtBsis/Cd", "SETT");
        xml.add_text("ActvtyInd", if summary.has_holdings { "true" } else { "false" });
        xml.add_text("SubAcctInd", "false");
    });
    xml.add_text("AcctOwnr/Id/AnyBIC", &writer.owner.bic);
    xml.add_text("SfkpgAcct/Id", &writer.owner.account);
    for_each_row(statement, |row| {
        if row.record == "closing" && row.asset != writer.owner.currency {
            writer.xml.add_group("BalForAcct", |xml| {
                xml.add_text("FinInstrmId/ISIN", row.asset);
                xml.add_group("AggtBal", |xml| {
                    xml.add_text("ShrtLngInd", "LONG");
                    xml.add_text("Qty/Qty/Qty/Unit", &row.balance.unwrap_or_default().to_string());
                });
            });
        }
        Ok(writer.flush_if_full()?)
    })?;
    writer.xml.close_path("SctiesBalCtdyRpt");
    Ok(writer.end_message()?)
}

fn write_cash(
    writer: &mut MessageWriter<impl Write>,
    statement: &mut (impl Read + Seek),
    summary: &Summary,
) -> anyhow::Result<()> {
    let id = begin_statement(writer, "camt.053.001.08", summary);
    let (xml, owner) = (&mut writer.xml, &writer.owner);
    xml.open_path("BkToCstmrStmt");
    xml.add_group("GrpHdr", |xml| {
        xml.add_text("MsgId", &id);
        xml.add_text("CreDtTm", &writer.creation_time);
    });
    xml.open_path("Stmt");
    xml.add_text("Id", &id);
    xml.add_group("Acct", |xml| {
        xml.add_text("Id/Othr/Id", &owner.account);
        xml.add_text("Ccy", &owner.currency);
        xml.add_text("Ownr/Id/OrgId/AnyBIC", &owner.bic);
    });
    let closing_type = if summary.is_complete { "CLBD" } else { "ITBD" };
    for (code, balance) in [("OPBD", summary.opening_cash), (closing_type, summary.closing_cash)] {
        xml.add_group("Bal", |xml| {
            xml.add_text("Tp/CdOrPrtry/Cd", code);
            xml.add_cash(balance.into(), &owner.currency, true);
            xml.add_text("Dt/Dt", &summary.date);
        });
    }
    for_each_row(statement, |row| {
        if row.asset == writer.owner.currency
            && let Some(amount) = row.debit.or(row.credit)
        {
            writer.xml.add_group("Ntry", |xml| add_entry(xml, &row, amount, &summary.date));
        }
        Ok(writer.flush_if_full()?)
    })?;
    if !summary.is_complete {
        let text = "The statement is incomplete: the date has not ended, or batches are omitted.";
        writer.xml.add_text("AddtlStmtInf", text);
    }
    writer.xml.close_path("BkToCstmrStmt/Stmt");
    Ok(writer.end_message()?)
}

fn add_entry(xml: &mut XmlBuffer, row: &Row, amount: u128, date: &str) {
    let is_credit = row.debit.is_none();
    xml.add_cash(amount, row.asset, is_credit);
    xml.add_text("Sts/Cd", "BOOK");
    xml.add_text("BookgDt/Dt", date);
    xml.add_text("ValDt/Dt", date);
    xml.add_group("BkTxCd/Prtry", |xml| {
        xml.add_text("Cd", row.record);
        xml.add_text("Issr", SERVICER_ID);
    });
    xml.add_group("NtryDtls", |xml| {
        xml.add_text("Btch/PmtInfId", &row.batch_id.to_string());
        if !row.counterparty.is_empty() {
            xml.add_group("TxDtls/RltdPties", |xml| {
                xml.add_group(if is_credit { "Dbtr" } else { "Cdtr" }, |xml| {
                    xml.add_text("Pty/Id/OrgId/AnyBIC", row.counterparty)
                })
            });
        }
    });
}
