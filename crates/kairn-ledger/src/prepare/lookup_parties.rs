//! Finds the trade ids that occur with more than one pair of members, which need party keys.

use kairn_protocol::{MemberId, Principal, TradeRecord};

use super::{Payload, PreparedCommand};

/// The pairs of members with which one entry uses one of its lookups.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum LookupParties {
    None,
    One([MemberId; 2]),
    Several,
}

impl LookupParties {
    /// Returns one item for each lookup.
    pub(super) fn collect_parties(commands: &[PreparedCommand], lookup_count: usize) -> Vec<Self> {
        let mut lookups = vec![Self::None; lookup_count];
        for_each_row(commands, |index, parties| {
            let lookup = &mut lookups[index as usize];
            let is_only_pair = *lookup == Self::None || *lookup == Self::One(parties);
            *lookup = if is_only_pair { Self::One(parties) } else { Self::Several };
        });
        lookups
    }

    /// Returns whether the entry and the index's `record` together have more than one pair.
    #[inline(always)]
    pub fn is_shared(self, record: &Option<TradeRecord>) -> bool {
        match self {
            Self::None => false,
            Self::One(parties) => {
                record.is_some_and(|it| sort_parties(it.buyer, it.seller) != parties)
            }
            Self::Several => true,
        }
    }
}

/// Visits the lookup index and the parties, in ascending order, of each trade row. An instruction for
/// an id has its signer as both parties.
pub(crate) fn for_each_row(
    commands: &[PreparedCommand],
    mut visit: impl FnMut(u32, [MemberId; 2]),
) {
    for command in commands {
        let (Ok(payload), Principal::Member(signer)) = (&command.payload, command.signed.signer)
        else {
            continue;
        };
        let mut visit_row = |index, counterparty| visit(index, sort_parties(signer, counterparty));
        match payload {
            Payload::Trades(group) => group
                .rows
                .iter()
                .flatten()
                .for_each(|row| visit_row(row.lookup_index, row.terms.counterparty)),
            Payload::Rows(group) => {
                for row in &group.terms_rows {
                    visit_row(row.lookup_index, row.terms.counterparty);
                    if let Some((_, index)) = row.get_predecessor() {
                        visit_row(index, row.terms.counterparty);
                    }
                }
            }
            Payload::Other(other) => {
                other.id_lookups.iter().for_each(|index| visit_row(*index, signer))
            }
        }
    }
}

#[inline]
fn sort_parties(left: MemberId, right: MemberId) -> [MemberId; 2] {
    [left.min(right), left.max(right)]
}
