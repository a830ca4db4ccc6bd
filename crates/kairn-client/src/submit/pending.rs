//! The commands that have no final outcome yet.

use std::{collections::BTreeMap, time::Duration};

use bytes::Bytes;
use kairn_protocol::{Outcome, Refusal, limits::SEQUENCE_WINDOW};
use tokio::{sync::oneshot, time::Instant};

use crate::ClientError;

const FIRST_REFUSAL_BACKOFF: Duration = Duration::from_millis(25);
const MAX_REFUSAL_BACKOFF: Duration = Duration::from_millis(800);

pub(super) struct Waiter {
    pub sender: oneshot::Sender<Result<Outcome, ClientError>>,
    pub deadline: Option<Instant>,
}

impl Waiter {
    pub fn send_result(self, result: Result<Outcome, ClientError>) {
        // The caller may have dropped its Submission.
        let _ = self.sender.send(result);
    }
}

pub(super) struct NewCommand {
    pub sequence: u64,
    /// An encoded `SignedCommand`.
    pub bytes: Bytes,
    pub waiter: Waiter,
}

#[derive(Clone, Copy)]
enum State {
    Unsent,
    Sent { time: Instant },
    Refused { retry_time: Instant },
}

struct PendingCommand {
    bytes: Bytes,
    waiters: Vec<Waiter>,
    state: State,
    /// The latest refusal, and the back-off that followed it.
    refusal: Option<(Refusal, Duration)>,
}

#[derive(Default)]
pub(super) struct PendingCommands {
    commands: BTreeMap<u64, PendingCommand>,
    /// No sequence below this is `Unsent`, which spares `take_sendable` a scan of the window.
    first_unsent: u64,
    last_failure: Option<String>,
}

impl PendingCommands {
    pub fn insert_command(&mut self, NewCommand { sequence, bytes, waiter }: NewCommand) {
        self.first_unsent = self.first_unsent.min(sequence);
        let command = self.commands.entry(sequence).or_insert_with(|| PendingCommand {
            bytes: bytes.clone(),
            waiters: Vec::with_capacity(1),
            state: State::Unsent,
            refusal: None,
        });
        if command.bytes == bytes {
            command.waiters.push(waiter);
        } else {
            let cause = format!("another command with sequence {sequence} has no outcome yet");
            waiter.send_result(Err(ClientError::InvalidRequest(cause)));
        }
    }

    /// Returns the unsent commands within the sequence window, and marks them as sent.
    pub fn take_sendable(&mut self) -> Vec<Bytes> {
        let Some((lowest, _)) = self.commands.first_key_value() else { return Vec::new() };
        let last_allowed = lowest.saturating_add(SEQUENCE_WINDOW as u64 - 1);
        let mut sendable = Vec::new();
        let candidates = self.commands.range_mut(self.first_unsent..);
        for (sequence, command) in candidates.take_while(|(it, _)| **it <= last_allowed) {
            if matches!(command.state, State::Unsent) {
                command.state = State::Sent { time: Instant::now() };
                sendable.push(command.bytes.clone());
            }
            self.first_unsent = sequence.saturating_add(1);
        }
        sendable
    }

    pub fn record_outcome(&mut self, sequence: u64, outcome: Outcome) {
        if let Outcome::Refused(refusal) = outcome {
            if let Some(command) = self.commands.get_mut(&sequence) {
                let backoff = command.refusal.map_or(FIRST_REFUSAL_BACKOFF, |(_, last)| last * 2);
                let backoff = backoff.min(MAX_REFUSAL_BACKOFF);
                command.refusal = Some((refusal, backoff));
                command.state = State::Refused { retry_time: Instant::now() + backoff };
            }
        } else if let Some(command) = self.commands.remove(&sequence) {
            self.last_failure = None;
            let outcomes = std::iter::repeat_n(outcome, command.waiters.len());
            for (waiter, outcome) in command.waiters.into_iter().zip(outcomes) {
                waiter.send_result(Ok(outcome));
            }
        }
    }

    /// Marks every sent command as unsent, because another stream became active.
    pub fn resend_all(&mut self, failure: Option<String>) {
        self.last_failure = failure.or(self.last_failure.take());
        self.first_unsent = 0;
        for command in self.commands.values_mut() {
            if matches!(command.state, State::Sent { .. }) {
                command.state = State::Unsent;
            }
        }
    }

    pub fn fail_all(&mut self, error: &ClientError) {
        let commands = std::mem::take(&mut self.commands).into_values();
        commands.flat_map(|it| it.waiters).for_each(|it| it.send_result(Err(error.clone())));
    }

    /// Returns the sequence, the bytes and the send time of each command that awaits a reply, in
    /// order of sequence.
    pub fn iter_sent(&self) -> impl Iterator<Item = (u64, &Bytes, Instant)> {
        self.commands.iter().filter_map(|(sequence, command)| match command.state {
            State::Sent { time } => Some((*sequence, &command.bytes, time)),
            _ => None,
        })
    }

    pub fn get_send_time(&self, sequence: u64) -> Option<Instant> {
        match self.commands.get(&sequence)?.state {
            State::Sent { time } => Some(time),
            _ => None,
        }
    }

    pub fn find_oldest_send_time(&self) -> Option<Instant> {
        self.iter_sent().map(|(.., time)| time).min()
    }

    /// Ends the back-offs and the deadlines that are due, and forgets commands that nobody awaits.
    pub fn handle_tick(&mut self) {
        let now = Instant::now();
        self.commands.retain(|&sequence, command| {
            if matches!(command.state, State::Refused { retry_time } if retry_time <= now) {
                command.state = State::Unsent;
                self.first_unsent = self.first_unsent.min(sequence);
            }
            let is_expired = |waiter: &mut Waiter| {
                waiter.sender.is_closed() || waiter.deadline.is_some_and(|time| time <= now)
            };
            for waiter in command.waiters.extract_if(.., is_expired) {
                let cause = match (command.refusal, &self.last_failure) {
                    (Some((refusal, _)), _) => format!("timeout; the last refusal was: {refusal}"),
                    (None, Some(failure)) => format!("timeout; the last error was from {failure}"),
                    (None, None) => "timeout".to_owned(),
                };
                waiter.send_result(Err(ClientError::OutcomeUnknown { sequence, cause }));
            }
            !command.waiters.is_empty()
        });
    }
}
