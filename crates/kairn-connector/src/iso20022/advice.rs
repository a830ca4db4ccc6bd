//! Writes a status as sese.024, sese.025 or sese.027.

use std::io::{self, Write};

use kairn_protocol::TradeDate;

use super::{
    MAX_REFERENCE_CHARACTERS, NO_REFERENCE,
    writer::{AccountOwner, MessageWriter, XmlBuffer},
};
use crate::{
    Rejection, RejectionCode, Side,
    status::{CancellationStatus, OwnDetails, Status, TradeStatus, TradeSummary},
};

const STATUS_ADVICE: (&str, &str) = ("sese.024.001.14", "SctiesSttlmTxStsAdvc");
const CONFIRMATION: (&str, &str) = ("sese.025.001.13", "SctiesSttlmTxConf");
const CANCELLATION_ADVICE: (&str, &str) = ("sese.027.001.09", "SctiesTxCxlReqStsAdvc");
/// The length of `AddtlRsnInf`.
const MAX_REASON_CHARACTERS: usize = 210;

impl<W: Write> MessageWriter<W> {
    /// `message_id` has at most 35 characters.
    pub fn write_status(&mut self, message_id: &str, status: Status) -> io::Result<()> {
        let (definition, root) = match status {
            Status::Trade { status: TradeStatus::Settled { .. }, .. } => CONFIRMATION,
            Status::Trade { .. } | Status::Rejected { .. } => STATUS_ADVICE,
            Status::Cancellation { .. } => CANCELLATION_ADVICE,
        };
        self.begin_message(definition, message_id);
        let owner = &self.owner;
        self.xml.add_group(root, |xml| match status {
            Status::Trade { trade, details, status } => {
                let trade = DescribedTrade { trade, details, owner };
                match status {
                    TradeStatus::Settled { date, has_pending_siblings } => {
                        trade.add_confirmation(xml, date, has_pending_siblings)
                    }
                    status => trade.add_advice(xml, status),
                }
            }
            Status::Rejected { own_reference, rejection } => {
                xml.add_text("TxId/AcctOwnrTxId", get_mandatory_reference(own_reference));
                add_reason(xml, "PrcgSts/Rjctd", get_rejection_code(rejection), &rejection.text);
            }
            Status::Cancellation { request_id, own_reference, side, is_free, status } => {
                xml.add_text("CxlReqRef", request_id.unwrap_or(NO_REFERENCE));
                add_cancellation(
                    xml,
                    get_mandatory_reference(own_reference),
                    (side, is_free),
                    status,
                );
            }
        });
        self.end_message()
    }
}

fn get_mandatory_reference(own_reference: &str) -> &str {
    if own_reference.is_empty() { NO_REFERENCE } else { own_reference }
}

fn get_rejection_code(rejection: &Rejection) -> &'static str {
    use RejectionCode::*;
    match rejection.code {
        Reference => "REFE",
        TradeDate => "DTRD",
        SettlementDate => "DDAT",
        Instrument => "DSEC",
        Quantity => "DQUA",
        Amount => "DMON",
        Currency => "NCRR",
        Party => "ICAG",
        Account => "SAFE",
        CashAccount => "CASH",
        Depository => "DEPT",
        TransactionType => "SETR",
        _ => "OTHR",
    }
}

fn get_pending_code(wait_reason: &str) -> &'static str {
    match wait_reason {
        "own_cash" => "MONY",
        "own_securities" => "LACK",
        "counterparty_cash" => "CMON",
        "counterparty_securities" => "CLAC",
        "own_hold" => "PREA",
        "counterparty_hold" => "PRCY",
        "next_batch" | "not_due" | "network_closed" => "FUTU",
        "awaits_predecessor" => "LINK",
        "instrument_blocked" => "BLOC",
        "split" => "PART",
        _ => "OTHR",
    }
}

fn add_reason(xml: &mut XmlBuffer, path: &str, code: &str, text: &str) {
    let end = text.char_indices().nth(MAX_REASON_CHARACTERS).map_or(text.len(), |it| it.0);
    xml.add_group(path, |xml| {
        xml.add_group("Rsn", |xml| {
            xml.add_text("Cd/Cd", code);
            if !text.is_empty() {
                xml.add_text("AddtlRsnInf", &text[..end]);
            }
        })
    });
}

fn add_movement(xml: &mut XmlBuffer, side: Side, is_free: bool) {
    xml.add_text("SctiesMvmntTp", if side == Side::Buy { "RECE" } else { "DELI" });
    xml.add_text("Pmt", if is_free { "FREE" } else { "APMT" });
}

