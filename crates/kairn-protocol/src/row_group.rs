//! The trade groups of ordered streams, and their encoding.
//!
//! A row without flags has the bytes of a [`TradeRow`]. The other forms use values that those never have:
//!
//! | row | bytes |
//! |---|---|
//! | terms | id suffix, flags with the side, counterparty, instrument, quantity, amount; then, by the flags, the change of version and the [`OptionalTerms`] |
//! | match | [`MATCH_MARKER`], the change of trade number, the [`MatchDigest`] |

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{
    DecodeError, MatchDigest, OptionalTerms, RequestVersion, Side, TaggedFields, Terminated,
    TradeDate, TradeId, TradeNumber, TradeRow, TradeTerms, decode_next, encode_into,
    row_decoder::read_signed_varint,
};

/// Starts a match row. Any other row starts with the length of an id suffix, which is below 128.
const MATCH_MARKER: u8 = 0xff;

const SELL_FLAG: u8 = 1;
const VERSION_FLAG: u8 = 1 << 1;
const HOLD_FLAG: u8 = 1 << 2;
const IGNORES_CONFLICT_FLAG: u8 = 1 << 3;
const OPTIONAL_TERMS_FLAG: u8 = 1 << 4;
const KNOWN_FLAGS: u8 = (OPTIONAL_TERMS_FLAG << 1) - 1;

/// Rows of one submitter under one signature.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RowGroup {
    /// The date of each [`Row::Terms`].
    pub trade_date: TradeDate,
    /// The number of groups just before this one in its stream whose results the node had not read
    /// when it signed this one. The ledger may forget the results of all earlier groups.
    pub unread_group_count: u32,
    /// The version from which that of the first [`Row::Terms`] changes. A node sets it to the highest version
    /// of its [`Row::Match`] rows, if it has any.
    pub first_version: RequestVersion,
    /// The prefix that all trade ids of the group share.
    pub id_prefix: Bytes,
    pub rows: Bytes,
}

/// `Id` is a [`TradeId`] to pack, or a decoded suffix of one.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Row<Id> {
    Terms(TermsRow<Id>),
    /// Matches a trade that the node has received. `digest` is that of the node's own record, so a
    /// wrong event cannot make it match other terms.
    Match {
        number: TradeNumber,
        digest: MatchDigest,
    },
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct TermsRow<Id> {
    pub id: Id,
    pub terms: TradeTerms,
    /// Never empty.
    pub optional_terms: Option<Box<OptionalTerms>>,
    /// The version of the request that submitted the row.
    pub version: RequestVersion,
    /// Whether the submitter holds the trade.
    pub is_held: bool,
    /// Whether the row leaves a counterparty's trade with other terms undisputed. Its id may then be padded.
    pub ignores_conflict: bool,
}

impl<Id> TermsRow<Id> {
    /// Returns a row without flags or optional terms.
    #[inline]
    pub fn new(id: Id, terms: TradeTerms, version: RequestVersion) -> Self {
        Self { id, terms, optional_terms: None, version, is_held: false, ignores_conflict: false }
    }
}

impl RowGroup {
    /// Packs at most [`crate::limits::MAX_GROUP_TRADES`] rows.
    pub fn pack<'a>(
        trade_date: TradeDate,
        unread_group_count: u32,
        rows: impl Iterator<Item = &'a Row<TradeId>> + Clone,
    ) -> Self {
        Self::pack_from_version((trade_date, unread_group_count), None, rows)
    }

    /// Like [`Self::pack`], and sets [`Self::first_version`] if `first_version` is present.
    pub fn pack_from_version<'a>(
        (trade_date, unread_group_count): (TradeDate, u32),
        first_version: Option<RequestVersion>,
        rows: impl Iterator<Item = &'a Row<TradeId>> + Clone,
    ) -> Self {
        let terms_rows = rows.clone().filter_map(|row| match row {
            Row::Terms(row) => Some(row),
            Row::Match { .. } => None,
        });
        let first_version =
            first_version.or(terms_rows.clone().next().map(|row| row.version)).unwrap_or_default();
        let id_prefix = crate::trade::find_common_prefix(terms_rows.map(|row| row.id.as_bytes()));
        let mut bytes = Vec::with_capacity(rows.size_hint().0 * 32);
        let (mut last_version, mut last_number) = (first_version.0, 0);
        for row in rows {
            match row {
                Row::Terms(row) => {
                    encode_terms_row(row, id_prefix.len(), &mut last_version, &mut bytes)
                }
                Row::Match { number, digest } => {
                    let change = compute_change(&mut last_number, number.0);
                    encode_into(&(MATCH_MARKER, change, digest), &mut bytes);
                }
            }
        }
        let id_prefix = Bytes::copy_from_slice(id_prefix);
        Self { trade_date, unread_group_count, first_version, id_prefix, rows: bytes.into() }
    }

    /// Returns each row, with its id less [`Self::id_prefix`]. An error ends the iteration.
    #[inline]
    pub fn iter_rows(&self) -> impl Iterator<Item = Result<Row<&[u8]>, DecodeError>> {
        let mut decoder =
            RowDecoder { input: &self.rows, version: self.first_version.0, number: 0 };
        std::iter::from_fn(
            #[inline(always)]
            move || match TradeRow::decode_fast(&mut decoder.input) {
                Some(TradeRow { id_suffix, terms }) => Some(Ok(Row::Terms(TermsRow::new(
                    id_suffix,
                    terms,
                    RequestVersion(decoder.version),
                )))),
                None if let Some(row) = decoder.decode_match_fast() => Some(Ok(row)),
                None if decoder.input.is_empty() => None,
                None => Some(decoder.decode_row().inspect_err(|_| decoder.input = &[])),
            },
        )
    }
}

