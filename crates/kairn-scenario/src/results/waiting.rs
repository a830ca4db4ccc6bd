//! From rules 6: the trades that wait for cover, which funding calls omit and `positions.csv` includes.

use hashbrown::HashMap;
use kairn_protocol::{
    BatchId, FundingCall, InstructionOutcome, LogIndex, MemberId, Position, Statement, Trade,
    TradeInstruction, TradeNumber,
};

use super::{CollectError, carried::CarriedPositions};

pub(super) struct WaitingTrades {
    trades: HashMap<TradeNumber, Trade>,
    /// The nets of `trades`.
    positions: CarriedPositions,
    /// The holds, splits and complete cancellations that no written batch has applied. No call lists them.
    withdrawals: Vec<(LogIndex, TradeNumber)>,
}

impl WaitingTrades {
    pub(super) fn new(member_count: usize) -> Self {
        let positions = CarriedPositions::new(member_count);
        Self { trades: HashMap::new(), positions, withdrawals: Vec::new() }
    }

    /// The trade need not be waiting. After a release, a call has it in its own positions.
    pub(super) fn record_withdrawal(&mut self, log_index: LogIndex, number: TradeNumber) {
        self.withdrawals.push((log_index, number));
    }

    pub(super) fn record_instruction(
        &mut self,
        log_index: LogIndex,
        instruction: TradeInstruction,
        outcome: InstructionOutcome,
    ) {
        if let (_, InstructionOutcome::Cancelled(number))
        | (TradeInstruction::Hold, InstructionOutcome::Applied(number)) = (instruction, outcome)
        {
            self.record_withdrawal(log_index, number);
        }
    }

    /// Removes the trades that were withdrawn before `log_index`.
    pub(super) fn apply_withdrawals(&mut self, log_index: LogIndex) {
        let due = Vec::from_iter(self.withdrawals.extract_if(.., |it| it.0 < log_index));
        due.into_iter().for_each(|(_, number)| self.remove_trade(number));
    }

    pub(super) fn iter_trades(&self) -> impl Iterator<Item = Trade> {
        self.trades.values().copied()
    }

    /// Returns all frozen positions of `member`.
    pub(super) fn add_to_call(&self, member: MemberId, call: FundingCall) -> Vec<Position> {
        self.positions.add_to_positions(member, call.positions)
    }

    /// Takes the statements of all members for `batch_id`, the index of its `CloseFunding`,
    /// and the ledger's count of the trades that rolled for lack of cover.
    pub(super) fn apply_statements(
        &mut self,
        (batch_id, close_index): (BatchId, LogIndex),
        statements: &[Statement],
        rolled_count: u64,
        find_trade: impl Fn(TradeNumber) -> Result<Trade, CollectError>,
    ) -> Result<(), CollectError> {
        self.apply_withdrawals(close_index);
        statements.iter().flat_map(|it| it.retried.iter()).for_each(|it| self.remove_trade(it));
        // Exactly one party of a waiting trade has a shortage of its own.
        let sets = statements.iter().flat_map(|statement| &statement.rolled);
        let sets = sets.filter(|(reason, _)| reason.is_own_shortage());
        for number in sets.flat_map(|(_, numbers)| numbers.iter()) {
            let trade = find_trade(number)?;
            self.positions.add_sides(&trade, 1);
            self.trades.insert(number, trade);
        }
        match self.trades.len() as u64 == rolled_count {
            true => Ok(()),
            false => Err(CollectError::CarriedMismatch(batch_id)),
        }
    }

    fn remove_trade(&mut self, number: TradeNumber) {
        if let Some(trade) = self.trades.remove(&number) {
            self.positions.add_sides(&trade, -1);
        }
    }
}
