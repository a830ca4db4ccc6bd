//! Spreads the sending of commands over all replicas, so that the leader's network is no limit.
//!
//! At high rates a follower sends each *bundle* of commands that it forwards to every replica, not
//! only to the leader. The leader's appends then carry a *recipe*, which refers to bundles, in place
//! of the entry's bytes. A follower that lacks a bundle reads it from the leader. A recipe holds the
//! entry's digest, so nothing here can change the log. See `journal/dissemination.md`.

mod cache;
mod recipe;
mod sender;

use std::{collections::VecDeque, fmt, sync::Arc, time::Duration};

use bytes::Bytes;
use futures::{
    FutureExt,
    future::{BoxFuture, try_join_all},
};
use kairn_consensus::PayloadCodec;
use kairn_protocol::{ReplicaId, SignedCommand, decode, encode};
use parking_lot::Mutex;
use tokio::time::Instant;
use tonic::Status;

use self::{cache::BundleCache, recipe::Recipe};
pub(crate) use self::{
    cache::BundleId,
    recipe::{Span, decode_bundle},
    sender::BundleSender,
};
use crate::{
    peer::{PeerRequest, PeerTable},
    service::to_invalid_argument,
};

const CACHE_BYTES_PER_CORE: usize = 8 << 20;
/// A bundle has a head start of one hop on the entry, so a longer wait means a slow sender.
const BUNDLE_TIMEOUT: Duration = Duration::from_millis(8);
/// Older entries are sent whole, which serves a follower that lags or has failed to decode them.
const RECIPE_LIFETIME: Duration = Duration::from_millis(250);

pub(crate) struct Spreader {
    peers: Arc<PeerTable>,
    pub bundles: BundleCache,
    /// The time of proposal, the payload and its recipe; the oldest first.
    recipes: Mutex<VecDeque<(Instant, Bytes, Arc<Recipe>)>>,
}

impl Spreader {
    pub fn new(peers: Arc<PeerTable>, core_count: usize) -> Self {
        let bundles = BundleCache::new(CACHE_BYTES_PER_CORE * core_count.min(8));
        Self { peers, bundles, recipes: Mutex::default() }
    }

    /// Notes that `payload`, which is about to be proposed, ends with `commands`, which arrived in
    /// these `spans` of bundles.
    pub fn record_entry(
        &self,
        payload: &Bytes,
        commands: &[SignedCommand],
        spans: &[Option<Span>],
    ) {
        let is_usable = |span: &Span| self.bundles.is_recent(span.bundle);
        let spans: Vec<_> = spans.iter().map(|span| span.filter(is_usable)).collect();
        let recipe = (spans.iter().any(Option::is_some))
            .then(|| Arc::new(Recipe::from_commands(payload, commands, &spans)));
        let mut recipes = self.recipes.lock();
        while recipes.pop_front_if(|(time, ..)| time.elapsed() >= RECIPE_LIFETIME).is_some() {}
        recipes.extend(recipe.map(|recipe| (Instant::now(), payload.clone(), recipe)));
    }

    /// The table keeps its payloads alive, so an equal address proves equal bytes.
    fn find_recipe(&self, payload: &Bytes) -> Option<Arc<Recipe>> {
        let recipes = self.recipes.lock();
        let mut current =
            recipes.iter().rev().take_while(|(time, ..)| time.elapsed() < RECIPE_LIFETIME);
        let found = current.find(|(_, known, _)| std::ptr::eq::<[u8]>(&**known, &**payload));
        found.map(|(.., recipe)| recipe.clone())
    }

    async fn load_bundle(&self, leader: ReplicaId, id: BundleId) -> Result<Bytes, Status> {
        let fetch = async {
            tokio::time::sleep(BUNDLE_TIMEOUT).await;
            self.peers.call::<Bytes>(leader, &PeerRequest::ReadBundle(id)).await
        };
        tokio::select! {
            biased;
            bundle = self.bundles.wait_for_bundle(id) => Ok(bundle),
            result = fetch => result.inspect(|bundle| self.bundles.insert(id, bundle.clone())),
        }
    }

    async fn build_payload(&self, leader: ReplicaId, recipe: Recipe) -> Result<Bytes, Status> {
        let loads = recipe
            .list_bundles()
            .into_iter()
            .map(async |id| self.load_bundle(leader, id).await.map(|bundle| (id, bundle)));
        let payload = recipe.assemble(&try_join_all(loads).await?.into_iter().collect());
        payload.ok_or_else(|| Status::data_loss("the bundles do not give the recipe's digest"))
    }
}

impl PayloadCodec for Spreader {
    fn encode_payloads(&self, payloads: &[Bytes]) -> Option<Bytes> {
        let recipes: Vec<_> = payloads.iter().map(|payload| self.find_recipe(payload)).collect();
        recipes.iter().any(Option::is_some).then(|| {
            let recipes = recipes.into_iter().zip(payloads).map(|(recipe, payload)| {
                recipe.unwrap_or_else(|| Arc::new(Recipe::from_commands(payload, &[], &[])))
            });
            encode(&recipes.collect::<Vec<_>>()).into()
        })
    }

    fn decode_payloads(
        &self,
        leader: ReplicaId,
        encoded: Bytes,
    ) -> BoxFuture<'_, Result<Vec<Bytes>, Status>> {
        async move {
            let recipes: Vec<Recipe> = decode(&encoded).map_err(to_invalid_argument)?;
            try_join_all(recipes.into_iter().map(|recipe| self.build_payload(leader, recipe))).await
        }
        .boxed()
    }
}

impl fmt::Debug for Spreader {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("Spreader")
    }
}
