//! Decides whether this node acts for its member, and claims its node epoch.
//!
//! The ledger accepts commands of one epoch per member. Each start of the active node, and each
//! promotion, claims the next epoch, which invalidates whatever other processes have signed or will sign.

use std::{sync::Arc, time::Duration};

use kairn_outbox::{OutboxState, RequestStart, Signer};
use kairn_protocol::{
    Command, CommandFields, Digest, NodeEpoch, NodeId, NodeView, Outcome, Principal, Rejection,
    SignedCommand,
};
use serde::{Deserialize, Serialize};
use tokio::{
    sync::{mpsc, oneshot},
    time::Instant,
};

use crate::{
    MemberError, Rollback,
    context::Context,
    continuity::{check_continuity, retry_query, wait_for_identity},
    disk::{Disk, ValueFile},
    funding::invalidate_discarded_stops,
    last_run::{begin_run, has_run_ended},
    lease::{LeaseState, request_renewal},
    role_state::{NodeRole, RoleState},
};

/// How long a starting node waits for another process to renew the lease of its directory.
const START_RENEWAL_TIMEOUT: Duration = Duration::from_secs(3);

pub struct PromotionRequest {
    start: RequestStart,
    /// See [`CommandFields::expected_sequence`].
    expected_sequence: Option<u64>,
    reply: oneshot::Sender<Result<NodeEpoch, MemberError>>,
}

/// Has the [`RoleManager`] of `promotions` make this node active, and returns the member's active epoch. With
/// `expected_sequence`, the role stays if a command has used that sequence.
pub(crate) async fn promote_node(
    context: &Context,
    promotions: &mpsc::Sender<PromotionRequest>,
    start: RequestStart,
    expected_sequence: Option<u64>,
) -> Result<NodeEpoch, MemberError> {
    let (reply, receiver) = oneshot::channel();
    let request = PromotionRequest { start, expected_sequence, reply };
    promotions.send(request).await.map_err(|_| MemberError::Stopped)?;
    let epoch = receiver.await.map_err(|_| MemberError::Stopped)??;
    invalidate_discarded_stops(context).await.map(|()| epoch)
}

/// The last decision about this data directory.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
enum StoredRole {
    /// The node set out to claim an epoch as `node`.
    Active {
        node: NodeId,
        is_promoted: bool,
        /// The highest epoch that an earlier node may hold. Another node's claim above it replaces this node.
        max_predecessor_epoch: NodeEpoch,
    },
    Superseded,
}

fn get_role_file() -> ValueFile {
    ValueFile::new("role", b"KAIRNMRO")
}

fn decide_start_role(stored: Option<StoredRole>, is_standby: bool, view: &NodeView) -> NodeRole {
    match stored {
        // This is a standby on a copy of the active node's directory.
        Some(StoredRole::Active { is_promoted: false, .. }) if is_standby => NodeRole::Standby,
        Some(StoredRole::Active { node, .. }) if view.node == Some(node) => NodeRole::Active,
        // This node's claim has not applied. Only a promotion replaces a promoted node.
        Some(StoredRole::Active { is_promoted, max_predecessor_epoch, .. })
            if view.epoch <= max_predecessor_epoch && (is_promoted || !view.is_promoted) =>
        {
            NodeRole::Active
        }
        Some(_) => NodeRole::Superseded,
        // A node that a promotion replaced must not return by losing its disk.
        None if is_standby || view.is_promoted => NodeRole::Standby,
        None => NodeRole::Active,
    }
}

/// Returns the role in which a node would start now, if no original of its directory runs.
pub(crate) async fn find_start_role(
    disk: &Arc<Disk>,
    is_standby: bool,
    view: &NodeView,
) -> Result<NodeRole, MemberError> {
    Ok(decide_start_role(disk.run(|disk| disk.read(&get_role_file())).await?, is_standby, view))
}

/// Returns whether the directory's node starts as the active one, unless another has taken over.
pub(crate) fn expects_active_role(disk: &Disk, is_standby: bool) -> Result<bool, MemberError> {
    let stored = disk.read(&get_role_file())?;
    Ok(matches!(stored, Some(StoredRole::Active { is_promoted, .. }) if is_promoted || !is_standby))
}

