//! Cuts a scenario's rows into windows, and packs each into the commands of a few log entries.

use std::sync::{Mutex, mpsc::SyncSender};

use bytes::Bytes;
use hashbrown::HashMap;
use kairn_protocol::{
    AgreementMode, BatchId, Capability, MemberId, Rules, limits::MAX_GROUP_TRADES,
};

use super::{
    commands::{build_group, encode_payload},
    error::{ReplayError, send_to_stage},
    matches::FirstSubmissions,
};
use crate::{
    InputError, Scenario, ScenarioEvent, ScenarioRow, ScheduledInstruction, ScheduledTrade,
    TradeRecordRow, jobs::Job,
};

/// The most rows in one log entry. Larger windows make larger groups, but leave the L2 cache.
const MAX_WINDOW_ROWS: usize = 16_384;
const MAX_ENTRY_EVENTS: usize = 4096;
const ROWS_PER_LOCK: usize = 1024;
/// The round of the matches by number, which follow all other rows of their phase.
const MATCH_ROUND: u16 = u16::MAX;

/// Consecutive rows of `trades.csv` that are in one batch.
pub(super) struct Window {
    pub(super) rows: Vec<TradeRecordRow>,
    /// The indexes of the valid rows, in log order.
    pub(super) log_order: Vec<u32>,
}

/// Up to three log entries. An instruction needs the number of an earlier row's trade, so it is in a later phase.
#[derive(Default)]
pub(super) struct Phase {
    pub(super) instructions: Vec<ScheduledInstruction>,
    /// The submitter and encoded command of each group that follows `instructions`, in log order.
    pub(super) groups: Vec<(MemberId, Bytes)>,
    /// The rows of each group that follows `groups`, and matches trades by their numbers.
    pub(super) match_groups: Vec<Vec<ScheduledTrade>>,
}

pub(super) enum BatchPart {
    Events(Vec<ScenarioEvent>),
    /// It has at least one phase.
    Trades(Job<(Window, Vec<Phase>)>),
}

pub(super) type WindowMessage = Result<(BatchId, BatchPart), InputError>;

/// The rows of the collecting batch that are not yet sent.
struct Collector<'a> {
    sender: &'a SyncSender<WindowMessage>,
    rules: Rules,
    batch_id: BatchId,
    rows: Vec<TradeRecordRow>,
    /// For each of `rows`: whether to send it as a match by number.
    match_flags: Vec<bool>,
    /// Each with the number of `rows` that precede it.
    instructions: Vec<(usize, ScheduledInstruction)>,
    events: Vec<ScenarioEvent>,
}

impl Collector<'_> {
    fn send_window(&mut self) -> Result<(), ReplayError> {
        if self.rows.is_empty() && self.instructions.is_empty() {
            return Ok(());
        }
        let next_rows = Vec::with_capacity(self.rows.len());
        let rows = std::mem::replace(&mut self.rows, next_rows);
        let instructions = std::mem::take(&mut self.instructions);
        let (rules, match_flags) = (self.rules, std::mem::take(&mut self.match_flags));
        let pack = move || {
            let (log_order, phases) = pack_phases(rules, &rows, &match_flags, instructions);
            (Window { rows, log_order }, phases)
        };
        send_to_stage(self.sender, Ok((self.batch_id, BatchPart::Trades(Job::spawn(pack)))))
    }

    fn send_events(&mut self) -> Result<(), ReplayError> {
        if self.events.is_empty() {
            return Ok(());
        }
        let events = BatchPart::Events(std::mem::take(&mut self.events));
        send_to_stage(self.sender, Ok((self.batch_id, events)))
    }
}

/// Earlier rules would settle another trade than the row describes.
#[inline]
fn check_rules(rules: Rules, row: &ScenarioRow) -> Result<(), InputError> {
    let (file_name, trade_id) = match row {
        _ if rules.has(Capability::BusinessDay) => return Ok(()),
        ScenarioRow::Instruction(it) if it.is_split() || it.part.is_some() => {
            ("events.csv", it.trade_id)
        }
        ScenarioRow::Trade(TradeRecordRow::Valid(it)) if !it.optional_terms.is_plain() => {
            ("trades.csv", it.trade_id)
        }
        _ => return Ok(()),
    };
    let cause = format!("trade {trade_id} has optional terms or a split, which rules {rules} lack");
    Err(InputError::new(file_name, None, cause))
}

