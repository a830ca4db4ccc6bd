//! Replays one member's event stream against the rules of `docs/commands.md`.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use kairn_protocol::{
    AgreementLimit, AssetAmount, AssetId, BatchAuthorisation, BatchId, Certificate,
    CertifiedStatement, Command, Digest, Event, FundingCall, Instruction, LogIndex, MemberId,
    Outcome, Position, Receipt, RecordedCommand, Rejection, RollReason, Statement,
    StatementTransfer, Trade, TradeAck, TradeId, TradeNumber, TradeStatus, compute_call_digest,
    decode, decode_events,
};
use rustc_hash::{FxHashMap, FxHashSet};

use super::{
    account::Account,
    trade_index::{AcceptedTrade, hash_trade, hash_trade_id},
    verdict::{Verdict, check},
};
use crate::record::{hash_call, hash_statement};

/// One settled batch, as one member saw it.
pub struct MemberBatch {
    pub positions: Vec<Position>,
    pub call_digest: Digest,
    pub transfers: Vec<StatementTransfer>,
    pub salt: Digest,
    /// The certificate, if its result covers the member's statement.
    pub certificate: Option<Certificate>,
    pub call_checksum: u128,
    pub statement_checksum: u128,
    /// The member's purchases of this and earlier batches that are unsettled after this batch.
    pub backlog_count: i64,
    /// Whether a net debit exceeded its cover, without the held and cancelled trades.
    pub is_short: bool,
    /// The hashes of the member's purchases with their outcomes, less those of its sales.
    pub outcome_fingerprint: u64,
    /// The counterparties of the trades that rolled for lack of cover.
    pub uncovered_counterparties: FxHashSet<MemberId>,
}

/// The account from `log_index` until the next state.
pub struct AccountState {
    pub log_index: LogIndex,
    pub last_settled: BatchId,
    pub fingerprint: u64,
}

#[derive(Default)]
pub struct MemberHistory {
    /// The trades that the member submitted and the network accepted.
    pub accepted: Vec<AcceptedTrade>,
    /// The commands other than trade groups.
    pub commands: Vec<(Command, Outcome)>,
    pub deposits: Vec<AssetAmount>,
    /// From batch 1 on.
    pub batches: Vec<MemberBatch>,
    pub states: Vec<AccountState>,
}

struct PendingTrade {
    trade: Trade,
    /// See [`hash_trade`].
    hash: u64,
    /// The index in [`MemberHistory::accepted`], if the member submitted the trade.
    accepted_index: Option<u32>,
    /// Whether the trade is in no batch.
    is_rolled: bool,
    /// By party: the member, then its counterparty.
    is_held: [bool; 2],
    is_cancelled: [bool; 2],
}

/// A batch that has frozen and not settled.
struct OpenBatch {
    call: FundingCall,
    trades: Vec<Trade>,
    authorisation: Option<BatchAuthorisation>,
}

#[derive(Default)]
struct Replay {
    member: MemberId,
    account: Account,
    sequences: FxHashSet<u64>,
    fence_sequence: u64,
    /// The members that may bind this one.
    submitters: FxHashSet<MemberId>,
    backlog_count: i64,
    collected: Vec<TradeNumber>,
    pending: FxHashMap<TradeNumber, PendingTrade>,
    open_batches: BTreeMap<BatchId, OpenBatch>,
    /// The batch whose funding has closed, and the member's net in it.
    closed_batch: Option<(BatchId, MemberBatch, BTreeMap<AssetId, i128>)>,
    last_frozen: BatchId,
    history: MemberHistory,
    verdict: Verdict,
}

