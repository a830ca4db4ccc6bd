//! Three replicas and some members on an in-memory network, for tests with paused time.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use kairn_api::NetworkConfig;
use kairn_client::Client;
use kairn_member::{
    FundingPolicy, MemberError, MemberNode, NewRow, NewTrade, NodeConfig, NodeOptions, Observer,
    PeerSetup, Submission,
};
use kairn_platform::MemoryFileSystem;
use kairn_protocol::*;
use kairn_replica::testing::{MemoryCluster, START_TIME_MS, derive_key, get_replica_host};

pub const BUYER: MemberId = MemberId(0);
pub const SELLER: MemberId = MemberId(1);
pub const ISIN: &str = "US0378331005";
pub const INSTRUMENT: AssetId = AssetId(1);
/// The buyer's cash, and the seller's quantity of the instrument.
pub const OPENING_BALANCE: u64 = 1 << 60;
pub const BATCH_INTERVAL: Duration = Duration::from_secs(1);
pub const UNLIMITED_FUNDING: FundingPolicy = FundingPolicy {
    batch_cash_limit: Some(limits::MAX_AMOUNT),
    daily_cash_limit: None,
    requires_own_record: false,
    splits_deliverable: false,
    sweep_threshold: None,
};
pub const OWN_RECORD_POLICY: FundingPolicy =
    FundingPolicy { requires_own_record: true, ..UNLIMITED_FUNDING };

pub fn get_bic(member: MemberId) -> String {
    format!("BANKDEF{member}")
}

pub fn create_admission(member: MemberId) -> MemberAdmission {
    let bic = get_bic(member);
    let recovery_key = derive_key(&format!("{bic}-recovery")).public_key();
    MemberAdmission { key: derive_key(&bic).public_key(), recovery_key, bic }
}

pub fn create_parameters() -> Parameters {
    Parameters {
        batch_interval_ms: BATCH_INTERVAL.as_millis() as u64,
        funding_timeout_ms: 400,
        ..Parameters::default()
    }
}

/// Admits and funds the buyer and the seller, who agree to each other's trades.
pub async fn provision_network(mut connect: impl FnMut(&str) -> Client, first_close_ms: u64) {
    let operator = connect("operator");
    for command in [
        Command::AdmitMembers([BUYER, SELLER].map(create_admission).to_vec()),
        Command::AdmitIssuer { key: derive_key("depository").public_key() },
        Command::ListInstruments { issuer: IssuerId(1), isins: vec![ISIN.to_owned()] },
    ] {
        operator.execute(&command).await.unwrap();
    }
    let sides =
        [("central-bank", BUYER, AssetId::CASH, SELLER), ("depository", SELLER, INSTRUMENT, BUYER)];
    for (issuer, member, asset, submitter) in sides {
        let deposit = Deposit { member, asset, amount: OPENING_BALANCE };
        connect(issuer).execute(&Command::Deposit(vec![deposit])).await.unwrap();
        let agreement = Agreement { submitter, limit: AgreementLimit::Unlimited };
        connect(&get_bic(member)).execute(&Command::SetAgreements(vec![agreement])).await.unwrap();
    }
    operator.execute(&Command::SetSchedule { first_close_ms }).await.unwrap();
}

/// Activates the newest rules, by way of rules 5, and waits until a batch has settled under them.
pub async fn activate_newest_rules(mut connect: impl FnMut(&str) -> Client) {
    let operator = connect("operator");
    let members = [BUYER, SELLER].map(|member| connect(&get_bic(member)));
    let active_version = operator.get_network().await.unwrap().rules_version;
    for version in 5.max(active_version + 1)..=RULES_VERSION {
        let first_batch = await_bounded(async {
            loop {
                // Each of these commands is rejected until every replica has reported.
                for member in members.iter().filter(|_| version == 5) {
                    drop(member.execute(&Command::ReportRules { version }).await);
                }
                let first_batch =
                    operator.get_status().await.unwrap().pipeline.collecting_batch().next();
                if operator.execute(&Command::ActivateRules { version, first_batch }).await.is_ok()
                {
                    break first_batch;
                }
                tokio::time::sleep(Duration::from_millis(100)).await;
            }
        });
        wait_for_settled_batch(&operator, first_batch.await).await;
    }
}

