//! `Freeze`: fixes a batch's trades and net positions, and sends the funding calls.

use std::{
    ops::Range,
    sync::{Arc, OnceLock},
};

use kairn_netting::{
    Parallelism,
    legacy::{FrozenBatch, WaitingTrades},
};
use kairn_protocol::{
    AssetId, BatchId, Digest, EncodedPositions, Event, EventBuffer, FundingCall, MemberId,
    StreamId, TradeNumber, TradeNumberSet, compute_batch_salt, compute_positions_digest,
};

use super::{
    LegacySettlement, cache::Cache, close_preparation::PreparedClose,
    freeze_preparation::NettedPrefix, funding::ShortfallSearch, trade_list::TradeList,
};
use crate::{
    admitted::AdmittedFreeze,
    member_table::{iter_member_ids, map_members},
    settlement::{
        cover::BatchCaps, progress::Progress, recording::notify_members, register::Account,
    },
};

/// The part of a batch that never changes after `Freeze`.
#[derive(Debug)]
pub(super) struct Frozen {
    pub batch_id: BatchId,
    pub close_time_ms: u64,
    /// The first `retried_count` trades come from the backlog.
    pub netted: FrozenBatch,
    pub submitters: Vec<MemberId>,
    pub retried_count: usize,
    /// By member, like `call_digests`.
    pub retried: Vec<TradeNumberSet>,
    pub call_digests: Vec<Digest>,
    /// See [`kairn_protocol::StatementExtension::trades_digest`]. It is empty if the batch has none.
    pub trades_digests: Vec<Digest>,
    pub batch_salt: Digest,
    pub positions_digest: Digest,
    /// Present if the batch also holds the waiting trades, which `netted` omits.
    pub carried: Option<CarriedShare>,
}

#[derive(Debug)]
pub(super) struct CarriedShare {
    /// By member.
    has_trades: Vec<bool>,
    /// See [`Frozen::count_carried_edges_and_legs`].
    pub added_counts: OnceLock<(u64, u64)>,
}

impl Frozen {
    /// `prefix` holds some first trades of `list`. Also returns each member's positions.
    pub fn new(
        batch_id: BatchId,
        close_time_ms: u64,
        list: TradeList,
        mut prefix: NettedPrefix,
        accounts: &[Account],
        parallelism: Parallelism,
    ) -> (Self, Vec<EncodedPositions>) {
        let member_count = accounts.len();
        let batch_salt = compute_batch_salt(accounts.iter().map(|account| account.statement_salt));
        let TradeList { trades, submitters } = list;
        let retried_count = trades.partition_point(|trade| trade.number.batch_id() < batch_id);
        prefix.list_retried(&trades[prefix.netter.trade_count().min(retried_count)..retried_count]);
        let NettedPrefix { netter, retried } = prefix;
        let netted = netter.freeze(trades, parallelism);
        let calls = map_members(parallelism, 0..member_count, |member, _| {
            let positions = EncodedPositions::new(netted.positions(member));
            (positions.compute_digest(batch_id, member), positions)
        });
        let (call_digests, positions): (Vec<_>, Vec<_>) = calls.into_iter().unzip();
        let positions_digest = compute_positions_digest(batch_salt, &call_digests);
        let frozen = Self {
            batch_id,
            close_time_ms,
            netted,
            submitters,
            retried_count,
            retried,
            call_digests,
            trades_digests: Vec::new(),
            batch_salt,
            positions_digest,
            carried: None,
        };
        (frozen, positions)
    }

    /// Returns the batch's trades, unless another netted batch shares them.
    pub fn into_trade_list(self) -> Option<TradeList> {
        Some(TradeList { trades: self.netted.into_trades()?, submitters: self.submitters })
    }

    /// Returns whether `member`, which got the funding call, is a party to any trade.
    pub fn has_trades(&self, member: MemberId) -> bool {
        self.netted.has_trades(member)
            || self.carried.as_ref().is_some_and(|it| it.has_trades[member.to_index()])
    }

    /// Returns the range from the lowest number of `netted` to its highest.
    pub fn get_number_range(&self) -> Range<TradeNumber> {
        let (first, last) = (self.netted.trades().first(), self.netted.trades().last());
        first
            .zip(last)
            .map(|(first, last)| first.number..TradeNumber(last.number.0 + 1))
            .unwrap_or_default()
    }

    /// Adds `waiting` to the batch, whose funding calls then have `call_digests`.
    pub fn carry_trades(&mut self, waiting: &WaitingTrades, call_digests: Vec<Digest>) {
        let members = iter_member_ids().take(call_digests.len());
        let has_trades = members.map(|member| waiting.get_totals(member).trade_count > 0).collect();
        self.carried = Some(CarriedShare { has_trades, added_counts: OnceLock::new() });
        self.positions_digest = compute_positions_digest(self.batch_salt, &call_digests);
        self.call_digests = call_digests;
    }

    /// Returns the edges and the legs that only carried trades have. The first call does the work, and
    /// must precede the batch's resolution.
    pub fn count_carried_edges_and_legs(&self, waiting: &WaitingTrades) -> (u64, u64) {
        let count = || waiting.count_added_edges_and_legs(&self.netted);
        self.carried.as_ref().map_or((0, 0), |carried| *carried.added_counts.get_or_init(count))
    }
}

