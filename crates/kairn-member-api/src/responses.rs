//! Bounds the memory of responses whose size grows with the member's data.

use std::{sync::Arc, time::Duration};

use axum::{
    body::{Body, HttpBody},
    extract::{Request, State},
    http::header::{CONTENT_LENGTH, CONTENT_TYPE},
    middleware::Next,
    response::{IntoResponse, Response},
};
use bytes::Bytes;
use futures::{Stream, StreamExt, TryStreamExt, stream};
use serde::Serialize;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use super::error::ApiError;

/// The number of array items that a streamed response encodes at a time.
pub(super) const CHUNK_ITEMS: usize = 1000;
/// The most chunks of one request or response that threads decode or encode at a time.
pub(super) const MAX_CONCURRENT_JOBS: usize = 4;
const PERMIT_TIMEOUT: Duration = Duration::from_secs(30);

/// Limits the responses that are being built or sent at one time.
#[derive(Clone)]
pub(super) struct ResponseLimit(Arc<Semaphore>);

/// Response data that keeps a permit until the server has written it to the socket.
struct PermittedBytes {
    bytes: Bytes,
    _permit: Arc<OwnedSemaphorePermit>,
}

impl AsRef<[u8]> for PermittedBytes {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

impl ResponseLimit {
    pub fn new(response_count: usize) -> Self {
        Self(Arc::new(Semaphore::new(response_count)))
    }

    /// Waits for a permit, then runs `respond`.
    pub async fn run_handler(
        &self,
        respond: impl Future<Output: IntoResponse> + Send + 'static,
    ) -> Result<Response, ApiError> {
        let permit = tokio::time::timeout(PERMIT_TIMEOUT, self.0.clone().acquire_owned()).await;
        let Ok(Ok(permit)) = permit else {
            return Err(ApiError::unavailable("too many large responses are in progress"));
        };
        // The work on other threads continues if the client disconnects, so a task holds the permit.
        let task = tokio::spawn(async { (respond.await.into_response(), Arc::new(permit)) });
        let (mut response, permit) = task.await.map_err(ApiError::internal)?;
        if let Some(byte_count) = response.body().size_hint().exact() {
            response.headers_mut().insert(CONTENT_LENGTH, byte_count.into());
        }
        let attach_permit =
            move |bytes| Bytes::from_owner(PermittedBytes { bytes, _permit: permit.clone() });
        Ok(response.map(|body| Body::from_stream(body.into_data_stream().map_ok(attach_permit))))
    }
}

/// [`ResponseLimit::run_handler`] as middleware, for `from_fn_with_state`.
pub(super) async fn limit_responses(
    State(limit): State<ResponseLimit>,
    request: Request,
    next: Next,
) -> Result<Response, ApiError> {
    limit.run_handler(next.run(request)).await
}

/// Streams `document`, whose first field is an empty array, with the items of `chunks` in that
/// array. Each chunk is a non-empty JSON array.
pub(super) fn stream_json(
    document: &impl Serialize,
    chunks: impl Stream<Item = Result<Vec<u8>, ApiError>> + Send + 'static,
) -> Response {
    let mut prefix = encode_json(document);
    let array_end = prefix.iter().position(|byte| *byte == b']').expect("document has an array");
    let suffix = prefix.split_off(array_end);
    let items = chunks.enumerate().map(|(chunk_index, chunk)| {
        let mut text = chunk?;
        assert!(text.len() > 2 && text.pop() == Some(b']'), "chunk {chunk_index} has no items");
        text[0] = if chunk_index == 0 { b' ' } else { b',' };
        Ok::<_, ApiError>(text)
    });
    let parts = stream::iter([Ok(prefix)]).chain(items).chain(stream::iter([Ok(suffix)]));
    ([(CONTENT_TYPE, "application/json")], Body::from_stream(parts)).into_response()
}

pub(super) fn encode_json(value: &impl Serialize) -> Vec<u8> {
    serde_json::to_vec(value).expect("all keys are strings")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn permit_is_held_until_the_response_data_is_dropped() {
        let limit = ResponseLimit::new(1);
        let response = limit.run_handler(async { "first" }).await.unwrap();
        let unsent_data = response.into_body().into_data_stream().next().await;
        assert!(limit.run_handler(async { "second" }).await.is_err());
        drop(unsent_data);
        assert!(limit.run_handler(async { "third" }).await.is_ok());
    }
}
