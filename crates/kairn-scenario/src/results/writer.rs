//! Writes one RFC 4180 result file.
//!
//! A batch has about four result rows per trade, nearly all of them integers and validated names.
//! They are appended without the scan for special characters that a general CSV writer makes.

use std::{
    fs::File,
    io::{self, Write},
    path::{Path, PathBuf},
};

const FLUSH_BYTES: usize = 256 * 1024;

/// A result file that cannot be written.
#[derive(Debug, thiserror::Error)]
#[error("cannot write {}", path.display())]
pub struct OutputError {
    pub path: PathBuf,
    pub source: io::Error,
}

pub(crate) struct TableWriter {
    path: PathBuf,
    file: File,
    /// Complete rows, then the current row's fields, each followed by a comma.
    buffer: Vec<u8>,
}

impl TableWriter {
    pub(crate) fn create(directory: &Path, name: &str, header: &str) -> Result<Self, OutputError> {
        let path = directory.join(name);
        match std::fs::create_dir_all(directory).and_then(|()| File::create(&path)) {
            Ok(file) => Ok(Self { path, file, buffer: format!("{header}\n").into_bytes() }),
            Err(source) => Err(OutputError { path, source }),
        }
    }

    #[inline]
    pub(crate) fn push_integer(&mut self, value: impl itoa::Integer) -> &mut Self {
        self.push_name(itoa::Buffer::new().format(value))
    }

    /// Appends a field that has no comma, double quote or line break.
    #[inline]
    pub(crate) fn push_name(&mut self, name: &str) -> &mut Self {
        self.buffer.extend_from_slice(name.as_bytes());
        self.buffer.push(b',');
        self
    }

    /// Appends any field, in double quotes if it needs them.
    #[inline]
    pub(crate) fn push_text(&mut self, text: &[u8]) -> &mut Self {
        let is_special = |byte: &u8| matches!(byte, b',' | b'"' | b'\r' | b'\n');
        if text.iter().fold(false, |needs_quotes, byte| needs_quotes | is_special(byte)) {
            self.buffer.push(b'"');
            for byte in text {
                self.buffer.extend(std::iter::repeat_n(byte, 1 + usize::from(*byte == b'"')));
            }
            self.buffer.push(b'"');
        } else {
            self.buffer.extend_from_slice(text);
        }
        self.buffer.push(b',');
        self
    }

    #[inline]
    pub(crate) fn end_row(&mut self) -> Result<(), OutputError> {
        *self.buffer.last_mut().expect("a row has a field") = b'\n';
        if self.buffer.len() >= FLUSH_BYTES { self.flush_buffer() } else { Ok(()) }
    }

    pub(crate) fn finish(mut self) -> Result<(), OutputError> {
        self.flush_buffer()
    }

    pub(crate) fn flush_buffer(&mut self) -> Result<(), OutputError> {
        let result = self.file.write_all(&self.buffer);
        self.buffer.clear();
        result.map_err(|source| OutputError { path: self.path.clone(), source })
    }
}
