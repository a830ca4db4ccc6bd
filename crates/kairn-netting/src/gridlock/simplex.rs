//! The primal network simplex method, in integers and under a budget.
//!
//! The nodes are the members and a root. Each member has two arcs with the root: a free one that
//! carries its final slack, and a very costly one that carries a shortfall which nothing else removes.
//! Those give the first spanning tree, and keep the flow valid after every pivot. The tree stays
//! strongly feasible, so degenerate pivots cannot cycle. The entering arc is found by block search.
//! See Ahuja, Magnanti and Orlin, *Network Flows*, chapter 11.

use kairn_protocol::limits::MAX_MEMBERS;

use super::budget::Budget;

/// Above the cost of any path: `MAX_MEMBERS` arcs that each cost less than 2^12.
const SHORTFALL_COST: i32 = 1 << 24;
/// A block has the square root of the arc count divided by this, plus the minimum.
const BLOCK_SIZE_DIVISOR: usize = 2;
const MIN_BLOCK_SIZE: usize = 8;
const NO_NODE: u16 = u16::MAX;
const PRICE_COUNT: usize = (MAX_MEMBERS + 1).next_power_of_two();

/// Each unit of flow raises the slack of `tail` by 1, and lowers that of `head` by 1.
#[derive(Clone, Copy, Debug)]
pub(super) struct Arc {
    pub tail: u16,
    pub head: u16,
    pub cost: i32,
}

pub(super) struct Flow {
    /// By arc.
    pub amounts: Vec<i64>,
    /// By member: the shortfall that the arcs could not remove.
    pub shortfalls: Vec<i64>,
    /// By member: the cost that one more unit of slack would save.
    pub prices: Vec<i32>,
}

impl Flow {
    /// Returns whether no residual path leads from `member` to a member with slack.
    pub fn is_cut_off(&self, member: usize) -> bool {
        self.prices[member] > SHORTFALL_COST / 2
    }
}

/// Returns the cheapest flow within `capacities` that leaves none of `slacks` negative, or that leaves
/// the least shortfall. Returns `None` if `budget` becomes low first.
pub(super) fn solve_flow(
    arcs: &[Arc],
    capacities: &[i64],
    slacks: &[i64],
    budget: &mut Budget,
) -> Option<Flow> {
    let mut simplex = Simplex::new(arcs, capacities, slacks);
    budget.add_operations(2 * simplex.arcs.len());
    while let Some((entering_arc, gain)) = simplex.find_entering_arc(budget) {
        if budget.is_low() {
            return None;
        }
        simplex.pivot(entering_arc, gain, budget);
    }
    let mut amounts = Vec::from_iter(simplex.states.iter().map(ArcState::get_original_flow));
    let shortfalls = amounts[arcs.len()..].iter().skip(1).step_by(2).copied().collect();
    amounts.truncate(arcs.len());
    Some(Flow { amounts, shortfalls, prices: simplex.prices[..slacks.len()].to_vec() })
}

struct ArcState {
    capacity: i64,
    /// In the current direction of the arc. It is 0 outside the tree.
    flow: i64,
    is_reversed: bool,
}

impl ArcState {
    fn get_original_flow(&self) -> i64 {
        if self.is_reversed { self.capacity - self.flow } else { self.flow }
    }
}

/// A node of the spanning tree. Siblings form a doubly linked list.
#[derive(Clone, Copy)]
struct Node {
    parent_arc: u32,
    parent: u16,
    depth: u16,
    first_child: u16,
    next_sibling: u16,
    previous_sibling: u16,
}

struct Simplex {
    /// A saturated arc outside the tree is stored reversed, so block search reads nothing else.
    arcs: Vec<Arc>,
    states: Vec<ArcState>,
    nodes: Vec<Node>,
    prices: Box<[i32; PRICE_COUNT]>,
    block_size: usize,
    next_block: usize,
    /// The tree arcs of a pivot's cycle, and whether the cycle follows their direction.
    cycle: Vec<(u32, bool)>,
}

