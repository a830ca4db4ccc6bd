//! Issuers' commands for their instruments: listing, paying agents, blocks and retirements.

use hashbrown::{HashMap, HashSet};
use kairn_protocol::{
    AssetAction, AssetId, BatchId, Capability, Event, InstrumentStatus, IssuerId, Receipt,
    RollReason, is_valid_isin,
    limits::{MAX_INSTRUMENTS, MAX_SERVICED_ASSETS},
};

use super::{
    book_trade::{BookTrade, TradeState},
    instructions::Notices,
};
use crate::{
    Auditor, TradeStep,
    chunk::Streams,
    parties::get_parties,
    validation::{Validity, WRONG_ROLE, are_all_new, require_rule, validate_item_count},
    violation::Check,
};

/// Removes and returns the instruments whose first batch is at most `batch_id`.
fn extract_assets(
    first_batches: &mut HashMap<AssetId, BatchId>,
    batch_id: BatchId,
) -> HashSet<AssetId> {
    first_batches.extract_if(|_, first| *first <= batch_id).map(|(asset, _)| asset).collect()
}

impl Auditor {
    /// The operator's `ListInstruments` has fewer checks, because no rejection of it is verified.
    pub(crate) fn validate_own_listing(
        &self,
        signer: IssuerId,
        issuer: IssuerId,
        isins: &[String],
    ) -> Validity {
        require_rule(
            signer == issuer && self.get_active_rules().has(Capability::AssetServicing),
            WRONG_ROLE,
        )?;
        validate_item_count(isins.len())?;
        let has_capacity = self.directory.assets.len() - 1 + isins.len() <= MAX_INSTRUMENTS;
        require_rule(has_capacity, "the network has the most instruments")?;
        let is_unusable =
            |isin: &&String| !is_valid_isin(isin) || self.directory.asset_names.contains(*isin);
        require_rule(are_all_new(isins, is_unusable), "an ISIN is malformed or already listed")
    }

    pub(crate) fn validate_asset_action(
        &self,
        issuer: IssuerId,
        action: AssetAction,
        assets: &[AssetId],
    ) -> Validity {
        let is_ascending = assets.windows(2).all(|pair| pair[0] < pair[1]);
        require_rule(
            is_ascending && assets.len() <= MAX_SERVICED_ASSETS,
            "its assets are unordered or too many",
        )?;
        let is_own = |asset: &AssetId| {
            self.directory.assets.get(asset.to_index()).is_some_and(|it| it.1 == issuer)
        };
        require_rule(assets.iter().all(is_own), "an asset is not the signer's")?;
        let has_cash = assets.first() == Some(&AssetId::CASH);
        require_rule(
            !has_cash || action == AssetAction::RecordHolders,
            "cash is not an instrument",
        )?;
        match action {
            AssetAction::RecordHolders | AssetAction::SetStatus(InstrumentStatus::Retired) => {
                Ok(())
            }
            AssetAction::SetPayingAgent(agent) => require_rule(
                agent.is_none_or(|agent| self.directory.has_member(agent)),
                "the paying agent is not a member",
            ),
            AssetAction::SetStatus(_) => require_rule(
                !assets.iter().any(|asset| self.book.servicing.is_retired(*asset)),
                "an instrument is retired",
            ),
        }
    }

    pub(crate) fn replay_asset_action(
        &mut self,
        action: AssetAction,
        assets: &[AssetId],
        streams: &mut Streams,
    ) -> Check<Receipt> {
        match action {
            AssetAction::RecordHolders => {}
            AssetAction::SetPayingAgent(agent) => {
                for asset in assets {
                    let isin = &self.directory.assets[asset.to_index()].0;
                    self.book.servicing.paying_agents.remove(isin);
                    self.book.servicing.paying_agents.extend(agent.map(|it| (isin.clone(), it)));
                }
            }
            AssetAction::SetStatus(status) => {
                self.set_statuses(assets, status);
                let event = Event::InstrumentsChanged { status, assets: assets.to_vec() };
                self.expect_broadcast("InstrumentsChanged", &event, streams)?;
            }
        }
        Ok(Receipt::Effective { batch_id: self.collecting_batch })
    }

    fn set_statuses(&mut self, assets: &[AssetId], status: InstrumentStatus) {
        let (servicing, batch_id) = (&mut self.book.servicing, self.collecting_batch);
        if status == InstrumentStatus::Active {
            for asset in assets {
                servicing.statuses.remove(asset);
                servicing.recent_blocks.remove(asset);
            }
            self.book.has_lifted_cause = true;
            return;
        }
        for &asset in assets {
            if servicing.statuses.insert(asset, status).is_none() {
                servicing.recent_blocks.insert(asset, batch_id);
            }
            if status == InstrumentStatus::Retired {
                servicing.recent_retirements.entry(asset).or_insert(batch_id);
            }
        }
        self.park_blocked_trades(|it| {
            it.state == TradeState::Joined(batch_id) && assets.contains(&it.trade.instrument)
        });
        self.park_blocked_backlog(self.get_next_batch());
    }

    /// `next_batch` is the oldest batch that has not settled.
    pub(crate) fn park_blocked_backlog(&mut self, next_batch: BatchId) {
        let assets = extract_assets(&mut self.book.servicing.recent_blocks, next_batch);
        if !assets.is_empty() {
            self.park_blocked_trades(|it| {
                matches!(it.state, TradeState::Waiting(_)) && assets.contains(&it.trade.instrument)
            });
        }
    }

    fn park_blocked_trades(&mut self, is_affected: impl Fn(&BookTrade) -> bool) {
        for number in self.book.list_numbers(is_affected) {
            self.park_trade(number, [RollReason::InstrumentBlocked; 2]);
        }
    }

    /// Precedes each `Freeze`.
    pub(crate) fn cancel_retired_trades(&mut self, streams: &mut Streams) -> Check {
        let next_batch = self.get_next_batch();
        let assets = extract_assets(&mut self.book.servicing.recent_retirements, next_batch);
        if assets.is_empty() {
            return Ok(());
        }
        let mut numbers = self.book.list_numbers(|it| {
            assets.contains(&it.trade.instrument) && !it.is_split && !it.is_cancelled()
        });
        numbers.sort_unstable();
        let (mut successors, mut notices) = (Vec::new(), Notices::default());
        for trade in numbers {
            successors.extend(self.cancel_for_both_parties(trade));
            for party in get_parties(&self.book.trades[&trade].trade) {
                notices.push_event(
                    party,
                    "CancelledByRetirement",
                    Event::CancelledByRetirement { trade },
                );
            }
            self.trace
                .record_trade(self.log_position.0, trade, || TradeStep::CancelledByRetirement);
        }
        self.cancel_successors(successors, &mut notices);
        notices.expect_events(false, streams)
    }
}
