//! Why a statement fails its verification.

use kairn_protocol::decode;
use serde::de::DeserializeOwned;

use crate::BooksError;

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum VerificationError {
    #[error("it is not the output of `kairn statement --json`: {0}")]
    MalformedDocument(String),
    #[error("format_version {0} is not supported")]
    UnsupportedVersion(u32),
    #[error("the statement is for network {0}, which is not the given one")]
    WrongNetwork(String),
    #[error("the proof is not hexadecimal text")]
    MalformedProof,
    #[error("the proof does not hold: {0}")]
    Proof(#[from] BooksError),
    #[error("the statement's {0} differ from what the proof certifies")]
    Mismatch(&'static str),
}

pub(super) fn require(condition: bool, section: &'static str) -> Result<(), VerificationError> {
    if condition { Ok(()) } else { Err(VerificationError::Mismatch(section)) }
}

pub(super) fn decode_hex<T: DeserializeOwned>(text: &str) -> Result<T, VerificationError> {
    let mut bytes = vec![0; text.len() / 2];
    hex::decode_to_slice(text, &mut bytes).map_err(|_| VerificationError::MalformedProof)?;
    Ok(decode(&bytes).map_err(BooksError::from)?)
}
