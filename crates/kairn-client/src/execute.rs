//! Commands whose sequence the client chooses.

use kairn_protocol::{Command, Outcome, Receipt, Rejection, SignedCommand, limits};

use crate::{Client, ClientError, Submission};

/// Each attempt follows a collision with another process that holds the same key.
const MAX_ATTEMPTS: usize = 8;

impl Client {
    /// Signs `command` with a free sequence, and waits until it is applied. It applies at most once.
    ///
    /// Concurrent calls are pipelined, and other processes may use the same key. Do not also call
    /// [`Self::submit`] with sequences of your own.
    pub async fn execute(&self, command: &Command) -> Result<Receipt, ClientError> {
        let mut first_free = 0;
        let mut attempt_count = 0;
        loop {
            attempt_count += 1;
            let (sequence, submission) = self.sign_and_submit(command, first_free).await?;
            match submission.await? {
                Outcome::Applied(receipt) => return Ok(receipt),
                // Another command holds the sequence, so these bytes can never apply.
                Outcome::Rejected(Rejection::SequenceReused { next_sequence })
                    if attempt_count < MAX_ATTEMPTS =>
                {
                    first_free = next_sequence;
                }
                // An earlier copy may have applied before its result left the window.
                Outcome::Rejected(rejection @ Rejection::SequenceOutsideWindow { .. }) => {
                    *self.shared.next_sequence.lock().await = None;
                    let cause = rejection.to_string();
                    return Err(ClientError::OutcomeUnknown { sequence, cause });
                }
                Outcome::Rejected(rejection) => return Err(ClientError::Rejected(rejection)),
                Outcome::Refused(_) => unreachable!("a Submission retries every refusal"),
            }
        }
    }

    async fn sign_and_submit(
        &self,
        command: &Command,
        first_free: u64,
    ) -> Result<(u64, Submission), ClientError> {
        let mut next_sequence = self.shared.next_sequence.lock().await;
        let sequence = match *next_sequence {
            Some(sequence) if sequence >= first_free => sequence,
            _ => self.get_identity().await?.next_sequence + self.draw_sequence_gap(),
        };
        *next_sequence = Some(sequence + 1);
        let signer = self.get_principal().await?;
        let signed = SignedCommand::sign(self.network_id(), signer, sequence, command, self.key());
        Ok((sequence, self.submit(signed)))
    }

    /// Two processes that signed equal commands with the same next sequence would produce equal
    /// bytes, and both be told that the one deposit was theirs. A random gap separates them.
    fn draw_sequence_gap(&self) -> u64 {
        self.shared.environment.generate_u64() % (limits::MAX_SEQUENCE_GAP / 2)
    }
}
