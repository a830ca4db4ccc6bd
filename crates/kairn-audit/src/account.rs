//! One member's balances and standing caps, and the netting of its trades.

use hashbrown::HashMap;
use kairn_protocol::{AssetId, BacklogSummary, BlockHasher, Digest, MemberId, Position, Trade};

#[derive(Clone, Copy, Default)]
pub(crate) struct Holding {
    pub(crate) balance: u64,
    /// Neither drawn nor reserved.
    pub(crate) standing_cap: u64,
}

pub(crate) struct Account {
    pub(crate) holdings: HashMap<AssetId, Holding>,
    pub(crate) movements_digest: Digest,
    /// The hash of the member's trades in the collecting batch.
    pub(crate) trade_hasher: BlockHasher,
    /// Whether the member missed a funding call, and has not answered or reported ready since.
    pub(crate) is_absent: bool,
    /// The funding switch. Only a command under rules 4 changes it.
    pub(crate) is_funding_enabled: bool,
    /// Whether the switch has been off since a loss of data.
    pub(crate) is_recovering: bool,
    /// The member's trades that have rolled.
    pub(crate) backlog: BacklogSummary,
}

impl Account {
    pub(crate) fn new() -> Self {
        Self {
            holdings: HashMap::new(),
            movements_digest: Digest::ZERO,
            trade_hasher: BlockHasher::default(),
            is_absent: false,
            is_funding_enabled: true,
            is_recovering: false,
            backlog: BacklogSummary::default(),
        }
    }

    pub(crate) fn has_standing_cap(&self) -> bool {
        self.holdings.values().any(|holding| holding.standing_cap > 0)
    }

    #[inline]
    pub(crate) fn get_holding(&self, asset: AssetId) -> Holding {
        self.holdings.get(&asset).copied().unwrap_or_default()
    }

    #[inline]
    pub(crate) fn get_holding_mut(&mut self, asset: AssetId) -> &mut Holding {
        self.holdings.entry(asset).or_default()
    }
}

/// Sums signed amounts per asset. Returns the non-zero sums, in ascending order of asset.
pub(crate) fn sum_by_asset(amounts: impl Iterator<Item = (AssetId, i128)>) -> Vec<Position> {
    let mut sums = HashMap::<AssetId, i128>::with_capacity(amounts.size_hint().0.min(1 << 14));
    amounts.for_each(|(asset, amount)| *sums.entry(asset).or_default() += amount);
    let non_zero = sums.into_iter().filter(|(_, net)| *net != 0);
    let mut positions: Vec<_> = non_zero.map(|(asset, net)| Position { asset, net }).collect();
    positions.sort_unstable_by_key(|position| position.asset);
    positions
}

/// Returns `member`'s net positions in `trades`, to all of which it is a party.
pub(crate) fn net_trades<'a>(
    member: MemberId,
    trades: impl Iterator<Item = &'a Trade>,
) -> Vec<Position> {
    let mut cash = 0;
    let mut positions = sum_by_asset(trades.map(|trade| {
        let sign = if trade.buyer == member { 1 } else { -1 };
        cash -= sign * i128::from(trade.amount);
        (trade.instrument, sign * i128::from(trade.quantity))
    }));
    if cash != 0 {
        positions.insert(0, Position { asset: AssetId::CASH, net: cash });
    }
    positions
}

/// Returns the debits among `positions`.
pub(crate) fn iter_debits(positions: &[Position]) -> impl Iterator<Item = (AssetId, u128)> {
    let debits = positions.iter().filter(|position| position.net < 0);
    debits.map(|position| (position.asset, position.net.unsigned_abs()))
}
