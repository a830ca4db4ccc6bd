//! A simulated member: the real member node, with a back office that plays a plan into it.

mod ack_record;
mod direct;
mod group;
mod http;
mod instructions;
mod load;
mod matching;
mod statement_trades;
mod stream_record;
mod submitted_trade;
mod timeline;
mod timings;
mod waiting_net;

use std::{
    sync::{Arc, OnceLock},
    time::Duration,
};

pub use ack_record::AckRecord;
use anyhow::{Context, Result};
pub use direct::{DirectSigner, build_row_group, list_acks};
use futures::{
    FutureExt,
    future::{BoxFuture, Shared},
};
pub use group::{MemberGroup, Overloaded};
use http::{HttpSubmitter, build_api_config};
pub use instructions::build_instruction;
use kairn_member::{FundingPolicy, FundingRule, MemberError, MemberNode, NodeConfig, NodeOptions};
use kairn_platform::Threading;
use kairn_protocol::*;
use parking_lot::Mutex;
use stream_record::{StreamObserver, StreamRecord};
pub use submitted_trade::SubmittedTrade;
pub use timeline::{AckTimeline, LatencyTimeline};
pub use timings::{IntervalLatencies, MemberTimings};
use tokio::sync::watch;
use tokio_util::{sync::CancellationToken, task::AbortOnDropHandle};

use crate::{
    RunPlan,
    check::{MemberSummary, SUMMARY_FORMAT_VERSION},
    clock::Poller,
    driver::Endpoint,
    instruction_order::RowGate,
    record::{Exchange, Recorder, compute_checksum},
    run::EventSender,
};

/// The time that a crashed node's threads get to release its data directory.
const RESTART_TIMEOUT: Duration = Duration::from_secs(30);
/// The time within which a member's stream must show what a replica's balances already include.
const STREAM_LAG_TIMEOUT: Duration = Duration::from_secs(20);

/// The received trades that the back office has yet to submit itself.
type UnmatchedTrades = Mutex<Vec<(TradeNumber, SubmittedTrade)>>;

/// A node from its start to its crash. Every user drops its clone when `crash` is cancelled, which
/// ends the node's tasks.
#[derive(Clone)]
pub struct Incarnation {
    pub node: Shared<BoxFuture<'static, Result<MemberNode, MemberError>>>,
    /// Set before `node` is ready, if the member submits through the node's API.
    http: Arc<OnceLock<Arc<HttpSubmitter>>>,
    crash: CancellationToken,
}

impl Incarnation {
    /// Returns `None` if the node crashes or stops before it has completed `request`.
    async fn call_node<T, F: Future<Output = Result<T, MemberError>>>(
        &self,
        request: impl FnOnce(MemberNode) -> F,
    ) -> Option<Result<T, MemberError>> {
        let call = async {
            if let Ok(node) = self.node.clone().await {
                match request(node).await {
                    Err(MemberError::Stopped | MemberError::Storage(_)) => {}
                    result => return result,
                }
            }
            // The group's supervisor ends the run, unless a fault explains the stop.
            std::future::pending().await
        };
        self.crash.run_until_cancelled(call).await.filter(|_| !self.crash.is_cancelled())
    }
}

/// The back office outlives its node's crashes, as a bank's would.
pub struct Member {
    pub id: MemberId,
    /// Of the member's first machine.
    pub endpoint: Endpoint,
    /// Present for the probe member, which signs its commands itself. Its node only reads.
    pub direct_signer: Option<DirectSigner>,
    pub ack_record: Mutex<AckRecord>,
    pub row_gate: RowGate,
    /// While an injected fault makes the node's disk fail: whether that has stopped the node.
    pub disk_error: Mutex<Option<bool>>,
    /// Once a standby has taken over, a node on a new disk waits to be promoted.
    pub has_failed_over: Mutex<bool>,
    pub recorder: Recorder,
    /// The requests to stop funding, and to resume it.
    switch_counts: Mutex<[u64; 2]>,
    plan: Arc<RunPlan>,
    incarnation: watch::Sender<Option<Incarnation>>,
    stream_record: Arc<Mutex<StreamRecord>>,
    unmatched_trades: Arc<UnmatchedTrades>,
}

/// See [`NodeOptions::lease_timeout`].
const LEASE_TIMEOUT: std::time::Duration = std::time::Duration::from_secs(2);

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum StartRole {
    Active,
    Standby,
    /// A standby that takes over by itself.
    StandbyWithLease,
}

