//! Touches heap memory before batches need it.
//!
//! The first touch of a page costs up to 2 ms per megabyte on a virtual machine, which made a new
//! process's first batch take seconds. The binary's allocator keeps what is freed here. See
//! `journal/memory.md`.

use std::{sync::Arc, time::Duration};

use crate::{ReplicaError, node::Node};

/// A batch needs memory for its positions, so a small network needs next to none.
const BYTES_PER_POSITION: u64 = 32;
const BLOCK_BYTES: u64 = 1 << 20;
/// Enough for batches at the association's peak.
const MAX_BLOCK_COUNT: u64 = 512;
const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// Runs on a worker. It touches `tuning.min_prefault_bytes` at once, and follows the network's growth up
/// to [`MAX_BLOCK_COUNT`] blocks.
pub(crate) async fn prefault_heap(node: Arc<Node>) -> Result<(), ReplicaError> {
    let min_count = node.config.tuning.min_prefault_bytes / BLOCK_BYTES;
    let max_count = min_count.max(MAX_BLOCK_COUNT);
    let mut touched_count = 0;
    while touched_count < max_count {
        crate::watch::wait_until(&node.is_serving, |is_serving| *is_serving).await;
        let directory = node.get_directory();
        let position_count = (directory.member_count() * directory.asset_count()) as u64;
        let block_count =
            (position_count * BYTES_PER_POSITION / BLOCK_BYTES).clamp(min_count, max_count);
        if block_count > touched_count {
            let blocks: Vec<_> =
                (0..block_count).map(|_| vec![1u8; BLOCK_BYTES as usize]).collect();
            drop(std::hint::black_box(blocks));
            touched_count = block_count;
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
    Ok(())
}
