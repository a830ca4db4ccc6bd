//! Reads CSV records.

use std::io::Read;

use csv::{ReaderBuilder, Terminator};

/// CRLF is read as LF with a trailing CR in the last field, which keeps line numbers exact.
pub(crate) fn build_reader<R: Read>(source: R, separator: u8) -> csv::Reader<R> {
    ReaderBuilder::new()
        .has_headers(false)
        .flexible(true)
        .delimiter(separator)
        .terminator(Terminator::Any(b'\n'))
        .from_reader(source)
}
