//! The calendars of `mixed` and `opening`, and the dated trades, kinds, repos and splits of `mixed`.

use anyhow::Result;
use kairn_protocol::*;

use super::{Actions, Purpose, Workload, WorkloadKind, hash_words};
use crate::member::{Member, SubmittedTrade};

impl Workload {
    /// Returns the times at which the trade date ends and the next date opens. Half the seeds of `mixed`
    /// have them, with a closed batch in between.
    pub(super) fn find_day_change_ms(&self) -> Option<(u64, u64)> {
        let (spec, interval_ms) = (&self.spec, self.spec.batch_interval_ms);
        let has_calendar = hash_words(spec.seed, Purpose::Calendar, [0; 3]).is_multiple_of(2);
        match spec.kind {
            WorkloadKind::Opening => {
                let time_ms = (spec.get_opening_batch() - 1) * interval_ms - interval_ms / 2;
                Some((time_ms, time_ms))
            }
            WorkloadKind::Mixed if has_calendar => {
                let cutoff_ms = spec.batch_count / 3 * interval_ms + interval_ms.div_ceil(2);
                Some((cutoff_ms, cutoff_ms + 2 * interval_ms)).filter(|(_, it)| *it < DAY_MS)
            }
            _ => None,
        }
    }
}

impl Actions<'_> {
    /// Plays one action of `member` with optional terms.
    pub(super) async fn play_dated_action(&self, member: &Member) -> Result<()> {
        let trade = self.generate_dated_trade(member);
        match self.random.draw_from(0..10) {
            0..3 => self.submit_and_match(member, &[trade]).await.map(drop),
            3..6 => self.play_repo(member, trade).await,
            _ => self.play_splits(member, trade).await,
        }
    }

    fn generate_dated_trade(&self, member: &Member) -> SubmittedTrade {
        use TradeKind::*;
        let (random, mut trade) = (&self.random, self.generate_trade(member));
        let kind = random.choose_item([Dvp, Dvp, Dvp, Free, Payment]);
        match kind {
            Dvp => {}
            Free => trade.terms.amount = 0,
            Payment => (trade.terms.instrument, trade.terms.quantity) = (AssetId::CASH, 0),
        }
        let settlement_date = random.draw_bool(0.5).then(|| self.draw_settlement_date(member));
        let allows_partial = kind == Dvp || random.draw_bool(0.5);
        let terms = OptionalTerms { settlement_date, kind, after: None, allows_partial };
        SubmittedTrade {
            optional_terms: (!terms.is_empty()).then_some(terms),
            is_held: random.draw_bool(0.1),
            ..trade
        }
    }

    /// Returns a date that is due by the end of the load.
    fn draw_settlement_date(&self, member: &Member) -> TradeDate {
        let opens_next_date = self.group.plan.scenario.settings.opening_ms.is_some();
        TradeDate(
            member.get_trade_date().0 + u16::from(opens_next_date && self.random.draw_bool(0.8)),
        )
    }

    /// The counterparty mostly submits the trades too, sometimes with another optional term. Returns the
    /// answer to the first row of `member`.
    async fn submit_and_match(
        &self,
        member: &Member,
        trades: &[SubmittedTrade],
    ) -> Result<TradeAck> {
        let counterparty = self.group.find_member(trades[0].terms.counterparty);
        let submit_second = async {
            let Some(party) = counterparty.filter(|_| self.random.draw_bool(0.7)) else {
                return Ok(());
            };
            let mut trades = Vec::from_iter(trades.iter().map(|trade| SubmittedTrade {
                terms: trade.terms.to_trade(member.id, TradeNumber(0)).to_terms(party.id),
                is_held: false,
                ..*trade
            }));
            if self.random.draw_bool(0.1) {
                let terms = trades[0].optional_terms.get_or_insert_default();
                terms.settlement_date = terms.settlement_date.xor(Some(member.get_trade_date()));
                trades[0].optional_terms.take_if(|terms| terms.is_empty());
            }
            self.random.sleep_randomly(100).await;
            self.submit_trades(party, &trades).await.map(drop)
        };
        Ok(futures::try_join!(self.submit_trades(member, trades), submit_second)?.0[0])
    }

    /// Submits `first` and the trade that reverses it. Both parties may then cancel the first.
    async fn play_repo(&self, member: &Member, first: SubmittedTrade) -> Result<()> {
        let id = (first.trade_date, first.trade_id);
        let side = if first.terms.side == Side::Buy { Side::Sell } else { Side::Buy };
        let second = SubmittedTrade {
            terms: TradeTerms { side, ..first.terms },
            optional_terms: Some(OptionalTerms {
                after: Some(id),
                settlement_date: self
                    .random
                    .draw_bool(0.5)
                    .then(|| self.draw_settlement_date(member)),
                ..first.optional_terms.unwrap_or_default()
            }),
            ..self.generate_trade(member)
        };
        let ack = self.submit_and_match(member, &[first, second]).await?;
        if self.random.draw_bool(0.3) {
            self.split_trade(member, &first, ack).await?;
        }
        if self.random.draw_bool(0.3) {
            self.cancel_trade(member, &first).await?;
        }
        Ok(())
    }

    /// Submits and splits `trade`. An instruction or a repeat may then name the parent.
    async fn play_splits(&self, member: &Member, trade: SubmittedTrade) -> Result<()> {
        let ack = self.submit_and_match(member, &[trade]).await?;
        self.split_trade(member, &trade, ack).await?;
        match self.random.draw_from(0..5) {
            0 => {
                self.send_instruction(member, (trade.trade_date, trade.trade_id), Instruction::Hold)
                    .await
            }
            1 => self.cancel_trade(member, &trade).await,
            2 => self.submit_trades(member, &[trade]).await.map(drop),
            _ => Ok(()),
        }
    }

    /// The seller splits the trade, and perhaps a child, at any point of a batch.
    async fn split_trade(
        &self,
        member: &Member,
        trade: &SubmittedTrade,
        ack: TradeAck,
    ) -> Result<()> {
        let (TradeAck::Accepted(mut number) | TradeAck::Duplicate(mut number)) = ack else {
            return Ok(());
        };
        let seller = self.group.find_member(trade.terms.to_trade(member.id, number).seller);
        let Some(seller) = seller else { return Ok(()) };
        for _ in 0..self.random.draw_from(1..=2) {
            self.random.sleep_randomly(self.group.plan.parameters.batch_interval_ms / 2).await;
            let request = SplitRequest { trade: number, quantity: self.random.draw_from(1..100) };
            let outcome = self.execute_command(seller, Command::SplitTrades(vec![request])).await?;
            if let Outcome::Applied(Receipt::Splits(results)) = outcome
                && let [Ok(split)] = results[..]
            {
                number = self.random.choose_item([split.children[1].number, split.parent]);
            }
        }
        Ok(())
    }

    async fn cancel_trade(&self, member: &Member, trade: &SubmittedTrade) -> Result<()> {
        for party in [member].into_iter().chain(self.group.find_member(trade.terms.counterparty)) {
            self.send_instruction(party, (trade.trade_date, trade.trade_id), Instruction::Cancel)
                .await?;
        }
        Ok(())
    }
}
