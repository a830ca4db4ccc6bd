//! The accepted connections of a gateway or the leader: it merges their trade bytes into one stream,
//! and splits that stream's acknowledgements among them.

use std::{
    collections::{BTreeMap, VecDeque},
    io::ErrorKind,
};

use anyhow::{Context, Result, bail, ensure};
use kairn_protocol::limits::{MAX_GATEWAYS, MAX_MEMBERS, MAX_REPLICAS};
use mio::{Interest, Registry, Token, event::Event, net::TcpListener};

use super::{
    config::Role,
    connection::{Connection, MEMBER_WINDOW_BYTES, Message, Session},
};

/// The one token that the owner of an [`Inbound`] may use for a source of its own.
pub const OWNER_TOKEN: Token = Token(0);
const LISTENER_TOKEN: Token = Token(1);
/// At this number, a new connection replaces the oldest one that has sent no `Hello`.
const MAX_CONNECTIONS: usize = MAX_MEMBERS + MAX_GATEWAYS + MAX_REPLICAS + 256;

struct Peer {
    connection: Connection,
    /// `None` before the peer's `Hello`.
    role: Option<Role>,
    received_bytes: u64,
    acknowledged_bytes: u64,
}

/// What [`Inbound::handle_event`] leaves to its caller.
pub enum PeerEvent<'a> {
    Connected,
    /// Any message but `Hello` and `Data`.
    Message(Message<'a>),
    /// The peer closed the connection, or the caller or a limit refused one of its messages.
    Closed(anyhow::Error),
}

pub struct Inbound {
    listener: TcpListener,
    session: Session,
    peers: BTreeMap<Token, Peer>,
    next_token: usize,
    /// The merged bytes that the caller has not forwarded yet. The caller clears it.
    pub data: Vec<u8>,
    merged_bytes: u64,
    /// The unacknowledged parts: the end in the merged stream, the peer, and the end in its stream.
    parts: VecDeque<(u64, Token, u64)>,
    /// The peers with a new acknowledgement. It is a field so that it allocates once.
    acknowledged_peers: Vec<Token>,
}

impl Inbound {
    pub fn listen(address: &str, session: Session) -> Result<Self> {
        let listener = std::net::TcpListener::bind(address)
            .with_context(|| format!("cannot listen on {address}: try another --port-offset"))?;
        listener.set_nonblocking(true)?;
        // Every member connects at once, and the kernel lowers this backlog to its own limit.
        rustix::net::listen(&listener, MAX_CONNECTIONS as i32)?;
        let (peers, data, parts, acknowledged_peers) = Default::default();
        Ok(Self {
            listener: TcpListener::from_std(listener),
            session,
            peers,
            next_token: LISTENER_TOKEN.0 + 1,
            data,
            merged_bytes: 0,
            parts,
            acknowledged_peers,
        })
    }

    pub fn start_accepting(&mut self, registry: &Registry) -> Result<()> {
        Ok(registry.register(&mut self.listener, LISTENER_TOKEN, Interest::READABLE)?)
    }

    fn accept_connections(&mut self, registry: &Registry) -> Result<()> {
        loop {
            let stream = match self.listener.accept() {
                Ok((stream, _)) => stream,
                Err(error) if error.kind() == ErrorKind::WouldBlock => return Ok(()),
                Err(error) if error.kind() == ErrorKind::ConnectionAborted => continue,
                Err(_) if self.evict_unknown_peer() => continue,
                Err(error) => return Err(error).context("cannot accept a connection"),
            };
            let token = Token(self.next_token);
            self.next_token += 1;
            if (self.peers.len() < MAX_CONNECTIONS || self.evict_unknown_peer())
                && let Ok(connection) = Connection::register(stream, registry, token)
            {
                let peer =
                    Peer { connection, role: None, received_bytes: 0, acknowledged_bytes: 0 };
                self.peers.insert(token, peer);
            }
        }
    }

    fn evict_unknown_peer(&mut self) -> bool {
        let oldest = self.peers.iter().find(|(_, peer)| peer.role.is_none());
        oldest.map(|(token, _)| *token).and_then(|token| self.peers.remove(&token)).is_some()
    }

