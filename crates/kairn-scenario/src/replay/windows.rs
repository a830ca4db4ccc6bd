//! Cuts the rows of `trades.csv` into windows, and packs each into the groups of one log entry.

use std::{collections::BTreeMap, sync::mpsc::SyncSender};

use hashbrown::HashMap;
use kairn_protocol::{BatchId, Command, MemberId, TradeGroup, encode, limits::MAX_GROUP_TRADES};

use super::{ReplayError, send_to_stage, set_up::TRADE_DATE};
use crate::{InputError, Scenario, ScheduledTrade, TradeReader, TradeRecordRow, jobs::Job};

/// The most rows in one log entry. Larger windows make larger groups, but leave the L2 cache.
const MAX_WINDOW_ROWS: usize = 16_384;

/// Consecutive rows of `trades.csv` that are in one batch. There is at least one.
pub(super) struct Window {
    pub(super) batch_id: BatchId,
    pub(super) rows: Vec<TradeRecordRow>,
    /// The indexes of the valid rows, in log order.
    pub(super) log_order: Vec<u32>,
    pub(super) end_byte_offset: u64,
}

/// A window, and the submitter and encoded command of each of its groups, in log order.
pub(super) type PackedWindow = (Window, Vec<(MemberId, Vec<u8>)>);
pub(super) type WindowMessage = Result<Job<PackedWindow>, InputError>;

pub(super) fn read_windows(
    mut reader: TradeReader,
    scenario: &Scenario,
    sender: &SyncSender<WindowMessage>,
) -> Result<(), ReplayError> {
    let member_count = scenario.members.len();
    let send_window = |batch_id, rows: Vec<_>, end_byte_offset| {
        if rows.is_empty() {
            return Ok(());
        }
        let pack = move || {
            let (log_order, groups) = pack_groups(&rows, member_count);
            (Window { batch_id, rows, log_order, end_byte_offset }, groups)
        };
        send_to_stage(sender, Ok(Job::spawn(pack)))
    };
    let (mut batch_id, mut rows) = (BatchId::FIRST, Vec::new());
    while let Some(row) = reader.next() {
        let row = match row {
            Ok(row) => row,
            Err(error) => return send_to_stage(sender, Err(error)),
        };
        let row_batch_id = scenario.compute_batch_id(row.get_time_us() / 1000);
        if row_batch_id != batch_id || rows.len() == MAX_WINDOW_ROWS {
            let next_rows = Vec::with_capacity(rows.len());
            let window_rows = std::mem::replace(&mut rows, next_rows);
            send_window(batch_id, window_rows, reader.get_byte_offset())?;
            batch_id = row_batch_id;
        }
        rows.push(row);
    }
    send_window(batch_id, rows, reader.get_byte_offset())
}

/// Groups the rows by submitter. Each repeat of a trade id of the window goes into a later round
/// of groups, so that the rows with one id keep the order of the file.
fn pack_groups(
    rows: &[TradeRecordRow],
    member_count: usize,
) -> (Vec<u32>, Vec<(MemberId, Vec<u8>)>) {
    let mut buckets: Vec<Vec<(u32, &ScheduledTrade)>> = vec![Vec::new(); member_count];
    let mut repeats = BTreeMap::<_, Vec<_>>::new();
    let mut occurrence_counts = HashMap::<_, u32>::with_capacity(rows.len());
    for (row_index, row) in (0..).zip(rows) {
        if let TradeRecordRow::Valid(trade) = row {
            let count = occurrence_counts.entry(trade.trade_id.as_bytes()).or_default();
            *count += 1;
            let bucket = match *count {
                1 => &mut buckets[trade.submitter.to_index()],
                round => repeats.entry((round, trade.submitter)).or_default(),
            };
            bucket.push((row_index, trade));
        }
    }
    buckets.extend(repeats.into_values());
    let groups = buckets.iter().flat_map(|bucket| bucket.chunks(MAX_GROUP_TRADES)).map(|rows| {
        let trades = rows.iter().map(|(_, trade)| (trade.trade_id.as_bytes(), trade.terms));
        (rows[0].1.submitter, encode(&Command::SubmitTrades(TradeGroup::pack(TRADE_DATE, trades))))
    });
    (buckets.iter().flatten().map(|(row_index, _)| *row_index).collect(), groups.collect())
}
