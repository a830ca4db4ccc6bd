//! Streams the rows of `trades.csv`.

use std::{
    path::Path,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

use kairn_protocol::{
    AssetId, Instruction, MemberId, Side, TradeDate, TradeId, TradeKind, TradeRejection,
    TradeTerms, limits::MAX_SETTLEMENT_DAYS, parse_trade_date,
};
use kairn_table::{InputError, ParsedBlock, Row, Table};

use crate::{
    Scenario, ScheduledInstruction, ScheduledTerms,
    name_index::NameIndex,
    scenario_reader::{describe_time_order, is_timed_row, read_time_ms},
};

const COLUMNS: [&str; 8] =
    ["time_ms", "trade_id", "submitter", "buyer", "seller", "isin", "quantity", "amount"];
const OPTIONAL_COLUMNS: [&str; 5] = ["hold", "settlement_date", "kind", "after", "allows_partial"];
const TRADE_ID: usize = 1;
const SUBMITTER: usize = 2;
const BUYER: usize = 3;
const SELLER: usize = 4;
const ISIN: usize = 5;
const QUANTITY: usize = 6;
const AMOUNT: usize = 7;
const HOLD: usize = 8;
const SETTLEMENT_DATE: usize = 9;
const KIND: usize = 10;
const AFTER: usize = 11;
const ALLOWS_PARTIAL: usize = 12;

/// A trade that `submitter` sends `time_us` after the start of batch 1.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ScheduledTrade {
    pub time_us: u64,
    pub trade_id: TradeId,
    pub submitter: MemberId,
    pub terms: TradeTerms,
    pub optional_terms: ScheduledTerms,
    /// The column `hold`. See [`Self::to_hold`].
    pub is_held: bool,
}

impl ScheduledTrade {
    /// Returns a plain trade that is not held.
    #[inline]
    pub fn new(time_us: u64, trade_id: TradeId, submitter: MemberId, terms: TradeTerms) -> Self {
        Self {
            time_us,
            trade_id,
            submitter,
            terms,
            optional_terms: Default::default(),
            is_held: false,
        }
    }

    /// Returns the row with which the counterparty matches this trade, at the same time.
    #[inline]
    pub fn to_counterparty_row(&self) -> Self {
        let submitter = self.terms.counterparty;
        let terms = self.terms.to_trade(self.submitter, Default::default()).to_terms(submitter);
        Self { submitter, terms, is_held: false, ..*self }
    }

    /// Returns the instruction that must apply just before the row, if the row has `hold`.
    #[inline]
    pub fn to_hold(&self) -> Option<ScheduledInstruction> {
        self.is_held.then(|| {
            ScheduledInstruction::new(
                self.time_us / 1000,
                self.submitter,
                self.trade_id,
                Instruction::Hold,
            )
        })
    }
}

/// A well-formed row that no member could submit. The run continues without it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RejectedRow {
    pub time_us: u64,
    pub trade_id: Vec<u8>,
    pub submitter: Vec<u8>,
    pub reason: TradeRejection,
}

/// One row of `trades.csv`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum TradeRecordRow {
    Valid(ScheduledTrade),
    Rejected(Box<RejectedRow>),
}

impl TradeRecordRow {
    pub fn get_time_us(&self) -> u64 {
        match self {
            Self::Valid(trade) => trade.time_us,
            Self::Rejected(row) => row.time_us,
        }
    }
}

/// Parses ahead on the thread pool. An error ends the iteration.
pub struct TradeReader {
    file_name: String,
    blocks: Box<dyn Iterator<Item = ParsedBlock<TradeRecordRow>> + Send>,
    rows: std::vec::IntoIter<TradeRecordRow>,
    /// The error that follows `rows`.
    error: Option<InputError>,
    byte_offset: Arc<AtomicU64>,
    previous_time_ms: u64,
}

