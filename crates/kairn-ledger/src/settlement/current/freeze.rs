//! `Freeze`: fixes a batch's trades and net positions, and sends the funding calls.

use std::sync::Arc;

use kairn_netting::{
    Parallelism,
    close::{CashCall, FrozenBatch, SHARD_COUNT},
};
use kairn_protocol::{
    AssetId, BatchId, CarriedTrades, Digest, EncodedPositions, Event, EventBuffer, FundingCall,
    MemberId, Position, StreamId, TradeNumberSet, compute_batch_salt, compute_positions_digest,
};
use serde::{Deserialize, Serialize};

use super::{CurrentSettlement, book::BatchTrades, shard_merge::merge_parts};
use crate::{
    admitted::AdmittedFreeze,
    member_table::{iter_member_ids, map_members},
    settlement::{
        cover::{AuthorisationOrigin, BatchCaps},
        progress::{FrozenDigests, Progress},
        recording::{Notices, notify_members},
    },
};

/// A frozen batch whose funding has not closed. The book has its trades.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct OpenBatch {
    pub batch_id: BatchId,
    pub digests: FrozenDigests,
    /// By member that was admitted before the `Freeze`, like `caps`.
    pub calls: Vec<OpenCall>,
    pub caps: Vec<Option<Arc<BatchCaps>>>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct OpenCall {
    pub digest: Digest,
    /// See [`kairn_protocol::StatementExtension::trades_digest`].
    pub trades_digest: Digest,
    pub has_trades: bool,
    gross_purchases: u64,
    /// That of the member's last authorisation, even if it was removed.
    pub origin: Option<AuthorisationOrigin>,
}

impl CurrentSettlement {
    pub(super) fn freeze_batch(
        &mut self,
        freeze: AdmittedFreeze,
        events: &mut EventBuffer,
    ) -> Progress {
        let AdmittedFreeze {
            batch_id, time_ms, close_time_ms, activated_rules, hand_overs, ..
        } = freeze;
        assert_eq!(batch_id, self.book.collecting_batch(), "the stages disagree on the phase");
        // These trades have no records, so there is nothing to tell.
        self.apply_changes(hand_overs, &mut Notices::new());
        events.push(StreamId::NETWORK, &Event::BatchFrozen { batch_id, time_ms });
        if let Some(version) = activated_rules {
            notify_members(self.members.len(), &Event::RulesActivated { version }, events);
        }

        let parallelism = self.options.choose_parallelism(self.book.count_eligible_trades());
        let (trades, batch, cash_calls) = self.book.freeze_batch(parallelism);
        let calls = build_calls(trades, batch, &cash_calls, close_time_ms, parallelism);
        let mut open_calls = Vec::with_capacity(calls.len());
        for (member, ((mut call, digest), cash)) in
            iter_member_ids().zip(calls.into_iter().zip(cash_calls))
        {
            (call.cash_headroom, call.standing_cash_headroom) = self.compute_headroom(member);
            events.push_funding_call(member.into(), &call);
            open_calls.push(OpenCall {
                digest,
                trades_digest: std::mem::take(&mut self.members[member.to_index()].trade_hasher)
                    .compute_digest(),
                has_trades: cash.has_trades,
                gross_purchases: cash.gross_purchases.try_into().unwrap_or(u64::MAX),
                origin: None,
            });
        }

        let batch_salt =
            compute_batch_salt(self.register.accounts.iter().map(|it| it.statement_salt));
        let call_digests: Vec<_> = open_calls.iter().map(|call| call.digest).collect();
        let positions_digest = compute_positions_digest(batch_salt, &call_digests);
        self.open_batches.push_back(OpenBatch {
            batch_id,
            digests: FrozenDigests { close_time_ms, batch_salt, positions_digest },
            caps: vec![None; open_calls.len()],
            calls: open_calls,
        });
        Progress::Frozen { batch_id, close_time_ms, positions_digest }
    }

    /// Returns the member's cash and its standing cash cap, less the most that earlier batches can draw.
    fn compute_headroom(&self, member: MemberId) -> (u64, u64) {
        let (index, account) = (member.to_index(), &self.register.accounts[member.to_index()]);
        let mut cash =
            account.balances.get(AssetId::CASH) - self.get_reserved(member, AssetId::CASH);
        let mut standing_cap = account.standing_caps.get(AssetId::CASH);
        for earlier in self.open_batches.iter().filter(|batch| index < batch.calls.len()) {
            let batch_cap = earlier.caps[index].as_ref().map(|caps| caps.cash_cap);
            let cap = batch_cap.map_or(u64::MAX, |cap| cap.saturating_add(standing_cap));
            let draw = earlier.calls[index].gross_purchases.min(cap);
            cash = cash.saturating_sub(draw);
            standing_cap = standing_cap.saturating_sub(draw.saturating_sub(batch_cap.unwrap_or(0)));
        }
        (cash, standing_cap)
    }
}

/// Returns each member's call, without its headroom, and the call's digest.
fn build_calls(
    trades: &BatchTrades,
    batch: &FrozenBatch,
    cash_calls: &[CashCall],
    close_time_ms: u64,
    parallelism: Parallelism,
) -> Vec<(FundingCall<EncodedPositions>, Digest)> {
    let mut lists = vec![<[TradeNumberSet; 2]>::default(); cash_calls.len()];
    let omitted = trades.iter_omitted().map(|(number, trade, _)| (1, number, trade));
    for (list, number, trade) in
        trades.iter_earlier().map(|(number, trade)| (0, number, trade)).chain(omitted)
    {
        [trade.buyer, trade.seller]
            .iter()
            .for_each(|party| lists[party.to_index()][list].push(number));
    }
    let shards = parallelism.map(0..SHARD_COUNT, |shard| batch.group_positions(shard));
    map_members(
        parallelism,
        lists.into_iter().zip(cash_calls),
        |member, ([earlier, omitted], cash)| {
            let cash_position = Position { asset: AssetId::CASH, net: batch.get_cash_net(member) };
            let cash_position = (cash_position.net != 0).then_some(cash_position);
            let mut parts = vec![cash_position.as_slice()];
            parts.extend(shards.iter().map(|shard| shard.get(member)));
            let positions = merge_parts(&parts, |position| position.asset);
            let has_lists = !earlier.is_empty() || !omitted.is_empty();
            let call = FundingCall {
                batch_id: trades.batch_id,
                close_time_ms,
                retried: earlier,
                positions: EncodedPositions::new(&positions),
                worst_case_cash: cash.worst_case,
                cash_headroom: 0,
                standing_cash_headroom: 0,
                carried: has_lists
                    .then(|| CarriedTrades { withdrawn: omitted, ..CarriedTrades::default() }),
            };
            let digest = call.extend_digest(call.positions.compute_digest(call.batch_id, member));
            (call, digest)
        },
    )
}
