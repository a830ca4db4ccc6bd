//! `kairn connector`: the channels and their monitoring, as a process.

use std::sync::Arc;

use anyhow::Context;
use kairn_http::{Server, Token};
use kairn_platform::{Environment, watch_shutdown_signals};
use prometheus_client::metrics::gauge::Gauge;
use tokio::task::JoinSet;
use tokio_util::sync::CancellationToken;

use crate::{
    BusinessDate, ConnectorConfig,
    channel::{ChannelContext, retry_request},
    directory::run_channel,
    fix::run_acceptor,
    monitoring::Monitor,
};

/// Runs the connector until SIGTERM or SIGINT, or until a channel fails.
pub fn run_process(config: ConnectorConfig) -> anyhow::Result<()> {
    let environment = Environment::from_system();
    let directory = config.data_directory.clone();
    let describe_error = || format!("cannot use data_directory {}", directory.display());
    environment.file_system.create_directory(&directory).with_context(describe_error)?;
    let _lock = environment.file_system.lock_directory(&directory).with_context(describe_error)?;
    tokio::runtime::Runtime::new()?.block_on(async {
        let (shutdown, monitor) = (watch_shutdown_signals()?, Arc::<Monitor>::default());
        // The runtime waits for the thread of the directory channel, also after an error.
        let _shutdown_guard = shutdown.clone().drop_guard();
        let serve_monitoring = async {
            let Some(server) = &config.monitoring else { return std::future::pending().await };
            let token = Token::load_or_create(&server.token_file, &environment)?;
            let server = Server::bind(server, "monitoring").await?;
            Ok(server.serve(monitor.create_router(token)).await?)
        };
        tokio::select! {
            result = serve_monitoring => result,
            result = run_channels(&config, &environment, &monitor, &shutdown) => result,
        }
    })
}

async fn run_channels(
    config: &ConnectorConfig,
    environment: &Environment,
    monitor: &Monitor,
    shutdown: &CancellationToken,
) -> anyhow::Result<()> {
    let (client, failing_requests) = (config.member.create_client()?, Gauge::default());
    let request_time_ms = environment.get_time_ms();
    let status = retry_request(&failing_requests, || client.get_status());
    let Some(status) = shutdown.run_until_cancelled(status).await else { return Ok(()) };
    let status = status.with_context(|| format!("member.url {}", config.member.url))?;
    *monitor.business_date.lock() = BusinessDate::from_status(&status, request_time_ms);
    let create_context = |name: String| {
        let data_directory = config.data_directory.join(&name);
        environment.file_system.create_directory(&data_directory)?;
        anyhow::Ok(ChannelContext {
            client: client.clone(),
            bic: status.bic.clone(),
            currency: status.currency.clone(),
            accounts: config.accounts.clone(),
            environment: environment.clone(),
            business_date: monitor.business_date.clone(),
            data_directory,
            metrics: monitor.register_channel(name),
        })
    };
    let mut channels = JoinSet::new();
    if let Some(fix) = &config.fix {
        let contexts = fix.sessions.iter().map(|it| create_context(format!("fix-{}", it.comp_id)));
        let contexts = contexts.collect::<Result<_, _>>()?;
        channels.spawn(run_acceptor(fix.clone(), contexts, shutdown.clone()));
    }
    if let Some(directories) = &config.iso20022 {
        let channel = run_channel(directories.clone(), create_context("iso20022".to_owned())?);
        let (shutdown, runtime) = (shutdown.clone(), tokio::runtime::Handle::current());
        channels.spawn_blocking(move || {
            runtime.block_on(shutdown.run_until_cancelled(channel)).unwrap_or(Ok(()))
        });
    }
    loop {
        tokio::select! {
            () = monitor.probe_node(&client, environment) => {}
            result = channels.join_next() => match result {
                Some(result) => result??,
                None => return Ok(()),
            },
        }
    }
}
