//! The shortfalls of the rolled trades that can settle now. Holds and suspensions also change between
//! batches, and the stream has no counterparty's suspension, so no statement can give these.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
    ops::RangeInclusive,
    sync::{Arc, Weak},
};

use kairn_protocol::{
    AssetId, BatchId, Capability, MemberId, Position, RollReason, Rules, Side, TradeNumber,
    TradeTerms,
};
use rustc_hash::FxHashMap;

use super::{
    Backlog, Books, PendingTrade, TradeInstructions, TradeTable,
    backlog::is_shortage,
    shortfalls::{BatchCover, ShortageReasons},
    tried_batches::TriedBatch,
};

/// The search for a covered chain tries this many sets of an instrument's purchases, and of its sales.
const MAX_TRADE_SETS: usize = 64;
/// Those are every set of the four oldest trades, and then single trades.
const MAX_COMBINED_SETS: usize = (1 << 4) - 1;

type Instructions = BTreeMap<TradeNumber, TradeInstructions>;

/// What only the directory says.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct NetworkConditions {
    pub suspended_members: BTreeSet<MemberId>,
    pub is_readmission_enabled: bool,
}

#[derive(Debug, Default, PartialEq, Eq)]
pub struct CurrentShortfalls {
    /// The further cover that each asset needs, in ascending order of asset.
    pub amounts: Vec<(AssetId, u128)>,
    /// The instruments in which a trade that waits for the member's cover lacks its counterparty's too.
    /// `amounts` counts no receipt of their trades.
    pub blocked_instruments: BTreeSet<AssetId>,
    reasons: Option<ShortageReasons>,
}

impl CurrentShortfalls {
    /// Makes the reason of `pending` say whether these shortfalls are of a balance or of a cap.
    pub fn update_reason(&self, pending: &mut PendingTrade) {
        self.reasons.inspect(|reasons| reasons.update_reason(pending));
    }
}

/// A snapshot of the books that shares their data, so that a scan of it does not delay them.
#[derive(Debug)]
pub struct RolledTrades {
    member: MemberId,
    backlog: Backlog,
    instructions: Arc<Instructions>,
    cover: Option<Arc<BatchCover>>,
    /// The net cash debits of the date of `cover`.
    daily_cash_paid: u64,
    rules: Rules,
    has_batch_shortfall: bool,
    /// They change only with `cover`.
    tried_batches: Vec<TriedBatch>,
}

/// A batch's cover, and the rolled trades to compare with it.
struct Comparison<'a> {
    cover: &'a BatchCover,
    cash_cap: u64,
    /// The batches that acknowledged the trades.
    batch_ids: RangeInclusive<BatchId>,
    /// Whether the batch of `cover` tried its own and the carried ones among those trades.
    is_tried: bool,
    has_batch_shortfall: bool,
}

/// Identifies the data of a [`RolledTrades`]: [`Arc::make_mut`] moves a value that has a [`Weak`].
#[derive(Debug)]
pub struct RolledTradesVersion {
    backlog: Weak<BTreeMap<BatchId, Arc<TradeTable>>>,
    instructions: Weak<Instructions>,
    cover: Weak<BatchCover>,
    rules: Rules,
}

impl PartialEq for RolledTradesVersion {
    fn eq(&self, other: &Self) -> bool {
        self.backlog.ptr_eq(&other.backlog)
            && self.instructions.ptr_eq(&other.instructions)
            && self.cover.ptr_eq(&other.cover)
            && self.rules == other.rules
    }
}

impl Books {
    /// It reads no trade.
    pub fn share_rolled_trades(&self) -> RolledTrades {
        let cover = self.last_cover.clone();
        RolledTrades {
            member: self.checkpoint.member,
            backlog: self.checkpoint.backlog.clone(),
            instructions: self.account.instructions.clone(),
            daily_cash_paid: cover.as_ref().map_or(0, |it| self.get_daily_cash_paid(it.date)),
            cover,
            rules: self.settled_rules,
            has_batch_shortfall: !self.shortfalls().is_empty(),
            tried_batches: self.checkpoint.extension.tried_batches.clone(),
        }
    }
}

/// The member's credits in cash and in the instrument, which are negative for debits.
#[derive(Clone, Copy, Default)]
struct Credits {
    cash: i128,
    quantity: i128,
}

impl Credits {
    fn from_terms(terms: &TradeTerms) -> Self {
        let sign = if terms.side == Side::Buy { 1 } else { -1 };
        Self { cash: -sign * i128::from(terms.amount), quantity: sign * i128::from(terms.quantity) }
    }

