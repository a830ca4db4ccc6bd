//! Times the books of a dealer on one core, on the stream of a real ledger.
//!
//! `cargo run --release -p kairn-books --example books_benchmark -- [BATCH_TRADES [WAITING_TRADES [HELD_TRADES]]]`
//!
//! Both parties submit each trade, and 2% of the matches miss their batch. After some funded batches, the dealer's
//! sales fail until `WAITING_TRADES` wait, of which it holds `HELD_TRADES`. In each later batch 3% of its trades fail,
//! and deposits let about as many of the waiting ones settle.
//!
//! With the arguments `opening [BATCH_TRADES [DATED_TRADES]]`, the trades have the next business date instead. They
//! wait through a cut-off and a night, and 5% of them fail at the opening.

use std::{
    sync::OnceLock,
    time::{Duration, Instant},
};

use kairn_books::{Books, BooksUpdate, Checkpoint, Observer, SettledBatch};
use kairn_ledger::{Ledger, SettlementOptions};
use kairn_protocol::{limits::*, *};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

const DEALER: MemberId = MemberId(0);
const MEMBER_COUNT: u16 = 320;
/// The dealer has a balance of the first 60,000 instruments, and none of the others.
const FUNDED_INSTRUMENTS: u32 = 60_000;
const INSTRUMENT_COUNT: u32 = 80_000;
const AMPLE_AMOUNT: u64 = 1 << 48;
const START_TIME_MS: u64 = 1_799_409_600_000;
const MEASURED_BATCHES: usize = 20;

fn derive_key(principal: Principal) -> SecretKey {
    SecretKey::from_seed(Digest::hash_value("benchmark", &principal).0)
}

/// Records when a statement had passed every check.
#[derive(Default)]
struct FinalityClock(OnceLock<Instant>);

impl Observer for FinalityClock {
    fn on_settled(&self, _: LogIndex, _: &SettledBatch<'_>) {
        self.0.get_or_init(Instant::now);
    }
}

struct Market {
    ledger: Ledger,
    books: Books,
    /// The dealer's events that the books have not read.
    frames: Vec<u8>,
    /// By member.
    call_digests: Vec<Digest>,
    /// By member: the matches that it has not sent.
    matches: Vec<Vec<Row<TradeId>>>,
    /// The archive can hold a checkpoint while the books go on, which makes them copy what they change.
    stored_checkpoint: Option<Checkpoint>,
    trade_count: u64,
    /// That of the new trades.
    settlement_date: Option<TradeDate>,
    rng: ChaCha8Rng,
}

impl Market {
    fn new() -> Self {
        let replica_key = derive_key(Principal::Replica(ReplicaId(1)));
        let genesis = Genesis {
            currency: "EUR".to_owned(),
            rules_version: RULES_VERSION,
            time_ms: START_TIME_MS,
            operator_key: derive_key(Principal::Operator).public_key(),
            central_bank_key: derive_key(Principal::Issuer(IssuerId(0))).public_key(),
            replicas: vec![ReplicaKey { id: ReplicaId(1), key: replica_key.public_key() }],
            parameters: Parameters::default(),
        };
        let ledger = Ledger::new(&genesis, vec![replica_key], SettlementOptions::default());
        let mut market = Self {
            ledger: ledger.expect("the genesis is valid"),
            books: Books::new(&genesis, DEALER),
            frames: Vec::new(),
            call_digests: vec![Digest::ZERO; MEMBER_COUNT.into()],
            matches: vec![Vec::new(); MEMBER_COUNT.into()],
            stored_checkpoint: None,
            trade_count: 0,
            settlement_date: None,
            rng: ChaCha8Rng::seed_from_u64(1),
        };
        market.provision_network();
        market
    }

