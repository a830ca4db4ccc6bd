//! Reads the member's own commands from its stream, as two replicas confirm them.

use std::{ops::Range, time::Duration};

use kairn_client::{Client, ClientError};
use kairn_protocol::{Event, LogIndex, MemberId, Principal, RecordedCommand, decode_events};

use crate::{MemberError, read_confirmed_page};

const REREAD_DELAY: Duration = Duration::from_millis(200);

/// Returns the member's commands, other than trade groups, after `cursors.start` and through
/// `cursors.end`. Two replicas must agree on them, so one cannot omit a command.
pub(crate) async fn read_confirmed_commands(
    client: &Client,
    member: MemberId,
    cursors: Range<LogIndex>,
) -> Result<Vec<RecordedCommand>, MemberError> {
    let mut commands = Vec::new();
    let collect = |recorded: RecordedCommand| {
        commands.extend((!recorded.command.is_trade_group()).then_some(recorded));
        false
    };
    has_confirmed_command(client, member, cursors, collect).await?;
    Ok(commands)
}

/// Returns whether `is_match` holds for any of the member's commands, including its trade groups, in
/// `cursors` as in [`read_confirmed_commands`].
pub(crate) async fn has_confirmed_command(
    client: &Client,
    member: MemberId,
    mut cursors: Range<LogIndex>,
    mut is_match: impl FnMut(RecordedCommand) -> bool,
) -> Result<bool, MemberError> {
    while !cursors.is_empty() {
        let page = match read_confirmed_page(client, member, cursors.start, cursors.end).await {
            Err(error @ ClientError::Unavailable { .. }) => {
                tracing::warn!(%member, %error, "reading the member's commands again");
                tokio::time::sleep(REREAD_DELAY).await;
                continue;
            }
            result => result?,
        };
        cursors.start = page.through_index;
        for event in decode_events(&page.frames) {
            let (_, event) = event.map_err(|error| MemberError::Unverifiable(error.into()))?;
            if let Event::CommandRecorded(recorded) = event
                && recorded.command.signer == Principal::Member(member)
                && is_match(*recorded)
            {
                return Ok(true);
            }
        }
    }
    Ok(false)
}
