//! Verifies a certified statement against the member's own records.

use std::sync::Arc;

use kairn_protocol::{
    AssetAmount, AssetId, BatchId, CertifiedStatement, Digest, Position, RollReason, Statement,
    TradeDate, TradeNumber,
};

use super::{
    Account, AccountChange, Books, BooksError, DayOpening, FrozenBatch, Movement, Net,
    TradeLocation, TradeTable,
    account::BatchEffects,
    add_positions,
    outcomes::{Outcomes, TradeOutcome},
};

/// Returns the net of the transfers of `statement` per asset, in its order, without zeros.
pub(crate) fn sum_transfers(statement: &Statement) -> Vec<Position> {
    let groups = statement.transfers.chunk_by(|left, right| left.asset == right.asset);
    let positions = groups.map(|transfers| Position {
        asset: transfers[0].asset,
        net: transfers.iter().map(|transfer| i128::from(transfer.amount)).sum(),
    });
    positions.filter(|position| position.net != 0).collect()
}

/// Returns the rolled trades of `statement` in ascending order, without a copy of a million rows.
fn merge_rolled(statement: &Statement) -> impl Iterator<Item = (TradeNumber, RollReason)> {
    let sets =
        statement.rolled.iter().map(|(reason, numbers)| (numbers.iter().peekable(), *reason));
    let mut sets: Vec<_> = sets.collect();
    std::iter::from_fn(move || {
        let heads = sets.iter_mut().enumerate();
        let (_, index) = heads.filter_map(|(index, set)| Some((*set.0.peek()?, index))).min()?;
        let (numbers, reason) = &mut sets[index];
        Some((numbers.next()?, *reason))
    })
}

fn find_amount(ascending_amounts: &[AssetAmount], asset: AssetId) -> Option<u64> {
    let index = ascending_amounts.binary_search_by_key(&asset, |item| item.asset).ok()?;
    Some(ascending_amounts[index].amount)
}

/// All that booking a statement needs. Computing it changes nothing, and booking cannot fail, so an
/// error never leaves the checkpoint partly updated.
pub(super) struct VerifiedBatch {
    pub statement: Statement,
    pub digest: Digest,
    pub date: TradeDate,
    pub outcomes: Arc<Outcomes>,
    pub cash_paid: u64,
    /// The account at the batch's freeze, for the checkpoint.
    pub frozen_account: Account,
    /// The account at the end of the tail.
    pub account: Account,
    pub movements: Vec<Movement>,
    /// Present for the first batch of a date.
    pub opening: Option<DayOpening>,
}

impl Books {
    pub(super) fn verify_batch(
        &self,
        certified: &CertifiedStatement,
    ) -> Result<VerifiedBatch, BooksError> {
        let result = &certified.certificate.result;
        let batch_id = result.batch_id;
        let previous = Some((self.checkpoint.settled_batch, self.checkpoint.settled_digest))
            .filter(|(batch_id, _)| *batch_id != BatchId(0));
        let digest = self.checkpoint.signers.verify_link(&certified.certificate, previous)?;
        let statement = certified.open_statement(self.checkpoint.member)?;
        let batch = (self.frozen.front())
            .filter(|batch| batch.call.batch_id == batch_id && !batch.is_open)
            .ok_or(BooksError::UnexpectedBatch(batch_id))?;
        if statement.call_digest != batch.call_digest || statement.retried != batch.call.retried {
            return Err(BooksError::PositionsMismatch(batch_id));
        }
        let outcomes = self.resolve_outcomes(batch, &statement)?;
        let nets = sum_transfers(&statement);
        if nets != self.compute_settled_nets(batch, &outcomes) {
            return Err(BooksError::TransfersMismatch(batch_id));
        }

        let mut frozen_account = batch.account.as_ref().unwrap_or(&self.checkpoint.account).clone();
        if batch.account.is_none() {
            batch
                .period
                .changes
                .iter()
                .try_for_each(|change| frozen_account.apply_change(change))?;
        }
        let later_periods = self.frozen.iter().skip(1).map(|batch| &batch.period);
        let mut later_changes =
            later_periods.chain([&self.collecting]).flat_map(|period| &period.changes).peekable();
        let is_before_close = |change: &&AccountChange| match change {
            AccountChange::FundingClosed(closed) => *closed != batch_id,
            _ => true,
        };
        let mut account = frozen_account.clone();
        while let Some(change) = later_changes.next_if(is_before_close) {
            account.apply_change(change)?;
        }
        verify_account(&account, batch, &statement, &nets)?;
        self.verify_instructions(&account, &statement, &outcomes)?;
        self.verify_matches(batch, &outcomes)?;

        let date = TradeDate::from_time_ms(result.close_time_ms).max(self.checkpoint.date);
        let is_new_day = date > self.checkpoint.date || self.checkpoint.settled_batch == BatchId(0);
        let opening = is_new_day.then(|| self.open_day(date, batch_id, &account)).transpose()?;
        let movements = account.movements.clone();
        let effects = Arc::new(BatchEffects {
            balances: statement.balances.clone(),
            standing_draws: statement.standing_draws.clone(),
        });
        frozen_account.deferred_effects.insert(batch_id, effects.clone());
        account.deferred_effects.insert(batch_id, effects);
        later_changes.try_for_each(|change| account.apply_change(change))?;
        let cash_net = nets.first().filter(|position| position.asset == AssetId::CASH);
        let cash_paid = cash_net.map_or(0, |position| u64::try_from(-position.net).unwrap_or(0));
        Ok(VerifiedBatch {
            statement,
            digest,
            date,
            outcomes: Arc::new(outcomes),
            cash_paid,
            frozen_account,
            account,
            movements,
            opening,
        })
    }

