//! The rows of `trades.csv` and `events.csv` as one sequence.

use itertools::Itertools;

use crate::{InputError, Scenario, ScenarioEvent, ScheduledInstruction, TradeRecordRow};

/// A sequence of rows must be in time order, with the events and instructions of each millisecond
/// before its trades.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum ScenarioRow {
    Event(ScenarioEvent),
    Instruction(ScheduledInstruction),
    Trade(TradeRecordRow),
}

impl ScenarioRow {
    #[inline]
    pub fn get_time_ms(&self) -> u64 {
        match self {
            Self::Event(event) => event.time_ms,
            Self::Instruction(instruction) => instruction.time_ms,
            Self::Trade(row) => row.get_time_us() / 1000,
        }
    }
}

impl Scenario {
    /// Merges the scenario's events and instructions with `trades`, which are in time order.
    pub fn merge_rows(
        &self,
        trades: impl Iterator<Item = Result<TradeRecordRow, InputError>>,
    ) -> impl Iterator<Item = Result<ScenarioRow, InputError>> {
        let instructions = self.instructions.iter().copied().map(ScenarioRow::Instruction);
        let events = (self.events.iter().copied().map(ScenarioRow::Event))
            .merge_by(instructions, |left, right| left.get_time_ms() <= right.get_time_ms());
        let (mut events, mut trades) = (events.peekable(), trades.peekable());
        std::iter::from_fn(move || {
            let is_due = |event: &ScenarioRow| match trades.peek() {
                Some(trade) => {
                    trade.as_ref().is_ok_and(|it| event.get_time_ms() <= it.get_time_us() / 1000)
                }
                None => true,
            };
            events.next_if(is_due).map(Ok).or_else(|| Some(trades.next()?.map(ScenarioRow::Trade)))
        })
    }
}
