//! `kairn member`: one member node with its API, as a process.

use std::{
    path::{Path, PathBuf},
    sync::Arc,
};

use kairn_api::{Connector, NetworkConfig, TlsConnector, Validate, generate_key_file, load_key};
use kairn_client::{Client, ClientError};
use kairn_platform::Environment;
use kairn_protocol::{Command, SecretKey};
use tokio::{
    signal::unix::{SignalKind, signal},
    sync::mpsc,
};

use crate::{
    MemberConfig, MemberError, MemberNode, NodeConfig, NodeOptions,
    api::{self, ApiState, RotationReply},
    continuity::wait_for_identity,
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
        config.funding.clone(),
        rotation_sender,
        environment.generate_u64(),
    );
    let serve_api = async {
        let Some(api) = &config.api else { return std::future::pending().await };
        api::serve_api(api, state.clone(), &environment).await
    };
    let process =
        Process { config: &config, network, environment: environment.clone(), state: &state };
    let result = tokio::select! {
        biased;
        result = serve_api => result,
        result = process.run_nodes(rotations) => result,
        () = shutdown => Ok(()),
    };
    process.stop_node().await;
    result
}

struct Process<'a> {
    config: &'a MemberConfig,
    network: NetworkConfig,
    environment: Environment,
    state: &'a ApiState,
}

impl Process<'_> {
    /// Runs one node per signing key, since the key is also the identity of its connections.
    ///
    /// A new key is written beside the old one before it is registered, and replaces it only once
    /// the network knows it. A crash at any point therefore leaves a key that works.
    async fn run_nodes(&self, mut rotations: mpsc::Receiver<RotationReply>) -> anyhow::Result<()> {
        let mut rotation: Option<RotationReply> = None;
        loop {
            let node = self.start_node().await?;
            if let Some(reply) = rotation.take() {
                drop(reply.send(Ok(node.client().key().public_key())));
            }
            let result = tokio::select! {
                biased;
                error = node.wait_for_failure() => Err(error),
                () = self.serve_rotations(&node, &mut rotations, &mut rotation) => Ok(()),
            };
            self.stop_node().await;
            match result {
                Err(MemberError::Client(ClientError::UnknownKey(_)))
                    if self.get_next_key_file().exists() => {}
                result => result?,
            }
        }
    }

    /// Returns once the network has a new key. `rotation` holds the request that is in progress.
    async fn serve_rotations(
        &self,
        node: &MemberNode,
        rotations: &mut mpsc::Receiver<RotationReply>,
        rotation: &mut Option<RotationReply>,
    ) {
        loop {
            *rotation = rotations.recv().await;
            if let Err(error) = node.context().role.check_active() {
                rotation.take().map(|reply| reply.send(Err(error)));
                continue;
            }
            let path = self.get_next_key_file();
            let new_key =
                match if path.exists() { load_key(&path) } else { generate_key_file(&path) } {
                    Ok(key) => key.public_key(),
                    Err(error) => {
                        let error = MemberError::KeyFile(error.to_string());
                        rotation.take().map(|reply| reply.send(Err(error)));
                        continue;
                    }
                };
            match node.execute_command(Command::RotateKey { new_key }, None).await {
                Ok(_) => return,
                Err(MemberError::Stopped) => return std::future::pending().await,
                Err(error) => drop(rotation.take().map(|reply| reply.send(Err(error)))),
            }
        }
    }

    fn get_next_key_file(&self) -> PathBuf {
        self.config.key_file.with_added_extension("next")
    }

    fn create_connector(&self, key: &SecretKey) -> Arc<dyn Connector> {
        Arc::new(TlsConnector::new(self.network.compute_network_id(), key))
    }

    /// Replaces the key file with the next key, if there is one and the network knows it.
    async fn complete_rotation(&self) -> anyhow::Result<()> {
        let path = self.get_next_key_file();
        if !path.exists() {
            return Ok(());
        }
        let key = load_key(&path)?;
        let connector = self.create_connector(&key);
        match wait_for_identity(&Client::new(
            &self.network,
            key,
            self.environment.clone(),
            connector,
        ))
        .await
        {
            Err(ClientError::UnknownKey(_)) => return Ok(()),
            result => result?,
        };
        let file_system = &self.environment.file_system;
        file_system.rename_file(&path, &self.config.key_file)?;
        let key_file = std::path::absolute(&self.config.key_file)?;
        Ok(file_system.sync_directory(key_file.parent().unwrap_or(Path::new("/")))?)
    }

    async fn start_node(&self) -> anyhow::Result<MemberNode> {
        self.complete_rotation().await?;
        let key = load_key(&self.config.key_file)?;
        let connector = self.create_connector(&key);
        let config = NodeConfig {
            network: self.network.clone(),
            data_directory: self.config.data_directory.clone(),
            funding: self.config.funding.clone(),
            funding_rule: None,
        };
        let options = NodeOptions {
            is_standby: self.config.standby,
            holds_conflicts: self.config.holds_conflicts,
        };
        let node = MemberNode::start_in_process(
            (config, options),
            key,
            self.environment.clone(),
            connector,
            None,
            self.state.order.clone(),
        )
        .await?;
        tracing::info!(member = %node.member_id(), role = ?node.role(), "the member node has started");
        *self.state.node.lock() = Some(node.clone());
        Ok(node)
    }

    async fn stop_node(&self) {
        let node = self.state.node.lock().take();
        if let Some(node) = node {
            node.shut_down().await;
        }
    }
}
