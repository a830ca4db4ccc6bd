//! Drives a ledger with random commands and control entries. Small ranges make repeats, conflicts
//! and invalid input common.

mod business_day;
mod rules_6;
mod servicing;

use std::collections::BTreeMap;

use kairn_protocol::{limits::MAX_AMOUNT, *};
use rand::{RngExt, SeedableRng, rngs::Xoshiro256PlusPlus, seq::IndexedRandom};

use crate::history::Chunk;
use crate::network::{BANK, DEPOSITORY, Network, derive_key};

const MAX_MEMBER_COUNT: u16 = 7;
const STEP_COUNT: usize = 900;

/// A trade's date, its id, and its terms from the submitter's side.
type Row = (TradeDate, String, TradeTerms);

struct Generator {
    network: Network,
    rng: Xoshiro256PlusPlus,
    /// The newest rules that the replicas and member nodes implement.
    installed_rules: u32,
    /// The rules that the operator tries to activate.
    target_rules: u32,
    /// Each row with its submitter.
    submitted_rows: Vec<(MemberId, Row)>,
    accepted_trades: Vec<Trade>,
    /// The number of the last trade with each date and id.
    numbers: BTreeMap<(TradeDate, String), TradeNumber>,
    /// Signed commands that enter the log later, with others and in any order.
    delayed_commands: Vec<SignedCommand>,
    last_sequences: BTreeMap<Principal, u64>,
    /// Whether most steps are those of `business_day`, once rules 6 are active.
    has_business_steps: bool,
    dated_rows: Vec<business_day::DatedRow>,
    splits: Vec<TradeSplit>,
    has_servicing_steps: bool,
    /// The balances that the ledger first gave for each batch and asset.
    holders: BTreeMap<(BatchId, AssetId), Vec<(MemberId, u64)>>,
}

pub const FIRST_RULES_5_SEED: u64 = 120;
pub const FIRST_RULES_6_SEED: u64 = 240;
pub const FIRST_BUSINESS_DAY_SEED: u64 = 1_000_000;
pub const FIRST_SERVICING_SEED: u64 = 2_000_000;

/// Returns a network whose last entry is a `Settle`. By `seed % 3`, it keeps rules 3, starts with
/// rules 4, or is upgraded. From [`FIRST_RULES_5_SEED`], read rules 4 and 5 for rules 3 and 4. From
/// [`FIRST_RULES_6_SEED`], it starts with rules 6 if `seed % 3` is 1, and is otherwise upgraded from rules 5.
pub fn generate_history(seed: u64) -> Network {
    let target_rules =
        4 + u32::from(seed >= FIRST_RULES_5_SEED) + u32::from(seed >= FIRST_RULES_6_SEED);
    let has_long_interval = target_rules >= 5 && seed.is_multiple_of(5);
    let parameters = Parameters {
        batch_interval_ms: if has_long_interval { 2 * 3_600_000 } else { 10_000 },
        max_retry_trades: if seed.is_multiple_of(2) { 1000 } else { 8 },
        max_pending_trades: if seed.is_multiple_of(7) { 10 } else { 1000 },
        max_clock_step_ms: if seed % 5 < 2 { 7 * DAY_MS } else { 3_600_000 },
        is_readmission_enabled: target_rules < 6 || !seed.is_multiple_of(11),
        ..Parameters::default()
    };
    let installed_rules = if seed % 3 == 1 { target_rules } else { target_rules - 1 };
    let mut generator = Generator {
        network: Network::with_genesis(installed_rules, 3, 4, 80, parameters),
        rng: Xoshiro256PlusPlus::seed_from_u64(seed),
        installed_rules,
        target_rules,
        submitted_rows: Vec::new(),
        accepted_trades: Vec::new(),
        numbers: BTreeMap::new(),
        delayed_commands: Vec::new(),
        last_sequences: BTreeMap::new(),
        has_business_steps: seed >= FIRST_BUSINESS_DAY_SEED,
        dated_rows: Vec::new(),
        splits: Vec::new(),
        has_servicing_steps: seed >= FIRST_SERVICING_SEED,
        holders: BTreeMap::new(),
    };
    for step in 0..STEP_COUNT {
        if (seed % 3 == 2 || target_rules == 6) && step == STEP_COUNT / 4 {
            generator.installed_rules = target_rules;
        }
        generator.apply_step();
        while generator.rng.random_bool(0.5) && generator.network.ledger.prepare_step() {}
    }
    generator.execute_now(Principal::Operator, &Command::SetPaused { is_paused: false });
    if target_rules == 6 {
        generator.settle_frozen_batches();
    }
    generator.network.run_batch();
    generator.network
}

