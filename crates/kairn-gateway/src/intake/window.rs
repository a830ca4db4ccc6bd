//! The state machine of the intake: which commands it takes, and in which order it sends them.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use kairn_api::{Backlog, CommandId, Pacer, PacerLimits};
use kairn_http::{Hop, HopStats};
use kairn_protocol::{Principal, Refusal, SignedCommand};
use tokio::time::Instant;

use super::{
    REPEATED_TRADE_COST_BYTES,
    conditions::IntakeConditions,
    quota::Quota,
    reply::{Reply, ReplySender, WaiterKey},
};
use crate::BundledCommand;

/// Once this much waits in a class, only signers below an equal share of it are admitted.
const SHARED_BYTES: usize = 128 << 20;
/// The limit of a class, whatever the shares.
const MAX_WAITING_BYTES: usize = 2 * SHARED_BYTES;
/// A bundle ends with the command that takes it to this size.
const BUNDLE_BYTES: usize = 512 << 10;
/// What one signer may put into a bundle before the next signer's turn.
const TURN_BYTES: usize = 32 << 10;

/// The longest time between two bundles while commands wait.
const MAX_BUNDLE_INTERVAL: Duration = Duration::from_millis(12);
const TOLERATED_BUNDLE_DELAY: Duration = Duration::from_millis(7);
const BUNDLE_BACKOFF_PERCENT: u32 = 100;

/// The stream to the leader is reliable, so a command is lost only if the leader's queue overflows,
/// or the replica that would answer it skips its entry by installing a snapshot.
pub const RESEND_TIMEOUT: Duration = Duration::from_secs(3);

