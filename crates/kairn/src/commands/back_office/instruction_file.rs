//! Reads the file of `kairn hold`, `release` or `cancel`, and checks it against the member's trades.

use std::{
    collections::{HashMap, HashSet},
    hash::Hash,
    path::Path,
};

use compact_str::CompactString;
use kairn_member_api::{
    ApiClient, ApiClientError,
    types::{InstructionFailure, InstructionKind, TradeReference, TradeRequest},
};
use kairn_protocol::{
    TradeDate, TradeId, normalize_bic, parse_bic, parse_isin, parse_trade_date, split_child_id,
};
use kairn_table::{InputError, Row};

use super::optional_columns::OptionalColumns;
use crate::input::{
    FileArgs, InputFile, Record, Totals, is_total_label,
    schemas::{CANCEL, HOLD, RELEASE},
};

const TRADE_ID: usize = HOLD.get_index("trade_id");
const TRADE_DATE: usize = HOLD.get_index("trade_date");
const BUYER: usize = HOLD.get_index("buyer");
const SELLER: usize = HOLD.get_index("seller");
const COUNTERPARTY: usize = HOLD.get_index("counterparty");
const ISIN: usize = HOLD.get_index("isin");
const QUANTITY: usize = HOLD.get_index("quantity");
const AMOUNT: usize = HOLD.get_index("amount");
/// The columns that only the pending trade can confirm.
const TERM_COLUMNS: [usize; 6] = [BUYER, SELLER, COUNTERPARTY, ISIN, QUANTITY, AMOUNT];

const OPTIONAL_COLUMNS: OptionalColumns = OptionalColumns::new(&HOLD);

const PAGE_TRADES: usize = 50_000;
const NO_SINGLE_TRADE: &str = "the member has no such pending trade, or one on several dates";

/// The rows of a file that passed every check.
pub struct InstructionFile {
    pub references: Vec<TradeReference>,
    /// The rows whose terms no pending trade confirms, which must not be sent.
    pub failures: Vec<InstructionFailure>,
}

struct ReferenceRow {
    trade_id: CompactString,
    trade_date: Option<TradeDate>,
    /// The date of the only pending or queued trade that the row can mean, if it was looked up and found.
    pending_date: Option<TradeDate>,
    /// From the row's own columns, because its trade may have settled.
    totals: Totals,
}

impl Record for ReferenceRow {
    const KEY_NAME: &str = "trade_id and trade_date";

    fn get_key(&self) -> Option<impl Eq + Hash> {
        Some((&self.trade_id, self.trade_date))
    }

    fn get_totals(&self) -> Totals {
        self.totals
    }

    fn get_trade_date(&self) -> Option<TradeDate> {
        self.trade_date.or(self.pending_date)
    }
}

pub async fn read_instruction_file(
    client: &ApiClient,
    path: &Path,
    args: &FileArgs,
    instruction: InstructionKind,
    default_date: Option<TradeDate>,
) -> anyhow::Result<InstructionFile> {
    let schema = match instruction {
        InstructionKind::Hold => &HOLD,
        InstructionKind::Release => &RELEASE,
        InstructionKind::Cancel => &CANCEL,
    };
    let (mut file, node) = (InputFile::load(path, schema, args)?, client.get_status().await?);
    file.business_date = Some(super::reports::get_business_date(&node));
    let (trade_ids, has_undated_row) = check_skipped_rows(client, &file).await?;
    let table = file.open_table()?;
    let has_terms = TERM_COLUMNS
        .into_iter()
        .chain(OPTIONAL_COLUMNS.list_indexes())
        .any(|it| table.has_column(it))
        || (has_undated_row && default_date.is_none() && file.has_title_dates(&node.currency)?);
    let pending =
        if has_terms { fetch_unsettled_trades(client, &trade_ids).await? } else { HashMap::new() };
    let parse_row = move |row: Row| {
        let (trade_id, trade_date) = parse_reference(row, default_date)?;
        let mut trades = (pending.get(trade_id.as_str()).into_iter().flatten())
            .filter(|trade| trade_date.is_none_or(|date| date.to_string() == trade.trade_date));
        let trade = trades.next().filter(|_| trades.next().is_none());
        let totals = check_terms(row, trade, &node.bic)?;
        let pending_date = trade.and_then(|trade| parse_trade_date(&trade.trade_date).ok());
        Ok(ReferenceRow { trade_id, trade_date, pending_date, totals })
    };
    let mut result = InstructionFile { references: Vec::new(), failures: Vec::new() };
    for row in file.read_records(&node.currency, parse_row)?.rows {
        let trade_date = row.trade_date.map(|date| date.to_string());
        let trade = TradeReference { trade_id: row.trade_id.to_string(), trade_date };
        if has_terms && row.pending_date.is_none() {
            result.failures.push(InstructionFailure { trade, reason: NO_SINGLE_TRADE.to_owned() });
        } else {
            result.references.push(trade);
        }
    }
    Ok(result)
}

