//! The random commands of the mixed workload, which race with its trades and their settlement.

use std::{
    cell::{Cell, RefCell},
    collections::BTreeSet,
    time::Duration,
};

use anyhow::Result;
use futures::future::try_join_all;
use kairn_member::{BookedTrade, MemberNode};
use kairn_protocol::*;

use super::{Workload, drain::AMPLE_AMOUNT, profile::FundingStyle};
use crate::{
    clock::RunClock,
    member::{Member, MemberGroup, SubmittedTrade},
    random::Random,
    run::Authorities,
};

/// In each batch a member has one action for every two of its trades, within these limits.
const MIN_BATCH_ACTIONS: u64 = 2;
const MAX_BATCH_ACTIONS: u64 = 8;
/// Commands name cash, or one of this many instruments, which every member holds.
pub(super) const MAX_COMMAND_INSTRUMENTS: usize = 3;

/// The actions of one process's members, and of the operator and the issuers if it has their keys.
pub struct Actions<'a> {
    pub(super) workload: &'a Workload,
    pub(super) group: &'a MemberGroup,
    pub(super) authorities: Option<&'a Authorities>,
    pub(super) random: Random,
    pub(super) sent: RefCell<Sent>,
    last_serial: Cell<u64>,
}

/// What the drain repeats or undoes.
#[derive(Clone, Default)]
pub(super) struct Sent {
    pub trades: Vec<(MemberId, SubmittedTrade)>,
    /// These and the instructions each have their idempotency key.
    pub commands: Vec<(MemberId, Command, String)>,
    pub instructions: Vec<(MemberId, (TradeDate, TradeId), Instruction, String)>,
    pub deposits: Vec<Command>,
    pub suspended_members: BTreeSet<MemberId>,
    pub blocked_instruments: BTreeSet<AssetId>,
}

pub(super) fn build_status_command(asset: AssetId, status: InstrumentStatus) -> Command {
    Command::ServiceAssets { action: AssetAction::SetStatus(status), assets: vec![asset] }
}

impl<'a> Actions<'a> {
    /// Returns `None` unless the group plays the mixed workload.
    pub fn new(group: &'a MemberGroup, authorities: Option<&'a Authorities>) -> Option<Self> {
        let workload = group.plan.get_workload().filter(|_| group.plan.is_mixed())?;
        let words = [group.members.first()?.id.0.into(); 3];
        let random =
            Random::new(super::hash_words(workload.spec.seed, super::Purpose::Actions, words));
        let (sent, last_serial) = Default::default();
        Some(Self { workload, group, authorities, random, sent, last_serial })
    }

    /// Sends random commands and probes for as long as the plan has trades, and waits for all answers.
    pub async fn play_actions(&self, clock: RunClock) -> Result<()> {
        try_join_all(self.group.members.iter().map(async |member| {
            if self.workload.get_profile(member.id).funding == FundingStyle::StandingCap {
                self.grant_ample_caps(member, member.direct_signer.is_some()).await?;
            }
            anyhow::Ok(())
        }))
        .await?;
        clock.sleep_until(0).await;
        let traders = Vec::from_iter(self.group.iter_traders());
        let duration = Duration::from_millis(self.group.plan.compute_load_duration_ms());
        let spec = &self.workload.spec;
        let trade_count = spec.count_trades_through(1) / spec.member_count as u64;
        let action_count = (trade_count / 2).clamp(MIN_BATCH_ACTIONS, MAX_BATCH_ACTIONS) as u32;
        let max_gap = 2 * self.get_batch_interval() / (action_count * traders.len().max(1) as u32);
        let play_action = async || match self.random.try_choose(&traders) {
            Some(member) => self.play_action(member).await,
            None => Ok(()),
        };
        let actions = self.random.run_randomly(duration, max_gap, play_action);
        let play_dated_action = async || match self.random.try_choose(&traders) {
            Some(member) => self.play_dated_action(member).await,
            None => Ok(()),
        };
        let dated_actions = self.random.run_randomly(duration, 6 * max_gap, play_dated_action);
        futures::try_join!(actions, dated_actions, self.probe_replicas(duration)).map(drop)
    }

