//! The key and the match digest of many rows.
//!
//! A hash of a block that was just written waits until all earlier instructions have retired. So each
//! step here runs for several rows before the next, and the processor overlaps their hashes.

use crate::{MatchDigest, Trade, TradeDate, TradeId, TradeKey, short_message::ShortMessage};

const CHUNK_LENGTH: usize = 16;

/// Passes each of `rows` to `store_hashes` in order, with its key and with the digest of its trade
/// without optional terms.
#[inline(always)]
pub fn hash_rows<R>(
    rows: &mut [R],
    trade_date: TradeDate,
    get_id: impl Fn(&R) -> &TradeId,
    get_trade: impl Fn(&R) -> Trade,
    mut store_hashes: impl FnMut(&mut R, TradeKey, MatchDigest),
) {
    let mut messages = [ShortMessage::new(&[]); CHUNK_LENGTH];
    let (mut keys, mut digests) = ([TradeKey(0); CHUNK_LENGTH], [0; CHUNK_LENGTH]);
    for rows in rows.chunks_mut(CHUNK_LENGTH) {
        let messages = &mut messages[..rows.len()];
        for (message, row) in messages.iter_mut().zip(&*rows) {
            get_id(row).write_message(message);
        }
        for (key, message) in keys.iter_mut().zip(&*messages) {
            *key = TradeKey(message.compute_hash());
        }
        for ((message, row), key) in messages.iter_mut().zip(&*rows).zip(&keys) {
            *message =
                ShortMessage::new(get_trade(row).pack_terms(trade_date, *key, None).as_flattened());
        }
        for (digest, message) in digests.iter_mut().zip(&*messages) {
            *digest = message.compute_hash() as u64;
        }
        for ((row, key), digest) in rows.iter_mut().zip(&keys).zip(&digests) {
            store_hashes(row, *key, MatchDigest(digest.to_le_bytes()));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn hashes_equal_those_of_single_rows() {
        let build_row = |index: usize| {
            let length = 1 + index * 31 % 52;
            let trade = Trade { amount: index as u64, ..Trade::default() };
            (TradeId::new(&[b'A'; 52][..length]).unwrap(), trade)
        };
        let (mut rows, date) = (Vec::from_iter((0..60).map(build_row)), TradeDate(7));
        let mut hashes = Vec::new();
        hash_rows(&mut rows, date, |it| &it.0, |it| it.1, |_, key, it| hashes.push((key, it)));
        let expected = rows.iter().map(|(id, trade)| {
            (id.compute_key(), trade.compute_match_digest(date, id.compute_key(), None))
        });
        assert_eq!(hashes, Vec::from_iter(expected));
    }
}
