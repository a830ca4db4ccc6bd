//! Queued trades as CSV.

use super::types::{QueuedPage, TradeRequest};

type FormatField = fn(&TradeRequest) -> Option<String>;

/// Each gives `None` for its default.
const OPTIONAL_COLUMNS: [(&str, FormatField); 6] = [
    ("settlement_date", |trade| trade.settlement_date.clone()),
    ("kind", |trade| (!trade.kind.is_dvp()).then(|| trade.kind.to_string())),
    ("after", |trade| trade.after.clone()),
    ("after_trade_date", |trade| trade.after_trade_date.clone()),
    ("allows_partial", |trade| trade.allows_partial.then(|| "true".to_owned())),
    ("hold", |trade| trade.hold.then(|| "true".to_owned())),
];

/// Returns the trades of `page` as a file for `kairn submit`. It has an optional column only if a trade uses it.
pub fn format_trade_file(page: &QueuedPage) -> Vec<u8> {
    let is_used =
        |(_, format): &(_, FormatField)| page.trades.iter().any(|it| format(it).is_some());
    let columns = Vec::from_iter(OPTIONAL_COLUMNS.into_iter().filter(is_used));
    let mut header =
        String::from("trade_id,trade_date,buyer,seller,isin,quantity,amount,holds_conflicts");
    header.extend(columns.iter().flat_map(|(name, _)| [",", name]).chain(["\n"]));
    let mut writer = csv::WriterBuilder::new().has_headers(false).from_writer(header.into_bytes());
    for (index, trade) in (0..).zip(&page.trades) {
        let TradeRequest { trade_id, trade_date, buyer, seller, isin, quantity, amount, .. } =
            trade;
        let holds_conflicts = page.no_conflict_hold_indexes.binary_search(&index).is_err();
        let fields = (trade_id, trade_date, buyer, seller, isin, quantity, amount, holds_conflicts);
        let optional_fields = Vec::from_iter(columns.iter().map(|(name, format)| {
            let is_flag = matches!(*name, "allows_partial" | "hold");
            format(trade).or_else(|| is_flag.then(|| "false".to_owned()))
        }));
        writer
            .serialize((fields, optional_fields))
            .expect("a row is flat, and the output is memory");
    }
    writer.into_inner().expect("the output is memory")
}
