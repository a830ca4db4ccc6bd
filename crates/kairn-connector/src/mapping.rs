//! The rules by which the fields of any message become a trade.
//!
//! A quantity is a whole number. For a bond it is the face amount in whole units of the bond's
//! currency: a face amount of 500 is the quantity 500. An amount is the total cash, in major units.

use kairn_member_api::types::{TradeKindView, TradeRequest, U64};
use kairn_protocol::{
    TradeDate, get_minor_unit_digits, normalize_bic, parse_bic, parse_isin, parse_trade_id,
};

use crate::{
    decimal::parse_scaled,
    model::{NewTrade, Rejection, RejectionCode as Code, Side},
};

/// The text of a new trade, as a reader found it.
#[derive(Clone, Copy, Debug)]
pub struct TradeFields<'a> {
    /// It becomes the `trade_id`.
    pub reference: &'a str,
    /// Whether `reference` comes from a field that both parties fill alike, such as the UTI.
    pub is_common_reference: bool,
    pub trade_date: TradeDate,
    pub side: Side,
    /// The BIC that the message gives for the member's own side, if any.
    pub own_bic: Option<&'a str>,
    pub counterparty: &'a str,
    pub isin: &'a str,
    pub quantity: &'a str,
    pub is_face_amount: bool,
    /// The amount and its currency, unless the delivery is free of payment.
    pub payment: Option<(&'a str, &'a str)>,
    pub options: SettlementOptions,
}

/// How a message asks for its trade to settle. The default is at once, and in full.
#[derive(Clone, Copy, Debug, Default)]
pub struct SettlementOptions {
    pub settlement_date: Option<TradeDate>,
    pub is_held: bool,
    pub allows_partial: bool,
}

impl SettlementOptions {
    /// Returns the trade's `settlement_date`. Every ISO 20022 message has a date, so one that equals
    /// `trade_date` becomes none: it then matches a submission that gives no date.
    fn map_date(
        &self,
        trade_date: TradeDate,
        today: TradeDate,
    ) -> Result<Option<TradeDate>, Rejection> {
        let reject = |text| Err(Rejection::new(Code::SettlementDate, text));
        match self.settlement_date {
            Some(date) if date < trade_date => {
                reject(format!("settlement date {date} is before trade date {trade_date}"))
            }
            Some(date) if date == trade_date && date > today => reject(format!(
                "settlement date {date} is the trade date, which means at once, but is after the \
                 business date {today}; send the message on that date"
            )),
            date => Ok(date.filter(|date| *date > trade_date)),
        }
    }
}

/// What the mapping must know of the member.
#[derive(Clone, Debug)]
pub struct TradeMapper {
    bic: String,
    currency: String,
    accounts: Vec<String>,
}

impl TradeMapper {
    /// `bic` and `currency` come from the node's status. `accounts` are the ids by which the back
    /// office names the member's one account, apart from `bic`.
    pub fn new(bic: &str, currency: &str, accounts: &[String]) -> Self {
        Self { bic: bic.to_owned(), currency: currency.to_owned(), accounts: accounts.to_vec() }
    }

    pub fn get_bic(&self) -> &str {
        &self.bic
    }

    pub fn is_own_bic(&self, bic: &str) -> bool {
        normalize_bic(bic) == normalize_bic(&self.bic)
    }

    /// Rejects an account that may be a client's, which the trade would not be booked to.
    pub fn check_account(&self, account: &str) -> Result<(), Rejection> {
        if self.is_own_bic(account) || self.accounts.iter().any(|known| known == account) {
            return Ok(());
        }
        let account = truncate_text(account);
        let text = format!(
            "account {account:?} is unknown: {} has one account; if this id names it, declare \
             the id with --account or in `accounts`",
            self.bic
        );
        Err(Rejection::new(Code::Account, text))
    }

    pub fn parse_quantity(&self, text: &str) -> Result<u64, Rejection> {
        parse_positive(text, 0, "quantity", Code::Quantity)
    }

    /// Returns the amount in minor units.
    pub fn parse_amount(&self, text: &str, currency: &str) -> Result<u64, Rejection> {
        if currency != self.currency {
            let currency = truncate_text(currency);
            let text = format!("currency {currency:?} is not the network's, {}", self.currency);
            return Err(Rejection::new(Code::Currency, text));
        }
        parse_positive(text, get_minor_unit_digits(currency), "amount", Code::Amount)
    }

    /// `today` is from [`crate::BusinessDate::get_today`].
    pub fn map_trade(&self, fields: &TradeFields, today: TradeDate) -> Result<NewTrade, Rejection> {
        let reject = |code, name, error| Rejection::new(code, format!("{name} {error}"));
        let settlement_date = fields.options.map_date(fields.trade_date, today)?;
        parse_trade_id(fields.reference)
            .map_err(|error| reject(Code::Reference, "reference", error))?;
        parse_bic(fields.counterparty)
            .map_err(|error| reject(Code::Party, "counterparty", error))?;
        parse_isin(fields.isin).map_err(|error| reject(Code::Instrument, "ISIN", error))?;
        if let Some(bic) = fields.own_bic.filter(|bic| !self.is_own_bic(bic)) {
            let bic = truncate_text(bic);
            let text = format!("the instructing party is {bic:?}, but this member is {}", self.bic);
            return Err(Rejection::new(Code::Party, text));
        }
        let (buyer, seller) = match fields.side {
            Side::Buy => (self.bic.as_str(), fields.counterparty),
            Side::Sell => (fields.counterparty, self.bic.as_str()),
        };
        let quantity = self.parse_quantity(fields.quantity)?;
        let amount =
            fields.payment.map(|(text, currency)| self.parse_amount(text, currency)).transpose()?;
        Ok(NewTrade {
            request: TradeRequest {
                trade_id: fields.reference.to_owned(),
                trade_date: fields.trade_date.to_string(),
                buyer: buyer.to_owned(),
                seller: seller.to_owned(),
                isin: fields.isin.to_owned(),
                quantity: U64(quantity),
                amount: U64(amount.unwrap_or(0)),
                settlement_date: settlement_date.map(|date| date.to_string()),
                kind: if amount.is_some() { TradeKindView::Dvp } else { TradeKindView::Free },
                allows_partial: fields.options.allows_partial,
                hold: fields.options.is_held,
                ..TradeRequest::default()
            },
            trade_date: fields.trade_date,
            side: fields.side,
            has_common_reference: fields.is_common_reference,
            is_face_amount: fields.is_face_amount,
            settlement_date: fields.options.settlement_date,
        })
    }
}

