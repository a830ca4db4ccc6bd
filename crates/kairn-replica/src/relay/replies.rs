//! Checks the endorsements of committed commands, and routes each reply to where it is awaited.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use bytes::Bytes;
use kairn_api::CommandId;
use kairn_consensus::Role;
use kairn_gateway::{
    BundledCommand, KeyLookup, LoggedEndorsement, Reply, ReplySummary, RowCounts, WaiterKey,
    decode_entry,
};
use kairn_http::Hop;
use kairn_ledger::{PreparedEntry, prepare_endorsed_entries};
use kairn_protocol::{
    Capability, Command, DecodeError, Entry, LogIndex, Outcome, Principal, PublicKey, Receipt,
    SignedCommand, StreamId,
};
use kairn_signatures::Source;
use tokio::time::Instant;

use super::{
    pair_keys::get_pair_key,
    payload::PreparedPayload,
    state::{Origin, PreparedOrigins, RelayedReply},
};
use crate::node::Node;

/// The entries over which the apply latency is averaged, and the most that one of them counts for.
const LATENCY_ENTRY_COUNT: u32 = 256;
const MAX_LATENCY_SAMPLE: Duration = Duration::from_millis(30);
/// A leader with fewer cores has no time to answer the gateways.
const MIN_ANSWERING_CORES: usize = 2;

impl PreparedPayload {
    /// Lets [`deliver_replies`] route the replies of the committed entry at `index`, which has waited for
    /// its preparation since `start`.
    pub fn register_origins(self, node: &Node, index: LogIndex, start: Instant) -> PreparedEntry {
        if let Some(origins) = self.origins {
            let end = Instant::now();
            node.relay.hop_stats.lock().record_message(
                Hop::Verification,
                end - start,
                origins.len(),
            );
            node.relay.origins.lock().insert(index, PreparedOrigins { origins, start, end });
        }
        self.entry
    }
}

/// Returns the payload of the entry with `commands`, in the newest encoding that every replica can read.
pub(crate) fn encode_entry(node: &Node, commands: &[BundledCommand]) -> Bytes {
    let (directory, rules) = (node.get_directory(), node.progress.admission.borrow().rules);
    let get_key: KeyLookup = &|signer| directory.get_key(signer);
    let may_omit_keys = rules.is_some_and(|rules| rules.has(Capability::StoredFormat3));
    node.broadcast.encode_entry(commands, may_omit_keys.then_some(get_key))
}

/// Prepares the payloads of log entries. It verifies every signature, and the tags that a leader of
/// release 0.5.0 logged.
pub(crate) fn prepare_payloads<'a>(
    node: &Node,
    payloads: impl Iterator<Item = &'a [u8]>,
) -> Result<Vec<PreparedPayload>, DecodeError> {
    let (mut entries, mut endorsements, mut origins) = (Vec::new(), Vec::new(), Vec::new());
    for payload in payloads {
        let decoded = decode_entry(payload)?;
        origins.push(list_origins(&decoded.0, &decoded.1));
        entries.push(decoded.0);
        endorsements.push(decoded.1);
    }
    let find_endorsed_key = |[entry_index, command_index]: [usize; 2], digest, signature| {
        let endorsement = endorsements[entry_index].get(command_index)?.as_ref();
        let endorsement = endorsement.filter(|it| !it.authenticator.is_empty())?;
        let (key, command) = (endorsement.member_key?, CommandId { digest, signature });
        get_pair_key(node, key)?
            .verify_authenticator(&command, &endorsement.authenticator)
            .then_some(key)
    };
    let verify_items = |items: &[_], signers: &[([usize; 2], Principal)]| {
        let sources = signers.iter().map(|&([entry_index, command_index], signer)| {
            let endorsement = endorsements[entry_index].get(command_index).and_then(Option::as_ref);
            Source { signer, gateway: endorsement.map(|it| it.gateway) }
        });
        node.relay.verifier.verify_signatures(items, &Vec::from_iter(sources))
    };
    let prepared =
        prepare_endorsed_entries(entries, &node.get_directory(), find_endorsed_key, verify_items);
    Ok(prepared
        .into_iter()
        .zip(origins)
        .map(|(entry, origins)| PreparedPayload { entry, origins })
        .collect())
}

fn list_origins(
    entry: &Entry,
    endorsements: &[Option<LoggedEndorsement>],
) -> Option<Arc<[Origin]>> {
    let Entry::Commands(commands) = entry else { return None };
    let mut endorsements = endorsements.iter();
    let origins = commands.iter().map(|command| {
        let endorsement = endorsements.next().and_then(Option::as_ref);
        let route = endorsement.map(|it| (it.gateway, it.member_key));
        Origin { signature: command.signature, awaited_stream: find_awaited_stream(command), route }
    });
    Some(origins.collect())
}

