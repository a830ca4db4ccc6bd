//! Checks which trades a close left waiting: none that its remaining cover could pay for, no delivery
//! that is older than one that settled in its place, and no overdue trade that the cover suffices for.

use std::cmp::Reverse;

use hashbrown::HashMap;
use kairn_protocol::{AssetId, BatchId, MemberId, Trade, TradeNumber};

use crate::{
    Auditor, ViolationKind,
    funding::{FundingBatch, NO_ROUND},
    parties::{get_parties, iter_member_ids},
    statement::Movements,
    violation::{Check, require},
};

/// A trade is overdue in a batch whose id exceeds its age by at least this.
const OVERDUE_BATCHES: u64 = 6;

type Position = (MemberId, AssetId);

/// One close. The auditor's backlog must have its changes, and the accounts not yet.
pub(super) struct Selection<'a> {
    pub(super) auditor: &'a Auditor,
    pub(super) batch: &'a FundingBatch,
    pub(super) settled: &'a [Trade],
    /// By member, like the following: its round of exclusion.
    pub(super) rounds: &'a [u32],
    pub(super) stays_out: Vec<bool>,
    pub(super) movements: &'a [Movements],
}

/// Returns the position and the size of the buyer's debit, and then of the seller's.
fn list_debits(trade: &Trade) -> [(Position, i128); 2] {
    [
        ((trade.buyer, AssetId::CASH), trade.amount.into()),
        ((trade.seller, trade.instrument), trade.quantity.into()),
    ]
}

