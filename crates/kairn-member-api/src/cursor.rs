//! A position in the member's events, and the check that it belongs to the current history.

use kairn_member::{Books, MemberNode};
use kairn_protocol::{HistoryEpoch, HistoryEpochId, LogIndex, is_in_history};

use super::{
    error::ApiError,
    types::{ResumePoint, U128},
};

/// Its number has the epoch in the high 64 bits, so until the first restore it is the log index.
#[derive(Clone, Copy)]
pub(super) struct Cursor {
    pub epoch: HistoryEpochId,
    pub log_index: LogIndex,
}

impl From<U128> for Cursor {
    fn from(U128(number): U128) -> Self {
        Self { epoch: HistoryEpochId((number >> 64) as u64), log_index: number as u64 }
    }
}

impl From<Cursor> for U128 {
    fn from(cursor: Cursor) -> Self {
        Self(u128::from(cursor.epoch.0) << 64 | u128::from(cursor.log_index))
    }
}

impl Cursor {
    pub fn from_books(node: &MemberNode, books: &Books) -> Self {
        Self { epoch: node.context().history_epoch, log_index: books.cursor() }
    }

    /// Fails if the caller has read events that are not in the history that consists of `epochs`.
    pub fn check_history(self, epochs: &[HistoryEpoch]) -> Result<(), ApiError> {
        if is_in_history(epochs, self.epoch, self.log_index) {
            return Ok(());
        }
        let later_epochs = epochs.iter().skip_while(|epoch| epoch.id != self.epoch).skip(1);
        let resume = later_epochs.min_by_key(|epoch| epoch.first_index).map(|epoch| ResumePoint {
            cursor: Self { log_index: epoch.first_index.saturating_sub(1), ..self }.into(),
            settled_batch: epoch.last_settled.0,
        });
        Err(ApiError::cursor_abandoned(resume))
    }
}

#[cfg(test)]
mod tests {
    use kairn_protocol::BatchId;

    use super::*;

    #[test]
    fn resumes_at_the_earliest_fork_after_the_cursors_epoch() {
        let epochs = [(0, 0, 0), (7, 100, 9), (8, 50, 4)].map(|(id, first_index, batch_id)| {
            HistoryEpoch { id: HistoryEpochId(id), first_index, last_settled: BatchId(batch_id) }
        });
        let check = |number| Cursor::from(U128(number)).check_history(&epochs);
        assert!(check(49).is_ok() && check(8 << 64 | 500).is_ok());
        let message = check(120).unwrap_err().to_string();
        assert!(
            message.contains("next_cursor is above 49") && message.contains("batch 4"),
            "{message}"
        );
        assert!(check(5 << 64 | 10).unwrap_err().to_string().contains("after=0"));
    }
}
