//! Touches heap memory before batches need it.
//!
//! The first touch of a page costs up to 2 ms per megabyte on a virtual machine, which made a new
//! process's first batch take seconds. The binary's allocator keeps what is freed here. See
//! `journal/memory.md`.

use std::{
    sync::{Arc, atomic::Ordering},
    time::Duration,
};

use crate::{ReplicaError, node::Node};

/// A batch needs memory for its positions, so a small network needs next to none.
const BYTES_PER_POSITION: u64 = 32;
const BLOCK_BYTES: u64 = 1 << 20;
/// Enough for batches at the association's peak.
const MAX_BLOCK_COUNT: u64 = 512;
/// A burst needs arrays of many megabytes, which scattered small blocks cannot serve.
const BURST_BLOCK_BYTES: usize = 32 << 20;
/// A member may never end its outage, so a burst gets at most this fraction of the memory ahead.
const BURST_MEMORY_DIVISOR: u64 = 8;
const PAGE_BYTES: usize = 4096;
const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// Runs on a worker. It touches `tuning.min_prefault_bytes` at once, and follows the network's growth up
/// to [`MAX_BLOCK_COUNT`] blocks. After each batch, it touches what an opening or the end of an outage would need.
pub(crate) async fn prefault_heap(node: Arc<Node>) -> Result<(), ReplicaError> {
    let min_count = node.config.tuning.min_prefault_bytes / BLOCK_BYTES;
    let max_count = min_count.max(MAX_BLOCK_COUNT);
    let memory_limit = node.environment.read_memory_limit().unwrap_or(0);
    let max_burst_bytes = (memory_limit / BURST_MEMORY_DIVISOR) as usize;
    let mut touched_count = 0;
    loop {
        crate::watch::wait_until(&node.health.is_serving, |is_serving| *is_serving).await;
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
        touch_free_memory(node.burst_bytes.swap(0, Ordering::Relaxed).min(max_burst_bytes));
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

/// Leaves about `byte_count` bytes of the heap free and touched. Free ranges are used first, so a repeat is cheap.
fn touch_free_memory(byte_count: usize) {
    let blocks = (0..byte_count / BURST_BLOCK_BYTES).map(|_| {
        let mut block = Vec::<u8>::with_capacity(BURST_BLOCK_BYTES);
        block.spare_capacity_mut().iter_mut().step_by(PAGE_BYTES).for_each(|it| _ = it.write(1));
        block
    });
    drop(std::hint::black_box(Vec::from_iter(blocks)));
}
