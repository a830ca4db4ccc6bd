//! A provisioned network of three members and one instrument.

use std::time::Duration;

use kairn_client::{Client, ClientError};
use kairn_platform::MemoryFileSystem;
use kairn_protocol::*;
use kairn_replica::{
    Faults,
    testing::{MemoryCluster, START_TIME_MS, derive_key, describe_replica},
};

pub const BOND: AssetId = AssetId(1);
pub const OPENING_BALANCE: u64 = 1_000_000;
pub const PRICE: u64 = 100;
pub const PURCHASE: TradeTerms = TradeTerms {
    side: Side::Buy,
    counterparty: MemberId(1),
    instrument: BOND,
    quantity: 1,
    amount: PRICE,
};

pub struct Fixture {
    pub cluster: MemoryCluster,
    pub operator: Client,
    pub auditor: Client,
    pub members: Vec<Client>,
}

pub fn create_client(cluster: &mut MemoryCluster, name: &str) -> Client {
    let key = derive_key(name);
    let (environment, connector) = (
        cluster.create_environment(&MemoryFileSystem::new(0)),
        cluster.create_connector(name, &key),
    );
    Client::new(&cluster.config, key, environment, connector).with_timeout(Duration::from_secs(20))
}

pub fn get_trade_date() -> TradeDate {
    TradeDate::from_time_ms(START_TIME_MS)
}

/// Member 0 buys one bond from member 1 under each id.
pub fn build_purchases(trade_ids: &[impl AsRef<str>]) -> Command {
    build_rows(get_trade_date(), PURCHASE, trade_ids)
}

pub fn build_rows(date: TradeDate, terms: TradeTerms, trade_ids: &[impl AsRef<str>]) -> Command {
    let ids = trade_ids.iter().map(|id| TradeId::new(id.as_ref().as_bytes()).unwrap());
    let rows =
        Vec::from_iter(ids.map(|id| Row::Terms(TermsRow::new(id, terms, RequestVersion(1)))));
    Command::SubmitRows(RowGroup::pack(date, 0, rows.iter()))
}

/// Like [`build_purchases`] with one id, for the rules before 6.
pub fn build_legacy_purchase(trade_id: &str) -> Command {
    let rows = [(trade_id.as_bytes(), PURCHASE)];
    Command::SubmitTrades(TradeGroup::pack(get_trade_date(), rows.into_iter()))
}

pub fn build_instruction(number: TradeNumber, instruction: TradeInstruction) -> Command {
    Command::InstructTrades(vec![(TradeReference::Number(number), instruction)])
}

/// Returns the result of the first row.
pub fn get_row_result(receipt: Receipt) -> TradeAck {
    match receipt {
        Receipt::Trades(acks) => acks.iter().next().unwrap(),
        Receipt::Rows(results) => match results.iter().next().unwrap().unwrap() {
            RowResult::Accepted { number, .. } => TradeAck::Accepted(number),
            RowResult::Duplicate(number) => TradeAck::Duplicate(number),
            RowResult::Rejected(rejection) => TradeAck::Rejected(rejection),
            RowResult::Deferred(deferral) => panic!("the row is deferred: {deferral}"),
        },
        receipt => panic!("unexpected {receipt:?}"),
    }
}

impl Fixture {
    pub async fn start() -> Self {
        Self::start_with_rules(RULES_VERSION).await
    }

    pub async fn start_with_rules(rules_version: u32) -> Self {
        Self::start_network(rules_version, 5).await
    }

    pub async fn start_network(rules_version: u32, replica_count: u64) -> Self {
        let _ = tracing_subscriber::fmt()
            .with_env_filter(tracing_subscriber::EnvFilter::from_env("KAIRN_LOG"))
            .with_test_writer()
            .try_init();
        let parameters = Parameters {
            batch_interval_ms: 1_000,
            funding_timeout_ms: 200,
            ..Parameters::default()
        };
        let mut cluster = MemoryCluster::new(1, replica_count, parameters);
        cluster.config.genesis.rules_version = rules_version;
        cluster.network.set_default_delay(Duration::from_millis(1)..=Duration::from_millis(2));
        for id in (1..=replica_count).map(ReplicaId) {
            cluster.set_faults(id, &Faults::default());
            cluster.get_machine(id).config.consensus.retained_log_bytes = 0;
        }
        cluster.start_all();
        let names = ["AAAADEFF", "BBBBDEFF", "CCCCDEFF"];
        let admissions = names.map(|bic| MemberAdmission {
            bic: bic.to_owned(),
            key: derive_key(bic).public_key(),
            recovery_key: derive_key(&format!("{bic}-recovery")).public_key(),
        });
        let operator = create_client(&mut cluster, "operator");
        for command in [
            Command::AdmitMembers(admissions.to_vec()),
            Command::AdmitAuditor { key: derive_key("auditor").public_key() },
            Command::ListInstruments {
                issuer: IssuerId::CENTRAL_BANK,
                isins: vec!["US0378331005".to_owned()],
            },
            Command::SetSchedule { first_close_ms: (cluster.wall_clock)() + 1_000 },
        ] {
            operator.execute(&command).await.unwrap();
        }
        let holdings =
            [AssetId::CASH, BOND].map(|asset| AssetAmount { asset, amount: OPENING_BALANCE });
        let central_bank = create_client(&mut cluster, "central-bank");
        let members = names.map(|bic| create_client(&mut cluster, bic)).to_vec();
        for (member, client) in (0..).map(MemberId).zip(&members) {
            let deposits =
                holdings.map(|AssetAmount { asset, amount }| Deposit { member, asset, amount });
            central_bank.execute(&Command::Deposit(deposits.to_vec())).await.unwrap();
            client.execute(&Command::Authorise(holdings.to_vec())).await.unwrap();
        }
        let agreement = Agreement { submitter: MemberId(0), limit: AgreementLimit::Unlimited };
        members[1].execute(&Command::SetAgreements(vec![agreement])).await.unwrap();
        Self { auditor: create_client(&mut cluster, "auditor"), cluster, operator, members }
    }

