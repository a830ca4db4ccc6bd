//! `Freeze`: fixes a batch's trades and net positions, and sends the funding calls.

use kairn_netting::close::{ByMember, CashCall};
use kairn_protocol::{
    AssetId, BatchId, CarriedTrades, Digest, EncodedPositions, Event, EventBuffer, FundingCall,
    MemberId, Position, StreamId, TradeDate, TradeNumber, TradeNumberSet, compute_batch_salt,
    compute_positions_digest,
};

use super::{
    CurrentSettlement,
    open_batch::{OpenBatch, OpenCall},
    shard_merge::merge_parts,
    trade_outcomes::BatchLists,
};
use crate::{
    admitted::AdmittedFreeze,
    member_table::iter_member_ids,
    settlement::{
        progress::{FrozenDigests, Progress, SettlementOutput},
        recording::{Notices, notify_members, push_notices},
    },
};

/// It only sizes a buffer.
const USUAL_POSITION_BYTES: usize = 6;

impl CurrentSettlement {
    pub(super) fn freeze_batch<T>(
        &mut self,
        freeze: AdmittedFreeze,
        events: &mut EventBuffer,
        publish: impl FnOnce(SettlementOutput, &EventBuffer) -> T,
    ) -> T {
        let AdmittedFreeze {
            batch_id,
            time_ms,
            close_time_ms,
            activated_rules,
            hand_overs,
            business_day,
            due_date,
            index_floor,
            ..
        } = freeze;
        assert_eq!(batch_id, self.book.collecting_batch(), "the stages disagree on the phase");
        // These trades have no records, so there is nothing to tell.
        self.apply_changes(hand_overs, &mut Notices::new());
        events.push(StreamId::NETWORK, &Event::BatchFrozen { batch_id, time_ms });
        let mut notices = Notices::new();
        self.book.cancel_retired_trades(self.chain.batch_id, &mut notices);
        push_notices(notices, events);
        if let Some(version) = activated_rules {
            notify_members(self.members.len(), &Event::RulesActivated { version }, events);
        }
        if let Some(business_day) = business_day {
            notify_members(
                self.members.len(),
                &Event::BatchDated { batch_id, business_day },
                events,
            );
        } else if TradeDate::from_time_ms(close_time_ms) > due_date {
            notify_members(self.members.len(), &Event::DateNotDue { batch_id }, events);
        }
        self.book.expire_cancellations(index_floor);
        self.book.begin_freeze(due_date, business_day.is_none_or(|day| day.is_open));

        let parallelism = self.options.choose_parallelism(self.book.count_freezing_trades());
        let cash_calls = self.book.prepare_calls(parallelism);
        let (trades, positions) =
            (self.book.get_collecting_trades(), || self.book.compute_positions(parallelism));
        let (positions, listed) =
            parallelism.join(positions, || BatchLists::new(trades, cash_calls.len(), parallelism));
        let inputs = CallInputs { batch_id, close_time_ms, positions, listed };
        let members = iter_member_ids().zip(&cash_calls);
        let get_size = |index| inputs.count_positions(MemberId(index as u16));
        let calls = parallelism
            .map_largest_first(members, get_size, |(member, cash)| inputs.build_call(member, cash));
        let call_bytes = iter_member_ids().zip(&calls).map(|(member, (call, _))| {
            call.retried.count_bytes() + USUAL_POSITION_BYTES * inputs.count_positions(member)
        });
        parallelism.touch_pages(events.reserve_bytes(call_bytes.sum()));
        let mut open_calls = Vec::with_capacity(calls.len());
        for (member, ((mut call, digest), cash)) in
            iter_member_ids().zip(calls.into_iter().zip(cash_calls))
        {
            (call.cash_headroom, call.standing_cash_headroom) = self.compute_headroom(member);
            events.push_funding_call(member.into(), &call);
            open_calls.push(OpenCall {
                digest,
                trades_digest: Digest::ZERO,
                has_trades: cash.has_trades,
                position_count: inputs.count_positions(member) as u32,
                gross_purchases: cash.gross_purchases.try_into().unwrap_or(u64::MAX),
                origin: None,
            });
        }
        if business_day.is_some_and(|day| day.is_last) {
            self.book.close_network();
        }

        let batch_salt =
            compute_batch_salt(self.register.accounts.iter().map(|it| it.statement_salt));
        let call_digests: Vec<_> = open_calls.iter().map(|call| call.digest).collect();
        let positions_digest = compute_positions_digest(batch_salt, &call_digests);
        self.open_batches.push_back(OpenBatch {
            batch_id,
            business_day,
            digests: FrozenDigests { close_time_ms, batch_salt, positions_digest },
            caps: vec![None; open_calls.len()],
            calls: open_calls,
        });
        let progress = Some(Progress::Frozen { batch_id, close_time_ms, positions_digest });
        let published = publish(SettlementOutput { replies: Vec::new(), progress }, events);

        // Only the close needs the rest, so it is done while the members answer.
        drop(inputs);
        let calls = &mut self.open_batches.back_mut().expect("a batch has frozen").calls;
        parallelism.map(self.members.iter_mut().zip(calls), |(member, call)| {
            call.trades_digest = std::mem::take(&mut member.trade_hasher).compute_digest();
        });
        self.book.freeze_batch(parallelism);
        self.detect_date_change();
        published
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

struct CallInputs {
    batch_id: BatchId,
    close_time_ms: u64,
    /// By shard.
    positions: Vec<ByMember<Position>>,
    listed: BatchLists,
}

impl CallInputs {
    fn count_positions(&self, member: MemberId) -> usize {
        self.positions.iter().map(|shard| shard.get(member).len()).sum()
    }

    /// Returns the member's call, without its headroom, and the call's digest.
    fn build_call(
        &self,
        member: MemberId,
        cash: &CashCall,
    ) -> (FundingCall<EncodedPositions>, Digest) {
        let Self { batch_id, close_time_ms, .. } = *self;
        let (earlier, end) =
            (self.listed.collect_joined(member), TradeNumber::new(batch_id.next(), 0));
        let omitted = self.listed.omitted.iter_outcomes(member);
        let omitted = TradeNumberSet::from_iter(omitted.map(|outcome| outcome.get_number(end)));
        let cash_position = Position { asset: AssetId::CASH, net: cash.position };
        let cash_position = (cash_position.net != 0).then_some(cash_position);
        let mut parts = vec![cash_position.as_slice()];
        parts.extend(self.positions.iter().map(|shard| shard.get(member)));
        let positions = merge_parts(&parts, |position| position.asset);
        let has_lists = !earlier.is_empty() || !omitted.is_empty();
        let call = FundingCall {
            batch_id,
            close_time_ms,
            retried: earlier,
            positions: EncodedPositions::new(&positions),
            worst_case_cash: cash.worst_case,
            cash_headroom: 0,
            standing_cash_headroom: 0,
            carried: has_lists
                .then(|| CarriedTrades { withdrawn: omitted, ..CarriedTrades::default() }),
        };
        let digest = call.extend_digest(call.positions.compute_digest(batch_id, member));
        (call, digest)
    }
}
