//! What the members' back offices, the issuers and the operator send.

use std::{
    cell::{Cell, RefCell},
    collections::BTreeSet,
};

use futures::future::try_join_all;
use kairn_client::Client;
use kairn_member::{MemberError, NewTrade, PendingTrade};
use kairn_protocol::*;
use kairn_replica::testing::{START_TIME_MS, derive_key};

use crate::simulation::{
    Check,
    failure::Verdict,
    members::Member,
    world::{World, sleep_ms},
};

const MAX_COMMAND_GAP_MS: u64 = 200;
/// More than all trades of a run together can debit.
const AMPLE_AMOUNT: u64 = 1 << 30;
/// An instrument's quantities are this much smaller than cash amounts.
const TYPICAL_PRICE: u64 = 10;

pub(crate) struct Workload<'a> {
    world: &'a World,
    operator: Client,
    central_bank: Client,
    depository: Client,
    /// Every trade that was sent, with its submitter.
    sent_trades: RefCell<Vec<(MemberId, NewTrade)>>,
    /// Every hold that was sent.
    holds: RefCell<BTreeSet<(MemberId, TradeNumber)>>,
    last_serial: Cell<u64>,
}

impl<'a> Workload<'a> {
    pub fn new(world: &'a World) -> Self {
        let [operator, central_bank, depository] =
            ["operator", "central-bank", "depository"].map(|name| world.create_client(name, name));
        let (sent_trades, holds, last_serial) = Default::default();
        Self { world, operator, central_bank, depository, sent_trades, holds, last_serial }
    }

    pub async fn provision_network(&self) -> Verdict {
        let World { settings, members, random, .. } = self.world;
        let admissions = members.values().map(|member| MemberAdmission {
            bic: member.bic.clone(),
            key: derive_key(&member.bic).public_key(),
            recovery_key: derive_key(&format!("{}-recovery", member.bic)).public_key(),
        });
        let isins = (1..=settings.instrument_count).map(|index| {
            let body = format!("XS{index:09}");
            let digit = compute_isin_check_digit(body.as_bytes()).expect("the body is valid");
            format!("{body}{}", char::from(digit))
        });
        for command in [
            Command::AdmitMembers(admissions.collect()),
            Command::AdmitIssuer { key: derive_key("depository").public_key() },
            Command::AdmitAuditor { key: derive_key("auditor").public_key() },
            Command::ListInstruments { issuer: IssuerId(1), isins: isins.collect() },
        ] {
            self.execute_directly(&self.operator, command).await?;
        }
        self.deposit_everywhere(|asset| self.draw_amount(asset, settings.max_opening_balance))
            .await?;
        try_join_all(members.values().map(async |member| {
            let client = self.world.create_client(&member.bic, &member.bic);
            let submitters = settings.list_members().filter(|id| *id != member.id);
            let agreements = submitters
                .map(|submitter| Agreement { submitter, limit: AgreementLimit::Unlimited });
            self.execute_directly(&client, Command::SetAgreements(agreements.collect())).await
        }))
        .await?;
        let first_close_ms =
            (self.world.cluster.borrow().wall_clock)() + random.draw_from(1..1_000);
        self.execute_directly(&self.operator, Command::SetSchedule { first_close_ms }).await
    }

    /// Sends random commands during the fault phase, and waits for all answers.
    pub async fn send_commands(&self) -> Verdict {
        self.world.run_randomly(MAX_COMMAND_GAP_MS, || self.send_random_command()).await
    }

    /// Removes every reason for a trade to roll, and waits until no member has a pending one.
    pub async fn drain_trades(&self) -> Verdict {
        let World { members, settings, .. } = self.world;
        self.deposit_everywhere(|_| AMPLE_AMOUNT).await?;
        try_join_all(members.values().map(async |member| {
            let caps =
                settings.list_assets().map(|asset| AssetAmount { asset, amount: AMPLE_AMOUNT });
            self.execute_on_node(member, Command::Authorise(caps.collect())).await?;
            self.submit_trades(member, vec![self.generate_trade(member.id)]).await
        }))
        .await?;
        try_join_all(members.values().map(|member| self.drain_member(member))).await.map(drop)
    }

