//! Member nodes against real replicas.

mod api;
mod backlog_api;
mod cached_names;
mod complete_statements;
mod earlier_spelling;
mod exactly_once;
mod fixture;
mod freshness;
mod funding;
mod gateways;
mod lost_disk;
mod matching;
mod outage;
mod outbox;
mod process_fixture;
mod proxy;
mod recovery;
mod refusals;
mod request_order;
mod slow_disk;
mod slow_nodes;
mod standby;
mod statements;
mod switch;
mod trust;
mod upgrade;
