//! Checks the columns and title rows that a command does not read against what it would do.

use kairn_member::api::types::{AgreementModeView, InstructionKind};
use kairn_platform::Environment;
use kairn_protocol::{
    IssuerId, TradeDate, is_valid_bic, is_valid_isin, normalize_bic, parse_amount, parse_trade_date,
};
use kairn_table::{InputError, Row, Table, TitleRow, normalize_name};

use super::{
    dates::parse_earliest_date,
    instruction_flags::{InstructionFlag, parse_instruction_flag},
    price::Price,
    title_labels::{list_inner_values, list_labelled_dates, list_labelled_values},
    totals::{Cell, Measure},
};

/// What a command would do with one row. A column is not checked against a term that is `None`.
#[derive(Default)]
pub struct Terms<'a> {
    /// Whether `amount` counts units of an instrument, so that a currency can only be its denomination.
    pub is_securities_only: bool,
    /// Present if the row names an existing trade, whose terms the file may repeat.
    pub instruction: Option<InstructionKind>,
    /// Whether the row is a deposit whose file has no `reference` column.
    pub lacks_reference: bool,
    /// Present for an agreement. Without a mode, the agreement keeps its own.
    pub agreement_mode: Option<Option<AgreementModeView>>,
    /// The buyer and the seller, unless the command reads those columns itself.
    pub parties: Option<[&'a str; 2]>,
    pub direction: Option<Direction>,
    pub trade_date: Option<TradeDate>,
    pub counterparty: Option<&'a str>,
    /// An ISIN or the currency code.
    pub asset: Option<&'a str>,
    pub issuer: Option<IssuerId>,
    pub quantity: Option<u64>,
    pub amount: Option<u64>,
}

/// The submitting member's side of a trade, or the sign of a deposit.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Direction {
    Buy,
    Sell,
    Credit,
    Debit,
}

/// What a column states, judged by its name.
#[derive(Clone, Copy, PartialEq, Eq)]
enum ColumnKind {
    Currency,
    EffectiveDate,
    EndDate,
    TradeDate,
    Direction,
    /// A name such as `type`, whose value may be a direction or something unrelated.
    Type,
    Status,
    /// A flag that must be false, such as `cancelled`.
    BlockingFlag,
    /// A flag that must be true, such as `approved`.
    RequiredFlag,
    /// A required flag that also states the mode of an agreement.
    MatchedFlag,
    PaymentType,
    Price,
    Amount,
    Quantity,
    Counterparty,
    Instrument,
    Issuer,
    Buyer,
    Seller,
    /// What may identify a deposit, such as `Payment Reference`.
    Reference,
    /// What may be the mode of an agreement.
    Mode,
    /// Like `Other`, but a future date is harmless, as in `maturity`.
    UnrelatedDate,
    Other,
}

/// The codes that are recognised outside a currency column.
const COMMON_CURRENCIES: [&str; 24] = [
    "AUD", "BRL", "CAD", "CHF", "CNH", "CNY", "CZK", "DKK", "EUR", "GBP", "GBX", "HKD", "HUF",
    "INR", "JPY", "KRW", "MXN", "NOK", "NZD", "PLN", "SEK", "SGD", "USD", "ZAR",
];

/// Knows the usual English names, and those of FIX and ISO 20022.
fn classify_column(name: &str) -> ColumnKind {
    match classify_name(name) {
        ColumnKind::Other => split_words(name).iter().find_map(|word| classify_word(word)),
        kind => Some(kind),
    }
    .or_else(|| classify_without_suffix(name))
    .unwrap_or(ColumnKind::Other)
}

/// Classifies `Cancelled (Y/N)`, `Value Date [YYYYMMDD]` or `Price (EUR)`. Any other suffix can change
/// the meaning or the unit, as in `Hold (reason)` or `Price (%)`, and any other kind would not refuse a
/// future date, as `Other` does.
fn classify_without_suffix(name: &str) -> Option<ColumnKind> {
    use ColumnKind::*;
    let name = name.trim_end_matches([' ', '?', ':']).strip_suffix([')', ']'])?;
    let (stem, suffix) = name.rsplit_once(['(', '['])?;
    let (kind, suffix) = (classify_name(stem), suffix.trim());
    let is_date_format = normalize_name(suffix).chars().all(|it| matches!(it, 'y' | 'm' | 'd'));
    let is_format = match kind {
        BlockingFlag | RequiredFlag | MatchedFlag | Direction | Type | Status | Mode => {
            !is_date_format && (suffix.contains('/') || suffix.contains(" or "))
        }
        EffectiveDate => is_date_format,
        Price => is_common_currency(suffix) || matches!(suffix, "€" | "£" | "$"),
        _ => false,
    };
    is_format.then_some(kind)
}

