//! Limits the answered rows that the member's books have not applied, by the measured speed of the books.
//!
//! A funding call follows those rows in the member's stream, so a node that signs faster than it books misses its
//! calls. A stall of the stream does not lower the speed, because only the time of applying pages counts.

use std::{collections::VecDeque, time::Duration};

/// The speed is an average over about this much of the books' time.
const SPEED_PERIOD: Duration = Duration::from_secs(1);
/// The most weight that earlier pages keep. Books that the limit has left idle would remember one stall for long.
const MAX_WEIGHT: f64 = 0.8;
/// The books' time also covers the counterparties' trades, so a node with few rows measures a low speed.
const MIN_LIMIT_ROWS: usize = 1 << 14;

#[derive(Default)]
pub(crate) struct BooksWindow {
    /// The sequence and the row count of each answered group that the stream has not shown, in order.
    groups: VecDeque<(u64, usize)>,
    row_count: usize,
    /// The rows that the stream has shown since the last page's time was recorded.
    page_row_count: usize,
    /// Decaying sums of the rows that the books applied, and of their time in seconds.
    recent: (f64, f64),
    /// `None` until the books have applied a group.
    limit_rows: Option<usize>,
}

impl BooksWindow {
    pub fn has_capacity(&self) -> bool {
        self.limit_rows.is_none_or(|limit| self.row_count < limit)
    }

    pub fn record_answer(&mut self, sequence: u64, row_count: usize, is_in_stream: bool) {
        if is_in_stream {
            self.page_row_count += row_count;
        } else {
            self.groups.push_back((sequence, row_count));
            self.row_count += row_count;
        }
    }

    /// Notes that the stream has shown the group `sequence`.
    pub fn record_booking(&mut self, sequence: u64) {
        while let Some((_, row_count)) = self.groups.pop_front_if(|group| group.0 <= sequence) {
            self.row_count -= row_count;
            self.page_row_count += row_count;
        }
    }

    /// `duration` is the books' time for the last page, or `None` if that had other work than trades.
    pub fn record_page(&mut self, duration: Option<Duration>, max_lag: Duration) {
        let (row_count, (rows, seconds)) =
            (std::mem::take(&mut self.page_row_count), &mut self.recent);
        if let Some(duration) = duration.filter(|_| row_count > 0 || *rows > 0.0) {
            let weight = SPEED_PERIOD.div_duration_f64(SPEED_PERIOD + duration).min(MAX_WEIGHT);
            *rows = *rows * weight + row_count as f64;
            *seconds = *seconds * weight + duration.as_secs_f64();
        }
        if *rows > 0.0 {
            // The conversion saturates if no time has passed.
            let limit_rows = (*rows / *seconds * max_lag.as_secs_f64()) as usize;
            self.limit_rows = Some(limit_rows.max(MIN_LIMIT_ROWS));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn count_allowed_groups(window: &mut BooksWindow, first_sequence: u64) -> u64 {
        let mut sequence = first_sequence;
        while window.has_capacity() {
            window.record_answer(sequence, 1_000, false);
            sequence += 1;
        }
        sequence - first_sequence
    }

    #[test]
    fn limit_recovers_from_one_slow_page() {
        let mut window = BooksWindow::default();
        for (sequence, duration_ms) in (1..).zip([10, 3_000].into_iter().chain([10; 24])) {
            window.record_answer(sequence, 10_000, true);
            window.record_page(Some(Duration::from_millis(duration_ms)), Duration::from_secs(1));
        }
        assert!(count_allowed_groups(&mut window, 100) > 700);
    }

    #[test]
    fn limit_is_what_the_books_apply_in_max_lag() {
        let mut window = BooksWindow::default();
        (1..=132).for_each(|sequence| window.record_answer(sequence, 1_000, false));
        window.record_booking(125);
        window.record_page(Some(Duration::from_millis(500)), Duration::from_millis(250));
        assert_eq!(count_allowed_groups(&mut window, 133), 63 - 7);
        window.record_page(None, Duration::from_millis(500));
        assert_eq!(count_allowed_groups(&mut window, 189), 125 - 63);
    }
}
