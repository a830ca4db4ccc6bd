//! Reads a TradeCaptureReport (AE) as a new trade or a cancellation.

#[cfg(test)]
pub(super) mod tests;

use std::borrow::Cow;

use kairn_protocol::{TradeDate, normalize_bic, parse_trade_date};

use super::{
    codec::{Field, Message, is_timestamp, parse_integer},
    tags::*,
};
use crate::{
    Cancellation, Instruction, Rejection, RejectionCode as Code, SettlementOptions, Side,
    TradeFields, TradeMapper, TradeTarget, decimal::parse_scaled, truncate_text,
};

/// More than the id of a trade or a child has. A cancellation puts the id into a look-up's URL, and
/// the session could never answer a report whose URL is too long for the member API.
const MAX_CANCELLED_ID_BYTES: usize = 128;

/// The interpreted fields of a report, a side or a party, and the entries of its repeating group.
#[derive(Default)]
struct Entry<'a> {
    fields: Vec<(u32, &'a str)>,
    children: Vec<Entry<'a>>,
}

impl<'a> Entry<'a> {
    fn find_text(&self, tag: u32) -> Option<&'a str> {
        self.fields.iter().find(|field| field.0 == tag).map(|field| field.1)
    }

    fn require_text(&self, tag: u32, name: &str, code: Code) -> Result<&'a str, Rejection> {
        let create_error = || Rejection::new(code, format!("{name} ({tag}) is missing"));
        self.find_text(tag).ok_or_else(create_error)
    }

    fn find_date(&self, tag: u32, code: Code) -> Result<Option<TradeDate>, Rejection> {
        let date = self.find_text(tag).map(parse_trade_date).transpose();
        date.map_err(|_| self.reject_value(tag, code, "is not a date in the form YYYYMMDD"))
    }

    fn reject_value(&self, tag: u32, code: Code, predicate: &str) -> Rejection {
        let value = truncate_text(self.find_text(tag).unwrap_or_default());
        Rejection::new(code, format!("tag {tag} with the value {value:?} {predicate}"))
    }

    fn check_value(&self, tag: u32, code: Code, allowed: &[&str]) -> Result<(), Rejection> {
        match self.find_text(tag).is_none_or(|value| allowed.contains(&value)) {
            true => Ok(()),
            false => Err(self.reject_value(tag, code, "is not supported")),
        }
    }

    fn check_child_count(&self, count_tag: u32) -> Result<(), Rejection> {
        let count = self.children.len();
        match parse_integer(self.find_text(count_tag).unwrap_or("0").as_bytes()) {
            Some(declared) if declared == count as u64 => Ok(()),
            _ => {
                let predicate = format!("does not count its group's entries, which are {count}");
                Err(self.reject_value(count_tag, Code::Other, &predicate))
            }
        }
    }
}

/// Assigns each field to the latest entry of its level. An entry starts at its first tag, so
/// neither an unknown tag nor the order of the others can end a group or merge two entries.
fn build_entries<'a>(message: &Message<'a>) -> Result<Entry<'a>, Rejection> {
    let mut report = Entry::default();
    for &Field { tag, value } in &message.fields {
        let TagUse::Read(level) = classify_tag(tag) else { continue };
        let reject = |predicate| Rejection::new(Code::Other, format!("tag {tag} {predicate}"));
        let mut entry = &mut report;
        for first_tag in [54, 448].into_iter().take(level as usize) {
            if tag == first_tag {
                entry.children.push(Entry::default());
            }
            entry = (entry.children.last_mut())
                .ok_or_else(|| reject("precedes the first tag of its repeating group's entry"))?;
        }
        if entry.find_text(tag).is_some() {
            return Err(reject("appears more than once"));
        }
        entry.fields.push((tag, str::from_utf8(value).map_err(|_| reject("is not UTF-8"))?));
    }
    report.check_child_count(552)?;
    report.children.iter().try_for_each(|side| side.check_child_count(453))?;
    Ok(report)
}

