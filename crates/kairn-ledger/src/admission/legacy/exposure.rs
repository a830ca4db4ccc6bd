//! One submitter's agreements, and the unsettled trades that count against them.

use kairn_protocol::{
    AgreementBacklog, AgreementLimit, BatchId, MemberId, TradeRejection,
    limits::MAX_BATCHES_IN_FLIGHT,
};
use serde::{Deserialize, Serialize};

use crate::{book_change::PairTotal, member_table::get_or_extend};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(in crate::admission) struct Exposure {
    /// What each counterparty has granted to the submitter.
    limits: Vec<AgreementLimit>,
    /// The trades that the last `Settle` left unsettled.
    backlog: Usage,
    /// The new trades of each unsettled batch, by batch id modulo the length.
    batches: [Usage; MAX_BATCHES_IN_FLIGHT as usize],
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct Usage {
    trade_count: u64,
    /// By counterparty. A sum saturates above every limit, and is only ever replaced, never reduced.
    values: Vec<u64>,
    /// By counterparty, from rules 4. It is a section of a snapshot.
    #[serde(skip)]
    pair_counts: Vec<u64>,
}

/// [`Usage::pair_counts`] of the batches, and then of the backlog.
pub(in crate::admission) type PairCounts = Vec<Vec<u64>>;

impl Usage {
    #[inline]
    fn add(&mut self, counterparty: MemberId, trade_count: u64, value: u64) {
        self.trade_count = self.trade_count.saturating_add(trade_count);
        let total = get_or_extend(&mut self.values, counterparty);
        *total = total.saturating_add(value);
    }

    fn clear(&mut self) {
        self.trade_count = 0;
        self.values.clear();
        self.pair_counts.clear();
    }
}

impl Exposure {
    #[inline]
    pub fn get_limit(&self, counterparty: MemberId) -> AgreementLimit {
        self.limits.get(counterparty.to_index()).copied().unwrap_or_default()
    }

    pub fn set_limit(&mut self, counterparty: MemberId, limit: AgreementLimit) {
        *get_or_extend(&mut self.limits, counterparty) = limit;
    }

    /// Turns every trusted agreement into a matched one.
    pub fn require_matching(&mut self) {
        self.limits.iter_mut().for_each(|limit| *limit = limit.to_matched());
    }

    pub fn count_pending_trades(&self) -> u64 {
        self.iter_usages().map(|usage| usage.trade_count).fold(0, u64::saturating_add)
    }

    pub fn count_rolled_trades(&self) -> u64 {
        self.backlog.trade_count
    }

    /// Returns the unsettled trades against `counterparty`, but for new ones from before rules 4.
    #[inline]
    pub fn count_pair_trades(&self, counterparty: MemberId) -> u64 {
        self.iter_usages().filter_map(|usage| usage.pair_counts.get(counterparty.to_index())).sum()
    }

    /// The value is an upper bound if a sum has saturated.
    pub fn sum_pair_trades(&self, counterparty: MemberId) -> PairTotal {
        let trade_count = self.count_pair_trades(counterparty);
        let values =
            self.iter_usages().filter_map(|usage| usage.values.get(counterparty.to_index()));
        let value = match values.copied().fold(0, u64::saturating_add) {
            u64::MAX => u128::from(u64::MAX) * u128::from(trade_count),
            value => value.into(),
        };
        PairTotal { trade_count, value }
    }

    pub fn get_pair_counts(&self) -> Option<PairCounts> {
        let counts: Vec<_> = self.iter_usages().map(|usage| usage.pair_counts.clone()).collect();
        counts.iter().any(|counts| !counts.is_empty()).then_some(counts)
    }

    pub fn set_pair_counts(&mut self, counts: PairCounts) {
        let usages = self.batches.iter_mut().chain([&mut self.backlog]);
        usages.zip(counts).for_each(|(usage, counts)| usage.pair_counts = counts);
    }

    /// Checks that the value limit of `counterparty` has room for a trade of `amount`.
    #[inline]
    pub fn check_limit(&self, counterparty: MemberId, amount: u64) -> Result<(), TradeRejection> {
        if let Some(limit) = self.get_limit(counterparty).get_value() {
            let values =
                self.iter_usages().filter_map(|usage| usage.values.get(counterparty.to_index()));
            if values.copied().fold(amount, u64::saturating_add) > limit {
                return Err(TradeRejection::AgreementLimitExceeded);
            }
        }
        Ok(())
    }

    #[inline]
    pub fn add_trade(
        &mut self,
        batch_id: BatchId,
        counterparty: MemberId,
        amount: u64,
        counts_pairs: bool,
    ) {
        let usage = self.get_batch_mut(batch_id);
        usage.add(counterparty, 1, amount);
        if counts_pairs {
            *get_or_extend(&mut usage.pair_counts, counterparty) += 1;
        }
    }

    pub fn clear_backlog(&mut self) {
        self.backlog.clear();
    }

    /// Drops the new trades of `batch_id`, and sets the totals that the submitter's `backlog` lists.
    pub fn settle_batch(
        &mut self,
        batch_id: BatchId,
        backlog: &[AgreementBacklog],
        counts_pairs: bool,
    ) {
        self.get_batch_mut(batch_id).clear();
        for item in backlog {
            let value = u64::try_from(item.value).unwrap_or(u64::MAX);
            let usage = &mut self.backlog;
            *get_or_extend(&mut usage.values, item.counterparty) = value;
            usage.trade_count = usage.trade_count.saturating_add(item.trade_count);
            if counts_pairs {
                let pair_count = get_or_extend(&mut usage.pair_counts, item.counterparty);
                usage.trade_count -= std::mem::replace(pair_count, item.trade_count);
            }
        }
    }

    #[inline]
    fn get_batch_mut(&mut self, batch_id: BatchId) -> &mut Usage {
        &mut self.batches[(batch_id.0 % MAX_BATCHES_IN_FLIGHT) as usize]
    }

    fn iter_usages(&self) -> impl Iterator<Item = &Usage> {
        self.batches.iter().chain([&self.backlog])
    }
}
