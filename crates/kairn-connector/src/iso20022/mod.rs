//! ISO 20022: sese.023 and sese.020 in; sese.024, sese.025, sese.027, semt.002 and camt.053 out.

mod advice;
mod elements;
mod inbound;
mod parser;
mod statement;
mod writer;

pub use inbound::{check_structure, read_messages};
pub use parser::{MAX_DEPTH, MAX_MESSAGE_BYTES};
pub use statement::{StatementMessage, write_statement};
pub use writer::{AccountOwner, MessageWriter};

/// The value of a mandatory reference that the sender does not have.
const NO_REFERENCE: &str = "NONREF";
const NAMESPACE_PREFIX: &str = "urn:iso:std:iso:20022:tech:xsd:";
/// The length of the type `Max35Text`, which most references have.
const MAX_REFERENCE_CHARACTERS: usize = 35;
