//! Recognises the repeat of a deposit from before rules 4, whose reference the ledger lacks.

mod journal;
mod unreferenced;

pub(super) use journal::Journal;
pub(super) use unreferenced::UnreferencedDeposits;
