//! What the channel remembers of pending trades, with its position in the events and the files.
//!
//! Events name a trade only by its number, and the ledger does not have the member's `TxId`, so the
//! channel keeps both. They are stored as a log of changes, with one checksummed frame for each
//! commit. The log is rewritten at each start, and when it has doubled.

use std::{
    collections::{BTreeMap, BTreeSet, HashMap},
    path::{Path, PathBuf},
    sync::Arc,
};

use anyhow::{Context, ensure};
use kairn_platform::{File, FileSystem};
use kairn_protocol::TradeDate;
use serde::{Deserialize, Serialize};

use crate::status::{OwnDetails, TradeSummary};

const FORMAT_MARKER: &[u8] = b"kairn iso20022 state 2\n";
/// The payload's length, the checksum of that, and the payload's checksum.
const FRAME_HEADER_BYTES: usize = 12;
const MIN_REWRITE_BYTES: u64 = 16 << 20;
const REWRITE_FRAME_BYTES: usize = 1 << 20;

pub(super) type TradeKey = (TradeDate, String);

/// The order of the claimed files: the time of the last modification, and the name.
pub(super) type FileKey = (u128, std::ffi::OsString);

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Position {
    /// The network's id and the member's BIC.
    pub identity: (String, String),
    pub cursor: u128,
    pub history_epoch: u64,
    pub settled_batch: u64,
    /// The last claimed file that has replies, and the number of its messages that have one.
    pub inbound_progress: Option<(FileKey, u64)>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct PendingTrade {
    pub summary: TradeSummary,
    pub batch_id: u64,
    pub is_own_submission: bool,
    /// The number of the trade's statuses so far. It makes their message ids distinct and stable.
    pub status_count: u32,
    /// The member's and the counterparty's.
    pub holds: [bool; 2],
    /// The last one that was reported.
    pub wait_reason: String,
}

impl PendingTrade {
    pub fn get_key(&self) -> TradeKey {
        (self.summary.trade_date, self.summary.trade_id.clone())
    }
}

/// A sese.020 that awaits the completion of its cancellation.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct CancellationRequest {
    pub request_id: Option<String>,
    pub own_reference: String,
    /// A restore gives the trade's number to another trade.
    pub history_epoch: u64,
}

/// The order of the variants and their fields is the stored format.
#[derive(Serialize, Deserialize)]
pub(super) enum Change {
    SetPosition(Position),
    SetTrade(PendingTrade),
    SetDetails(TradeKey, OwnDetails),
    SetCancellation(u64, CancellationRequest),
    RemoveTrade(u64),
}

#[derive(Debug, Default, PartialEq)]
pub(super) struct Tables {
    /// By trade number.
    pub trades: BTreeMap<u64, PendingTrade>,
    /// An entry can precede the trade's event.
    pub details: HashMap<TradeKey, OwnDetails>,
    pub keys_by_own_reference: HashMap<String, TradeKey>,
    pub cancellations: HashMap<u64, CancellationRequest>,
    /// The id and date of each split trade, with the number of each of its pending children. They
    /// share its `details`.
    children: BTreeSet<(String, TradeDate, u64)>,
    /// A superset of the dates in `details`.
    trade_dates: BTreeSet<TradeDate>,
    /// The batch and number of each trade whose first batch has not settled.
    unbatched: BTreeSet<(u64, u64)>,
}

impl Tables {
    /// Returns the numbers of the pending children of `trade_id`, of `trade_date` or of any date.
    pub fn iter_children(
        &self,
        trade_id: &str,
        trade_date: Option<TradeDate>,
    ) -> impl Iterator<Item = u64> {
        let first = (trade_id.to_owned(), trade_date.unwrap_or(TradeDate(0)), 0);
        let last = (trade_id.to_owned(), trade_date.unwrap_or(TradeDate(u16::MAX)), u64::MAX);
        self.children.range(first..=last).map(|child| child.2)
    }

    /// Returns the `TxId` of a pending trade that has `trade_id`, on any date.
    pub fn find_own_reference(&self, trade_id: &str) -> Option<&str> {
        let keys = self.trade_dates.iter().map(|date| (*date, trade_id.to_owned()));
        let details = keys.filter_map(|key| self.details.get(&key));
        details.map(|it| it.own_reference.as_str()).find(|it| !it.is_empty())
    }
}

pub(super) struct State {
    /// Each commit stores it.
    pub position: Position,
    tables: Tables,
    uncommitted: Vec<u8>,
    file_system: Arc<dyn FileSystem>,
    path: PathBuf,
    /// It is absent until the first commit, which rewrites the log.
    log: Option<Log>,
}

struct Log {
    file: Arc<dyn File>,
    length: u64,
    rewrite_length: u64,
}

