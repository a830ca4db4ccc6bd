//! Answers each [`Query`].

mod holders;
mod issuer;
mod timings;

use kairn_ledger::{find_member_trade, find_request_index};
use kairn_protocol::{
    Answer, BatchId, BatchView, CommandStream, Digest, Identity, MemberId, NodeView, Principal,
    Query, ReplicaSetView, RequestView, StatementView, TradeDate, TradeId, TradeView,
    limits::{MAX_IDS_PER_QUERY, MAX_TRADE_LOOKUPS},
};
use tonic::Status;

use super::{
    access::Access,
    errors::{to_invalid_argument, to_unavailable},
    history,
    trade_status::find_trade_status,
};
use crate::{durability, node::Node, status::get_status};

pub(super) async fn answer_query(access: &Access, query: Query) -> Result<Answer, Status> {
    Ok(match query {
        Query::Status => Answer::Status(get_status(&access.node)),
        Query::Identity => Answer::Identity(get_identity(access).await?),
        Query::Directory { first_member, first_instrument } => {
            access.synchronize_admission().await?;
            Answer::Directory(
                access
                    .run_read(move |node| {
                        node.get_directory().to_view(first_member, first_instrument)
                    })
                    .await,
            )
        }
        Query::Account { member } => {
            synchronize_member(access, member).await?;
            let read_account = move |node: &Node| {
                let agreements = node.admission.lock().list_agreements(member);
                node.settlement.lock().get_account(member, agreements)
            };
            Answer::Account(access.run_read(read_account).await)
        }
        Query::Trade { trade_date, trade_id } => {
            let member = match access.principal {
                Principal::Member(member) | Principal::Recovery(member) => Some(member),
                _ => None,
            };
            Answer::Trade(find_trade(access, member, trade_date, trade_id).await?)
        }
        Query::TradeDates { trade_ids, trade_dates } => {
            Answer::TradeDates(find_trade_dates(access, trade_ids, trade_dates).await?)
        }
        Query::MarkedDates { trade_ids } => {
            Answer::MarkedDates(find_marked_dates(access, trade_ids).await?)
        }
        Query::CloseTimeline { batch_id } => timings::get_timeline(access, batch_id)?,
        Query::ReportVerifications { ages_us } => timings::add_report(access, &ages_us)?,
        Query::ScheduleSlip => Answer::ScheduleSlip(access.node.telemetry.slip.lock().get_total()),
        Query::Usage { start_ms, end_ms } => timings::list_usage(access, start_ms..end_ms)?,
        Query::TradeSequence => Answer::TradeSequence(get_trade_sequence(access).await?),
        Query::Calendar => Answer::Calendar(access.node.progress.business_clock.lock().to_view()),
        Query::Gateways => Answer::Gateways(access.node.relay.list_gateways()),
        Query::Problems => {
            let mut problems = crate::monitoring::update_problems(&access.node);
            problems.retain(|problem| problem.is_outage || access.may_read_reports());
            Answer::Problems(problems)
        }
        Query::Backlog if access.may_read_reports() => {
            access.synchronize_settlement().await?;
            Answer::Backlog(
                access.run_read(|node| node.settlement.lock().list_member_backlogs()).await,
            )
        }
        Query::Backlog => {
            return Err(Status::permission_denied(
                "only the operator and auditors may read the backlog",
            ));
        }
        Query::ReplicaSet => {
            access.synchronize_admission().await?;
            let read_view = |node: &Node| {
                let admission = node.admission.lock();
                ReplicaSetView {
                    signer_sets: admission.list_signer_sets().into(),
                    removed_replicas: admission.directory().list_removed_replicas(),
                }
            };
            Answer::ReplicaSet(access.run_read(read_view).await)
        }
        Query::Activations => {
            access.synchronize_admission().await?;
            let list_activations =
                |node: &Node| node.admission.lock().directory().list_activations();
            Answer::Activations(access.run_read(list_activations).await)
        }
        Query::Quorum => {
            if !access.may_read_reports() && !matches!(access.principal, Principal::Officer(_)) {
                let message = "only the operator, its officers and auditors may read the quorum";
                return Err(Status::permission_denied(message));
            }
            access.synchronize_admission().await?;
            Answer::Quorum(access.node.get_directory().to_quorum_view())
        }
        Query::Standings => {
            access.synchronize_admission().await?;
            Answer::Standings(access.node.get_directory().standings().clone())
        }
        Query::Instrument { asset } => {
            Answer::Instrument(holders::get_instrument(access, asset).await?)
        }
        Query::Holders { asset, batch } => {
            Answer::Holders(holders::find_holders(access, asset, batch).await?)
        }
        Query::Supply => issuer::get_supply(access).await?,
        Query::Movements { after_index, max_index } => {
            issuer::list_movements(access, after_index, max_index).await?
        }
        Query::Storage => Answer::Storage(durability::get_storage_status(&access.node)),
        Query::MemberTrade { member, trade_date, trade_id } => {
            access.check_readable(member.into())?;
            Answer::Trade(find_trade(access, Some(member), trade_date, trade_id).await?)
        }
        Query::Network { is_linearizable } => {
            if is_linearizable {
                access.synchronize_admission().await?;
            }
            Answer::Network(access.run_read(|node| node.admission.lock().to_network_view()).await)
        }
        // The operator must know whose upgrade an activation waits for, and nothing else.
        Query::Node { member } if access.principal == Principal::Operator => {
            access.synchronize_admission().await?;
            check_member_exists(access, member)?;
            let read_node = move |node: &Node| node.admission.lock().get_node(member, None);
            let view = access.run_read(read_node).await;
            let reported_rules = view.reported_rules;
            Answer::Node(NodeView { reported_rules, ..NodeView::default() })
        }
        Query::Node { member } => {
            synchronize_member(access, member).await?;
            let read_node = move |node: &Node| {
                let is_funding_enabled = node.settlement.lock().get_funding_switch(member);
                node.admission.lock().get_node(member, is_funding_enabled)
            };
            Answer::Node(access.run_read(read_node).await)
        }
        Query::Request { key } => Answer::Request(find_request(access, key).await?),
        Query::Batch { batch_id } => {
            Answer::Batch(find_batch(access, batch_id).await?.map(Box::new))
        }
        Query::Statement { batch_id, member } => {
            access.check_readable(member.into())?;
            synchronize_unless_settled(access, batch_id).await?;
            let read_statement = move |node: &Node| {
                let Some(call) = history::find_funding_call(node, member, batch_id)? else {
                    return Ok(None);
                };
                let statement = history::find_statement(node, member, batch_id)?;
                Ok::<_, Status>(Some(Box::new(StatementView { call, statement })))
            };
            Answer::Statement(access.run_history_read(read_statement).await?)
        }
    })
}

