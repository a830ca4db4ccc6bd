//! Verifies a certified statement against the member's own records.

use std::sync::Arc;

use kairn_protocol::{
    AssetId, BatchId, Capability, CertifiedStatement, Digest, Position, RollReason, Rules,
    Statement, TradeDate, TradeNumber, TradeNumberSet,
};

use super::{
    Account, AccountChange, Books, BooksError, DayOpening, FrozenBatch, Movement, Net,
    TradeLocation, TradeTable,
    account::BatchEffects,
    add_positions, advance_to,
    backlog::{BacklogNets, get_waiting_payment, is_shortage},
    explanation::{Cover, get_batch_cap},
    legacy::get_carried,
    outcomes::{Outcomes, TradeOutcome},
};

/// A smaller backlog is stored with every date, so that the date's files depend on no others.
const MIN_SHARED_BACKLOG_TRADES: usize = 10_000;

/// The listed trades are scattered over their tables, so a loop prefetches the one this many ahead.
const PREFETCH_DISTANCE: usize = 16;

/// Returns the net of the transfers of `statement` per asset, in its order, without zeros.
pub fn sum_transfers(statement: &Statement) -> Vec<Position> {
    let groups = statement.transfers.chunk_by(|left, right| left.asset == right.asset);
    let positions = groups.map(|transfers| Position {
        asset: transfers[0].asset,
        net: transfers.iter().map(|transfer| i128::from(transfer.amount)).sum(),
    });
    positions.filter(|position| position.net != 0).collect()
}

/// Returns the trades of `rolled` in ascending order, without a copy of a million rows.
pub(crate) fn merge_rolled(
    rolled: &[(RollReason, TradeNumberSet)],
) -> impl Iterator<Item = (TradeNumber, RollReason)> {
    let sets = rolled.iter().map(|(reason, numbers)| (numbers.iter().peekable(), *reason));
    let mut sets: Vec<_> = sets.collect();
    std::iter::from_fn(move || {
        let heads = sets.iter_mut().enumerate();
        let (_, index) = heads.filter_map(|(index, set)| Some((*set.0.peek()?, index))).min()?;
        let (numbers, reason) = &mut sets[index];
        Some((numbers.next()?, *reason))
    })
}

/// All that booking a statement needs. Computing it changes nothing, and booking cannot fail, so an
/// error never leaves the checkpoint partly updated.
pub(crate) struct VerifiedBatch {
    pub statement: Statement,
    pub digest: Digest,
    pub date: TradeDate,
    pub outcomes: Arc<Outcomes>,
    pub cash_paid: u64,
    pub backlog_nets: BacklogNets,
    /// Present if a trade is unsettled after the batch.
    pub cover: Option<Cover>,
    /// The account at the batch's freeze, for the checkpoint.
    pub frozen_account: Account,
    /// The account at the end of the tail.
    pub account: Account,
    pub movements: Vec<Movement>,
    /// Present for the first batch of a date.
    pub opening: Option<DayOpening>,
}