/// Returns `value` less `previous`, which then becomes `value`.
#[inline]
pub(crate) fn compute_change(previous: &mut u64, value: u64) -> i64 {
    value.wrapping_sub(std::mem::replace(previous, value)) as i64
}

/// The inverse of [`compute_change`].
#[inline]
pub(crate) fn apply_change(previous: &mut u64, change: i64) -> u64 {
    *previous = previous.wrapping_add_signed(change);
    *previous
}

fn encode_terms_row(
    row: &TermsRow<TradeId>,
    prefix_length: usize,
    last_version: &mut u64,
    bytes: &mut Vec<u8>,
) {
    let TradeTerms { side, counterparty, instrument, quantity, amount } = row.terms;
    let version_change = compute_change(last_version, row.version.0);
    let optional_terms = row.optional_terms.as_deref().filter(|terms| !terms.is_empty());
    let flags = (u8::from(side == Side::Sell) * SELL_FLAG)
        | (u8::from(version_change != 0) * VERSION_FLAG)
        | (u8::from(row.is_held) * HOLD_FLAG)
        | (u8::from(row.ignores_conflict) * IGNORES_CONFLICT_FLAG)
        | (u8::from(optional_terms.is_some()) * OPTIONAL_TERMS_FLAG);
    let id_suffix = &row.id.as_bytes()[prefix_length..];
    bytes.push(id_suffix.len() as u8);
    bytes.extend_from_slice(id_suffix);
    encode_into(&(flags, counterparty, instrument, quantity, amount), bytes);
    if version_change != 0 {
        encode_into(&version_change, bytes);
    }
    if let Some(terms) = optional_terms {
        encode_into(&Terminated(*terms), bytes);
    }
}

struct RowDecoder<'a> {
    input: &'a [u8],
    version: u64,
    number: u64,
}

