//! The open tables of the streams that are being read page by page.
//!
//! The dealer's share of one table fills several pages, and each page refers to earlier tables too.

use std::collections::VecDeque;

use kairn_protocol::StreamId;
use parking_lot::Mutex;

use crate::history::table::EarlierTables;

/// The tables of one stream take up to about 10 MiB.
const MAX_STREAMS: usize = 4;

/// The most recently used stream is first.
#[derive(Default)]
pub(super) struct TableCache(Mutex<VecDeque<(StreamId, EarlierTables)>>);

impl TableCache {
    pub fn take_tables(&self, stream: StreamId) -> EarlierTables {
        let mut streams = self.0.lock();
        let index = streams.iter().position(|(cached, _)| *cached == stream);
        index.and_then(|index| streams.remove(index)).map(|(_, tables)| tables).unwrap_or_default()
    }

    pub fn insert_tables(&self, stream: StreamId, tables: EarlierTables) {
        let mut streams = self.0.lock();
        streams.push_front((stream, tables));
        streams.truncate(MAX_STREAMS);
    }
}
