//! The last step of a resolution: it settles every trade that fits alone in the cover that is left.
//!
//! Each trade is filed under one position that cannot pay for it. When that position can, the trade
//! settles or is filed under its other one. So at the end, no trade waits that is covered, and each
//! waits for a position that it exceeds.

use std::{
    cmp::Reverse,
    collections::{BinaryHeap, VecDeque},
};

use hashbrown::HashMap;
use kairn_protocol::{AssetId, Trade};

use super::{FindTrades, PositionKey, QueueKind, WaitingTrades, get_credits};
use crate::legacy::{Cover, Resolution, RollCause};

struct PositionState {
    slack: i128,
    /// The size and the index of each candidate that is filed here.
    debits: BinaryHeap<Reverse<(u64, u32)>>,
    /// The number of trades that were taken from the position's queue.
    taken_count: usize,
    is_scheduled: bool,
}

pub(super) struct Completion<'a, C> {
    cover: &'a C,
    /// The result before this step.
    resolution: &'a Resolution,

    positions: HashMap<PositionKey, PositionState>,
    scheduled: VecDeque<PositionKey>,
    /// Each trade, and why it rolls. It settles if it has no cause.
    pub candidates: Vec<(Trade, Option<RollCause>)>,
    pub trade_visits: u64,
}

impl<'a, C: Cover> Completion<'a, C> {
    pub fn new(cover: &'a C, resolution: &'a Resolution) -> Self {
        let (positions, scheduled, candidates, trade_visits) = Default::default();
        Self { cover, resolution, positions, scheduled, candidates, trade_visits }
    }

    pub fn add_candidate(&mut self, trade: Trade, cause: RollCause) {
        self.candidates.push((trade, None));
        self.file_candidate(self.candidates.len() - 1, cause);
    }

    pub fn schedule_position(&mut self, position: PositionKey) {
        if !std::mem::replace(&mut self.get_position(position).is_scheduled, true) {
            self.scheduled.push_back(position);
        }
    }

    /// Returns the cover that is left after the trades that settle.
    fn get_slack(&mut self, position: PositionKey) -> i128 {
        self.get_position(position).slack
    }

    /// Returns false if it stopped at `visit_limit`. The trades that it takes from the queues of
    /// `waiting` become candidates.
    pub fn settle_covered_trades(
        &mut self,
        waiting: &mut WaitingTrades,
        find_trades: FindTrades,
        visit_limit: u64,
    ) -> bool {
        let mut numbers = Vec::new();
        while let Some(position) = self.scheduled.pop_front() {
            if self.trade_visits >= visit_limit {
                return false;
            }
            while let Some(index) = self.pop_covered_debit(position) {
                self.try_candidate(index);
            }
            let state = self.get_position(position);
            state.is_scheduled = false;
            let slack = state.slack.unsigned_abs();
            numbers.clear();
            waiting.change_queue(position, |queue, _| {
                queue.take_within_budget(&mut { slack }, &mut numbers);
                // If these lack their other asset, others are taken next. The count doubles each time.
                let mut further_trades = 0..state.taken_count;
                queue.take_up_to_size(slack, &mut numbers, |_| further_trades.next().is_some());
            });
            state.taken_count += numbers.len();
            numbers.sort_unstable();
            let cause = match position.1 {
                AssetId::CASH => RollCause::BuyerCash,
                _ => RollCause::SellerSecurities,
            };
            self.trade_visits += numbers.len() as u64;
            find_trades(&numbers).into_iter().for_each(|trade| self.add_candidate(trade, cause));
        }
        true
    }

    fn get_position(&mut self, position @ (member, asset): PositionKey) -> &mut PositionState {
        self.positions.entry(position).or_insert_with(|| {
            let slack = self.resolution.compute_slack(self.cover, member, asset);
            PositionState { slack, debits: BinaryHeap::new(), taken_count: 0, is_scheduled: false }
        })
    }

    fn file_candidate(&mut self, index: usize, cause: RollCause) {
        self.candidates[index].1 = Some(cause);
        let (position, size) = QueueKind::from(cause).get_debit(&self.candidates[index].0);
        self.get_position(position).debits.push(Reverse((size, index as u32)));
        self.schedule_position(position);
    }

    fn pop_covered_debit(&mut self, position: PositionKey) -> Option<usize> {
        let PositionState { slack, debits, .. } = self.get_position(position);
        debits.peek().filter(|Reverse((size, _))| i128::from(*size) <= *slack)?;
        debits.pop().map(|Reverse((_, index))| index as usize)
    }

    fn try_candidate(&mut self, index: usize) {
        self.trade_visits += 1;
        let trade = self.candidates[index].0;
        let debits = [RollCause::BuyerCash, RollCause::SellerSecurities]
            .map(|cause| (cause, QueueKind::from(cause).get_debit(&trade)));
        // A member that stays out has no cover and no receipts, so it can pay for nothing.
        for (cause, (position, size)) in debits {
            if self.get_slack(position) < size.into() {
                return self.file_candidate(index, cause);
            }
        }

        self.candidates[index].1 = None;
        for (_, (position, size)) in debits {
            self.get_position(position).slack -= i128::from(size);
        }
        for (position, size) in get_credits(&trade) {
            self.get_position(position).slack += i128::from(size);
            self.schedule_position(position);
        }
    }
}

impl From<RollCause> for QueueKind {
    fn from(cause: RollCause) -> Self {
        match cause {
            RollCause::BuyerCash | RollCause::BuyerSecurities => Self::BuyerCash,
            RollCause::SellerCash | RollCause::SellerSecurities => Self::SellerSecurities,
            RollCause::Withheld | RollCause::Suspended => Self::Due,
        }
    }
}
