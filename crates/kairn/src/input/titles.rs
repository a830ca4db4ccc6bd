//! Checks the rows above the header, which can change what every row means.
//!
//! A label with a value, such as `Status: void` or `Status,void`, is a column with the same value in every
//! row. So an unknown label refuses the file, unless its value is a date or the network's currency.
//! Any other text, and the value of a label such as `Report`, is a caption, and is skipped. No title may contradict the rows by a date, a currency
//! code, the name of another command, or a status such as `Void`.

use kairn_protocol::{TradeDate, parse_trade_date};
use kairn_table::{InputError, Row, TitleRow, normalize_name};

use super::{
    dates::parse_date_range,
    mapping::Mapping,
    schemas::{AGREEMENTS, CANCEL, HOLD, RELEASE, Schema},
    totals::{ControlTotal, is_control_label},
};

/// The codes that are recognised in a caption. Others, such as `ALL` and `TOP`, are also words.
const COMMON_CURRENCIES: [&str; 24] = [
    "AUD", "BRL", "CAD", "CHF", "CNH", "CNY", "CZK", "DKK", "EUR", "GBP", "GBX", "HKD", "HUF",
    "INR", "JPY", "KRW", "MXN", "NOK", "NZD", "PLN", "SEK", "SGD", "USD", "ZAR",
];

/// The normalised titles that say that the rows are cancelled, held, or not to be applied as they are.
const CANCELLED_TITLES: [&str; 6] = ["canc", "cxl", "delete", "deleted", "void", "voided"];
const HELD_TITLES: [&str; 5] = ["donotsettle", "held", "keepheld", "keeponhold", "onhold"];
#[rustfmt::skip]
const BLOCKING_TITLES: [&str; 10] = [
    "delist", "delisted", "fop", "freeofpayment", "rejected", "reversal", "reversals", "reversed",
    "revoke", "revoked",
];
/// The normalised labels of the date on which the rows are due.
const DUE_DATE_LABELS: [&str; 12] = [
    "deliverydate",
    "duedate",
    "effectivedate",
    "effectivefrom",
    "paydate",
    "paymentdate",
    "settdate",
    "settledate",
    "settlementdate",
    "startdate",
    "validfrom",
    "valuedate",
];
/// The normalised labels that only describe the file. Their value is checked as a caption.
#[rustfmt::skip]
const DESCRIPTIVE_LABELS: [&str; 10] = [
    "author", "createdby", "exportedby", "file", "filename", "generatedby", "preparedby", "report",
    "source", "title",
];
/// As in `1.2.27`. A shorter number may be a count or a page.
const MIN_DATE_LENGTH: usize = 6;

/// A label and its value, or a caption.
#[derive(Clone)]
struct Item {
    label: Option<String>,
    value: String,
}

impl Item {
    /// Returns the name for `--ignore-column`. That of a caption ends before any number, such as a date.
    fn get_name(&self) -> &str {
        let start = self.value.split(char::is_numeric).next().unwrap_or_default().trim();
        let caption = if start.contains(char::is_alphabetic) { start } else { &self.value };
        self.label.as_deref().unwrap_or(caption)
    }

    fn format_text(&self) -> String {
        let Self { label, value } = self;
        label.as_ref().map_or_else(|| value.clone(), |label| format!("{label}: {value}"))
    }

    fn describe_refusal(&self, cause: &str) -> String {
        format!(
            "the title \"{:.80}\" {cause}; correct the file, or pass --ignore-column \"{}\" if the \
             title does not change what the rows mean",
            self.format_text().escape_debug().to_string(),
            self.get_name().escape_debug()
        )
    }
}

/// Splits `text` at each `=`, and at each `:` that is not inside a time or a URL.
fn split_at_labels(text: &str) -> Vec<&str> {
    let (mut parts, mut start) = (Vec::new(), 0);
    for (index, separator) in text.match_indices([':', '=']) {
        let (before, after) = (&text[..index], &text[index + 1..]);
        let is_time = before.ends_with(char::is_numeric) && after.starts_with(char::is_numeric);
        if separator == "=" || !(is_time || after.starts_with("//")) {
            parts.push(text[start..index].trim());
            start = index + 1;
        }
    }
    parts.push(text[start..].trim());
    parts
}

fn list_items(fields: &[String]) -> Vec<Item> {
    let has_label = |text: &str| split_at_labels(text).len() > 1;
    let cells = fields.iter().flat_map(|field| {
        let is_list = has_label(field);
        field.split(move |it| is_list && ",;|\t".contains(it)).map(str::trim)
    });
    let (mut cells, mut items) = (cells.filter(|it| !it.is_empty()).peekable(), Vec::new());
    while let Some(cell) = cells.next() {
        let mut parts = split_at_labels(cell);
        // A spreadsheet has the value in the cell after its label.
        let ends_with_label = parts.pop_if(|last| last.is_empty()).is_some()
            || (parts.len() == 1 && !cell.contains(char::is_numeric));
        parts.extend(cells.next_if(|next| ends_with_label && !has_label(next)));
        if let [caption] = parts[..] {
            items.push(Item { label: None, value: caption.to_owned() });
        }
        items.extend(
            parts.windows(2).map(|it| Item { label: Some(it[0].into()), value: it[1].into() }),
        );
    }
    items
}