/// The only writer of [`crate::role_state::SharedRole::state`].
pub struct RoleManager {
    context: Arc<Context>,
    stored: Option<StoredRole>,
}

impl RoleManager {
    /// Takes the role in which the node starts.
    pub async fn start(context: Arc<Context>, is_standby: bool) -> Result<Self, MemberError> {
        let stored = context.disk.run(|disk| disk.read(&get_role_file())).await?;
        let mut manager = Self { context, stored };
        loop {
            let view = manager.get_view().await?;
            match decide_start_role(stored, is_standby, &view) {
                // The files cannot tell a copy of a promoted node's directory from that node after a crash.
                NodeRole::Active
                    if is_standby && !has_run_ended(&manager.context, view.epoch).await? =>
                {
                    match request_renewal(&manager.context, START_RENEWAL_TIMEOUT, false).await? {
                        LeaseState::Renewed => {
                            // The directory is now a standby's, also once the original has stopped.
                            manager.replace_stored_role(None).await?;
                            manager.deactivate(NodeRole::Standby, view.epoch).await?;
                        }
                        LeaseState::Expired { next_sequence }
                            if manager.activate(view, false, Some(next_sequence)).await? => {}
                        LeaseState::Expired { .. } | LeaseState::Unknown => continue,
                    }
                }
                // The claim of a previous process on this directory may have been in flight.
                NodeRole::Active if !manager.activate(view, false, None).await? => continue,
                NodeRole::Active => {}
                role => manager.deactivate(role, view.epoch).await?,
            }
            return Ok(manager);
        }
    }

    pub async fn run(
        mut self,
        mut promotions: mpsc::Receiver<PromotionRequest>,
    ) -> Result<(), MemberError> {
        loop {
            let promotion = tokio::select! {
                biased;
                Some(request) = promotions.recv() => Some(request),
                () = self.context.role.check_requested.notified() => None,
            };
            let result = self.update_role(promotion.as_ref()).await?;
            if promotion.is_some() && result.is_ok() && self.context.role.check_active().is_ok() {
                self.context.confirm_known_results();
            }
            promotion.map(|request| request.reply.send(result));
        }
    }

    /// Follows the ledger's epoch, and claims the next one if that is due. Returns the answer to
    /// `promotion`, which lapses if its caller has stopped waiting.
    async fn update_role(
        &mut self,
        promotion: Option<&PromotionRequest>,
    ) -> Result<Result<NodeEpoch, MemberError>, MemberError> {
        loop {
            check_continuity(&self.context).await?;
            let view = self.get_view().await?;
            let state = self.context.role.get_state();
            let is_active = state.role == NodeRole::Active;
            if view.epoch < state.epoch {
                return Err(Rollback::Acknowledgement(state.epoch.claim_sequence()).into());
            } else if view.epoch > state.epoch {
                let role = if is_active { NodeRole::Superseded } else { state.role };
                self.deactivate(role, view.epoch).await?;
                continue;
            }
            if let Some(sequence) = promotion.and_then(|it| it.expected_sequence) {
                let stored = self.stored;
                if !is_active
                    && NodeEpoch::from_sequence(sequence) == view.epoch
                    && !self.activate(view, true, Some(sequence)).await?
                {
                    self.replace_stored_role(stored).await?;
                }
                return Ok(Ok(self.context.role.get_state().epoch));
            }
            let is_claim_due = match promotion.filter(|it| !it.reply.is_closed()) {
                Some(PromotionRequest { start, .. }) => {
                    match self.context.order.check_token_in_epoch(start, view.epoch) {
                        // A new epoch makes the token of another node's delayed promotion stale.
                        check if is_active => check.is_ok() && start.has_token(),
                        // A delayed promotion must not undo that of another node.
                        Err(error) => return Ok(Err(error.into())),
                        Ok(()) => true,
                    }
                }
                None => false,
            };
            if !is_claim_due || self.activate(view, !is_active, None).await? {
                return Ok(Ok(self.context.role.get_state().epoch));
            }
        }
    }

