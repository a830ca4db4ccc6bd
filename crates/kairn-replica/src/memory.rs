//! Touches heap memory before batches need it.
//!
//! The first touch of a page costs up to 2 ms per megabyte on a virtual machine, which made a new
//! process's first batch take seconds. The binary's allocator keeps what is freed here. See
//! `journal/memory.md`.

use std::{sync::Arc, time::Duration};

use tokio::time::Instant;

use crate::{ReplicaError, node::Node};

/// A batch needs memory for its positions, so a small network needs next to none.
const BYTES_PER_POSITION: u64 = 32;
const BLOCK_BYTES: u64 = 1 << 20;
const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// The largest buffers of a batch have this many bytes per trade.
const BUFFER_BYTES_PER_TRADE: u64 = 32;
/// Between its `Freeze` and its `Settle` a batch needs the memory of this many such buffers, and of
/// more if trades roll.
const BUFFER_COUNT: u64 = 4;
const RETRY_BUFFER_COUNT: u64 = 6;
const HEADROOM_INTERVAL: Duration = Duration::from_secs(1);
/// Buffers that the worker still held at a `Freeze` would make that take fresh pages. This covers the
/// longest pause, and the wait for a busy core.
const CLOSE_MARGIN_MS: u64 = 500;
/// With more entries than this to apply, `Settlement` may still hold the last batch.
const MAX_SETTLEMENT_LAG: u64 = 4;
const PAGE_BYTES: usize = 4 << 10;
const HUGE_PAGE_BYTES: usize = 2 << 20;
/// Touching a huge page's worth takes longer than this only if it faults.
const MAX_RESIDENT_DURATION: Duration = Duration::from_micros(300);

/// Runs on a worker, and keeps enough of the free heap resident for the collecting batch.
///
/// Caches and the backlog grow into the memory that the last batch freed, and a backlog also makes
/// each batch larger than the last. Without this, the batch would then fault on its critical path.
pub(crate) async fn maintain_headroom(node: Arc<Node>) -> Result<(), ReplicaError> {
    let max_bytes = node.config.tuning.prefault_bytes.saturating_mul(node.core_count as u64);
    loop {
        tokio::time::sleep(HEADROOM_INTERVAL).await;
        let (accepted_count, new_count) = {
            let admission = node.admission.lock();
            (admission.accepted_trade_count(), u64::from(admission.collecting_trade_count()))
        };
        let settled_count = node.settlement_progress.borrow().settled_trade_count;
        let max_retry_trades = node.get_directory().parameters().max_retry_trades;
        let retried_count =
            accepted_count.saturating_sub(settled_count + new_count).min(max_retry_trades.into());
        let buffer_count = if retried_count == 0 { BUFFER_COUNT } else { RETRY_BUFFER_COUNT };
        let buffer_bytes =
            ((new_count + retried_count) * BUFFER_BYTES_PER_TRADE).min(max_bytes / buffer_count);
        touch_buffers(&node, buffer_count, buffer_bytes as usize).await;
    }
}

/// Returns early near the close of a batch, which needs the memory itself.
async fn touch_buffers(node: &Node, buffer_count: u64, buffer_bytes: usize) {
    let is_needed_now = || {
        let pipeline = node.admission_progress.borrow().pipeline;
        let time_ms = node.environment.get_time_ms();
        pipeline.next_close_ms.is_some_and(|close_ms| close_ms.abs_diff(time_ms) < CLOSE_MARGIN_MS)
            || pipeline.last_frozen > pipeline.last_settled
            || node.settlement_progress.borrow().index + MAX_SETTLEMENT_LAG
                < node.admission_progress.borrow().index
    };
    let mut buffers = Vec::new();
    for _ in 0..buffer_count {
        if is_needed_now() {
            return;
        }
        let mut buffer = Vec::<u8>::with_capacity(buffer_bytes);
        for huge_page in buffer.spare_capacity_mut().chunks_mut(HUGE_PAGE_BYTES) {
            let start = Instant::now();
            huge_page.iter_mut().step_by(PAGE_BYTES).for_each(|byte| _ = byte.write(1));
            std::hint::black_box(huge_page);
            // A fault cannot be preempted, so acknowledgements on this core get a turn after each.
            if start.elapsed() > MAX_RESIDENT_DURATION {
                tokio::time::sleep(start.elapsed().min(POLL_INTERVAL) * 2).await;
                if is_needed_now() {
                    return;
                }
            }
        }
        buffers.push(buffer);
    }
}

/// Runs on a worker. It touches `tuning.min_prefault_bytes` at once, and then follows the network's
/// growth up to `tuning.prefault_bytes`.
pub(crate) async fn prefault_heap(node: Arc<Node>) -> Result<(), ReplicaError> {
    let min_count = node.config.tuning.min_prefault_bytes / BLOCK_BYTES;
    let max_count = min_count.max(node.config.tuning.prefault_bytes / BLOCK_BYTES);
    let mut touched_count = 0;
    while touched_count < max_count {
        crate::node::wait_until(&node.is_serving, |is_serving| *is_serving).await;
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
