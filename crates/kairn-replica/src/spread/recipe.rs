//! An entry's payload, described by the parts of bundles that it repeats.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use kairn_consensus::MAX_PAYLOAD_BYTES;
use kairn_protocol::{DecodeError, Digest, SignedCommand, decode_next, encode};
use serde::{Deserialize, Serialize};

use super::BundleId;

/// The bytes `start..end` of a bundle.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Span {
    pub bundle: BundleId,
    start: usize,
    end: usize,
}

#[derive(Debug, Serialize, Deserialize)]
enum Piece {
    Literal(Bytes),
    Span(Span),
}

#[derive(Debug, Serialize, Deserialize)]
pub(super) struct Recipe {
    digest: Digest,
    pieces: Vec<Piece>,
}

/// Decodes a list of commands, and gives each its span unless `bundle` is 0.
pub(crate) fn decode_bundle(
    bundle: BundleId,
    bytes: &[u8],
) -> Result<Vec<(SignedCommand, Option<Span>)>, DecodeError> {
    let mut remainder = bytes;
    let commands = (0..decode_next::<usize>(&mut remainder)?).map(|_| {
        let start = bytes.len() - remainder.len();
        let command = decode_next(&mut remainder)?;
        let span = Span { bundle, start, end: bytes.len() - remainder.len() };
        Ok((command, (bundle != 0).then_some(span)))
    });
    commands.collect()
}

fn hash_payload(payload: &[u8]) -> Digest {
    Digest::hash_parts("kairn entry payload", &[payload])
}

impl Recipe {
    /// `payload` must end with the encodings of `commands`.
    pub fn from_commands(
        payload: &Bytes,
        commands: &[SignedCommand],
        spans: &[Option<Span>],
    ) -> Self {
        let mut pieces = Vec::new();
        let mut end = payload.len();
        for (command, span) in commands.iter().zip(spans).rev() {
            let length = span.map_or_else(|| encode(command).len(), |span| span.end - span.start);
            // Only a peer that pads its encodings could pass the start, and the digest shows that.
            let start = end.saturating_sub(length);
            match (span, pieces.last_mut()) {
                (Some(span), Some(Piece::Span(next)))
                    if (next.bundle, next.start) == (span.bundle, span.end) =>
                {
                    next.start = span.start;
                }
                (Some(span), _) => pieces.push(Piece::Span(*span)),
                (None, _) => pieces.push(Piece::Literal(payload.slice(start..end))),
            }
            end = start;
        }
        pieces.push(Piece::Literal(payload.slice(..end)));
        pieces.reverse();
        Self { digest: hash_payload(payload), pieces }
    }

    pub fn list_bundles(&self) -> BTreeSet<BundleId> {
        let bundles = self.pieces.iter().filter_map(|piece| match piece {
            Piece::Span(span) => Some(span.bundle),
            Piece::Literal(_) => None,
        });
        bundles.collect()
    }

    /// Returns the payload, or `None` if `bundles` are not those of the leader.
    pub fn assemble(&self, bundles: &BTreeMap<BundleId, Bytes>) -> Option<Bytes> {
        let parts = self.pieces.iter().map(|piece| match piece {
            Piece::Literal(bytes) => Some(&bytes[..]),
            Piece::Span(span) => bundles.get(&span.bundle)?.get(span.start..span.end),
        });
        let parts: Vec<_> = parts.collect::<Option<_>>()?;
        let is_within_limit =
            parts.iter().map(|part| part.len()).sum::<usize>() <= MAX_PAYLOAD_BYTES;
        let payload = is_within_limit.then(|| parts.concat())?;
        (hash_payload(&payload) == self.digest).then(|| payload.into())
    }
}

#[cfg(test)]
mod tests {
    use kairn_protocol::{Entry, MemberId, Principal, Signature};

    use super::*;

    fn encode_commands(sequences: std::ops::Range<u64>) -> Bytes {
        let commands = sequences.map(|sequence| SignedCommand {
            signer: Principal::Member(MemberId(0)),
            sequence,
            payload: vec![sequence as u8; 1000].into(),
            signature: Signature([0; 64]),
        });
        encode(&commands.collect::<Vec<_>>()).into()
    }

    /// Returns the bundles, and an entry that reorders their commands around one without a bundle.
    fn build_entry() -> (BTreeMap<BundleId, Bytes>, Bytes, Recipe) {
        let bundles = BTreeMap::from([(1, encode_commands(0..50)), (2, encode_commands(50..150))]);
        let mut items = decode_bundle(1, &bundles[&1]).unwrap();
        items.extend(decode_bundle(0, &encode_commands(200..201)).unwrap());
        items.extend(decode_bundle(2, &bundles[&2]).unwrap());
        items.swap(3, 70);
        let (commands, spans): (Vec<_>, Vec<_>) = items.into_iter().unzip();
        let payload = Bytes::from(encode(&Entry::Commands(commands.clone())));
        let recipe = Recipe::from_commands(&payload, &commands, &spans);
        (bundles, payload, recipe)
    }

    #[test]
    fn gives_the_payload_from_a_hundredth_of_its_bytes() {
        let (bundles, payload, recipe) = build_entry();
        assert!(encode(&recipe).len() < payload.len() / 100);
        assert_eq!(recipe.list_bundles(), [1, 2].into());
        assert_eq!(recipe.assemble(&bundles), Some(payload));
    }

    #[test]
    fn rejects_a_different_or_shorter_bundle() {
        for replacement in [encode_commands(1..51), encode_commands(0..49)] {
            let (mut bundles, _, recipe) = build_entry();
            bundles.insert(1, replacement);
            assert_eq!(recipe.assemble(&bundles), None);
        }
    }
}
