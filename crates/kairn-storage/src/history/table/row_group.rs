//! The residual body of a `RowGroup`, without what its results and the tables determine.
//!
//! An accepted row is in the table. A row that matches a trade repeats what its member has received,
//! so it only refers to that trade, in this table or in one of the last few.
//!
//! | part | contents |
//! |---|---|
//! | literal | the event up to the id prefix |
//! | varint | [`ROW_GROUP_MARKER`] plus the prefix's length |
//! | literal | the prefix, unless a row's id has it |
//! | three literals | the rows' length; the payload's end and the signature; the outcome |
//! | for each row | one byte with its [`RowKind`] and its flags, and what that kind needs |

use kairn_protocol::{
    MatchDigest, Outcome, Receipt, RowResult, RowResults, TradeNumber, TradeTerms, decode,
};

use super::match_notice::MatchNotices;
use crate::{
    history::group::RecordedGroup,
    id_codec::IdBuffer,
    packing::{get_offset, read_bytes, write_bytes, write_varint},
    trade_rows::{
        EncodedRow, FLAGS_BOUND, TRAILER_FLAGS, apply_change, encode_change, read_row,
        write_match_row, write_trade_row,
    },
};

/// Above the length of any prefix of a `TradeGroup` with an accepted row.
pub(super) const ROW_GROUP_MARKER: usize = 64;

/// In the bits above the row's flags.
#[derive(Clone, Copy)]
#[repr(u8)]
enum RowKind {
    /// The member's next row of the table. With [`TRAILER_FLAGS`], its trailer follows as a literal.
    Accepted = 0,
    /// Likewise, but it is the received trade that its result names.
    Repeated = FLAGS_BOUND,
    /// A match by the number that its result names. The digest follows.
    Match = 2 * FLAGS_BOUND,
    /// The row follows as a literal.
    Literal = 3 * FLAGS_BOUND,
}

impl RowKind {
    #[inline]
    fn from_byte(byte: u8) -> Self {
        [Self::Accepted, Self::Repeated, Self::Match, Self::Literal]
            [usize::from(byte / FLAGS_BOUND)]
    }
}

#[derive(Default)]
pub(super) struct RowGroupWriter {
    rows: Vec<u8>,
}

impl RowGroupWriter {
    /// Appends the body of `group`. Returns the number of tables that it refers to, from the current one.
    /// `table_counts` start with [those](super::repeats) of its repeated rows.
    pub fn write_body(
        &mut self,
        (group, results): (&RecordedGroup, &RowResults),
        mut table_counts: &[u8],
        notices: &mut MatchNotices,
        output: &mut Vec<u8>,
    ) -> u8 {
        let RecordedGroup { event, id_prefix, encoded_outcome, .. } = *group;
        let rows = &mut self.rows;
        let (mut has_derived_prefix, mut max_table_count, mut last_match) = (false, 0, 0);
        rows.clear();
        notices.clear_duplicates();
        group.visit_rows(results, |row, range, result| {
            notices.add_result(result);
            match (row, result) {
                (EncodedRow::Terms(row), RowResult::Accepted { .. } | RowResult::Duplicate(_)) => {
                    let kind = match result {
                        RowResult::Duplicate(_) => (table_counts.split_off_first())
                            .filter(|table_count| **table_count > 0)
                            .map(|table_count| (RowKind::Repeated, *table_count)),
                        _ => Some((RowKind::Accepted, 0)),
                    };
                    if let Some((kind, table_count)) = kind.filter(|_| row.is_canonical) {
                        (has_derived_prefix, max_table_count) =
                            (true, max_table_count.max(table_count));
                        rows.push(kind as u8 | row.flags);
                        if row.flags & TRAILER_FLAGS != 0 {
                            write_bytes(row.trailer, rows);
                        }
                        return;
                    }
                }
                (EncodedRow::Match { change, digest, is_canonical }, result) => {
                    last_match = apply_change(last_match, change);
                    if is_canonical && result == RowResult::Duplicate(TradeNumber(last_match)) {
                        rows.push(RowKind::Match as u8);
                        return rows.extend_from_slice(digest);
                    }
                }
                _ => {}
            }
            rows.push(RowKind::Literal as u8);
            write_bytes(&event[range], rows);
        });

        let (prefix_offset, rows_offset) =
            (get_offset(event, id_prefix), get_offset(event, group.rows));
        write_bytes(&event[..prefix_offset], output);
        write_varint((ROW_GROUP_MARKER + id_prefix.len()) as u64, output);
        write_bytes(if has_derived_prefix { &[] } else { id_prefix }, output);
        write_bytes(&event[prefix_offset + id_prefix.len()..rows_offset], output);
        let signature_end = get_offset(event, encoded_outcome);
        write_bytes(&event[rows_offset + group.rows.len()..signature_end], output);
        write_bytes(encoded_outcome, output);
        output.extend_from_slice(rows);
        max_table_count
    }
}

