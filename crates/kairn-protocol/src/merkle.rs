//! The Merkle tree over a batch's statements, with one leaf per member.

use serde::{Deserialize, Serialize};

use crate::Digest;

/// A binary tree whose leaves are padded with [`Digest::ZERO`] to a power of two.
#[derive(Clone, Debug)]
pub struct MerkleTree {
    /// Node 1 is the root, and node `n` has the children `2n` and `2n + 1`.
    nodes: Vec<Digest>,
}

/// The siblings on the path from a leaf to the root.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct MerkleProof(pub Vec<Digest>);

fn hash_children(left: &Digest, right: &Digest) -> Digest {
    Digest::hash_parts("kairn merkle node", &[&left.0, &right.0])
}

impl MerkleTree {
    pub fn new(leaves: &[Digest]) -> Self {
        let width = leaves.len().next_power_of_two();
        let mut nodes = vec![Digest::ZERO; 2 * width];
        nodes[width..width + leaves.len()].copy_from_slice(leaves);
        for node in (1..width).rev() {
            nodes[node] = hash_children(&nodes[2 * node], &nodes[2 * node + 1]);
        }
        Self { nodes }
    }

    pub fn root(&self) -> Digest {
        self.nodes[1]
    }

    pub fn build_proof(&self, leaf_index: usize) -> MerkleProof {
        let path =
            std::iter::successors(Some(self.nodes.len() / 2 + leaf_index), |node| Some(node / 2));
        MerkleProof(path.take_while(|node| *node > 1).map(|node| self.nodes[node ^ 1]).collect())
    }
}

impl MerkleProof {
    /// Returns the root of the tree that has `leaf` at `leaf_index` and this path.
    pub fn compute_root(&self, leaf: Digest, mut leaf_index: usize) -> Digest {
        self.0.iter().fold(leaf, |node, sibling| {
            let is_left = leaf_index.is_multiple_of(2);
            leaf_index /= 2;
            if is_left { hash_children(&node, sibling) } else { hash_children(sibling, &node) }
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn proof_holds_only_for_its_own_leaf() {
        for leaf_count in 1..10usize {
            let leaves: Vec<_> =
                (0..leaf_count).map(|index| Digest::hash_value("test", &index)).collect();
            let tree = MerkleTree::new(&leaves);
            for (index, leaf) in leaves.iter().enumerate() {
                let proof = tree.build_proof(index);
                assert_eq!(proof.compute_root(*leaf, index), tree.root());
                assert_ne!(proof.compute_root(Digest::ZERO, index), tree.root());
            }
        }
    }
}
