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

/// The waiting purchases, or the sales, of one instrument.
#[derive(Default)]
struct SideTrades {
    totals: Totals,
    /// The sum of the trades that the last close tried, and the sums of some sets of those.
    tried_totals: Totals,
    sets: Vec<Totals>,
}

impl SideTrades {
    fn add_trade(&mut self, terms: &TradeTerms, is_tried: bool) {
        let add_terms = |Totals { amount, quantity }| Totals {
            amount: amount + i128::from(terms.amount),
            quantity: quantity + i128::from(terms.quantity),
        };
        self.totals = add_terms(self.totals);
        if !is_tried {
            return;
        }
        self.tried_totals = add_terms(self.tried_totals);
        if self.sets.len() < MAX_COMBINED_SETS {
            (0..self.sets.len()).for_each(|index| self.sets.push(add_terms(self.sets[index])));
        }
        if self.sets.len() < MAX_TRADE_SETS {
            self.sets.push(add_terms(Totals::default()));
        }
    }
}

/// Returns whether `cover` pays for all tried `purchases` with all tried `sales`, or for some of each.
fn has_covered_chain([purchases, sales]: &[SideTrades; 2], cover: Totals) -> bool {
    let is_covered = |bought: &Totals, sold: &Totals| {
        bought.amount - sold.amount <= cover.amount
            && sold.quantity - bought.quantity <= cover.quantity
    };
    !purchases.sets.is_empty()
        && !sales.sets.is_empty()
        && (is_covered(&purchases.tried_totals, &sales.tried_totals)
            || purchases
                .sets
                .iter()
                .any(|bought| sales.sets.iter().any(|sold| is_covered(bought, sold))))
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
    let mut is_short = false;
    for (terms, reason, is_tried) in trades {
        is_short |= reason.is_own_shortage();
        if reason.is_own_shortage()
            || (!cover.is_readmission_enabled && reason.is_counterparty_shortage())
        {
            let sides = instruments.entry(terms.instrument).or_default();
            sides[usize::from(terms.side == Side::Sell)].add_trade(terms, is_tried);
        }
    }
    let mut shortfalls = Shortfalls::default();
    if !is_short {
        return shortfalls;
    }
    let cash_cover = cover.get_amount(AssetId::CASH).into();
    let mut debits = vec![(AssetId::CASH, 0)];
    for (&asset, sides) in &instruments {
        let [bought, sold] = sides.each_ref().map(|side| side.totals);
        let asset_cover = Totals { amount: cash_cover, quantity: cover.get_amount(asset).into() };
        let is_blocked = !cover.is_readmission_enabled || has_covered_chain(sides, asset_cover);
        shortfalls.blocked_instruments.extend(is_blocked.then_some(asset));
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
