//! A replica whose behaviour a test sets. All replicas share one state, as if replication were instant.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use futures::{StreamExt, TryStreamExt, stream::BoxStream};
use kairn_api::proto::{self, settlement_server::Settlement, *};
use kairn_protocol::*;
use parking_lot::Mutex;
use tokio_stream::wrappers::IntervalStream;
use tonic::{Code, Request, Response, Status, Streaming};

#[derive(Default)]
pub struct SharedState {
    pub leader: Option<ReplicaId>,
    /// Followers that report themselves as busy.
    pub busy_replicas: BTreeSet<ReplicaId>,
    /// Whether `busy_replicas` say why they are busy.
    pub reports_unreachable_leader: bool,
    /// Replicas that fail every call with this code.
    pub failures: BTreeMap<ReplicaId, Code>,
    /// These replicas cannot decode any query.
    pub outdated_replicas: Vec<ReplicaId>,
    /// Replicas that refuse every command.
    pub refusals: BTreeMap<ReplicaId, Refusal>,
    /// Sequences that every replica refuses.
    pub refused_sequences: BTreeSet<u64>,
    /// Replicas that send heartbeats but drop commands.
    pub dropping_replicas: BTreeSet<ReplicaId>,
    /// Every command that arrived, in order.
    pub received: Vec<(ReplicaId, SignedCommand)>,
    pub applied: BTreeMap<u64, SignedCommand>,
    /// The event stream has one frame at each log index up to this: that index as a byte.
    pub last_log_index: LogIndex,
    pub bics: Vec<String>,
    pub isins: Vec<String>,
    pub replicas: Vec<ReplicaInfo>,
    /// The `first_member` of each directory query for names.
    pub directory_queries: Vec<u32>,
    /// The role of every client. The default is an issuer.
    pub principal: Option<Principal>,
    pub history_epoch: HistoryEpoch,
    /// Replicas whose event streams have only heartbeats.
    pub stalled_replicas: BTreeSet<ReplicaId>,
}

#[derive(Clone)]
pub struct ScriptedReplica {
    pub id: ReplicaId,
    pub state: Arc<Mutex<SharedState>>,
}

impl ScriptedReplica {
    fn check_failure(&self) -> Result<(), Status> {
        let failure = self.state.lock().failures.get(&self.id).copied();
        failure.map_or(Ok(()), |code| Err(Status::new(code, "scripted failure")))
    }

    fn apply_command(&self, bytes: &[u8]) -> Option<proto::Reply> {
        let command: SignedCommand = decode(bytes).unwrap();
        let sequence = command.sequence;
        let state = &mut *self.state.lock();
        state.received.push((self.id, command.clone()));
        let outcome = if state.dropping_replicas.contains(&self.id) {
            return None;
        } else if let Some(refusal) = state.refusals.get(&self.id) {
            Outcome::Refused(*refusal)
        } else if state.refused_sequences.contains(&sequence) {
            Outcome::Refused(Refusal::BatchFull)
        } else if *state.applied.entry(sequence).or_insert(command.clone()) == command {
            Outcome::Applied(Receipt::Revoked { amount: sequence })
        } else {
            Outcome::Rejected(Rejection::SequenceReused { next_sequence: get_next_sequence(state) })
        };
        Some(proto::Reply { sequence, outcome: encode(&outcome).into(), seal: None })
    }

    fn answer_query(&self, query: Query) -> Answer {
        let state = &mut *self.state.lock();
        match query {
            Query::Identity => Answer::Identity(Identity {
                principal: state.principal.unwrap_or(Principal::Issuer(IssuerId::CENTRAL_BANK)),
                next_sequence: get_next_sequence(state),
                settled_batch: BatchId(0),
                settled_digest: Digest::ZERO,
                log_index: self.id.0,
            }),
            Query::Directory { first_member, first_instrument } => {
                state.directory_queries.extend((first_member != u32::MAX).then_some(first_member));
                let isins = state.isins.iter().skip(first_instrument as usize);
                Answer::Directory(DirectoryView {
                    bics: state.bics.iter().skip(first_member as usize).cloned().collect(),
                    instruments: isins.map(|isin| (isin.clone(), IssuerId(1))).collect(),
                    suspended_members: Vec::new(),
                    replicas: state.replicas.clone(),
                    parameters: Parameters::default(),
                })
            }
            Query::Network { .. } => Answer::Network(NetworkView {
                rules_version: 4,
                accepts_member_reports: true,
                is_paused: false,
                epochs: vec![state.history_epoch],
                time_ms: 0,
                retention_floor: TradeDate(0),
            }),
            _ => Answer::Batch(None),
        }
    }
}

