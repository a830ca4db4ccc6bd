//! Test networks: their files, their provisioning, and their processes on this machine.

mod cluster;
mod cores;
mod create;
mod layout;
mod ports;
mod process;
mod provision;
mod replicas;
mod test_network;

pub use cluster::LocalCluster;
pub use cores::{CoreAssignment, pin_thread};
pub use create::{Topology, create_network, read_replica_addresses};
pub use layout::{MEMBER_CONFIG_FILE, NetworkLayout};
pub(crate) use process::NodeProcess;
pub use provision::{Issuers, Provisioner};
pub use replicas::{ReplicaMonitor, fetch_current_status};
pub use test_network::{RunningMember, RunningNetwork, run_test_network};
