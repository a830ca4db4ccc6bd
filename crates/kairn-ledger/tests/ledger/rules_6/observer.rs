//! Recomputes each batch from the members' event streams alone, and checks the calls and statements.

use std::collections::{BTreeMap, BTreeSet};

use kairn_ledger::Ledger;
use kairn_protocol::*;

type Nets = BTreeMap<(MemberId, AssetId), i128>;

#[derive(Clone, Debug)]
struct PendingTrade {
    trade: Trade,
    /// The submitted trade from which this one descends, or itself.
    root: Trade,
    trade_id: TradeId,
    terms: OptionalTerms,
    predecessor: Option<TradeNumber>,
    submitter: MemberId,
    is_unmatched: bool,
    holders: BTreeSet<MemberId>,
    cancellers: BTreeSet<MemberId>,
    /// Whether the trade is cancelled or split.
    is_cancelled: bool,
    is_split: bool,
    /// The batch that the trade has joined, unless it has been parked since.
    joined_batch: Option<BatchId>,
}

/// What a batch could use when its funding closed.
struct ClosedBatch {
    candidates: Vec<Trade>,
    balances: Nets,
    standing_caps: Nets,
}

#[derive(Default)]
pub struct Observer {
    pending: BTreeMap<TradeNumber, PendingTrade>,
    pub settled: BTreeSet<TradeNumber>,
    pub cancelled: BTreeSet<TradeNumber>,
    /// The reason that a statement last gave each party.
    pub reasons: BTreeMap<(TradeNumber, MemberId), RollReason>,
    balances: Nets,
    unavailable: BTreeSet<MemberId>,
    /// The blocked and the retired instruments, each with its first such batch.
    blocked: BTreeMap<AssetId, BatchId>,
    last_frozen: BatchId,
    calls: BTreeMap<(BatchId, MemberId), FundingCall>,
    authorisations: BTreeMap<(BatchId, MemberId), BatchAuthorisation>,
    last_closed: BatchId,
    /// By party and id.
    numbers: BTreeMap<(MemberId, String), TradeNumber>,
    cancelled_roots: BTreeSet<TradeNumber>,
    due_date: TradeDate,
    closed_batches: BTreeSet<BatchId>,
    closed: Option<ClosedBatch>,
}

fn sum_trades<'a>(trades: impl IntoIterator<Item = &'a Trade>) -> Nets {
    let mut nets = Nets::new();
    for trade in trades {
        for (party, sign) in [(trade.buyer, 1), (trade.seller, -1)] {
            *nets.entry((party, AssetId::CASH)).or_default() -= sign * i128::from(trade.amount);
            *nets.entry((party, trade.instrument)).or_default() +=
                sign * i128::from(trade.quantity);
        }
    }
    nets.retain(|_, net| *net != 0);
    nets
}

fn get_amount(amounts: &Nets, member: MemberId, asset: AssetId) -> i128 {
    amounts.get(&(member, asset)).copied().unwrap_or(0)
}

impl Observer {
    pub fn get_call(&self, batch_id: BatchId, member: MemberId) -> &FundingCall {
        &self.calls[&(batch_id, member)]
    }

    /// Returns the id and the terms with which a pending trade, or its root, was submitted.
    pub fn get_submission(&self, number: TradeNumber) -> (TradeId, Trade, OptionalTerms) {
        let pending = &self.pending[&number];
        (pending.trade_id, pending.root, pending.terms)
    }

    pub fn list_pending_trades(&self) -> Vec<Trade> {
        self.pending.values().map(|pending| pending.trade).collect()
    }

    /// Checks the events of the ledger's last entry, under rules 5 or 6. It checks only batches of rules 6.
    pub fn check_entry(&mut self, ledger: &Ledger) {
        let is_checked = ledger.admission().get_active_rules().has(Capability::EligibleTrades);
        self.due_date = ledger.admission().to_calendar_view().due_date;
        let (mut frozen_batch, mut statements, mut report) = (None, Vec::new(), None);
        for (stream, event) in ledger.events().iter() {
            let member = MemberId(stream.0.wrapping_sub(1) as u16);
            match decode(event).unwrap() {
                Event::BatchFrozen { batch_id, .. } => frozen_batch = Some(batch_id),
                Event::FundingCalled(call) => _ = self.calls.insert((call.batch_id, member), *call),
                Event::FundingClosed { batch_id } if stream == StreamId::NETWORK && is_checked => {
                    self.note_close(batch_id, ledger)
                }
                Event::Settled(statement) => {
                    statements.push(statement.open_statement(member).unwrap())
                }
                Event::BatchSettled(settled) => report = Some(settled),
                event => self.apply_event(member, event),
            }
            self.forget_parked_trades();
        }
        self.check_successors();
        if let Some(batch_id) = frozen_batch.filter(|_| is_checked) {
            self.check_calls(batch_id);
        }
        if let Some(report) = report {
            self.apply_statements(&statements, &report);
        }
        let mut balances = Nets::new();
        ledger
            .settlement()
            .for_each_balance(|member, asset, it| _ = balances.insert((member, asset), it.into()));
        self.balances.retain(|_, balance| *balance != 0);
        assert_eq!(balances, self.balances);
        assert_eq!(ledger.settlement().pending_trade_count(), self.pending.len() as u64);
        for number in self.pending.keys() {
            assert!(
                ledger.settlement().is_trade_pending(*number)
                    || ledger.admission().owns_trade(*number)
            );
        }
        assert!(!self.cancelled.iter().any(|number| ledger.admission().owns_trade(*number)));
    }

