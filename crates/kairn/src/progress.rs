//! The progress of a long command, on standard error.

use std::time::{Duration, Instant};

use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};

use crate::output::print_diagnostic;

const LINE_INTERVAL: Duration = Duration::from_secs(2);

/// A bar on a terminal, and otherwise a line at intervals. Dropping it removes the bar.
pub struct Progress {
    bar: ProgressBar,
    last_line_time: Instant,
}

impl Progress {
    pub fn start() -> Self {
        let style = ProgressStyle::with_template("{bar:30} {percent:>3}% {elapsed} {msg}");
        let bar = ProgressBar::new(1).with_style(style.expect("the template is valid"));
        Self { bar: bar.with_finish(ProgressFinish::AndClear), last_line_time: Instant::now() }
    }

    pub fn update(&mut self, position: u64, length: u64, message: String) {
        if !self.bar.is_hidden() {
            self.bar.set_length(length);
            self.bar.set_position(position);
            self.bar.set_message(message);
        } else if self.last_line_time.elapsed() >= LINE_INTERVAL {
            self.last_line_time = Instant::now();
            print_diagnostic(&format!("{:>3}% {message}", position * 100 / length.max(1)));
        }
    }
}
