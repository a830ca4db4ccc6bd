//! Splits the body of a submission, as it arrives, into small documents of the same form. Threads
//! decode those independently, and the node never holds the text of the whole body.

use std::borrow::Cow;

use serde::Deserialize;
use serde_path_to_error::Segment;

use super::{
    error::ApiError,
    types::{TradeKindView, U64},
};

/// The most trades in one request, and in one page of pending trades.
pub const MAX_REQUEST_TRADES: usize = 1_000_000;
const MAX_SUBMISSION_BYTES: u64 = 384 << 20;
/// The most text in the fields of one trade. A valid one has under 200 bytes.
const MAX_TRADE_BYTES: usize = 4096;
/// Under a millisecond of decoding.
const FRAGMENT_BYTES: usize = 256 << 10;
const FRAGMENT_PREFIX: &[u8] = br#"{"trades":["#;
const FRAGMENT_SUFFIX: &[u8] = b"]}";

/// A [`super::types::TradeRequest`] that borrows from its JSON text.
#[derive(Deserialize)]
#[cfg_attr(test, derive(serde::Serialize))]
#[serde(deny_unknown_fields, expecting = "a trade")]
pub(super) struct BorrowedTrade<'a> {
    #[serde(borrow)]
    pub trade_id: Cow<'a, str>,
    #[serde(borrow)]
    pub trade_date: Cow<'a, str>,
    #[serde(borrow)]
    pub buyer: Cow<'a, str>,
    #[serde(borrow)]
    pub seller: Cow<'a, str>,
    #[serde(borrow)]
    pub isin: Option<BorrowedText<'a>>,
    pub quantity: Option<U64>,
    pub amount: Option<U64>,
    #[serde(borrow, skip_serializing_if = "Option::is_none")]
    pub settlement_date: Option<BorrowedText<'a>>,
    #[serde(default, skip_serializing_if = "TradeKindView::is_dvp")]
    pub kind: TradeKindView,
    #[serde(borrow, skip_serializing_if = "Option::is_none")]
    pub after: Option<BorrowedText<'a>>,
    #[serde(borrow, skip_serializing_if = "Option::is_none")]
    pub after_trade_date: Option<BorrowedText<'a>>,
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub allows_partial: bool,
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub hold: bool,
}

/// Directly inside an `Option`, a `Cow` never borrows.
#[derive(Deserialize)]
#[cfg_attr(test, derive(serde::Serialize))]
#[serde(transparent)]
pub(super) struct BorrowedText<'a>(#[serde(borrow)] pub Cow<'a, str>);

impl BorrowedTrade<'_> {
    /// Returns a field that the trade's kind needs, and that is absent.
    fn find_missing_field(&self) -> Option<&'static str> {
        let has_securities = self.kind != TradeKindView::Payment;
        let fields = [
            ("isin", has_securities && self.isin.is_none()),
            ("quantity", has_securities && self.quantity.is_none()),
            ("amount", self.kind != TradeKindView::Free && self.amount.is_none()),
        ];
        fields.into_iter().find_map(|(name, is_missing)| is_missing.then_some(name))
    }

    fn count_text_bytes(&self) -> usize {
        let required = [&self.trade_id, &self.trade_date, &self.buyer, &self.seller];
        let optional = [&self.isin, &self.settlement_date, &self.after, &self.after_trade_date];
        let optional = optional.map(|text| text.as_ref().map_or(0, |text| text.0.len()));
        required.map(|text| text.len()).iter().chain(&optional).sum()
    }
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields, expecting = r#"the form {"trades": [...]}"#)]
struct BorrowedRequest<'a> {
    #[serde(borrow)]
    trades: Vec<BorrowedTrade<'a>>,
}

pub(super) enum DecodeError {
    TooLarge,
    /// `path` starts at the fragment's root.
    Invalid {
        path: Vec<Segment>,
        cause: String,
    },
}