impl Generator {
    fn apply_step(&mut self) {
        if self.has_servicing_steps {
            self.check_holders();
            if self.rng.random_bool(0.08) {
                return self.apply_servicing_step();
            }
        }
        if self.has_business_steps
            && self.network.has_ordered_streams()
            && self.rng.random_bool(0.75)
        {
            return self.apply_business_step();
        }
        let member = self.draw_member();
        match self.rng.random_range(0..140) {
            0..20 => self.submit_new_trades(member),
            20..34 => self.reuse_trade_id(),
            34..62 => self.answer_call(member),
            62..90 => {
                let command = self.draw_account_command();
                self.send_command(Principal::Member(member), &command);
            }
            90..97 => self.send_deposits(),
            97..109 => self.instruct_recent_trade(),
            109..116 => {
                let command = self.draw_operator_command();
                self.send_command(Principal::Operator, &command);
            }
            116..118 => self.report_and_activate_rules(),
            118 => self.replace_key(member),
            119 => self.claim_epoch(member),
            120 if self.rng.random_bool(0.2) => self.begin_epoch(),
            121 if self.network.member_count < MAX_MEMBER_COUNT => self.admit_member(),
            122 if self.rng.random_bool(0.3) => self.report_date(),
            123 if self.rng.random_bool(0.2) => {
                self.send_command(Principal::Operator, &Command::AllowWithdrawals)
            }
            120..127 if self.has_business_steps => self.freeze_business_batch(),
            120..127 => self.freeze_batch(),
            127..133 => self.network.close_funding(),
            _ => self.network.settle_batch(),
        }
    }

    fn draw_item<T: Clone>(&mut self, items: &[T]) -> T {
        items.choose(&mut self.rng).unwrap().clone()
    }

    fn draw_member(&mut self) -> MemberId {
        MemberId(self.rng.random_range(0..self.network.member_count))
    }

    fn draw_asset_amount(&mut self) -> AssetAmount {
        let asset = AssetId(self.rng.random_range(0..3));
        AssetAmount { asset, amount: self.rng.random_range(0..60) }
    }

    fn draw_list<T>(&mut self, mut draw_element: impl FnMut(&mut Self) -> T) -> Vec<T> {
        (0..self.draw_item(&[0, 1, 1, 1, 2, 2, 3, 4])).map(|_| draw_element(self)).collect()
    }

    fn take_sequence(&mut self, signer: Principal) -> u64 {
        if self.network.has_ordered_streams() && matches!(signer, Principal::Member(_)) {
            return self.network.get_next_sequence(signer);
        }
        let last = self.last_sequences.entry(signer).or_default();
        *last = self.network.get_next_sequence(signer).max(*last + 1);
        *last
    }

    fn execute_now(&mut self, signer: Principal, command: &Command) -> Outcome {
        let sequence = self.take_sequence(signer);
        self.network.execute_payload(signer, sequence, self.network.encode_command(command))
    }

    /// The command may get a request key, and may be sent twice under two sequences.
    fn send_command(&mut self, signer: Principal, command: &Command) {
        let key = Digest([self.rng.random_range(0..60); 32]);
        let request = Digest::hash_value("test request", command);
        let request_key = self.rng.random_bool(0.2).then_some(RequestKey { key, request });
        for _ in 0..=u8::from(self.rng.random_bool(0.15)) {
            let epoch =
                self.rng.random_bool(0.2).then(|| HistoryEpochId(self.rng.random_range(0..5)));
            if self.is_next_payload_tagged() {
                self.send_tagged_command(signer, command, request_key, epoch);
                continue;
            }
            let payload = SignedCommand::encode_payload_in_epoch(command, request_key, epoch);
            self.send_payload(signer, payload.into());
        }
    }

    fn send_payload(&mut self, signer: Principal, payload: Vec<u8>) {
        let sequence = self.take_sequence(signer);
        self.delayed_commands.push(self.network.sign_payload(signer, sequence, payload));
        let mut commands = Vec::new();
        while !self.delayed_commands.is_empty() && self.rng.random_bool(0.7) {
            let index = self.rng.random_range(0..self.delayed_commands.len());
            commands.push(self.delayed_commands[index].clone());
            if self.rng.random_bool(0.95) {
                self.delayed_commands.swap_remove(index);
            }
        }
        self.apply_commands(commands);
    }