    fn apply_event(&mut self, member: MemberId, event: Event) {
        match event {
            Event::CounterpartySubmitted(SubmissionNotice {
                number,
                trade_id,
                terms,
                is_unmatched,
                optional_terms,
                ..
            }) => self.add_trade(
                terms.to_trade(member, number),
                (trade_id, optional_terms),
                terms.counterparty,
                is_unmatched,
            ),
            Event::TradeReceived { number, trade_id, terms, .. } => self.add_trade(
                terms.to_trade(member, number),
                (trade_id, Default::default()),
                terms.counterparty,
                false,
            ),
            Event::BatchDated { batch_id, business_day } => {
                self.closed_batches.extend((!business_day.is_open).then_some(batch_id))
            }
            Event::CancelledWithPredecessor { trade } => {
                let pending = self.pending.get_mut(&trade).unwrap();
                pending.is_cancelled = true;
                self.cancelled_roots.insert(pending.root.number);
                assert!(self.cancelled_roots.contains(&pending.predecessor.unwrap()));
            }
            Event::CancelledByRetirement { trade } => {
                let pending = self.pending.get_mut(&trade).unwrap();
                pending.is_cancelled = true;
                self.cancelled_roots.insert(pending.root.number);
            }
            Event::InstrumentsChanged { status: InstrumentStatus::Active, assets } => {
                self.blocked.retain(|asset, _| !assets.contains(asset))
            }
            Event::InstrumentsChanged { assets, .. } => assets.into_iter().for_each(|asset| {
                self.blocked.entry(asset).or_insert(self.last_frozen.next());
            }),
            Event::TradeSplit(split) if self.pending[&split.parent].trade.buyer == member => {
                self.split_trade(split)
            }
            Event::MatchChanged { trades, is_matched } => trades
                .iter()
                .for_each(|it| self.pending.get_mut(it).unwrap().is_unmatched = !is_matched),
            Event::CounterpartyInstruction { trade, instruction } => {
                let pending = self.pending.get_mut(&trade).unwrap();
                let party = pending.trade.to_terms(member).counterparty;
                match instruction {
                    Instruction::Hold => pending.holders.insert(party),
                    Instruction::Release => pending.holders.remove(&party),
                    Instruction::Cancel => pending.cancellers.insert(party),
                };
                let is_lone_cancellation = instruction == Instruction::Cancel
                    && pending.is_unmatched
                    && party == pending.submitter;
                pending.is_cancelled |= is_lone_cancellation || pending.cancellers.len() == 2;
                self.cancelled_roots.extend(pending.is_cancelled.then_some(pending.root.number));
            }
            Event::RulesActivated { .. } => _ = self.unavailable.insert(member),
            Event::AvailabilityChanged { member, is_available: false } => {
                _ = self.unavailable.insert(member)
            }
            Event::AvailabilityChanged { member, .. } => _ = self.unavailable.remove(&member),
            Event::Deposited(amounts) => amounts.iter().for_each(|it| {
                *self.balances.entry((member, it.asset)).or_default() += i128::from(it.amount)
            }),
            Event::Redeemed { member, withdrawal } => {
                *self.balances.entry((member, withdrawal.asset)).or_default() -=
                    i128::from(withdrawal.amount)
            }
            Event::CommandRecorded(recorded) => {
                match (recorded.command.decode_command(), recorded.outcome) {
                    (Ok(Command::AuthoriseBatch(it)), Outcome::Applied(_)) => {
                        _ = self.authorisations.insert((it.batch_id, member), it)
                    }
                    (
                        Ok(Command::ReportFundingEnabled { is_enabled: false }),
                        Outcome::Applied(_),
                    ) => self.authorisations.retain(|&(batch_id, party), _| {
                        party != member || batch_id <= self.last_closed
                    }),
                    _ => {}
                }
            }
            _ => {}
        }
    }

