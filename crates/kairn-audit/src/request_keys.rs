//! Checks that a request executes at most once per idempotency key.

use hashbrown::{HashMap, hash_map::Entry};
use kairn_protocol::{Command, Digest, LogIndex, Outcome, Principal, Rejection};

use crate::{ViolationKind, chunk::DecodedCommand, violation::Check};

/// The request's digest and the log index of each key's first command, by signer and key.
#[derive(Default)]
pub(crate) struct RequestKeys(HashMap<(Principal, Digest), (Digest, LogIndex)>);

impl RequestKeys {
    /// Records the key of a well-formed command. Returns its rejection if the key was used before.
    pub(crate) fn consume_key(
        &mut self,
        decoded: &DecodedCommand,
        log_index: LogIndex,
    ) -> Option<Rejection> {
        let request_key = decoded.request_key?;
        if let Command::SubmitTrades(_) | Command::SubmitRows(_) | Command::ClaimEpoch { .. } =
            decoded.command.as_ref()?
        {
            return None;
        }
        match self.0.entry((decoded.recorded.command.signer, request_key.key)) {
            Entry::Vacant(entry) => {
                entry.insert((request_key.request, log_index));
                None
            }
            Entry::Occupied(entry) => Some(match *entry.get() {
                (request, log_index) if request == request_key.request => {
                    Rejection::RequestRepeated { log_index }
                }
                _ => Rejection::RequestKeyReused,
            }),
        }
    }
}

/// Checks that the command got the `expected` rejection for its key, or no such rejection.
pub(crate) fn check_key_rejection(decoded: &DecodedCommand, expected: Option<&Rejection>) -> Check {
    let outcome = &decoded.recorded.outcome;
    let actual = match outcome {
        Outcome::Rejected(
            rejection @ (Rejection::RequestRepeated { .. } | Rejection::RequestKeyReused),
        ) => Some(rejection),
        _ => None,
    };
    if actual == expected {
        return Ok(());
    }
    Err(ViolationKind::WrongRequestOutcome {
        signer: decoded.recorded.command.signer,
        expected: expected.cloned().map(Box::new),
        actual: outcome.clone().into(),
    })
}