fn add_trade_number(xml: &mut XmlBuffer, trade_number: u64) {
    let text = trade_number.to_string();
    xml.add_text("AcctSvcrTxId", &text);
    xml.add_text("MktInfrstrctrTxId", &text);
}

fn add_cancellation(
    xml: &mut XmlBuffer,
    own_reference: &str,
    (side, is_free): (Option<Side>, bool),
    status: CancellationStatus,
) {
    use CancellationStatus::*;
    xml.add_group("TxId", |xml| {
        if let Recorded { trade_number } | Completed { trade_number } = status {
            add_trade_number(xml, trade_number);
        }
        match side {
            Some(side) => xml.add_group("AcctOwnrTxId/SctiesSttlmTxId", |xml| {
                xml.add_text("TxId", own_reference);
                add_movement(xml, side, is_free);
            }),
            None => xml.add_text("AcctOwnrTxId/OthrTxId/Id", own_reference),
        }
    });
    let (path, code, text) = match status {
        Recorded { .. } => return xml.add_text("PrcgSts/AckdAccptd/NoSpcfdRsn", "NORE"),
        Completed { .. } => ("PrcgSts/Canc", "CANI", ""),
        Rejected(Rejection { code, text }) => {
            let (path, code) = match code {
                RejectionCode::AlreadySettled => ("PrcgSts/Dnd", "DSET"),
                RejectionCode::Settling => ("PrcgSts/Dnd", "DPRG"),
                RejectionCode::UnknownTrade => ("PrcgSts/Rjctd", "NRGN"),
                RejectionCode::Reference => ("PrcgSts/Rjctd", "REFE"),
                RejectionCode::Account => ("PrcgSts/Rjctd", "SAFE"),
                _ => ("PrcgSts/Rjctd", "OTHR"),
            };
            (path, code, text.as_str())
        }
    };
    add_reason(xml, path, code, text);
}

/// Matches the schemas' type `UTIIdentifier`: an LEI and up to 32 more characters.
fn is_uti(text: &str) -> bool {
    (20..=52).contains(&text.len())
        && text.bytes().all(|byte| byte.is_ascii_uppercase() || byte.is_ascii_digit())
        && text.as_bytes()[18..20].iter().all(u8::is_ascii_digit)
}

struct DescribedTrade<'a> {
    trade: &'a TradeSummary,
    details: &'a OwnDetails,
    owner: &'a AccountOwner,
}

