//! Replays the outcomes of the trades of a proof.

use bytes::Bytes;
use kairn_protocol::{BacklogSummary, BlockHasher, RollReason, Statement, TradeNumber};

use super::{
    children::ChildReplay,
    describe_trade,
    pending_trades::{EncodedTrades, PendingTrades},
    proof::ProofHeader,
};
use crate::{
    BooksError,
    books::Fail,
    statement::views::{
        FinalTradeLine, PendingLine, TradeState, describe_roll_reason, describe_wait_reason,
    },
};

/// Returns the trades that `statement` rolls, with their reasons, in ascending order.
pub(super) fn collect_rolled(statement: &Statement) -> Vec<(TradeNumber, RollReason)> {
    let mut rolled = Vec::with_capacity(statement.rolled.iter().map(|it| it.1.len()).sum());
    for (reason, numbers) in &statement.rolled {
        rolled.extend(numbers.iter().map(|number| (number, *reason)));
    }
    rolled.sort_unstable_by_key(|(number, _)| *number);
    rolled
}

fn is_listed(rolled: &[(TradeNumber, RollReason)], number: TradeNumber) -> bool {
    rolled.binary_search_by_key(&number, |(number, _)| *number).is_ok()
}

/// Returns the trades that `statement` ends. `new_numbers` are those that its batch acknowledged.
pub(super) fn list_final_trades(
    statement: &Statement,
    new_numbers: impl Iterator<Item = TradeNumber>,
) -> Vec<(TradeNumber, TradeState)> {
    let rolled = collect_rolled(statement);
    let settled = statement.retried.iter().chain(new_numbers).filter(|it| !is_listed(&rolled, *it));
    let cancelled = statement.cancelled.iter().map(|number| (number, TradeState::Cancelled));
    cancelled.chain(settled.map(|number| (number, TradeState::Settled))).collect()
}

#[derive(Default)]
pub(super) struct TradeReplay {
    pending: PendingTrades,
    children: ChildReplay,
    /// The listed final trades that descend from a trade whose terms the proof lacks.
    final_orphan_count: usize,
    /// Those of the day's cut-off, in ascending order.
    pub fails: Vec<(TradeNumber, Fail)>,
    pub has_unlisted_trades: bool,
    /// The batches whose statements have no digest of their trades.
    pub uncertified_batch_count: usize,
}

impl TradeReplay {
    fn open_trades(
        &mut self,
        statement: Option<&Statement>,
        trades: &Bytes,
        is_earlier_batch: bool,
    ) -> Result<EncodedTrades, BooksError> {
        let mut hasher = BlockHasher::default();
        let trades =
            EncodedTrades::new(trades, |trade| self.children.hash_trade(trade, &mut hasher))?;
        let find_trade =
            |number| trades.find_trade(number).or_else(|| self.pending.find_trade(number));
        self.children.check_children(is_earlier_batch, find_trade)?;
        if let Some(Statement { extension, batch_id, .. }) = statement
            && let Some(digest) = &extension.trades_digest
        {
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
        self.pending = PendingTrades::default();
    }

    /// See [`super::proof::ProofBatch::Earlier`].
    pub fn add_earlier_batch(
        &mut self,
        statement: Option<&Statement>,
        trades: &Bytes,
        pending: &[(TradeNumber, RollReason)],
    ) -> Result<(), BooksError> {
        let trades = self.open_trades(statement, trades, true)?;
        if let Some(rolled) = statement.map(collect_rolled)
            && let Some((number, _)) = pending.iter().find(|it| !is_listed(&rolled, it.0))
        {
            return Err(BooksError::UnexpectedTrade(*number));
        }
        self.pending.add_trades(&trades, pending)
    }

    /// Passes the trades that the batch settled or cancelled to `write`.
    pub fn apply_batch<E: From<BooksError>>(
        &mut self,
        header: &ProofHeader,
        statement: &Statement,
        (trades, has_all_trades): (&Bytes, bool),
        mut write: impl FnMut(FinalTradeLine) -> Result<(), E>,
    ) -> Result<(), E> {
        let (trades, batch_id) =
            (self.open_trades(Some(statement), trades, false)?, statement.batch_id);
        self.has_unlisted_trades |= !has_all_trades && statement.extension.trades_digest.is_none();
        for (number, status) in list_final_trades(statement, trades.iter_numbers()) {
            let trade = match number.batch_id() == batch_id {
                true => trades.find_trade(number),
                false => self.pending.set_outcome(number, None)?,
            };
            self.has_unlisted_trades |= trade.is_none();
            self.final_orphan_count += usize::from(self.children.orphans.contains(&number));
            let is_split = status == TradeState::Cancelled && self.children.take_parent(number);
            let status = if is_split { TradeState::Split } else { status };
            if let Some(trade) = trade {
                let trade = describe_trade(&header.directory, header.member, &trade);
                write(FinalTradeLine { trade, status, final_batch: batch_id.0 })?;
            }
        }
        let rolled = collect_rolled(statement);
        let (earlier, new) =
            rolled.split_at(rolled.partition_point(|it| it.0.batch_id() < batch_id));
        for (number, reason) in earlier {
            self.pending.set_outcome(*number, Some(*reason))?;
        }
        Ok(self.pending.add_trades(&trades, new)?)
    }

    /// Returns the number of final and pending children whose id, parties and instrument no certificate here covers.
    pub fn count_orphans(&self) -> usize {
        let orphans = self.children.orphans.iter();
        self.final_orphan_count
            + orphans.filter(|it| self.pending.find_trade(**it).is_some()).count()
    }

    pub fn summarise_pending(&self) -> BacklogSummary {
        let mut summary = BacklogSummary::default();
        self.pending.iter().for_each(|(number, ..)| summary.add_trade(number, 1));
        summary
    }

    /// Fails for a trade whose terms the proof lacks.
    pub fn iter_pending(
        &self,
        header: &ProofHeader,
    ) -> impl Iterator<Item = Result<PendingLine, BooksError>> {
        self.pending.iter().map(|(number, trade, reason)| {
            let trade = &trade.ok_or(BooksError::UnexpectedTrade(number))?;
            let trade = describe_trade(&header.directory, header.member, trade);
            let index = self.fails.binary_search_by_key(&number, |(number, _)| *number);
            let fail = index.ok().map(|index| self.fails[index].1);
            Ok(PendingLine {
                trade,
                roll_reason: describe_roll_reason(reason),
                age_days: fail.map(|fail| fail.age_days),
                at_fault: fail.map(Into::into),
                wait_reason: fail.map(|fail| describe_wait_reason(fail.reason)),
            })
        })
    }
}
