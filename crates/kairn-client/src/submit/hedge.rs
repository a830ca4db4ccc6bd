//! Detects that the active server lags, by sending one late command to the standby too.
//!
//! A command is answered when the replica that took it has applied it, so a stalled follower would
//! delay all its clients although the others are current. See `journal/hedging.md`.

use std::time::Duration;

use tokio::time::Instant;

/// Above the round trip while a batch closes on one core, which hedges would slow further.
const MIN_DELAY: Duration = Duration::from_millis(50);
const MAX_DELAY: Duration = Duration::from_secs(1);
/// The delay grows by a quarter with each hedge, and shrinks by this part with each answer. It
/// settles where about one command in 45 is hedged, however slow or distant the whole cluster is.
const DECAY_DIVISOR: u32 = 200;
/// A prompt answer shows that a slowdown has ended, and a lag below the delay would go unnoticed.
const PROMPT_DECAY_DIVISOR: u32 = 8;

pub(super) struct Hedger {
    /// How long a command waits before it is hedged.
    delay: Duration,
    state: State,
}

#[derive(Clone, Copy)]
enum State {
    Idle,
    Sent {
        sequence: u64,
    },
    /// After a stall of the whole cluster both replicas answer at about the same time, so the active
    /// one gets until `deadline`.
    AnsweredByStandby {
        sequence: u64,
        deadline: Instant,
    },
    /// The active server is left at once, whatever it answers.
    Moving {
        deadline: Instant,
    },
}

/// What is due at [`Hedger::get_deadline`].
pub(super) enum Action {
    HedgeOldestCommand,
    LeaveActiveServer,
}

impl Default for Hedger {
    fn default() -> Self {
        Self { delay: MIN_DELAY, state: State::Idle }
    }
}

impl Hedger {
    pub fn get_deadline(&self, oldest_send_time: Option<Instant>) -> Option<(Instant, Action)> {
        match self.state {
            State::Idle => Some((oldest_send_time? + self.delay, Action::HedgeOldestCommand)),
            State::Sent { .. } => None,
            State::AnsweredByStandby { deadline, .. } | State::Moving { deadline } => {
                Some((deadline, Action::LeaveActiveServer))
            }
        }
    }

    pub fn record_hedge(&mut self, sequence: u64) {
        self.state = State::Sent { sequence };
        tracing::debug!(sequence, delay = ?self.delay, "hedging a command");
        self.delay = (self.delay * 5 / 4).min(MAX_DELAY);
    }

    pub fn record_active_reply(&mut self, answered: u64, send_time: Option<Instant>) {
        let is_prompt = send_time.is_some_and(|time| time.elapsed() < MIN_DELAY / 2);
        let divisor = if is_prompt { PROMPT_DECAY_DIVISOR } else { DECAY_DIVISOR };
        self.delay = (self.delay - self.delay / divisor).max(MIN_DELAY);
        if let State::Sent { sequence } | State::AnsweredByStandby { sequence, .. } = self.state
            && sequence == answered
        {
            self.cancel_hedge();
        }
    }

    /// Takes a final outcome; a refusal shows nothing about the standby's progress.
    pub fn record_standby_reply(&mut self, answered: u64) {
        if let State::Sent { sequence } = self.state
            && sequence == answered
        {
            let deadline = Instant::now() + self.delay / 4;
            self.state = State::AnsweredByStandby { sequence, deadline };
        }
    }

    pub fn schedule_move(&mut self) {
        self.state = State::Moving { deadline: Instant::now() };
    }

    /// Returns the sequence of the hedge that neither server has answered.
    pub fn get_unanswered_sequence(&self) -> Option<u64> {
        if let State::Sent { sequence } = self.state { Some(sequence) } else { None }
    }

    pub fn cancel_hedge(&mut self) {
        self.state = State::Idle;
    }
}