    /// Plays one action of `member`. This is the list of the workload's commands.
    async fn play_action(&self, member: &Member) -> Result<()> {
        let (random, workload) = (&self.random, self.workload);
        let instrument_count = workload.spec.instrument_count.min(MAX_COMMAND_INSTRUMENTS) as u32;
        let asset = AssetId(random.draw_from(0..=instrument_count + 1).saturating_sub(1));
        let amount = random.draw_from(1..=2 * workload.compute_typical_net(asset));
        let command = match (random.draw_from(0..100), self.authorities) {
            (0..16, _) => {
                let trades = (0..random.draw_from(1..=8)).map(|_| self.generate_trade(member));
                return self.submit_trades(member, &Vec::from_iter(trades)).await.map(drop);
            }
            (16..32, _) => return self.repeat_trade(member).await,
            (32..40, _) => return self.answer_trade(member).await,
            (86..90, _) => return self.instruct_new_trade(member).await,
            (40..52, _) => return self.instruct_trade(member).await,
            (52..58, _) => return self.withdraw_reserved(member).await,
            (58..65, _) => Command::Withdraw(AssetAmount { asset, amount }),
            (65..70, _) => Command::Revoke { asset },
            (70..75, _) => {
                let is_matched = random.draw_bool(0.5);
                let mode = if is_matched { AgreementMode::Matched } else { AgreementMode::Trusted };
                let value =
                    random.draw_bool(0.4).then(|| 2 * workload.compute_typical_net(AssetId::CASH));
                let limit = if random.draw_bool(0.2) {
                    AgreementLimit::Revoked
                } else {
                    AgreementLimit::new(mode, value)
                };
                let submitter = self.generate_trade(member).terms.counterparty;
                Command::SetAgreements(vec![Agreement { submitter, limit }])
            }
            (75..78, _) => return member.interrupt_funding(self.sleep_randomly()).await,
            (78..84, Some(authorities)) => {
                let (reference, deposit) =
                    (self.generate_name(member), Deposit { member: member.id, asset, amount });
                if !authorities.may_be_restored.get() && random.draw_bool(0.5) {
                    return authorities.execute_command(Command::Deposit(vec![deposit])).await;
                }
                let command = Command::DepositOnce(vec![ReferencedDeposit { reference, deposit }]);
                self.sent.borrow_mut().deposits.push(command.clone());
                return authorities.execute_command(command).await;
            }
            (84, Some(authorities)) => {
                let is_readmission_enabled = random.draw_bool(0.5);
                let parameters =
                    Parameters { is_readmission_enabled, ..self.group.plan.parameters.clone() };
                return authorities.execute_command(Command::SetParameters(parameters)).await;
            }
            (85, Some(authorities)) => {
                self.sent.borrow_mut().suspended_members.insert(member.id);
                let build_command =
                    |is_suspended| Command::SetSuspended { member: member.id, is_suspended };
                authorities.execute_command(build_command(true)).await?;
                self.sleep_randomly().await;
                return authorities.execute_command(build_command(false)).await;
            }
            (90, Some(authorities)) if asset != AssetId::CASH => {
                self.sent.borrow_mut().blocked_instruments.insert(asset);
                authorities
                    .execute_command(build_status_command(asset, InstrumentStatus::Blocked))
                    .await?;
                self.sleep_randomly().await;
                return authorities
                    .execute_command(build_status_command(asset, InstrumentStatus::Active))
                    .await;
            }
            _ => Command::Authorise(vec![AssetAmount { asset, amount }]),
        };
        self.execute_command(member, command).await.map(drop)
    }

    fn get_batch_interval(&self) -> Duration {
        Duration::from_millis(self.group.plan.parameters.batch_interval_ms)
    }

