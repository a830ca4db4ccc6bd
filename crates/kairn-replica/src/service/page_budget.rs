//! Bounds the memory that one principal's streams hold, whether the client reads them or not.
//!
//! A call's encoding buffer keeps the size of its largest message until the call ends.

use std::sync::Arc;

use parking_lot::Mutex;
use tonic::Status;

use super::errors::to_unavailable;

pub(super) const PAGE_BYTES: usize = 1 << 20;
/// The page size once half of the budget is used.
const SMALL_PAGE_BYTES: usize = 16 << 10;
/// This many calls are never refused.
const MIN_CALL_COUNT: usize = 4;

/// One principal's budget.
pub(super) struct PageBudget {
    max_bytes: usize,
    used_bytes: Mutex<usize>,
}

/// The share of one call: the length of its largest page so far.
pub(super) struct PageReservation {
    budget: Arc<PageBudget>,
    byte_count: Mutex<usize>,
}

impl PageReservation {
    pub fn new(budget: Arc<PageBudget>) -> Self {
        Self { budget, byte_count: Mutex::default() }
    }

    /// Returns the `max_bytes` for the next page. One log index can exceed it.
    pub fn get_page_bytes(&self) -> usize {
        let is_scarce = *self.budget.used_bytes.lock() > self.budget.max_bytes / 2;
        let byte_count = if is_scarce { *self.byte_count.lock() } else { PAGE_BYTES };
        byte_count.clamp(SMALL_PAGE_BYTES, PAGE_BYTES)
    }

    /// Fails if the page needs more memory, and the principal's other calls have used the budget.
    pub fn reserve_page(&self, page_bytes: usize) -> Result<(), Status> {
        // A member's node and its standby must get a statement of any length.
        let page_bytes = page_bytes.min(self.budget.max_bytes / MIN_CALL_COUNT);
        let (mut own_bytes, mut used_bytes) =
            (self.byte_count.lock(), self.budget.used_bytes.lock());
        if page_bytes <= *own_bytes {
            return Ok(());
        }
        let (other_bytes, max_bytes) = (*used_bytes - *own_bytes, self.budget.max_bytes);
        if other_bytes >= max_bytes && page_bytes > SMALL_PAGE_BYTES {
            return Err(to_unavailable(format!(
                "this key's other calls hold {other_bytes} bytes of pages, and the limit is {max_bytes}"
            )));
        }
        (*own_bytes, *used_bytes) = (page_bytes, other_bytes + page_bytes);
        Ok(())
    }
}

impl PageBudget {
    pub fn new(max_bytes: usize) -> Self {
        Self { max_bytes, used_bytes: Mutex::default() }
    }
}

impl Drop for PageReservation {
    fn drop(&mut self) {
        *self.budget.used_bytes.lock() -= *self.byte_count.get_mut();
    }
}