impl TradeReader {
    /// Opens `trades.csv` in the `directory` from which `scenario` was loaded.
    pub fn open(directory: &Path, scenario: &Scenario) -> Result<Self, InputError> {
        let (path, names) = (directory.join("trades.csv"), NameIndex::new(scenario));
        let trade_date = scenario.settings.get_trade_date();
        let blocks = Table::open(&path, &COLUMNS, &OPTIONAL_COLUMNS, is_timed_row)?
            .parse_in_parallel(move |row, previous| parse_trade(row, previous, &names, trade_date));
        Ok(Self {
            file_name: path.display().to_string(),
            blocks: Box::new(blocks),
            rows: Vec::new().into_iter(),
            error: None,
            byte_offset: Arc::default(),
            previous_time_ms: 0,
        })
    }

    /// Returns a counter of the bytes consumed, for progress reports on another thread.
    pub fn share_byte_offset(&self) -> Arc<AtomicU64> {
        self.byte_offset.clone()
    }

    /// Checks the time order across the start of `block`, which its thread could not see.
    fn start_block(&mut self, block: ParsedBlock<TradeRecordRow>) {
        if let (Some(first), Some(last)) = (block.values.first(), block.values.last()) {
            let time_ms = first.get_time_us() / 1000;
            if time_ms < self.previous_time_ms {
                let predicate = describe_time_order(self.previous_time_ms);
                let cause = format!("time_ms \"{time_ms}\" {predicate}");
                self.error = Some(InputError::new(&self.file_name, Some(block.first_line), cause));
                return;
            }
            self.previous_time_ms = last.get_time_us() / 1000;
        }
        (self.rows, self.error) = (block.values.into_iter(), block.error);
        self.byte_offset.store(block.end_byte_offset, Relaxed);
    }
}

impl Iterator for TradeReader {
    type Item = Result<TradeRecordRow, InputError>;

    #[inline]
    fn next(&mut self) -> Option<Self::Item> {
        while self.rows.len() == 0 {
            if let Some(error) = self.error.take() {
                self.blocks = Box::new(std::iter::empty());
                return Some(Err(error));
            }
            let block = self.blocks.next()?;
            self.start_block(block);
        }
        self.rows.next().map(Ok)
    }
}

#[inline]
fn read_flag(row: Row, column: usize) -> Result<bool, InputError> {
    if row.get_bytes(column).is_empty() {
        return Ok(false);
    }
    let text = row.get_text(column)?;
    let is_any = |words: &[&str]| words.iter().any(|word| text.eq_ignore_ascii_case(word));
    let is_true = is_any(&["true", "1", "yes", "y"]);
    if is_true || is_any(&["false", "0", "no", "n", ""]) {
        return Ok(is_true);
    }
    Err(row.build_field_error(column, "is not true or false"))
}

/// Returns `None` for an unused field, which is empty or 0.
#[inline]
fn read_used_text(row: Row<'_>, column: usize) -> Result<Option<&str>, InputError> {
    match row.get_bytes(column).is_empty() {
        true => Ok(None),
        false => Ok(Some(row.get_text(column)?).filter(|text| !matches!(*text, "" | "0"))),
    }
}

/// The inner error rejects the row alone.
#[inline]
fn read_optional_terms(
    row: Row,
    trade_date: TradeDate,
) -> Result<Result<ScheduledTerms, TradeRejection>, InputError> {
    let kind = match read_used_text(row, KIND)?.map(str::to_ascii_lowercase).as_deref() {
        None | Some("dvp") => TradeKind::Dvp,
        Some("free") => TradeKind::Free,
        Some("payment") => TradeKind::Payment,
        Some(_) => return Err(row.build_field_error(KIND, "is not dvp, free or payment")),
    };
    let allows_partial = read_flag(row, ALLOWS_PARTIAL)?;
    let mut terms = ScheduledTerms { kind, allows_partial, ..ScheduledTerms::default() };
    if read_used_text(row, SETTLEMENT_DATE)?.is_some() {
        let date = row.parse_field(SETTLEMENT_DATE, parse_trade_date)?;
        let days = date.0.checked_sub(trade_date.0).filter(|days| *days <= MAX_SETTLEMENT_DAYS);
        let Some(days) = days else { return Ok(Err(TradeRejection::InvalidSettlementDate)) };
        terms.settlement_days = Some(days);
    }
    if read_used_text(row, AFTER)?.is_some() {
        let after = TradeId::new(row.get_bytes(AFTER));
        let Some(after) = after else { return Ok(Err(TradeRejection::UnknownPredecessor)) };
        terms.after = Some(after);
    }
    Ok(Ok(terms))
}