    async fn sleep_randomly(&self) {
        self.random.sleep_randomly(2 * self.group.plan.parameters.batch_interval_ms).await;
    }

    /// Returns a new trade id, deposit reference or idempotency key.
    fn generate_name(&self, member: &Member) -> String {
        self.last_serial.update(|serial| serial + 1);
        format!("M{}-{}", member.id, self.last_serial.get())
    }

    pub(super) fn generate_trade(&self, member: &Member) -> SubmittedTrade {
        // The oldest date is outside the retention window.
        let age_days =
            if self.random.draw_bool(0.2) { self.random.choose_item([1, 1, 30]) } else { 0 };
        SubmittedTrade::new(
            TradeDate(member.get_trade_date().0 - age_days),
            TradeId::new(self.generate_name(member).as_bytes()).expect("it is printable"),
            self.workload.market.draw_terms(member.id, &mut *self.random.lock()),
        )
    }

    pub(super) async fn submit_trades(
        &self,
        member: &Member,
        trades: &[SubmittedTrade],
    ) -> Result<Vec<TradeAck>> {
        self.sent.borrow_mut().trades.extend(trades.iter().map(|trade| (member.id, *trade)));
        member.submit_trades(trades).await
    }

    pub(super) async fn execute_command(
        &self,
        member: &Member,
        command: Command,
    ) -> Result<Outcome> {
        let key = self.generate_name(member);
        self.sent.borrow_mut().commands.push((member.id, command.clone(), key.clone()));
        member.execute_command(&command, &key).await
    }

    pub(super) async fn send_instruction(
        &self,
        member: &Member,
        id: (TradeDate, TradeId),
        instruction: Instruction,
    ) -> Result<()> {
        let key = self.generate_name(member);
        self.sent.borrow_mut().instructions.push((member.id, id, instruction, key.clone()));
        member.instruct_trade(id, instruction, &key).await.map(drop)
    }

    pub(super) async fn grant_ample_caps(
        &self,
        member: &Member,
        includes_cash: bool,
    ) -> Result<()> {
        let assets = self
            .workload
            .market
            .iter_inventory(member.id)
            .chain(includes_cash.then_some(AssetId::CASH));
        let caps = Vec::from_iter(assets.map(|asset| AssetAmount { asset, amount: AMPLE_AMOUNT }));
        let commands =
            caps.chunks(limits::MAX_COMMAND_ITEMS).map(|it| Command::Authorise(it.into()));
        try_join_all(commands.map(|command| self.execute_command(member, command))).await.map(drop)
    }

    /// Sends an earlier trade id again. A party sends its terms, sometimes with another amount. Any
    /// other member sends a trade of its own, which conflicts only if the two share a party.
    async fn repeat_trade(&self, other: &Member) -> Result<()> {
        let random = &self.random;
        let generated = other.ack_record.lock().last_trade.map(|(_, trade)| (other.id, trade));
        let age = random.choose_item([4, self.sent.borrow().trades.len() + 1]);
        let earlier = self.sent.borrow().trades.iter().rev().nth(random.draw_from(0..age)).copied();
        let Some((submitter, trade)) = random.choose_item([generated, earlier, earlier]) else {
            return Ok(());
        };
        let parties = [submitter, trade.terms.counterparty];
        let sender = random.choose_item([parties[0], parties[1], other.id]);
        let is_probe = self.workload.get_probe_member() == Some(submitter);
        let Some(sender) = self.group.find_member(sender).filter(|_| !is_probe) else {
            return Ok(());
        };
        let terms = self.generate_trade(sender).terms;
        let mut repeat = SubmittedTrade::new(trade.trade_date, trade.trade_id, terms);
        if parties.contains(&sender.id) {
            repeat.terms = trade.terms.to_trade(submitter, TradeNumber(0)).to_terms(sender.id);
            repeat.optional_terms = trade.optional_terms;
            self.perturb_terms(&mut repeat.terms);
        }
        self.submit_trades(sender, &[repeat]).await.map(drop)
    }

