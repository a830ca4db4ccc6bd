//! The floor's gateway: it forwards the bytes of its members to the leader, and the acknowledgements back.

use anyhow::{Context, Result, bail, ensure};
use mio::Events;

use super::{
    FloorSamples,
    config::Role,
    connection::{Connection, EventLoop, Message, Session},
    inbound::{Inbound, OWNER_TOKEN, PeerEvent},
};

pub fn run_gateway(
    id: u64,
    mut members: Inbound,
    leader_address: &str,
    session: Session,
) -> Result<FloorSamples> {
    let (mut event_loop, mut events) = (EventLoop::new(session)?, Events::with_capacity(1024));
    let mut leader =
        Connection::connect(leader_address, Role::Gateway { id }, &event_loop, OWNER_TOKEN)?;
    members.start_accepting(event_loop.get_registry())?;
    let mut member_ids = Vec::new();
    loop {
        event_loop.wait_for_events(&mut events, None)?;
        let (mut durable_bytes, mut is_stopped) = (0, false);
        for event in &events {
            if event.token() == OWNER_TOKEN {
                let is_open = leader.receive(event, |message| {
                    match message {
                        Message::Ack(bytes) => durable_bytes = bytes,
                        Message::Start { duration_ms, .. } => {
                            event_loop.start_load(duration_ms)?;
                            members.broadcast(&message);
                        }
                        Message::Stop => is_stopped = true,
                        _ => bail!("the leader sent an unexpected message"),
                    }
                    Ok(!is_stopped)
                });
                ensure!(is_open.context("lost the leader")?, "the leader closed the connection");
                continue;
            }
            members.handle_event(event, event_loop.get_registry(), |role, peer_event| {
                let Role::Member { id } = role else { bail!("{role} is not a member") };
                match peer_event {
                    PeerEvent::Connected if !member_ids.contains(&id) => member_ids.push(id),
                    PeerEvent::Message(join @ Message::Join { member, .. }) if member == id => {
                        leader.queue_message(&join)
                    }
                    PeerEvent::Closed(_) => {
                        member_ids.retain(|member| *member != id);
                        leader.queue_message(&Message::Leave { member: id });
                    }
                    _ => bail!("{role} is already connected, or sent an unexpected message"),
                }
                Ok(())
            })?;
        }
        if is_stopped {
            return Ok(FloorSamples::default());
        }
        leader.queue_data(&members.data);
        members.data.clear();
        leader.flush().context("cannot send to the leader")?;
        members.acknowledge(durable_bytes);
    }
}
