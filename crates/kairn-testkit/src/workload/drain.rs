//! Ends the mixed workload: repeats its requests, and then removes every reason for a trade to roll.
//! A trade that the network lost can therefore not pass as one that still rolls.

use std::collections::BTreeSet;

use anyhow::Result;
use futures::future::try_join_all;
use kairn_member::{Books, MemberNode};
use kairn_protocol::*;

use super::{
    Actions,
    actions::{Sent, to_new_trade},
};
use crate::{member::Member, run::Authorities};

/// An amount or quantity that no run exhausts.
pub(super) const AMPLE_AMOUNT: u64 = 1 << 48;
/// The share of commands that are sent a second time, with their first key or reference.
const REPEAT_PROBABILITY: f64 = 0.3;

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
            let generated = self.group.plan.iter_trades(member.id).take_while(|_| is_restored);
            let others = sent.trades.iter().filter(|it| it.0 == member.id).map(|it| it.1);
            let trades = generated.map(|trade| member.to_new_trade(&trade)).chain(others);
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
            for command in deposits.chain(reinstatements) {
                authorities.execute_command(command).await?;
            }
            self.refill_balances(&sent, authorities).await?;
        }
        try_join_all(members.iter().map(|member| self.drain_member(member, &sent))).await.map(drop)
    }

    /// Credits every balance that opened low, or from which its member withdrew.
    async fn refill_balances(&self, sent: &Sent, authorities: &Authorities) -> Result<()> {
        let opening_balances = self.group.plan.scenario.opening_balances.iter();
        let low =
            opening_balances.filter(|it| it.amount <= self.workload.compute_typical_net(it.asset));
        let withdrawn = sent.commands.iter().filter_map(|(member, command, _)| match command {
            Command::Withdraw(withdrawal) => Some((withdrawal.asset, *member)),
            _ => None,
        });
        let holdings = BTreeSet::from_iter(low.map(|it| (it.asset, it.member)).chain(withdrawn));
        let deposits = holdings.into_iter().map(|(asset, member)| Deposit {
            member,
            asset,
            amount: AMPLE_AMOUNT,
        });
        let scenario =
            kairn_scenario::Scenario { opening_balances: deposits.collect(), ..Default::default() };
        let commands = scenario.build_opening_deposits().into_iter();
        try_join_all(commands.map(|(_, it)| authorities.execute_command(it))).await.map(drop)
    }

    /// Matches and releases the member's pending trades.
    async fn drain_member(&self, member: &Member, sent: &Sent) -> Result<()> {
        let holds = sent.commands.iter().filter_map(|(sender, command, _)| match command {
            Command::Hold { trade } if *sender == member.id => Some(*trade),
            _ => None,
        });
        let holds = BTreeSet::from_iter(holds);
        let held_ids = member.ack_record.lock().answers.held_ids.clone();
        let read_pending = async |node: MemberNode| {
            let last_batch = node.client().get_identity().await?.settled_batch;
            node.wait_for_batch(last_batch.next()).await?;
            Ok(node
                .read_books(|books: &Books| Vec::from_iter(books.iter_pending(TradeNumber(0))))
                .await)
        };
        loop {
            let pending = member.call_node(read_pending).await?;
            tracing::debug!(member = %member.id, ?pending);
            let received = pending.iter().filter(|it| !it.trade.is_own_submission);
            member
                .submit_trades(&Vec::from_iter(received.map(|it| to_new_trade(&it.trade))))
                .await?;
            let trades = pending.iter().map(|pending| &pending.trade);
            let held =
                trades.filter(|it| holds.contains(&it.number) || held_ids.contains(&it.trade_id));
            try_join_all(
                held.map(|it| self.execute_command(member, Command::Release { trade: it.number })),
            )
            .await?;
            if pending.is_empty() || self.authorities.is_none() {
                return Ok(());
            }
        }
    }
}
