//! Clusters of real replicas on an in-memory network and disk, in simulated time.

mod active_set;
mod active_set_recovery;
mod cluster;
mod failover;
mod guards;
mod log_copies;
mod placement;
mod random_faults;
mod rejoin;
mod replication;
mod slow_disks;
mod slow_links;
mod snapshots;
mod stalled_leaders;