impl Member {
    /// `events` gets a copy of the member's stream.
    pub fn new(
        id: MemberId,
        endpoint: Endpoint,
        plan: &Arc<RunPlan>,
        recorder: &Recorder,
        events: Option<EventSender>,
    ) -> Self {
        Self {
            id,
            direct_signer: (plan.get_probe_member() == Some(id))
                .then(|| DirectSigner::new(id, endpoint.clone())),
            endpoint,
            ack_record: AckRecord::new(id, events.is_some()).with_schedule(plan).into(),
            row_gate: plan.instruction_order.create_gate(id),
            disk_error: None.into(),
            has_failed_over: false.into(),
            recorder: recorder.clone(),
            switch_counts: Mutex::default(),
            plan: plan.clone(),
            incarnation: watch::Sender::new(None),
            unmatched_trades: Arc::default(),
            stream_record: Arc::new(
                StreamRecord { member: id, events, ..Default::default() }.into(),
            ),
        }
    }

    /// The ledger's clock starts at the genesis, so this date is valid however old that is.
    pub fn get_trade_date(&self) -> TradeDate {
        TradeDate::from_time_ms(self.endpoint.network.genesis.time_ms)
    }

    /// Returns how the node answers funding calls, and records each of those decisions.
    fn build_funding(&self) -> (FundingPolicy, Option<FundingRule>) {
        let (member, recorder, plan) = (self.id, self.recorder.clone(), self.plan.clone());
        if let Some(policy) = plan.get_funding_policy(member) {
            let (batch_cash, daily_cash) = (policy.batch_cash_limit, policy.daily_cash_limit);
            recorder.record_event(Exchange::FundingLimits { member, batch_cash, daily_cash });
            return (policy, None);
        }
        let stream_record = self.stream_record.clone();
        stream_record.lock().statement_trades.fold_queue().waiting_net.get_or_insert_default();
        let decide_funding = move |member, call: &FundingCall| {
            let trades = stream_record.lock().statement_trades.clone();
            let call = &trades.fold_queue().waiting_net.get_or_insert_default().add_to_call(call);
            let decision = plan.get_workload()?.decide_funding(member, call)?;
            let checksum = compute_checksum(&(decision.cash_cap, &decision.delivery_caps));
            recorder.record_event(Exchange::FundingDecision {
                member,
                batch_id: call.batch_id,
                checksum,
            });
            Some(decision)
        };
        (FundingPolicy::default(), Some(Arc::new(decide_funding)))
    }

    /// Starts a node on the machine of `endpoint`, without waiting for it.
    pub fn spawn_node(&self, endpoint: Endpoint, role: StartRole) -> Result<Incarnation> {
        let Endpoint { network, key, environment, connector, data_directory, first_api_port } =
            endpoint;
        let first_api_port = first_api_port.filter(|_| self.plan.uses_http(self.id));
        let api = first_api_port.map(|port| build_api_config(port, &data_directory)).transpose()?;
        let (plan, trade_date, http) =
            (self.plan.clone(), self.get_trade_date(), Arc::new(OnceLock::new()));
        let submitter = http.clone();
        let (funding, funding_rule) = self.build_funding();
        let config = NodeConfig { network, data_directory, funding, funding_rule, peer: None };
        // A scenario's conflicting row must change nothing.
        let holds_conflicts = self.plan.get_workload().is_some();
        let lease_timeout = (role == StartRole::StandbyWithLease).then_some(LEASE_TIMEOUT);
        let is_standby = role != StartRole::Active || self.direct_signer.is_some();
        let needs_promotion = !is_standby && *self.has_failed_over.lock();
        let observer = Arc::new(StreamObserver::new(self));
        let poller = Poller::new("the node starts", RESTART_TIMEOUT);
        let task = tokio::spawn(async move {
            loop {
                let start = kairn_member_api::ApiServer::start_with_node(
                    (config.clone(), NodeOptions { is_standby, holds_conflicts, lease_timeout }),
                    key.clone(),
                    environment.clone(),
                    connector.clone(),
                    Some(observer.clone()),
                    api.as_ref(),
                );
                let result = start.await.and_then(|(node, server)| {
                    if let Some((server, api)) = server.zip(api.as_ref()) {
                        let http = HttpSubmitter::new(server, api, plan.clone(), trade_date);
                        let http = http.map_err(|error| MemberError::Api(format!("{error:#}")))?;
                        submitter.get_or_init(|| Arc::new(http));
                    }
                    Ok(node)
                });
                if let Ok(node) = &result
                    && needs_promotion
                    && let Err(MemberError::Stopped) = node.promote().await
                {
                    // The node is still a standby, so the back office must not use it.
                    return Err(node.wait_for_failure().await);
                }
                let may_retry = result.is_err() && environment.threading == Threading::Threads;
                if !may_retry || poller.wait_for_retry().await.is_err() {
                    return result;
                }
            }
        });
        let node = AbortOnDropHandle::new(task).map(|it| it.unwrap_or(Err(MemberError::Stopped)));
        Ok(Incarnation { node: node.boxed().shared(), http, crash: CancellationToken::new() })
    }

