//! The size limit of a record, which the log and its packing share.

pub(super) const MAX_RECORD_BYTES: usize = 1 << 30;
