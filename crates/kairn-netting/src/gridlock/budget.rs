//! The count of operations, which ends a search at the same point on every replica.

pub(super) struct Budget {
    operation_count: u64,
    operation_limit: u64,
}

impl Budget {
    pub fn new(operation_limit: u64) -> Self {
        Self { operation_count: 0, operation_limit }
    }

    pub fn get_operation_count(&self) -> u64 {
        self.operation_count
    }

    #[inline]
    pub fn add_operations(&mut self, count: usize) {
        self.operation_count += count as u64;
    }

    /// Counts the operations of sorting `length` values.
    #[inline]
    pub fn add_sort(&mut self, length: usize) {
        self.add_operations(length * (1 + (length | 1).ilog2() as usize / 2));
    }

    #[inline]
    pub fn is_exhausted(&self) -> bool {
        self.operation_count >= self.operation_limit
    }

    /// Returns whether the steps that only add value must stop. The last quarter of the limit is left
    /// for the steps that remove shortfalls, without which there is no result.
    #[inline]
    pub fn is_low(&self) -> bool {
        self.operation_count >= self.operation_limit / 4 * 3
    }
}
