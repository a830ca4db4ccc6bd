//! Books splits, and the cancellation of successors.
//!
//! A child has the date, the id and the key of its *root*, the submitted trade from which it descends.

use kairn_protocol::{
    InstructionOutcome, LogIndex, RequestVersion, TradeDate, TradeInstruction, TradeKey,
    TradeNumber, TradeSplit, TradeTerms, compute_child_sizes,
};

use crate::{
    AccountChange, BookedTrade, Books, BooksError, PendingTrade,
    trade::{ChildLink, NewTrade, RootTerms},
};

impl Books {
    /// Returns the parent and its children.
    pub(crate) fn apply_split(
        &mut self,
        split: &TradeSplit,
    ) -> Result<(BookedTrade, [BookedTrade; 2]), BooksError> {
        let invalid = BooksError::UnexpectedTrade(split.parent);
        let (table, index) = self.find_row(split.parent).ok_or(invalid.clone())?;
        let parent = table.get_rows().get_trade(index);
        let (root, match_state) = (table.get_rows().get_root(index), table.get_match_state(index));
        let version = table.get_version(index);
        let sizes = compute_child_sizes(
            (parent.terms.quantity, parent.terms.amount),
            split.children[0].quantity,
        );
        if sizes != Ok(split.children.map(|child| (child.quantity, child.amount)))
            || !parent.optional_terms.is_some_and(|terms| terms.allows_partial)
            || self.is_split(split.parent)
        {
            return Err(invalid);
        }
        let (key, root) = (parent.trade_id.compute_key(), RootTerms::from(&root));
        let children = split.children.map(|child| {
            let terms =
                TradeTerms { quantity: child.quantity, amount: child.amount, ..parent.terms };
            let link = Some(ChildLink { parent: split.parent, part: child.part });
            BookedTrade { number: child.number, terms, link, ..parent }
        });
        for trade in &children {
            self.check_new_number(trade.number)?;
            let period = &mut self.collecting;
            period.late_candidates.push(period.trades.get_rows().row_count());
            period.trades.push(&NewTrade { trade, match_state, version, root: Some(root) });
            period.key_index.insert(key, trade.number);
            period.net.add_trade(&trade.terms);
        }
        self.collecting.trade_hasher.add_split(split);
        self.add_change(AccountChange::TradeSplit(*split)).map(|()| (parent, children))
    }

    /// Returns whether two children have replaced the pending trade. The next statement then ends it.
    pub fn is_split(&self, number: TradeNumber) -> bool {
        self.account.current.split_trades.contains(&number)
    }

    /// Returns the pending trade with `date` and the id of `key`, and its pending descendants, in no order.
    pub fn iter_family(
        &self,
        date: TradeDate,
        key: TradeKey,
    ) -> impl Iterator<Item = PendingTrade> {
        self.iter_candidates(key).filter(move |pending| pending.trade.trade_date == date)
    }

    /// Returns the pending children, of any date, whose root's id has `key`, in ascending order.
    pub fn list_pending_children(&self, key: TradeKey) -> Vec<PendingTrade> {
        let mut children =
            Vec::from_iter(self.iter_candidates(key).filter(|it| it.trade.link.is_some()));
        children.sort_by_key(|pending| pending.trade.number);
        children
    }

    /// Returns the submitted trade from which the pending trade descends, or that trade itself.
    pub fn find_root(&self, number: TradeNumber) -> Option<BookedTrade> {
        let (table, index) = self.find_row(number)?;
        Some(table.get_rows().get_root(index))
    }

    /// Notes that the member submitted `record`, a duplicate of a trade that may have pending descendants.
    pub(crate) fn mark_descendants(
        &mut self,
        log_index: LogIndex,
        record: &BookedTrade,
        version: RequestVersion,
    ) {
        let received = Some(BookedTrade { is_own_submission: false, ..*record });
        for child in self.list_pending_children(record.trade_id.compute_key()) {
            if self.find_root(child.trade.number) == received {
                self.mark_matched(log_index, child.trade.number, version);
            }
        }
    }

    pub(crate) fn apply_child_instruction(
        &mut self,
        number: TradeNumber,
        request: (TradeInstruction, RequestVersion),
        outcome: InstructionOutcome,
    ) -> Result<(), BooksError> {
        use InstructionOutcome::{Applied, Cancelled, Superseded};
        match (self.find_pending(number), outcome) {
            (Some(pending), _) if pending.trade.link.is_none() => {
                Err(BooksError::UnexpectedTrade(number))
            }
            (Some(_), Applied(_) | Cancelled(_) | Superseded) => {
                self.apply_outcome(number, request, outcome)
            }
            _ => Ok(()),
        }
    }

    /// Both parties agreed to this when they submitted the trade with a predecessor.
    pub(crate) fn cancel_successor(&mut self, trade: TradeNumber) -> Result<(), BooksError> {
        // A restart reads the event again for a trade that the checkpoint's batch has ended.
        let Some(pending) = self.find_pending(trade) else { return Ok(()) };
        if pending.trade.optional_terms.is_none_or(|terms| terms.after.is_none()) {
            return Err(BooksError::InstructionIgnored(trade));
        }
        self.cancel_for_both_parties(trade)
    }
}
