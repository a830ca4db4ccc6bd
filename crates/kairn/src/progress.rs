//! The progress of a long command, on standard error.

use std::time::{Duration, Instant};

use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};

use crate::output::Output;

const LINE_INTERVAL: Duration = Duration::from_secs(2);

/// A bar on a terminal, and otherwise a line at intervals. With `--json` it shows nothing.
/// Dropping it removes the bar.
pub struct Progress {
    bar: ProgressBar,
    last_line_time: Instant,
    output: Output,
}

impl Progress {
    pub fn start(output: Output) -> Self {
        let style = ProgressStyle::with_template("{bar:30} {percent:>3}% {elapsed} {msg}");
        let bar = if output.is_json { ProgressBar::hidden() } else { ProgressBar::new(1) };
        let bar = bar.with_style(style.expect("the template is valid"));
        Self {
            bar: bar.with_finish(ProgressFinish::AndClear),
            last_line_time: Instant::now(),
            output,
        }
    }

    pub fn update(&mut self, position: u64, length: u64, message: String) {
        if !self.bar.is_hidden() {
            self.bar.set_length(length);
            self.bar.set_position(position);
            self.bar.set_message(message);
        } else if self.last_line_time.elapsed() >= LINE_INTERVAL {
            self.last_line_time = Instant::now();
            self.output.print_notice(&format!("{:>3}% {message}", position * 100 / length.max(1)));
        }
    }
}
