//! The client against scripted replicas, on the in-memory network and a virtual clock.

mod commands;
mod events;
mod failover;
mod fixture;
mod hedging;
mod reads;
mod scripted_replica;
