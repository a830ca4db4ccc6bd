//! Applies the three phases of a batch: the freeze, the close of funding and the settlement.

use kairn_protocol::*;
use rustc_hash::FxHashSet;

use super::{MemberBatch, OpenBatch, Replay, account::*};
use crate::{check::check, record::compute_checksum};

impl OpenBatch {
    /// Returns the caps that `member` granted for this batch alone.
    fn compute_caps(&self, member: MemberId) -> Amounts {
        let Some(authorisation) = &self.authorisation else { return Amounts::new() };
        let sales = self.trades.iter().filter(|trade| trade.seller == member);
        let mut caps = sum_by_asset(sales.map(|trade| (trade.instrument, trade.quantity.into())));
        caps.extend(authorisation.delivery_caps.iter().map(|it| (it.asset, i128::from(it.amount))));
        caps.insert(AssetId::CASH, authorisation.cash_cap.into());
        caps
    }
}

impl Replay {
    fn set_subject(&mut self, batch_id: BatchId) {
        self.verdict.subject = format!("member {}, batch {batch_id}", self.member);
    }

    pub(super) fn freeze_batch(&mut self, call: FundingCall) {
        let (batch_id, settled) = (call.batch_id, self.get_last_settled());
        self.set_subject(batch_id);
        let is_in_order = batch_id == self.last_frozen.next() && batch_id.0 <= settled.0 + 2;
        check!(self.verdict, OrderedFinality, is_in_order, "it froze out of order");
        self.last_frozen = batch_id;
        let (mut numbers, summary) = std::mem::take(&mut self.collected);
        let batch = MemberBatch {
            summary,
            omits_backlog: call.carried.is_none() && self.iter_eligible_trades().next().is_some(),
            has_unsettled_predecessor: batch_id != settled.next(),
            ..MemberBatch::default()
        };
        let mut earlier: Vec<_> = call.retried.iter().collect();
        if let Some(carried) = &call.carried {
            earlier = self.list_carried_trades(&earlier, carried);
        }
        for number in earlier {
            let pending = self.pending.get_mut(&number);
            let was_rolled = pending.is_some_and(|pending| pending.rolled_batch.take().is_some());
            check!(self.verdict, ExactlyOnce, was_rolled, "retried trade {number} had not rolled");
            numbers.push(number);
        }
        let trades = numbers.iter().filter_map(|it| Some(self.pending.get(it)?.trade)).collect();
        self.open_batches.insert(batch_id, OpenBatch { call, trades, batch, authorisation: None });
    }

    /// Returns the trades that rolled out of a settled batch and may settle.
    fn iter_eligible_trades(&self) -> impl Iterator<Item = Trade> {
        let eligible = self.pending.values().filter(|it| {
            it.rolled_batch.is_some_and(|batch_id| batch_id <= self.get_last_settled())
                && self.get_required_reason(it).is_none()
        });
        eligible.map(|pending| pending.trade)
    }

    /// Returns the carried trades, which must be all eligible ones.
    fn list_carried_trades(
        &mut self,
        joined: &[TradeNumber],
        carried: &CarriedTrades,
    ) -> Vec<TradeNumber> {
        let trades = Vec::from_iter(self.iter_eligible_trades());
        let mut numbers: Vec<_> = trades.iter().map(|trade| trade.number).collect();
        numbers.sort_unstable();
        let is_carried = |number: &TradeNumber| numbers.binary_search(number).is_ok();
        let older_count = numbers.partition_point(|it| it.batch_id() < self.get_last_settled());
        let is_listed = joined.ends_with(&numbers[older_count..])
            && !carried.withdrawn.iter().any(|number| is_carried(&number));
        check!(self.verdict, Liveness, is_listed, "other trades are carried than can settle");
        let positions =
            self.net_trades(trades.iter()).into_iter().map(|(asset, net)| Position { asset, net });
        let is_net =
            CarriedTotals::from_positions(trades.len() as u64, positions) == carried.totals;
        check!(
            self.verdict,
            FrozenPositions,
            is_net,
            "the totals are not the net of the carried trades"
        );
        // The caller reports a trade that joined without having rolled.
        let unknown: Vec<_> = joined.iter().filter(|number| !is_carried(number)).collect();
        numbers.extend(unknown);
        numbers
    }

