//! Commands that the client signs.
//!
//! The commands of the operator and of a recovery key replace settings, so they are *ordered*. Each
//! takes the last sequence of a fixed range after the signer's highest. A later command therefore
//! consumes the sequence of one that is still in transit, which can then never apply. A command that
//! finds its sequence consumed moves down in its range. It thus stays below every command that
//! overtook it, and the ledger rejects it if one of those has the same subject.

use std::{
    sync::{Arc, atomic::Ordering},
    time::Duration,
};

use kairn_protocol::{
    Capability, Command, CommandFields, NetworkView, Outcome, Principal, Receipt, Rejection, Rules,
    SignedCommand, limits,
};
use tokio::time::{Instant, timeout};

use crate::{Client, ClientError, Submission, approval::Basis, submit::SubmitterHandle};

/// Each further attempt follows a collision with another process that holds the same key.
const MAX_ATTEMPTS: usize = 8;
/// The length of an ordered command's range, and so the most such commands at one time.
const ORDERED_RANGE_LENGTH: u64 = 64;
/// How long a command that cannot name its history epoch is sent after a check of that epoch. A restore
/// takes longer.
const EPOCH_CHECK_INTERVAL: Duration = Duration::from_secs(1);

fn is_ordered_signer(principal: Principal) -> bool {
    matches!(
        principal,
        Principal::Operator
            | Principal::Officer(_)
            | Principal::Recovery(_)
            | Principal::IssuerRecovery(_)
    )
}

/// An earlier copy of the command may have applied before its result left the window.
fn hides_earlier_outcome(rejection: &Rejection) -> bool {
    matches!(rejection, Rejection::SequenceOutsideWindow { .. } | Rejection::StaleEpoch { .. })
}

fn is_collision(result: &Result<Receipt, ClientError>) -> bool {
    matches!(result, Err(ClientError::Rejected(Rejection::SequenceReused { .. })))
}

impl Client {
    /// Returns a handle whose commands are rejected after a restore, and whose first ordered command
    /// counts as sent now. Call it before reading what a command depends on, such as a member's id.
    pub async fn bind_to_current_state(&self) -> Result<Self, ClientError> {
        let network = self.get_network().await?;
        let free_sequence = match self.shared.principal.get() {
            Some(signer) if !is_ordered_signer(*signer) => None,
            _ => Some(self.get_identity().await?.next_sequence),
        };
        let basis = Basis { network, free_sequence: free_sequence.into() };
        Ok(Self { basis: Some(Arc::new(basis)), ..self.clone() })
    }

    async fn bind_unless_bound(&self) -> Result<Self, ClientError> {
        if self.basis.is_some() { Ok(self.clone()) } else { self.bind_to_current_state().await }
    }

    /// Signs `command` with a free sequence, and waits until it is applied. It applies at most once.
    ///
    /// Concurrent calls are pipelined, and other processes may use the same key. For the operator, an
    /// issuer or a recovery key, it implies [`Self::bind_to_current_state`]. From rules 6, a member's calls
    /// run in turn, and can share their outcome with an equal call of another process.
    pub async fn execute(&self, command: &Command) -> Result<Receipt, ClientError> {
        match self.get_principal().await? {
            signer if is_ordered_signer(signer) => {
                self.bind_unless_bound().await?.execute_ordered(command, ORDERED_RANGE_LENGTH).await
            }
            Principal::Issuer(_) => {
                self.bind_unless_bound().await?.execute_unordered(command).await
            }
            Principal::Member(_) if self.has_ordered_streams().await? => {
                self.execute_in_stream(command).await
            }
            _ => self.execute_unordered(command).await,
        }
    }

    /// Returns whether the client signs for a member, and the network has rules 6.
    async fn has_ordered_streams(&self) -> Result<bool, ClientError> {
        if self.shared.has_seen_ordered_streams.load(Ordering::Relaxed) {
            return Ok(true);
        }
        let is_ordered = matches!(self.get_principal().await?, Principal::Member(_))
            && Rules::new(self.get_network().await?.rules_version).has(Capability::OrderedStreams);
        self.shared.has_seen_ordered_streams.store(is_ordered, Ordering::Relaxed);
        Ok(is_ordered)
    }

