//! Applies the three phases of a batch: the freeze, the close of funding and the settlement.

use std::collections::BTreeMap;

use kairn_protocol::{
    AssetId, BatchId, CertifiedStatement, FundingCall, MemberId, Statement, Trade,
    compute_call_digest, decode,
};
use rustc_hash::FxHashSet;

use super::{MemberBatch, OpenBatch, PendingTrade, Replay};
use crate::verification::{
    checker::{
        sums::{compute_net, sum_amounts, sum_by_asset},
        verdict::check,
    },
    record::{hash_call, hash_statement},
};

impl OpenBatch {
    /// Returns the caps that `member` granted for this batch alone.
    fn compute_caps(&self, member: MemberId) -> BTreeMap<AssetId, i128> {
        let Some(authorisation) = &self.authorisation else { return BTreeMap::new() };
        let sales = self.trades.iter().filter(|trade| trade.seller == member);
        let mut caps = sum_by_asset(sales.map(|trade| (trade.instrument, trade.quantity.into())));
        let delivery_caps = authorisation.delivery_caps.iter();
        caps.extend(delivery_caps.map(|cap| (cap.asset, i128::from(cap.amount))));
        caps.insert(AssetId::CASH, authorisation.cash_cap.into());
        caps
    }
}

impl Replay {
    pub(super) fn freeze_batch(&mut self, call: FundingCall) {
        let (member, batch_id, settled) = (self.member, call.batch_id, self.get_last_settled());
        let is_in_order = batch_id == self.last_frozen.next() && batch_id.0 <= settled.0 + 2;
        check!(
            self.verdict,
            OrderedFinality,
            is_in_order,
            "member {member}: batch {batch_id} froze after {}, with {settled} settled",
            self.last_frozen
        );
        self.last_frozen = batch_id;
        let mut numbers = std::mem::take(&mut self.collected);
        for number in call.retried.iter() {
            let pending = self.pending.get_mut(&number);
            let was_rolled = pending.is_some_and(|pending| std::mem::take(&mut pending.is_rolled));
            check!(
                self.verdict,
                ExactlyOnce,
                was_rolled,
                "member {member}: batch {batch_id} retries trade {number}, which had not rolled"
            );
            numbers.push(number);
        }
        let trades = numbers.iter().filter_map(|number| self.pending.get(number));
        let trades: Vec<_> = trades.map(|pending| pending.trade).collect();
        let positions = call.positions.iter().map(|position| (position.asset, position.net));
        check!(
            self.verdict,
            FrozenPositions,
            positions.eq(compute_net(member, &trades)),
            "member {member}: the positions in batch {batch_id} are not the net of its trades"
        );
        self.open_batches.insert(batch_id, OpenBatch { call, trades, authorisation: None });
    }

    pub(super) fn close_funding(
        &mut self,
        batch_id: BatchId,
        certified: &CertifiedStatement,
    ) -> anyhow::Result<()> {
        let (member, settled) = (self.member, self.get_last_settled());
        let open = self.open_batches.remove(&batch_id);
        check!(
            self.verdict,
            OrderedFinality,
            open.is_some() && batch_id == settled.next(),
            "member {member}: funding of batch {batch_id} closed with {settled} settled"
        );
        let Some(open) = open else { return Ok(()) };
        let statement: Statement = decode(&certified.statement)?;
        let caps = open.compute_caps(member);
        let is_covered = certified.open_statement(member).is_ok();
        let mut batch = MemberBatch {
            positions: open.call.positions.clone(),
            call_digest: compute_call_digest(batch_id, member, &open.call.positions),
            transfers: statement.transfers.clone(),
            salt: statement.salt,
            certificate: is_covered.then(|| certified.certificate.clone()),
            call_checksum: hash_call(&open.call),
            statement_checksum: hash_statement(certified),
            backlog_count: 0,
            is_short: self.is_short(&open, &caps),
            outcome_fingerprint: 0,
            uncovered_counterparties: FxHashSet::default(),
        };
        check!(
            self.verdict,
            FrozenPositions,
            statement.call_digest == batch.call_digest && statement.retried == open.call.retried,
            "member {member}: the statement of batch {batch_id} is for another funding call"
        );
        let settled_trades = self.resolve_trades(&open, &statement, &mut batch);
        batch.backlog_count = self.backlog_count;
        let net = compute_net(member, &settled_trades);
        let transfers = statement.transfers.iter();
        let transferred =
            sum_by_asset(transfers.map(|transfer| (transfer.asset, transfer.amount.into())));
        check!(
            self.verdict,
            Atomicity,
            transferred == net,
            "member {member}: the transfers of batch {batch_id} are not the net of its settled trades"
        );
        self.reserve_debits(batch_id, &caps, &statement, &transferred);
        self.closed_batch = Some((batch_id, batch, transferred));
        Ok(())
    }

    fn is_short(&self, open: &OpenBatch, batch_caps: &BTreeMap<AssetId, i128>) -> bool {
        let is_eligible = |trade: &&Trade| {
            self.pending.get(&trade.number).and_then(PendingTrade::get_required_reason).is_none()
        };
        let net = compute_net(self.member, open.trades.iter().filter(is_eligible));
        net.into_iter().filter(|(_, amount)| *amount < 0).any(|(asset, amount)| {
            let holding = self.account.get_holding(asset);
            let cap = holding.standing_cap + batch_caps.get(&asset).unwrap_or(&0);
            -amount > holding.balance.min(cap)
        })
    }

    fn reserve_debits(
        &mut self,
        batch_id: BatchId,
        batch_caps: &BTreeMap<AssetId, i128>,
        statement: &Statement,
        net: &BTreeMap<AssetId, i128>,
    ) {
        let member = self.member;
        let (stated_balances, mut draws) = (sum_amounts(&statement.balances), BTreeMap::new());
        for (&asset, &amount) in net {
            let holding = self.account.get_holding(asset);
            let balance = holding.balance + amount;
            let stated = stated_balances.get(&asset).copied().unwrap_or(0);
            check!(
                self.verdict,
                Balances,
                balance == stated,
                "member {member}: batch {batch_id} leaves {balance} of asset {asset}, and states {stated}"
            );
            if amount > 0 {
                continue;
            }
            let draw = (-amount - batch_caps.get(&asset).unwrap_or(&0)).max(0);
            check!(
                self.verdict,
                Authorisation,
                draw <= holding.standing_cap,
                "member {member}: batch {batch_id} draws {draw} of asset {asset} from a cap of {}",
                holding.standing_cap
            );
            draws.extend((draw > 0).then_some((asset, draw)));
            self.account.update_holding(asset, |holding| {
                holding.reserved = -amount;
                holding.standing_cap -= draw;
            });
        }
        self.verdict.add_count("standing_cash_draws", draws.contains_key(&AssetId::CASH).into());
        check!(
            self.verdict,
            Authorisation,
            draws == sum_amounts(&statement.standing_draws),
            "member {member}: batch {batch_id} states wrong draws from standing caps"
        );
    }

    pub(super) fn settle_batch(&mut self, batch_id: BatchId) {
        let closed = self.closed_batch.take().filter(|(closed_id, ..)| *closed_id == batch_id);
        check!(
            self.verdict,
            OrderedFinality,
            closed.is_some(),
            "member {}: batch {batch_id} settled twice, or before its funding closed",
            self.member
        );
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
