//! The collector's lookups, against an ordered map.

use std::collections::BTreeMap;

use kairn_netting::close::{Collector, EligibleTrade};
use kairn_protocol::{AssetId, BatchId, MemberId, Trade, TradeNumber};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

#[test]
fn finds_each_trade_of_any_accepting_batch_after_withdrawals() {
    let mut rng = ChaCha8Rng::seed_from_u64(1);
    let (mut collector, mut expected) = (Collector::default(), BTreeMap::new());
    for step in 0..100_000 {
        // A newer batch appears four times, so that the records of the newest one become earlier ones.
        let batch_id = BatchId(rng.random_range(1..=1 + step / 20_000));
        let index = rng.random_range(0..1500);
        let trade = Trade {
            number: TradeNumber::new(batch_id, index),
            quantity: 1,
            amount: 1,
            instrument: AssetId(1 + index % 3),
            buyer: MemberId(index as u16 % 4),
            seller: MemberId(4),
        };
        match rng.random_range(0..5000) {
            0 => {
                let removed = expected
                    .extract_if(.., |_, it: &mut EligibleTrade| it.trade.buyer == trade.buyer);
                assert_eq!(
                    collector.withdraw_member(trade.buyer),
                    Vec::from_iter(removed.map(|it| it.1))
                );
            }
            1..1500 => assert_eq!(collector.withdraw(&trade), expected.remove(&trade.number)),
            1500..2500 => {
                assert_eq!(collector.find_trade(&trade).as_ref(), expected.get(&trade.number))
            }
            _ => {
                expected.entry(trade.number).or_insert_with(|| {
                    let eligible =
                        EligibleTrade { trade, age: batch_id, is_submitted_by_buyer: true };
                    collector.add(eligible);
                    eligible
                });
            }
        }
    }
    assert_eq!(collector.count_trades(), expected.len());
}
