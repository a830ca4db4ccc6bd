//! The runs of one date with their locator, and their loading from files.

use std::{sync::Arc, thread};

use super::{
    entry::Layout,
    file::{Header, Run},
    locator::{Locator, Shard},
};
use crate::{Result, StoredFile};

/// The least number of runs whose summaries are in memory together.
const MIN_RUNS_PER_LOAD: usize = 64;
/// Each load copies the locator. The summaries of one take 3 bytes a key, divided by this.
const MAX_LOAD_COUNT: usize = 5;
/// Fewer keys are loaded on the calling thread.
const MIN_PARALLEL_KEYS: usize = 1 << 16;

#[derive(Default)]
pub(super) struct Runs {
    pub runs: Vec<Arc<Run>>,
    pub locator: Locator,
}

/// Calls `function` on `thread_count` parts of `items` together, each with the index of its first item.
fn map_parts<T: Send, R: Send>(
    items: &mut [T],
    thread_count: usize,
    function: impl Fn(usize, &mut [T]) -> R + Sync,
) -> Vec<R> {
    if thread_count == 1 {
        return vec![function(0, items)];
    }
    let (part_length, function) = (items.len().div_ceil(thread_count), &function);
    thread::scope(|scope| {
        let parts = (0..).step_by(part_length).zip(items.chunks_mut(part_length));
        let threads = parts.map(|(start, part)| scope.spawn(move || function(start, part)));
        let threads = Vec::from_iter(threads).into_iter();
        threads.map(|thread| thread.join().expect("loading runs panicked")).collect()
    })
}

impl Runs {
    /// Reads the summaries of `files`, which are all runs of a date in order.
    pub fn load(
        layout: Layout,
        files: &[(Header, StoredFile)],
        thread_count: usize,
    ) -> Result<Self> {
        if files.is_empty() {
            return Ok(Self::default());
        }
        let is_small = files.len() * layout.get_run_length() < MIN_PARALLEL_KEYS;
        let thread_count = if is_small { 1 } else { thread_count };
        let mut loaded = Self { runs: Vec::new(), locator: Locator::new(layout, files.len()) };
        let load_length = MIN_RUNS_PER_LOAD.max(files.len().div_ceil(MAX_LOAD_COUNT));
        let mut summaries = vec![Vec::new(); load_length];
        let prefetch_load = |start: usize| {
            let files = files.iter().skip(start).take(load_length);
            files.for_each(|(header, stored)| header.prefetch_summary(stored));
        };
        prefetch_load(0);
        for files in files.chunks(load_length) {
            let first_run = loaded.runs.len();
            let parts = map_parts(&mut summaries[..files.len()], thread_count, |start, part| {
                let runs = files[start..].iter().cloned().zip(part);
                let runs =
                    runs.map(|((header, stored), summary)| Run::open(header, stored, summary));
                runs.map(|run| run.map(Arc::new)).collect::<Result<Vec<_>>>()
            });
            for part in parts {
                loaded.runs.extend(part?);
            }
            // With a cold page cache, the disk then reads during the merging.
            prefetch_load(loaded.runs.len());
            let Self { runs, locator } = &mut loaded;
            map_parts(&mut locator.shards, thread_count, |first_shard, shards| {
                add_summaries((first_shard, shards), (first_run, &runs[first_run..]), &summaries)
            });
        }
        Ok(loaded)
    }
}

/// Adds the fingerprints of `runs` to `shards`. Each comes with the number of its first element.
fn add_summaries(
    (first_shard, shards): (usize, &mut [Shard]),
    (first_run, runs): (usize, &[Arc<Run>]),
    summaries: &[Vec<u8>],
) {
    let mut keys = Vec::new();
    for (number, shard) in (first_shard..).zip(shards) {
        keys.clear();
        for ((run_number, run), summary) in (first_run..).zip(runs).zip(summaries) {
            keys.extend(run.get_fingerprints(summary, number).iter().map(|it| (*it, run_number)));
        }
        *shard = shard.grow(&keys);
    }
}
