//! The static files of a node's page. They hold no data, so they need no token.

use axum::{Router, http::header::CONTENT_TYPE, routing::get};

const JAVASCRIPT: &str = "text/javascript; charset=utf-8";

/// Serves `html` as `/` and `script` as `/assets/main.js`, beside the files that both import.
pub fn create_page_routes(html: &'static str, script: &'static str) -> Router {
    let files = [
        ("/", "text/html; charset=utf-8", html),
        ("/assets/main.js", JAVASCRIPT, script),
        ("/assets/chart.js", JAVASCRIPT, include_str!("../assets/chart.js")),
        ("/assets/dom.js", JAVASCRIPT, include_str!("../assets/dom.js")),
        ("/assets/format.js", JAVASCRIPT, include_str!("../assets/format.js")),
        ("/assets/session.js", JAVASCRIPT, include_str!("../assets/session.js")),
        ("/assets/style.css", "text/css; charset=utf-8", include_str!("../assets/style.css")),
        ("/assets/icon.svg", "image/svg+xml", include_str!("../assets/icon.svg")),
    ];
    files.into_iter().fold(Router::new(), |router, (path, content_type, body)| {
        router.route(path, get(async move || ([(CONTENT_TYPE, content_type)], body)))
    })
}
