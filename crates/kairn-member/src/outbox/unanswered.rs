//! The trades of the outbox that no node of the member has got an answer for.

use kairn_protocol::{Command, SignedCommand, TradeDate, TradeId};
use rustc_hash::FxHashSet;

use super::{NewTrade, window::OpenCommands};

/// The dates and ids, from the time that another node first submitted trades.
#[derive(Default)]
pub(super) struct UnansweredTrades(Option<FxHashSet<(TradeDate, TradeId)>>);

impl UnansweredTrades {
    /// Removes the trades of `group`, which another node submitted. Returns whether none is left.
    pub fn remove_resubmitted(&mut self, open: &OpenCommands, group: &SignedCommand) -> bool {
        let keys = self.0.get_or_insert_with(|| iter_open(open).map(|it| get_key(&it)).collect());
        for trade in decode_trades(group) {
            keys.remove(&get_key(&trade));
        }
        keys.is_empty()
    }

    pub fn list_trades(&self, open: &OpenCommands) -> Vec<NewTrade> {
        let is_unanswered =
            |trade: &NewTrade| self.0.as_ref().is_none_or(|keys| keys.contains(&get_key(trade)));
        iter_open(open).filter(is_unanswered).collect()
    }
}

fn get_key(trade: &NewTrade) -> (TradeDate, TradeId) {
    (trade.trade_date, trade.trade_id)
}

fn iter_open(open: &OpenCommands) -> impl Iterator<Item = NewTrade> {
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
