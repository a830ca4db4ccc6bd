//! The path of one call through a [`MemoryNetwork`].

use std::sync::Arc;

use futures::FutureExt;
use kairn_protocol::{NetworkId, PublicKey};
use tokio::sync::oneshot;
use tonic::Status;

use super::{
    MemoryNetwork,
    link::{Link, create_reset_status},
};
use crate::{Caller, Channel, Connector, HttpRequest, HttpResponse, channel::WrongServerKey};

pub(super) struct MemoryConnector {
    pub network: MemoryNetwork,
    pub host: String,
    pub network_id: NetworkId,
    pub key: PublicKey,
}

impl Connector for MemoryConnector {
    fn create_channel(&self, address: &str, server_key: PublicKey) -> Channel {
        let server_host = address.rsplit_once(':').map_or(address, |(host, _)| host);
        let route = Arc::new(Route {
            network: self.network.clone(),
            hosts: [self.host.clone(), server_host.to_owned()],
            address: address.to_owned(),
            caller: Caller(self.key),
            server_key,
            outbound: Link::new(&self.network, &self.host, server_host),
            inbound: Link::new(&self.network, server_host, &self.host),
        });
        Channel::new(self.network_id, move |request| route.clone().send_request(request).boxed())
    }
}

struct Route {
    network: MemoryNetwork,
    hosts: [String; 2],
    address: String,
    caller: Caller,
    server_key: PublicKey,
    outbound: Link,
    inbound: Link,
}

type ResponseSender = oneshot::Sender<Result<HttpResponse, Status>>;

impl Route {
    /// The call runs in its own task, because a request may arrive after its sender has given up.
    async fn send_request(self: Arc<Self>, request: HttpRequest) -> Result<HttpResponse, Status> {
        let (sender, receiver) = oneshot::channel();
        let [client_reset, server_reset] =
            self.hosts.each_ref().map(|host| self.network.get_reset_token(host));
        let route = self.clone();
        tokio::spawn(async move {
            let (parts, body) = request.into_parts();
            let (body, sending) = route.outbound.transmit_body(body);
            // The call ends with its response, even if the request's body is still open.
            let sending = sending.then(|()| std::future::pending());
            tokio::select! {
                biased;
                () = client_reset.cancelled() => {}
                () = server_reset.cancelled() => {}
                () = sending => {}
                () = route.deliver_request(HttpRequest::from_parts(parts, body), sender) => {}
            }
        });
        let result = receiver.await.unwrap_or_else(|_| Err(create_reset_status()));
        self.inbound.transmit().await?;
        result
    }

    async fn deliver_request(&self, request: HttpRequest, mut sender: ResponseSender) {
        let server = match self.outbound.transmit().await.and_then(|()| self.find_server()) {
            Ok(server) => server,
            Err(status) => return drop(sender.send(Err(status))),
        };
        let respond = async {
            let response = tokio::select! {
                biased;
                response = server.handler.handle_request(self.caller, request) => response,
                _ = sender.closed().then(|()| self.outbound.transmit()) => return,
            };
            let (parts, body) = response.into_parts();
            let (body, sending) = self.inbound.transmit_body(body);
            if sender.send(Ok(HttpResponse::from_parts(parts, body))).is_ok() {
                sending.await;
            }
        };
        tokio::select! {
            biased;
            () = server.stopped.cancelled() => {}
            () = respond => {}
        }
    }

    fn find_server(&self) -> Result<super::Server, Status> {
        let server = self.network.state.lock().servers.get(&self.address).cloned();
        let server = server.ok_or_else(|| Status::unavailable("connection refused"))?;
        if server.key != self.server_key {
            return Err(WrongServerKey { expected: self.server_key, actual: server.key }.into());
        }
        Ok(server)
    }
}
