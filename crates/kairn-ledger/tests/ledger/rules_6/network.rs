//! A small network under rules 6, and shorthand for its commands.

use kairn_ledger::{Admission, Ledger, Settlement, SettlementOptions, SettlementOutput};
use kairn_protocol::*;

use super::observer::Observer;
use crate::network::*;

pub const RULES: Rules = Capability::EligibleTrades.first_rules();

pub fn build_row(trade_id: &str, terms: TradeTerms) -> TermsRow<TradeId> {
    TermsRow::new(TradeId::new(trade_id.as_bytes()).unwrap(), terms, RequestVersion(1))
}

pub fn add_terms(row: TermsRow<TradeId>, terms: OptionalTerms) -> TermsRow<TradeId> {
    TermsRow { optional_terms: (!terms.is_empty()).then(|| Box::new(terms)), ..row }
}

pub fn build_dated_terms(day_count: u16) -> OptionalTerms {
    OptionalTerms { settlement_date: Some(TradeDate(TODAY.0 + day_count)), ..Default::default() }
}

pub fn build_successor_terms(predecessor: &str) -> OptionalTerms {
    let after = Some((TODAY, TradeId::new(predecessor.as_bytes()).unwrap()));
    OptionalTerms { after, ..Default::default() }
}

/// Returns the Unix time of `hour`, `day_count` days after today.
pub fn compute_time_ms(day_count: u16, hour: u64) -> u64 {
    TradeDate(TODAY.0 + day_count).to_time_ms() + hour * 3_600_000
}

pub fn build_id(trade_id: &str) -> TradeReference {
    TradeReference::Id(TODAY, TradeId::new(trade_id.as_bytes()).unwrap())
}

/// Returns a row that matches `number`, which `party` knows under `trade_id` and `terms`.
pub fn build_match(
    party: MemberId,
    trade_id: &str,
    terms: TradeTerms,
    number: TradeNumber,
) -> Row<TradeId> {
    let key = TradeId::new(trade_id.as_bytes()).unwrap().compute_key();
    Row::Match {
        number,
        digest: terms.to_trade(party, number).compute_match_digest(TODAY, key, None),
    }
}

pub fn list_results(outcome: Outcome) -> Vec<RowResult> {
    match outcome {
        Outcome::Applied(Receipt::Rows(results)) => results.iter().map(Result::unwrap).collect(),
        other => panic!("expected the results of rows, got {other:?}"),
    }
}

#[track_caller]
pub fn get_accepted_number(result: RowResult) -> TradeNumber {
    match result {
        RowResult::Accepted { number, .. } => number,
        other => panic!("expected an accepted row, got {other:?}"),
    }
}

pub fn write_snapshot(ledger: &Ledger) -> Option<[Vec<u8>; 2]> {
    let [mut admission, mut settlement] = [Vec::new(), Vec::new()];
    ledger.settlement().take_snapshot()?.write(&mut settlement).unwrap();
    ledger.admission().write_snapshot(&mut admission).unwrap();
    Some([admission, settlement])
}

/// Replaces the ledger's state with what it reads from its own snapshot, unless a batch is closed.
pub fn restart_ledger(ledger: &mut Ledger) {
    let Some([admission, settlement]) = write_snapshot(ledger) else { return };
    ledger.restore_stages(
        Admission::read_snapshot(&mut &admission[..]).unwrap(),
        Settlement::read_snapshot(&mut &settlement[..], SettlementOptions::default()).unwrap(),
    );
}

pub struct Market {
    pub ledger: Ledger,
    pub observer: Observer,
    /// Every entry that was applied.
    pub log: Vec<Entry>,
}

impl Market {
    /// Returns a network without members.
    pub fn from_parameters(parameters: Parameters) -> Self {
        let genesis = Genesis { rules_version: RULES.version(), parameters, ..build_genesis() };
        let keys = (1..=3).map(|id| derive_key(Principal::Replica(ReplicaId(id))));
        let ledger = Ledger::new(&genesis, keys.collect(), SettlementOptions::default()).unwrap();
        Self { ledger, observer: Observer::default(), log: Vec::new() }
    }

    /// Returns a network whose members have no assets, and agreements of `mode` with each other.
    pub fn new(member_count: u16, mode: AgreementMode) -> Self {
        Self::from_parameters(Parameters::default()).provision(member_count, mode)
    }

