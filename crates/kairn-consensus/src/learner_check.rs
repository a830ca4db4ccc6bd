//! Keeps an only voter on an old disk from leading a replica that has since become a voter.
//!
//! Rejoin cannot poll a learner whose address is only in the log. Raft would have that replica take the
//! only voter's entries for the cluster's, and stop.

use std::sync::Arc;

use kairn_coordinator::rejoin::{Report, compute_epoch};
use kairn_protocol::{ReplicaId, decode};
use tonic::Status;

use crate::{
    delivery::Delivery,
    error::FatalError,
    lifecycle::Lifecycle,
    log::LogStore,
    transport::{Client, Transport},
    wire::proto::PollRequest,
};

#[derive(Clone)]
pub(crate) struct LearnerCheck {
    pub own_id: ReplicaId,
    pub transport: Arc<Transport>,
    pub delivery: Arc<Delivery>,
    pub log: LogStore,
    pub lifecycle: Lifecycle,
}

impl LearnerCheck {
    fn is_sole_voter(&self) -> bool {
        let membership = self.delivery.get_last_membership();
        membership.is_some_and(|it| it.collect_voters().iter().eq([&self.own_id]))
    }

    /// While this replica is the only voter, polls `peer`, and stops if the log there has more voters.
    pub async fn check_peer(&self, peer: ReplicaId) -> Result<(), Status> {
        if !self.is_sole_voter() {
            return Ok(());
        }
        let poll = |mut client: Client| async move { client.poll(PollRequest::default()).await };
        let reply = self.transport.call_and_measure(peer, poll).await?;
        let report: Report =
            decode(&reply.report).map_err(|error| Status::invalid_argument(error.to_string()))?;
        // This replica may have added the voter during the poll.
        if report.has_grown_in_epoch(compute_epoch(self.log.get_vote().term))
            && self.is_sole_voter()
        {
            let error = FatalError::Forked { witness: peer };
            self.lifecycle.fail(error.clone());
            return Err(Status::failed_precondition(error.to_string()));
        }
        Ok(())
    }
}
