//! Refuses a query parameter or a body that the OpenAPI document does not list for the operation.
//!
//! Otherwise `POST /v1/commands?dry_run=true` would apply its command. The types of the bodies refuse
//! unknown fields themselves, with `deny_unknown_fields`.

use std::sync::Arc;

use axum::{
    body::{Body, to_bytes},
    extract::{MatchedPath, Query, Request, State},
    http::Method,
    middleware::Next,
    response::Response,
};
use utoipa::openapi::{OpenApi, RefOr, path::ParameterIn};

use super::error::ApiError;

/// Enough for the bodies that state nothing, with white space.
const MAX_EMPTY_BODY_BYTES: usize = 1024;

pub(super) async fn refuse_unknown_input(
    State(document): State<Arc<OpenApi>>,
    path: MatchedPath,
    mut request: Request,
    next: Next,
) -> Result<Response, ApiError> {
    let path = path.as_str();
    let operation = document.paths.paths.get(path).and_then(|item| match *request.method() {
        Method::GET | Method::HEAD => item.get.as_ref(),
        Method::POST => item.post.as_ref(),
        Method::PUT => item.put.as_ref(),
        _ => None,
    });
    // The router refuses any other method.
    let Some(operation) = operation else { return Ok(next.run(request).await) };
    if request.uri().query().is_some() {
        let Query(pairs) = Query::<Vec<(String, String)>>::try_from_uri(request.uri())?;
        let parameters = operation.parameters.iter().flatten();
        let known_names = Vec::from_iter(parameters.filter_map(|parameter| match parameter {
            RefOr::T(it) if it.parameter_in == ParameterIn::Query => Some(&it.name),
            _ => None,
        }));
        let names = pairs.iter().map(|(name, _)| name);
        let unknown_names = Vec::from_iter(names.filter(|name| !known_names.contains(name)));
        if !unknown_names.is_empty() {
            return Err(ApiError::invalid(format!(
                "unknown query parameters {unknown_names:?}; {path} takes {known_names:?}"
            )));
        }
    }
    if operation.request_body.is_none() && !request.method().is_safe() {
        let body = std::mem::replace(request.body_mut(), Body::empty());
        let body = to_bytes(body, MAX_EMPTY_BODY_BYTES).await;
        if !body.is_ok_and(|body| matches!(body.trim_ascii(), b"" | b"{}" | b"null")) {
            return Err(ApiError::invalid(format!("{path} takes no body, and so no field")));
        }
    }
    Ok(next.run(request).await)
}
