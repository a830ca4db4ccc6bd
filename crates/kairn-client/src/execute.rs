//! Commands that the client signs.

use kairn_protocol::{Command, Outcome, Principal, Receipt, Rejection, SignedCommand, limits};

use crate::{Client, ClientError};

/// Each further attempt follows a collision with another process that holds the same key.
const MAX_ATTEMPTS: usize = 8;

impl Client {
    /// Signs `command` with a free sequence, and waits until it is applied. It applies at most once.
    ///
    /// Concurrent calls are pipelined, and other processes may use the same key.
    pub async fn execute(&self, command: &Command) -> Result<Receipt, ClientError> {
        let mut attempt_count = 0;
        loop {
            attempt_count += 1;
            let sequence = self.reserve_sequences(1).await?;
            match self.execute_with_sequence(command, sequence).await {
                // Another command holds the sequence, so these bytes can never apply.
                Err(ClientError::Rejected(Rejection::SequenceReused { .. }))
                    if attempt_count < MAX_ATTEMPTS => {}
                result => return result,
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
                cached.unwrap_or_else(|| free + self.draw_sequence_gap())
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
        let signer = self.get_principal().await?;
        let signed = SignedCommand::sign(self.network_id(), signer, sequence, command, self.key());
        self.write_observer.record_send();
        let outcome = self.submit(signed).await.map_err(|error| match error {
            // The command may have applied before the key was replaced, and its reply been lost.
            ClientError::UnknownKey(_) | ClientError::WrongNetwork(_) => {
                ClientError::OutcomeUnknown { sequence, cause: error.to_string() }
            }
            error => error,
        });
        let rejection = match outcome? {
            Outcome::Applied(receipt) => return Ok(receipt),
            Outcome::Rejected(rejection) => rejection,
            Outcome::Refused(_) => unreachable!("a Submission retries every refusal"),
        };
        if !rejection.is_recorded() {
            *self.shared.next_sequence.lock().await = None;
        }
        Err(match rejection {
            // An earlier copy may have applied before its result left the window.
            Rejection::SequenceOutsideWindow { .. } | Rejection::StaleEpoch { .. } => {
                ClientError::OutcomeUnknown { sequence, cause: rejection.to_string() }
            }
            rejection => {
                self.write_observer.record_rejection();
                ClientError::Rejected(rejection)
            }
        })
    }

    /// Two processes that signed equal commands with the same next sequence would produce equal
    /// bytes, and both be told that the one deposit was theirs. A random gap separates them.
    fn draw_sequence_gap(&self) -> u64 {
        self.shared.servers.environment.generate_u64() % (limits::MAX_SEQUENCE_GAP / 2)
    }
}