    pub fn provision(mut self, member_count: u16, mode: AgreementMode) -> Self {
        for command in [
            Command::AdmitIssuer { key: derive_key(DEPOSITORY).public_key() },
            Command::AdmitMembers((0..member_count).map(build_admission).collect()),
            build_listing(0..70),
            Command::SetSchedule { first_close_ms: START_MS + 10_000 },
        ] {
            self.operate(command);
        }
        let (members, limit) = ((0..member_count).map(MemberId), AgreementLimit::new(mode, None));
        let agreements = members.clone().map(|submitter| Agreement { submitter, limit });
        let command = Command::SetAgreements(agreements.collect());
        members.for_each(|member| assert_eq!(self.send(member, 0, command.clone()), DONE));
        self
    }

    pub fn apply(&mut self, entry: Entry) -> SettlementOutput {
        self.log.push(entry.clone());
        let output = self.ledger.apply(entry).unwrap();
        self.observer.check_entry(&self.ledger);
        output
    }

    pub fn sign(
        &self,
        signer: Principal,
        sequence: u64,
        command: &Command,
        fields: &CommandFields,
    ) -> SignedCommand {
        let payload = SignedCommand::encode_tagged_payload(command, fields);
        let network_id = self.ledger.admission().directory().network_id();
        SignedCommand::sign_payload(network_id, signer, sequence, payload, &derive_key(signer))
    }

    pub fn submit(&mut self, signed: &SignedCommand) -> Outcome {
        self.apply(Entry::Commands(vec![signed.clone()])).replies.remove(0).outcome
    }

    pub fn execute(
        &mut self,
        signer: Principal,
        command: &Command,
        fields: &CommandFields,
    ) -> Outcome {
        self.submit(&self.sign(
            signer,
            self.ledger.admission().get_next_sequence(signer),
            command,
            fields,
        ))
    }

    #[track_caller]
    pub fn operate(&mut self, command: Command) {
        let outcome = self.execute(Principal::Operator, &command, &CommandFields::default());
        assert!(matches!(outcome, Outcome::Applied(_)), "got {outcome:?}");
    }

    /// Sends `command` as the next of the member's control stream.
    pub fn send(&mut self, member: MemberId, version: u64, command: Command) -> Outcome {
        let fields =
            CommandFields { version: Some(RequestVersion(version)), ..CommandFields::default() };
        self.execute(Principal::Member(member), &command, &fields)
    }

    pub fn claim_epoch(&mut self, member: MemberId) -> NodeEpoch {
        let epoch = self.ledger.admission().get_node(member, None).epoch.next();
        let claim = Command::ClaimEpoch { node: NodeId(1), is_promoted: false, nonce: 1 };
        let signed = self.sign(
            Principal::Member(member),
            epoch.claim_sequence(),
            &claim,
            &CommandFields::default(),
        );
        assert_eq!(self.submit(&signed), DONE);
        epoch
    }

    /// Signs `rows` under the sequence that is `offset` after the next of the member's trade stream.
    pub fn sign_rows(
        &self,
        member: MemberId,
        offset: u64,
        unread_count: u32,
        rows: &[Row<TradeId>],
    ) -> SignedCommand {
        let sequence =
            self.ledger.admission().get_stream_sequence(member, CommandStream::Trades).unwrap();
        let command = Command::SubmitRows(RowGroup::pack(TODAY, unread_count, rows.iter()));
        self.sign(Principal::Member(member), sequence + offset, &command, &CommandFields::default())
    }

    pub fn submit_rows(&mut self, member: MemberId, rows: &[Row<TradeId>]) -> Vec<RowResult> {
        list_results(self.submit(&self.sign_rows(member, 0, 0, rows)))
    }

    pub fn submit_row(&mut self, member: MemberId, row: TermsRow<TradeId>) -> RowResult {
        self.submit_rows(member, &[Row::Terms(row)])[0]
    }

    #[track_caller]
    pub fn add_trade(
        &mut self,
        member: MemberId,
        trade_id: &str,
        terms: TradeTerms,
    ) -> TradeNumber {
        get_accepted_number(self.submit_row(member, build_row(trade_id, terms)))
    }

    #[track_caller]
    pub fn add_trade_with_terms(
        &mut self,
        member: MemberId,
        trade_id: &str,
        (terms, optional_terms): (TradeTerms, OptionalTerms),
    ) -> TradeNumber {
        let row = add_terms(build_row(trade_id, terms), optional_terms);
        get_accepted_number(self.submit_row(member, row))
    }