    fn apply_commands(&mut self, commands: Vec<SignedCommand>) {
        self.network.apply_entry(Entry::Commands(commands));
        for (stream, event) in self.network.ledger.events().iter() {
            let event = decode(event).unwrap();
            if let Event::TradeSplit(split) = event {
                self.splits.extend((self.splits.last() != Some(&split)).then_some(split));
            }
            if let Event::TradeReceived { number, trade_date, trade_id, terms }
            | Event::CounterpartySubmitted(SubmissionNotice {
                number,
                trade_date,
                trade_id,
                terms,
                ..
            }) = event
            {
                self.numbers.insert((trade_date, trade_id.as_str().to_owned()), number);
                self.accepted_trades.push(terms.to_trade(MemberId(stream.0 as u16 - 1), number));
            }
        }
    }

    fn draw_terms(&mut self) -> TradeTerms {
        TradeTerms {
            side: self.draw_item(&[Side::Buy, Side::Sell]),
            counterparty: MemberId(self.rng.random_range(0..=self.network.member_count)),
            instrument: AssetId(self.draw_item(&[1, 2, 1, 2, 1, 2, 1, 2, 0, 3])),
            quantity: self.rng.random_range(0..30),
            amount: self.rng.random_range(0..30),
        }
    }

    fn submit_new_trades(&mut self, member: MemberId) {
        let today = TradeDate::from_time_ms(self.network.ledger.admission().time_ms());
        let offset_days = if self.rng.random() { 0 } else { self.rng.random_range(-7..=2) };
        let trade_date = TradeDate(today.0.saturating_add_signed(offset_days));
        let rows = self.draw_list(|generator| {
            let padding = if generator.rng.random_bool(0.05) { " " } else { "" };
            (format!("{}{padding}", generator.rng.random_range(0..500)), generator.draw_terms())
        });
        self.submit_rows(member, trade_date, rows);
    }

    /// Submits a recent row's id again: from either party or another member, with equal or other terms.
    fn reuse_trade_id(&mut self) {
        let max_age = self.draw_item(&[3, 10, 100]);
        let row = self.submitted_rows.iter().nth_back(self.rng.random_range(0..max_age));
        let Some((submitter, (trade_date, trade_id, terms))) = row.cloned() else { return };
        let party = self.draw_item(&[
            submitter,
            terms.counterparty,
            terms.counterparty,
            terms.counterparty,
        ]);
        let equal_terms = terms.to_trade(submitter, TradeNumber(0)).to_terms(party);
        let (member, terms) = match self.rng.random_range(0..4) {
            0 => (self.draw_member(), self.draw_terms()),
            1 => (party, TradeTerms { amount: terms.amount + 1, ..equal_terms }),
            _ => (party, equal_terms),
        };
        self.submit_rows(member, trade_date, vec![(trade_id, terms)]);
    }

    /// Lets the parties of `row` hold or release its id, or all their marked ids with each other.
    fn instruct_id(&mut self, submitter: MemberId, (trade_date, trade_id, terms): &Row) {
        let id = (*trade_date, TradeId::new(trade_id.as_bytes()).unwrap().compute_key());
        while self.rng.random_bool(0.3) {
            let parties = [submitter, terms.counterparty];
            let [member, counterparty] = self.draw_item(&[parties, [parties[1], parties[0]]]);
            let is_held = self.rng.random_bool(0.6);
            let instruction =
                self.draw_item(&[Instruction::Hold, Instruction::Release, Instruction::Cancel]);
            let command = match self.rng.random_range(0..10) {
                kind @ 0..5 => Command::SetIdHolds {
                    is_held,
                    counterparty: [
                        None,
                        None,
                        Some(counterparty),
                        Some(counterparty),
                        Some(member),
                    ][kind],
                    ids: vec![id],
                },
                5..7 => Command::InstructId { instruction, id },
                _ => Command::SetCounterpartyHold { counterparty, is_held },
            };
            if member.0 < self.network.member_count {
                self.send_command(Principal::Member(member), &command);
            }
        }
    }

    fn submit_rows(
        &mut self,
        member: MemberId,
        trade_date: TradeDate,
        mut rows: Vec<(String, TradeTerms)>,
    ) {
        self.submitted_rows
            .extend(rows.iter().map(|(id, terms)| (member, (trade_date, id.clone(), *terms))));
        if self.is_next_payload_tagged() {
            return self.submit_row_group(member, trade_date, rows);
        }
        if self.target_rules >= 5
            && let Some((trade_id, terms)) = rows.first()
        {
            self.instruct_id(member, &(trade_date, trade_id.clone(), *terms));
        }
        if self.rng.random_bool(0.3) {
            rows.extend_from_within(..);
        }
        let group =
            TradeGroup::pack(trade_date, rows.iter().map(|(id, terms)| (id.as_bytes(), *terms)));
        let holds_conflicts =
            self.rng.random_bool(if self.installed_rules >= 4 { 0.6 } else { 0.1 });
        let current_epoch = self.network.ledger.admission().history_epoch().id;
        let epoch = self.draw_item(&[current_epoch, current_epoch, HistoryEpochId(1)]);
        let epoch = self.rng.random_bool(0.2).then_some(epoch);
        let payload =
            match epoch.filter(|_| self.installed_rules >= 5 && rows.len().is_multiple_of(2)) {
                Some(id) => {
                    SignedCommand::encode_payload_without_new_trades(group, holds_conflicts, id)
                }
                None => SignedCommand::encode_trade_payload_in_epoch(group, holds_conflicts, epoch),
            };
        self.send_payload(Principal::Member(member), payload.into());
    }