    /// Makes the back office use `next`, and repeat its unanswered requests there. Dropping the
    /// returned node ends its tasks at their next await, with nothing flushed.
    pub fn replace_node(&self, next: Option<Incarnation>) -> Option<Incarnation> {
        *self.disk_error.lock() = None;
        self.incarnation.send_replace(next).inspect(|previous| previous.crash.cancel())
    }

    /// Starts the node of the member's first machine.
    pub fn start_node(&self) -> Result<()> {
        self.replace_node(Some(self.spawn_node(self.endpoint.clone(), StartRole::Active)?));
        Ok(())
    }

    /// Returns the replica that the node sends its trades to now, or `None` if it has none.
    pub fn get_submit_replica(&self) -> Option<ReplicaId> {
        self.incarnation
            .borrow()
            .as_ref()?
            .node
            .peek()?
            .as_ref()
            .ok()?
            .client()
            .get_submit_replica()
    }

    async fn wait_for_incarnation(&self) -> Incarnation {
        let mut receiver = self.incarnation.subscribe();
        let incarnation = receiver.wait_for(Option::is_some).await;
        incarnation.ok().and_then(|current| current.clone()).expect("self holds the sender")
    }

    /// Runs the idempotent `request` until an incarnation of the node completes it.
    pub async fn call_node<T, F: Future<Output = Result<T, MemberError>>>(
        &self,
        request: impl Fn(MemberNode) -> F,
    ) -> Result<T, MemberError> {
        loop {
            if let Some(result) = self.wait_for_incarnation().await.call_node(&request).await {
                return result;
            }
        }
    }

    /// Returns once a node of the member has started.
    pub async fn wait_for_start(&self) -> Result<()> {
        Ok(self.call_node(|_| async { Ok(()) }).await?)
    }

    /// Returns only if a node stops for another reason than an injected fault.
    async fn wait_for_failure(&self) -> anyhow::Error {
        loop {
            let Incarnation { node, crash, .. } = self.wait_for_incarnation().await;
            let stop = crash.run_until_cancelled(async {
                let Err::<std::convert::Infallible, _>(error) =
                    async { Err(node.await?.wait_for_failure().await) }.await;
                if matches!(error, MemberError::Storage(_)) && self.disk_error.lock().is_some() {
                    *self.disk_error.lock() = Some(true);
                    std::future::pending().await
                }
                error
            });
            if let Some(error) = stop.await.filter(|_| !crash.is_cancelled()) {
                return anyhow::anyhow!("the node of member {} stopped: {error}", self.id);
            }
        }
    }

    /// Applies `command` once, however often the node crashes, and records its outcome.
    pub async fn execute_command(&self, command: &Command, key: &str) -> Result<Outcome> {
        let start_us = self.recorder.get_time_us();
        if let Some(signer) = &self.direct_signer {
            let outcome = signer.execute_command(command).await?;
            return Ok(self.record_command(start_us, None, command.clone(), outcome));
        }
        let execute = |node: MemberNode| async move {
            loop {
                match node.execute_command(command.clone(), Some(key)).await {
                    // A blocked withdrawal leaves its key unused.
                    Err(MemberError::Rejected(Rejection::WithdrawalsBlocked)) => {
                        crate::clock::sleep_ms(100).await
                    }
                    result => return result,
                }
            }
        };
        let outcome = match self.call_node(execute).await {
            Err(MemberError::Rejected(rejection)) => Outcome::Rejected(rejection),
            Err(MemberError::RequestSuperseded) => Outcome::Rejected(Rejection::Superseded),
            result => Outcome::Applied(result.with_context(|| format!("{command:?} failed"))?),
        };
        Ok(self.record_command(start_us, Some(key.to_owned()), command.clone(), outcome))
    }