/// Replays the events in `pages`, up to the first batch that closes and does not settle in them.
pub fn replay_stream(
    member: MemberId,
    pages: Vec<Bytes>,
) -> anyhow::Result<(MemberHistory, Verdict)> {
    let mut replay = Replay { member, ..Replay::default() };
    // Debits are reserved when funding closes, but the stream only names them at settlement. So
    // the events from `FundingClosed` on wait for the statement.
    let mut statements = FxHashMap::default();
    let mut waiting = VecDeque::new();
    for page in pages {
        for item in decode_events(&page) {
            let (log_index, event) = item?;
            if let Event::Settled(certified) = &event {
                statements.insert(certified.certificate.result.batch_id, (**certified).clone());
            }
            waiting.push_back((log_index, event));
            while let Some((log_index, event)) = waiting.pop_front_if(|(_, event)| {
                !matches!(event, Event::FundingClosed { batch_id } if !statements.contains_key(batch_id))
            }) {
                replay.apply_event(event, &mut statements)?;
                replay.record_state(log_index);
            }
        }
    }
    Ok((replay.history, replay.verdict))
}

fn compute_net<'a>(
    member: MemberId,
    trades: impl IntoIterator<Item = &'a Trade>,
) -> BTreeMap<AssetId, i128> {
    sum_by_asset(trades.into_iter().flat_map(|trade| {
        let sign = if trade.buyer == member { 1 } else { -1 };
        let (quantity, amount) = (i128::from(trade.quantity), i128::from(trade.amount));
        [(trade.instrument, sign * quantity), (AssetId::CASH, -sign * amount)]
    }))
}

/// Returns the non-zero sums.
pub fn sum_by_asset(amounts: impl Iterator<Item = (AssetId, i128)>) -> BTreeMap<AssetId, i128> {
    let mut sums = FxHashMap::<AssetId, i128>::default();
    amounts.for_each(|(asset, amount)| *sums.entry(asset).or_default() += amount);
    sums.into_iter().filter(|(_, sum)| *sum != 0).collect()
}

pub fn sum_amounts(amounts: &[AssetAmount]) -> BTreeMap<AssetId, i128> {
    sum_by_asset(amounts.iter().map(|item| (item.asset, item.amount.into())))
}

impl PendingTrade {
    /// Returns the reason for which the parties' instructions keep the trade from settling.
    fn get_required_reason(&self) -> Option<RollReason> {
        match (self.is_cancelled, self.is_held) {
            ([true, true], _) => Some(RollReason::Cancelling),
            (_, [true, _]) => Some(RollReason::OwnHold),
            (_, [_, true]) => Some(RollReason::CounterpartyHold),
            _ => None,
        }
    }
}

impl OpenBatch {
    /// Returns the caps that `member` granted for this batch alone.
    fn compute_caps(&self, member: MemberId) -> BTreeMap<AssetId, i128> {
        let Some(authorisation) = &self.authorisation else { return BTreeMap::new() };
        let sales = self.trades.iter().filter(|trade| trade.seller == member);
        let mut caps = sum_by_asset(sales.map(|trade| (trade.instrument, trade.quantity.into())));
        let delivery_caps = authorisation.delivery_caps.iter();
        caps.extend(delivery_caps.map(|cap| (cap.asset, i128::from(cap.amount))));
        caps.insert(AssetId::CASH, authorisation.cash_cap.into());
        caps
    }
}

impl Replay {
    fn apply_event(
        &mut self,
        event: Event,
        statements: &mut FxHashMap<BatchId, CertifiedStatement>,
    ) -> anyhow::Result<()> {
        let member = self.member;
        match event {
            Event::TradeReceived { number, trade_id, terms, .. } => {
                check!(
                    self.verdict,
                    Authorisation,
                    self.submitters.contains(&terms.counterparty),
                    "member {member}: trade {trade_id} binds it without a submission agreement"
                );
                self.add_trade(hash_trade_id(&trade_id), terms.to_trade(member, number), None);
            }
            Event::CommandRecorded(recorded) => self.apply_command(*recorded)?,
            Event::Deposited(amounts) => self.apply_deposits(amounts),
            Event::CounterpartyInstruction { trade, instruction } => {
                self.apply_instruction(trade, instruction, 1);
            }
            Event::FundingCalled(call) => self.freeze_batch(*call),
            Event::FundingClosed { batch_id } => {
                let certified = statements.remove(&batch_id).expect("the event waited for it");
                self.close_funding(batch_id, &certified)?;
            }
            Event::Settled(certified) => self.settle_batch(certified.certificate.result.batch_id),
            _ => {}
        }
        Ok(())
    }

