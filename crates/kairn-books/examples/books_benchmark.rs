//! Times the books of a dealer on one core, on a generated stream with valid certificates.
//!
//! `cargo run --release -p kairn-books --example books_benchmark -- [TRADES_PER_BATCH]`
//!
//! The dealer sells in every trade. Batches 1 and 2 settle whole; the later ones roll whole, and
//! are carried.

use std::{collections::BTreeMap, time::Instant};

use kairn_books::{Books, BooksUpdate};
use kairn_protocol::*;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

const DEALER: MemberId = MemberId(0);
const INSTRUMENT_COUNT: u32 = 60_000;
const OPENING_BALANCE: u64 = 1 << 50;
const PAGE_TRADES: usize = 50_000;

struct Stream {
    books: Books,
    log_index: LogIndex,
}

impl Stream {
    /// Applies `events` as one page, and returns the milliseconds that the books took.
    fn apply_events(&mut self, events: impl IntoIterator<Item = Event>) -> f64 {
        self.log_index += 1;
        let mut frames = Vec::new();
        for event in events {
            encode_into(
                &EventFrame { log_index: self.log_index, event: &encode(&event) },
                &mut frames,
            );
        }
        let start = Instant::now();
        let result =
            self.books.apply_page(&frames, self.log_index, None, &mut BooksUpdate::default());
        result.expect("the generated stream is valid");
        start.elapsed().as_secs_f64() * 1e3
    }
}

/// Instrument popularity falls as 1 / rank.
fn generate_terms(rng: &mut ChaCha8Rng) -> TradeTerms {
    TradeTerms {
        side: Side::Sell,
        counterparty: MemberId(rng.random_range(1..320)),
        instrument: AssetId(f64::from(INSTRUMENT_COUNT).powf(rng.random()) as u32),
        quantity: rng.random_range(1..10_000),
        amount: rng.random_range(1..100_000_000),
    }
}

fn compute_positions<'a>(
    trades: impl Iterator<Item = &'a (TradeNumber, TradeTerms)>,
) -> Vec<Position> {
    let mut nets = BTreeMap::<AssetId, i128>::new();
    for (_, terms) in trades {
        *nets.entry(AssetId::CASH).or_default() += i128::from(terms.amount);
        *nets.entry(terms.instrument).or_default() -= i128::from(terms.quantity);
    }
    nets.into_iter().map(|(asset, net)| Position { asset, net }).collect()
}

fn certify_statement(
    statement: &Statement,
    chain: &mut CertificateChain,
    key: &SecretKey,
) -> Event {
    let encoded = encode(statement);
    let result = BatchResult {
        network_id: chain.network_id,
        batch_id: statement.batch_id,
        previous_digest: chain.digest,
        rules_version: RULES_VERSION,
        close_time_ms: 0,
        positions_digest: Digest::ZERO,
        statements_root: compute_statement_digest(&encoded),
        backlog_digest: Digest::ZERO,
        next_signers: chain.signers.clone(),
        context: Some(Default::default()),
    };
    chain.digest = result.compute_digest();
    let attestations =
        vec![Attestation { replica: ReplicaId(1), signature: key.sign(&chain.digest) }];
    let certificate = Certificate { result, attestations };
    Event::Settled(Box::new(CertifiedStatement {
        certificate,
        proof: MerkleProof::default(),
        statement: encoded.into(),
    }))
}

