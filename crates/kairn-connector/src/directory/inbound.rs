//! Claims inbound files, applies their messages in chunks, and replies to each.
//!
//! Claimed files are in `processing/`, which becomes `processed/TIME/` once every message has a
//! durable reply. A file that is refused as a whole moves to `refused/TIME/`.

use std::{
    collections::{HashMap, HashSet},
    fs::{self, File},
    io,
    path::{Path, PathBuf},
    time::{Duration, UNIX_EPOCH},
};

use anyhow::Context;

use super::{
    Channel,
    reader::{FileReader, MessageOrigin},
    state::{CancellationRequest, Change, FileKey, TradeKey},
};
use crate::{
    Cancellation, InboundMessage, Instruction, NewTrade, Outcome, Rejection, RejectionCode as Code,
    TradeTarget, execute_instructions,
    status::{
        CancellationStatus, OwnDetails, Status, TradeStatus, TradeSummary, derive_message_id,
    },
    truncate_text,
};

const MAX_CLAIMED_FILES: usize = 10_000;
const CHUNK_MESSAGES: usize = 20_000;
/// Only events remove trades from the state, so a long file must not delay them to its end.
const MAX_TURN_MESSAGES: usize = 5 * CHUNK_MESSAGES;
/// A sender should rename a complete file into the directory. This delay also covers a short copy.
const MIN_FILE_AGE: Duration = Duration::from_millis(250);
const UNANSWERED_RETRY_DELAY: Duration = Duration::from_millis(500);

#[derive(Default)]
struct Chunk {
    messages: Vec<(MessageOrigin, InboundMessage)>,
    /// The references of the chunk's new trades, which the network may still reject.
    keys_by_own_reference: HashMap<String, TradeKey>,
    trade_ids: HashSet<String>,
    /// The position after the last of `messages`.
    progress: Option<(FileKey, u64)>,
}

impl Chunk {
    /// Returns whether the handling of `message` depends on the outcome of one in the chunk.
    fn is_prerequisite(&self, message: &InboundMessage) -> bool {
        let earlier_key = self.keys_by_own_reference.get(&message.own_reference);
        match (&message.instruction, earlier_key) {
            (Ok(Instruction::New(trade)), Some(earlier_key)) => *earlier_key != get_key(trade),
            (Ok(Instruction::New(trade)), None) => self.trade_ids.contains(&trade.request.trade_id),
            (Ok(Instruction::Cancel(_)), None) => self.trade_ids.contains(&message.own_reference),
            _ => false,
        }
    }
}

fn get_key(trade: &NewTrade) -> TradeKey {
    (trade.trade_date, trade.request.trade_id.clone())
}

/// Returns the regular files of `directory` that end in `.xml` and are not hidden, oldest first.
fn list_files(directory: &Path, min_age: Duration) -> io::Result<Vec<FileKey>> {
    let mut keys = Vec::new();
    for entry in fs::read_dir(directory)? {
        let (entry, name) = entry.map(|entry| (entry.metadata(), entry.file_name()))?;
        let extension = Path::new(&name).extension().unwrap_or_default();
        // The sender may have renamed the file since the listing.
        let Ok(metadata) = entry else { continue };
        let time = metadata.modified()?;
        if metadata.is_file()
            && extension.eq_ignore_ascii_case("xml")
            && !name.as_encoded_bytes().starts_with(b".")
            && !time.elapsed().is_ok_and(|age| age < min_age)
        {
            keys.push((time.duration_since(UNIX_EPOCH).unwrap_or_default().as_nanos(), name));
        }
    }
    keys.sort();
    Ok(keys)
}

