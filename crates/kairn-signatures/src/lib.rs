//! Verifies the signatures of commands on a replica. Each verdict is that of
//! [`PublicKey::verify`] (ZIP 215), whatever the processor and whatever was verified before.
//!
//! - With AVX-512 IFMA, a key that signs often gets a table of its multiples. A match through the
//!   table proves validity. Only the library rejects a signature.
//! - Other signatures go to the library's batch equation. An invalid signature fails its whole
//!   batch, so recent sources of invalid signatures are verified apart from the rest.
//!
//! `journal/signatures.md` has the measurements.

mod isolation;
mod table_cache;
mod tables;
#[cfg(test)]
mod test_items;
mod verifier;

use kairn_protocol::{Digest, GatewayId, Principal, PublicKey, Signature};

pub use self::verifier::{VerificationCounts, Verifier};

/// The arguments of one [`PublicKey::verify`].
pub type SignedDigest = (PublicKey, Digest, Signature);

/// Who is accountable for a signature. It affects the cost of verification, and never a verdict.
#[derive(Clone, Copy, Debug)]
pub struct Source {
    /// Must be in the directory, because the verifier keeps up to one table for each signer.
    pub signer: Principal,
    /// `None` for a replica's direct caller.
    pub gateway: Option<GatewayId>,
}
