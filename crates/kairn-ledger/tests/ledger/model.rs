//! A naive model that folds the event streams, and checks the promises of the ledger against them.
//! It shares no code with netting or the ledger.

use std::collections::{BTreeMap, BTreeSet};

use kairn_ledger::Ledger;
use kairn_protocol::*;

use crate::exclusion_model::{check_size_counts, compute_exclusions};

type Amounts = BTreeMap<(MemberId, AssetId), i128>;

/// What the model knew when a batch's funding closed.
#[derive(Clone, Default)]
struct Closing {
    balances: Amounts,
    standing_caps: Amounts,
    withheld: BTreeSet<TradeNumber>,
    is_readmission_enabled: bool,
}

#[derive(Clone)]
pub struct Model {
    chain: CertificateChain,
    balances: Amounts,
    standing_caps: Amounts,
    movements_digests: BTreeMap<MemberId, Digest>,
    closed_movements_digests: BTreeMap<MemberId, Digest>,
    authorisations: BTreeMap<(BatchId, MemberId), BatchAuthorisation>,
    closing: Option<Closing>,
    /// Set from a `PermissionsReset` until settlement resumes.
    is_recovering: bool,
    /// The members that have not turned funding on since a loss of data.
    recovering_members: BTreeSet<MemberId>,
    /// The rows that a member submitted during its recovery, and that lacked an agreement or a reinstatement.
    postponed_rows: BTreeSet<(TradeDate, String, MemberId)>,
    /// The ids that a member has withdrawn before the ledger accepted them.
    withdrawn_ids: BTreeSet<(TradeDate, TradeKey, MemberId)>,
    /// Members whose caps were all revoked while a batch was closed.
    recovered: BTreeSet<MemberId>,
    suspended: BTreeSet<MemberId>,
    holds: BTreeSet<(TradeNumber, MemberId)>,
    cancellations: BTreeSet<(TradeNumber, MemberId)>,
    trade_ids: BTreeSet<(TradeDate, String, MemberId)>,
    /// As `(grantor, submitter)`.
    matched_agreements: BTreeSet<(MemberId, MemberId)>,
    /// The party that has yet to submit each trade. It follows the commands, not `MatchChanged`.
    unmatched: BTreeMap<TradeNumber, MemberId>,
    /// The unmatched trades according to `MatchChanged`, for each party.
    announced_unmatched: BTreeSet<(TradeNumber, MemberId)>,
    /// The party that did not submit each trade first.
    receivers: BTreeMap<TradeNumber, MemberId>,
    rules_version: u32,
    applied_keys: BTreeSet<(Principal, Digest)>,
    node_epochs: BTreeMap<Principal, NodeEpoch>,
    credited_references: BTreeSet<(Principal, String)>,
    stopped: BTreeSet<MemberId>,
    manual_authorisations: BTreeSet<(BatchId, MemberId)>,
    /// The last applied sequence, by signer and by the name of a setting.
    setting_sequences: BTreeMap<(Principal, String), u64>,
    batches: BTreeMap<BatchId, BTreeSet<TradeNumber>>,
    carried: BTreeSet<TradeNumber>,
    pub pending: BTreeMap<TradeNumber, Trade>,
    pub calls: BTreeMap<(BatchId, MemberId), FundingCall>,
    /// Each member's last statement.
    pub statements: BTreeMap<MemberId, Statement>,
}

pub fn compute_nets<'a>(trades: impl Iterator<Item = &'a Trade>) -> Amounts {
    let mut nets = Amounts::new();
    for trade in trades {
        for (member, sign) in [(trade.buyer, 1), (trade.seller, -1)] {
            *nets.entry((member, trade.instrument)).or_default() +=
                sign * i128::from(trade.quantity);
            *nets.entry((member, AssetId::CASH)).or_default() -= sign * i128::from(trade.amount);
        }
    }
    nets.retain(|_, net| *net != 0);
    nets
}

fn get_amount(amounts: &Amounts, member: MemberId, asset: AssetId) -> i128 {
    amounts.get(&(member, asset)).copied().unwrap_or(0)
}

