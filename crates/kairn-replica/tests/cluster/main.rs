//! Real replicas on an in-memory network and disks, driven through the client, in paused time.

mod access;
mod clocks;
mod failover;
mod fixture;
mod flow_control;
mod index_records;
mod overload;
mod repair;
mod spread;
