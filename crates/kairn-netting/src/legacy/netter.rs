//! Nets a batch's trades, at once or in steps while they arrive.

use kairn_protocol::{
    AssetId, Trade, TradeNumber,
    limits::{MAX_AMOUNT, MAX_INSTRUMENTS, MAX_MEMBERS},
};

use crate::{
    Parallelism,
    legacy::{
        FrozenBatch,
        amendment::BatchTrades,
        deliveries::Deliveries,
        edges::{CashMatrices, compute_edges},
        slots::{Shard, add_deliveries, number_slots},
    },
};

/// Keeps trade indexes, and slot numbers (at most two per trade), within 32 bits.
const MAX_FROZEN_TRADES: usize = 1 << 30;
const VALIDATION_CHUNK_TRADES: usize = 1 << 16;

/// Nets `trades`, which are in ascending order of number, among members `0..member_count`.
///
/// # Panics
///
/// If `trades` is out of order, or holds a trade that admission must reject: one with an unknown
/// or repeated party, with cash as its instrument, or with a size outside `1..=MAX_AMOUNT`.
pub fn compute_positions(
    trades: Vec<Trade>,
    member_count: usize,
    parallelism: Parallelism,
) -> FrozenBatch {
    Netter::new(member_count).freeze(trades, parallelism)
}

/// The net of a prefix of a batch's trades. How the trades are divided between the steps changes
/// no result. A step costs a pass over its own trades and a copy of the slots.
#[derive(Debug)]
pub struct Netter {
    member_count: usize,
    trade_count: usize,
    last_number: Option<TradeNumber>,
    cash: CashMatrices,
    deliveries: Deliveries,
    /// The instruments' shards, in ascending order of asset.
    shards: Vec<Shard>,
}

impl Netter {
    pub fn new(member_count: usize) -> Self {
        assert!(member_count <= MAX_MEMBERS, "member_count {member_count} exceeds {MAX_MEMBERS}");
        let (last_number, cash, deliveries, shards) = Default::default();
        Self { member_count, trade_count: 0, last_number, cash, deliveries, shards }
    }

    /// Returns the number of trades that were added.
    pub fn trade_count(&self) -> usize {
        self.trade_count
    }

    /// Adds the batch's next `trades`. It panics as [`compute_positions`] does.
    pub fn add_trades(&mut self, trades: &[Trade], parallelism: Parallelism) {
        self.net_trades(trades, parallelism);
        self.deliveries.merge_small_chunks();
    }

    /// Returns the same as [`compute_positions`]. `trades` starts with those that were added.
    pub fn freeze(mut self, trades: Vec<Trade>, parallelism: Parallelism) -> FrozenBatch {
        let (added, remaining) = trades.split_at(self.trade_count);
        let last_number = added.last().map(|trade| trade.number);
        assert_eq!(last_number, self.last_number, "the added trades are not a prefix of trades");
        self.net_trades(remaining, parallelism);
        let (edges, cash_totals) = compute_edges(&self.cash, self.member_count);
        let shards = number_slots(self.shards, &cash_totals);
        let batch =
            FrozenBatch::new(BatchTrades::new(trades, self.deliveries), edges, cash_totals, shards);
        batch.group_positions(parallelism);
        batch
    }

    fn net_trades(&mut self, trades: &[Trade], parallelism: Parallelism) {
        let Some(last_trade) = trades.last() else { return };
        let trade_count = self.trade_count + trades.len();
        assert!(trade_count <= MAX_FROZEN_TRADES, "{trade_count} trades exceed the limit");
        let slot_parallelism = parallelism.limit_to(trade_count);
        let parallelism = parallelism.limit_to(trades.len());
        let asset_count = self.validate_trades(trades, parallelism).to_index() + 1;
        self.cash.add_trades(trades, self.member_count, parallelism);
        let newer = Deliveries::new(trades, self.trade_count, asset_count, parallelism);
        let Self { shards, deliveries, member_count, .. } = self;
        add_deliveries(shards, deliveries, newer, *member_count, slot_parallelism);
        (self.trade_count, self.last_number) = (trade_count, Some(last_trade.number));
    }

    /// Asserts the preconditions of [`compute_positions`], and returns the highest asset traded.
    fn validate_trades(&self, trades: &[Trade], parallelism: Parallelism) -> AssetId {
        let member_count = self.member_count;
        let starts = (0..trades.len()).step_by(VALIDATION_CHUNK_TRADES);
        let max_assets = parallelism.map(starts, |start| {
            let mut previous_number =
                start.checked_sub(1).map(|index| trades[index].number).or(self.last_number);
            let mut max_asset = AssetId::CASH;
            for trade in trades[start..].iter().take(VALIDATION_CHUNK_TRADES) {
                let is_valid = previous_number < Some(trade.number)
                    && trade.buyer != trade.seller
                    && usize::from(trade.buyer.0.max(trade.seller.0)) < member_count
                    && (1..=MAX_INSTRUMENTS).contains(&trade.instrument.to_index())
                    && (1..=MAX_AMOUNT).contains(&trade.quantity)
                    && (1..=MAX_AMOUNT).contains(&trade.amount);
                assert!(
                    is_valid,
                    "{trade:?} is invalid or out of order; member_count {member_count}"
                );
                previous_number = Some(trade.number);
                max_asset = AssetId(max_asset.0.max(trade.instrument.0));
            }
            max_asset
        });
        max_assets.into_iter().max().unwrap_or(AssetId::CASH)
    }
}
