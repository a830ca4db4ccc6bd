//! Plays a scenario's `events.csv`.
//!
//! Events whose order can change an outcome form one sequence, in which each waits for the one
//! before it. Sequences run concurrently, so a thousand members' events at one time take about as
//! long as one member's.

use std::collections::BTreeMap;

use anyhow::{Context, Result};
use futures::{TryStreamExt, stream::FuturesUnordered};
use kairn_client::Client;
use kairn_protocol::{AssetId, BatchId, MemberId, Principal, limits::MAX_AMOUNT};
use kairn_scenario::{Action, Scenario};

use crate::{
    member::MemberGroup,
    run::{Authorities, fetch_current_status},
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
/// without events.
pub async fn play_events(
    group: &MemberGroup,
    issuers: &Authorities,
    auditor: &Client,
) -> Result<BatchId> {
    let (plan, clock) = (&group.plan, group.get_clock());
    if plan.scenario.events.is_empty() {
        return Ok(BatchId(0));
    }
    let play_sequence = async |indexes: Vec<usize>| {
        for index in indexes {
            let event = &plan.scenario.events[index];
            clock.sleep_until(plan.scale_time_us(event.time_ms.saturating_mul(1000))).await;
            let member = &group.members[event.member.to_index()];
            // A rejected command, such as a withdrawal, is an outcome of the scenario.
            let result = match event.to_command() {
                Some((Principal::Issuer(_), it)) => {
                    issuers.submit_command(it, None).await.map(drop)
                }
                Some((_, it)) => {
                    member.execute_command(&it, &format!("event-{index}")).await.map(drop)
                }
                None => member.set_funding_enabled(event.action == Action::ResumeFunding).await,
            };
            result.with_context(|| format!("cannot play event {} of events.csv", index + 1))?;
        }
        anyhow::Ok(())
    };
    let sequences: FuturesUnordered<_> =
        group_events(&plan.scenario).into_values().map(play_sequence).collect();
    sequences.try_collect::<()>().await?;
    Ok(fetch_current_status(auditor).await?.pipeline.collecting_batch())
}

#[cfg(test)]
mod tests {
    use kairn_protocol::AssetAmount;
    use kairn_scenario::ScenarioEvent;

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