    async fn drain_member(&self, member: &Member) -> Verdict {
        let policy = &self.world.settings.funding_policies[member.id.to_index()];
        loop {
            let read_pending = member.call_node(async |node| {
                let last_batch = node.client().get_identity().await.ok()?.settled_batch;
                node.wait_for_batch(last_batch.next()).await.ok()?;
                let pending =
                    node.read_books(|books| books.iter_pending(TradeNumber(0)).collect::<Vec<_>>());
                Some(pending.await)
            });
            let Some(pending) = read_pending.await.flatten() else {
                sleep_ms(MAX_COMMAND_GAP_MS).await;
                continue;
            };
            if pending.is_empty() {
                return Ok(());
            }
            tracing::debug!(member = %member.id, ?pending);
            let unrecorded =
                pending.iter().filter(|item| policy.requires_own_record && !item.has_own_record);
            let records = unrecorded.map(|PendingTrade { trade, .. }| NewTrade {
                trade_date: trade.trade_date,
                trade_id: trade.trade_id,
                terms: trade.terms,
            });
            self.submit_trades(member, records.collect()).await?;
            let releases = pending
                .iter()
                .map(|item| item.trade.number)
                .filter(|trade| self.holds.borrow().contains(&(member.id, *trade)));
            try_join_all(
                releases.map(|trade| self.execute_on_node(member, Command::Release { trade })),
            )
            .await?;
        }
    }

    async fn send_random_command(&self) -> Verdict {
        let World { random, members, settings, .. } = self.world;
        // Member 0 stands for a dealer on most of the flow.
        let member = random.choose_item(members.values().chain(members.values().take(1)));
        let asset = random.choose_item(settings.list_assets().chain([AssetId::CASH]));
        let amount = self.draw_amount(asset, 1_500);
        let command = match random.draw_from(0..100) {
            0..42 => {
                let trades = (0..random.draw_from(1..=8)).map(|_| self.generate_trade(member.id));
                return self.submit_trades(member, trades.collect()).await;
            }
            42..56 => return self.repeat_trade().await,
            56..61 => {
                return self
                    .deposit_assets(vec![Deposit { member: member.id, asset, amount }])
                    .await;
            }
            61..65 => return self.withdraw_reserved(member).await,
            65..70 => Command::Withdraw(AssetAmount { asset, amount }),
            70..79 => Command::Authorise(vec![AssetAmount { asset, amount }]),
            79..83 => Command::Revoke { asset },
            83..86 => Command::SetAgreements(vec![Agreement {
                submitter: self.choose_counterparty(member.id),
                limit: random.choose_item([
                    AgreementLimit::Revoked,
                    AgreementLimit::Value(1_000),
                    AgreementLimit::Unlimited,
                ]),
            }]),
            86..95 => return self.instruct_trade(member).await,
            95..98 => return self.interrupt_funding(member).await,
            98 => {
                let is_readmission_enabled = random.draw_bool(0.5);
                let parameters =
                    Parameters { is_readmission_enabled, ..settings.parameters.clone() };
                return self
                    .execute_directly(&self.operator, Command::SetParameters(parameters))
                    .await;
            }
            _ => return self.suspend_member(member.id).await,
        };
        self.execute_on_node(member, command).await
    }

    fn draw_amount(&self, asset: AssetId, max_value: u64) -> u64 {
        let price = if asset == AssetId::CASH { 1 } else { TYPICAL_PRICE };
        self.world.random.draw_from(1..=max_value / price)
    }

    fn generate_serial(&self) -> u64 {
        self.last_serial.update(|serial| serial + 1);
        self.last_serial.get()
    }

    fn choose_counterparty(&self, member: MemberId) -> MemberId {
        self.world.random.choose_item(self.world.settings.list_members().filter(|id| *id != member))
    }