    fn provision_network(&mut self) {
        let admissions = (0..MEMBER_COUNT).map(MemberId).map(|member| MemberAdmission {
            bic: format!("BANKDEFF{:03}", member.0),
            key: derive_key(Principal::Member(member)).public_key(),
            recovery_key: derive_key(Principal::Recovery(member)).public_key(),
        });
        let key = derive_key(Principal::Issuer(IssuerId(1))).public_key();
        self.execute(Principal::Operator, Command::AdmitMembers(admissions.collect()));
        self.execute(Principal::Operator, Command::AdmitIssuer { key });
        let isins = Vec::from_iter((0..INSTRUMENT_COUNT).map(|index| {
            let body = format!("XS{index:09}");
            let digit = compute_isin_check_digit(body.as_bytes()).expect("the body is valid");
            format!("{body}{}", char::from(digit))
        }));
        for isins in isins.chunks(MAX_COMMAND_ITEMS).map(<[_]>::to_vec) {
            self.execute(
                Principal::Operator,
                Command::ListInstruments { issuer: IssuerId(1), isins },
            );
        }
        self.execute(Principal::Operator, Command::SetSchedule { first_close_ms: START_TIME_MS });
        for member in (0..MEMBER_COUNT).map(MemberId) {
            let limit = AgreementLimit::MatchedUnlimited;
            self.execute(Principal::Member(member), Command::SetDefaultAgreement(limit));
            let cash = Deposit { member, asset: AssetId::CASH, amount: AMPLE_AMOUNT };
            self.execute(Principal::Issuer(IssuerId(0)), Command::Deposit(vec![cash]));
        }
        self.deposit_instruments((1..=FUNDED_INSTRUMENTS).map(|id| (id, AMPLE_AMOUNT)).collect());
    }

    fn deposit_instruments(&mut self, amounts: Vec<(u32, u64)>) {
        for amounts in amounts.chunks(MAX_COMMAND_ITEMS) {
            let deposits = amounts.iter().map(|&(id, amount)| Deposit {
                member: DEALER,
                asset: AssetId(id),
                amount,
            });
            self.execute(Principal::Issuer(IssuerId(1)), Command::Deposit(deposits.collect()));
        }
    }

    fn execute(&mut self, signer: Principal, command: Command) {
        let admission = self.ledger.admission();
        let sequence = match (signer, &command) {
            (Principal::Member(member), Command::SubmitRows(_)) => admission
                .get_stream_sequence(member, CommandStream::Trades)
                .expect("it is admitted"),
            _ => admission.get_next_sequence(signer),
        };
        let payload = SignedCommand::encode_tagged_payload(&command, &CommandFields::default());
        let network_id = admission.directory().network_id();
        let signed =
            SignedCommand::sign_payload(network_id, signer, sequence, payload, &derive_key(signer));
        self.apply_entry(Entry::Commands(vec![signed]));
    }

    fn apply_entry(&mut self, entry: Entry) {
        for reply in self.ledger.apply(entry).expect("one replica cannot diverge").replies {
            assert!(matches!(reply.outcome, Outcome::Applied(_)), "got {:?}", reply.outcome);
        }
        for (stream, event) in self.ledger.events().iter().filter(|it| it.0 != StreamId::NETWORK) {
            let member = MemberId(stream.0 as u16 - 1);
            if member == DEALER {
                encode_into(
                    &EventFrame { log_index: self.ledger.log_index(), event },
                    &mut self.frames,
                );
            }
            match decode(event).expect("the ledger encoded it") {
                Event::FundingCalled(call) => {
                    self.call_digests[member.to_index()] = call.compute_digest(member)
                }
                Event::CounterpartySubmitted(SubmissionNotice {
                    number,
                    trade_date,
                    trade_id,
                    terms,
                    optional_terms,
                    ..
                }) => {
                    let trade = terms.to_trade(member, number);
                    let digest = trade.compute_match_digest(
                        trade_date,
                        trade_id.compute_key(),
                        Some(&optional_terms),
                    );
                    self.matches[member.to_index()].push(Row::Match { number, digest });
                }
                _ => {}
            }
        }
    }

    fn submit_rows(&mut self, member: MemberId, rows: &[Row<TradeId>]) {
        for rows in rows.chunks(MAX_GROUP_TRADES) {
            let group = RowGroup::pack(TradeDate::from_time_ms(START_TIME_MS), 0, rows.iter());
            self.execute(Principal::Member(member), Command::SubmitRows(group));
        }
    }