/// Nobody waits for the event of a funding answer, and all members send theirs at the same time.
fn find_awaited_stream(command: &SignedCommand) -> Option<StreamId> {
    let Principal::Member(member) = command.signer else { return None };
    let is_awaited = !command.is_trade_group()
        && !matches!(command.decode_command(), Ok(Command::AuthoriseBatch(_)));
    is_awaited.then(|| member.into())
}

/// Summarizes `reply`, and counts the matches in it.
fn account_for_reply(node: &Node, reply: &kairn_ledger::Reply) -> ReplySummary {
    let counts = RowCounts::new(&reply.outcome);
    let match_count = match reply.signer {
        Principal::Member(member) if counts.duplicate_count > 0 => {
            let is_ordered = matches!(reply.outcome, Outcome::Applied(Receipt::Rows(_)));
            let sequence = is_ordered.then_some(reply.sequence);
            node.proposals.expected_matches.lock().take_matches(
                member,
                sequence,
                counts.duplicate_count,
            )
        }
        _ => 0,
    };
    ReplySummary::new(&reply.outcome, counts, match_count)
}

/// The leader knows of a commit one hop before the followers. While it has time, it therefore answers
/// every gateway, beside that gateway's source. The gateway passes on the first reply, so a slow source
/// delays no acknowledgement.
pub(crate) fn should_answer_all_gateways(node: &Node) -> bool {
    node.core_count >= MIN_ANSWERING_CORES
        && node.consensus.watch_status().borrow().role == Role::Leader
        && !node.proposals.is_congested()
}

/// Sends the `replies` of the entry at `index`. `Settlement` is the last stage that has any.
pub(crate) fn deliver_replies(
    node: &Node,
    index: LogIndex,
    replies: Vec<kairn_ledger::Reply>,
    is_last_stage: bool,
) {
    let origins = match &mut *node.relay.origins.lock() {
        origins if is_last_stage => origins.remove(&index),
        origins => origins.get(&index).cloned(),
    };
    let Some(PreparedOrigins { origins, start, end }) = origins else { return };
    if is_last_stage {
        for stream in origins.iter().filter_map(|origin| origin.awaited_stream) {
            node.relay.flush_stream(stream);
        }
        let sample = start.elapsed().min(MAX_LATENCY_SAMPLE);
        let mut latency = node.relay.apply_latency.lock();
        *latency = (*latency * (LATENCY_ENTRY_COUNT - 1) + sample) / LATENCY_ENTRY_COUNT;
    } else {
        node.relay.hop_stats.lock().record_message(Hop::Admission, end.elapsed(), origins.len());
    }
    if replies.is_empty() {
        return;
    }
    let get_key = |reply: &kairn_ledger::Reply| {
        let signature = origins[reply.index_in_entry as usize].signature;
        let command = CommandId { digest: reply.command_digest, signature };
        WaiterKey { signer: reply.signer, sequence: reply.sequence, command }
    };
    let summaries = Vec::from_iter(replies.iter().map(|it| account_for_reply(node, it)));
    for refusal in summaries.iter().filter_map(ReplySummary::refusal) {
        node.intake.metrics.lock().extend_refusal_series(refusal);
    }
    let outcomes =
        replies.iter().zip(&summaries).map(|(it, summary)| (get_key(it), (&it.outcome, *summary)));
    node.intake.deliver_replies(outcomes, |sequence, (outcome, summary)| {
        Reply::with_summary(sequence, outcome, summary)
    });

    // The gateway chooses `member_key`, and could open a reply that is sealed for a key of its own.
    let directory = node.get_directory();
    let is_signer_key = |reply: &kairn_ledger::Reply, member_key: PublicKey| {
        directory.get_key(reply.signer) == Some(member_key)
            || member_key.verify(&reply.command_digest, &get_key(reply).command.signature)
    };
    let answers_all = should_answer_all_gateways(node);
    let (mut links, mut by_gateway) = (node.relay.links.lock(), BTreeMap::<_, Vec<_>>::new());
    for (reply, summary) in replies.into_iter().zip(summaries) {
        if let Some((gateway, member_key)) = origins[reply.index_in_entry as usize].route
            && let Some(link) = links.get(&gateway)
            // A second copy of a refusal would pass for the answer to the member's next attempt.
            && (link.is_source || (answers_all && !matches!(reply.outcome, Outcome::Refused(_))))
            && let Some(member_key) = member_key.or_else(|| directory.get_key(reply.signer))
            && is_signer_key(&reply, member_key)
        {
            let relayed =
                RelayedReply { key: get_key(&reply), member_key, outcome: reply.outcome, summary };
            by_gateway.entry(gateway).or_default().push(relayed);
        }
    }
    for (gateway, replies) in by_gateway {
        // A gateway that does not read loses its link, and then sends its commands again.
        if links[&gateway].replies.try_send(replies).is_err() {
            links.remove(&gateway);
        }
    }
}
