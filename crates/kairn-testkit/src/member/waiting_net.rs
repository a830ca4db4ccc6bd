//! A back office's own net of the trades that wait for cover, which no funding call has in its positions.

use std::collections::BTreeMap;

use kairn_member::TradeOutcome;
use kairn_protocol::*;
use rustc_hash::FxHashMap;

/// It learns of a hold only when the trade joins a batch again, or ends.
#[derive(Default)]
pub(super) struct WaitingNet {
    trades: FxHashMap<TradeNumber, TradeTerms>,
    nets: BTreeMap<AssetId, i128>,
}

fn add_terms(nets: &mut BTreeMap<AssetId, i128>, terms: &TradeTerms, sign: i128) {
    let sign = if terms.side == Side::Buy { sign } else { -sign };
    *nets.entry(terms.instrument).or_default() += sign * i128::from(terms.quantity);
    *nets.entry(AssetId::CASH).or_default() -= sign * i128::from(terms.amount);
}

impl WaitingNet {
    /// Takes each trade of each statement.
    #[inline]
    pub fn record_outcome(
        &mut self,
        number: TradeNumber,
        terms: TradeTerms,
        outcome: TradeOutcome,
    ) {
        let is_waiting = matches!(outcome, TradeOutcome::Rolled(reason)
            if reason.is_own_shortage() || reason.is_counterparty_shortage());
        let previous = if is_waiting {
            self.trades.insert(number, terms)
        } else {
            self.trades.remove(&number)
        };
        if previous.is_some() != is_waiting {
            add_terms(&mut self.nets, &terms, if is_waiting { 1 } else { -1 });
        }
    }

    /// Returns `call` with the positions of all trades that its batch tries.
    pub fn add_to_call(&self, call: &FundingCall) -> FundingCall {
        let mut nets = self.nets.clone();
        for terms in call.retried.iter().filter_map(|number| self.trades.get(&number)) {
            add_terms(&mut nets, terms, -1);
        }
        call.positions.iter().for_each(|it| *nets.entry(it.asset).or_default() += it.net);
        let positions = nets.into_iter().filter(|(_, net)| *net != 0);
        let positions = positions.map(|(asset, net)| Position { asset, net }).collect();
        FundingCall { positions, ..call.clone() }
    }
}
