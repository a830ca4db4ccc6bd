//! Turns the fields of a sese.023 or sese.020 into an instruction.

use std::io::BufRead;

use jiff::Timestamp;
use kairn_protocol::{TradeDate, is_valid_isin, normalize_bic, parse_trade_date};

use super::{
    MAX_REFERENCE_CHARACTERS, NO_REFERENCE,
    elements::Field,
    parser::{Document, Parser},
};
use crate::{
    Cancellation, FileError, InboundMessage, Instruction, NewTrade, Rejection,
    RejectionCode as Code, SettlementOptions, Side, TradeFields, TradeMapper, TradeTarget,
    decimal::parse_scaled, truncate_text,
};

/// Returns the messages of one file, and ends after an error. That error refuses the whole file, so
/// read a file to its end before you apply any of its messages.
/// `today` is from [`crate::BusinessDate::get_today`].
pub fn read_messages(
    input: impl BufRead,
    mapper: &TradeMapper,
    today: TradeDate,
) -> impl Iterator<Item = Result<InboundMessage, FileError>> {
    let mut parser = Some(Parser::new(input));
    std::iter::from_fn(move || {
        let document = parser.as_mut()?.read_document();
        let message = document.map(|it| it.map(|it| convert_document(it, mapper, today)));
        if !matches!(message, Ok(Some(_))) {
            parser = None;
        }
        message.transpose()
    })
}

/// Returns the error with which [`read_messages`] would end, without converting the messages.
pub fn check_structure(input: impl BufRead) -> Result<(), FileError> {
    let mut parser = Parser::new(input);
    while parser.read_document()?.is_some() {}
    Ok(())
}

fn convert_document(document: &Document, mapper: &TradeMapper, today: TradeDate) -> InboundMessage {
    let get_reference = |field| document.get_text(field).filter(|text| is_usable_reference(text));
    let own_reference =
        get_reference(Field::TransactionId).or_else(|| get_reference(Field::ProcessorId));
    let instruction = check_document(document, mapper).and_then(|()| {
        Ok(match document.is_cancellation {
            true => Instruction::Cancel(read_cancellation(document, mapper, own_reference)?),
            false => Instruction::New(read_trade(document, mapper, own_reference, today)?),
        })
    });
    InboundMessage {
        own_reference: own_reference.unwrap_or_default().to_owned(),
        message_id: get_reference(Field::MessageId).map(str::to_owned),
        is_cancellation: document.is_cancellation,
        instruction,
    }
}

/// Returns whether `text` names something, and a reply can repeat it unchanged.
fn is_usable_reference(text: &str) -> bool {
    text != NO_REFERENCE
        && (1..=MAX_REFERENCE_CHARACTERS).contains(&text.chars().count())
        && !text.contains(|it: char| it.is_control() || matches!(it, '\u{fffe}' | '\u{ffff}'))
}

/// Returns a rejection that names the path of `field`, and its value.
fn reject_field(document: &Document, field: Field, code: Code, predicate: &str) -> Rejection {
    let path = document.elements.find_path(field).unwrap_or("SttlmAmt/Amt/@Ccy");
    let text = match document.get_text(field) {
        Some(text) => format!("{path} {:?} {predicate}", truncate_text(text)),
        None => format!("{path} is missing"),
    };
    Rejection::new(code, text)
}

fn require_token(document: &Document, field: Field, code: Code) -> Result<&str, Rejection> {
    document.get_token(field).ok_or_else(|| reject_field(document, field, code, ""))
}

/// Checks what both messages have.
fn check_document(document: &Document, mapper: &TradeMapper) -> Result<(), Rejection> {
    let definition = &document.definition;
    if let Some(text) = document.get_token(Field::MessageDefinition).filter(|it| it != definition) {
        let text = truncate_text(text);
        let text = format!("AppHdr/MsgDefIdr is {text:?}, but the Document is {definition}");
        return Err(Rejection::new(Code::Other, text));
    }
    if document.get_token(Field::CopyIndicator).is_some_and(|it| it != "DUPL") {
        let text = "AppHdr/CpyDplct marks the message as a copy for information";
        return Err(Rejection::new(Code::Other, text));
    }
    if let Some(defect) = &document.defect {
        return Err(defect.clone());
    }
    let transaction_id = document.get_text(Field::TransactionId);
    if !transaction_id.is_some_and(|text| text == NO_REFERENCE || is_usable_reference(text)) {
        let predicate = "is not 1 to 35 characters without control characters";
        return Err(reject_field(document, Field::TransactionId, Code::Reference, predicate));
    }
    if document.get_token(Field::Owner).is_some_and(|bic| !mapper.is_own_bic(bic)) {
        return Err(reject_field(document, Field::Owner, Code::Party, "is not this member"));
    }
    document.get_text(Field::Account).map_or(Ok(()), |account| mapper.check_account(account))
}

