//! A ledger with a few members, which keeps each member's stream.

use kairn_books::{Books, BooksError, BooksUpdate, Observer};
use kairn_ledger::{Ledger, SettlementOptions};
use kairn_protocol::*;

pub const MEMBER_COUNT: u16 = 4;
pub const INSTRUMENT_COUNT: u32 = 3;
pub const START_TIME_MS: u64 = 1_799_409_600_000;

pub const TODAY: TradeDate = TradeDate((START_TIME_MS / 86_400_000) as u16);

pub type Stream = Vec<(LogIndex, Event)>;

pub fn derive_key(name: &str, index: u64) -> SecretKey {
    SecretKey::from_seed(Digest::hash_value(name, &index).0)
}

pub fn iter_members() -> impl Iterator<Item = MemberId> {
    (0..MEMBER_COUNT).map(MemberId)
}

#[derive(Clone)]
pub struct Network {
    pub genesis: Genesis,
    pub ledger: Ledger,
    pub streams: Vec<Stream>,
    /// Whether every 16th row of rules 6 holds its trade.
    pub holds_some_rows: bool,
    trade_count: u64,
}

impl Network {
    /// Every member has agreed to take every other's trades, and holds nothing.
    pub fn new(parameters: Parameters) -> Self {
        Self::with_rules(RULES_VERSION, parameters)
    }

    pub fn with_rules(rules_version: u32, parameters: Parameters) -> Self {
        let replica_keys: Vec<_> = (1..=3).map(|id| derive_key("replica", id)).collect();
        let replicas = (1..)
            .zip(&replica_keys)
            .map(|(id, key)| ReplicaKey { id: ReplicaId(id), key: key.public_key() });
        let genesis = Genesis {
            currency: "EUR".to_owned(),
            rules_version,
            time_ms: START_TIME_MS,
            operator_key: derive_key("operator", 0).public_key(),
            central_bank_key: derive_key("central bank", 0).public_key(),
            replicas: replicas.collect(),
            parameters,
        };
        let ledger = Ledger::new(&genesis, replica_keys, SettlementOptions::default()).unwrap();
        let streams = vec![Vec::new(); MEMBER_COUNT.into()];
        let mut network = Self { genesis, ledger, streams, holds_some_rows: false, trade_count: 0 };
        let admissions = iter_members().map(|member| MemberAdmission {
            bic: format!("BANKDEF{member}"),
            key: derive_key("member", member.0.into()).public_key(),
            recovery_key: derive_key("recovery", member.0.into()).public_key(),
        });
        let isins = ["US0378331005", "AU0000XVGZA3", "DE0007164600"].map(str::to_owned).to_vec();
        for command in [
            Command::AdmitMembers(admissions.collect()),
            Command::AdmitIssuer { key: derive_key("depository", 0).public_key() },
            Command::ListInstruments { issuer: IssuerId(1), isins },
            Command::SetSchedule { first_close_ms: START_TIME_MS + 10_000 },
        ] {
            network.execute_unsigned(Principal::Operator, &command);
        }
        for member in iter_members() {
            let others = iter_members().filter(|other| *other != member);
            let agreements =
                others.map(|submitter| Agreement { submitter, limit: AgreementLimit::Unlimited });
            network.execute(member, &Command::SetAgreements(agreements.collect()));
        }
        network
    }

    fn collect_events(&mut self) {
        for (stream, event) in self.ledger.events().iter().filter(|(stream, _)| stream.0 > 0) {
            self.streams[stream.to_index() - 1]
                .push((self.ledger.log_index(), decode(event).unwrap()));
        }
    }

    pub fn execute_unsigned(&mut self, signer: Principal, command: &Command) {
        let outcome = self.ledger.execute(signer, command);
        assert!(matches!(outcome, Outcome::Applied(_)), "{command:?}: {outcome:?}");
        self.collect_events();
    }

    pub fn apply(&mut self, entry: Entry) -> Option<Outcome> {
        let mut output = self.ledger.apply(entry).unwrap();
        self.collect_events();
        output.replies.pop().map(|reply| reply.outcome)
    }

    pub fn is_current(&self) -> bool {
        self.ledger.admission().get_active_rules().has(Capability::EligibleTrades)
    }

    pub fn activate_rules_6(&mut self) {
        let report = Command::ReportRules { version: 6 };
        (1..=3).for_each(|id| self.execute_unsigned(Principal::Replica(ReplicaId(id)), &report));
        let first_batch = self.ledger.admission().pipeline().collecting_batch();
        self.execute_unsigned(
            Principal::Operator,
            &Command::ActivateRules { version: 6, first_batch },
        );
    }

    /// Under rules 6, it converts an instruction of the earlier rules.
    pub fn execute(&mut self, member: MemberId, command: &Command) -> Outcome {
        if !self.is_current() {
            let sequence = self.ledger.admission().get_next_sequence(Principal::Member(member));
            return self.execute_payload(member, sequence, encode(command));
        }
        let instruct = |trade, instruction| {
            Command::InstructTrades(vec![(TradeReference::Number(trade), instruction)])
        };
        let command = match *command {
            Command::Hold { trade } => instruct(trade, TradeInstruction::Hold),
            Command::Release { trade } => {
                instruct(trade, TradeInstruction::Release { accepted_terms: None })
            }
            Command::Cancel { trade } => instruct(trade, TradeInstruction::Cancel),
            _ => command.clone(),
        };
        let epoch = self.ledger.admission().get_node(member, None).epoch;
        self.execute_versioned(
            member,
            RequestVersion::new(epoch, self.ledger.log_index()),
            &command,
        )
    }

