//! Ends the mixed workload: repeats its requests, and then removes every reason for a trade to roll.
//! A trade that the network lost can therefore not pass as one that still rolls.

use std::collections::BTreeSet;

use anyhow::Result;
use futures::future::try_join_all;
use kairn_client::Client;
use kairn_member::{Books, MemberNode};
use kairn_protocol::*;

use super::{
    Actions, Workload,
    actions::{MAX_COMMAND_INSTRUMENTS, Sent, build_status_command},
};
use crate::{
    RunPlan,
    clock::sleep_ms,
    member::{Member, SubmittedTrade},
    run::Authorities,
};

/// An amount or quantity that no run exhausts.
pub(super) const AMPLE_AMOUNT: u64 = 1 << 48;
/// The share of commands that are sent a second time, with their first key or reference.
const REPEAT_PROBABILITY: f64 = 0.3;

/// The batches after the load that the issuers wait for a member, whose machine may be lost.
const MAX_ACTION_BATCHES: u64 = 6;
/// In each batch of the drain a member repeats this many of the trades that it received, and all that
/// wait for its match.
const MAX_REPEATED_TRADES: usize = 1024;

/// Finds the last batch of the load from the network's counts, which every machine reads alike.
struct LoadEnd {
    batch: u64,
    /// A poll that finds this many new trades shows that members are behind their schedule.
    min_late_count: u64,
    accepted_count: Option<u64>,
}

impl LoadEnd {
    fn new(workload: &Workload) -> Self {
        let min_late_count = workload.spec.count_trades_through(1).div_ceil(10);
        Self { batch: workload.spec.batch_count, min_late_count, accepted_count: None }
    }

    /// Returns the number of batches that have settled since the load.
    fn count_later_batches(&mut self, status: &ReplicaStatus) -> u64 {
        let (count, settled_batch) = (status.accepted_trade_count, status.pipeline.last_settled.0);
        if self.accepted_count.replace(count).is_some_and(|it| count >= it + self.min_late_count) {
            self.batch = self.batch.max(settled_batch);
        }
        settled_batch.saturating_sub(self.batch)
    }
}

impl Workload {
    /// Credits every balance that opened low, or from which its member may have withdrawn.
    async fn refill_balances(
        &self,
        plan: &RunPlan,
        sent: &Sent,
        authorities: &Authorities,
    ) -> Result<()> {
        let withdrawn = BTreeSet::from_iter(sent.commands.iter().filter_map(|it| match it {
            (member, Command::Withdraw(withdrawal), _) => Some((*member, withdrawal.asset)),
            _ => None,
        }));
        let balances = plan.scenario.opening_balances.iter().filter(|it| {
            it.asset.to_index() <= MAX_COMMAND_INSTRUMENTS
                || withdrawn.contains(&(it.member, it.asset))
                || it.amount <= self.compute_typical_net(it.asset)
        });
        let opening_balances = balances.map(|it| Deposit { amount: AMPLE_AMOUNT, ..*it }).collect();
        let scenario = kairn_scenario::Scenario { opening_balances, ..Default::default() };
        let commands = scenario.build_opening_deposits().into_iter();
        try_join_all(commands.map(|(_, it)| authorities.execute_command(it))).await.map(drop)
    }

    /// The issuers' part of the drain, for members on other machines. A member's ample cash cap shows
    /// that it has sent its last trade and withdrawal.
    pub(crate) async fn drain_remote_members(
        &self,
        plan: &RunPlan,
        authorities: &Authorities,
        auditor: &Client,
    ) -> Result<()> {
        let mut load_end = LoadEnd::new(self);
        for member in plan.scenario.iter_member_ids() {
            loop {
                let holdings = auditor.get_account(member).await?.holdings;
                let has_cap = holdings
                    .iter()
                    .any(|it| it.asset == AssetId::CASH && it.standing_cap > AMPLE_AMOUNT / 2);
                if has_cap
                    || load_end.count_later_batches(&auditor.get_status().await?)
                        >= MAX_ACTION_BATCHES
                {
                    break;
                }
                sleep_ms(self.spec.batch_interval_ms / 2).await;
            }
        }
        self.refill_balances(plan, &Sent::default(), authorities).await
    }
}

