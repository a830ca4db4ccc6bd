//! Partial settlement: the seller replaces a trade with two children, each of which settles whole.

use serde::{Deserialize, Serialize};

use crate::{Trade, TradeNumber};

/// Joins the id of a submitted trade and a [`SplitChild::part`]. No submitted id has it.
pub const CHILD_ID_SEPARATOR: char = '·';

/// Returns the submitted id and the part that a child's id names. Any other text has no part.
pub fn split_child_id(text: &str) -> (&str, Option<u16>) {
    let child = text.split_once(CHILD_ID_SEPARATOR).and_then(|(root_id, part)| {
        let is_canonical = part.starts_with(|first| ('1'..='9').contains(&first));
        Some((root_id, Some(part.parse().ok().filter(|_| is_canonical)?)))
    });
    child.unwrap_or((text, None))
}

/// One item of [`crate::Command::SplitTrades`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SplitRequest {
    pub trade: TradeNumber,
    /// The first child's quantity.
    pub quantity: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TradeSplit {
    pub parent: TradeNumber,
    pub children: [SplitChild; 2],
}

/// It has its parent's parties, instrument, optional terms, age and instruction records.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SplitChild {
    pub number: TradeNumber,
    /// Counts the descendants of the submitted trade from 1, in order of creation.
    pub part: u16,
    pub quantity: u64,
    pub amount: u64,
}

impl SplitChild {
    pub fn to_trade(self, parent: &Trade) -> Trade {
        Trade { number: self.number, quantity: self.quantity, amount: self.amount, ..*parent }
    }
}

/// Why a [`SplitRequest`] changed nothing. If several causes apply, the first one here counts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum SplitRejection {
    #[error("the trade is not an unsettled trade of the signer")]
    NotPending,
    #[error("the trade is in a batch whose funding has closed, and will settle")]
    Reserved,
    #[error("the trade has already been split")]
    AlreadySplit,
    #[error("only the seller can split a trade")]
    NotSeller,
    #[error("the trade does not have allows_partial")]
    PartialNotAllowed,
    #[error("the trade is unmatched")]
    Unmatched,
    #[error("quantity must be at least 1, and below the trade's quantity")]
    InvalidQuantity,
    #[error("the amount of the first child would be 0")]
    ChildWithoutCash,
    #[error("the submitted trade and its children have been split 100 times")]
    TooManySplits,
}

/// Returns the quantity and the amount of each child of a trade with `quantity` and `amount`.
pub fn compute_child_sizes(
    (quantity, amount): (u64, u64),
    first_quantity: u64,
) -> Result<[(u64, u64); 2], SplitRejection> {
    if !(1..quantity).contains(&first_quantity) {
        return Err(SplitRejection::InvalidQuantity);
    }
    let first_amount =
        (u128::from(amount) * u128::from(first_quantity) / u128::from(quantity)) as u64;
    if first_amount == 0 && amount > 0 {
        return Err(SplitRejection::ChildWithoutCash);
    }
    Ok([(first_quantity, first_amount), (quantity - first_quantity, amount - first_amount)])
}
