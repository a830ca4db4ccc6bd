//! Rules 6. Every entry of every test also passes the `observer`.

mod activation;
mod calendar;
mod caps;
mod close;
mod dates;
mod fuzz;
mod instructions;
mod kinds;
mod known_issues;
mod links;
mod matching;
mod network;
mod observer;
mod quotas;
mod random_histories;
mod servicing;
mod splits;
mod streams;
