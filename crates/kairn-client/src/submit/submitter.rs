//! The task that reads the responses of the `Submit` streams, and opens and closes them.

use std::{future::poll_fn, sync::Arc, task::Poll, time::Duration};

use kairn_api::proto::Reply;
use kairn_protocol::{Outcome, Refusal, decode};
use parking_lot::Mutex;
use tokio::time::{Instant, MissedTickBehavior, sleep_until};
use tonic::Status;

use super::{
    comparison::GatewayComparison,
    hedge::{Action, Hedger},
    selection::select_servers,
    state::SharedState,
    stream::{Silences, SubmitStream},
};
use crate::{
    error::convert_decode_error,
    server::{Server, ServerId},
    server_set::ServerSet,
};

/// The resolution of deadlines, of retries after a refusal, and of failure detection.
const TICK_INTERVAL: Duration = Duration::from_millis(100);
/// While one stream is open, others open after this many ticks on average, so that the clients of a
/// lost server do not all start a handshake while they fail over.
const MEAN_OPENING_TICKS: u64 = 8;
const MIN_STREAM_LIFETIME: Duration = Duration::from_secs(10);
/// `SharedState::recent_bytes` covers about this many ticks.
const RATE_TICKS: usize = 20;
/// About 100,000 trades a second. A gateway sends each trade to every replica, so one core of it
/// carries little more. Striping ends at half of this, so that bursts do not switch it.
const MIN_STRIPED_BYTES_PER_TICK: usize = 300_000;

pub(super) struct Submitter {
    servers: Arc<ServerSet>,
    state: Arc<Mutex<SharedState>>,
    uses_gateways: bool,
    /// At most one for each server id.
    streams: Vec<SubmitStream>,
    silences: Silences,
    hedger: Hedger,
    comparison: GatewayComparison,
    /// The active server and its standby, if both streams are open.
    hedge_pair: Option<[ServerId; 2]>,
}

impl Submitter {
    pub fn new(
        servers: Arc<ServerSet>,
        state: Arc<Mutex<SharedState>>,
        uses_gateways: bool,
    ) -> Self {
        let (streams, silences, hedger, comparison) = Default::default();
        Self {
            servers,
            state,
            uses_gateways,
            streams,
            silences,
            hedger,
            comparison,
            hedge_pair: None,
        }
    }

    pub async fn run(mut self) {
        let mut ticks = tokio::time::interval(TICK_INTERVAL);
        // Silence is counted in ticks, so a stall of this process is not blamed on the server.
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let oldest_command_sent = self.state.lock().oldest_command_sent.clone();
        loop {
            let hedge_deadline = self.get_hedge_deadline();
            let response = poll_fn(|context| {
                for (index, stream) in self.streams.iter_mut().enumerate() {
                    let previous_state = (stream.is_open(), stream.is_busy);
                    if let Poll::Ready(result) = stream.poll_response(context) {
                        let has_changed = previous_state != (stream.is_open(), stream.is_busy);
                        return Poll::Ready((index, has_changed, result));
                    }
                }
                Poll::Pending
            });
            tokio::select! {
                biased;
                _ = ticks.tick() => self.handle_tick(),
                (index, has_changed, result) = response => {
                    let server = self.streams[index].server.id;
                    let result = result.and_then(|it| self.handle_replies(server, it.replies));
                    if let Err(status) = &result {
                        self.close_stream(index, status);
                    }
                    if has_changed || result.is_err() {
                        self.arrange_streams(false);
                    }
                }
                Some(action) = async {
                    let (deadline, action) = hedge_deadline?;
                    sleep_until(deadline).await;
                    Some(action)
                } => self.handle_hedge_action(action),
                () = oldest_command_sent.notified() => {}
            }
            self.state.lock().wake_connections();
        }
    }

    fn get_hedge_deadline(&self) -> Option<(Instant, Action)> {
        self.hedge_pair?;
        let candidate = self.state.lock().pending.find_hedge_candidate();
        self.hedger.get_deadline(candidate.map(|(_, send_time)| send_time))
    }

