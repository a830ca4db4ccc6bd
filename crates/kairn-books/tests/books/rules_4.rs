//! Random histories with the activation of rules 4 and its commands, some of them mutated. The books
//! must accept every honest stream, wherever they restart.

use kairn_books::Books;
use kairn_protocol::*;
use kairn_replica::testing::{get_fuzz_seed_count, mutate_bytes};
use rand::{RngExt, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;

use crate::{
    agreement::{Trades, apply_random_step, assert_books_match_ledger},
    network::{MEMBER_COUNT, Network, iter_members, read_stream},
};

/// Returns a row with which `member` matches one of its recent trades, or conflicts with it.
fn build_second_submission(
    network: &Network,
    member: MemberId,
    rng: &mut ChaCha8Rng,
) -> Option<Vec<u8>> {
    let events = network.streams[member.to_index()].iter().rev();
    let received = events.filter_map(|(_, event)| match *event {
        Event::TradeReceived { trade_date, trade_id, terms, .. } => {
            Some((trade_date, trade_id, terms))
        }
        _ => None,
    });
    let &(trade_date, trade_id, mut terms) = Vec::from_iter(received.take(6)).choose(rng)?;
    terms.amount ^= u64::from(rng.random_ratio(1, 5));
    let group = TradeGroup::pack(trade_date, std::iter::once((trade_id.as_bytes(), terms)));
    Some(SignedCommand::encode_trade_payload(group, true).into())
}

/// The ledger rejects most of these commands until rules 4 are active.
pub fn apply_rules_4_command(network: &mut Network, trades: &Trades, rng: &mut ChaCha8Rng) {
    let member = MemberId(rng.random_range(0..MEMBER_COUNT));
    let mut sequence = network.ledger.admission().get_next_sequence(Principal::Member(member));
    let recent = &trades[trades.len().saturating_sub(12)..];
    let numbers = Vec::from_iter((0..4).filter_map(|_| Some(recent.choose(rng)?.0)));
    let instructions = [Instruction::Hold, Instruction::Release, Instruction::Cancel];
    let mut payload = match rng.random_range(0..16) {
        0..7 => build_second_submission(network, member, rng).unwrap_or_default(),
        7 => encode(&Command::RequireMatch { trades: numbers }),
        8..12 => {
            let instruction = *instructions.choose(rng).unwrap();
            encode(&Command::Instruct { instruction, trades: numbers })
        }
        12 => encode(&Command::ReportFundingEnabled { is_enabled: rng.random_ratio(3, 4) }),
        13 if network.ledger.admission().get_active_rules().has(Capability::NodeEpochs) => {
            sequence = NodeEpoch::from_sequence(sequence).next().claim_sequence();
            encode(&Command::ClaimEpoch { node: NodeId(1), is_promoted: false, nonce: 1 })
        }
        _ => {
            let submitter = MemberId(rng.random_range(0..MEMBER_COUNT));
            let limits = [AgreementLimit::Unlimited, AgreementLimit::MatchedUnlimited];
            let limit = *limits.choose(rng).unwrap();
            encode(&Command::SetAgreements(vec![Agreement { submitter, limit }]))
        }
    };
    if rng.random_ratio(1, 6) {
        let mutated = mutate_bytes(&payload, rng.random());
        // The test tracks neither a new key nor a trade with a new id.
        if !matches!(
            decode_next(&mut &mutated[..]),
            Ok(Command::RotateKey { .. } | Command::SubmitTrades(_))
        ) {
            payload = mutated;
        }
    }
    network.execute_payload(member, sequence, payload);
}

fn activate_rules_4(network: &mut Network) {
    let report = Command::ReportRules { version: 4 };
    (1..=3).for_each(|id| network.execute_unsigned(Principal::Replica(ReplicaId(id)), &report));
    iter_members().for_each(|member| _ = network.execute(member, &report));
    let first_batch = network.ledger.admission().pipeline().collecting_batch();
    let activation = Command::ActivateRules { version: 4, first_batch };
    network.execute_unsigned(Principal::Operator, &activation);
}

/// Runs a random history that activates rules 4, and calls `on_step` after each entry.
pub fn generate_history(
    seed: u64,
    step_count: u64,
    mut on_step: impl FnMut(&Network, &Trades),
) -> Network {
    let (mut rng, mut trades) = (ChaCha8Rng::seed_from_u64(seed), Trades::new());
    let max_retry_trades = *[3, 1000].choose(&mut rng).unwrap();
    let is_readmission_enabled = rng.random_ratio(3, 4);
    let parameters = Parameters { max_retry_trades, is_readmission_enabled, ..Default::default() };
    let mut network = Network::with_rules(3, parameters);
    let activation_step = rng.random_range(0..step_count / 2);
    for step in 0..step_count {
        match rng.random_range(0..4) {
            _ if step == activation_step => activate_rules_4(&mut network),
            0 => apply_rules_4_command(&mut network, &trades, &mut rng),
            _ => apply_random_step(&mut network, &mut trades, &mut rng),
        }
        on_step(&network, &trades);
    }
    network
}

/// Returns everything that the books say about pending trades and open calls.
fn describe_books(books: &Books) -> String {
    let pending = books.iter_pending(TradeNumber(0)).map(|pending| {
        let number = pending.trade.number;
        (pending, books.get_instructions(number), books.is_conflict_held(number))
    });
    format!("{:?}", (Vec::from_iter(pending), books.list_calls(), books.prepare_shortfalls()()))
}

#[test]
fn restarted_books_equal_running_books_across_the_activation() {
    let mut carrying_call_count = 0;
    let seed_count = get_fuzz_seed_count(12);
    for seed in 0..seed_count {
        println!("seed {seed}");
        let (mut rng, mut all_books) = (ChaCha8Rng::seed_from_u64(!seed), Vec::new());
        let network = generate_history(seed, 600, |network, trades| {
            for (member, stream) in iter_members().zip(&network.streams) {
                if all_books.len() == member.to_index() {
                    all_books.push([(); 2].map(|()| Books::new(&network.genesis, member)));
                }
                let [running, restarted] = &mut all_books[member.to_index()];
                let is_restart = rng.random_ratio(1, 12);
                if is_restart {
                    let checkpoint = decode(&encode(restarted.checkpoint())).unwrap();
                    *restarted = Books::from_checkpoint(checkpoint);
                }
                for books in [&mut *running, &mut *restarted] {
                    assert_eq!(read_stream(books, stream, None), Ok(()));
                    assert_books_match_ledger(network, trades, member, books);
                }
                if is_restart {
                    assert_eq!(describe_books(restarted), describe_books(running));
                }
            }
        });
        let is_carrying = |event: &&(_, Event)| matches!(&event.1, Event::FundingCalled(call) if call.carried.is_some());
        carrying_call_count += network.streams[0].iter().filter(is_carrying).count() as u64;
    }
    assert!(carrying_call_count > 2 * seed_count, "only {carrying_call_count} calls carry trades");
}