/// Fails if a term that `row` states is malformed, or differs from that of `trade`. Returns the row's sums.
fn check_terms(
    row: Row,
    trade: Option<&TradeRequest>,
    own_bic: &str,
) -> Result<Totals, InputError> {
    OPTIONAL_COLUMNS.compare_fields(row, trade)?;
    let (mut amount, mut quantity) = (0, 0);
    for column in TERM_COLUMNS {
        if row.get_text(column)?.is_empty() {
            continue;
        }
        let stated = match column {
            AMOUNT => {
                amount = row.parse_amount(column)?;
                amount.to_string()
            }
            QUANTITY => {
                quantity = row.parse_quantity(column)?;
                quantity.to_string()
            }
            ISIN => row.parse_field(column, parse_isin)?.to_owned(),
            _ => row.parse_field(column, parse_bic)?.to_owned(),
        };
        let Some(trade) = trade else { continue };
        let expected = match column {
            AMOUNT => &trade.amount.to_string(),
            QUANTITY => &trade.quantity.to_string(),
            ISIN => &trade.isin,
            BUYER => normalize_bic(&trade.buyer),
            COUNTERPARTY if trade.buyer != own_bic => normalize_bic(&trade.buyer),
            _ => normalize_bic(&trade.seller),
        };
        if stated != expected {
            let predicate = format!("differs from the pending trade, which has {expected}");
            return Err(row.build_field_error(column, predicate));
        }
    }
    Ok(Totals::from_row(amount, quantity))
}

fn parse_reference(
    row: Row,
    default_date: Option<TradeDate>,
) -> Result<(CompactString, Option<TradeDate>), InputError> {
    let invalid_id = || row.build_error("trade_id is not 1 to 52 printable ASCII characters");
    let trade_id = CompactString::from_utf8_lossy(row.get_bytes(TRADE_ID));
    TradeId::new(split_child_id(&trade_id).0.as_bytes()).ok_or_else(invalid_id)?;
    let trade_date = match row.get_text(TRADE_DATE)? {
        "" => default_date,
        _ => Some(row.parse_field(TRADE_DATE, parse_trade_date)?),
    };
    Ok((trade_id, trade_date))
}

/// Fails if a title or a row of totals has the id of a trade. Returns the ids of the other rows,
/// and whether any of them has no date.
async fn check_skipped_rows(
    client: &ApiClient,
    file: &InputFile,
) -> anyhow::Result<(HashSet<String>, bool)> {
    let mut table = file.open_table()?;
    let titles = table.get_title_rows().iter();
    let mut skipped: Vec<_> = titles.map(|it| (it.line, it.required_texts[0].clone())).collect();
    let (mut trade_ids, mut has_undated_row) = (HashSet::new(), false);
    // `read_records` reports a malformed row.
    while let Ok(Some(row)) = table.read_row() {
        let text = String::from_utf8_lossy(row.get_bytes(TRADE_ID)).into_owned();
        if is_total_label(&text) {
            skipped.push((row.get_line(), text));
        } else {
            trade_ids.insert(text);
            has_undated_row |= row.get_bytes(TRADE_DATE).trim_ascii().is_empty();
        }
    }
    skipped.retain(|(_, text)| TradeId::new(text.as_bytes()).is_some());
    // In this order, a trade that is accepted meanwhile is found by one of the two.
    let queued = if skipped.is_empty() { Vec::new() } else { client.list_queued().await?.trades };
    for (line, text) in &skipped {
        let is_queued = queued.iter().any(|trade| trade.trade_id == *text);
        match client.get_trade(text, None).await {
            Err(ApiClientError::Response { status: 404, .. }) if !is_queued => {}
            // The status 400 means that the id exists on several dates.
            Ok(_) | Err(ApiClientError::Response { status: 400 | 404, .. }) => {
                let cause = format!(
                    "{text:?} is the id of a trade, but the row precedes the header or has the form \
                     of a total; move the header up, or name that trade on the command line"
                );
                return Err(file.build_error(*line, cause).into());
            }
            Err(error) => return Err(error.into()),
        }
    }
    Ok((trade_ids, has_undated_row))
}

/// Returns the pending and the queued trades with `trade_ids`.
async fn fetch_unsettled_trades(
    client: &ApiClient,
    trade_ids: &HashSet<String>,
) -> Result<HashMap<String, Vec<TradeRequest>>, ApiClientError> {
    // In this order, a trade that is accepted meanwhile is in one of the lists.
    let queued = client.list_queued().await?.trades;
    let mut trades = fetch_pending_trades(client, trade_ids).await?;
    for trade in queued.into_iter().filter(|trade| trade_ids.contains(&trade.trade_id)) {
        let same_id_trades = trades.entry(trade.trade_id.clone()).or_default();
        if same_id_trades.iter().all(|it| it.trade_date != trade.trade_date) {
            same_id_trades.push(trade);
        }
    }
    Ok(trades)
}

async fn fetch_pending_trades(
    client: &ApiClient,
    trade_ids: &HashSet<String>,
) -> Result<HashMap<String, Vec<TradeRequest>>, ApiClientError> {
    // Unlike the list, the projection waits until the books have every acknowledged trade.
    client.get_projection(Some(1)).await?;
    let (mut trades, mut after) = (HashMap::<_, Vec<_>>::new(), None);
    let mut roots = HashSet::new();
    loop {
        let page = client.list_pending(after, PAGE_TRADES).await?;
        let views = page.trades.into_iter().map(|pending| pending.trade);
        for trade in views {
            if let (root_id, Some(_)) = split_child_id(&trade.trade_id)
                && trade_ids.contains(root_id)
            {
                roots.insert((root_id.to_owned(), trade.trade_date.clone()));
            }
            if trade_ids.contains(&trade.trade_id) {
                trades.entry(trade.trade_id.clone()).or_default().push(trade.into());
            }
        }
        match page.next {
            Some(next) => after = Some(next.0),
            None => break,
        }
    }
    // A split trade stands for its pending children.
    for (trade_id, trade_date) in roots {
        let same_id_trades = trades.entry(trade_id.clone()).or_default();
        if same_id_trades.iter().all(|trade: &TradeRequest| trade.trade_date != trade_date) {
            same_id_trades.extend(
                client.get_trade(&trade_id, Some(&trade_date)).await?.trade.map(Into::into),
            );
        }
    }
    Ok(trades)
}
