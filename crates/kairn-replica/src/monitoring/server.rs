//! The console's routes, and the thread that serves them.

use std::sync::{Arc, OnceLock};

use axum::{
    Router,
    extract::State,
    http::{StatusCode, header::CONTENT_TYPE},
    middleware,
    routing::get,
};
use kairn_http::{JAVASCRIPT, Server, Token, create_page_routes, require_token};
use kairn_platform::Environment;
use parking_lot::Mutex;

use super::{
    Console, STARTING_REASON, defaults, health, metrics, overview, reports,
    samples::SAMPLE_INTERVAL,
};
use crate::{ConsoleConfig, node::Node};

impl Console {
    /// Serves until the process ends.
    pub fn start(config: &ConsoleConfig, repair_count: u32) -> anyhow::Result<Arc<Self>> {
        let environment = Environment::from_system();
        let token = Token::load_or_create(&config.token_file, &environment)?;
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let server = runtime.block_on(Server::bind(config, "console"))?;
        let console = Arc::new(Self {
            node: OnceLock::new(),
            start_time_ms: environment.get_time_ms(),
            repair_count,
            samples: Mutex::default(),
            runtime: runtime.handle().clone(),
        });
        runtime.spawn(record_samples(console.clone()));
        let router = create_router(console.clone(), token);
        std::thread::Builder::new().name("console".to_owned()).spawn(move || {
            if let Err(error) = runtime.block_on(server.serve(router)) {
                tracing::error!(%error, "the console failed; the replica continues without it");
            }
        })?;
        Ok(console)
    }

    pub fn attach_node(&self, node: &Arc<Node>) {
        self.node.get_or_init(|| node.clone());
        self.runtime.spawn(reports::load_reports_when_serving(node.clone()));
    }
}

fn create_router(console: Arc<Console>, token: Token) -> Router {
    let page = create_page_routes(
        "Kairn console",
        include_str!("assets/sections.html"),
        include_str!("assets/main.js"),
    );
    let serve_script = |text: &'static str| get(([(CONTENT_TYPE, JAVASCRIPT)], text));
    Router::new()
        .route("/metrics", get(metrics::get_metrics))
        .route("/v1/overview", get(overview::get_overview))
        .route("/v1/defaults", get(defaults::list_defaults))
        .route("/v1/backlog", get(overview::list_backlogs))
        .route("/v1/batches/{batch_id}/exclusions", get(overview::list_exclusions))
        .route_layer(middleware::from_fn_with_state(token, require_token))
        .route("/assets/timelines.js", serve_script(include_str!("assets/timelines.js")))
        .route("/assets/defaults.js", serve_script(include_str!("assets/defaults.js")))
        .route("/livez", get(async || "ok\n"))
        .route("/readyz", get(check_readiness))
        .with_state(console)
        .merge(page)
}

async fn check_readiness(State(console): State<Arc<Console>>) -> (StatusCode, String) {
    let reason = match console.node.get() {
        Some(node) => health::find_unready_reason(node),
        None => Some(STARTING_REASON.to_owned()),
    };
    match reason {
        Some(reason) => (StatusCode::SERVICE_UNAVAILABLE, format!("{reason}\n")),
        None => (StatusCode::OK, "ok\n".to_owned()),
    }
}

pub(super) async fn record_samples(console: Arc<Console>) {
    loop {
        tokio::time::sleep(SAMPLE_INTERVAL).await;
        if let Some(node) = console.node.get() {
            console.samples.lock().record_sample(node);
        }
    }
}
