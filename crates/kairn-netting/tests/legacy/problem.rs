//! Builds batches and their funding.

use std::collections::BTreeMap;

use kairn_netting::{
    Parallelism,
    legacy::{
        Cover, FrozenBatch, Funding, MemberStatus, Netter, Readmission, Resolution,
        compute_positions, resolve_batch, resolve_funded_batch,
    },
};
use kairn_protocol::{AssetId, BatchId, MemberId, Trade, TradeNumber, limits::MAX_AMOUNT};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::checker::check_resolution;

pub const CASH: u32 = 0;

#[derive(Clone, Debug)]
pub struct Problem {
    pub trades: Vec<Trade>,
    /// The batch that acknowledges the trades that are added next.
    pub batch_id: BatchId,
    pub covers: BTreeMap<(MemberId, AssetId), u64>,
    /// The cover of cash, and of securities, where `covers` has no entry.
    pub default_covers: (u64, u64),
    pub statuses: Vec<MemberStatus>,
    pub withheld: Vec<u32>,
    pub readmission: Readmission,
}

impl Cover for Problem {
    fn get_cover(&self, member: MemberId, asset: AssetId) -> u64 {
        let (cash, securities) = self.default_covers;
        let default_cover = if asset == AssetId::CASH { cash } else { securities };
        self.covers.get(&(member, asset)).copied().unwrap_or(default_cover)
    }
}

impl Problem {
    pub fn without_cover(member_count: usize) -> Self {
        Self {
            trades: Vec::new(),
            batch_id: BatchId::FIRST,
            covers: BTreeMap::new(),
            default_covers: (0, 0),
            statuses: vec![MemberStatus::Active; member_count],
            withheld: Vec::new(),
            readmission: Readmission::default(),
        }
    }

    pub fn with_ample_cash(member_count: usize) -> Self {
        Self { default_covers: (MAX_AMOUNT, 0), ..Self::without_cover(member_count) }
    }

    pub fn with_ample_securities(member_count: usize) -> Self {
        Self { default_covers: (0, MAX_AMOUNT), ..Self::without_cover(member_count) }
    }

    pub fn add_sale(
        &mut self,
        seller: u16,
        buyer: u16,
        instrument: u32,
        quantity: u64,
        amount: u64,
    ) {
        self.trades.push(Trade {
            number: TradeNumber::new(self.batch_id, self.trades.len() as u32),
            quantity,
            amount,
            instrument: AssetId(instrument),
            buyer: MemberId(buyer),
            seller: MemberId(seller),
        });
    }

    /// Adds a trade for tests in which only its cash matters.
    pub fn add_payment(&mut self, payer: u16, payee: u16, amount: u64) {
        self.add_sale(payee, payer, 1, 1, amount);
    }

    pub fn set_cover(&mut self, member: u16, asset: u32, cover: u64) {
        self.covers.insert((MemberId(member), AssetId(asset)), cover);
    }

    pub fn get_funding(&self) -> Funding<'_, Self> {
        let Self { statuses, withheld, readmission, .. } = self;
        Funding { cover: self, statuses, withheld, readmission: *readmission }
    }

    fn freeze_in_steps(&self, parallelism: Parallelism) -> FrozenBatch {
        let mut rng = ChaCha8Rng::seed_from_u64(self.trades.len() as u64);
        let mut netter = Netter::new(self.statuses.len());
        for _ in 0..rng.random_range(1..8) {
            let remaining = &self.trades[netter.trade_count()..];
            netter.add_trades(&remaining[..rng.random_range(0..=remaining.len())], parallelism);
        }
        netter.freeze(self.trades.clone(), parallelism)
    }

    pub fn resolve_unchecked(&self, parallelism: Parallelism) -> (FrozenBatch, Resolution) {
        let batch = compute_positions(self.trades.clone(), self.statuses.len(), parallelism);
        let resolution = resolve_batch(&batch, &self.get_funding(), parallelism, |_| ());
        if resolution.rolled.is_empty() && resolution.exclusions.is_empty() {
            assert_eq!(resolve_funded_batch(&batch, parallelism).as_ref(), Some(&resolution));
        }
        let prepared = self.freeze_in_steps(parallelism);
        prepared.prepare_exclusion(parallelism);
        let prepared_resolution =
            resolve_batch(&prepared, &self.get_funding(), parallelism, |_| ());
        assert_eq!(prepared_resolution, resolution, "preparation changed the resolution");
        for member in (0..self.statuses.len() as u16).map(MemberId) {
            assert_eq!(prepared.positions(member), batch.positions(member));
        }
        (batch, resolution)
    }

    /// Resolves the batch, and checks the result against the naive recomputation.
    pub fn resolve_checked(&self) -> Resolution {
        let (batch, resolution) = self.resolve_unchecked(Parallelism::Sequential);
        check_resolution(self, &batch, &resolution);
        resolution
    }

    pub fn list_rolled_indexes(&self) -> Vec<u32> {
        self.resolve_checked().rolled.iter().map(|rolled| rolled.trade_index).collect()
    }
}
