//! Reads a part of the member's stream for the back office, which keeps no books to check it with.
//!
//! A signature shows that a statement is genuine, but not that a replica has omitted none. The stream
//! has the same bytes on every replica, so a second one has to serve them too.

use bytes::Bytes;
use kairn_client::{Client, ClientError, EventPage};
use kairn_protocol::{EventFrame, LogIndex, MemberId, decode_next};

/// Returns the first events after `after_index`, and none after `max_index`, which is higher.
pub async fn read_confirmed_page(
    client: &Client,
    member: MemberId,
    after_index: LogIndex,
    max_index: LogIndex,
) -> Result<EventPage, ClientError> {
    let subscribe = || {
        let mut stream = client.subscribe(member.into(), after_index);
        stream.expect_index(max_index);
        stream
    };
    let mut stream = subscribe();
    let page = loop {
        let page = truncate_page(stream.next_page().await?, max_index);
        if !page.frames.is_empty() || page.through_index == max_index {
            break page;
        }
    };
    if client.list_replicas().len() == 1 {
        return Ok(page);
    }
    let mut stream = subscribe().exclude_replica(page.replica);
    let mut unconfirmed = page.frames.clone();
    loop {
        let other = truncate_page(stream.next_page().await?, page.through_index);
        let is_last = other.through_index == page.through_index;
        if is_last && other.frames == unconfirmed {
            return Ok(page);
        } else if is_last || !unconfirmed.starts_with(&other.frames) {
            let replicas = [page.replica, other.replica];
            replicas.iter().for_each(|replica| client.ban_replica(*replica));
            let cause =
                format!("replicas {} and {} serve different events", replicas[0], replicas[1]);
            return Err(ClientError::Unavailable { cause });
        }
        unconfirmed = unconfirmed.slice(other.frames.len()..);
    }
}

/// Drops the events after `max_index`. It keeps malformed bytes, which fail a later check.
fn truncate_page(page: EventPage, max_index: LogIndex) -> EventPage {
    let mut unread = &page.frames[..];
    let frames: Bytes = loop {
        let offset = page.frames.len() - unread.len();
        match decode_next::<EventFrame>(&mut unread) {
            Ok(frame) if frame.log_index <= max_index => {}
            Ok(_) => break page.frames.slice(..offset),
            Err(_) => break page.frames.clone(),
        }
    };
    EventPage { frames, through_index: page.through_index.min(max_index), ..page }
}
