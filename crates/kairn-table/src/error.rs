//! The error of a file that cannot be read as a table.

use std::fmt::{self, Display};

/// A file that is missing, unreadable or malformed.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub struct InputError {
    pub file: String,
    /// Counted from 1. Absent if the cause concerns the whole file.
    pub line: Option<u64>,
    pub cause: String,
}

impl InputError {
    pub fn new(file: impl Display, line: Option<u64>, cause: impl Display) -> Self {
        Self { file: file.to_string(), line, cause: cause.to_string() }
    }
}

impl Display for InputError {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.line {
            Some(line) => write!(formatter, "{}, line {line}: {}", self.file, self.cause),
            None => write!(formatter, "{}: {}", self.file, self.cause),
        }
    }
}
