//! What the data directory knows of the last process that was active on it.

use kairn_protocol::{CommandStream, Digest, HistoryEpochId, NodeEpoch};
use serde::{Deserialize, Serialize};

use crate::{
    MemberError, Rollback,
    context::Context,
    continuity::retry_query,
    disk::{Disk, ValueFile},
};

#[derive(Clone, Copy, Serialize, Deserialize)]
struct LastRun {
    history_epoch: HistoryEpochId,
    node_epoch: NodeEpoch,
    /// Only release 0.6.0 reads it.
    location: Digest,
    /// Answers do not wait for the disk, so only an orderly stop leaves all of them in the outbox.
    has_stored_answers: bool,
    /// Set only by the process that claimed `node_epoch`, when it stops.
    has_ended: bool,
}

fn get_run_file() -> ValueFile {
    ValueFile::new("last-run", b"KAIRNMLR")
}

/// Returns the last epoch that a process claimed on the directory, or 0.
pub(crate) fn read_last_epoch(disk: &Disk) -> Result<NodeEpoch, MemberError> {
    Ok(disk.read::<LastRun>(&get_run_file())?.map_or(NodeEpoch(0), |run| run.node_epoch))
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
    let trade_sequence = retry_query(|| context.client.get_trade_sequence()).await?;
    context.outbox.update(|outbox| {
        outbox.record_confirmation(sequence);
        // The sequence before the first of a trade stream belongs to the control stream.
        if CommandStream::from_sequence(trade_sequence - 1) == CommandStream::Trades {
            outbox.record_confirmation(trade_sequence - 1);
        }
    });
    Ok(())
}

/// It must precede the first answer that the node gives in `node_epoch`.
pub(crate) async fn begin_run(context: &Context, node_epoch: NodeEpoch) -> Result<(), MemberError> {
    let history_epoch = context.history_epoch;
    let store = move |disk: &Disk| {
        let run = LastRun {
            history_epoch,
            node_epoch,
            location: Digest::ZERO,
            has_stored_answers: false,
            has_ended: false,
        };
        disk.write(&get_run_file(), &run)
    };
    context.disk.run(store).await
}

/// Returns whether the process that claimed `node_epoch` stopped in an orderly way. Without that record
/// it may still run, because this directory or its whole machine may be a copy.
pub(crate) async fn has_run_ended(
    context: &Context,
    node_epoch: NodeEpoch,
) -> Result<bool, MemberError> {
    let run: Option<LastRun> = context.disk.run(|disk| disk.read(&get_run_file())).await?;
    let expected = (context.history_epoch, node_epoch);
    Ok(run.is_some_and(|it| it.has_ended && (it.history_epoch, it.node_epoch) == expected))
}

/// Stores the outbox. The node's tasks must have ended.
pub(crate) async fn end_run(context: &Context) -> Result<(), MemberError> {
    context.outbox.flush_queued_trades().await?;
    let role = context.role.get_state();
    let own_epoch = role.check_active().is_ok().then_some(role.epoch);
    let store = move |disk: &Disk| match disk.read::<LastRun>(&get_run_file())? {
        Some(run) if !run.has_stored_answers => {
            let has_ended = own_epoch == Some(run.node_epoch);
            disk.write(&get_run_file(), &LastRun { has_stored_answers: true, has_ended, ..run })
        }
        _ => Ok(()),
    };
    context.disk.run(store).await
}
