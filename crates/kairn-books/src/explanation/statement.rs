//! What a statement of rules 6 leaves to the member: the exact reasons of its own shortages, and its shortfalls.

use std::collections::BTreeMap;

use kairn_protocol::{
    AssetId, Capability, RollReason, Rules, Statement, TradeNumber, TradeNumberSet,
};
use serde::{Deserialize, Serialize};

use super::explain_rolls;
use crate::{Books, BooksError, TradeLocation, verification::merge_rolled};

/// The trades whose exact reason differs from the certified one, in ascending order of reason.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RefinedReasons(Vec<(RollReason, TradeNumberSet)>);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RollExplanation {
    pub reasons: RefinedReasons,
    /// For the trades that the statement lists.
    pub shortfalls: Vec<(AssetId, u128)>,
}

impl RefinedReasons {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Replaces the reasons in `statement`. It fails unless each old and new one is a shortage of the member.
    pub fn apply_to(&self, statement: &mut Statement) -> Result<(), BooksError> {
        if self.is_empty() {
            return Ok(());
        }
        let mut refined = merge_rolled(&self.0).peekable();
        let mut sets = BTreeMap::<_, TradeNumberSet>::new();
        let mut last_number = TradeNumber(0);
        for (number, certified) in merge_rolled(&statement.rolled) {
            let reason = refined.next_if(|it| it.0 == number).map_or(certified, |it| it.1);
            let is_valid =
                reason == certified || (reason.is_own_shortage() && certified.is_own_shortage());
            if !is_valid || std::mem::replace(&mut last_number, number) >= number {
                return Err(BooksError::UnexpectedTrade(number));
            }
            sets.entry(reason).or_default().push(number);
        }
        statement.rolled = sets.into_iter().collect();
        refined.next().map_or(Ok(()), |(number, _)| Err(BooksError::UnexpectedTrade(number)))
    }
}

impl RollExplanation {
    /// Returns whether `statement`, of a batch under `rules`, has an explanation.
    pub fn is_needed(statement: &Statement, rules: Rules) -> bool {
        rules.has(Capability::EligibleTrades)
            && statement.rolled.iter().any(|(reason, _)| reason.is_own_shortage())
    }

    pub fn apply_to(&self, statement: &mut Statement) -> Result<(), BooksError> {
        statement.shortfalls.clone_from(&self.shortfalls);
        self.reasons.apply_to(statement)
    }
}

impl Books {
    /// Explains `statement`, which has just been booked, and gives its rolled trades their exact reasons.
    pub(crate) fn explain_statement(&mut self, statement: &Statement) -> RollExplanation {
        let cover = self.checkpoint.extension.cover.clone().expect("a trade has rolled");
        let mut sets = BTreeMap::<_, TradeNumberSet>::new();
        let numbers = merge_rolled(&statement.rolled).map(|(number, _)| number);
        let trades = self.locate_trades(numbers).flatten().filter_map(|location| {
            let TradeLocation { number, table, index } = location;
            let (terms, certified) = (table.get_terms(index), table.get_roll_reason(index)?);
            let reason = cover.refine_reason(terms, certified);
            if reason != certified {
                sets.entry(reason).or_default().push(number);
            }
            Some((terms, certified, true))
        });
        let shortfalls = explain_rolls(&cover, trades).amounts;
        for (reason, numbers) in &sets {
            self.checkpoint.backlog.update_rows(numbers.iter(), |table, index| {
                table.set_outcome(index, Some(*reason))
            });
        }
        RollExplanation { reasons: RefinedReasons(sets.into_iter().collect()), shortfalls }
    }
}
