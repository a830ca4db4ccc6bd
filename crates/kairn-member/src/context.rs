//! What the tasks of one member node share.

use std::sync::{
    Arc,
    atomic::{AtomicU64, Ordering},
};

use bytes::Bytes;
use kairn_client::Client;
use kairn_protocol::{
    BatchId, Command, Identity, LogIndex, MemberId, Receipt, Rejection, RequestKey, SignedCommand,
    limits::MAX_COMMAND_BYTES,
};
use parking_lot::Mutex;
use tokio::sync::{Notify, RwLock, mpsc, oneshot, watch};

use crate::{
    Books, MemberError, Observer,
    archive::HeldCertificate,
    disk::Disk,
    funding::HoldOwners,
    metrics::Metrics,
    outbox::{CommandRequest, Fence, Message, OutboxLog},
};

/// How far the books have come.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Progress {
    pub cursor: LogIndex,
    /// The end of the log when the node started, or when the books last went back.
    pub current_index: LogIndex,
    pub checkpoint_cursor: LogIndex,
    pub settled_batch: BatchId,
    /// The newest certificate, which is ahead of `settled_batch` while a restarted node catches up.
    pub held: HeldCertificate,
    /// See [`Books::is_funding_enabled`].
    pub is_funding_enabled: bool,
}

impl Progress {
    pub fn new(books: &Books, held: Option<HeldCertificate>, current_index: LogIndex) -> Self {
        let checkpoint = books.checkpoint();
        let settled_batch = checkpoint.settled_batch;
        let held = held.filter(|held| held.batch_id > settled_batch);
        let digest = checkpoint.settled_digest;
        Self {
            cursor: books.cursor(),
            current_index,
            checkpoint_cursor: checkpoint.cursor,
            settled_batch,
            held: held.unwrap_or(HeldCertificate { batch_id: settled_batch, digest }),
            is_funding_enabled: books.is_funding_enabled(),
        }
    }

    /// Returns whether the books have caught up, so that they show no outdated state.
    pub fn is_current(&self) -> bool {
        self.cursor >= self.current_index
    }
}

pub(crate) struct Context {
    pub member: MemberId,
    pub client: Client,
    pub disk: Arc<Disk>,
    pub outbox: Arc<OutboxLog>,
    pub observer: Option<Arc<dyn Observer>>,
    pub metrics: Metrics,
    pub books: Arc<RwLock<Books>>,
    pub progress: watch::Sender<Progress>,
    /// The last batch whose statement is on disk.
    pub archived_batch: watch::Sender<BatchId>,
    /// The newest answer of [`crate::continuity::check_continuity`].
    pub identity: Mutex<Identity>,
    pub fence: Fence,
    /// Notified when a batch freezes or closes, funding is switched on, or the fence is placed.
    pub funding_changed: Notify,
    pub hold_owners: Arc<HoldOwners>,
    pub messages: mpsc::UnboundedSender<Message>,
    /// The highest sequence that the network has confirmed.
    pub applied_sequence: AtomicU64,
}

impl Context {
    pub fn note_applied_sequence(&self, sequence: u64) {
        self.applied_sequence.fetch_max(sequence, Ordering::Relaxed);
    }

    pub fn send_message(&self, message: Message) -> Result<(), MemberError> {
        self.messages.send(message).map_err(|_| MemberError::Stopped)
    }

    /// Stores and executes a command of the back office.
    pub async fn execute_back_office_command(
        &self,
        command: Command,
        key: Option<RequestKey>,
    ) -> Result<Receipt, MemberError> {
        self.hold_owners.note_request(&command).await;
        self.execute_command(command, key, true).await
    }

    /// Sends `command` ahead of all queued trades, and waits for its final outcome.
    pub async fn execute_command(
        &self,
        command: Command,
        key: Option<RequestKey>,
        is_durable: bool,
    ) -> Result<Receipt, MemberError> {
        self.execute_payload(SignedCommand::encode_payload(&command, key), key, is_durable).await
    }

    pub async fn execute_payload(
        &self,
        payload: Bytes,
        key: Option<RequestKey>,
        is_durable: bool,
    ) -> Result<Receipt, MemberError> {
        // The client cannot send such a command, so it would stay in the outbox for ever.
        if payload.len() > MAX_COMMAND_BYTES {
            return Err(
                Rejection::Invalid(format!("it has more than {MAX_COMMAND_BYTES} bytes")).into()
            );
        }
        let (reply, receiver) = oneshot::channel();
        let request = CommandRequest { payload, key, is_durable, reply };
        self.send_message(Message::Command(Box::new(request)))?;
        receiver.await.map_err(|_| MemberError::Stopped)?
    }

    /// Makes the effects of all earlier messages on the outbox durable.
    pub async fn flush_outbox(&self) -> Result<(), MemberError> {
        let (reply, receiver) = oneshot::channel();
        self.send_message(Message::Barrier(reply))?;
        receiver.await.map_err(|_| MemberError::Stopped)?;
        self.outbox.flush().await
    }

    /// Runs `read`, which may take long, without blocking the runtime.
    pub async fn read_books<T: Send + 'static>(
        &self,
        read: impl FnOnce(&Books) -> T + Send + 'static,
    ) -> T {
        let books = self.books.clone().read_owned().await;
        self.disk.environment.run_blocking(move || read(&books)).await
    }

    pub async fn wait_for_progress(&self, is_reached: impl FnMut(&Progress) -> bool) {
        self.progress.subscribe().wait_for(is_reached).await.expect("self holds the sender");
    }
}