impl Model {
    pub fn new(genesis: &Genesis) -> Self {
        Self {
            chain: CertificateChain::new(genesis),
            balances: Amounts::new(),
            standing_caps: Amounts::new(),
            movements_digests: BTreeMap::new(),
            closed_movements_digests: BTreeMap::new(),
            authorisations: BTreeMap::new(),
            closing: None,
            recovered: BTreeSet::new(),
            suspended: BTreeSet::new(),
            holds: BTreeSet::new(),
            cancellations: BTreeSet::new(),
            trade_ids: BTreeSet::new(),
            matched_agreements: BTreeSet::new(),
            is_recovering: false,
            recovering_members: BTreeSet::new(),
            postponed_rows: BTreeSet::new(),
            withdrawn_ids: BTreeSet::new(),
            unmatched: BTreeMap::new(),
            announced_unmatched: BTreeSet::new(),
            receivers: BTreeMap::new(),
            rules_version: genesis.rules_version,
            applied_keys: BTreeSet::new(),
            node_epochs: BTreeMap::new(),
            credited_references: BTreeSet::new(),
            stopped: BTreeSet::new(),
            manual_authorisations: BTreeSet::new(),
            setting_sequences: BTreeMap::new(),
            batches: BTreeMap::new(),
            carried: BTreeSet::new(),
            pending: BTreeMap::new(),
            calls: BTreeMap::new(),
            statements: BTreeMap::new(),
        }
    }

    /// Folds the events of the ledger's last entry, then compares the model with the ledger.
    pub fn check_entry(&mut self, ledger: &Ledger) {
        let mut frozen_batch = None;
        for (stream, bytes) in ledger.events().iter() {
            let member = MemberId(stream.0.wrapping_sub(1) as u16);
            match decode(bytes).unwrap() {
                Event::BatchFrozen { batch_id, .. } => frozen_batch = Some(batch_id),
                Event::FundingClosed { .. } if stream == StreamId::NETWORK => {
                    self.close_funding(ledger)
                }
                Event::BatchSettled(report) => self.check_settlement(&report),
                Event::CommandRecorded(record) => {
                    assert_eq!(stream, record.command.signer.stream_id());
                    self.record_command(member, *record);
                }
                event => self.record_member_event(member, event),
            }
        }
        if let Some(batch_id) = frozen_batch {
            self.check_freeze(batch_id);
        }
        let mut balances = Amounts::new();
        ledger.settlement().for_each_balance(|member, asset, amount| {
            balances.insert((member, asset), amount.into());
        });
        self.balances.retain(|_, balance| *balance != 0);
        assert_eq!(balances, self.balances, "the register differs from the events");
        assert_eq!(ledger.settlement().pending_trade_count(), self.pending.len() as u64);
        if self.closing.is_none() {
            for (&(member, asset), cap) in &self.standing_caps {
                let holdings = ledger.settlement().get_account(member, Vec::new()).holdings;
                let holding = holdings.iter().find(|holding| holding.asset == asset);
                assert_eq!(*cap, holding.map_or(0, |holding| holding.standing_cap).into());
            }
        }
    }

