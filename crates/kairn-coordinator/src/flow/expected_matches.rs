//! Tells a member's matches from its other repeated trades, which get the same answer, and weighs its share by the
//! matches that it owes.

use kairn_protocol::MemberId;

/// A cancelled trade is never matched, so without this bound a member could save up for a long flood.
const MAX_COUNT: u32 = 16_000_000;
/// The shares of the member that owes the most matches. Every member has at least one.
const MAX_SHARES: u64 = 32;

/// For each member, the trades that were accepted against it and that it has yet to repeat.
///
/// It is an estimate for scheduling, and starts at 0 in each process. A member's duplicates never count
/// as more matches than its counterparties have submitted trades.
#[derive(Debug, Default)]
pub struct ExpectedMatches {
    counts: Vec<u32>,
    max_count: u32,
}

impl ExpectedMatches {
    /// Takes the counterparty of each trade that was accepted under a matched agreement.
    pub fn add_trades(&mut self, counterparties: impl Iterator<Item = MemberId>) {
        counterparties.map(MemberId::to_index).for_each(|index| {
            if index >= self.counts.len() {
                self.counts.resize(index + 1, 0);
            }
            self.counts[index] = MAX_COUNT.min(self.counts[index] + 1);
            self.max_count = self.max_count.max(self.counts[index]);
        });
    }

    /// Returns how many of the duplicates in an answer to `member` count as matches.
    pub fn take_matches(&mut self, member: MemberId, duplicate_count: u32) -> u32 {
        let Some(expected_count) = self.counts.get_mut(member.to_index()) else { return 0 };
        let match_count = duplicate_count.min(*expected_count);
        let was_max = *expected_count == self.max_count;
        *expected_count -= match_count;
        if was_max && match_count > 0 {
            self.max_count = self.counts.iter().copied().max().unwrap_or(0);
        }
        match_count
    }

    /// Returns the part of a group's `byte_count` that does not count against the share of `member`.
    ///
    /// It also covers new trades: a back office submits in order, so its matches wait behind those.
    pub fn compute_refund(&self, member: MemberId, byte_count: u64) -> u64 {
        let count = self.counts.get(member.to_index()).copied().unwrap_or(0);
        let share_count = MAX_SHARES * u64::from(count) / u64::from(self.max_count.max(1));
        byte_count - byte_count / share_count.max(1)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn shares_follow_the_matches_that_a_member_owes() {
        let mut expected = ExpectedMatches::default();
        expected.add_trades([vec![MemberId(0); 640], vec![MemberId(1); 40]].concat().into_iter());
        let list_refunds =
            |it: &ExpectedMatches| [0, 1, 2].map(|id| it.compute_refund(MemberId(id), 6_400));
        assert_eq!(list_refunds(&expected), [6_200, 3_200, 0]);
        expected.take_matches(MemberId(0), 620);
        assert_eq!(list_refunds(&expected), [6_000, 6_200, 0]);
    }

    #[test]
    fn duplicates_count_as_matches_only_up_to_the_trades_against_their_member() {
        let mut expected = ExpectedMatches::default();
        expected.add_trades([1, 1, 1, 0].map(MemberId).into_iter());
        let counts = [2, 1, 1, 1].map(|id| expected.take_matches(MemberId(id), 2));
        assert_eq!(counts, [0, 2, 1, 0]);
    }
}
