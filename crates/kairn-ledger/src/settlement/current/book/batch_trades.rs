//! Which trades one unsettled batch accepted, and which of them, and of earlier ones, are in it.

use std::ops::Range;

use kairn_protocol::{AssetId, BatchId, MemberId, RollReason, Trade, TradeNumber};
use serde::{Deserialize, Serialize};

use crate::trade_map::TradeMap;

/// [`BatchTrades::split_numbers`] cuts the numbers at multiples of this.
const WINDOW_LENGTH: u64 = 1 << 16;
/// It returns at most this many ranges of earlier trades, and as many of the batch's own.
const MAX_RANGE_COUNT: usize = 32;
/// Each range of earlier trades costs a list for each member, so there is one for this many trades.
const EARLIER_TRADES_PER_RANGE: usize = 1 << 14;

/// Why a trade is not eligible. If several causes apply, the first one here counts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum ParkingCause {
    Split,
    Cancelled,
    HeldByBoth,
    HeldByBuyer,
    HeldBySeller,
    AwaitsBuyer,
    AwaitsSeller,
    NotDue,
    AwaitsPredecessor,
    /// A party is suspended, or its node lacks the rules.
    PartyUnavailable,
    InstrumentBlocked,
    NetworkClosed,
    /// The number belongs to no trade, because its split was rejected.
    UnusedNumber,
}

impl ParkingCause {
    /// Returns the reasons that the buyer and the seller are given.
    pub fn to_roll_reasons(self) -> [RollReason; 2] {
        use RollReason::*;
        match self {
            Self::Cancelled => [Cancelling; 2],
            Self::HeldByBoth => [OwnHold; 2],
            Self::HeldByBuyer => [OwnHold, CounterpartyHold],
            Self::HeldBySeller => [CounterpartyHold, OwnHold],
            Self::AwaitsBuyer => [OwnUnmatched, CounterpartyUnmatched],
            Self::AwaitsSeller => [CounterpartyUnmatched, OwnUnmatched],
            Self::NotDue => [NotDue; 2],
            Self::AwaitsPredecessor => [AwaitsPredecessor; 2],
            Self::PartyUnavailable => [Suspended; 2],
            Self::InstrumentBlocked => [InstrumentBlocked; 2],
            Self::NetworkClosed => [NetworkClosed; 2],
            Self::Split => [Split; 2],
            Self::UnusedNumber => unreachable!("no statement lists an unused number"),
        }
    }
}

/// What finds a trade in a collector or a frozen batch.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct TradeLocator {
    instrument: AssetId,
    pub buyer: MemberId,
    pub seller: MemberId,
}

impl TradeLocator {
    #[inline]
    pub fn new(trade: &Trade) -> Self {
        Self { instrument: trade.instrument, buyer: trade.buyer, seller: trade.seller }
    }

    /// Returns the trade without its quantity and amount.
    pub fn to_search_key(self, number: TradeNumber) -> Trade {
        let Self { instrument, buyer, seller } = self;
        Trade { number, instrument, buyer, seller, ..Trade::default() }
    }
}

#[derive(Clone, Debug, Default)]
pub(crate) struct BatchTrades {
    pub batch_id: BatchId,
    /// Whether the batch froze while the network was closed. It then has no trade, and tries no waiting one.
    pub is_closed: bool,
    /// The trades that the batch accepted, by index in the batch.
    pub(super) accepted: Vec<TradeLocator>,
    /// For each of `accepted`: the last cause that kept it out of this batch, or `None` while it is in it.
    pub(super) causes: Vec<Option<ParkingCause>>,
    /// The trades in this batch that an earlier batch accepted.
    pub(super) earlier: TradeMap<TradeLocator>,
}

impl BatchTrades {
    pub fn new(batch_id: BatchId) -> Self {
        Self { batch_id, ..Self::default() }
    }

    /// Returns the next batch, with room for a little more than this one's trades.
    pub(super) fn create_successor(&self) -> Self {
        let capacity = self.accepted.len() + self.accepted.len() / 4;
        let (accepted, causes) = (Vec::with_capacity(capacity), Vec::with_capacity(capacity));
        Self { accepted, causes, ..Self::new(self.batch_id.next()) }
    }

    /// `trade` must have the batch's next number. It counts as unmatched until it joins or is parked.
    #[inline]
    pub(super) fn accept_trade(&mut self, trade: &Trade, submitter: MemberId) {
        let expected = TradeNumber::new(self.batch_id, self.accepted.len() as u32);
        assert_eq!(trade.number, expected, "the stages disagree on the next trade number");
        let cause = if submitter == trade.buyer {
            ParkingCause::AwaitsSeller
        } else {
            ParkingCause::AwaitsBuyer
        };
        kairn_protocol::prefetch_line(&self.accepted, size_of_val(&self.accepted[..]) + 256);
        self.accepted.push(TradeLocator::new(trade));
        self.causes.push(Some(cause));
    }

    /// Starts to load what [`Self::add_trade`] changes.
    #[inline]
    pub(super) fn prefetch_trade(&self, number: TradeNumber) {
        kairn_protocol::prefetch_line(&self.causes, number.index_in_batch() as usize);
    }

    /// Leaves the batch's next number without a trade.
    pub(super) fn skip_number(&mut self, number: TradeNumber) {
        self.accept_trade(&Trade { number, ..Trade::default() }, MemberId(0));
        self.omit_trade(number, ParkingCause::UnusedNumber);
    }

