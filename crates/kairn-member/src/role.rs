//! Decides whether this node acts for its member, and claims its node epoch.
//!
//! The ledger accepts commands of one epoch per member. Each start of the active node, and each
//! promotion, claims the next epoch, which invalidates whatever other processes have signed or will sign.

use std::sync::Arc;

use kairn_outbox::{OutboxState, RequestStart, Signer};
use kairn_protocol::{
    Command, CommandFields, Digest, LogIndex, NodeEpoch, NodeId, NodeView, Outcome, Principal,
    Rejection, SignedCommand,
};
use serde::{Deserialize, Serialize};
use tokio::{
    sync::{Notify, mpsc, oneshot, watch},
    time::Instant,
};

use crate::{
    MemberError, Rollback,
    context::Context,
    continuity::{check_continuity, retry_query, wait_for_identity},
    disk::{Disk, ValueFile},
    last_run::{begin_run, has_location_changed, has_run_ended},
    liveness::probe_active_node,
};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum NodeRole {
    /// The node submits trades and commands, and answers funding calls.
    Active,
    /// The node keeps its books current, and signs nothing.
    #[default]
    Standby,
    /// Like `Standby`, for a node that was active until another took over.
    Superseded,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct RoleState {
    pub role: NodeRole,
    /// The member's active epoch, which is 0 until a node has been active.
    pub epoch: NodeEpoch,
    /// No command of an earlier epoch is after this log index.
    pub claim_index: LogIndex,
}

impl RoleState {
    pub fn check_active(&self) -> Result<(), MemberError> {
        match self.role {
            NodeRole::Active => Ok(()),
            NodeRole::Standby => Err(MemberError::Standby),
            NodeRole::Superseded => Err(MemberError::Superseded { active_epoch: self.epoch }),
        }
    }
}

#[derive(Default)]
pub struct SharedRole {
    pub state: watch::Sender<RoleState>,
    /// Notified at each sign that the history epoch or the node epoch has changed.
    pub check_requested: Notify,
    /// The sequences of the probes in the stream that have no reply yet; see [`crate::liveness`].
    pub probe_sequences: watch::Sender<Vec<u64>>,
}

impl SharedRole {
    pub fn get_state(&self) -> RoleState {
        *self.state.borrow()
    }

    pub fn check_active(&self) -> Result<(), MemberError> {
        self.get_state().check_active()
    }
}

pub struct PromotionRequest {
    pub start: RequestStart,
    pub reply: oneshot::Sender<Result<NodeEpoch, MemberError>>,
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

/// The only writer of [`SharedRole::state`].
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
                NodeRole::Active if is_standby && manager.is_original_running().await? => {
                    // The directory is now a standby's, also once the original has stopped.
                    manager.stored = None;
                    manager.context.disk.run(|disk| disk.remove(&get_role_file())).await?;
                    manager.deactivate(NodeRole::Standby, view.epoch).await?;
                }
                // The claim of a previous process on this directory may have been in flight.
                NodeRole::Active if !manager.activate(view, false).await? => continue,
                NodeRole::Active => {}
                role => manager.deactivate(role, view.epoch).await?,
            }
            return Ok(manager);
        }
    }

    /// Returns whether this directory is a copy of that of a node which still runs. Its files alone
    /// cannot tell that from a node that was moved or restored.
    async fn is_original_running(&self) -> Result<bool, MemberError> {
        Ok(has_location_changed(&self.context).await? && probe_active_node(&self.context).await?)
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
            if promotion.is_some() && result.is_ok() {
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
            if !is_claim_due || self.activate(view, !is_active).await? {
                return Ok(Ok(self.context.role.get_state().epoch));
            }
        }
    }

    async fn get_view(&self) -> Result<NodeView, MemberError> {
        let Context { client, member, .. } = &*self.context;
        Ok(retry_query(|| client.get_node(*member)).await?)
    }

    async fn store_role(&mut self, role: StoredRole) -> Result<(), MemberError> {
        if self.stored.replace(role) == Some(role) {
            return Ok(());
        }
        self.context.disk.run(move |disk| disk.write(&get_role_file(), &role)).await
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

    /// Claims the epoch after that of `view`. Returns false if another process claimed it first.
    async fn activate(&mut self, view: NodeView, is_promotion: bool) -> Result<bool, MemberError> {
        let context = self.context.clone();
        let (node, is_promoted) = match self.stored {
            Some(StoredRole::Active { node, is_promoted, .. }) if !is_promotion => {
                (node, is_promoted)
            }
            _ => (self.choose_node_id().await?, is_promotion),
        };
        let previous_epoch = view.epoch;
        let max_predecessor_epoch = match self.stored {
            _ if is_promotion => previous_epoch,
            Some(StoredRole::Active { max_predecessor_epoch, .. }) => {
                max_predecessor_epoch.clamp(previous_epoch, previous_epoch.next())
            }
            // A lost predecessor's claim of the same epoch may be in flight, and apply first.
            _ => previous_epoch.next(),
        };
        self.store_role(StoredRole::Active { node, is_promoted, max_predecessor_epoch }).await?;
        let was_active = context.role.check_active().is_ok();
        let mut state =
            RoleState { role: NodeRole::Active, epoch: previous_epoch.next(), claim_index: 0 };
        context.outbox.update(OutboxState::suspend);
        if !self.claim_epoch(node, is_promoted, state.epoch).await? {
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
    ) -> Result<bool, MemberError> {
        let Context { client, member, disk, .. } = &*self.context;
        let claim =
            Command::ClaimEpoch { node, is_promoted, nonce: disk.environment.generate_u64() };
        let (signer, sequence) = (Principal::Member(*member), epoch.claim_sequence());
        let payload = SignedCommand::encode_tagged_payload(&claim, &CommandFields::default());
        let claim = SignedCommand::sign_payload(
            client.network_id(),
            signer,
            sequence,
            payload,
            client.key(),
        );
        match client.submit_without_timeout(claim).await? {
            Outcome::Rejected(Rejection::StaleEpoch { .. }) => Ok(false),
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
            self.store_role(StoredRole::Superseded).await?;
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