/// A settled batch needs no read barrier. A replica without a majority still refuses it, because a
/// restore that it has missed may have abandoned the batch.
async fn synchronize_unless_settled(access: &Access, batch_id: BatchId) -> Result<(), Status> {
    if batch_id <= access.node.history.get_sealed_batch() {
        access.check_current()
    } else {
        access.synchronize_settlement().await
    }
}

/// Prepares a linearizable read of the state of `member`.
async fn synchronize_member(access: &Access, member: MemberId) -> Result<(), Status> {
    access.check_readable(member.into())?;
    access.synchronize_settlement().await?;
    check_member_exists(access, member)
}

fn check_member_exists(access: &Access, member: MemberId) -> Result<(), Status> {
    if member.to_index() >= access.node.get_directory().member_count() {
        return Err(to_invalid_argument(format!("member {member} does not exist")));
    }
    Ok(())
}

async fn get_trade_sequence(access: &Access) -> Result<u64, Status> {
    let Principal::Member(member) = access.principal else {
        return Err(Status::permission_denied("only a member has a trade stream"));
    };
    access.synchronize_admission().await?;
    let read =
        move |node: &Node| node.admission.lock().get_stream_sequence(member, CommandStream::Trades);
    access
        .run_read(read)
        .await
        .ok_or_else(|| Status::invalid_argument("a trade stream needs rules 6"))
}

async fn get_identity(access: &Access) -> Result<Identity, Status> {
    let (log_index, principal) = (access.synchronize_admission().await?, access.principal);
    let read_identity = move |node: &Node| {
        let admission = node.admission.lock();
        let (next_sequence, chain) = (admission.get_next_sequence(principal), admission.chain());
        // `Admission` publishes its index before it unlocks, so this one covers `next_sequence`.
        let log_index = log_index.max(node.progress.admission.borrow().index);
        Identity {
            principal,
            next_sequence,
            settled_batch: chain.batch_id,
            settled_digest: chain.digest,
            log_index,
        }
    };
    Ok(access.run_read(read_identity).await)
}

