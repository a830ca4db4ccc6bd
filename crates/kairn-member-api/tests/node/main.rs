//! Member nodes with their API against real replicas.

mod api;
mod backlog_api;
mod business_day;
mod cached_names;
mod complete_statements;
mod concurrent_projections;
mod earlier_rules;
mod exactly_once;
#[allow(dead_code)]
#[path = "../../../kairn-member/tests/node/fixture.rs"]
mod fixture;
mod freshness;
mod id_holds;
mod interrupted_instructions;
mod matching;
mod outage;
mod outbox;
mod peer_link;
mod process_fixture;
mod proxy;
mod recovery;
mod request_order;
mod splits;
mod standby;
mod statements;
mod takeover;
mod trust;
mod undated_lookups;
mod upgrade;
