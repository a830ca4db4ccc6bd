//! The further cover that the member's waiting trades need.

use std::collections::BTreeSet;

use kairn_protocol::{AssetId, RollReason, Side, TradeTerms};
use rustc_hash::FxHashMap;

use super::Cover;

/// The search for a covered chain tries this many sets of an instrument's purchases, and of its sales.
const MAX_TRADE_SETS: usize = 64;
/// Those are every set of the four oldest trades, and then single trades.
const MAX_COMBINED_SETS: usize = (1 << 4) - 1;

#[derive(Debug, Default, PartialEq, Eq)]
pub struct Shortfalls {
    /// The further cover that each asset needs, in ascending order of asset.
    pub amounts: Vec<(AssetId, u128)>,
    /// The instruments whose waiting trades did not settle although their net, or that of a part, was covered.
    /// A counterparty is then short too, so `amounts` counts no receipt of them.
    pub blocked_instruments: BTreeSet<AssetId>,
    /// Why the first of `amounts` is not covered.
    pub(crate) first_reason: Option<RollReason>,
}

/// The sums of the amounts and of the quantities of some trades of one side.
#[derive(Clone, Copy, Default)]
struct Totals {
    amount: i128,
    quantity: i128,
}

impl Totals {
    fn add_terms(self, terms: &TradeTerms) -> Self {
        let (amount, quantity) = (i128::from(terms.amount), i128::from(terms.quantity));
        Self { amount: self.amount + amount, quantity: self.quantity + quantity }
    }
}

/// The waiting purchases, or the sales, of one instrument.
#[derive(Default)]
struct SideTrades {
    totals: Totals,
    /// Of the trades that the last close tried.
    tried_totals: Totals,
    tried_count: usize,
}

/// Returns the sums of some sets of `trades` that have `side`.
fn list_sets(trades: &[&TradeTerms], side: Side) -> Vec<Totals> {
    let mut sets = Vec::<Totals>::new();
    for terms in trades.iter().filter(|terms| terms.side == side) {
        if sets.len() < MAX_COMBINED_SETS {
            (0..sets.len()).for_each(|index| sets.push(sets[index].add_terms(terms)));
        }
        sets.push(Totals::default().add_terms(terms));
    }
    sets.truncate(MAX_TRADE_SETS);
    sets
}

/// Returns whether `cover` pays for all tried purchases of an instrument with all its tried sales, or for some of
/// each among the `oldest`.
fn has_covered_chain(sides: &[SideTrades; 2], oldest: &[&TradeTerms], cover: Totals) -> bool {
    let is_covered = |bought: &Totals, sold: &Totals| {
        bought.amount - sold.amount <= cover.amount
            && sold.quantity - bought.quantity <= cover.quantity
    };
    let [purchases, sales] = [Side::Buy, Side::Sell].map(|side| list_sets(oldest, side));
    is_covered(&sides[0].tried_totals, &sides[1].tried_totals)
        || purchases.iter().any(|bought| sales.iter().any(|sold| is_covered(bought, sold)))
}

/// Returns what `cover` lacks for `trades`, which are eligible and have rolled, oldest first. Each comes with
/// whether the last close tried it.
///
/// With readmission, that is the net of the trades that wait for the member. Without it, any debit can exclude the
/// member, and then no receipt arrives. So if a trade waits for the member, all debits count, and no receipt.
pub(crate) fn explain_rolls<'a>(
    cover: &Cover,
    trades: impl Iterator<Item = (&'a TradeTerms, RollReason, bool)>,
) -> Shortfalls {
    let mut instruments = FxHashMap::<AssetId, [SideTrades; 2]>::default();
    let (mut is_short, mut oldest) = (false, Vec::<&TradeTerms>::new());
    for (terms, reason, is_tried) in trades {
        is_short |= reason.is_own_shortage();
        if reason.is_own_shortage()
            || (!cover.is_readmission_enabled && reason.is_counterparty_shortage())
        {
            let sides = instruments.entry(terms.instrument).or_default();
            let side = &mut sides[usize::from(terms.side == Side::Sell)];
            side.totals = side.totals.add_terms(terms);
            if is_tried {
                side.tried_totals = side.tried_totals.add_terms(terms);
                side.tried_count += 1;
                oldest.extend((side.tried_count <= MAX_TRADE_SETS).then_some(terms));
            }
        }
    }
    let mut shortfalls = Shortfalls::default();
    if !is_short {
        return shortfalls;
    }
    let cash_cover = cover.get_amount(AssetId::CASH).into();
    oldest.retain(|terms| instruments[&terms.instrument].iter().all(|side| side.tried_count > 0));
    oldest.sort_by_key(|terms| terms.instrument);
    for trades in oldest.chunk_by(|left, right| left.instrument == right.instrument) {
        let asset = trades[0].instrument;
        let cover = Totals { amount: cash_cover, quantity: cover.get_amount(asset).into() };
        if has_covered_chain(&instruments[&asset], trades, cover) {
            shortfalls.blocked_instruments.insert(asset);
        }
    }
    if !cover.is_readmission_enabled {
        shortfalls.blocked_instruments.extend(instruments.keys());
    }
    let mut debits = vec![(AssetId::CASH, 0)];
    for (&asset, sides) in &instruments {
        let [bought, sold] = sides.each_ref().map(|side| side.totals);
        let is_blocked = shortfalls.blocked_instruments.contains(&asset);
        debits[0].1 += bought.amount - if is_blocked { 0 } else { sold.amount };
        debits.push((asset, sold.quantity - if is_blocked { 0 } else { bought.quantity }));
    }
    debits.sort_unstable();
    for (asset, debit) in debits {
        if let Ok(amount @ 1..) = u128::try_from(debit - i128::from(cover.get_amount(asset))) {
            shortfalls.amounts.push((asset, amount));
            shortfalls.first_reason = shortfalls
                .first_reason
                .or_else(|| cover.find_shortage(asset, debit.unsigned_abs()));
        }
    }
    shortfalls
}