async fn find_batch(access: &Access, batch_id: BatchId) -> Result<Option<BatchView>, Status> {
    synchronize_unless_settled(access, batch_id).await?;
    let mut view = access.node.batches.get(batch_id);
    if view.as_ref().is_none_or(|view| view.certificate.is_none())
        && let Some(report) =
            access.run_history_read(move |node| history::find_report(node, batch_id)).await?
    {
        let result = &report.certificate.result;
        view = Some(BatchView {
            batch_id,
            positions_digest: result.positions_digest,
            settlement_digest: Some(result.compute_digest()),
            certificate: Some(report.certificate.clone()),
            report: Some(report),
            timings: None,
        });
    }
    // A report names the excluded members and their shortfalls.
    let may_read_report = access.may_read_reports();
    Ok(view.map(|view| BatchView {
        // Until a majority has signed it, the digest is only this replica's result.
        settlement_digest: view.settlement_digest.filter(|_| view.certificate.is_some()),
        report: view.report.filter(|_| may_read_report),
        ..view
    }))
}

async fn find_request(access: &Access, key: Digest) -> Result<Option<RequestView>, Status> {
    access.synchronize_admission().await?;
    let (reader, signer) = (access.node.trade_index.read().clone(), access.principal);
    let find_index =
        move |_: &Node| find_request_index(signer, key, |date, key| reader.get(date, key));
    let Some(log_index) = access.run_read(find_index).await.map_err(to_unavailable)? else {
        return Ok(None);
    };
    // After the lookup, so that the history has the command that it found.
    access.synchronize_settlement().await?;
    access
        .run_history_read(move |node| history::read_request(node, signer, key, log_index))
        .await
        .map(Some)
}

fn get_searching_member(access: &Access) -> Result<MemberId, Status> {
    match access.principal {
        Principal::Member(member) => Ok(member),
        _ => Err(Status::permission_denied("only a member may search for its trades")),
    }
}

async fn find_marked_dates(
    access: &Access,
    trade_ids: Vec<TradeId>,
) -> Result<Vec<Vec<TradeDate>>, Status> {
    let member = get_searching_member(access)?;
    if trade_ids.len() > MAX_IDS_PER_QUERY {
        return Err(to_invalid_argument(format!(
            "trade_ids has more than {MAX_IDS_PER_QUERY} items"
        )));
    }
    access.synchronize_admission().await?;
    let search = move |node: &Node| {
        let keys = Vec::from_iter(trade_ids.iter().map(TradeId::compute_key));
        let admission = node.admission.lock();
        keys.into_iter().map(|key| admission.list_marked_dates(member, key)).collect()
    };
    Ok(access.run_read(search).await)
}

async fn find_trade_dates(
    access: &Access,
    trade_ids: Vec<TradeId>,
    trade_dates: Vec<TradeDate>,
) -> Result<Vec<Vec<TradeDate>>, Status> {
    let member = get_searching_member(access)?;
    if trade_ids.len().saturating_mul(trade_dates.len().max(1)) > MAX_TRADE_LOOKUPS {
        let message = format!("trade_ids and trade_dates form more than {MAX_TRADE_LOOKUPS} pairs");
        return Err(to_invalid_argument(message));
    }
    access.synchronize_admission().await?;
    let reader = access.node.trade_index.read().clone();
    let find_dates = move |trade_id: &TradeId| {
        let key = trade_id.compute_key();
        let found = trade_dates.iter().filter_map(|&date| {
            let record = find_member_trade(member, date, key, |date, key| reader.get(date, key));
            record.map(|record| record.map(|_| date)).transpose()
        });
        found.collect::<Result<_, _>>()
    };
    let search = move |_: &Node| trade_ids.iter().map(find_dates).collect::<Result<_, _>>();
    access.run_read(search).await.map_err(to_unavailable)
}

/// Without a `member`, it finds the first trade with this date and id.
async fn find_trade(
    access: &Access,
    member: Option<MemberId>,
    trade_date: TradeDate,
    trade_id: TradeId,
) -> Result<Option<TradeView>, Status> {
    access.synchronize_admission().await?;
    let reader = access.node.trade_index.read().clone();
    let record = access
        .run_read(move |_| match (member, trade_id.compute_key()) {
            (Some(member), key) => {
                find_member_trade(member, trade_date, key, |date, key| reader.get(date, key))
            }
            (None, key) => reader.get(trade_date, key),
        })
        .await
        .map_err(to_unavailable)?;
    let Some(record) = record else { return Ok(None) };
    let Some(party) =
        [record.buyer, record.seller].into_iter().find(|party| access.may_read((*party).into()))
    else {
        return Ok(None);
    };
    // After the lookup, so that `Settlement` has seen the trade that it found.
    access.synchronize_settlement().await?;
    let status = find_trade_status(access, party, record.number).await?;
    Ok(Some(TradeView {
        number: record.number,
        buyer: record.buyer,
        seller: record.seller,
        status,
    }))
}
