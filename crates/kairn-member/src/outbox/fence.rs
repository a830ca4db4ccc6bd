//! Ensures that no command of an earlier process with this key can still apply.
//!
//! A failed node's command can be in flight for any time, for example on a paused replica. Its
//! replacement would not find the idempotency key in the stream, and would apply the retry as well.
//! The node therefore raises the floor of its sequence window above every sequence that an earlier
//! process can have sent, and reads its stream up to there. Each earlier command is then in the
//! stream, or can never apply.
//!
//! One replica could omit such a command, so the fence reads that part of the stream a second time,
//! and two replicas must agree on it. Only this reading restores idempotency keys, and it confirms
//! the back office's holds.
//!
//! A node cannot tell an old disk from a current one, so every start needs a fence. It is placed
//! when the first request needs it, or after [`MAX_UNFENCED_DURATION`].

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use futures::future::try_join_all;
use kairn_client::ClientError;
use kairn_protocol::{
    Command, DecodeError, Event, FIRST_RULES_VERSION, LogIndex, MemberId, Outcome, Principal,
    RecordedCommand, RequestKey, TradeNumber, decode_events, limits::SEQUENCE_WINDOW,
};
use tokio_util::sync::CancellationToken;

use super::Message;
use crate::{
    BooksError, MemberError,
    books::{POLICY_HOLD_KEY, RecordedOutcome},
    context::Context,
    continuity::wait_for_identity,
    disk::{Disk, ValueFile},
    read_confirmed_page,
};

/// Bounds the part of the stream that a request waits for.
const MAX_UNFENCED_DURATION: Duration = Duration::from_secs(3600);
const REREAD_DELAY: Duration = Duration::from_millis(200);
/// A client sends at most one window past its oldest unanswered command, so no process comes near
/// this distance from its highest applied sequence.
const MAX_UNAPPLIED_SEQUENCES: u64 = 1 << 16;

/// Both tokens are one-time signals.
pub(crate) struct Fence {
    requested: CancellationToken,
    completed: CancellationToken,
    first_sequence: u64,
    rules_version: u32,
    /// The outbox knows every command up to this log index.
    confirmed_index: LogIndex,
}

/// Holds [`Fence::confirmed_index`] from a start until a fence completes, and otherwise `None`.
fn get_confirmed_index_file() -> ValueFile {
    ValueFile::new("confirmed-index", b"KAIRNMCI")
}

impl Fence {
    /// `next_sequence` is the ledger's when the node started, and `rules_version` the genesis's.
    pub async fn open(
        disk: &Arc<Disk>,
        checkpoint_cursor: LogIndex,
        next_sequence: u64,
        rules_version: u32,
    ) -> Result<Self, MemberError> {
        let load_index = move |disk: &Disk| {
            let file = get_confirmed_index_file();
            match disk.read::<Option<LogIndex>>(&file)?.flatten() {
                Some(index) => Ok(index),
                None => disk.write(&file, &Some(checkpoint_cursor)).map(|()| checkpoint_cursor),
            }
        };
        let confirmed_index = disk.run(load_index).await?;
        let (requested, completed) = Default::default();
        let first_sequence = next_sequence + MAX_UNAPPLIED_SEQUENCES;
        Ok(Self { requested, completed, first_sequence, rules_version, confirmed_index })
    }

    pub fn request_placement(&self) {
        self.requested.cancel();
    }

    pub fn is_placed(&self) -> bool {
        self.completed.is_cancelled()
    }
}

/// Places the fence once it is requested.
pub(crate) async fn place_fence(context: &Context) -> Result<(), MemberError> {
    let fence = &context.fence;
    let _ = tokio::time::timeout(MAX_UNFENCED_DURATION, fence.requested.cancelled()).await;
    context.send_message(Message::SkipToSequence(fence.first_sequence))?;
    let commands = match fence.rules_version {
        // These rules lack `Fence`, so commands without effect evict the whole window.
        FIRST_RULES_VERSION => vec![Command::SetAgreements(Vec::new()); SEQUENCE_WINDOW + 1],
        _ => vec![Command::Fence],
    };
    let results = commands.into_iter().map(|command| context.execute_command(command, None, false));
    try_join_all(results).await?;
    let log_index = wait_for_identity(&context.client).await?.log_index;
    confirm_commands(context, log_index).await?;
    context.send_message(Message::Fenced)?;
    fence.completed.cancel();
    context.funding_changed.notify_one();
    context.flush_outbox().await?;
    let hold_owners = context.hold_owners.clone();
    let stored = context.disk.run(move |disk| {
        hold_owners.store_changes(disk)?;
        disk.write(&get_confirmed_index_file(), &None::<LogIndex>)
    });
    stored.await
}

/// Passes the outbox the commands up to `end_index`, and returns once the books are there too.
async fn confirm_commands(context: &Context, end_index: LogIndex) -> Result<(), MemberError> {
    let (member, mut cursor) = (context.member, context.fence.confirmed_index);
    let mut held_trades = BTreeSet::new();
    while cursor < end_index {
        let page = match read_confirmed_page(&context.client, member, cursor, end_index).await {
            Err(error @ ClientError::Unavailable { .. }) => {
                tracing::warn!(%member, %error, "reading the events before the fence again");
                tokio::time::sleep(REREAD_DELAY).await;
                continue;
            }
            result => result?,
        };
        cursor = page.through_index;
        let decode = move || decode_own_commands(&page.frames, member);
        let commands = context.disk.environment.run_blocking(decode).await;
        let OwnCommands { outcomes, holds } =
            commands.map_err(BooksError::from).map_err(MemberError::Unverifiable)?;
        for (trade, is_held) in holds {
            if is_held {
                held_trades.insert(trade)
            } else {
                held_trades.remove(&trade)
            };
        }
        context.wait_for_progress(|progress| progress.cursor >= cursor).await;
        context.send_message(Message::Confirmed(outcomes))?;
    }
    context.hold_owners.note_confirmed_holds(held_trades);
    Ok(())
}

/// The member's commands in a page that are not trade groups.
#[derive(Default)]
struct OwnCommands {
    /// With their idempotency keys.
    outcomes: Vec<(RecordedOutcome, Option<RequestKey>)>,
    /// True for a hold by the back office, and false for any release.
    holds: Vec<(TradeNumber, bool)>,
}

fn decode_own_commands(frames: &[u8], member: MemberId) -> Result<OwnCommands, DecodeError> {
    let mut commands = OwnCommands::default();
    for event in decode_events(frames) {
        let (_, Event::CommandRecorded(recorded)) = event? else { continue };
        let RecordedCommand { command, outcome, .. } = *recorded;
        if command.signer != Principal::Member(member) || command.is_trade_group() {
            continue;
        }
        // The ledger also records its rejection of a malformed payload.
        let (decoded, request_key) = command.decode_payload().ok().unzip();
        let (request_key, is_applied) =
            (request_key.flatten(), matches!(outcome, Outcome::Applied(_)));
        let is_from_policy = request_key == Some(POLICY_HOLD_KEY);
        match decoded.filter(|_| is_applied && !is_from_policy) {
            Some(Command::Hold { trade }) => commands.holds.push((trade, true)),
            Some(Command::Release { trade }) => commands.holds.push((trade, false)),
            _ => {}
        }
        let (sequence, signature) = (command.sequence, command.signature);
        let recorded = RecordedOutcome { sequence, signature, outcome };
        commands.outcomes.push((recorded, request_key.filter(|_| !is_from_policy)));
    }
    Ok(commands)
}