impl Books {
    /// Returns the table and the index of each of `outcomes.earlier`, which the backlog has not taken yet.
    pub(crate) fn iter_earlier_outcomes<'a>(
        &'a self,
        outcomes: &'a Outcomes,
    ) -> impl Iterator<Item = (&'a TradeTable, usize, TradeOutcome)> {
        outcomes.earlier.iter().flat_map(|(batch_id, rows)| {
            let table = self.get_table(*batch_id).expect("the table was located");
            rows.iter().enumerate().map(move |(offset, &(index, outcome))| {
                rows.get(offset + PREFETCH_DISTANCE)
                    .inspect(|later| table.prefetch_row(later.0 as usize));
                (table, index as usize, outcome)
            })
        })
    }

    pub(crate) fn verify_batch(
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
        let is_current = Rules::new(result.rules_version).has(Capability::EligibleTrades);
        if statement.call_digest != batch.call_digest
            || (!is_current && batch.carried.is_none() && statement.retried != batch.call.retried)
        {
            return Err(BooksError::PositionsMismatch(batch_id));
        }
        if statement
            .extension
            .trades_digest
            .is_some_and(|it| it != batch.period.trade_hasher.compute_digest())
        {
            return Err(BooksError::TradesMismatch(batch_id));
        }
        let outcomes = self.resolve_outcomes(batch, &statement, is_current)?;
        let nets = sum_transfers(&statement);
        let (settled_nets, backlog_nets) = self.net_outcomes(batch, &outcomes);
        if nets != settled_nets {
            return Err(BooksError::TransfersMismatch(batch_id));
        }

        let mut frozen_account =
            batch.account.as_deref().unwrap_or(&self.checkpoint.account).clone();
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
        let is_backlog_carried = Rules::new(result.rules_version).has(Capability::CarriedBacklog);
        if is_backlog_carried && statement.extension.backlog != backlog_nets.summary {
            return Err(BooksError::BacklogMismatch(batch_id));
        }
        if result.business_day != frozen_account.current.dates.get_last_day() {
            return Err(BooksError::UnexpectedEvent(
                "a batch's business date is not the certified one",
            ));
        }
        let date = result.get_business_date();
        let is_new_day =
            date != self.checkpoint.date || self.checkpoint.settled_batch == BatchId(0);
        let opening = is_new_day.then(|| self.open_day(date, batch_id, &account)).transpose()?;
        let movements = account.movements.clone();
        let effects = Arc::new(BatchEffects {
            balances: statement.balances.clone(),
            standing_draws: statement.standing_draws.clone(),
        });
        frozen_account.deferred_effects.insert(batch_id, effects.clone());
        account.deferred_effects.insert(batch_id, effects);
        let authorisation = account.authorisations.get(&batch_id).cloned();
        account.apply_change(later_changes.next().expect("the funding has closed"))?;
        let is_readmission_enabled = self.checkpoint.extension.settings.is_readmission_enabled;
        let cover = (backlog_nets.summary.trade_count > 0)
            .then(|| Cover::new(&account, authorisation, &nets, is_readmission_enabled));
        later_changes.try_for_each(|change| account.apply_change(change))?;
        let cash_net = nets.first().filter(|position| position.asset == AssetId::CASH);
        let cash_paid = cash_net.map_or(0, |position| u64::try_from(-position.net).unwrap_or(0));
        Ok(VerifiedBatch {
            statement,
            digest,
            date,
            outcomes: Arc::new(outcomes),
            cash_paid,
            backlog_nets,
            cover,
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
        is_current: bool,
    ) -> Result<Outcomes, BooksError> {
        let mut rolled = merge_rolled(&statement.rolled).peekable();
        let call = &batch.call;
        let withdrawn = get_carried(call).into_iter().flat_map(|carried| carried.withdrawn.iter());
        // A statement that arrived after the call may have ended a trade that the call lists.
        if let Some(carried) = get_carried(call) {
            self.locate_trades(call.retried.iter())
                .chain(self.locate_trades(carried.withdrawn.iter()))
                .try_for_each(|location| location.map(drop))?;
        }
        let (mut joined, mut withdrawn) = (call.retried.iter().peekable(), withdrawn.peekable());
        let mut outcomes = Outcomes::default();
        let mut tables = Vec::<(BatchId, Vec<_>)>::new();
        for location in self.locate_trades(statement.retried.iter()) {
            let TradeLocation { number, table, index } = location?;
            let is_in_batch = if is_current {
                table.get_roll_reason(index).is_some_and(is_shortage)
                    || advance_to(&mut joined, number)
            } else if table.is_carried(index) {
                !advance_to(&mut withdrawn, number)
            } else {
                advance_to(&mut joined, number)
            };
            if !is_in_batch {
                return Err(BooksError::UnexpectedTrade(number));
            }
            let roll = rolled.next_if(|(rolled_number, _)| *rolled_number == number);
            let outcome =
                roll.map_or(TradeOutcome::Settled, |(_, reason)| TradeOutcome::Rolled(reason));
            match tables.last_mut().filter(|(batch_id, _)| *batch_id == number.batch_id()) {
                Some((_, rows)) => rows.push((index as u32, outcome)),
                None => tables.push((number.batch_id(), vec![(index as u32, outcome)])),
            }
        }
        outcomes.earlier = tables.into_iter().collect();

        let mut cancelled = Vec::with_capacity(statement.cancelled.len());
        for location in self.locate_trades(statement.cancelled.iter()) {
            let TradeLocation { number, index, .. } = location?;
            let is_retried = outcomes.find_earlier(number.batch_id(), index).is_some();
            if is_retried || number.batch_id() >= statement.batch_id {
                return Err(BooksError::UnexpectedTrade(number));
            }
            cancelled.push((number.batch_id(), index as u32));
        }
        for same_table in cancelled.chunk_by(|left, right| left.0 == right.0) {
            let rows = outcomes.earlier.entry(same_table[0].0).or_default();
            rows.extend(same_table.iter().map(|(_, index)| (*index, TradeOutcome::Cancelled)));
            rows.sort_by_key(|row| row.0);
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

    /// Returns the net of the trades that settled, and the nets of the backlog afterwards.
    fn net_outcomes(
        &self,
        batch: &FrozenBatch,
        outcomes: &Outcomes,
    ) -> (Vec<Position>, BacklogNets) {
        let BacklogNets { mut summary, mut waiting_payments, .. } = self.backlog_nets;
        let mut net = Net::default();
        for (table, index, outcome) in self.iter_earlier_outcomes(outcomes) {
            let terms = table.get_terms(index);
            if outcome == TradeOutcome::Settled {
                net.add_trade(terms);
            }
            if outcome.get_roll_reason().is_none() {
                summary.add_trade(table.get_number(index), -1);
            }
            waiting_payments += get_waiting_payment(terms, outcome.get_roll_reason());
            waiting_payments -= get_waiting_payment(terms, table.get_roll_reason(index));
        }
        let carried = match &batch.carried {
            Some(carried) => carried.add_totals(-1, &net.compute_totals()),
            None => self.backlog_nets.carried.clone(),
        };
        let mut later_rolled = outcomes.new_rolled.iter().skip(PREFETCH_DISTANCE);
        for (index, reason) in &outcomes.new_rolled {
            later_rolled.next().inspect(|later| batch.period.trades.prefetch_row(later.0));
            let terms = batch.period.trades.get_terms(*index);
            net.remove_trade(terms);
            summary.add_trade(batch.period.trades.get_number(*index), 1);
            waiting_payments += get_waiting_payment(terms, Some(*reason));
        }
        let settled_nets = add_positions(&batch.accepted_positions, 1, &net.compute_positions());
        // `settle_batch` updates it after the observer has the statement.
        let shortages = self.backlog_nets.shortages.clone();
        let backlog_nets = BacklogNets { summary, carried, waiting_payments, shortages };
        (settled_nets, backlog_nets)
    }

    /// Checks that no held trade settled, and that the member agreed to each cancellation.
    fn verify_instructions(
        &self,
        account: &Account,
        statement: &Statement,
        outcomes: &Outcomes,
    ) -> Result<(), BooksError> {
        let is_held = |number: &TradeNumber| {
            account.instructions.get(number).is_some_and(|it| it.own.is_held)
        };
        let (batch_id, table) = (statement.batch_id, &self.frozen[0].period.trades);
        let instructed =
            account.instructions.range(TradeNumber::new(batch_id, 0)..).map(|(number, _)| *number);
        let mut new_settled = instructed.filter(|number| {
            table.find_pending(*number).is_some_and(|index| {
                outcomes.new_rolled.binary_search_by_key(&index, |it| it.0).is_err()
            })
        });
        // Either the instructions or the listed trades can be millions, so only the fewer are read.
        let earlier_held = if account.instructions.len() < outcomes.count_earlier() / 4 {
            let is_settled = |number: &TradeNumber| {
                let Some((_, index)) = self.find_row(*number) else { return false };
                outcomes.find_earlier(number.batch_id(), index) == Some(TradeOutcome::Settled)
            };
            account.instructions.keys().copied().filter(is_settled).find(is_held)
        } else {
            let rows =
                self.iter_earlier_outcomes(outcomes).filter(|it| it.2 == TradeOutcome::Settled);
            rows.map(|(table, index, _)| table.get_number(index)).find(is_held)
        };
        if let Some(number) = earlier_held.or_else(|| new_settled.find(is_held)) {
            return Err(BooksError::InstructionIgnored(number));
        }
        let is_unrequested = |number: &TradeNumber| {
            account.instructions.get(number).is_none_or(|item| !item.own.is_cancel_requested)
        };
        let unrequested = statement.cancelled.iter().find(is_unrequested);
        unrequested.map_or(Ok(()), |number| Err(BooksError::InstructionIgnored(number)))
    }

    /// Checks that no trade settled while it waited for the member's submission.
    fn verify_matches(&self, batch: &FrozenBatch, outcomes: &Outcomes) -> Result<(), BooksError> {
        let check_settled =
            |table: &TradeTable, index: usize| match table.get_match_state(index).is_unmatched()
                && !table.is_own_submission(index)
            {
                true => Err(BooksError::UnmatchedTradeSettled(table.get_number(index))),
                false => Ok(()),
            };
        (self.iter_earlier_outcomes(outcomes))
            .filter(|(.., outcome)| *outcome == TradeOutcome::Settled)
            .try_for_each(|(table, index, _)| check_settled(table, index))?;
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
        let trade_count: usize = backlog.iter_tables().map(TradeTable::pending_count).sum();
        let backlog_source = self
            .checkpoint
            .extension
            .backlog_source
            .filter(|_| trade_count >= MIN_SHARED_BACKLOG_TRADES);
        Ok(DayOpening { date, first_batch, balances, backlog, backlog_source })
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
        let (batch_cap, draws) = (get_batch_cap(authorisation, asset), &statement.standing_draws);
        let index = draws.binary_search_by_key(&asset, |draw| draw.asset);
        let standing_draw = index.map_or(0, |index| draws[index].amount);
        if net.unsigned_abs() > u128::from(batch_cap) + u128::from(standing_draw) {
            return Err(BooksError::UnauthorisedDebit { batch_id, asset });
        }
    }
    Ok(())
}
