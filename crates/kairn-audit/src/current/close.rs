//! Reads from the statements what a batch does with each trade, and checks their lists.

use hashbrown::HashMap;
use kairn_protocol::{BatchId, BatchReport, MemberId, RollReason, Statement, Trade, TradeNumber};

use super::{
    backlog::Blocker,
    book::ClosedTrades,
    book_trade::{BookTrade, TradeState},
};
use crate::{
    Auditor, BatchSummary, TradeStep, ViolationKind,
    account::net_trades,
    chunk::Streams,
    funding::FundingBatch,
    parties::{get_parties, iter_member_ids},
    statement::Movements,
    transfers::{check_transfer_counts, check_transfers_match, count_transfers},
    violation::{Check, find_mismatch, require},
};

/// What one party's statement says about a trade.
#[derive(Clone, Copy, Default, PartialEq)]
struct Listing {
    is_retried: bool,
    reason: Option<RollReason>,
}

/// What a close does with a trade that it accepted, that joined it, or that its statements name.
#[derive(Clone, Copy)]
enum TradeOutcome {
    Settled,
    Blocked(Blocker),
    /// The batch accepted the trade, which is not in it.
    Omitted,
}

struct Decision {
    trade: Trade,
    outcome: TradeOutcome,
    /// By party index, unless the trade settles.
    reasons: Option<[RollReason; 2]>,
}

/// `listings` are by party index.
fn decide_trade(batch_id: BatchId, entry: &BookTrade, listings: [Listing; 2]) -> Check<Decision> {
    use RollReason::{CounterpartyCash, CounterpartySecurities, OwnCash, OwnSecurities};
    let (trade, number) = (entry.trade, entry.trade.number);
    let [buyer, seller] = listings;
    let is_agreed =
        buyer.is_retried == seller.is_retried && buyer.reason.is_some() == seller.reason.is_some();
    require(is_agreed, ViolationKind::PartiesDisagree(number))?;
    let violation = ViolationKind::WrongStatement { member: trade.buyer, field: "retried" };
    require(buyer.is_retried == (number.batch_id() < batch_id), violation.clone())?;

    let reasons = buyer.reason.zip(seller.reason).map(<[_; 2]>::from);
    let is_candidate = entry.state == TradeState::Joined(batch_id)
        || matches!(entry.state, TradeState::Waiting(_));
    let outcome = match reasons {
        _ if !is_candidate && number.batch_id() == batch_id && reasons == entry.parking_reasons => {
            TradeOutcome::Omitted
        }
        _ if !is_candidate => return Err(ViolationKind::WrongWithholding(number)),
        None => TradeOutcome::Settled,
        Some([OwnCash, CounterpartyCash]) => TradeOutcome::Blocked(Blocker::Cash),
        Some([CounterpartySecurities, OwnSecurities]) => TradeOutcome::Blocked(Blocker::Securities),
        Some(_) => return Err(ViolationKind::WrongWithholding(number)),
    };
    let is_unchanged =
        matches!(outcome, TradeOutcome::Blocked(it) if entry.state == TradeState::Waiting(it));
    require(!is_unchanged, violation).map(|()| Decision { trade, outcome, reasons })
}

/// Returns each member's trades, in the order of `trades`.
fn group_by_party<'a>(
    member_count: usize,
    trades: impl Iterator<Item = &'a Trade>,
) -> Vec<Vec<Trade>> {
    let mut by_party = vec![Vec::new(); member_count];
    for trade in trades {
        get_parties(trade).into_iter().for_each(|party| by_party[party.to_index()].push(*trade));
    }
    by_party
}

