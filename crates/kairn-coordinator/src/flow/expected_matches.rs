//! Tells a member's matches from its other repeated trades, which get the same answer.

use kairn_protocol::MemberId;

/// A cancelled trade is never matched, so without this bound a member could save up for a long flood.
const MAX_COUNT: u32 = 4_000_000;

/// For each member, the trades that were accepted against it and that it has yet to repeat.
///
/// It is an estimate for scheduling, and starts at 0 in each process. A member's duplicates never count
/// as more matches than its counterparties have submitted trades.
#[derive(Debug, Default)]
pub struct ExpectedMatches {
    counts: Vec<u32>,
}

impl ExpectedMatches {
    /// Takes the counterparty of each trade that was accepted under a matched agreement.
    pub fn add_trades(&mut self, counterparties: impl Iterator<Item = MemberId>) {
        counterparties.map(MemberId::to_index).for_each(|index| {
            if index >= self.counts.len() {
                self.counts.resize(index + 1, 0);
            }
            self.counts[index] = MAX_COUNT.min(self.counts[index] + 1);
        });
    }

    /// Returns how many of the duplicates in an answer to `member` count as matches.
    pub fn take_matches(&mut self, member: MemberId, duplicate_count: u32) -> u32 {
        let Some(expected_count) = self.counts.get_mut(member.to_index()) else { return 0 };
        let match_count = duplicate_count.min(*expected_count);
        *expected_count -= match_count;
        match_count
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn duplicates_count_as_matches_only_up_to_the_trades_against_their_member() {
        let mut expected = ExpectedMatches::default();
        expected.add_trades([1, 1, 1, 0].map(MemberId).into_iter());
        let counts = [2, 1, 1, 1].map(|id| expected.take_matches(MemberId(id), 2));
        assert_eq!(counts, [0, 2, 1, 0]);
    }
}
