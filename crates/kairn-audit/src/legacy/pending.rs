//! The unsettled trades. Each is in exactly one place: the collecting batch, a frozen batch, or the
//! rolled trades that wait for a retry.

use std::collections::{BTreeMap, VecDeque};

use hashbrown::HashMap;
use kairn_protocol::{BatchId, MemberId, Position, RollReason, Trade, TradeNumber, TradeNumberSet};

use super::{
    pending_trade::{Instructions, PendingTrade},
    rolled::RolledTrades,
};
use crate::{
    directory::Directory,
    parties::get_parties,
    row_rules::{IdHash, IdHasher},
};

pub(crate) struct FrozenBatch {
    pub(crate) batch_id: BatchId,
    /// The retried trades, then the new ones: in ascending order of number.
    pub(crate) trades: Vec<PendingTrade>,
    pub(crate) retried_count: usize,
    /// One per member that was admitted before the freeze.
    pub(crate) calls: Vec<MemberCall>,
}

pub(crate) struct MemberCall {
    /// The member's trades, as ascending indexes into [`FrozenBatch::trades`].
    pub(crate) trade_indexes: Vec<u32>,
    pub(crate) retried: TradeNumberSet,
    /// Whether the call has carried or withdrawn trades.
    pub(crate) is_carrying: bool,
    /// With the carried trades.
    pub(crate) positions: Vec<Position>,
}

impl FrozenBatch {
    pub(crate) fn is_carrying(&self) -> bool {
        self.calls.iter().any(|call| call.is_carrying)
    }

    pub(crate) fn find_trade_index(&self, number: TradeNumber) -> Option<usize> {
        self.trades.binary_search_by_key(&number, |pending| pending.trade.number).ok()
    }
}

#[derive(Default)]
pub(crate) struct PendingTrades {
    pub(crate) collecting: Vec<PendingTrade>,
    /// The batches whose funding is open, oldest first.
    pub(crate) frozen: VecDeque<FrozenBatch>,
    pub(crate) rolled: RolledTrades,
    /// By member: the ascending trades that its funding calls have listed as carried, and that have
    /// neither settled nor been withdrawn.
    pub(crate) announced: Vec<Vec<TradeNumber>>,
    pub(crate) instructions: BTreeMap<TradeNumber, Instructions>,
    /// The party that has yet to submit each unmatched trade.
    pub(crate) unmatched: HashMap<TradeNumber, MemberId>,
    pub(crate) id_hasher: IdHasher,
    /// Built at the first conflict while a batch collects. Most batches have none.
    id_index: Option<IdIndex>,
}

struct IdIndex {
    /// By id and agreement. A trade may have settled since it was added.
    numbers: HashMap<(IdHash, (MemberId, MemberId)), TradeNumber>,
    /// The number of collecting trades that `numbers` has.
    collecting_count: usize,
}

impl PendingTrades {
    /// The caller must then move `collecting` into a frozen batch.
    pub(crate) fn start_next_batch(&mut self) {
        self.id_index = None;
    }

    /// Finds the trade with the date and id of `row` that its counterparty submitted against its
    /// submitter. `closed` are the trades of the batch whose funding has closed.
    pub(crate) fn find_counterpart(
        &mut self,
        row: &PendingTrade,
        closed: &[PendingTrade],
    ) -> Option<TradeNumber> {
        let to_entry = |it: &PendingTrade| ((it.id_hash, it.get_agreement()), it.trade.number);
        let index = self.id_index.get_or_insert_with(|| {
            let frozen = self.frozen.iter().flat_map(|batch| &batch.trades);
            let numbers = self.rolled.iter().chain(closed).chain(frozen).map(to_entry).collect();
            IdIndex { numbers, collecting_count: 0 }
        });
        index.numbers.extend(self.collecting[index.collecting_count..].iter().map(to_entry));
        index.collecting_count = self.collecting.len();
        let (submitter, counterparty) = row.get_agreement();
        index.numbers.get(&(row.id_hash, (counterparty, submitter))).copied()
    }

    /// Finds a trade that is not in the batch whose funding has closed.
    pub(crate) fn find_trade(&self, number: TradeNumber) -> Option<&PendingTrade> {
        let collecting = self.collecting.get(number.index_in_batch() as usize);
        (collecting.filter(|pending| pending.trade.number == number))
            .or_else(|| self.rolled.find_trade(number))
            .or_else(|| {
                self.frozen.iter().find_map(|it| it.trades.get(it.find_trade_index(number)?))
            })
    }

    /// Returns, by party index, why `trade` must not settle now, whatever its parties' cover.
    #[inline]
    pub(crate) fn find_withholding(
        &self,
        trade: &Trade,
        directory: &Directory,
    ) -> Option<[RollReason; 2]> {
        let instructions = self.instructions.get(&trade.number).copied().unwrap_or_default();
        if instructions.is_cancelled() {
            Some([RollReason::Cancelling; 2])
        } else if instructions.has_hold != [false; 2] {
            let to_reason =
                |is_own| if is_own { RollReason::OwnHold } else { RollReason::CounterpartyHold };
            Some(instructions.has_hold.map(to_reason))
        } else if let Some(awaited) = self.unmatched.get(&trade.number) {
            Some(get_parties(trade).map(|party| match party != *awaited {
                true => RollReason::CounterpartyUnmatched,
                false => RollReason::OwnUnmatched,
            }))
        } else {
            directory.is_any_suspended(get_parties(trade)).then_some([RollReason::Suspended; 2])
        }
    }
}
