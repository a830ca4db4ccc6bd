//! Decodes CSV records and their text.

use std::{borrow::Cow, io::Read};

use csv::{ReaderBuilder, Terminator};
use encoding_rs::WINDOWS_1252;

/// Decodes UTF-8, or else Windows-1252, in which spreadsheets write `ä`, `€` and a no-break space.
pub(crate) fn decode_text(bytes: &[u8]) -> Cow<'_, str> {
    str::from_utf8(bytes)
        .map_or_else(|_| WINDOWS_1252.decode_without_bom_handling(bytes).0, Cow::Borrowed)
}

/// CRLF is read as LF with a trailing CR in the last field, which keeps line numbers exact.
pub(crate) fn build_reader<R: Read>(source: R, separator: u8) -> csv::Reader<R> {
    ReaderBuilder::new()
        .has_headers(false)
        .flexible(true)
        .delimiter(separator)
        .terminator(Terminator::Any(b'\n'))
        .from_reader(source)
}
