//! The static files of a node's page. They hold no data, so they need no token.

use axum::{Router, http::header::CONTENT_TYPE, response::Html, routing::get};
use kairn_protocol::{DEFAULT_MINOR_UNIT_DIGITS, OTHER_MINOR_UNIT_DIGITS};

/// The content type of a page's scripts.
pub const JAVASCRIPT: &str = "text/javascript; charset=utf-8";

/// Serves a page of the HTML `sections` as `/`, and `script` as `/assets/main.js`, beside the files
/// that both import.
pub fn create_page_routes(title: &str, sections: &str, script: &'static str) -> Router {
    let page = format!(include_str!("../assets/page.html"), title = title, sections = sections);
    let router = Router::new().route("/", get(Html(page))).route(
        "/assets/currencies.js",
        get(([(CONTENT_TYPE, JAVASCRIPT)], build_currency_script())),
    );
    let files = [
        ("/assets/main.js", JAVASCRIPT, script),
        ("/assets/chart.js", JAVASCRIPT, include_str!("../assets/chart.js")),
        ("/assets/dom.js", JAVASCRIPT, include_str!("../assets/dom.js")),
        ("/assets/format.js", JAVASCRIPT, include_str!("../assets/format.js")),
        ("/assets/session.js", JAVASCRIPT, include_str!("../assets/session.js")),
        ("/assets/style.css", "text/css; charset=utf-8", include_str!("../assets/style.css")),
        ("/assets/icon.svg", "image/svg+xml", include_str!("../assets/icon.svg")),
    ];
    files.into_iter().fold(router, |router, (path, content_type, body)| {
        router.route(path, get(async move || ([(CONTENT_TYPE, content_type)], body)))
    })
}

fn build_currency_script() -> String {
    format!(
        "export const DEFAULT_MINOR_UNIT_DIGITS = {DEFAULT_MINOR_UNIT_DIGITS};\n\
         export const OTHER_MINOR_UNIT_DIGITS = {};\n",
        serde_json::json!(OTHER_MINOR_UNIT_DIGITS)
    )
}
