//! Reads, with deadlines, retries and failover.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use futures::{StreamExt, future, stream::FuturesUnordered};
use kairn_api::{
    create_settlement_client,
    proto::{QueryRequest, ReadHistoryRequest},
};
use kairn_protocol::{
    AccountView, Answer, AssetId, BatchId, BatchView, CalendarView, CloseTimeline, Digest,
    DirectoryView, Identity, InstrumentView, MemberId, NetworkView, NodeUsage, NodeView, Principal,
    Query, ReplicaStatus, RequestView, ScheduleSlip, StatementView, StreamId, TradeDate, TradeId,
    TradeView, decode, encode,
};
use tokio::time::{Instant, timeout};
use tonic::{Code, Status};

use crate::{
    Client, ClientError,
    error::convert_decode_error,
    server::Server,
    server_set::{ServerSet, SettlementClient, convert_status},
};

/// Each attempt that times out adds this to the next one's timeout, so a slow answer still arrives.
const ATTEMPT_TIMEOUT_STEP: Duration = Duration::from_secs(1);
/// How every release begins its refusal of a query that it does not know.
const UNKNOWN_QUERY_PREFIX: &str = "cannot decode";
/// The longest time without data while history is read.
const HISTORY_IDLE_TIMEOUT: Duration = Duration::from_secs(10);

/// Sends a [`Query`], and returns the contents of the [`Answer`] variant of the same name.
macro_rules! send_typed_query {
    ($client:expr, $variant:ident $($fields:tt)?) => {
        match $client.query(&Query::$variant $($fields)?).await? {
            Answer::$variant(contents) => contents,
            _ => {
                let expected = concat!("expected Answer::", stringify!($variant));
                return Err(ClientError::InvalidResponse(expected.to_owned()));
            }
        }
    };
}

fn check_list_count<T>(lists: Vec<T>, id_count: usize) -> Result<Vec<T>, ClientError> {
    let wrong_length = || ClientError::InvalidResponse(format!("expected {id_count} lists"));
    (lists.len() == id_count).then_some(lists).ok_or_else(wrong_length)
}

impl Client {
    /// Returns the client's role and next free sequence. Linearizable.
    pub async fn get_identity(&self) -> Result<Identity, ClientError> {
        let identity = send_typed_query!(self, Identity);
        self.shared.principal.get_or_init(|| identity.principal);
        Ok(identity)
    }

    /// Returns the client's role, which is asked for only once.
    pub async fn get_principal(&self) -> Result<Principal, ClientError> {
        match self.shared.principal.get() {
            Some(principal) => Ok(*principal),
            None => Ok(self.get_identity().await?.principal),
        }
    }

    /// Returns the names from these indexes on; see [`crate::DirectoryCache`]. Linearizable.
    pub async fn get_directory(
        &self,
        first_member: u32,
        first_instrument: u32,
    ) -> Result<DirectoryView, ClientError> {
        Ok(send_typed_query!(self, Directory { first_member, first_instrument }))
    }

    /// Returns the active rules, the pause and the history epochs. Linearizable.
    pub async fn get_network(&self) -> Result<NetworkView, ClientError> {
        Ok(send_typed_query!(self, Network { is_linearizable: true }))
    }

    /// Returns the active node and the funding switch of `member`. Linearizable.
    pub async fn get_node(&self, member: MemberId) -> Result<NodeView, ClientError> {
        Ok(send_typed_query!(self, Node { member }))
    }

    /// From rules 6: returns the next sequence of the member's trade stream. Linearizable.
    pub async fn get_trade_sequence(&self) -> Result<u64, ClientError> {
        Ok(send_typed_query!(self, TradeSequence))
    }

    /// Returns the calendar and the business date, as the answering replica knows them.
    pub async fn get_calendar(&self) -> Result<CalendarView, ClientError> {
        Ok(send_typed_query!(self, Calendar))
    }

    /// Returns the members that are in default or removed. It needs rules 6. Linearizable.
    pub async fn get_standings(&self) -> Result<kairn_protocol::Standings, ClientError> {
        Ok(send_typed_query!(self, Standings))
    }

    /// Returns an instrument's status and paying agent. It needs rules 6. Linearizable.
    pub async fn get_instrument(&self, asset: AssetId) -> Result<InstrumentView, ClientError> {
        Ok(send_typed_query!(self, Instrument { asset }))
    }

    /// Returns the operator's quorum. It needs rules 6. Linearizable.
    pub async fn get_quorum(&self) -> Result<kairn_protocol::QuorumView, ClientError> {
        Ok(send_typed_query!(self, Quorum))
    }

    /// Returns the client's first command with this [`kairn_protocol::RequestKey::key`]. Linearizable.
    pub async fn get_request(&self, key: Digest) -> Result<Option<RequestView>, ClientError> {
        Ok(send_typed_query!(self, Request { key }))
    }

