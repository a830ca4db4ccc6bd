//! What the caller knows when funding closes.

use kairn_protocol::MemberId;

pub use crate::Cover;
pub(crate) use crate::cover::get_capped_cover;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum MemberStatus {
    #[default]
    Active,
    /// The member authorised nothing. If it is excluded, none of its trades is readmitted.
    Unauthorised,
    /// All the member's trades roll.
    Suspended,
}

/// How trades of excluded members are added back. All replicas must use the same.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Readmission {
    /// Member exclusion alone.
    Disabled,
    /// Drops the least valuable debits of each short position. It is the baseline for comparisons,
    /// and no network selects it: it settles less when cover is tight (`journal/readmission.md`).
    LeastValue,
    /// Drops the debits that lose the least value, counting the shortfalls that they cause.
    #[default]
    LeastDamage,
}

/// The input of [`crate::legacy::resolve_batch`].
#[derive(Debug)]
pub struct Funding<'a, C> {
    pub cover: &'a C,
    /// One status per member of the batch, by id.
    pub statuses: &'a [MemberStatus],
    /// The ascending indexes of trades that must roll, such as held ones.
    pub withheld: &'a [u32],
    pub readmission: Readmission,
}

impl<C> Funding<'_, C> {
    /// Returns whether no trade of `member` is readmitted if it is excluded.
    pub(crate) fn is_staying_out(&self, member: MemberId) -> bool {
        self.readmission == Readmission::Disabled
            || self.statuses[member.to_index()] == MemberStatus::Unauthorised
    }
}
