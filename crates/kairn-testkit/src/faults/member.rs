//! Faults of a member's nodes, disks and commands.

use anyhow::{Context, Result, ensure};
use futures::future::try_join_all;
use kairn_member::{MemberNode, NodeRole};
use kairn_protocol::*;

use super::{Fault, FaultKind};
use crate::{
    DEALER, Exchange, Stop,
    clock::sleep_ms,
    files::copy_files,
    member::{Member, StartRole, build_instruction},
};

/// Twice the time for which a leader keeps a command that is ahead of its stream.
const MAX_REORDER_DELAY_MS: u64 = 2_000;

impl Fault<'_> {
    /// Runs `strike` on each chosen member, with the exclusive use of its machines. A fault that runs
    /// alone strikes the first member, which is a workload's dealer, and a tenth of the others.
    pub(crate) async fn strike_members(
        &self,
        strike: impl AsyncFn(&Member) -> Result<()>,
    ) -> Result<String> {
        let mut members = self.random.shuffle_items(Vec::from_iter(self.group.iter_traders()));
        members.retain(|member| !self.state.borrow().claimed_members.contains(&member.id));
        members.sort_by_key(|member| self.is_overlapping || member.id != DEALER);
        members.truncate(if self.is_overlapping { 1 } else { 1 + (members.len() + 8) / 10 });
        if !members.is_empty() {
            self.record_start(&[]);
        }
        try_join_all(members.iter().map(async |member| {
            tracing::info!("{} strikes member {}", self.kind, member.id);
            self.state.borrow_mut().claimed_members.insert(member.id);
            strike(member)
                .await
                .map(|()| self.state.borrow_mut().claimed_members.remove(&member.id))
        }))
        .await?;
        Ok(format!("{} members were struck", members.len()))
    }

    /// Crashes the member's node, and starts one after an outage, perhaps on the next machine.
    pub(crate) async fn restart_member(
        &self,
        member: &Member,
        changes_machine: bool,
    ) -> Result<()> {
        self.stop_member(member, self.random.choose_item([Stop::Kill, Stop::PowerLoss]));
        if changes_machine {
            self.advance_machine(member);
        }
        self.wait_for_outage().await;
        self.start_member(member)
    }
}

pub async fn restart_members(fault: &Fault<'_>) -> Result<String> {
    let loses_disk = fault.kind == FaultKind::EmptyMemberDisk;
    fault.strike_members(async |member| fault.restart_member(member, loses_disk).await).await
}

/// Copies the data of a running node to the next machine, and later restarts the member there.
pub async fn restore_copy(fault: &Fault<'_>) -> Result<String> {
    let first_share = if fault.kind == FaultKind::PartialMemberDisk { 0.5 } else { 1.0 };
    let strike = async |member: &Member| {
        let copy_missing_files = async |share: f64| {
            let [source, target] =
                [0, 1].map(|it| fault.driver.create_endpoint(fault.get_member_host(member, it)));
            let (source, target) = (source?, target?);
            let [names, copied] = [&source, &target].map(|it| {
                it.environment.file_system.list_directory(&it.data_directory).unwrap_or_default()
            });
            for name in
                names.iter().filter(|it| !copied.contains(it) && fault.random.draw_bool(share))
            {
                let [from, to] = [&source, &target].map(|it| it.data_directory.join(name));
                copy_files(&source, from, &target, to).await?;
            }
            anyhow::Ok(())
        };
        if fault.group.plan.is_mixed() && fault.random.draw_bool(0.3) {
            member.interrupt_funding(copy_missing_files(first_share)).await??;
        } else {
            copy_missing_files(first_share).await?;
        }
        fault.wait_for_outage().await;
        if first_share < 1.0 {
            copy_missing_files(1.0).await?;
        }
        fault.restart_member(member, true).await
    };
    fault.strike_members(strike).await
}

