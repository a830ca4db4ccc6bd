//! `kairn status`: asks every replica for its own state.

mod format;
mod network;

use std::time::Duration;

use anyhow::bail;
use futures::{StreamExt, future::join_all, stream::FuturesUnordered};
use kairn_api::resolve_address;
use kairn_client::{Client, ClientError};
use kairn_protocol::{
    Answer, Capability, HistoryCopies, NetworkView, Problem, Query, ReplicaId, ReplicaInfo, Rules,
};

pub use self::network::{NetworkStatus, ReplicaEntry};
use self::{
    format::{format_batches, format_status},
    network::{PendingRules, rank_status},
};
use super::operator::{gateways::list_gateways, rules::find_last_activation};
use crate::{
    output::{Output, format_list},
    session::SessionArgs,
};

/// A replica that is slower than this is reported as unreachable.
const REPLICA_TIMEOUT: Duration = Duration::from_secs(2);
/// The system's resolver takes 5 s for each name server that is down.
const LOOKUP_TIMEOUT: Duration = Duration::from_secs(12);

#[derive(Debug, clap::Args)]
pub struct StatusArgs {
    #[command(flatten)]
    session: SessionArgs,
}

pub fn run(args: StatusArgs, output: Output) -> anyhow::Result<()> {
    let status =
        crate::block_on(async { collect_status(&args.session.create_client("operator")?).await })?;
    output.print(&status, || format_status(&status))?;
    if let Some(outage) = status.problems.iter().find(|problem| problem.is_outage) {
        bail!("{}", outage.message);
    }
    match status.history_copies {
        Some(copies) if copies.min_copy_count == 0 && !status.has_uncounted_replica() => {
            bail!("no reachable replica has the history of {}", format_batches(copies))
        }
        _ => Ok(()),
    }
}

pub async fn collect_status(client: &Client) -> anyhow::Result<NetworkStatus> {
    let configured = client.list_replicas();
    let lookups =
        FuturesUnordered::from_iter(configured.iter().map(|it| resolve_address(&it.address)));
    let _ =
        tokio::time::timeout(LOOKUP_TIMEOUT, lookups.take(configured.len() / 2 + 1).count()).await;
    let replicas = match fetch_replicas(&client.with_timeout(REPLICA_TIMEOUT)).await {
        Err(ClientError::Unavailable { .. }) => {
            // Without a majority, the replicas of the network file are shown.
            let status = query_replicas(client, configured).await;
            if !status.is_available && !status.replicas.iter().any(|replica| replica.is_refusing) {
                return Ok(status);
            }
            // The first attempt was only slow.
            match fetch_replicas(&client.with_timeout(REPLICA_TIMEOUT)).await {
                Err(ClientError::Unavailable { .. }) => return Ok(status),
                result => result?,
            }
        }
        result => result?,
    };
    Ok(query_replicas(client, replicas).await)
}

/// Returns the ledger's replicas. The address of one is empty if the network file lacks it too.
pub async fn fetch_replicas(client: &Client) -> Result<Vec<ReplicaInfo>, ClientError> {
    let mut replicas = client.get_directory(u32::MAX, u32::MAX).await?.replicas;
    let located = client.list_replicas();
    for replica in replicas.iter_mut().filter(|replica| replica.address.is_empty()) {
        if let Some(known) = located.iter().find(|it| (it.id, it.key) == (replica.id, replica.key))
        {
            replica.address.clone_from(&known.address);
        }
    }
    Ok(replicas)
}

pub async fn query_replicas(client: &Client, replicas: Vec<ReplicaInfo>) -> NetworkStatus {
    let client = &client.with_timeout(REPLICA_TIMEOUT);
    let replicas = join_all(replicas.into_iter().map(|it| query_replica(client, it)));
    let (replicas, gateways, activation) =
        tokio::join!(replicas, list_gateways(client), find_last_activation(client));
    let is_available = has_serving_majority(&replicas);
    let views = replicas.iter().filter_map(|it| it.status.as_ref().zip(it.network.as_ref()));
    let view = views.max_by_key(|(status, _)| rank_status(status)).map(|(_, view)| view);
    let newest = replicas.iter().max_by_key(|replica| replica.status.as_ref().map(rank_status));
    let storage: Vec<_> = replicas.iter().flat_map(|replica| &replica.storage).collect();
    NetworkStatus {
        network_id: client.network_id(),
        is_available,
        rules_version: view.map(|view| view.rules_version),
        is_paused: view.map(|view| view.is_paused),
        history_epoch: view.and_then(|view| view.epochs.last().copied()),
        history_copies: HistoryCopies::from_statuses(&storage),
        business_day: newest.and_then(|replica| replica.business_day.clone()),
        pending_rules: (activation.ok().flatten())
            .filter(|(_, version)| {
                view.is_some_and(|view| {
                    !Rules::new(view.rules_version).includes(Rules::new(*version))
                })
            })
            .map(|(first_batch, version)| PendingRules { version, first_batch }),
        schedule_slip: replicas.iter().filter_map(|it| it.slip).max_by_key(|slip| slip.slip_ms),
        problems: merge_problems(&replicas, is_available, view),
        replicas,
        gateways,
    }
}

