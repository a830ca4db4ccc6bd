//! Lets the owner see the payloads of appends, and shorten them on the wire. The log holds them whole.

use std::fmt::Debug;

use bytes::Bytes;
use futures::future::BoxFuture;
use kairn_protocol::{LogIndex, ReplicaId};
use tonic::Status;

use crate::wire::Envelope;

pub trait AppendObserver: Debug + Send + Sync + 'static {
    /// Takes each payload as it enters the log. It may never commit. This must not block.
    fn observe_append(&self, index: LogIndex, payload: &Bytes);
}

pub trait PayloadCodec: Debug + Send + Sync + 'static {
    /// Returns a shorter form of `payloads`, or `None` to send them whole.
    ///
    /// A failure to decode makes the leader send the same entries again, so this must return `None`
    /// for them after a while.
    fn encode_payloads(&self, payloads: &[Bytes]) -> Option<Bytes>;

    /// Returns exactly the payloads that `leader` encoded, or an error.
    fn decode_payloads(
        &self,
        leader: ReplicaId,
        encoded: Bytes,
    ) -> BoxFuture<'_, Result<Vec<Bytes>, Status>>;
}

impl Envelope {
    pub(crate) fn encode_payloads(mut self, codec: Option<&dyn PayloadCodec>) -> Self {
        if let Some(encoded) = codec.and_then(|codec| codec.encode_payloads(&self.payloads)) {
            (self.payloads, self.encoded_payloads) = (Vec::new(), encoded);
        }
        self
    }

    /// Without a `codec` the payloads stay absent, which the validation of the append rejects.
    pub(crate) async fn decode_payloads(
        mut self,
        codec: Option<&dyn PayloadCodec>,
        leader: ReplicaId,
    ) -> Result<Self, Status> {
        if let Some(codec) = codec.filter(|_| !self.encoded_payloads.is_empty()) {
            let encoded = std::mem::take(&mut self.encoded_payloads);
            self.payloads = codec.decode_payloads(leader, encoded).await?;
        }
        Ok(self)
    }
}
