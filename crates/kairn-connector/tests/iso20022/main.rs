//! The ISO 20022 reader and writers, without a network.

mod messages;
mod reading;
mod writing;