impl Channel {
    /// Returns whether there were any.
    pub(super) async fn process_inbound_files(&mut self) -> anyhow::Result<bool> {
        let directory = self.inbound_directory.join("processing");
        let describe_error = format!("cannot use {}", self.inbound_directory.display());
        if !directory.exists() && !self.claim_files(&directory).context(describe_error.clone())? {
            return Ok(false);
        }
        let keys = list_files(&directory, Duration::ZERO).context(describe_error.clone())?;
        let files =
            keys.into_iter().filter_map(|key| match &self.state.position.inbound_progress {
                Some((last_key, _)) if key < *last_key => None,
                Some((last_key, count)) if key == *last_key => Some((key, *count)),
                _ => Some((key, 0)),
            });
        let reader = FileReader {
            directory: directory.clone(),
            mapper: self.mapper.clone(),
            context: self.context.clone(),
        };
        let (mut parts, reader_task) = reader.spawn_task(files.collect());
        let mut chunk = Chunk::default();
        while let Some((key, messages)) = parts.recv().await {
            match messages {
                Ok(messages) => self.add_messages(&key, messages, &mut chunk).await?,
                Err(error) => self.refuse_file(&directory.join(&key.1), &key, &error)?,
            }
        }
        reader_task.await??;
        self.apply_chunk(&mut chunk).await?;
        let archive = self.choose_archive_path("processed").context(describe_error.clone())?;
        fs::rename(&directory, archive).context(describe_error.clone())?;
        File::open(&self.inbound_directory).and_then(|it| it.sync_all()).context(describe_error)?;
        Ok(true)
    }

    fn claim_files(&mut self, directory: &Path) -> anyhow::Result<bool> {
        let keys = list_files(&self.inbound_directory, MIN_FILE_AGE)?;
        if keys.is_empty() {
            return Ok(false);
        }
        self.state.position.inbound_progress = None;
        self.state.commit()?;
        fs::create_dir(directory)?;
        for (_, name) in keys.iter().take(MAX_CLAIMED_FILES) {
            match fs::rename(self.inbound_directory.join(name), directory.join(name)) {
                Err(error) if error.kind() == io::ErrorKind::NotFound => {}
                result => result?,
            }
        }
        File::open(directory)?.sync_all()?;
        File::open(&self.inbound_directory)?.sync_all()?;
        Ok(true)
    }

    /// Returns an unused path in the inbound directory's subdirectory `name`.
    fn choose_archive_path(&self, name: &str) -> anyhow::Result<PathBuf> {
        let parent = self.inbound_directory.join(name);
        fs::create_dir_all(&parent)?;
        let times = self.context.environment.get_time_ms()..u64::MAX;
        let mut paths = times.map(|time_ms| parent.join(time_ms.to_string()));
        paths.find(|path| !path.exists()).context("no name is unused")
    }

    async fn add_messages(
        &mut self,
        key: &FileKey,
        messages: Vec<(MessageOrigin, InboundMessage)>,
        chunk: &mut Chunk,
    ) -> anyhow::Result<()> {
        for (origin, mut message) in messages {
            if chunk.messages.len() == CHUNK_MESSAGES || chunk.is_prerequisite(&message) {
                self.apply_chunk(chunk).await?;
                if self.inbound_turn_messages >= MAX_TURN_MESSAGES {
                    self.process_events(0).await?;
                }
            }
            self.resolve_references(&mut message, chunk);
            chunk.messages.push((origin, message));
            chunk.progress = Some((key.clone(), origin.1 + 1));
        }
        Ok(())
    }

    fn refuse_file(
        &mut self,
        path: &Path,
        key: &FileKey,
        error: &anyhow::Error,
    ) -> anyhow::Result<()> {
        let name = key.1.to_string_lossy();
        tracing::warn!(file = ?name, %error, "refused an inbound file");
        let text = format!("file {:?} is refused: {error}", truncate_text(&name));
        let rejection = &Rejection::new(Code::Other, text);
        let message_id = derive_message_id(&("refusal", &self.state.position.identity, key));
        self.outbound.add_status(&message_id, Status::Rejected { own_reference: "", rejection })?;
        self.outbound.flush_file()?;
        self.context.metrics.rejected.inc();
        let directory = self.choose_archive_path("refused")?;
        let result =
            fs::create_dir(&directory).and_then(|()| fs::rename(path, directory.join(&key.1)));
        result.with_context(|| format!("cannot move {}", path.display()))
    }

