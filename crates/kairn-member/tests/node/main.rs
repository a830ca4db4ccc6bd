//! Member nodes against real replicas.

mod allowance;
#[allow(dead_code)]
mod fixture;
mod funding;
mod gateways;
mod known_outbox_issues;
mod lost_disk;
mod refusals;
mod slow_disk;
mod slow_nodes;
mod switch;
