//! From rules 5: settles the trades that fit only as a set, or only in place of newer trades.
//!
//! The retry reads a prefix of each queue, so readmission may not have seen the trade that completes
//! a chain, or an older trade that the cover could pay for. This search sees every waiting trade. It
//! includes a *seed*, and *repairs* each position that is then short, depth first: it includes trades
//! that credit the position, and then displaces settled debits of a newer batch than the seed's. The
//! whole set of changes applies, or none of it.
//!
//! The seeds are the trades that rolled, and those of the queues that changed. A waiting trade that
//! is only read stays in its queue, and no statement lists it.

use std::{collections::VecDeque, ops::Range};

use hashbrown::HashMap;
use itertools::Itertools;
use kairn_protocol::{AssetId, BatchId, MemberId, Trade, TradeNumber};

use super::{
    FindTrades, PositionKey, QueueKind, WaitingTrades, get_credits,
    queue::QueueEntry,
    trade_index::{IndexKey, TradeIndex},
};
use crate::legacy::{Cover, Resolution, RollCause, readmission::Role};

/// By pass: the most steps for one seed. Cheap passes come first, so that long searches cannot spend
/// the steps before the short chains are found.
const SEED_STEP_LIMITS: [u64; 3] = [128, 2048, 1 << 19];
/// The most steps of a batch in each [`Mode`].
const MAX_STEPS: StepCounts = [1 << 19, 1 << 19, 1 << 17];
/// Trying a trade is one step. The first read of a waiting trade misses the cache in several tables,
/// and counts as this many more.
const READ_STEPS: u64 = 16;
/// Skipping this many consecutive keys of an index is one step.
const SKIPPED_KEYS_PER_STEP: u64 = 64;
/// Bounds the recursion. A longer chain settles only if the retry takes it.
const MAX_DEPTH: usize = 256;
/// The most trades of a set in [`Mode::Exhaustive`], each of whose steps reads the whole set.
const MAX_EXHAUSTIVE_TRADES: usize = 16;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Mode {
    /// Tries each change alone, so it misses no pair of trades.
    SingleChange,
    /// Keeps each change that succeeds, even if it takes the cover that a later one needs.
    Recursive,
    /// Backtracks, so it misses no set within its steps. It displaces nothing.
    Exhaustive,
}

/// By [`Mode`].
pub(super) type StepCounts = [u64; 3];

/// What the search reads.
pub(super) struct SearchInput<'a, C> {
    pub cover: &'a C,
    pub resolution: &'a Resolution,
    /// The trades to which the indexes of `resolution` refer, in ascending order of number.
    pub listed: [&'a [Trade]; 2],
    /// By member.
    pub roles: &'a [Role],
    pub find_trades: FindTrades<'a>,
}

pub(super) struct Revision {
    /// By index of a listed trade. It settles if it has no cause.
    pub causes: Vec<Option<RollCause>>,
    /// The waiting trades that settle or have another cause. They have left their queues.
    pub taken: Vec<(Trade, Option<RollCause>)>,
    pub has_settled_trades: bool,
}

/// Returns `None` if nothing changes. It adds to `step_counts`, which are those of the batch.
pub(super) fn search_trade_sets<C: Cover>(
    input: SearchInput<C>,
    waiting: &mut WaitingTrades,
    changed_positions: &[PositionKey],
    step_counts: &mut StepCounts,
) -> Option<Revision> {
    let has_seeds = !input.resolution.rolled.is_empty() || !changed_positions.is_empty();
    if !has_seeds || step_counts.iter().zip(MAX_STEPS).all(|(count, max)| *count >= max) {
        return None;
    }
    let mut waiting_indexes = std::mem::take(&mut waiting.indexes);
    let mut search = SetSearch::new(input, waiting, &mut waiting_indexes);
    for mode in [Mode::SingleChange, Mode::Recursive, Mode::Exhaustive] {
        (search.mode, search.step_count) = (mode, step_counts[mode as usize]);
        search.try_seeds(changed_positions);
        step_counts[mode as usize] = search.step_count;
    }
    let SetSearch { mut causes, read_trades, hidden_keys, has_changed, has_settled_trades, .. } =
        search;
    for (member, key) in hidden_keys {
        waiting_indexes[member.to_index()].insert(key);
    }
    waiting.indexes = waiting_indexes;

    let read_causes = causes.split_off(causes.len() - read_trades.len());
    let changes = read_trades.into_iter().zip(read_causes);
    let (trades, kinds, taken): (Vec<_>, Vec<_>, _) = changes
        .filter(|((_, old_cause), cause)| *cause != Some(*old_cause))
        .map(|((trade, old_cause), cause)| (trade, QueueKind::from(old_cause), (trade, cause)))
        .multiunzip();
    waiting.update_queues(&trades, &kinds, super::Queue::remove_entries);
    has_changed.then_some(Revision { causes, taken, has_settled_trades })
}