fn is_common_currency(word: &str) -> bool {
    COMMON_CURRENCIES.iter().any(|code| code.eq_ignore_ascii_case(word))
}

fn classify_word(word: &str) -> Option<ColumnKind> {
    let has_prefix = |prefixes: &[&str]| prefixes.iter().any(|it| word.starts_with(it));
    if has_prefix(&["matur", "coupon", "redemption", "dividend"]) {
        Some(ColumnKind::UnrelatedDate)
    } else if (has_prefix(&["ref"]) && word != "refund")
        || word.ends_with("ref")
        || word.contains("referen")
    {
        Some(ColumnKind::Reference)
    } else {
        word.ends_with("mode").then_some(ColumnKind::Mode)
    }
}

/// Returns the words of `Payment Ref`, `payment_ref` or `paymentRef`, in lower case.
pub(super) fn split_words(name: &str) -> Vec<String> {
    let (mut spaced, mut is_after_lower_case) = (String::new(), false);
    for character in name.chars().filter(|character| *character != '\'') {
        spaced.extend((is_after_lower_case && character.is_uppercase()).then_some(' '));
        spaced.push(character.to_ascii_lowercase());
        is_after_lower_case = character.is_lowercase();
    }
    let words = spaced.split(|character: char| !character.is_alphanumeric());
    words.filter(|word| !word.is_empty()).map(str::to_owned).collect()
}

fn classify_name(name: &str) -> ColumnKind {
    let mut name = normalize_name(name);
    for spelling in ["settlement", "sttlm", "settl"] {
        name = name.replace(spelling, "settle").replace("settlee", "settle");
    }
    let mut suffixes = ["indicator", "flag", "code"].iter();
    match suffixes.find_map(|suffix| name.strip_suffix(suffix)).unwrap_or(&name) {
        name if name.contains("currency") || name.contains("ccy") => ColumnKind::Currency,
        "cur" | "curr" | "crncy" | "settlecur" | "settlecurr" => ColumnKind::Currency,
        name if name.ends_with("settledate") => ColumnKind::EffectiveDate,
        "settledt" | "settleday" | "settdate" | "setdate" | "settleon" | "settlecycle" | "isd"
        | "sd" | "valuedate" | "valuedt" | "valdate" | "valdt" | "paymentdate" | "paydate"
        | "deliverydate" | "duedate" | "effectivedate" | "effectivefrom" | "startdate"
        | "validfrom" | "listingdate" => ColumnKind::EffectiveDate,
        "enddate" | "validto" | "validuntil" | "expiry" | "expires" | "expirydate"
        | "expirationdate" | "repurchasedate" => ColumnKind::EndDate,
        "calldate" | "firstcalldate" | "nextcalldate" | "putdate" | "exdate" | "recorddate"
        | "interestdate" | "nextinterestdate" | "resetdate" | "nextresetdate" => {
            ColumnKind::UnrelatedDate
        }
        "date" | "tradedate" | "td" | "tradedt" | "traddt" | "trddate" | "tradeday"
        | "tradingdate" | "dealdate" | "executiondate" | "transactiondate" => ColumnKind::TradeDate,
        "side" | "ourside" | "tradeside" | "direction" | "buysell" | "buyorsell" | "bs"
        | "movementtype" | "sctiesmvmnttp" | "creditdebit" | "debitcredit" | "cdtdbtind"
        | "drcr" | "crdr" | "dc" | "sign" => ColumnKind::Direction,
        "type" | "tradetype" | "transactiontype" | "txntype" | "instructiontype" | "entrytype"
        | "kind" | "action" | "operation" | "movement" => ColumnKind::Type,
        name if name.ends_with("status") => ColumnKind::Status,
        "state" | "tradestate" => ColumnKind::Status,
        "payment" | "pmt" | "paymenttype" | "paytype" | "settletype" | "settlemethod"
        | "deliverytype" | "dvpfop" => ColumnKind::PaymentType,
        "price" | "px" | "unitprice" | "tradeprice" | "dealprice" | "executionprice"
        | "settleprice" | "priceperunit" | "lastpx" | "avgpx" | "averageprice" => ColumnKind::Price,
        "amount" | "amt" | "netamount" | "netamt" | "netmoney" | "settleamount" | "settleamt"
        | "cashamount" | "totalamount" | "consideration" | "netconsideration" => ColumnKind::Amount,
        "quantity" | "qty" | "settlequantity" | "settleqty" | "lastqty" | "shares" | "units" => {
            ColumnKind::Quantity
        }
        "counterparty" | "counterpartybic" | "cpty" | "beneficiary" => ColumnKind::Counterparty,
        "isin" | "asset" | "instrument" | "instrumentid" | "security" | "securityid" => {
            ColumnKind::Instrument
        }
        "issuer" | "issuerid" => ColumnKind::Issuer,
        "buyer" | "buyerbic" => ColumnKind::Buyer,
        "seller" | "sellerbic" => ColumnKind::Seller,
        "id" | "paymentid" | "pmtid" | "paymentno" | "paymentnumber" | "depositid"
        | "transferid" | "transactionid" | "txid" | "txnid" | "instructionid" | "instrid"
        | "endtoendid" | "e2eid" | "msgid" | "messageid" | "uetr" | "trn" => ColumnKind::Reference,
        "trusted" | "trust" | "matching" => ColumnKind::Mode,
        name => match name.strip_prefix("is").unwrap_or(name) {
            "settled" | "test" => ColumnKind::BlockingFlag,
            name if is_blocking_keyword(name) => ColumnKind::BlockingFlag,
            "matched" => ColumnKind::MatchedFlag,
            "active" | "enabled" | "confirmed" | "approved" | "dvp" | "againstpayment" => {
                ColumnKind::RequiredFlag
            }
            _ => ColumnKind::Other,
        },
    }
}

