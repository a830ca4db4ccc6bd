//! Directed cases from the requirements and from public incidents, through the replicas' API alone.

use std::time::Duration;

use kairn_client::{Client, ClientError};
use kairn_platform::MemoryFileSystem;
use kairn_protocol::{limits::*, *};
use kairn_replica::{Faults, testing::*};

const BOND: AssetId = AssetId(1);
const CASH: AssetId = AssetId::CASH;

pub const REPLICAS: [ReplicaId; 5] =
    [ReplicaId(1), ReplicaId(2), ReplicaId(3), ReplicaId(4), ReplicaId(5)];

pub async fn sleep_ms(duration_ms: u64) {
    tokio::time::sleep(Duration::from_millis(duration_ms)).await;
}

/// Three members with agreements, and no assets, caps or batch schedule.
pub struct Market {
    pub cluster: MemoryCluster,
    pub operator: Client,
    pub members: Vec<Client>,
    central_bank: Client,
    depository: Client,
    trade_count: u64,
}

impl Market {
    pub async fn start() -> Self {
        let (batch_interval_ms, funding_timeout_ms) = (1000, 400);
        let parameters = Parameters { batch_interval_ms, funding_timeout_ms, ..Default::default() };
        let mut cluster = MemoryCluster::new(1, 5, parameters);
        cluster.network.set_default_delay(Duration::from_millis(1)..=Duration::from_millis(3));
        REPLICAS.iter().for_each(|id| cluster.set_faults(*id, &Faults::default()));
        cluster.start_all();
        let mut connect = |name| {
            let environment = cluster.create_environment(&MemoryFileSystem::new(0));
            let connector = cluster.create_connector("clients", &derive_key(name));
            Client::new(&cluster.config, derive_key(name), environment, connector)
        };
        let [operator, central_bank, depository] =
            ["operator", "central-bank", "depository"].map(&mut connect);
        let bics = ["AAAADEFF", "AAABDEFF", "AAACDEFF"];
        let admissions = bics.map(|bic| MemberAdmission {
            bic: bic.to_owned(),
            key: derive_key(bic).public_key(),
            recovery_key: derive_key(&format!("recovery {bic}")).public_key(),
        });
        for command in [
            Command::AdmitMembers(admissions.into()),
            Command::AdmitIssuer { key: derive_key("depository").public_key() },
            Command::ListInstruments {
                issuer: IssuerId(1),
                isins: vec!["XS0000000017".to_owned()],
            },
        ] {
            operator.execute(&command).await.unwrap();
        }
        let members = Vec::from(bics.map(connect));
        for (id, member) in (0..).zip(&members) {
            let submitters = (0..3).filter(|other| *other != id).map(MemberId);
            let agreements = submitters
                .map(|submitter| Agreement { submitter, limit: AgreementLimit::Unlimited });
            member.execute(&Command::SetAgreements(agreements.collect())).await.unwrap();
        }
        Self { cluster, operator, members, central_bank, depository, trade_count: 0 }
    }

    async fn get_status(&self, id: ReplicaId) -> ReplicaStatus {
        self.operator.with_replica(id).get_status().await.unwrap()
    }

    pub async fn fund_member(&self, member: u16, asset: AssetId, amount: u64, standing_cap: u64) {
        let issuer = if asset == CASH { &self.central_bank } else { &self.depository };
        let deposit = Deposit { member: MemberId(member), asset, amount };
        issuer.execute(&Command::Deposit(vec![deposit])).await.unwrap();
        let command = Command::Authorise(vec![AssetAmount { asset, amount: standing_cap }]);
        self.members[usize::from(member)].execute(&command).await.unwrap();
    }

    /// Submits one group of `count` purchases of one bond each.
    async fn buy_bonds(
        &mut self,
        buyer: usize,
        seller: u16,
        amount: u64,
        count: u64,
    ) -> Result<Vec<RowResult>, ClientError> {
        let terms = TradeTerms {
            side: Side::Buy,
            counterparty: MemberId(seller),
            instrument: BOND,
            quantity: 1,
            amount,
        };
        let rows = Vec::from_iter((self.trade_count..self.trade_count + count).map(|id| {
            let trade_id = TradeId::new(id.to_string().as_bytes()).unwrap();
            Row::Terms(TermsRow::new(trade_id, terms, RequestVersion(0)))
        }));
        self.trade_count += count;
        let group = RowGroup::pack(TradeDate::from_time_ms(START_TIME_MS), 0, rows.iter());
        let client = self.members[buyer].with_timeout(Duration::from_secs(3));
        let receipt = client.execute(&Command::SubmitRows(group)).await?;
        let Receipt::Rows(results) = receipt else { panic!("{receipt:?}, expected Receipt::Rows") };
        Ok(results.iter().map(Result::unwrap).collect())
    }

    async fn start_schedule(&self) {
        let first_close_ms = (self.cluster.wall_clock)() + 100;
        self.operator.execute(&Command::SetSchedule { first_close_ms }).await.unwrap();
    }