impl Simplex {
    fn new(arcs: &[Arc], capacities: &[i64], slacks: &[i64]) -> Self {
        let (root, arc_count) = (slacks.len() as u16, arcs.len() + 2 * slacks.len());
        let build_state = |capacity, flow| ArcState { capacity, flow, is_reversed: false };
        let leaf = Node {
            parent_arc: 0,
            parent: NO_NODE,
            depth: 1,
            first_child: NO_NODE,
            next_sibling: NO_NODE,
            previous_sibling: NO_NODE,
        };
        let mut simplex = Self {
            arcs: Vec::with_capacity(arc_count),
            states: Vec::with_capacity(arc_count),
            nodes: vec![leaf; slacks.len() + 1],
            prices: Box::new([0; PRICE_COUNT]),
            block_size: arc_count.isqrt() / BLOCK_SIZE_DIVISOR + MIN_BLOCK_SIZE,
            next_block: 0,
            cycle: Vec::new(),
        };
        simplex.arcs.extend(arcs);
        simplex.states.extend(capacities.iter().map(|capacity| build_state(*capacity, 0)));
        simplex.nodes[usize::from(root)].depth = 0;
        for (member, &slack) in (0..).zip(slacks) {
            let tree_arc = simplex.arcs.len() as u32 + u32::from(slack < 0);
            simplex.arcs.push(Arc { tail: root, head: member, cost: 0 });
            simplex.arcs.push(Arc { tail: member, head: root, cost: SHORTFALL_COST });
            simplex.states.extend([slack, -slack].map(|flow| build_state(i64::MAX, flow.max(0))));
            simplex.prices[usize::from(member)] = if slack < 0 { SHORTFALL_COST } else { 0 };
            simplex.attach_node(member, root, tree_arc);
        }
        simplex
    }

    /// Returns the arc that saves most per unit of flow, in the next block where any saves something.
    fn find_entering_arc(&mut self, budget: &mut Budget) -> Option<(usize, i32)> {
        // The remainder removes the bounds checks, and no sum of prices comes near an overflow.
        let prices = &*self.prices;
        let get_price = |node: u16| prices[usize::from(node) % PRICE_COUNT];
        let mut scanned_count = 0;
        while scanned_count < self.arcs.len() {
            let start = self.next_block;
            let end = self.arcs.len().min(start + self.block_size);
            self.next_block = if end == self.arcs.len() { 0 } else { end };
            scanned_count += end - start;
            budget.add_operations(end - start);
            // The gain is above the offset in one integer, so that the search has no branch.
            let best = self.arcs[start..end].iter().enumerate().fold(0, |best, (offset, arc)| {
                let gain =
                    get_price(arc.tail).wrapping_sub(get_price(arc.head)).wrapping_sub(arc.cost);
                best.max((i64::from(gain) << 32) | i64::from(!(offset as u32)))
            });
            if best >> 32 > 0 {
                return Some((start + !(best as u32) as usize, (best >> 32) as i32));
            }
        }
        None
    }

    /// Sends as much flow as possible around the cycle that `entering_arc` closes in the tree.
    fn pivot(&mut self, entering_arc: usize, gain: i32, budget: &mut Budget) {
        let Arc { tail, head, .. } = self.arcs[entering_arc];
        let [tail_limit, head_limit] = self.trace_cycle(tail, head);
        let capacity = self.states[entering_arc].capacity;
        let change = capacity.min(tail_limit.0).min(head_limit.0);
        budget.add_operations(2 * self.cycle.len());
        for &(arc, is_forward) in &self.cycle {
            self.states[arc as usize].flow += if is_forward { change } else { -change };
        }
        self.states[entering_arc].flow = change;

        // The cycle runs from the apex to `tail`, and from `head` back. Its first blocking arc leaves.
        let (leaving_node, subtree_root, new_parent, price_change) = if tail_limit.0 == change {
            (tail_limit.1, tail, head, -gain)
        } else if capacity == change {
            return self.reverse_arc(entering_arc);
        } else {
            (head_limit.1, head, tail, gain)
        };
        let leaving_arc = self.nodes[usize::from(leaving_node)].parent_arc as usize;
        if self.states[leaving_arc].flow > 0 {
            self.reverse_arc(leaving_arc);
        }
        let (mut node, mut parent, mut parent_arc) =
            (subtree_root, new_parent, entering_arc as u32);
        while parent != leaving_node {
            let previous = self.nodes[usize::from(node)];
            self.detach_node(node);
            self.attach_node(node, parent, parent_arc);
            (node, parent, parent_arc) = (previous.parent, node, previous.parent_arc);
        }
        budget.add_operations(self.update_subtree(subtree_root, price_change));
    }

    /// Sets `cycle`. Returns, for the side of `tail` and that of `head`, the least residual capacity
    /// and the node below the first arc that has it.
    fn trace_cycle(&mut self, tail: u16, head: u16) -> [(i64, u16); 2] {
        self.cycle.clear();
        let (mut ends, mut limits) = ([tail, head], [(i64::MAX, NO_NODE); 2]);
        while ends[0] != ends[1] {
            let [tail_depth, head_depth] = ends.map(|end| self.nodes[usize::from(end)].depth);
            let is_tail_side = tail_depth >= head_depth;
            let side = usize::from(!is_tail_side);
            let Node { parent, parent_arc, .. } = self.nodes[usize::from(ends[side])];
            let is_forward = (self.arcs[parent_arc as usize].head == ends[side]) == is_tail_side;
            let state = &self.states[parent_arc as usize];
            let residual = if is_forward { state.capacity - state.flow } else { state.flow };
            if residual < limits[side].0 || (is_tail_side && residual == limits[side].0) {
                limits[side] = (residual, ends[side]);
            }
            self.cycle.push((parent_arc, is_forward));
            ends[side] = parent;
        }
        limits
    }