impl State {
    /// Without a file at `path`, the state is empty and has no `identity`.
    pub fn load(file_system: Arc<dyn FileSystem>, path: &Path) -> anyhow::Result<Self> {
        let content = file_system.read_file(path).with_context(|| path.display().to_string())?;
        let (position, tables, uncommitted) = Default::default();
        let mut state =
            Self { position, tables, uncommitted, file_system, path: path.to_owned(), log: None };
        if let Some(content) = content {
            state.replay_log(&content).with_context(|| format!("{} is damaged", path.display()))?;
        }
        Ok(state)
    }

    pub fn get_path(&self) -> &Path {
        &self.path
    }

    pub fn get_tables(&self) -> &Tables {
        &self.tables
    }

    fn replay_log(&mut self, content: &[u8]) -> anyhow::Result<()> {
        let mut rest = content.strip_prefix(FORMAT_MARKER).context("its format is unknown")?;
        while let Some(mut payload) = take_frame(&mut rest)? {
            while !payload.is_empty() {
                let change;
                (change, payload) = postcard::take_from_bytes(payload)?;
                self.update_tables(change);
            }
        }
        ensure!(self.position != Position::default(), "it has no position");
        Ok(())
    }

    /// The change is visible at once, and durable after [`Self::commit`].
    pub fn apply_change(&mut self, change: Change) {
        encode_change(&change, &mut self.uncommitted);
        self.update_tables(change);
    }

    fn update_tables(&mut self, change: Change) {
        let tables = &mut self.tables;
        match change {
            Change::SetPosition(position) => {
                self.position = position;
                self.take_batch_trades(self.position.settled_batch);
            }
            Change::SetTrade(trade) => {
                if trade.batch_id > self.position.settled_batch {
                    tables.unbatched.insert((trade.batch_id, trade.summary.trade_number));
                }
                if trade.summary.is_child {
                    let (trade_date, trade_id) = trade.get_key();
                    tables.children.insert((trade_id, trade_date, trade.summary.trade_number));
                }
                tables.trades.insert(trade.summary.trade_number, trade);
            }
            Change::SetDetails(key, details) => {
                if !details.own_reference.is_empty() {
                    tables.keys_by_own_reference.insert(details.own_reference.clone(), key.clone());
                }
                tables.trade_dates.insert(key.0);
                tables.details.insert(key, details);
            }
            Change::SetCancellation(number, request) => {
                tables.cancellations.insert(number, request);
            }
            Change::RemoveTrade(number) => {
                tables.cancellations.remove(&number);
                let Some(trade) = tables.trades.remove(&number) else { return };
                let key = (trade.summary.trade_date, trade.summary.trade_id);
                if !tables.children.is_empty() {
                    tables.children.remove(&(key.1.clone(), key.0, number));
                    if tables.iter_children(&key.1, Some(key.0)).next().is_some() {
                        return;
                    }
                }
                if let Some(details) = tables.details.remove(&key) {
                    tables.keys_by_own_reference.remove(&details.own_reference);
                }
            }
        }
    }

    /// Records that `batch_id` has settled, and returns the numbers of the trades it acknowledged.
    pub fn take_batch_trades(&mut self, batch_id: u64) -> Vec<u64> {
        self.position.settled_batch = batch_id;
        let later = self.tables.unbatched.split_off(&(batch_id + 1, 0));
        let earlier = std::mem::replace(&mut self.tables.unbatched, later);
        earlier.range((batch_id, 0)..).map(|(_, number)| *number).collect()
    }

    /// After an error, the state must be loaded again.
    pub fn commit(&mut self) -> anyhow::Result<()> {
        let mut payload = std::mem::take(&mut self.uncommitted);
        encode_change(&Change::SetPosition(self.position.clone()), &mut payload);
        let result = match &mut self.log {
            Some(log) if log.length < log.rewrite_length => {
                write_frame(&*log.file, &mut log.length, &payload)
                    .and_then(|()| log.file.sync_data())
            }
            _ => self.rewrite_log(),
        };
        result.with_context(|| format!("cannot write {}", self.path.display()))
    }

    fn rewrite_log(&mut self) -> std::io::Result<()> {
        let mut length = FORMAT_MARKER.len() as u64;
        self.file_system.replace_file_with(&self.path, &mut |file| {
            let Tables { trades, details, cancellations, .. } = &self.tables;
            let changes = std::iter::once(Change::SetPosition(self.position.clone()))
                .chain(trades.values().cloned().map(Change::SetTrade))
                .chain(details.iter().map(|it| Change::SetDetails(it.0.clone(), it.1.clone())))
                .chain(cancellations.iter().map(|it| Change::SetCancellation(*it.0, it.1.clone())));
            file.write_all_at(FORMAT_MARKER, 0)?;
            let mut payload = Vec::new();
            for change in changes {
                encode_change(&change, &mut payload);
                if payload.len() >= REWRITE_FRAME_BYTES {
                    write_frame(file, &mut length, &std::mem::take(&mut payload))?;
                }
            }
            write_frame(file, &mut length, &payload)?;
            // Only the last frame may be torn, so damage to those above is detected.
            write_frame(file, &mut length, &[])
        })?;
        let file = self.file_system.open_file(&self.path)?;
        self.log = Some(Log { file, length, rewrite_length: MIN_REWRITE_BYTES.max(2 * length) });
        Ok(())
    }
}

