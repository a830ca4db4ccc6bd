//! The final result of each row of a [`crate::RowGroup`].

use bytes::Bytes;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use smallvec::SmallVec;

use crate::{
    DecodeError, TradeNumber, TradeRejection, decode_next, encode_into,
    row_decoder::{encode_signed_varint, read_signed_varint},
    row_group::{apply_change, compute_change},
};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RowResult {
    Accepted {
        number: TradeNumber,
        is_unmatched: bool,
    },
    /// The trade exists with equal terms. If it waited for this submitter, it is now matched.
    Duplicate(TradeNumber),
    Rejected(TradeRejection),
    /// The row had no effect, and never will. Its node sends it again in a later group.
    Deferred(Deferral),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Deferral {
    #[error("the collecting batch holds max_batch_trades")]
    BatchFull,
    #[error("the submitter has max_pending_trades unsettled")]
    PendingQuota,
    #[error("the submitter has a quarter of max_pending_trades unsettled with this counterparty")]
    PairQuota,
    /// For a [`crate::Row::Match`]. Send the row with its id and terms.
    #[error("the trade is not among the recent unmatched trades")]
    TermsNeeded,
}

/// One byte for an accepted row, and about four for a duplicate.
#[derive(Serialize, Deserialize)]
enum EncodedResult {
    Accepted,
    AcceptedUnmatched,
    /// The change from the previous duplicate's number, or from `first_number`.
    Duplicate(i64),
    Rejected(TradeRejection),
    Deferred(Deferral),
}

/// The variant index of [`EncodedResult::Duplicate`].
const DUPLICATE_INDEX: u8 = 2;

impl EncodedResult {
    /// Does what [`encode_into`] does, with few branches.
    #[inline(always)]
    fn encode_fast(&self, bytes: &mut Vec<u8>) {
        match *self {
            Self::Accepted => bytes.push(0),
            Self::AcceptedUnmatched => bytes.push(1),
            Self::Duplicate(change) if let Some((word, length)) = encode_signed_varint(change) => {
                let end = bytes.len() + 1 + length;
                bytes.extend_from_slice(&(word << 8 | u64::from(DUPLICATE_INDEX)).to_le_bytes());
                bytes.truncate(end);
            }
            _ => encode_into(self, bytes),
        }
    }

    /// Reads the usual results. For any other it returns `None`, and leaves `input` unchanged.
    #[inline(always)]
    fn decode_fast(input: &mut &[u8]) -> Option<Self> {
        let (index, mut remainder) = input.split_first()?;
        let result = match *index {
            0 => Self::Accepted,
            1 => Self::AcceptedUnmatched,
            DUPLICATE_INDEX => Self::Duplicate(read_signed_varint(&mut remainder)?),
            _ => return None,
        };
        *input = remainder;
        Some(result)
    }
}

/// The accepted rows have consecutive numbers from `first_number`, whose batch is the accepting one.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RowResults {
    pub first_number: TradeNumber,
    results: ResultBytes,
}

/// Three threads get a copy. For a small group, an allocation or a shared reference count would cost each a cache miss.
#[derive(Debug, PartialEq, Eq)]
struct ResultBytes(SmallVec<[u8; 36]>);

impl Clone for ResultBytes {
    #[inline]
    fn clone(&self) -> Self {
        Self(SmallVec::from_slice(&self.0))
    }
}

impl Serialize for ResultBytes {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(&self.0)
    }
}

impl<'de> Deserialize<'de> for ResultBytes {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Ok(Self(SmallVec::from_slice(&Bytes::deserialize(deserializer)?)))
    }
}

impl RowResults {
    /// The accepted rows of `results` must have consecutive numbers from `first_number`.
    pub fn new(first_number: TradeNumber, results: &[RowResult]) -> Self {
        let (mut next_number, mut last_duplicate) = (first_number.0, first_number.0);
        let mut bytes = Vec::with_capacity(results.len() * 4 + 8);
        for result in results {
            let encoded = match *result {
                RowResult::Accepted { number, is_unmatched } => {
                    assert_eq!(number.0, next_number, "accepted rows have consecutive numbers");
                    next_number += 1;
                    if is_unmatched {
                        EncodedResult::AcceptedUnmatched
                    } else {
                        EncodedResult::Accepted
                    }
                }
                RowResult::Duplicate(number) => {
                    EncodedResult::Duplicate(compute_change(&mut last_duplicate, number.0))
                }
                RowResult::Rejected(rejection) => EncodedResult::Rejected(rejection),
                RowResult::Deferred(deferral) => EncodedResult::Deferred(deferral),
            };
            encoded.encode_fast(&mut bytes);
        }
        Self { first_number, results: ResultBytes(SmallVec::from_slice(&bytes)) }
    }

    /// Returns one result per row, in order. An error ends the iteration.
    #[inline]
    pub fn iter(&self) -> impl Iterator<Item = Result<RowResult, DecodeError>> {
        let (mut next_number, mut last_duplicate) = (self.first_number.0, self.first_number.0);
        let mut input = &self.results.0[..];
        std::iter::from_fn(
            #[inline(always)]
            move || {
                let encoded = match EncodedResult::decode_fast(&mut input) {
                    Some(encoded) => encoded,
                    None if input.is_empty() => return None,
                    None => match decode_next(&mut input).inspect_err(|_| input = &[]) {
                        Ok(encoded) => encoded,
                        Err(error) => return Some(Err(error)),
                    },
                };
                Some(Ok(match encoded {
                    accepted @ (EncodedResult::Accepted | EncodedResult::AcceptedUnmatched) => {
                        let number = TradeNumber(next_number);
                        next_number = next_number.saturating_add(1);
                        let is_unmatched = matches!(accepted, EncodedResult::AcceptedUnmatched);
                        RowResult::Accepted { number, is_unmatched }
                    }
                    EncodedResult::Duplicate(change) => {
                        RowResult::Duplicate(TradeNumber(apply_change(&mut last_duplicate, change)))
                    }
                    EncodedResult::Rejected(rejection) => RowResult::Rejected(rejection),
                    EncodedResult::Deferred(deferral) => RowResult::Deferred(deferral),
                }))
            },
        )
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{decode, encode};

    #[test]
    fn fast_encoding_is_that_of_postcard() {
        use EncodedResult::*;
        for result in [Accepted, AcceptedUnmatched, Duplicate(-300), Duplicate(i64::MAX)] {
            let mut bytes = Vec::new();
            result.encode_fast(&mut bytes);
            assert_eq!(bytes, encode(&result));
        }
    }

    #[test]
    fn results_are_decoded_as_they_were_encoded() {
        let results = [
            RowResult::Duplicate(TradeNumber(3)),
            RowResult::Accepted { number: TradeNumber(900), is_unmatched: true },
            RowResult::Rejected(TradeRejection::SelfTrade),
            RowResult::Accepted { number: TradeNumber(901), is_unmatched: false },
            RowResult::Duplicate(TradeNumber(901)),
            RowResult::Deferred(Deferral::PairQuota),
            RowResult::Duplicate(TradeNumber(1 << 60)),
        ];
        let decoded: RowResults =
            decode(&encode(&RowResults::new(TradeNumber(900), &results))).unwrap();
        assert_eq!(decoded.iter().collect::<Result<Vec<_>, _>>(), Ok(results.to_vec()));
    }
}
