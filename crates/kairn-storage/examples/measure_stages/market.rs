//! A signed log with the shape of the `market` workload.

use std::collections::BTreeMap;

use kairn_protocol::*;
use rand::{RngExt, SeedableRng, seq::SliceRandom};
use rand_chacha::ChaCha8Rng;

const INSTRUMENT_COUNT: u32 = 60_000;
const TRADE_DATE: TradeDate = TradeDate(20_000);
const ID_ALPHABET: &[u8; 36] = b"0123456789ABCDEFGHIJKLMNOPQRSTUVWXYZ";
/// A second submission that lags by more is a match by number.
const EVENT_DELAY_MS: u64 = 60;

fn derive_key(principal: Principal) -> SecretKey {
    SecretKey::from_seed(Digest::hash_value("benchmark key", &principal).0)
}

pub fn build_genesis() -> Genesis {
    let replica = ReplicaId(1);
    let key = derive_key(Principal::Replica(replica)).public_key();
    Genesis {
        currency: "EUR".to_owned(),
        rules_version: RULES_VERSION,
        time_ms: TRADE_DATE.to_time_ms(),
        operator_key: derive_key(Principal::Operator).public_key(),
        central_bank_key: derive_key(Principal::Issuer(IssuerId::CENTRAL_BANK)).public_key(),
        replicas: vec![ReplicaKey { id: replica, key }],
        parameters: Parameters::default(),
    }
}

/// What one member sends at one time.
#[derive(Default)]
struct DueWork {
    second_rows: Vec<Row<TradeId>>,
    instructions: Vec<(TradeReference, TradeInstruction)>,
}

pub struct Market {
    rng: ChaCha8Rng,
    member_count: usize,
    /// The time between two groups of a member.
    group_interval_ms: u64,
    network_id: NetworkId,
    /// The key and the next sequence of each stream.
    streams: BTreeMap<(Principal, bool), (SecretKey, u64)>,
    time_ms: u64,
    next_number: TradeNumber,
    /// By member.
    first_rows: Vec<Vec<TermsRow<TradeId>>>,
    due_work: BTreeMap<(u64, MemberId), DueWork>,
}

impl Market {
    pub fn new(network_id: NetworkId, member_count: usize, group_interval_ms: u64) -> Self {
        Self {
            rng: ChaCha8Rng::seed_from_u64(1),
            member_count,
            group_interval_ms,
            network_id,
            streams: BTreeMap::new(),
            time_ms: 0,
            next_number: TradeNumber::new(BatchId::FIRST, 0),
            first_rows: vec![Vec::new(); member_count],
            due_work: BTreeMap::new(),
        }
    }

    fn sign_command(&mut self, signer: Principal, command: &Command) -> SignedCommand {
        let is_group = matches!(command, Command::SubmitRows(_));
        let first_sequence =
            if is_group { CommandStream::Trades.compute_first_sequence(NodeEpoch(0)) } else { 1 };
        let stream = self.streams.entry((signer, is_group));
        let (key, sequence) = stream.or_insert_with(|| (derive_key(signer), first_sequence));
        let payload = SignedCommand::encode_tagged_payload(command, &CommandFields::default());
        *sequence += 1;
        SignedCommand::sign_payload(self.network_id, signer, *sequence - 1, payload, key)
    }

    /// Returns the entries that admit the members and list the instruments.
    pub fn generate_set_up(&mut self) -> Vec<Entry> {
        let members = (0..self.member_count as u16).map(MemberId);
        let admissions = members.clone().map(|member| MemberAdmission {
            bic: format!("KAIRDEFF{:03X}", member.0),
            key: derive_key(Principal::Member(member)).public_key(),
            recovery_key: derive_key(Principal::Recovery(member)).public_key(),
        });
        let issuer = IssuerId(1);
        let isins = Vec::from_iter((1..=INSTRUMENT_COUNT).map(|index| {
            let body = format!("XS{index:09}");
            let digit = compute_isin_check_digit(body.as_bytes()).expect("the body is valid");
            format!("{body}{}", char::from(digit))
        }));
        let listings =
            isins.chunks(10_000).map(|it| Command::ListInstruments { issuer, isins: it.to_vec() });
        let operations = [
            Command::AdmitMembers(admissions.collect()),
            Command::AdmitIssuer { key: derive_key(Principal::Issuer(issuer)).public_key() },
            Command::SetSchedule { first_close_ms: TRADE_DATE.to_time_ms() },
        ];
        let agreement = Command::SetDefaultAgreement(AgreementLimit::MatchedUnlimited);
        let commands = operations.into_iter().chain(listings).map(|it| (Principal::Operator, it));
        let commands = commands.chain(members.map(|it| (Principal::Member(it), agreement.clone())));
        commands.map(|it| Entry::Commands(vec![self.sign_command(it.0, &it.1)])).collect()
    }

