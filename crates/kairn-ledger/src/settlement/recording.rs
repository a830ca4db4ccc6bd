//! The events of a command, and the order of commands.

use kairn_protocol::{
    Event, EventBuffer, MemberId, Outcome, RecordedCommand, Rejection, SignedCommand,
};

use crate::member_table::iter_member_ids;

/// Events for other members, which follow the record of the command that caused them.
pub(super) type Notices = Vec<(MemberId, Event)>;

/// Rejects a command if the last one with its subject had a higher sequence. `sequence` is `None`
/// under rules that do not order commands.
pub(super) fn check_order(
    sequence: Option<u64>,
    last_sequence: Option<u64>,
) -> Result<(), Rejection> {
    if sequence < last_sequence { Err(Rejection::Superseded) } else { Ok(()) }
}

pub(super) fn push_notices(
    notices: impl IntoIterator<Item = (MemberId, Event)>,
    events: &mut EventBuffer,
) {
    notices.into_iter().for_each(|(member, event)| events.push(member.into(), &event));
}

pub(super) fn record_command(
    index_in_entry: u32,
    command: SignedCommand,
    outcome: Outcome,
    events: &mut EventBuffer,
) {
    let stream = command.signer.stream_id();
    let record = RecordedCommand { index_in_entry, command, outcome };
    events.push(stream, &Event::CommandRecorded(Box::new(record)));
}

pub(super) fn notify_members(member_count: usize, event: &Event, events: &mut EventBuffer) {
    iter_member_ids().take(member_count).for_each(|member| events.push(member.into(), event));
}
