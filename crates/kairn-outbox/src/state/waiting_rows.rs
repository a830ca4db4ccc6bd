//! Compares rows with the trades that the ledger has accepted already.
//!
//! A row with such a trade's date and id adds no trade, so it needs no quota and goes first. If it conflicts, the
//! trade must not settle while the row waits, so the control stream disputes it under the row's version.
//!
//! A row meets the counterparty's notice if that comes later. For an earlier trade, the owner looks up each row that
//! has waited in the books, once.

use std::collections::BTreeMap;

use kairn_protocol::{
    Command, CommandFields, InstructionOutcome, Outcome, Receipt, RecordedCommand, RequestVersion,
    RowResult, SignedCommand, TradeAck, TradeDate, TradeId, TradeInstruction, TradeNumber,
    TradeReference, TradeRejection, limits::MAX_COMMAND_ITEMS,
};
use tokio::time::Instant;

use super::{OutboxState, Phase};
use crate::{
    control_stream::CommandRequest,
    effect::{Answers, Effect},
    known_trades::KnownTrade,
    row::{IdHash, NewRow, list_group_rows},
    row_table::{RowHandle, RowPhase},
};

/// A row whose date the ledger has rejected. A pending trade with its date and id can still settle.
pub struct ExpiredRow {
    pub row: NewRow,
    pub version: RequestVersion,
    /// A rejected row leaves its id free, so it concerns no trade from this number on.
    pub end_number: TradeNumber,
    /// `None` for a row of another process.
    handle: Option<RowHandle>,
}

impl ExpiredRow {
    /// Returns the rows of `recorded` whose date the ledger has rejected.
    pub fn list_recorded(recorded: &RecordedCommand) -> Vec<Self> {
        let Outcome::Applied(Receipt::Rows(results)) = &recorded.outcome else { return Vec::new() };
        let is_expired =
            |result: &_| *result == Ok(RowResult::Rejected(TradeRejection::DateOutsideWindow));
        let command =
            results.iter().any(|it| is_expired(&it)).then(|| recorded.command.decode_command());
        let Some(Ok(Command::SubmitRows(group))) = command else { return Vec::new() };
        let rows = list_group_rows(&group).zip(results.iter()).filter(|(_, it)| is_expired(it));
        let (rows, end_number) = (rows.filter_map(|(row, _)| row?.ok()), results.first_number);
        rows.map(|(row, version)| Self { row, version, end_number, handle: None }).collect()
    }
}

impl OutboxState {
    /// Takes the counterparties' new trades in the member's stream.
    pub fn handle_notices(&mut self, notices: Vec<KnownTrade>, now: Instant) {
        // After a restart or a rewind, the books read some trades again.
        let is_new = |known: &&KnownTrade| known.number > self.writer.last_notice.0;
        if let Some((first, last)) = notices.iter().find(is_new).zip(notices.last()) {
            self.order.record_notices(first.number);
            self.writer.last_notice = (last.number, true);
        }
        if matches!(self.phase, Phase::Active(_)) {
            let unclaimed = self.compare_rows(notices, now);
            self.unmatched
                .prefetch_ids(unclaimed.iter().map(|it| (it.id_hash, it.trade.trade_date)));
            unclaimed.into_iter().for_each(|known| self.unmatched.insert_trade(known, now));
        }
    }

    /// Returns a value that exceeds the serial of every row so far.
    pub fn get_next_serial(&self) -> u64 {
        self.rows.next_serial
    }

    /// Returns the date and id of up to `max_count` rows below `end_serial` that have not been returned before. Pass
    /// the books' trades with those to [`Self::handle_booked_trades`]. It is `None` once there are no more.
    pub fn take_unchecked_ids(
        &mut self,
        end_serial: u64,
        max_count: usize,
    ) -> Option<Vec<(TradeDate, TradeId)>> {
        let is_due = |it: &&RowHandle| it.serial < end_serial && self.takeover_index.is_none();
        let count = self.unchecked_rows.iter().take(max_count).take_while(is_due).count();
        if count == 0 || !matches!(self.phase, Phase::Active(_)) {
            self.unchecked_rows.shrink_to(max_count.max(2 * self.unchecked_rows.len()));
            return None;
        }
        self.is_checking_rows = true;
        self.rows.prefetch_rows(self.unchecked_rows.iter().take(count).copied());
        let ids = self.unchecked_rows.drain(..count).filter_map(|handle| {
            let row = self.rows.get_row_mut(handle)?;
            row.has_waited = true;
            // A row with a number has been compared with its trade already.
            (row.match_number == TradeNumber(0))
                .then_some((row.row.trade.trade_date, row.row.trade.trade_id))
        });
        Some(ids.collect())
    }

    pub fn handle_booked_trades(&mut self, trades: Vec<KnownTrade>, now: Instant) {
        self.is_checking_rows = false;
        self.compare_rows(trades, now);
    }

    /// Returns whether a row below `end_serial` may dispute a trade, without a command that does so being signed.
    pub fn has_unchecked_rows(&self, end_serial: u64) -> bool {
        let is_due = |handle: &RowHandle| handle.serial < end_serial;
        self.is_checking_rows
            || self.unchecked_rows.front().is_some_and(is_due)
            || self.expired_rows.front().is_some_and(|(handle, _)| is_due(handle))
    }

