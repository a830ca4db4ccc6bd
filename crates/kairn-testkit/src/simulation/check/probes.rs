//! Reads from single replicas while faults are injected.

use kairn_client::ClientError;
use kairn_protocol::{BatchId, MemberId, ReplicaId, TradeId};

use crate::simulation::{
    failure::{Verdict, require},
    world::{World, sleep_ms},
};

const MAX_PROBE_GAP_MS: u64 = 300;
/// A replica that is cut off from the majority must refuse after this time.
const REFUSAL_TIMEOUT_MS: u64 = 2_000;

/// Checks that any replica that answers knows everything that was seen before the question.
pub(crate) async fn probe_replicas(world: &World) -> Verdict {
    let probe_replica = || probe_replica(world, world.random.choose_item(world.list_replicas()));
    world.run_randomly(MAX_PROBE_GAP_MS, probe_replica).await
}

async fn probe_replica(world: &World, id: ReplicaId) -> Verdict {
    let Some(probe) = world.get_probe(id) else { return Ok(()) };
    let (settled_batch, newest_trade) = {
        let record = world.record.lock();
        let newest = record.trades.iter().max_by_key(|(_, trade)| trade.number);
        (record.get_settled_batch(), newest.map(|(name, trade)| (name.clone(), trade.number)))
    };
    if let Some(((trade_date, trade_id), number)) = newest_trade {
        let trade_id = TradeId::new(trade_id.as_bytes()).expect("the id was valid");
        if let Ok(view) = probe.get_trade(trade_date, trade_id).await {
            world.trace_event("probe.trade", format_args!("{id} {view:?}"));
            let is_found = view.is_some_and(|view| view.number == number);
            require!(
                ExactlyOnce,
                is_found,
                "replica {id} has {view:?} for acknowledged trade {number}"
            );
        }
    }
    if let Ok(account) = probe.get_account(MemberId(0)).await {
        let batch_id = account.last_settled;
        require!(
            MinorityRefusal,
            batch_id >= settled_batch,
            "replica {id} read an account at batch {batch_id} after batch {settled_batch} settled"
        );
    }
    let batch_id = BatchId(settled_batch.0 + world.random.draw_from(0..=2));
    if let Ok(Some(batch)) = probe.get_batch(batch_id).await {
        world
            .trace_event("probe.batch", format_args!("{id} {batch_id} {}", batch.positions_digest));
        let mut record = world.record.lock();
        record.add_positions_digest(batch_id, batch.positions_digest)?;
        if let Some(certificate) = batch.certificate {
            record.add_settlement_digest(batch_id, certificate.result.compute_digest())?;
        }
    }
    Ok(())
}

/// Checks that replica `id`, which is cut off from now until this returns, refuses to serve.
pub(crate) async fn check_refusal(world: &World, id: ReplicaId) -> Verdict {
    sleep_ms(REFUSAL_TIMEOUT_MS).await;
    let (Some(probe), Some(status)) = (world.get_probe(id), world.get_status(id).await) else {
        return Ok(());
    };
    require!(MinorityRefusal, !status.is_serving, "replica {id} serves without a majority");
    let read = probe.get_account(MemberId(0)).await;
    let is_refused = matches!(read, Err(ClientError::Unavailable { .. }));
    require!(MinorityRefusal, is_refused, "replica {id} answered {read:?} without a majority");
    world.trace_event("probe.refusal", id);
    Ok(())
}
