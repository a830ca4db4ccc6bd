//! The daily statement: built from the archive, and verifiable with the genesis alone.
//!
//! A statement is a function of its proof. The node replays the proof to write the statement, and a
//! verifier replays it again and compares. Both hold one batch and the pending trades at a time.

mod archive_reader;
mod balances;
mod build;
mod children;
mod csv;
mod directory;
mod document;
mod integers;
mod json;
mod legacy;
mod pending_trades;
mod proof;
mod report;
mod sections;
mod trades;
mod verification_error;
mod verify;
pub mod views;

use kairn_protocol::{AssetId, MemberId, Statement, TradeKind};

pub use self::{
    archive_reader::{ArchiveReader, ReadError},
    build::Day,
    verification_error::VerificationError,
};
pub use self::{
    document::{verify_daily_statement, verify_statement_file},
    report::VerificationReport,
};
use crate::{
    BookedTrade,
    statement::views::{I128, MovementKind, MovementView, TradeView, U64},
};

/// The source of names: the node's directory, or that of a proof.
pub trait NameSource {
    fn get_asset_name(&self, asset: AssetId) -> String;
    fn get_bic(&self, member: MemberId) -> String;
}

pub fn describe_transfers(
    names: &impl NameSource,
    statement: &Statement,
) -> impl Iterator<Item = MovementView> {
    statement.transfers.iter().map(|transfer| MovementView {
        batch_id: statement.batch_id.0,
        kind: MovementKind::Transfer,
        asset: names.get_asset_name(transfer.asset),
        counterparty: Some(names.get_bic(transfer.counterparty)),
        amount: I128(transfer.amount.into()),
    })
}

pub fn describe_trade(
    names: &impl NameSource,
    member: MemberId,
    booked: &BookedTrade,
) -> TradeView {
    let trade = booked.terms.to_trade(member, booked.number);
    let optional = booked.optional_terms.unwrap_or_default();
    TradeView {
        trade_id: booked.format_id(),
        trade_date: booked.trade_date.to_string(),
        trade_number: U64(trade.number.0),
        batch_id: trade.number.batch_id().0,
        buyer: names.get_bic(trade.buyer),
        seller: names.get_bic(trade.seller),
        isin: match optional.kind {
            TradeKind::Payment => String::new(),
            TradeKind::Dvp | TradeKind::Free => names.get_asset_name(trade.instrument),
        },
        quantity: U64(trade.quantity),
        amount: U64(trade.amount),
        settlement_date: optional.settlement_date.map(|date| date.to_string()),
        kind: optional.kind.into(),
        after: optional.after.map(|(_, trade_id)| trade_id.to_string()),
        after_trade_date: optional.after.map(|(date, _)| date.to_string()),
        allows_partial: optional.allows_partial,
        parent_number: booked.link.map(|link| U64(link.parent.0)),
    }
}
