//! Finds the duplicate rows that exactly repeat a recent trade. The ledger compares only hashes.

use std::sync::Arc;

use kairn_protocol::{TradeNumber, prefetch_line};

use crate::history::span::{Repeat, RowPosition, Span};

/// The trades are scattered in memory, so each step loads those of this many rows together.
const PREFETCH_ROWS: usize = 64;

/// A span with trades, and its table's distance from the current one, plus 1.
type WindowSpan<'a> = (&'a Span, u8);

pub(super) struct RepeatFinder<'a> {
    /// In ascending order, like `spans`.
    first_numbers: Vec<u64>,
    spans: Vec<WindowSpan<'a>>,
}

impl<'a> RepeatFinder<'a> {
    /// `tables` are the spans of the current table and of the previous ones, newest first.
    pub fn new(tables: impl Iterator<Item = &'a [Arc<Span>]>) -> Self {
        let spans = tables.zip(1..).flat_map(|(spans, table_count)| {
            let spans = spans.iter().rev();
            spans.filter_map(move |span| Some((span.get_first_number()?, (&**span, table_count))))
        });
        let (first_numbers, spans) = Vec::from_iter(spans).into_iter().rev().unzip();
        Self { first_numbers, spans }
    }

    #[inline(always)]
    fn find_trade(&self, number: TradeNumber) -> Option<(WindowSpan<'a>, &'a RowPosition)> {
        let index =
            self.first_numbers.partition_point(|first| *first <= number.0).checked_sub(1)?;
        let row = self.spans[index].0.find_row(number)?;
        prefetch_line(std::slice::from_ref(row), 0);
        Some((self.spans[index], row))
    }

    /// Returns, for each of the `repeats` of `span`, the number of tables from the current one through that
    /// of its trade, or 0 if it must be stored whole.
    pub fn count_tables(&self, span: &Span) -> Vec<u8> {
        let (mut table_counts, mut trades) = (Vec::with_capacity(span.repeats.len()), Vec::new());
        for repeats in span.repeats.chunks(PREFETCH_ROWS) {
            trades.clear();
            trades.extend(repeats.iter().map(|repeat| self.find_trade(repeat.number)));
            for (repeat, trade) in repeats.iter().zip(&trades) {
                span.prefetch_row(&repeat.row);
                trade.inspect(|((span, _), row)| span.prefetch_row(row));
            }
            table_counts.extend(repeats.iter().zip(&trades).map(|(repeat, trade)| match *trade {
                Some(((first_span, count), row)) if is_exact(span, repeat, first_span, row) => {
                    count
                }
                _ => 0,
            }));
        }
        table_counts
    }
}

/// Returns whether `repeat` has the id and the terms of the row at `first_position`, from the other side.
#[inline(always)]
fn is_exact(span: &Span, repeat: &Repeat, first_span: &Span, first_position: &RowPosition) -> bool {
    let (prefix, second) = span.read_row(&repeat.row);
    let (first_prefix, first) = first_span.read_row(first_position);
    let (first, second, submitter) = (first.row, second.row, repeat.row.submitter);
    let is_same_id = match (first_prefix, prefix) {
        ([], []) => first.id_suffix == second.id_suffix,
        _ => {
            let mut ids = [[prefix, second.id_suffix], [first_prefix, first.id_suffix]];
            ids.sort_unstable_by_key(|[prefix, _]| prefix.len());
            let [[short_prefix, long_suffix], [long_prefix, short_suffix]] = ids;
            let infix = long_prefix.strip_prefix(short_prefix);
            infix.and_then(|infix| long_suffix.strip_prefix(infix)) == Some(short_suffix)
        }
    };
    is_same_id
        && first.terms.counterparty == submitter
        && first.terms.to_trade(first_position.submitter, TradeNumber(0)).to_terms(submitter)
            == second.terms
}