    fn handle_hedge_action(&mut self, action: Action) {
        let [active, standby] = self.hedge_pair.expect("a hedge deadline requires hedge_pair");
        let active = self.streams.iter_mut().find(|stream| stream.server.id == active);
        let active = active.expect("hedge_pair names open streams");
        match action {
            Action::HedgeOldestCommand => {
                let pending = &mut self.state.lock().pending;
                let Some((sequence, _)) = pending.find_hedge_candidate() else { return };
                pending.queue_hedge(standby, sequence);
                self.hedger.record_hedge(sequence);
                if let Some(command) = pending.get_command(sequence)
                    && active.server.id.is_gateway()
                    && standby.is_gateway()
                {
                    let command = command.get_id(self.servers.network_id);
                    self.comparison.record_hedge(sequence, command, Instant::now());
                }
                active.is_reply_late = true;
            }
            Action::LeaveActiveServer => {
                tracing::debug!(server = %active.server.id, "leaving a slow server");
                active.server.record_slow_reply();
                self.hedger.cancel_hedge();
                self.comparison = GatewayComparison::default();
                let previous_pair = self.hedge_pair;
                self.arrange_streams(false);
                if self.hedge_pair == previous_pair {
                    // The standby leads or lags too, so another stream is needed.
                    self.arrange_streams(true);
                }
            }
        }
    }

    fn handle_tick(&mut self) {
        let mut state = self.state.lock();
        let overdue_server = state.pending.handle_tick(Instant::now());
        let hedged_sequence = self.hedger.get_unanswered_sequence();
        if hedged_sequence.is_some_and(|sequence| state.pending.get_command(sequence).is_none()) {
            self.hedger.cancel_hedge();
        }
        let bytes_per_tick = state.recent_bytes / RATE_TICKS;
        state.recent_bytes -= bytes_per_tick;
        state.is_striping =
            bytes_per_tick >= MIN_STRIPED_BYTES_PER_TICK / if state.is_striping { 2 } else { 1 };
        drop(state);
        for index in (0..self.streams.len()).rev() {
            let stream = &mut self.streams[index];
            let is_waiting = self.state.lock().pending.is_waiting_at(stream.server.id);
            if overdue_server == Some(stream.server.id) {
                stream.server.record_lag();
                self.close_stream(index, &Status::deadline_exceeded("no reply to a command"));
            } else if let Err(status) = stream.check_liveness(is_waiting, &mut self.silences) {
                self.close_stream(index, &status);
            }
        }
        let random = self.servers.environment.generate_u64();
        self.arrange_streams(random.is_multiple_of(MEAN_OPENING_TICKS));
    }

    /// Returns an error if the server should be left.
    fn handle_replies(&mut self, server: ServerId, replies: Vec<Reply>) -> Result<(), Status> {
        let mut result = Ok(());
        let is_active = self.hedge_pair.is_some_and(|[active, _]| active == server);
        for reply in replies {
            if is_active {
                let send_time = self.state.lock().pending.get_send_time(reply.sequence);
                self.hedger.record_active_reply(reply.sequence, send_time);
                send_time.inspect(|time| self.comparison.record_active_latency(time.elapsed()));
            }
            let (sequence, is_authentic) =
                (reply.sequence, !server.is_gateway() || reply.seal.is_some());
            let outcome = if server.is_gateway() {
                let command = self.state.lock().pending.get_command(sequence);
                let id = command.map(|command| command.get_id(self.servers.network_id));
                let Some(id) = id.or(self.comparison.find_probed_command(sequence)) else {
                    continue;
                };
                self.servers.keyring.open_reply(id, reply)?
            } else {
                decode(&reply.outcome).map_err(convert_decode_error)?
            };
            let state = &mut *self.state.lock();
            let pending = &mut state.pending;
            let Outcome::Refused(refusal) = outcome else {
                if !is_active {
                    self.hedger.record_standby_reply(sequence);
                    if self.comparison.record_standby_reply(sequence, Instant::now()) {
                        // Longer than after a lost race, because a return costs three more hedges.
                        state.open_servers.first().inspect(|active| active.record_lag());
                        self.hedger.schedule_move();
                    }
                }
                pending.record_final_outcome(sequence, outcome);
                continue;
            };
            pending.record_refusal((server, sequence), refusal, is_authentic, Instant::now());
            // A gateway can repeat an authentic refusal for ever, so the standby gets a copy.
            if let Some([_, standby]) = self.hedge_pair.filter(|_| is_active && server.is_gateway())
                && pending.is_refusal_lasting(sequence)
            {
                pending.queue_hedge(standby, sequence);
            }
            if matches!(refusal, Refusal::NoMajority | Refusal::DiskFull) {
                result = Err(Status::unavailable(refusal.to_string()));
            }
        }
        result
    }