    fn record_member_event(&mut self, member: MemberId, event: Event) {
        match event {
            Event::TradeReceived { number, trade_date, trade_id, terms } => {
                for party in [member, terms.counterparty] {
                    let id = (trade_date, trade_id.to_string(), party);
                    let key = (trade_date, trade_id.compute_key(), party);
                    assert!(!self.withdrawn_ids.contains(&key), "accepted a withdrawn id");
                    assert!(self.trade_ids.insert(id), "accepted twice");
                }
                self.receivers.insert(number, member);
                if self.is_recovering
                    || self.recovering_members.contains(&terms.counterparty)
                    || self.postponed_rows.contains(&(
                        trade_date,
                        trade_id.to_string(),
                        terms.counterparty,
                    ))
                    || self.matched_agreements.contains(&(member, terms.counterparty))
                {
                    self.unmatched.insert(number, member);
                }
                assert!(self.pending.insert(number, terms.to_trade(member, number)).is_none());
            }
            Event::MatchChanged { trades, is_matched: true } => {
                assert!(
                    trades.iter().all(|trade| self.announced_unmatched.remove(&(*trade, member)))
                );
            }
            Event::MatchChanged { trades, is_matched: false } => {
                assert!(
                    trades.iter().all(|trade| self.announced_unmatched.insert((*trade, member)))
                );
            }
            Event::ConflictHeld { trade } => {
                assert_eq!(self.receivers[&trade], member, "a conflict held an own submission");
                self.holds.insert((trade, member));
            }
            Event::IdHoldApplied { trade } => _ = self.holds.insert((trade, member)),
            Event::PermissionsReset => {
                self.is_recovering = true;
                self.recovering_members.insert(member);
                let submitters = (0..limits::MAX_MEMBERS as u16).map(MemberId);
                self.matched_agreements.extend(submitters.map(|submitter| (member, submitter)));
                let stop = Command::ReportFundingEnabled { is_enabled: false };
                self.record_funding_switch(member, &stop, false);
                self.revoke_authorisations(member);
            }
            Event::PauseChanged { is_paused } => self.is_recovering &= is_paused,
            Event::RulesActivated { version } => self.rules_version = version,
            Event::Deposited(amounts) => self.record_movements(member, true, &amounts),
            Event::SuspensionChanged { is_suspended: true } => _ = self.suspended.insert(member),
            Event::SuspensionChanged { is_suspended: false } => _ = self.suspended.remove(&member),
            Event::FundingCalled(call) => {
                assert!(
                    self.calls.insert((call.batch_id, member), *call).is_none(),
                    "frozen twice"
                );
            }
            Event::Settled(certified) => {
                self.chain.verify_next(&certified.certificate).expect("an invalid certificate");
                self.statements.insert(member, certified.open_statement(member).unwrap());
            }
            _ => {}
        }
    }

    fn record_movements(&mut self, member: MemberId, is_deposit: bool, movements: &[AssetAmount]) {
        for movement in movements {
            let balance = self.balances.entry((member, movement.asset)).or_default();
            *balance += i128::from(movement.amount) * if is_deposit { 1 } else { -1 };
        }
        let digest = self.movements_digests.entry(member).or_insert(Digest::ZERO);
        *digest = extend_movements_digest(*digest, is_deposit, movements);
    }

    fn record_command(&mut self, member: MemberId, record: RecordedCommand) {
        let Outcome::Applied(receipt) = record.outcome else { return };
        let (command, request_key) = record.command.decode_payload().unwrap();
        let signer = record.command.signer;
        if self.rules_version >= crate::network::RULES_4 {
            self.check_order(signer, record.command.sequence, &command);
            assert!(
                request_key.is_none_or(|it| self.applied_keys.insert((signer, it.key))),
                "a key applied twice"
            );
            self.record_funding_switch(member, &command, request_key.is_some());
        }
        if let (Command::SubmitTrades(group), Receipt::Trades(acks)) = (&command, &receipt) {
            let adds_no_trade = record.command.decode_parts().unwrap().adds_no_trade;
            self.record_withdrawn_ids(member, group, acks, adds_no_trade);
        }
        self.record_matching(member, &command, &receipt);
        match (command, receipt) {
            (Command::DepositOnce(rows), Receipt::Deposits { duplicate_rows }) => {
                for (index, row) in (0..).zip(rows) {
                    let is_new = self.credited_references.insert((signer, row.reference));
                    assert_ne!(is_new, duplicate_rows.contains(&index), "not credited once");
                }
            }
            (Command::Withdraw(withdrawal), _) => {
                self.record_movements(member, false, &[withdrawal])
            }
            (Command::Authorise(increments), _) => {
                for AssetAmount { asset, amount } in increments {
                    *self.standing_caps.entry((member, asset)).or_default() += i128::from(amount);
                }
            }
            (Command::Revoke { asset }, Receipt::Revoked { amount }) => {
                *self.standing_caps.entry((member, asset)).or_default() -= i128::from(amount);
            }
            (Command::ReportFundingEnabled { is_enabled: true } | Command::FinishRecovery, _) => {
                self.recovering_members.remove(&member);
            }
            (Command::RecoverKey { .. }, _) => self.revoke_authorisations(member),
            (Command::AuthoriseBatch(authorisation), _) => {
                self.authorisations.insert((authorisation.batch_id, member), authorisation);
            }
            (
                Command::InstructId { instruction: Instruction::Cancel, id: (date, key) },
                Receipt::IdInstruction { is_applied: true, .. },
            ) => _ = self.withdrawn_ids.insert((date, key, member)),
            (Command::Hold { trade }, _) => _ = self.holds.insert((trade, member)),
            (Command::Release { trade }, _) => _ = self.holds.remove(&(trade, member)),
            (Command::Cancel { trade }, _) => _ = self.cancellations.insert((trade, member)),
            _ => {}
        }
    }

