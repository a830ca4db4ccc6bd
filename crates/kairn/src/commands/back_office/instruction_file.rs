//! Reads the file of `kairn hold`, `release` or `cancel`, and checks it against the member's trades.

use std::{
    collections::{HashMap, HashSet},
    hash::Hash,
    path::Path,
};

use kairn_member::api::{
    ApiClient, ApiClientError,
    types::{InstructionFailure, InstructionKind, TradeReference, TradeRequest, TradeView},
};
use kairn_protocol::{TradeDate, TradeId, parse_trade_date};
use kairn_table::{DataRowPredicate, InputError, Row};

use crate::input::{Direction, FileArgs, InputFile, Record, Terms, is_total_label};

const PAGE_TRADES: usize = 50_000;
const NO_SINGLE_TRADE: &str = "the member has no such pending trade, or one on several dates";

/// The rows of a file that passed every check.
pub struct InstructionFile {
    pub references: Vec<TradeReference>,
    /// The rows whose terms no pending trade confirms, which must not be sent.
    pub failures: Vec<InstructionFailure>,
}

struct ReferenceRow {
    instruction: InstructionKind,
    trade_id: TradeId,
    trade_date: Option<TradeDate>,
    /// The pending or queued trade and the member's side of it, if the file states any of its terms.
    trade: Option<Box<(TradeRequest, Direction)>>,
}

impl Record for ReferenceRow {
    const REQUIRED_COLUMNS: &[&str] = &["trade_id"];
    const OPTIONAL_COLUMNS: &[&str] = &["trade_date"];
    const KEY_NAME: &str = "trade_id and trade_date";
    const HAS_EXTRA_TOTALS: bool = true;
    /// Any title is a valid id. This finds the usual ids, and [`check_skipped_rows`] the others.
    const IS_DATA_ROW: DataRowPredicate =
        |texts| texts[0].contains(|it: char| it.is_ascii_digit()) && !texts[0].contains([' ', ':']);

    fn get_key(&self) -> Option<impl Eq + Hash> {
        Some((self.trade_id, self.trade_date))
    }

    fn get_terms(&self) -> Terms<'_> {
        let instruction = Some(self.instruction);
        let Some((trade, direction)) = self.trade.as_deref() else {
            return Terms { instruction, trade_date: self.trade_date, ..Terms::default() };
        };
        let parties = [&*trade.buyer, &*trade.seller];
        Terms {
            instruction,
            parties: Some(parties),
            direction: Some(*direction),
            trade_date: parse_trade_date(&trade.trade_date).ok(),
            counterparty: Some(parties[usize::from(*direction == Direction::Buy)]),
            asset: Some(&trade.isin),
            quantity: Some(trade.quantity.0),
            amount: Some(trade.amount.0),
            ..Terms::default()
        }
    }
}

pub async fn read_instruction_file(
    client: &ApiClient,
    path: &Path,
    args: &FileArgs,
    instruction: InstructionKind,
    default_date: Option<TradeDate>,
) -> anyhow::Result<InstructionFile> {
    let (file, node) = (InputFile::load(path)?, client.get_status().await?);
    let trade_ids = check_skipped_rows(client, &file).await?;
    let has_terms = file.has_trade_terms::<ReferenceRow>(args, &node.currency)?;
    let pending =
        if has_terms { fetch_unsettled_trades(client, &trade_ids).await? } else { HashMap::new() };
    let parse_row = move |row: Row| {
        let (trade_id, trade_date) = parse_reference(row, default_date)?;
        let mut trades = (pending.get(trade_id.as_str()).into_iter().flatten())
            .filter(|trade| trade_date.is_none_or(|date| date.to_string() == trade.trade_date));
        let trade = trades.next().filter(|_| trades.next().is_none()).map(|trade| {
            let direction = if trade.buyer == node.bic { Direction::Buy } else { Direction::Sell };
            Box::new((trade.clone(), direction))
        });
        Ok(ReferenceRow { instruction, trade_id, trade_date, trade })
    };
    let mut result = InstructionFile { references: Vec::new(), failures: Vec::new() };
    for row in file.read_records(args, &node.currency, parse_row)?.rows {
        let trade_date = row.trade_date.map(|date| date.to_string());
        let trade = TradeReference { trade_id: row.trade_id.to_string(), trade_date };
        if has_terms && row.trade.is_none() {
            result.failures.push(InstructionFailure { trade, reason: NO_SINGLE_TRADE.to_owned() });
        } else {
            result.references.push(trade);
        }
    }
    Ok(result)
}

fn parse_reference(
    row: Row,
    default_date: Option<TradeDate>,
) -> Result<(TradeId, Option<TradeDate>), InputError> {
    let invalid_id = || row.build_error("trade_id is not 1 to 52 printable ASCII characters");
    let trade_id = TradeId::new(row.get_bytes(0)).ok_or_else(invalid_id)?;
    let trade_date = match row.get_text(1)? {
        "" => default_date,
        _ => Some(row.parse_field(1, parse_trade_date)?),
    };
    Ok((trade_id, trade_date))
}

/// Fails if a title or a row of totals has the id of a trade. Returns the ids of the other rows.
async fn check_skipped_rows(
    client: &ApiClient,
    file: &InputFile,
) -> anyhow::Result<HashSet<String>> {
    let mut table = file.open_table::<ReferenceRow>()?;
    let titles = table.get_title_rows().iter();
    let mut skipped: Vec<_> = titles.map(|it| (it.line, it.required_texts[0].clone())).collect();
    let mut trade_ids = HashSet::new();
    // `read_records` reports a malformed row.
    while let Ok(Some(row)) = table.read_row() {
        let text = String::from_utf8_lossy(row.get_bytes(0)).into_owned();
        if is_total_label(&text) {
            skipped.push((row.get_line(), text));
        } else {
            trade_ids.insert(text);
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
    Ok(trade_ids)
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
    loop {
        let page = client.list_pending(after, PAGE_TRADES).await?;
        let views = page.trades.into_iter().map(|pending| pending.trade);
        for trade in views.filter(|trade| trade_ids.contains(&trade.trade_id)) {
            let TradeView { trade_id, trade_date, buyer, seller, isin, quantity, amount, .. } =
                trade;
            let same_id_trades = trades.entry(trade_id.clone()).or_default();
            same_id_trades.push(TradeRequest {
                trade_id,
                trade_date,
                buyer,
                seller,
                isin,
                quantity,
                amount,
            });
        }
        match page.next {
            Some(next) => after = Some(next.0),
            None => return Ok(trades),
        }
    }
}
