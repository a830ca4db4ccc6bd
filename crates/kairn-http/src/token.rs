//! Bearer-token authentication.

use std::path::Path;

use anyhow::ensure;
use axum::{
    Json,
    extract::{Request, State},
    http::{StatusCode, header},
    middleware::Next,
    response::{IntoResponse, Response},
};
use kairn_api::{load_secret, save_secret};
use kairn_platform::Environment;
use kairn_protocol::Digest;
use subtle::ConstantTimeEq;

use crate::connection::ConnectionHandle;

const MIN_TOKEN_CHARACTERS: usize = 32;

/// A token's digest. Digests have one length, so comparing them does not reveal the token's.
#[derive(Clone, Copy)]
pub struct Token(Digest);

impl Token {
    pub fn load_or_create(path: &Path, environment: &Environment) -> anyhow::Result<Self> {
        if !path.exists() {
            save_secret(path, &hex::encode(environment.generate_seed()))?;
        }
        let token = load_secret(path)?;
        ensure!(
            token.len() >= MIN_TOKEN_CHARACTERS
                && token.bytes().all(|byte| byte.is_ascii_graphic()),
            "{}: the token must have at least {MIN_TOKEN_CHARACTERS} printable ASCII characters",
            path.display()
        );
        Ok(Self::from_text(&token))
    }

    fn from_text(text: &str) -> Self {
        Self(Digest::hash_parts("kairn api token", &[text.as_bytes()]))
    }

    /// Compares in constant time.
    pub fn matches(&self, text: &str) -> bool {
        Self::from_text(text).0.0.ct_eq(&self.0.0).into()
    }
}

/// The middleware, for `from_fn_with_state`, that answers 401 to a request without `token`, and 503 to one on a
/// connection beyond the server's limit.
pub async fn require_token(State(token): State<Token>, request: Request, next: Next) -> Response {
    let value = request.headers().get(header::AUTHORIZATION).and_then(|value| value.to_str().ok());
    let credentials = value.and_then(|value| value.split_once(' '));
    if credentials
        .is_some_and(|(scheme, text)| scheme.eq_ignore_ascii_case("Bearer") && token.matches(text))
    {
        if request.extensions().get().is_none_or(ConnectionHandle::mark_authenticated) {
            return next.run(request).await;
        }
        let body = serde_json::json!({
            "code": "unavailable",
            "message": "the server has reached its limit on connections; the request changed nothing",
        });
        let headers = [(header::CONNECTION, "close"), (header::RETRY_AFTER, "1")];
        return (StatusCode::SERVICE_UNAVAILABLE, headers, Json(body)).into_response();
    }
    let body = serde_json::json!({
        "code": "unauthenticated",
        "message": "send the contents of the node's token_file as `Authorization: Bearer TOKEN`",
    });
    (StatusCode::UNAUTHORIZED, [(header::WWW_AUTHENTICATE, "Bearer")], Json(body)).into_response()
}
