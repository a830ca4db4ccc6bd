//! Seeded random and malformed entries, from a genesis and across an activation. No entry may panic. A twin
//! that restarts from its snapshots, and whose index never drops a date, must produce the same bytes.

use std::collections::{BTreeMap, BTreeSet};

use kairn_ledger::{Ledger, SettlementOutput, SignatureCheck, prepare_entry};
use kairn_protocol::{limits::MAX_AMOUNT, *};
use rand::{RngExt, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;

use super::network::{RULES, restart_ledger, write_snapshot};
use crate::network::*;

const MEMBER_COUNT: u16 = 5;
const INSTRUMENT_COUNT: u32 = 2;

/// A ledger that takes unsigned commands.
struct Replica {
    ledger: Ledger,
    /// An index that keeps every date, in place of the ledger's own.
    records: Option<BTreeMap<(TradeDate, TradeKey), TradeRecord>>,
}

impl Replica {
    fn apply(&mut self, entry: Entry) -> SettlementOutput {
        let directory = self.ledger.admission().directory();
        let prepared = prepare_entry(entry, directory, SignatureCheck::Skip);
        let Some(records) = &mut self.records else {
            return self.ledger.apply_prepared(prepared, &mut |_| {}).unwrap();
        };
        let matches = Vec::from_iter(prepared.lookups().iter().map(|it| records.get(it).copied()));
        let (output, added) =
            self.ledger.apply_with_matches(prepared, &matches, &mut |_| {}).unwrap();
        records.extend(added.into_iter().map(|(date, key, record)| ((date, key), record)));
        output
    }
}

struct Generator {
    rng: ChaCha8Rng,
    sent: Vec<SignedCommand>,
    trades: Vec<(TradeDate, TradeId, Trade)>,
    call_digests: BTreeMap<(BatchId, MemberId), Digest>,
    /// Whether rules 6 are active. One payload in 15 has the form of the other rules.
    is_ordered: bool,
    today: TradeDate,
}

impl Generator {
    fn pick<T: Copy>(&mut self, choices: &[T]) -> T {
        *choices.choose(&mut self.rng).unwrap()
    }

    fn generate_amount(&mut self) -> u64 {
        match self.rng.random_ratio(1, 25) {
            true => self.pick(&[0, MAX_AMOUNT, MAX_AMOUNT, u64::MAX]),
            false => self.rng.random_range(1..30),
        }
    }

    /// The last member is admitted during the run.
    fn generate_member(&mut self) -> MemberId {
        MemberId(self.rng.random_range(0..=MEMBER_COUNT))
    }

    fn generate_version(&mut self, sequence: u64) -> RequestVersion {
        let offset = self.pick(&[0, 0, 0, 0, 0, 0, -1, -5, 5, -(1 << 36), 1 << 36]);
        RequestVersion((sequence & !(1 << 35)).saturating_add_signed(offset))
    }

    /// Returns an accepted trade of `member`, or a new one whose id other members may have used.
    fn generate_trade(&mut self, member: MemberId) -> (TradeDate, TradeId, Trade) {
        let own = self.trades.iter().filter(|it| [it.2.buyer, it.2.seller].contains(&member));
        let max_age = *[2, 6, 60].choose(&mut self.rng).unwrap();
        if let Some(known) = own.copied().nth_back(self.rng.random_range(0..max_age))
            && self.rng.random_ratio(2, 3)
        {
            return known;
        }
        let (quantity, amount) = (self.generate_amount(), self.generate_amount());
        let instrument = AssetId(self.pick(&[1, 1, 1, 2, 2, 2, 2, 0, 3]));
        let terms = build_purchase(self.generate_member(), instrument, quantity, amount);
        let terms = TradeTerms { side: self.pick(&[Side::Buy, Side::Sell]), ..terms };
        let date = self.today.0.saturating_add_signed(self.pick(&[0, 0, 0, 0, -1, 1, 2, -9]));
        let date = if self.rng.random_ratio(1, 40) { PERMANENT_DATE } else { TradeDate(date) };
        let trade_id = TradeId::new(self.rng.random_range(0..30).to_string().as_bytes()).unwrap();
        (date, trade_id, terms.to_trade(member, TradeNumber(self.rng.random())))
    }

    fn generate_group(&mut self, member: MemberId, sequence: u64) -> Command {
        let trades: Vec<_> =
            (0..self.rng.random_range(1..4)).map(|_| self.generate_trade(member)).collect();
        let trade_date = trades[0].0;
        if !self.is_ordered && self.rng.random_ratio(9, 10) {
            let rows = trades.iter().map(|(_, id, trade)| (id.as_str(), trade.to_terms(member)));
            return build_group(trade_date, &Vec::from_iter(rows));
        }
        let version = self.generate_version(sequence);
        let rows = trades.into_iter().map(|(date, id, mut trade)| {
            trade.amount ^= u64::from(self.rng.random_ratio(1, 8));
            if self.rng.random_ratio(1, 4) {
                let digest = trade.compute_match_digest(date, id.compute_key(), None);
                return Row::Match { number: trade.number, digest };
            }
            Row::Terms(TermsRow {
                is_held: self.rng.random_ratio(1, 10),
                ignores_conflict: self.rng.random_ratio(1, 4),
                ..TermsRow::new(id, trade.to_terms(member), version)
            })
        });
        let rows: Vec<_> = rows.collect();
        Command::SubmitRows(RowGroup::pack(
            trade_date,
            self.pick(&[0, 0, 2, u32::MAX]),
            rows.iter(),
        ))
    }

    fn generate_instruction(&mut self, member: MemberId) -> Command {
        use TradeInstruction::*;
        let (date, trade_id, trade) = self.generate_trade(member);
        if self.is_ordered == self.rng.random_ratio(1, 10) {
            let instruction =
                self.pick(&[Instruction::Hold, Instruction::Release, Instruction::Cancel]);
            return match self.rng.random() {
                true => Command::InstructId { instruction, id: (date, trade_id.compute_key()) },
                false => Command::Instruct { instruction, trades: vec![trade.number] },
            };
        }
        let release = Release { accepted_terms: Some(trade.compute_terms_digest(None)) };
        let references = [TradeReference::Id(date, trade_id), TradeReference::Number(trade.number)];
        let items = (0..self.rng.random_range(1..3)).map(|_| {
            (self.pick(&references), self.pick(&[Hold, release, release, Dispute, Cancel]))
        });
        Command::InstructTrades(items.collect())
    }

    fn generate_operator_command(&mut self, ledger: &Ledger) -> Command {
        match self.rng.random_range(0..12) {
            0 => Command::AdmitMembers(vec![build_admission(MEMBER_COUNT)]),
            1 | 2 => Command::ActivateRules {
                version: RULES.version() - self.pick(&[0, 0, 1]),
                first_batch: BatchId(
                    ledger.admission().pipeline().last_frozen.0 + self.pick(&[1, 2, 3]),
                ),
            },
            3 => Command::SetParameters(Parameters {
                is_readmission_enabled: self.rng.random_ratio(3, 4),
                max_batch_trades: self.pick(&[3, 1000]),
                max_pending_trades: self.pick(&[20, u64::MAX]),
                max_clock_step_ms: DAY_MS,
                batch_interval_ms: 3 * 3_600_000,
                ..Parameters::default()
            }),
            4..8 => Command::SetPaused { is_paused: self.rng.random_ratio(1, 8) },
            8 if self.rng.random_ratio(1, 4) => Command::RewindClock,
            _ => Command::SetSuspended {
                member: self.generate_member(),
                is_suspended: self.rng.random_ratio(1, 6),
            },
        }
    }

    fn generate_command(&mut self, ledger: &Ledger) -> (Principal, Command) {
        let member = self.generate_member();
        let asset = AssetId(self.rng.random_range(0..=INSTRUMENT_COUNT));
        let item = AssetAmount { asset, amount: self.generate_amount() };
        let mode = self.pick(&[AgreementMode::Trusted, AgreementMode::Matched]);
        let limit = AgreementLimit::new(mode, self.pick(&[None, None, Some(100)]));
        let sequence = ledger.admission().get_next_sequence(Principal::Member(member));
        let command = match self.rng.random_range(0..50) {
            0..18 => self.generate_group(member, sequence),
            18..26 => self.generate_instruction(member),
            26..29 => Command::Authorise(vec![item, item]),
            29 => Command::Revoke { asset },
            30 => Command::Withdraw(item),
            31 => build_agreement(self.generate_member(), limit),
            32 => Command::SetDefaultAgreement(limit),
            33 => Command::RequireMatch { trades: vec![self.generate_trade(member).2.number] },
            34 => Command::ReportFundingEnabled { is_enabled: self.rng.random_ratio(5, 6) },
            35 => Command::ClaimEpoch { node: NodeId(1), is_promoted: false, nonce: sequence },
            36..38 => Command::ReportRules { version: RULES.version() - self.pick(&[0, 0, 0, 1]) },
            38..43 => {
                let batch_id = ledger.admission().pipeline().last_closed.next();
                let call_digest = self.call_digests.get(&(batch_id, member)).copied();
                Command::AuthoriseBatch(BatchAuthorisation {
                    batch_id,
                    call_digest: call_digest.unwrap_or(Digest::ZERO),
                    cash_cap: self.pick(&[20, u64::MAX]),
                    delivery_caps: Vec::from_iter(self.rng.random_ratio(1, 5).then_some(item)),
                })
            }
            43..46 => {
                let deposit = Deposit { member, asset, amount: item.amount };
                let issuer = if asset == CASH { CENTRAL_BANK } else { DEPOSITORY };
                return (issuer, Command::Deposit(vec![deposit]));
            }
            _ => return (Principal::Operator, self.generate_operator_command(ledger)),
        };
        (Principal::Member(member), command)
    }

    fn generate_signed(&mut self, ledger: &Ledger) -> SignedCommand {
        if self.rng.random_ratio(1, 8)
            && let Some(repeat) = self.sent.iter().nth_back(self.rng.random_range(0..150))
        {
            return repeat.clone();
        }
        let ((signer, command), admission) = (self.generate_command(ledger), ledger.admission());
        let mut sequence = admission.get_next_sequence(signer);
        let is_group = matches!(command, Command::SubmitRows(_));
        if matches!(command, Command::ClaimEpoch { .. }) && self.rng.random_ratio(5, 6) {
            sequence = NodeEpoch::from_sequence(sequence).next().claim_sequence();
        } else if let Principal::Member(member) = signer
            && is_group == self.rng.random_ratio(29, 30)
        {
            let next = admission.get_stream_sequence(member, CommandStream::Trades);
            sequence = next.unwrap_or(sequence);
        }
        sequence += u64::from(self.rng.random_ratio(1, 30));
        let key = RequestKey::new(&[self.rng.random_range(0..50)], &self.rng.random::<bool>());
        let fields = CommandFields {
            history_epoch: self.rng.random_ratio(1, 15).then_some(HistoryEpochId(0)),
            version: self.rng.random_ratio(1, 2).then(|| self.generate_version(sequence)),
            request_key: self.rng.random_ratio(1, 8).then_some(key),
            expected_sequence: None,
        };
        let mut payload = match command {
            _ if self.is_ordered == self.rng.random_ratio(14, 15) => {
                SignedCommand::encode_tagged_payload(&command, &fields)
            }
            Command::SubmitTrades(group) => {
                SignedCommand::encode_trade_payload(group, self.rng.random())
            }
            _ => SignedCommand::encode_payload(&command, fields.request_key),
        }
        .to_vec();
        if signer != Principal::Operator && self.rng.random_ratio(1, 8) {
            let index = self.rng.random_range(0..payload.len());
            match self.rng.random_range(0..3) {
                0 => payload[index] = self.rng.random(),
                1 => drop(payload.splice(index..=index, encode(&u64::MAX))),
                _ => payload.truncate(index),
            }
        }
        let signature = Signature([0; 64]);
        let signed = SignedCommand { signer, sequence, payload: payload.into(), signature };
        self.sent.push_mut(signed).clone()
    }

    fn generate_entry(&mut self, ledger: &Ledger) -> Entry {
        let (admission, pipeline) = (ledger.admission(), ledger.admission().pipeline());
        self.is_ordered = admission.get_active_rules().has(Capability::OrderedStreams);
        self.today = admission.get_date();
        match self.rng.random_range(0..300) {
            0 => Entry::BeginEpoch {
                id: HistoryEpochId(admission.history_epoch().id.0 + 1),
                first_index: LogIndex::MAX,
                last_settled: BatchId(u64::MAX),
            },
            1..25 => Entry::Freeze {
                batch_id: pipeline.collecting_batch(),
                time_ms: admission.time_ms() + self.pick(&[10_000, 10_000, DAY_MS]),
            },
            25..85 => {
                let close = Entry::CloseFunding { batch_id: pipeline.last_closed.next() };
                ledger.build_settle_entry().unwrap_or(close)
            }
            _ => {
                let indexes = 0..self.rng.random_range(1..5);
                Entry::Commands(indexes.map(|_| self.generate_signed(ledger)).collect())
            }
        }
    }

    fn note_events(&mut self, ledger: &Ledger) {
        for (stream, event) in ledger.events().iter() {
            let member = MemberId(stream.0.wrapping_sub(1) as u16);
            match decode(event).unwrap() {
                Event::TradeReceived { number, trade_date, trade_id, terms }
                | Event::CounterpartySubmitted(SubmissionNotice {
                    number,
                    trade_date,
                    trade_id,
                    terms,
                    ..
                }) => self.trades.push((trade_date, trade_id, terms.to_trade(member, number))),
                Event::FundingCalled(call) => {
                    self.call_digests.insert((call.batch_id, member), call.compute_digest(member));
                }
                _ => {}
            }
        }
    }
}

/// Adds the words of each outcome's debug text to `words`, and returns the last ledger.
fn run_seed(seed: u64, words: &mut BTreeSet<String>) -> Ledger {
    let first_rules = RULES.version() - u32::from(seed.is_multiple_of(2));
    let mut ledger =
        Network::with_rules(first_rules, MEMBER_COUNT, INSTRUMENT_COUNT as usize).ledger;
    for id in (1..=3).map(ReplicaId) {
        ledger.execute(Principal::Replica(id), &Command::ReportRules { version: RULES.version() });
    }
    for member in (0..MEMBER_COUNT).map(MemberId).filter(|_| !seed.is_multiple_of(3)) {
        for (issuer, asset) in [(CENTRAL_BANK, CASH), (DEPOSITORY, BOND), (DEPOSITORY, EQUITY)] {
            ledger.execute(issuer, &Command::Deposit(vec![Deposit { member, asset, amount: 200 }]));
            ledger.execute(
                Principal::Member(member),
                &Command::Authorise(vec![AssetAmount { asset, amount: 200 }]),
            );
        }
    }
    let mut twin = Replica { ledger: ledger.clone(), records: Some(BTreeMap::new()) };
    let mut replica = Replica { ledger, records: None };
    let mut generator = Generator {
        rng: ChaCha8Rng::seed_from_u64(seed),
        sent: Vec::new(),
        trades: Vec::new(),
        call_digests: BTreeMap::new(),
        is_ordered: false,
        today: TODAY,
    };
    for _ in 0..900 {
        let entry = generator.generate_entry(&replica.ledger);
        let (output, twin_output) = (replica.apply(entry.clone()), twin.apply(entry));
        assert_eq!(
            (&output.replies, &output.progress, replica.ledger.events()),
            (&twin_output.replies, &twin_output.progress, twin.ledger.events()),
            "seed {seed}"
        );
        generator.note_events(&replica.ledger);
        for reply in output.replies.iter().filter(|_| generator.is_ordered) {
            let text = match &reply.outcome {
                Outcome::Applied(Receipt::Rows(rows)) => {
                    format!("{:?}", Vec::from_iter(rows.iter()))
                }
                outcome => format!("{outcome:?}"),
            };
            words.extend(text.split(|it: char| !it.is_alphabetic()).map(str::to_owned));
        }
        if generator.rng.random_ratio(1, 20) {
            assert!(write_snapshot(&replica.ledger) == write_snapshot(&twin.ledger), "seed {seed}");
            restart_ledger(&mut twin.ledger);
        }
    }
    replica.ledger
}

/// `KAIRN_FUZZ_SEEDS` sets the number of seeds for a longer run.
#[test]
fn random_entries_give_equal_results_after_restarts_and_with_expired_dates_in_the_index() {
    let seed_count = std::env::var("KAIRN_FUZZ_SEEDS").map_or(30, |count| count.parse().unwrap());
    let mut words = BTreeSet::new();
    let (mut activated_count, mut expired_count, mut settled_count) = (0, 0, 0);
    for seed in 0..seed_count {
        let ledger = run_seed(seed, &mut words);
        let is_ordered = ledger.admission().get_active_rules() == RULES;
        activated_count += u64::from(is_ordered && seed.is_multiple_of(2));
        expired_count += u64::from(is_ordered && ledger.admission().index_floor() > TODAY);
        settled_count += ledger.settlement().settled_trade_count();
    }
    let variants = "Duplicate ConflictingTerms Withdrawn TermsNeeded BatchFull PairQuota Recorded \
        Cancelled Reserved Superseded NotDisputable DateOutsideWindow OutOfOrder StaleEpoch Trades";
    let missing = Vec::from_iter(variants.split_whitespace().filter(|it| !words.contains(*it)));
    assert_eq!(missing, [""; 0]);
    assert!(
        activated_count.min(expired_count) > seed_count / 6 && settled_count > 10 * seed_count,
        "{activated_count} activated, {expired_count} expired, {settled_count} settled"
    );
}