/// Above the header, an amount is a total, and a date may be that of the export or its period.
fn classify_title(name: &str) -> ColumnKind {
    match classify_column(name) {
        ColumnKind::Amount | ColumnKind::Quantity | ColumnKind::EndDate => {
            ColumnKind::UnrelatedDate
        }
        _ if normalize_name(name) == "date" => ColumnKind::UnrelatedDate,
        kind => kind,
    }
}

/// Returns whether `keyword`, in any column, says that the row must not take effect as it would.
#[rustfmt::skip]
fn is_blocking_keyword(keyword: &str) -> bool {
    matches!(keyword,
        "cancel" | "cancelled" | "canceled" | "cancellation" | "canc" | "cxl" | "void" | "voided"
        | "delete" | "deleted" | "reversal" | "reversed" | "rejected" | "hold" | "held" | "onhold"
        | "donotsettle" | "revoke" | "revoked" | "delist" | "delisted" | "fop" | "freeofpayment")
}

#[rustfmt::skip]
fn is_live_status(keyword: &str) -> bool {
    matches!(keyword,
        "new" | "newm" | "open" | "active" | "live" | "valid" | "validated" | "ok" | "ready"
        | "pending" | "unsettled" | "matched" | "mach" | "confirmed" | "affirmed" | "agreed"
        | "approved" | "accepted" | "released" | "instructed" | "executed" | "filled" | "traded"
        | "done" | "booked" | "allocated" | "listed")
}

#[rustfmt::skip]
fn is_against_payment(keyword: &str) -> bool {
    matches!(keyword,
        "dvp" | "rvp" | "dap" | "rap" | "apmt" | "againstpayment" | "versuspayment"
        | "deliveryversuspayment" | "deliveryvspayment" | "receiveversuspayment" | "cash" | "t0")
}

pub(super) fn is_placeholder(value: &str) -> bool {
    matches!(value, "" | "-") || matches!(&*normalize_name(value), "na" | "null" | "none")
}

pub(super) fn parse_flag(keyword: &str) -> Option<bool> {
    match keyword {
        "y" | "yes" | "t" | "true" | "1" => Some(true),
        "n" | "no" | "f" | "false" | "0" => Some(false),
        _ => None,
    }
}

fn parse_direction(keyword: &str) -> Option<Direction> {
    Some(match keyword {
        "b" | "1" | "buy" | "buyi" | "buyer" | "bought" | "purchase" | "receive" | "rece" => {
            Direction::Buy
        }
        "s" | "2" | "sell" | "seller" | "sold" | "sale" | "deliver" | "deli" => Direction::Sell,
        "c" | "cr" | "crdt" | "credit" | "deposit" | "in" => Direction::Credit,
        "d" | "dr" | "dbit" | "debit" | "withdraw" | "withdrawal" | "redemption" | "out" => {
            Direction::Debit
        }
        _ => return None,
    })
}

