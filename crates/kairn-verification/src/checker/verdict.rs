//! The guarantees, and the tally of checks and violations for each.

use std::{collections::BTreeMap, fmt};

const MAX_EXAMPLES: usize = 4;

/// A guarantee of `docs/guarantees.md`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Guarantee {
    /// An acknowledged trade is in the history with its number and terms, and nothing else is.
    TradeDurability,
    /// A trade id is accepted once, and the trade is in one batch at a time and ends once.
    ExactlyOnce,
    /// Positions are the net of the batch's trades, sum to zero, and are equal on every replica.
    FrozenPositions,
    /// Transfers are the net of the settled trades, and both parties see the same.
    Atomicity,
    /// Batches settle in order, at most three are in flight, and a majority certifies each.
    OrderedFinality,
    /// No debit or withdrawal exceeds the balance, which is what the movements add up to.
    Balances,
    /// No debit exceeds the caps that the member granted.
    Authorisation,
    /// A deposit, withdrawal, authorisation or instruction applies once, as it was answered.
    CommandsOnce,
    /// Exclusion is bounded, and a trade rolls only for a documented cause.
    Exclusion,
    /// Every replica's account and trade reads are correct, and not stale.
    LinearizableReads,
    /// An isolated replica acknowledges nothing, settles nothing and serves no balance.
    MinorityRefusal,
    /// Once faults and shortages end, every request is answered and every trade settles.
    Liveness,
}

#[derive(Debug, Default)]
struct Tally {
    check_count: u64,
    violation_count: u64,
    examples: Vec<String>,
}

#[derive(Debug, Default)]
pub struct Verdict {
    tallies: BTreeMap<Guarantee, Tally>,
    /// What the run exercised. A run in which nothing rolled or was refused shows little.
    pub counts: BTreeMap<&'static str, u64>,
}

/// Counts one check of a guarantee, and formats the message only if the condition is false.
macro_rules! check {
    ($verdict:expr, $guarantee:ident, $condition:expr, $($message:tt)+) => {{
        let violation = if $condition { None } else { Some(format!($($message)+)) };
        $verdict.add_check($crate::Guarantee::$guarantee, violation)
    }};
}
pub(crate) use check;

impl Verdict {
    /// Returns the guarantees that at least one check found violated.
    pub fn list_violated(&self) -> Vec<Guarantee> {
        let violated = self.tallies.iter().filter(|(_, tally)| tally.violation_count > 0);
        violated.map(|(guarantee, _)| *guarantee).collect()
    }

    pub fn get_check_count(&self, guarantee: Guarantee) -> u64 {
        self.tallies.get(&guarantee).map_or(0, |tally| tally.check_count)
    }

    pub(crate) fn add_check(&mut self, guarantee: Guarantee, violation: Option<String>) {
        let tally = self.tallies.entry(guarantee).or_default();
        tally.check_count += 1;
        tally.violation_count += u64::from(violation.is_some());
        if tally.examples.len() < MAX_EXAMPLES {
            tally.examples.extend(violation);
        }
    }

    pub(crate) fn add_count(&mut self, name: &'static str, count: u64) {
        *self.counts.entry(name).or_default() += count;
    }

    pub(crate) fn merge(&mut self, other: Self) {
        for (guarantee, other) in other.tallies {
            let tally = self.tallies.entry(guarantee).or_default();
            tally.check_count += other.check_count;
            tally.violation_count += other.violation_count;
            tally.examples.extend(other.examples);
            tally.examples.truncate(MAX_EXAMPLES);
        }
        other.counts.into_iter().for_each(|(name, count)| self.add_count(name, count));
    }
}

impl fmt::Display for Verdict {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (guarantee, Tally { check_count, violation_count, examples }) in &self.tallies {
            let name = format!("{guarantee:?}");
            writeln!(
                formatter,
                "{name:<18}{check_count:>11} checks {violation_count:>8} violations"
            )?;
            examples.iter().try_for_each(|example| writeln!(formatter, "    {example:.400}"))?;
        }
        self.counts.iter().try_for_each(|(name, count)| write!(formatter, "{name}={count} "))?;
        write!(formatter, "\n{}", if self.list_violated().is_empty() { "PASS" } else { "FAIL" })
    }
}
