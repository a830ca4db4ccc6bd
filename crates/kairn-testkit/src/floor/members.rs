//! The floor's members: each has its own connection, sends each submission when it is due, and
//! measures the time to its acknowledgement.

use std::{
    collections::VecDeque,
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, bail, ensure};
use kairn_protocol::MemberId;
use mio::{Events, Token};

use super::{
    FloorSamples,
    config::Role,
    connection::{Connection, EventLoop, MEMBER_WINDOW_BYTES, Message, Session},
    report::{Durations, MemberSamples},
    schedule::Schedule,
};
use crate::RunPlan;

/// From a member's `Start` to its time 0, so that the load does not meet the other members' `Start`.
const START_DELAY: Duration = Duration::from_millis(200);
/// Bounds the work between two reads of a thread that has fallen behind.
const MAX_DUE_SUBMISSIONS: usize = 4096;

struct Member {
    id: MemberId,
    connection: Connection,
    /// The bytes of the submissions that are due, until they are sent.
    data: Vec<u8>,
    sent_bytes: u64,
    acknowledged_bytes: u64,
    /// The end in the stream and the scheduled time of each submission without an acknowledgement.
    unanswered: VecDeque<(u64, Instant)>,
    ack_times: Durations,
    send_delays: Durations,
}

impl Member {
    fn has_capacity(&self) -> bool {
        // No submission is as long as the other half.
        self.sent_bytes - self.acknowledged_bytes < MEMBER_WINDOW_BYTES / 2
    }

    /// Returns the number of submissions that the first `durable_bytes` newly acknowledge.
    fn record_ack(&mut self, durable_bytes: u64) -> Result<usize> {
        let range = self.acknowledged_bytes..=self.sent_bytes;
        ensure!(range.contains(&durable_bytes), "Ack({durable_bytes}) is outside {range:?}");
        self.acknowledged_bytes = durable_bytes;
        let (now, previous_count) = (Instant::now(), self.unanswered.len());
        while let Some((_, time)) = self.unanswered.pop_front_if(|(end, _)| *end <= durable_bytes) {
            self.ack_times.record(now - time);
        }
        Ok(previous_count - self.unanswered.len())
    }
}

/// Runs the members with these ids, in ascending order, and gateway addresses.
pub fn run_members(
    addresses: &[(MemberId, String)],
    plan: Arc<RunPlan>,
    session: Session,
) -> Result<FloorSamples> {
    let mut schedule = Schedule::generate(plan.clone(), addresses.iter().map(|it| it.0).collect());
    let (mut event_loop, mut events) = (EventLoop::new(session)?, Events::with_capacity(1024));
    let mut members = Vec::new();
    for (index, &(id, ref address)) in addresses.iter().enumerate() {
        let mut connection =
            Connection::connect(address, Role::Member { id }, &event_loop, Token(index))?;
        let duration_ms = plan.compute_load_duration_ms();
        connection.queue_message(&Message::Join { member: id, duration_ms });
        let (data, unanswered, ack_times, send_delays) = Default::default();
        members.push(Member {
            id,
            connection,
            data,
            sent_bytes: 0,
            acknowledged_bytes: 0,
            unanswered,
            ack_times,
            send_delays,
        });
    }
    let (mut start, mut wake_time, mut unanswered_count) = (None, None, 0);
    let mut due_members = Vec::new();
    let run_id = loop {
        event_loop.wait_for_events(&mut events, wake_time)?;
        for event in &events {
            let member = &mut members[event.token().0];
            let mut durable_bytes = member.acknowledged_bytes;
            let is_open = member.connection.receive(event, |message| {
                match message {
                    Message::Ack(bytes) => durable_bytes = bytes,
                    Message::Start { run_id, duration_ms } if start.is_none() => {
                        start = Some((run_id, Instant::now() + START_DELAY));
                        event_loop.start_load(duration_ms.saturating_add(1000))?;
                    }
                    Message::Start { .. } => {}
                    _ => bail!("the gateway sent an unexpected message"),
                }
                Ok(true)
            });
            let id = member.id;
            let describe_loss = || format!("member {id} lost its gateway");
            ensure!(is_open.with_context(describe_loss)?, describe_loss());
            unanswered_count -= member.record_ack(durable_bytes)?;
            member.connection.flush().with_context(describe_loss)?;
        }
        let Some((run_id, start_time)) = start else { continue };
        let (now, max_count) = (Instant::now(), unanswered_count + MAX_DUE_SUBMISSIONS);
        wake_time = None;
        while let Some(submission) = schedule.peek_submission() {
            let index = usize::from(submission.member_index);
            let time = start_time + Duration::from_micros(submission.time_us);
            let member = &mut members[index];
            if !member.has_capacity() {
                break;
            }
            if time > now || unanswered_count == max_count {
                wake_time = Some(time);
                break;
            }
            due_members.extend(member.data.is_empty().then_some(index));
            let bytes = schedule.take_bytes();
            member.data.extend_from_slice(bytes);
            member.sent_bytes += bytes.len() as u64;
            member.unanswered.push_back((member.sent_bytes, time));
            member.send_delays.record(now - time);
            unanswered_count += 1;
        }
        for index in due_members.drain(..) {
            let Member { id, connection, data, .. } = &mut members[index];
            connection.queue_data(data);
            data.clear();
            connection.flush().with_context(|| format!("member {id} cannot send"))?;
        }
        if unanswered_count == 0 && wake_time.is_none() {
            break run_id;
        }
    };
    let (plan_digest, member_count) = (plan.compute_digest(), plan.scenario.members.len());
    let summarise = |member: &Member| MemberSamples {
        member: member.id,
        run_id,
        plan_digest,
        member_count,
        sent_bytes: member.sent_bytes,
        ack_us: member.ack_times.list_buckets(),
        send_delay_us: member.send_delays.list_buckets(),
    };
    Ok(FloorSamples::from_members(members.iter().map(summarise).collect()))
}