    pub fn record_command(
        &self,
        start_us: u64,
        key: Option<String>,
        command: Command,
        outcome: Outcome,
    ) -> Outcome {
        let exchange =
            Exchange::Command { member: Some(self.id), key, command, outcome: outcome.clone() };
        self.recorder.record_exchange(start_us, exchange);
        outcome
    }

    /// An action and a fault may switch funding at the same time. The later request then supersedes this one.
    pub async fn set_funding_enabled(&self, is_enabled: bool) -> Result<()> {
        let count_opposite_requests = || self.switch_counts.lock()[usize::from(!is_enabled)];
        let earlier_count = count_opposite_requests();
        let set_enabled = |node: MemberNode| async move {
            self.recorder.record_event(Exchange::FundingSwitch { member: self.id, is_enabled });
            self.switch_counts.lock()[usize::from(is_enabled)] += 1;
            node.set_funding_enabled(is_enabled).await
        };
        match self.call_node(set_enabled).await {
            Err(MemberError::RequestSuperseded) if count_opposite_requests() > earlier_count => {
                Ok(())
            }
            result => result
                .with_context(|| format!("member {} cannot set funding to {is_enabled}", self.id)),
        }
    }

    /// Stops funding, awaits `while_stopped`, and resumes funding.
    pub async fn interrupt_funding<T>(&self, while_stopped: impl Future<Output = T>) -> Result<T> {
        self.set_funding_enabled(false).await?;
        let output = while_stopped.await;
        self.set_funding_enabled(true).await.map(|()| output)
    }

    /// Returns whether the stream has a deposit of cash after the opening one.
    pub fn is_refilled(&self) -> bool {
        self.stream_record.lock().cash_deposit_count > 1
    }

    /// Forgets the history that a restore abandoned. The next node must start on an empty disk.
    pub fn forget_history(&self) {
        self.ack_record.lock().answers = Default::default();
        let record = &mut *self.stream_record.lock();
        *record = StreamRecord { member: self.id, clock: record.clock, ..Default::default() };
    }

    /// Returns the summary, and the answer to each trade if the member kept them.
    async fn summarise(&self) -> Result<(MemberSummary, Vec<TradeAck>)> {
        let node = self.wait_for_incarnation().await.node.await?;
        let (member, network_id) = (self.id, node.client().network_id());
        let account = node.client().get_account(member).await?;
        node.wait_for_batch(account.last_settled).await?;
        let mut acks =
            std::mem::replace(&mut *self.ack_record.lock(), AckRecord::new(member, false));
        let mut summary = MemberSummary {
            format_version: SUMMARY_FORMAT_VERSION,
            network_id,
            plan_digest: self.plan.compute_digest(),
            member,
            first_submission_us: acks.first_submission_us,
            ack_latencies: acks.list_latencies(),
            ack_timeline: std::mem::take(&mut acks.timeline),
            latency_timeline: acks.latency_timeline.take().unwrap_or_default(),
            reordered_count: acks.answers.reordered_count,
            timings: MemberTimings {
                interval_latencies: std::mem::take(&mut acks.interval_latencies),
                hop_stats: node.get_hop_stats(),
                process_usage: None,
            },
            movements: Default::default(),
            closing_balances: account
                .holdings
                .iter()
                .map(|it| (it.asset, it.balance.into()))
                .collect(),
            closing_batch: account.last_settled,
            batches: Vec::new(),
        };
        let poller = Poller::new("the stream explains the balances", STREAM_LAG_TIMEOUT);
        // After the timeout, the merge reports the mismatch.
        loop {
            let stream_record = Arc::clone(&self.stream_record);
            // Inside `read_books`, the record and the books are at the same point of the stream.
            let read = node.read_books(move |books| stream_record.lock().summarise(books));
            (summary.batches, summary.movements) = read.await;
            if summary.has_expected_balances() || poller.wait_for_retry().await.is_err() {
                break;
            }
        }
        if self.recorder.is_enabled() {
            let (last_settled, holdings) =
                node.read_books(|books| (books.settled_batch(), books.compute_holdings())).await;
            self.recorder.record_event(Exchange::Books {
                member,
                network_id,
                last_settled,
                holdings,
            });
        }
        let acks =
            acks.complete_summary(&mut summary.batches, &self.stream_record.lock().own_numbers);
        Ok((summary, acks))
    }
}
