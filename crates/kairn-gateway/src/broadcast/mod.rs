//! Lets the gateways send an entry's bytes to the followers, so that the leader's network is no limit.
//!
//! At high rates a gateway sends each bundle to every replica, not only to the leader. The leader's
//! appends then carry an [`EntryManifest`], which refers to bundles, in place of the entry's bytes. A
//! follower that lacks a bundle reads it from the leader. A manifest holds the entry's digest, so
//! nothing here can change the log. See `journal/dissemination.md`.

mod cache;
mod encoder;
mod manifest;

use std::{collections::VecDeque, sync::Arc, time::Duration};

use bytes::Bytes;
use kairn_protocol::encode;
use parking_lot::Mutex;
use tokio::time::Instant;

pub use self::{
    cache::{BundleCache, BundleId},
    encoder::BundleEncoder,
    manifest::{EntryManifest, Span},
};
use crate::{BundledCommand, KeyLookup, bundle::encode_entry, link::proto::Bundle};

const CACHE_BYTES_PER_CORE: usize = 8 << 20;
/// Older entries are sent whole, which serves a follower that lags or has failed to decode them.
const MANIFEST_LIFETIME: Duration = Duration::from_millis(250);

/// A replica's recent bundles, and the manifests of the entries that it has proposed.
pub struct BroadcastStore {
    pub bundles: BundleCache,
    /// The time of proposal, the payload and its manifest; the oldest first.
    manifests: Mutex<VecDeque<(Instant, Bytes, Arc<EntryManifest>)>>,
}

impl BroadcastStore {
    pub fn new(core_count: usize) -> Self {
        let bundles = BundleCache::new(CACHE_BYTES_PER_CORE * core_count.min(8));
        Self { bundles, manifests: Mutex::default() }
    }

    /// Keeps a received bundle, if it was broadcast.
    pub fn cache_bundle(&self, bundle: &Bundle) {
        if bundle.id != 0 {
            self.bundles
                .insert(bundle.id, [&*bundle.commands, &bundle.endorsements].concat().into());
        }
    }

    /// Keeps a bundle that is proposed, and returns whether spans may refer to it. They may not if a
    /// faulty gateway has sent other bytes with its id: no follower could rebuild the entry.
    pub fn cache_proposal(&self, bundle: &Bundle) -> bool {
        self.cache_bundle(bundle);
        self.bundles.get_bundle(bundle.id).is_some_and(|cached| {
            cached.strip_prefix(&*bundle.commands) == Some(&bundle.endorsements)
        })
    }

    /// Returns the payload of the entry with `commands`, which is about to be proposed. With `get_key`, it
    /// omits the signers' current keys.
    pub fn encode_entry(&self, commands: &[BundledCommand], get_key: Option<KeyLookup>) -> Bytes {
        let (payload, mut repetitions) = encode_entry(commands, get_key);
        repetitions.retain(|(_, span)| self.bundles.is_recent(span.bundle));
        let manifest =
            (!repetitions.is_empty()).then(|| Arc::new(EntryManifest::new(&payload, &repetitions)));
        let mut manifests = self.manifests.lock();
        while manifests.pop_front_if(|(time, ..)| time.elapsed() >= MANIFEST_LIFETIME).is_some() {}
        manifests.extend(manifest.map(|manifest| (Instant::now(), payload.clone(), manifest)));
        payload
    }

    /// Returns an encoded list of [`EntryManifest`], unless no payload refers to a bundle.
    pub fn encode_manifests(&self, payloads: &[Bytes]) -> Option<Bytes> {
        let manifests: Vec<_> = payloads.iter().map(|it| self.find_manifest(it)).collect();
        manifests.iter().any(Option::is_some).then(|| {
            let manifests = manifests.into_iter().zip(payloads).map(|(manifest, payload)| {
                manifest.unwrap_or_else(|| Arc::new(EntryManifest::new(payload, &[])))
            });
            encode(&manifests.collect::<Vec<_>>()).into()
        })
    }

    /// The table keeps its payloads alive, so an equal address proves equal bytes.
    fn find_manifest(&self, payload: &Bytes) -> Option<Arc<EntryManifest>> {
        let manifests = self.manifests.lock();
        let mut current =
            manifests.iter().rev().take_while(|(time, ..)| time.elapsed() < MANIFEST_LIFETIME);
        let found = current.find(|(_, known, _)| std::ptr::eq::<[u8]>(&**known, &**payload));
        found.map(|(.., manifest)| manifest.clone())
    }
}
