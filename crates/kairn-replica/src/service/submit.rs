//! A direct caller, as the embedded gateway sees it.

use std::sync::atomic::Ordering;

use kairn_api::proto::SubmitResponse;
use kairn_consensus::Role;
use kairn_gateway::{Endorsement, Intake, IntakeConditions, Submitter};
use kairn_protocol::{NetworkId, Principal};
use tokio::sync::watch;
use tonic::Status;

use super::access::Access;
use crate::relay::get_intake_conditions;

impl Submitter for Access {
    fn get_principal(&self) -> Principal {
        self.principal
    }

    fn get_network_id(&self) -> NetworkId {
        self.node.network_id
    }

    fn get_intake(&self) -> &Intake {
        &self.node.intake
    }

    fn watch_serving(&self) -> watch::Receiver<bool> {
        self.node.health.is_serving.subscribe()
    }

    fn check_current(&self) -> Result<IntakeConditions, Status> {
        Access::check_current(self).map(|()| get_intake_conditions(&self.node))
    }

    fn create_endorsement(&self) -> Option<Endorsement> {
        None
    }

    fn create_heartbeat(&self) -> SubmitResponse {
        let is_leader = self.node.consensus.watch_status().borrow().role == Role::Leader;
        let is_leader_unreachable =
            !is_leader && self.node.relay.is_leader_unreachable.load(Ordering::Relaxed);
        SubmitResponse {
            is_busy: is_leader || is_leader_unreachable,
            is_leader_unreachable,
            topology_hash: self.node.relay.topology_hash.load(Ordering::Relaxed),
            ..SubmitResponse::default()
        }
    }
}
