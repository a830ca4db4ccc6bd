//! A generated workload as the rows of a scenario.

use std::collections::VecDeque;

use anyhow::{Result, ensure};
use kairn_protocol::{AgreementMode, AssetAmount, Deposit, TradeDate};
use kairn_scenario::{
    Action, Scenario, ScenarioEvent, ScenarioRow, ScheduledInstruction, ScheduledTrade,
    TradeRecordRow,
};

use super::{Workload, WorkloadEvent};

/// Of a scenario with settlement dates. Any date gives the same results.
const TRADE_DATE: TradeDate = TradeDate(20_829);

impl Workload {
    /// Returns the opening state, and an iterator that generates every row as it is needed. It fails
    /// for a workload that scenario files cannot describe.
    pub fn to_scenario(
        &self,
    ) -> Result<(Scenario, impl Iterator<Item = ScenarioRow> + Send + use<>)> {
        ensure!(
            self.has_plain_funding(),
            "this workload decides each funding call by itself, which a scenario cannot describe: \
             use peak, ordinary, market, gridlock or opening"
        );
        let repeats_trades = self.spec.is_matched && !self.is_two_sided();
        let mut scenario = self.build_scenario();
        if repeats_trades || self.is_two_sided() {
            scenario.settings.agreements = AgreementMode::Matched;
        }
        scenario.settings.trade_date = scenario.settings.opening_ms.map(|_| TRADE_DATE);
        let mut events = self.generate_events().peekable();
        // The trades of one millisecond, which wait here until its other rows are out.
        let (mut trades, mut time_ms) = (VecDeque::new(), 0);
        let rows = std::iter::from_fn(move || {
            loop {
                let is_next =
                    |it: &WorkloadEvent| trades.is_empty() || it.get_time_us() / 1000 == time_ms;
                let Some(event) = events.next_if(is_next) else {
                    return trades.pop_front().map(TradeRecordRow::Valid).map(ScenarioRow::Trade);
                };
                time_ms = event.get_time_us() / 1000;
                match event {
                    WorkloadEvent::Submission(trade) => {
                        let trade = ScheduledTrade { time_us: time_ms * 1000, ..trade };
                        trades.push_back(trade);
                        trades.extend(repeats_trades.then(|| trade.to_counterparty_row()));
                    }
                    WorkloadEvent::Deposit {
                        deposit: Deposit { member, asset, amount }, ..
                    } => {
                        let action = Action::Deposit(AssetAmount { asset, amount });
                        return Some(ScenarioRow::Event(ScenarioEvent { time_ms, member, action }));
                    }
                    WorkloadEvent::Instruction { member, trade_id, instruction, .. } => {
                        let row = ScheduledInstruction::new(time_ms, member, trade_id, instruction);
                        return Some(ScenarioRow::Instruction(row));
                    }
                }
            }
        });
        Ok((scenario, rows))
    }
}