fn read_side(document: &Document) -> Result<Side, Rejection> {
    match document.get_token(Field::Movement) {
        Some("RECE") => Ok(Side::Buy),
        Some("DELI") => Ok(Side::Sell),
        _ => Err(reject_field(document, Field::Movement, Code::Other, "is not RECE or DELI")),
    }
}

fn read_flag(
    document: &Document,
    field: Field,
    unset: &[&str],
    set: &[&str],
) -> Result<bool, Rejection> {
    match document.get_token(field) {
        Some(text) if set.contains(&text) => Ok(true),
        Some(text) if unset.contains(&text) => Ok(false),
        None if field != Field::Payment => Ok(false),
        _ => Err(reject_field(document, field, Code::Other, "is not a valid code")),
    }
}

fn read_options(document: &Document) -> Result<SettlementOptions, Rejection> {
    if matches!(document.get_token(Field::Partial), Some("PARC" | "PARQ")) {
        let predicate =
            "limits partial settlement by a threshold, and Kairn has none; give PART or NPAR";
        return Err(reject_field(document, Field::Partial, Code::Unsupported, predicate));
    }
    Ok(SettlementOptions {
        settlement_date: read_date(document, Field::SettlementDate, Code::SettlementDate)?,
        is_held: read_flag(document, Field::Hold, &["false", "0"], &["true", "1"])?,
        allows_partial: read_flag(document, Field::Partial, &["NPAR"], &["PART"])?,
    })
}

/// Returns whether the message names a delivery free of payment, which can have no amount but 0.
fn read_free_flag(document: &Document) -> Result<bool, Rejection> {
    let is_free = read_flag(document, Field::Payment, &["APMT"], &["FREE"])?;
    if is_free && document.get_token(Field::Amount).is_some_and(|it| parse_scaled(it, 0) != Ok(0)) {
        return Err(reject_field(
            document,
            Field::Amount,
            Code::Amount,
            "is not 0, but Pmt is FREE",
        ));
    }
    Ok(is_free)
}

/// Returns the amount and its currency, unless the delivery is free of payment.
fn read_payment(document: &Document, side: Side) -> Result<Option<(&str, &str)>, Rejection> {
    if read_free_flag(document)? {
        return Ok(None);
    }
    let amount = require_token(document, Field::Amount, Code::Amount)?;
    if document.get_token(Field::CashDirection)
        != Some(if side == Side::Buy { "DBIT" } else { "CRDT" })
    {
        let predicate = "does not fit SctiesMvmntTp: the receiver of the securities must pay";
        return Err(reject_field(document, Field::CashDirection, Code::Amount, predicate));
    }
    Ok(Some((amount, require_token(document, Field::Currency, Code::Currency)?)))
}

/// An XML date can have a time zone, which does not change the day that it names.
fn read_date(
    document: &Document,
    field: Field,
    code: Code,
) -> Result<Option<TradeDate>, Rejection> {
    let Some(text) = document.get_token(field) else { return Ok(None) };
    let is_zone = |zone: &str| {
        matches!(
            zone.as_bytes(),
            [] | [b'Z'] | [b'+' | b'-', b'0'..=b'1', b'0'..=b'9', b':', b'0'..=b'5', b'0'..=b'9']
        )
    };
    let date = text.split_at_checked(10).filter(|(_, zone)| is_zone(zone));
    let date = date.and_then(|(date, _)| parse_trade_date(date).ok());
    date.map(Some).ok_or_else(|| reject_field(document, field, code, "is not a date YYYY-MM-DD"))
}

/// The date is part of a trade's identity, so `DtTm` counts only if its local date is also its UTC
/// date. Equal instants then give equal dates.
fn read_trade_date(document: &Document) -> Result<Option<TradeDate>, Rejection> {
    let date = read_date(document, Field::TradeDate, Code::TradeDate)?;
    let Some(text) = document.get_token(Field::TradeDateTime) else { return Ok(date) };
    let reject =
        |predicate| reject_field(document, Field::TradeDateTime, Code::TradeDate, predicate);
    if date.is_some() {
        return Err(reject("is given together with Dt"));
    }
    let time_ms = text.parse::<Timestamp>().ok().and_then(|it| it.as_millisecond().try_into().ok());
    let time_ms = time_ms.ok_or_else(|| reject("is not a time with a UTC offset; give Dt"))?;
    let utc_date = TradeDate::from_time_ms(time_ms);
    match text.starts_with(&utc_date.to_string()) {
        true => Ok(Some(utc_date)),
        false => Err(reject("has another date in UTC than at its offset; give Dt")),
    }
}

/// Returns the quantity's text, and whether it is a face amount.
fn read_quantity(document: &Document) -> Result<Option<(&str, bool)>, Rejection> {
    match (document.get_token(Field::Units), document.get_token(Field::FaceAmount)) {
        (Some(_), Some(_)) => Err(Rejection::new(Code::Quantity, "Qty has both Unit and FaceAmt")),
        (units, face_amount) => Ok(units.or(face_amount).map(|it| (it, face_amount.is_some()))),
    }
}