    fn add_credits(self, other: Self) -> Self {
        Self { cash: self.cash + other.cash, quantity: self.quantity + other.quantity }
    }
}

/// The trades of one instrument that wait for the member's cover.
#[derive(Default)]
struct InstrumentTrades {
    /// The sums of the purchases, and of the sales.
    totals: [Credits; 2],
    /// The net of the trades that a batch has tried together.
    tried_net: Credits,
    /// The sums of some sets of those purchases, and of those sales.
    tried_sets: [Vec<Credits>; 2],
}

impl InstrumentTrades {
    fn add_trade(&mut self, terms: &TradeTerms, is_tried: bool) {
        let (index, credits) = (usize::from(terms.side == Side::Sell), Credits::from_terms(terms));
        self.totals[index] = self.totals[index].add_credits(credits);
        if is_tried {
            self.tried_net = self.tried_net.add_credits(credits);
            let sets = &mut self.tried_sets[index];
            if sets.len() < MAX_COMBINED_SETS {
                (0..sets.len()).for_each(|it| sets.push(sets[it].add_credits(credits)));
            }
            if sets.len() < MAX_TRADE_SETS {
                sets.push(credits);
            }
        }
    }

    /// Returns whether `remaining_cover` pays for all the tried trades, or for some purchases with sales.
    /// Such trades settle together, unless a counterparty is short.
    fn has_covered_chain(&self, remaining_cover: Credits) -> bool {
        let is_covered = |net: Credits| {
            let slack = remaining_cover.add_credits(net);
            slack.cash >= 0 && slack.quantity >= 0
        };
        let [purchases, sales] = &self.tried_sets;
        let has_covered_pair =
            |purchase: &Credits| sales.iter().any(|sale| is_covered(purchase.add_credits(*sale)));
        !purchases.is_empty()
            && !sales.is_empty()
            && (is_covered(self.tried_net) || purchases.iter().any(has_covered_pair))
    }
}

impl RolledTrades {
    pub fn get_version(&self) -> RolledTradesVersion {
        RolledTradesVersion {
            backlog: self.backlog.downgrade_tables(),
            instructions: Arc::downgrade(&self.instructions),
            cover: self.cover.as_ref().map_or_else(Weak::new, Arc::downgrade),
            rules: self.rules,
        }
    }

    /// Returns the trades of `batch_ids` that are not withheld, and whose reason `is_counted` accepts.
    fn iter_counted(
        &self,
        conditions: &NetworkConditions,
        batch_ids: &RangeInclusive<BatchId>,
        is_counted: fn(RollReason) -> bool,
    ) -> impl Iterator<Item = (&TradeTable, usize)> {
        let tables = self.backlog.iter_tables_in(batch_ids.clone());
        let rows = tables.flat_map(|table| {
            table.iter_indexes(|state| !state.is_unmatched()).map(move |index| (table, index))
        });
        rows.filter(move |&(table, index)| {
            table.get_roll_reason(index).is_some_and(is_counted)
                && !conditions.suspended_members.contains(&table.get_terms(index).counterparty)
                && !self
                    .instructions
                    .get(&table.get_number(index))
                    .is_some_and(|it| it.is_withheld())
        })
    }

    /// Scans the rolled trades. `decide_cash_cap` gives the cash cap that the funding policy allows after
    /// a date's other batches have debited its argument.
    pub fn compute_shortfalls(
        &self,
        conditions: &NetworkConditions,
        decide_cash_cap: impl FnOnce(u64) -> Option<u64>,
    ) -> CurrentShortfalls {
        let is_suspended = conditions.suspended_members.contains(&self.member);
        let Some(cover) = self.cover.as_deref().filter(|_| !is_suspended) else {
            return CurrentShortfalls::default();
        };
        // Only a batch that tried a trade shows that its receipts do not count.
        let find_blocked = |batch: &TriedBatch| {
            let comparison = Comparison {
                cover: &batch.cover,
                cash_cap: batch.cover.get_batch_cap(AssetId::CASH),
                batch_ids: batch.get_batch_ids(),
                is_tried: true,
                has_batch_shortfall: batch.has_shortfall,
            };
            self.compare_cover(conditions, comparison, BTreeSet::new()).blocked_instruments
        };
        let tried_batches = self.tried_batches.iter().filter(|it| it.cover.is_authorised());
        let comparison = Comparison {
            cover,
            cash_cap: cover.choose_cash_cap(self.daily_cash_paid, decide_cash_cap),
            batch_ids: BatchId(0)..=BatchId(u64::MAX),
            is_tried: cover.has_backlog,
            has_batch_shortfall: self.has_batch_shortfall,
        };
        self.compare_cover(conditions, comparison, tried_batches.flat_map(find_blocked).collect())
    }

