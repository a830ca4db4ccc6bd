//! A ledger under rules 6, with each member's event stream.

use kairn_ledger::{Ledger, SettlementOptions};
use kairn_outbox::{NewRow, NewTrade};
use kairn_protocol::*;

pub const MEMBERS: [MemberId; 3] = [MemberId(0), MemberId(1), MemberId(2)];
pub const ALICE: MemberId = MEMBERS[0];
pub const BOB: MemberId = MEMBERS[1];
pub const CAROL: MemberId = MEMBERS[2];
pub const TODAY: TradeDate = TradeDate(20_000);
const BOND: AssetId = AssetId(1);

pub fn derive_key(principal: Principal) -> SecretKey {
    SecretKey::from_seed(Digest::hash_value("test key", &principal).0)
}

/// Returns the row of `party` for a trade in which the member with the lower id buys.
pub fn build_row(party: MemberId, counterparty: MemberId, trade_id: &str) -> NewRow {
    let side = if party < counterparty { Side::Buy } else { Side::Sell };
    let terms = TradeTerms { side, counterparty, instrument: BOND, quantity: 1, amount: 10 };
    NewTrade { trade_date: TODAY, trade_id: TradeId::new(trade_id.as_bytes()).unwrap(), terms }
        .into()
}

pub fn build_rows(
    party: MemberId,
    counterparty: MemberId,
    indexes: std::ops::Range<u32>,
) -> Vec<NewRow> {
    indexes.map(|index| build_row(party, counterparty, &format!("T{index}"))).collect()
}

pub fn change_amount(mut row: NewRow) -> NewRow {
    row.trade.terms.amount += 1;
    row
}

pub struct Network {
    pub ledger: Ledger,
    pub streams: [Vec<(LogIndex, Event)>; 3],
}

impl Network {
    /// Returns a network whose members have ample assets and standing caps, and agreements of `mode`.
    pub fn new(parameters: Parameters, mode: AgreementMode) -> Self {
        let get_public_key = |principal| derive_key(principal).public_key();
        let (replica, issuers) = (ReplicaId(1), [0, 1].map(|id| Principal::Issuer(IssuerId(id))));
        let time_ms = u64::from(TODAY.0) * DAY_MS;
        let genesis = Genesis {
            currency: "EUR".into(),
            rules_version: Capability::OrderedStreams.first_rules().version(),
            time_ms,
            operator_key: get_public_key(Principal::Operator),
            central_bank_key: get_public_key(issuers[0]),
            replicas: vec![ReplicaKey {
                id: replica,
                key: get_public_key(Principal::Replica(replica)),
            }],
            parameters,
        };
        let keys = vec![derive_key(Principal::Replica(replica))];
        let ledger = Ledger::new(&genesis, keys, SettlementOptions::default()).unwrap();
        let mut network = Self { ledger, streams: Default::default() };
        let admissions = MEMBERS.map(|member| MemberAdmission {
            bic: format!("BANKDEF{member}"),
            key: get_public_key(Principal::Member(member)),
            recovery_key: get_public_key(Principal::Recovery(member)),
        });
        for command in [
            Command::AdmitIssuer { key: get_public_key(issuers[1]) },
            Command::AdmitMembers(admissions.to_vec()),
            Command::ListInstruments { issuer: IssuerId(1), isins: vec!["US0378331005".into()] },
            Command::SetSchedule { first_close_ms: time_ms + 10_000 },
        ] {
            network.execute(Principal::Operator, command);
        }
        let (limit, amount) = (AgreementLimit::new(mode, None), 1 << 40);
        for member in MEMBERS {
            let agreements = MEMBERS.map(|submitter| Agreement { submitter, limit });
            network.execute(Principal::Member(member), Command::SetAgreements(agreements.to_vec()));
            for (issuer, asset) in issuers.into_iter().zip([AssetId::CASH, BOND]) {
                network.execute(issuer, Command::Deposit(vec![Deposit { member, asset, amount }]));
                network.execute(
                    Principal::Member(member),
                    Command::Authorise(vec![AssetAmount { asset, amount }]),
                );
            }
        }
        network
    }

    #[track_caller]
    pub fn execute(&mut self, signer: Principal, command: Command) {
        let outcome = self.ledger.execute(signer, &command);
        assert!(matches!(outcome, Outcome::Applied(_)), "got {outcome:?}");
        self.collect_events();
    }

    pub fn submit(&mut self, command: SignedCommand) -> Outcome {
        let mut output = self.ledger.apply(Entry::Commands(vec![command])).unwrap();
        self.collect_events();
        output.replies.remove(0).outcome
    }

    fn collect_events(&mut self) {
        for (stream, bytes) in self.ledger.events().iter().filter(|it| it.0 != StreamId::NETWORK) {
            self.streams[stream.to_index() - 1]
                .push((self.ledger.log_index(), decode(bytes).unwrap()));
        }
    }

    pub fn settle_batch(&mut self) {
        let pipeline = self.ledger.admission().pipeline();
        let (batch_id, time_ms) = (pipeline.collecting_batch(), pipeline.next_close_ms.unwrap());
        for entry in [
            Some(Entry::Freeze { batch_id, time_ms }),
            Some(Entry::CloseFunding { batch_id }),
            None,
        ] {
            self.ledger.apply(entry.or_else(|| self.ledger.build_settle_entry()).unwrap()).unwrap();
            self.collect_events();
        }
    }

    pub fn iter_recorded(&self, member: MemberId) -> impl Iterator<Item = &RecordedCommand> {
        self.streams[member.to_index()].iter().filter_map(|(_, event)| match event {
            Event::CommandRecorded(recorded) => Some(&**recorded),
            _ => None,
        })
    }

    /// Returns each row that the ledger has had from `member`, in order. A match by number has no id.
    pub fn list_results(&self, member: MemberId) -> Vec<(Option<TradeId>, RowResult)> {
        let mut rows = Vec::new();
        for RecordedCommand { command, outcome, .. } in self.iter_recorded(member) {
            if let (Ok(Command::SubmitRows(group)), Outcome::Applied(Receipt::Rows(results))) =
                (command.decode_command(), outcome)
            {
                let ids = group.iter_rows().map(|row| match row.unwrap() {
                    Row::Terms(row) => TradeId::from_parts(&group.id_prefix, row.id),
                    Row::Match { .. } => None,
                });
                rows.extend(ids.zip(results.iter().map(Result::unwrap)));
            }
        }
        rows
    }

    pub fn count_accepted(&self) -> u64 {
        self.ledger.admission().accepted_trade_count()
    }

    pub fn find_number(&self, row: &NewRow) -> Option<TradeNumber> {
        self.ledger
            .find_record(row.trade.trade_date, row.trade.trade_id.compute_key())
            .map(|it| it.number)
    }

    /// Settles a batch, and returns whether the trade of `row` is then final.
    pub fn settle_and_check_trade(&mut self, row: &NewRow) -> bool {
        self.settle_batch();
        !self.ledger.settlement().is_trade_pending(self.find_number(row).unwrap())
    }
}