/// The listed trades of one member that readmission may settle or roll.
#[derive(Default)]
struct ListedTrades {
    /// The indexes of the trades that the other fields do not have yet.
    unsorted: Vec<u32>,
    rolled: TradeIndex,
    /// The asset and the index of each settled debit, in ascending order.
    debits: Vec<(AssetId, u32)>,
    /// At `i`: the sum of the sizes of `debits[..i]`.
    debit_sums: Vec<i128>,
}

struct PositionState {
    slack: i128,
    /// In [`ListedTrades::debits`]. It omits the newest ones once they are displaced.
    debits: Range<usize>,
    /// A cache of whether a rolled or waiting trade credits the position.
    has_receipts: Option<bool>,
    is_under_repair: bool,
}

struct SetSearch<'a, C> {
    input: SearchInput<'a, C>,
    waiting: &'a WaitingTrades,
    /// By member, like `members`.
    waiting_indexes: &'a mut [TradeIndex],
    members: Vec<ListedTrades>,
    positions: HashMap<PositionKey, PositionState>,
    /// By trade index, like `last_searches`. The indexes of `read_trades` follow the listed ones.
    causes: Vec<Option<RollCause>>,
    last_searches: Vec<u32>,
    /// The waiting trades that were read, each with the cause of its queue.
    read_trades: Vec<(Trade, RollCause)>,
    read_indexes: HashMap<TradeNumber, usize>,
    /// The keys that were removed from `waiting_indexes`.
    hidden_keys: Vec<(MemberId, IndexKey)>,
    mode: Mode,
    step_count: u64,
    has_changed: bool,
    has_settled_trades: bool,

    // The state of one seed's search.
    search_number: u32,
    seed_batch: BatchId,
    step_limit: u64,
    depth: usize,
    /// The index and the previous cause of each trade that changed.
    undo_log: Vec<(usize, Option<RollCause>)>,
    /// The trades whose cause could be repaired, each with its other cause, which could not.
    blocked_trades: Vec<(usize, RollCause)>,
    failed_trades: Vec<usize>,
}

fn get_debit(trade: &Trade, cause: RollCause) -> (PositionKey, i128) {
    let (position, size) = QueueKind::from(cause).get_debit(trade);
    (position, size.into())
}

const CAUSES: [RollCause; 2] = [RollCause::BuyerCash, RollCause::SellerSecurities];

impl<'a, C: Cover> SearchInput<'a, C> {
    fn get_role(&self, trade: &Trade) -> Role {
        self.roles[trade.buyer.to_index()].max(self.roles[trade.seller.to_index()])
    }

    fn get_listed_trade(&self, index: usize) -> Option<&'a Trade> {
        let [earlier, later] = self.listed;
        earlier.get(index).or_else(|| later.get(index - earlier.len()))
    }

    fn find_listed_index(&self, number: TradeNumber) -> Option<usize> {
        let [earlier, later] =
            self.listed.map(|trades| trades.binary_search_by_key(&number, |it| it.number).ok());
        earlier.or(later.map(|index| self.listed[0].len() + index))
    }
}

