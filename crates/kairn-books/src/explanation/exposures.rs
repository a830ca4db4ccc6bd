//! The projection: what the member owes in each asset if the collecting batch closes now.

use std::collections::BTreeMap;

use kairn_protocol::{
    AssetId, BatchId, FundingCall, Holding, MemberId, RollReason, Side, TradeDate, TradeId,
    TradeNumber, limits::MAX_BATCHES_IN_FLIGHT,
};
use rustc_hash::{FxHashMap, FxHashSet};

use super::BooksSnapshot;
use crate::{
    Amounts, CallState, backlog::is_shortage, net::Net, trade::TradeState, trade_table::TradeTable,
};

/// Which trades settle. The member needs cover for both cases.
#[derive(Clone, Copy)]
pub enum Case {
    AllSettle,
    /// The trades that last rolled for a counterparty's cover roll again.
    ShortagesLast,
}

impl Case {
    pub const ALL: [Self; 2] = [Self::AllSettle, Self::ShortagesLast];
}

#[derive(Clone, Copy, Default)]
pub struct Exposure {
    pub holding: Holding,
    /// By [`Case`]: the net of each unsettled batch, oldest first, and then that of the collecting one.
    pub nets: [[i128; MAX_BATCHES_IN_FLIGHT as usize + 1]; Case::ALL.len()],
    pub worst_case_debit: u128,
}

impl Exposure {
    /// Returns the balance that the batches need. A batch cannot pay with a later one's credit.
    pub fn compute_peak_debit(&self) -> u128 {
        let sums = self.nets.iter().flat_map(|nets| {
            nets.iter().scan(0, |sum, net| {
                *sum += net;
                Some(*sum)
            })
        });
        sums.min().unwrap_or(0).min(0).unsigned_abs()
    }

    pub fn compute_shortfall(&self) -> u128 {
        self.compute_peak_debit().saturating_sub(self.holding.balance.into())
    }
}

/// The trades of one settlement date that has not opened.
#[derive(Default)]
pub struct DateExposure {
    /// The trades that wait only for the date, or also for a predecessor.
    pub net: Net,
    pub parked_count: u64,
}

#[derive(Default)]
pub struct Exposures {
    pub dates: BTreeMap<TradeDate, DateExposure>,
    pub balances: Amounts,
    /// The collecting batch, and the number of eligible trades that no frozen batch has.
    pub batch_id: BatchId,
    pub trade_count: u64,
    pub parked_count: u64,
    /// It always has cash.
    pub assets: BTreeMap<AssetId, Exposure>,
    /// The limit and the used value of each agreement that has a limit.
    pub agreements: BTreeMap<MemberId, (u64, u128)>,
    pub calls: Vec<CallState>,
    /// The sum of the net cash debits of each date's settled batches.
    pub cash_paid: BTreeMap<TradeDate, u64>,
}

/// The lists of a funding call, in ascending order.
struct CallTrades {
    batch_id: BatchId,
    joined: Vec<TradeNumber>,
    omitted: Vec<TradeNumber>,
}

impl CallTrades {
    fn new(call: &FundingCall) -> Self {
        let omitted = call.carried.iter().flat_map(|it| it.withdrawn.iter()).collect();
        Self { batch_id: call.batch_id, joined: call.retried.iter().collect(), omitted }
    }

    fn contains(&self, number: &TradeNumber) -> bool {
        match number.batch_id() == self.batch_id {
            true => self.omitted.binary_search(number).is_err(),
            false => self.joined.binary_search(number).is_ok(),
        }
    }
}