impl DescribedTrade<'_> {
    fn add_advice(&self, xml: &mut XmlBuffer, status: TradeStatus) {
        xml.add_group("TxId", |xml| {
            self.add_references(xml);
            self.add_common_id(xml);
        });
        match status {
            TradeStatus::Accepted | TradeStatus::Settled { .. } => {
                xml.add_text("PrcgSts/AckdAccptd/NoSpcfdRsn", "NORE")
            }
            TradeStatus::AlreadyFinal => {
                let text = "the network had this trade already, and it has settled or was \
                            cancelled; it does not settle again";
                add_reason(xml, "PrcgSts/AckdAccptd", "OTHR", text)
            }
            TradeStatus::Matched => xml.add_group("MtchgSts/Mtchd", |_| ()),
            TradeStatus::Unmatched { awaits_own_submission: false } => {
                add_reason(xml, "MtchgSts/Umtchd", "CMIS", "")
            }
            TradeStatus::Unmatched { awaits_own_submission: true } => {
                add_reason(xml, "MtchgSts/Umtchd", "OTHR", "own_unmatched")
            }
            TradeStatus::Pending(reason) => {
                add_reason(xml, "SttlmSts/Pdg", get_pending_code(reason), reason)
            }
            TradeStatus::CancellationRequested { is_own: true } => {
                xml.add_text("PrcgSts/PdgCxl/NoSpcfdRsn", "NORE")
            }
            TradeStatus::CancellationRequested { is_own: false } => {
                xml.add_group("PrcgSts/CxlReqd", |_| ())
            }
            TradeStatus::Cancelled => xml.add_text("PrcgSts/Canc/NoSpcfdRsn", "NORE"),
        }
        xml.add_group("TxDtls", |xml| {
            self.add_uti(xml);
            self.add_account(xml);
            self.add_instrument(xml);
            xml.add_group("SttlmQty", |xml| self.add_quantity(xml));
            self.add_amount(xml, "SttlmAmt");
            let settlement_date = self.get_settlement_date().unwrap_or(self.trade.trade_date);
            xml.add_text("SttlmDt/Dt/Dt", &settlement_date.to_string());
            xml.add_text("TradDt/Dt/Dt", &self.trade.trade_date.to_string());
            add_movement(xml, self.trade.side, self.trade.amount == 0);
            xml.add_text("SttlmParams/SctiesTxTp/Cd", "TRAD");
            self.add_party(xml, Side::Buy);
            self.add_party(xml, Side::Sell);
            self.add_long_id(xml);
        });
    }

    fn add_confirmation(
        &self,
        xml: &mut XmlBuffer,
        effective_date: TradeDate,
        has_pending_siblings: bool,
    ) {
        xml.add_group("TxIdDtls", |xml| {
            self.add_references(xml);
            add_movement(xml, self.trade.side, self.trade.amount == 0);
            self.add_common_id(xml);
        });
        if self.trade.is_child {
            xml.add_text(
                "AddtlParams/PrtlSttlm",
                if has_pending_siblings { "PAIN" } else { "PARC" },
            );
        }
        xml.add_group("TradDtls", |xml| {
            self.add_uti(xml);
            xml.add_text("TradDt/Dt/Dt", &self.trade.trade_date.to_string());
            if let Some(date) = self.get_settlement_date() {
                xml.add_text("SttlmDt/Dt/Dt", &date.to_string());
            }
            xml.add_text("FctvSttlmDt/Dt/Dt", &effective_date.to_string());
            self.add_long_id(xml);
        });
        self.add_instrument(xml);
        xml.add_group("QtyAndAcctDtls", |xml| {
            xml.add_group("SttldQty", |xml| self.add_quantity(xml));
            self.add_account(xml);
        });
        xml.add_text("SttlmParams/SctiesTxTp/Cd", "TRAD");
        self.add_party(xml, Side::Sell);
        self.add_party(xml, Side::Buy);
        self.add_amount(xml, "SttldAmt");
    }

    fn add_references(&self, xml: &mut XmlBuffer) {
        xml.add_text("AcctOwnrTxId", get_mandatory_reference(&self.details.own_reference));
        add_trade_number(xml, self.trade.trade_number);
    }

    fn add_common_id(&self, xml: &mut XmlBuffer) {
        if self.trade.trade_id.len() <= MAX_REFERENCE_CHARACTERS {
            xml.add_text("CmonId", &self.trade.trade_id);
        }
    }

    fn add_uti(&self, xml: &mut XmlBuffer) {
        if is_uti(&self.trade.trade_id) {
            xml.add_text("UnqTxIdr", &self.trade.trade_id);
        }
    }

    /// Adds a `trade_id` that fits neither `CmonId` nor `UnqTxIdr`.
    fn add_long_id(&self, xml: &mut XmlBuffer) {
        let trade_id = &self.trade.trade_id;
        if trade_id.len() > MAX_REFERENCE_CHARACTERS && !is_uti(trade_id) {
            xml.add_text("SttlmInstrPrcgAddtlDtls", &format!("trade_id={trade_id}"));
        }
    }

    fn add_account(&self, xml: &mut XmlBuffer) {
        xml.add_text("AcctOwnr/Id/AnyBIC", &self.owner.bic);
        xml.add_text("SfkpgAcct/Id", &self.owner.account);
    }

    fn add_quantity(&self, xml: &mut XmlBuffer) {
        let path = if self.details.is_face_amount { "Qty/FaceAmt" } else { "Qty/Unit" };
        xml.add_text(path, &self.trade.quantity.to_string());
    }

    fn get_settlement_date(&self) -> Option<TradeDate> {
        self.trade.settlement_date.or(self.details.settlement_date)
    }

    fn add_instrument(&self, xml: &mut XmlBuffer) {
        match self.trade.isin.as_str() {
            "" => xml.add_text("FinInstrmId/Desc", "payment free of delivery"),
            isin => xml.add_text("FinInstrmId/ISIN", isin),
        }
    }

    fn add_amount(&self, xml: &mut XmlBuffer, path: &str) {
        let TradeSummary { amount, side, .. } = *self.trade;
        if amount > 0 {
            xml.add_group(path, |xml| {
                xml.add_cash(amount.into(), &self.owner.currency, side == Side::Sell)
            });
        }
    }

    fn add_party(&self, xml: &mut XmlBuffer, side: Side) {
        let path = match side {
            Side::Buy => "RcvgSttlmPties/Pty1/Id/AnyBIC",
            Side::Sell => "DlvrgSttlmPties/Pty1/Id/AnyBIC",
        };
        let is_own = side == self.trade.side;
        xml.add_text(path, if is_own { &self.owner.bic } else { &self.trade.counterparty });
    }
}