    /// Points a cancellation at its trade. Rejects a new trade whose `TxId` or common reference is
    /// already that of another pending instruction: one of the two would never settle.
    fn resolve_references(&self, message: &mut InboundMessage, chunk: &mut Chunk) {
        let (tables, own_reference) = (self.state.get_tables(), &message.own_reference);
        let known_key = (tables.keys_by_own_reference.get(own_reference))
            .or_else(|| chunk.keys_by_own_reference.get(own_reference));
        let key = match (&mut message.instruction, known_key) {
            (Ok(Instruction::New(trade)), _) => get_key(trade),
            (Ok(Instruction::Cancel(cancellation)), Some((trade_date, trade_id))) => {
                return cancellation.set_target(*trade_date, trade_id);
            }
            (Ok(Instruction::Cancel(cancellation)), None) => {
                if let Err(rejection) = self.check_unknown_reference(cancellation) {
                    message.instruction = Err(rejection);
                }
                return;
            }
            (Err(_), _) => return,
        };
        let conflict = match (known_key, tables.details.get(&key)) {
            (Some(other), _) if *other != key => {
                format!("TxId already names the pending trade {:?} of {}", other.1, other.0)
            }
            (_, Some(other)) if other.own_reference != *own_reference => {
                format!(
                    "the pending TxId {:?} has the same reference and date",
                    other.own_reference
                )
            }
            _ => {
                if !own_reference.is_empty() {
                    chunk.keys_by_own_reference.insert(own_reference.clone(), key.clone());
                }
                chunk.trade_ids.insert(key.1);
                return;
            }
        };
        message.instruction = Err(Rejection::new(Code::Reference, conflict));
    }

    /// An unknown `TxId` is read as a `trade_id`, but it can also be that of a final trade. So it
    /// must not name a trade that the back office knows by another `TxId`.
    fn check_unknown_reference(&self, cancellation: &Cancellation) -> Result<(), Rejection> {
        let TradeTarget::Id(trade_id) = &cancellation.target else { return Ok(()) };
        let Some(other_reference) = self.state.get_tables().find_own_reference(trade_id) else {
            return Ok(());
        };
        let text = format!(
            "no pending trade has this TxId; it is the common reference of TxId {other_reference:?}"
        );
        Err(Rejection::new(Code::UnknownTrade, text))
    }

    async fn apply_chunk(&mut self, chunk: &mut Chunk) -> anyhow::Result<()> {
        let Chunk { messages, progress, .. } = std::mem::take(chunk);
        if messages.is_empty() {
            return Ok(());
        }
        self.inbound_turn_messages += messages.len();
        self.context.metrics.received.inc_by(messages.len() as u64);
        let outcomes = self.execute_messages(&messages).await?;
        for ((origin, message), outcome) in messages.iter().zip(outcomes) {
            let metrics = &self.context.metrics;
            let is_rejected = matches!(outcome, Outcome::Rejected(_));
            if is_rejected { &metrics.rejected } else { &metrics.accepted }.inc();
            self.send_reply(origin, message, &outcome)?;
        }
        self.state.position.inbound_progress = progress;
        self.commit_step()
    }

    /// Returns an outcome other than `Unanswered` for each message.
    async fn execute_messages(
        &self,
        messages: &[(MessageOrigin, InboundMessage)],
    ) -> anyhow::Result<Vec<Outcome>> {
        let context = &self.context;
        let mut outcomes = Vec::from_iter(messages.iter().map(|(_, it)| match &it.instruction {
            Ok(_) => Outcome::Unanswered(String::new()),
            Err(rejection) => Outcome::Rejected(rejection.clone()),
        }));
        for attempt in 0.. {
            let (instructions, unanswered): (Vec<_>, Vec<_>) = (messages.iter().zip(&mut outcomes))
                .filter(|(_, outcome)| matches!(outcome, Outcome::Unanswered(_)))
                .filter_map(|((_, it), outcome)| Some((it.instruction.as_ref().ok()?, outcome)))
                .unzip();
            context.metrics.unanswered.set(instructions.len() as u64);
            if instructions.is_empty() {
                break;
            }
            if attempt > 0 {
                tokio::time::sleep(UNANSWERED_RETRY_DELAY).await;
            }
            let request = || execute_instructions(&context.client, &context.bic, &instructions);
            let answers = context.retry_request(request).await?;
            unanswered.into_iter().zip(answers).for_each(|(outcome, answer)| *outcome = answer);
        }
        Ok(outcomes)
    }