impl<'a, C: Cover> SetSearch<'a, C> {
    fn new(
        input: SearchInput<'a, C>,
        waiting: &'a WaitingTrades,
        waiting_indexes: &'a mut [TradeIndex],
    ) -> Self {
        let causes = input.resolution.list_causes(input.listed[0].len() + input.listed[1].len());
        let mut members = Vec::from_iter(input.roles.iter().map(|_| ListedTrades::default()));
        for ((trade, cause), index) in input.listed.into_iter().flatten().zip(&causes).zip(0..) {
            if input.get_role(trade) == Role::Candidate
                && cause.is_none_or(|it| it.get_short_side().is_some())
            {
                members[trade.buyer.to_index()].unsorted.push(index);
                members[trade.seller.to_index()].unsorted.push(index);
            }
        }
        Self {
            input,
            waiting,
            waiting_indexes,
            members,
            positions: HashMap::new(),
            last_searches: vec![0; causes.len()],
            causes,
            read_trades: Vec::new(),
            read_indexes: HashMap::new(),
            hidden_keys: Vec::new(),
            mode: Mode::SingleChange,
            step_count: 0,
            has_changed: false,
            has_settled_trades: false,
            search_number: 0,
            seed_batch: BatchId(0),
            step_limit: 0,
            depth: 0,
            undo_log: Vec::new(),
            blocked_trades: Vec::new(),
            failed_trades: Vec::new(),
        }
    }

    /// The positions take turns, so that a long queue cannot spend the steps of the others.
    fn try_seeds(&mut self, changed_positions: &[PositionKey]) {
        let max_steps = MAX_STEPS[self.mode as usize];
        if self.step_count >= max_steps {
            return;
        }
        let mut sources = self.list_seed_sources(changed_positions);
        for seed_limit in SEED_STEP_LIMITS {
            let mut unfinished = Vec::new();
            while self.step_count < max_steps
                && let Some(mut source) = sources.pop_front()
            {
                let Some(number) = source.next() else { continue };
                if !self.try_seed(number, seed_limit.min(max_steps - self.step_count)) {
                    unfinished.push(number);
                }
                sources.push_back(source);
            }
            sources = VecDeque::from([Box::new(unfinished.into_iter()) as _]);
        }
    }

