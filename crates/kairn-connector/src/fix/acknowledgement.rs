//! The answers to application messages, with their fields in the order of the FIX 4.4 dictionary.

use super::{
    codec::{Defect, FieldWriter, Message},
    session::{check_header, create_reject},
    store::Answer,
};
use crate::{Outcome, RejectionCode as Code};

/// Returns the Reject (3) or BusinessMessageReject (j) of a message that no AR can answer.
pub fn find_session_reject(message: &Message) -> Option<Answer> {
    if let Err(defect) = check_header(message) {
        return Some(create_reject(message, &defect));
    }
    if message.get_type() == b"AE" {
        let is_missing = message.find_value(571).is_none();
        return is_missing.then(|| create_reject(message, &Defect::from_missing_tag(571)));
    }
    const UNSUPPORTED_MESSAGE_TYPE: u64 = 3;
    let mut body = FieldWriter::default();
    body.push_optional(45, message.find_value(34))
        .push_field(372, message.get_type())
        .push_integer(380, UNSUPPORTED_MESSAGE_TYPE)
        .push_field(58, "the only supported application message is TradeCaptureReport (AE)");
    Some(Answer { message_type: "j".into(), body: body.0.into() })
}

/// Returns the TradeCaptureReportAck of `report`. `outcome` must not be [`Outcome::Unanswered`].
pub fn create_acknowledgement(report: &Message, outcome: &Outcome) -> Answer {
    let (execution_type, trade_number, rejection, text) = match outcome {
        Outcome::Accepted { trade_number, .. } => ("F", Some(trade_number), None, None),
        Outcome::CancellationRecorded { trade_number } => {
            let text =
                "the cancellation is recorded; a matched trade also needs the counterparty's";
            ("6", Some(trade_number), None, Some(text))
        }
        Outcome::Cancelled { trade_number } => ("H", Some(trade_number), None, None),
        Outcome::Rejected(rejection) => ("8", None, Some(rejection.code), Some(&*rejection.text)),
        Outcome::Unanswered(reason) => unreachable!("no AR reports an unknown outcome: {reason}"),
    };
    // A value outside the dictionary would make the peer reject the answer.
    let find_code = |tag, max_code| report.find_integer(tag).filter(|code| *code <= max_code);
    let isin = report.find_value(48).filter(|_| report.find_value(22) == Some(b"4"));
    let mut body = FieldWriter(Vec::with_capacity(192));
    body.push_optional(571, report.find_value(571))
        .push_optional(487, find_code(487, 4).map(|code| code.to_string()))
        .push_optional(856, find_code(856, 7).map(|code| code.to_string()))
        .push_field(150, execution_type)
        .push_optional(572, report.find_value(572))
        .push_integer(939, rejection.is_some().into())
        .push_optional(751, rejection.map(get_reject_reason))
        .push_optional(818, trade_number.map(u64::to_string))
        .push_optional(880, report.find_value(880))
        .push_field(55, report.find_value(55).unwrap_or(b"[N/A]"))
        .push_optional(48, isin)
        .push_optional(22, isin.map(|_| "4"))
        .push_optional(58, text.filter(|text| !text.is_empty()).map(convert_to_ascii));
    Answer { message_type: "AR".into(), body: body.0.into() }
}

/// Returns `TradeReportRejectReason` (751).
fn get_reject_reason(code: Code) -> &'static str {
    match code {
        Code::Party | Code::Account | Code::CashAccount | Code::Depository => "1",
        Code::Instrument => "2",
        Code::TransactionType => "4",
        _ => "99",
    }
}

fn convert_to_ascii(text: &str) -> String {
    text.replace(|character| !matches!(character, ' '..='~'), "?")
}