    fn add_trade(
        &mut self,
        trade: Trade,
        (trade_id, terms): (TradeId, OptionalTerms),
        submitter: MemberId,
        is_unmatched: bool,
    ) {
        let (holders, cancellers, is_cancelled, is_split, joined_batch) = Default::default();
        let predecessor = terms.after.map(|(_, id)| self.numbers[&(submitter, id.to_string())]);
        for party in [trade.buyer, trade.seller] {
            self.numbers.insert((party, trade_id.to_string()), trade.number);
        }
        let pending = PendingTrade {
            root: trade,
            terms,
            predecessor,
            is_split,
            trade,
            trade_id,
            submitter,
            is_unmatched,
            holders,
            cancellers,
            is_cancelled,
            joined_batch,
        };
        assert!(
            self.pending.insert(trade.number, pending).is_none()
                && !self.settled.contains(&trade.number)
        );
    }

    fn split_trade(&mut self, TradeSplit { parent, children }: TradeSplit) {
        let parent = self.pending.get_mut(&parent).unwrap();
        let template = PendingTrade { joined_batch: None, ..parent.clone() };
        (parent.is_cancelled, parent.is_split) = (true, true);
        let [first, second] = children.map(|child| child.to_trade(&template.trade));
        assert!(!template.is_cancelled && template.terms.allows_partial);
        assert_eq!(sum_trades([&first, &second]), sum_trades([&template.trade]));
        for trade in [first, second] {
            assert!(
                self.pending
                    .insert(trade.number, PendingTrade { trade, ..template.clone() })
                    .is_none()
            );
        }
    }

    fn check_successors(&self) {
        for pending in self.pending.values().filter(|pending| !pending.is_cancelled) {
            assert!(pending.predecessor.is_none_or(|it| !self.cancelled_roots.contains(&it)));
        }
    }

    fn is_eligible(unavailable: &BTreeSet<MemberId>, pending: &PendingTrade) -> bool {
        let is_available =
            [pending.trade.buyer, pending.trade.seller].iter().all(|it| !unavailable.contains(it));
        is_available && !pending.is_unmatched && pending.holders.is_empty() && !pending.is_cancelled
    }

    fn forget_parked_trades(&mut self) {
        for pending in
            self.pending.values_mut().filter(|it| !Self::is_eligible(&self.unavailable, it))
        {
            pending.joined_batch = None;
        }
    }

    /// Every eligible trade that is in no earlier batch joins, and the calls list and net exactly those.
    fn check_calls(&mut self, batch_id: BatchId) {
        self.last_frozen = batch_id;
        let unsplit = self.pending.values().filter(|it| !it.is_split);
        let pending_roots = BTreeSet::from_iter(unsplit.map(|it| it.root.number));
        for pending in self.pending.values_mut() {
            if Self::is_eligible(&self.unavailable, pending)
                && !self.closed_batches.contains(&batch_id)
                && !self.blocked.contains_key(&pending.trade.instrument)
                && pending.terms.settlement_date.is_none_or(|date| date <= self.due_date)
                && pending.predecessor.is_none_or(|root| !pending_roots.contains(&root))
            {
                pending.joined_batch.get_or_insert(batch_id);
            }
        }
        let is_joined = |pending: &PendingTrade| pending.joined_batch == Some(batch_id);
        let nets = sum_trades(self.pending.values().filter(|it| is_joined(it)).map(|it| &it.trade));
        for (&(_, member), call) in self.calls.range((batch_id, MemberId(0))..) {
            let own_nets = nets.iter().filter(|((party, _), _)| *party == member);
            let positions: Vec<_> =
                own_nets.map(|(&(_, asset), &net)| Position { asset, net }).collect();
            assert_eq!(call.positions, positions);
            let select_trades = |is_new: bool| {
                let own = self
                    .pending
                    .values()
                    .filter(|it| [it.trade.buyer, it.trade.seller].contains(&member));
                let selected = own.filter(|it| {
                    (it.trade.number.batch_id() == batch_id) == is_new && is_joined(it) != is_new
                });
                TradeNumberSet::from_iter(selected.map(|it| it.trade.number))
            };
            assert_eq!(call.retried, select_trades(false));
            assert_eq!(call.carried.clone().unwrap_or_default().withdrawn, select_trades(true));
        }
    }

    fn note_close(&mut self, batch_id: BatchId, ledger: &Ledger) {
        for pending in self.pending.values_mut() {
            let first_blocked = self.blocked.get(&pending.trade.instrument);
            pending.joined_batch.take_if(|_| first_blocked.is_some_and(|it| *it <= batch_id));
        }
        let candidates =
            self.pending.values().filter(|it| it.joined_batch.is_some_and(|id| id <= batch_id));
        let mut standing_caps = Nets::new();
        for (_, member) in self
            .calls
            .range((batch_id, MemberId(0))..(batch_id.next(), MemberId(0)))
            .map(|it| *it.0)
        {
            let holdings = ledger.settlement().get_account(member, Vec::new()).holdings;
            standing_caps
                .extend(holdings.iter().map(|it| ((member, it.asset), it.standing_cap.into())));
        }
        let candidates = candidates
            .filter(|_| !self.closed_batches.contains(&batch_id))
            .map(|pending| pending.trade)
            .collect();
        self.last_closed = batch_id;
        self.closed =
            Some(ClosedBatch { candidates, balances: self.balances.clone(), standing_caps });
    }

