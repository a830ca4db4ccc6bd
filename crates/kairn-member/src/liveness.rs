//! Lets a starting node find out whether the active node runs.
//!
//! The probe and its reply are commands without an effect. The active node sees the probe in its
//! stream, and the ledger stores the reply under a request key that names the probe.

use std::time::Duration;

use kairn_protocol::{
    Command, CommandFields, NodeEpoch, Outcome, Principal, RecordedCommand, RequestKey,
    SignedCommand,
};

use crate::{
    MemberError,
    context::Context,
    continuity::{retry_query, wait_for_identity},
};

const EMPTY_COMMAND: Command = Command::Authorise(Vec::new());
const POLL_INTERVAL: Duration = Duration::from_millis(100);
const MAX_POLL_COUNT: usize = 30;

fn get_reply_key(probe_sequence: u64) -> RequestKey {
    RequestKey::new(format!("\0probe {probe_sequence}").as_bytes(), &EMPTY_COMMAND)
}

/// Returns true only if another process of the member has signed a command during this call.
pub(crate) async fn probe_active_node(context: &Context) -> Result<bool, MemberError> {
    let Context { client, member, .. } = context;
    // If the active node signs this sequence too, the command that loses gets another one.
    let sequence = wait_for_identity(client).await?.next_sequence;
    let signer = Principal::Member(*member);
    let payload = SignedCommand::encode_tagged_payload(&EMPTY_COMMAND, &CommandFields::default());
    let probe =
        SignedCommand::sign_payload(client.network_id(), signer, sequence, payload, client.key());
    // A busy or restarted node may have used that sequence meanwhile.
    if !matches!(client.submit_without_timeout(probe).await?, Outcome::Applied(_)) {
        return Ok(wait_for_identity(client).await?.next_sequence > sequence);
    }
    let key = get_reply_key(sequence).key;
    for _ in 0..MAX_POLL_COUNT {
        tokio::time::sleep(POLL_INTERVAL).await;
        if retry_query(|| client.get_request(key)).await?.is_some() {
            return Ok(true);
        }
    }
    Ok(false)
}

/// Passes each probe among `recorded` to [`answer_probes`].
pub(crate) fn record_probes(context: &Context, recorded: &[RecordedCommand]) {
    for RecordedCommand { command, .. } in recorded.iter().filter(|it| !it.command.is_trade_group())
    {
        if matches!(command.decode_payload(), Ok((it, None)) if it == EMPTY_COMMAND) {
            context.role.probe_sequences.send_modify(|sequences| sequences.push(command.sequence));
        }
    }
}

pub(crate) async fn answer_probes(context: &Context) -> Result<(), MemberError> {
    let mut probes = context.role.probe_sequences.subscribe();
    while probes.wait_for(|sequences| !sequences.is_empty()).await.is_ok() {
        for sequence in context.role.probe_sequences.send_replace(Vec::new()) {
            let role = context.role.get_state();
            if NodeEpoch::from_sequence(sequence) == role.epoch {
                context.send_policy_command(EMPTY_COMMAND, Some(get_reply_key(sequence))).await?;
            }
        }
    }
    Ok(())
}
