//! Tracks which pending trades have an own record, and which wait for a second submission.

use kairn_protocol::{AgreementMode, Instruction, LogIndex, MemberId, RequestVersion, TradeNumber};

use super::{AccountChange, BookedTrade, Books, BooksError, PendingTrade, trade_table::TradeTable};
use crate::trade::MatchState;

fn add_own_record(table: &mut TradeTable, index: usize, version: RequestVersion) -> MatchState {
    if !table.get_match_state(index).has_own_record() {
        table.set_version(index, version);
    }
    MatchState::OwnRecord
}

impl Books {
    /// Changes the state of a pending trade. The trade may be in the checkpoint before `log_index` is,
    /// so the previous state is kept for a rewind.
    fn change_match_state(
        &mut self,
        log_index: LogIndex,
        number: TradeNumber,
        change: impl FnOnce(&mut TradeTable, usize, MatchState) -> MatchState,
    ) {
        let Some(table) = self.get_table_mut(number.batch_id()) else { return };
        let Some(index) = table.find_pending(number) else { return };
        let previous = table.get_match_state(index);
        let state = change(table, index, previous);
        table.set_match_state(index, state);
        if table.get_roll_reason(index).is_some_and(crate::backlog::is_shortage) {
            self.invalidate_shortfalls();
        }
        if state != previous && number.batch_id() != self.collecting_batch {
            self.checkpoint.extension.match_undo_log.push((log_index, number, previous));
        }
    }

    /// Notes that the member submitted `record`, a duplicate of a trade that may still be pending.
    pub(crate) fn mark_own_record(
        &mut self,
        log_index: LogIndex,
        record: &BookedTrade,
        version: RequestVersion,
    ) {
        let received = BookedTrade { is_own_submission: false, ..*record };
        self.change_match_state(log_index, record.number, |table, index, state| {
            match table.get_rows().get_trade(index) == received {
                true => add_own_record(table, index, version),
                false => state,
            }
        });
    }

    /// Notes that the member matched a counterparty's trade by its number.
    pub(crate) fn mark_matched(
        &mut self,
        log_index: LogIndex,
        number: TradeNumber,
        version: RequestVersion,
    ) {
        self.change_match_state(log_index, number, |table, index, state| {
            // An own submission has an own record, so most matches need not read the row.
            if state.has_own_record() && table.is_own_submission(index) {
                state
            } else {
                add_own_record(table, index, version)
            }
        });
    }

    /// Only the member's own submission matches a counterparty's trade, whatever a replica says.
    pub(crate) fn apply_match_change(
        &mut self,
        log_index: LogIndex,
        number: TradeNumber,
        is_matched: bool,
    ) {
        self.change_match_state(log_index, number, |table, index, state| match is_matched {
            true if state != MatchState::OwnRecord && table.is_own_submission(index) => {
                MatchState::OwnRecord
            }
            true => state,
            false if state.has_own_record() => MatchState::UnmatchedWithOwnRecord,
            false => MatchState::Unmatched,
        });
    }

    /// Returns the mode of the agreement that the member has set for `submitter`, without the default one.
    #[inline]
    pub(crate) fn get_agreement_mode(&self, submitter: MemberId) -> Option<AgreementMode> {
        self.account.agreements.get(&submitter)?.get_mode()
    }

    /// The submitter's cancellation of an unmatched trade counts for the other party too.
    pub(crate) fn apply_sole_cancellation(
        &mut self,
        number: TradeNumber,
        is_own: bool,
    ) -> Result<(), BooksError> {
        match self.find_pending(number) {
            Some(pending) if pending.is_unmatched && pending.trade.is_own_submission == is_own => {
                let (instruction, is_own) = (Instruction::Cancel, !is_own);
                self.add_change(AccountChange::Instructed { trade: number, instruction, is_own })
            }
            _ => Ok(()),
        }
    }

    /// Returns, in ascending order, the pending trades that can settle on the counterparty's word alone.
    pub fn iter_trusted_without_record(&self) -> impl Iterator<Item = TradeNumber> {
        self.iter_in_state(MatchState::NoRecord).map(|trade| trade.number)
    }

    /// Returns the counterparties' trades that the ledger treats as unmatched despite an own record. It gives
    /// the root for a child.
    pub fn list_unmatched_with_record(&self) -> Vec<BookedTrade> {
        let trades = self.iter_in_state(MatchState::UnmatchedWithOwnRecord);
        let trades = trades.filter(|trade| !trade.is_own_submission);
        trades.filter_map(|trade| self.find_root(trade.number)).collect()
    }

    fn iter_in_state(&self, expected: MatchState) -> impl Iterator<Item = BookedTrade> {
        let tables = self
            .iter_tables()
            .filter(move |table| table.get_summary().has_match_state[expected as usize]);
        tables.flat_map(move |table| {
            let indexes = table.iter_indexes(move |state| state == expected);
            indexes.map(|index| table.get_pending(index).trade)
        })
    }

    pub fn has_policy_holds(&self) -> bool {
        !self.account.extension.policy_holds.is_empty()
    }

    /// Returns a log index before the arrival of every trade that only the policy holds.
    pub fn find_oldest_policy_hold(&self) -> Option<LogIndex> {
        self.account.extension.policy_holds.values().copied().min()
    }

    /// Returns whether `pending` cannot settle until the network has taken the member's own record.
    pub fn awaits_own_record(&self, pending: &PendingTrade) -> bool {
        let has_policy_hold =
            self.account.extension.policy_holds.contains_key(&pending.trade.number);
        !pending.trade.is_own_submission
            && (pending.is_unmatched || has_policy_hold && !pending.has_own_record)
    }

    /// Returns the trades that only the policy holds, and that no longer need it.
    pub fn list_releasable(&self) -> Vec<TradeNumber> {
        let is_releasable = |number: &TradeNumber| {
            self.find_pending(*number).is_some_and(|it| it.has_own_record || it.is_unmatched)
        };
        self.account.extension.policy_holds.keys().copied().filter(is_releasable).collect()
    }
}
