//! Work that was done ahead of the entry that needs it.

/// A value that can be computed again from the state. A clone is empty, so a snapshot holds none.
#[derive(Debug)]
pub(super) struct Cache<T>(pub Option<T>);

impl<T> Default for Cache<T> {
    fn default() -> Self {
        Self(None)
    }
}

impl<T> Clone for Cache<T> {
    fn clone(&self) -> Self {
        Self(None)
    }
}
