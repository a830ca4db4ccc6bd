//! Reads the member's statements.

use kairn_protocol::*;
use rustc_hash::FxHashSet;

use super::{BatchChecksums, StreamReader, account::*};
use crate::{
    check::{CalledTrades, check, get_batch},
    record::compute_checksum,
};

fn sum_transfers(statement: &Statement) -> Amounts {
    sum_by_asset(statement.transfers.iter().map(|it| (it.asset, it.amount.into())))
}

impl StreamReader {
    pub(super) fn reserve_debits(&mut self, statement: &Statement) {
        for (asset, net) in sum_transfers(statement) {
            self.account.update_holding(asset, |holding| holding.reserved = (-net).max(0));
        }
        for &AssetAmount { asset, amount } in &statement.standing_draws {
            self.verdict.add_count("standing_cash_draws", (asset == AssetId::CASH).into());
            self.account.update_holding(asset, |it| it.standing_cap -= i128::from(amount));
        }
    }

    /// `statement` is that of `certified`, unless an earlier event had its batch.
    pub(super) fn read_statement(
        &mut self,
        certified: &CertifiedStatement,
        statement: Option<Statement>,
    ) {
        let (member, result) = (self.member, &certified.certificate.result);
        let batch_id = self.history.get_last_settled().next();
        let parts = self.calls.remove(&result.batch_id).zip(statement);
        let parts = parts.filter(|_| result.batch_id == batch_id);
        check!(
            self.verdict,
            OrderedFinality,
            parts.is_some(),
            "batch {} settled without a call, or in place of batch {batch_id}",
            result.batch_id
        );
        let Some((call, statement)) = parts else { return };
        let net = sum_transfers(&statement);
        for (&asset, &amount) in &net {
            self.account.update_holding(asset, |holding| {
                (holding.balance, holding.reserved) = (holding.balance + amount, 0);
            });
        }
        let standing_draw = get_amount(&sum_amounts(&statement.standing_draws), AssetId::CASH);
        let date = result.get_business_date();
        *self.history.daily_cash_debits.entry(date).or_default() +=
            (-get_amount(&net, AssetId::CASH)).max(0) - standing_draw;

        let summary = get_batch(&mut self.history.summaries, batch_id);
        summary.add_statement(member, &call, &statement, &certified.certificate);
        self.outcomes.start_batch(summary, CalledTrades::new(&call));
        self.read_outcomes(&statement);
        self.outcomes.finish_batch(get_batch(&mut self.history.summaries, batch_id));
        let (call, statement) = (compute_checksum(&call), compute_checksum(certified));
        self.history.checksums.push(BatchChecksums { call, statement });
    }

    /// Each trade that the batch accepted, or that is in `retried`, has settled unless `rolled` lists it.
    fn read_outcomes(&mut self, statement: &Statement) {
        let (member, batch_id) = (self.member, self.history.get_last_settled().next());
        let mut rolled = FxHashSet::default();
        for (reason, numbers) in &statement.rolled {
            rolled.extend(numbers.iter());
            self.verdict.add_count(&format!("rolled.{reason:?}"), numbers.len() as u64);
        }
        let listed = self.new_trades.remove(&batch_id).unwrap_or_default();
        let listed = listed.into_iter().chain(statement.retried.iter()).map(|number| {
            let is_rolled = rolled.contains(&number);
            (number, if is_rolled { TradeStatus::Pending } else { TradeStatus::Settled(batch_id) })
        });
        let cancelled = statement.cancelled.iter().map(|it| (it, TradeStatus::Cancelled(batch_id)));
        for (number, status) in listed.chain(cancelled) {
            let pending = self.pending.remove(&number);
            check!(
                self.verdict,
                ExactlyOnce,
                pending.is_some(),
                "batch {batch_id} lists trade {number}, which is not pending"
            );
            let Some(pending) = pending else { continue };
            let (history, trade) = (&mut self.history, &pending.trade);
            self.outcomes.add_trade(&mut history.summaries, member, trade, status, || {
                pending.compute_hash()
            });
            if let Some(index) = pending.accepted_index {
                history.accepted[index as usize].set_final_status(status);
            }
            if let Some(root) = pending.root.filter(|_| status != TradeStatus::Pending) {
                history
                    .families
                    .entry(root)
                    .and_modify(|family| *family = (family.0 - 1, batch_id));
            }
            let count_name = match status {
                TradeStatus::Pending => "rolls",
                TradeStatus::Settled(_) => "trades_settled",
                TradeStatus::Cancelled(_) => "trades_cancelled",
            };
            self.verdict.add_count(count_name, (trade.buyer == member).into());
            if count_name == "trades_settled" && trade.buyer == member {
                self.verdict.add_count("free_deliveries", (trade.amount == 0).into());
                self.verdict.add_count("payments", (trade.quantity == 0).into());
            }
            if status == TradeStatus::Pending {
                history.rolled_trades.insert(number, None);
                self.pending.insert(number, pending);
            } else if number.batch_id() < batch_id {
                history.rolled_trades.insert(number, Some(batch_id));
            }
        }
    }
}