    /// Checks that each listed trade is a pending trade of the batch, and is listed once.
    fn resolve_outcomes(
        &self,
        batch: &FrozenBatch,
        statement: &Statement,
    ) -> Result<Outcomes, BooksError> {
        let mut rolled = merge_rolled(statement).peekable();
        let located_indexes: Vec<_>;
        let indexes = match &batch.retried.indexes {
            Some(indexes) => indexes,
            None => {
                let locations = self.locate_trades(statement.retried.iter());
                located_indexes =
                    locations
                        .map(|location| Ok(location?.index))
                        .collect::<Result<_, BooksError>>()?;
                &located_indexes
            }
        };
        let retried = statement.retried.iter().zip(indexes).map(|(number, index)| {
            let roll = rolled.next_if(|(rolled_number, _)| *rolled_number == number);
            let outcome = roll.map(|(_, reason)| TradeOutcome::Rolled(reason));
            (number.batch_id(), *index, outcome.unwrap_or(TradeOutcome::Settled))
        });
        let mut outcomes = Outcomes::default();
        outcomes.earlier.reserve(indexes.len() + statement.cancelled.len());
        outcomes.earlier.extend(retried);

        for location in self.locate_trades(statement.cancelled.iter()) {
            let TradeLocation { number, index, .. } = location?;
            let retried = &outcomes.earlier[..indexes.len()];
            let key = (number.batch_id(), index);
            let is_retried = retried.binary_search_by_key(&key, |row| (row.0, row.1)).is_ok();
            if is_retried || number.batch_id() >= statement.batch_id {
                return Err(BooksError::UnexpectedTrade(number));
            }
            outcomes.earlier.push((number.batch_id(), index, TradeOutcome::Cancelled));
        }
        if !statement.cancelled.is_empty() {
            outcomes.earlier.sort_by_key(|row| (row.0, row.1));
        }

        let rolled: Vec<_> = rolled.collect();
        let locations = self.locate_trades(rolled.iter().map(|(number, _)| *number));
        for (location, (number, reason)) in locations.zip(&rolled) {
            if number.batch_id() != statement.batch_id {
                return Err(BooksError::UnexpectedTrade(*number));
            }
            outcomes.new_rolled.push((location?.index, *reason));
        }
        Ok(outcomes)
    }

    /// Returns the frozen positions of `batch`, less its rolled trades.
    fn compute_settled_nets(&self, batch: &FrozenBatch, outcomes: &Outcomes) -> Vec<Position> {
        let is_rolled = |outcome: TradeOutcome| matches!(outcome, TradeOutcome::Rolled(_));
        let rolled_count = outcomes.earlier.iter().filter(|row| is_rolled(row.2)).count();
        // In a default nearly all retried trades roll, so it reads the few that settled instead.
        let reads_settled = 2 * rolled_count > batch.call.retried.len();
        let [mut rolled_net, mut settled_net] = [(); 2].map(|()| Net::default());
        for rows in outcomes.earlier.chunk_by(|left, right| left.0 == right.0) {
            let table = self.get_table(rows[0].0).expect("the table was located");
            for &(_, index, outcome) in rows {
                match outcome {
                    TradeOutcome::Settled if reads_settled => {
                        settled_net.add_trade(table.get_terms(index))
                    }
                    TradeOutcome::Rolled(_) if !reads_settled => {
                        rolled_net.add_trade(table.get_terms(index))
                    }
                    _ => {}
                }
            }
        }
        for (index, _) in &outcomes.new_rolled {
            rolled_net.add_trade(batch.period.trades.get_terms(*index));
        }
        let nets = add_positions(&batch.call.positions, -1, &rolled_net.compute_positions());
        if !reads_settled {
            return nets;
        }
        let nets = add_positions(&nets, -1, &batch.retried.positions);
        add_positions(&nets, 1, &settled_net.compute_positions())
    }

