//! Sends commands through the outbox, and resolves idempotency keys.

use std::time::Duration;

use kairn_client::ClientError;
use kairn_outbox::{CommandRequest, OutboxError, OutboxState, RequestStart};
use kairn_protocol::{
    Command, CommandFields, CommandStream, LogIndex, Outcome, Receipt, Rejection, RequestKey,
    RequestVersion,
};
use tokio::sync::{RwLockWriteGuard, oneshot};

use crate::{
    MemberError,
    context::{Context, Progress},
    continuity::{retry_query, wait_for_identity},
    legacy,
};

/// The stream shows a command sooner, unless its replica lags or omits the command.
const STREAM_TIMEOUT: Duration = Duration::from_secs(1);

impl Context {
    /// The command may be sent again after a loss of data, when its ids and trade numbers mean others, or
    /// a rejection for a lost deposit would use up its key.
    fn create_request(
        &self,
        command: &Command,
        request_key: Option<RequestKey>,
        version: RequestVersion,
    ) -> Result<CommandRequest, Rejection> {
        let (history_epoch, version) = (Some(self.history_epoch), Some(version));
        let mut request = CommandRequest::new(
            command,
            &CommandFields { history_epoch, version, request_key, ..CommandFields::default() },
        )?;
        request.is_evidence = matches!(command, Command::ReportFundingEnabled { .. });
        Ok(request)
    }

    /// Executes a command of the back office, or returns the result of the first one with `key`.
    /// It fails with [`MemberError::RequestSuperseded`] if a request after `start` has changed the same setting.
    pub async fn execute_back_office_command(
        &self,
        command: Command,
        key: Option<RequestKey>,
        start: RequestStart,
    ) -> Result<Receipt, MemberError> {
        self.role.check_active()?;
        let request = self.send_back_office_request(command, key, start);
        let Some(key) = key else { return request.await };
        let result = match legacy::find_result(self, key).await {
            Some(result) => result,
            None => request.await,
        };
        if matches!(
            result,
            Ok(_)
                | Err(MemberError::Rejected(_)
                    | MemberError::RequestSuperseded
                    | MemberError::IdempotencyKeyReused)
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
            Err(error @ MemberError::StaleOrderToken) => self.find_result(key).await?.ok_or(error),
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
            Outcome::Rejected(rejection) => Err(OutboxError::from(rejection).into()),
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
        self.outbox.update(|it| {
            it.record_confirmation(sequence.max(it.get_answered_sequence(CommandStream::Control)));
        });
    }

    /// Sends `request` on the control stream, and waits for its final outcome.
    async fn send_request(&self, request: CommandRequest) -> Result<Receipt, MemberError> {
        let (reply, receiver) = oneshot::channel();
        self.outbox.update(|outbox| outbox.push_command(request, reply));
        let result = receiver.await.map_err(|_| MemberError::Stopped)?;
        result.map_err(|error| self.outbox.convert_error(error))
    }

    async fn send_back_office_request(
        &self,
        command: Command,
        key: Option<RequestKey>,
        start: RequestStart,
    ) -> Result<Receipt, MemberError> {
        let guard = self.back_office_lock.clone().read_owned().await;
        let mut request = self.create_request(&command, key, self.order.get_version(&start)?)?;
        (request.shared_key, request.is_evidence) = (key, true);
        request.back_office_guard = Some(Box::new(guard));
        self.send_request(request).await
    }

    /// Sends a command that the node derives from its books, as its latest request. Returns whether it applied,
    /// and an error only if the node must stop.
    pub async fn send_policy_command(
        &self,
        command: Command,
        marker: Option<RequestKey>,
    ) -> Result<bool, MemberError> {
        let version = self.order.get_version(&self.order.start_request(None))?;
        self.send_versioned_command(command, marker, version).await
    }

    /// Like [`Self::send_policy_command`], under `version`.
    pub(crate) async fn send_versioned_command(
        &self,
        command: Command,
        marker: Option<RequestKey>,
        version: RequestVersion,
    ) -> Result<bool, MemberError> {
        match self.send_request(self.create_request(&command, marker, version)?).await {
            Ok(_) => return Ok(true),
            Err(
                MemberError::Rejected(Rejection::FundingNotOpen(_) | Rejection::FundingStopped)
                | MemberError::RequestSuperseded
                | MemberError::Standby
                | MemberError::Superseded { .. },
            ) => {}
            // The node's owner is about to stop it, and the next node repeats the command.
            Err(MemberError::Restarting) => return Err(MemberError::Stopped),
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

    /// Waits until the books show every command that has an outcome now, other than a group without a conflict.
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
