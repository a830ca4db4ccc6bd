//! Ensures that no command of an earlier process with this key can still apply.
//!
//! A failed node's command can be in flight for any time, for example on a paused replica. Its
//! replacement would not find the idempotency key in the stream, and would apply the retry as well.
//! The node therefore raises the floor of its sequence window above every sequence that an earlier
//! process can have sent, and reads its stream up to there. Each earlier command is then in the
//! stream, or can never apply.
//!
//! A node cannot tell an old disk from a current one, so every start needs a fence. It is placed
//! when the first request needs it.

use futures::future::try_join_all;
use kairn_protocol::{Command, FIRST_RULES_VERSION, limits::SEQUENCE_WINDOW};
use tokio_util::sync::CancellationToken;

use super::Message;
use crate::{MemberError, context::Context, continuity::wait_for_identity};

/// A client sends at most one window past its oldest unanswered command, so no process comes near
/// this distance from its highest applied sequence.
const MAX_UNAPPLIED_SEQUENCES: u64 = 1 << 16;

/// Both tokens are one-time signals.
pub(crate) struct Fence {
    requested: CancellationToken,
    completed: CancellationToken,
    first_sequence: u64,
    rules_version: u32,
}

impl Fence {
    /// `next_sequence` is the ledger's when the node started, and `rules_version` the genesis's.
    pub fn new(next_sequence: u64, rules_version: u32) -> Self {
        let (requested, completed) = Default::default();
        let first_sequence = next_sequence + MAX_UNAPPLIED_SEQUENCES;
        Self { requested, completed, first_sequence, rules_version }
    }

    pub fn request_placement(&self) {
        self.requested.cancel();
    }

    pub async fn wait_until_placed(&self) {
        self.request_placement();
        self.completed.cancelled().await;
    }
}

/// Places the fence once it is requested.
pub(crate) async fn place_fence(context: &Context) -> Result<(), MemberError> {
    let fence = &context.fence;
    fence.requested.cancelled().await;
    context.send_message(Message::SkipToSequence(fence.first_sequence))?;
    let commands = match fence.rules_version {
        // These rules lack `Fence`, so commands without effect evict the whole window.
        FIRST_RULES_VERSION => vec![Command::SetAgreements(Vec::new()); SEQUENCE_WINDOW + 1],
        _ => vec![Command::Fence],
    };
    let results = commands.into_iter().map(|command| context.execute_command(command, None, false));
    try_join_all(results).await?;
    let log_index = wait_for_identity(&context.client).await?.log_index;
    context.wait_for_progress(|progress| progress.cursor >= log_index).await;
    context.send_message(Message::Fenced)?;
    fence.completed.cancel();
    Ok(())
}
