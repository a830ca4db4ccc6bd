//! Decodes the body of a submission as it arrives, so that the node never holds its text.

use serde::de::DeserializeOwned;

use super::{error::ApiError, types::TradeRequest};

/// The most trades in one request, and in one page of pending trades.
pub const MAX_REQUEST_TRADES: usize = 1_000_000;
const MAX_SUBMISSION_BYTES: u64 = 384 << 20;
/// The longest JSON text of one trade. A valid one needs under 300 bytes without whitespace.
const MAX_TRADE_BYTES: usize = 4096;

/// What comes next in `{"trades": [trade, trade]}`.
#[derive(Clone, Copy, Default, PartialEq)]
enum Expected {
    #[default]
    ObjectStart,
    Key,
    Colon,
    ArrayStart,
    FirstTrade,
    Trade,
    Separator,
    ObjectEnd,
    End,
}

#[derive(Default)]
pub(super) struct TradeDecoder {
    expected: Expected,
    /// The input that is not decoded yet.
    buffer: Vec<u8>,
    /// The offset of `buffer` in the body.
    buffer_offset: usize,
    trade_count: usize,
}

fn create_size_error() -> ApiError {
    let limit_mib = MAX_SUBMISSION_BYTES >> 20;
    ApiError::too_large(format!(
        "a request holds at most {MAX_REQUEST_TRADES} trades and {limit_mib} MiB, and a trade at \
         most {MAX_TRADE_BYTES} bytes; no trade was taken"
    ))
}

pub(super) fn check_submission_size(byte_count: u64) -> Result<(), ApiError> {
    if byte_count > MAX_SUBMISSION_BYTES { Err(create_size_error()) } else { Ok(()) }
}

impl TradeDecoder {
    /// Adds input, and returns the number of bytes that wait for [`Self::decode_trades`].
    pub fn push_bytes(&mut self, bytes: &[u8]) -> Result<usize, ApiError> {
        self.buffer.extend_from_slice(bytes);
        check_submission_size((self.buffer_offset + self.buffer.len()) as u64)?;
        Ok(self.buffer.len())
    }

    /// Returns the trades that are complete in the input so far. With `is_last`, the document must
    /// be complete too.
    pub fn decode_trades(&mut self, is_last: bool) -> Result<Vec<TradeRequest>, ApiError> {
        use Expected::*;
        let (mut trades, mut index) = (Vec::new(), 0);
        while let Some(&byte) = self.buffer.get(index) {
            let input = &self.buffer[index..];
            let (expected, length) = match (self.expected, byte) {
                (expected, b' ' | b'\t' | b'\n' | b'\r') => (expected, 1),
                (ObjectStart, b'{') => (Key, 1),
                (Key, b'"') => {
                    match decode_value::<String>(input, || "the first key".to_owned())? {
                        Some((key, length)) if key == "trades" => (Colon, length),
                        Some(_) => return Err(self.create_syntax_error(index)),
                        None => break,
                    }
                }
                (Colon, b':') => (ArrayStart, 1),
                (ArrayStart, b'[') => (FirstTrade, 1),
                (FirstTrade | Separator, b']') => (ObjectEnd, 1),
                (FirstTrade | Trade, _) if self.trade_count == MAX_REQUEST_TRADES => {
                    return Err(create_size_error());
                }
                (FirstTrade | Trade, _) => {
                    let format_path = || format!("trades[{}]", self.trade_count);
                    let Some((trade, length)) = decode_value(input, format_path)? else { break };
                    trades.push(trade);
                    self.trade_count += 1;
                    (Separator, length)
                }
                (Separator, b',') => (Trade, 1),
                (ObjectEnd, b'}') => (End, 1),
                _ => return Err(self.create_syntax_error(index)),
            };
            (self.expected, index) = (expected, index + length);
        }
        if is_last && self.expected != End {
            return Err(self.create_syntax_error(self.buffer.len()));
        }
        self.buffer.drain(..index);
        self.buffer_offset += index;
        Ok(trades)
    }

    fn create_syntax_error(&self, index: usize) -> ApiError {
        ApiError::invalid(format!(
            r#"the body must have the form {{"trades": [...]}}, but differs or ends at byte {}"#,
            self.buffer_offset + index
        ))
    }
}

/// Returns the value at the start of `input` and its length, or `None` if it is incomplete.
fn decode_value<T: DeserializeOwned>(
    input: &[u8],
    format_path: impl Fn() -> String,
) -> Result<Option<(T, usize)>, ApiError> {
    let input = &input[..input.len().min(MAX_TRADE_BYTES)];
    let mut values = serde_json::Deserializer::from_slice(input).into_iter();
    match values.next().transpose() {
        Ok(value) => Ok(value.map(|value| (value, values.byte_offset()))),
        Err(error) if error.is_eof() && input.len() < MAX_TRADE_BYTES => Ok(None),
        Err(error) if error.is_eof() => Err(create_size_error()),
        Err(error) => {
            // Tracking the field doubles the time, so only a value with an error is read that way.
            let mut deserializer = serde_json::Deserializer::from_slice(input);
            let tracked = serde_path_to_error::deserialize::<_, T>(&mut deserializer).err();
            let fields = tracked.iter().flat_map(|error| error.path());
            let path = fields.fold(format_path(), |path, field| format!("{path}.{field}"));
            Err(ApiError::invalid(format!("{path}: {error} of that value")))
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng};
    use serde_json::{Value, json};

    use super::*;
    use crate::api::types::SubmitRequest;

    fn decode_in_chunks(body: &[u8], chunk_size: usize) -> Result<Value, ApiError> {
        let (mut decoder, mut trades) = (TradeDecoder::default(), Vec::new());
        for chunk in body.chunks(chunk_size) {
            decoder.push_bytes(chunk)?;
            trades.extend(decoder.decode_trades(false)?);
        }
        trades.extend(decoder.decode_trades(true)?);
        Ok(json!(trades))
    }

    #[test]
    fn agrees_with_serde_on_mutated_bodies_in_any_chunk_size() {
        let trade = json!({
            "trade_id": "a\"}],é\u{1}", "trade_date": "2027-01-08", "buyer": "A", "seller": "B",
            "isin": "I", "quantity": "1", "amount": "20",
        });
        let mut random = rand_chacha::ChaCha8Rng::seed_from_u64(1);
        let mut valid_count = 0;
        for _ in 0..5000 {
            let request = json!({ "trades": vec![&trade; random.random_range(0..3)] });
            let mut body = serde_json::to_vec_pretty(&request).unwrap();
            let index = random.random_range(0..body.len());
            let alphabet = b"{}[],:\" 1\\";
            match random.random_range(0..3) {
                0 => body.insert(index + 1, alphabet[random.random_range(0..alphabet.len())]),
                1 => drop(body.remove(index)),
                _ => body.truncate(index),
            }
            let expected = serde_json::from_slice::<SubmitRequest>(&body).ok();
            let actual = decode_in_chunks(&body, random.random_range(1..300)).ok();
            valid_count += usize::from(actual.is_some());
            assert_eq!(actual, expected.map(|it| json!(it.trades)), "{}", body.escape_ascii());
        }
        assert!(valid_count > 500, "{valid_count}");
    }
}
