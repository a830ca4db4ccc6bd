//! A gateway as an operating-system process.

use std::sync::Arc;

use kairn_api::{Listener, NetworkConfig, TlsConnector, load_key};
use kairn_http::{Server, Token};
use kairn_platform::{Environment, watch_shutdown_signals};
use tokio::runtime::Builder;

use super::{GatewayConfig, GatewaySetup, monitoring::create_router};

/// Runs a gateway until SIGTERM or SIGINT.
pub fn run_process(config: GatewayConfig) -> anyhow::Result<()> {
    let network = NetworkConfig::load(&config.network_file)?;
    let key = load_key(&config.key_file)?;
    let has_one_core = std::thread::available_parallelism().is_ok_and(|count| count.get() == 1);
    let mut builder =
        if has_one_core { Builder::new_current_thread() } else { Builder::new_multi_thread() };
    let runtime = builder.thread_name("gateway").enable_all().build()?;
    let result = runtime.block_on(async {
        let shutdown = watch_shutdown_signals()?;
        let listener = Listener::bind(&config.listen_address).await?;
        let connector = Arc::new(TlsConnector::new(network.compute_network_id(), &key));
        let setup =
            GatewaySetup::new(network, key, Environment::from_system(), connector, listener);
        let (gateway, listener) = setup.build_gateway();
        if let Some(monitoring) = &config.monitoring {
            let token = Token::load_or_create(&monitoring.token_file, &gateway.environment)?;
            let server = Server::bind(monitoring, "monitoring").await?;
            tokio::spawn(server.serve(create_router(gateway.clone(), token)));
        }
        Ok(tokio::spawn(gateway.serve_members(listener, shutdown)).await?)
    });
    // A name lookup that is still blocked must not delay the exit.
    runtime.shutdown_background();
    result
}