    fn generate_trade(&self, submitter: MemberId) -> NewTrade {
        let World { random, settings, .. } = self.world;
        let instrument = AssetId(random.draw_from(1..=settings.instrument_count));
        // The oldest date is outside the retention window.
        let age_days = if random.draw_bool(0.1) { random.choose_item([1, 1, 30]) } else { 0 };
        let trade_id = format!("TRADE-{}", self.generate_serial());
        NewTrade {
            trade_date: TradeDate::from_time_ms(START_TIME_MS - age_days * 86_400_000),
            trade_id: TradeId::new(trade_id.as_bytes()).expect("the id is printable"),
            terms: TradeTerms {
                side: random.choose_item([Side::Buy, Side::Sell]),
                counterparty: self.choose_counterparty(submitter),
                instrument,
                quantity: self.draw_amount(instrument, 400),
                amount: self.draw_amount(AssetId::CASH, 400),
            },
        }
    }

    /// Sends an earlier trade again, from either party, and sometimes with conflicting terms.
    async fn repeat_trade(&self) -> Verdict {
        let random = &self.world.random;
        let recent_count = random.choose_item([4, usize::MAX]);
        let earlier =
            random.try_choose(self.sent_trades.borrow().iter().rev().take(recent_count).copied());
        let Some((first_submitter, trade)) = earlier else { return Ok(()) };
        let submitter = random.choose_item([first_submitter, trade.terms.counterparty]);
        let mut terms = trade.terms.to_trade(first_submitter, TradeNumber(0)).to_terms(submitter);
        terms.amount += u64::from(random.draw_bool(0.3));
        self.submit_trades(&self.world.members[&submitter], vec![NewTrade { terms, ..trade }]).await
    }

    /// Submits `trades` until they are answered, as a back office does after its node crashes.
    async fn submit_trades(&self, member: &Member, trades: Vec<NewTrade>) -> Verdict {
        self.sent_trades.borrow_mut().extend(trades.iter().map(|trade| (member.id, *trade)));
        let acks = loop {
            let request = member.call_node(async |node| {
                node.submit_trades(trades.clone()).await?.wait_for_acks().await
            });
            match request.await {
                Some(Ok(acks)) => break acks,
                _ => sleep_ms(MAX_COMMAND_GAP_MS).await,
            }
        };
        for (trade, ack) in trades.iter().zip(acks) {
            let name = match ack {
                TradeAck::Accepted(_) => "trade.accepted".to_owned(),
                TradeAck::Duplicate(_) => "trade.duplicate".to_owned(),
                TradeAck::Rejected(reason) => format!("trade.rejected.{reason:?}"),
            };
            let trade_id = trade.trade_id.as_str();
            self.world.trace_event(&name, format_args!("{} {trade_id} {ack:?}", member.id));
            self.world.record.lock().add_ack(member.id, trade, ack)?;
        }
        Ok(())
    }

    /// Holds, releases or cancels one of the pending trades of `member`.
    async fn instruct_trade(&self, member: &Member) -> Verdict {
        let read_pending = member.call_node(async |node| {
            node.read_books(|books| books.iter_pending(TradeNumber(0)).collect::<Vec<_>>()).await
        });
        let pending = read_pending.await.unwrap_or_default();
        let Some(chosen) = self.world.random.try_choose(pending) else { return Ok(()) };
        let (trade, counterparty) = (chosen.trade.number, chosen.trade.terms.counterparty);
        let steps = self.world.random.choose_item([
            [(member.id, Command::Hold { trade }), (member.id, Command::Release { trade })],
            [(member.id, Command::Cancel { trade }), (counterparty, Command::Cancel { trade })],
            [(member.id, Command::Hold { trade }), (counterparty, Command::Cancel { trade })],
        ]);
        for (sender, command) in steps {
            if let Command::Hold { trade } = command {
                self.holds.borrow_mut().insert((sender, trade));
            }
            self.execute_on_node(&self.world.members[&sender], command).await?;
            self.world.sleep_randomly(1_500).await;
        }
        Ok(())
    }