impl BooksSnapshot {
    /// Reads every pending trade.
    pub fn compute_exposures(&self) -> Exposures {
        let blocked_instruments = &self.compute_shortfalls().blocked_instruments;
        let calls: Vec<_> = self.calls.iter().map(|state| CallTrades::new(&state.call)).collect();
        let limits = self.account.agreements.iter().filter(|(id, _)| **id != self.member);
        let mut exposures = Exposures {
            batch_id: self.collecting_batch,
            assets: BTreeMap::from([(AssetId::CASH, Exposure::default())]),
            agreements: limits
                .filter_map(|(id, limit)| Some((*id, (limit.get_value()?, 0))))
                .collect(),
            calls: self.calls.clone(),
            balances: self.account.balances.clone(),
            cash_paid: self.cash_paid.clone(),
            ..Exposures::default()
        };
        // By batch and counterparty. In the worst case, no leg offsets another.
        let mut legs = FxHashMap::<(u8, MemberId, AssetId), i128>::default();
        let (due_date, mut pending_ids) = (self.account.current.dates.get_due_date(), None);
        for (table, index) in self.iter_rows() {
            let trade @ TradeState { number, terms, roll_reason, .. } = table.get_state(index);
            let mut parking_reason = self.account.find_parking_reason(self.member, &trade);
            if parking_reason == Some(RollReason::Split) {
                continue;
            }
            if !trade.is_own_submission {
                self.add_agreement_use(&mut exposures, terms.counterparty, terms.amount);
            }
            if !roll_reason.is_some_and(is_shortage) {
                let rows = table.get_rows();
                if let Some(date) = rows.get_settlement_date(index).filter(|date| *date > due_date)
                {
                    let exposure = exposures.dates.entry(date).or_default();
                    match parking_reason {
                        None => exposure.net.add_trade(&terms),
                        Some(_) => exposure.parked_count += 1,
                    }
                    continue;
                }
                if let Some(id) = rows.get_optional_terms(index).and_then(|terms| terms.after)
                    && parking_reason.is_none()
                    && pending_ids
                        .get_or_insert_with(|| self.find_pending_predecessors())
                        .contains(&id)
                {
                    parking_reason = Some(RollReason::AwaitsPredecessor);
                }
            }
            exposures.parked_count += u64::from(parking_reason.is_some());
            if let Some(RollReason::Cancelling | RollReason::OwnHold | RollReason::OwnUnmatched) =
                parking_reason
            {
                continue;
            }
            // Each close tries the trades that wait for cover.
            let index = calls.iter().rposition(|call| call.contains(&number));
            let index =
                index.unwrap_or(if roll_reason.is_some_and(is_shortage) { 0 } else { calls.len() });
            let is_eligible = parking_reason.is_none();
            exposures.trade_count += u64::from(is_eligible && index == calls.len());
            let is_uncovered = roll_reason.is_some_and(RollReason::is_counterparty_shortage);
            let may_lack_receipt = roll_reason.is_some_and(RollReason::is_own_shortage)
                && blocked_instruments.contains(&terms.instrument);
            let sign = if terms.side == Side::Buy { 1 } else { -1 };
            for (asset, net) in [
                (AssetId::CASH, -sign * i128::from(terms.amount)),
                (terms.instrument, sign * i128::from(terms.quantity)),
            ] {
                if is_eligible && !is_uncovered && !(may_lack_receipt && net > 0) {
                    *legs.entry((index as u8, terms.counterparty, asset)).or_default() += net;
                    continue;
                }
                // It can settle without an action of the member, or not.
                let exposure = exposures.assets.entry(asset).or_default();
                exposure.worst_case_debit += net.min(0).unsigned_abs();
                if is_eligible {
                    exposure.nets[Case::AllSettle as usize][index] += net;
                }
            }
        }
        for ((index, _, asset), net) in legs {
            let exposure = exposures.assets.entry(asset).or_default();
            exposure.worst_case_debit += net.min(0).unsigned_abs();
            exposure.nets.iter_mut().for_each(|nets| nets[usize::from(index)] += net);
        }
        for holding in self.account.compute_holdings() {
            if holding.standing_cap > 0 || exposures.assets.contains_key(&holding.asset) {
                exposures.assets.entry(holding.asset).or_default().holding = holding;
            }
        }
        exposures
    }

    fn iter_rows(&self) -> impl Iterator<Item = (&TradeTable, usize)> {
        let tables = self.backlog.iter_tables().chain(&self.tail);
        tables.flat_map(|table| table.iter_indexes(|_| true).map(move |index| (table, index)))
    }

    /// Returns the ids that a pending trade names as `after`, and under which a trade is pending.
    fn find_pending_predecessors(&self) -> FxHashSet<(TradeDate, TradeId)> {
        let named = self
            .iter_rows()
            .filter_map(|(table, index)| table.get_rows().get_optional_terms(index)?.after);
        let named = FxHashSet::from_iter(named);
        let ids = self
            .iter_rows()
            .map(|(table, index)| (table.get_trade_date(index), table.get_rows().get_id(index)));
        ids.filter(|id| named.contains(id)).collect()
    }

    /// The default agreement has one limit for each submitter that it covers.
    fn add_agreement_use(&self, exposures: &mut Exposures, submitter: MemberId, amount: u64) {
        let limit = self.account.agreements.get(&submitter);
        if let Some(limit) = limit.unwrap_or(&self.account.current.default_agreement).get_value() {
            exposures.agreements.entry(submitter).or_insert((limit, 0)).1 += u128::from(amount);
        }
    }
}
