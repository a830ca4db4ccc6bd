//! The positions of the carried trades, which funding calls omit and `positions.csv` includes.

use std::collections::BTreeMap;

use itertools::Itertools;
use kairn_protocol::{AssetId, CarriedTotals, FundingCall, MemberId, Position, Trade, TradeNumber};

use super::CollectError;

/// By member: the non-zero nets of its carried trades.
pub(super) struct CarriedPositions(Vec<BTreeMap<AssetId, i128>>);

impl CarriedPositions {
    pub(super) fn new(member_count: usize) -> Self {
        Self(vec![BTreeMap::new(); member_count])
    }

    /// Applies the changes that `call` lists, and returns all frozen positions of `member`.
    pub(super) fn apply_call(
        &mut self,
        member: MemberId,
        call: FundingCall,
        find_trade: impl Fn(TradeNumber) -> Result<Trade, CollectError>,
    ) -> Result<Vec<Position>, CollectError> {
        let Some(carried) = &call.carried else { return Ok(call.positions) };
        for (numbers, sign) in [(&call.retried, 1), (&carried.withdrawn, -1)] {
            for number in numbers.iter() {
                self.add_trade(member, &find_trade(number)?, sign);
            }
        }
        let nets = self.iter_positions(member);
        if CarriedTotals::from_positions(carried.totals.trade_count, nets) != carried.totals {
            return Err(CollectError::CarriedMismatch(call.batch_id));
        }
        Ok(self.add_to_positions(member, call.positions))
    }

    fn iter_positions(&self, member: MemberId) -> impl Iterator<Item = Position> {
        self.0[member.to_index()].iter().map(|(&asset, &net)| Position { asset, net })
    }

    /// `positions` and the result are non-zero, and in ascending order of asset.
    pub(super) fn add_to_positions(
        &self,
        member: MemberId,
        positions: Vec<Position>,
    ) -> Vec<Position> {
        let pairs = self
            .iter_positions(member)
            .merge_join_by(positions, |left, right| left.asset.cmp(&right.asset));
        let sums = pairs
            .map(|pair| pair.reduce(|left, right| Position { net: left.net + right.net, ..left }));
        sums.filter(|position| position.net != 0).collect()
    }

    /// Adds the trade for both parties if `sign` is 1, or removes it if `sign` is -1.
    pub(super) fn add_sides(&mut self, trade: &Trade, sign: i128) {
        self.add_trade(trade.buyer, trade, sign);
        self.add_trade(trade.seller, trade, sign);
    }

    fn add_trade(&mut self, member: MemberId, trade: &Trade, sign: i128) {
        let nets = &mut self.0[member.to_index()];
        let sign = if member == trade.buyer { sign } else { -sign };
        let (quantity, amount) = (i128::from(trade.quantity), i128::from(trade.amount));
        for (asset, change) in
            [(trade.instrument, sign * quantity), (AssetId::CASH, -sign * amount)]
        {
            if *nets.entry(asset).and_modify(|net| *net += change).or_insert(change) == 0 {
                nets.remove(&asset);
            }
        }
    }
}