    async fn get_view(&self) -> Result<NodeView, MemberError> {
        let Context { client, member, .. } = &*self.context;
        Ok(retry_query(|| client.get_node(*member)).await?)
    }

    async fn replace_stored_role(&mut self, role: Option<StoredRole>) -> Result<(), MemberError> {
        if std::mem::replace(&mut self.stored, role) == role {
            return Ok(());
        }
        let store = move |disk: &Disk| match role {
            Some(role) => disk.write(&get_role_file(), &role),
            None => disk.remove(&get_role_file()),
        };
        self.context.disk.run(store).await
    }

    /// A directory that was superseded keeps its id, so that its older copies count as the active node's
    /// again. A copy that runs elsewhere, or as a standby, is another node.
    async fn choose_node_id(&self) -> Result<NodeId, MemberError> {
        let is_superseded = self.stored == Some(StoredRole::Superseded);
        let choose = move |disk: &Disk| {
            let (file, location) =
                (ValueFile::new("node-id", b"KAIRNMNI"), disk.compute_location_digest());
            match disk.read::<(NodeId, Digest)>(&file)? {
                Some((node, stored)) if is_superseded && stored == location => Ok(node),
                _ => {
                    let node = NodeId(disk.environment.generate_u64());
                    disk.write(&file, &(node, location)).map(|()| node)
                }
            }
        };
        self.context.disk.run(choose).await
    }

    /// Claims the epoch after that of `view`. Returns false if another process claimed it first, or has used
    /// `expected_sequence`.
    async fn activate(
        &mut self,
        view: NodeView,
        is_promotion: bool,
        expected_sequence: Option<u64>,
    ) -> Result<bool, MemberError> {
        let context = self.context.clone();
        let (node, is_promoted) = match self.stored {
            Some(StoredRole::Active { node, is_promoted, .. }) if !is_promotion => {
                (node, is_promoted)
            }
            _ => (self.choose_node_id().await?, is_promotion),
        };
        let previous_epoch = view.epoch;
        let max_predecessor_epoch = match self.stored {
            // After a crash, the next start must not repeat a takeover without its condition.
            _ if is_promotion && expected_sequence.is_some() => NodeEpoch(previous_epoch.0 - 1),
            _ if is_promotion => previous_epoch,
            Some(StoredRole::Active { max_predecessor_epoch, .. }) => {
                max_predecessor_epoch.clamp(previous_epoch, previous_epoch.next())
            }
            // A lost predecessor's claim of the same epoch may be in flight, and apply first.
            _ => previous_epoch.next(),
        };
        let stored = StoredRole::Active { node, is_promoted, max_predecessor_epoch };
        self.replace_stored_role(Some(stored)).await?;
        let was_active = context.role.check_active().is_ok();
        let mut state =
            RoleState { role: NodeRole::Active, epoch: previous_epoch.next(), claim_index: 0 };
        context.outbox.update(OutboxState::suspend);
        if !self.claim_epoch(node, is_promoted, state.epoch, expected_sequence).await? {
            return Ok(false);
        }
        // Another process may have confirmed requests until this claim, unless its epoch was ours.
        let is_renewal = !is_promotion
            && (was_active
                || previous_epoch == NodeEpoch(0)
                || has_run_ended(&context, previous_epoch).await?);
        begin_run(&context, state.epoch).await?;
        state.claim_index = wait_for_identity(&context.client).await?.log_index;
        if was_active {
            // The stream then has shown which commands in flight have applied. The others are signed again.
            context.wait_for_progress(|progress| progress.cursor >= state.claim_index).await;
        }
        tracing::info!(member = %context.member, epoch = %state.epoch, "this node is active");
        context.order.record_claim(state.epoch, is_renewal);
        self.publish_state(state);
        Ok(true)
    }