/// The trades of a reader's member. Each method puts the id in `id`, and returns the member's terms and
/// the id's length.
pub(super) trait TradeSource {
    fn take_submitted_trade(&mut self, id: &mut IdBuffer) -> Option<(TradeTerms, usize)>;

    fn find_received_trade(
        &self,
        number: TradeNumber,
        id: &mut IdBuffer,
    ) -> Option<(TradeTerms, usize)>;
}

/// Appends the event from its id prefix on. `body` follows the prefix's length.
pub(super) fn write_event(
    mut body: &[u8],
    prefix_length: usize,
    trades: &mut impl TradeSource,
    notices: &mut MatchNotices,
    output: &mut Vec<u8>,
) -> Option<()> {
    let body = &mut body;
    let [prefix, rows_length, signature, outcome] = [(); 4].map(|()| read_bytes(body));
    let Outcome::Applied(Receipt::Rows(results)) = decode(outcome?).ok()? else { return None };
    let (prefix_offset, mut is_prefix_missing) = (output.len(), prefix?.len() != prefix_length);
    let (mut id, mut last_match) = ([0; _], 0);
    output.extend_from_slice(if is_prefix_missing { id.get(..prefix_length)? } else { prefix? });
    output.extend_from_slice(rows_length?);
    notices.clear_duplicates();
    for result in results.iter() {
        let (byte, result) = (*body.split_off_first()?, result.ok()?);
        notices.add_result(result);
        let (terms, id_length) = match (RowKind::from_byte(byte), result) {
            (RowKind::Accepted, _) => trades.take_submitted_trade(&mut id)?,
            (RowKind::Repeated, RowResult::Duplicate(number)) => {
                trades.find_received_trade(number, &mut id)?
            }
            (RowKind::Match, RowResult::Duplicate(TradeNumber(number))) => {
                let change = encode_change(std::mem::replace(&mut last_match, number), number);
                write_match_row(change, body.split_off(..size_of::<MatchDigest>())?, output);
                continue;
            }
            (RowKind::Literal, result) => {
                let row = read_bytes(body)?;
                if let EncodedRow::Match { change, .. } = read_row(&mut { row })? {
                    last_match = apply_change(last_match, change);
                } else if let RowResult::Accepted { .. } = result {
                    trades.take_submitted_trade(&mut id)?;
                }
                output.extend_from_slice(row);
                continue;
            }
            _ => return None,
        };
        if std::mem::take(&mut is_prefix_missing) {
            output[prefix_offset..][..prefix_length].copy_from_slice(&id[..prefix_length]);
        }
        write_trade_row(&id, [prefix_length, id_length], (&terms, byte % FLAGS_BOUND), output)?;
        if byte & TRAILER_FLAGS != 0 {
            output.extend_from_slice(read_bytes(body)?);
        }
    }
    output.extend_from_slice(signature?);
    output.extend_from_slice(outcome?);
    (body.is_empty() && !is_prefix_missing).then_some(())
}
