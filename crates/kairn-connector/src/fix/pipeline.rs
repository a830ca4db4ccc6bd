//! Turns a session's application messages into their answers, in order.
//!
//! Several requests to the member API run at once, since each waits for the network. An instruction
//! waits until every earlier one for the same trade has its answer, so none overtakes another, and a
//! repeat after a crash cannot reorder them.

use std::{
    collections::{HashSet, VecDeque},
    hash::{BuildHasher, RandomState},
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use futures::{StreamExt, stream::FuturesOrdered};
use kairn_member_api::ApiClientError;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, sleep_until};
use tokio_util::task::AbortOnDropHandle;

use super::{
    acknowledgement::{create_acknowledgement, find_session_reject},
    codec::Message,
    report::read_report,
    store::Answer,
};
use crate::{Instruction, Outcome, TradeMapper, channel::ChannelContext, execute_instructions};

/// The driver stops reading at this much unanswered input, which is about 40,000 reports.
const MAX_UNANSWERED_BYTES: usize = 12 << 20;
const MAX_BATCH_MESSAGES: usize = 2000;
const MAX_RUNNING_BATCHES: usize = 32;
/// The least time between two batches. After a pause, a report is submitted at once.
const BATCH_INTERVAL: Duration = Duration::from_millis(1);
const INVALID_REQUEST_DELAY: Duration = Duration::from_secs(1);

struct Entry {
    frame: Bytes,
    /// The instruction, or the answer to a message that has none.
    content: Result<Instruction, Answer>,
    /// A hash of the trade's id. A collision only delays an instruction.
    trade_key: Option<u64>,
}

pub struct Pipeline {
    context: Arc<ChannelContext>,
    mapper: TradeMapper,
    ignored_tags: Vec<u32>,
    hasher: RandomState,
    waiting: VecDeque<Entry>,
    running: FuturesOrdered<AbortOnDropHandle<(Vec<Entry>, Vec<Answer>)>>,
    running_keys: HashSet<u64>,
    unanswered_bytes: usize,
    next_batch_time: Instant,
}

impl Pipeline {
    pub fn new(context: ChannelContext, ignored_tags: Vec<u32>) -> Self {
        Self {
            mapper: TradeMapper::new(&context.bic, &context.currency, &context.accounts),
            context: Arc::new(context),
            ignored_tags,
            hasher: RandomState::new(),
            waiting: VecDeque::new(),
            running: FuturesOrdered::new(),
            running_keys: HashSet::new(),
            unanswered_bytes: 0,
            next_batch_time: Instant::now(),
        }
    }

    pub fn is_full(&self) -> bool {
        self.unanswered_bytes >= MAX_UNANSWERED_BYTES
    }

    pub fn push_message(&mut self, frame: Bytes) {
        let message = Message::parse(&frame);
        let today = self.context.get_today();
        let content = match find_session_reject(&message) {
            Some(reject) => Err(reject),
            None => read_report(&message, &self.mapper, &self.ignored_tags, today)
                .map_err(|it| create_acknowledgement(&message, &Outcome::Rejected(it))),
        };
        let trade_key = content.is_ok().then(|| self.hasher.hash_one(message.find_value(880)));
        self.unanswered_bytes += frame.len();
        self.waiting.push_back(Entry { frame, content, trade_key });
    }

    /// Returns the answers to the oldest messages. It is cancel-safe. The caller must store them
    /// before the next call, which starts the instructions that waited for them.
    pub async fn wait_for_answers(&mut self) -> Vec<Answer> {
        loop {
            if self.can_start_batch() && self.next_batch_time <= Instant::now() {
                self.start_batch();
            }
            let can_start_batch = self.can_start_batch();
            tokio::select! {
                Some(result) = self.running.next() => {
                    let (entries, answers) = result.expect("a batch is never aborted");
                    for entry in entries {
                        self.unanswered_bytes -= entry.frame.len();
                        entry.trade_key.inspect(|key| _ = self.running_keys.remove(key));
                    }
                    return answers;
                }
                () = sleep_until(self.next_batch_time), if can_start_batch => {}
                else => std::future::pending().await,
            }
        }
    }

    fn can_start_batch(&self) -> bool {
        let is_unblocked =
            |it: &Entry| it.trade_key.is_none_or(|it| !self.running_keys.contains(&it));
        self.running.len() < MAX_RUNNING_BATCHES && self.waiting.front().is_some_and(is_unblocked)
    }

    fn start_batch(&mut self) {
        let entry_count = (self.waiting.iter().take(MAX_BATCH_MESSAGES))
            .take_while(|entry| entry.trade_key.is_none_or(|key| self.running_keys.insert(key)))
            .count();
        let entries: Vec<_> = self.waiting.drain(..entry_count).collect();
        let context = self.context.clone();
        self.running.push_back(AbortOnDropHandle::new(tokio::spawn(async move {
            let answers = answer_entries(&context, &entries).await;
            (entries, answers)
        })));
        self.next_batch_time = Instant::now() + BATCH_INTERVAL;
    }
}

async fn answer_entries(context: &ChannelContext, entries: &[Entry]) -> Vec<Answer> {
    let instructions: Vec<_> = entries.iter().flat_map(|entry| &entry.content).collect();
    let outcomes = execute_until_answered(context, &instructions).await;
    let accepted_count = outcomes.iter().filter(|it| !matches!(it, Outcome::Rejected(_))).count();
    context.metrics.accepted.inc_by(accepted_count as u64);
    context.metrics.rejected.inc_by((entries.len() - accepted_count) as u64);
    let mut outcomes = outcomes.iter();
    let answers = entries.iter().map(|entry| match &entry.content {
        Err(answer) => answer.clone(),
        Ok(_) => {
            let outcome = outcomes.next().expect("each instruction has an outcome");
            create_acknowledgement(&Message::parse(&entry.frame), outcome)
        }
    });
    answers.collect()
}

/// Returns no [`Outcome::Unanswered`]. No error becomes a rejection, since an earlier attempt may
/// have applied.
async fn execute_until_answered(
    context: &ChannelContext,
    instructions: &[&Instruction],
) -> Vec<Outcome> {
    let outcomes = Mutex::new(vec![Outcome::Unanswered(String::new()); instructions.len()]);
    let execute_unanswered = || async {
        let indexes = list_unanswered(&outcomes.lock());
        let selected: Vec<_> = indexes.iter().map(|index| instructions[*index]).collect();
        let results = execute_instructions(&context.client, &context.bic, &selected).await?;
        let (mut outcomes, mut result) = (outcomes.lock(), Ok(()));
        for (index, outcome) in indexes.into_iter().zip(results) {
            if let Outcome::Unanswered(reason) = &outcome {
                result = Err(ApiClientError::Transport(reason.clone()));
            }
            outcomes[index] = outcome;
        }
        result
    };
    while let Err(error) = context.retry_request(execute_unanswered).await {
        tracing::error!(%error, "the member node refuses a request; repeating it");
        context.metrics.failing_requests.inc();
        sleep(INVALID_REQUEST_DELAY).await;
        context.metrics.failing_requests.dec();
    }
    outcomes.into_inner()
}

fn list_unanswered(outcomes: &[Outcome]) -> Vec<usize> {
    (0..outcomes.len()).filter(|index| matches!(outcomes[*index], Outcome::Unanswered(_))).collect()
}