    fn get_last_settled(&self) -> BatchId {
        BatchId(self.history.batches.len() as u64)
    }

    fn record_state(&mut self, log_index: LogIndex) {
        let (last_settled, fingerprint) = (self.get_last_settled(), self.account.fingerprint);
        let last = self.history.states.last().map(|last| (last.last_settled, last.fingerprint));
        if last != Some((last_settled, fingerprint)) {
            self.history.states.push(AccountState { log_index, last_settled, fingerprint });
        }
    }

    fn add_trade(&mut self, id_hash: u128, trade: Trade, accepted_index: Option<u32>) {
        let (is_rolled, is_held, is_cancelled) = Default::default();
        let hash = hash_trade(id_hash, &trade);
        let pending =
            PendingTrade { trade, hash, accepted_index, is_rolled, is_held, is_cancelled };
        let is_new = self.pending.insert(trade.number, pending).is_none();
        let batch_id = self.last_frozen.next();
        check!(
            self.verdict,
            ExactlyOnce,
            is_new && trade.number.batch_id() == batch_id,
            "member {}: {trade:?} is repeated, or not of collecting batch {batch_id}",
            self.member
        );
        self.collected.push(trade.number);
    }

    fn apply_deposits(&mut self, amounts: Vec<AssetAmount>) {
        for &AssetAmount { asset, amount } in &amounts {
            self.account.update_holding(asset, |holding| holding.balance += i128::from(amount));
        }
        self.history.deposits.extend(amounts);
    }

    fn apply_instruction(&mut self, number: TradeNumber, instruction: Instruction, party: usize) {
        let pending = self.pending.get_mut(&number);
        check!(
            self.verdict,
            ExactlyOnce,
            pending.is_some(),
            "member {}: {instruction:?} applied to trade {number}, which is not pending",
            self.member
        );
        match (pending, instruction) {
            (None, _) => {}
            (Some(pending), Instruction::Cancel) => pending.is_cancelled[party] = true,
            (Some(pending), _) => pending.is_held[party] = instruction == Instruction::Hold,
        }
    }

    fn apply_command(&mut self, recorded: RecordedCommand) -> anyhow::Result<()> {
        let (member, sequence) = (self.member, recorded.command.sequence);
        check!(
            self.verdict,
            CommandsOnce,
            self.sequences.insert(sequence) && sequence > self.fence_sequence,
            "member {member}: sequence {sequence} applied twice, or after a higher Fence"
        );
        let command = recorded.command.decode_command()?;
        match (&command, &recorded.outcome) {
            (Command::SubmitTrades(group), Outcome::Applied(Receipt::Trades(acks))) => {
                for (row, ack) in group.iter_rows().zip(acks.iter()) {
                    let row = row?;
                    let trade_id = TradeId::from_parts(&group.id_prefix, row.id_suffix);
                    if let (TradeAck::Accepted(number), Some(trade_id)) = (ack, trade_id) {
                        let trade = row.terms.to_trade(member, number);
                        let id_hash = hash_trade_id(&trade_id);
                        let accepted_index = self.history.accepted.len().try_into()?;
                        self.add_trade(id_hash, trade, Some(accepted_index));
                        self.history.accepted.push(AcceptedTrade::new(id_hash, &trade));
                    }
                }
                return Ok(());
            }
            (&Command::Withdraw(AssetAmount { asset, amount }), outcome) => {
                self.apply_withdrawal(asset, amount.into(), outcome);
            }
            (_, Outcome::Rejected(_) | Outcome::Refused(_)) => {}
            (Command::Fence, _) => self.fence_sequence = sequence,
            (Command::SetAgreements(agreements), _) => {
                for agreement in agreements {
                    match agreement.limit {
                        AgreementLimit::Revoked => self.submitters.remove(&agreement.submitter),
                        _ => self.submitters.insert(agreement.submitter),
                    };
                }
            }
            (Command::Authorise(increments), _) => {
                for (asset, amount) in sum_amounts(increments) {
                    self.account.update_holding(asset, |holding| holding.standing_cap += amount);
                }
            }
            (&Command::Revoke { asset }, Outcome::Applied(receipt)) => {
                let amount = self.account.get_holding(asset).standing_cap as u64;
                check!(
                    self.verdict,
                    Authorisation,
                    *receipt == Receipt::Revoked { amount },
                    "member {member}: Revoke returned {receipt:?}, expected {amount}"
                );
                self.account.update_holding(asset, |holding| holding.standing_cap = 0);
            }
            (Command::AuthoriseBatch(authorisation), _) => {
                let batch = self.open_batches.get_mut(&authorisation.batch_id);
                check!(
                    self.verdict,
                    Authorisation,
                    batch.is_some(),
                    "member {member}: batch {} was authorised while not open",
                    authorisation.batch_id
                );
                if let Some(batch) = batch {
                    batch.authorisation = Some(authorisation.clone());
                }
            }
            (&Command::Hold { trade }, _) => self.apply_instruction(trade, Instruction::Hold, 0),
            (&Command::Release { trade }, _) => {
                self.apply_instruction(trade, Instruction::Release, 0)
            }
            (&Command::Cancel { trade }, _) => {
                self.apply_instruction(trade, Instruction::Cancel, 0)
            }
            _ => {}
        }
        self.history.commands.push((command, recorded.outcome));
        Ok(())
    }