    fn revoke_authorisations(&mut self, member: MemberId) {
        self.standing_caps.retain(|(owner, _), _| *owner != member);
        let closed_batch = self.closing.as_ref().map(|_| self.chain.batch_id.next());
        self.authorisations.retain(|key, _| key.1 != member || Some(key.0) == closed_batch);
        self.recovered.extend(closed_batch.map(|_| member));
    }

    fn check_order(&mut self, signer: Principal, sequence: u64, command: &Command) {
        let epoch = self.node_epochs.entry(signer).or_default();
        epoch.0 += u32::from(matches!(command, Command::ClaimEpoch { .. }));
        assert_eq!(NodeEpoch::from_sequence(sequence), *epoch, "not the active epoch");
        let settings = match command {
            Command::Hold { trade } | Command::Release { trade } => vec![format!("hold {trade}")],
            Command::AuthoriseBatch(it) => vec![format!("cap {}", it.batch_id)],
            Command::SetAgreements(list) => {
                list.iter().map(|it| format!("agreement {}", it.submitter)).collect()
            }
            Command::SetSuspended { member, .. } => vec![format!("suspension {member}")],
            Command::ReportFundingEnabled { .. }
            | Command::SetPaused { .. }
            | Command::SetParameters(_)
            | Command::SetSchedule { .. } => vec![format!("{:?}", std::mem::discriminant(command))],
            _ => Vec::new(),
        };
        for setting in settings {
            let previous = self.setting_sequences.insert((signer, setting), sequence);
            assert!(previous <= Some(sequence), "a lower sequence overrode a higher one");
        }
    }

    fn record_funding_switch(&mut self, member: MemberId, command: &Command, has_key: bool) {
        match command {
            Command::ReportFundingEnabled { is_enabled: true } => _ = self.stopped.remove(&member),
            Command::ReportFundingEnabled { is_enabled: false } => {
                self.stopped.insert(member);
                let closed_batch = self.closing.as_ref().map(|_| self.chain.batch_id.next());
                self.authorisations.retain(|key, _| {
                    key.1 != member
                        || Some(key.0) == closed_batch
                        || self.manual_authorisations.contains(key)
                });
            }
            Command::AuthoriseBatch(it) if has_key => {
                _ = self.manual_authorisations.insert((it.batch_id, member))
            }
            Command::AuthoriseBatch(it) => {
                assert!(!self.stopped.contains(&member), "authorised after a stop");
                self.manual_authorisations.remove(&(it.batch_id, member));
            }
            _ => {}
        }
    }

    fn record_withdrawn_ids(
        &mut self,
        member: MemberId,
        group: &TradeGroup,
        acks: &TradeAcks,
        adds_no_trade: bool,
    ) {
        for (row, ack) in group.iter_rows().flatten().zip(acks.iter()) {
            let is_accepted = matches!(ack, TradeAck::Accepted(_));
            assert!(!(adds_no_trade && is_accepted), "a group with adds_no_trade added a trade");
            if ack == TradeAck::Rejected(TradeRejection::Withdrawn) {
                let trade_id = TradeId::from_parts(&group.id_prefix, row.id_suffix).unwrap();
                let ids = [member, row.terms.counterparty]
                    .map(|party| (group.trade_date, trade_id.compute_key(), party));
                let own_id = (group.trade_date, trade_id.to_string(), member);
                assert!(!self.trade_ids.contains(&own_id), "withdrew an accepted trade");
                self.withdrawn_ids.extend(adds_no_trade.then_some(ids[0]));
                assert!(ids.iter().any(|id| self.withdrawn_ids.contains(id)), "not withdrawn");
            }
        }
    }

