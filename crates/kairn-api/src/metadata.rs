//! The network id, the wire version and the newest rules of the caller, which every call carries.

use http::{HeaderMap, HeaderName, HeaderValue};
use kairn_protocol::{NetworkId, Rules, WIRE_VERSION};
use tonic::Status;

const RULES_HEADER: &str = "kairn-rules";

/// Returns the newest rules that the caller implements, or `None` for a release before 0.7.0.
pub fn read_caller_rules<T>(request: &tonic::Request<T>) -> Option<Rules> {
    request.metadata().get(RULES_HEADER)?.to_str().ok()?.parse().ok().map(Rules::new)
}

#[derive(Clone)]
pub(crate) struct NetworkMetadata([(HeaderName, HeaderValue); 2]);

impl NetworkMetadata {
    pub fn new(network_id: NetworkId) -> Self {
        let network_id = network_id.to_string().parse().expect("hexadecimal is a valid header");
        Self([
            (HeaderName::from_static("kairn-wire-version"), WIRE_VERSION.into()),
            (HeaderName::from_static("kairn-network-id"), network_id),
        ])
    }

    pub fn insert_headers(&self, headers: &mut HeaderMap) {
        headers.extend(self.0.clone());
        headers.insert(RULES_HEADER, Rules::NEWEST.version().into());
    }

    pub fn check_headers(&self, headers: &HeaderMap) -> Result<(), Status> {
        for (name, expected) in &self.0 {
            let actual = headers.get(name);
            if actual != Some(expected) {
                let actual = actual.map_or("missing".to_owned(), |value| format!("{value:?}"));
                return Err(Status::failed_precondition(format!(
                    "the caller's {name} is {actual}, but the server's is {expected:?}"
                )));
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn refuses_a_missing_or_different_wire_version() {
        let metadata = NetworkMetadata::new(NetworkId([1; 32]));
        let mut headers = HeaderMap::new();
        assert!(metadata.check_headers(&headers).unwrap_err().message().contains("missing"));
        metadata.insert_headers(&mut headers);
        metadata.check_headers(&headers).unwrap();
        headers.insert("kairn-wire-version", (WIRE_VERSION + 1).into());
        assert!(metadata.check_headers(&headers).unwrap_err().message().contains("wire-version"));
    }
}