    fn apply_withdrawal(&mut self, asset: AssetId, amount: i128, outcome: &Outcome) {
        let holding = self.account.get_holding(asset);
        let available = holding.balance - holding.reserved;
        let expected = if amount <= available {
            Outcome::Applied(Receipt::Done)
        } else {
            self.verdict.add_count("withdrawals_rejected", 1);
            Outcome::Rejected(Rejection::InsufficientBalance { available: available as u64 })
        };
        check!(
            self.verdict,
            Balances,
            *outcome == expected,
            "member {}: withdrawal of {amount} got {outcome:?}, expected {expected:?}",
            self.member
        );
        if matches!(outcome, Outcome::Applied(_)) {
            self.account.update_holding(asset, |holding| holding.balance -= amount);
        }
    }

    fn freeze_batch(&mut self, call: FundingCall) {
        let (member, batch_id, settled) = (self.member, call.batch_id, self.get_last_settled());
        let is_in_order = batch_id == self.last_frozen.next() && batch_id.0 <= settled.0 + 2;
        check!(
            self.verdict,
            OrderedFinality,
            is_in_order,
            "member {member}: batch {batch_id} froze after {}, with {settled} settled",
            self.last_frozen
        );
        self.last_frozen = batch_id;
        let mut numbers = std::mem::take(&mut self.collected);
        for number in call.retried.iter() {
            let pending = self.pending.get_mut(&number);
            let was_rolled = pending.is_some_and(|pending| std::mem::take(&mut pending.is_rolled));
            check!(
                self.verdict,
                ExactlyOnce,
                was_rolled,
                "member {member}: batch {batch_id} retries trade {number}, which had not rolled"
            );
            numbers.push(number);
        }
        let trades = numbers.iter().filter_map(|number| self.pending.get(number));
        let trades: Vec<_> = trades.map(|pending| pending.trade).collect();
        let positions = call.positions.iter().map(|position| (position.asset, position.net));
        check!(
            self.verdict,
            FrozenPositions,
            positions.eq(compute_net(member, &trades)),
            "member {member}: the positions in batch {batch_id} are not the net of its trades"
        );
        self.open_batches.insert(batch_id, OpenBatch { call, trades, authorisation: None });
    }

