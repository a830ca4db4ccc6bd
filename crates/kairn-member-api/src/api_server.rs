//! Serves the API of a node that runs inside another program.

use std::sync::Arc;

use kairn_api::Connector;
use kairn_platform::Environment;
use kairn_protocol::SecretKey;
use tokio::sync::mpsc;
use tokio_util::task::AbortOnDropHandle;

use crate::{server::bind_api, state::ApiState};
use kairn_member::{ApiConfig, MemberError, MemberNode, NodeConfig, NodeOptions, Observer};

/// It keeps its node running. Dropping it closes the listener and every connection.
pub struct ApiServer {
    _task: AbortOnDropHandle<anyhow::Result<()>>,
}

impl ApiServer {
    /// Like [`MemberNode::start_with_options`]. With `api`, it also serves the node's API, which then listens
    /// when this returns. That API refuses to rotate the key.
    pub async fn start_with_node(
        (config, options): (NodeConfig, NodeOptions),
        key: SecretKey,
        environment: Environment,
        connector: Arc<dyn Connector>,
        observer: Option<Arc<dyn Observer>>,
        api: Option<&ApiConfig>,
    ) -> Result<(MemberNode, Option<Self>), MemberError> {
        let Some(api) = api else {
            let start = MemberNode::start_with_options(
                config,
                options,
                key,
                environment,
                connector,
                observer,
            );
            return Ok((start.await?, None));
        };
        let state = ApiState::new(
            config.network.genesis.clone(),
            (config.funding.clone(), options.holds_conflicts),
            mpsc::channel(1).0,
            environment.clone(),
            config.data_directory.clone(),
        );
        let server = bind_api(api, state.clone(), &environment).await;
        let server = server.map_err(|error| MemberError::Api(format!("{error:#}")))?;
        let start = MemberNode::start_in_process(
            (config, options),
            key,
            environment,
            connector,
            observer,
            Some(&state.host),
        );
        let node = start.await?;
        *state.node.lock() = Some(node.clone());
        Ok((node, Some(ApiServer { _task: AbortOnDropHandle::new(tokio::spawn(server)) })))
    }
}