impl Selection<'_> {
    /// Returns whether the trade debits a party that stays out, and so cannot settle.
    pub(super) fn has_party_out(&self, trade: &Trade) -> bool {
        list_debits(trade)
            .iter()
            .any(|((party, _), size)| *size > 0 && self.stays_out[party.to_index()])
    }

    /// Returns the members that the close may debit.
    pub(super) fn iter_debtors(&self) -> impl Iterator<Item = MemberId> {
        iter_member_ids(self.rounds.len()).filter(|member| !self.stays_out[member.to_index()])
    }

    fn get_cover(&self, (member, asset): Position) -> i128 {
        self.auditor.get_cover(self.batch, member, asset)
    }

    fn get_slack(&self, position: Position) -> i128 {
        self.get_cover(position) + self.movements[position.0.to_index()].get_net(position.1)
    }

    fn get_trade(&self, number: TradeNumber) -> &Trade {
        &self.auditor.book.trades[&number].trade
    }

    fn get_age(&self, trade: &Trade) -> BatchId {
        self.auditor.book.trades[&trade.number].age.expect("a frozen batch had the trade")
    }

    fn is_between_survivors(&self, trade: &Trade) -> bool {
        get_parties(trade).iter().all(|party| self.rounds[party.to_index()] == NO_ROUND)
    }

    fn is_overdue_payable(&self, trade: &Trade) -> bool {
        // A child keeps its parent's age, which precedes the batch of its own number.
        self.get_age(trade).0 + OVERDUE_BATCHES <= self.batch.batch_id.0
            && !self.is_between_survivors(trade)
            && !self.has_party_out(trade)
            && list_debits(trade).iter().all(|(position, size)| *size <= self.get_cover(*position))
    }

    /// Checks that the slack of each position of `member` is less than every debit that it blocks.
    pub(super) fn check_blockers(&self, member: MemberId) -> Check {
        let mut least_debits = self.auditor.book.backlog.iter_least_debits(member);
        let unblocked = least_debits
            .find(|(asset, debit, _)| i128::from(*debit) <= self.get_slack((member, *asset)));
        let Some((.., number)) = unblocked else { return Ok(()) };
        let trade = self.get_trade(number);
        let is_payable = !self.has_party_out(trade)
            && list_debits(trade).iter().all(|(position, size)| *size <= self.get_slack(*position));
        Err(if is_payable {
            ViolationKind::CoveredTradeRolled(number)
        } else {
            ViolationKind::WrongBlocker(number)
        })
    }

    /// Checks that no waiting delivery could settle in place of one newer delivery of its position.
    pub(super) fn check_delivery_order(&self) -> Check {
        let get_position = |trade: &Trade| (trade.seller, trade.instrument);
        let backlog = &self.auditor.book.backlog;
        let displaceable = self.settled.iter().filter(|trade| {
            trade.instrument != AssetId::CASH
                && backlog.iter_blocked(get_position(trade), i128::MAX).next().is_some()
                && !self.is_between_survivors(trade)
                && !self.is_overdue_payable(trade)
                && self.get_slack((trade.buyer, trade.instrument)) >= trade.quantity.into()
        });
        let mut displaceable: Vec<_> = displaceable.map(|it| (it, self.get_age(it))).collect();
        displaceable.sort_by_key(|(trade, _)| (get_position(trade), Reverse(trade.quantity)));
        let positions =
            displaceable.chunk_by(|left, right| get_position(left.0) == get_position(right.0));
        for deliveries in positions {
            let position = get_position(deliveries[0].0);
            let (slack, cash_slack) =
                (self.get_slack(position), self.get_slack((position.0, AssetId::CASH)));
            let waiting =
                backlog.iter_blocked(position, slack + i128::from(deliveries[0].0.quantity));
            for older in waiting.map(|number| self.get_trade(number)) {
                if self.has_party_out(older)
                    || self.get_slack((older.buyer, AssetId::CASH)) < older.amount.into()
                {
                    continue;
                }
                let older_age = self.get_age(older);
                let mut sufficient = deliveries.iter().take_while(|(newer, _)| {
                    slack + i128::from(newer.quantity) >= older.quantity.into()
                });
                if let Some((newer, _)) = sufficient.find(|(newer, age)| {
                    *age > older_age && cash_slack + i128::from(older.amount) >= newer.amount.into()
                }) {
                    let (older, newer) = (older.number, newer.number);
                    return Err(ViolationKind::OlderDeliveryRolled { older, newer });
                }
            }
        }
        Ok(())
    }

    /// Checks that an overdue payable trade settled if, in both its positions, the cover sufficed for
    /// it, all older such trades, and the net debit of the trades between survivors.
    pub(super) fn check_overdue_trades(&self) -> Check {
        let backlog = &self.auditor.book.backlog;
        let waiting = self.auditor.workers.map_items(self.iter_debtors(), |member| {
            let numbers = backlog.iter_least_debits(member).flat_map(|(asset, least_debit, _)| {
                let cover = self.get_cover((member, asset));
                let is_covered = i128::from(least_debit) <= cover;
                is_covered.then(|| backlog.iter_blocked((member, asset), cover))
            });
            let trades = numbers.flatten().map(|number| self.get_trade(number));
            Vec::from_iter(trades.filter(|trade| self.is_overdue_payable(trade)))
        });
        if waiting.iter().all(Vec::is_empty) {
            return Ok(());
        }
        let settled = self.settled.iter().filter(|trade| self.is_overdue_payable(trade));
        let waiting = waiting.into_iter().flatten().map(|trade| (trade, false));
        let mut overdue: Vec<_> = settled.map(|trade| (trade, true)).chain(waiting).collect();
        overdue.sort_by_cached_key(|(trade, _)| (self.get_age(trade), trade.number));

        let mut debits = HashMap::<Position, i128>::new();
        for trade in self.settled.iter().filter(|trade| self.is_between_survivors(trade)) {
            let receivers = [trade.seller, trade.buyer];
            for ((position, size), receiver) in list_debits(trade).into_iter().zip(receivers) {
                *debits.entry(position).or_default() += size;
                *debits.entry((receiver, position.1)).or_default() -= size;
            }
        }
        debits.retain(|_, debit| *debit > 0);
        overdue.into_iter().try_for_each(|(trade, is_settled)| {
            let are_covered = list_debits(trade).map(|(position, size)| {
                let debit = debits.entry(position).or_default();
                *debit += size;
                *debit <= self.get_cover(position)
            });
            let is_justified = is_settled || are_covered.contains(&false);
            require(is_justified, ViolationKind::OverdueTradeRolled(trade.number))
        })
    }
}