    fn record_matching(&mut self, member: MemberId, command: &Command, receipt: &Receipt) {
        if let (Command::SubmitTrades(group), Receipt::Trades(acks)) = (command, receipt)
            && (self.is_recovering || self.recovering_members.contains(&member))
        {
            use TradeRejection::{AgreementLimitExceeded, MemberSuspended, NoAgreement};
            for (row, ack) in group.iter_rows().flatten().zip(acks.iter()) {
                if let TradeAck::Rejected(NoAgreement | AgreementLimitExceeded | MemberSuspended) =
                    ack
                {
                    let trade_id = TradeId::from_parts(&group.id_prefix, row.id_suffix).unwrap();
                    self.postponed_rows.insert((group.trade_date, trade_id.to_string(), member));
                }
            }
        }
        match (command, receipt) {
            (Command::SetAgreements(agreements), _) => {
                for Agreement { submitter, limit } in agreements {
                    match limit.get_mode() {
                        Some(AgreementMode::Matched) => {
                            self.matched_agreements.insert((member, *submitter))
                        }
                        _ => self.matched_agreements.remove(&(member, *submitter)),
                    };
                }
            }
            (_, Receipt::Trades(acks)) => self.unmatched.retain(|number, awaited| {
                *awaited != member || acks.iter().all(|ack| ack != TradeAck::Duplicate(*number))
            }),
            (Command::RequireMatch { trades }, _) => {
                let received = trades.iter().filter(|it| self.receivers.get(it) == Some(&member));
                self.unmatched.extend(received.map(|number| (*number, member)));
            }
            (Command::Cancel { trade }, _) => {
                self.cancellations
                    .extend(self.unmatched.get(trade).map(|awaited| (*trade, *awaited)));
            }
            _ => {}
        }
    }

    pub fn list_held_trades(&self, member: MemberId) -> Vec<TradeNumber> {
        self.holds.iter().filter(|hold| hold.1 == member).map(|hold| hold.0).collect()
    }

    fn is_cancelled(&self, trade: &Trade) -> bool {
        [trade.buyer, trade.seller]
            .iter()
            .all(|party| self.cancellations.contains(&(trade.number, *party)))
    }

    fn is_withheld(&self, trade: &Trade) -> bool {
        let is_stopped_by =
            |party| self.suspended.contains(&party) || self.holds.contains(&(trade.number, party));
        is_stopped_by(trade.buyer)
            || is_stopped_by(trade.seller)
            || self.is_cancelled(trade)
            || self.unmatched.contains_key(&trade.number)
    }

    fn check_freeze(&mut self, batch_id: BatchId) {
        let calls: Vec<_> = self.calls.iter().filter(|(key, _)| key.0 == batch_id).collect();
        let mut numbers: BTreeSet<_> =
            calls.iter().flat_map(|(_, call)| call.retried.iter()).collect();
        let carried: Vec<_> = calls.iter().filter_map(|(_, call)| call.carried.as_ref()).collect();
        if !carried.is_empty() {
            self.carried.append(&mut numbers);
            for number in carried.iter().flat_map(|it| it.withdrawn.iter()) {
                self.carried.remove(&number);
            }
            numbers = self.carried.clone();
        }
        let first_listed =
            TradeNumber::new(if carried.is_empty() { BatchId(0) } else { batch_id }, 0);
        assert!(!numbers.iter().any(|number| self.is_withheld(&self.pending[number])));
        numbers.extend(self.pending.keys().filter(|number| number.batch_id() == batch_id));
        assert!(self.batches.values().all(|other| other.is_disjoint(&numbers)), "in two batches");
        let positions = calls.iter().flat_map(|((_, member), call)| {
            call.positions.iter().map(|position| ((*member, position.asset), position.net))
        });
        assert_eq!(
            compute_nets(numbers.range(first_listed..).map(|number| &self.pending[number])),
            positions.collect()
        );
        self.batches.insert(batch_id, numbers);
    }

    fn close_funding(&mut self, ledger: &Ledger) {
        self.closed_movements_digests = self.movements_digests.clone();
        let withheld = self.pending.values().filter(|trade| self.is_withheld(trade));
        self.closing = Some(Closing {
            balances: self.balances.clone(),
            standing_caps: self.standing_caps.clone(),
            is_readmission_enabled: ledger
                .admission()
                .directory()
                .parameters()
                .is_readmission_enabled,
            withheld: withheld.map(|trade| trade.number).collect(),
        });
    }

