//! Queued trades as CSV.

use super::types::QueuedPage;

/// Returns `trades` as a file for `kairn submit`.
pub fn format_trade_file(page: &QueuedPage) -> Vec<u8> {
    let header =
        Vec::from("trade_id,trade_date,buyer,seller,isin,quantity,amount,holds_conflicts\n");
    let mut writer = csv::WriterBuilder::new().has_headers(false).from_writer(header);
    for (index, trade) in (0..).zip(&page.trades) {
        let holds_conflicts = page.no_conflict_hold_indexes.binary_search(&index).is_err();
        writer
            .serialize((trade, holds_conflicts))
            .expect("a row is flat, and the output is memory");
    }
    writer.into_inner().expect("the output is memory")
}