/// An added replica counts only once it votes.
fn has_serving_majority(replicas: &[ReplicaEntry]) -> bool {
    let serving: Vec<_> = replicas.iter().filter(|it| it.is_caught_up()).collect();
    let statuses = serving.iter().flat_map(|replica| &replica.status);
    let newest = statuses.max_by_key(|status| rank_status(status));
    let is_majority = |voters: &[ReplicaId]| {
        serving.iter().filter(|replica| voters.contains(&replica.id)).count() > voters.len() / 2
    };
    serving.len() > replicas.len() / 2 || newest.is_some_and(|status| is_majority(&status.voters))
}

/// `view` is that of the replica that has come furthest.
fn merge_problems(
    replicas: &[ReplicaEntry],
    is_available: bool,
    view: Option<&NetworkView>,
) -> Vec<Problem> {
    let (serving, others): (Vec<_>, Vec<_>) = replicas.iter().partition(|it| it.is_caught_up());
    let ids = format_list(&Vec::from_iter(others.iter().map(|replica| replica.id)));
    if !is_available {
        let unreachable = others.iter().filter(|replica| replica.status.is_none());
        let cause = match Vec::from_iter(unreachable.map(|replica| replica.id)) {
            ids if !ids.is_empty() => format!("No answer from replica {}", format_list(&ids)),
            _ => format!("Not serving: replica {ids}; each one's /readyz gives the reason"),
        };
        let message = format!(
            "Nothing settles, and trades are refused: no majority of the {} replicas is serving. \
             {cause}.",
            replicas.len()
        );
        let since_ms = view.map(|view| view.time_ms);
        return vec![Problem { since_ms, ..Problem::new_outage("no_majority", message) }];
    }
    let mut problems: Vec<_> =
        serving.iter().flat_map(|replica| replica.problems.clone()).collect();
    problems.sort_by_key(|it| (!it.is_outage, it.code.clone(), it.since_ms));
    problems.dedup_by_key(|problem| problem.code.clone());
    if !others.is_empty() && problems.iter().all(|problem| problem.code != "replica_unreachable") {
        problems.push(Problem::new_warning("not_serving", format!("Not serving: replica {ids}.")));
    }
    if let Some(view) = view.filter(|it| it.is_paused && it.epochs.len() > 1)
        && !Rules::new(view.rules_version).has(Capability::PermissionReset)
    {
        let message = format!(
            "The ledger has rules {}, under which a loss of data resets no member's permissions. If \
             this pause follows one, see \"A ledger with earlier rules\" in docs/earlier-releases.md before you resume.",
            view.rules_version
        );
        problems.push(Problem::new_warning("earlier_rules", message));
    }
    problems
}

async fn query_replica(client: &Client, replica: ReplicaInfo) -> ReplicaEntry {
    let client = client.with_replica(replica.id);
    let (status, storage, network, problems, slip, calendar) = tokio::join!(
        client.get_status(),
        client.query(&Query::Storage),
        client.query(&Query::Network { is_linearizable: false }),
        client.query(&Query::Problems),
        client.get_schedule_slip(),
        client.get_calendar(),
    );
    ReplicaEntry {
        id: replica.id,
        error: status.as_ref().err().map(|error| match error {
            _ if replica.address.is_empty() => {
                format!(
                    "neither the ledger nor network.toml has the address of replica {}",
                    replica.id
                )
            }
            ClientError::Unavailable { cause } => cause.clone(),
            error => error.to_string(),
        }),
        address: replica.address,
        is_refusing: matches!(
            status,
            Err(ClientError::WrongNetwork(_) | ClientError::UnknownKey(_))
        ),
        status: status.ok(),
        slip: slip.ok(),
        business_day: calendar.ok().and_then(|view| view.to_status()),
        problems: if let Ok(Answer::Problems(problems)) = problems { problems } else { Vec::new() },
        storage: if let Ok(Answer::Storage(storage)) = storage { Some(storage) } else { None },
        network: if let Ok(Answer::Network(view)) = network { Some(view) } else { None },
    }
}

#[cfg(test)]
mod tests {
    use kairn_protocol::ReplicaRole;
    use kairn_protocol::ReplicaStatus;
    use kairn_protocol::{Digest, PipelineState};

    use super::*;

    #[test]
    fn rejoining_replica_ranks_below_a_follower_with_a_lower_term() {
        let follower = ReplicaStatus {
            replica: ReplicaId(1),
            role: ReplicaRole::Follower,
            term: 1,
            leader: None,
            voters: Vec::new(),
            is_serving: true,
            applied_index: 1,
            snapshot_index: 0,
            pipeline: PipelineState::default(),
            settled_digest: Digest::ZERO,
            max_batches_in_flight: 0,
            accepted_trade_count: 0,
            settled_trade_count: 0,
            cpu_time_ms: 0,
            peak_rss_bytes: 0,
            version: String::new(),
        };
        let rejoining = ReplicaStatus { role: ReplicaRole::Rejoining, term: 2, ..follower.clone() };
        assert!(rank_status(&rejoining) < rank_status(&follower));
    }
}
