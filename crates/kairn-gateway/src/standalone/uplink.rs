//! Sends the members' commands to the replicas.

use std::time::Duration;

use kairn_protocol::ReplicaId;
use tokio::sync::mpsc;

use super::state::Gateway;
use crate::{
    BundleSink, BundledCommand, broadcast::BundleEncoder, forward_commands,
    link::proto::link_request::Body,
};

/// Sends every waiting command again whenever the route changes.
pub(super) async fn forward_to_leaders(gateway: &Gateway) {
    let mut routes = gateway.route.subscribe();
    loop {
        let route = *routes.borrow_and_update();
        let uplink = route.and_then(|route| {
            let bundles = gateway.upstream.lock().links.get(&route.leader)?.bundles.clone();
            let encoder = BundleEncoder::new(gateway.environment.generate_u64());
            Some(Uplink { gateway, leader: route.leader, bundles, encoder })
        });
        let forward = async {
            if let Some(uplink) = uplink {
                forward_commands(&gateway.intake, uplink, || true).await;
            }
            // A broken link changes the route.
            std::future::pending().await
        };
        tokio::select! {
            biased;
            _ = routes.changed() => {}
            () = forward => {}
        }
    }
}

struct Uplink<'a> {
    gateway: &'a Gateway,
    leader: ReplicaId,
    bundles: mpsc::Sender<Body>,
    encoder: BundleEncoder,
}

impl BundleSink for Uplink<'_> {
    async fn send_bundle(&mut self, commands: Vec<BundledCommand>) -> Option<Duration> {
        #[cfg(feature = "misbehavior")]
        let mut commands = commands;
        #[cfg(feature = "misbehavior")]
        super::misbehavior::distort_commands(self.gateway, &mut commands).await;
        let permit = self.bundles.reserve().await.ok()?;
        let leader = *self.gateway.upstream.lock().routing.get_state(self.leader)?;
        let bundle = self.encoder.encode_bundle(&commands, leader.broadcast_bytes_per_second);
        if bundle.id != 0 {
            let upstream = self.gateway.upstream.lock();
            for (_, link) in upstream.links.iter().filter(|(id, _)| **id != self.leader) {
                let _ = link.bundles.try_send(Body::Broadcast(bundle.clone()));
            }
        }
        permit.send(Body::Proposal(bundle));
        Some(Duration::from_micros(leader.bundle_interval_us.into()))
    }
}
