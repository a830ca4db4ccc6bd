//! The checks at the end of a run, when no trade is pending.

use std::collections::BTreeMap;

use futures::future::join_all;
use kairn_audit::Auditor;
use kairn_member::TradeOutcome;
use kairn_protocol::{BatchId, Digest, Holding, MemberId, ReplicaId, StreamId};

use super::promises::{Amounts, check_promises};
use crate::simulation::{
    Check,
    failure::{Verdict, require},
    world::{World, wait_until},
};

type Chunk = BTreeMap<StreamId, Vec<u8>>;

/// What one replica answers at the end.
struct ReplicaState {
    id: ReplicaId,
    chunks: Vec<Chunk>,
    holdings: Vec<Vec<Holding>>,
}

pub(crate) async fn check_run(world: &World) -> Verdict {
    let members: Vec<_> = world.settings.list_members().collect();
    let last_batch = world.record.lock().get_settled_batch().next();
    let books = world.members.values().map(|member| {
        wait_until(async || {
            let read_holdings = member.call_node(async |node| {
                node.wait_for_batch(last_batch).await.ok()?;
                Some(node.read_books(|books| books.compute_holdings()).await)
            });
            read_holdings.await?
        })
    });
    let booked_holdings = join_all(books).await;
    let balances = check_promises(&world.record.lock(), &members, last_batch)?;

    let read_state = |id| read_replica_state(world, id, &members, last_batch);
    let states = join_all(world.list_replicas().into_iter().map(read_state)).await;
    let first = &states[0];
    for ReplicaState { id, chunks, holdings } in &states {
        let difference = chunks.iter().zip(&first.chunks).position(|(left, right)| left != right);
        require!(
            ReplicaEquality,
            difference.is_none(),
            "replicas {} and {id} differ in the history chunk with index {difference:?}",
            first.id
        );
        require!(
            ReplicaEquality,
            *holdings == booked_holdings,
            "replica {id} has {holdings:?}, and the members' books have {booked_holdings:?}"
        );
    }
    for (member, (holdings, expected)) in booked_holdings.iter().zip(balances).enumerate() {
        let holdings = holdings.iter().filter(|holding| holding.balance > 0);
        let actual: Amounts =
            holdings.map(|holding| (holding.asset, holding.balance.into())).collect();
        require!(
            AtomicSettlement,
            actual == expected,
            "member {member} holds {actual:?}, expected {expected:?}"
        );
    }
    let digest = audit_history(world, &first.chunks)?;
    world.record.lock().add_settlement_digest(last_batch, digest)?;
    for status in world.list_statuses().await {
        world
            .record
            .lock()
            .add_settlement_digest(status.pipeline.last_settled, status.settled_digest)?;
    }
    world.trace_event("run.checked", digest);
    count_outcomes(world);
    Ok(())
}

async fn read_replica_state(
    world: &World,
    id: ReplicaId,
    members: &[MemberId],
    last_batch: BatchId,
) -> ReplicaState {
    let probe = &world.get_probe(id).expect("no replica is removed after the faults");
    let chunks = (1..=last_batch.0)
        .map(|batch| wait_until(async move || probe.read_history(BatchId(batch)).await.ok()?));
    let holdings = members.iter().map(|member| {
        wait_until(async move || probe.get_account(*member).await.ok().map(|view| view.holdings))
    });
    let (chunks, holdings) = futures::join!(join_all(chunks), join_all(holdings));
    ReplicaState { id, chunks, holdings }
}

/// Returns the settlement digest of the last of `chunks`, as the auditor recomputes it.
fn audit_history(world: &World, chunks: &[Chunk]) -> Verdict<Digest> {
    let mut auditor = Auditor::new(&world.cluster.borrow().config.genesis);
    for chunk in chunks {
        let pages: Vec<_> = chunk.clone().into_iter().collect();
        auditor.audit_chunk(&pages).map_err(|violation| Check::Audit.to_failure(violation))?;
    }
    let summary = auditor.finish().map_err(|error| Check::Audit.to_failure(error))?.summary;
    let trade_count = world.record.lock().trades.len() as u64;
    require!(
        Audit,
        (summary.accepted, summary.settled) == (trade_count, trade_count),
        "the members saw {trade_count} trades, and the audit found {summary:?}"
    );
    Ok(summary.settlement_digest)
}

/// Counts the outcomes that members booked, once per party, to show what the workload reached.
fn count_outcomes(world: &World) {
    let (record, mut counters) = (world.record.lock(), world.counters.borrow_mut());
    for (_, outcome) in record.bookings.values().flat_map(|booking| booking.trades.values()) {
        let name = match outcome {
            TradeOutcome::Rolled(reason) => format!("booking.Rolled.{reason:?}"),
            outcome => format!("booking.{outcome:?}"),
        };
        *counters.entry(name).or_default() += 1;
    }
    counters.insert("batch.settled".to_owned(), record.get_settled_batch().0);
}