    /// `known_blocked` has the instruments that other batches show to be blocked.
    fn compare_cover(
        &self,
        conditions: &NetworkConditions,
        comparison: Comparison,
        known_blocked: BTreeSet<AssetId>,
    ) -> CurrentShortfalls {
        let Comparison { cover, cash_cap, ref batch_ids, has_batch_shortfall, .. } = comparison;
        let mut has_tried_trades = !self.rules.has(Capability::CarriedBacklog);
        let mut instruments = FxHashMap::<AssetId, InstrumentTrades>::default();
        for (table, index) in self.iter_counted(conditions, batch_ids, RollReason::is_own_shortage)
        {
            let is_in_batch = table.get_number(index).batch_id() == cover.batch_id;
            let is_tried = comparison.is_tried && (table.is_carried(index) || is_in_batch);
            has_tried_trades |= is_tried;
            let terms = table.get_terms(index);
            instruments.entry(terms.instrument).or_default().add_trade(terms, is_tried);
        }
        if instruments.is_empty() {
            return CurrentShortfalls::default();
        }

        let compute_own = |blocked_instruments: BTreeSet<_>| {
            let net = sum_positions(&instruments, &blocked_instruments);
            let (amounts, reasons) = cover.compute_shortfalls(cash_cap, &net);
            let reasons = reasons
                .filter(|_| self.rules.has(Capability::CarriedBacklog) && !amounts.is_empty());
            CurrentShortfalls { amounts, blocked_instruments, reasons }
        };
        if self.rules.has(Capability::BacklogSetSearch)
            && conditions.is_readmission_enabled
            && cover.is_authorised()
        {
            let cash = cover.compute_remaining_cover(AssetId::CASH);
            let blocked = instruments.iter().filter(|(asset, trades)| {
                let quantity = cover.compute_remaining_cover(**asset);
                known_blocked.contains(asset)
                    || trades.has_covered_chain(Credits { cash, quantity })
            });
            return compute_own(blocked.map(|(asset, _)| *asset).collect());
        }
        // Here a shortfall can roll the member's covered chains too, so those prove nothing.
        let mut all_instruments = FxHashMap::<AssetId, InstrumentTrades>::default();
        if !conditions.is_readmission_enabled {
            // A trade whose reason names the counterparty counts in the member's position too.
            for (table, index) in self.iter_counted(conditions, batch_ids, is_shortage) {
                let terms = table.get_terms(index);
                all_instruments.entry(terms.instrument).or_default().add_trade(terms, false);
            }
        }
        let compute_all = |counts_receipts: bool| {
            let list_blocked = |instruments: &FxHashMap<_, _>| {
                BTreeSet::from_iter(instruments.keys().copied().filter(|_| !counts_receipts))
            };
            let mut shortfalls = compute_own(list_blocked(&instruments));
            if !all_instruments.is_empty() {
                let net = sum_positions(&all_instruments, &list_blocked(&all_instruments));
                let amounts = &mut shortfalls.amounts;
                amounts.extend(cover.compute_shortfalls(cash_cap, &net).0);
                amounts.sort_unstable_by_key(|&(asset, amount)| (asset, Reverse(amount)));
                amounts.dedup_by_key(|(asset, _)| *asset);
            }
            shortfalls
        };
        let shortfalls = compute_all(true);
        let was_covered = !has_batch_shortfall && has_tried_trades || !known_blocked.is_empty();
        if shortfalls.amounts.is_empty() && was_covered {
            // The net of the trades was covered, and yet they rolled.
            return compute_all(false);
        }
        shortfalls
    }
}

/// Returns the net of `instruments`, without the receipts of the trades in `blocked_instruments`.
fn sum_positions(
    instruments: &FxHashMap<AssetId, InstrumentTrades>,
    blocked_instruments: &BTreeSet<AssetId>,
) -> Vec<Position> {
    let mut positions = vec![Position { asset: AssetId::CASH, net: 0 }];
    for (&asset, InstrumentTrades { totals: [purchases, sales], .. }) in instruments {
        let net = match blocked_instruments.contains(&asset) {
            true => Credits { cash: purchases.cash, quantity: sales.quantity },
            false => purchases.add_credits(*sales),
        };
        positions[0].net += net.cash;
        positions.push(Position { asset, net: net.quantity });
    }
    positions.sort_unstable_by_key(|position| position.asset);
    positions
}
