//! Replays the outcomes of the trades of a proof.

use std::collections::BTreeMap;

use kairn_protocol::{BacklogSummary, BlockHasher, RollReason, Statement, TradeNumber};

use super::{
    describe_trade,
    proof::{ProofHeader, decode_trades},
};
use crate::{
    BookedTrade, BooksError,
    api::{
        names::describe_roll_reason,
        types::{FinalTradeLine, PendingLine, TradeState},
    },
};

/// Returns the trades that `statement` rolls, with their reasons.
pub(super) fn collect_rolled(statement: &Statement) -> BTreeMap<TradeNumber, RollReason> {
    let sets = statement.rolled.iter();
    sets.flat_map(|(reason, numbers)| numbers.iter().map(|number| (number, *reason))).collect()
}

/// Returns the trades that `statement` ends. `new_numbers` are those that its batch acknowledged.
pub(super) fn list_final_trades(
    statement: &Statement,
    new_numbers: impl Iterator<Item = TradeNumber>,
) -> Vec<(TradeNumber, TradeState)> {
    let rolled = collect_rolled(statement);
    let settled = statement.retried.iter().chain(new_numbers).filter(|it| !rolled.contains_key(it));
    let cancelled = statement.cancelled.iter().map(|number| (number, TradeState::Cancelled));
    cancelled.chain(settled.map(|number| (number, TradeState::Settled))).collect()
}

fn find_trade(trades: &[BookedTrade], number: TradeNumber) -> Option<BookedTrade> {
    trades.binary_search_by_key(&number, |trade| trade.number).ok().map(|index| trades[index])
}

#[derive(Default)]
pub(super) struct TradeReplay {
    /// A trade is `None` if the proof lacks its terms.
    pending: BTreeMap<TradeNumber, (Option<BookedTrade>, RollReason)>,
    pub has_unlisted_trades: bool,
    /// The batches whose statements have no digest of their trades.
    pub uncertified_batch_count: usize,
}

impl TradeReplay {
    fn open_trades(
        &mut self,
        statement: Option<&Statement>,
        trades: &[u8],
    ) -> Result<Vec<BookedTrade>, BooksError> {
        let trades = decode_trades(trades)?;
        if let Some(Statement { extension, batch_id, .. }) = statement
            && let Some(digest) = &extension.trades_digest
        {
            let mut hasher = BlockHasher::default();
            trades.iter().for_each(|trade| trade.add_to_hasher(&mut hasher));
            if hasher.compute_digest() != *digest {
                return Err(BooksError::TradesMismatch(*batch_id));
            }
        } else {
            self.uncertified_batch_count += 1;
        }
        Ok(trades)
    }

    /// Forgets the pending trades. The proof lists those after the gap again.
    pub fn skip_gap(&mut self) {
        self.pending.clear();
    }

    /// See [`super::proof::ProofBatch::Earlier`].
    pub fn add_earlier_batch(
        &mut self,
        statement: Option<&Statement>,
        trades: &[u8],
        pending: &[(TradeNumber, RollReason)],
    ) -> Result<(), BooksError> {
        let (trades, rolled) =
            (self.open_trades(statement, trades)?, statement.map(collect_rolled));
        for &(number, reason) in pending {
            if rolled.as_ref().is_some_and(|rolled| !rolled.contains_key(&number)) {
                return Err(BooksError::UnexpectedTrade(number));
            }
            self.pending.insert(number, (find_trade(&trades, number), reason));
        }
        Ok(())
    }

    /// Returns the trades that the batch settled or cancelled.
    pub fn apply_batch<'a>(
        &mut self,
        header: &'a ProofHeader,
        statement: &Statement,
        trades: &[u8],
        has_all_trades: bool,
    ) -> Result<impl Iterator<Item = FinalTradeLine> + use<'a>, BooksError> {
        let trades = self.open_trades(Some(statement), trades)?;
        let take_trade = |pending: &mut BTreeMap<_, (_, _)>, number: TradeNumber| match pending
            .remove(&number)
        {
            Some((trade, _)) => Ok(trade),
            None if number.batch_id() == statement.batch_id => Ok(find_trade(&trades, number)),
            None => Err(BooksError::UnexpectedTrade(number)),
        };
        self.has_unlisted_trades |= !has_all_trades && statement.extension.trades_digest.is_none();
        let mut ended = Vec::with_capacity(trades.len());
        for (number, status) in list_final_trades(statement, trades.iter().map(|it| it.number)) {
            let trade = take_trade(&mut self.pending, number)?;
            self.has_unlisted_trades |= trade.is_none();
            ended.extend(trade.map(|trade| (trade, status)));
        }
        for (number, reason) in collect_rolled(statement) {
            let trade = take_trade(&mut self.pending, number)?;
            self.pending.insert(number, (trade, reason));
        }
        let final_batch = statement.batch_id.0;
        Ok(ended.into_iter().map(move |(trade, status)| FinalTradeLine {
            trade: describe_trade(&header.directory, header.member, &trade),
            status,
            final_batch,
        }))
    }

    pub fn summarise_pending(&self) -> BacklogSummary {
        let mut summary = BacklogSummary::default();
        self.pending.keys().for_each(|number| summary.add_trade(*number, 1));
        summary
    }

    /// Fails for a trade whose terms the proof lacks.
    pub fn iter_pending(
        &self,
        header: &ProofHeader,
    ) -> impl Iterator<Item = Result<PendingLine, BooksError>> {
        self.pending.iter().map(|(number, (trade, reason))| {
            let trade = trade.as_ref().ok_or(BooksError::UnexpectedTrade(*number))?;
            let trade = describe_trade(&header.directory, header.member, trade);
            Ok(PendingLine { trade, roll_reason: describe_roll_reason(*reason) })
        })
    }
}