/// What a title states about every row.
enum Claim {
    /// The schema's column at this index has the title's value.
    Column(usize),
    TradeDate(TradeDate),
    /// The file was written or is due on some date of this range.
    Date(TradeDate, TradeDate),
}

/// The titles of one file.
pub(super) struct Titles {
    /// Each with its title's line.
    claims: Vec<(u64, Item, Claim)>,
    pub control_totals: Vec<ControlTotal>,
    today: TradeDate,
    settlement_date_column: Option<usize>,
}

/// What titles are compared with.
pub(super) struct TitleContext<'a> {
    pub file_name: &'a str,
    pub schema: &'a Schema,
    pub mapping: &'a Mapping,
    pub currency: &'a str,
    pub today: TradeDate,
}

impl Titles {
    /// Returns an error for each title that refuses the file whatever its rows are.
    pub fn parse(rows: &[TitleRow], context: &TitleContext) -> Result<Self, Vec<InputError>> {
        let mut titles = Self {
            claims: Vec::new(),
            control_totals: Vec::new(),
            today: context.today,
            settlement_date_column: context.schema.find_column("settlement_date"),
        };
        let mut errors = Vec::new();
        for TitleRow { line, fields, .. } in rows {
            let build_error = |cause| InputError::new(context.file_name, Some(*line), cause);
            let mut items = list_items(fields);
            items.retain(|it| {
                let is_ignored = |name| context.mapping.is_ignored(name);
                !is_ignored(it.get_name()) && (it.label.is_some() || !is_ignored(&it.value))
            });
            let text = Vec::from_iter(items.iter().map(Item::format_text)).join(", ");
            match ControlTotal::from_title(&text, *line, context.currency) {
                Ok(totals) => titles.control_totals.extend(totals),
                Err(cause) => {
                    let is_invalid = |item: &&Item| {
                        ControlTotal::from_title(&item.format_text(), *line, context.currency)
                            .is_err()
                    };
                    let item = items.iter().find(is_invalid).unwrap_or(&items[0]);
                    errors.push(build_error(item.describe_refusal(cause)));
                    continue;
                }
            }
            for item in items {
                match list_claims(&item, context) {
                    Ok(claims) => titles
                        .claims
                        .extend(claims.into_iter().map(|claim| (*line, item.clone(), claim))),
                    Err(cause) => errors.push(build_error(cause)),
                }
            }
        }
        if errors.is_empty() { Ok(titles) } else { Err(errors) }
    }

    /// Returns whether [`Self::check_row`] needs the date of a row that states none.
    pub fn has_dates(&self) -> bool {
        self.claims.iter().any(|(.., claim)| !matches!(claim, Claim::Column(_)))
    }

    fn find_settlement_date(&self, row: Row) -> Option<TradeDate> {
        parse_trade_date(row.get_text(self.settlement_date_column?).ok()?).ok()
    }

    /// `date` is the row's trade date, if it has one. `is_date_stated` is false if that is only a default.
    pub fn check_row(
        &self,
        row: Row,
        date: Option<TradeDate>,
        is_date_stated: bool,
    ) -> Result<(), InputError> {
        for (line, item, claim) in &self.claims {
            let cause = match (claim, date) {
                (Claim::Column(column), _)
                    if !row.get_text(*column)?.eq_ignore_ascii_case(&item.value) =>
                {
                    "differs from the row's column of that name".to_owned()
                }
                (Claim::TradeDate(stated), Some(date)) if *stated != date => {
                    format!("differs from the row's trade date {date}")
                }
                (Claim::Date(earliest, _), _)
                    if Some(*earliest)
                        > date.max(Some(self.today)).max(self.find_settlement_date(row)) =>
                {
                    format!(
                        "has a date after today (business date {}), but the row would apply earlier",
                        self.today
                    )
                }
                // A file cannot be older than its trades.
                (Claim::Date(_, latest), Some(date)) if !is_date_stated && *latest < date => {
                    format!(
                        "has an earlier date than {date}, which the row would get as its trade_date"
                    )
                }
                _ => continue,
            };
            return Err(row.build_error(item.describe_refusal(&format!("in line {line} {cause}"))));
        }
        Ok(())
    }
}