/// The first node gets a withdrawal that the second repeats with the same key, and after the
/// takeover another one, which must never apply.
pub async fn run_two_nodes(fault: &Fault<'_>) -> Result<String> {
    let is_standby = fault.kind == FaultKind::StandbyTakeover;
    let has_lease = fault.kind == FaultKind::LeaseTakeover;
    // A scenario's results must not change, and the mixed workload has its own withdrawals.
    let amount =
        u64::from(fault.group.plan.get_workload().is_some() && !fault.group.plan.is_mixed());
    let withdrawal = Command::Withdraw(AssetAmount { asset: AssetId::CASH, amount });
    let strike = async |member: &Member| {
        let (host, first) =
            (fault.get_member_host(member, 0), member.call_node(async |node| Ok(node)).await?);
        fault.advance_machine(member);
        let (key, mut second) = (format!("withdrawal of {host}"), None);
        if is_standby {
            second = fault.spawn_member(member, StartRole::Standby)?;
            fault.wait_for_outage().await;
        } else if has_lease {
            send_outdated_claim(&first).await?;
        }
        fault.driver.set_paused(host, !is_standby)?;
        let take_over = async {
            fault.random.sleep_randomly(500).await;
            member.replace_node(None);
            if has_lease {
                second = fault.spawn_member(member, StartRole::StandbyWithLease)?;
            }
            if let Some(standby) = &second {
                *member.has_failed_over.lock() = true;
                let standby = standby.node.clone().await?;
                let is_active = || standby.role() == NodeRole::Active;
                match has_lease {
                    true => standby.context().wait_until(is_active).await,
                    false => drop(standby.promote().await?),
                }
            }
            member.replace_node(if is_standby || has_lease {
                second
            } else {
                fault.spawn_member(member, StartRole::Active)?
            });
            member.execute_command(&withdrawal, &key).await?;
            fault.driver.set_paused(host, false)
        };
        member
            .recorder
            .record_event(Exchange::UncertainRequest { member: member.id, key: key.clone() });
        let stalled = async { Ok(first.execute_command(withdrawal.clone(), Some(&key)).await) };
        let _ = futures::try_join!(stalled, take_over)?;
        let result = first.execute_command(withdrawal.clone(), None).await;
        ensure!(result.is_err(), "the node of {host} acted after it was replaced");
        fault.wait_for_outage().await;
        fault.driver.stop_member(host, Stop::Kill);
        Ok(())
    };
    fault.strike_members(strike).await
}

/// Sends the claim of a standby that has not seen the last commands of `active`.
async fn send_outdated_claim(active: &MemberNode) -> Result<()> {
    let (client, epoch) = (active.client(), active.node_epoch());
    let claim = Command::ClaimEpoch { node: NodeId(0), is_promoted: true, nonce: 0 };
    let fields =
        CommandFields { expected_sequence: Some(epoch.claim_sequence()), ..Default::default() };
    let claim = SignedCommand::sign_payload(
        client.network_id(),
        Principal::Member(active.member_id()),
        epoch.next().claim_sequence(),
        SignedCommand::encode_tagged_payload(&claim, &fields),
        client.key(),
    );
    let outcome = client.submit_without_timeout(claim).await?;
    ensure!(!matches!(outcome, Outcome::Applied(_)), "a claim applied after the lease was renewed");
    Ok(())
}

pub async fn stop_funding(fault: &Fault<'_>) -> Result<String> {
    let strike = async |member: &Member| {
        sleep_ms(fault.compute_time_to_close_ms(fault.random.draw_from(-50..50))).await;
        member.interrupt_funding(fault.wait_for_outage()).await.map(drop)
    };
    fault.strike_members(strike).await
}

/// The probe member sends two commands on one subject. The one of the later request has the lower
/// sequence, and so applies first, although it is sent last.
pub async fn reorder_commands(fault: &Fault<'_>) -> Result<String> {
    let member = fault.group.members.last().context("the plan has no member")?;
    let signer = member.direct_signer.as_ref().context("the plan has no probe member")?;
    fault.record_start(&[]);
    let asset = AssetId(1);
    let agree = |limit| Command::SetAgreements(vec![Agreement { submitter: DEALER, limit }]);
    let mut pairs = vec![
        (Command::Authorise(vec![AssetAmount { asset, amount: 1 }]), Command::Revoke { asset }),
        (agree(AgreementLimit::Revoked), agree(AgreementLimit::Unlimited)),
    ];
    let find_last = |books: &kairn_member::Books| books.iter_pending(TradeNumber(0)).last();
    let last =
        member.call_node(async |node: MemberNode| Ok(node.read_books(find_last).await)).await?;
    let new_id = TradeId::new(b"REORDERED").expect("it is printable");
    let number = last.map(|pending| TradeReference::Number(pending.trade.number));
    for reference in number.into_iter().chain([TradeReference::Id(member.get_trade_date(), new_id)])
    {
        let build = |instruction| build_instruction(reference, instruction);
        pairs.push((build(Instruction::Hold), build(Instruction::Release)));
    }
    let delay_ms = fault.random.choose_item([20, fault.random.draw_from(0..MAX_REORDER_DELAY_MS)]);
    let execute_pair = async |(earlier, later): &(Command, Command)| {
        let first = signer.sign_command(later, None);
        let second = signer.sign_command(earlier, Some(RequestVersion(first.sequence - 1)));
        let submit_command = async |command: &Command, signed, delay_ms| {
            let start_us = member.recorder.get_time_us();
            sleep_ms(delay_ms).await;
            let outcome = signer.submit_command(signed).await?;
            anyhow::Ok(outcome.map(|it| member.record_command(start_us, None, command.clone(), it)))
        };
        futures::try_join!(
            submit_command(earlier, second, 0),
            submit_command(later, first, delay_ms)
        )
    };
    try_join_all(pairs.iter().map(execute_pair)).await?;
    Ok(format!("{} commands arrived after their replacements", pairs.len()))
}
