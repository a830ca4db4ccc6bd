//! The ids of the latest submissions, which a delayed cancellation must not apply to.

use std::collections::VecDeque;

use rustc_hash::FxHashSet;

use crate::request_order::{Position, TradeSubject};

/// The oldest submissions are evicted above this size, in units of one id.
const MAX_SIZE: usize = 1 << 20;
/// The memory of a submission without its ids, in the same units.
const SUBMISSION_SIZE: usize = 8;

pub(crate) struct RecordedSubmission {
    /// When the request began.
    pub start: Position,
    /// When it was recorded. It follows `start`, and that of each earlier record.
    pub end: Position,
    pub trades: Vec<TradeSubject>,
}

#[derive(Default)]
pub(crate) struct RecentSubmissions {
    submissions: VecDeque<RecordedSubmission>,
    size: usize,
}

impl RecentSubmissions {
    pub fn push(&mut self, submission: RecordedSubmission) {
        self.size += SUBMISSION_SIZE + submission.trades.len();
        self.submissions.push_back(submission);
        while self.size > MAX_SIZE
            && let Some(oldest) = self.submissions.pop_front()
        {
            self.size -= SUBMISSION_SIZE + oldest.trades.len();
        }
    }

    /// Returns the trades of the submissions that began after `position`.
    pub fn collect_later_trades(&self, position: Position) -> FxHashSet<TradeSubject> {
        let recent = self.submissions.iter().rev().take_while(|it| it.end > position);
        recent.filter(|it| it.start > position).flat_map(|it| &it.trades).copied().collect()
    }
}