fn encode_change(change: &Change, payload: &mut Vec<u8>) {
    postcard::to_extend(change, payload).expect("the output is memory");
}

fn write_frame(file: &dyn File, offset: &mut u64, payload: &[u8]) -> std::io::Result<()> {
    let length = u32::try_from(payload.len()).map_err(std::io::Error::other)?.to_le_bytes();
    let checksums = [crc32c::crc32c(&length), crc32c::crc32c(payload)].map(u32::to_le_bytes);
    let frame = [&length, checksums.as_flattened(), payload].concat();
    file.write_all_at(&frame, *offset)?;
    *offset += frame.len() as u64;
    Ok(())
}

/// Returns `None` at the end of the log, or at a last frame that a crash left incomplete.
fn take_frame<'a>(rest: &mut &'a [u8]) -> anyhow::Result<Option<&'a [u8]>> {
    let Some((header, body)) = rest.split_first_chunk::<FRAME_HEADER_BYTES>() else {
        return Ok(None);
    };
    let [length, length_checksum, checksum] =
        std::array::from_fn(|index| u32::from_le_bytes(header.as_chunks().0[index]));
    if crc32c::crc32c(&header[..4]) != length_checksum {
        ensure!(body.iter().all(|byte| *byte == 0), "a frame's length has a wrong checksum");
        return Ok(None);
    }
    let Some((payload, later)) = body.split_at_checked(length as usize) else { return Ok(None) };
    let is_intact = crc32c::crc32c(payload) == checksum;
    ensure!(is_intact || later.is_empty(), "a frame has a wrong checksum");
    *rest = later;
    Ok(is_intact.then_some(payload))
}

#[cfg(test)]
mod tests {
    use kairn_platform::Environment;

    use super::*;
    use crate::Side;

    fn load_state(path: &Path) -> anyhow::Result<State> {
        State::load(Environment::from_system().file_system, path)
    }

    fn add_trade(state: &mut State, trade_number: u64, batch_id: u64) {
        let summary = TradeSummary {
            trade_number,
            trade_id: format!("T{trade_number}"),
            trade_date: TradeDate(20_826),
            side: Side::Buy,
            counterparty: "BANKFRPP".to_owned(),
            isin: "DE0007164600".to_owned(),
            quantity: 1,
            amount: 10,
            settlement_date: None,
            is_child: false,
        };
        let (holds, wait_reason) = Default::default();
        let trade = PendingTrade {
            summary,
            batch_id,
            is_own_submission: true,
            status_count: 0,
            holds,
            wait_reason,
        };
        let details =
            OwnDetails { own_reference: format!("OWN{trade_number}"), ..Default::default() };
        state.apply_change(Change::SetDetails(trade.get_key(), details));
        state.apply_change(Change::SetTrade(trade));
        state.position.cursor += 1;
        state.commit().unwrap();
    }

    #[test]
    fn restores_committed_changes_and_forgets_final_trades() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("state");
        let mut state = load_state(&path).unwrap();
        [(1, 1), (2, 1), (3, 2)].into_iter().for_each(|it| add_trade(&mut state, it.0, it.1));
        assert_eq!(state.take_batch_trades(1), [1, 2]);
        state.apply_change(Change::RemoveTrade(1));
        state.commit().unwrap();
        // The first load replays appended frames, and the second a rewritten log.
        for _ in 0..2 {
            let mut loaded = load_state(&path).unwrap();
            assert_eq!((&loaded.position, &loaded.tables), (&state.position, &state.tables));
            loaded.commit().unwrap();
        }
        assert_eq!((state.tables.details.len(), state.tables.keys_by_own_reference.len()), (2, 2));
        assert_eq!(load_state(&path).unwrap().take_batch_trades(2), [3]);
    }

    #[test]
    fn drops_a_torn_last_frame_and_refuses_earlier_damage() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("state");
        let mut state = load_state(&path).unwrap();
        add_trade(&mut state, 1, 1);
        let first_length = std::fs::read(&path).unwrap().len();
        add_trade(&mut state, 2, 1);
        let content = std::fs::read(&path).unwrap();
        for length in first_length..content.len() {
            std::fs::write(&path, &content[..length]).unwrap();
            let loaded = load_state(&path).unwrap();
            assert_eq!((loaded.position.cursor, loaded.tables.trades.len()), (1, 1), "{length}");
        }
        for index in 0..first_length {
            let mut damaged = content.clone();
            damaged[index] ^= 1;
            std::fs::write(&path, damaged).unwrap();
            assert!(load_state(&path).is_err(), "{index}");
        }
    }
}