    /// Takes the next sequence of the command's stream, which admits no gap. One call runs at a time.
    async fn execute_in_stream(&self, command: &Command) -> Result<Receipt, ClientError> {
        let _stream = self.shared.stream_lock.lock().await;
        let mut attempt_count = 0;
        loop {
            attempt_count += 1;
            let sequence = match command {
                Command::SubmitRows(_) => self.get_trade_sequence().await?,
                _ => self.get_identity().await?.next_sequence,
            };
            let result = self.execute_with_sequence(command, sequence).await;
            if !is_collision(&result) || attempt_count == MAX_ATTEMPTS {
                return result;
            }
        }
    }

    /// Like [`Self::execute`] for the operator, but the result is [`Rejection::SequenceReused`] if any
    /// other of its commands has applied since [`Self::bind_to_current_state`].
    pub async fn execute_exclusively(&self, command: &Command) -> Result<Receipt, ClientError> {
        self.bind_unless_bound().await?.execute_ordered(command, 1).await
    }

    async fn execute_ordered(
        &self,
        command: &Command,
        max_attempts: u64,
    ) -> Result<Receipt, ClientError> {
        let approved = self.approver.as_ref().map(|it| it.find_approvals(command)).transpose();
        let approved = approved.map_err(ClientError::NotApproved)?.map(Command::Approved);
        let command = approved.as_ref().unwrap_or(command);
        let free_sequence = self.basis.as_ref().and_then(|basis| basis.free_sequence.lock().take());
        let free_sequence = match free_sequence {
            Some(sequence) => sequence,
            None => self.get_identity().await?.next_sequence,
        };
        // A reply names only its sequence, which another call of this client may have used too.
        let submitter = SubmitterHandle::spawn(self.shared.servers.clone(), false);
        let submit = |signed| submitter.submit_command(signed, self.compute_deadline());
        let mut attempt_count = 0;
        loop {
            attempt_count += 1;
            let sequence = free_sequence + ORDERED_RANGE_LENGTH - attempt_count;
            let outcome = self.send_signed(command, sequence, submit).await?;
            let result = Self::convert_outcome(outcome, sequence);
            if !is_collision(&result) || attempt_count == max_attempts {
                return result;
            }
        }
    }

    async fn execute_unordered(&self, command: &Command) -> Result<Receipt, ClientError> {
        let mut attempt_count = 0;
        loop {
            attempt_count += 1;
            let sequence = self.reserve_sequences(1).await?;
            let result = self.execute_with_sequence(command, sequence).await;
            // After a collision, another command holds the sequence, so these bytes can never apply.
            if !is_collision(&result) || attempt_count == MAX_ATTEMPTS {
                return result;
            }
        }
    }

    /// Returns the first of `count` consecutive sequences that this client has not used.
    pub async fn reserve_sequences(&self, count: u64) -> Result<u64, ClientError> {
        let mut next_sequence = self.shared.next_sequence.lock().await;
        let first = match (*next_sequence, self.shared.principal.get()) {
            // Each start of a member's node begins an epoch, and invalidates the earlier sequences.
            (cached, Some(Principal::Member(_))) | (cached @ None, _) => {
                let free = self.get_identity().await?.next_sequence;
                let cached = cached.filter(|sequence| *sequence >= free);
                let is_ordered = self.has_ordered_streams().await?;
                cached
                    .unwrap_or_else(|| free + if is_ordered { 0 } else { self.draw_sequence_gap() })
            }
            (Some(sequence), _) => sequence,
        };
        *next_sequence = Some(first + count);
        Ok(first)
    }

    /// Like [`Self::execute`] with a given sequence. Signatures are deterministic, so any process
    /// can resolve [`ClientError::OutcomeUnknown`] by calling this with the same arguments.
    pub async fn execute_with_sequence(
        &self,
        command: &Command,
        sequence: u64,
    ) -> Result<Receipt, ClientError> {
        Self::convert_outcome(self.submit_with_sequence(command, sequence).await?, sequence)
    }