impl Actions<'_> {
    /// With the issuers' keys, it returns once no member has a pending trade. After a restore it
    /// repeats every request, as the runbook says.
    pub async fn drain_trades(&self, is_restored: bool) -> Result<()> {
        let (sent, members) = (self.sent.take(), &self.group.members);
        let is_repeated = || is_restored || self.random.draw_bool(REPEAT_PROBABILITY);
        try_join_all(members.iter().map(async |member| {
            let commands = sent.commands.iter().filter(|it| it.0 == member.id && is_repeated());
            try_join_all(commands.map(|(_, command, key)| member.execute_command(command, key)))
                .await?;
            let instructions =
                sent.instructions.iter().filter(|it| it.0 == member.id && is_repeated());
            try_join_all(instructions.map(|it| member.instruct_trade(it.1, it.2, &it.3))).await?;
            let generated = self.group.plan.iter_trades(member.id).take_while(|_| is_restored);
            let others = sent.trades.iter().filter(|it| it.0 == member.id).map(|it| it.1);
            let trades = generated.map(|trade| member.to_submitted_trade(&trade)).chain(others);
            member.resubmit_trades(&Vec::from_iter(trades)).await?;
            self.grant_ample_caps(member, true).await
        }))
        .await?;
        if let Some(authorities) = self.authorities {
            let deposits = sent.deposits.iter().filter(|_| is_repeated()).cloned();
            let reinstatements = sent
                .suspended_members
                .iter()
                .map(|&member| Command::SetSuspended { member, is_suspended: false });
            let unblocks = (sent.blocked_instruments.iter())
                .map(|&asset| build_status_command(asset, InstrumentStatus::Active));
            // Wrong clocks of a majority may have stopped the calendar.
            let time_ms = self.group.members[0].recorder.get_time_us() / 1000;
            for command in deposits
                .chain(reinstatements)
                .chain(unblocks)
                .chain([Command::ConfirmTime { time_ms }])
            {
                authorities.execute_command(command).await?;
            }
            self.workload.refill_balances(&self.group.plan, &sent, authorities).await?;
        }
        let mut load_end = LoadEnd::new(self.workload);
        loop {
            let counts =
                try_join_all(members.iter().map(|it| self.drain_member(it, &sent))).await?;
            let is_drained = match self.authorities {
                Some(_) => counts.iter().all(|count| *count == 0),
                None => self.has_remote_drain_ended(&mut load_end).await?,
            };
            if is_drained {
                return Ok(());
            }
        }
    }

    /// Members on other machines may send trades until the issuers refill the balances.
    async fn has_remote_drain_ended(&self, load_end: &mut LoadEnd) -> Result<bool> {
        let member = &self.group.members[0];
        let is_refilled = member.is_refilled();
        let status = member.call_node(async |node| Ok(node.client().get_status().await?)).await?;
        Ok(is_refilled && status.settled_trade_count == status.accepted_trade_count
            || load_end.count_later_batches(&status)
                >= self.group.plan.scenario.settings.drain_batches)
    }

    /// Matches and releases the member's pending trades, and returns their number.
    async fn drain_member(&self, member: &Member, sent: &Sent) -> Result<usize> {
        let holds =
            sent.instructions.iter().filter(|it| (it.0, it.2) == (member.id, Instruction::Hold));
        let mut held_ids =
            BTreeSet::from_iter(holds.map(|(_, (_, trade_id), ..)| trade_id.compute_key()));
        let held_rows =
            sent.trades.iter().filter(|(sender, row)| *sender == member.id && row.is_held);
        held_ids.extend(held_rows.map(|(_, row)| row.trade_id.compute_key()));
        let conflicting_ids = member.ack_record.lock().answers.conflicting_ids.clone();
        held_ids.extend(conflicting_ids.iter().map(TradeId::compute_key));
        let read_pending = async |node: MemberNode| {
            let last_batch = node.client().get_identity().await?.settled_batch;
            node.wait_for_batch(last_batch.next()).await?;
            let held_ids = held_ids.clone();
            let select_trades = move |books: &Books| {
                let (mut pending_count, mut received, mut held) = (0, Vec::new(), Vec::new());
                for pending in books.iter_pending(TradeNumber(0)) {
                    let trade = &pending.trade;
                    pending_count += 1;
                    if !trade.is_own_submission
                        && trade.link.is_none()
                        && (pending.is_unmatched || received.len() < MAX_REPEATED_TRADES)
                    {
                        received.push(SubmittedTrade::from_booked(trade));
                    }
                    if held_ids.contains(&trade.trade_id.compute_key()) {
                        held.push((trade.trade_date, trade.trade_id));
                    }
                }
                (pending_count, received, held)
            };
            Ok(node.read_books(select_trades).await)
        };
        let (pending_count, received, held) = member.call_node(read_pending).await?;
        tracing::debug!(member = %member.id, pending_count, ?received, ?held);
        let submissions = received.chunks(MAX_REPEATED_TRADES).map(|it| member.submit_trades(it));
        try_join_all(submissions).await?;
        let release = |id| self.send_instruction(member, id, Instruction::Release);
        try_join_all(held.into_iter().map(release)).await?;
        Ok(pending_count)
    }
}
