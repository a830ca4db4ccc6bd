//! A command's result on standard output, as text or JSON.

use std::io::{self, Write};

use serde::Serialize;

#[derive(Clone, Copy, Debug)]
pub struct Output {
    pub is_json: bool,
}

impl Output {
    /// Prints `value` as one line of JSON, or else the text. A closed pipe is no error.
    pub fn print(
        self,
        value: &impl Serialize,
        format_text: impl FnOnce() -> String,
    ) -> anyhow::Result<()> {
        self.try_print(value, format_text).map(drop)
    }

    /// Like [`Self::print`], and returns whether the pipe is still open.
    pub fn try_print(
        self,
        value: &impl Serialize,
        format_text: impl FnOnce() -> String,
    ) -> anyhow::Result<bool> {
        let text = if self.is_json { serde_json::to_string(value)? } else { format_text() };
        match writeln!(io::stdout().lock(), "{}", text.trim_end()) {
            Err(error) if error.kind() != io::ErrorKind::BrokenPipe => Err(error.into()),
            result => Ok(result.is_ok()),
        }
    }

    /// Prints `text` on standard error, unless `--json` reserves that for one error object.
    pub fn print_notice(self, text: &str) {
        if !self.is_json {
            print_diagnostic(text);
        }
    }
}

/// Prints a line on standard error. Unlike `eprintln!`, it does not panic if that is closed or full,
/// which would replace the command's exit code.
pub fn print_diagnostic(text: &str) {
    drop(writeln!(io::stderr(), "{}", text.trim_end()));
}

/// Formats `rows` in aligned columns. A column whose header starts with `>` is right-aligned.
pub fn format_table<const N: usize>(
    headers: [&str; N],
    rows: impl IntoIterator<Item = [String; N]>,
) -> String {
    let header_row = headers.map(|header| header.trim_start_matches('>').to_owned());
    let rows: Vec<_> = std::iter::once(header_row).chain(rows).collect();
    let widths: [usize; N] = std::array::from_fn(|column| {
        rows.iter().map(|row| row[column].chars().count()).max().unwrap_or(0)
    });
    let format_row = |row: &[String; N]| {
        let cells = row.iter().zip(widths).zip(headers).map(|((cell, width), header)| {
            if header.starts_with('>') {
                format!("{cell:>width$}")
            } else {
                format!("{cell:width$}")
            }
        });
        format!("{}\n", cells.collect::<Vec<_>>().join("  ").trim_end())
    };
    rows.iter().map(format_row).collect()
}

/// Formats one `name  value` line per field.
pub fn format_fields<'a>(fields: impl IntoIterator<Item = (&'a str, String)>) -> String {
    let table = format_table(["", ""], fields.into_iter().map(|(name, it)| [name.to_owned(), it]));
    table.trim_start().to_owned()
}

/// Formats an absent value as `-`.
pub fn format_optional(value: Option<impl ToString>) -> String {
    value.map_or_else(|| "-".to_owned(), |value| value.to_string())
}

/// Formats the first 20 of `items`, separated by commas, and the number of the others.
pub fn format_list(items: &[impl ToString]) -> String {
    let listed: Vec<_> = items.iter().take(20).map(ToString::to_string).collect();
    match items.len() - listed.len() {
        0 => listed.join(", "),
        omitted_count => format!("{} and {omitted_count} more", listed.join(", ")),
    }
}

pub fn format_flag(is_set: bool) -> String {
    if is_set { "yes" } else { "no" }.to_owned()
}

/// Formats a Unix time as RFC 3339, in UTC.
pub fn format_time(time_ms: u64) -> String {
    let time =
        i64::try_from(time_ms).ok().and_then(|it| jiff::Timestamp::from_millisecond(it).ok());
    format_optional(time)
}

/// Formats an outage or a warning as one line.
pub fn format_problem(is_outage: bool, since_ms: Option<u64>, message: &str) -> String {
    let since = since_ms.map(|time_ms| format!(" since {}", format_time(time_ms / 1000 * 1000)));
    format!(
        "{}{}. {message}\n",
        if is_outage { "OUTAGE" } else { "WARNING" },
        since.unwrap_or_default()
    )
}