    /// The dealer sells in each trade, and is the first to submit half of them.
    fn submit_trades(&mut self, trade_count: usize, failed_share: f64) {
        let mut rows = vec![Vec::new(); MEMBER_COUNT.into()];
        for _ in 0..trade_count {
            let (rng, number) = (&mut self.rng, TradeNumber(0));
            let instrument = match rng.random_bool(failed_share) {
                true => rng.random_range(FUNDED_INSTRUMENTS + 1..=INSTRUMENT_COUNT),
                false => rng.random_range(1..=FUNDED_INSTRUMENTS),
            };
            let (buyer, instrument) =
                (MemberId(rng.random_range(1..MEMBER_COUNT)), AssetId(instrument));
            let amount = rng.random_range(1..100_000_000);
            let trade = Trade { number, quantity: 100, amount, instrument, buyer, seller: DEALER };
            let submitter = if rng.random() { DEALER } else { buyer };
            self.trade_count += 1;
            let row = TermsRow::new(
                build_id(self.trade_count),
                trade.to_terms(submitter),
                RequestVersion(1),
            );
            let optional_terms = self.settlement_date.map(|date| {
                Box::new(OptionalTerms { settlement_date: Some(date), ..Default::default() })
            });
            rows[submitter.to_index()].push(Row::Terms(TermsRow { optional_terms, ..row }));
        }
        (0..).zip(rows).for_each(|(id, rows)| self.submit_rows(MemberId(id), &rows));
        for member in (0..MEMBER_COUNT).map(MemberId) {
            let matches = &mut self.matches[member.to_index()];
            let rows = Vec::from_iter(matches.drain(..matches.len() * 98 / 100));
            self.submit_rows(member, &rows);
        }
    }

    fn hold_trades(&mut self, numbers: &[TradeNumber]) {
        for numbers in numbers.chunks(MAX_COMMAND_ITEMS) {
            let items =
                numbers.iter().map(|it| (TradeReference::Number(*it), TradeInstruction::Hold));
            self.execute(Principal::Member(DEALER), Command::InstructTrades(items.collect()));
        }
    }

    /// Returns the time until finality, if the events have a statement, and otherwise the whole time; and the whole time.
    fn read_events(&mut self) -> [Duration; 2] {
        let (frames, clock) = (std::mem::take(&mut self.frames), FinalityClock::default());
        let (start, update) = (Instant::now(), &mut BooksUpdate::default());
        let result = self.books.apply_page(&frames, self.ledger.log_index(), Some(&clock), update);
        result.expect("the stream is honest");
        [clock.0.get().copied().unwrap_or_else(Instant::now) - start, start.elapsed()]
    }

    /// Returns the times of the trades, of the call, of the statement until finality, and of the whole statement.
    fn run_batch(&mut self, trade_count: usize, failed_share: f64) -> [Duration; 4] {
        self.submit_trades(trade_count, failed_share);
        let [trades_time, _] = self.read_events();
        let pipeline = self.ledger.admission().pipeline();
        let batch_id = pipeline.collecting_batch();
        self.apply_entry(Entry::Freeze { batch_id, time_ms: pipeline.next_close_ms.unwrap_or(0) });
        let [call_time, _] = self.read_events();
        let is_open = self.books.get_business_day().is_none_or(|day| day.is_open);
        for (id, call_digest) in (0..).zip(self.call_digests.clone()).filter(|_| is_open) {
            let answer = BatchAuthorisation {
                batch_id,
                call_digest,
                cash_cap: MAX_AMOUNT,
                delivery_caps: Vec::new(),
            };
            self.execute(Principal::Member(MemberId(id)), Command::AuthoriseBatch(answer));
        }
        self.apply_entry(Entry::CloseFunding { batch_id });
        self.apply_entry(self.ledger.build_settle_entry().expect("the batch has closed"));
        let [finality_time, statement_time] = self.read_events();
        self.stored_checkpoint = Some(self.books.checkpoint().clone());
        [trades_time, call_time, finality_time, statement_time]
    }

    fn measure_batches(
        &mut self,
        name: &str,
        batch_count: usize,
        mut run: impl FnMut(&mut Self) -> [Duration; 4],
    ) {
        let times = Vec::from_iter((0..batch_count).map(|_| run(self)));
        print!("{name:<8}");
        for column in 0..4 {
            let mut times = Vec::from_iter(times.iter().map(|it| it[column].as_secs_f64() * 1e3));
            times.sort_by(f64::total_cmp);
            print!("{:>9.1} /{:>6.1}", times[times.len() / 2], times[times.len() - 1]);
        }
        println!("{:>10}", self.books.count_pending());
    }