    pub async fn try_purchase(&self, trade_id: &str) -> Result<TradeAck, ClientError> {
        self.members[0].execute(&self.build_purchase(trade_id)).await.map(get_row_result)
    }

    pub fn has_ordered_streams(&self) -> bool {
        self.cluster.config.genesis.rules().has(Capability::OrderedStreams)
    }

    pub fn build_purchase(&self, trade_id: &str) -> Command {
        match self.has_ordered_streams() {
            true => build_purchases(&[trade_id]),
            false => build_legacy_purchase(trade_id),
        }
    }

    /// Submits a new trade, and returns its number.
    pub async fn purchase(&self, trade_id: &str) -> TradeNumber {
        match self.try_purchase(trade_id).await.unwrap() {
            TradeAck::Accepted(number) => number,
            ack => panic!("{trade_id} is {ack:?}"),
        }
    }

    pub async fn get_status(&self, replica: ReplicaId) -> Option<ReplicaStatus> {
        self.operator
            .with_replica(replica)
            .with_timeout(Duration::from_millis(100))
            .get_status()
            .await
            .ok()
    }

    /// Waits until `replica` is in a state that satisfies `condition`. It starts any replica again
    /// that stops to repair itself, as the process does.
    pub async fn wait_for_status(
        &mut self,
        replica: ReplicaId,
        condition: impl Fn(&ReplicaStatus) -> bool,
    ) -> ReplicaStatus {
        let mut status = None;
        for _ in 0..600 {
            for id in self.cluster.machines.keys().copied().collect::<Vec<_>>() {
                if let Some(error) = self.cluster.take_failure(id).await {
                    assert!(error.is_repaired_by_restart(), "replica {id} stopped: {error}");
                    self.cluster.start_replica(id);
                }
            }
            status = self.get_status(replica).await;
            if let Some(status) = status.take_if(|status| condition(status)) {
                return status;
            }
            sleep_ms(50).await;
        }
        panic!("replica {replica} is still {status:?}");
    }

    pub async fn wait_for_batch(&mut self, replica: ReplicaId, batch_id: BatchId) {
        self.wait_for_status(replica, |status| {
            status.is_serving && status.pipeline.last_settled >= batch_id
        })
        .await;
    }

    /// Adds replica `id` to the network file and the ledger, and does not start it.
    pub async fn add_replica(&mut self, id: ReplicaId) {
        self.cluster.add_machine(id);
        self.operator.execute(&Command::AddReplica(describe_replica(id))).await.unwrap();
        self.operator = create_client(&mut self.cluster, "operator");
    }

    /// Adds and starts replica `id`, and waits until it votes and signs.
    pub async fn join_replica(&mut self, id: ReplicaId) {
        self.add_replica(id).await;
        self.cluster.start_replica(id);
        let status = self.wait_for_status(id, |it| it.is_serving && it.voters.contains(&id)).await;
        self.wait_for_batch(id, BatchId(status.pipeline.last_settled.0 + 3)).await;
    }

    pub async fn is_serving(&self, replica: ReplicaId) -> bool {
        self.get_status(replica).await.is_some_and(|status| status.is_serving)
    }

    pub async fn list_problem_codes(&self, replica: ReplicaId) -> Vec<String> {
        let answer = self.operator.with_replica(replica).query(&Query::Problems).await;
        let Ok(Answer::Problems(problems)) = answer else { panic!("unexpected {answer:?}") };
        problems.into_iter().map(|problem| problem.code).collect()
    }

    pub async fn find_leader(&self) -> ReplicaId {
        self.operator.get_status().await.unwrap().leader.unwrap()
    }

    pub async fn find_follower(&self) -> ReplicaId {
        ReplicaId(self.find_leader().await.0 % 5 + 1)
    }

    /// Checks on `replica` that exactly `trade_count` purchases settle, the last in `batch_id`.
    pub async fn check_settled(&mut self, replica: ReplicaId, batch_id: BatchId, trade_count: u64) {
        self.wait_for_batch(replica, batch_id).await;
        let account = self.auditor.with_replica(replica).get_account(MemberId(0)).await.unwrap();
        let balances: Vec<_> = account.holdings.iter().map(|holding| holding.balance).collect();
        assert_eq!(
            balances,
            [OPENING_BALANCE - trade_count * PRICE, OPENING_BALANCE + trade_count]
        );
    }
}

pub async fn sleep_ms(duration_ms: u64) {
    tokio::time::sleep(Duration::from_millis(duration_ms)).await;
}
