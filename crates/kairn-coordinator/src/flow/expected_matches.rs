//! Tells a member's matches from its other repeated trades, which get the same answer, and weighs its share by the
//! matches that it owes.

use kairn_protocol::MemberId;

use super::fair_queue::MAX_SHARES;

/// A cancelled trade is never matched, so without this bound a member could save up for an endless flood of
/// duplicates. A member that owes more is throttled like such a flood, so it exceeds what a replica's memory holds.
const MAX_COUNT: u32 = 250_000_000;
/// The shares of a member that owes the upper quartile of the members' counts.
const QUARTILE_SHARES: u64 = 8;
/// The quartile ignores the members that owe fewer matches, and is at least this.
const MIN_QUARTILE_COUNT: u32 = 256;

/// For each member, the trades that were accepted against it and that it has yet to repeat.
///
/// It is an estimate for scheduling, and starts at 0 in each process. A member's duplicates never count
/// as more matches than its counterparties have submitted trades.
#[derive(Debug, Default)]
pub struct ExpectedMatches {
    counts: Vec<u32>,
    /// By member: the sequence of its last group with duplicates.
    sequences: Vec<u64>,
}

impl ExpectedMatches {
    /// Takes the counterparty of each trade that was accepted under a matched agreement.
    pub fn add_trades(&mut self, counterparties: impl Iterator<Item = MemberId>) {
        counterparties.map(MemberId::to_index).for_each(|index| {
            if index >= self.counts.len() {
                self.counts.resize(index + 1, 0);
                self.sequences.resize(index + 1, 0);
            }
            self.counts[index] = MAX_COUNT.min(self.counts[index] + 1);
        });
    }

    /// Returns how many of the duplicates in an answer to `member` count as matches. `sequence` is the group's, if its
    /// stream is ordered. A second copy of that group gets the stored answer, and has no match.
    pub fn take_matches(
        &mut self,
        member: MemberId,
        sequence: Option<u64>,
        duplicate_count: u32,
    ) -> u32 {
        let Some(expected_count) = self.counts.get_mut(member.to_index()) else { return 0 };
        let last_sequence = &mut self.sequences[member.to_index()];
        match sequence {
            Some(sequence) if sequence <= *last_sequence => return 0,
            Some(sequence) => *last_sequence = sequence,
            None => {}
        }
        let match_count = duplicate_count.min(*expected_count);
        *expected_count -= match_count;
        match_count
    }

    /// Returns each member's weight in the leader's queue. It also covers new trades: a back office submits in order,
    /// so its matches wait behind those.
    ///
    /// It is relative to the upper quartile, which a member that has stopped matching does not move.
    pub fn list_shares(&self) -> Vec<u64> {
        let mut counts = self.counts.clone();
        counts.retain(|count| *count >= MIN_QUARTILE_COUNT);
        let index = counts.len().checked_sub(1).map(|last_index| last_index * 3 / 4);
        let quartile_count =
            index.map_or(MIN_QUARTILE_COUNT, |it| *counts.select_nth_unstable(it).1);
        let count_shares = |count: &u32| {
            (QUARTILE_SHARES * u64::from(*count) / u64::from(quartile_count)).clamp(1, MAX_SHARES)
        };
        self.counts.iter().map(count_shares).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn shares_follow_the_owed_matches_whatever_a_stopped_member_owes() {
        let mut expected = ExpectedMatches::default();
        let counts = [100_000, 1_000, 500, 1_000, 10, 3_000_000, 1_000, 1_000];
        let members = (0..).zip(counts).map(|(id, count)| std::iter::repeat_n(MemberId(id), count));
        expected.add_trades(members.flatten());
        assert_eq!(expected.list_shares(), [800, 8, 4, 8, 1, MAX_SHARES, 8, 8]);
        expected.take_matches(MemberId(0), None, 95_000);
        assert_eq!(expected.list_shares(), [40, 8, 4, 8, 1, MAX_SHARES, 8, 8]);
    }

    #[test]
    fn second_copy_of_a_group_leaves_the_matches_of_later_groups() {
        let mut expected = ExpectedMatches::default();
        expected.add_trades([MemberId(0); 6].into_iter());
        let counts = [7, 8, 7, 8, 9].map(|it| expected.take_matches(MemberId(0), Some(it), 2));
        assert_eq!(counts, [2, 2, 0, 0, 2]);
    }

    #[test]
    fn duplicates_count_as_matches_only_up_to_the_trades_against_their_member() {
        let mut expected = ExpectedMatches::default();
        expected.add_trades([1, 1, 1, 0].map(MemberId).into_iter());
        let counts = [2, 1, 1, 1].map(|id| expected.take_matches(MemberId(id), None, 2));
        assert_eq!(counts, [0, 2, 1, 0]);
    }
}
