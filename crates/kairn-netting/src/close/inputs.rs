//! What a close takes besides the trades, and the steps that it reports.

use crate::Cover;

/// A trade is overdue in a batch whose id exceeds its age by at least this.
pub const OVERDUE_BATCHES: u32 = 6;

/// What the caller knows when funding closes.
#[derive(Clone, Copy)]
pub struct Funding<'a> {
    /// The covers of one asset sum to at most `MAX_AMOUNT`, as its balances do. Each change since the
    /// last close must have been reported with [`Backlog::note_cover_change`].
    pub cover: &'a dyn Cover,
    /// By member: whether it has a batch authorisation or a standing cap. If not, and it is excluded,
    /// it stays out.
    pub is_authorised: &'a [bool],
    /// If not, every excluded member stays out.
    pub is_readmission_enabled: bool,
}

/// A step of [`close_batch`], in their order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Step {
    Cover,
    Exclusion,
    /// Loads waiting trades, and resolves each shard as if cash were unlimited.
    Securities,
    /// Drops purchases of the members that are short of cash, and adds what then fits.
    Cash,
    Gridlock,
    Transfers,
}