impl DecodeError {
    /// `trade_offset` is the number of trades in the earlier fragments.
    pub fn into_api_error(self, trade_offset: usize) -> ApiError {
        let Self::Invalid { path, cause } = self else { return create_size_error() };
        let segments = path.iter().map(|segment| match segment {
            Segment::Seq { index } => format!("[{}]", trade_offset + index),
            segment => format!(".{segment}"),
        });
        ApiError::invalid(format!("body{}: {cause}", segments.collect::<String>()))
    }
}

fn create_size_error() -> ApiError {
    let limit_mib = MAX_SUBMISSION_BYTES >> 20;
    ApiError::too_large(format!(
        "a request holds at most {MAX_REQUEST_TRADES} trades and {limit_mib} MiB, and a trade at \
         most {MAX_TRADE_BYTES} bytes; no trade was taken"
    ))
}

pub(super) fn check_submission_size(byte_count: u64, trade_count: usize) -> Result<(), ApiError> {
    let is_allowed = byte_count <= MAX_SUBMISSION_BYTES && trade_count <= MAX_REQUEST_TRADES;
    if is_allowed { Ok(()) } else { Err(create_size_error()) }
}

/// Consecutive trades of a body, as a JSON document. The body is valid if all its fragments are.
pub(super) struct Fragment(Vec<u8>);

impl Fragment {
    pub fn count_bytes(&self) -> usize {
        self.0.len()
    }

    pub fn decode_trades(&self) -> Result<Vec<BorrowedTrade<'_>>, DecodeError> {
        // Validating UTF-8 once is faster than validating each string.
        let request = str::from_utf8(&self.0).ok().and_then(|it| serde_json::from_str(it).ok());
        let BorrowedRequest { trades } = request.ok_or_else(|| self.locate_error())?;
        for (index, trade) in trades.iter().enumerate() {
            if trade.count_text_bytes() > MAX_TRADE_BYTES {
                return Err(DecodeError::TooLarge);
            }
            if let Some(name) = trade.find_missing_field() {
                let path = vec![Segment::Map { key: "trades".to_owned() }, Segment::Seq { index }];
                return Err(DecodeError::Invalid {
                    path,
                    cause: format!("missing field `{name}`"),
                });
            }
        }
        Ok(trades)
    }

    /// Tracking the path doubles the time, so only an invalid fragment is decoded that way.
    fn locate_error(&self) -> DecodeError {
        let mut deserializer = serde_json::Deserializer::from_slice(&self.0);
        let result = serde_path_to_error::deserialize::<_, BorrowedRequest>(&mut deserializer);
        let Err(error) = result else {
            return DecodeError::Invalid { path: Vec::new(), cause: "trailing characters".into() };
        };
        // The line and the column are those of the fragment, which the caller does not know.
        let message = error.inner().to_string();
        let cause = message.rsplit_once(" at line ").map_or(&*message, |(cause, _)| cause);
        DecodeError::Invalid { path: error.path().iter().cloned().collect(), cause: cause.into() }
    }
}

#[derive(Default)]
pub(super) struct BodySplitter {
    /// The start of the next fragment.
    buffer: Vec<u8>,
    byte_count: u64,
}

impl BodySplitter {
    /// Adds input, and returns a fragment if enough of it is buffered.
    pub fn push_bytes(&mut self, bytes: &[u8]) -> Result<Option<Fragment>, ApiError> {
        self.byte_count += bytes.len() as u64;
        check_submission_size(self.byte_count, 0)?;
        self.buffer.extend_from_slice(bytes);
        if self.buffer.len() < FRAGMENT_BYTES {
            return Ok(None);
        }
        self.split_fragment().map(Some).ok_or_else(create_size_error)
    }

    /// Returns the last fragment.
    pub fn finish(self) -> Fragment {
        Fragment(self.buffer)
    }

    /// Removes the trades before the last separator, if there is one.
    fn split_fragment(&mut self) -> Option<Fragment> {
        let text = &self.buffer;
        let comma_index = (0..text.len()).rfind(|index| is_trade_separator(text, *index))?;
        let mut remainder = Vec::with_capacity(text.len() + FRAGMENT_BYTES / 4);
        remainder.extend_from_slice(FRAGMENT_PREFIX);
        remainder.extend_from_slice(&text[comma_index + 1..]);
        let mut text = std::mem::replace(&mut self.buffer, remainder);
        text.truncate(comma_index);
        text.extend_from_slice(FRAGMENT_SUFFIX);
        Some(Fragment(text))
    }
}

