//! The member's own netting, which shares no code with the replicas'.

use kairn_protocol::{AssetId, Position, Side, TradeTerms};
use rustc_hash::FxHashMap;

#[derive(Clone, Copy, Debug, Default)]
struct Flow {
    net: i128,
    gross_debit: u128,
}

impl Flow {
    #[inline]
    fn add(&mut self, amount: i128) {
        self.net += amount;
        self.gross_debit += amount.min(0).unsigned_abs();
    }
}

/// The running net of a set of trades. It is updated as trades arrive, so that answering a funding
/// call costs O(assets), not O(trades).
#[derive(Clone, Debug, Default)]
pub(crate) struct Net {
    cash: Flow,
    instruments: FxHashMap<AssetId, Flow>,
}

impl Net {
    #[inline]
    pub fn add_trade(&mut self, terms: &TradeTerms) {
        let sign = match terms.side {
            Side::Buy => 1,
            Side::Sell => -1,
        };
        self.cash.add(-sign * i128::from(terms.amount));
        let flow = self.instruments.entry(terms.instrument).or_default();
        flow.add(sign * i128::from(terms.quantity));
    }

    fn get_flow(&self, asset: AssetId) -> Flow {
        match asset {
            AssetId::CASH => self.cash,
            _ => self.instruments.get(&asset).copied().unwrap_or_default(),
        }
    }

    pub fn get_net(&self, asset: AssetId) -> i128 {
        self.get_flow(asset).net
    }

    /// Returns the sum of the member's payments or deliveries of `asset`, before receipts.
    pub fn get_gross_debit(&self, asset: AssetId) -> u128 {
        self.get_flow(asset).gross_debit
    }

    /// Returns the non-zero positions, in ascending order of asset.
    pub fn compute_positions(&self) -> Vec<Position> {
        let flows = std::iter::once((&AssetId::CASH, &self.cash)).chain(&self.instruments);
        let mut positions: Vec<_> = flows
            .filter(|(_, flow)| flow.net != 0)
            .map(|(asset, flow)| Position { asset: *asset, net: flow.net })
            .collect();
        positions.sort_unstable_by_key(|position| position.asset);
        positions
    }
}