    pub fn generate_freeze(&mut self) -> Entry {
        let batch_id = self.next_number.batch_id();
        self.next_number = TradeNumber::new(batch_id.next(), 0);
        Entry::Freeze { batch_id, time_ms: TRADE_DATE.to_time_ms() + self.time_ms }
    }

    /// Returns the entry of the next millisecond, in which `trade_count` trades are made.
    pub fn generate_entry(&mut self, trade_count: u64) -> Entry {
        self.time_ms += 1;
        (0..trade_count).for_each(|_| self.draw_trade());
        let mut commands = Vec::new();
        let first_index = (self.time_ms % self.group_interval_ms) as u16;
        let indexes =
            (first_index..self.member_count as u16).step_by(self.group_interval_ms as usize);
        for member in indexes.map(MemberId) {
            let DueWork { second_rows, instructions } =
                self.due_work.remove(&(self.time_ms, member)).unwrap_or_default();
            let first_rows = std::mem::take(&mut self.first_rows[member.to_index()]);
            let mut rows =
                Vec::from_iter(first_rows.into_iter().map(|row| (true, Row::Terms(row))));
            rows.extend(second_rows.into_iter().map(|row| (false, row)));
            rows.shuffle(&mut self.rng);
            for row in &rows {
                if let (true, Row::Terms(row)) = row {
                    self.schedule_follow_ups(member, row);
                }
            }
            let groups = rows.chunks(limits::MAX_GROUP_TRADES);
            let groups = groups.map(|it| RowGroup::pack(TRADE_DATE, 2, it.iter().map(|it| &it.1)));
            let instructions = (!instructions.is_empty()).then_some(instructions);
            for command in
                groups.map(Command::SubmitRows).chain(instructions.map(Command::InstructTrades))
            {
                commands.push(self.sign_command(Principal::Member(member), &command));
            }
        }
        Entry::Commands(commands)
    }

    /// Member 0 is a party to 30% of the trades.
    fn draw_member(&mut self) -> MemberId {
        let index = (self.rng.random::<f64>().powi(2) * self.member_count as f64) as u16;
        MemberId(if self.rng.random_bool(0.11) { 0 } else { index })
    }

    fn draw_trade(&mut self) {
        let submitter = self.draw_member();
        let counterparty =
            std::iter::repeat_with(|| self.draw_member()).find(|it| *it != submitter);
        let (mut id, length) = match self.rng.random() {
            true => (format!("KAIRN00000000000{:04}", submitter.0).into_bytes(), 36),
            false => (Vec::new(), 52),
        };
        id.resize_with(length, || ID_ALPHABET[self.rng.random_range(0..ID_ALPHABET.len())]);
        let quantity = 2f64.powf(self.rng.random_range(3.0..13.0)) as u64;
        let terms = TradeTerms {
            side: if self.rng.random() { Side::Buy } else { Side::Sell },
            counterparty: counterparty.expect("the iterator is endless"),
            instrument: AssetId(f64::from(INSTRUMENT_COUNT).powf(self.rng.random()) as u32),
            quantity,
            amount: quantity * self.rng.random_range(500..20_000),
        };
        let id = TradeId::new(&id).expect("the id is alphanumeric");
        self.first_rows[submitter.to_index()].push(TermsRow::new(id, terms, RequestVersion(1)));
    }

    /// Numbers a first row, and schedules its second row and its instructions.
    fn schedule_follow_ups(&mut self, submitter: MemberId, row: &TermsRow<TradeId>) {
        let number = self.next_number;
        self.next_number.0 += 1;
        let (trade, party) = (row.terms.to_trade(submitter, number), row.terms.counterparty);
        let max_lag_ms = match self.rng.random_range(0..100) {
            0 => 600_000,
            1..10 => 10_000,
            _ => 200,
        };
        let lag_ms = self.rng.random_range(1..=max_lag_ms);
        let second_row = if lag_ms > EVENT_DELAY_MS {
            let digest = trade.compute_match_digest(TRADE_DATE, row.id.compute_key(), None);
            Row::Match { number, digest }
        } else {
            Row::Terms(TermsRow::new(row.id, trade.to_terms(party), row.version))
        };
        self.get_due_work(party, lag_ms).second_rows.push(second_row);
        if self.rng.random_range(0..1000) == 0 {
            let release = TradeInstruction::Release { accepted_terms: None };
            for (delay_ms, instruction) in [(300, TradeInstruction::Hold), (1500, release)] {
                let instructions = &mut self.get_due_work(submitter, delay_ms).instructions;
                instructions.push((TradeReference::Number(number), instruction));
            }
        }
    }

    /// Returns the work of the member's first group after `delay_ms`.
    fn get_due_work(&mut self, member: MemberId, delay_ms: u64) -> &mut DueWork {
        let phase_ms = u64::from(member.0) % self.group_interval_ms;
        let time_ms = (self.time_ms + delay_ms + self.group_interval_ms - phase_ms)
            .next_multiple_of(self.group_interval_ms);
        self.due_work.entry((time_ms + phase_ms - self.group_interval_ms, member)).or_default()
    }
}