/// Returns whether `text[index]` is the comma in `},{"k`, with any whitespace between the tokens.
///
/// In valid JSON that cannot be inside a string: the quote is not escaped, so it would end the
/// string, and neither a letter nor a backslash can follow a string. A trade contains no object.
fn is_trade_separator(text: &[u8], index: usize) -> bool {
    text[index] == b','
        && text[..index].trim_ascii_end().ends_with(b"}")
        && (text[index + 1..].trim_ascii_start().strip_prefix(b"{"))
            .is_some_and(|rest| matches!(rest.trim_ascii_start(), [b'"', b'a'..=b'z' | b'\\', ..]))
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng};
    use serde_json::{Value, json};

    use super::*;
    use crate::types::SubmitRequest;

    /// Splits off a fragment after each chunk, where that is possible.
    fn decode_in_chunks(body: &[u8], chunk_size: usize) -> Result<Vec<Value>, ApiError> {
        let (mut splitter, mut fragments) = (BodySplitter::default(), Vec::new());
        for chunk in body.chunks(chunk_size) {
            fragments.extend(splitter.push_bytes(chunk)?.or_else(|| splitter.split_fragment()));
        }
        let mut trades = Vec::new();
        for fragment in fragments.into_iter().chain([splitter.finish()]) {
            let decoded = fragment.decode_trades().map_err(|it| it.into_api_error(trades.len()))?;
            trades.extend(decoded.iter().map(|trade| json!(trade)));
        }
        Ok(trades)
    }

    fn create_trade(trade_id: &str) -> Value {
        json!({
            "trade_id": trade_id, "trade_date": "2027-01-08", "buyer": "A", "seller": "B",
            "isin": "I", "quantity": "1", "amount": "20",
        })
    }

    #[test]
    fn agrees_with_serde_on_mutated_bodies_in_any_chunk_size() {
        let trades = ["a\"}],é\u{1}", "},{", "},{\"a", "}, { ", "\\"].map(create_trade);
        let mut random = rand_chacha::ChaCha8Rng::seed_from_u64(1);
        let mut valid_count = 0;
        for _ in 0..10_000 {
            let request = json!({ "trades": trades[random.random_range(0..=trades.len())..] });
            let encode =
                if random.random() { serde_json::to_vec } else { serde_json::to_vec_pretty };
            let mut body = encode(&request).unwrap();
            let index = random.random_range(0..body.len());
            let alphabet = b"{}[],:\" 1\\\x0c\xff";
            match random.random_range(0..3) {
                0 => body.insert(index + 1, alphabet[random.random_range(0..alphabet.len())]),
                1 => drop(body.remove(index)),
                _ => body.truncate(index),
            }
            let expected = serde_json::from_slice::<SubmitRequest>(&body).ok();
            let actual = decode_in_chunks(&body, random.random_range(1..300)).ok().map(Value::from);
            valid_count += usize::from(actual.is_some());
            assert_eq!(actual, expected.map(|it| json!(it.trades)), "{}", body.escape_ascii());
        }
        assert!(valid_count > 1000, "{valid_count}");
    }

    #[test]
    fn error_in_a_later_fragment_names_the_index_in_the_body() {
        let mut trades = vec![create_trade("T"); 10_000];
        trades[9000]["amount"] = json!(20);
        let body = json!({ "trades": trades }).to_string();
        let message = decode_in_chunks(body.as_bytes(), 300_000).unwrap_err().to_string();
        assert_eq!(
            message,
            "body.trades[9000].amount: invalid type: integer `20`, expected a string"
        );
    }

    #[test]
    fn oversized_trade_is_refused() {
        for id_length in [MAX_TRADE_BYTES, FRAGMENT_BYTES] {
            let body = json!({ "trades": [create_trade(&"T".repeat(id_length))] }).to_string();
            let message = decode_in_chunks(body.as_bytes(), 1 << 16).unwrap_err().to_string();
            assert_eq!(message, create_size_error().to_string());
        }
    }
}