    /// Returns those of `trades` that await a match, and whose id no row has.
    fn compare_rows(&mut self, mut trades: Vec<KnownTrade>, now: Instant) -> Vec<KnownTrade> {
        let (mut disputes, mut handles) = (BTreeMap::<_, Vec<_>>::new(), Vec::new());
        self.rows.prefetch_ids(trades.iter().map(|known| known.id_hash));
        trades.retain(|known| {
            handles.clear();
            handles.extend(self.rows.iter_variants(known.id_hash));
            for &handle in &handles {
                let row = self.rows.get_row(handle).expect("the handle is current");
                let id = (row.row.trade.trade_date, row.row.trade.trade_id);
                if id != (known.trade.trade_date, known.trade.trade_id)
                    || row.phase == RowPhase::Expired
                {
                    continue;
                }
                if row.has_waited && known.is_disputed_by(&row.row) {
                    disputes.entry(row.version).or_default().push(known.number);
                }
                let is_match = known.awaits_match && known.has_terms_of(&row.row);
                self.prioritise_row(handle, is_match.then_some(known.number), now);
            }
            handles.is_empty() && known.awaits_match
        });
        for (version, numbers) in disputes {
            self.push_disputes(version, &numbers);
        }
        trades
    }

    /// Disputes `numbers` for rows of `version`.
    fn push_disputes(&mut self, version: RequestVersion, numbers: &[TradeNumber]) {
        let Phase::Active(signer) = &self.phase else { return };
        let (history_epoch, version) = (Some(signer.history_epoch), Some(version));
        for numbers in numbers.chunks(MAX_COMMAND_ITEMS) {
            let items =
                numbers.iter().map(|it| (TradeReference::Number(*it), TradeInstruction::Dispute));
            let fields = CommandFields { history_epoch, version, ..CommandFields::default() };
            let request = CommandRequest::new(&Command::InstructTrades(items.collect()), &fields);
            self.control.push_request(request.expect("MAX_COMMAND_ITEMS numbers fit a command"));
        }
        self.sign_commands();
    }

    /// Rejects the rows whose ids `command` has withdrawn. The ledger would give them no other result.
    pub(super) fn reject_withdrawn_rows(
        &mut self,
        command: &SignedCommand,
        receipt: &Receipt,
        now: Instant,
    ) {
        let Receipt::InstructionOutcomes(outcomes) = receipt else { return };
        let is_relevant = self.count_rows() > 0 && outcomes.contains(&InstructionOutcome::Recorded);
        let Some(Ok(Command::InstructTrades(items))) =
            is_relevant.then(|| command.decode_command())
        else {
            return;
        };
        let (mut answers, ack) =
            (Answers::default(), TradeAck::Rejected(TradeRejection::Withdrawn));
        for (item, outcome) in items.into_iter().zip(outcomes) {
            let (
                (TradeReference::Id(date, id), TradeInstruction::Cancel),
                InstructionOutcome::Recorded,
            ) = (item, outcome)
            else {
                continue;
            };
            for handle in Vec::from_iter(self.rows.iter_variants(IdHash::from_id(&id))) {
                if self
                    .get_row(handle)
                    .is_some_and(|it| (it.trade.trade_date, it.trade.trade_id) == (date, id))
                {
                    self.finish_row(handle, Some(ack), &mut answers, now);
                }
            }
        }
        self.effects.push(Effect::Answer(answers));
    }

    /// Takes a row of [`ExpiredRow::list_recorded`] that disputes a pending trade, in case its own process crashes before
    /// it has sent the dispute. The ledger has its id, so sending it again could add no trade.
    pub fn adopt_expired_row(&mut self, expired: ExpiredRow, sequence: u64) {
        let row = (IdHash::from_id(&expired.row.trade.trade_id), expired.row);
        if self.rows.find_equal_row(row.0, &row.1).is_none()
            && let Some(handle) = self.add_row(row, (expired.version, sequence), None)
            && self.rows.get_row(handle).is_some_and(|row| row.phase == RowPhase::Queued)
        {
            self.mark_expired(handle, expired.end_number);
        }
    }

    pub(super) fn mark_expired(&mut self, handle: RowHandle, next_number: TradeNumber) {
        let Some(row) = self.rows.get_row_mut(handle) else { return };
        row.phase = RowPhase::Expired;
        self.expired_rows.push_back((handle, next_number));
        if !matches!(self.effects.last(), Some(Effect::CheckExpiredRows)) {
            self.effects.push(Effect::CheckExpiredRows);
        }
    }

    /// Returns up to `max_count` rows that need [`Self::finish_expired_rows`]. They stay in the outbox until then, so
    /// that a restart does not lose a dispute.
    pub fn list_expired_rows(&mut self, max_count: usize) -> Vec<ExpiredRow> {
        while self.expired_rows.pop_front_if(|(it, _)| self.rows.get_row(*it).is_none()).is_some() {
        }
        let rows = self.expired_rows.iter().take(max_count).filter_map(|&(handle, end_number)| {
            let row = self.rows.get_row(handle)?;
            Some(ExpiredRow {
                row: row.row.clone(),
                version: row.version,
                end_number,
                handle: Some(handle),
            })
        });
        rows.collect()
    }

    /// Gives each row its result, unless a later request has repeated it. The owner has sent any dispute.
    pub fn finish_expired_rows(&mut self, results: Vec<(ExpiredRow, TradeAck)>, now: Instant) {
        let mut answers = Answers::default();
        for (ExpiredRow { handle, version, .. }, ack) in results {
            if let Some(handle) = handle
                && self.rows.get_row(handle).is_some_and(|row| row.version == version)
            {
                self.finish_row(handle, Some(ack), &mut answers, now);
            }
        }
        self.effects.push(Effect::Answer(answers));
    }
}