#[inline]
fn parse_trade(
    row: Row,
    previous: Option<&TradeRecordRow>,
    names: &NameIndex,
    trade_date: TradeDate,
) -> Result<TradeRecordRow, InputError> {
    let time_us = read_time_ms(row, previous.map_or(0, |row| row.get_time_us() / 1000))? * 1000;
    let optional_terms = read_optional_terms(row, trade_date)?;
    let is_held = read_flag(row, HOLD)?;
    let read_size = |column| match optional_terms {
        Ok(ScheduledTerms { kind: TradeKind::Dvp, .. }) => row.parse_amount(column),
        _ => row.parse_optional_amount(column).map(Option::unwrap_or_default),
    };
    let sizes = (read_size(QUANTITY)?, read_size(AMOUNT)?);
    Ok(match optional_terms.and_then(|terms| resolve_trade(row, names, time_us, sizes, terms)) {
        Ok(trade) => TradeRecordRow::Valid(ScheduledTrade { is_held, ..trade }),
        Err(reason) => TradeRecordRow::Rejected(Box::new(RejectedRow {
            time_us,
            trade_id: row.get_bytes(TRADE_ID).into(),
            submitter: row.get_bytes(SUBMITTER).into(),
            reason,
        })),
    })
}

#[inline]
fn resolve_trade(
    row: Row,
    names: &NameIndex,
    time_us: u64,
    (quantity, amount): (u64, u64),
    optional_terms: ScheduledTerms,
) -> Result<ScheduledTrade, TradeRejection> {
    let find_member =
        |column| names.find_member(row.get_bytes(column)).ok_or(TradeRejection::UnknownMember);
    let trade_id = TradeId::new(row.get_bytes(TRADE_ID)).ok_or(TradeRejection::InvalidTradeId)?;
    let (submitter, buyer, seller) =
        (find_member(SUBMITTER)?, find_member(BUYER)?, find_member(SELLER)?);
    let (kind, isin) = (optional_terms.kind, row.get_bytes(ISIN));
    let instrument = match kind {
        TradeKind::Payment if quantity == 0 && matches!(isin.trim_ascii(), b"" | b"0") => {
            AssetId::CASH
        }
        TradeKind::Payment => return Err(TradeRejection::SecuritiesNotAllowed),
        _ => (names.find_asset(isin).filter(|asset| *asset != AssetId::CASH))
            .ok_or(TradeRejection::UnknownInstrument)?,
    };
    let (side, counterparty) = match (submitter == buyer, submitter == seller) {
        _ if quantity == 0 && kind != TradeKind::Payment => {
            return Err(TradeRejection::InvalidQuantity);
        }
        _ if amount > 0 && kind == TradeKind::Free => return Err(TradeRejection::AmountNotAllowed),
        _ if amount == 0 && kind != TradeKind::Free => return Err(TradeRejection::InvalidAmount),
        _ if buyer == seller => return Err(TradeRejection::SelfTrade),
        (true, _) => (Side::Buy, seller),
        (_, true) => (Side::Sell, buyer),
        _ => return Err(TradeRejection::SubmitterNotParty),
    };
    let terms = TradeTerms { side, counterparty, instrument, quantity, amount };
    Ok(ScheduledTrade { time_us, trade_id, submitter, terms, optional_terms, is_held: false })
}
