//! Checks that the cluster still has the history that the member holds, and finds past signers.

use std::time::Duration;

use kairn_client::{Client, ClientError};
use kairn_protocol::{
    BatchId, Certificate, CommandStream, HistoryEpoch, HistoryEpochId, Identity, LogIndex,
    NodeEpoch, RecordedCommand, is_in_history,
};

use crate::{
    MemberError, Rollback,
    books::SignerHistory,
    confirmed_commands::has_confirmed_command,
    context::{Context, Progress},
    disk::ValueFile,
};

const RETRY_DELAY: Duration = Duration::from_millis(200);
/// Longer than the default interval between batches.
const CHECK_INTERVAL: Duration = Duration::from_secs(12);

/// Retries for as long as the cluster is unavailable.
pub async fn retry_query<T, F: Future<Output = Result<T, ClientError>>>(
    query: impl Fn() -> F,
) -> Result<T, ClientError> {
    loop {
        match query().await {
            Err(error @ (ClientError::Unavailable { .. } | ClientError::InvalidResponse(_))) => {
                tracing::warn!(%error, "waiting for the cluster");
                tokio::time::sleep(RETRY_DELAY).await;
            }
            result => return result,
        }
    }
}

pub async fn wait_for_identity(client: &Client) -> Result<Identity, ClientError> {
    retry_query(|| client.get_identity()).await
}

/// Returns the history epochs, oldest first. There is at least one.
pub async fn wait_for_epochs(client: &Client) -> Result<Vec<HistoryEpoch>, ClientError> {
    let epochs = retry_query(|| client.get_network()).await?.epochs;
    Ok(if epochs.is_empty() { vec![HistoryEpoch::default()] } else { epochs })
}

/// Checks that the log through `held`, as the member read it in `epoch`, is part of the history.
pub fn check_epoch(
    epochs: &[HistoryEpoch],
    epoch: HistoryEpochId,
    held: LogIndex,
) -> Result<(), Rollback> {
    is_in_history(epochs, epoch, held).then_some(()).ok_or(Rollback::Restored { epoch, held })
}

/// Records that the trades which the outbox takes from now on have the ids of the last of `epochs`. It
/// fails if it has unanswered trades of another one, or results that the restore may have lost.
pub async fn store_outbox_epoch(
    context: &Context,
    epochs: &[HistoryEpoch],
) -> Result<(), MemberError> {
    let epoch = epochs[epochs.len() - 1];
    let get_file = || ValueFile::new("history-epoch", b"KAIRNMHE");
    let stored = context.disk.run(move |disk| disk.read::<HistoryEpochId>(&get_file())).await?;
    if stored.unwrap_or_default() == epoch.id {
        return Ok(());
    }
    if context.outbox.read(|outbox| outbox.count_rows()) > 0 {
        return Err(Rollback::StaleDirectory(stored.unwrap_or_default()).into());
    }
    check_results_survived(context, epochs, stored.unwrap_or_default()).await?;
    context.disk.run(move |disk| disk.write(&get_file(), &epoch.id)).await
}

/// [`check_identity`] finds a lost result of `previous_epoch` by the ledger's next sequence. This fails if
/// a command since the restore has raised that above the result's.
async fn check_results_survived(
    context: &Context,
    epochs: &[HistoryEpoch],
    previous_epoch: HistoryEpochId,
) -> Result<(), MemberError> {
    let sequences = get_answered_sequences(context);
    if sequences == [0, 0] {
        return Ok(());
    }
    let later_epochs = epochs.iter().rev().take_while(|epoch| epoch.id != previous_epoch);
    let fork_index = later_epochs.map(|epoch| epoch.first_index).min().unwrap_or_default();
    let cursors = fork_index.saturating_sub(1)..context.identity.lock().log_index;
    let is_later = |RecordedCommand { command, .. }| {
        let own_stream = sequences[CommandStream::from_sequence(command.sequence) as usize];
        let epoch = sequences.map(NodeEpoch::from_sequence).into_iter().max();
        (own_stream > 0 && command.sequence >= own_stream)
            || Some(NodeEpoch::from_sequence(command.sequence)) > epoch
    };
    match has_confirmed_command(&context.client, context.member, cursors, is_later).await? {
        true => Err(Rollback::UnverifiableResults(previous_epoch).into()),
        false => Ok(()),
    }
}

/// Returns the highest sequence with an outcome of each [`CommandStream`], or 0.
pub(crate) fn get_answered_sequences(context: &Context) -> [u64; 2] {
    let streams = [CommandStream::Control, CommandStream::Trades];
    context.outbox.read(|outbox| streams.map(|stream| outbox.get_answered_sequence(stream)))
}

