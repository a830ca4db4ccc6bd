//! Random markets with long queues under rules 5. After each batch, every pair of trades is checked
//! naively, whether or not the batch tried them.

use std::collections::BTreeMap;

use kairn_netting::{
    Parallelism,
    legacy::{
        BacklogRules, Cover, QueueKind, RollCause, WaitingTrades, compute_positions,
        resolve_carrying_batch,
    },
};
use kairn_protocol::{AssetId, BatchId, MemberId, Trade, TradeNumber};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::problem::Problem;

const MEMBER_COUNT: u16 = 4;
const INSTRUMENT_COUNT: u32 = 6;

struct Market {
    /// Its trades are those of the next batch, and its covers are the balances.
    problem: Problem,
    waiting: WaitingTrades,
    /// Each waiting trade, with the cause that its parties were last told.
    pending: BTreeMap<TradeNumber, (Trade, RollCause)>,
}

fn list_changes(trade: &Trade, sign: i64) -> [(MemberId, AssetId, i64); 4] {
    let (amount, quantity) = (sign * trade.amount as i64, sign * trade.quantity as i64);
    [
        (trade.buyer, AssetId::CASH, -amount),
        (trade.seller, trade.instrument, -quantity),
        (trade.seller, AssetId::CASH, amount),
        (trade.buyer, trade.instrument, quantity),
    ]
}

impl Market {
    fn change_balance(&mut self, member: MemberId, asset: AssetId, change: i64) {
        let balance = self.problem.covers.entry((member, asset)).or_default();
        *balance = balance.checked_add_signed(change).expect("a debit is covered");
        self.waiting.record_cover_change(member, asset, &self.problem);
    }

    /// Returns whether the balances cover `added` together with `other`, times `sign`.
    fn is_covered(&self, added: &Trade, other: &Trade, sign: i64) -> bool {
        let changes = [list_changes(added, 1), list_changes(other, sign)];
        changes.as_flattened().iter().all(|&(member, asset, _)| {
            let same = changes.as_flattened().iter().filter(|it| (it.0, it.1) == (member, asset));
            self.problem.get_cover(member, asset) as i64 + same.map(|it| it.2).sum::<i64>() >= 0
        })
    }

    /// Returns the trades that settled although a party was excluded.
    fn run_batch(&mut self) -> Vec<Trade> {
        let new_trades = std::mem::take(&mut self.problem.trades);
        let batch = compute_positions(new_trades, MEMBER_COUNT.into(), Parallelism::Sequential);
        let find_trades =
            |numbers: &[TradeNumber]| numbers.iter().map(|it| self.pending[it].0).collect();
        let result = resolve_carrying_batch(
            &batch,
            (&mut self.waiting, &find_trades),
            BacklogRules::Rules5 { previous_absences: &[] },
            &self.problem.get_funding(),
            None,
            Parallelism::Sequential,
            |_| (),
        );
        result.retried.iter().for_each(|trade| _ = self.pending.remove(&trade.number));
        for (rolled, kind) in result.resolution.rolled.iter().zip(result.queue_kinds) {
            let trade = *rolled.get_trade(&result.retried, batch.trades());
            assert_eq!(kind, QueueKind::from(rolled.cause));
            self.pending.insert(trade.number, (trade, rolled.cause));
            self.waiting.add_trades(&[trade], &[kind]);
            if trade.number.batch_id() == self.problem.batch_id {
                self.waiting.mark_queue_changed(&trade, kind);
            }
        }
        for (member, transfers) in (0..).map(MemberId).zip(&result.resolution.transfers) {
            transfers.iter().for_each(|it| self.change_balance(member, it.asset, it.amount));
        }
        let exclusions = &result.resolution.exclusions;
        let settled = result.retried.iter().chain(batch.trades()).filter(|trade| {
            !self.pending.contains_key(&trade.number)
                && exclusions.iter().any(|it| [trade.buyer, trade.seller].contains(&it.member))
        });
        settled.copied().collect()
    }

    fn find_violation(&self, readmitted: &[Trade]) -> Option<String> {
        self.pending.values().find_map(|(trade, cause)| {
            let (member, asset, change) =
                list_changes(trade, 1)[usize::from(*cause != RollCause::BuyerCash)];
            if self.problem.get_cover(member, asset) as i64 + change >= 0 {
                return Some(format!("cause {cause:?} is false for {trade:?}"));
            }
            let mut newer =
                readmitted.iter().filter(|it| it.number.batch_id() > trade.number.batch_id());
            if let Some(other) = newer.find(|other| {
                self.is_covered(trade, other, -1)
                    && list_changes(other, 1)[..2].iter().any(|it| (it.0, it.1) == (member, asset))
            }) {
                return Some(format!("order: {trade:?} fits in place of {other:?}"));
            }
            let mut others = self.pending.range(..trade.number).map(|(_, (other, _))| other);
            let other = others.find(|other| self.is_covered(trade, other, 1))?;
            Some(format!("pair: {trade:?} fits together with {other:?}"))
        })
    }
}

/// `KAIRN_FUZZ_SEEDS` sets the number of seeds for a longer run.
#[test]
fn no_covered_pair_waits_and_no_newer_trade_takes_the_cover_of_an_older_one() {
    let seed_count = std::env::var("KAIRN_FUZZ_SEEDS").map_or(50, |count| count.parse().unwrap());
    for seed in 0..seed_count {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let problem = Problem::without_cover(MEMBER_COUNT.into());
        let mut market = Market { problem, waiting: Default::default(), pending: BTreeMap::new() };
        for batch_id in (1..=20).map(BatchId) {
            market.problem.batch_id = batch_id;
            for _ in 0..rng.random_range(0..3) {
                let seller = rng.random_range(0..MEMBER_COUNT);
                let buyer = (seller + rng.random_range(1..MEMBER_COUNT)) % MEMBER_COUNT;
                for _ in 0..[1, 3, 60][rng.random_range(0..3)] {
                    let instrument = rng.random_range(1..=INSTRUMENT_COUNT);
                    let (quantity, amount) = (rng.random_range(1..5), rng.random_range(10..50));
                    market.problem.add_sale(seller, buyer, instrument, quantity, amount);
                }
            }
            for _ in 0..rng.random_range(0..3) {
                let member = MemberId(rng.random_range(0..MEMBER_COUNT));
                let (asset, amount) = match rng.random_range(0..2 * INSTRUMENT_COUNT) {
                    asset @ 1..=INSTRUMENT_COUNT => (AssetId(asset), rng.random_range(1..10)),
                    _ => (AssetId::CASH, rng.random_range(1..60)),
                };
                market.change_balance(member, asset, amount);
            }
            let is_carrying = !market.pending.is_empty();
            let readmitted = market.run_batch();
            // A batch without waiting trades has only readmission. The next one searches its trades.
            let violation = market.find_violation(&readmitted).filter(|_| is_carrying);
            assert_eq!(violation, None, "seed {seed}, batch {batch_id}");
        }
    }
}