/// A frozen batch whose funding has not closed.
#[derive(Clone, Debug)]
pub(super) struct OpenBatch {
    pub frozen: Arc<Frozen>,
    /// The batch authorisation of each member that got the funding call.
    pub caps: Vec<Option<Arc<BatchCaps>>>,
    /// Whether a trade was ever held, cancelled, or named by a `RequireMatch`.
    pub has_withheld_trades: bool,
    pub search: ShortfallSearch,
    pub prepared: Cache<PreparedClose>,
}

impl LegacySettlement {
    pub(super) fn freeze_batch(
        &mut self,
        freeze: &AdmittedFreeze,
        events: &mut EventBuffer,
    ) -> Progress {
        let AdmittedFreeze {
            batch_id, time_ms, close_time_ms, retry_rules, activated_rules, ..
        } = *freeze;
        assert_eq!(batch_id, self.get_collecting_batch(), "the stages disagree on the phase");
        let new_trades = Arc::unwrap_or_clone(std::mem::take(&mut self.collecting));
        let new_count = new_trades.trades.len();
        let policy = retry_rules.map(|rules| self.build_retry_policy(rules));
        let prepared = (self.prepared_freeze.0.take())
            .filter(|prepared| prepared.policy == policy)
            .unwrap_or_else(|| self.begin_freeze(policy, new_count));
        let mut carried_calls = None;
        match prepared.backlog {
            Some(backlog) => self.backlog = backlog,
            None => carried_calls = self.carry_backlog(),
        }
        let list = prepared.retried.concatenate(new_trades);
        let parallelism = self.options.choose_parallelism(list.trades.len());
        let member_count = self.members.len();
        let (mut frozen, positions) = Frozen::new(
            batch_id,
            close_time_ms,
            list,
            prepared.prefix,
            &self.register.accounts,
            parallelism,
        );

        if freeze.certifies_trades {
            let mut hashers = std::mem::take(&mut self.trade_hashers);
            hashers.resize_with(member_count, Default::default);
            frozen.trades_digests = hashers.iter().map(|hasher| hasher.compute_digest()).collect();
        }

        events.push(StreamId::NETWORK, &Event::BatchFrozen { batch_id, time_ms });
        if let Some(version) = activated_rules {
            notify_members(self.members.len(), &Event::RulesActivated { version }, events);
        }
        let calls = iter_member_ids().zip(positions);
        let mut calls: Vec<_> = calls
            .map(|(member, positions)| self.build_funding_call(&frozen, member, positions))
            .collect();
        if let Some(carried_calls) = carried_calls {
            let worst_cases = self.waiting.compute_worst_case_cash(&frozen.netted);
            for ((call, carried), worst_case) in
                calls.iter_mut().zip(carried_calls).zip(worst_cases)
            {
                ((call.retried, call.carried), call.worst_case_cash) = (carried, worst_case);
            }
            let digests = calls.iter().zip(&frozen.call_digests);
            let digests = digests.map(|(call, digest)| call.extend_digest(*digest)).collect();
            frozen.carry_trades(&self.waiting, digests);
        }
        for (member, call) in iter_member_ids().zip(&calls) {
            events.push_funding_call(member.into(), call);
        }

        let positions_digest = frozen.positions_digest;
        self.open_batches.push_back(OpenBatch {
            frozen: Arc::new(frozen),
            caps: vec![None; member_count],
            has_withheld_trades: self.instructions.has_withheld_since(batch_id),
            search: ShortfallSearch::default(),
            prepared: Cache::default(),
        });
        Progress::Frozen { batch_id, close_time_ms, positions_digest }
    }

    fn build_funding_call(
        &self,
        frozen: &Frozen,
        member: MemberId,
        positions: EncodedPositions,
    ) -> FundingCall<EncodedPositions> {
        let account = &self.register.accounts[member.to_index()];
        let mut cash_headroom =
            account.balances.get(AssetId::CASH) - self.get_reserved(member, AssetId::CASH);
        let mut standing_cash_headroom = account.standing_caps.get(AssetId::CASH);
        for earlier in &self.open_batches {
            let Some(caps) = earlier.caps.get(member.to_index()) else { continue };
            // Holds and readmission can keep any subset of trades, so only gross purchases bound it.
            let carried =
                earlier.frozen.carried.as_ref().map(|_| self.waiting.gross_purchases(member));
            let purchases = earlier.frozen.netted.gross_purchases(member) + carried.unwrap_or(0);
            let mut draw = u64::try_from(purchases).unwrap_or(u64::MAX);
            if let Some(caps) = caps {
                draw = draw.min(caps.cash_cap.saturating_add(standing_cash_headroom));
            }
            let standing_draw = draw.saturating_sub(caps.as_ref().map_or(0, |caps| caps.cash_cap));
            cash_headroom = cash_headroom.saturating_sub(draw);
            standing_cash_headroom = standing_cash_headroom.saturating_sub(standing_draw);
        }
        FundingCall {
            batch_id: frozen.batch_id,
            close_time_ms: frozen.close_time_ms,
            retried: frozen.retried[member.to_index()].clone(),
            positions,
            worst_case_cash: frozen.netted.worst_case_cash(member),
            cash_headroom,
            standing_cash_headroom,
            carried: None,
        }
    }
}
