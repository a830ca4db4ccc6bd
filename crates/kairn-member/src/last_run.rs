//! What the data directory knows of the last process that was active on it.

use kairn_protocol::{HistoryEpochId, NodeEpoch};
use serde::{Deserialize, Serialize};

use crate::{
    MemberError, Rollback,
    context::Context,
    disk::{Disk, ValueFile},
};

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct LastRun {
    history_epoch: HistoryEpochId,
    pub node_epoch: NodeEpoch,
    /// Answers do not wait for the disk, so only an orderly stop leaves all of them in the outbox.
    has_stored_answers: bool,
}

pub(crate) fn get_run_file() -> ValueFile {
    ValueFile::new("last-run", b"KAIRNMLR")
}

/// Fails if a restore may have lost an answer that the last process gave and did not store. Otherwise
/// the outbox takes every applied sequence for answered, which a later restore is checked against.
pub(crate) async fn check_last_run(context: &Context) -> Result<(), MemberError> {
    let run: Option<LastRun> = context.disk.run(|disk| disk.read(&get_run_file())).await?;
    let Some(run) = run.filter(|run| !run.has_stored_answers) else { return Ok(()) };
    if run.history_epoch != context.history_epoch {
        return Err(Rollback::UnstoredAnswers(run.history_epoch).into());
    }
    let sequence = context.identity.lock().next_sequence.saturating_sub(1);
    context.outbox.update(|outbox| outbox.record_confirmation(sequence));
    Ok(())
}

/// It must precede the first answer that the node gives in `node_epoch`.
pub(crate) async fn begin_run(context: &Context, node_epoch: NodeEpoch) -> Result<(), MemberError> {
    let run =
        LastRun { history_epoch: context.history_epoch, node_epoch, has_stored_answers: false };
    context.disk.run(move |disk| disk.write(&get_run_file(), &run)).await
}

/// Stores the outbox. The node's tasks must have ended.
pub(crate) async fn end_run(context: &Context) -> Result<(), MemberError> {
    context.outbox.flush_queued_trades().await?;
    let store = |disk: &Disk| match disk.read::<LastRun>(&get_run_file())? {
        Some(run) if !run.has_stored_answers => {
            disk.write(&get_run_file(), &LastRun { has_stored_answers: true, ..run })
        }
        _ => Ok(()),
    };
    context.disk.run(store).await
}
