//! Checks the children in a proof. A certificate covers a child's size and parent, and the parent gives its other terms.

use std::collections::BTreeSet;

use kairn_protocol::{BlockHasher, SplitChild, TradeNumber, TradeSplit, TradeTerms};

use crate::{BookedTrade, BooksError};

#[derive(Default)]
pub(super) struct ChildReplay {
    /// The children of the batch that is being read.
    children: Vec<BookedTrade>,
    /// The split trades that no statement has ended yet.
    parents: BTreeSet<TradeNumber>,
    /// The children whose parent the proof lacks.
    pub orphans: BTreeSet<TradeNumber>,
}

impl ChildReplay {
    /// Takes each trade of a batch, in order.
    #[inline]
    pub fn hash_trade(&mut self, trade: &BookedTrade, hasher: &mut BlockHasher) {
        if trade.link.is_none() {
            return trade.add_to_hasher(hasher);
        }
        self.children.push(*trade);
        if let Some(split) = self
            .children
            .last_chunk()
            .filter(|_| self.children.len().is_multiple_of(2))
            .and_then(build_split)
        {
            hasher.add_split(&split);
        }
    }

    /// Must follow [`Self::hash_trade`] of the batch's last trade. Only a batch before the statement may lack a parent.
    pub fn check_children(
        &mut self,
        is_earlier_batch: bool,
        find_trade: impl Fn(TradeNumber) -> Option<BookedTrade>,
    ) -> Result<(), BooksError> {
        for pair in std::mem::take(&mut self.children).chunks(2) {
            let invalid = BooksError::UnexpectedTrade(pair[0].number);
            let split = pair.first_chunk().and_then(build_split).ok_or(invalid.clone())?;
            let parent = find_trade(split.parent);
            let is_inherited = |child: &BookedTrade| {
                parent.is_none_or(|parent| {
                    let terms = TradeTerms {
                        quantity: child.terms.quantity,
                        amount: child.terms.amount,
                        ..parent.terms
                    };
                    *child
                        == BookedTrade { number: child.number, link: child.link, terms, ..parent }
                })
            };
            if split.parent >= pair[0].number
                || !pair.iter().all(is_inherited)
                || (parent.is_none() && !is_earlier_batch)
            {
                return Err(invalid);
            }
            if parent.is_none() || self.orphans.contains(&split.parent) {
                self.orphans.extend(pair.iter().map(|child| child.number));
            }
            self.parents.insert(split.parent);
        }
        Ok(())
    }

    /// Returns whether a trade that a statement lists as cancelled was split.
    pub fn take_parent(&mut self, number: TradeNumber) -> bool {
        self.parents.remove(&number)
    }
}

fn build_split([first, second]: &[BookedTrade; 2]) -> Option<TradeSplit> {
    let parent = first.link?.parent;
    let build_child = |child: &BookedTrade| {
        let part = child.link.filter(|link| link.parent == parent)?.part;
        Some(SplitChild {
            number: child.number,
            part,
            quantity: child.terms.quantity,
            amount: child.terms.amount,
        })
    };
    Some(TradeSplit { parent, children: [build_child(first)?, build_child(second)?] })
}
