//! `kairn member`: one member node with its API, as a process.

use std::sync::{Arc, atomic::Ordering};

use kairn_api::{Connector, NetworkConfig, RotationFiles, TlsConnector, Validate, load_key};
use kairn_client::{Client, ClientError};
use kairn_platform::Environment;
use kairn_protocol::{Command, PublicKey, Rejection, SecretKey};
use tokio::{
    signal::unix::{SignalKind, signal},
    sync::mpsc,
};

use crate::{
    server::bind_api,
    state::{ApiState, RotationReply},
};
use kairn_member::{
    MemberConfig, MemberError, MemberNode, NodeConfig, PeerConfig, RequestStart, Topic,
    continuity::wait_for_identity,
    legacy::{can_have_padded_ids, find_last_padded_date},
};

/// Runs the node until SIGTERM or SIGINT, or until it fails.
pub fn run_process(config: MemberConfig) -> anyhow::Result<()> {
    tokio::runtime::Runtime::new()?.block_on(async {
        let mut terminate = signal(SignalKind::terminate())?;
        let mut interrupt = signal(SignalKind::interrupt())?;
        let shutdown = async {
            tokio::select! {
                _ = terminate.recv() => {}
                _ = interrupt.recv() => {}
            }
        };
        run_member(config, shutdown).await
    })
}

/// Runs the node and its API on the current runtime, until `shutdown` completes or the node fails.
pub async fn run_member(
    config: MemberConfig,
    shutdown: impl Future<Output = ()>,
) -> anyhow::Result<()> {
    config.validate().map_err(anyhow::Error::msg)?;
    let network = NetworkConfig::load(&config.network_file)?;
    let environment = Environment::from_system();
    let (rotation_sender, rotations) = mpsc::channel(1);
    let state = ApiState::new(
        network.genesis.clone(),
        (config.funding.clone(), config.holds_conflicts),
        rotation_sender,
        environment.clone(),
        config.data_directory.clone(),
    );
    let needs_padded_date = !config.skips_padded_id_check && can_have_padded_ids(&network.genesis);
    state.is_padded_date_unknown.store(needs_padded_date, Ordering::Release);
    let serve_api = async {
        let Some(api) = &config.api else { return std::future::pending().await };
        bind_api(api, state.clone(), &environment).await?.await
    };
    let key_files = RotationFiles::new(environment.file_system.clone(), &config.key_file, "next");
    let mut process = Process {
        config: &config,
        network,
        environment: environment.clone(),
        state: &state,
        key_files,
    };
    let result = tokio::select! {
        biased;
        result = serve_api => result,
        result = process.run_nodes(rotations) => result,
        () = shutdown => Ok(()),
    };
    process.stop_node().await;
    result
}

fn is_key_replaced(error: &MemberError) -> bool {
    matches!(
        error,
        MemberError::Client(ClientError::UnknownKey(_))
            | MemberError::Rejected(Rejection::InvalidSignature)
    )
}

struct Process<'a> {
    config: &'a MemberConfig,
    network: NetworkConfig,
    environment: Environment,
    state: &'a ApiState,
    key_files: RotationFiles,
}