impl<'a> RowDecoder<'a> {
    /// Reads the usual match row. For any other it returns `None`, and changes nothing.
    #[inline(always)]
    fn decode_match_fast(&mut self) -> Option<Row<&'a [u8]>> {
        let mut input = self.input.strip_prefix(&[MATCH_MARKER])?;
        let change = read_signed_varint(&mut input)?;
        let digest;
        (digest, self.input) = input.split_first_chunk()?;
        let number = TradeNumber(apply_change(&mut self.number, change));
        Some(Row::Match { number, digest: MatchDigest(*digest) })
    }

    fn decode_row(&mut self) -> Result<Row<&'a [u8]>, DecodeError> {
        let build_error = DecodeError::new::<Row<TradeId>>;
        let input = &mut self.input;
        if let [MATCH_MARKER, ..] = input {
            let (_, change, digest): (u8, _, _) = decode_next(input)?;
            let number = TradeNumber(apply_change(&mut self.number, change));
            return Ok(Row::Match { number, digest });
        }
        let (id, flags, counterparty, instrument, quantity, amount): (_, u8, _, _, _, _) =
            decode_next(input)?;
        if flags & !KNOWN_FLAGS != 0 {
            return Err(build_error("the row has an unknown flag"));
        }
        let has_flag = |flag| flags & flag != 0;
        if has_flag(VERSION_FLAG) {
            apply_change(&mut self.version, decode_next(input)?);
        }
        let mut optional_terms = None;
        if has_flag(OPTIONAL_TERMS_FLAG) {
            let Terminated::<OptionalTerms>(terms) = decode_next(input)?;
            if terms.is_empty() {
                return Err(build_error("the row's optional terms are empty"));
            }
            optional_terms = Some(Box::new(terms));
        }
        let side = if has_flag(SELL_FLAG) { Side::Sell } else { Side::Buy };
        Ok(Row::Terms(TermsRow {
            id,
            terms: TradeTerms { side, counterparty, instrument, quantity, amount },
            optional_terms,
            version: RequestVersion(self.version),
            is_held: has_flag(HOLD_FLAG),
            ignores_conflict: has_flag(IGNORES_CONFLICT_FLAG),
        }))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{AssetId, MemberId, TradeGroup, TradeKind};

    const TERMS: TradeTerms = TradeTerms {
        side: Side::Sell,
        counterparty: MemberId(200),
        instrument: AssetId(9000),
        quantity: 500,
        amount: 5_000_000,
    };

    fn build_row(id: &str, version: u64) -> TermsRow<TradeId> {
        TermsRow::new(TradeId::new(id.as_bytes()).unwrap(), TERMS, RequestVersion(version))
    }

    fn build_mixed_rows() -> Vec<Row<TradeId>> {
        let optional_terms = OptionalTerms {
            settlement_date: Some(TradeDate(3)),
            kind: TradeKind::Free,
            after: Some((TradeDate(1), TradeId::new(b"OPEN").unwrap())),
            allows_partial: true,
        };
        vec![
            Row::Match { number: TradeNumber(1 << 40), digest: MatchDigest([1; 8]) },
            Row::Terms(build_row("ID-1", 1 << 36)),
            Row::Terms(TermsRow { is_held: true, ..build_row("ID-", 7) }),
            Row::Terms(build_row("ID-3", 7)),
            Row::Match { number: TradeNumber(5), digest: MatchDigest([2; 8]) },
            Row::Terms(TermsRow {
                optional_terms: Some(Box::new(optional_terms)),
                ignores_conflict: true,
                ..build_row("ID-44", u64::MAX)
            }),
            Row::Terms(build_row("ID-5", u64::MAX)),
        ]
    }

    fn unpack_rows(group: &RowGroup) -> Result<Vec<Row<TradeId>>, DecodeError> {
        let rows = group.iter_rows().map(|row| {
            Ok(match row? {
                Row::Match { number, digest } => Row::Match { number, digest },
                Row::Terms(row) => {
                    let TermsRow { id, terms, optional_terms, version, is_held, ignores_conflict } =
                        row;
                    let id = TradeId::from_parts(&group.id_prefix, id).unwrap();
                    Row::Terms(TermsRow {
                        id,
                        terms,
                        optional_terms,
                        version,
                        is_held,
                        ignores_conflict,
                    })
                }
            })
        });
        rows.collect()
    }

    #[test]
    fn every_form_of_row_is_decoded_as_it_was_packed() {
        let rows = build_mixed_rows();
        let group = RowGroup::pack(TradeDate(1), 0, rows.iter());
        assert_eq!(&group.id_prefix[..], b"ID-");
        assert_eq!(unpack_rows(&group), Ok(rows));
    }

    #[test]
    fn plain_rows_take_the_bytes_that_they_took_without_extensions() {
        let ids = ["PREFIX-A1", "PREFIX-B22"];
        let rows = ids.map(|id| Row::Terms(build_row(id, 1 << 40)));
        let positional =
            TradeGroup::pack(TradeDate(1), ids.iter().map(|id| (id.as_bytes(), TERMS)));
        assert_eq!(RowGroup::pack(TradeDate(1), 0, rows.iter()).rows, positional.rows);
    }

    #[test]
    fn truncated_group_gives_an_error_or_its_first_rows() {
        let rows = build_mixed_rows();
        let group = RowGroup::pack(TradeDate(1), 0, rows.iter());
        let results = (0..group.rows.len()).map(|length| {
            unpack_rows(&RowGroup { rows: group.rows.slice(..length), ..group.clone() })
        });
        let prefixes: Vec<_> = results.flatten().collect();
        assert_eq!(prefixes, Vec::from_iter((0..rows.len()).map(|count| rows[..count].to_vec())));
    }

    #[test]
    fn unknown_flag_is_an_error() {
        let group = RowGroup::pack(TradeDate(1), 0, [Row::Terms(build_row("A", 1))].iter());
        let mut rows = group.rows.to_vec();
        rows[1] |= KNOWN_FLAGS + 1;
        assert!(unpack_rows(&RowGroup { rows: rows.into(), ..group }).is_err());
    }
}
