//! One member's balances and standing caps, and the netting of its trades.

use hashbrown::HashMap;
use kairn_protocol::{
    AssetAmount, AssetId, BacklogSummary, BlockHasher, Digest, MemberId, Position, Trade,
};

/// A revocation also takes those later increases of a cap that precede its last this many.
const MAX_CAP_INCREASES: usize = 64;

#[derive(Clone, Copy, Default)]
pub(crate) struct Holding {
    pub(crate) balance: u64,
    /// Neither drawn nor reserved.
    pub(crate) standing_cap: u64,
}

pub(crate) struct Account {
    pub(crate) holdings: HashMap<AssetId, Holding>,
    /// From rules 6: the version and the undrawn amount of each standing cap's increases, in ascending order
    /// of version. The rest of the cap is older than all of them.
    pub(crate) cap_increases: HashMap<AssetId, Vec<(u64, u64)>>,
    pub(crate) movements_digest: Digest,
    /// The hash of the member's trades in the collecting batch.
    pub(crate) trade_hasher: BlockHasher,
    /// Whether the member missed a funding call, and has not answered or reported ready since.
    pub(crate) is_absent: bool,
    /// The funding switch. Only a command under rules 4 changes it.
    pub(crate) is_funding_enabled: bool,
    /// Whether the switch has been off since a loss of data.
    pub(crate) is_recovering: bool,
    pub(crate) sweep_threshold: Option<u64>,
    /// The member's trades that have rolled.
    pub(crate) backlog: BacklogSummary,
}

impl Account {
    pub(crate) fn new() -> Self {
        Self {
            holdings: HashMap::new(),
            cap_increases: HashMap::new(),
            movements_digest: Digest::ZERO,
            trade_hasher: BlockHasher::default(),
            is_absent: false,
            is_funding_enabled: true,
            is_recovering: false,
            sweep_threshold: None,
            backlog: BacklogSummary::default(),
        }
    }

    /// `version` is `None` before rules 6.
    pub(crate) fn raise_standing_cap(
        &mut self,
        AssetAmount { asset, amount }: AssetAmount,
        version: Option<u64>,
    ) {
        self.get_holding_mut(asset).standing_cap += amount;
        if let Some(version) = version.filter(|_| amount > 0) {
            let increases = self.cap_increases.entry(asset).or_default();
            increases.insert(increases.partition_point(|it| it.0 <= version), (version, amount));
            if increases.len() > MAX_CAP_INCREASES {
                increases.remove(0);
            }
        }
    }

    /// Draws the oldest increases first.
    pub(crate) fn draw_standing_cap(&mut self, AssetAmount { asset, amount }: AssetAmount) {
        self.get_holding_mut(asset).standing_cap -= amount;
        let mut remaining = self.get_holding(asset).standing_cap;
        if let Some(increases) = self.cap_increases.get_mut(&asset) {
            for (_, undrawn) in increases.iter_mut().rev() {
                *undrawn = remaining.min(*undrawn);
                remaining -= *undrawn;
            }
            increases.retain(|(_, undrawn)| *undrawn > 0);
        }
    }

    /// Leaves only the increases after `version`, and returns the amount that it revoked.
    pub(crate) fn revoke_standing_cap(&mut self, asset: AssetId, version: u64) -> u64 {
        let kept_amount = self.cap_increases.get_mut(&asset).map_or(0, |increases| {
            increases.retain(|it| it.0 > version);
            increases.iter().map(|(_, undrawn)| undrawn).sum()
        });
        std::mem::replace(&mut self.get_holding_mut(asset).standing_cap, kept_amount) - kept_amount
    }

    pub(crate) fn revoke_standing_caps(&mut self) {
        self.holdings.values_mut().for_each(|holding| holding.standing_cap = 0);
        self.cap_increases.clear();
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
