//! The guarantees, and the tally of checks and violations for each.

use std::{
    collections::{BTreeMap, BTreeSet},
    fmt,
};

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

/// One `check!` in this crate's source.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Check {
    pub guarantee: Guarantee,
    pub line: u32,
    pub file: &'static str,
}

#[derive(Debug, Default)]
pub struct Tally {
    pub check_count: u64,
    pub violation_count: u64,
    pub first_violation: Option<String>,
}

impl Tally {
    fn merge(&mut self, other: Self) {
        self.check_count += other.check_count;
        self.violation_count += other.violation_count;
        self.first_violation = self.first_violation.take().or(other.first_violation);
    }
}

#[derive(Debug, Default)]
pub struct Verdict {
    /// The checks that ran at least once.
    pub tallies: BTreeMap<Check, Tally>,
    /// What the run exercised. A run in which nothing rolled or was refused shows little.
    pub counts: BTreeMap<&'static str, u64>,
}

/// Counts one check of a guarantee, and formats the message only if the condition is false.
macro_rules! check {
    ($verdict:expr, $guarantee:ident, $condition:expr, $($message:tt)+) => {{
        let violation = if $condition { None } else { Some(format!($($message)+)) };
        let guarantee = $crate::Guarantee::$guarantee;
        $verdict.add_check($crate::Check { guarantee, line: line!(), file: file!() }, violation)
    }};
}
pub(crate) use check;

impl Verdict {
    /// Returns the guarantees that at least one check found violated.
    pub fn list_violated(&self) -> BTreeSet<Guarantee> {
        let violated = self.tallies.iter().filter(|(_, tally)| tally.violation_count > 0);
        violated.map(|(check, _)| check.guarantee).collect()
    }

    pub(crate) fn add_check(&mut self, check: Check, first_violation: Option<String>) {
        let violation_count = first_violation.is_some().into();
        let tally = Tally { check_count: 1, violation_count, first_violation };
        self.tallies.entry(check).or_default().merge(tally);
    }

    pub(crate) fn add_count(&mut self, name: &'static str, count: u64) {
        *self.counts.entry(name).or_default() += count;
    }

    pub(crate) fn merge(&mut self, other: Self) {
        for (check, tally) in other.tallies {
            self.tallies.entry(check).or_default().merge(tally);
        }
        other.counts.into_iter().for_each(|(name, count)| self.add_count(name, count));
    }
}

impl fmt::Display for Verdict {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let tallies: Vec<_> = self.tallies.iter().collect();
        for group in tallies.chunk_by(|left, right| left.0.guarantee == right.0.guarantee) {
            let name = format!("{:?}", group[0].0.guarantee);
            let check_count: u64 = group.iter().map(|(_, tally)| tally.check_count).sum();
            let violation_count: u64 = group.iter().map(|(_, tally)| tally.violation_count).sum();
            writeln!(
                formatter,
                "{name:<18}{check_count:>11} checks {violation_count:>8} violations"
            )?;
            for violation in group.iter().filter_map(|(_, tally)| tally.first_violation.as_ref()) {
                writeln!(formatter, "    {violation:.400}")?;
            }
        }
        self.counts.iter().try_for_each(|(name, count)| write!(formatter, "{name}={count} "))?;
        write!(formatter, "\n{}", if self.list_violated().is_empty() { "PASS" } else { "FAIL" })
    }
}
