//! The replica's side of the gateways: those that run as nodes, and the one that it embeds.

mod codec;
mod forward;
mod pair_keys;
mod payload;
mod replies;
mod state;

use std::{sync::atomic::Ordering, time::Duration};

use kairn_gateway::IntakeConditions;
use kairn_http::HopStats;
use kairn_protocol::TradeDate;

pub(crate) use self::{
    codec::ManifestCodec,
    forward::forward_own_commands,
    pair_keys::get_pair_key,
    payload::PreparedPayload,
    replies::{deliver_replies, encode_entry, prepare_payloads, should_answer_all_gateways},
    state::{LinkHandle, Relay, RelayedReply},
};
use crate::node::Node;

/// A leader with one core proposes at most one entry in this time, unless it is full or has a control
/// command. An entry costs the leader of five replicas 16 packets.
const ENTRY_INTERVAL_PER_CORE: Duration = Duration::from_millis(8);
/// The same for the bundles of all gateways together.
const BUNDLE_INTERVAL_PER_CORE: Duration = Duration::from_micros(600);
/// More cores send no more messages, because few threads handle the connections.
const MAX_MESSAGE_CORES: usize = 8;

/// Returns the hops that this replica has measured, those of its embedded gateway included.
pub(crate) fn get_hop_stats(node: &Node) -> HopStats {
    let mut stats = node.intake.get_hop_stats();
    stats.add_stats(&node.relay.hop_stats.lock());
    stats
}

fn divide_among_cores(node: &Node, interval: Duration) -> Duration {
    interval / node.core_count.min(MAX_MESSAGE_CORES) as u32
}

/// Returns the least time between two entries with trades, while this replica leads.
pub(crate) fn compute_entry_interval(node: &Node) -> Duration {
    divide_among_cores(node, ENTRY_INTERVAL_PER_CORE)
}

/// Returns the least time between two bundles of one gateway to a leader like this replica.
pub(crate) fn compute_bundle_interval(node: &Node) -> Duration {
    let gateway_count = node.relay.directory.borrow().gateways.len() as u32;
    let share = divide_among_cores(node, BUNDLE_INTERVAL_PER_CORE * gateway_count);
    share.max(compute_entry_interval(node) / 4)
}

pub(crate) fn get_intake_conditions(node: &Node) -> IntakeConditions {
    let rate_per_core = node.config.tuning.member_bytes_per_second_per_core;
    let progress = *node.progress.admission.borrow();
    let ledger_date_ms = progress.ledger_date.map(TradeDate::to_time_ms);
    IntakeConditions {
        is_disk_full: node.relay.is_disk_full.load(Ordering::Relaxed),
        member_bytes_per_second: rate_per_core * node.core_count as u64,
        known_time_ms: ledger_date_ms.or(progress.pipeline.next_close_ms),
        max_time_ms: node.consensus.get_majority_time().map(|time| time.max_time_ms),
    }
}