    fn close_funding(
        &mut self,
        batch_id: BatchId,
        certified: &CertifiedStatement,
    ) -> anyhow::Result<()> {
        let (member, settled) = (self.member, self.get_last_settled());
        let open = self.open_batches.remove(&batch_id);
        check!(
            self.verdict,
            OrderedFinality,
            open.is_some() && batch_id == settled.next(),
            "member {member}: funding of batch {batch_id} closed with {settled} settled"
        );
        let Some(open) = open else { return Ok(()) };
        let statement: Statement = decode(&certified.statement)?;
        let caps = open.compute_caps(member);
        let is_covered = certified.open_statement(member).is_ok();
        let mut batch = MemberBatch {
            positions: open.call.positions.clone(),
            call_digest: compute_call_digest(batch_id, member, &open.call.positions),
            transfers: statement.transfers.clone(),
            salt: statement.salt,
            certificate: is_covered.then(|| certified.certificate.clone()),
            call_checksum: hash_call(&open.call),
            statement_checksum: hash_statement(certified),
            backlog_count: 0,
            is_short: self.is_short(&open, &caps),
            outcome_fingerprint: 0,
            uncovered_counterparties: FxHashSet::default(),
        };
        check!(
            self.verdict,
            FrozenPositions,
            statement.call_digest == batch.call_digest && statement.retried == open.call.retried,
            "member {member}: the statement of batch {batch_id} is for another funding call"
        );
        let settled_trades = self.resolve_trades(&open, &statement, &mut batch);
        batch.backlog_count = self.backlog_count;
        let net = compute_net(member, &settled_trades);
        let transfers = statement.transfers.iter();
        let transferred =
            sum_by_asset(transfers.map(|transfer| (transfer.asset, transfer.amount.into())));
        check!(
            self.verdict,
            Atomicity,
            transferred == net,
            "member {member}: the transfers of batch {batch_id} are not the net of its settled trades"
        );
        self.reserve_debits(batch_id, &caps, &statement, &transferred);
        self.closed_batch = Some((batch_id, batch, transferred));
        Ok(())
    }

    fn is_short(&self, open: &OpenBatch, batch_caps: &BTreeMap<AssetId, i128>) -> bool {
        let is_eligible = |trade: &&Trade| {
            self.pending.get(&trade.number).and_then(PendingTrade::get_required_reason).is_none()
        };
        let net = compute_net(self.member, open.trades.iter().filter(is_eligible));
        net.into_iter().filter(|(_, amount)| *amount < 0).any(|(asset, amount)| {
            let holding = self.account.get_holding(asset);
            let cap = holding.standing_cap + batch_caps.get(&asset).unwrap_or(&0);
            -amount > holding.balance.min(cap)
        })
    }

