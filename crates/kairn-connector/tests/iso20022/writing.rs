//! Every status and statement, with text that must stay text.

use std::io::Cursor;

use kairn_connector::{
    Rejection,
    RejectionCode::{self, *},
    Side,
    iso20022::{AccountOwner, MessageWriter, StatementMessage, write_statement},
    status::{CancellationStatus, OwnDetails, Status, TradeStatus, TradeSummary},
};
use kairn_protocol::TradeDate;

use crate::messages::*;

const DATE: TradeDate = TradeDate(20_826);
const SETTLED: TradeStatus =
    TradeStatus::Settled { date: TradeDate(DATE.0 + 1), has_pending_siblings: false };

fn create_owner() -> AccountOwner {
    AccountOwner::new("BANKDEFF", "EUR", &["<1099>".to_owned()])
}

fn create_trade(trade_id: &str, side: Side) -> TradeSummary {
    TradeSummary {
        trade_number: u64::MAX,
        trade_id: trade_id.to_owned(),
        trade_date: DATE,
        side,
        counterparty: "BANKFRPP".to_owned(),
        isin: "US0378331005".to_owned(),
        quantity: 500,
        amount: 53_630,
        settlement_date: None,
        is_child: false,
    }
}

#[track_caller]
fn expect_output(status: Status, expected: &[&str]) {
    let mut writer = MessageWriter::new(Vec::new(), &create_owner(), DATE.to_time_ms());
    writer.write_status("M-1", status).unwrap();
    let xml = String::from_utf8(writer.finish().unwrap()).unwrap();
    validate_messages(&xml);
    assert_eq!(find_text(&xml, "BizMsgIdr"), Some("M-1"));
    expected.iter().for_each(|text| assert!(xml.contains(text), "{text}: {xml}"));
}

#[test]
fn trade_statuses_have_standard_codes() {
    let (trade, details) = (&create_trade("T-1", Side::Buy), &OwnDetails::default());
    for (status, expected) in [
        (TradeStatus::Accepted, "<AckdAccptd><NoSpcfdRsn>"),
        (TradeStatus::AlreadyFinal, "does not settle again"),
        (TradeStatus::Matched, "<Mtchd>"),
        (TradeStatus::Unmatched { awaits_own_submission: false }, "CMIS"),
        (TradeStatus::Unmatched { awaits_own_submission: true }, "own_unmatched"),
        (TradeStatus::Pending("own_cash"), "MONY"),
        (TradeStatus::Pending("own_securities"), "LACK"),
        (TradeStatus::Pending("counterparty_cash"), "CMON<"),
        (TradeStatus::Pending("counterparty_securities"), "CLAC"),
        (TradeStatus::Pending("own_hold"), "PREA"),
        (TradeStatus::Pending("counterparty_hold"), "PRCY"),
        (TradeStatus::Pending("next_batch"), "FUTU"),
        (TradeStatus::Pending("not_due"), "FUTU"),
        (TradeStatus::Pending("network_closed"), "FUTU"),
        (TradeStatus::Pending("awaits_predecessor"), "LINK"),
        (TradeStatus::Pending("split"), ">PART<"),
        (TradeStatus::Pending("suspended"), "OTHR</Cd></Cd><AddtlRsnInf>suspended"),
        (TradeStatus::CancellationRequested { is_own: true }, "<PdgCxl>"),
        (TradeStatus::CancellationRequested { is_own: false }, "<CxlReqd>"),
        (TradeStatus::Cancelled, "<Canc>"),
    ] {
        let expected = [expected, "sese.024", "<AcctOwnrTxId>NONREF", "<Unit>500<", "RECE", "DBIT"];
        expect_output(Status::Trade { trade, details, status }, &expected);
    }
}

#[test]
fn confirmation_repeats_the_instruction_and_carries_any_trade_id() {
    let own_reference = "</TxId>&é".to_owned();
    let details = &OwnDetails { own_reference, is_face_amount: true, settlement_date: Some(DATE) };
    let uti = "5299000J2N45DDNE4Y28ABCDEFGHIJKLMNOPQRSTUVWXYZ012345";
    for (trade_id, expected) in [
        ("]]><a>&", "<CmonId>]]&gt;&lt;a&gt;&amp;<".to_owned()),
        (uti, format!("<UnqTxIdr>{uti}<")),
        (&uti.to_lowercase(), format!("trade_id={}<", uti.to_lowercase())),
    ] {
        let trade = &create_trade(trade_id, Side::Sell);
        for status in [TradeStatus::Accepted, SETTLED] {
            expect_output(Status::Trade { trade, details, status }, &[&expected]);
        }
    }
    let (trade, status) = (&create_trade("T-1", Side::Sell), SETTLED);
    let expected = [
        "sese.025",
        "<AcctOwnrTxId>&lt;/TxId&gt;&amp;é<",
        "<FaceAmt>500<",
        "<Amt Ccy=\"EUR\">536.30</Amt><CdtDbtInd>CRDT",
        "<FctvSttlmDt><Dt><Dt>2027-01-09",
        "<DlvrgSttlmPties><Pty1><Id><AnyBIC>BANKDEFF",
        "<RcvgSttlmPties><Pty1><Id><AnyBIC>BANKFRPP",
    ];
    expect_output(Status::Trade { trade, details, status }, &expected);
}

