//! The progress of the searches for a trade's batch, so that a repeated query continues one.

use std::{collections::VecDeque, ops::Range};

use kairn_protocol::TradeNumber;
use parking_lot::Mutex;

const MAX_UNFINISHED_SEARCHES: usize = 64;

/// One principal's latest searches that have taken more than a step, with the batches that remain.
#[derive(Default)]
pub(super) struct UnfinishedSearches(Mutex<VecDeque<(TradeNumber, Range<u64>)>>);

impl UnfinishedSearches {
    pub(super) fn get_batches(&self, number: TradeNumber) -> Option<Range<u64>> {
        self.0.lock().iter().find(|search| search.0 == number).map(|search| search.1.clone())
    }

    pub(super) fn store_batches(&self, number: TradeNumber, batches: Range<u64>) {
        let mut searches = self.0.lock();
        searches.retain(|search| search.0 != number);
        searches.truncate(MAX_UNFINISHED_SEARCHES - 1);
        searches.push_front((number, batches));
    }
}