/// Rejects the first field that Kairn neither reads nor can disregard.
fn check_unread_fields(message: &Message, ignored_tags: &[u32]) -> Result<(), Rejection> {
    for &Field { tag, value } in &message.fields {
        let get_text = || -> Cow<str> { String::from_utf8_lossy(value) };
        let is_supported = match classify_tag(tag) {
            TagUse::Read(_) | TagUse::Informational => true,
            TagUse::Restricted(values) => values.contains(&&*get_text()),
            TagUse::Factor => parse_scaled(&get_text(), 0) == Ok(1),
            TagUse::Unsupported => false,
        };
        if !is_supported && !ignored_tags.contains(&tag) {
            let code = if tag == 828 { Code::TransactionType } else { Code::Unsupported };
            let text = format!(
                "tag {tag} with the value {:?} can change the meaning of the trade, and Kairn \
                 cannot honour it",
                truncate_text(&get_text())
            );
            return Err(Rejection::new(code, text));
        }
    }
    Ok(())
}

/// Returns whether `TradeReportTransType`, `TradeReportType` or `ExecType` asks to cancel.
pub fn is_cancellation(message: &Message) -> bool {
    message.find_value(487) == Some(b"1")
        || message.find_value(856) == Some(b"6")
        || matches!(message.find_value(150), Some(b"4" | b"H"))
}

/// `message` must be an AE without a defect. `today` is from [`crate::BusinessDate::get_today`].
pub fn read_report(
    message: &Message,
    mapper: &TradeMapper,
    ignored_tags: &[u32],
    today: TradeDate,
) -> Result<Instruction, Rejection> {
    let report = build_entries(message)?;
    report.check_value(487, Code::TransactionType, &["0", "1"])?;
    report.check_value(856, Code::TransactionType, &["0", "6"])?;
    report.check_value(150, Code::TransactionType, &["0", "F", "4", "H"])?;
    check_unread_fields(message, ignored_tags)?;
    if report.find_text(60).is_some_and(|time| !is_timestamp(time.as_bytes())) {
        return Err(report.reject_value(60, Code::Other, "is not a UTC timestamp"));
    }
    let reference = report.find_text(880).ok_or_else(|| {
        let text = "TrdMatchID (880) is missing: both parties must name the trade by one common \
            reference, such as the UTI. Under each party's own TradeReportID it could settle twice";
        Rejection::new(Code::Reference, text)
    })?;
    let trade_date = report.find_date(75, Code::TradeDate)?;
    let trade_date =
        trade_date.ok_or_else(|| Rejection::new(Code::TradeDate, "TradeDate (75) is missing"))?;
    if is_cancellation(message) {
        return read_cancellation(&report, mapper, reference, trade_date).map(Instruction::Cancel);
    }
    check_new_trade(&report)?;
    let parties = read_parties(&report, mapper)?;
    let amount = read_amount(&report, mapper)?;
    let payment = amount.ok_or_else(|| {
        let text = "the report needs NetMoney (118), SettlCurrAmt (119) or GrossTradeAmt (381): \
            Kairn does not compute the amount from a price";
        Rejection::new(Code::Amount, text)
    })?;
    let fields = TradeFields {
        reference,
        is_common_reference: true,
        trade_date,
        side: parties.side,
        own_bic: parties.own_bic,
        counterparty: parties.counterparty,
        isin: find_isin(&report).ok_or_else(|| {
            let text = "SecurityID (48) must be an ISIN, with SecurityIDSource (22) 4";
            Rejection::new(Code::Instrument, text)
        })?,
        quantity: report.require_text(32, "LastQty", Code::Quantity)?,
        is_face_amount: false,
        payment: Some(payment),
        options: SettlementOptions {
            settlement_date: report.find_date(64, Code::SettlementDate)?,
            ..SettlementOptions::default()
        },
    };
    mapper.map_trade(&fields, today).map(Instruction::New)
}

