//! The shortfalls that the API gives agree with a model, and with what the next batches then do.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use kairn_books::{Books, Shortfalls};
use kairn_protocol::{limits::MAX_AMOUNT, *};
use rand::{RngExt, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;

use crate::{
    network::{INSTRUMENT_COUNT, MEMBER_COUNT, Network, iter_members, read_stream},
    shortfalls::{
        BUYER, SELLER, compute_expected, create_network, freeze_and_authorise, read_books,
        run_batch, settle_batch, submit_purchase,
    },
};

const DEALER: MemberId = MemberId(0);
const CUSTOMER: MemberId = MemberId(2);

fn compute_current(books: &Books) -> Arc<Shortfalls> {
    books.prepare_shortfalls()()
}

fn restart_books(network: &Network, member: MemberId) -> Books {
    load_books(network, member, &encode(read_books(network, member).checkpoint()))
}

fn load_books(network: &Network, member: MemberId, checkpoint: &[u8]) -> Books {
    let mut books = Books::from_checkpoint(decode(checkpoint).unwrap());
    read_stream(&mut books, &network.streams[member.to_index()], None).unwrap();
    books
}

/// Returns the dealer's trades that wait only for its cover.
fn list_uncovered(network: &Network) -> Vec<TradeTerms> {
    let books = read_books(network, DEALER);
    let is_suspended = |member| read_books(network, member).is_suspended();
    let suspended: Vec<_> = iter_members().filter(|member| is_suspended(*member)).collect();
    let uncovered = books.iter_pending(TradeNumber(0)).filter(|pending| {
        let instructions = books.get_instructions(pending.trade.number);
        pending.roll_reason.is_some_and(RollReason::is_own_shortage)
            && !(instructions.own.is_held || instructions.counterparty.is_held)
            && !suspended.contains(&pending.trade.terms.counterparty)
    });
    uncovered.map(|pending| pending.trade.terms).collect()
}

/// Holds or releases one of `trades`, or suspends or reinstates a counterparty.
fn change_withholding(
    network: &mut Network,
    trades: &[(TradeNumber, MemberId)],
    rng: &mut ChaCha8Rng,
) {
    let Some(&(trade, member)) = trades.choose(rng) else { return };
    let party = *[DEALER, member].choose(rng).unwrap();
    match rng.random_range(0..4) {
        0 => drop(network.execute(party, &Command::Hold { trade })),
        1 => drop(network.execute(party, &Command::Release { trade })),
        choice => {
            let command = Command::SetSuspended { member, is_suspended: choice == 2 };
            network.execute_unsigned(Principal::Operator, &command);
        }
    }
}

/// Only `funded_members` have ample cover.
fn create_dealer_network(funded_members: &[MemberId], rng: &mut ChaCha8Rng) -> Network {
    let mut network = Network::new(Parameters::default());
    for (member, asset) in
        iter_members().flat_map(|it| (0..=INSTRUMENT_COUNT).map(move |id| (it, id)))
    {
        let amount = match funded_members.contains(&member) {
            true => 1_000_000,
            false => rng.random_range(0..if asset == 0 { 60 } else { 2 }),
        };
        network.deposit(member, AssetId(asset), amount);
    }
    network
}

fn submit_random_trade(
    network: &mut Network,
    rng: &mut ChaCha8Rng,
) -> Option<(TradeNumber, MemberId)> {
    let counterparty = MemberId(rng.random_range(1..MEMBER_COUNT));
    let terms = TradeTerms {
        side: *[Side::Buy, Side::Sell].choose(rng).unwrap(),
        counterparty,
        instrument: AssetId(rng.random_range(1..=INSTRUMENT_COUNT)),
        quantity: rng.random_range(1..=3),
        amount: rng.random_range(50..150),
    };
    network.submit_trade(DEALER, terms).map(|it| (it, counterparty))
}

/// Submits a purchase from [`SELLER`], and its resale to [`CUSTOMER`] at a similar price.
fn submit_random_chain(
    network: &mut Network,
    rng: &mut ChaCha8Rng,
) -> Vec<(TradeNumber, MemberId)> {
    let instrument = AssetId(rng.random_range(1..=INSTRUMENT_COUNT));
    let submit_trade = |(side, counterparty)| {
        let amount = rng.random_range(100..150);
        let terms = TradeTerms { side, counterparty, instrument, quantity: 2, amount };
        network.submit_trade(DEALER, terms).map(|it| (it, counterparty))
    };
    [(Side::Buy, SELLER), (Side::Sell, CUSTOMER)].into_iter().filter_map(submit_trade).collect()
}

/// Runs batches of the dealer's trades, some of which overlap. Only `funded_members` have ample cover.
fn generate_dealer_history(
    funded_members: &[MemberId],
    rng: &mut ChaCha8Rng,
) -> (Network, Vec<(TradeNumber, MemberId)>) {
    let (mut network, mut trades) = (create_dealer_network(funded_members, rng), Vec::new());
    for _ in 0..rng.random_range(1..=3) {
        let batch_count = rng.random_range(1..=limits::MAX_BATCHES_IN_FLIGHT);
        for _ in 0..batch_count {
            for _ in 0..rng.random_range(1..=4) {
                trades.extend(submit_random_trade(&mut network, rng));
            }
            freeze_and_authorise(&mut network);
        }
        (0..batch_count).for_each(|_| settle_batch(&mut network));
        change_withholding(&mut network, &trades, rng);
    }
    (network, trades)
}

/// Returns the dealer's uncovered trades after a deposit of `amounts`, and some batches.
fn settle_with_deposits(network: &Network, amounts: &[(AssetId, u128)]) -> Vec<TradeTerms> {
    let mut network = network.clone();
    amounts.iter().for_each(|&(asset, amount)| network.deposit(DEALER, asset, amount as u64));
    (0..3).for_each(|_| run_batch(&mut network));
    list_uncovered(&network)
}

#[test]
fn shortfalls_follow_holds_and_suspensions_at_once_and_are_the_least_deposits() {
    let (mut change_count, mut deposit_count) = (0, 0);
    for seed in 0..150 {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let counterparties: Vec<_> = iter_members().filter(|it| *it != DEALER).collect();
        let (mut network, trades) = generate_dealer_history(&counterparties, &mut rng);
        run_batch(&mut network);
        let mut amounts = Vec::new();
        // The steps without a batch are those of a pause.
        for step in 0..6 {
            match rng.random_ratio(1, 3) {
                true => run_batch(&mut network),
                false => change_withholding(&mut network, &trades, &mut rng),
            }
            let books = read_books(&network, DEALER);
            let previous =
                std::mem::replace(&mut amounts, compute_expected(&network, DEALER, &books));
            change_count += usize::from(step > 0 && amounts != previous);
            for books in [books, restart_books(&network, DEALER)] {
                let current = compute_current(&books);
                assert_eq!(current.amounts, amounts, "seed {seed}, step {step}");
            }
        }
        // A trade that has not rolled for cover yet can add to the shortfalls, or pay for them.
        let books = read_books(&network, DEALER);
        let has_cover_reason =
            |it: kairn_books::PendingTrade| it.roll_reason.is_some_and(RollReason::is_own_shortage);
        if books.iter_pending(TradeNumber(0)).all(has_cover_reason) {
            assert_eq!(settle_with_deposits(&network, &amounts), [], "seed {seed}");
            for index in 0..amounts.len() {
                let mut lower = amounts.clone();
                lower[index].1 -= 1;
                assert_ne!(settle_with_deposits(&network, &lower), [], "seed {seed}");
                deposit_count += 1;
            }
        }
    }
    assert!(change_count > 50 && deposit_count > 50, "{change_count} and {deposit_count} cases");
}

#[test]
fn restart_at_any_step_of_overlapping_batches_keeps_the_shortfalls() {
    let (mut model_count, mut chain_count) = (0, 0);
    for seed in 0..80 {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        // The model needs funded counterparties, and an authorisation of every batch.
        let has_model = seed % 8 < 4;
        let counterparties: Vec<_> = iter_members().filter(|it| *it != DEALER).collect();
        let funded_members = if has_model { &counterparties[..] } else { &[CUSTOMER] };
        let mut network = create_dealer_network(funded_members, &mut rng);
        let (mut trades, mut checkpoints) = (Vec::new(), BTreeSet::new());
        // The shortfalls lack a deposit until the next batch has settled.
        let mut has_recent_deposit = false;
        let mut restarted = Books::new(&network.genesis, DEALER);
        for step in 0..30 {
            let frozen_count = read_books(&network, DEALER).list_calls().len() as u64;
            match rng.random_range(0..8) {
                0..3 if frozen_count < limits::MAX_BATCHES_IN_FLIGHT => {
                    match rng.random_range(0..4) {
                        0 => trades.extend(submit_random_trade(&mut network, &mut rng)),
                        1 => trades.extend(submit_random_chain(&mut network, &mut rng)),
                        _ => {}
                    }
                    network.freeze();
                    for member in iter_members() {
                        if has_model || rng.random_ratio(7, 8) {
                            network.authorise_batch(member, MAX_AMOUNT, Vec::new());
                        }
                    }
                }
                0..6 => {
                    settle_batch(&mut network);
                    has_recent_deposit &= frozen_count == 0;
                }
                6 => change_withholding(&mut network, &trades, &mut rng),
                _ => {
                    for (asset, amount) in
                        compute_expected(&network, DEALER, &read_books(&network, DEALER))
                    {
                        network.deposit(DEALER, asset, amount as u64);
                        has_recent_deposit = true;
                    }
                }
            }
            let books = read_books(&network, DEALER);
            let expected = compute_current(&books);
            chain_count += usize::from(!expected.blocked_instruments.is_empty());
            let model_amounts = (has_model && !has_recent_deposit)
                .then(|| compute_expected(&network, DEALER, &books));
            model_count += usize::from(model_amounts.as_ref().is_some_and(|it| !it.is_empty()));
            // One node restarts at every step. The others start from each earlier checkpoint.
            restarted = load_books(&network, DEALER, &encode(restarted.checkpoint()));
            checkpoints.insert(encode(books.checkpoint()));
            let others =
                Vec::from_iter(checkpoints.iter().map(|it| load_books(&network, DEALER, it)));
            for books in others.iter().chain([&restarted]) {
                let current = compute_current(books);
                assert_eq!(current, expected, "seed {seed}, step {step}");
                if let Some(amounts) = &model_amounts {
                    assert_eq!(current.amounts, *amounts, "seed {seed}, step {step}");
                }
            }
        }
    }
    assert!(model_count > 200 && chain_count > 10, "{model_count} and {chain_count} cases");
}

/// Returns the instruments in which the dealer's balances pay for some set of `uncovered`.
fn find_covered_chains(books: &Books, uncovered: &[TradeTerms]) -> BTreeSet<AssetId> {
    let balances: BTreeMap<_, _> =
        books.compute_holdings().iter().map(|it| (it.asset, it.balance as i64)).collect();
    let has_covered_set = |instrument: &AssetId| {
        let trades: Vec<_> = uncovered.iter().filter(|it| it.instrument == *instrument).collect();
        (1..1 << trades.len()).any(|mask| {
            let [mut cash, mut quantity] =
                [AssetId::CASH, *instrument].map(|it| balances.get(&it).copied().unwrap_or(0));
            for (_, terms) in trades.iter().enumerate().filter(|(index, _)| mask >> index & 1 == 1)
            {
                let sign = if terms.side == Side::Buy { 1 } else { -1 };
                cash -= sign * terms.amount as i64;
                quantity += sign * terms.quantity as i64;
            }
            cash >= 0 && quantity >= 0
        })
    };
    (1..=INSTRUMENT_COUNT).map(AssetId).filter(has_covered_set).collect()
}

#[test]
fn shortfalls_count_no_receipt_of_a_chain_that_waits_for_a_counterparty_too() {
    let mut hidden_count = 0;
    for seed in 0..600 {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let (mut network, _) = generate_dealer_history(&[SELLER], &mut rng);
        (0..3).for_each(|_| run_batch(&mut network));
        let (books, uncovered) = (read_books(&network, DEALER), list_uncovered(&network));
        let (current, chains) = (compute_current(&books), find_covered_chains(&books, &uncovered));
        assert_eq!(current.blocked_instruments, chains, "seed {seed}: {uncovered:?}");
        assert_eq!(current.amounts.is_empty(), uncovered.is_empty(), "seed {seed}");
        let net_amounts = compute_expected(&network, DEALER, &books);
        if chains.is_empty() {
            assert_eq!(current.amounts, net_amounts, "seed {seed}");
            continue;
        }
        hidden_count += usize::from(!net_amounts.is_empty() && net_amounts != current.amounts);
        // The deposits suffice, whichever counterparties of those chains stay short.
        let remaining = settle_with_deposits(&network, &current.amounts);
        let is_isolated =
            uncovered.iter().all(|it| chains.contains(&it.instrument) || it.counterparty == SELLER);
        if is_isolated && books.count_pending() == uncovered.len() as u64 {
            assert_eq!(remaining, [], "seed {seed}");
        }
    }
    assert!(hidden_count > 5, "only {hidden_count} chains had another shortfall beside them");
}

#[test]
fn new_trade_leaves_the_shortfall_with_the_suspension_of_its_counterparty() {
    let mut network = create_network();
    submit_purchase(&mut network, 150);
    run_batch(&mut network);
    for (is_suspended, expected) in [(true, &[][..]), (false, &[(AssetId::CASH, 50)])] {
        let command = Command::SetSuspended { member: SELLER, is_suspended };
        network.execute_unsigned(Principal::Operator, &command);
        for batch_count in 0..6 {
            let current = compute_current(&read_books(&network, BUYER));
            assert_eq!(current.amounts, expected, "after {batch_count} batches");
            assert_eq!(compute_current(&read_books(&network, SELLER)).amounts, []);
            run_batch(&mut network);
        }
    }
}

#[test]
fn member_that_is_short_only_between_two_exclusions_has_a_shortfall() {
    let mut network =
        Network::new(Parameters { is_readmission_enabled: false, ..Parameters::default() });
    let (instrument, purchases) = (
        AssetId(1),
        [(3, 0, 79), (1, 3, 62), (1, 0, 35), (0, 2, 34), (1, 3, 104), (2, 1, 108), (2, 3, 40)],
    );
    for (member, amounts) in iter_members().zip([[45, 1], [196, 0], [106, 2], [126, 3]]) {
        for (asset, amount) in [AssetId::CASH, instrument].into_iter().zip(amounts) {
            if amount > 0 {
                network.deposit(member, asset, amount);
            }
        }
    }
    for (buyer, seller, amount) in purchases {
        let (side, counterparty) = (Side::Buy, MemberId(seller));
        let terms = TradeTerms { side, counterparty, instrument, quantity: 1, amount };
        network.submit_trade(MemberId(buyer), terms).unwrap();
    }
    (0..3).for_each(|_| run_batch(&mut network));
    // The dealer's security covers its first sale alone, and also the net of its three trades.
    assert_eq!(list_uncovered(&network).len(), 2);
    let current = compute_current(&read_books(&network, DEALER));
    assert_eq!(current.amounts, [(instrument, 1)]);
    assert_eq!(settle_with_deposits(&network, &current.amounts), []);
}

const SHORT_BUYER: MemberId = MemberId(3);

fn submit_trade(
    network: &mut Network,
    parties: [MemberId; 2],
    instrument: u32,
    amount: u64,
) -> TradeNumber {
    let ([buyer, counterparty], instrument) = (parties, AssetId(instrument));
    let terms = TradeTerms { side: Side::Buy, counterparty, instrument, quantity: 1, amount };
    network.submit_trade(buyer, terms).unwrap()
}

/// Runs batches with `depth` frozen at a time, each with a sale of the dealer. In the one at `first_index`, the
/// dealer is short only between two exclusions.
fn check_shortfall_between_exclusions(mut network: Network, depth: usize, first_index: usize) {
    for (member, asset, amount) in [
        (DEALER, 0, 1000),
        (DEALER, 1, 1),
        (DEALER, 3, 100),
        (SELLER, 1, 1),
        (CUSTOMER, 0, 1000),
        (SHORT_BUYER, 2, 1),
    ] {
        network.deposit(member, AssetId(asset), amount);
    }
    let mut checkpoints = BTreeSet::new();
    for index in 0..first_index + 7 {
        if index == first_index {
            submit_trade(&mut network, [CUSTOMER, DEALER], 1, 100);
            submit_trade(&mut network, [SHORT_BUYER, DEALER], 1, 100);
            submit_trade(&mut network, [DEALER, SELLER], 1, 100);
            submit_trade(&mut network, [SELLER, SHORT_BUYER], 2, 300);
        }
        submit_trade(&mut network, [CUSTOMER, DEALER], 3, 1);
        freeze_and_authorise(&mut network);
        let Some(settled_index) = (index + 1).checked_sub(depth) else { continue };
        settle_batch(&mut network);
        let books = read_books(&network, DEALER);
        checkpoints.insert(encode(books.checkpoint()));
        let expected = Vec::from_iter((settled_index >= first_index).then_some((AssetId(1), 1)));
        for books in checkpoints.iter().map(|it| load_books(&network, DEALER, it)).chain([books]) {
            let amounts = &compute_current(&books).amounts;
            assert_eq!(*amounts, expected, "depth {depth}, batches {first_index}, {settled_index}");
        }
    }
}

#[test]
fn overlapping_batches_keep_the_shortfall_between_two_exclusions() {
    for has_earlier_trade in [false, true] {
        let parameters = Parameters { is_readmission_enabled: false, ..Parameters::default() };
        let mut network = Network::new(parameters);
        if has_earlier_trade {
            // It rolls for the buyer's cash, so the dealer has a backlog.
            submit_trade(&mut network, [SELLER, DEALER], 3, 5000);
        }
        // The limit includes the collecting batch.
        for depth in 1..limits::MAX_BATCHES_IN_FLIGHT as usize {
            for first_index in 0..5 {
                check_shortfall_between_exclusions(network.clone(), depth, first_index);
            }
        }
    }
}

/// Settles a batch, and then one that overlaps it and credits the dealer with 1 in cash.
/// The dealer deposits `deposit` in cash between them. Returns its shortfalls, which a restart keeps.
fn run_overlapping_batches(mut network: Network, deposit: u64) -> Arc<Shortfalls> {
    network.deposit(DEALER, AssetId(3), 1);
    network.deposit(SELLER, AssetId::CASH, 1);
    freeze_and_authorise(&mut network);
    submit_trade(&mut network, [SELLER, DEALER], 3, 1);
    freeze_and_authorise(&mut network);
    settle_batch(&mut network);
    network.deposit(DEALER, AssetId::CASH, deposit);
    settle_batch(&mut network);
    let current = compute_current(&read_books(&network, DEALER));
    assert_eq!(compute_current(&restart_books(&network, DEALER)), current);
    current
}

#[test]
fn resale_to_a_short_buyer_does_not_pay_for_its_purchase() {
    let mut network = Network::new(Parameters::default());
    let run_batches = |network: &mut Network| (0..3).for_each(|_| run_batch(network));
    submit_trade(&mut network, [DEALER, SELLER], 1, 100);
    run_batches(&mut network);
    submit_trade(&mut network, [SHORT_BUYER, DEALER], 1, 110);
    run_batches(&mut network);
    let trade = submit_trade(&mut network, [SHORT_BUYER, DEALER], 1, 120);
    run_batches(&mut network);
    network.deposit(SELLER, AssetId(1), 1);
    run_batches(&mut network);
    network.execute(DEALER, &Command::Hold { trade });
    run_batches(&mut network);
    let current = compute_current(&read_books(&network, DEALER));
    assert_eq!(current.amounts, [(AssetId::CASH, 100)]);
    assert_eq!(run_overlapping_batches(network, 20).amounts, [(AssetId::CASH, 79)]);
}

#[test]
fn deposit_before_an_overlapping_batch_shows_no_covered_chain() {
    for is_readmission_enabled in [true, false] {
        let parameters = Parameters { is_readmission_enabled, ..Parameters::default() };
        let mut network = Network::new(parameters);
        network.deposit(SELLER, AssetId(1), 1);
        network.deposit(CUSTOMER, AssetId::CASH, 90);
        submit_trade(&mut network, [DEALER, SELLER], 1, 100);
        submit_trade(&mut network, [CUSTOMER, DEALER], 1, 90);
        run_batch(&mut network);
        assert_eq!(run_overlapping_batches(network, 10), Arc::default());
    }
}

#[test]
fn backlog_is_scanned_again_only_after_a_change_of_the_inputs() {
    let mut network = create_network();
    let trade = submit_purchase(&mut network, 150);
    run_batch(&mut network);
    let mut books = read_books(&network, BUYER);
    let mut has_changed = |change: &dyn Fn(&mut Network)| {
        compute_current(&books);
        change(&mut network);
        read_stream(&mut books, &network.streams[BUYER.to_index()], None).unwrap();
        books.get_cached_shortfalls().is_none()
    };
    assert!(!has_changed(&|network| _ = submit_purchase(network, 1)));
    assert!(!has_changed(&|network| network.deposit(BUYER, AssetId::CASH, 1)));
    assert!(has_changed(&run_batch));
    assert!(has_changed(&|network| _ = network.execute(SELLER, &Command::Hold { trade })));
    assert!(has_changed(&|network| _ = network.execute(SELLER, &Command::Release { trade })));
    let unmatch = Command::RequireMatch { trades: vec![trade] };
    assert!(has_changed(&|network| _ = network.execute(SELLER, &unmatch)));
}