    /// Returns the state of whichever replica answers; see [`Self::with_replica`].
    pub async fn get_status(&self) -> Result<ReplicaStatus, ClientError> {
        Ok(send_typed_query!(self, Status))
    }

    /// Linearizable.
    pub async fn get_account(&self, member: MemberId) -> Result<AccountView, ClientError> {
        Ok(send_typed_query!(self, Account { member }))
    }

    /// Linearizable.
    pub async fn get_trade(
        &self,
        trade_date: TradeDate,
        trade_id: TradeId,
    ) -> Result<Option<TradeView>, ClientError> {
        Ok(send_typed_query!(self, Trade { trade_date, trade_id }))
    }

    /// See [`Query::TradeDates`]. Linearizable.
    pub async fn find_trade_dates(
        &self,
        trade_ids: &[TradeId],
        trade_dates: &[TradeDate],
    ) -> Result<Vec<Vec<TradeDate>>, ClientError> {
        let id_count = trade_ids.len();
        let (trade_ids, trade_dates) = (trade_ids.to_vec(), trade_dates.to_vec());
        check_list_count(send_typed_query!(self, TradeDates { trade_ids, trade_dates }), id_count)
    }

    /// See [`Query::MarkedDates`]. Linearizable.
    pub async fn find_marked_dates(
        &self,
        trade_ids: &[TradeId],
    ) -> Result<Vec<Vec<TradeDate>>, ClientError> {
        let (id_count, trade_ids) = (trade_ids.len(), trade_ids.to_vec());
        check_list_count(send_typed_query!(self, MarkedDates { trade_ids }), id_count)
    }

    /// Returns `None` if the answering replica has not frozen the batch.
    pub async fn get_batch(&self, batch_id: BatchId) -> Result<Option<BatchView>, ClientError> {
        Ok(send_typed_query!(self, Batch { batch_id }).map(|view| *view))
    }

    /// Returns the timeline of `batch_id` from each replica that answers within the timeout, and has one.
    pub async fn list_timelines(&self, batch_id: BatchId) -> Vec<CloseTimeline> {
        let get_timeline = async |replica| {
            let client = self.with_replica(replica);
            Ok::<_, ClientError>(send_typed_query!(client, CloseTimeline { batch_id }))
        };
        let replicas = match self.target {
            Some(replica) => vec![replica],
            None => self.list_replicas().iter().map(|replica| replica.id).collect(),
        };
        let answers = future::join_all(replicas.into_iter().map(get_timeline)).await;
        answers.into_iter().flatten().flatten().map(|timeline| *timeline).collect()
    }

    pub async fn get_schedule_slip(&self) -> Result<ScheduleSlip, ClientError> {
        Ok(send_typed_query!(self, ScheduleSlip))
    }

    /// See [`Query::Usage`].
    pub async fn list_usage(
        &self,
        start_ms: u64,
        end_ms: u64,
    ) -> Result<Vec<NodeUsage>, ClientError> {
        Ok(send_typed_query!(self, Usage { start_ms, end_ms }))
    }

    /// Tells one replica when the client, which must be a member's, verified each batch. It makes one
    /// attempt, whose failure affects no other call. A replica of release 0.6.0 refuses it.
    pub async fn report_verifications(&self, batches: &[(BatchId, Instant)]) {
        let servers = &self.shared.servers;
        let Some(replica) = servers.rank_replicas().into_iter().next() else { return };
        let to_age =
            |(batch_id, time): &(BatchId, Instant)| (*batch_id, time.elapsed().as_micros() as u64);
        let query = Query::ReportVerifications { ages_us: batches.iter().map(to_age).collect() };
        let mut client = create_settlement_client(servers.get_command_channel(&replica));
        let request = QueryRequest { query: encode(&query).into() };
        let _ = timeout(self.timeout, client.query(request)).await;
    }

    /// Returns `None` if the answering replica has not frozen the batch.
    pub async fn get_statement(
        &self,
        batch_id: BatchId,
        member: MemberId,
    ) -> Result<Option<StatementView>, ClientError> {
        Ok(send_typed_query!(self, Statement { batch_id, member }).map(|view| *view))
    }

    /// The timeout ends the retries, but not an answer that is arriving.
    pub async fn query(&self, query: &Query) -> Result<Answer, ClientError> {
        let servers = &*self.shared.servers;
        let send = |replica: Arc<Server>, attempt_timeout| async move {
            send_query(servers, &replica, query, attempt_timeout).await
        };
        match self.retry_read(send).await {
            Err(ClientError::InvalidRequest(cause)) if cause.starts_with(UNKNOWN_QUERY_PREFIX) => {
                // During an upgrade, another replica may know the query.
                let others = servers.rank_replicas().into_iter().filter(|_| self.target.is_none());
                let answers = others.map(|replica| send(replica, ATTEMPT_TIMEOUT_STEP));
                let answers = FuturesUnordered::from_iter(answers);
                answers.filter_map(|it| future::ready(it.ok())).next().await.ok_or_else(|| {
                    let cause =
                        "the replicas that answer run an older release, which lacks this query";
                    ClientError::InvalidRequest(format!("{cause}; complete their upgrade"))
                })
            }
            result => result,
        }
    }