impl Auditor {
    /// Returns what the batch does to each member's account.
    pub(crate) fn close_trades(
        &mut self,
        batch: &FundingBatch,
        report: &BatchReport,
        streams: &Streams,
    ) -> Check<Vec<Movements>> {
        let (batch_id, member_count) = (batch.batch_id, batch.calls.len());
        let mut statements =
            self.workers.try_map_items(iter_member_ids(member_count), |member| {
                self.get_member_funding(batch, member, report)
                    .open_statement(streams.peek_last_event(member.into()))
            })?;
        let decisions = self.decide_trades(batch_id, &statements)?;
        let is_open = batch.business_day.is_none_or(|day| day.is_open);
        if !is_open {
            let decided = decisions.iter().find(|it| !matches!(it.outcome, TradeOutcome::Omitted));
            decided.map_or(Ok(()), |it| Err(ViolationKind::WrongWithholding(it.trade.number)))?;
            require(report.exclusions.is_empty(), ViolationKind::WrongReport("exclusions"))?;
        }
        let settled = decisions.iter().filter(|it| matches!(it.outcome, TradeOutcome::Settled));
        let settled: Vec<_> = settled.map(|decision| decision.trade).collect();
        let jobs = iter_member_ids(member_count).zip(&mut statements);
        let jobs = jobs.zip(group_by_party(member_count, settled.iter()));
        let movements = self.workers.try_map_items(jobs, |((member, statement), trades)| {
            let net = net_trades(member, trades.iter());
            self.get_member_funding(batch, member, report).check_movements(statement, net)
        })?;
        self.check_result(batch, &movements, report)?;
        check_transfers_match(&movements, &self.workers)?;
        check_transfer_counts(&movements)?;

        let joined =
            self.book.iter_batch(batch_id).filter(|it| it.state == TradeState::Joined(batch_id));
        let joined: Vec<_> = joined.map(|entry| entry.trade).collect();
        let (waiting_count, waiting_value) = match is_open {
            true => (self.book.backlog.trade_count, self.book.backlog.value),
            false => (0, 0),
        };
        let trade_count = joined.len() as u64 + waiting_count;
        // If all trades settle within their cover, nobody was short.
        let joined_by_party = (settled.len() as u64 != trade_count
            || !report.exclusions.is_empty())
        .then(|| group_by_party(member_count, joined.iter()));
        let rounds = joined_by_party
            .map(|it| self.check_exclusions(batch, &it, &report.exclusions))
            .transpose()?;
        let cancelled = self.apply_decisions(batch_id, &decisions);
        self.check_lists(&statements, &cancelled)?;
        if let Some(rounds) = rounds {
            self.check_selection(batch, &rounds, &settled, &movements, report)?;
        }

        let sum_amounts =
            |trades: &[Trade]| trades.iter().map(|it| u128::from(it.amount)).sum::<u128>();
        let backlog_count = self.accounts.iter().map(|it| it.backlog.trade_count).sum::<u64>() / 2;
        let rolled_count = if is_open { self.book.backlog.trade_count } else { 0 };
        let counts = &report.counts;
        find_mismatch(&[
            ("trade_count", counts.trade_count == trade_count),
            ("retried_count", counts.retried_count == waiting_count),
            ("settled_count", counts.settled_count == settled.len() as u64),
            ("rolled_count", counts.rolled_count == rolled_count),
            ("cancelled_count", counts.cancelled_count == cancelled.len() as u64),
            ("transfer_count", counts.transfer_count == count_transfers(&movements)),
            ("excluded_count", counts.excluded_count == report.exclusions.len() as u64),
            ("backlog_count", counts.backlog_count == backlog_count),
            ("value", counts.value == sum_amounts(&joined) + waiting_value),
            ("settled_value", counts.settled_value == sum_amounts(&settled)),
        ])
        .map_err(ViolationKind::WrongReport)?;
        Ok(movements)
    }

    /// Returns the decisions of the batch's own trades, and then of the waiting ones that change.
    fn decide_trades(&self, batch_id: BatchId, statements: &[Statement]) -> Check<Vec<Decision>> {
        let mut listings = HashMap::<TradeNumber, [Listing; 2]>::new();
        for statement in statements {
            let member = statement.member;
            let retried = statement.retried.iter().map(|number| (number, None));
            let rolled = statement.rolled.iter();
            let rolled =
                rolled.flat_map(|(reason, numbers)| numbers.iter().map(|it| (it, Some(*reason))));
            for (number, reason) in retried.chain(rolled) {
                let field = if reason.is_some() { "rolled" } else { "retried" };
                let violation = ViolationKind::WrongStatement { member, field };
                let index =
                    self.find_party_index(member, number).filter(|_| number.batch_id() <= batch_id);
                let listing =
                    &mut listings.entry(number).or_default()[index.ok_or(violation.clone())?];
                let is_repeated = match reason {
                    Some(reason) => listing.reason.replace(reason).is_some(),
                    None => std::mem::replace(&mut listing.is_retried, true),
                };
                require(!is_repeated, violation)?;
            }
        }
        let own = self.book.iter_batch(batch_id);
        let own = own.map(|it| {
            decide_trade(batch_id, it, listings.remove(&it.trade.number).unwrap_or_default())
        });
        let mut decisions = own.collect::<Check<Vec<_>>>()?;
        let mut others = Vec::from_iter(listings);
        others.sort_unstable_by_key(|(number, _)| *number);
        for (number, listings) in others {
            decisions.push(decide_trade(batch_id, &self.book.trades[&number], listings)?);
        }
        Ok(decisions)
    }