    /// Asks for the whole balance of an asset from which a closed batch has reserved a debit.
    async fn withdraw_reserved(&self, member: &Member) -> Verdict {
        let account =
            member.call_node(async |node| node.client().get_account(member.id).await.ok());
        let holdings = account.await.flatten().into_iter().flat_map(|account| account.holdings);
        let reserved =
            self.world.random.try_choose(holdings.filter(|holding| holding.reserved > 0));
        let Some(Holding { asset, balance: amount, .. }) = reserved else { return Ok(()) };
        self.execute_on_node(member, Command::Withdraw(AssetAmount { asset, amount })).await
    }

    async fn interrupt_funding(&self, member: &Member) -> Verdict {
        for is_enabled in [false, true] {
            member.call_node(async |node| node.set_funding_enabled(is_enabled).await).await;
            self.world
                .trace_event("command.SetFunding", format_args!("{} {is_enabled}", member.id));
            self.world.sleep_randomly(2_000).await;
        }
        Ok(())
    }

    async fn suspend_member(&self, member: MemberId) -> Verdict {
        let set_suspended = |is_suspended| {
            self.execute_directly(&self.operator, Command::SetSuspended { member, is_suspended })
        };
        set_suspended(true).await?;
        self.world.sleep_randomly(2_000).await;
        set_suspended(false).await
    }

    async fn deposit_everywhere(&self, get_amount: impl Fn(AssetId) -> u64) -> Verdict {
        let settings = &self.world.settings;
        let deposits = settings.list_assets().map(|asset| {
            let create_deposit = |member| Deposit { member, asset, amount: get_amount(asset) };
            self.deposit_assets(settings.list_members().map(create_deposit).collect())
        });
        try_join_all(deposits).await.map(drop)
    }

    /// All of `deposits` are of one asset.
    async fn deposit_assets(&self, deposits: Vec<Deposit>) -> Verdict {
        let is_cash = deposits[0].asset == AssetId::CASH;
        let issuer = if is_cash { &self.central_bank } else { &self.depository };
        self.world.record.lock().deposits.extend(&deposits);
        self.execute_directly(issuer, Command::Deposit(deposits)).await
    }

    /// Sends a valid `command` without a member node.
    async fn execute_directly(&self, client: &Client, command: Command) -> Verdict {
        let result = client.execute(&command).await;
        self.trace_command(&command, result.is_ok(), &result);
        result
            .map(drop)
            .map_err(|error| Check::Progress.to_failure(format!("{command:?}: {error}")))
    }

    /// Sends `command` under one idempotency key until it is answered, also across a lost disk.
    async fn execute_on_node(&self, member: &Member, command: Command) -> Verdict {
        let idempotency_key = self.generate_serial().to_string();
        let request_index = self.world.record.lock().add_request(member.id, command.clone());
        loop {
            let request = member.call_node(async |node| {
                node.execute_command(command.clone(), Some(&idempotency_key)).await
            });
            let outcome = match request.await {
                Some(Ok(receipt)) => Outcome::Applied(receipt),
                Some(Err(MemberError::Rejected(rejection))) => Outcome::Rejected(rejection),
                _ => {
                    sleep_ms(MAX_COMMAND_GAP_MS).await;
                    continue;
                }
            };
            let is_applied = matches!(outcome, Outcome::Applied(_));
            self.trace_command(&command, is_applied, &(member.id, &outcome));
            self.world.record.lock().requests[request_index].outcome = Some(outcome);
            return Ok(());
        }
    }

    fn trace_command(&self, command: &Command, is_applied: bool, result: &dyn std::fmt::Debug) {
        let text = format!("{command:?}");
        let variant = text.split(['(', ' ']).next().unwrap_or_default();
        let name = format!("command.{variant}{}", if is_applied { "" } else { ".rejected" });
        self.world.trace_event(&name, format_args!("{text} {result:?}"));
    }
}