fn find_isin<'a>(report: &Entry<'a>) -> Option<&'a str> {
    report.find_text(48).filter(|_| report.find_text(22) == Some("4"))
}

/// The terms that the report has must be the trade's, so that it cannot cancel more than it says.
fn read_cancellation(
    report: &Entry,
    mapper: &TradeMapper,
    reference: &str,
    trade_date: TradeDate,
) -> Result<Cancellation, Rejection> {
    if reference.len() > MAX_CANCELLED_ID_BYTES {
        return Err(report.reject_value(880, Code::Reference, "is longer than any trade_id"));
    }
    let has_parties = report.children.iter().any(|side| !side.children.is_empty());
    let parties = has_parties.then(|| read_parties(report, mapper)).transpose()?;
    let side = match (&parties, report.children.as_slice()) {
        (Some(parties), _) => Some(parties.side),
        (None, [side]) => Some(read_side(side)?),
        _ => None,
    };
    let amount = read_amount(report, mapper)?;
    Ok(Cancellation {
        target: TradeTarget::Id(reference.to_owned()),
        trade_number: None,
        trade_date: Some(trade_date),
        counterparty: parties.map(|parties| parties.counterparty.to_owned()),
        side,
        isin: find_isin(report).map(str::to_owned),
        quantity: report.find_text(32).map(|text| mapper.parse_quantity(text)).transpose()?,
        amount: amount.map(|(text, currency)| mapper.parse_amount(text, currency)).transpose()?,
    })
}

fn check_new_trade(report: &Entry) -> Result<(), Rejection> {
    // OrdStatus: partially filled, or filled.
    report.check_value(39, Code::TransactionType, &["1", "2"])?;
    if report.find_text(572).is_some() {
        let predicate = "amends an earlier report; cancel that trade, and report a new one";
        return Err(report.reject_value(572, Code::TransactionType, predicate));
    }
    if report.find_text(167).is_some_and(|kind| UNSUPPORTED_SECURITY_TYPES.contains(&kind)) {
        return Err(report.reject_value(167, Code::TransactionType, "is not an outright trade"));
    }
    // SettlDate overrides SettlType, unless that makes the date conditional.
    match (report.find_text(63), report.find_text(64)) {
        (None | Some("0" | "1"), _) | (Some("2" | "3" | "4" | "5" | "6" | "9"), Some(_)) => Ok(()),
        _ => {
            let predicate = "does not fix the settlement date; give SettlDate (64), and a SettlType without a condition";
            Err(report.reject_value(63, Code::SettlementDate, predicate))
        }
    }
}

struct Parties<'a> {
    side: Side,
    own_bic: Option<&'a str>,
    counterparty: &'a str,
}

fn read_side(side: &Entry) -> Result<Side, Rejection> {
    match side.find_text(54) {
        Some("1" | "3") => Ok(Side::Buy),
        Some("2" | "4" | "5" | "6") => Ok(Side::Sell),
        _ => Err(side.reject_value(54, Code::TransactionType, "is neither a buy nor a sell")),
    }
}

/// Returns the BIC of the side's party with the first of `roles` that it has.
fn find_firm<'a>(side: &Entry<'a>, roles: [&str; 2]) -> Result<Option<&'a str>, Rejection> {
    for role in roles {
        let mut parties = side.children.iter().filter(|party| party.find_text(452) == Some(role));
        let Some(party) = parties.next() else { continue };
        if parties.next().is_some() || party.find_text(447) != Some("B") {
            let text = format!(
                "a side must have one party with PartyRole (452) {role}, and name it by its BIC, \
                 with PartyIDSource (447) B"
            );
            return Err(Rejection::new(Code::Party, text));
        }
        return Ok(party.find_text(448));
    }
    Ok(None)
}

