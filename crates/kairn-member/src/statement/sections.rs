//! A statement's long arrays as digests, which the reader and the verifier each compute.

use kairn_protocol::BlockHasher;
use serde::Serialize;

use super::views::{DailyStatement, FinalTradeLine, MovementView, PendingLine, TradeView};

/// An item of one of a statement's long arrays.
pub(super) trait Line: Serialize {
    /// Returns which optional fields the line has. Its binary encoding omits the others, and has no field names.
    fn list_present_fields(&self) -> impl Serialize {}
}

impl Line for MovementView {}

impl Line for FinalTradeLine {
    fn list_present_fields(&self) -> impl Serialize {
        list_trade_fields(&self.trade)
    }
}

impl Line for PendingLine {
    fn list_present_fields(&self) -> impl Serialize {
        let Self { trade, roll_reason: _, age_days, at_fault, wait_reason } = self;
        (list_trade_fields(trade), age_days.is_some(), at_fault.is_some(), wait_reason.is_some())
    }
}

/// The pattern names every field, so that a new one cannot be missed.
fn list_trade_fields(trade: &TradeView) -> [bool; 6] {
    #[rustfmt::skip]
    let TradeView {
        trade_id: _, trade_date: _, trade_number: _, batch_id: _, buyer: _, seller: _, isin: _, quantity: _, amount: _,
        settlement_date, kind, after, after_trade_date, allows_partial, parent_number,
    } = trade;
    [
        settlement_date.is_some(),
        kind.is_dvp(),
        after.is_some(),
        after_trade_date.is_some(),
        *allows_partial,
        parent_number.is_some(),
    ]
}

#[derive(Default, PartialEq)]
pub(super) struct SectionDigest {
    hasher: BlockHasher,
    pub line_count: usize,
}

impl SectionDigest {
    pub fn add_line(&mut self, line: &impl Line) {
        self.hasher.add_value(&(line.list_present_fields(), line));
        self.line_count += 1;
    }
}

pub(super) struct Document {
    /// The fields other than the long arrays.
    pub summary: DailyStatement,
    pub movements: SectionDigest,
    pub trades: SectionDigest,
    pub pending: Option<SectionDigest>,
}
