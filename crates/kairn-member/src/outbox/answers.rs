//! Finds the trades of the outbox that another process of the member has got an answer for.
//!
//! That process may have grouped and signed them differently. Sending such a trade again could get it
//! accepted after the back office was told of its rejection.

use kairn_protocol::{
    AssetId, Command, MemberId, Side, Signature, SignedCommand, TradeDate, TradeGroup, TradeId,
    TradeTerms,
};
use rustc_hash::FxHashMap;

use super::{NewTrade, log::StoredCommand, window::OpenCommands};

type RowKey = (TradeDate, TradeId, Side, MemberId, AssetId, u64, u64);

/// For each tracked trade, the highest sequence under which the stream records it, or 0.
#[derive(Default)]
pub(super) struct AnswerTracker(FxHashMap<RowKey, u64>);

impl AnswerTracker {
    pub fn track_groups(&mut self, open: &OpenCommands) {
        iter_open_trades(open).for_each(|trade| _ = self.0.entry(get_key(&trade)).or_default());
    }

    pub fn note_recorded(&mut self, command: &SignedCommand) {
        if self.0.is_empty() {
            return;
        }
        for trade in decode_trades(command) {
            if let Some(sequence) = self.0.get_mut(&get_key(&trade)) {
                *sequence = command.sequence.max(*sequence);
            }
        }
    }

    /// Removes from `group` the trades that were answered after it was first signed, which invalidates
    /// its signature. If there were any, it returns the number that remain.
    pub fn remove_answered(&self, group: &mut StoredCommand) -> Option<usize> {
        let mut trades = decode_trades(&group.command);
        let (trade_date, row_count) = (trades.first()?.trade_date, trades.len());
        trades.retain(|trade| self.0.get(&get_key(trade)) < Some(&group.id));
        if trades.len() == row_count {
            return None;
        }
        let rows = trades.iter().map(|trade| (trade.trade_id.as_bytes(), trade.terms));
        let holds_conflicts = group.command.decode_parts().is_ok_and(|it| it.holds_conflicts);
        group.command.payload = SignedCommand::encode_trade_payload(
            TradeGroup::pack(trade_date, rows),
            holds_conflicts,
        );
        group.command.signature = Signature([0; 64]);
        Some(trades.len())
    }
}

fn get_key(trade: &NewTrade) -> RowKey {
    let TradeTerms { side, counterparty, instrument, quantity, amount } = trade.terms;
    (trade.trade_date, trade.trade_id, side, counterparty, instrument, quantity, amount)
}

pub(super) fn iter_open_trades(open: &OpenCommands) -> impl Iterator<Item = NewTrade> {
    open.values().flat_map(|open| decode_trades(&open.stored.command))
}

fn decode_trades(command: &SignedCommand) -> Vec<NewTrade> {
    let Ok(Command::SubmitTrades(group)) = command.decode_command() else { return Vec::new() };
    let trades = group.iter_rows().flatten().filter_map(|row| {
        let trade_id = TradeId::from_parts(&group.id_prefix, row.id_suffix)?;
        Some(NewTrade { trade_date: group.trade_date, trade_id, terms: row.terms })
    });
    trades.collect()
}