/// Holds `quiet_lock` while `rows` does any work.
pub(super) fn read_windows(
    mut rows: impl Iterator<Item = Result<ScenarioRow, InputError>>,
    scenario: &Scenario,
    rules: Rules,
    sender: &SyncSender<WindowMessage>,
    quiet_lock: &Mutex<()>,
) -> Result<(), ReplayError> {
    let mut collector = Collector {
        sender,
        rules,
        batch_id: BatchId::FIRST,
        rows: Vec::new(),
        match_flags: Vec::new(),
        instructions: Vec::new(),
        events: Vec::new(),
    };
    let matches_by_number = rules.has(Capability::OrderedStreams)
        && scenario.settings.agreements == AgreementMode::Matched;
    let mut first_submissions = FirstSubmissions::default();
    let read_chunk = || {
        let _guard = quiet_lock.lock();
        let mut chunk = Vec::with_capacity(ROWS_PER_LOCK);
        chunk.extend(rows.by_ref().take(ROWS_PER_LOCK));
        (!chunk.is_empty()).then_some(chunk)
    };
    for row in std::iter::from_fn(read_chunk).flatten() {
        let row = match row.and_then(|row| check_rules(rules, &row).map(|()| row)) {
            Ok(row) => row,
            Err(error) => return send_to_stage(sender, Err(error)),
        };
        let batch_id = scenario.compute_batch_id(row.get_time_ms());
        if batch_id != collector.batch_id {
            collector.send_events()?;
            collector.send_window()?;
            collector.batch_id = batch_id;
        }
        match row {
            ScenarioRow::Event(event) => collector.events.push(event),
            // What follows a split may name its children, and what precedes it may cancel it with a predecessor.
            ScenarioRow::Instruction(it) if it.is_split() => {
                collector.send_window()?;
                collector.instructions.push((0, it));
                collector.send_window()?;
            }
            ScenarioRow::Instruction(it) => collector.instructions.push((collector.rows.len(), it)),
            ScenarioRow::Trade(row) => {
                let mut is_match = false;
                if let TradeRecordRow::Valid(trade) = &row {
                    collector
                        .instructions
                        .extend(trade.to_hold().map(|it| (collector.rows.len(), it)));
                    is_match = matches_by_number && first_submissions.record_row(trade);
                }
                collector.match_flags.push(is_match);
                collector.rows.push(row);
            }
        }
        if collector.rows.len().max(collector.instructions.len()) >= MAX_WINDOW_ROWS {
            collector.send_window()?;
        }
        if collector.events.len() == MAX_ENTRY_EVENTS {
            collector.send_events()?;
        }
    }
    collector.send_events()?;
    collector.send_window()
}

/// Groups the rows by submitter, and keeps the order of the file among all that has one trade id:
/// each repeat of an id goes into a later round of groups, and an instruction that follows a row
/// into a later phase. So does a row that follows a match by number. A row with `after` also keeps its
/// order among all that has its predecessor's id.
fn pack_phases(
    rules: Rules,
    rows: &[TradeRecordRow],
    match_flags: &[bool],
    instructions: Vec<(usize, ScheduledInstruction)>,
) -> (Vec<u32>, Vec<Phase>) {
    let mut phases = vec![Phase::default()];
    // By trade id: its phase, and its number of rows in that phase.
    let mut positions = HashMap::<&[u8], (u16, u16)>::with_capacity(rows.len());
    // The phase, round, submitter and index of each valid row, in 16 bits each.
    let mut keys = Vec::<u64>::with_capacity(rows.len());
    let mut instructions = instructions.iter().peekable();
    for row_index in 0..=rows.len() {
        while let Some((_, instruction)) = instructions.next_if(|it| it.0 == row_index) {
            let (phase, round) = positions.entry(instruction.trade_id.as_bytes()).or_default();
            *phase += u16::from(std::mem::take(round) > 0);
            phases.resize_with(phases.len().max(usize::from(*phase) + 1), Phase::default);
            phases[usize::from(*phase)].instructions.push(*instruction);
        }
        if let Some(TradeRecordRow::Valid(trade)) = rows.get(row_index) {
            let after = trade.optional_terms.after.as_ref().map(|it| it.as_bytes());
            let earliest = after.and_then(|id| positions.get(id).copied()).unwrap_or_default();
            let position = positions.entry(trade.trade_id.as_bytes()).or_default();
            *position = earliest.max(*position);
            let (phase, round) = position;
            if *round == MATCH_ROUND {
                (*phase, *round) = (*phase + 1, 0);
                phases.resize_with(phases.len().max(usize::from(*phase) + 1), Phase::default);
            }
            *round =
                if match_flags.get(row_index) == Some(&true) { MATCH_ROUND } else { *round + 1 };
            let fields = [*phase, *round, trade.submitter.0, row_index as u16];
            keys.push(fields.into_iter().fold(0, |key, field| key << 16 | u64::from(field)));
            if let Some(id) = after {
                positions.insert(id, (fields[0], fields[1]));
            }
        }
    }
    keys.sort_unstable();
    let get_trade = |key: &u64| -> &ScheduledTrade {
        let TradeRecordRow::Valid(trade) = &rows[usize::from(*key as u16)] else {
            unreachable!("only a valid row has a key")
        };
        trade
    };
    let buckets = keys.chunk_by(|left, right| left >> 16 == right >> 16);
    for group in buckets.flat_map(|bucket| bucket.chunks(MAX_GROUP_TRADES)) {
        let (phase, trades) = (&mut phases[(group[0] >> 48) as usize], group.iter().map(get_trade));
        if (group[0] >> 32) as u16 == MATCH_ROUND {
            phase.match_groups.push(trades.copied().collect());
        } else {
            let payload = encode_payload(rules, &build_group(rules, trades));
            phase.groups.push((get_trade(&group[0]).submitter, payload));
        }
    }
    (keys.iter().map(|key| u32::from(*key as u16)).collect(), phases)
}
