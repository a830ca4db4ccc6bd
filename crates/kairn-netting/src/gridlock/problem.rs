//! The input of the solver.

use kairn_protocol::MemberId;

/// A trade that may be selected or not. Its amount or its quantity may be 0.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Candidate {
    pub amount: u64,
    pub quantity: u64,
    /// The buyer's position in the instrument, as an index into [`Problem::securities_slacks`].
    pub buyer_position: u32,
    pub seller_position: u32,
    pub buyer: MemberId,
    pub seller: MemberId,
    /// The factor of its value.
    pub weight: u8,
    pub is_selected: bool,
}

/// A selection. A *slack* is a position's cover plus the net of all selected trades, including those that are
/// no candidates. A negative slack of securities counts as 0, so it may remain but never falls. One of cash is
/// a *deficit*, which a result must remove.
#[derive(Clone, Copy, Debug)]
pub struct Problem<'a> {
    /// Their order breaks ties. There must be fewer than 2^31.
    pub candidates: &'a [Candidate],
    /// By member. There must be at most `MAX_MEMBERS`.
    pub cash_slacks: &'a [i128],
    pub securities_slacks: &'a [i128],
    /// The value of a candidate whose amount is 0. That of any other is its amount.
    pub free_delivery_value: u64,
    /// An operation is one read of a trade, an arc or a member. The search stops at this many, after
    /// the pass over the input that it is making. See [`super::compute_operation_limit`].
    pub operation_limit: u64,
}
