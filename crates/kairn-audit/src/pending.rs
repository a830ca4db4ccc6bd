//! The unsettled trades. Each is in exactly one place: the collecting batch, a frozen batch, or the
//! rolled trades that wait for a retry.

use std::collections::{BTreeMap, VecDeque};

use kairn_protocol::{
    BatchAuthorisation, BatchId, Digest, MemberId, Position, RollReason, Trade, TradeNumber,
    TradeNumberSet,
};

use crate::{directory::Directory, rolled::RolledTrades};

#[derive(Clone, Copy)]
pub(crate) struct PendingTrade {
    pub(crate) trade: Trade,
    pub(crate) submitter: MemberId,
}

impl PendingTrade {
    /// Returns the submitter and the counterparty, whose agreement the trade is under.
    #[inline]
    pub(crate) fn get_agreement(&self) -> (MemberId, MemberId) {
        (self.submitter, self.trade.to_terms(self.submitter).counterparty)
    }
}

/// Returns the buyer and the seller. A *party index* is an index into this array.
#[inline]
pub(crate) fn get_parties(trade: &Trade) -> [MemberId; 2] {
    [trade.buyer, trade.seller]
}

/// Each array is by party index.
#[derive(Clone, Copy, Default)]
pub(crate) struct Instructions {
    pub(crate) has_hold: [bool; 2],
    pub(crate) has_cancel: [bool; 2],
}

impl Instructions {
    pub(crate) fn is_cancelled(&self) -> bool {
        self.has_cancel == [true; 2]
    }
}

pub(crate) struct FrozenBatch {
    pub(crate) batch_id: BatchId,
    pub(crate) close_time_ms: u64,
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
    pub(crate) positions: Vec<Position>,
    pub(crate) digest: Digest,
    pub(crate) authorisation: Option<BatchAuthorisation>,
}

impl FrozenBatch {
    pub(crate) fn find_trade_index(&self, number: TradeNumber) -> Option<usize> {
        self.trades.binary_search_by_key(&number, |pending| pending.trade.number).ok()
    }
}

pub(crate) struct PendingTrades {
    pub(crate) collecting_batch: BatchId,
    pub(crate) collecting: Vec<PendingTrade>,
    /// The batches whose funding is open, oldest first.
    pub(crate) frozen: VecDeque<FrozenBatch>,
    pub(crate) rolled: RolledTrades,
    pub(crate) instructions: BTreeMap<TradeNumber, Instructions>,
}

impl PendingTrades {
    pub(crate) fn new() -> Self {
        Self {
            collecting_batch: BatchId::FIRST,
            collecting: Vec::new(),
            frozen: VecDeque::new(),
            rolled: RolledTrades::default(),
            instructions: BTreeMap::new(),
        }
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
        } else {
            directory.is_any_suspended(get_parties(trade)).then_some([RollReason::Suspended; 2])
        }
    }
}
