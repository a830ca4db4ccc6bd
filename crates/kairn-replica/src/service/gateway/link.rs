//! Takes one gateway's bundles, and sends it replies and this replica's state.

use futures::StreamExt;
use kairn_api::{SEAL_BYTES, SealContext};
use kairn_consensus::Role;
use kairn_gateway::{
    decode_bundle,
    link::{
        GatewayDirectory, HEARTBEAT_INTERVAL, LinkUpdate, ReplicaState,
        proto::{Bundle, LinkRequest, LinkResponse, link_request::Body},
    },
};
use kairn_http::HopStats;
use kairn_protocol::{
    GatewayId, LogIndex, Principal, count_encoded_bytes, decode, encode, encode_into,
    limits::MAX_COMMAND_BYTES,
};
use tokio::{
    sync::{mpsc, watch},
    time::{Instant, sleep_until},
};
use tokio_util::task::AbortOnDropHandle;
use tonic::{Status, Streaming};

use crate::{
    node::Node,
    relay::{
        LinkHandle, RelayedReply, compute_bundle_interval, get_intake_conditions, get_pair_key,
        should_answer_all_gateways,
    },
    service::{
        ResponseStream,
        access::Access,
        errors::{to_invalid_argument, to_unavailable},
    },
};

/// The entries whose replies may wait for the gateway to read them.
const MAX_QUEUED_ENTRIES: usize = 1024;
const MAX_STATUS_BYTES: usize = 1024;
const MAX_HOP_STATS_BYTES: usize = 4096;
/// The most by which a gateway's copy of the conditions is out of date.
const MAX_STATE_AGE_MS: u64 = 2_000;

struct Link {
    access: Access,
    gateway: GatewayId,
    /// A task of its own, so that a bundle does not poll all the other sources of an update.
    receiver: AbortOnDropHandle<Result<(), Status>>,
    replies: mpsc::Receiver<Vec<RelayedReply>>,
    source_token: watch::Receiver<u64>,
    ping_us: watch::Receiver<u64>,
    directory: watch::Receiver<GatewayDirectory>,
    status: watch::Receiver<kairn_consensus::Status>,
    is_serving: watch::Receiver<bool>,
    urgent_index: watch::Receiver<LogIndex>,
    heartbeat_at: Instant,
}

pub(super) fn open_link(
    access: Access,
    gateway: GatewayId,
    mut requests: Streaming<LinkRequest>,
) -> ResponseStream<LinkResponse> {
    let (node, key) = (access.node.clone(), access.key);
    let (sender, replies) = mpsc::channel(MAX_QUEUED_ENTRIES);
    let handle = LinkHandle {
        replies: sender,
        is_source: false,
        status: None,
        hop_stats: HopStats::default(),
    };
    node.relay.links.lock().insert(gateway, handle);
    let (token_sender, source_token) = watch::channel(0);
    let (ping_sender, ping_us) = watch::channel(0);
    let mut directory = node.relay.directory.subscribe();
    directory.mark_changed();
    let (status, is_serving) = (node.consensus.watch_status(), node.health.is_serving.subscribe());
    let urgent_index = node.progress.urgent_index.subscribe();
    let receiver = AbortOnDropHandle::new(tokio::spawn(async move {
        while let Some(request) = requests.message().await?
            && node.directory.read().get_key(Principal::Gateway(gateway)) == Some(key)
        {
            handle_request(&node, gateway, request, &token_sender, &ping_sender)?;
        }
        Ok(())
    }));
    let heartbeat_at = Instant::now();
    let link = Box::new(Link {
        access,
        gateway,
        receiver,
        replies,
        source_token,
        ping_us,
        directory,
        status,
        is_serving,
        urgent_index,
        heartbeat_at,
    });
    let responses = futures::stream::try_unfold(link, async |mut link| {
        let update = link.wait_for_update().await?;
        let (urgent_index, ping_us) = match &update {
            LinkUpdate::State(state) => {
                (link.report_urgent_index(state), *link.ping_us.borrow_and_update())
            }
            _ => (None, 0),
        };
        Ok(Some((LinkResponse { update: encode(&update).into(), urgent_index, ping_us }, link)))
    });
    responses.boxed()
}

fn handle_request(
    node: &Node,
    gateway: GatewayId,
    request: LinkRequest,
    source_token: &watch::Sender<u64>,
    ping_us: &watch::Sender<u64>,
) -> Result<(), Status> {
    match request.body {
        Some(Body::Proposal(bundle)) => propose_bundle(node, gateway, &bundle)?,
        Some(Body::Broadcast(bundle)) => node.broadcast.cache_bundle(&bundle),
        Some(Body::SourceToken(token)) => _ = source_token.send_replace(token),
        Some(Body::PingUs(time_us)) => _ = ping_us.send_replace(time_us),
        Some(Body::Status(status)) if status.len() <= MAX_STATUS_BYTES => {
            let status = decode(&status).ok().map(|status| (status, Instant::now()));
            node.relay.links.lock().entry(gateway).and_modify(|link| link.status = status);
        }
        Some(Body::HopStats(stats)) if stats.len() <= MAX_HOP_STATS_BYTES => {
            let stats = decode(&stats).unwrap_or_default();
            node.relay.links.lock().entry(gateway).and_modify(|link| link.hop_stats = stats);
        }
        Some(Body::Usage(usage)) if usage.len() <= MAX_STATUS_BYTES => {
            node.telemetry.gateway_usage.add_sample(gateway, &usage, &node.get_directory());
        }
        _ => {}
    }
    Ok(())
}

