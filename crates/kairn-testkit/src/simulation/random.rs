//! The generator from which all choices of a run are drawn.

use std::sync::Arc;

use parking_lot::Mutex;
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
}