impl Process<'_> {
    /// Runs one node per signing key, since the key is also the identity of its connections.
    ///
    /// A new key is written beside the old one before it is registered, and replaces it only once
    /// the network knows it. A crash at any point therefore leaves a key that works.
    async fn run_nodes(
        &mut self,
        mut rotations: mpsc::Receiver<(RequestStart, RotationReply)>,
    ) -> anyhow::Result<()> {
        let mut rotation: Option<(RotationReply, PublicKey)> = None;
        self.complete_rotation().await?;
        loop {
            let node = match self.start_node().await {
                // The rotation of an earlier process can apply during the start.
                Err(error)
                    if error.downcast_ref().is_some_and(is_key_replaced)
                        && self.complete_rotation().await? =>
                {
                    continue;
                }
                result => result?,
            };
            // If that one applied instead of the requested one, the caller must repeat its request.
            if let Some((reply, new_key)) = rotation.take()
                && new_key == node.client().key().public_key()
            {
                drop(reply.send(Ok(new_key)));
            }
            let result = tokio::select! {
                biased;
                error = node.wait_for_failure() => Err(error),
                () = self.serve_rotations(&node, &mut rotations, &mut rotation) => Ok(()),
            };
            // The replicas of the network file may all have been replaced since it was read.
            self.network.replicas = node.client().list_replicas();
            self.stop_node().await;
            match result {
                Ok(()) => _ = self.complete_rotation().await?,
                Err(error) if is_key_replaced(&error) && self.complete_rotation().await? => {}
                Err(error) => return Err(error.into()),
            }
        }
    }

    /// Returns once the network has a new key. `rotation` holds the request that is in progress.
    async fn serve_rotations(
        &self,
        node: &MemberNode,
        rotations: &mut mpsc::Receiver<(RequestStart, RotationReply)>,
        rotation: &mut Option<(RotationReply, PublicKey)>,
    ) {
        while let Some((start, reply)) = rotations.recv().await {
            let new_key = node.context().role.check_active().and_then(|()| {
                let check = self.key_files.check_key_file();
                check.map_err(|error| MemberError::KeyFileIsLink(error.to_string()))?;
                self.state.host.order.record_request(Topic::KeyRotation, &start)?;
                let key = self.key_files.generate_candidate();
                Ok(key.map_err(|error| MemberError::KeyFile(error.to_string()))?.public_key())
            });
            let new_key = match new_key {
                Ok(new_key) => new_key,
                Err(error) => {
                    drop(reply.send(Err(error)));
                    continue;
                }
            };
            *rotation = Some((reply, new_key));
            match node.execute_command(Command::RotateKey { new_key }, None).await {
                Ok(_) => return,
                Err(MemberError::Stopped) => break,
                Err(error) => drop(rotation.take().map(|(reply, _)| reply.send(Err(error)))),
            }
        }
        std::future::pending().await
    }

    fn create_connector(&self, key: &SecretKey) -> Arc<dyn Connector> {
        Arc::new(TlsConnector::new(self.network.compute_network_id(), key))
    }

    /// Replaces the key file with the candidate that the network knows, and returns whether there is one.
    async fn complete_rotation(&self) -> anyhow::Result<bool> {
        for path in self.key_files.list_candidates()? {
            let key = load_key(&path)?;
            let connector = self.create_connector(&key);
            let client = Client::new(&self.network, key, self.environment.clone(), connector);
            match wait_for_identity(&client).await {
                Err(ClientError::UnknownKey(_)) => continue,
                result => result?,
            };
            self.key_files.install_candidate(&path)?;
            return Ok(true);
        }
        Ok(false)
    }

    async fn start_node(&mut self) -> anyhow::Result<MemberNode> {
        let key = load_key(&self.config.key_file)?;
        let connector = self.create_connector(&key);
        let config = NodeConfig {
            network: self.network.clone(),
            data_directory: self.config.data_directory.clone(),
            funding: self.config.funding.clone(),
            funding_rule: None,
            peer: self.config.peer.as_ref().map(PeerConfig::to_setup),
        };
        let node = MemberNode::start_in_process(
            (config, self.config.to_options()),
            key,
            self.environment.clone(),
            connector,
            None,
            Some(&self.state.host),
        )
        .await?;
        tracing::info!(member = %node.member_id(), role = ?node.role(), "the member node has started");
        if self.config.api.is_some() && !self.config.skips_padded_id_check {
            *self.state.last_padded_date.lock() =
                find_last_padded_date(node.context(), &self.network.genesis).await?;
            self.state.is_padded_date_unknown.store(false, Ordering::Release);
        }
        *self.state.node.lock() = Some(node.clone());
        Ok(node)
    }

    async fn stop_node(&mut self) {
        let node = self.state.node.lock().take();
        if let Some(node) = node {
            node.shut_down().await;
            self.state.host.early_stop.reopen_requests().await;
        }
    }
}