    fn send_reply(
        &mut self,
        origin: &MessageOrigin,
        message: &InboundMessage,
        outcome: &Outcome,
    ) -> anyhow::Result<()> {
        let own_reference = &message.own_reference;
        let (side, is_free) = match &message.instruction {
            Ok(Instruction::Cancel(cancellation)) => {
                (cancellation.side, cancellation.amount == Some(0))
            }
            _ => (None, false),
        };
        let request_id = message.message_id.as_deref();
        let describe_cancellation =
            |status| Status::Cancellation { request_id, own_reference, side, is_free, status };
        let (status, subject) = match (outcome, &message.instruction) {
            (&Outcome::Accepted { trade_number, batch_id, .. }, Ok(Instruction::New(trade))) => {
                return self.confirm_trade(origin, own_reference, trade, (trade_number, batch_id));
            }
            (
                &Outcome::CancellationRecorded { trade_number },
                Ok(Instruction::Cancel(cancellation)),
            ) => {
                let request = CancellationRequest {
                    request_id: message.message_id.clone(),
                    own_reference: own_reference.clone(),
                    history_epoch: self.state.position.history_epoch,
                };
                for number in self.list_cancelled_numbers(cancellation, trade_number) {
                    self.state.apply_change(Change::SetCancellation(number, request.clone()));
                }
                (describe_cancellation(CancellationStatus::Recorded { trade_number }), "recorded")
            }
            (&Outcome::Cancelled { trade_number }, _) => {
                (describe_cancellation(CancellationStatus::Completed { trade_number }), "cancelled")
            }
            (Outcome::Rejected(rejection), _) if message.is_cancellation => {
                (describe_cancellation(CancellationStatus::Rejected(rejection)), &*rejection.text)
            }
            (Outcome::Rejected(rejection), _) => {
                (Status::Rejected { own_reference, rejection }, &*rejection.text)
            }
            _ => anyhow::bail!("the outcome {outcome:?} does not fit its instruction"),
        };
        let subject = ("reply", &self.state.position.identity, origin, subject);
        self.outbound.add_status(&derive_message_id(&subject), status)
    }

    /// Returns the trades whose final events complete `cancellation`: the children of the trade
    /// `trade_number` if its split has been read, and otherwise that trade.
    fn list_cancelled_numbers(&self, cancellation: &Cancellation, trade_number: u64) -> Vec<u64> {
        let numbers = match &cancellation.target {
            TradeTarget::Id(trade_id) => Vec::from_iter(
                self.state.get_tables().iter_children(trade_id, cancellation.trade_date),
            ),
            TradeTarget::Number(_) => Vec::new(),
        };
        if numbers.is_empty() { vec![trade_number] } else { numbers }
    }

    fn confirm_trade(
        &mut self,
        origin: &MessageOrigin,
        own_reference: &str,
        trade: &NewTrade,
        (trade_number, batch_id): (u64, u64),
    ) -> anyhow::Result<()> {
        let summary = TradeSummary::from_new_trade(trade, trade_number);
        let details = OwnDetails {
            own_reference: own_reference.to_owned(),
            is_face_amount: trade.is_face_amount,
            settlement_date: trade.settlement_date,
        };
        let is_final = batch_id <= self.state.position.settled_batch
            && !self.state.get_tables().trades.contains_key(&trade_number)
            && self
                .state
                .get_tables()
                .iter_children(&summary.trade_id, Some(trade.trade_date))
                .next()
                .is_none();
        let status = if is_final { TradeStatus::AlreadyFinal } else { TradeStatus::Accepted };
        let subject = ("acceptance", &self.state.position.identity, origin, trade_number);
        let status = Status::Trade { trade: &summary, details: &details, status };
        self.outbound.add_status(&derive_message_id(&subject), status)?;
        if !is_final {
            self.state.apply_change(Change::SetDetails(get_key(trade), details));
        }
        Ok(())
    }
}