    /// Returns, for each position, the trades that wait for it and that a repair might cover.
    fn list_seed_sources(
        &mut self,
        changed_positions: &[PositionKey],
    ) -> VecDeque<Box<dyn Iterator<Item = TradeNumber> + 'a>> {
        let mut seeds = Vec::new();
        for rolled in &self.input.resolution.rolled {
            let trade = self.get_trade(rolled.trade_index as usize);
            if rolled.cause.get_short_side().is_some()
                && self.input.get_role(&trade) == Role::Candidate
            {
                let (position, size) = get_debit(&trade, rolled.cause);
                if size <= self.compute_capacity(position, trade.number.batch_id()) {
                    seeds.push((position, trade.number));
                }
            }
        }
        seeds.sort_unstable();
        let mut sources = VecDeque::<Box<dyn Iterator<Item = TradeNumber>>>::new();
        for seeds in seeds.chunk_by(|left, right| left.0 == right.0) {
            sources.push_back(Box::new(Vec::from_iter(seeds.iter().map(|it| it.1)).into_iter()));
        }
        let (waiting, roles) = (self.waiting, self.input.roles);
        let stays_out = |member: MemberId| roles[member.to_index()] == Role::StaysOut;
        for &position in changed_positions.iter().filter(|(member, _)| !stays_out(*member)) {
            let Some(queue) = waiting.get_queue(position) else { continue };
            if self.compute_capacity(position, BatchId(0)) < queue.get_min_size().into() {
                continue;
            }
            let runs = queue.iter_runs().filter(|(_, counterparty, _)| !stays_out(*counterparty));
            let runs = runs.map(|(batch_id, _, debits)| {
                let capacity = self.compute_capacity(position, batch_id);
                debits.take_while(move |(size, _)| i128::from(*size) <= capacity).map(|it| it.1)
            });
            sources.push_back(Box::new(Vec::from_iter(runs).into_iter().flatten()));
        }
        sources
    }

    /// Returns false if the search stopped after `step_limit` steps.
    fn try_seed(&mut self, number: TradeNumber, step_limit: u64) -> bool {
        (self.seed_batch, self.step_limit) = (number.batch_id(), self.step_count + step_limit);
        let index = self.find_trade_index(number);
        self.search_number += 1;
        let is_included = match self.mode {
            Mode::Exhaustive => self.visit_trade(index) && self.complete_set(index),
            _ => self.include_trade(index),
        };
        for (index, _) in std::mem::take(&mut self.undo_log) {
            self.hide_trade(index);
        }
        // Such a trade waits for the position that blocks it, whose next change makes it a seed.
        for (index, cause) in std::mem::take(&mut self.blocked_trades) {
            let (position, size) = get_debit(&self.get_trade(index), cause);
            if self.causes[index].is_some() && self.get_position(position).slack < size {
                (self.causes[index], self.has_changed) = (Some(cause), true);
            }
        }
        // Later repairs skip a trade that no repair can cover.
        for index in std::mem::take(&mut self.failed_trades) {
            let trade = self.get_trade(index);
            if CAUSES
                .into_iter()
                .map(|cause| get_debit(&trade, cause))
                .any(|(position, size)| self.compute_capacity(position, BatchId(0)) < size)
            {
                self.hide_trade(index);
            }
        }
        self.has_changed |= is_included;
        self.has_settled_trades |= is_included;
        is_included || self.step_count < self.step_limit
    }

    /// Includes a rolled trade, and repairs its debits. If it returns false, no slack has changed.
    fn include_trade(&mut self, index: usize) -> bool {
        let is_first_visit = self.visit_trade(index);
        let Some(cause) = self.causes[index].filter(|_| is_first_visit) else { return false };
        let (trade, undo_length) = (self.get_trade(index), self.undo_log.len());
        let other_cause = CAUSES[usize::from(cause == CAUSES[0])];
        self.set_cause(index, None);
        if self.repair_position(get_debit(&trade, cause).0, trade.instrument) {
            if self.repair_position(get_debit(&trade, other_cause).0, trade.instrument) {
                return true;
            }
            if self.step_count < self.step_limit && self.mode == Mode::Recursive {
                self.blocked_trades.push((index, other_cause));
            }
        }
        self.undo_changes(undo_length);
        self.failed_trades.push(index);
        false
    }

    /// Adds a rolled trade to the included ones, and then unvisited trades until none of their debits is
    /// short. If no such set exists, it returns false, and no slack has changed.
    fn complete_set(&mut self, index: usize) -> bool {
        let undo_length = self.undo_log.len();
        if self.causes[index].is_none() || undo_length == MAX_EXHAUSTIVE_TRADES {
            return false;
        }
        self.set_cause(index, None);
        let Some(position @ (member, asset)) = self.find_short_position() else { return true };
        // Every complete set has one of the position's receipts. One that failed stays visited, because
        // each set with it has been tried.
        let mut tried_indexes = Vec::new();
        for range in IndexKey::list_receipt_ranges(asset, self.get_trade(index).instrument) {
            let (mut start, end) = range.into_inner();
            while self.needs_repair(position)
                && let Some(key) = self.find_first_key(member, start, end)
            {
                let receipt_index = self.find_trade_index(key.get_number());
                if self.visit_trade(receipt_index) {
                    if self.complete_set(receipt_index) {
                        return true;
                    }
                    tried_indexes.push(receipt_index);
                }
                start = key.get_successor();
            }
        }
        tried_indexes.into_iter().for_each(|index| self.last_searches[index] = 0);
        self.undo_changes(undo_length);
        false
    }

    /// Returns a short position that an included trade debits, an instrument's before cash, since an
    /// instrument has fewer receipts to try.
    fn find_short_position(&mut self) -> Option<PositionKey> {
        let mut debits = CAUSES.into_iter().rev().cartesian_product(0..self.undo_log.len());
        debits.find_map(|(cause, offset)| {
            let (position, _) = get_debit(&self.get_trade(self.undo_log[offset].0), cause);
            (self.get_position(position).slack < 0).then_some(position)
        })
    }

    /// Rolls a settled trade for `cause`, and repairs its credits, or changes nothing.
    fn displace_trade(&mut self, index: usize, cause: RollCause) {
        if !self.visit_trade(index) || self.causes[index].is_some() {
            return;
        }
        let (trade, undo_length) = (self.get_trade(index), self.undo_log.len());
        self.set_cause(index, Some(cause));
        let mut positions = get_credits(&trade).into_iter().map(|(position, _)| position);
        if !positions.all(|position| self.repair_position(position, trade.instrument)) {
            self.undo_changes(undo_length);
        }
    }

    /// Returns whether `position` is now covered; if not, the caller undoes the changes. A trade in
    /// `instrument` made it short. A change that leaves an outer repair short again fails here.
    fn repair_position(&mut self, position: PositionKey, instrument: AssetId) -> bool {
        let state = self.get_position(position);
        if state.slack >= 0 {
            return true;
        }
        if state.is_under_repair
            || self.depth == if self.mode == Mode::SingleChange { 1 } else { MAX_DEPTH }
            || self.compute_capacity(position, self.seed_batch) < 0
        {
            return false;
        }
        self.get_position(position).is_under_repair = true;
        self.depth += 1;
        let (member, asset) = position;
        for range in IndexKey::list_receipt_ranges(asset, instrument) {
            let (mut start, end) = range.into_inner();
            while self.needs_repair(position)
                && let Some(key) = self.find_first_key(member, start, end)
            {
                let index = self.find_trade_index(key.get_number());
                self.try_change(|search| _ = search.include_trade(index));
                start = key.get_successor();
            }
        }
        let cause = CAUSES[usize::from(asset != AssetId::CASH)];
        let mut offsets = self.find_newer_debits(position, self.seed_batch);
        while self.needs_repair(position)
            && let Some(offset) = offsets.next_back()
        {
            let index = self.members[member.to_index()].debits[offset].1 as usize;
            self.try_change(|search| search.displace_trade(index, cause));
        }
        self.depth -= 1;
        let state = self.get_position(position);
        state.is_under_repair = false;
        state.slack >= 0
    }

    fn try_change(&mut self, change: impl FnOnce(&mut Self)) {
        change(self);
        if self.mode == Mode::SingleChange {
            let seed = self.get_trade(self.undo_log[0].0);
            if CAUSES.iter().any(|cause| self.get_position(get_debit(&seed, *cause).0).slack < 0) {
                self.undo_changes(1);
            }
        }
    }

    fn needs_repair(&mut self, position: PositionKey) -> bool {
        self.step_count < self.step_limit && self.get_position(position).slack < 0
    }

    /// Counts a step, and returns whether this is the current search's first visit of the trade.
    fn visit_trade(&mut self, index: usize) -> bool {
        self.step_count += 1;
        std::mem::replace(&mut self.last_searches[index], self.search_number) != self.search_number
    }

    /// Returns an upper bound of the slack that a repair for a seed of `batch_id` can reach.
    fn compute_capacity(&mut self, position: PositionKey, batch_id: BatchId) -> i128 {
        let (member, asset) = position;
        let PositionState { slack, has_receipts, .. } = *self.get_position(position);
        let has_receipts = has_receipts.unwrap_or_else(|| {
            let has_receipts = IndexKey::list_receipt_ranges(asset, AssetId::CASH)
                .any(|range| self.find_first_key(member, *range.start(), *range.end()).is_some());
            *self.get_position(position).has_receipts.insert(has_receipts)
        });
        if has_receipts {
            return i128::MAX;
        }
        let Range { start, end } = self.find_newer_debits(position, batch_id);
        let sums = &self.members[member.to_index()].debit_sums;
        slack + sums[end] - sums[start]
    }

    /// Returns the offsets in [`ListedTrades::debits`] of the batches after `batch_id`.
    fn find_newer_debits(&mut self, position: PositionKey, batch_id: BatchId) -> Range<usize> {
        let Range { start, mut end } = self.get_position(position).debits;
        let debits = &self.members[position.0.to_index()].debits;
        let is_displaced = |index: usize| {
            self.causes[index].is_some() && self.last_searches[index] != self.search_number
        };
        while end > start && is_displaced(debits[end - 1].1 as usize) {
            end -= 1;
        }
        let older_count = debits[start..end]
            .partition_point(|it| self.get_trade(it.1 as usize).number.batch_id() <= batch_id);
        self.get_position(position).debits.end = end;
        start + older_count..end
    }

    /// Returns the first rolled or waiting trade of `member` from `start` to `end`, inclusive, whose
    /// counterparty does not stay out. A default leaves many others, which are not worth reading.
    fn find_first_key(
        &mut self,
        member: MemberId,
        start: IndexKey,
        end: IndexKey,
    ) -> Option<IndexKey> {
        let mut read_count = 0;
        let waiting_key = self.waiting_indexes[member.to_index()].range(start..=end).find(|key| {
            read_count += 1;
            self.input.roles[{ key.counterparty }.to_index()] != Role::StaysOut
        });
        self.step_count += read_count / SKIPPED_KEYS_PER_STEP;
        let rolled_key = self.members[member.to_index()].rolled.range(start..=end).next();
        waiting_key.into_iter().chain(rolled_key).min().copied()
    }

    /// Makes [`Self::find_first_key`] skip the trade.
    fn hide_trade(&mut self, index: usize) {
        let trade = self.get_trade(index);
        for member in [trade.buyer, trade.seller] {
            let key = IndexKey::new(&trade, member);
            if self.waiting_indexes[member.to_index()].remove(&key) {
                self.hidden_keys.push((member, key));
            }
            self.members[member.to_index()].rolled.remove(&key);
        }
        for (position, _) in get_credits(&trade) {
            self.get_position(position).has_receipts = None;
        }
    }

    fn set_cause(&mut self, index: usize, cause: Option<RollCause>) {
        self.undo_log.push((index, self.causes[index]));
        self.replace_cause(index, cause);
    }

    fn undo_changes(&mut self, undo_length: usize) {
        while self.undo_log.len() > undo_length
            && let Some((index, cause)) = self.undo_log.pop()
        {
            self.replace_cause(index, cause);
        }
    }

    /// Changes a trade from settled to rolled or back, and updates its four positions.
    fn replace_cause(&mut self, index: usize, cause: Option<RollCause>) {
        let (trade, sign) = (self.get_trade(index), if cause.is_none() { 1 } else { -1 });
        for (position, size) in CAUSES.map(|cause| get_debit(&trade, cause)) {
            self.get_position(position).slack -= sign * size;
        }
        for (position, size) in get_credits(&trade) {
            self.get_position(position).slack += sign * i128::from(size);
        }
        // The loops above sort the parties' listed trades by their causes before the search.
        self.causes[index] = cause;
    }

    fn get_trade(&self, index: usize) -> Trade {
        let listed_count = self.causes.len() - self.read_trades.len();
        (self.input.get_listed_trade(index).copied())
            .unwrap_or_else(|| self.read_trades[index - listed_count].0)
    }

    /// Reads a waiting trade on its first use.
    fn find_trade_index(&mut self, number: TradeNumber) -> usize {
        if let Some(index) = self.read_indexes.get(&number) {
            return *index;
        }
        self.input.find_listed_index(number).unwrap_or_else(|| {
            self.step_count += READ_STEPS;
            let trade = (self.input.find_trades)(&[number])[0];
            let entry = QueueEntry::new(&trade, QueueKind::BuyerCash);
            let queue = self.waiting.get_queue(entry.position);
            let cause = CAUSES[usize::from(!queue.is_some_and(|it| it.contains_entry(entry)))];
            self.read_indexes.insert(number, self.causes.len());
            self.read_trades.push((trade, cause));
            self.causes.push(Some(cause));
            self.last_searches.push(0);
            self.causes.len() - 1
        })
    }

    fn get_position(&mut self, position @ (member, asset): PositionKey) -> &mut PositionState {
        self.positions.entry(position).or_insert_with(|| {
            let listed = &mut self.members[member.to_index()];
            if listed.debit_sums.is_empty() {
                listed.sort_trades(member, &self.input, &self.causes);
            }
            let start = listed.debits.partition_point(|it| it.0 < asset);
            PositionState {
                slack: self.input.resolution.compute_slack(self.input.cover, member, asset),
                debits: start..listed.debits.partition_point(|it| it.0 <= asset),
                has_receipts: None,
                is_under_repair: false,
            }
        })
    }
}

impl ListedTrades {
    fn sort_trades(
        &mut self,
        member: MemberId,
        input: &SearchInput<impl Cover>,
        causes: &[Option<RollCause>],
    ) {
        let (mut rolled, mut debits) = (Vec::new(), Vec::new());
        for index in std::mem::take(&mut self.unsorted) {
            let trade = input.get_listed_trade(index as usize).expect("the trade is listed");
            if causes[index as usize].is_some() {
                rolled.push(IndexKey::new(trade, member));
            } else {
                let ((_, asset), size) =
                    get_debit(trade, CAUSES[usize::from(trade.seller == member)]);
                debits.push((asset, index, size));
            }
        }
        debits.sort_unstable();
        self.rolled = rolled.into_iter().collect();
        self.debit_sums.push(0);
        for (asset, index, size) in debits {
            self.debit_sums.push(self.debit_sums[self.debits.len()] + size);
            self.debits.push((asset, index));
        }
    }
}