fn describe_direction(direction: Direction) -> &'static str {
    match direction {
        Direction::Buy => "the submitting member is the buyer",
        Direction::Sell => "the submitting member is the seller",
        Direction::Credit => "the row would credit the member",
        Direction::Debit => "the row would debit the member",
    }
}

/// A row above the header. `Currency: USD` and `Currency,USD` have a name and a value. Any other
/// row has its text as both.
pub(super) struct Title {
    pub(super) line: u64,
    pub(super) name: String,
    pub(super) value: String,
}

fn list_title_items(TitleRow { line, fields, .. }: &TitleRow) -> Vec<(Title, ColumnKind)> {
    use ColumnKind::*;
    let classify = |(name, value): (&str, _)| (name.to_owned(), value, classify_title(name));
    let values = list_labelled_values(fields);
    // The last word of a longer label, as in `Account ID`, must not count as any other kind.
    let inner_values = (values.iter().flat_map(|it| list_inner_values(it.1)).map(classify)).filter(
        |(_, value, kind)| match kind {
            BlockingFlag => value.starts_with(char::is_alphabetic),
            kind => matches!(kind, Status | Direction),
        },
    );
    let dates = list_labelled_dates(fields, |it| classify_name(it) == EffectiveDate);
    let dates = dates.into_iter().filter(|(name, _)| {
        normalize_name(name).ends_with("valuedate") || classify_column(name) != UnrelatedDate
    });
    // `Other` refuses a future date, and accepts a past one that is not in ISO form.
    let dates = dates.map(|(name, date)| {
        (name, date, parse_earliest_date(date).map_or(EffectiveDate, |_| Other))
    });
    let items = values.iter().copied().map(classify).chain(inner_values).chain(dates);
    items
        .map(|(name, value, kind)| (Title { line: *line, name, value: value.into() }, kind))
        .collect()
}

pub(super) struct ExtraColumns {
    /// The index in a row, the name and the kind of each column.
    columns: Vec<(usize, String, ColumnKind)>,
    /// Each is checked like a column that has the same value in every row.
    titles: Vec<(Title, ColumnKind)>,
    /// The labels and values within the titles. They are checked likewise, and state no totals.
    title_items: Vec<(Title, ColumnKind)>,
    currency: String,
    today: TradeDate,
}

impl ExtraColumns {
    pub(super) fn new(table: &Table, ignored_names: &[String], currency: &str) -> Self {
        let is_checked =
            |name: &str| !ignored_names.iter().any(|it| normalize_name(it) == normalize_name(name));
        let columns = (table.get_extra_columns().iter())
            .filter(|(_, name)| is_checked(name))
            .map(|(index, name)| (*index, name.clone(), classify_column(name)));
        let titles =
            table.get_title_rows().iter().filter_map(|TitleRow { line, fields, .. }| {
                let text = fields.join(": ");
                let (name, value) = text.split_once([':', '=']).unwrap_or((&text, &text));
                let kind =
                    if name == text { ColumnKind::UnrelatedDate } else { classify_title(name) };
                let (name, value) = (name.trim().into(), value.trim_matches([':', ' ']).into());
                Some((Title { line: *line, name, value }, kind)).filter(|it| is_checked(&it.0.name))
            });
        let title_items = table.get_title_rows().iter().flat_map(list_title_items);
        Self {
            columns: columns.collect(),
            titles: titles.collect(),
            title_items: title_items.filter(|it| is_checked(&it.0.name)).collect(),
            currency: currency.to_owned(),
            today: TradeDate::from_time_ms(Environment::from_system().get_time_ms()),
        }
    }

    pub(super) fn iter_titles(&self) -> impl Iterator<Item = &Title> {
        self.titles.iter().map(|(title, _)| title)
    }

    /// Returns whether a column or a title states a term that only the trade itself can confirm.
    pub(super) fn has_trade_terms(&self) -> bool {
        use ColumnKind::*;
        let title_kinds = self.titles.iter().chain(&self.title_items).map(|it| it.1);
        let mut kinds = self.columns.iter().map(|it| it.2).chain(title_kinds);
        kinds.any(|kind| {
            matches!(kind, TradeDate | Direction | Type | Price | Amount | Quantity)
                || matches!(kind, Counterparty | Instrument | Buyer | Seller)
        })
    }

