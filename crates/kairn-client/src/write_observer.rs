//! Tells a program which of its writes may have applied.

/// A write that was sent may apply, unless it is then rejected.
pub trait WriteObserver: Sync {
    /// Precedes the first byte of each write.
    fn record_send(&self);

    /// One write that was sent is known to have changed nothing.
    fn record_rejection(&self);
}

/// The default observer, which ignores every write.
impl WriteObserver for () {
    fn record_send(&self) {}

    fn record_rejection(&self) {}
}