    /// Sends a command of rules 6 as the next of its stream.
    pub fn execute_versioned(
        &mut self,
        member: MemberId,
        version: RequestVersion,
        command: &Command,
    ) -> Outcome {
        let is_group = matches!(command, Command::SubmitRows(_));
        let stream = if is_group { CommandStream::Trades } else { CommandStream::Control };
        let sequence = self.ledger.admission().get_stream_sequence(member, stream).unwrap();
        let fields =
            CommandFields { version: Some(version).filter(|_| !is_group), ..Default::default() };
        let payload = SignedCommand::encode_tagged_payload(command, &fields);
        self.execute_payload(member, sequence, payload.into())
    }

    pub fn execute_payload(
        &mut self,
        member: MemberId,
        sequence: u64,
        payload: Vec<u8>,
    ) -> Outcome {
        let (signer, key) = (Principal::Member(member), derive_key("member", member.0.into()));
        let network_id = self.genesis.compute_network_id();
        let signed =
            SignedCommand::sign_payload(network_id, signer, sequence, payload.into(), &key);
        self.apply(Entry::Commands(vec![signed])).unwrap()
    }

    pub fn deposit(&mut self, member: MemberId, asset: AssetId, amount: u64) {
        if self.ledger.admission().directory().get_instrument(asset).status
            == InstrumentStatus::Retired
        {
            return;
        }
        let issuer = Principal::Issuer(IssuerId((asset != AssetId::CASH).into()));
        self.execute_unsigned(issuer, &Command::Deposit(vec![Deposit { member, asset, amount }]));
    }

    pub fn get_next_trade_id(&self) -> TradeId {
        TradeId::new(format!("TRADE-{}", self.trade_count + 1).as_bytes()).unwrap()
    }

    pub fn submit_row(&mut self, member: MemberId, row: Row<TradeId>) -> RowResult {
        let group = RowGroup::pack(TODAY, 0, [row].iter());
        match self.execute(member, &Command::SubmitRows(group)) {
            Outcome::Applied(Receipt::Rows(results)) => results.iter().next().unwrap().unwrap(),
            outcome => panic!("{outcome:?}"),
        }
    }

    pub fn submit_trade(&mut self, member: MemberId, terms: TradeTerms) -> Option<TradeNumber> {
        let trade_id = self.get_next_trade_id();
        self.trade_count += 1;
        if self.is_current() {
            let row = TermsRow::new(trade_id, terms, RequestVersion(self.ledger.log_index()));
            let is_held = self.holds_some_rows && self.trade_count.is_multiple_of(16);
            return match self.submit_row(member, Row::Terms(TermsRow { is_held, ..row })) {
                RowResult::Accepted { number, .. } => Some(number),
                _ => None,
            };
        }
        let group = TradeGroup::pack(TODAY, std::iter::once((trade_id.as_bytes(), terms)));
        match self.execute(member, &Command::SubmitTrades(group)) {
            Outcome::Applied(Receipt::Trades(acks)) => {
                acks.exceptions.is_empty().then_some(acks.first_number)
            }
            outcome => panic!("{outcome:?}"),
        }
    }

    /// Answers the newest funding call of `member`.
    pub fn authorise_batch(
        &mut self,
        member: MemberId,
        cash_cap: u64,
        delivery_caps: Vec<AssetAmount>,
    ) {
        let call =
            self.streams[member.to_index()].iter().rev().find_map(|(_, event)| match event {
                Event::FundingCalled(call) => Some(call.clone()),
                _ => None,
            });
        let Some(call) = call else { return };
        let call_digest = call.compute_digest(member);
        let authorisation =
            BatchAuthorisation { batch_id: call.batch_id, call_digest, cash_cap, delivery_caps };
        self.execute(member, &Command::AuthoriseBatch(authorisation));
    }

    /// Like the next two, it does nothing in the wrong phase.
    pub fn freeze(&mut self) {
        let pipeline = self.ledger.admission().pipeline();
        self.apply(Entry::Freeze {
            batch_id: pipeline.collecting_batch(),
            time_ms: pipeline.next_close_ms.unwrap(),
        });
    }

    /// Freezes a batch if it can, and settles the oldest one.
    pub fn run_batch(&mut self) {
        self.freeze();
        self.close_funding();
        self.settle();
    }

    pub fn close_funding(&mut self) {
        self.apply(Entry::CloseFunding {
            batch_id: self.ledger.admission().pipeline().last_closed.next(),
        });
    }

    pub fn settle(&mut self) {
        if let Some(entry) = self.ledger.build_settle_entry() {
            self.apply(entry);
        }
    }
}

/// Applies the events of `stream` after the books' cursor as one page.
pub fn read_stream(
    books: &mut Books,
    stream: &Stream,
    observer: Option<&dyn Observer>,
) -> Result<(), BooksError> {
    let start = stream.partition_point(|(log_index, _)| *log_index <= books.cursor());
    let (frames, update) = (encode_frames(&stream[start..]), &mut BooksUpdate::default());
    books.apply_page(&frames, stream.last().unwrap().0, observer, update)
}

pub fn encode_frames(events: &[(LogIndex, Event)]) -> Vec<u8> {
    let mut frames = Vec::new();
    for (log_index, event) in events {
        encode_into(&EventFrame { log_index: *log_index, event: &encode(event) }, &mut frames);
    }
    frames
}
