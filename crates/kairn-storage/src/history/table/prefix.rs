//! The prefix of each member's trade ids, which a table stores once.

use super::group::TableGroup;
use crate::history::group::AcceptedRow;

/// If the ids of a member share fewer characters, a table of format 3 looks for a prefix that most have.
const MIN_COMMON_LENGTH: usize = 8;
const SAMPLE_ID_COUNT: usize = 16;

fn count_common_bytes(left: &[u8], right: &[u8]) -> usize {
    left.iter().zip(right).take_while(|(left, right)| left == right).count()
}

/// Returns the prefix that the id prefixes of each member's groups share.
pub(super) fn find_common_prefixes(groups: &[TableGroup], member_count: usize) -> Vec<Vec<u8>> {
    let mut prefixes = vec![None; member_count];
    for TableGroup { span, group, .. } in groups {
        let id_prefix = span.get_id_prefix(group);
        let prefix = prefixes[group.submitter.to_index()].get_or_insert(id_prefix);
        *prefix = &prefix[..count_common_bytes(prefix, id_prefix)];
    }
    prefixes.into_iter().map(|prefix| prefix.unwrap_or_default().to_vec()).collect()
}

/// Like [`find_common_prefixes`], but some ids may lack their member's prefix. A member submits ids that
/// its counterparties and venues have issued, beside its own.
pub(super) fn find_frequent_prefixes(groups: &[TableGroup], member_count: usize) -> Vec<Vec<u8>> {
    let mut prefixes = find_common_prefixes(groups, member_count);
    let mut samples = vec![Vec::new(); member_count];
    for TableGroup { span, group, .. } in groups {
        let member = group.submitter.to_index();
        let ids = &mut samples[member];
        if prefixes[member].len() < MIN_COMMON_LENGTH && ids.len() < SAMPLE_ID_COUNT {
            let recorded = span.parse_group(group);
            recorded.visit_accepted_rows(|AcceptedRow { row, .. }| {
                if ids.len() < SAMPLE_ID_COUNT {
                    ids.push([recorded.id_prefix, row.id_suffix].concat());
                }
            });
        }
    }
    for (prefix, mut ids) in prefixes.iter_mut().zip(samples) {
        ids.sort_unstable();
        let lengths = Vec::from_iter(ids.array_windows().map(|[a, b]| count_common_bytes(a, b)));
        // The ids of a sorted range share the shortest prefix that two neighbours share.
        let candidates = ids.iter().enumerate().flat_map(|(first, id)| {
            (1..).zip(&lengths[first..]).scan(usize::MAX, move |length, (count, next_length)| {
                *length = (*length).min(*next_length);
                (*length >= MIN_COMMON_LENGTH).then(|| (*length * count, &id[..*length]))
            })
        });
        if let Some((_, frequent)) = candidates.max() {
            *prefix = frequent.to_vec();
        }
    }
    prefixes
}

/// Returns the parts of an id after `prefix`, if it starts with that.
#[inline(always)]
pub(super) fn strip_prefix<'a>(
    [head, tail]: [&'a [u8]; 2],
    prefix: &[u8],
) -> Option<[&'a [u8]; 2]> {
    match prefix.split_at_checked(head.len()) {
        Some((start, end)) if head.is_empty() || start == head => {
            Some([&[], tail.strip_prefix(end)?])
        }
        Some(_) => None,
        None => Some([head.strip_prefix(prefix)?, tail]),
    }
}
