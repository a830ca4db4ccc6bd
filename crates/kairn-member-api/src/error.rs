//! Error responses, and extractors whose rejections have the same form.

use std::{borrow::Cow, error::Error, fmt::Display};

use axum::{
    Json,
    extract::{
        FromRequest, FromRequestParts,
        rejection::{JsonRejection, QueryRejection},
    },
    http::{StatusCode, header::RETRY_AFTER},
    response::{IntoResponse, Response},
};
use kairn_client::ClientError;
use kairn_http::is_body_timeout;
use kairn_member::{MemberError, OutboxError};

use super::types::{ErrorBody, ResumePoint};

/// The error code of a request whose token the node cannot order.
pub(super) const STALE_TOKEN_CODE: &str = "stale_order_token";
/// Messages can quote the request, so they are shortened to this.
const MAX_MESSAGE_BYTES: usize = 1024;

/// Replaces the middle of `text` with `...` if it is longer than `max_bytes`.
pub(super) fn shorten_text(text: &str, max_bytes: usize) -> Cow<'_, str> {
    if text.len() <= max_bytes {
        return text.into();
    }
    let prefix = &text[..text.floor_char_boundary(max_bytes / 2)];
    let suffix = &text[text.ceil_char_boundary(text.len() - max_bytes / 2)..];
    format!("{prefix}...{suffix}").into()
}

#[derive(Debug, thiserror::Error)]
#[error("{message}")]
pub(crate) struct ApiError {
    status: StatusCode,
    code: &'static str,
    message: String,
    resume: Option<Box<ResumePoint>>,
}

pub(crate) type ApiResult<T> = Result<Json<T>, ApiError>;

impl ApiError {
    pub fn new(status: StatusCode, code: &'static str, message: impl Display) -> Self {
        let message = shorten_text(&message.to_string(), MAX_MESSAGE_BYTES).into_owned();
        Self { status, code, message, resume: None }
    }

    /// Returns whether the request was rejected, superseded or invalid, so that a repeat is too.
    pub fn is_final(&self) -> bool {
        matches!(self.code, "rejected" | "superseded" | "not_found" | "invalid_request")
    }

    pub fn is_outcome_unknown(&self) -> bool {
        self.status == StatusCode::GATEWAY_TIMEOUT
    }

    pub fn invalid(message: impl Display) -> Self {
        Self::new(StatusCode::BAD_REQUEST, "invalid_request", message)
    }

    pub fn from_body_error(error: impl Error + 'static) -> Self {
        if is_body_timeout(&error) {
            let message = "the rest of the body did not arrive; the request changed nothing";
            Self::new(StatusCode::REQUEST_TIMEOUT, "request_timeout", message)
        } else {
            Self::invalid(error)
        }
    }

    pub fn rejected(message: impl Display) -> Self {
        Self::new(StatusCode::UNPROCESSABLE_ENTITY, "rejected", message)
    }

    /// The request changed nothing, and its idempotency key is unused.
    pub fn recovering(message: impl Display) -> Self {
        Self::new(StatusCode::CONFLICT, "recovering", message)
    }

    pub fn not_found(message: impl Display) -> Self {
        Self::new(StatusCode::NOT_FOUND, "not_found", message)
    }

    pub fn cursor_abandoned(resume: Option<ResumePoint>) -> Self {
        let message = match &resume {
            Some(ResumePoint { cursor, settled_batch }) => format!(
                "the network was restored from a backup, and the cursor is in the history that it \
                 abandoned: reverse each page whose next_cursor is above {cursor}, then continue \
                 from the last cursor that remains. Those pages include every settlement after \
                 batch {settled_batch}"
            ),
            None => {
                "the cursor is not in this network's history: rebuild your records from after=0"
                    .to_owned()
            }
        };
        let resume = resume.map(Box::new);
        Self { resume, ..Self::new(StatusCode::GONE, "cursor_abandoned", message) }
    }

    pub fn too_large(message: impl Display) -> Self {
        Self::new(StatusCode::PAYLOAD_TOO_LARGE, "too_large", message)
    }

    pub fn outbox_full(message: impl Display) -> Self {
        Self::new(StatusCode::TOO_MANY_REQUESTS, "outbox_full", message)
    }

    pub fn unavailable(message: impl Display) -> Self {
        Self::new(StatusCode::SERVICE_UNAVAILABLE, "unavailable", message)
    }

    pub fn books_behind() -> Self {
        Self::unavailable("the member node is reading its event stream")
    }

    pub fn outcome_unknown(message: impl Display) -> Self {
        Self::new(StatusCode::GATEWAY_TIMEOUT, "outcome_unknown", message)
    }

    pub fn internal(message: impl Display) -> Self {
        Self::new(StatusCode::INTERNAL_SERVER_ERROR, "internal", message)
    }
}

impl IntoResponse for ApiError {
    fn into_response(self) -> Response {
        let body =
            ErrorBody { code: self.code.to_owned(), message: self.message, resume: self.resume };
        let is_throttled = self.status == StatusCode::TOO_MANY_REQUESTS;
        (self.status, is_throttled.then_some([(RETRY_AFTER, "1")]), Json(body)).into_response()
    }
}

impl From<MemberError> for ApiError {
    fn from(error: MemberError) -> Self {
        match error {
            MemberError::Rejected(_) => Self::rejected(error),
            MemberError::IdempotencyKeyReused => {
                Self::new(StatusCode::CONFLICT, "idempotency_key_reused", error)
            }
            MemberError::Standby | MemberError::Superseded { .. } => {
                Self::new(StatusCode::CONFLICT, "not_active", error)
            }
            MemberError::PaddedIdsPossible(_) => {
                Self::new(StatusCode::CONFLICT, "padded_ids_possible", error)
            }
            MemberError::RequestSuperseded => Self::new(StatusCode::CONFLICT, "superseded", error),
            MemberError::StaleOrderToken => {
                Self::new(StatusCode::CONFLICT, STALE_TOKEN_CODE, error)
            }
            MemberError::Client(ClientError::OutcomeUnknown { .. }) => Self::outcome_unknown(error),
            MemberError::Restarting => Self::unavailable(error),
            MemberError::KeyFileIsLink(_) => Self::invalid(error),
            MemberError::OutboxFull => Self::outbox_full(error),
            MemberError::Stopped => Self::outcome_unknown(error),
            MemberError::Client(error) => error.into(),
            _ => Self::internal(error),
        }
    }
}

impl From<OutboxError> for ApiError {
    fn from(error: OutboxError) -> Self {
        MemberError::from(error).into()
    }
}

impl From<ClientError> for ApiError {
    fn from(error: ClientError) -> Self {
        Self::unavailable(error)
    }
}

impl From<JsonRejection> for ApiError {
    fn from(rejection: JsonRejection) -> Self {
        match rejection.status() {
            StatusCode::PAYLOAD_TOO_LARGE => Self::too_large(rejection.body_text()),
            _ => Self::from_body_error(rejection),
        }
    }
}

impl From<QueryRejection> for ApiError {
    fn from(rejection: QueryRejection) -> Self {
        Self::invalid(rejection.body_text())
    }
}

#[derive(FromRequest)]
#[from_request(via(Json), rejection(ApiError))]
pub(crate) struct JsonBody<T>(pub T);

#[derive(FromRequestParts)]
#[from_request(via(axum::extract::Query), rejection(ApiError))]
pub(crate) struct Query<T>(pub T);
