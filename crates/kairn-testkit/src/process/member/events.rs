//! Plays a scenario's `events.csv`.
//!
//! Events whose order can change an outcome form one sequence, in which each waits for the one
//! before it. Sequences run concurrently, so a thousand members' events at one time take about as
//! long as one member's.

use std::{collections::BTreeMap, sync::Arc};

use anyhow::{Context, Result};
use futures::{TryStreamExt, stream::FuturesUnordered};
use kairn_client::Client;
use kairn_member::MemberError;
use kairn_protocol::{AssetId, BatchId, MemberId, Principal, limits::MAX_AMOUNT};
use kairn_scenario::{Action, Scenario, ScenarioEvent};

use super::SimulatedMember;
use crate::process::{
    RunPlan,
    clock::RunClock,
    network::{Issuers, fetch_current_status},
};

/// The state that an event reads and writes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Scope {
    Funding(MemberId),
    Holding(MemberId, AssetId),
    /// An asset whose deposits can exceed the maximum supply, so that all its holdings interact.
    Supply(AssetId),
}

/// Returns the indexes of the events of each scope, in ascending order.
fn group_events(scenario: &Scenario) -> BTreeMap<Scope, Vec<usize>> {
    let mut supplies = vec![0u128; scenario.isins.len() + 1];
    for deposit in &scenario.opening_balances {
        supplies[deposit.asset.to_index()] += u128::from(deposit.amount);
    }
    for event in &scenario.events {
        if let Action::Deposit(deposit) = event.action {
            supplies[deposit.asset.to_index()] += u128::from(deposit.amount);
        }
    }
    let mut groups = BTreeMap::<_, Vec<_>>::new();
    for (index, event) in scenario.events.iter().enumerate() {
        let asset = match event.action {
            Action::Authorise(item) | Action::Deposit(item) | Action::Withdraw(item) => {
                Some(item.asset)
            }
            Action::Revoke(asset) => Some(asset),
            Action::StopFunding | Action::ResumeFunding => None,
        };
        let scope = match asset {
            Some(asset) if supplies[asset.to_index()] > MAX_AMOUNT.into() => Scope::Supply(asset),
            Some(asset) => Scope::Holding(event.member, asset),
            None => Scope::Funding(event.member),
        };
        groups.entry(scope).or_default().push(index);
    }
    groups
}

/// Applies every event, and returns the batch that was collecting after the last, or batch 0
/// without events. `members` is indexed by member id.
pub async fn play_events(
    plan: &RunPlan,
    members: &[Arc<SimulatedMember>],
    issuers: &Issuers,
    auditor: &Client,
    clock: RunClock,
) -> Result<BatchId> {
    if plan.scenario.events.is_empty() {
        return Ok(BatchId(0));
    }
    let play_sequence = async |indexes: Vec<usize>| {
        for index in indexes {
            let event = &plan.scenario.events[index];
            clock.sleep_until(plan.scale_time_us(event.time_ms.saturating_mul(1000))).await;
            let result = play_event(event, index, &members[event.member.to_index()], issuers).await;
            result.with_context(|| format!("cannot play event {} of events.csv", index + 1))?;
        }
        anyhow::Ok(())
    };
    let sequences: FuturesUnordered<_> =
        group_events(&plan.scenario).into_values().map(play_sequence).collect();
    sequences.try_collect::<()>().await?;
    Ok(fetch_current_status(auditor).await?.pipeline.collecting_batch())
}

async fn play_event(
    event: &ScenarioEvent,
    index: usize,
    member: &SimulatedMember,
    issuers: &Issuers,
) -> Result<()> {
    let result = match event.to_command() {
        Some((signer @ Principal::Issuer(_), command)) => {
            return issuers.execute_command(signer, &command).await.map(drop);
        }
        Some((_, command)) => member.execute_command(&command, &format!("event-{index}")).await,
        None => {
            let is_enabled = event.action == Action::ResumeFunding;
            member.call_node(|node| async move { node.set_funding_enabled(is_enabled).await }).await
        }
    };
    match result {
        // A refused withdrawal, for example, is an outcome of the scenario.
        Ok(()) | Err(MemberError::Rejected(_)) => Ok(()),
        Err(error) => Err(error.into()),
    }
}

#[cfg(test)]
mod tests {
    use kairn_protocol::AssetAmount;

    use super::*;

    #[test]
    fn orders_deposits_across_members_only_near_the_supply_limit() {
        let build_deposit = |member, asset, amount| ScenarioEvent {
            time_ms: 0,
            member: MemberId(member),
            action: Action::Deposit(AssetAmount { asset: AssetId(asset), amount }),
        };
        let events = vec![
            build_deposit(0, 0, MAX_AMOUNT),
            build_deposit(0, 1, 5),
            build_deposit(1, 0, 1),
            build_deposit(1, 1, 5),
        ];
        let scenario = Scenario { isins: vec![String::new()], events, ..Scenario::default() };
        let groups: Vec<_> = group_events(&scenario).into_values().collect();
        assert_eq!(groups, [vec![1], vec![3], vec![0, 2]]);
    }
}