    async fn claim_epoch(
        &self,
        node: NodeId,
        is_promoted: bool,
        epoch: NodeEpoch,
        expected_sequence: Option<u64>,
    ) -> Result<bool, MemberError> {
        let Context { client, member, disk, .. } = &*self.context;
        let claim =
            Command::ClaimEpoch { node, is_promoted, nonce: disk.environment.generate_u64() };
        let (signer, sequence) = (Principal::Member(*member), epoch.claim_sequence());
        let fields = CommandFields { expected_sequence, ..CommandFields::default() };
        let payload = SignedCommand::encode_tagged_payload(&claim, &fields);
        let claim = SignedCommand::sign_payload(
            client.network_id(),
            signer,
            sequence,
            payload,
            client.key(),
        );
        match client.submit_without_timeout(claim).await? {
            Outcome::Rejected(Rejection::StaleEpoch { .. } | Rejection::SequenceReused { .. }) => {
                Ok(false)
            }
            Outcome::Rejected(rejection) => Err(rejection.into()),
            Outcome::Applied(_) => Ok(true),
            Outcome::Refused(_) => unreachable!("a Submission retries every refusal"),
        }
    }

    async fn deactivate(&mut self, role: NodeRole, epoch: NodeEpoch) -> Result<(), MemberError> {
        let state = RoleState { role, epoch, claim_index: 0 };
        self.context.order.record_other_epoch(epoch);
        self.publish_state(state);
        if let Err(error @ MemberError::Superseded { .. }) = state.check_active() {
            tracing::error!(member = %self.context.member, "{error}");
            self.replace_stored_role(Some(StoredRole::Superseded)).await?;
        }
        if self.context.outbox.peer.get().is_some() {
            // The other node gets the stop, which any later request supersedes.
            return Ok(());
        }
        // The active node controls the switch from here on.
        self.context.funding_switch.discard_local_stop(&self.context).await
    }

    fn publish_state(&self, state: RoleState) {
        let Context { client, member, history_epoch, .. } = &*self.context;
        let (network_id, key, member, history_epoch) =
            (client.network_id(), client.key().clone(), *member, *history_epoch);
        // A deactivation fails the waiting requests, whose callers then read the role. The outbox's lock
        // keeps a task that sees the new role from reaching an outbox that lacks it.
        let previous = self.context.outbox.update(|outbox| {
            let previous = self.context.role.state.send_replace(state);
            if state.role == NodeRole::Active {
                let signer = Signer { network_id, member, key, history_epoch };
                outbox.activate(signer, state.epoch, state.claim_index, Instant::now());
            } else {
                outbox.deactivate(state.epoch, Instant::now());
            }
            previous
        });
        if let (Err(_), trade_count @ 1..) =
            (state.check_active(), self.context.outbox.read(OutboxState::count_rows))
            && self.context.outbox.peer.get().is_none()
        {
            tracing::error!(
                trade_count,
                "this node will not send its queued trades: submit them to the active node"
            );
        }
        assert!(
            previous.epoch <= state.epoch,
            "the node epoch went from {previous:?} to {state:?}"
        );
        self.context.funding_changed.notify_one();
    }
}

#[cfg(test)]
mod tests {
    use super::{NodeRole::*, *};

    #[test]
    fn start_role_follows_the_directory_and_the_ledger() {
        let (primary, promoted) = (NodeId(2), NodeId(5));
        let store = |node| {
            Some(StoredRole::Active {
                node,
                is_promoted: node == promoted,
                max_predecessor_epoch: NodeEpoch(3),
            })
        };
        // Stored role, `standby` setting, the ledger's epoch and node, expected role.
        let cases = [
            (None, false, 4, primary, Active),
            (None, false, 4, promoted, Standby),
            (None, true, 4, primary, Standby),
            (store(primary), false, 9, primary, Active),
            (store(primary), false, 3, NodeId(8), Active),
            (store(primary), false, 4, NodeId(8), Superseded),
            (store(primary), false, 3, promoted, Superseded),
            (store(primary), false, 5, promoted, Superseded),
            (store(primary), true, 4, primary, Standby),
            (store(promoted), true, 4, promoted, Active),
            (Some(StoredRole::Superseded), false, 4, primary, Superseded),
        ];
        for (stored, is_standby, epoch, node, expected) in cases {
            let view = NodeView {
                epoch: NodeEpoch(epoch),
                node: Some(node),
                is_promoted: node == promoted,
                ..Default::default()
            };
            assert_eq!(
                decide_start_role(stored, is_standby, &view),
                expected,
                "{stored:?} {view:?}"
            );
        }
    }
}