#[test]
fn statuses_describe_kinds_dates_and_children() {
    let (plain, details) = (create_trade("T-1", Side::Sell), &OwnDetails::default());
    let settlement_date = Some(TradeDate(DATE.0 + 3));
    for (trade, expected) in [
        (TradeSummary { amount: 0, ..plain.clone() }, "<Pmt>FREE"),
        (TradeSummary { isin: String::new(), quantity: 0, ..plain.clone() }, "<Desc>payment"),
        (TradeSummary { settlement_date, ..plain.clone() }, "<SttlmDt><Dt><Dt>2027-01-11"),
    ] {
        for status in [TradeStatus::Accepted, SETTLED] {
            expect_output(Status::Trade { trade: &trade, details, status }, &[expected]);
        }
    }
    let trade = &TradeSummary { is_child: true, ..plain };
    for (has_pending_siblings, expected) in [(true, "PAIN"), (false, "PARC")] {
        let status = TradeStatus::Settled { date: DATE, has_pending_siblings };
        expect_output(Status::Trade { trade, details, status }, &[expected]);
    }
}

#[test]
fn rejections_have_standard_codes_and_a_bounded_reason() {
    for (code, instruction_code, cancellation_code) in [
        (Reference, "REFE", "<Rjctd><Rsn><Cd><Cd>REFE"),
        (RejectionCode::TradeDate, "DTRD", "OTHR"),
        (SettlementDate, "DDAT", "OTHR"),
        (Instrument, "DSEC", "OTHR"),
        (Quantity, "DQUA", "OTHR"),
        (Amount, "DMON", "OTHR"),
        (Currency, "NCRR", "OTHR"),
        (Party, "ICAG", "OTHR"),
        (Account, "SAFE", "SAFE"),
        (CashAccount, "CASH", "OTHR"),
        (Depository, "DEPT", "OTHR"),
        (TransactionType, "SETR", "OTHR"),
        (UnknownTrade, "OTHR", "<Rjctd><Rsn><Cd><Cd>NRGN"),
        (AlreadySettled, "OTHR", "<Dnd><Rsn><Cd><Cd>DSET"),
        (Settling, "OTHR", "<Dnd><Rsn><Cd><Cd>DPRG"),
    ] {
        let rejection = &Rejection::new(code, format!("<\0{}", "é".repeat(300)));
        let reason = format!("<AddtlRsnInf>&lt;\u{fffd}{}<", "é".repeat(208));
        expect_output(
            Status::Rejected { own_reference: "A", rejection },
            &[instruction_code, &reason],
        );
        let status = CancellationStatus::Rejected(rejection);
        let status = Status::Cancellation {
            request_id: None,
            own_reference: "",
            side: None,
            is_free: false,
            status,
        };
        expect_output(status, &["sese.027", cancellation_code]);
    }
    for (status, expected) in [
        (CancellationStatus::Recorded { trade_number: 7 }, "<AckdAccptd>"),
        (CancellationStatus::Completed { trade_number: 7 }, "CANI"),
    ] {
        let (request_id, side) = (Some("C-1"), Some(Side::Sell));
        let status =
            Status::Cancellation { request_id, own_reference: "A", side, is_free: true, status };
        expect_output(
            status,
            &[expected, "<Pmt>FREE", "<CxlReqRef>C-1", "<AcctSvcrTxId>7", "DELI"],
        );
    }
}

fn convert_statement(rows: &str, message: Option<StatementMessage>) -> String {
    let statement =
        Cursor::new(format!("record,batch_id,asset,counterparty,debit,credit,balance\n{rows}"));
    let mut output = Vec::new();
    write_statement(statement, (&create_owner(), DATE), message, 0, &mut output).unwrap();
    let xml = String::from_utf8(output).unwrap();
    validate_messages(&xml);
    xml
}

#[test]
fn statement_has_the_holdings_and_every_cash_movement() {
    let rows = "opening,1,EUR,,,,5\nopening,1,US0378331005,,,,0\ndeposit,1,EUR,,,10000,\n\
                transfer,2,EUR,BANKFRPP,1500,,\ntransfer,2,US0378331005,BANKFRPP,,15,\n\
                closing,2,EUR,,,,8505\nclosing,2,US0378331005,,,,15\nsettled,2,US0378331005,BANKFRPP,,,\n";
    let holdings = convert_statement(rows, Some(StatementMessage::Holdings));
    assert_eq!(holdings.matches("<BalForAcct>").count(), 1);
    assert_eq!(
        [find_text(&holdings, "Unit"), find_text(&holdings, "Frqcy")],
        [Some("15"), Some("<Cd>DAIL</Cd>")]
    );
    let cash = convert_statement(rows, Some(StatementMessage::Cash));
    let amounts =
        cash.split("<Amt Ccy=\"EUR\">").skip(1).map(|it| it.split_once("</CdtDbtInd>").unwrap().0);
    let amounts = Vec::from_iter(amounts.map(|it| it.replace("</Amt><CdtDbtInd>", " ")));
    assert_eq!(amounts, ["0.05 CRDT", "85.05 CRDT", "100.00 CRDT", "15.00 DBIT"]);
    assert!(cash.contains("CLBD") && !cash.contains("<Messages") && !cash.contains("semt.002"));
    assert_eq!(convert_statement(rows, None).matches("<Message>").count(), 2);
}

#[test]
fn incomplete_statement_has_no_closing_balance() {
    let xml = convert_statement("incomplete,2,,,,,\n", None);
    assert!(xml.contains("INDA") && xml.contains("ITBD") && !xml.contains("CLBD"), "{xml}");
}
