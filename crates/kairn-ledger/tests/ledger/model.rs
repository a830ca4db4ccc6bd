//! A naive model that folds the event streams, and checks the promises of the ledger against them.
//! It shares no code with netting or the ledger.

use std::collections::{BTreeMap, BTreeSet};

use kairn_ledger::Ledger;
use kairn_protocol::*;

type Amounts = BTreeMap<(MemberId, AssetId), i128>;

/// What the model knew when a batch's funding closed.
#[derive(Clone, Default)]
struct Closing {
    balances: Amounts,
    standing_caps: Amounts,
    withheld: BTreeSet<TradeNumber>,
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
    /// Members whose recovery key revoked their caps while a batch was closed.
    recovered: BTreeSet<MemberId>,
    suspended: BTreeSet<MemberId>,
    holds: BTreeSet<(TradeNumber, MemberId)>,
    cancellations: BTreeSet<(TradeNumber, MemberId)>,
    trade_ids: BTreeSet<(TradeDate, String)>,
    batches: BTreeMap<BatchId, BTreeSet<TradeNumber>>,
    pub pending: BTreeMap<TradeNumber, Trade>,
    pub calls: BTreeMap<(BatchId, MemberId), FundingCall>,
    /// Each member's last statement.
    pub statements: BTreeMap<MemberId, Statement>,
}

fn compute_nets<'a>(trades: impl Iterator<Item = &'a Trade>) -> Amounts {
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
            batches: BTreeMap::new(),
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
                Event::FundingClosed { .. } if stream == StreamId::NETWORK => self.close_funding(),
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
                assert!(
                    self.trade_ids.insert((trade_date, trade_id.to_string())),
                    "accepted twice"
                );
                assert!(self.pending.insert(number, terms.to_trade(member, number)).is_none());
            }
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
        match (record.command.decode_command().unwrap(), receipt) {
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
            (Command::RecoverKey { .. }, _) => {
                self.standing_caps.retain(|(owner, _), _| *owner != member);
                let closed_batch = self.closing.as_ref().map(|_| self.chain.batch_id.next());
                self.authorisations.retain(|key, _| key.1 != member || Some(key.0) == closed_batch);
                self.recovered.extend(closed_batch.map(|_| member));
            }
            (Command::AuthoriseBatch(authorisation), _) => {
                self.authorisations.insert((authorisation.batch_id, member), authorisation);
            }
            (Command::Hold { trade }, _) => _ = self.holds.insert((trade, member)),
            (Command::Release { trade }, _) => _ = self.holds.remove(&(trade, member)),
            (Command::Cancel { trade }, _) => _ = self.cancellations.insert((trade, member)),
            _ => {}
        }
    }

    fn is_cancelled(&self, trade: &Trade) -> bool {
        [trade.buyer, trade.seller]
            .iter()
            .all(|party| self.cancellations.contains(&(trade.number, *party)))
    }

    fn is_withheld(&self, trade: &Trade) -> bool {
        let is_stopped_by =
            |party| self.suspended.contains(&party) || self.holds.contains(&(trade.number, party));
        is_stopped_by(trade.buyer) || is_stopped_by(trade.seller) || self.is_cancelled(trade)
    }

    fn check_freeze(&mut self, batch_id: BatchId) {
        let calls: Vec<_> = self.calls.iter().filter(|(key, _)| key.0 == batch_id).collect();
        let mut numbers: BTreeSet<_> =
            calls.iter().flat_map(|(_, call)| call.retried.iter()).collect();
        assert!(!numbers.iter().any(|number| self.is_withheld(&self.pending[number])));
        numbers.extend(self.pending.keys().filter(|number| number.batch_id() == batch_id));
        assert!(self.batches.values().all(|other| other.is_disjoint(&numbers)), "in two batches");
        let positions = calls.iter().flat_map(|((_, member), call)| {
            call.positions.iter().map(|position| ((*member, position.asset), position.net))
        });
        assert_eq!(
            compute_nets(numbers.iter().map(|number| &self.pending[number])),
            positions.collect()
        );
        self.batches.insert(batch_id, numbers);
    }

    fn close_funding(&mut self) {
        self.closed_movements_digests = self.movements_digests.clone();
        let withheld = self.pending.values().filter(|trade| self.is_withheld(trade));
        self.closing = Some(Closing {
            balances: self.balances.clone(),
            standing_caps: self.standing_caps.clone(),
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
        let rolled = self.list_bilateral_trades(&rolled);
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
        self.recovered.clear();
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

        let authorisation = self.authorisations.get(&(statement.batch_id, member));
        let (mut balances, mut draws) = (Vec::new(), Vec::new());
        for (&(_, asset), net) in &transferred {
            let balance = self.balances.entry((member, asset)).or_default();
            *balance += net;
            assert!(*balance >= 0, "member {member} is overdrawn in asset {asset}");
            let amount = (get_amount(&closing.balances, member, asset) + net).try_into().unwrap();
            balances.push(AssetAmount { asset, amount });
            let batch_cap = authorisation.map_or(0, |authorisation| {
                let exception = authorisation.delivery_caps.iter().find(|cap| cap.asset == asset);
                let delivery_cap = exception.map_or(u64::MAX, |cap| cap.amount);
                if asset == AssetId::CASH { authorisation.cash_cap } else { delivery_cap }
            });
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
    #[should_panic(expected = "the register differs")]
    fn detects_a_wrong_balance() {
        let mut network = freeze_one_trade();
        network.model.balances.insert((BOB, CASH), 1);
        network.finish_batch();
    }
}