fn parse_positive(text: &str, scale: u32, name: &str, code: Code) -> Result<u64, Rejection> {
    let predicate = match parse_scaled(text, scale) {
        Ok(0) => "is zero".to_owned(),
        Ok(value) => return Ok(value),
        Err(error) => error.to_string(),
    };
    Err(Rejection::new(code, format!("{name} {:?} {predicate}", truncate_text(text))))
}

/// Checks an id that a user declares for the member's account, which every format must carry.
pub fn parse_account_id(text: &str) -> Result<String, String> {
    match (1..=34).contains(&text.chars().count()) && !text.contains(char::is_control) {
        true => Ok(text.to_owned()),
        false => Err(format!("account {text:?} is not 1 to 34 printable characters")),
    }
}

/// Returns as much of a message's `text` as a reason quotes.
pub fn truncate_text(text: &str) -> &str {
    const MAX_QUOTED_BYTES: usize = 52;
    &text[..text.floor_char_boundary(MAX_QUOTED_BYTES)]
}

#[cfg(test)]
mod tests {
    use super::*;

    const TODAY: TradeDate = TradeDate(20_826);
    const FIELDS: TradeFields = TradeFields {
        reference: "T-1",
        is_common_reference: true,
        trade_date: TradeDate(20_824),
        side: Side::Sell,
        own_bic: Some("BANKDEFFXXX"),
        counterparty: "BANKFRPP",
        isin: "DE0007164600",
        quantity: "500.00",
        is_face_amount: true,
        payment: Some(("536.3", "EUR")),
        options: SettlementOptions {
            settlement_date: Some(TODAY),
            is_held: false,
            allows_partial: false,
        },
    };

    fn map_trade(fields: TradeFields) -> Result<NewTrade, Rejection> {
        TradeMapper::new("BANKDEFF", "EUR", &[]).map_trade(&fields, TODAY)
    }

    #[test]
    fn maps_face_amount_to_quantity_and_amount_to_minor_units() {
        let request = map_trade(FIELDS).unwrap().request;
        assert_eq!((request.quantity, request.amount), (U64(500), U64(53_630)));
        assert_eq!((&*request.buyer, &*request.seller), ("BANKFRPP", "BANKDEFF"));
        assert_eq!(request.trade_date, "2027-01-06");
    }

    fn set_settlement_date(day: u16) -> TradeFields<'static> {
        let settlement_date = Some(TradeDate(day));
        TradeFields { options: SettlementOptions { settlement_date, ..FIELDS.options }, ..FIELDS }
    }

    #[test]
    fn settlement_date_is_a_term_unless_it_is_the_trade_date() {
        let map_date = |day| map_trade(set_settlement_date(day)).unwrap().request.settlement_date;
        assert_eq!(map_date(20_824), None);
        assert_eq!(map_date(20_825).as_deref(), Some("2027-01-07"));
        assert_eq!(map_date(20_830).as_deref(), Some("2027-01-12"));
    }

    #[test]
    fn rejects_each_field_with_its_code() {
        for (fields, expected) in [
            (set_settlement_date(20_823), Code::SettlementDate),
            (
                TradeFields { trade_date: TradeDate(20_827), ..set_settlement_date(20_827) },
                Code::SettlementDate,
            ),
            (TradeFields { reference: "T-1 ", ..FIELDS }, Code::Reference),
            (TradeFields { own_bic: Some("BANKGB2L"), ..FIELDS }, Code::Party),
            (TradeFields { counterparty: "338-3", ..FIELDS }, Code::Party),
            (TradeFields { isin: "DE0007164601", ..FIELDS }, Code::Instrument),
            (TradeFields { quantity: "500.5", ..FIELDS }, Code::Quantity),
            (TradeFields { payment: Some(("0.00", "EUR")), ..FIELDS }, Code::Amount),
            (TradeFields { payment: Some(("1", "GBP")), ..FIELDS }, Code::Currency),
        ] {
            assert_eq!(map_trade(fields).unwrap_err().code, expected, "{fields:?}");
        }
    }

    #[test]
    fn accepts_only_the_bic_and_declared_ids_as_account() {
        let mapper = TradeMapper::new("BANKDEFF", "EUR", &["1099".to_owned()]);
        assert_eq!(mapper.check_account("1099"), Ok(()));
        assert_eq!(mapper.check_account("BANKDEFFXXX"), Ok(()));
        assert_eq!(mapper.check_account("CLIENT-7").unwrap_err().code, Code::Account);
    }
}
