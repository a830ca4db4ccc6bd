//! Replaces a trade with two children, and finds the trades that a split one stands for.

use kairn_protocol::{
    Event, MemberId, Receipt, SplitChild, SplitRejection, SplitRequest, TradeNumber, TradeSplit,
    limits::{MAX_BATCH_TRADES, MAX_SPLITS},
};

use super::{
    Book, BookTrade, TradeIdentity,
    book_trade::{Descent, TradeState},
};
use crate::{
    Auditor,
    chunk::Streams,
    parties::get_parties,
    validation::{Validity, require_rule, validate_item_count},
    violation::Check,
};

impl Book {
    /// Returns the trades of the book that `number` stands for, in ascending order: itself, or its
    /// descendants that are not split.
    pub(super) fn list_parts(&self, number: TradeNumber) -> Vec<TradeNumber> {
        let Some(entry) = self.trades.get(&number) else { return Vec::new() };
        let mut parts = vec![number];
        if entry.is_split {
            for split in &self.families[&entry.get_root()].splits {
                if let Ok(index) = parts.binary_search(&split.parent) {
                    parts.remove(index);
                    parts.extend(split.children.map(|child| child.number));
                }
            }
            parts.retain(|part| self.trades.contains_key(part));
        }
        parts
    }

    /// Follows the `Settle` that makes the trade final. Returns the number of its submitted trade.
    pub(super) fn finish_trade(&mut self, number: TradeNumber) -> TradeNumber {
        let entry = &self.trades[&number];
        let root = entry.get_root();
        if !entry.is_split {
            self.remove_trade(number);
        }
        if let Some(family) = self.families.get_mut(&root) {
            family.unsettled_count -= 1;
            if family.unsettled_count == 0 {
                let splits = self.families.remove(&root).into_iter().flat_map(|it| it.splits);
                splits.for_each(|split| self.remove_trade(split.parent));
            }
        }
        root
    }
}

impl Auditor {
    pub(crate) fn validate_splits(&self, requests: &[SplitRequest]) -> Validity {
        validate_item_count(requests.len())?;
        let number_count = self.get_next_number().index_in_batch() as usize + 2 * requests.len();
        require_rule(number_count < MAX_BATCH_TRADES as usize, "the batch has too few numbers left")
    }

    /// Replays a `SplitTrades` of `member`.
    pub(crate) fn replay_splits(
        &mut self,
        member: MemberId,
        requests: &[SplitRequest],
        streams: &mut Streams,
    ) -> Check<Receipt> {
        let mut results = Vec::new();
        for request in requests {
            let result = self.compute_split(member, *request);
            match result {
                Ok(split) => self.apply_split(split, streams)?,
                Err(_) => {
                    self.book.batches.entry(self.collecting_batch).or_default().number_count += 2
                }
            }
            results.push(result);
        }
        Ok(Receipt::Splits(results))
    }

    fn compute_split(
        &self,
        member: MemberId,
        SplitRequest { trade: parent, quantity }: SplitRequest,
    ) -> Result<TradeSplit, SplitRejection> {
        use SplitRejection::*;
        let entry = self.book.trades.get(&parent).ok_or(NotPending)?;
        let (trade, family) = (&entry.trade, self.book.families.get(&entry.get_root()));
        let split_count = family.map_or(0, |family| family.splits.len() as u16);
        let is_pending = get_parties(trade).contains(&member)
            && !entry.is_cancelled()
            && !self.book.list_parts(parent).is_empty();
        let product = u128::from(trade.amount) * u128::from(quantity);
        let amount = product.checked_div(trade.quantity.into()).unwrap_or(0) as u64;
        let conditions = [
            (is_pending, NotPending),
            (entry.state != TradeState::Selected, Reserved),
            (!entry.is_split, AlreadySplit),
            (member == trade.seller, NotSeller),
            (entry.optional_terms.as_ref().is_some_and(|it| it.allows_partial), PartialNotAllowed),
            (!entry.is_unmatched, Unmatched),
            (quantity > 0 && quantity < trade.quantity, InvalidQuantity),
            (amount > 0 || trade.amount == 0, ChildWithoutCash),
            (split_count < MAX_SPLITS, TooManySplits),
        ];
        if let Some((_, rejection)) = conditions.into_iter().find(|(is_met, _)| !is_met) {
            return Err(rejection);
        }
        let (number, part) = (self.get_next_number(), 2 * split_count + 1);
        let second = SplitChild {
            number: TradeNumber(number.0 + 1),
            part: part + 1,
            quantity: trade.quantity - quantity,
            amount: trade.amount - amount,
        };
        Ok(TradeSplit { parent, children: [SplitChild { number, part, quantity, amount }, second] })
    }

    fn apply_split(&mut self, split: TradeSplit, streams: &mut Streams) -> Check {
        let number = split.parent;
        self.book.get_trade_mut(number).is_split = true;
        self.update_eligibility(number);
        let parent = self.book.trades[&number].clone();
        for party in get_parties(&parent.trade) {
            streams.expect_event(party.into(), "TradeSplit", &Event::TradeSplit(split))?;
            self.accounts[party.to_index()].trade_hasher.add_split(&split);
        }
        self.trace.record_split(self.log_position.0, split);
        let descent = Descent { root: parent.get_root(), terms: parent.compute_terms_digest() };
        let family = self.book.families.entry(descent.root).or_default();
        family.unsettled_count += 2 + usize::from(family.splits.is_empty());
        family.splits.push(split);
        self.book.cancelled.insert((self.collecting_batch.max(number.batch_id().next()), number));
        for SplitChild { number, quantity, amount, .. } in split.children {
            let mut child = BookTrade {
                identity: TradeIdentity::Child,
                descent: Some(Box::new(descent)),
                is_split: false,
                parking_reasons: None,
                ..parent.clone()
            };
            (child.trade.number, child.trade.quantity, child.trade.amount) =
                (number, quantity, amount);
            self.agreements.add_trade(child.get_agreement(), amount);
            self.summary.accepted += 1;
            self.insert_trade(child);
        }
        self.agreements.remove_trade(parent.get_agreement(), parent.trade.amount);
        Ok(())
    }
}