    #[inline]
    pub(super) fn add_trade(&mut self, trade: &Trade) {
        if trade.number.batch_id() == self.batch_id {
            self.add_own_trade(trade.number);
        } else {
            self.earlier.insert(trade.number, TradeLocator::new(trade));
        }
    }

    /// Like [`Self::add_trade`], for a trade that this batch accepted.
    #[inline]
    pub(super) fn add_own_trade(&mut self, number: TradeNumber) {
        self.causes[number.index_in_batch() as usize] = None;
    }

    /// Notes that the trade is not in this batch, whether or not it was.
    pub(super) fn omit_trade(&mut self, number: TradeNumber, cause: ParkingCause) {
        if number.batch_id() == self.batch_id {
            self.causes[number.index_in_batch() as usize] = Some(cause);
        } else {
            self.earlier.remove(number);
        }
    }

    /// Returns the trade if it is in this batch. `number` may be any value.
    pub(super) fn find_locator(&self, number: TradeNumber) -> Option<TradeLocator> {
        let index = number.index_in_batch();
        if number != TradeNumber::new(self.batch_id, index) {
            return self.earlier.get(number).copied();
        }
        self.causes.get(index as usize)?.is_none().then(|| self.accepted[index as usize])
    }

    /// Returns ascending ranges that contain every trade of [`Self::visit_listed`], for several threads.
    pub fn split_numbers(&self) -> Vec<Range<TradeNumber>> {
        let find_window = |first| {
            let (number, _) = self.earlier.iter_from(TradeNumber(first)).next()?;
            Some(number.0 - number.0 % WINDOW_LENGTH)
        };
        let earlier = std::iter::successors(find_window(0), |it| find_window(it + WINDOW_LENGTH));
        let first = TradeNumber::new(self.batch_id, 0).0;
        let own = (first..first + self.causes.len() as u64).step_by(WINDOW_LENGTH as usize);
        let mut ranges = Vec::new();
        let earlier_range_count =
            (self.earlier.len() / EARLIER_TRADES_PER_RANGE + 1).min(MAX_RANGE_COUNT);
        for (starts, range_count) in
            [(Vec::from_iter(earlier), earlier_range_count), (Vec::from_iter(own), MAX_RANGE_COUNT)]
        {
            let groups = starts.chunks(starts.len().div_ceil(range_count).max(1));
            ranges.extend(
                groups.map(|it| TradeNumber(it[0])..TradeNumber(it[it.len() - 1] + WINDOW_LENGTH)),
            );
        }
        ranges
    }

    /// Visits, in ascending order, the earlier trades that are in this batch, and its own that are not, with
    /// their causes. `numbers` is one of [`Self::split_numbers`].
    #[inline]
    pub fn visit_listed(
        &self,
        numbers: Range<TradeNumber>,
        mut visit: impl FnMut(TradeNumber, TradeLocator, Option<ParkingCause>),
    ) {
        if numbers.start.batch_id() < self.batch_id {
            let trades = self.earlier.iter_from(numbers.start).take_while(|it| it.0 < numbers.end);
            return trades.for_each(|(number, trade)| visit(number, *trade, None));
        }
        let start = numbers.start.index_in_batch() as usize;
        let end = self.causes.len().min(start + (numbers.end.0 - numbers.start.0) as usize);
        for (first_index, causes) in (start..).step_by(64).zip(self.causes[start..end].chunks(64)) {
            // Few trades are omitted, and which ones is unpredictable.
            let mut bits = causes.iter().rfold(0, |bits, it| bits << 1 | u64::from(it.is_some()));
            while bits != 0 {
                let index = first_index + bits.trailing_zeros() as usize;
                let number = TradeNumber::new(self.batch_id, index as u32);
                if self.causes[index] != Some(ParkingCause::UnusedNumber) {
                    visit(number, self.accepted[index], self.causes[index]);
                }
                bits &= bits - 1;
            }
        }
    }

    /// Returns the trades in this batch that an earlier batch accepted, in ascending order.
    pub(super) fn iter_earlier(&self) -> impl Iterator<Item = (TradeNumber, TradeLocator)> {
        self.earlier.iter().map(|(number, locator)| (number, *locator))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ranges_list_each_earlier_and_each_omitted_trade_once_in_order() {
        let (batch_id, mut expected) = (BatchId(50), Vec::new());
        let mut trades = BatchTrades::new(batch_id);
        let build_trade = |number| Trade { number, seller: MemberId(1), ..Trade::default() };
        for earlier_id in (1..50).map(BatchId) {
            for index in (0..1000).chain([65_535, 65_536, 1_000_000]) {
                let number = TradeNumber::new(earlier_id, index);
                trades.add_trade(&build_trade(number));
                expected.push((number, false));
            }
        }
        for index in 0..2 * WINDOW_LENGTH as u32 + 70 {
            let trade = build_trade(TradeNumber::new(batch_id, index));
            trades.accept_trade(&trade, trade.buyer);
            match index % 5 {
                0 | 1 => expected.push((trade.number, true)),
                _ => trades.add_trade(&trade),
            }
        }
        let (ranges, mut listed) = (trades.split_numbers(), Vec::new());
        assert!((6..=2 * MAX_RANGE_COUNT).contains(&ranges.len()), "got {} ranges", ranges.len());
        for numbers in ranges {
            trades.visit_listed(numbers, |number, _, cause| listed.push((number, cause.is_some())));
        }
        assert!(listed == expected, "expected {} trades, got {}", expected.len(), listed.len());
    }
}