    /// Returns the name and the text of each of the row's cells that has a value, and what it measures.
    pub(super) fn iter_cells<'a>(&'a self, row: Row<'a>) -> impl Iterator<Item = Cell<'a>> {
        self.columns.iter().filter_map(move |(index, name, kind)| {
            let measure = match kind {
                ColumnKind::Amount => Some(Measure::Amount),
                ColumnKind::Quantity => Some(Measure::Quantity),
                _ => None,
            };
            let text = row.get_extra_text(*index).trim().to_owned();
            (!is_placeholder(&text)).then_some(Cell { name, measure, text })
        })
    }

    /// Returns the number of the row's columns that request [`Terms::instruction`].
    pub(super) fn check_row(&self, row: Row, terms: &Terms) -> Result<u32, InputError> {
        let build_error = |name: &str, value: &str, effect: String| {
            row.build_error(format!(
                "{name:.80} is \"{value:.80}\", but {effect}; correct the file, or pass \
                 --ignore-column \"{name:.80}\" if that does not concern this command"
            ))
        };
        let check_cell = |name: &str, value: &str, kind: ColumnKind| {
            let flag = terms.instruction.and_then(|it| parse_instruction_flag(it, name, value));
            let effect = match flag {
                Some(InstructionFlag::Declined) => {
                    terms.instruction.map(|it| format!("the {it} would apply to every row"))
                }
                Some(InstructionFlag::Requested | InstructionFlag::Permitted) => None,
                None => self.find_contradiction(kind, value, terms),
            };
            effect.map_or(Ok(flag), |effect| Err(build_error(name, value, effect)))
        };
        let mut request_count = 0;
        for (index, name, kind) in &self.columns {
            let flag = check_cell(name, row.get_extra_text(*index).trim(), *kind)?;
            request_count += u32::from(flag == Some(InstructionFlag::Requested));
        }
        for (Title { name, value, .. }, kind) in &self.titles {
            check_cell(name, value, *kind)?;
            let mut words = value.split(|character: char| !character.is_ascii_alphanumeric());
            if let Some(effect) = words.find_map(|word| self.find_other_currency(word, terms)) {
                return Err(build_error(name, value, effect));
            }
        }
        for (Title { name, value, .. }, kind) in &self.title_items {
            check_cell(name, value, *kind)?;
        }
        Ok(request_count)
    }

    /// A listing or a hold may describe something that is due later.
    fn is_future_date(&self, value: &str, terms: &Terms) -> bool {
        let latest_date = terms.trade_date.map_or(self.today, |date| date.max(self.today));
        terms.issuer.is_none()
            && !matches!(terms.instruction, Some(InstructionKind::Hold))
            && parse_earliest_date(value).is_some_and(|date| date > latest_date)
    }

    fn find_other_currency(&self, word: &str, terms: &Terms) -> Option<String> {
        is_common_currency(word)
            .then(|| self.find_contradiction(ColumnKind::Currency, word, terms))?
    }

