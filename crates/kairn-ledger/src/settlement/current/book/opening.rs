//! Keeps trades out of batches until their date opens, and then moves them all into one.

use kairn_netting::{Parallelism, close::EligibleTrade};
use kairn_protocol::{BatchId, Trade, TradeDate, TradeNumber};

use super::{
    Book, ParkingCause,
    batch_trades::TradeLocator,
    dated_trades::{DatedTrade, DuePages},
    parked_trade::{NO_AGE, ParkedTrade},
    terms::TermsFlag,
};
use crate::{book_change::SubmittedTrade, trade_map::TradeMap};

/// The opening has at most this many tasks, because each has a table of all pairs of members.
const MAX_TASK_COUNT: usize = 32;
const MIN_TASK_TRADES: usize = 100_000;

/// The due trades of one range of numbers, in ascending order.
#[derive(Default)]
struct DueLists {
    /// The eligible trades that earlier batches accepted, and those that the collecting one did.
    earlier: TradeMap<TradeLocator>,
    own: Vec<TradeNumber>,
    /// The trades that may have another cause, or an age.
    remaining: Vec<SubmittedTrade>,
}

impl DueLists {
    #[inline]
    fn add_trade(
        &mut self,
        submitted: SubmittedTrade,
        is_eligible: bool,
        collecting_batch: BatchId,
    ) {
        let number = submitted.trade.number;
        if !is_eligible {
            self.remaining.push(submitted);
        } else if number.batch_id() == collecting_batch {
            self.own.push(number);
        } else {
            self.earlier.insert(number, TradeLocator::new(&submitted.trade));
        }
    }
}

impl Book {
    /// Returns the earliest settlement date for which a matched trade waits.
    pub fn find_awaited_date(&self) -> Option<TradeDate> {
        self.schedule.trades.find_first_date()
    }

    #[inline]
    pub(super) fn insert_dated(&mut self, ParkedTrade { submitted, age, .. }: ParkedTrade) {
        let number = submitted.trade.number;
        let terms = self.terms.get_entry(number);
        let has_age = age != NO_AGE;
        if has_age {
            self.schedule.ages.insert(number, age);
        }
        let needs_evaluation = has_age || terms.has_flag(TermsFlag::AwaitsPredecessor);
        let dated = DatedTrade { submitted, needs_evaluation };
        self.schedule.trades.insert_trade(terms.settlement_date, dated);
    }

    pub(super) fn find_dated(&self, number: TradeNumber) -> Option<ParkedTrade> {
        let date = self.terms.get_entry(number).settlement_date;
        let submitted = self.schedule.trades.find_trade(date, number)?;
        let age = self.schedule.ages.get(number).copied().unwrap_or(NO_AGE);
        Some(ParkedTrade { submitted, age, is_unmatched: false })
    }

    /// Returns whether the trade waited for its date or for the opening.
    pub(super) fn remove_dated(&mut self, number: TradeNumber) -> bool {
        self.schedule.ages.remove(number);
        self.schedule.trades.remove_trade(self.terms.get_entry(number).settlement_date, number)
    }

    /// Precedes the `Freeze` of the collecting batch.
    pub fn begin_freeze(&mut self, due_date: TradeDate, is_open: bool) {
        (self.schedule.due_date, self.schedule.is_closed) = (due_date, !is_open);
        self.collecting.is_closed = !is_open;
        if !is_open && self.collector.count_trades() > 0 {
            let joined = std::mem::take(&mut self.collector);
            joined
                .iter_trades()
                .for_each(|it| self.park_trade(it.into(), ParkingCause::NetworkClosed));
        }
    }

    /// Follows the `Freeze` of a day's last batch.
    pub fn close_network(&mut self) {
        self.schedule.is_closed = true;
    }

    /// Moves the trades that are due into the collecting batch.
    pub(super) fn collect_due_trades(&mut self, parallelism: Parallelism) {
        let pages = self.schedule.trades.remove_due_pages(self.schedule.due_date);
        if pages.is_empty() {
            return;
        }
        let (tasks, batch_id) = (divide_pages(pages), self.collecting.batch_id);
        let (is_available, instruments) = (&self.is_available, &self.instruments);
        let is_eligible = |DatedTrade { submitted, needs_evaluation }: &DatedTrade| {
            let Trade { buyer, seller, instrument, .. } = submitted.trade;
            !needs_evaluation
                && is_available[buyer.to_index()]
                && is_available[seller.to_index()]
                && !instruments.is_blocked(instrument)
        };
        self.collector.add_sources(
            &tasks,
            |pages| {
                pages.iter().flat_map(DuePages::iter_trades).filter(is_eligible).map(|dated| {
                    let SubmittedTrade { trade, is_submitted_by_buyer } = dated.submitted;
                    EligibleTrade { trade, age: NO_AGE, is_submitted_by_buyer }
                })
            },
            parallelism,
        );
        let lists = parallelism.map(tasks, |pages| {
            let mut lists = DueLists::default();
            for page in pages {
                page.visit_sorted_trades(|dated| {
                    lists.add_trade(dated.submitted, is_eligible(&dated), batch_id)
                });
            }
            lists
        });
        // Few trades have joined before, so those are inserted among the due ones.
        let (joined, mut remaining) = (std::mem::take(&mut self.collecting.earlier), Vec::new());
        for lists in lists {
            self.collecting.earlier.append(lists.earlier);
            lists.own.into_iter().for_each(|number| self.collecting.add_own_trade(number));
            remaining.extend(lists.remaining);
        }
        self.collecting.earlier.extend(joined.iter().map(|(number, locator)| (number, *locator)));
        for submitted in remaining {
            let age = self.schedule.ages.remove(submitted.trade.number).unwrap_or(NO_AGE);
            self.place_trade(ParkedTrade { submitted, age, is_unmatched: false });
        }
    }
}

/// Returns consecutive runs of `pages` with about equal numbers of trades.
fn divide_pages(pages: Vec<DuePages>) -> Vec<Vec<DuePages>> {
    let trade_count: usize = pages.iter().map(DuePages::count_trades).sum();
    let task_trade_count = trade_count.div_ceil(MAX_TASK_COUNT).max(MIN_TASK_TRADES);
    let (mut tasks, mut earlier_count) = (Vec::<Vec<_>>::new(), 0);
    for page in pages {
        tasks.resize_with(earlier_count / task_trade_count + 1, Vec::new);
        earlier_count += page.count_trades();
        tasks.last_mut().expect("there is a task").push(page);
    }
    tasks
}
