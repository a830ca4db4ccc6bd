//! Promotes a node that is not active once the active node's lease has expired; see [`crate::lease`].

use std::{sync::Arc, time::Duration};

use kairn_protocol::NodeEpoch;
use tokio::{
    sync::mpsc,
    time::{Instant, sleep},
};

use crate::{
    MemberError, NodeRole,
    context::Context,
    continuity::check_continuity,
    lease::{LeaseState, request_renewal},
    role::{PromotionRequest, promote_node},
};

/// A superseded node on probation takes over only after this many lease timeouts in a row, so that two nodes with
/// unreliable links do not take turns.
const PROBATION_EXPIRY_COUNT: u32 = 5;
/// Probation ends once the other node's lease has not expired for this many lease timeouts.
const PROBATION_TIMEOUT_COUNT: u32 = 75;

pub(crate) async fn take_over_on_expiry(
    context: Arc<Context>,
    promotions: mpsc::Sender<PromotionRequest>,
    lease_timeout: Duration,
) -> Result<(), MemberError> {
    let mut states = context.role.state.subscribe();
    loop {
        let state = *states.borrow_and_update();
        // Before the first claim, the node that is meant to be active may not have started yet.
        let is_watching = state.role != NodeRole::Active && state.epoch > NodeEpoch(0);
        let next_sequence = tokio::select! {
            biased;
            _ = states.changed() => continue,
            result = wait_for_expiry(&context, state.role, lease_timeout), if is_watching => result?,
        };
        tracing::warn!(
            member = %context.member,
            epoch = %state.epoch,
            "the lease of the active node has expired, so this node takes over"
        );
        let start = context.order.start_request(None);
        promote_node(&context, &promotions, start, Some(next_sequence)).await?;
    }
}

/// Returns the sequence of [`LeaseState::Expired`]. Half of `lease_timeout` passes before each request, and half after.
async fn wait_for_expiry(
    context: &Context,
    role: NodeRole,
    lease_timeout: Duration,
) -> Result<u64, MemberError> {
    let mut renewals = context.role.lease_renewed.subscribe();
    let (mut probation_start, mut expiry_count) = (Instant::now(), 0);
    loop {
        let check_lease = async {
            sleep(lease_timeout / 2).await;
            context.wait_for_progress(|progress| progress.is_current()).await;
            request_renewal(context, lease_timeout / 2, true).await
        };
        let state = tokio::select! {
            biased;
            _ = renewals.changed() => LeaseState::Renewed,
            state = check_lease => state?,
        };
        if matches!(state, LeaseState::Unknown) {
            // After a restore, a request would hide from the active node whether its last results have survived.
            check_continuity(context).await?;
        }
        let LeaseState::Expired { next_sequence } = state else {
            expiry_count = 0;
            continue;
        };
        expiry_count += 1;
        let is_on_probation = role == NodeRole::Superseded
            && probation_start.elapsed() < PROBATION_TIMEOUT_COUNT * lease_timeout;
        if !is_on_probation || expiry_count >= PROBATION_EXPIRY_COUNT {
            return Ok(next_sequence);
        }
        probation_start = Instant::now();
    }
}
