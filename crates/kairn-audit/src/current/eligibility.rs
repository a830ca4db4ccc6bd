//! Which causes park a trade, and when a parked trade is evaluated again.

use kairn_protocol::{BusinessDay, Event, MemberId, RollReason, TradeDate, TradeKey, TradeNumber};

use super::book_trade::{BookTrade, TradeState};
use crate::{Auditor, chunk::Streams, parties::get_parties, violation::Check};

impl BookTrade {
    fn is_parked_by(&self, reason: RollReason) -> bool {
        self.state == TradeState::Parked && self.parking_reasons == Some([reason; 2])
    }
}

impl Auditor {
    pub(crate) fn is_available(&self, member: MemberId) -> bool {
        !self.directory.suspended_members.contains(&member)
            && !self.book.outdated_members.contains(&member)
    }

    /// Returns, by party index, why the trade is not eligible.
    fn find_parking_reasons(&self, entry: &BookTrade) -> Option<[RollReason; 2]> {
        use RollReason::*;
        let (parties, holds) = (get_parties(&entry.trade), entry.list_holds());
        if entry.is_split {
            Some([Split; 2])
        } else if entry.is_cancelled() {
            Some([Cancelling; 2])
        } else if holds.contains(&true) {
            Some(holds.map(|is_own| if is_own { OwnHold } else { CounterpartyHold }))
        } else if entry.is_unmatched {
            Some(
                parties.map(|it| {
                    if it == entry.submitter { CounterpartyUnmatched } else { OwnUnmatched }
                }),
            )
        } else if entry.get_settlement_date() > Some(self.business_time.due_date) {
            Some([NotDue; 2])
        } else if entry.awaits_predecessor {
            Some([AwaitsPredecessor; 2])
        } else if parties.iter().any(|party| !self.is_available(*party)) {
            Some([Suspended; 2])
        } else if entry.state != TradeState::Parked {
            None
        } else if self.book.servicing.is_blocked(entry.trade.instrument) {
            Some([InstrumentBlocked; 2])
        } else {
            self.book.is_closed.then_some([NetworkClosed; 2])
        }
    }

    /// Parks a trade that is not selected, or lets it join the collecting batch. Call it after each change.
    pub(super) fn update_eligibility(&mut self, number: TradeNumber) {
        let entry = &self.book.trades[&number];
        if let Some(reasons) = self.find_parking_reasons(entry) {
            self.park_trade(number, reasons);
        } else if entry.state == TradeState::Parked {
            self.book.set_state(number, TradeState::Joined(self.collecting_batch));
        }
    }

    pub(super) fn park_trade(&mut self, number: TradeNumber, reasons: [RollReason; 2]) {
        let entry = self.book.get_trade_mut(number);
        let due_date = match reasons[0] {
            reason if entry.is_parked_by(reason) => None,
            RollReason::NotDue => entry.get_settlement_date(),
            RollReason::NetworkClosed => Some(TradeDate(0)),
            _ => None,
        };
        entry.parking_reasons = Some(reasons);
        self.book.set_state(number, TradeState::Parked);
        if let Some(date) = due_date {
            self.book.opening_trades.entry(date).or_default().push(number);
        }
    }

    fn update_trades(&mut self, is_affected: impl Fn(&BookTrade) -> bool) {
        let numbers = self.book.list_numbers(is_affected);
        numbers.into_iter().for_each(|number| self.update_eligibility(number));
    }

    /// Follows a change of [`Self::is_available`].
    pub(crate) fn replay_availability_change(
        &mut self,
        member: MemberId,
        streams: &mut Streams,
    ) -> Check {
        let is_available = self.is_available(member);
        if is_available {
            self.book.has_lifted_cause = true;
        } else {
            self.update_trades(|entry| {
                matches!(entry.state, TradeState::Joined(_) | TradeState::Waiting(_))
                    && get_parties(&entry.trade).contains(&member)
            });
        }
        let event = Event::AvailabilityChanged { member, is_available };
        self.expect_broadcast("AvailabilityChanged", &event, streams)
    }

    /// Precedes the `Freeze` of the collecting batch, after the clock and the due date have moved.
    pub(crate) fn finish_collection(&mut self, business_day: Option<BusinessDay>) {
        let batch_id = self.collecting_batch;
        self.book.batches.entry(batch_id).or_default();
        self.book.is_closed = business_day.is_some_and(|day| !day.is_open);
        if self.book.is_closed {
            let entries = self.book.iter_batch(batch_id);
            let joined = entries.filter(|entry| entry.state == TradeState::Joined(batch_id));
            for number in Vec::from_iter(joined.map(|entry| entry.trade.number)) {
                self.park_trade(number, [RollReason::NetworkClosed; 2]);
            }
        } else {
            self.update_due_trades();
        }
        if std::mem::take(&mut self.book.has_lifted_cause) {
            let numbers = self.book.list_numbers(|entry| {
                (entry.is_parked_by(RollReason::Suspended)
                    || entry.is_parked_by(RollReason::InstrumentBlocked))
                    && get_parties(&entry.trade).iter().all(|party| self.is_available(*party))
            });
            numbers.into_iter().for_each(|number| self.update_eligibility(number));
        }
        self.book.is_closed |= business_day.is_some_and(|day| day.is_last);
        self.book.batches.entry(batch_id).or_default().is_frozen = true;
        let first_id = (self.clock.index_floor, TradeKey(0));
        self.book
            .id_records
            .values_mut()
            .for_each(|records| *records = records.split_off(&first_id));
        self.book.links.forget_ids_before(first_id);
    }

    fn update_due_trades(&mut self) {
        let due = self.book.opening_trades.extract_if(..=self.business_time.due_date, |_, _| true);
        for number in Vec::from_iter(due).into_iter().flat_map(|(_, numbers)| numbers) {
            if self.book.trades.get(&number).is_some_and(|entry| {
                entry.is_parked_by(RollReason::NotDue)
                    || entry.is_parked_by(RollReason::NetworkClosed)
            }) {
                self.update_eligibility(number);
            }
        }
    }
}
