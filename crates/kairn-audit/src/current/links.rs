//! Follows `after`: a successor waits until its predecessor has settled, and is cancelled with it.

use kairn_protocol::{Event, MemberId, TradeNumber};

use super::{TradeIdentity, instructions::Notices};
use crate::{Auditor, TradeStep, parties::get_parties, row_rules::DatedId};

/// What the book knows about the trade that a new row's `after` names.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Predecessor {
    Invalid,
    Pending(TradeNumber),
    Cancelled,
    /// It has settled, or does not exist. Only the claims about trade ids tell which.
    NotInBook,
}

fn sort_parties(mut parties: [MemberId; 2]) -> [MemberId; 2] {
    parties.sort_unstable();
    parties
}

impl Auditor {
    pub(super) fn find_predecessor(&self, parties: [MemberId; 2], id: DatedId) -> Predecessor {
        let parties = sort_parties(parties);
        if !self.clock.is_date_indexed(id.0) {
            return Predecessor::Invalid;
        }
        if self.book.links.cancelled_ids.contains(&(id, parties)) {
            return Predecessor::Cancelled;
        }
        match self.book.find_by_id(parties[0], id) {
            None => Predecessor::NotInBook,
            Some(entry)
                if entry.identity != TradeIdentity::Exact(id)
                    || sort_parties(get_parties(&entry.trade)) != parties =>
            {
                Predecessor::Invalid
            }
            Some(entry) if self.book.list_parts(entry.trade.number).is_empty() => {
                Predecessor::NotInBook
            }
            Some(entry) => Predecessor::Pending(entry.trade.number),
        }
    }

    /// `number` is a new trade of the book, with `awaits_predecessor` if `predecessor` is pending.
    pub(super) fn link_successor(
        &mut self,
        number: TradeNumber,
        predecessor: Predecessor,
        notices: &mut Notices,
    ) {
        match predecessor {
            Predecessor::Pending(earlier) => {
                self.book.links.successors.entry(earlier).or_default().push(number)
            }
            Predecessor::Cancelled => self.cancel_successors(vec![number], notices),
            Predecessor::Invalid | Predecessor::NotInBook => {}
        }
    }

    /// Follows the complete cancellation of the trade, by an instruction.
    pub(super) fn propagate_cancellation(&mut self, number: TradeNumber, notices: &mut Notices) {
        let successors = self.record_cancellation(number);
        self.cancel_successors(successors, notices);
    }

    /// Returns the successors of the submitted trade to which `number` belongs.
    fn record_cancellation(&mut self, number: TradeNumber) -> Vec<TradeNumber> {
        let root = &self.book.trades[&self.book.trades[&number].get_root()];
        if let TradeIdentity::Exact(id) = root.identity {
            self.book.links.cancelled_ids.insert((id, sort_parties(get_parties(&root.trade))));
        }
        self.book.cancelled.insert((number.batch_id().next(), number));
        self.book.links.successors.remove(&root.trade.number).unwrap_or_default()
    }

    /// Returns the successors that must be cancelled too.
    pub(super) fn cancel_for_both_parties(&mut self, number: TradeNumber) -> Vec<TradeNumber> {
        let records = self.book.get_trade_mut(number).records.get_or_insert_default();
        records.iter_mut().for_each(|record| record.has_cancel = true);
        self.update_eligibility(number);
        self.record_cancellation(number)
    }

    pub(super) fn cancel_successors(
        &mut self,
        mut successors: Vec<TradeNumber>,
        notices: &mut Notices,
    ) {
        let mut cancelled = Vec::new();
        while let Some(successor) = successors.pop() {
            for number in self.book.list_parts(successor) {
                let entry = self.book.get_trade_mut(number);
                if !entry.is_cancelled() {
                    cancelled.push((number, get_parties(&entry.trade)));
                    if let (TradeIdentity::Exact((date, _)), Some(awaited)) =
                        (entry.identity, entry.get_awaited_match())
                    {
                        self.book.links.cancelled_unmatched.insert(number, (date, awaited));
                    }
                    successors.extend(self.cancel_for_both_parties(number));
                }
            }
        }
        cancelled.sort_unstable();
        for (trade, parties) in cancelled {
            for party in parties {
                let event = Event::CancelledWithPredecessor { trade };
                notices.push_event(party, "CancelledWithPredecessor", event);
            }
            self.trace
                .record_trade(self.log_position.0, trade, || TradeStep::CancelledWithPredecessor);
        }
    }

    /// Follows the `Settle` that made the submitted trade `root`, or one of its descendants, final.
    pub(super) fn release_successors(&mut self, root: TradeNumber) {
        if !self.book.links.successors.contains_key(&root) || !self.book.list_parts(root).is_empty()
        {
            return;
        }
        for successor in self.book.links.successors.remove(&root).unwrap_or_default() {
            for number in self.book.list_parts(successor) {
                self.book.get_trade_mut(number).awaits_predecessor = false;
                self.update_eligibility(number);
            }
        }
    }
}
