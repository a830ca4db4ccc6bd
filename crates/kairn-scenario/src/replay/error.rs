//! Why a replay fails, or one of its stages stops.

use std::sync::mpsc::SyncSender;

use kairn_ledger::{Diverged, InvalidGenesis};
use kairn_protocol::{Deferral, Outcome, Rules};

use super::options::{FIRST_REPLAY_RULES, LAST_REPLAY_RULES};
use crate::{CollectError, InputError, OutputError};

#[derive(Debug, thiserror::Error)]
pub enum ReplayError {
    #[error(transparent)]
    Input(#[from] InputError),
    #[error(transparent)]
    Output(#[from] OutputError),
    #[error(transparent)]
    Collect(#[from] CollectError),
    #[error("scenario.toml: {0}")]
    Settings(#[from] InvalidGenesis),
    #[error(transparent)]
    Diverged(#[from] Diverged),
    #[error("the ledger did not apply {operation}: {outcome:?}")]
    NotApplied { operation: &'static str, outcome: Outcome },
    #[error("the ledger deferred a row: {0}")]
    Deferred(Deferral),
    #[error(
        "cannot replay rules {0}: expected a version from {FIRST_REPLAY_RULES} to {LAST_REPLAY_RULES}"
    )]
    UnsupportedRules(Rules),
    /// Another stage failed, and its own error gives the cause.
    #[error("a stage of the replay stopped")]
    StageStopped,
}

pub(super) fn send_to_stage<T>(sender: &SyncSender<T>, message: T) -> Result<(), ReplayError> {
    sender.send(message).map_err(|_| ReplayError::StageStopped)
}
