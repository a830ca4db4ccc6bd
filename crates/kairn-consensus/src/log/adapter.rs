//! openraft's storage traits.

use std::{
    fmt::Debug,
    io,
    ops::{Bound, RangeBounds},
};

use openraft::{
    LogState, RaftLogReader,
    storage::{IOFlushed, RaftLogStorage},
};
use tokio::time::Instant;

use super::{LogStore, VoteWrite};
use crate::{entry::PAGE_BYTES, raft_types::*};

impl RaftLogReader<Types> for LogStore {
    /// Returns entries without their payloads. openraft calls this, with no bound in bytes, to find
    /// memberships and to apply, and the state machine loads the payloads itself, page by page.
    async fn try_get_log_entries<R: RangeBounds<u64> + Clone + Debug + Send>(
        &mut self,
        range: R,
    ) -> io::Result<Vec<RaftEntry>> {
        let start = match range.start_bound() {
            Bound::Included(&index) => index,
            Bound::Excluded(&index) => index + 1,
            Bound::Unbounded => 0,
        };
        let view = self.lock_view();
        let headers = view.iter_slots(start..).map(|slot| &slot.header);
        let headers = headers.take_while(|header| range.contains(&header.log_id.index));
        Ok(headers.map(|header| to_raft_entry(header, None)).collect())
    }

    /// Returns entries with their payloads, for replication.
    async fn limited_get_log_entries(
        &mut self,
        start: u64,
        end: u64,
    ) -> io::Result<Vec<RaftEntry>> {
        Ok(to_raft_entries(self.read_page(start..end, PAGE_BYTES).await?))
    }

    async fn read_vote(&mut self) -> io::Result<Option<Vote>> {
        let state = self.state.lock();
        Ok(Some(to_raft_vote(state.vote, state.is_vote_committed)))
    }
}

impl RaftLogStorage<Types> for LogStore {
    type LogReader = Self;

    async fn get_log_state(&mut self) -> io::Result<LogState<Types>> {
        let view = self.lock_view();
        Ok(LogState {
            last_purged_log_id: view.get_purged().map(to_raft_log_id),
            last_log_id: view.get_last().map(to_raft_log_id),
        })
    }

    async fn get_log_reader(&mut self) -> Self {
        self.clone()
    }

    async fn save_vote(&mut self, vote: &Vote) -> io::Result<()> {
        let start = Instant::now();
        Self::save_vote(self, get_ballot(vote), vote.committed).await?;
        *self.last_vote_write.lock() = Some(VoteWrite { start, end: Instant::now() });
        Ok(())
    }

    async fn append<I>(&mut self, entries: I, callback: IOFlushed<Types>) -> io::Result<()>
    where
        I: IntoIterator<Item = RaftEntry> + Send,
    {
        let entries = entries.into_iter().map(from_raft_entry).collect();
        Self::append(self, entries, Box::new(move || callback.io_completed(Ok(())))).await
    }

    async fn truncate_after(&mut self, log_id: Option<RaftLogId>) -> io::Result<()> {
        Self::truncate_after(self, log_id.map(from_raft_log_id)).await
    }

    async fn purge(&mut self, log_id: RaftLogId) -> io::Result<()> {
        Self::purge(self, from_raft_log_id(log_id))
    }
}
