//! Streams the rows of `trades.csv`.

use std::path::Path;

use kairn_protocol::{AssetId, MemberId, Side, TradeId, TradeRejection, TradeTerms};

use crate::{
    InputError, Row, Scenario, Table, name_index::NameIndex, scenario_reader::read_time_ms,
};

const COLUMNS: [&str; 8] =
    ["time_ms", "trade_id", "submitter", "buyer", "seller", "isin", "quantity", "amount"];
const TRADE_ID: usize = 1;
const SUBMITTER: usize = 2;
const BUYER: usize = 3;
const SELLER: usize = 4;
const ISIN: usize = 5;
const QUANTITY: usize = 6;
const AMOUNT: usize = 7;

/// A trade that `submitter` sends `time_us` after the start of batch 1.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ScheduledTrade {
    pub time_us: u64,
    pub trade_id: TradeId,
    pub submitter: MemberId,
    pub terms: TradeTerms,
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

pub struct TradeReader {
    table: Table,
    names: NameIndex,
    previous_time_ms: u64,
}

impl TradeReader {
    /// Opens `trades.csv` in the `directory` from which `scenario` was loaded.
    pub fn open(directory: &Path, scenario: &Scenario) -> Result<Self, InputError> {
        let table = Table::open(&directory.join("trades.csv"), &COLUMNS, &[])?;
        Ok(Self { table, names: NameIndex::new(scenario), previous_time_ms: 0 })
    }

    /// Returns the number of bytes consumed, for progress reports.
    pub fn get_byte_offset(&self) -> u64 {
        self.table.get_byte_offset()
    }

    #[inline]
    fn read_trade(&mut self) -> Result<Option<TradeRecordRow>, InputError> {
        let Some(row) = self.table.read_row()? else { return Ok(None) };
        let time_us = read_time_ms(row, &mut self.previous_time_ms)? * 1000;
        let (quantity, amount) = (row.parse_amount(QUANTITY)?, row.parse_amount(AMOUNT)?);
        Ok(Some(match resolve_trade(row, &self.names, time_us, quantity, amount) {
            Ok(trade) => TradeRecordRow::Valid(trade),
            Err(reason) => TradeRecordRow::Rejected(Box::new(RejectedRow {
                time_us,
                trade_id: row.get_bytes(TRADE_ID).into(),
                submitter: row.get_bytes(SUBMITTER).into(),
                reason,
            })),
        }))
    }
}

impl Iterator for TradeReader {
    type Item = Result<TradeRecordRow, InputError>;

    #[inline]
    fn next(&mut self) -> Option<Self::Item> {
        self.read_trade().transpose()
    }
}

#[inline]
fn resolve_trade(
    row: Row,
    names: &NameIndex,
    time_us: u64,
    quantity: u64,
    amount: u64,
) -> Result<ScheduledTrade, TradeRejection> {
    let find_member =
        |column| names.find_member(row.get_bytes(column)).ok_or(TradeRejection::UnknownMember);
    let trade_id = TradeId::new(row.get_bytes(TRADE_ID)).ok_or(TradeRejection::InvalidTradeId)?;
    let (submitter, buyer, seller) =
        (find_member(SUBMITTER)?, find_member(BUYER)?, find_member(SELLER)?);
    let instrument = names.find_asset(row.get_bytes(ISIN)).filter(|asset| *asset != AssetId::CASH);
    let instrument = instrument.ok_or(TradeRejection::UnknownInstrument)?;
    let (side, counterparty) = match (submitter == buyer, submitter == seller) {
        _ if quantity == 0 => return Err(TradeRejection::InvalidQuantity),
        _ if amount == 0 => return Err(TradeRejection::InvalidAmount),
        _ if buyer == seller => return Err(TradeRejection::SelfTrade),
        (true, _) => (Side::Buy, seller),
        (_, true) => (Side::Sell, buyer),
        _ => return Err(TradeRejection::SubmitterNotParty),
    };
    let terms = TradeTerms { side, counterparty, instrument, quantity, amount };
    Ok(ScheduledTrade { time_us, trade_id, submitter, terms })
}
