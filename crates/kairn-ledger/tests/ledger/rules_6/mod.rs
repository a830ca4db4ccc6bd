//! Rules 6. Every entry of every test also passes the `observer`.

mod activation;
mod caps;
mod close;
mod fuzz;
mod instructions;
mod known_issues;
mod matching;
mod network;
mod observer;
mod quotas;
mod random_histories;
mod streams;