    /// Accepts or reads for `event`. An error of `handle_peer` closes that peer's connection, and is
    /// returned only if it answers [`PeerEvent::Closed`]. A peer without a valid `Hello`, or whose
    /// [`PeerEvent::Connected`] fails, is dropped with no further event.
    pub fn handle_event(
        &mut self,
        event: &Event,
        registry: &Registry,
        mut handle_peer: impl FnMut(Role, PeerEvent) -> Result<()>,
    ) -> Result<()> {
        let token = event.token();
        if token == LISTENER_TOKEN {
            return self.accept_connections(registry);
        }
        let Err(cause) = self.read_peer(event, &mut handle_peer) else { return Ok(()) };
        match self.peers.remove(&token).and_then(|peer| peer.role) {
            Some(role) => handle_peer(role, PeerEvent::Closed(cause)),
            None => {
                tracing::debug!("refused a connection: {cause:#}");
                Ok(())
            }
        }
    }

    fn read_peer(
        &mut self,
        event: &Event,
        handle_peer: &mut impl FnMut(Role, PeerEvent) -> Result<()>,
    ) -> Result<()> {
        let token = event.token();
        let Some(peer) = self.peers.get_mut(&token) else { return Ok(()) };
        if peer.role.is_none() {
            let is_open = peer.connection.receive(event, |message| {
                let Message::Hello { network_id, role } = message else { bail!("no Hello") };
                ensure!(network_id == self.session.network_id, "the peer is of another network");
                handle_peer(role, PeerEvent::Connected)?;
                peer.role = Some(role);
                Ok(false)
            })?;
            ensure!(is_open, "the connection closed");
            match peer.role {
                Some(Role::Gateway { .. }) => peer.connection.allow_data(8),
                Some(Role::Member { .. }) => peer.connection.allow_data(1),
                _ => {}
            }
        }
        let Some(role) = peer.role else { return Ok(()) };
        let window_bytes = match role {
            Role::Member { .. } => MEMBER_WINDOW_BYTES,
            Role::Gateway { .. } => MEMBER_WINDOW_BYTES * MAX_MEMBERS as u64,
            Role::Leader(_) | Role::Follower { .. } => 0,
        };
        let is_open = peer.connection.receive(event, |message| {
            let Message::Data(data) = message else {
                return handle_peer(role, PeerEvent::Message(message)).map(|()| true);
            };
            peer.received_bytes += data.len() as u64;
            let unacknowledged_bytes = peer.received_bytes - peer.acknowledged_bytes;
            ensure!(
                !data.is_empty() && unacknowledged_bytes <= window_bytes,
                "the peer sent empty data, or over {window_bytes} unacknowledged bytes"
            );
            self.data.extend_from_slice(data);
            self.merged_bytes += data.len() as u64;
            self.parts.push_back((self.merged_bytes, token, peer.received_bytes));
            Ok(true)
        })?;
        ensure!(is_open, "the connection closed");
        peer.connection.flush()
    }

    /// Tells each peer which of its bytes are among the first `durable_bytes` of the merged stream.
    pub fn acknowledge(&mut self, durable_bytes: u64) {
        while let Some((_, token, end)) = self.parts.pop_front_if(|part| part.0 <= durable_bytes) {
            if let Some(peer) = self.peers.get_mut(&token) {
                peer.acknowledged_bytes = end;
                self.acknowledged_peers.push(token);
            }
        }
        self.acknowledged_peers.sort_unstable();
        self.acknowledged_peers.dedup();
        for token in self.acknowledged_peers.drain(..) {
            let peer = self.peers.get_mut(&token).expect("the peer was found above");
            peer.connection.queue_message(&Message::Ack(peer.acknowledged_bytes));
            // A broken connection has an event of its own.
            let _ = peer.connection.flush();
        }
    }

    pub fn broadcast(&mut self, message: &Message) {
        for peer in self.peers.values_mut().filter(|peer| peer.role.is_some()) {
            peer.connection.queue_message(message);
            let _ = peer.connection.flush();
        }
    }

    /// Sends `self.data` to the peers with `tokens`.
    pub fn forward_data(&mut self, tokens: impl Iterator<Item = Token>) -> Result<()> {
        for token in tokens {
            if let Some(Peer { connection, role: Some(role), .. }) = self.peers.get_mut(&token) {
                connection.queue_data(&self.data);
                connection.flush().with_context(|| format!("cannot send to {role}"))?;
            }
        }
        Ok(())
    }
}
