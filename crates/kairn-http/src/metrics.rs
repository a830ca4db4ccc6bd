//! The response that Prometheus scrapes.

use axum::{
    http::header::CONTENT_TYPE,
    response::{IntoResponse, Response},
};
use prometheus_client::{encoding::text::encode, registry::Registry};

pub fn encode_metrics(registry: &Registry) -> Response {
    let mut text = String::new();
    encode(&mut text, registry).expect("writing to a String cannot fail");
    let content_type = "application/openmetrics-text; version=1.0.0; charset=utf-8";
    ([(CONTENT_TYPE, content_type)], text).into_response()
}