    fn answer_call(&mut self, member: MemberId) {
        let batch_id =
            BatchId(self.network.get_pipeline().last_closed.0 + self.rng.random_range(1..=2));
        let call_digest =
            self.network.call_digests.get(&(batch_id, member)).copied().unwrap_or(Digest::ZERO);
        let delivery_caps =
            Vec::from_iter(self.rng.random_bool(0.2).then(|| self.draw_asset_amount()));
        let cash_cap = self.rng.random_range(0..120);
        let answer = BatchAuthorisation { batch_id, call_digest, cash_cap, delivery_caps };
        self.send_command(Principal::Member(member), &Command::AuthoriseBatch(answer));
    }

    fn instruct_recent_trade(&mut self) {
        if self.is_next_payload_tagged() && self.rng.random_bool(0.85) {
            return self.instruct_recent_row();
        }
        let recent = self.accepted_trades[self.accepted_trades.len().saturating_sub(8)..].to_vec();
        let Some(&Trade { number: trade, buyer, seller, .. }) = recent.choose(&mut self.rng) else {
            return;
        };
        let command = match self.rng.random_range(0..6) {
            0 => Command::Hold { trade },
            3 => Command::Instruct {
                instruction: self.draw_item(&[
                    Instruction::Hold,
                    Instruction::Release,
                    Instruction::Cancel,
                ]),
                trades: self.draw_list(|it| it.draw_item(&recent).number),
            },
            1 => Command::Cancel { trade },
            2 => {
                Command::RequireMatch { trades: self.draw_list(|it| it.draw_item(&recent).number) }
            }
            _ => Command::Release { trade },
        };
        for party in [buyer, seller] {
            if self.rng.random_bool(0.7) {
                self.send_command(Principal::Member(party), &command);
            }
        }
    }

    fn draw_account_command(&mut self) -> Command {
        use AgreementLimit::*;
        match self.rng.random_range(0..12) {
            0..4 => Command::Authorise(self.draw_list(Self::draw_asset_amount)),
            4 | 5 => Command::Revoke { asset: self.draw_asset_amount().asset },
            6 => Command::Withdraw(self.draw_asset_amount()),
            7 | 8 => Command::SetAgreements(self.draw_list(|generator| Agreement {
                submitter: generator.draw_member(),
                limit: generator.draw_item(&[
                    Revoked,
                    Value(60),
                    Unlimited,
                    Unlimited,
                    MatchedValue(60),
                    MatchedUnlimited,
                ]),
            })),
            9 => Command::ReportFundingEnabled { is_enabled: self.rng.random_bool(0.7) },
            10 if self.rng.random_bool(0.3) => Command::FinishRecovery,
            10 if self.is_next_payload_tagged() => Command::SetDefaultAgreement(self.draw_item(&[
                Revoked,
                Value(60),
                Unlimited,
                MatchedUnlimited,
            ])),
            10 => Command::Fence,
            _ => Command::ReportReady,
        }
    }

    fn send_deposits(&mut self) {
        let asset = self.draw_asset_amount().asset;
        let is_bank = (asset == AssetId::CASH) == self.rng.random_bool(0.95);
        let rows = self.draw_list(|generator| {
            let index = generator.rng.random_range(0..12);
            let amount = if generator.rng.random_bool(0.9) {
                3 * index
            } else {
                generator.draw_item(&[1, MAX_AMOUNT])
            };
            let suffix = if generator.rng.random_bool(0.97) {
                ""
            } else {
                generator.draw_item(&[" ", "\0"])
            };
            let deposit = Deposit { member: MemberId(index as u16 % 4), asset, amount };
            ReferencedDeposit { reference: format!("{index}{suffix}"), deposit }
        });
        let command = match self.rng.random_bool(0.6) {
            true => Command::DepositOnce(rows),
            false => Command::Deposit(
                rows.iter()
                    .map(|row| Deposit { member: self.draw_member(), ..row.deposit })
                    .collect(),
            ),
        };
        self.send_command(if is_bank { BANK } else { DEPOSITORY }, &command);
    }

