//! A hook through which a simulation or an embedding program follows a member node.

use kairn_protocol::{
    AssetAmount, Event, FundingCall, LogIndex, RecordedCommand, TradeAck, TradeDate, TradeId,
};

use crate::{BookedTrade, SettledBatch};

/// Receives what a member sees. No method may block or call back into the node.
///
/// The methods with a `log_index` are called in stream order. After a restart or a rewind they
/// repeat from the last checkpoint, which on an empty disk is the replicas' copy, if they have one.
pub trait Observer: Send + Sync {
    /// Called with the final result of each row that this process has sent, also from a stored outbox.
    fn on_trade_answered(&self, _trade_date: TradeDate, _trade_id: &TradeId, _ack: TradeAck) {}
    fn on_trade_received(&self, _log_index: LogIndex, _trade: &BookedTrade) {}
    /// Called for every recorded command, trade groups included.
    fn on_command_recorded(&self, _log_index: LogIndex, _command: &RecordedCommand) {}
    fn on_trade_split(
        &self,
        _log_index: LogIndex,
        _parent: &BookedTrade,
        _children: &[BookedTrade; 2],
    ) {
    }
    /// Called with each [`Event::ChildInstructed`], [`Event::CancelledWithPredecessor`] and
    /// [`Event::CancelledByRetirement`].
    fn on_derived_instruction(&self, _log_index: LogIndex, _event: &Event) {}
    fn on_deposited(&self, _log_index: LogIndex, _amounts: &[AssetAmount]) {}
    /// Called once the positions of `call` are known to equal the member's own net.
    fn on_funding_called(&self, _log_index: LogIndex, _call: &FundingCall) {}
    /// Called when a statement has passed every check: the member's instant of finality.
    fn on_settled(&self, _log_index: LogIndex, _batch: &SettledBatch<'_>) {}
}