    fn check_settlement(&mut self, report: &BatchReport) {
        self.chain = self.chain.verify_next(&report.certificate).expect("an invalid certificate");
        let batch_id = self.chain.batch_id;
        let closing = self.closing.take().unwrap();
        let numbers = self.batches.remove(&batch_id).unwrap();
        let statements: Vec<_> = self.statements.values().cloned().collect();

        let (mut rolled, mut cancelled) = (BTreeSet::new(), BTreeSet::new());
        for statement in &statements {
            let listed = statement.rolled.iter().flat_map(|(_, numbers)| numbers.iter());
            rolled.extend(listed.map(|number| (number, statement.member)));
            cancelled.extend(statement.cancelled.iter().map(|number| (number, statement.member)));
        }
        let mut rolled = self.list_bilateral_trades(&rolled);
        let retried =
            statements.iter().flat_map(|it| it.retried.iter().map(|number| (number, it.member)));
        let retried = self.list_bilateral_trades(&retried.collect());
        assert!(retried.is_subset(&numbers));
        rolled.extend(numbers.difference(&retried).filter(|number| number.batch_id() < batch_id));
        let trades: Vec<_> = numbers.iter().map(|number| self.pending[number]).collect();
        check_size_counts(&trades, &report.counts);

        assert!(rolled.is_subset(&numbers));
        for number in self.list_bilateral_trades(&cancelled) {
            let trade = self.pending.remove(&number).unwrap();
            assert!(self.is_cancelled(&trade) && !numbers.contains(&number));
        }
        let settled =
            numbers.difference(&rolled).map(|number| self.pending.remove(number).unwrap());
        let settled: Vec<_> = settled.collect();
        assert!(!settled.iter().any(|trade| closing.withheld.contains(&trade.number)));
        let backlog_count =
            self.pending.keys().filter(|number| number.batch_id() <= batch_id).count();
        assert_eq!(report.counts.settled_count, settled.len() as u64);
        assert_eq!(report.counts.backlog_count, backlog_count as u64);

        let nets = compute_nets(settled.iter());
        statements.iter().for_each(|statement| self.book_statement(statement, &nets, &closing));
        self.check_covered_trades_settle(trades, &rolled, report, &closing);
        self.recovered.clear();
        self.carried.retain(|number| self.pending.contains_key(number));
        self.unmatched.retain(|number, _| self.pending.contains_key(number));
        self.announced_unmatched.retain(|(number, _)| self.pending.contains_key(number));
        let announced = self.list_bilateral_trades(&self.announced_unmatched);
        assert!(announced.iter().eq(self.unmatched.keys()), "the events miss a change of matching");
    }

    fn check_covered_trades_settle(
        &self,
        mut trades: Vec<Trade>,
        rolled: &BTreeSet<TradeNumber>,
        report: &BatchReport,
        closing: &Closing,
    ) {
        let result = &report.certificate.result;
        let get_cover = |member, asset| {
            let cap = i128::from(self.get_batch_cap(result.batch_id, member, asset))
                + get_amount(&closing.standing_caps, member, asset);
            cap.min(get_amount(&closing.balances, member, asset))
        };
        trades.retain(|trade| !closing.withheld.contains(&trade.number));
        let rounds = compute_exclusions(&trades, get_cover);
        assert_eq!(rounds, report.exclusions.iter().map(|it| (it.member, it.round)).collect());
        let nets = compute_nets(trades.iter().filter(|trade| !rolled.contains(&trade.number)));
        let can_pay = |member, asset, size: u64| {
            get_cover(member, asset) + get_amount(&nets, member, asset) >= size.into()
        };
        for trade in trades.iter().filter(|trade| rolled.contains(&trade.number)) {
            assert!(rounds.contains_key(&trade.buyer) || rounds.contains_key(&trade.seller));
            let is_covered = can_pay(trade.buyer, AssetId::CASH, trade.amount)
                && can_pay(trade.seller, trade.instrument, trade.quantity);
            assert!(
                !(is_covered
                    && closing.is_readmission_enabled
                    && result.rules_version >= crate::network::RULES_4),
                "{trade:?} is covered"
            );
        }
    }

    fn get_batch_cap(&self, batch_id: BatchId, member: MemberId, asset: AssetId) -> u64 {
        self.authorisations.get(&(batch_id, member)).map_or(0, |authorisation| {
            let exception = authorisation.delivery_caps.iter().find(|cap| cap.asset == asset);
            let delivery_cap = exception.map_or(u64::MAX, |cap| cap.amount);
            if asset == AssetId::CASH { authorisation.cash_cap } else { delivery_cap }
        })
    }