    pub fn split_trade(
        &mut self,
        member: MemberId,
        trade: TradeNumber,
        quantity: u64,
    ) -> Result<[SplitChild; 2], SplitRejection> {
        match self.send(member, 1, Command::SplitTrades(vec![SplitRequest { trade, quantity }])) {
            Outcome::Applied(Receipt::Splits(results)) => results[0].map(|split| split.children),
            other => panic!("expected the results of splits, got {other:?}"),
        }
    }

    pub fn instruct(
        &mut self,
        member: MemberId,
        version: u64,
        reference: TradeReference,
        instruction: TradeInstruction,
    ) -> InstructionOutcome {
        match self.send(member, version, Command::InstructTrades(vec![(reference, instruction)])) {
            Outcome::Applied(Receipt::InstructionOutcomes(outcomes)) => outcomes[0],
            other => panic!("expected the outcomes of instructions, got {other:?}"),
        }
    }

    pub fn deposit(&mut self, member: MemberId, asset: AssetId, amount: u64) {
        let issuer = if asset == CASH { CENTRAL_BANK } else { DEPOSITORY };
        let command = Command::Deposit(vec![Deposit { member, asset, amount }]);
        assert_eq!(self.execute(issuer, &command, &CommandFields::default()), DONE);
    }

    /// Gives each member ample cash and bonds.
    pub fn fund_members(mut self) -> Self {
        for member in self.list_members() {
            [CASH, BOND].into_iter().for_each(|asset| self.deposit(member, asset, 1_000_000));
        }
        self
    }

    pub fn list_members(&self) -> Vec<MemberId> {
        (0..self.ledger.admission().directory().member_count() as u16).map(MemberId).collect()
    }

    pub fn freeze_batch(&mut self) -> BatchId {
        let pipeline = self.ledger.admission().pipeline();
        let batch_id = pipeline.collecting_batch();
        self.apply(Entry::Freeze { batch_id, time_ms: pipeline.next_close_ms.unwrap() });
        batch_id
    }

    pub fn answer_call(
        &mut self,
        member: MemberId,
        batch_id: BatchId,
        cash_cap: u64,
        delivery_caps: Vec<AssetAmount>,
    ) -> Outcome {
        let call_digest = self.observer.get_call(batch_id, member).compute_digest(member);
        let authorisation = BatchAuthorisation { batch_id, call_digest, cash_cap, delivery_caps };
        self.execute(
            Principal::Member(member),
            &Command::AuthoriseBatch(authorisation),
            &CommandFields::default(),
        )
    }

    pub fn answer_calls(&mut self, batch_id: BatchId) {
        for member in self.list_members() {
            assert_eq!(self.answer_call(member, batch_id, u64::MAX, Vec::new()), DONE);
        }
    }

    pub fn settle_batch(&mut self, batch_id: BatchId) {
        self.apply(Entry::CloseFunding { batch_id });
        self.apply(self.ledger.build_settle_entry().unwrap());
    }

    /// Takes the collecting batch to its end, with every member's full authorisation.
    pub fn run_batch(&mut self) -> BatchId {
        let batch_id = self.freeze_batch();
        self.answer_calls(batch_id);
        self.settle_batch(batch_id);
        batch_id
    }

    /// Like [`Self::run_batch`], with a `Freeze` at `time_ms`. Returns the batch's result.
    pub fn run_batch_at(&mut self, time_ms: u64) -> BatchResult {
        let batch_id = self.ledger.admission().pipeline().collecting_batch();
        self.apply(Entry::Freeze { batch_id, time_ms });
        self.answer_calls(batch_id);
        self.apply(Entry::CloseFunding { batch_id });
        let result = self.ledger.settlement().proposal().unwrap().result.clone();
        self.apply(self.ledger.build_settle_entry().unwrap());
        result
    }

    /// Like [`Self::run_batch_at`], after the operator has confirmed the time.
    pub fn advance_to(&mut self, time_ms: u64) -> BatchResult {
        self.operate(Command::ConfirmTime { time_ms });
        self.run_batch_at(time_ms)
    }

    pub fn is_settled(&self, number: TradeNumber) -> bool {
        self.observer.settled.contains(&number)
    }

    pub fn get_standing_cap(&self, member: MemberId, asset: AssetId) -> u64 {
        let holdings = self.ledger.settlement().get_account(member, Vec::new()).holdings;
        holdings.iter().find(|holding| holding.asset == asset).map_or(0, |it| it.standing_cap)
    }

    /// Returns the events of the last entry in the stream of `member`.
    pub fn list_events(&self, member: MemberId) -> Vec<Event> {
        let events = self.ledger.events().iter().filter(|(stream, _)| *stream == member.into());
        events.map(|(_, event)| decode(event).unwrap()).collect()
    }
}
