//! Plays a scenario's `events.csv`.
//!
//! Events whose order can change an outcome form one sequence, in which each waits for the one
//! before it. Sequences run concurrently, so a thousand members' events at one time take about as
//! long as one member's. Holds, releases, cancellations and splits have one sequence for each trade id.

use std::collections::{BTreeMap, HashMap};

use anyhow::{Context, Result};
use futures::{TryStreamExt, stream::FuturesUnordered};
use kairn_client::Client;
use kairn_protocol::{
    AssetId, BatchId, Deposit, Instruction, MemberId, Outcome, Principal, Receipt, TradeAck,
    TradeId, TradeNumber, limits::MAX_AMOUNT,
};
use kairn_scenario::{Action, Scenario, ScheduledInstruction, TradeAction, build_deposit_commands};

use crate::{
    instruction_order::{OrderedItem, RowReference},
    member::{Member, MemberGroup},
    run::{Authorities, fetch_current_status},
};

/// How early a hold is sent whose trade id has no earlier row, so that its row need not wait for it.
const HOLD_LEAD_US: u64 = 200_000;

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

/// Removes the holdings that get only deposits, and returns those deposits by time. Their order changes
/// nothing, so one command can carry thousands.
fn take_plain_deposits(
    scenario: &Scenario,
    groups: &mut BTreeMap<Scope, Vec<usize>>,
) -> BTreeMap<u64, Vec<Deposit>> {
    let to_deposit = |index: &usize| {
        let event = &scenario.events[*index];
        let Action::Deposit(it) = event.action else { return None };
        Some((event.time_ms, Deposit { member: event.member, asset: it.asset, amount: it.amount }))
    };
    let plain_groups = groups.extract_if(.., |scope, indexes| {
        matches!(scope, Scope::Holding(..)) && indexes.iter().all(|it| to_deposit(it).is_some())
    });
    let mut indexes = Vec::from_iter(plain_groups.flat_map(|(_, indexes)| indexes));
    indexes.sort_unstable();
    let mut by_time = BTreeMap::<_, Vec<_>>::new();
    for (time_ms, deposit) in indexes.iter().filter_map(to_deposit) {
        by_time.entry(time_ms).or_default().push(deposit);
    }
    by_time
}

/// Sends the instructions of one sequence, and lets each of its rows go when its turn has come.
async fn play_instructions(group: &MemberGroup, sequence: &[OrderedItem]) -> Result<()> {
    let get_member = |id: MemberId| &group.members[id.to_index()];
    let (mut unanswered_rows, mut numbers) = (Vec::<&RowReference>::new(), KnownNumbers::new());
    for (index, item) in sequence.iter().enumerate() {
        if !matches!(item, OrderedItem::Row(row) if !row.is_successor) {
            for row in unanswered_rows.drain(..) {
                let ack = get_member(row.submitter).row_gate.wait_for_ack(row.index).await;
                if let TradeAck::Accepted(number) | TradeAck::Duplicate(number) = ack {
                    let parties = [row.submitter, row.counterparty];
                    numbers.extend(parties.map(|party| ((party, row.trade_id, None), number)));
                }
            }
        }
        let instruction = match item {
            OrderedItem::Instruction(instruction) => instruction,
            OrderedItem::Row(row) => {
                get_member(row.submitter).row_gate.unblock_row(row.index);
                unanswered_rows.push(row);
                continue;
            }
        };
        let time_us = group.plan.scale_time_us(instruction.time_ms * 1000);
        let is_early = index == 0 && instruction.action == TradeAction::Instruct(Instruction::Hold);
        let lead_us = if is_early { HOLD_LEAD_US } else { 0 };
        group.get_clock().sleep_until(time_us.saturating_sub(lead_us)).await;
        let (member, trade_id) = (get_member(instruction.member), instruction.trade_id);
        let key = format!("instruction-{index}-{:x}", trade_id.compute_key().0);
        let result = send_instruction(member, instruction, &key, &mut numbers).await;
        result.with_context(|| format!("cannot play an instruction for trade {trade_id}"))?;
    }
    Ok(())
}

/// By party, id and part.
type KnownNumbers = HashMap<(MemberId, TradeId, Option<u16>), TradeNumber>;

/// A rejection, such as for a settled trade, is an outcome of the scenario.
async fn send_instruction(
    member: &Member,
    scheduled: &ScheduledInstruction,
    key: &str,
    numbers: &mut KnownNumbers,
) -> Result<()> {
    let (trade_date, trade_id) = (member.get_trade_date(), scheduled.trade_id);
    if let (TradeAction::Instruct(instruction), None) = (scheduled.action, scheduled.part) {
        return member.instruct_trade((trade_date, trade_id), instruction, key).await.map(drop);
    }
    let number = numbers.get(&(member.id, trade_id, scheduled.part)).copied();
    let outcome = member.execute_command(&scheduled.to_command(trade_date, number), key).await?;
    if let Outcome::Applied(Receipt::Splits(results)) = outcome
        && let [Ok(split)] = results[..]
    {
        let parents = numbers.iter().filter(|(_, number)| **number == split.parent);
        for party in Vec::from_iter(parents.map(|((party, ..), _)| *party)) {
            numbers.extend(split.children.map(|it| ((party, trade_id, Some(it.part)), it.number)));
        }
    }
    Ok(())
}

async fn run_concurrently(
    tasks: impl Iterator<Item = impl Future<Output = Result<()>>>,
) -> Result<()> {
    FuturesUnordered::from_iter(tasks).try_collect().await
}

/// Applies every event, and returns the batch that was collecting after the last, or batch 0
/// without events.
pub async fn play_events(
    group: &MemberGroup,
    issuers: &Authorities,
    auditor: &Client,
) -> Result<BatchId> {
    let (plan, clock) = (&group.plan, group.get_clock());
    if plan.scenario.events.is_empty() && plan.instruction_order.sequences.is_empty() {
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
    let play_deposits = async |(time_ms, deposits): (u64, Vec<Deposit>)| {
        clock.sleep_until(plan.scale_time_us(time_ms * 1000)).await;
        for (_, command) in build_deposit_commands(&deposits) {
            let result = issuers.execute_command(command).await;
            result.with_context(|| format!("cannot play the deposits at time_ms {time_ms}"))?;
        }
        anyhow::Ok(())
    };
    let mut groups = group_events(&plan.scenario);
    let deposits = take_plain_deposits(&plan.scenario, &mut groups);
    let instructions = plan.instruction_order.sequences.iter();
    futures::try_join!(
        run_concurrently(groups.into_values().map(play_sequence)),
        run_concurrently(deposits.into_iter().map(play_deposits)),
        run_concurrently(instructions.map(|sequence| play_instructions(group, sequence))),
    )?;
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
        let mut groups = group_events(&scenario);
        let deposits = take_plain_deposits(&scenario, &mut groups);
        assert_eq!(Vec::from_iter(groups.into_values()), [vec![0, 2]]);
        let build_deposit = |id| Deposit { member: MemberId(id), asset: AssetId(1), amount: 5 };
        assert_eq!(Vec::from_iter(deposits), [(0, [0, 1].map(build_deposit).to_vec())]);
    }
}
