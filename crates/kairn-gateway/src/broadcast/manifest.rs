//! An entry's payload, described by the parts of bundles that it repeats.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use kairn_protocol::Digest;
use serde::{Deserialize, Serialize};

use super::BundleId;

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
    /// `repetitions` are the ascending offsets at which `payload` repeats spans.
    pub(super) fn new(payload: &Bytes, repetitions: &[(usize, Span)]) -> Self {
        let (mut pieces, mut end) = (Vec::new(), 0);
        for &(start, span) in repetitions {
            pieces.extend((end < start).then(|| Piece::Literal(payload.slice(end..start))));
            match pieces.last_mut() {
                Some(Piece::Span(last)) if (last.bundle, last.end) == (span.bundle, span.start) => {
                    last.end = span.end;
                }
                _ => pieces.push(Piece::Span(span)),
            }
            end = start + (span.end - span.start);
        }
        pieces.push(Piece::Literal(payload.slice(end..)));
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
        let (payload, mut repetitions) = encode_entry(&commands, None);
        repetitions.retain(|(_, span)| span.bundle != 0);
        let manifest = EntryManifest::new(&payload, &repetitions);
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
    fn refers_to_endorsements_unless_they_name_another_gateway() {
        let mut commands = decode_bundle(&build_bundle(1, 0..50), None).unwrap();
        let endorsement = Endorsement {
            gateway: GatewayId(1),
            member_key: PublicKey([1; 32]),
            authenticator: vec![2; 40].into(),
        };
        commands.iter_mut().for_each(|it| it.endorsement = Some(endorsement.clone()));
        let bundle = encode_bundle(1, &commands);
        let bundles = [(1, [&*bundle.commands, &bundle.endorsements].concat().into())].into();
        for (sender, is_short) in [(GatewayId(1), true), (GatewayId(2), false)] {
            let (payload, repetitions) =
                encode_entry(&decode_bundle(&bundle, Some(sender)).unwrap(), None);
            let manifest = EntryManifest::new(&payload, &repetitions);
            assert_eq!(encode(&manifest).len() < 80, is_short);
            assert_eq!(manifest.assemble_payload(&bundles, usize::MAX), Some(payload));
        }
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