    /// Replaces a saturated arc with its empty reverse.
    fn reverse_arc(&mut self, index: usize) {
        let (arc, state) = (&mut self.arcs[index], &mut self.states[index]);
        *arc = Arc { tail: arc.head, head: arc.tail, cost: -arc.cost };
        (state.flow, state.is_reversed) = (0, !state.is_reversed);
    }

    fn detach_node(&mut self, node: u16) {
        let Node { parent, next_sibling, previous_sibling, .. } = self.nodes[usize::from(node)];
        match previous_sibling {
            NO_NODE => self.nodes[usize::from(parent)].first_child = next_sibling,
            _ => self.nodes[usize::from(previous_sibling)].next_sibling = next_sibling,
        }
        if next_sibling != NO_NODE {
            self.nodes[usize::from(next_sibling)].previous_sibling = previous_sibling;
        }
    }

    fn attach_node(&mut self, node: u16, parent: u16, parent_arc: u32) {
        let next_sibling =
            std::mem::replace(&mut self.nodes[usize::from(parent)].first_child, node);
        if next_sibling != NO_NODE {
            self.nodes[usize::from(next_sibling)].previous_sibling = node;
        }
        let entry = &mut self.nodes[usize::from(node)];
        *entry = Node { parent, parent_arc, next_sibling, previous_sibling: NO_NODE, ..*entry };
    }

    /// Sets the depths below `subtree_root`, and adds `price_change` there. Returns the node count.
    fn update_subtree(&mut self, subtree_root: u16, price_change: i32) -> usize {
        let (mut node, mut node_count) = (usize::from(subtree_root), 0);
        loop {
            self.nodes[node].depth = self.nodes[usize::from(self.nodes[node].parent)].depth + 1;
            self.prices[node] += price_change;
            node_count += 1;
            let mut next = self.nodes[node].first_child;
            while next == NO_NODE {
                if node == usize::from(subtree_root) {
                    return node_count;
                }
                (next, node) = (self.nodes[node].next_sibling, self.nodes[node].parent.into());
            }
            node = next.into();
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;

    /// A feasible flow with prices that satisfy complementary slackness is optimal.
    #[test]
    fn returns_a_flow_whose_prices_prove_it_optimal() {
        let mut rng = ChaCha8Rng::seed_from_u64(1);
        let mut counts_by_resolution = [0; 2];
        for _ in 0..2000 {
            let (member_count, max_size) = (rng.random_range(2..20u16), rng.random_range(1..50));
            let arcs = Vec::from_iter((0..rng.random_range(0..150)).map(|_| {
                let tail = rng.random_range(0..member_count);
                let head = (tail + rng.random_range(1..member_count)) % member_count;
                Arc { tail, head, cost: rng.random_range(-2..6) }
            }));
            let capacities = Vec::from_iter(arcs.iter().map(|_| rng.random_range(1..=max_size)));
            let mut slacks =
                Vec::from_iter((0..member_count).map(|_| rng.random_range(-max_size..=max_size)));
            let flow = solve_flow(&arcs, &capacities, &slacks, &mut Budget::new(1 << 20)).unwrap();

            for ((arc, capacity), &amount) in arcs.iter().zip(capacities).zip(&flow.amounts) {
                let (tail, head) = (usize::from(arc.tail), usize::from(arc.head));
                let gain = flow.prices[tail] - flow.prices[head] - arc.cost;
                assert!((0..=capacity).contains(&amount));
                assert!((gain <= 0 || amount == capacity) && (gain >= 0 || amount == 0));
                slacks[tail] += amount;
                slacks[head] -= amount;
            }
            for ((slack, price), &shortfall) in slacks.iter().zip(flow.prices).zip(&flow.shortfalls)
            {
                assert_eq!(shortfall, 0.max(-slack));
                assert!((0..=SHORTFALL_COST).contains(&price));
                assert!((*slack <= 0 || price == 0) && (*slack >= 0 || price == SHORTFALL_COST));
            }
            counts_by_resolution[usize::from(flow.shortfalls.iter().all(|it| *it == 0))] += 1;
        }
        assert!(counts_by_resolution.iter().all(|count| *count > 100), "{counts_by_resolution:?}");
    }
}