fn get_next_sequence(state: &SharedState) -> u64 {
    state.applied.keys().last().map_or(1, |sequence| sequence + 1)
}

fn create_heartbeats() -> IntervalStream {
    IntervalStream::new(tokio::time::interval(Duration::from_millis(100)))
}

type Pages<T> = BoxStream<'static, Result<T, Status>>;

#[tonic::async_trait]
impl Settlement for ScriptedReplica {
    type SubmitStream = Pages<SubmitResponse>;
    type SubscribeStream = Pages<EventPage>;
    type ReadHistoryStream = Pages<HistoryPage>;

    async fn submit(
        &self,
        request: Request<Streaming<SubmitRequest>>,
    ) -> Result<Response<Self::SubmitStream>, Status> {
        self.check_failure()?;
        let replica = self.clone();
        let heartbeats = create_heartbeats().map(|_| Ok(SubmitRequest::default()));
        let responses =
            futures::stream::select(request.into_inner(), heartbeats).map_ok(move |it| {
                let replies =
                    it.commands.iter().filter_map(|it| replica.apply_command(it)).collect();
                let state = replica.state.lock();
                SubmitResponse {
                    replies,
                    topology_hash: 0,
                    is_leader_unreachable: state.reports_unreachable_leader
                        && state.busy_replicas.contains(&replica.id),
                    is_busy: state.leader == Some(replica.id)
                        || state.busy_replicas.contains(&replica.id),
                }
            });
        Ok(Response::new(responses.boxed()))
    }

    async fn subscribe(
        &self,
        request: Request<SubscribeRequest>,
    ) -> Result<Response<Self::SubscribeStream>, Status> {
        self.check_failure()?;
        let (state, mut cursor) = (self.state.clone(), request.get_ref().after_index);
        let page_length = if state.lock().stalled_replicas.contains(&self.id) { 0 } else { 3 };
        let pages = create_heartbeats().map(move |_| {
            let through_index = state.lock().last_log_index.min(cursor + page_length);
            let frames = (cursor + 1..=through_index).map(|index| index as u8).collect();
            cursor = through_index;
            Ok(EventPage { through_index, frames, seal: None })
        });
        Ok(Response::new(pages.boxed()))
    }

    async fn query(
        &self,
        request: Request<QueryRequest>,
    ) -> Result<Response<QueryResponse>, Status> {
        if self.state.lock().outdated_replicas.contains(&self.id) {
            let error = decode::<Query>(&encode(&u32::MAX)).unwrap_err();
            return Err(Status::invalid_argument(error.to_string()));
        }
        self.check_failure()?;
        let answer = self.answer_query(decode(&request.get_ref().query).unwrap());
        Ok(Response::new(QueryResponse { answer: encode(&answer).into() }))
    }

    /// Only batch 1 has settled. A replica with a scripted failure fails after its first page.
    async fn read_history(
        &self,
        request: Request<ReadHistoryRequest>,
    ) -> Result<Response<Self::ReadHistoryStream>, Status> {
        if request.get_ref().batch_id != 1 {
            return Err(Status::not_found("not settled"));
        }
        let create_page = |stream, text: &'static str| HistoryPage { stream, frames: text.into() };
        let pages = [
            Ok(create_page(0, "a")),
            self.check_failure().map(|()| create_page(2, "x")),
            Ok(create_page(0, "b")),
        ];
        Ok(Response::new(futures::stream::iter(pages).boxed()))
    }
}
