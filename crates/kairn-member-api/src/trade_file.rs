//! Queued trades as CSV.

use super::types::{QueuedPage, TradeRequest};

/// Returns the trades of `page` as a file for `kairn submit`. It has the column `hold` only if a trade is held.
pub fn format_trade_file(page: &QueuedPage) -> Vec<u8> {
    let has_holds = page.trades.iter().any(|trade| trade.hold);
    let mut header =
        Vec::from("trade_id,trade_date,buyer,seller,isin,quantity,amount,holds_conflicts");
    header.extend(if has_holds { ",hold\n" } else { "\n" }.bytes());
    let mut writer = csv::WriterBuilder::new().has_headers(false).from_writer(header);
    for (index, trade) in (0..).zip(&page.trades) {
        let TradeRequest { trade_id, trade_date, buyer, seller, isin, quantity, amount, hold } =
            trade;
        let holds_conflicts = page.no_conflict_hold_indexes.binary_search(&index).is_err();
        let fields = (trade_id, trade_date, buyer, seller, isin, quantity, amount, holds_conflicts);
        let result =
            if has_holds { writer.serialize((fields, hold)) } else { writer.serialize(fields) };
        result.expect("a row is flat, and the output is memory");
    }
    writer.into_inner().expect("the output is memory")
}