    async fn settle_first_batch(&self) -> BatchCounts {
        self.start_schedule().await;
        sleep_ms(1000).await;
        let batch = self.operator.get_batch(BatchId::FIRST).await.unwrap().unwrap();
        batch.report.unwrap().counts
    }

    async fn get_balances(&self, asset: AssetId) -> Vec<u64> {
        let mut balances = Vec::new();
        for (id, member) in (0..).map(MemberId).zip(&self.members) {
            let mut holdings = member.get_account(id).await.unwrap().holdings.into_iter();
            balances
                .push(holdings.find(|holding| holding.asset == asset).unwrap_or_default().balance);
        }
        balances
    }

    /// Makes batch 2 freeze before batch 1 settles, and returns while batch 2 collects.
    async fn overlap_batches(&mut self) {
        let faults = Faults { delay_settle: true, ..Faults::default() };
        REPLICAS.iter().for_each(|id| self.cluster.set_faults(*id, &faults));
        self.start_schedule().await;
        sleep_ms(800).await;
    }

    async fn wait_for_overlap(&self) {
        sleep_ms(800).await;
        let pipeline = self.get_status(ReplicaId(1)).await.pipeline;
        assert_eq!(
            (pipeline.last_frozen, pipeline.last_closed, pipeline.last_settled),
            (BatchId(2), BatchId(1), BatchId(0))
        );
    }
}

#[tokio::test(start_paused = true)]
async fn overlapping_batches_draw_one_cap_once() {
    let mut market = Market::start().await;
    market.fund_member(0, CASH, 1000, 150).await;
    market.fund_member(1, BOND, 2, 2).await;
    market.buy_bonds(0, 1, 100, 1).await.unwrap();
    market.overlap_batches().await;
    market.buy_bonds(0, 1, 100, 1).await.unwrap();
    market.wait_for_overlap().await;
    sleep_ms(8000).await;
    assert_eq!(market.get_balances(CASH).await, [900, 100, 0]);
    assert_eq!(market.get_balances(BOND).await, [1, 1, 0]);
}

#[tokio::test(start_paused = true)]
async fn receipt_from_an_excluded_payer_cannot_be_spent_in_the_next_batch() {
    let mut market = Market::start().await;
    market.fund_member(0, CASH, 99, 1000).await;
    market.fund_member(1, CASH, 0, 1000).await;
    market.fund_member(1, BOND, 1, 1).await;
    market.fund_member(2, BOND, 1, 1).await;
    market.buy_bonds(0, 1, 100, 1).await.unwrap();
    market.overlap_batches().await;
    market.buy_bonds(1, 2, 100, 1).await.unwrap();
    market.wait_for_overlap().await;
    sleep_ms(8000).await;
    assert_eq!(market.get_balances(CASH).await, [99, 0, 0]);
    market.fund_member(0, CASH, 1, 0).await;
    sleep_ms(10_000).await;
    assert_eq!(market.get_balances(CASH).await, [0, 0, 100]);
}

#[tokio::test(start_paused = true)]
async fn revocation_returns_only_the_undrawn_cap_and_a_repeated_increase_applies_once() {
    let mut market = Market::start().await;
    market.fund_member(0, CASH, 5000, 0).await;
    market.fund_member(1, BOND, 2, 2).await;
    let buyer = market.members[0].clone();
    let increase = Command::Authorise(vec![AssetAmount { asset: CASH, amount: 1000 }]);
    let sequence = buyer.reserve_sequences(1).await.unwrap();
    buyer.execute_with_sequence(&increase, sequence).await.unwrap();
    market.buy_bonds(0, 1, 600, 1).await.unwrap();
    market.overlap_batches().await;
    market.buy_bonds(0, 1, 400, 1).await.unwrap();
    market.wait_for_overlap().await;
    let receipt = buyer.execute(&Command::Revoke { asset: CASH }).await.unwrap();
    assert_eq!(receipt, Receipt::Revoked { amount: 400 });
    REPLICAS.iter().for_each(|id| market.cluster.cut_power(*id));
    market.cluster.start_all();
    buyer.execute_with_sequence(&increase, sequence).await.unwrap();
    sleep_ms(8000).await;
    assert_eq!(market.get_balances(CASH).await, [4400, 600, 0]);
}

#[tokio::test(start_paused = true)]
async fn self_trade_is_rejected_and_cycles_settle_without_assets() {
    let mut market = Market::start().await;
    let acks = market.buy_bonds(0, 0, 100, 1).await.unwrap();
    assert_eq!(acks, [RowResult::Rejected(TradeRejection::SelfTrade)]);
    for (buyer, seller) in [(0, 1), (1, 0), (0, 1), (1, 2), (2, 0)] {
        market.buy_bonds(buyer, seller, 100, 1).await.unwrap();
    }
    let counts = market.settle_first_batch().await;
    assert_eq!((counts.settled_count, counts.transfer_count), (5, 0));
}

