//! Kairn's replicated state machine. It has no I/O, clock or randomness, and gives the same result
//! on any number of threads.
//!
//! A log entry passes three steps, which may run on different threads:
//!
//! 1. [`prepare_entries`] does the stateless work: it decodes commands, verifies signatures and
//!    hashes trade ids.
//! 2. [`Admission::apply`] owns membership, agreements, de-duplication and batch assignment. It
//!    acknowledges trades, so it never waits for netting.
//! 3. [`Settlement::apply`] owns the register, authorisations and rolled trades, and emits events.
//!
//! Data flows back only at `Settle`: in that entry before rules 6, and then as [`FinalTotals`].
//! [`Ledger`] runs all three steps on the calling thread.
//!
//! Bad input gets a typed rejection and changes nothing. A panic means a violated invariant, and
//! must stop the process. `docs/commands.md` lists the rules of each command.

mod admission;
mod admitted;
mod book_change;
mod directory;
mod index_keys;
mod ledger;
mod lookahead;
mod member_table;
mod memory_index;
mod parameters;
mod prepare;
mod sequence_window;
mod settlement;
mod snapshot;
mod trade_map;

pub use admission::{Admission, AdmissionOutput, BusinessClock, ExpectedMatches};
pub use admitted::{AdmittedEntry, Reply};
pub use book_change::FinalTotals;
pub use directory::{Directory, InvalidGenesis};
pub use index_keys::{find_member_trade, find_request_index};
pub use ledger::Ledger;
pub use parameters::validate_parameters;
pub use prepare::{
    PreparedEntry, SignatureCheck, prepare_endorsed_entries, prepare_entries, prepare_entry,
};
pub use settlement::{
    AnswerState, DatedBatch, DefaultRecord, Diverged, HolderCopy, Progress, Proposal, Settlement,
    SettlementOptions, SettlementOutput, SettlementSnapshot, Step,
};
pub use snapshot::{PageIdentity, PageReader, PageWriter};
