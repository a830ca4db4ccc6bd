//! Tests of the state machine through its public interface. Every entry of every test also passes
//! the naive model in `model`.

mod authentication;
mod authorisations;
mod backlog;
mod clock;
mod compatibility;
mod exactly_once;
mod exclusion_model;
mod fuzz;
mod governance;
mod history_epochs;
mod holds;
mod id_holds;
mod identities;
mod limits;
mod matching;
mod model;
mod network;
mod order;
mod pipeline;
mod preparation;
mod quotas;
mod random_backlog;
mod retry_slices;
mod roll_reasons;
mod rules_6;
mod snapshots;
mod trades;
