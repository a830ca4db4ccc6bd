//! A small provisioned network, and shorthand for its commands.

use bytes::Bytes;
use kairn_ledger::{Ledger, Progress, SettlementOptions, SettlementOutput};
use kairn_protocol::*;

use crate::model::Model;

pub const RULES_4: u32 = 4;
pub const RULES_5: u32 = 5;
pub const CASH: AssetId = AssetId::CASH;
pub const BOND: AssetId = AssetId(1);
pub const EQUITY: AssetId = AssetId(2);
pub const ALICE: MemberId = MemberId(0);
pub const BOB: MemberId = MemberId(1);
pub const CAROL: MemberId = MemberId(2);
pub const CENTRAL_BANK: Principal = Principal::Issuer(IssuerId::CENTRAL_BANK);
pub const DEPOSITORY: Principal = Principal::Issuer(IssuerId(1));
pub const TODAY: TradeDate = TradeDate(20_000);
pub const START_MS: u64 = 20_000 * DAY_MS;
pub const DONE: Outcome = Outcome::Applied(Receipt::Done);

pub fn derive_key(name: impl std::fmt::Display) -> SecretKey {
    SecretKey::from_seed(Digest::hash_value("test key", &name.to_string()).0)
}

pub fn build_admission(index: u16) -> MemberAdmission {
    MemberAdmission {
        bic: format!("{index:04}DEFF"),
        key: derive_key(Principal::Member(MemberId(index))).public_key(),
        recovery_key: derive_key(Principal::Recovery(MemberId(index))).public_key(),
    }
}

pub fn build_listing(indexes: std::ops::Range<usize>) -> Command {
    let isins = indexes.map(|index| {
        let body = format!("XS{index:09}");
        format!("{body}{}", char::from(compute_isin_check_digit(body.as_bytes()).unwrap()))
    });
    Command::ListInstruments { issuer: IssuerId(1), isins: isins.collect() }
}

pub fn build_replica(id: u64) -> ReplicaInfo {
    let key = derive_key(Principal::Replica(ReplicaId(id))).public_key();
    ReplicaInfo { id: ReplicaId(id), key, address: format!("replica{id}:7000") }
}

pub fn build_genesis() -> Genesis {
    Genesis {
        currency: "EUR".into(),
        rules_version: RULES_4,
        time_ms: START_MS,
        operator_key: derive_key(Principal::Operator).public_key(),
        central_bank_key: derive_key(CENTRAL_BANK).public_key(),
        replicas: (1..=3)
            .map(build_replica)
            .map(|info| ReplicaKey { id: info.id, key: info.key })
            .collect(),
        // The default of release 0.4.0, which is part of the network id of its recorded runs.
        parameters: Parameters { max_pending_trades: 50_000_000, ..Parameters::default() },
    }
}

pub fn build_purchase(
    seller: MemberId,
    instrument: AssetId,
    quantity: u64,
    amount: u64,
) -> TradeTerms {
    TradeTerms { side: Side::Buy, counterparty: seller, instrument, quantity, amount }
}

pub fn build_sale(buyer: MemberId, instrument: AssetId, quantity: u64, amount: u64) -> TradeTerms {
    TradeTerms { side: Side::Sell, ..build_purchase(buyer, instrument, quantity, amount) }
}

pub fn build_agreement(submitter: MemberId, limit: AgreementLimit) -> Command {
    Command::SetAgreements(vec![Agreement { submitter, limit }])
}

pub fn build_group(trade_date: TradeDate, rows: &[(impl AsRef<str>, TradeTerms)]) -> Command {
    let rows = rows.iter().map(|(trade_id, terms)| (trade_id.as_ref().as_bytes(), *terms));
    Command::SubmitTrades(TradeGroup::pack(trade_date, rows))
}

pub fn list_acks(outcome: Outcome) -> Vec<TradeAck> {
    match outcome {
        Outcome::Applied(Receipt::Trades(acks)) => acks.iter().collect(),
        other => panic!("expected acknowledgements, got {other:?}"),
    }
}

