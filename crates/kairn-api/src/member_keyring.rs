//! The member's side of the authentication through a gateway.

use std::{
    collections::BTreeMap,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
};

use bytes::Bytes;
use kairn_protocol::{
    HistoryEpochId, LogIndex, NetworkId, Outcome, PublicKey, ReplicaId, ReplicaInfo, SecretKey,
    StreamId, decode, encode, limits::MAX_REPLICAS,
};
use parking_lot::RwLock;
use tonic::Status;

use crate::{CommandId, PairKey, SealContext, SubscriptionGrant, proto};

/// One member's keys with every replica. An error of a method means that the gateway is faulty, or
/// that the list of replicas is out of date.
pub struct MemberKeyring {
    network_id: NetworkId,
    key: SecretKey,
    pair_keys: RwLock<BTreeMap<ReplicaId, (PublicKey, PairKey)>>,
    /// The highest that was observed. Messages of an earlier epoch do not open.
    history_epoch: AtomicU64,
}

impl MemberKeyring {
    pub fn new(network_id: NetworkId, key: SecretKey, replicas: &[ReplicaInfo]) -> Self {
        let keyring =
            Self { network_id, key, pair_keys: RwLock::default(), history_epoch: 0.into() };
        keyring.set_replicas(replicas);
        keyring
    }

    /// Replaces the replicas, which must never come from a gateway. Only new keys cost time.
    pub fn set_replicas(&self, replicas: &[ReplicaInfo]) {
        let mut pair_keys = self.pair_keys.write();
        let mut previous = std::mem::take(&mut *pair_keys);
        pair_keys.extend(replicas.iter().filter_map(|&ReplicaInfo { id, key, .. }| {
            let derive =
                || Some((key, PairKey::derive_as_member(self.network_id, &self.key, key)?));
            Some((id, previous.remove(&id).filter(|known| known.0 == key).or_else(derive)?))
        }));
    }

    /// Takes a history epoch that a replica has reported in a query.
    pub fn observe_history_epoch(&self, epoch: HistoryEpochId) {
        self.history_epoch.fetch_max(epoch.0, Ordering::Relaxed);
    }

    /// Returns the tags of `command`, as a member of release 0.5.0 sends them. Fault injection uses it.
    pub fn create_authenticator(&self, command: &CommandId) -> Bytes {
        let pair_keys = self.pair_keys.read();
        let newest = pair_keys.values().rev().take(MAX_REPLICAS);
        newest.flat_map(|(_, key)| key.compute_tag(command)).collect()
    }

    /// Returns the outcome in a gateway's `reply` to `command`. A gateway itself can only refuse.
    pub fn open_reply(&self, command: CommandId, reply: proto::Reply) -> Result<Outcome, Status> {
        let outcome = match reply.seal {
            Some(seal) => {
                let history_epoch = HistoryEpochId(seal.history_epoch);
                let context = SealContext::Reply { command, history_epoch };
                decode(&self.open_message(seal, context, reply.outcome)?).ok()
            }
            None => decode(&reply.outcome).ok().filter(|it| matches!(it, Outcome::Refused(_))),
        };
        outcome.ok_or_else(|| Status::data_loss("the gateway's reply is not an authentic outcome"))
    }

    /// Returns the request for the gateway that has `gateway_key`, and the opener of its pages.
    /// `nonce` must be random.
    pub fn create_subscription(
        self: &Arc<Self>,
        gateway_key: PublicKey,
        stream: StreamId,
        after_index: LogIndex,
        nonce: [u8; 32],
    ) -> (proto::SubscribeRequest, PageOpener) {
        let grant = SubscriptionGrant::sign(self.network_id, gateway_key, nonce, &self.key);
        (
            proto::SubscribeRequest { stream: stream.0, after_index, grant: encode(&grant).into() },
            PageOpener { keyring: self.clone(), nonce, stream, cursor: after_index },
        )
    }

    fn open_message(
        &self,
        seal: proto::Seal,
        context: SealContext,
        sealed: Bytes,
    ) -> Result<Vec<u8>, Status> {
        let (pair_keys, replica) = (self.pair_keys.read(), ReplicaId(seal.replica));
        let build_error = |cause| {
            Status::data_loss(format!("the gateway's message from replica {replica} {cause}"))
        };
        let (_, key) = pair_keys.get(&replica).ok_or_else(|| build_error("has no known key"))?;
        let message = key.open_message(context, sealed.into());
        let message = message.ok_or_else(|| build_error("is not authentic"))?;
        if self.history_epoch.fetch_max(seal.history_epoch, Ordering::Relaxed) > seal.history_epoch
        {
            return Err(build_error("belongs to an earlier history epoch"));
        }
        Ok(message)
    }
}

/// Opens the pages of one subscription, in order.
pub struct PageOpener {
    keyring: Arc<MemberKeyring>,
    nonce: [u8; 32],
    stream: StreamId,
    cursor: LogIndex,
}

impl PageOpener {
    /// Returns the replica that sealed `page`, and the page as that replica would send it directly.
    pub fn open_page(
        &mut self,
        page: proto::EventPage,
    ) -> Result<(ReplicaId, proto::EventPage), Status> {
        let proto::EventPage { through_index, frames, seal } = page;
        let seal = seal.ok_or_else(|| Status::data_loss("the gateway's page is not sealed"))?;
        let context = SealContext::Page {
            nonce: self.nonce,
            stream: self.stream,
            after_index: self.cursor,
            through_index,
            history_epoch: HistoryEpochId(seal.history_epoch),
        };
        let frames = self.keyring.open_message(seal, context, frames)?.into();
        self.cursor = through_index;
        Ok((ReplicaId(seal.replica), proto::EventPage { through_index, frames, seal: None }))
    }
}