    fn net_trades<'a>(&self, trades: impl Iterator<Item = &'a Trade>) -> Amounts {
        sum_by_asset(trades.flat_map(|trade| {
            let sign = if trade.buyer == self.member { 1 } else { -1 };
            let (quantity, amount) = (i128::from(trade.quantity), i128::from(trade.amount));
            [(trade.instrument, sign * quantity), (AssetId::CASH, -sign * amount)]
        }))
    }

    pub(super) fn close_funding(
        &mut self,
        batch_id: BatchId,
        certified: &CertifiedStatement,
    ) -> anyhow::Result<()> {
        self.set_subject(batch_id);
        let open = self.open_batches.remove(&batch_id);
        let is_in_order = open.is_some() && batch_id == self.get_last_settled().next();
        check!(self.verdict, OrderedFinality, is_in_order, "its funding closed out of order");
        let Some(open) = open else { return Ok(()) };
        let is_covered = certified.open_statement(self.member).is_ok();
        check!(self.verdict, OrderedFinality, is_covered, "the statement is not certified");
        let statement: Statement = decode(&certified.statement)?;
        let caps = open.compute_caps(self.member);
        let mut batch = MemberBatch {
            positions: open.call.positions.clone(),
            transfers: statement.transfers.clone(),
            call_checksum: compute_checksum(&open.call),
            statement_checksum: compute_checksum(certified),
            is_short: self.is_short(&open.trades, &caps),
            ..open.batch
        };
        let call_digest = open.call.compute_digest(self.member);
        let earlier = open.trades.iter().map(|it| it.number).filter(|it| it.batch_id() < batch_id);
        let earlier = FxHashSet::from_iter(earlier);
        let is_same = statement.call_digest == call_digest
            && statement.retried.iter().all(|number| earlier.contains(&number))
            && (open.call.carried.is_some() || statement.retried == open.call.retried);
        check!(self.verdict, FrozenPositions, is_same, "the statement is for another call");
        batch.summary.add_statement(self.member, &open.call, &statement, &certified.certificate);
        self.resolve_trades(&open.trades, &statement, &mut batch);
        let called = open
            .trades
            .iter()
            .filter(|it| open.call.carried.is_none() || it.number.batch_id() == batch_id);
        let is_net =
            open.call.positions.iter().map(|it| (it.asset, it.net)).eq(self.net_trades(called));
        check!(
            self.verdict,
            FrozenPositions,
            is_net,
            "the positions are not the net of the trades"
        );
        let net = sum_by_asset(statement.transfers.iter().map(|it| (it.asset, it.amount.into())));
        let settled = open.trades.iter().filter(|it| !self.pending.contains_key(&it.number));
        let is_net = net == self.net_trades(settled);
        check!(
            self.verdict,
            Atomicity,
            is_net,
            "the transfers are not the net of the settled trades"
        );
        self.reserve_debits(&caps, &statement, &net);
        let date = TradeDate::from_time_ms(certified.certificate.result.close_time_ms);
        *self.history.daily_cash_debits.entry(date).or_default() +=
            (-get_amount(&net, AssetId::CASH)).clamp(0, get_amount(&caps, AssetId::CASH));
        self.closed_batch = Some((batch_id, batch, net));
        Ok(())
    }

    fn is_short(&self, trades: &[Trade], batch_caps: &Amounts) -> bool {
        let is_eligible = |trade: &&Trade| {
            self.pending.get(&trade.number).and_then(|it| self.get_required_reason(it)).is_none()
        };
        let net = self.net_trades(trades.iter().filter(is_eligible));
        net.into_iter().filter(|(_, amount)| *amount < 0).any(|(asset, amount)| {
            let holding = self.account.get_holding(asset);
            -amount > holding.balance.min(holding.standing_cap + get_amount(batch_caps, asset))
        })
    }

    fn reserve_debits(&mut self, batch_caps: &Amounts, statement: &Statement, net: &Amounts) {
        let (stated_balances, mut draws) = (sum_amounts(&statement.balances), Amounts::new());
        for (&asset, &amount) in net {
            let ModelHolding { balance, standing_cap, .. } = self.account.get_holding(asset);
            let (balance, stated) = (balance + amount, get_amount(&stated_balances, asset));
            check!(
                self.verdict,
                Balances,
                balance == stated,
                "the stated balance of asset {asset} is {stated}, expected {balance}"
            );
            if amount > 0 {
                continue;
            }
            let draw = (-amount - get_amount(batch_caps, asset)).max(0);
            check!(
                self.verdict,
                Authorisation,
                draw <= standing_cap,
                "{draw} of asset {asset} is drawn from a cap of {standing_cap}"
            );
            draws.extend((draw > 0).then_some((asset, draw)));
            self.account.update_holding(asset, |holding| {
                holding.reserved = -amount;
                holding.standing_cap -= draw;
            });
        }
        self.verdict.add_count("standing_cash_draws", draws.contains_key(&AssetId::CASH).into());
        let is_stated = draws == sum_amounts(&statement.standing_draws);
        check!(self.verdict, Authorisation, is_stated, "the stated standing draws are wrong");
    }

    pub(super) fn settle_batch(&mut self, batch_id: BatchId) {
        self.set_subject(batch_id);
        let closed = self.closed_batch.take().filter(|(closed_id, ..)| *closed_id == batch_id);
        check!(self.verdict, OrderedFinality, closed.is_some(), "it settled twice, or too early");
        let Some((_, batch, net)) = closed else { return };
        for (asset, amount) in net {
            self.account.update_holding(asset, |holding| {
                holding.balance += amount;
                holding.reserved = 0;
            });
        }
        self.history.batches.push(batch);
    }
}