fn main() {
    let trade_count: u32 =
        std::env::args().nth(1).map_or(6_000_000, |text| text.parse().expect("a number"));
    let key = SecretKey::from_seed([1; 32]);
    let genesis = Genesis {
        currency: "EUR".to_owned(),
        rules_version: RULES_VERSION,
        time_ms: 0,
        operator_key: key.public_key(),
        central_bank_key: key.public_key(),
        replicas: vec![ReplicaKey { id: ReplicaId(1), key: key.public_key() }],
        parameters: Parameters::default(),
    };
    let mut chain = CertificateChain::new(&genesis);
    let mut stream = Stream { books: Books::new(&genesis, DEALER), log_index: 0 };
    let mut balances: Vec<_> = (0..=INSTRUMENT_COUNT)
        .map(|asset| AssetAmount { asset: AssetId(asset), amount: OPENING_BALANCE })
        .collect();
    let movements_digest = extend_movements_digest(Digest::ZERO, true, &balances);
    let admission =
        Event::Admitted { member: DEALER, first_batch: BatchId::FIRST, key: key.public_key() };
    stream.apply_events([admission, Event::Deposited(balances.clone())]);
    let (mut rng, mut backlog) = (ChaCha8Rng::seed_from_u64(1), Vec::<(TradeNumber, _)>::new());
    println!("batch  carried  ns/trade  call_ms  statement_ms  pending  checkpoint_mb");
    for batch_id in (1..=5).map(BatchId) {
        let trades: Vec<_> = (0..trade_count)
            .map(|index| (TradeNumber::new(batch_id, index), generate_terms(&mut rng)))
            .collect();
        let create_event = |&(number, terms): &(TradeNumber, TradeTerms)| {
            let trade_id = TradeId::new(format!("{:036}", number.0).as_bytes()).expect("36 digits");
            Event::TradeReceived { number, trade_date: TradeDate(0), trade_id, terms }
        };
        let fold_ms: f64 = trades
            .chunks(PAGE_TRADES)
            .map(|page| stream.apply_events(page.iter().map(create_event)))
            .sum();
        let joined = backlog.iter().map(|it| it.0).filter(|it| it.batch_id().next() == batch_id);
        let totals =
            CarriedTotals::from_positions(backlog.len() as u64, compute_positions(backlog.iter()));
        let call = FundingCall {
            batch_id,
            close_time_ms: 0,
            retried: joined.collect(),
            positions: compute_positions(trades.iter()),
            worst_case_cash: 0,
            cash_headroom: 0,
            standing_cash_headroom: 0,
            carried: (!backlog.is_empty()).then(|| CarriedTrades { totals, ..Default::default() }),
        };
        let call_digest = call.compute_digest(DEALER);
        let mut statement = Statement {
            batch_id,
            member: DEALER,
            call_digest,
            retried: TradeNumberSet::default(),
            transfers: Vec::new(),
            balances: Vec::new(),
            standing_draws: Vec::new(),
            rolled: Vec::new(),
            cancelled: TradeNumberSet::default(),
            shortfalls: Vec::new(),
            movements_digest,
            salt: Digest::ZERO,
            extension: Default::default(),
        };
        if batch_id.0 <= 2 {
            for Position { asset, net } in call.positions.iter().copied() {
                let balance = &mut balances[asset.to_index()];
                balance.amount = balance.amount.wrapping_add_signed(net as i64);
                statement.balances.push(*balance);
                statement.transfers.push(StatementTransfer {
                    asset,
                    counterparty: MemberId(1),
                    amount: net as i64,
                });
            }
        } else {
            statement.rolled.push((
                RollReason::OwnSecurities,
                trades.iter().map(|(number, _)| *number).collect(),
            ));
            backlog.extend(trades);
            backlog
                .iter()
                .for_each(|(number, _)| statement.extension.backlog.add_trade(*number, 1));
        }
        let call_ms = stream.apply_events([Event::FundingCalled(Box::new(call))]);
        let authorisation = Command::AuthoriseBatch(BatchAuthorisation {
            batch_id,
            call_digest,
            cash_cap: 0,
            delivery_caps: Vec::new(),
        });
        let command = SignedCommand::sign(
            chain.network_id,
            Principal::Member(DEALER),
            batch_id.0,
            &authorisation,
            &key,
        );
        let recorded = RecordedCommand {
            index_in_entry: 0,
            command,
            outcome: Outcome::Applied(Receipt::Done),
        };
        stream.apply_events([
            Event::CommandRecorded(Box::new(recorded)),
            Event::FundingClosed { batch_id },
        ]);
        let statement_ms = stream.apply_events([certify_statement(&statement, &mut chain, &key)]);
        println!(
            "{batch_id:>5} {:>8} {:>9.0} {call_ms:>8.1} {statement_ms:>13.1} {:>8} {:>14.1}",
            totals.trade_count,
            fold_ms * 1e6 / f64::from(trade_count),
            stream.books.count_pending(),
            encode(stream.books.checkpoint()).len() as f64 / 1e6,
        );
    }
}