    fn find_party_index(&self, member: MemberId, number: TradeNumber) -> Option<usize> {
        get_parties(&self.book.trades.get(&number)?.trade).iter().position(|party| *party == member)
    }

    /// Returns the cancelled trades that end with the batch, in ascending order.
    fn apply_decisions(&mut self, batch_id: BatchId, decisions: &[Decision]) -> Vec<Trade> {
        let mut closed = ClosedTrades::default();
        for &Decision { trade, outcome, reasons } in decisions {
            let number = trade.number;
            match outcome {
                TradeOutcome::Settled => self.book.set_state(number, TradeState::Selected),
                TradeOutcome::Blocked(blocker) => {
                    self.book.set_state(number, TradeState::Waiting(blocker))
                }
                TradeOutcome::Omitted => {}
            }
            match reasons {
                Some(reasons) => _ = closed.rolled.insert(number, reasons),
                None => closed.settled.push(number),
            }
            self.update_summaries(
                &trade,
                i64::from(reasons.is_some()) - i64::from(number.batch_id() < batch_id),
            );
        }
        let ended = self.book.cancelled.extract_if(..(batch_id.next(), TradeNumber(0)), |_| true);
        closed.cancelled = ended.map(|(_, number)| number).collect();
        closed.cancelled.sort_unstable();
        let cancelled: Vec<_> =
            closed.cancelled.iter().map(|number| self.book.trades[number].trade).collect();
        cancelled.iter().for_each(|trade| self.update_summaries(trade, -1));
        closed.number_count = self.book.batches.remove(&batch_id).map_or(0, |it| it.number_count);
        self.book.closed = closed;
        cancelled
    }

    /// Adds the trade to its parties' summaries of unsettled trades if `sign` is 1, or removes it if that is -1.
    fn update_summaries(&mut self, trade: &Trade, sign: i64) {
        for party in get_parties(trade).into_iter().filter(|_| sign != 0) {
            self.accounts[party.to_index()].backlog.add_trade(trade.number, sign);
        }
    }

    fn check_lists(&self, statements: &[Statement], cancelled: &[Trade]) -> Check {
        let cancelled = group_by_party(statements.len(), cancelled.iter());
        for ((statement, cancelled), account) in
            statements.iter().zip(cancelled).zip(&self.accounts)
        {
            find_mismatch(&[
                ("cancelled", statement.cancelled.iter().eq(cancelled.iter().map(|it| it.number))),
                ("backlog", statement.extension.backlog == account.backlog),
                ("shortfalls", statement.shortfalls.is_empty()),
            ])
            .map_err(|field| ViolationKind::WrongStatement { member: statement.member, field })?;
        }
        Ok(())
    }

    /// Forgets the trades that the closed batch makes final.
    pub(crate) fn settle_trades(&mut self, report: &BatchReport) -> BatchSummary {
        let ClosedTrades { number_count, settled, cancelled, rolled } =
            std::mem::take(&mut self.book.closed);
        let mut summary = BatchSummary::new(report.clone());
        let (batch_id, log_index) = (summary.batch_id, self.log_position.0);
        let numbers = (0..number_count).map(|index| TradeNumber::new(batch_id, index));
        for entry in numbers.filter_map(|number| self.book.trades.get(&number)) {
            summary.count_new_trade(entry.trade.amount, entry.state == TradeState::Selected);
        }
        self.trace.record_trades(log_index, |number| {
            let [buyer_reason, seller_reason] = *rolled.get(&number)?;
            Some(TradeStep::Rolled { batch_id, buyer_reason, seller_reason })
        });
        for &number in settled.iter().chain(&cancelled) {
            let entry = &self.book.trades[&number];
            if !entry.is_split {
                self.agreements.remove_trade(entry.get_agreement(), entry.trade.amount);
                self.trace.record_trade(log_index, number, || {
                    TradeStep::build_settled(report, entry.is_cancelled())
                });
            }
            let root = self.book.finish_trade(number);
            self.release_successors(root);
        }
        self.summary.settled += (settled.len() + cancelled.len()) as u64;
        self.summary.cancelled += cancelled.len() as u64;
        self.summary.unfinished_close_count += u64::from(report.is_unfinished);
        self.summary.first_batch_settled += summary.new_settled_count;
        summary
    }
}
