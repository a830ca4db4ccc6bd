//! A gateway as a node of its own.
//!
//! `links` keeps a connection to every replica, and `routing` picks the leader and the *source*: the
//! follower that sends this gateway its replies and pages. `service` answers the members, `uplink`
//! verifies and sends their commands, and `feed` multiplexes their subscriptions.

mod config;
mod feed;
mod links;
#[cfg(feature = "misbehavior")]
mod misbehavior;
mod monitoring;
mod process;
mod routing;
mod service;
mod state;
mod uplink;

use std::{sync::Arc, time::Duration};

use kairn_api::{Connector, Listener, NetworkConfig, create_settlement_server, serve};
use kairn_platform::Environment;
use kairn_protocol::SecretKey;
use parking_lot::Mutex;
use tokio::{sync::watch, time::sleep};
use tokio_util::sync::CancellationToken;
use tonic::service::Routes;

#[cfg(feature = "misbehavior")]
pub use self::misbehavior::Misbehavior;
pub use self::{
    config::{GatewayConfig, MonitoringConfig},
    process::run_process,
};
use self::{service::MemberService, state::Gateway};
use crate::Intake;

/// How long a gateway that is asked to stop lets its members move first.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(1);
/// How long after the first replica the source may publish funding calls or statements without a hedge.
/// See `journal/hedged-pages.md`.
const HEDGE_DELAY: Duration = Duration::from_millis(10);

/// Everything that a gateway runs on. Tests and the simulation pass in-memory parts.
pub struct GatewaySetup {
    network: NetworkConfig,
    key: SecretKey,
    environment: Environment,
    connector: Arc<dyn Connector>,
    listener: Listener,
    #[cfg(feature = "misbehavior")]
    pub misbehavior: watch::Receiver<Misbehavior>,
}

impl GatewaySetup {
    /// `connector` must authenticate with `key`.
    pub fn new(
        network: NetworkConfig,
        key: SecretKey,
        environment: Environment,
        connector: Arc<dyn Connector>,
        listener: Listener,
    ) -> Self {
        Self {
            network,
            key,
            environment,
            connector,
            listener,
            #[cfg(feature = "misbehavior")]
            misbehavior: watch::channel(Misbehavior::None).1,
        }
    }

    fn build_gateway(self) -> (Arc<Gateway>, Listener) {
        let gateway = Gateway {
            network_id: self.network.compute_network_id(),
            seed_replicas: self.network.replicas,
            key: self.key,
            usage: self.environment.record_usage(),
            environment: self.environment,
            connector: self.connector,
            #[cfg(feature = "misbehavior")]
            misbehavior: self.misbehavior,
            intake: Intake::default(),
            feed: Mutex::default(),
            upstream: Mutex::default(),
            stream_counts: Mutex::default(),
            directory: watch::Sender::default(),
            route: watch::Sender::default(),
            urgent_index: watch::Sender::default(),
            is_serving: watch::Sender::default(),
            stopping: CancellationToken::new(),
        };
        (Arc::new(gateway), self.listener)
    }
}

/// Runs a gateway until `shutdown` is cancelled. Dropping the future is a crash.
///
/// It serves from the moment that the operator has admitted its key.
pub async fn run_gateway(setup: GatewaySetup, shutdown: CancellationToken) {
    let (gateway, listener) = setup.build_gateway();
    gateway.serve_members(listener, shutdown).await
}

impl Gateway {
    /// Makes each new urgent index overdue after [`HEDGE_DELAY`].
    async fn track_overdue_index(&self) {
        let mut urgent_index = self.urgent_index.subscribe();
        while urgent_index.changed().await.is_ok() {
            let index = *urgent_index.borrow_and_update();
            sleep(HEDGE_DELAY).await;
            self.update_upstream(|upstream| upstream.routing.overdue_index = index);
        }
    }

    pub(super) async fn serve_members(
        self: Arc<Self>,
        listener: Listener,
        shutdown: CancellationToken,
    ) {
        let directory = self.directory.subscribe();
        let server = serve(
            listener,
            self.network_id,
            self.key.clone(),
            Routes::new(create_settlement_server(MemberService(self.clone()))),
            move |key| directory.borrow().members.contains_key(key),
            CancellationToken::new(),
        );
        let drain = async {
            shutdown.cancelled().await;
            self.stopping.cancel();
            if self.stream_counts.lock().get_totals() != [0, 0] {
                sleep(DRAIN_TIMEOUT).await;
            }
        };
        tracing::info!(network_id = %self.network_id, key = %self.key.public_key(), "started");
        tokio::select! {
            biased;
            () = uplink::forward_to_leaders(&self) => {}
            () = links::maintain_links(&self) => {}
            () = self.track_overdue_index() => {}
            () = drain => {}
            () = server => {}
        }
    }
}
