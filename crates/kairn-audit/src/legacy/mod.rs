//! What only histories of rules 1 to 5 need: their trade groups, holds, backlog and close.

mod carried;
mod close;
mod commands;
mod covered;
mod freeze;
mod instructions;
mod intake;
mod marked_ids;
mod migration;
mod pending;
mod pending_trade;
mod retries;
mod rolled;
mod statement;

use hashbrown::HashMap;

use self::{
    close::{BacklogTotal, ClosedBatch},
    marked_ids::MarkedIds,
    pending::PendingTrades,
};
use crate::agreements::AgreementParties;

/// It is empty from the activation of rules 6.
#[derive(Default)]
pub(crate) struct LegacyState {
    pending: PendingTrades,
    closed: Option<ClosedBatch>,
    marked_ids: MarkedIds,
    /// The count and value of the trades that have rolled.
    backlog: HashMap<AgreementParties, BacklogTotal>,
}
