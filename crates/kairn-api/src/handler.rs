//! Identifies the caller of an authenticated call, and routes it.

use kairn_protocol::PublicKey;
use tonic::{Status, service::Routes};
use tower::ServiceExt;

use crate::{HttpRequest, HttpResponse, metadata::NetworkMetadata};

/// The authenticated key of the party that made a call. The ledger's directory gives its role.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Caller(pub PublicKey);

impl Caller {
    pub fn from_request<T>(request: &tonic::Request<T>) -> Result<Self, Status> {
        let caller = request.extensions().get().copied();
        caller.ok_or_else(|| Status::unauthenticated("the call has no client certificate"))
    }
}

/// What both transports do with a call whose caller they have authenticated.
#[derive(Clone)]
pub(crate) struct Handler {
    pub metadata: NetworkMetadata,
    pub routes: Routes,
}

impl Handler {
    pub async fn handle_request(self, caller: Caller, mut request: HttpRequest) -> HttpResponse {
        if let Err(status) = self.metadata.check_headers(request.headers()) {
            return status.into_http();
        }
        request.extensions_mut().insert(caller);
        let Ok(response) = self.routes.oneshot(request).await;
        response
    }
}
