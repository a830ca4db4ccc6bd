//! The guarantees, and the tally of checks and violations for each.

use std::{
    collections::{BTreeMap, BTreeSet},
    fmt,
};

use rayon::iter::ParallelIterator;
use serde::Serialize;

use crate::Percentiles;

/// A guarantee of `docs/guarantees.md`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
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
    /// No debit exceeds the caps that the member granted, and no trade binds it without agreement.
    Authorisation,
    /// A deposit, withdrawal, authorisation or instruction applies once, as it was answered.
    CommandsOnce,
    /// Exclusion is bounded, and a trade rolls only for a documented cause.
    Exclusion,
    /// Every replica's account and trade reads are correct, and not stale.
    LinearizableReads,
    /// Each replica serves the same bytes for a stream, and they are what the member saw.
    IdenticalStreams,
    /// An isolated replica acknowledges nothing, settles nothing and serves no balance.
    MinorityRefusal,
    /// Once faults and shortages end, every request is answered and every trade settles.
    Liveness,
    /// The auditor accepts the whole history, and counts the trades that the members saw.
    Audit,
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

#[derive(Debug, Default)]
pub struct Verdict {
    /// The checks that ran at least once.
    pub tallies: BTreeMap<Check, Tally>,
    /// What the run exercised. A run in which nothing rolled or was refused shows little.
    pub counts: BTreeMap<String, u64>,
    /// For each kind of latency, the number of samples by whole milliseconds.
    latencies: BTreeMap<LatencyNames, BTreeMap<u64, u64>>,
    /// What the records cannot show.
    pub unchecked: Vec<String>,
    /// What the following checks are about. It starts the message of a violation.
    pub(crate) subject: String,
}

/// A [`Verdict`] as it is reported.
#[derive(Debug, Serialize)]
pub struct Summary {
    guarantees: BTreeMap<Guarantee, GuaranteeSummary>,
    counts: BTreeMap<String, u64>,
    unchecked: Vec<String>,
}

#[derive(Debug, Default, Serialize)]
struct GuaranteeSummary {
    check_count: u64,
    violation_count: u64,
    /// The first violation of each check.
    violations: Vec<String>,
}

/// The names of the counts that report a latency's median, 99th percentile and maximum.
pub type LatencyNames = [&'static str; 3];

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

    /// Describes the first violation of each check.
    pub fn list_violations(&self) -> Vec<String> {
        let describe = |(check, tally): (&Check, &Tally)| {
            Some(format!("{:?}: {}", check.guarantee, tally.first_violation.as_ref()?))
        };
        self.tallies.iter().filter_map(describe).collect()
    }

    pub fn summarise(&self) -> Summary {
        let mut guarantees = BTreeMap::<_, GuaranteeSummary>::new();
        for (check, tally) in &self.tallies {
            let summary = guarantees.entry(check.guarantee).or_default();
            summary.check_count += tally.check_count;
            summary.violation_count += tally.violation_count;
            summary.violations.extend(tally.first_violation.clone());
        }
        Summary { guarantees, counts: self.counts.clone(), unchecked: self.unchecked.clone() }
    }

    pub(crate) fn add_check(&mut self, check: Check, violation: Option<String>) {
        let tally = self.tallies.entry(check).or_default();
        tally.check_count += 1;
        if let Some(violation) = violation {
            tally.violation_count += 1;
            let separator = if self.subject.is_empty() { "" } else { ": " };
            tally
                .first_violation
                .get_or_insert(format!("{}{separator}{violation:.400}", self.subject));
        }
    }

    pub(crate) fn add_latency(&mut self, name: LatencyNames, latency_ms: u64, sample_count: u64) {
        *self.latencies.entry(name).or_default().entry(latency_ms).or_default() += sample_count;
    }

    /// Adds the percentiles of every latency to the counts.
    pub(crate) fn count_latencies(&mut self) {
        for (names, histogram) in std::mem::take(&mut self.latencies) {
            let samples =
                histogram.into_iter().map(|(latency_ms, count)| (1000 * latency_ms, count));
            let Percentiles { p50, p99, max } = Percentiles::from_samples(samples);
            names
                .iter()
                .zip([p50, p99, max])
                .for_each(|(name, ms)| self.add_count(name, ms as u64));
        }
    }

    pub(crate) fn add_count(&mut self, name: &str, count: u64) {
        match self.counts.get_mut(name) {
            Some(total) => *total += count,
            None => _ = self.counts.insert(name.to_owned(), count),
        }
    }

    pub(crate) fn merge_all(&mut self, others: impl ParallelIterator<Item = Self>) {
        self.merge(others.reduce(Self::default, |mut left, right| {
            left.merge(right);
            left
        }));
    }

    pub(crate) fn merge(&mut self, other: Self) {
        for (check, tally) in other.tallies {
            let total = self.tallies.entry(check).or_default();
            total.check_count += tally.check_count;
            total.violation_count += tally.violation_count;
            total.first_violation = total.first_violation.take().or(tally.first_violation);
        }
        other.counts.into_iter().for_each(|(name, count)| self.add_count(&name, count));
        for (name, histogram) in other.latencies {
            for (latency_ms, sample_count) in histogram {
                self.add_latency(name, latency_ms, sample_count);
            }
        }
    }
}

impl fmt::Display for Verdict {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Summary { guarantees, counts, unchecked } = self.summarise();
        for (guarantee, GuaranteeSummary { check_count, violation_count, violations }) in guarantees
        {
            let name = format!("{guarantee:?}");
            writeln!(
                formatter,
                "{name:<18}{check_count:>11} checks {violation_count:>8} violations"
            )?;
            violations.iter().try_for_each(|violation| writeln!(formatter, "    {violation}"))?;
        }
        counts.iter().try_for_each(|(name, count)| write!(formatter, "{name}={count} "))?;
        unchecked.iter().try_for_each(|text| write!(formatter, "\nnot checked: {text}"))?;
        write!(formatter, "\n{}", if self.list_violated().is_empty() { "PASS" } else { "FAIL" })
    }
}
