//! On an honest stream, the books accept everything and agree with the ledger.

use std::collections::BTreeMap;

use kairn_books::{Books, Observer, SettledBatch, TradeOutcome};
use kairn_protocol::*;
use parking_lot::Mutex;
use rand::{RngExt, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;

use crate::network::{INSTRUMENT_COUNT, MEMBER_COUNT, Network, iter_members, read_stream};

/// The last outcome of each trade of one member.
#[derive(Default)]
struct OutcomeRecorder(Mutex<BTreeMap<TradeNumber, TradeOutcome>>);

impl Observer for OutcomeRecorder {
    fn on_settled(&self, _: LogIndex, batch: &SettledBatch<'_>) {
        for (trade, outcome) in batch.iter_trades() {
            let previous = self.0.lock().insert(trade.number, outcome);
            assert!(
                matches!(previous, None | Some(TradeOutcome::Rolled(_))),
                "{trade:?} was final"
            );
        }
    }
}

/// Each accepted trade, with both parties.
pub type Trades = Vec<(TradeNumber, [MemberId; 2])>;

pub fn apply_random_step(network: &mut Network, trades: &mut Trades, rng: &mut ChaCha8Rng) {
    let member = MemberId(rng.random_range(0..MEMBER_COUNT));
    let instrument = AssetId(rng.random_range(1..=INSTRUMENT_COUNT));
    let asset = if rng.random() { AssetId::CASH } else { instrument };
    let amount = rng.random_range(1..100);
    let command = match rng.random_range(0..40) {
        0..12 => {
            let counterparty =
                MemberId((member.0 + rng.random_range(1..MEMBER_COUNT)) % MEMBER_COUNT);
            let side = if rng.random() { Side::Buy } else { Side::Sell };
            let terms = TradeTerms {
                side,
                counterparty,
                instrument,
                quantity: rng.random_range(1..30),
                amount,
            };
            return trades.extend(
                network.submit_trade(member, terms).map(|number| (number, [member, counterparty])),
            );
        }
        12..15 => return network.deposit(member, asset, amount),
        15..23 => {
            let delivery_caps =
                rng.random_bool(0.2).then_some(AssetAmount { asset: instrument, amount: 5 });
            return network.authorise_batch(
                member,
                amount * 2,
                delivery_caps.into_iter().collect(),
            );
        }
        23..25 => return network.freeze(),
        25..27 => return network.close_funding(),
        27..29 => return network.settle(),
        29 => {
            let command = Command::SetSuspended { member, is_suspended: rng.random_bool(0.2) };
            return network.execute_unsigned(Principal::Operator, &command);
        }
        30..32 => Command::Authorise(vec![AssetAmount { asset, amount }]),
        32 => Command::Revoke { asset },
        33 => Command::Withdraw(AssetAmount { asset, amount: amount / 2 }),
        choice => {
            let recent = &trades[trades.len().saturating_sub(8)..];
            let Some(&(trade, parties)) = recent.choose(rng) else { return };
            let command =
                [Command::Hold { trade }, Command::Release { trade }, Command::Cancel { trade }];
            return drop(network.execute(*parties.choose(rng).unwrap(), &command[choice % 3]));
        }
    };
    network.execute(member, &command);
}

pub fn assert_books_match_ledger(
    network: &Network,
    trades: &Trades,
    member: MemberId,
    books: &Books,
) {
    let settlement = network.ledger.settlement();
    let own_trades = trades.iter().filter(|(_, parties)| parties.contains(&member));
    let pending =
        own_trades.map(|(number, _)| *number).filter(|number| settlement.is_trade_pending(*number));
    assert!(pending.eq(books.iter_pending(TradeNumber(0)).map(|pending| pending.trade.number)));
    // Between the close of funding and settlement, only the ledger knows the reservations.
    if settlement.proposal().is_none() {
        let account =
            settlement.get_account(member, network.ledger.admission().list_agreements(member));
        assert_eq!(
            (books.compute_holdings(), books.list_agreements()),
            (account.holdings, account.agreements)
        );
    }
}

/// The books give the present cause of the member's own shortage.
fn is_refinement(listed: RollReason, current: RollReason) -> bool {
    listed.is_own_shortage() && current.is_own_shortage()
}

#[test]
fn books_match_the_ledger_through_rewinds_and_restarts() {
    let mut all_outcomes = Vec::new();
    for (seed, rules_version) in (0..40).flat_map(|seed| [(seed, 3), (seed, 4)]) {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let max_retry_trades = if seed % 2 == 0 { 5 } else { 1000 };
        let parameters = Parameters { max_retry_trades, ..Parameters::default() };
        let mut network = Network::with_rules(rules_version, parameters);
        let mut members: Vec<_> = iter_members()
            .map(|member| {
                (member, Books::new(&network.genesis, member), OutcomeRecorder::default())
            })
            .collect();
        let mut trades = Trades::new();
        for _ in 0..600 {
            apply_random_step(&mut network, &mut trades, &mut rng);
            for (member, books, recorder) in &mut members {
                match rng.random_range(0..100) {
                    0 => books.rewind(),
                    1 => {
                        *books =
                            Books::from_checkpoint(decode(&encode(books.checkpoint())).unwrap())
                    }
                    _ => {}
                }
                let result =
                    read_stream(books, &network.streams[member.to_index()], Some(recorder));
                assert_eq!(result, Ok(()), "seed {seed}");
                assert_books_match_ledger(&network, &trades, *member, books);
            }
        }
        for (member, _, recorder) in members {
            let mut rebuilt = Books::new(&network.genesis, member);
            read_stream(&mut rebuilt, &network.streams[member.to_index()], None).unwrap();
            assert_books_match_ledger(&network, &trades, member, &rebuilt);
            for (number, outcome) in recorder.0.into_inner() {
                let roll_reason =
                    rebuilt.find_pending(number).and_then(|pending| pending.roll_reason);
                match (outcome, roll_reason) {
                    (TradeOutcome::Rolled(listed), Some(current)) => assert!(
                        listed == current || is_refinement(listed, current),
                        "seed {seed}: trade {number} rolled for {listed:?}, and shows {current:?}"
                    ),
                    (TradeOutcome::Settled | TradeOutcome::Cancelled, None) => {}
                    _ => panic!("seed {seed}: trade {number} is {outcome:?}, and {roll_reason:?}"),
                }
                all_outcomes.push(outcome);
            }
        }
    }
    use RollReason::*;
    let reasons = [
        OwnCash,
        OwnSecurities,
        CounterpartyCash,
        CounterpartySecurities,
        OwnHold,
        CounterpartyHold,
        Suspended,
    ];
    for expected in reasons
        .map(TradeOutcome::Rolled)
        .into_iter()
        .chain([TradeOutcome::Settled, TradeOutcome::Cancelled])
    {
        assert!(all_outcomes.contains(&expected), "no seed reached {expected:?}");
    }
}

#[test]
fn checkpoint_does_not_grow_with_history() {
    let mut network = Network::new(Parameters::default());
    let (buyer, seller, instrument) = (MemberId(0), MemberId(1), AssetId(1));
    network.deposit(buyer, AssetId::CASH, 1 << 40);
    network.deposit(seller, instrument, 1 << 40);
    let mut books = Books::new(&network.genesis, buyer);
    let sizes: Vec<_> = (0..100)
        .map(|_| {
            let terms = TradeTerms {
                side: Side::Buy,
                counterparty: seller,
                instrument,
                quantity: 1,
                amount: 1,
            };
            (0..10).for_each(|_| assert!(network.submit_trade(buyer, terms).is_some()));
            network.freeze();
            [buyer, seller]
                .into_iter()
                .for_each(|member| network.authorise_batch(member, 10, Vec::new()));
            network.close_funding();
            network.settle();
            read_stream(&mut books, &network.streams[0], None).unwrap();
            encode(books.checkpoint()).len()
        })
        .collect();
    assert_eq!((books.settled_batch(), books.count_pending()), (BatchId(100), 0));
    assert!(sizes[99] <= sizes[1] + 16, "{sizes:?}");
}

#[test]
fn shortfall_stays_until_the_trade_settles() {
    let mut network = Network::new(Parameters::default());
    let (buyer, seller, instrument) = (MemberId(0), MemberId(1), AssetId(1));
    let mut books = Books::new(&network.genesis, buyer);
    let mut settle_batch = |network: &mut Network| {
        network.close_funding();
        network.settle();
        read_stream(&mut books, &network.streams[0], None).unwrap();
        books.prepare_shortfalls()().amounts.clone()
    };
    network.deposit(seller, instrument, 1);
    network
        .execute(seller, &Command::Authorise(vec![AssetAmount { asset: instrument, amount: 1 }]));
    network.submit_trade(
        buyer,
        TradeTerms { side: Side::Buy, counterparty: seller, instrument, quantity: 1, amount: 9 },
    );
    network.freeze();
    network.freeze();
    assert_eq!(settle_batch(&mut network), [(AssetId::CASH, 9)]);
    assert_eq!(settle_batch(&mut network), [(AssetId::CASH, 9)]);
    network.deposit(buyer, AssetId::CASH, 9);
    network.freeze();
    network.authorise_batch(buyer, 9, Vec::new());
    assert_eq!(settle_batch(&mut network), []);
}
