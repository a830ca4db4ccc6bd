//! A trade group that is written to a trade table.

use crate::history::span::{Group, Span};

#[derive(Clone, Copy)]
pub(super) struct TableGroup<'a> {
    pub span: &'a Span,
    pub group: &'a Group,
    /// Within the table.
    pub first_ordinal: u32,
}