#[track_caller]
pub fn assert_invalid(outcome: Outcome) {
    assert!(matches!(outcome, Outcome::Rejected(Rejection::Invalid(_))), "got {outcome:?}");
}

#[derive(Clone)]
pub struct Network {
    pub ledger: Ledger,
    pub model: Model,
    next_trade_id: u64,
}

impl Network {
    /// Returns a network whose members have unlimited agreements with each other, and no assets.
    pub fn new(member_count: u16, instrument_count: usize) -> Self {
        Self::with_options(member_count, instrument_count, SettlementOptions::default())
    }

    pub fn with_options(
        member_count: u16,
        instrument_count: usize,
        options: SettlementOptions,
    ) -> Self {
        Self::from_genesis(build_genesis(), member_count, instrument_count, options)
    }

    /// Returns a network that started under the rules of the first release.
    pub fn with_first_rules(member_count: u16, instrument_count: usize) -> Self {
        Self::with_rules(Rules::FIRST.version(), member_count, instrument_count)
    }

    pub fn with_rules(rules_version: u32, member_count: u16, instrument_count: usize) -> Self {
        let genesis = Genesis { rules_version, ..build_genesis() };
        Self::from_genesis(genesis, member_count, instrument_count, SettlementOptions::default())
    }

    pub fn from_genesis(
        genesis: Genesis,
        member_count: u16,
        instrument_count: usize,
        options: SettlementOptions,
    ) -> Self {
        let replica_keys = (1..=12).map(|id| derive_key(Principal::Replica(ReplicaId(id))));
        let ledger = Ledger::new(&genesis, replica_keys.collect(), options).unwrap();
        let mut network = Self { ledger, model: Model::new(&genesis), next_trade_id: 0 };
        network.operate(Command::AdmitIssuer { key: derive_key(DEPOSITORY).public_key() });
        network.operate(Command::AdmitMembers((0..member_count).map(build_admission).collect()));
        network.operate(build_listing(0..instrument_count));
        network.operate(Command::SetSchedule { first_close_ms: START_MS + 10_000 });
        let members = (0..member_count).map(MemberId);
        let agreements = members
            .clone()
            .map(|submitter| Agreement { submitter, limit: AgreementLimit::Unlimited });
        let command = Command::SetAgreements(agreements.collect());
        members.for_each(|member| assert_eq!(network.send(member, command.clone()), DONE));
        network
    }

    pub fn apply(&mut self, entry: Entry) -> SettlementOutput {
        let output = self.ledger.apply(entry).unwrap();
        self.model.check_entry(&self.ledger);
        output
    }

    pub fn sign(&self, signer: Principal, command: &Command) -> SignedCommand {
        self.sign_at(signer, self.ledger.admission().get_next_sequence(signer), command)
    }

    pub fn sign_at(&self, signer: Principal, sequence: u64, command: &Command) -> SignedCommand {
        SignedCommand::sign(self.get_network_id(), signer, sequence, command, &derive_key(signer))
    }

    pub fn sign_payload(&self, signer: Principal, sequence: u64, payload: Bytes) -> SignedCommand {
        SignedCommand::sign_payload(
            self.get_network_id(),
            signer,
            sequence,
            payload,
            &derive_key(signer),
        )
    }

    pub fn get_next_sequence(&self, member: MemberId) -> u64 {
        self.ledger.admission().get_next_sequence(Principal::Member(member))
    }

    pub fn send_payload(&mut self, member: MemberId, payload: Bytes) -> Outcome {
        self.submit(&self.sign_payload(
            Principal::Member(member),
            self.get_next_sequence(member),
            payload,
        ))
    }

    pub fn send_with_key(&mut self, member: MemberId, key: &str, command: &Command) -> Outcome {
        let key = RequestKey::new(key.as_bytes(), command);
        self.send_payload(member, SignedCommand::encode_payload(command, Some(key)))
    }