fn propose_bundle(node: &Node, gateway: GatewayId, bundle: &Bundle) -> Result<(), Status> {
    let mut commands = decode_bundle(bundle, Some(gateway)).map_err(to_invalid_argument)?;
    let member_count = node.directory.read().member_count();
    let is_acceptable = commands.iter().all(|it| {
        let authenticator_bytes = it.endorsement.as_ref().map_or(0, |it| it.authenticator.len());
        matches!(it.command.signer, Principal::Member(id) if id.to_index() < member_count)
            && it.command.payload.len() <= MAX_COMMAND_BYTES
            && authenticator_bytes <= kairn_api::MAX_AUTHENTICATOR_BYTES
    });
    if !is_acceptable {
        return Err(to_invalid_argument("a command of the bundle is too large, or not a member's"));
    }
    if !node.broadcast.cache_proposal(bundle) {
        commands.iter_mut().for_each(|command| command.spans = [None; 2]);
    }
    // Before rules 5 a logged tag replaces verification, so tags for only some replicas would split them.
    let endorsements = commands.iter_mut().filter_map(|it| it.endorsement.as_mut());
    endorsements.for_each(|endorsement| endorsement.authenticator.clear());
    node.proposals.push_commands(Some(gateway), commands);
    Ok(())
}

impl Link {
    async fn wait_for_update(&mut self) -> Result<LinkUpdate, Status> {
        tokio::select! {
            biased;
            Ok(()) = self.directory.changed() => {
                self.access.check_key()?;
                return Ok(LinkUpdate::Directory(self.directory.borrow_and_update().clone()));
            }
            () = sleep_until(self.heartbeat_at) => {}
            Ok(()) = self.urgent_index.changed() => {}
            replies = self.replies.recv() => {
                let replies = replies.ok_or_else(|| to_unavailable("the link was replaced"))?;
                return Ok(self.seal_replies(replies));
            }
            Ok(()) = self.source_token.changed() => {}
            Ok(()) = self.ping_us.changed() => {}
            Ok(()) = self.status.changed() => {}
            Ok(()) = self.is_serving.changed() => {}
            result = &mut self.receiver => {
                result.map_err(to_unavailable)??;
                return Err(to_unavailable("the link has ended"));
            }
        }
        self.heartbeat_at = Instant::now() + HEARTBEAT_INTERVAL;
        Ok(LinkUpdate::State(self.build_state()))
    }

    /// Returns `None` on a leader that has no time for hedges.
    fn report_urgent_index(&mut self, state: &ReplicaState) -> Option<LogIndex> {
        let index = *self.urgent_index.borrow_and_update();
        (state.leader_term.is_none() || should_answer_all_gateways(&self.access.node))
            .then_some(index)
    }

    fn seal_replies(&self, replies: Vec<RelayedReply>) -> LinkUpdate {
        let node = &self.access.node;
        let history_epoch = node.progress.pipeline.borrow().history_epoch;
        let sealed = replies.into_iter().filter_map(|reply| {
            let RelayedReply { key, member_key, outcome, summary } = reply;
            let context = SealContext::Reply { command: key.command, history_epoch };
            let mut message = Vec::with_capacity(count_encoded_bytes(&outcome) + SEAL_BYTES);
            encode_into(&outcome, &mut message);
            let sealed = get_pair_key(node, member_key)?.seal_message(context, message);
            Some((key, summary, sealed.into()))
        });
        LinkUpdate::Replies(history_epoch, sealed.collect())
    }

    fn build_state(&mut self) -> ReplicaState {
        let (node, source_token) = (&self.access.node, *self.source_token.borrow_and_update());
        // Before the token is reported, so that the gateway misses no reply after it.
        let is_source = source_token != 0;
        if !self.replies.is_closed() {
            node.relay.links.lock().entry(self.gateway).and_modify(|it| it.is_source = is_source);
        }
        let (status, tuning) = (self.status.borrow_and_update().clone(), &node.config.tuning);
        let [gateway_count, follower_count] = {
            let directory = self.directory.borrow();
            [directory.gateways.len(), directory.replicas.len() - 1].map(|it| it.max(1) as u32)
        };
        let mut conditions = get_intake_conditions(node);
        conditions.max_time_ms =
            conditions.max_time_ms.map(|it| it.saturating_add(MAX_STATE_AGE_MS));
        ReplicaState {
            bundle_interval_us: compute_bundle_interval(node).as_micros() as u32,
            obsolete_phase_us: 0,
            apply_latency: *node.relay.apply_latency.lock(),
            leader_term: (status.role == Role::Leader).then_some(status.term),
            has_majority: status.has_majority,
            is_serving: *self.is_serving.borrow_and_update(),
            source_token,
            conditions,
            broadcast_bytes_per_second: (tuning.broadcast_bytes_per_second)
                .saturating_mul(follower_count.into())
                / u64::from(gateway_count),
        }
    }
}