/// A side's firm is its clearing firm, or else its executing firm. The other firm is its contra
/// clearing firm, or else its contra firm, or the firm of the other side.
fn read_parties<'a>(report: &Entry<'a>, mapper: &TradeMapper) -> Result<Parties<'a>, Rejection> {
    let reject = |text: &str| Rejection::new(Code::Party, text);
    let (first, second) = match report.children.as_slice() {
        [first] => (first, None),
        [first, second] if read_side(first)? != read_side(second)? => (first, Some(second)),
        _ => return Err(reject("NoSides (552) must have one side, or one buy and one sell")),
    };
    for party in report.children.iter().flat_map(|side| &side.children) {
        let role = parse_integer(party.require_text(452, "PartyRole", Code::Party)?.as_bytes());
        if !role.is_some_and(|it| [1, 4, 17, 18].contains(&it) || INFORMATIONAL_ROLES.contains(&it))
        {
            let predicate = "names a party to the settlement that Kairn cannot honour";
            return Err(party.reject_value(452, Code::Party, predicate));
        }
    }
    let find_owner = |side: Option<&Entry<'a>>, other: Option<&Entry<'a>>| {
        let firm = side.map_or(Ok(None), |side| find_firm(side, ["4", "1"]))?;
        match (firm, other.map_or(Ok(None), |other| find_firm(other, ["18", "17"]))?) {
            (Some(firm), Some(contra)) if normalize_bic(firm) != normalize_bic(contra) => {
                Err(reject("the contra firm of one side is not the firm of the other"))
            }
            (firm, contra) => Ok(firm.or(contra)),
        }
    };
    let firms = (find_owner(Some(first), second)?, find_owner(second, Some(first))?);
    let (own_side, own_bic, counterparty) = match (second, firms) {
        (Some(second), (Some(other), Some(own))) if mapper.is_own_bic(own) => {
            (second, Some(own), other)
        }
        (_, (Some(own), Some(other))) => (first, Some(own), other),
        // With OnBehalfOfCompID, the side may be that of a third party.
        (None, (None, Some(other))) if report.find_text(115).is_none() => (first, None, other),
        _ => {
            return Err(reject(
                "the report must name both parties by BIC, with PartyRole (452) 1 or 4 for a \
                 side's own firm, and 17 or 18 for its contra firm",
            ));
        }
    };
    own_side.find_text(1).map_or(Ok(()), |account| mapper.check_account(account))?;
    Ok(Parties { side: read_side(own_side)?, own_bic, counterparty })
}

/// Returns the text of the cash amount, and its currency. All that the sides state must agree.
fn read_amount<'a>(
    report: &Entry<'a>,
    mapper: &TradeMapper,
) -> Result<Option<(&'a str, &'a str)>, Rejection> {
    let list_values = |tags: &'static [u32]| {
        let fields = report.children.iter().flat_map(|side| &side.fields);
        fields.filter(|field| tags.contains(&field.0)).map(|field| field.1)
    };
    let is_net = list_values(&[118, 119]).next().is_some();
    let mut amounts = list_values(if is_net { &[118, 119] } else { &[381] });
    let Some(amount) = amounts.next() else { return Ok(None) };
    if !is_net && list_values(&ADJUSTMENT_TAGS).any(|value| parse_scaled(value, 0) != Ok(0)) {
        let text = "with accrued interest, commission or fees, the report needs NetMoney (118)";
        return Err(Rejection::new(Code::Amount, text));
    }
    let mut currencies = list_values(&[15, 120]);
    let currency = currencies.next().filter(|first| currencies.all(|other| other == *first));
    let currency = currency.ok_or_else(|| {
        let text = "the report must name one currency, in Currency (15) or SettlCurrency (120)";
        Rejection::new(Code::Currency, text)
    })?;
    for other in amounts {
        if mapper.parse_amount(other, currency)? != mapper.parse_amount(amount, currency)? {
            let [amount, other] = [amount, other].map(truncate_text);
            let text = format!("the report has two different amounts, {amount} and {other}");
            return Err(Rejection::new(Code::Amount, text));
        }
    }
    Ok(Some((amount, currency)))
}
