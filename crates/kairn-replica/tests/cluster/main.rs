//! Real replicas on an in-memory network and disks, driven through the client, in paused time.

mod access;
mod broadcast;
mod clocks;
mod failover;
mod fixture;
mod flow_control;
mod forks;
mod funding_close;
mod gateways;
mod history_epochs;
mod index_records;
mod overload;
mod repair;
mod replica_changes;
mod second_processes;
mod streams;
mod timelines;
