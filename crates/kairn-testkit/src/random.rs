//! The generator from which all choices of a run are drawn.

use std::{sync::Arc, time::Duration};

use futures::{FutureExt, TryStreamExt, stream::FuturesUnordered};
use parking_lot::{Mutex, MutexGuard};
use rand::{
    RngExt, SeedableRng,
    distr::uniform::{SampleRange, SampleUniform},
    seq::{IteratorRandom, SliceRandom},
};
use rand_chacha::ChaCha8Rng;

/// Clones share one sequence.
#[derive(Clone)]
pub(crate) struct Random(Arc<Mutex<ChaCha8Rng>>);

impl Random {
    pub fn new(seed: u64) -> Self {
        Self(Arc::new(Mutex::new(ChaCha8Rng::seed_from_u64(seed))))
    }

    pub fn lock(&self) -> MutexGuard<'_, ChaCha8Rng> {
        self.0.lock()
    }

    pub fn draw_seed(&self) -> u64 {
        self.0.lock().random()
    }

    pub fn draw_from<T: SampleUniform>(&self, range: impl SampleRange<T>) -> T {
        self.0.lock().random_range(range)
    }

    pub fn draw_bool(&self, probability: f64) -> bool {
        self.0.lock().random_bool(probability)
    }

    /// Returns `None` if `items` is empty. `items` must not draw from this generator.
    pub fn try_choose<T>(&self, items: impl IntoIterator<Item = T>) -> Option<T> {
        items.into_iter().choose(&mut *self.0.lock())
    }

    pub fn choose_item<T>(&self, items: impl IntoIterator<Item = T>) -> T {
        self.try_choose(items).expect("items is not empty")
    }

    pub fn shuffle_items<T>(&self, mut items: Vec<T>) -> Vec<T> {
        items.shuffle(&mut *self.0.lock());
        items
    }

    /// Sleeps for up to `max_duration_ms`, often for much less, and returns for how long.
    pub async fn sleep_randomly(&self, max_duration_ms: u64) -> Duration {
        let max_duration_ms = max_duration_ms.div_ceil(self.choose_item([1, 1, 4, 20]));
        let duration = Duration::from_millis(self.draw_from(1..=max_duration_ms));
        tokio::time::sleep(duration).map(|()| duration).await
    }

    /// Starts a task from `start_task` at random gaps for `duration`, and waits for all.
    pub async fn run_randomly<F: Future<Output = anyhow::Result<()>>>(
        &self,
        duration: Duration,
        max_gap: Duration,
        start_task: impl Fn() -> F,
    ) -> anyhow::Result<()> {
        let draw_next = |time: &Duration| Some(*time + self.draw_from(Duration::ZERO..=max_gap));
        let times = std::iter::successors(draw_next(&Duration::ZERO), draw_next);
        let start_at = |time| tokio::time::sleep(time).then(|()| Box::pin(start_task()));
        FuturesUnordered::from_iter(times.take_while(|time| *time < duration).map(start_at))
            .try_collect()
            .await
    }
}
