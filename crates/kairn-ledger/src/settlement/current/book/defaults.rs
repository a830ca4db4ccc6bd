//! What the book knows of members that fail.

use kairn_protocol::MemberId;

use super::Book;

impl Book {
    pub fn is_defaulted(&self, member: MemberId) -> bool {
        self.defaults.declared.contains(&member)
    }

    pub fn set_defaulted(&mut self, member: MemberId, is_defaulted: bool) {
        self.defaults.declared.remove(&member);
        self.defaults.declared.extend(is_defaulted.then_some(member));
    }

    /// Returns whether a trade of `member` that has been in a batch is parked, other than by the
    /// suspension of its counterparty alone.
    pub fn has_parked_fails(&self, member: MemberId) -> bool {
        let pairs = (member, MemberId(0))..=(member, MemberId(u16::MAX));
        let is_available = |member: MemberId| self.is_available[member.to_index()];
        let mut counts = self.defaults.parked_fail_counts.range(pairs);
        counts.any(|((_, counterparty), _)| is_available(*counterparty) || !is_available(member))
    }
}
