//! The faults that a test can inject into a gateway.

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Misbehavior {
    #[default]
    None,
    Delay,
    Drop,
    Reorder,
    Repeat,
    /// Sends the replicas forged commands, and the members forged replies and pages.
    Lie,
    /// Removes the events and the seal of pages. A member leaves a gateway at its first forgery, which
    /// under [`Self::Lie`] is rarely this one.
    Omit,
}