    fn close_stream(&mut self, index: usize, status: &Status) {
        let server = self.streams.remove(index).server.clone();
        let result = self.servers.record_failure(&server, status);
        let pending = &mut self.state.lock().pending;
        pending.record_failure(server.id, server.describe_failure(status));
        if let Err(error) = result {
            self.servers.record_unavailable(&server);
            pending.fail_all(&error);
        }
    }

    /// Makes the best open stream the active one. With `is_selection_due`, or if none is open, it first
    /// opens and closes streams.
    fn arrange_streams(&mut self, is_selection_due: bool) {
        if is_selection_due || !self.streams.iter().any(SubmitStream::is_open) {
            self.replace_streams();
        }
        let open_streams = self.streams.iter().filter(|stream| stream.is_open());
        let mut servers: Vec<_> = open_streams.map(|stream| stream.server.clone()).collect();
        let get_preference = |server: &Arc<Server>| server.get_preference().ignore_failure();
        servers.sort_by_cached_key(get_preference);
        let hedge_pair = servers.first_chunk().map(|[active, standby]| [active.id, standby.id]);
        if std::mem::replace(&mut self.hedge_pair, hedge_pair) != hedge_pair {
            self.hedger.cancel_hedge();
            self.comparison = GatewayComparison::default();
        }
        let mut state = self.state.lock();
        let is_striping = state.is_striping;
        let routes = servers.iter().enumerate().take_while(|(index, server)| {
            *index == 0 || (is_striping && get_preference(server).is_usable_gateway())
        });
        state.pending.set_routes(routes.map(|(_, server)| server.id).collect());
        state.open_servers = servers;
    }

    /// Opens streams to the best servers, and closes the others once those are open.
    fn replace_streams(&mut self) {
        let is_open = |server: &Arc<Server>| {
            self.streams.iter().any(|it| it.is_open() && it.server.id == server.id)
        };
        let is_striping = self.state.lock().is_striping;
        let mut servers = self.servers.list_servers();
        servers.retain(|server| self.uses_gateways || !server.id.is_gateway());
        let selected = select_servers(servers, is_open, is_striping);
        if !selected.is_empty() && selected.iter().all(is_open) {
            return self.streams.retain(|stream| {
                selected.iter().any(|server| server.id == stream.server.id)
                    || !stream.is_older_than(MIN_STREAM_LIFETIME)
            });
        }
        let is_falling_back =
            self.servers.has_gateways() && !self.streams.iter().any(SubmitStream::is_open);
        for server in selected {
            // The members of lost gateways start with one stream to a replica, and open a standby later.
            let is_redundant = |stream: &SubmitStream| {
                let are_replicas = !stream.server.id.is_gateway() && !server.id.is_gateway();
                stream.server.id == server.id
                    || (is_falling_back && are_replicas && !stream.is_older_than(TICK_INTERVAL * 5))
            };
            if !self.streams.iter().any(is_redundant) {
                self.streams.push(SubmitStream::open(&self.servers, server, &self.state));
            }
        }
    }
}