    /// Gives each trade of `open` the outcome that `statement` reports, and returns those that settle.
    fn resolve_trades(
        &mut self,
        open: &OpenBatch,
        statement: &Statement,
        batch: &mut MemberBatch,
    ) -> Vec<Trade> {
        let (member, batch_id, trades) = (self.member, open.call.batch_id, &open.trades);
        let mut rolled = FxHashMap::default();
        for (reason, numbers) in &statement.rolled {
            rolled.extend(numbers.iter().map(|number| (number, *reason)));
        }
        let in_batch = trades.iter().map(|trade| (trade.number, false));
        let cancelled = statement.cancelled.iter().map(|number| (number, true));
        let mut settled = Vec::new();
        for (number, is_listed_as_cancelled) in in_batch.chain(cancelled) {
            let pending = self.pending.get_mut(&number);
            let pending = pending.filter(|pending| pending.is_rolled == is_listed_as_cancelled);
            check!(
                self.verdict,
                ExactlyOnce,
                pending.is_some(),
                "member {member}: batch {batch_id} resolves trade {number}, which is not pending in it"
            );
            let Some(pending) = pending else { continue };
            let PendingTrade { trade, hash, accepted_index, .. } = *pending;
            let (reason, required_reason) = (rolled.remove(&number), pending.get_required_reason());
            let (status, count_name) = match reason {
                _ if is_listed_as_cancelled => {
                    (TradeStatus::Cancelled(batch_id), "trades_cancelled")
                }
                Some(_) => (TradeStatus::Pending, "rolls"),
                None => (TradeStatus::Settled(batch_id), "trades_settled"),
            };
            let stated_reason =
                if is_listed_as_cancelled { Some(RollReason::Cancelling) } else { reason };
            if required_reason.is_none()
                && reason.is_some_and(|reason| reason < RollReason::OwnHold)
            {
                batch.uncovered_counterparties.insert(trade.to_terms(member).counterparty);
            } else {
                check!(
                    self.verdict,
                    Exclusion,
                    stated_reason == required_reason,
                    "member {member}: trade {number} is {status:?} for {stated_reason:?}, expected {required_reason:?}"
                );
            }
            pending.is_rolled = true;
            if status != TradeStatus::Pending {
                self.pending.remove(&number);
            }
            if status == TradeStatus::Settled(batch_id) {
                settled.push(trade);
            }
            if let Some(index) = accepted_index {
                self.history.accepted[index as usize].set_final_status(status);
            }
            // An odd factor keeps the hashes of different trades different.
            let hash = hash.wrapping_mul(match status {
                TradeStatus::Pending => 1,
                TradeStatus::Settled(_) => 3,
                TradeStatus::Cancelled(_) => 5,
            });
            let signed_hash = if trade.buyer == member { hash } else { hash.wrapping_neg() };
            batch.outcome_fingerprint = batch.outcome_fingerprint.wrapping_add(signed_hash);
            if trade.buyer == member {
                self.verdict.add_count(count_name, 1);
                self.backlog_count += i64::from(number.batch_id() == batch_id)
                    - i64::from(status != TradeStatus::Pending);
            }
        }
        check!(
            self.verdict,
            ExactlyOnce,
            rolled.is_empty(),
            "member {member}: batch {batch_id} rolls {} trades that are not in it",
            rolled.len()
        );
        settled
    }

    fn reserve_debits(
        &mut self,
        batch_id: BatchId,
        batch_caps: &BTreeMap<AssetId, i128>,
        statement: &Statement,
        net: &BTreeMap<AssetId, i128>,
    ) {
        let member = self.member;
        let (stated_balances, mut draws) = (sum_amounts(&statement.balances), BTreeMap::new());
        for (&asset, &amount) in net {
            let holding = self.account.get_holding(asset);
            let balance = holding.balance + amount;
            let stated = stated_balances.get(&asset).copied().unwrap_or(0);
            check!(
                self.verdict,
                Balances,
                balance == stated,
                "member {member}: batch {batch_id} leaves {balance} of asset {asset}, and states {stated}"
            );
            if amount > 0 {
                continue;
            }
            let draw = (-amount - batch_caps.get(&asset).unwrap_or(&0)).max(0);
            check!(
                self.verdict,
                Authorisation,
                draw <= holding.standing_cap,
                "member {member}: batch {batch_id} draws {draw} of asset {asset} from a cap of {}",
                holding.standing_cap
            );
            draws.extend((draw > 0).then_some((asset, draw)));
            self.account.update_holding(asset, |holding| {
                holding.reserved = -amount;
                holding.standing_cap -= draw;
            });
        }
        self.verdict.add_count("standing_cash_draws", draws.contains_key(&AssetId::CASH).into());
        check!(
            self.verdict,
            Authorisation,
            draws == sum_amounts(&statement.standing_draws),
            "member {member}: batch {batch_id} states wrong draws from standing caps"
        );
    }

    fn settle_batch(&mut self, batch_id: BatchId) {
        let closed = self.closed_batch.take().filter(|(closed_id, ..)| *closed_id == batch_id);
        check!(
            self.verdict,
            OrderedFinality,
            closed.is_some(),
            "member {}: batch {batch_id} settled twice, or before its funding closed",
            self.member
        );
        let Some((_, batch, net)) = closed else { return };
        for (asset, amount) in net {
            self.account.update_holding(asset, |holding| {
                holding.balance += amount;
                holding.reserved = 0;
            });
        }
        self.history.batches.push(batch);
    }
}