    /// Like [`Self::execute_with_sequence`], but returns every rejection as the ledger gave it.
    pub async fn submit_with_sequence(
        &self,
        command: &Command,
        sequence: u64,
    ) -> Result<Outcome, ClientError> {
        self.send_signed(command, sequence, |signed| self.submit(signed)).await
    }

    async fn send_signed(
        &self,
        command: &Command,
        sequence: u64,
        submit: impl Fn(SignedCommand) -> Submission,
    ) -> Result<Outcome, ClientError> {
        let signer = self.get_principal().await?;
        let network = self.basis.as_ref().map(|basis| &basis.network);
        let is_pause = matches!(command, Command::SetPaused { .. });
        // The operator resumes a restored network under the rules of its backup.
        let capability =
            if is_pause { Capability::PermissionReset } else { Capability::EpochBoundCommands };
        let history_epoch = network
            .filter(|network| Rules::new(network.rules_version).has(capability))
            .and_then(|network| Some(network.epochs.last()?.id));
        let payload = if self.has_ordered_streams().await? {
            let fields = CommandFields { history_epoch, ..CommandFields::default() };
            SignedCommand::encode_tagged_payload(command, &fields)
        } else {
            SignedCommand::encode_payload_in_epoch(command, None, history_epoch)
        };
        let signed =
            SignedCommand::sign_payload(self.network_id(), signer, sequence, payload, self.key());
        self.write_observer.record_send();
        let outcome = match network.filter(|_| is_pause && history_epoch.is_none()) {
            Some(network) => self.submit_within_epoch(signed, network, submit).await,
            None => submit(signed).await,
        };
        let outcome = outcome.map_err(|error| match error {
            // The command may have applied before the key was replaced, and its reply been lost.
            ClientError::UnknownKey(_) | ClientError::WrongNetwork(_) => {
                ClientError::OutcomeUnknown { sequence, cause: error.to_string() }
            }
            error => error,
        })?;
        if let Outcome::Rejected(rejection) = &outcome {
            if !hides_earlier_outcome(rejection) {
                self.write_observer.record_rejection();
            }
            if !rejection.is_recorded() {
                *self.shared.next_sequence.lock().await = None;
            }
        }
        Ok(outcome)
    }

    /// Sends `signed` only while the history epochs are known to be those of `network`.
    async fn submit_within_epoch(
        &self,
        signed: SignedCommand,
        network: &NetworkView,
        submit: impl Fn(SignedCommand) -> Submission,
    ) -> Result<Outcome, ClientError> {
        let start = Instant::now();
        let cause = loop {
            match self.get_network().await {
                Ok(current) if current.epochs == network.epochs => {}
                Ok(_) => break "the network was restored meanwhile".to_owned(),
                Err(error) => break error.to_string(),
            }
            match timeout(EPOCH_CHECK_INTERVAL, submit(signed.clone())).await {
                Ok(result) => return result,
                Err(_) if start.elapsed() >= self.timeout => break "timeout".to_owned(),
                Err(_) => {}
            }
        };
        Err(ClientError::OutcomeUnknown { sequence: signed.sequence, cause })
    }

    /// Returns what [`Self::execute_with_sequence`] does for `outcome`.
    pub fn convert_outcome(outcome: Outcome, sequence: u64) -> Result<Receipt, ClientError> {
        match outcome {
            Outcome::Applied(receipt) => Ok(receipt),
            Outcome::Rejected(rejection) if hides_earlier_outcome(&rejection) => {
                Err(ClientError::OutcomeUnknown { sequence, cause: rejection.to_string() })
            }
            Outcome::Rejected(rejection) => Err(ClientError::Rejected(rejection)),
            Outcome::Refused(_) => unreachable!("a Submission retries every refusal"),
        }
    }

    /// Two processes that signed equal commands with the same next sequence would produce equal
    /// bytes, and both be told that the one deposit was theirs. A random gap separates them.
    fn draw_sequence_gap(&self) -> u64 {
        self.shared.servers.environment.generate_u64() % (limits::MAX_SEQUENCE_GAP / 2)
    }
}
