//! The `kairn` binary, used as the documentation describes, on real processes.

mod backup;
mod cluster;
mod fix_connector;
mod fixture;
mod floor;
mod format_fixtures;
mod gateways;
mod input_files;
mod instruction_files;
mod iso20022;
mod keys;
mod member;
mod offline;
mod operator;
mod recovery;
mod release_fixture;
mod repair;
mod runs;
mod scenarios;
mod timings;
mod upgrades;
