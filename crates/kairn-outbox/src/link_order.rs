//! Orders the rows of one request, so that the ledger accepts each predecessor before its successors.

use std::hash::Hash;

use hashbrown::HashMap;

/// Takes the date and id of each row, and those of its predecessor. Returns `None` if each predecessor precedes
/// its successors already.
///
/// Otherwise it returns the length of each row's longest chain of predecessors among `rows`, by which a stable sort
/// orders them. Rows with one id have the same depth. It is `None` if the chain has a cycle.
pub fn compute_link_depths<K: Copy + Eq + Hash>(
    rows: impl Iterator<Item = (K, Option<K>)> + Clone,
) -> Option<Vec<Option<u32>>> {
    let mut nodes = HashMap::<K, Node<K>>::new();
    for (key, predecessor) in rows.clone() {
        if let Some(predecessor) = predecessor {
            nodes.entry(predecessor).or_default().successors.push(key);
        }
    }
    if nodes.is_empty() {
        return None;
    }
    let mut is_ordered = true;
    for (key, predecessor) in rows.clone() {
        if let Some(node) = predecessor.and_then(|it| nodes.get_mut(&it)) {
            node.has_earlier_successor = true;
        }
        if let Some(node) = nodes.get_mut(&key) {
            is_ordered &= !node.has_earlier_successor;
            node.is_in_request = true;
        }
    }
    if is_ordered {
        return None;
    }
    nodes.retain(|_, node| node.is_in_request);
    for successor in Vec::from_iter(nodes.values().flat_map(|node| node.successors.iter().copied()))
    {
        nodes.entry(successor).or_default().unvisited_count += 1;
    }
    let roots = nodes.iter().filter(|(_, node)| node.unvisited_count == 0);
    let mut ready = Vec::from_iter(roots.map(|(key, _)| *key));
    while let Some(key) = ready.pop() {
        let node = nodes.get_mut(&key).expect("a ready key has a node");
        let depth = node.depth + 1;
        for successor in std::mem::take(&mut node.successors) {
            let node = nodes.get_mut(&successor).expect("a successor has a node");
            (node.depth, node.unvisited_count) = (node.depth.max(depth), node.unvisited_count - 1);
            ready.extend((node.unvisited_count == 0).then_some(successor));
        }
    }
    let get_depth = |node: &Node<K>| (node.unvisited_count == 0).then_some(node.depth);
    Some(rows.map(|(key, _)| nodes.get(&key).map_or(Some(0), get_depth)).collect())
}

struct Node<K> {
    successors: Vec<K>,
    is_in_request: bool,
    has_earlier_successor: bool,
    /// The predecessors whose depth is not final yet.
    unvisited_count: usize,
    depth: u32,
}

impl<K> Default for Node<K> {
    fn default() -> Self {
        Self {
            successors: Vec::new(),
            is_in_request: false,
            has_earlier_successor: false,
            unvisited_count: 0,
            depth: 0,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn compute_depths(rows: &[(u32, Option<u32>)]) -> Option<Vec<Option<u32>>> {
        compute_link_depths(rows.iter().copied())
    }

    #[test]
    fn ordered_rows_and_predecessors_of_other_requests_need_no_sort() {
        assert_eq!(compute_depths(&[(1, None), (2, Some(1)), (3, Some(9))]), None);
    }

    #[test]
    fn successor_is_deeper_than_every_row_of_its_predecessor() {
        let rows = [(3, Some(2)), (2, None), (2, Some(1)), (4, Some(9)), (1, None)];
        assert_eq!(compute_depths(&rows), Some([2, 1, 1, 0, 0].map(Some).to_vec()));
    }

    #[test]
    fn rows_in_and_behind_a_cycle_have_no_depth() {
        let rows = [(1, Some(2)), (2, Some(1)), (3, Some(2)), (4, Some(4)), (5, None)];
        assert_eq!(compute_depths(&rows), Some(vec![None, None, None, None, Some(0)]));
    }

    #[test]
    fn long_reversed_chain_needs_no_recursion() {
        let rows = Vec::from_iter((0..100_000).map(|index| (index, Some(index + 1))));
        assert_eq!(compute_depths(&rows), Some((0..100_000).rev().map(Some).collect()));
    }
}
