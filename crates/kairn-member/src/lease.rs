//! The active node's lease, and the request by which another node finds out whether it has expired.
//!
//! Every command of the active node renews the lease. When a standby has seen none for a while, it signs a *renewal
//! request*, which the active node sees in its stream and answers. Neither command has an effect, so a member that is
//! busy, or has no standby, adds nothing to the log. The node epoch fences a replaced node, so no clock here matters
//! for safety.

use std::time::Duration;

use kairn_protocol::{
    Command, CommandFields, Identity, NodeEpoch, Principal, RecordedCommand, SignedCommand,
};
use tokio::time::{Instant, sleep};

use crate::{
    MemberError,
    confirmed_commands::has_confirmed_command,
    context::Context,
    continuity::{check_identity, get_answered_sequences, wait_for_identity},
};

const RENEWAL_REQUEST: Command = Command::Authorise(Vec::new());
const RENEWAL: Command = Command::InstructTrades(Vec::new());
const POLL_INTERVAL: Duration = Duration::from_millis(250);
/// A query that takes longer has met an outage, after which the active node needs time to reconnect.
const MAX_QUERY_TIME: Duration = Duration::from_secs(2);
/// A slow network extends the wait for a renewal up to this many times.
const MAX_TIMEOUT_FACTOR: u32 = 4;

pub(crate) enum LeaseState {
    Renewed,
    /// The network did not serve throughout.
    Unknown,
    /// The active node has signed nothing since the request. It has not either while `next_sequence` is unused.
    Expired {
        next_sequence: u64,
    },
}

fn encode_renewal_request() -> bytes::Bytes {
    SignedCommand::encode_tagged_payload(&RENEWAL_REQUEST, &CommandFields::default())
}

/// Returns `None` if the query took longer than [`MAX_QUERY_TIME`].
async fn query_identity(context: &Context) -> Result<Option<Identity>, MemberError> {
    let start = Instant::now();
    let identity = wait_for_identity(&context.client).await?;
    Ok((start.elapsed() <= MAX_QUERY_TIME).then_some(identity))
}

/// Requests a renewal, and waits for it during `timeout` in which the network serves. If the node `reads_stream`, that
/// begins once its own books show the request, because a large batch delays both nodes.
pub(crate) async fn request_renewal(
    context: &Context,
    timeout: Duration,
    reads_stream: bool,
) -> Result<LeaseState, MemberError> {
    let Context { client, member, .. } = context;
    let (progress, [answered_sequence, _]) =
        (*context.progress.borrow(), get_answered_sequences(context));
    let Some(mut checked) = query_identity(context).await? else { return Ok(LeaseState::Unknown) };
    // The request would hide the loss of a command with its sequence.
    check_identity(&checked, &progress, answered_sequence)?;
    let (signer, payload, start) =
        (Principal::Member(*member), encode_renewal_request(), Instant::now());
    let request = SignedCommand::sign_payload(
        client.network_id(),
        signer,
        checked.next_sequence,
        payload.clone(),
        client.key(),
    );
    // If another command has taken the sequence, that is a renewal or another node's request.
    client.submit_without_timeout(request).await?;
    checked.next_sequence += 1;
    let timeout = (timeout + 2 * start.elapsed()).min(MAX_TIMEOUT_FACTOR * timeout);
    if reads_stream {
        // The stream usually shows the renewal by then, which saves the query.
        sleep(POLL_INTERVAL).await;
        context.wait_for_log_end().await?;
    }
    for remaining_count in (0..timeout.div_duration_f64(POLL_INTERVAL).ceil() as u64).rev() {
        sleep(POLL_INTERVAL).await;
        let Some(identity) = query_identity(context).await? else { return Ok(LeaseState::Unknown) };
        if remaining_count == 0 || identity.next_sequence != checked.next_sequence {
            let is_renewal = |recorded: RecordedCommand| recorded.command.payload != payload;
            let cursors = checked.log_index..identity.log_index;
            if has_confirmed_command(client, *member, cursors, is_renewal).await? {
                return Ok(LeaseState::Renewed);
            }
            checked = identity;
        }
    }
    Ok(LeaseState::Expired { next_sequence: checked.next_sequence })
}

/// Takes the member's commands in a page of its stream.
pub(crate) fn record_lease_commands(context: &Context, recorded: &[RecordedCommand]) {
    if recorded.is_empty() {
        return;
    }
    let request_payload = encode_renewal_request();
    let is_request = |recorded: &&RecordedCommand| recorded.command.payload == request_payload;
    if let Some(request) = recorded.iter().rfind(is_request) {
        context.role.renewal_request.send_replace(request.command.sequence);
    }
    if recorded.iter().any(|recorded| !is_request(&recorded)) {
        context.role.lease_renewed.send_replace(());
    }
}

pub(crate) async fn answer_renewal_requests(context: &Context) -> Result<(), MemberError> {
    let (mut requests, mut answered_sequence) = (context.role.renewal_request.subscribe(), 0);
    let mut states = context.role.state.subscribe();
    loop {
        let (sequence, state) = (*requests.borrow_and_update(), *states.borrow_and_update());
        if sequence > answered_sequence
            && state.check_active().is_ok()
            && NodeEpoch::from_sequence(sequence) == state.epoch
        {
            answered_sequence = sequence;
            context.send_policy_command(RENEWAL, None).await?;
        }
        tokio::select! {
            biased;
            _ = requests.changed() => {}
            _ = states.changed() => {}
        }
    }
}
