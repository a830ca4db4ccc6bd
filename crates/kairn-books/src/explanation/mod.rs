//! Why the member's trades wait, what it lacks for them, and what it will owe.
//!
//! A statement says only whose cash or securities blocked a trade. [`explain_rolls`] compares the blocked trades
//! with the [`Cover`] that the last close left. The reasons of pending trades, the shortfalls, a statement's
//! [`RollExplanation`] and the [`Exposures`] all use it, so they cannot disagree.

mod cover;
mod deliverable;
mod exposures;
mod shortfalls;
mod snapshot;
mod statement;

pub(crate) use self::{
    cover::{Cover, get_batch_cap},
    shortfalls::explain_rolls,
};
pub use self::{
    exposures::{Case, DateExposure, Exposure, Exposures},
    shortfalls::Shortfalls,
    snapshot::BooksSnapshot,
    statement::{RefinedReasons, RollExplanation},
};
