//! What the state machine asks its owner to do.

use std::time::Duration;

use bytes::Bytes;
use kairn_protocol::{
    HistoryEpochId, MemberId, NetworkId, Principal, Rejection, SecretKey, SignedCommand, TradeAck,
};

use crate::{row::NewTrade, submission::Waiter};

#[derive(Clone)]
pub struct Signer {
    pub network_id: NetworkId,
    pub member: MemberId,
    pub key: SecretKey,
    /// The ids of members, assets and trades in the commands are those of this epoch.
    pub history_epoch: HistoryEpochId,
}

impl Signer {
    pub(crate) fn sign_payload(&self, sequence: u64, payload: Bytes) -> SignedCommand {
        let signer = Principal::Member(self.member);
        SignedCommand::sign_payload(self.network_id, signer, sequence, payload, &self.key)
    }
}

pub enum Effect {
    /// Send these bytes until [`crate::OutboxState::handle_outcome`] returns true, or until [`Self::Cancel`].
    /// `queue_time` is how long the rows of a trade group waited for it.
    Send { command: SignedCommand, queue_time: Option<Duration> },
    /// Stop sending this sequence.
    Cancel(u64),
    /// Call [`Answers::notify_waiters`], without holding the outbox's lock.
    Answer(Answers),
    /// Call [`crate::OutboxState::list_expired_rows`].
    CheckExpiredRows,
}

/// The final results of some rows.
#[derive(Default)]
pub struct Answers {
    pub rows: Vec<(NewTrade, TradeAck)>,
    /// The time from signing to the outcome, if the rows are one group of this process.
    pub round_trip: Option<Duration>,
    /// The ack is absent if `rejection` applies to the whole group.
    pub(crate) waiters: Vec<(Waiter, Option<TradeAck>)>,
    pub(crate) rejection: Option<Rejection>,
}

impl Answers {
    pub fn notify_waiters(self) {
        for (waiter, ack) in self.waiters {
            waiter.report_result(ack, self.rejection.as_ref());
        }
    }
}
