//! The way of a command from the replica that took it into the log.
//!
//! [`Intake`] holds each command until this replica applies it, and `forward` sends it to every new
//! leader meanwhile. The leader packs commands fairly into entries. A command
//! that enters the log twice applies once, so nothing here needs to be exact.

mod date;
mod forward;
mod interval;
mod quota;
mod waiting;

use kairn_protocol::{Principal, SignedCommand};
pub(crate) use waiting::{OLD_TRADE_AGE_BATCHES, REPEATED_TRADE_COST_BYTES};

pub(crate) use self::{
    date::find_date_refusal,
    forward::forward_commands,
    waiting::{Intake, ReplySender},
};

/// A signer's trade groups and its other commands are limited and queued separately, so that funding
/// never waits behind trades.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct Lane {
    is_trades: bool,
    signer: Principal,
}

impl Lane {
    fn from_command(command: &SignedCommand) -> Self {
        Self { is_trades: command.is_trade_group(), signer: command.signer }
    }
}

/// Returns what `command` counts for in quotas. Verifying its signature costs about as much as
/// applying 1 KiB of trades.
fn get_cost_bytes(command: &SignedCommand) -> usize {
    command.payload.len() + 1024
}