/// Fails if the ledger lacks the trade group with `answered_sequence`, which is 0 if there is none.
pub(crate) async fn check_trade_stream(
    client: &Client,
    answered_sequence: u64,
) -> Result<(), MemberError> {
    if answered_sequence > 0
        && retry_query(|| client.get_trade_sequence()).await? <= answered_sequence
    {
        return Err(Rollback::Acknowledgement(answered_sequence).into());
    }
    Ok(())
}

/// Compares the linearizable `identity` with what the member held before it asked.
pub fn check_identity(
    identity: &Identity,
    progress: &Progress,
    applied_sequence: u64,
) -> Result<(), Rollback> {
    let (held, settled) = (progress.held.batch_id, identity.settled_batch);
    if settled < held {
        Err(Rollback::SettledBatch { held, settled })
    } else if identity.log_index < progress.checkpoint_cursor {
        Err(Rollback::LogIndex { held: progress.checkpoint_cursor, last: identity.log_index })
    } else if identity.next_sequence <= applied_sequence {
        Err(Rollback::Acknowledgement(applied_sequence))
    } else {
        Ok(())
    }
}

pub async fn get_certificate(client: &Client, batch_id: BatchId) -> Option<Certificate> {
    let certificate = client.get_batch(batch_id).await.ok()??.certificate?;
    (certificate.result.batch_id == batch_id).then_some(certificate)
}

pub async fn check_continuity(context: &Context) -> Result<(), MemberError> {
    let progress = *context.progress.borrow();
    let [applied_sequence, trade_sequence] = get_answered_sequences(context);
    let identity = wait_for_identity(&context.client).await?;
    check_identity(&identity, &progress, applied_sequence)?;
    check_trade_stream(&context.client, trade_sequence).await?;
    let epochs = wait_for_epochs(&context.client).await?;
    check_epoch(&epochs, context.history_epoch, progress.cursor)?;
    if epochs[epochs.len() - 1].id != context.history_epoch {
        return Err(Rollback::StaleDirectory(context.history_epoch).into());
    }
    if NodeEpoch::from_sequence(identity.next_sequence) != context.role.get_state().epoch {
        context.role.check_requested.notify_one();
    }
    *context.identity.lock() = identity;
    let held = progress.held;
    if held.batch_id == BatchId(0)
        || (identity.settled_batch, identity.settled_digest) == (held.batch_id, held.digest)
    {
        return Ok(());
    }
    // Only a majority's signatures prove a fork: one replica's digest may just be wrong.
    let Some(certificate) = get_certificate(&context.client, held.batch_id).await else {
        return Ok(());
    };
    match context.books.read().await.checkpoint().signers.verify(&certificate) {
        Ok(digest) if digest != held.digest => Err(Rollback::Certificate(held.batch_id).into()),
        _ => Ok(()),
    }
}

/// Checks continuity after the books went back, and sets the index at which they are current again.
pub async fn find_current_index(context: &Context) -> Result<(), MemberError> {
    check_continuity(context).await?;
    let log_index = context.identity.lock().log_index;
    context.progress.send_modify(|progress| progress.current_index = log_index);
    Ok(())
}

/// A cluster that was restored from a backup may send nothing at all for the member's cursor, so
/// the stream alone cannot reveal it. While certificates extend the books, no replica is asked.
pub async fn monitor_continuity(context: &Context) -> Result<(), MemberError> {
    loop {
        let held_batch = context.progress.borrow().held.batch_id;
        let extended = context.wait_for_progress(|progress| progress.settled_batch > held_batch);
        if tokio::time::timeout(CHECK_INTERVAL, extended).await.is_err() {
            check_continuity(context).await?;
        }
    }
}

/// Returns a certificate up to `last_batch` in which the signers of `history` name other signers.
/// The binary search trusts no answer: the caller verifies the certificate that it ends at.
pub async fn find_signer_change(
    client: &Client,
    history: &SignerHistory,
    last_batch: BatchId,
) -> Option<Certificate> {
    let (mut low, mut high) = (history.last_change().0 + 1, last_batch.0);
    let mut change = None;
    while low <= high {
        let middle = low + (high - low) / 2;
        let certificate = get_certificate(client, BatchId(middle)).await?;
        if certificate.result.next_signers == history.signers {
            low = middle + 1;
        } else {
            high = middle - 1;
            change = Some(certificate);
        }
    }
    change
}