    fn apply_statements(&mut self, statements: &[Statement], report: &BatchReport) {
        let batch_id = report.certificate.result.batch_id;
        let (mut settled_counts, mut transfers) =
            (BTreeMap::<TradeNumber, u32>::new(), Nets::new());
        let mut cancelled = BTreeSet::new();
        for statement in statements {
            let member = statement.member;
            let rolled = statement
                .rolled
                .iter()
                .flat_map(|(reason, it)| it.iter().map(|number| (number, *reason)));
            let rolled: BTreeMap<_, _> = rolled.collect();
            self.reasons.extend(rolled.iter().map(|(number, reason)| ((*number, member), *reason)));
            let own = self
                .pending
                .values()
                .filter(|it| [it.trade.buyer, it.trade.seller].contains(&member));
            let accepted =
                own.map(|it| it.trade.number).filter(|number| number.batch_id() == batch_id);
            for number in
                accepted.chain(statement.retried.iter()).filter(|it| !rolled.contains_key(it))
            {
                *settled_counts.entry(number).or_default() += 1;
            }
            cancelled.extend(statement.cancelled.iter());
            for transfer in &statement.transfers {
                *transfers.entry((member, transfer.asset)).or_default() +=
                    i128::from(transfer.amount);
            }
        }
        assert!(
            settled_counts.values().all(|count| *count == 2),
            "the parties are told different outcomes"
        );
        let settled: Vec<_> =
            settled_counts.keys().map(|it| self.pending.remove(it).unwrap().trade).collect();
        assert_eq!(transfers, sum_trades(&settled));
        assert!(cancelled.iter().all(|number| self.pending.remove(number).unwrap().is_cancelled));
        self.settled.extend(settled_counts.keys());
        self.cancelled.extend(cancelled);
        transfers
            .iter()
            .for_each(|(position, net)| *self.balances.entry(*position).or_default() += net);

        for statement in statements {
            let mut summary = BacklogSummary::default();
            let own = self
                .pending
                .values()
                .filter(|it| [it.trade.buyer, it.trade.seller].contains(&statement.member));
            own.filter(|it| it.trade.number.batch_id() <= batch_id)
                .for_each(|it| summary.add_trade(it.trade.number, 1));
            assert_eq!(statement.extension.backlog, summary);
        }
        if let Some(closed) = self.closed.take() {
            self.check_selection(batch_id, &closed, &settled, statements);
        }
    }

    /// Only candidates settle, every debit is covered, and no candidate rolls that the remaining cover pays for.
    fn check_selection(
        &self,
        batch_id: BatchId,
        closed: &ClosedBatch,
        settled: &[Trade],
        statements: &[Statement],
    ) {
        assert!(settled.iter().all(|trade| closed.candidates.contains(trade)));
        let nets = sum_trades(settled);
        let compute_slack = |member: MemberId, asset: AssetId| {
            let batch_cap = self.authorisations.get(&(batch_id, member)).map_or(0, |it| {
                let delivery_cap = it.delivery_caps.iter().find(|cap| cap.asset == asset);
                if asset == AssetId::CASH {
                    it.cash_cap
                } else {
                    delivery_cap.map_or(u64::MAX, |cap| cap.amount)
                }
            });
            let draws = statements[member.to_index()]
                .standing_draws
                .iter()
                .filter(|draw| draw.asset == asset);
            let standing_cap = get_amount(&closed.standing_caps, member, asset)
                + draws.map(|it| i128::from(it.amount)).sum::<i128>();
            get_amount(&closed.balances, member, asset).min(i128::from(batch_cap) + standing_cap)
                + get_amount(&nets, member, asset)
        };
        assert!(nets.keys().all(|&(member, asset)| compute_slack(member, asset) >= 0));
        for trade in closed.candidates.iter().filter(|trade| !settled.contains(trade)) {
            let has_answered = |member| self.authorisations.contains_key(&(batch_id, member));
            let is_payable = compute_slack(trade.buyer, AssetId::CASH) >= trade.amount.into()
                && compute_slack(trade.seller, trade.instrument) >= trade.quantity.into();
            assert!(
                !(is_payable && has_answered(trade.buyer) && has_answered(trade.seller)),
                "{trade:?} rolls"
            );
        }
    }
}