/// Returns the cause of the refusal as the error.
fn list_claims(item: &Item, context: &TitleContext) -> Result<Vec<Claim>, String> {
    let TitleContext { schema, mapping, currency, today, .. } = context;
    let text = item.format_text();
    let words = text.split(|it: char| it.is_whitespace() || ",;()=_".contains(it));
    let dates =
        words.clone().filter_map(parse_date_range).map(|it| Claim::Date(it.0, it.1)).collect();
    if let Some(label) = &item.label {
        let rule = mapping.find_rule(label).filter(|rule| !rule.allowed_values.is_empty());
        rule.map_or(Ok(()), |rule| rule.check_value(label, &item.value))?;
        match schema.find_column(mapping.rename_column(label)) {
            Some(column) if schema.columns[column].name == "trade_date" => {
                let date = parse_trade_date(&item.value)
                    .map_err(|_| item.describe_refusal("has no date in the form YYYY-MM-DD"))?;
                return Ok(vec![Claim::TradeDate(date)]);
            }
            // A row without the column is due at once, so that title is checked as any other date.
            Some(column) if schema.columns[column].name != "settlement_date" => {
                return Ok(vec![Claim::Column(column)]);
            }
            None if rule.is_some() => return Ok(Vec::new()),
            _ => {}
        }
    } else if let Some(allowed_titles) = &mapping.titles {
        let caption = normalize_name(&item.value);
        if allowed_titles.iter().any(|title| caption.starts_with(&normalize_name(title))) {
            return Ok(dates);
        }
        return Err(item.describe_refusal("starts with none of the mapping's titles"));
    }
    for word in text.split(|it: char| !it.is_alphanumeric()).map(str::to_ascii_uppercase) {
        if word != *currency && COMMON_CURRENCIES.contains(&&*word) {
            let cause = format!("names {word}, but the network settles in {currency}");
            return Err(item.describe_refusal(&cause));
        }
        if let Some(command) = find_other_command(&word.to_ascii_lowercase(), schema) {
            let cause = format!("may ask to {command}, but the command is {}", schema.command);
            return Err(item.describe_refusal(&cause));
        }
    }
    let is_descriptive = mapping.titles.is_none()
        && item.label.as_ref().is_some_and(|it| DESCRIPTIVE_LABELS.contains(&&*normalize_name(it)));
    let caption = is_descriptive.then(|| Item { label: None, value: item.value.clone() });
    if is_blocking_title(caption.as_ref().unwrap_or(item).get_name(), schema) {
        let cause = format!("may say that {} must not apply the rows as they are", schema.command);
        return Err(item.describe_refusal(&cause));
    }
    if let Some(word) = find_uncertain_due_date(words, *today) {
        let cause =
            format!("has the date {word:.80?}, which may be after today (business date {today})");
        return Err(item.describe_refusal(&cause));
    }
    let Some(label) = &item.label else { return Ok(dates) };
    if is_control_label(label, currency) {
        return Ok(Vec::new());
    }
    let is_time = |word: &str| word.contains(':') || ["UTC", "AM", "PM"].contains(&word);
    let is_timestamp =
        item.value.split_whitespace().all(|it| is_time(it) || parse_date_range(it).is_some());
    if is_descriptive || is_timestamp || item.value.eq_ignore_ascii_case(currency) {
        return Ok(dates);
    }
    Err(item.describe_refusal("has an unknown label, which counts as an unknown column"))
}

/// Returns the instruction that `word` names, in any inflection, unless it is the command of `schema`.
fn find_other_command(word: &str, schema: &Schema) -> Option<&'static str> {
    let is_hold = matches!(word.strip_prefix(HOLD.command), Some("" | "s"));
    let mut commands = [CANCEL.command, RELEASE.command].into_iter();
    // A list of holds is also the input of a release.
    let hold = (is_hold && schema.command != RELEASE.command).then_some(HOLD.command);
    commands.find(|command| word.starts_with(command)).or(hold).filter(|it| *it != schema.command)
}

/// Returns whether `name`, a whole label or caption, states a status that contradicts the command.
fn is_blocking_title(name: &str, schema: &Schema) -> bool {
    let (name, command) = (&*normalize_name(name), schema.command);
    let negation = name.strip_suffix(command);
    BLOCKING_TITLES.contains(&name)
        || (CANCELLED_TITLES.contains(&name) && command != CANCEL.command)
        || (HELD_TITLES.contains(&name) && command != HOLD.command)
        || (matches!(name, "matched" | "trusted") && command == AGREEMENTS.command)
        || matches!(negation, Some("donot" | "dont" | "never" | "no" | "not" | "notto"))
}

/// Returns a word such as `T+2`, or a due date that has an unknown format or may mean a date after `today`.
/// [`Claim::Date`] covers a date that is certainly later.
fn find_uncertain_due_date<'a>(
    mut words: impl Iterator<Item = &'a str>,
    today: TradeDate,
) -> Option<&'a str> {
    let mut preceding_text = String::new();
    words.find(|word| {
        let is_due_date = word.starts_with(char::is_numeric)
            && word.len() >= MIN_DATE_LENGTH
            && DUE_DATE_LABELS.iter().any(|label| preceding_text.ends_with(label));
        preceding_text += &normalize_name(word);
        let is_uncertain = |(earliest, latest)| earliest <= today && today < latest;
        matches!(word.as_bytes(), [b'T', b'+', b'1'..=b'9', ..])
            || (is_due_date && parse_date_range(word).is_none_or(is_uncertain))
    })
}
