//! Finds the second submissions that a member's node would send as a match by number.

use hashbrown::{HashMap, hash_map::Entry};
use kairn_protocol::{Row, Trade, TradeId, TradeKey, TradeNumber, TradeRecord};

use super::set_up::TRADE_DATE;
use crate::ScheduledTrade;

/// The time from a submission until the counterparty's node has received the trade.
const DELIVERY_US: u64 = 25_000;

/// By id: the last row, unless the counterparty has repeated it.
#[derive(Default)]
pub(super) struct FirstSubmissions(HashMap<TradeId, FirstSubmission>);

struct FirstSubmission {
    time_us: u64,
    trade: Trade,
    is_submitted_by_buyer: bool,
}

impl FirstSubmissions {
    /// Takes every valid row in time order. Returns whether the submitter's node has already
    /// received the counterparty's row with the same terms. A row with optional terms is sent whole.
    pub(super) fn record_row(&mut self, row: &ScheduledTrade) -> bool {
        if !row.optional_terms.is_plain() {
            return false;
        }
        let trade = row.terms.to_trade(row.submitter, TradeNumber::default());
        let is_submitted_by_buyer = trade.buyer == row.submitter;
        match self.0.entry(row.trade_id) {
            Entry::Occupied(first)
                if first.get().trade == trade
                    && first.get().is_submitted_by_buyer != is_submitted_by_buyer =>
            {
                row.time_us >= first.remove().time_us + DELIVERY_US
            }
            entry => {
                entry.insert(FirstSubmission {
                    time_us: row.time_us,
                    trade,
                    is_submitted_by_buyer,
                });
                false
            }
        }
    }
}

/// Returns `row` as a match of the trade of `record`, unless that has other terms. `key` is that of
/// the row's id.
pub(super) fn build_match_row(
    row: &ScheduledTrade,
    key: TradeKey,
    record: TradeRecord,
) -> Option<Row<TradeId>> {
    let trade = row.terms.to_trade(row.submitter, record.number);
    let has_terms = (record.buyer, record.seller) == (trade.buyer, trade.seller)
        && record.terms_hash == key.summarize_terms(&row.terms);
    has_terms.then(|| Row::Match {
        number: record.number,
        digest: trade.compute_match_digest(TRADE_DATE, key, None),
    })
}

#[cfg(test)]
mod tests {
    use kairn_protocol::{AssetId, MemberId, Side, TradeTerms};

    use super::*;

    #[test]
    fn only_the_counterpartys_late_row_with_equal_terms_is_a_match() {
        let terms = TradeTerms {
            side: Side::Buy,
            counterparty: MemberId(1),
            instrument: AssetId(1),
            quantity: 2,
            amount: 3,
        };
        let (trade_id, submitter) = (TradeId::new(b"T1").unwrap(), MemberId(0));
        let first = ScheduledTrade::new(0, trade_id, submitter, terms);
        let late = ScheduledTrade { time_us: DELIVERY_US, ..first.to_counterparty_row() };
        for (second, is_match) in [
            (late, true),
            (ScheduledTrade { time_us: DELIVERY_US - 1, ..late }, false),
            (ScheduledTrade { time_us: DELIVERY_US, ..first }, false),
            (ScheduledTrade { terms: TradeTerms { amount: 4, ..late.terms }, ..late }, false),
        ] {
            let mut submissions = FirstSubmissions::default();
            assert!(!submissions.record_row(&first));
            assert_eq!(submissions.record_row(&second), is_match, "{second:?}");
            assert!(!submissions.record_row(&second));
        }
    }
}