    /// Returns the event frames of every stream in one batch's chunk of history, or `None` if the
    /// answering replica has not settled the batch. For auditors.
    ///
    /// The timeout ends the retries, but not a transfer that makes progress. It applies once for
    /// each replica, because one failed transfer can use it up.
    pub async fn read_history(
        &self,
        batch_id: BatchId,
    ) -> Result<Option<BTreeMap<StreamId, Vec<u8>>>, ClientError> {
        let servers = &*self.shared.servers;
        let attempt = |replica: Arc<Server>, _| async move {
            match read_history_chunk(servers, &replica, batch_id).await {
                Err(status) if status.code() == Code::NotFound => Ok(None),
                result => result.map(Some),
            }
        };
        let replica_count = if self.target.is_some() { 1 } else { self.list_replicas().len() };
        for _ in 1..replica_count {
            match self.retry_read(attempt).await {
                Err(ClientError::Unavailable { .. }) => {}
                result => return result,
            }
        }
        self.retry_read(attempt).await
    }

    /// Calls `attempt` with a replica and a timeout until it succeeds or the deadline passes.
    async fn retry_read<T, F: Future<Output = Result<T, Status>>>(
        &self,
        attempt: impl Fn(Arc<Server>, Duration) -> F,
    ) -> Result<T, ClientError> {
        let servers = &self.shared.servers;
        if let Some(id) = self.target {
            let replica = servers.get_replica(id)?;
            let result = attempt(replica.clone(), self.timeout).await;
            return result.map_err(|status| convert_status(&replica, &status));
        }

        let start = Instant::now();
        let get_remaining = || self.timeout.saturating_sub(start.elapsed());
        let mut attempt_timeout = ATTEMPT_TIMEOUT_STEP;
        let mut cause = "every replica failed recently".to_owned();
        while !get_remaining().is_zero()
            && let Ok(replica) = timeout(get_remaining(), servers.wait_for_replica(None)).await
        {
            match attempt(replica.clone(), attempt_timeout.min(get_remaining())).await {
                Ok(value) => {
                    replica.record_success();
                    return Ok(value);
                }
                Err(status) => {
                    servers.record_failure(&replica, &status)?;
                    cause = replica.describe_failure(&status);
                    if status.code() == Code::DeadlineExceeded {
                        attempt_timeout += ATTEMPT_TIMEOUT_STEP;
                    }
                }
            }
        }
        let cause = format!("no answer within {:?}; the last error was from {cause}", self.timeout);
        Err(ClientError::Unavailable { cause })
    }
}

pub(crate) async fn send_query(
    servers: &ServerSet,
    replica: &Server,
    query: &Query,
    attempt_timeout: Duration,
) -> Result<Answer, Status> {
    let answer = fetch_answer(servers, replica, query, attempt_timeout).await?;
    servers.observe_answer(replica, &answer).await;
    Ok(answer)
}

/// Like [`send_query`], but the client learns nothing from the answer.
pub(crate) async fn fetch_answer(
    servers: &ServerSet,
    replica: &Server,
    query: &Query,
    attempt_timeout: Duration,
) -> Result<Answer, Status> {
    let request = QueryRequest { query: encode(query).into() };
    let call = |mut client: SettlementClient| async move { client.query(request).await };
    let response = call_replica(servers, replica, attempt_timeout, call).await?;
    decode(&response.get_ref().answer).map_err(convert_decode_error)
}

async fn read_history_chunk(
    servers: &ServerSet,
    replica: &Server,
    batch_id: BatchId,
) -> Result<BTreeMap<StreamId, Vec<u8>>, Status> {
    call_replica(servers, replica, HISTORY_IDLE_TIMEOUT, |mut client| async move {
        let request = ReadHistoryRequest { batch_id: batch_id.0 };
        let mut pages = client.read_history(request).await?.into_inner();
        let mut streams = BTreeMap::<StreamId, Vec<u8>>::new();
        while let Some(page) = pages.message().await? {
            streams.entry(StreamId(page.stream)).or_default().extend_from_slice(&page.frames);
        }
        Ok(streams)
    })
    .await
}

/// Runs `call` on the shared connection, until no response data has arrived for `idle_timeout`.
async fn call_replica<T, F: Future<Output = Result<T, Status>>>(
    servers: &ServerSet,
    replica: &Server,
    idle_timeout: Duration,
    call: impl FnOnce(SettlementClient) -> F,
) -> Result<T, Status> {
    let channel = servers.get_command_channel(replica);
    let start_call = |channel| call(create_settlement_client(channel));
    channel.call_with_idle_timeout(idle_timeout, start_call).await.unwrap_or_else(|| {
        replica.discard_connection();
        Err(Status::deadline_exceeded(format!(
            "no response within {} ms",
            idle_timeout.as_millis()
        )))
    })
}