/// Returns the text that becomes the `trade_id`, and whether the counterparty must have the same.
/// With a UTI and a different `CmonId`, the counterparty's message could have only the latter.
fn choose_reference<'a>(
    document: &'a Document,
    own_reference: Option<&'a str>,
) -> Result<(&'a str, bool), Rejection> {
    let get_reference = |field| document.get_text(field).filter(|text| *text != NO_REFERENCE);
    match (get_reference(Field::Uti), get_reference(Field::CommonId)) {
        (Some(uti), common_id) => Ok((uti, common_id.is_none_or(|it| it == uti))),
        (None, Some(common_id)) => Ok((common_id, true)),
        (None, None) => {
            let reference = get_reference(Field::TradeId).or(own_reference);
            let text = "the message has no reference; give UnqTxIdr or CmonId";
            reference.map(|it| (it, false)).ok_or_else(|| Rejection::new(Code::Reference, text))
        }
    }
}

fn read_trade(
    document: &Document,
    mapper: &TradeMapper,
    own_reference: Option<&str>,
    today: TradeDate,
) -> Result<NewTrade, Rejection> {
    let reject = |field, code, predicate| Err(reject_field(document, field, code, predicate));
    let (side, options) = (read_side(document)?, read_options(document)?);
    let Some(trade_date) = read_trade_date(document)? else {
        return reject(Field::TradeDate, Code::TradeDate, "");
    };
    if options.settlement_date.is_none() {
        return reject(Field::SettlementDate, Code::SettlementDate, "");
    }
    let value_date = read_date(document, Field::ValueDate, Code::SettlementDate)?;
    if value_date.is_some() && value_date != options.settlement_date {
        return reject(Field::ValueDate, Code::SettlementDate, "differs from the settlement date");
    }
    let (own_party, own_account, counterparty) = match side {
        Side::Buy => (Field::Receiver, Field::ReceiverAccount, Field::Deliverer),
        Side::Sell => (Field::Deliverer, Field::DelivererAccount, Field::Receiver),
    };
    let payment = read_payment(document, side)?;
    for (field, code) in [(own_account, Code::Account), (Field::CashAccount, Code::CashAccount)] {
        let result = document.get_text(field).map_or(Ok(()), |it| mapper.check_account(it));
        result.map_err(|rejection| Rejection { code, ..rejection })?;
    }
    let get_depository = |field| document.get_token(field).map(normalize_bic);
    let depositories =
        get_depository(Field::DelivererDepository).zip(get_depository(Field::ReceiverDepository));
    if depositories.is_some_and(|(delivering, receiving)| delivering != receiving) {
        let predicate = "differs from the delivering depository, and Kairn has no links to others";
        return reject(Field::ReceiverDepository, Code::Depository, predicate);
    }
    let Some((quantity, is_face_amount)) = read_quantity(document)? else {
        return reject(Field::Units, Code::Quantity, "");
    };
    let (reference, is_common_reference) = choose_reference(document, own_reference)?;
    let fields = TradeFields {
        reference,
        is_common_reference,
        trade_date,
        side,
        own_bic: document.get_token(own_party),
        counterparty: require_token(document, counterparty, Code::Party)?,
        isin: require_token(document, Field::Isin, Code::Instrument)?,
        quantity,
        is_face_amount,
        payment,
        options,
    };
    mapper.map_trade(&fields, today)
}

/// Every status gives the trade's number as `AcctSvcrTxId` and `MktInfrstrctrTxId`.
fn read_cancellation(
    document: &Document,
    mapper: &TradeMapper,
    own_reference: Option<&str>,
) -> Result<Cancellation, Rejection> {
    let is_free = read_free_flag(document)?;
    let mut numbers = [Field::InfrastructureId, Field::ServicerId].into_iter();
    let number = numbers.find_map(|field| document.get_token(field)?.parse().ok());
    let target = number.map(TradeTarget::Number);
    let Some(target) = target.or_else(|| own_reference.map(|it| TradeTarget::Id(it.to_owned())))
    else {
        let text = "the message names no trade; give its TxId, or the AcctSvcrTxId of a status";
        return Err(Rejection::new(Code::Reference, text));
    };
    let isin = document.get_token(Field::Isin);
    if isin.is_some_and(|isin| !is_valid_isin(isin)) {
        return Err(reject_field(document, Field::Isin, Code::Instrument, "is not a valid ISIN"));
    }
    let parse_amount =
        |text| mapper.parse_amount(text, require_token(document, Field::Currency, Code::Currency)?);
    Ok(Cancellation {
        target,
        trade_number: number,
        trade_date: read_trade_date(document)?,
        counterparty: None,
        side: Some(read_side(document)?),
        isin: isin.map(str::to_owned),
        quantity: read_quantity(document)?.map(|it| mapper.parse_quantity(it.0)).transpose()?,
        amount: match is_free {
            true => Some(0),
            false => document.get_token(Field::Amount).map(parse_amount).transpose()?,
        },
    })
}