    pub fn send_at(&mut self, member: MemberId, sequence: u64, command: &Command) -> Outcome {
        self.submit(&self.sign_at(Principal::Member(member), sequence, command))
    }

    pub fn submit_row(
        &mut self,
        submitter: MemberId,
        trade_date: TradeDate,
        trade_id: &str,
        terms: TradeTerms,
    ) -> TradeAck {
        list_acks(self.send(submitter, build_group(trade_date, &[(trade_id, terms)])))[0]
    }

    /// Sends a group with the conflict flag twice, and checks that the answers are equal.
    pub fn submit_flagged_row(
        &mut self,
        member: MemberId,
        trade_id: &str,
        terms: TradeTerms,
    ) -> TradeAck {
        let group = TradeGroup::pack(TODAY, [(trade_id.as_bytes(), terms)].into_iter());
        let payload = SignedCommand::encode_trade_payload(group, true);
        let signed =
            self.sign_payload(Principal::Member(member), self.get_next_sequence(member), payload);
        let outcome = self.submit(&signed);
        assert_eq!(self.submit(&signed), outcome);
        list_acks(outcome)[0]
    }

    /// Returns the events of the last entry in the stream of `member`.
    pub fn list_events(&self, member: MemberId) -> Vec<Event> {
        let events = self.ledger.events().iter().filter(|(stream, _)| *stream == member.into());
        events.map(|(_, bytes)| decode(bytes).unwrap()).collect()
    }

    pub fn report_replica_rules(&mut self, version: u32) {
        for replica in self.ledger.admission().directory().list_replica_keys() {
            self.execute(Principal::Replica(replica.id), Command::ReportRules { version });
        }
    }

    pub fn activate_rules_4(&mut self, first_batch: BatchId) {
        self.activate_rules(RULES_4, first_batch);
    }

    pub fn activate_rules(&mut self, version: u32, first_batch: BatchId) {
        self.report_replica_rules(version);
        for member in 0..self.ledger.admission().directory().member_count() as u16 {
            self.send(MemberId(member), Command::ReportRules { version });
        }
        self.operate(Command::ActivateRules { version, first_batch });
    }

    pub fn get_network_id(&self) -> NetworkId {
        self.ledger.admission().directory().network_id()
    }

    pub fn submit(&mut self, command: &SignedCommand) -> Outcome {
        self.apply(Entry::Commands(vec![command.clone()])).replies.remove(0).outcome
    }

    pub fn execute(&mut self, signer: Principal, command: Command) -> Outcome {
        let outcome = self.ledger.execute(signer, &command);
        self.model.check_entry(&self.ledger);
        outcome
    }

    pub fn send(&mut self, member: MemberId, command: Command) -> Outcome {
        self.execute(Principal::Member(member), command)
    }

    #[track_caller]
    pub fn operate(&mut self, command: Command) {
        let outcome = self.execute(Principal::Operator, command);
        assert!(matches!(outcome, Outcome::Applied(_)), "got {outcome:?}");
    }

    pub fn change_parameters(&mut self, change: impl FnOnce(&mut Parameters)) {
        let mut parameters = self.ledger.admission().directory().parameters().clone();
        change(&mut parameters);
        self.operate(Command::SetParameters(parameters));
    }

    pub fn deposit(&mut self, member: MemberId, asset: AssetId, amount: u64) -> Outcome {
        let issuer = if asset == CASH { CENTRAL_BANK } else { DEPOSITORY };
        self.execute(issuer, Command::Deposit(vec![Deposit { member, asset, amount }]))
    }

    /// Deposits `amount`, and raises the member's standing cap by as much.
    pub fn fund(&mut self, member: MemberId, asset: AssetId, amount: u64) {
        assert_eq!(self.deposit(member, asset, amount), DONE);
        assert_eq!(
            self.send(member, Command::Authorise(vec![AssetAmount { asset, amount }])),
            DONE
        );
    }

