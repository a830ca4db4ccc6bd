//! The encoded submissions of some members, in time order. They are generated ahead on another
//! thread, so that generating them does not count as latency.

use std::{
    cmp::Reverse,
    collections::BinaryHeap,
    sync::{Arc, mpsc},
};

use kairn_protocol::{MemberId, TradeId, TradeRow, encode_into};

use crate::{RunPlan, plan::TradeIterator};

const CHUNK_SUBMISSIONS: usize = 256;
/// About 12 MB, which holds the whole run of most members.
const MAX_CHUNKS: usize = 1024;

#[derive(Clone, Copy)]
pub struct Submission {
    pub time_us: u64,
    /// The index in the `members` of [`Schedule::generate`].
    pub member_index: u16,
    length: u16,
}

#[derive(Default)]
struct Chunk {
    submissions: Vec<Submission>,
    bytes: Vec<u8>,
}

pub struct Schedule {
    chunks: mpsc::Receiver<Chunk>,
    chunk: Chunk,
    index: usize,
    byte_offset: usize,
}

impl Schedule {
    /// Returns when the buffer is full, or holds every submission that is due during the load.
    pub fn generate(plan: Arc<RunPlan>, members: Vec<MemberId>) -> Self {
        let (sender, chunks) = mpsc::sync_channel(MAX_CHUNKS);
        let (ready_sender, ready) = mpsc::channel();
        std::thread::spawn(move || {
            for (index, chunk) in (1..).zip(generate_chunks(&plan, &members)) {
                if sender.send(chunk).is_err() {
                    return;
                }
                if index == MAX_CHUNKS {
                    let _ = ready_sender.send(());
                }
            }
        });
        // It is an error if the thread has already ended.
        let _ = ready.recv();
        Self { chunks, chunk: Chunk::default(), index: 0, byte_offset: 0 }
    }

    pub fn peek_submission(&mut self) -> Option<Submission> {
        if self.index == self.chunk.submissions.len() {
            (self.chunk, self.index, self.byte_offset) = (self.chunks.recv().ok()?, 0, 0);
        }
        Some(self.chunk.submissions[self.index])
    }

    /// Returns the bytes of the submission that [`Self::peek_submission`] returned, and advances.
    pub fn take_bytes(&mut self) -> &[u8] {
        let length = usize::from(self.chunk.submissions[self.index].length);
        (self.index, self.byte_offset) = (self.index + 1, self.byte_offset + length);
        &self.chunk.bytes[self.byte_offset - length..self.byte_offset]
    }
}

/// Returns the trades that `members` submit, as several iterators in time order.
fn list_sources(plan: &RunPlan, members: &[MemberId]) -> Vec<TradeIterator> {
    let mut sources = Vec::from_iter(members.iter().map(|member| plan.iter_trades(*member)));
    // With `--matched`, the counterparty submits each trade when it receives it, and so has no
    // schedule. The floor has no events, and sends both submissions at the trade's time.
    if plan.is_matched() {
        let members: Arc<[_]> = members.into();
        for submitter in plan.scenario.iter_member_ids() {
            let members = members.clone();
            let received = plan.iter_trades(submitter);
            let received =
                received.filter(move |it| members.binary_search(&it.terms.counterparty).is_ok());
            sources.push(Box::new(received.map(|trade| trade.to_counterparty_row())));
        }
    }
    sources
}

/// `members` must be in ascending order.
fn generate_chunks(plan: &RunPlan, members: &[MemberId]) -> impl Iterator<Item = Chunk> {
    // A backlog that precedes the load counts in no latency, so it is not sent.
    let period_us = plan.get_measured_period_us();
    let mut sources =
        Vec::from_iter(list_sources(plan, members).into_iter().map(Iterator::peekable));
    let mut next_times: BinaryHeap<_> = (sources.iter_mut().enumerate())
        .filter_map(|(index, source)| Some(Reverse((source.peek()?.time_us, index))))
        .collect();
    let mut previous_ids: Vec<Option<TradeId>> = vec![None; members.len()];
    std::iter::from_fn(move || {
        let mut chunk = Chunk::default();
        while chunk.submissions.len() < CHUNK_SUBMISSIONS
            && let Some(Reverse((time_us, index))) = next_times.pop()
            && time_us < period_us.end
        {
            let trade = sources[index].next().expect("the source was peeked");
            next_times.extend(sources[index].peek().map(|next| Reverse((next.time_us, index))));
            let Some(time_us) = time_us.checked_sub(period_us.start) else { continue };
            let member_index = members.binary_search(&trade.submitter).expect("a local submitter");
            // A real group stores the common prefix of its ids once.
            let previous_id = previous_ids[member_index].replace(trade.trade_id);
            let (id, previous) = (trade.trade_id.as_bytes(), previous_id.iter());
            let pairs = previous.flat_map(TradeId::as_bytes).zip(id);
            let id_suffix = &id[pairs.take_while(|(left, right)| left == right).count()..];
            let start = chunk.bytes.len();
            encode_into(&TradeRow { id_suffix, terms: trade.terms }, &mut chunk.bytes);
            let length = (chunk.bytes.len() - start) as u16;
            chunk.submissions.push(Submission {
                time_us,
                member_index: member_index as u16,
                length,
            });
        }
        (!chunk.submissions.is_empty()).then_some(chunk)
    })
}