    /// Sometimes changes the amount, or the quantity of a free delivery.
    fn perturb_terms(&self, terms: &mut TradeTerms) {
        let size = if terms.amount == 0 { &mut terms.quantity } else { &mut terms.amount };
        *size += u64::from(self.random.draw_bool(0.3));
    }

    /// Submits the member's own record of a pending trade, which matches it or conflicts with it. The
    /// terms of a child conflict with those of the submitted trade.
    async fn answer_trade(&self, member: &Member) -> Result<()> {
        let Some(booked) = choose_pending(member, self.random.draw_seed()).await? else {
            return Ok(());
        };
        let mut trade = SubmittedTrade::from_booked(&booked);
        self.perturb_terms(&mut trade.terms);
        self.submit_trades(member, &[trade]).await.map(drop)
    }

    /// Holds, releases or cancels one of the member's pending trades.
    async fn instruct_trade(&self, member: &Member) -> Result<()> {
        // With the same salt, parties on different machines often choose the same trade.
        let salt = self.random.choose_item([0, self.random.draw_seed()]);
        let Some(booked) = choose_pending(member, salt).await? else { return Ok(()) };
        let (id, counterparty) = ((booked.trade_date, booked.trade_id), booked.terms.counterparty);
        let steps = self.random.choose_item([
            [(member.id, Instruction::Hold), (member.id, Instruction::Release)],
            [(member.id, Instruction::Cancel), (counterparty, Instruction::Cancel)],
            [(member.id, Instruction::Hold), (counterparty, Instruction::Cancel)],
        ]);
        for (sender, instruction) in steps {
            if let Some(sender) = self.group.find_member(sender) {
                self.send_instruction(sender, id, instruction).await?;
                self.sleep_randomly().await;
            }
        }
        Ok(())
    }

    /// Holds or withdraws a new id, perhaps while its row is on its way.
    async fn instruct_new_trade(&self, member: &Member) -> Result<()> {
        let trade = self.generate_trade(member);
        let instruction = self.random.choose_item([Instruction::Hold, Instruction::Cancel]);
        let instruct =
            self.send_instruction(member, (trade.trade_date, trade.trade_id), instruction);
        let submit = async {
            self.random.sleep_randomly(100).await;
            self.submit_trades(member, &[trade]).await
        };
        futures::try_join!(instruct, submit).map(drop)
    }

    /// Asks for the whole balance of an asset from which a closed batch has reserved a debit.
    async fn withdraw_reserved(&self, member: &Member) -> Result<()> {
        let read_account = async |node: MemberNode| Ok(node.client().get_account(member.id).await);
        let holdings = member.call_node(read_account).await?.into_iter().flat_map(|it| it.holdings);
        // Issuers on another machine refill only these assets.
        let holdings = holdings.filter(|it| {
            self.authorities.is_some() || it.asset.to_index() <= MAX_COMMAND_INSTRUMENTS
        });
        let reserved = self.random.try_choose(holdings.filter(|holding| holding.reserved > 0));
        let Some(Holding { asset, balance: amount, .. }) = reserved else { return Ok(()) };
        self.execute_command(member, Command::Withdraw(AssetAmount { asset, amount }))
            .await
            .map(drop)
    }
}

/// Returns the pending trade of `member` whose number has the lowest hash with `salt`.
async fn choose_pending(member: &Member, salt: u64) -> Result<Option<BookedTrade>> {
    let choose = move |books: &kairn_member::Books| {
        let trades = books.iter_pending(TradeNumber(0)).map(|pending| pending.trade);
        trades
            .min_by_key(|it| xxhash_rust::xxh3::xxh3_64_with_seed(&it.number.0.to_le_bytes(), salt))
    };
    Ok(member.call_node(async |node: MemberNode| Ok(node.read_books(choose).await)).await?)
}