    fn draw_operator_command(&mut self) -> Command {
        match self.rng.random_range(0..14) {
            0..5 => Command::SetSuspended {
                member: self.draw_member(),
                is_suspended: self.rng.random_bool(0.15),
            },
            5..10 => Command::SetPaused { is_paused: self.rng.random_bool(0.1) },
            10 => Command::RewindClock,
            11 => Command::SetSchedule {
                first_close_ms: self.network.ledger.admission().time_ms() + 10_000,
            },
            12 => {
                let retention_days = self.rng.random_range(5..8);
                Command::SetParameters(Parameters {
                    retention_days,
                    ..self.network.genesis.parameters
                })
            }
            _ => {
                let ReplicaKey { id, key } = self.network.genesis.replicas[0];
                Command::AddReplica(ReplicaInfo { id, key, address: "replica-1:7400".to_owned() })
            }
        }
    }

    fn report_and_activate_rules(&mut self) {
        let replicas = (1..=3).map(|id| Principal::Replica(ReplicaId(id)));
        let members = (0..self.network.member_count).map(|id| Principal::Member(MemberId(id)));
        for signer in replicas.chain(members) {
            let version = if self.rng.random_bool(0.95) {
                self.installed_rules
            } else {
                self.draw_item(&[0, 3])
            };
            self.send_command(signer, &Command::ReportRules { version });
        }
        let first_batch = BatchId(
            self.network.get_pipeline().last_frozen.0 + self.draw_item(&[0, 1, 1, 1, 2, 3]),
        );
        let version = self.target_rules - self.draw_item(&[1, 0, 0, 0, 0]);
        self.send_command(Principal::Operator, &Command::ActivateRules { version, first_batch });
    }

    fn replace_key(&mut self, member: MemberId) {
        let key = derive_key(self.rng.random::<u64>());
        let new_key = key.public_key();
        let (signer, command) = match self.rng.random() {
            true => (Principal::Member(member), Command::RotateKey { new_key }),
            false => (Principal::Recovery(member), Command::RecoverKey { new_key }),
        };
        assert_eq!(self.execute_now(signer, &command), Outcome::Applied(Receipt::Done));
        self.network.rotated_keys.insert(Principal::Member(member), key);
    }

    fn claim_epoch(&mut self, member: MemberId) {
        let signer = Principal::Member(member);
        let active = NodeEpoch::from_sequence(self.network.get_next_sequence(signer));
        let epoch = NodeEpoch(active.0 + self.draw_item(&[0, 1, 1, 1, 2]));
        let sequence = epoch.claim_sequence() + self.draw_item(&[0, 0, 0, 500]);
        let claim =
            Command::ClaimEpoch { node: NodeId(1), is_promoted: false, nonce: self.rng.random() };
        self.network.execute_payload(signer, sequence, self.network.encode_command(&claim));
    }

    /// The BIC may be the first member's, with a branch code.
    fn admit_member(&mut self) {
        let bic = self.draw_item(&[
            format!("B{:03}DEFF", self.network.member_count),
            "B000DEFFXXX".to_owned(),
        ]);
        self.network.admit_member(bic);
    }

    fn begin_epoch(&mut self) {
        let id = HistoryEpochId(self.rng.random_range(0..5));
        let first_index = self.network.ledger.log_index() + self.rng.random_range(0..3);
        let is_shared = |chunk: &&Chunk| chunk.records.iter().all(|it| it.log_index < first_index);
        let shared_count = self.network.get_settled_chunks().iter().filter(is_shared).count();
        let last_settled = BatchId(shared_count as u64);
        self.network.apply_entry(Entry::BeginEpoch { id, first_index, last_settled });
    }

    fn report_date(&mut self) {
        let date = self.network.ledger.admission().get_date().0;
        let date = TradeDate(date.saturating_add_signed(self.draw_item(&[-2, 0, 1, 2])));
        self.network.apply_entry(Entry::ReportDate(date));
    }

    fn freeze_batch(&mut self) {
        let day_ms = DAY_MS as i64;
        let offset_ms = match self.rng.random_bool(0.6) {
            true => self
                .draw_item(&[0, 3, -3, 10_000, 25_000, -60_000, -60_001, -3_600_000, -3_600_001]),
            false => self.draw_item(&[1, 1, 1, 2, 7, -2, -7]) * day_ms,
        };
        self.network.freeze_batch_at_offset(offset_ms);
    }
}