    fn measure_reads(&mut self) {
        let mut slowest = Duration::ZERO;
        for _ in 0..100_000 {
            let (id, start) =
                (build_id(self.rng.random_range(1..=self.trade_count)), Instant::now());
            std::hint::black_box(self.books.list_pending_by_key(id.compute_key()));
            slowest = slowest.max(start.elapsed());
        }
        println!("slowest of 100,000 lookups by id: {slowest:.1?}");
        measure_time(
            "shortfalls",
            measure_time("their snapshot", || self.books.prepare_shortfalls()),
        );
        measure_time("fails", || self.books.iter_fails().count());
        measure_time("splits by policy", || self.books.take_snapshot().list_deliverable_splits());
        measure_time("projection", || self.books.take_snapshot().compute_exposures());
        let encoded = measure_time("encoding the checkpoint", || encode(self.books.checkpoint()));
        println!("its size: {} MB", encoded.len() / 1_000_000);
        measure_time("restoring it", || {
            Books::from_checkpoint(decode(&encoded).expect("it is valid"))
        });
    }
}

fn build_id(index: u64) -> TradeId {
    TradeId::new(format!("{index:036}").as_bytes()).expect("36 digits are a valid id")
}

fn measure_time<T>(name: &str, run: impl FnOnce() -> T) -> T {
    let (start, result) = (Instant::now(), run());
    println!("{name}: {:.1?}", start.elapsed());
    result
}

fn measure_opening(mut market: Market, batch_trades: usize, dated_trades: usize) {
    let days = [0, 1].map(|day_count| {
        let noon_ms = START_TIME_MS + day_count * DAY_MS;
        CalendarDay {
            date: TradeDate::from_time_ms(noon_ms),
            opening_ms: noon_ms,
            cutoff_ms: noon_ms + DAY_MS / 4,
        }
    });
    market.execute(Principal::Operator, Command::SetCalendar(days.to_vec()));
    market.settlement_date = Some(days[1].date);
    let run_empty_batch = |market: &mut Market| market.run_batch(0, 0.0);
    market.measure_batches("dated", dated_trades.div_ceil(batch_trades), |it| {
        it.run_batch(batch_trades, 0.05)
    });
    market.measure_batches("idle", MEASURED_BATCHES, run_empty_batch);
    market.settlement_date = None;
    market.measure_batches("undated", MEASURED_BATCHES, |it| it.run_batch(batch_trades, 0.03));
    market.measure_reads();
    market.execute(Principal::Operator, Command::SetSchedule { first_close_ms: days[0].cutoff_ms });
    market.measure_batches("cut-off", 1, run_empty_batch);
    market.measure_batches("closed", MEASURED_BATCHES, run_empty_batch);
    market
        .execute(Principal::Operator, Command::SetSchedule { first_close_ms: days[1].opening_ms });
    market.measure_batches("opening", 1, run_empty_batch);
}

fn main() {
    let is_opening = std::env::args().nth(1).is_some_and(|text| text == "opening");
    let default_count = if is_opening { 7_500_000 } else { 3_000_000 };
    let [batch_trades, waiting_trades, held_trades] = [(1, 120_000), (2, default_count), (3, 0)]
        .map(|(index, default)| {
            std::env::args()
                .nth(index + usize::from(is_opening))
                .map_or(default, |text| text.parse::<usize>().expect("an integer"))
        });
    let mut market = Market::new();
    market.read_events();
    println!(
        "median / maximum in ms: trades, call, statement until finality, whole statement; pending trades"
    );
    if is_opening {
        return measure_opening(market, batch_trades, waiting_trades);
    }
    market.measure_batches("funded", MEASURED_BATCHES, |it| it.run_batch(batch_trades, 0.0));
    let batch_count = waiting_trades.div_ceil(batch_trades).max(1);
    market.measure_batches("failing", batch_count, |it| it.run_batch(batch_trades, 1.0));
    let pending = market.books.iter_pending(TradeNumber(0)).map(|it| it.trade.number);
    let held = Vec::from_iter(pending.take(held_trades));
    market.hold_trades(&held);
    measure_time("holds", || market.read_events());
    market.measure_batches("waiting", MEASURED_BATCHES, |market| {
        let instruments = FUNDED_INSTRUMENTS + 1..=INSTRUMENT_COUNT;
        let deposits = (0..batch_trades * 3 / 100)
            .map(|_| (market.rng.random_range(instruments.clone()), 100));
        let deposits = deposits.collect();
        market.deposit_instruments(deposits);
        market.hold_trades(&held[..held.len().min(10)]);
        market.run_batch(batch_trades, 0.03)
    });
    market.measure_reads();
    market.deposit_instruments(
        (FUNDED_INSTRUMENTS + 1..=INSTRUMENT_COUNT).map(|id| (id, AMPLE_AMOUNT)).collect(),
    );
    market.measure_batches("recovery", 1, |it| it.run_batch(batch_trades, 0.0));
}