    /// Returns the effect of the row with which `value` does not agree.
    fn find_contradiction(&self, kind: ColumnKind, value: &str, terms: &Terms) -> Option<String> {
        let Self { currency, today, .. } = self;
        let keyword = &*normalize_name(value);
        if is_placeholder(value) && (value, kind) != ("-", ColumnKind::Direction) {
            return None;
        }
        let describe_unless = |agrees: bool, effect: &str| (!agrees).then(|| effect.to_owned());
        let require_live = |is_live| describe_unless(is_live, "the row would apply like any other");
        if let Some(mode) = terms.agreement_mode
            && (kind == ColumnKind::Mode || matches!(keyword, "matched" | "trusted"))
        {
            return match mode {
                Some(mode) => (mode.to_string() != keyword).then(|| format!("the mode is {mode}")),
                None => Some("only --mode or a column named mode sets the mode".to_owned()),
            };
        }
        match kind {
            // Adopting the column would credit the rows of an earlier run again.
            ColumnKind::Reference if terms.lacks_reference => Some(
                "only a column named reference keeps a deposit from being credited twice. If this \
                 file was ever sent, do not rename the column, or its rows are credited again"
                    .to_owned(),
            ),
            ColumnKind::Buyer | ColumnKind::Seller => {
                let bic = terms.parties?[usize::from(kind == ColumnKind::Seller)];
                (is_valid_bic(value) && normalize_bic(value) != normalize_bic(bic))
                    .then(|| format!("that party is {bic}"))
            }
            ColumnKind::Currency => {
                let is_same = value.eq_ignore_ascii_case(currency)
                    || matches!((value, &**currency), ("€", "EUR") | ("£", "GBP") | ("$", "USD"));
                (!is_same && !terms.is_securities_only)
                    .then(|| format!("the network settles in {currency}"))
            }
            ColumnKind::EffectiveDate => {
                let is_due =
                    keyword == "t0" || parse_trade_date(value).is_ok_and(|it| it <= *today);
                (!is_due)
                    .then(|| format!("the row would apply now, so it must be a date up to {today}"))
            }
            // In a listing, it describes the instrument.
            ColumnKind::EndDate => {
                describe_unless(terms.issuer.is_some(), "the row would apply without an end date")
            }
            ColumnKind::TradeDate => {
                let date = terms.trade_date?;
                (parse_trade_date(value) != Ok(date)).then(|| format!("the trade date is {date}"))
            }
            ColumnKind::Direction => {
                let effect = describe_direction(terms.direction?);
                describe_unless(parse_direction(keyword) == terms.direction, effect)
            }
            // One character is too ambiguous under a name that does not say "direction".
            ColumnKind::Type if keyword.len() > 1 && parse_direction(keyword).is_some() => {
                self.find_contradiction(ColumnKind::Direction, value, terms)
            }
            ColumnKind::Type => match keyword {
                "amend" | "amendment" | "correction" | "replace" | "remove" | "repo"
                | "reverserepo" | "loan" | "pledge" | "free" | "dfp" | "rfp" | "authorise" => {
                    require_live(false)
                }
                _ => self.find_contradiction(ColumnKind::Other, value, terms),
            },
            ColumnKind::Status => require_live(is_live_status(keyword)),
            ColumnKind::BlockingFlag => require_live(parse_flag(keyword) == Some(false)),
            ColumnKind::MatchedFlag
                if terms.agreement_mode.is_some() && parse_flag(keyword) == Some(true) =>
            {
                self.find_contradiction(ColumnKind::Mode, "matched", terms)
            }
            ColumnKind::RequiredFlag | ColumnKind::MatchedFlag => {
                require_live(parse_flag(keyword) == Some(true))
            }
            ColumnKind::PaymentType if terms.trade_date.is_some() => describe_unless(
                is_against_payment(keyword),
                "the trade would settle now, as delivery versus payment (DVP)",
            ),
            ColumnKind::Price => {
                let (quantity, amount) = (terms.quantity?, terms.amount?);
                let Some(price) = Price::parse(value) else {
                    return Some("a price must be a plain number, such as 12.50".to_owned());
                };
                (!price.is_consistent(quantity, amount, currency)).then(|| {
                    format!(
                        "quantity {quantity} would settle for {amount} minor units of {currency}"
                    )
                })
            }
            ColumnKind::Amount | ColumnKind::Quantity => {
                let (name, expected) = match (kind, terms.quantity) {
                    (ColumnKind::Quantity, Some(quantity)) => ("quantity", quantity),
                    _ => ("amount", terms.amount?),
                };
                (parse_amount(value) != Ok(expected)).then(|| format!("the {name} is {expected}"))
            }
            ColumnKind::Counterparty => {
                let bic = terms.counterparty?;
                (is_valid_bic(value) && normalize_bic(value) != normalize_bic(bic))
                    .then(|| format!("the other party is {bic}"))
            }
            ColumnKind::Instrument if is_valid_isin(value) => match terms.asset {
                Some(asset) => (value != asset).then(|| format!("the asset is {asset}")),
                None if terms.instruction.is_some() => None,
                None => Some("the row would apply to every instrument".to_owned()),
            },
            ColumnKind::Issuer => {
                let issuer = terms.issuer?;
                (value.parse::<u64>().ok()? != u64::from(issuer.0))
                    .then(|| format!("--issuer is {issuer}"))
            }
            ColumnKind::Other if self.is_future_date(value, terms) => {
                Some("the row would apply now, before that date".to_owned())
            }
            ColumnKind::PaymentType
            | ColumnKind::Instrument
            | ColumnKind::Reference
            | ColumnKind::Mode
            | ColumnKind::UnrelatedDate
            | ColumnKind::Other => require_live(!is_blocking_keyword(keyword))
                .or_else(|| {
                    let is_deferred = matches!(value.as_bytes(), [b'T', b'+', b'1'..=b'9']);
                    describe_unless(!is_deferred, "the row would apply now")
                })
                .or_else(|| self.find_other_currency(value, terms)),
        }
    }
}
