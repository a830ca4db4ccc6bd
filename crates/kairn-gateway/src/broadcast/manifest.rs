//! An entry's payload, described by the parts of bundles that it repeats.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use kairn_protocol::Digest;
use serde::{Deserialize, Serialize};

use super::BundleId;
use crate::{BundledCommand, bundle::measure_encoding};

/// The bytes `start..end` of a bundle.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Span {
    pub(crate) bundle: BundleId,
    pub(crate) start: usize,
    pub(crate) end: usize,
}

#[derive(Debug, Serialize, Deserialize)]
enum Piece {
    Literal(Bytes),
    Span(Span),
}

#[derive(Debug, Serialize, Deserialize)]
pub struct EntryManifest {
    digest: Digest,
    pieces: Vec<Piece>,
}

fn hash_payload(payload: &[u8]) -> Digest {
    Digest::hash_parts("kairn entry payload", &[payload])
}

impl EntryManifest {
    /// The encodings of `commands` must end at the offset `end` of `payload`.
    pub(super) fn new(payload: &Bytes, mut end: usize, commands: &[BundledCommand]) -> Self {
        let mut pieces = vec![Piece::Literal(payload.slice(end..))];
        for BundledCommand { command, span, .. } in commands.iter().rev() {
            let start = end - measure_encoding(command);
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

    /// Returns the payload, or `None` if it exceeds `max_bytes` or `bundles` are not the leader's.
    pub fn assemble_payload(
        &self,
        bundles: &BTreeMap<BundleId, Bytes>,
        max_bytes: usize,
    ) -> Option<Bytes> {
        let parts = self.pieces.iter().map(|piece| match piece {
            Piece::Literal(bytes) => Some(&bytes[..]),
            Piece::Span(span) => bundles.get(&span.bundle)?.get(span.start..span.end),
        });
        let parts: Vec<_> = parts.collect::<Option<_>>()?;
        let is_within_limit = parts.iter().map(|part| part.len()).sum::<usize>() <= max_bytes;
        let payload = is_within_limit.then(|| parts.concat())?;
        (hash_payload(&payload) == self.digest).then(|| payload.into())
    }
}

#[cfg(test)]
mod tests {
    use kairn_protocol::{
        GatewayId, MemberId, Principal, PublicKey, Signature, SignedCommand, encode,
    };

    use super::*;
    use crate::{
        Endorsement,
        bundle::{decode_bundle, encode_bundle, encode_entry},
        link::proto::Bundle,
    };

    fn build_bundle(id: BundleId, sequences: std::ops::Range<u64>) -> Bundle {
        let commands = sequences.map(|sequence| SignedCommand {
            signer: Principal::Member(MemberId(0)),
            sequence,
            payload: vec![sequence as u8; 2000].into(),
            signature: Signature([0; 64]),
        });
        encode_bundle(id, &commands.map(Into::into).collect::<Vec<_>>())
    }

    /// Returns the bundles, and an entry that reorders their commands around one without a bundle.
    fn build_entry() -> (BTreeMap<BundleId, Bytes>, Bytes, EntryManifest) {
        let bundles = [build_bundle(1, 0..50), build_bundle(0, 200..201), build_bundle(2, 50..150)];
        let mut commands: Vec<_> =
            bundles.iter().flat_map(|bundle| decode_bundle(bundle, None).unwrap()).collect();
        commands.swap(3, 70);
        commands[9].endorsement = Some(Endorsement {
            gateway: GatewayId(1),
            member_key: PublicKey([1; 32]),
            authenticator: vec![2; 40].into(),
        });
        let (payload, entry_bytes) = encode_entry(&commands);
        let manifest = EntryManifest::new(&payload, entry_bytes, &commands);
        (bundles.map(|bundle| (bundle.id, bundle.commands)).into(), payload, manifest)
    }

    #[test]
    fn gives_the_payload_from_a_hundredth_of_its_bytes() {
        let (bundles, payload, manifest) = build_entry();
        assert!(encode(&manifest).len() < payload.len() / 100);
        assert_eq!(manifest.list_bundles(), [1, 2].into());
        assert_eq!(manifest.assemble_payload(&bundles, payload.len() - 1), None);
        assert_eq!(manifest.assemble_payload(&bundles, payload.len()), Some(payload));
    }

    #[test]
    fn rejects_a_different_or_shorter_bundle() {
        for sequences in [1..51, 0..49] {
            let (mut bundles, _, manifest) = build_entry();
            bundles.insert(1, build_bundle(1, sequences).commands);
            assert_eq!(manifest.assemble_payload(&bundles, usize::MAX), None);
        }
    }
}