/// Returns what `command` counts for in quotas. Verifying its signature costs about as much as
/// applying 1 KiB of trades.
fn get_cost_bytes(command: &SignedCommand) -> usize {
    command.payload.len() + 1024
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Resend {
    All,
    /// Those that have waited `RESEND_TIMEOUT` longer than any recently answered command of their class.
    /// A fixed timeout would send the leader's whole queue again, and so make it longer.
    Lost,
    None,
}

#[derive(Default)]
pub(super) struct Window {
    /// Control commands, then trade groups. They are limited and queued separately, so that funding
    /// never waits behind trades.
    classes: [Class; 2],
    pub own_command: Option<SignedCommand>,
    pub hop_stats: HopStats,
    pacer: Pacer,
    /// The cost of the commands since the last bundle, or `BUNDLE_BYTES` if that left some behind.
    unsent_bytes: usize,
    /// When the sender of bundles looks next by itself.
    pub wake_time: Option<Instant>,
}

#[derive(Default)]
struct Class {
    flows: BTreeMap<Principal, Flow>,
    /// The signers that have unsent commands, served round-robin.
    turns: VecDeque<Principal>,
    waiting_bytes: usize,
    /// The number of flows that have waiters.
    active_flow_count: usize,
    /// The longest wait for an answer in each of the last intervals between resends; the current first.
    max_waits: [Duration; 4],
}

/// One signer's commands of one class.
struct Flow {
    waiters: BTreeMap<WaiterKey, Waiter>,
    /// It may name commands that have been answered since.
    unsent: VecDeque<WaiterKey>,
    quota: Quota,
}

struct Waiter {
    command: BundledCommand,
    streams: Vec<ReplySender>,
    arrived_at: Instant,
    /// `None` while the command is in `Flow::unsent`.
    sent_at: Option<Instant>,
}

impl Class {
    fn remove_waiter(&mut self, key: &WaiterKey) -> Option<(&mut Flow, Waiter)> {
        let flow = self.flows.get_mut(&key.signer)?;
        let waiter = flow.waiters.remove(key)?;
        let cost_bytes = get_cost_bytes(&waiter.command.command);
        flow.quota.release(cost_bytes);
        self.waiting_bytes -= cost_bytes;
        self.active_flow_count -= usize::from(flow.waiters.is_empty());
        Some((flow, waiter))
    }
}

impl Window {
    pub fn get_waiting_bytes(&self) -> usize {
        self.classes.iter().map(|class| class.waiting_bytes).sum()
    }

    pub fn insert_command(
        &mut self,
        command: BundledCommand,
        id: CommandId,
        conditions: &IntakeConditions,
        stream: &ReplySender,
        now: Instant,
    ) -> Result<(), Refusal> {
        let signed = &command.command;
        let key = WaiterKey { signer: signed.signer, sequence: signed.sequence, command: id };
        let (is_trades, cost_bytes) = (signed.is_trade_group(), get_cost_bytes(signed));
        let class = &mut self.classes[usize::from(is_trades)];
        let flow = class.flows.entry(key.signer).or_insert_with(|| {
            let is_bulk_signer = matches!(
                key.signer,
                Principal::Operator | Principal::Officer(_) | Principal::Issuer(_)
            );
            let rate = (!is_bulk_signer).then_some(conditions.member_bytes_per_second.max(1));
            let quota = Quota::new(rate, now);
            Flow { waiters: BTreeMap::new(), unsent: VecDeque::new(), quota }
        });
        if let Some(waiter) = flow.waiters.get_mut(&key) {
            waiter.streams.retain(|other| !other.is_closed() && !other.same_channel(stream));
            waiter.streams.push(stream.clone());
            return Ok(());
        }
        let adds_no_trade = || signed.decode_parts().is_ok_and(|parts| parts.adds_no_trade);
        if is_trades && conditions.is_disk_full && !adds_no_trade() {
            return Err(Refusal::DiskFull);
        }
        let is_below_share =
            flow.quota.get_in_flight_bytes() * class.active_flow_count < SHARED_BYTES;
        let limit = if is_below_share { MAX_WAITING_BYTES } else { SHARED_BYTES };
        if class.waiting_bytes >= limit || !flow.quota.try_acquire(cost_bytes, now) {
            return Err(Refusal::Overloaded);
        }
        class.waiting_bytes += cost_bytes;
        self.unsent_bytes += cost_bytes;
        class.active_flow_count += usize::from(flow.waiters.is_empty());
        class.turns.extend(flow.unsent.is_empty().then_some(key.signer));
        flow.unsent.push_back(key);
        flow.waiters.insert(
            key,
            Waiter { command, streams: vec![stream.clone()], arrived_at: now, sent_at: None },
        );
        Ok(())
    }

    /// Returns whether a stream waited for the reply.
    pub fn answer_command(
        &mut self,
        key: &WaiterKey,
        build_reply: impl FnOnce() -> Reply,
        now: Instant,
    ) -> bool {
        let has_waiter = |class: &&mut Class| {
            class.flows.get(&key.signer).is_some_and(|flow| flow.waiters.contains_key(key))
        };
        let Some(class) = self.classes.iter_mut().find(has_waiter) else { return false };
        let (flow, waiter) = class.remove_waiter(key).expect("the class has the waiter");
        let (reply, cost_bytes) = (build_reply(), get_cost_bytes(&waiter.command.command));
        let summary = reply.summary;
        flow.quota.charge(summary.repeated_trade_count as usize * REPEATED_TRADE_COST_BYTES, now);
        flow.quota.record_old_trades(summary.old_trade_count as usize, cost_bytes);
        class.max_waits[0] = class.max_waits[0].max(now - waiter.arrived_at);
        if let Some(sent_at) = waiter.sent_at {
            self.pacer.record_answer(sent_at, now);
            self.hop_stats.record_duration(Hop::GatewayQueue, sent_at - waiter.arrived_at, 1);
            self.hop_stats.record_duration(Hop::GatewayRoundTrip, now - sent_at, 1);
        }
        for stream in waiter.streams {
            let _ = stream.send(reply.clone());
        }
        true
    }

    pub fn set_bundle_interval(&mut self, interval: Duration) {
        self.pacer.limits = PacerLimits {
            idle_interval: Duration::ZERO,
            busy_interval: interval.min(MAX_BUNDLE_INTERVAL),
            max_interval: MAX_BUNDLE_INTERVAL,
            tolerated_delay: TOLERATED_BUNDLE_DELAY,
            backoff_percent: BUNDLE_BACKOFF_PERCENT,
        };
    }

    /// Returns when the next bundle is due, from `now` on, if a command is unsent.
    pub fn find_bundle_time(&self, now: Instant) -> Option<Instant> {
        let backlog = if self.unsent_bytes >= BUNDLE_BYTES {
            Backlog::Full
        } else if self.classes[0].turns.is_empty() {
            Backlog::Trades
        } else {
            Backlog::Control
        };
        self.has_unsent().then(|| self.pacer.find_send_time(backlog, now))
    }

    /// Returns the commands of the next bundle. There are none if all have been answered meanwhile.
    pub fn take_bundle(&mut self, now: Instant) -> Vec<BundledCommand> {
        let mut commands = Vec::from_iter(self.own_command.take().map(BundledCommand::from));
        let mut byte_count = 0;
        for Class { flows, turns, .. } in &mut self.classes {
            while let Some(signer) = turns.pop_front_if(|_| byte_count < BUNDLE_BYTES) {
                let flow = flows.get_mut(&signer).expect("a signer with a turn has a flow");
                let turn_end = byte_count + TURN_BYTES;
                while let Some(key) = flow.unsent.pop_front_if(|_| byte_count < turn_end) {
                    if let Some(waiter) = flow.waiters.get_mut(&key) {
                        waiter.sent_at = Some(now);
                        byte_count += get_cost_bytes(&waiter.command.command);
                        commands.push(waiter.command.clone());
                    }
                }
                turns.extend((!flow.unsent.is_empty()).then_some(signer));
            }
        }
        if byte_count > 0 {
            self.hop_stats.count_message(Hop::GatewayQueue);
            self.pacer.record_send(now);
        }
        self.unsent_bytes = if self.has_unsent() { BUNDLE_BYTES } else { 0 };
        commands
    }

    fn has_unsent(&self) -> bool {
        self.own_command.is_some() || self.classes.iter().any(|class| !class.turns.is_empty())
    }

    /// Queues the selected commands again, and forgets those for which no stream waits.
    pub fn resend_commands(&mut self, selection: Resend, now: Instant) {
        if selection == Resend::All {
            // The route has changed, and with it the round trip.
            self.pacer = Pacer::new(self.pacer.limits);
        }
        for class in &mut self.classes {
            let mut abandoned = Vec::new();
            let timeout = RESEND_TIMEOUT + class.max_waits.into_iter().max().unwrap_or_default();
            class.max_waits.rotate_right(1);
            class.max_waits[0] = Duration::ZERO;
            let is_selected = |sent_at: &mut Instant| {
                selection == Resend::All || (selection == Resend::Lost && now - *sent_at >= timeout)
            };
            for (signer, flow) in &mut class.flows {
                for (key, waiter) in &mut flow.waiters {
                    if waiter.streams.iter().all(ReplySender::is_closed) {
                        abandoned.push(*key);
                    } else if waiter.sent_at.take_if(is_selected).is_some() {
                        class.turns.extend(flow.unsent.is_empty().then_some(*signer));
                        flow.unsent.push_back(*key);
                    }
                }
                flow.unsent.make_contiguous().sort_unstable();
            }
            for key in abandoned {
                class.remove_waiter(&key);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use kairn_protocol::{MemberId, NetworkId, Outcome, Receipt, Signature};
    use tokio::sync::mpsc;

    use super::*;

    const TRADES: u8 = 0;
    const FUNDING: u8 = 4;

    struct Fixture {
        window: Window,
        stream: ReplySender,
        replies: mpsc::UnboundedReceiver<Reply>,
        now: Instant,
        next_sequence: u64,
    }

    impl Fixture {
        fn new() -> Self {
            let (stream, replies) = mpsc::unbounded_channel();
            Self {
                window: Window::default(),
                stream,
                replies,
                now: Instant::now(),
                next_sequence: 1,
            }
        }

        fn insert_command(
            &mut self,
            member: u16,
            variant: u8,
            length: usize,
        ) -> Result<WaiterKey, Refusal> {
            let (signer, sequence) = (Principal::Member(MemberId(member)), self.next_sequence);
            self.next_sequence += 1;
            let (payload, signature) = (vec![variant; length].into(), Signature([0; 64]));
            let header = SignedCommand { signer, sequence, payload: Default::default(), signature };
            let id = CommandId::new(&header, NetworkId([0; 32]));
            let conditions =
                IntakeConditions { member_bytes_per_second: 4 << 20, ..Default::default() };
            let command = SignedCommand { payload, ..header }.into();
            self.window.insert_command(command, id, &conditions, &self.stream, self.now)?;
            Ok(WaiterKey { signer, sequence, command: id })
        }

        fn take_sequences(&mut self) -> Vec<u64> {
            self.window.take_bundle(self.now).iter().map(|it| it.command.sequence).collect()
        }

        fn answer_command(&mut self, key: WaiterKey) {
            let reply = Reply::from_outcome(key.sequence, &Outcome::Applied(Receipt::Done));
            self.window.answer_command(&key, || reply, self.now);
        }
    }

    #[test]
    fn flooding_member_delays_neither_others_nor_its_own_funding() {
        let mut fixture = Fixture::new();
        for _ in 0..10 {
            fixture.insert_command(0, TRADES, 300_000).unwrap();
        }
        fixture.insert_command(1, TRADES, 50).unwrap();
        fixture.insert_command(0, FUNDING, 50).unwrap();
        assert_eq!(fixture.take_sequences(), [12, 1, 11, 2]);
    }

    #[test]
    fn full_window_admits_only_members_below_an_equal_share() {
        let mut fixture = Fixture::new();
        for member in 0..40 {
            while fixture.insert_command(member, TRADES, 500_000).is_ok() {}
        }
        assert!((SHARED_BYTES..MAX_WAITING_BYTES).contains(&fixture.window.get_waiting_bytes()));
        assert_eq!(fixture.insert_command(39, TRADES, 50), Err(Refusal::Overloaded));
        fixture.insert_command(39, FUNDING, 50).unwrap();
        fixture.insert_command(40, TRADES, 50).unwrap();
    }

    #[test]
    fn resends_an_overtaken_command_after_the_timeout_if_answers_are_prompt() {
        let mut fixture = Fixture::new();
        let keys = [(); 2].map(|()| fixture.insert_command(0, TRADES, 50).unwrap());
        assert_eq!(fixture.take_sequences(), [1, 2]);
        fixture.answer_command(keys[1]);
        let resent = [(); 3].map(|()| {
            fixture.now += RESEND_TIMEOUT / 3;
            fixture.window.resend_commands(Resend::Lost, fixture.now);
            fixture.take_sequences()
        });
        assert_eq!(resent, [vec![], vec![], vec![1]]);
    }

    #[test]
    fn resends_a_command_only_once_it_has_waited_longer_than_the_answered_ones() {
        let mut fixture = Fixture::new();
        let keys = Vec::from_iter((0..20).map(|member| fixture.insert_command(member, TRADES, 50)));
        assert_eq!(fixture.take_sequences().len(), 20);
        let mut resend_after_interval = |answered: Option<WaiterKey>| {
            fixture.now += RESEND_TIMEOUT / 3;
            answered.inspect(|key| fixture.answer_command(*key));
            fixture.window.resend_commands(Resend::Lost, fixture.now);
            fixture.take_sequences()
        };
        for key in &keys[1..] {
            assert!(resend_after_interval(key.ok()).is_empty());
        }
        let resent = [(); 3].map(|()| resend_after_interval(None));
        assert_eq!(resent, [vec![], vec![], vec![1]]);
    }

    #[test]
    fn ignores_the_reply_to_a_copy_with_another_signature() {
        let mut fixture = Fixture::new();
        let key = fixture.insert_command(0, TRADES, 50).unwrap();
        let command = CommandId { signature: Signature([1; 64]), ..key.command };
        fixture.answer_command(WaiterKey { command, ..key });
        assert!(fixture.replies.is_empty());
        fixture.answer_command(key);
        assert_eq!((fixture.replies.len(), fixture.window.get_waiting_bytes()), (1, 0));
    }

    #[test]
    fn forgets_the_commands_of_a_closed_stream() {
        let mut fixture = Fixture::new();
        fixture.insert_command(0, TRADES, 50).unwrap();
        fixture.replies.close();
        fixture.window.resend_commands(Resend::All, fixture.now);
        assert_eq!((fixture.take_sequences(), fixture.window.get_waiting_bytes()), (vec![], 0));
    }
}