    /// Submits trades under fresh ids.
    pub fn submit_trades(
        &mut self,
        submitter: MemberId,
        trades: impl IntoIterator<Item = TradeTerms>,
    ) -> Outcome {
        let rows = trades.into_iter().map(|terms| {
            self.next_trade_id += 1;
            (format!("T{}", self.next_trade_id), terms)
        });
        let group = build_group(TODAY, &rows.collect::<Vec<_>>());
        self.send(submitter, group)
    }

    #[track_caller]
    pub fn trade(&mut self, submitter: MemberId, terms: TradeTerms) -> TradeNumber {
        match list_acks(self.submit_trades(submitter, [terms]))[0] {
            TradeAck::Accepted(number) => number,
            other => panic!("expected an accepted trade, got {other:?}"),
        }
    }

    pub fn build_authorisation(
        &self,
        member: MemberId,
        batch_id: BatchId,
        cash_cap: u64,
    ) -> BatchAuthorisation {
        let call = self.model.calls.get(&(batch_id, member));
        let call_digest = call.map_or(Digest::ZERO, |call| call.compute_digest(member));
        BatchAuthorisation { batch_id, call_digest, cash_cap, delivery_caps: Vec::new() }
    }

    pub fn authorise_batch(&mut self, member: MemberId, batch: u64, cash_cap: u64) -> Outcome {
        let authorisation = self.build_authorisation(member, BatchId(batch), cash_cap);
        self.send(member, Command::AuthoriseBatch(authorisation))
    }

    pub fn get_pipeline(&self) -> PipelineState {
        self.ledger.admission().pipeline()
    }

    /// Like the other control methods, returns whether the entry applied.
    pub fn freeze_at(&mut self, time_ms: u64) -> bool {
        let batch_id = self.get_pipeline().collecting_batch();
        self.apply(Entry::Freeze { batch_id, time_ms }).progress.is_some()
    }

    pub fn freeze(&mut self) -> bool {
        self.freeze_at(self.get_pipeline().next_close_ms.unwrap())
    }

    pub fn close_funding(&mut self) -> bool {
        let batch_id = self.get_pipeline().last_closed.next();
        self.apply(Entry::CloseFunding { batch_id }).progress.is_some()
    }

    pub fn settle(&mut self) -> Option<BatchCounts> {
        match self.apply(self.ledger.build_settle_entry()?).progress {
            Some(Progress::Settled { report, .. }) => Some(report.counts),
            other => panic!("expected a settled batch, got {other:?}"),
        }
    }

    pub fn finish_batch(&mut self) -> BatchCounts {
        assert!(self.close_funding());
        self.settle().unwrap()
    }

    pub fn run_batch(&mut self) -> BatchCounts {
        assert!(self.freeze());
        self.finish_batch()
    }

    pub fn get_holding(&self, member: MemberId, asset: AssetId) -> Holding {
        let holdings = self.ledger.settlement().get_account(member, Vec::new()).holdings;
        holdings.into_iter().find(|holding| holding.asset == asset).unwrap_or_default()
    }

    /// Returns the reason that the member's last statement gives for `number`.
    pub fn find_roll_reason(&self, member: MemberId, number: TradeNumber) -> Option<RollReason> {
        let rolled = &self.model.statements[&member].rolled;
        rolled.iter().find(|(_, numbers)| numbers.contains(number)).map(|(reason, _)| *reason)
    }

    pub fn write_snapshot(&self) -> Option<Vec<u8>> {
        let settlement = self.ledger.settlement().take_snapshot()?;
        let mut bytes = Vec::new();
        self.ledger.admission().write_snapshot(&mut bytes).unwrap();
        settlement.write(&mut bytes).unwrap();
        Some(bytes)
    }

    pub fn restore_snapshot(&mut self, mut bytes: &[u8]) -> std::io::Result<()> {
        let admission = kairn_ledger::Admission::read_snapshot(&mut bytes)?;
        let settlement = kairn_ledger::Settlement::read_snapshot(&mut bytes, Default::default())?;
        assert!(bytes.is_empty());
        self.ledger.restore_stages(admission, settlement);
        Ok(())
    }
}