pub async fn wait_for_settled_batch(client: &Client, batch_id: BatchId) {
    await_bounded(async {
        while client.get_identity().await.unwrap().settled_batch < batch_id {
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    })
    .await
}

/// Submits `trades`, which have one date, without a node. Returns their acks.
pub async fn submit_directly(client: &Client, trades: &[NewTrade]) -> Vec<TradeAck> {
    if !Rules::new(client.get_network().await.unwrap().rules_version)
        .has(Capability::OrderedStreams)
    {
        let rows = trades.iter().map(|trade| (trade.trade_id.as_bytes(), trade.terms));
        let command = Command::SubmitTrades(TradeGroup::pack(trades[0].trade_date, rows));
        let Ok(Receipt::Trades(acks)) = client.execute(&command).await else { panic!("no acks") };
        return acks.iter().collect();
    }
    let rows =
        trades.iter().map(|it| Row::Terms(TermsRow::new(it.trade_id, it.terms, RequestVersion(1))));
    let command =
        Command::SubmitRows(RowGroup::pack(trades[0].trade_date, 0, Vec::from_iter(rows).iter()));
    let Ok(Receipt::Rows(results)) = client.execute(&command).await else { panic!("no results") };
    let acks = results.iter().map(|result| match result.unwrap() {
        RowResult::Accepted { number, .. } => TradeAck::Accepted(number),
        RowResult::Duplicate(number) => TradeAck::Duplicate(number),
        RowResult::Rejected(rejection) => TradeAck::Rejected(rejection),
        RowResult::Deferred(deferral) => panic!("{deferral}"),
    });
    acks.collect()
}

pub async fn submit_with_flag(
    node: &MemberNode,
    trades: &[NewTrade],
    holds_conflicts: bool,
) -> Submission {
    let rows =
        trades.iter().map(|it| NewRow { ignores_conflict: !holds_conflicts, ..(*it).into() });
    node.submit_rows(rows.collect()).await.unwrap()
}

pub fn create_instruction(trade: TradeNumber, instruction: TradeInstruction) -> Command {
    Command::InstructTrades(vec![(TradeReference::Number(trade), instruction)])
}

pub fn create_hold(trade: TradeNumber) -> Command {
    create_instruction(trade, TradeInstruction::Hold)
}

/// Returns a release that accepts the terms of [`create_trades`].
pub fn create_release(trade: TradeNumber) -> Command {
    let terms =
        create_trades(BUYER, 0..1)[0].terms.to_trade(BUYER, trade).compute_terms_digest(None);
    create_instruction(trade, TradeInstruction::Release { accepted_terms: Some(terms) })
}

/// Signs a tagged `command` of the buyer, as one of its nodes would.
pub fn sign_command(
    client: &Client,
    sequence: u64,
    command: &Command,
    fields: &CommandFields,
) -> SignedCommand {
    let payload = SignedCommand::encode_tagged_payload(command, fields);
    SignedCommand::sign_payload(
        client.network_id(),
        Principal::Member(BUYER),
        sequence,
        payload,
        client.key(),
    )
}

pub struct Fixture {
    pub cluster: MemoryCluster,
    /// The replicas that a member node is told about when it starts.
    pub member_network: NetworkConfig,
    pub disks: Vec<MemoryFileSystem>,
    /// For each host whose node has a link: the host of its peer.
    pub peer_hosts: BTreeMap<String, String>,
}

impl Fixture {
    pub async fn start(seed: u64, parameters: Parameters) -> Self {
        Self::start_with_rules(seed, parameters, RULES_VERSION).await
    }

    pub async fn start_with_rules(seed: u64, parameters: Parameters, rules_version: u32) -> Self {
        let mut cluster = MemoryCluster::new(seed, 3, parameters);
        cluster.config.genesis.rules_version = rules_version;
        cluster.network.set_default_delay(Duration::from_millis(1)..=Duration::from_millis(3));
        cluster.start_all();
        let disks = (0..3).map(|index| MemoryFileSystem::new(seed + index)).collect();
        let mut fixture = Self {
            member_network: cluster.config.clone(),
            cluster,
            disks,
            peer_hosts: BTreeMap::new(),
        };
        provision_network(|name| fixture.connect(name), START_TIME_MS + 3000).await;
        fixture
    }

    pub fn connect(&mut self, name: &str) -> Client {
        let key = derive_key(name);
        let connector = self.cluster.create_connector(name, &key);
        let environment = self.cluster.create_environment(&MemoryFileSystem::new(0));
        Client::new(&self.cluster.config, key, environment, connector)
    }

    pub async fn try_start_node(
        &mut self,
        member: MemberId,
        funding: FundingPolicy,
        observer: Option<Arc<dyn Observer>>,
    ) -> Result<MemberNode, MemberError> {
        let (host, disk) = (get_bic(member), self.disks[member.to_index()].clone());
        self.try_start_on(member, (&host, &disk), NodeOptions::default(), funding, observer).await
    }

    /// Starts a node on `machine`, which is a host name and a disk.
    pub async fn try_start_on(
        &mut self,
        member: MemberId,
        machine: (&str, &MemoryFileSystem),
        options: NodeOptions,
        funding: FundingPolicy,
        observer: Option<Arc<dyn Observer>>,
    ) -> Result<MemberNode, MemberError> {
        self.prepare_start(member, machine, options, funding, observer).await
    }

    /// Like [`Self::try_start_on`], for starts that run side by side.
    pub fn prepare_start(
        &mut self,
        member: MemberId,
        machine: (&str, &MemoryFileSystem),
        options: NodeOptions,
        funding: FundingPolicy,
        observer: Option<Arc<dyn Observer>>,
    ) -> impl Future<Output = Result<MemberNode, MemberError>> + use<> {
        let key = derive_key(&get_bic(member));
        let connector = self.cluster.create_connector(machine.0, &key);
        let environment = self.cluster.create_environment(machine.1);
        let network = self.member_network.clone();
        let peer = self.peer_hosts.get(machine.0).map(|peer_host| {
            let (network, address) = (self.cluster.network.clone(), format!("{}:7400", machine.0));
            let create_listener = Arc::new(move || Ok(network.listen(&address)));
            PeerSetup { address: format!("{peer_host}:7400"), create_listener }
        });
        let config = NodeConfig {
            network,
            data_directory: "/member".into(),
            funding,
            funding_rule: None,
            peer,
        };
        MemberNode::start_with_options(config, options, key, environment, connector, observer)
    }

    /// Starts a further node of the buyer.
    pub async fn start_buyer_on(&mut self, host: &str, disk: &MemoryFileSystem) -> MemberNode {
        let options = NodeOptions::default();
        self.try_start_on(BUYER, (host, disk), options, UNLIMITED_FUNDING, None).await.unwrap()
    }

    /// See [`activate_newest_rules`].
    pub async fn activate_newest_rules(&mut self) {
        activate_newest_rules(|name| self.connect(name)).await
    }

    pub async fn start_node(&mut self, member: MemberId) -> MemberNode {
        self.try_start_node(member, UNLIMITED_FUNDING, None).await.unwrap()
    }

    /// Starts the buyer with `buyer_policy`, and the seller.
    pub async fn start_nodes(&mut self, buyer_policy: FundingPolicy) -> (MemberNode, MemberNode) {
        (
            self.try_start_node(BUYER, buyer_policy, None).await.unwrap(),
            self.start_node(SELLER).await,
        )
    }

    pub fn cut_power(&mut self, node: MemberNode) {
        self.cut_machine_power(node.member_id());
    }

    pub fn cut_machine_power(&mut self, member: MemberId) {
        let disk = &mut self.disks[member.to_index()];
        *disk = disk.cut_power();
        self.cluster.network.reset_connections(&get_bic(member));
    }

    /// Sets the delay between `member` and each replica in both directions, or restores the default.
    pub fn set_link_delays(&self, member: MemberId, delay: Option<Duration>) {
        for replica in &self.cluster.config.replicas {
            let hosts = [get_bic(member), get_replica_host(replica.id)];
            for (from_host, to_host) in [(&hosts[0], &hosts[1]), (&hosts[1], &hosts[0])] {
                self.cluster.network.set_link_delay(from_host, to_host, delay.map(|it| it..=it));
            }
        }
    }

    pub fn set_isolated(&self, member: MemberId, is_isolated: bool) {
        self.cluster.network.set_host_isolated(&get_bic(member), is_isolated);
    }
}

/// Returns trades in which the buyer pays 10 for one unit, as `submitter` sees them.
pub fn create_trades(submitter: MemberId, indexes: std::ops::Range<u64>) -> Vec<NewTrade> {
    let (side, counterparty) =
        if submitter == SELLER { (Side::Sell, BUYER) } else { (Side::Buy, SELLER) };
    let trades = indexes.map(|index| NewTrade {
        trade_date: TradeDate::from_time_ms(START_TIME_MS),
        trade_id: TradeId::new(format!("TRADE-{index}").as_bytes()).unwrap(),
        terms: TradeTerms { side, counterparty, instrument: INSTRUMENT, quantity: 1, amount: 10 },
    });
    trades.collect()
}

/// Runs `future`, which must finish within a minute.
pub const WAIT_TIMEOUT: Duration = Duration::from_secs(60);

#[track_caller]
pub fn await_bounded<T>(future: impl Future<Output = T>) -> impl Future<Output = T> {
    let caller = std::panic::Location::caller();
    async move {
        let result = tokio::time::timeout(WAIT_TIMEOUT, future).await;
        result.unwrap_or_else(|_| panic!("the wait at {caller} timed out"))
    }
}

pub async fn submit_trades(node: &MemberNode, indexes: std::ops::Range<u64>) -> Vec<TradeAck> {
    let submission = node.submit_trades(create_trades(node.member_id(), indexes)).await.unwrap();
    await_bounded(submission.wait_for_acks()).await.unwrap()
}

/// Waits until `node` has booked the `count` batches after the cluster's last settled one.
pub async fn wait_for_batches(node: &MemberNode, count: u64) {
    let settled_batch = node.client().get_identity().await.unwrap().settled_batch;
    await_bounded(node.wait_for_batch(BatchId(settled_batch.0 + count))).await.unwrap();
}

/// Asserts the buyer's cash outflow and pending trades in its books, and that the ledger agrees.
pub async fn assert_buyer_books(node: &MemberNode, spent_cash: u64, pending_count: u64) {
    let (holdings, pending) =
        node.read_books(|books| (books.compute_holdings(), books.count_pending())).await;
    assert_eq!((OPENING_BALANCE - holdings[0].balance, pending), (spent_cash, pending_count));
    assert_eq!(node.client().get_account(BUYER).await.unwrap().holdings, holdings);
}

pub fn create_withdrawal(amount: u64) -> Command {
    Command::Withdraw(AssetAmount { asset: AssetId::CASH, amount })
}

pub async fn wait_for_open_call(node: &MemberNode) {
    await_bounded(async {
        while !node.read_books(|books| books.list_calls().iter().any(|call| call.is_open)).await {
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
    })
    .await
}

pub async fn start_with_one_trade_per_batch() -> (Fixture, MemberNode) {
    let parameters = Parameters { max_batch_trades: 1, ..create_parameters() };
    let mut fixture = Fixture::start(1, parameters).await;
    let buyer = fixture.start_node(BUYER).await;
    wait_for_batches(&buyer, 1).await;
    (fixture, buyer)
}
