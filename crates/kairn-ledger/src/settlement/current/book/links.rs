//! `after`: a successor waits until its predecessor has settled, and is cancelled with it.

use kairn_protocol::{Event, RequestVersion, TradeDate, TradeInstruction, TradeNumber};

use super::{Book, parked_trade::ParkedTrade, terms::TermsFlag};
use crate::{settlement::recording::Notices, trade_map::TradeMap};

impl Book {
    /// Must be called for each accepted trade.
    #[inline]
    pub fn note_trade_date(&mut self, trade_date: TradeDate) {
        self.links.latest_trade_date = self.links.latest_trade_date.max(trade_date);
    }

    /// Forgets the cancellations of the dates that have left the trade-id index.
    pub fn expire_cancellations(&mut self, index_floor: TradeDate) {
        let links = &mut self.links;
        if std::mem::replace(&mut links.index_floor, index_floor) != index_floor {
            let kept = links.cancelled.iter().filter(|(_, date)| **date >= index_floor);
            let mut cancelled = TradeMap::default();
            cancelled.extend(kept.map(|(number, date)| (number, *date)));
            links.cancelled = cancelled;
        }
    }

    /// `successor` has just been accepted, and the book has both trades unless `predecessor` is final.
    pub(super) fn link_trade(
        &mut self,
        successor: TradeNumber,
        predecessor: TradeNumber,
        notices: &mut Notices,
    ) {
        if self.links.cancelled.get(predecessor).is_some() {
            return self.cancel_successors(vec![successor], notices);
        }
        if !self.splits.has_family(predecessor) {
            if self.terms.has_flag(predecessor, TermsFlag::IsSplit)
                || !self.is_trade_pending(predecessor)
            {
                return self.release_successor(successor);
            }
            self.terms.set_flag(predecessor, TermsFlag::HasSuccessors, true);
        }
        let mut successors = self.links.successors.remove(predecessor).unwrap_or_default();
        successors.push(successor);
        self.links.successors.insert(predecessor, successors);
    }

    /// Follows the `Settle` after which `predecessor`, or all its descendants, are final.
    pub(super) fn release_successors(&mut self, predecessor: TradeNumber) {
        let successors = self.links.successors.remove(predecessor).unwrap_or_default();
        successors.into_iter().for_each(|successor| self.release_successor(successor));
    }

    fn release_successor(&mut self, successor: TradeNumber) {
        for number in self.splits.list_unsplit_trades(successor) {
            if let Some(found) = self.find_trade(number) {
                self.terms.set_flag(number, TermsFlag::AwaitsPredecessor, false);
                self.update_trade(found);
            }
        }
    }

    /// Follows the instruction that completed the cancellation of `number`.
    pub(super) fn propagate_cancellation(&mut self, number: TradeNumber, notices: &mut Notices) {
        let successors = self.record_cancellation(number);
        self.cancel_successors(successors, notices);
    }

    /// Returns the successors that must be cancelled too.
    fn record_cancellation(&mut self, number: TradeNumber) -> Vec<TradeNumber> {
        let root = self.splits.get_root(number);
        self.links.cancelled.insert(root, self.links.latest_trade_date);
        self.links.successors.remove(root).unwrap_or_default()
    }

    /// Returns the successors that must be cancelled too.
    pub(super) fn cancel_for_both_parties(&mut self, found: ParkedTrade) -> Vec<TradeNumber> {
        let number = found.submitted.trade.number;
        let mut records = self.records.get(number).copied().unwrap_or_default();
        for record in &mut records {
            record.apply_instruction(TradeInstruction::Cancel, RequestVersion(0));
        }
        self.records.insert(number, records);
        self.update_trade(found);
        self.record_cancellation(number)
    }

    pub(super) fn cancel_successors(
        &mut self,
        mut successors: Vec<TradeNumber>,
        notices: &mut Notices,
    ) {
        let mut cancelled = Vec::new();
        while let Some(successor) = successors.pop() {
            for number in self.splits.list_unsplit_trades(successor) {
                let found = self.find_trade(number).filter(|_| !self.cancelled.contains(&number));
                let Some(found) = found else { continue };
                successors.extend(self.cancel_for_both_parties(found));
                cancelled.push(found.submitted.trade);
            }
        }
        cancelled.sort_unstable_by_key(|trade| trade.number);
        for trade in cancelled {
            let event = || Event::CancelledWithPredecessor { trade: trade.number };
            notices.extend([trade.buyer, trade.seller].map(|party| (party, event())));
        }
    }
}
