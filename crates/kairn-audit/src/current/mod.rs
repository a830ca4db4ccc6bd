//! The trades of rules 6: their rows, matches, instructions, eligibility and close.

mod backlog;
mod book;
mod book_trade;
mod calls;
mod close;
mod eligibility;
mod instructions;
mod instruments;
mod links;
mod priority;
mod record;
mod rows;
mod selection;
mod servicing;
mod splits;
mod trade_store;

pub(crate) use self::{
    book::{Book, IdRecord},
    book_trade::{BookTrade, TradeIdentity},
    record::PartyRecord,
};
