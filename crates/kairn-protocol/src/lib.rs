//! The types that Kairn's nodes sign, exchange and store. This crate does no I/O.
//!
//! Everything is encoded with postcard, so the order of fields and enum variants is part of the
//! wire and disk formats: append variants, and never reorder or remove one. To extend a value, give it
//! [`TaggedFields`].

mod batch_verification;
mod block_hasher;
mod calendar;
mod certificate;
mod codec;
mod command;
mod crypto;
mod currency;
mod encoded_positions;
mod entry;
mod event;
mod funding_call;
mod gateway;
mod genesis;
mod history_epoch;
mod ids;
mod instruction;
pub mod limits;
mod merkle;
mod names;
mod optional_terms;
mod outcome;
mod prefetch;
mod query;
mod quorum;
mod row_decoder;
mod row_group;
mod row_hashes;
mod row_results;
mod rules;
mod servicing;
mod short_message;
mod split;
mod statement;
mod storage_status;
mod tagged;
mod timings;
mod trade;
mod trade_number_set;
mod varint_rows;

pub use batch_verification::verify_signatures;
pub use block_hasher::BlockHasher;
pub use calendar::*;
pub use certificate::*;
pub use codec::*;
pub use command::*;
pub use crypto::*;
pub use currency::*;
pub use encoded_positions::EncodedPositions;
pub use entry::*;
pub use event::*;
pub use funding_call::*;
pub use gateway::*;
pub use genesis::*;
pub use history_epoch::*;
pub use ids::*;
pub use instruction::*;
pub use merkle::*;
pub use names::*;
pub use optional_terms::*;
pub use outcome::*;
pub use prefetch::{prefetch_line, prefetch_start, prefetch_value};
pub use query::*;
pub use quorum::*;
pub use row_decoder::{decode_short_varint, read_varint_pair};
pub use row_group::{Row, RowGroup, TermsRow};
pub use row_hashes::hash_rows;
pub use row_results::*;
pub use rules::{Capability, Rules};
pub use servicing::*;
pub use split::*;
pub use statement::*;
pub use storage_status::*;
pub use tagged::{TaggedFields, Terminated};
pub use timings::*;
pub use trade::*;
pub use trade_number_set::TradeNumberSet;

/// The version of the wire format. A node refuses a peer that sends another.
pub const WIRE_VERSION: u32 = 1;

/// The newest settlement rules that this build implements; see [`Command::ActivateRules`].
pub const RULES_VERSION: u32 = Rules::NEWEST.version();