    /// Checks that no held trade settled, and that the member agreed to each cancellation.
    fn verify_instructions(
        &self,
        account: &Account,
        statement: &Statement,
        outcomes: &Outcomes,
    ) -> Result<(), BooksError> {
        let held = account.instructions.iter().filter(|(_, instructions)| instructions.own.is_held);
        for (number, _) in held {
            let batch_id = number.batch_id();
            let table = self.get_table(batch_id);
            let Some(index) = table.and_then(|table| table.find_pending(*number, 0)) else {
                continue;
            };
            let is_settled = if batch_id == statement.batch_id {
                outcomes.new_rolled.binary_search_by_key(&index, |(index, _)| *index).is_err()
            } else {
                let earlier = &outcomes.earlier;
                let found = earlier.binary_search_by_key(&(batch_id, index), |row| (row.0, row.1));
                found.is_ok_and(|list_index| earlier[list_index].2 == TradeOutcome::Settled)
            };
            if is_settled {
                return Err(BooksError::InstructionIgnored(*number));
            }
        }
        let is_unrequested = |number: &TradeNumber| {
            account.instructions.get(number).is_none_or(|item| !item.own.is_cancel_requested)
        };
        let unrequested = statement.cancelled.iter().find(is_unrequested);
        unrequested.map_or(Ok(()), |number| Err(BooksError::InstructionIgnored(number)))
    }

    /// Checks that no trade settled while it waited for the member's submission.
    fn verify_matches(&self, batch: &FrozenBatch, outcomes: &Outcomes) -> Result<(), BooksError> {
        let check_settled = |table: &TradeTable, index: usize| {
            let trade =
                table.get_match_state(index).is_unmatched().then(|| table.get_pending(index).trade);
            let trade = trade.filter(|trade| !trade.is_own_submission);
            trade.map_or(Ok(()), |trade| Err(BooksError::UnmatchedTradeSettled(trade.number)))
        };
        for rows in outcomes.earlier.chunk_by(|left, right| left.0 == right.0) {
            let table = self.get_table(rows[0].0).expect("the table was located");
            let mut settled = rows.iter().filter(|row| row.2 == TradeOutcome::Settled);
            settled.try_for_each(|row| check_settled(table, row.1))?;
        }
        let table = &batch.period.trades;
        let is_settled =
            |index: &usize| outcomes.new_rolled.binary_search_by_key(index, |it| it.0).is_err();
        let mut settled = table.iter_indexes(|state| state.is_unmatched()).filter(is_settled);
        settled.try_for_each(|index| check_settled(table, index))
    }

    /// `account` is at the close of funding of `first_batch`, which is not yet booked.
    fn open_day(
        &self,
        date: TradeDate,
        first_batch: BatchId,
        account: &Account,
    ) -> Result<DayOpening, BooksError> {
        let mut balances = account.balances.clone();
        for movement in account.movements.iter().rev() {
            movement.apply(&mut balances, true)?;
        }
        let backlog = self.checkpoint.backlog.clone();
        Ok(DayOpening { date, first_batch, balances, backlog })
    }
}

/// Checks the statement against `account`, which is at the batch's close of funding.
fn verify_account(
    account: &Account,
    batch: &FrozenBatch,
    statement: &Statement,
    nets: &[Position],
) -> Result<(), BooksError> {
    let batch_id = statement.batch_id;
    if account.compute_movements_digest() != statement.movements_digest {
        return Err(BooksError::MovementsMismatch(batch_id));
    }
    if !account.balances.is_changed_to(nets, &statement.balances) {
        return Err(BooksError::BalancesMismatch(batch_id));
    }
    let mut draws = statement.standing_draws.iter();
    if let Some(draw) = draws.find(|draw| draw.amount > account.standing_caps.get(draw.asset)) {
        return Err(BooksError::UnauthorisedDebit { batch_id, asset: draw.asset });
    }
    let authorisation = (account.authorisations.get(&batch_id))
        .filter(|authorisation| authorisation.call_digest == batch.call_digest);
    for Position { asset, net } in nets.iter().copied().filter(|position| position.net < 0) {
        let batch_cap = authorisation.map_or(0, |authorisation| match asset {
            AssetId::CASH => authorisation.cash_cap,
            // `nets` come from the member's own trades, so they are within its gross deliveries.
            _ => find_amount(&authorisation.delivery_caps, asset).unwrap_or(u64::MAX),
        });
        let standing_draw = find_amount(&statement.standing_draws, asset).unwrap_or(0);
        if net.unsigned_abs() > u128::from(batch_cap) + u128::from(standing_draw) {
            return Err(BooksError::UnauthorisedDebit { batch_id, asset });
        }
    }
    Ok(())
}