    /// Checks that exactly the two parties of each trade list it.
    fn list_bilateral_trades(
        &self,
        listings: &BTreeSet<(TradeNumber, MemberId)>,
    ) -> BTreeSet<TradeNumber> {
        let trades = listings.iter().map(|(number, _)| self.pending[number]);
        let expected =
            trades.flat_map(|trade| [(trade.number, trade.buyer), (trade.number, trade.seller)]);
        assert_eq!(*listings, expected.collect());
        listings.iter().map(|(number, _)| *number).collect()
    }

    fn book_statement(&mut self, statement: &Statement, nets: &Amounts, closing: &Closing) {
        let member = statement.member;
        let digest = self.closed_movements_digests.get(&member).unwrap_or(&Digest::ZERO);
        assert_eq!(statement.movements_digest, *digest);
        let mut transferred = Amounts::new();
        for transfer in &statement.transfers {
            *transferred.entry((member, transfer.asset)).or_default() +=
                i128::from(transfer.amount);
        }
        assert!(transferred.iter().eq(nets.iter().filter(|(key, _)| key.0 == member)));

        let (mut balances, mut draws) = (Vec::new(), Vec::new());
        for (&(_, asset), net) in &transferred {
            let balance = self.balances.entry((member, asset)).or_default();
            *balance += net;
            assert!(*balance >= 0, "member {member} is overdrawn in asset {asset}");
            let amount = (get_amount(&closing.balances, member, asset) + net).try_into().unwrap();
            balances.push(AssetAmount { asset, amount });
            let batch_cap = self.get_batch_cap(statement.batch_id, member, asset);
            let draw = -net - i128::from(batch_cap);
            if draw > 0 {
                assert!(draw <= get_amount(&closing.standing_caps, member, asset), "unauthorised");
                draws.push(AssetAmount { asset, amount: draw as u64 });
                if !self.recovered.contains(&member) {
                    let cap = self.standing_caps.entry((member, asset)).or_default();
                    *cap -= draw;
                    assert!(*cap >= 0, "member {member} both revoked and spent a cap");
                }
            }
        }
        assert_eq!((&statement.balances, &statement.standing_draws), (&balances, &draws));
    }
}

#[cfg(test)]
mod tests {
    use crate::network::*;

    fn freeze_one_trade() -> Network {
        let mut network = Network::new(2, 1);
        network.fund(ALICE, CASH, 100);
        network.fund(BOB, BOND, 1);
        network.trade(ALICE, build_purchase(BOB, BOND, 1, 100));
        assert!(network.freeze());
        network
    }

    #[test]
    #[should_panic(expected = "unauthorised")]
    fn detects_a_debit_without_authorisation() {
        let mut network = freeze_one_trade();
        network.model.standing_caps.clear();
        network.finish_batch();
    }

    #[test]
    #[should_panic(expected = "closing.withheld")]
    fn detects_an_unmatched_trade_that_settles() {
        let mut network = freeze_one_trade();
        network.model.unmatched = network.model.receivers.clone();
        network.finish_batch();
    }

    #[test]
    #[should_panic(expected = "accepted a withdrawn id")]
    fn detects_the_acceptance_of_a_withdrawn_id() {
        let mut network = Network::new(2, 1);
        network.model.withdrawn_ids.insert((
            TODAY,
            kairn_protocol::TradeId::new(b"T1").unwrap().compute_key(),
            BOB,
        ));
        network.send(ALICE, build_group(TODAY, &[("T1", build_purchase(BOB, BOND, 1, 100))]));
    }

    #[test]
    #[should_panic(expected = "a key applied twice")]
    fn detects_a_request_that_applies_twice() {
        let mut network = Network::with_rules(3, 1, 1);
        network.model.rules_version = 4;
        for _ in 0..2 {
            network.send_with_key(ALICE, "key", &kairn_protocol::Command::ReportReady);
        }
    }

    #[test]
    #[should_panic(expected = "the register differs")]
    fn detects_a_wrong_balance() {
        let mut network = freeze_one_trade();
        network.model.balances.insert((BOB, CASH), 1);
        network.finish_batch();
    }
}
