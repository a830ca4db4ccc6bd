//! Sends commands through the outbox, and resolves idempotency keys.

use std::time::Duration;

use kairn_client::ClientError;
use kairn_protocol::{Command, LogIndex, Outcome, Receipt, Rejection, RequestKey};
use tokio::sync::{RwLockWriteGuard, oneshot};

use crate::{
    MemberError,
    context::{Context, Progress},
    continuity::{retry_query, wait_for_identity},
    legacy,
    outbox::{CommandRequest, OutboxState},
    request_order::{Change, RequestStart},
};

/// The stream shows a command sooner, unless its replica lags or omits the command.
const STREAM_TIMEOUT: Duration = Duration::from_secs(1);

impl Context {
    /// The command may be sent again after a loss of data, when its ids and trade numbers mean others, or
    /// a rejection for a lost deposit would use up its key.
    pub fn create_request(
        &self,
        command: &Command,
        key: Option<RequestKey>,
    ) -> Result<CommandRequest, Rejection> {
        CommandRequest::new(command, key, self.history_epoch)
    }

    /// Executes a command of the back office, or returns the result of the first one with `key`.
    /// It fails with [`MemberError::RequestSuperseded`] if a later request has superseded one of `changes`.
    pub async fn execute_back_office_command(
        &self,
        command: Command,
        key: Option<RequestKey>,
        changes: Option<(RequestStart, Vec<Change>)>,
    ) -> Result<Receipt, MemberError> {
        self.role.check_active()?;
        let mut request = self.create_request(&command, key)?;
        request.precondition.request = changes.filter(|(_, changes)| !changes.is_empty());
        let Some(key) = key else {
            // Only the node's own answers yield to a manual authorisation.
            request.precondition.authorised_batch = None;
            return self.send_back_office_request(request).await;
        };
        let result = match legacy::find_result(self, key).await {
            Some(result) => result,
            None => self.send_back_office_request(request).await,
        };
        if matches!(
            result,
            Ok(_) | Err(MemberError::Rejected(_) | MemberError::IdempotencyKeyReused)
        ) {
            self.confirm_known_results();
        }
        match result {
            Err(MemberError::Rejected(
                Rejection::RequestRepeated { .. } | Rejection::RequestKeyReused,
            )) => self.find_result(key).await?.ok_or_else(|| {
                ClientError::InvalidResponse("a repeated request has no outcome".to_owned()).into()
            }),
            // An earlier attempt may have applied since the caller looked for its result.
            Err(error @ (MemberError::RequestSuperseded | MemberError::StaleOrderToken)) => {
                self.find_result(key).await?.ok_or(error)
            }
            result => result,
        }
    }

    /// Returns the receipt of the first command with `key`, or its rejection as the error. `None` does
    /// not prove that the key is unused: [`Self::execute_back_office_command`] decides that.
    pub async fn find_result(&self, key: RequestKey) -> Result<Option<Receipt>, MemberError> {
        self.role.check_active()?;
        if let Some(result) = legacy::find_result(self, key).await {
            self.confirm_known_results();
            return result.map(Some);
        }
        let Some(first) = retry_query(|| self.client.get_request(key.key)).await? else {
            return Ok(None);
        };
        self.confirm_known_results();
        match first.outcome {
            _ if first.request != key.request => Err(MemberError::IdempotencyKeyReused),
            Outcome::Applied(receipt) => Ok(Some(receipt)),
            Outcome::Rejected(rejection) => Err(rejection.into()),
            Outcome::Refused(refusal) => {
                Err(ClientError::InvalidResponse(format!("a stored refusal: {refusal}")).into())
            }
        }
    }

    /// Makes each later start check that the ledger still has this node's claim, the commands of earlier
    /// processes, and those that have an outcome now. The outbox does that only for its own applied ones.
    pub fn confirm_known_results(&self) {
        let known_sequence = self.identity.lock().next_sequence.saturating_sub(1);
        let sequence = known_sequence.max(self.role.get_state().epoch.claim_sequence());
        self.outbox.update(|it| it.record_confirmation(sequence.max(it.applied_sequence())));
    }

    /// Sends `request` ahead of all queued trades, and waits for its final outcome.
    pub async fn send_request(&self, request: CommandRequest) -> Result<Receipt, MemberError> {
        let (reply, receiver) = oneshot::channel();
        self.outbox.update(|outbox| outbox.push_request(request, reply));
        receiver.await.map_err(|_| MemberError::Stopped)?
    }

    async fn send_back_office_request(
        &self,
        mut request: CommandRequest,
    ) -> Result<Receipt, MemberError> {
        request.back_office_guard = Some(self.back_office_lock.clone().read_owned().await);
        self.send_request(request).await
    }

    /// Sends a command that the node derives from its books. Returns whether it applied, and an error
    /// only if the node must stop, or if a manual authorisation supersedes an automatic one.
    pub async fn send_policy_command(
        &self,
        command: Command,
        marker: Option<RequestKey>,
    ) -> Result<bool, MemberError> {
        self.send_policy_request(CommandRequest {
            key: None,
            ..self.create_request(&command, marker)?
        })
        .await
    }

    /// Like [`Self::send_policy_command`], for a request that may have a precondition.
    pub async fn send_policy_request(&self, request: CommandRequest) -> Result<bool, MemberError> {
        match self.send_request(request).await {
            Ok(_) => return Ok(true),
            Err(MemberError::Rejected(
                Rejection::FundingNotOpen(_) | Rejection::FundingStopped,
            ))
            | Err(MemberError::Standby | MemberError::Superseded { .. }) => {}
            Err(MemberError::Rejected(rejection)) => {
                tracing::warn!(member = %self.member, %rejection, "a command of the node was rejected");
            }
            Err(error) => return Err(error),
        }
        Ok(false)
    }

    /// Waits until the books show every command of the back office, and delays further ones. A
    /// command that is derived from the books meanwhile cannot undo one of them.
    pub async fn exclude_back_office(&self) -> Result<RwLockWriteGuard<'_, ()>, MemberError> {
        let guard = self.back_office_lock.write().await;
        self.wait_for_books().await.map(|()| guard)
    }

    /// Waits until the books show every command that has an outcome now, other than a group that holds nothing.
    pub async fn wait_for_books(&self) -> Result<(), MemberError> {
        let passed = self.outbox.update(OutboxState::create_books_barrier);
        if tokio::time::timeout(STREAM_TIMEOUT, passed).await.is_err() {
            self.wait_for_log_end().await?;
        }
        self.wait_for_progress(Progress::is_current).await;
        Ok(())
    }

    /// Waits until the books reach the present end of the log, and returns that index.
    pub async fn wait_for_log_end(&self) -> Result<LogIndex, MemberError> {
        let log_index = wait_for_identity(&self.client).await?.log_index;
        self.wait_for_progress(|progress| progress.cursor >= log_index).await;
        Ok(log_index)
    }
}