#[tokio::test(start_paused = true)]
async fn limits_are_enforced_on_entry_and_the_largest_amounts_stop_no_replica() {
    let mut market = Market::start().await;
    let group_size = MAX_GROUP_TRADES as u64;
    let parameters = market.cluster.config.genesis.parameters.clone();
    let parameters = Parameters { max_batch_trades: 100, ..parameters };
    market.operator.execute(&Command::SetParameters(parameters)).await.unwrap();
    market.fund_member(0, CASH, MAX_AMOUNT, MAX_AMOUNT).await;
    market.fund_member(1, BOND, MAX_AMOUNT, MAX_AMOUNT).await;

    let deposit = Deposit { member: MemberId(2), asset: CASH, amount: 1 };
    let result = market.central_bank.execute(&Command::Deposit(vec![deposit])).await;
    assert_eq!(result, Err(ClientError::Rejected(Rejection::SupplyExceeded(CASH))));
    let acks = market.buy_bonds(0, 1, MAX_AMOUNT + 1, 1).await.unwrap();
    assert_eq!(acks, [RowResult::Rejected(TradeRejection::InvalidAmount)]);
    let result = market.buy_bonds(0, 1, 1, group_size + 1).await;
    assert!(matches!(result, Err(ClientError::Rejected(Rejection::Invalid(_)))), "{result:?}");
    let results = market.buy_bonds(0, 1, MAX_AMOUNT, group_size).await.unwrap();
    let deferral = RowResult::Deferred(Deferral::BatchFull);
    assert!(matches!(results[0], RowResult::Accepted { .. }), "{:?}", results[0]);
    assert_eq!(market.buy_bonds(0, 1, 1, 1).await.unwrap(), [deferral]);
    // A member that has not used its share of the full batch is not deferred.
    assert_ne!(market.buy_bonds(2, 1, 1, 1).await.unwrap(), [deferral]);

    // One purchase is covered. The others keep rolling.
    market.start_schedule().await;
    sleep_ms(8000).await;
    for id in REPLICAS {
        assert!(market.get_status(id).await.is_serving);
    }
    assert_eq!(market.get_balances(CASH).await, [0, MAX_AMOUNT, 0]);
    assert_eq!(market.get_balances(BOND).await, [1, MAX_AMOUNT - 1, 0]);
}

#[tokio::test(start_paused = true)]
async fn exclusion_work_follows_the_edges_and_not_the_trades() {
    let mut work = Vec::new();
    for trade_count in [10, 1000] {
        let mut market = Market::start().await;
        market.fund_member(1, BOND, trade_count, trade_count).await;
        market.fund_member(2, BOND, trade_count, trade_count).await;
        // Member 0 has no cash, and member 1 needs its payments.
        market.buy_bonds(0, 1, 100, trade_count).await.unwrap();
        market.buy_bonds(1, 2, 100, trade_count).await.unwrap();
        let counts = market.settle_first_batch().await;
        assert_eq!(counts.rolled_count, 2 * trade_count);
        work.push((
            counts.exclusion_rounds,
            counts.exclusion_edge_visits,
            counts.exclusion_leg_visits,
        ));
    }
    assert!(work[0].0 >= 2 && work[0].1 > 0, "no cascade: {work:?}");
    assert_eq!(work[0], work[1]);
}

#[tokio::test(start_paused = true)]
async fn only_a_member_can_put_its_assets_at_risk() {
    let mut market = Market::start().await;
    market.fund_member(0, CASH, 100, 0).await;
    market.fund_member(1, BOND, 1, 1).await;
    let amount = AssetAmount { asset: CASH, amount: 100 };
    let deposit = Command::Deposit(vec![Deposit { member: MemberId(0), asset: CASH, amount: 1 }]);
    for (client, command) in [
        (&market.operator, Command::Withdraw(amount)),
        (&market.operator, Command::Authorise(vec![amount])),
        (&market.operator, deposit.clone()),
        (&market.central_bank, Command::Withdraw(amount)),
        (&market.members[0], deposit),
    ] {
        let expected = Err(ClientError::Rejected(Rejection::NotPermitted));
        assert_eq!(client.execute(&command).await, expected, "{command:?}");
    }
    let revocation = Agreement { submitter: MemberId(2), limit: AgreementLimit::Revoked };
    market.members[1].execute(&Command::SetAgreements(vec![revocation])).await.unwrap();
    let acks = market.buy_bonds(2, 1, 1, 1).await.unwrap();
    assert_eq!(acks, [RowResult::Rejected(TradeRejection::NoAgreement)]);
    // The buyer has the cash, but has granted no cap.
    market.buy_bonds(0, 1, 100, 1).await.unwrap();
    assert_eq!(market.settle_first_batch().await.rolled_count, 1);
    assert_eq!(market.get_balances(CASH).await, [100, 0, 0]);
}
