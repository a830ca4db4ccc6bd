//! A record whose trade rows are [bit-packed](crate::row_format), which saves a third of their bytes.
//!
//! It holds the original length, the row format and the rows' bits. Then come pairs of a literal and
//! a number of rows, and a last literal. Only rows whose bytes a reader reproduces are packed.

use kairn_protocol::{
    MemberId, Principal, Signature, TradeTerms, decode_next, encode_into,
    limits::MAX_TRADE_ID_BYTES,
};

use super::MAX_RECORD_BYTES;
use crate::{
    packing::{
        BitReader, BitWriter, WRITER_SLACK_BYTES, get_offset, read_bytes, read_varint, write_bytes,
        write_varint,
    },
    row_format::{
        MAX_ROW_BYTES, Row, RowDecoder, RowEncoder, RowStatistics, parse_trade_group,
        read_trade_row, write_trade_row,
    },
};

/// The index of the variant `Entry::Commands`.
const COMMANDS_TAG: u32 = 0;
/// A sync writes whole pages, so packing fewer rows would seldom save one.
const MIN_PACKED_ROWS: usize = 512;
/// Most rows are longer. It only sizes a buffer.
const TYPICAL_ROW_BYTES: usize = 20;

/// Returns the part of a record that starts with an encoded [`kairn_protocol::Entry`].
pub type EntryLocator = fn(&[u8]) -> Option<&[u8]>;

/// Returns the encoded rows of each trade group of the `entry`, each with all bytes after it.
fn iter_groups(mut entry: &[u8]) -> impl Iterator<Item = (&[u8], usize)> {
    let command_count = match decode_next(&mut entry) {
        Ok((COMMANDS_TAG, command_count)) => command_count,
        _ => 0usize,
    };
    let commands = (0..command_count).map_while(move |_| {
        let command = entry;
        let (.., payload): (Principal, u64, &[u8]) = decode_next(&mut entry).ok()?;
        entry.split_off(..size_of::<Signature>())?;
        Some((command, payload))
    });
    commands.filter_map(|(command, payload)| {
        let (.., rows) = parse_trade_group(payload)?;
        Some((&command[get_offset(command, rows)..], rows.len()))
    })
}

/// Returns `None` if `record` has too few rows.
pub(super) fn pack_record(record: &[u8], locate_entry: EntryLocator) -> Option<Vec<u8>> {
    (record.len() >= MIN_PACKED_ROWS * TYPICAL_ROW_BYTES).then_some(())?;
    let mut rows = Vec::with_capacity(record.len() / TYPICAL_ROW_BYTES);
    let (mut statistics, mut pairs, mut literal_start) = (RowStatistics::default(), Vec::new(), 0);
    for (mut input, length) in iter_groups(locate_entry(record)?) {
        let (start, first_row) = (get_offset(record, input), rows.len());
        let mut end = start;
        while end < start + length
            && let Some((row, true)) = read_trade_row(&mut input)
            && row.id_suffix.len() <= MAX_TRADE_ID_BYTES
            && record.len() - input.len() <= start + length
        {
            let row = Row::new(row.terms.counterparty.0.into(), [&[], row.id_suffix], &row.terms);
            statistics.add_row(&row);
            rows.push(row);
            end = record.len() - input.len();
        }
        write_bytes(&record[literal_start..start], &mut pairs);
        write_varint((rows.len() - first_row) as u64, &mut pairs);
        literal_start = end;
    }
    (rows.len() >= MIN_PACKED_ROWS).then_some(())?;
    write_bytes(&record[literal_start..], &mut pairs);

    let encoder = RowEncoder::new(&statistics);
    let head_bits = encoder.get_format().get_head_bits();
    // Packing that saves nothing is abandoned.
    let mut bits = vec![0; record.len() + MAX_ROW_BYTES + WRITER_SLACK_BYTES];
    let mut writer = BitWriter::new(&mut bits);
    for row in &rows {
        (writer.count_free_bytes() >= MAX_ROW_BYTES + WRITER_SLACK_BYTES).then_some(())?;
        let head = encoder.encode_head(row);
        writer.write_field(head, head_bits);
        encoder.write_body(row, head, &mut writer);
    }
    let free_bytes = writer.count_free_bytes();
    let mut packed = Vec::with_capacity(record.len());
    encode_into(&(record.len(), encoder.get_format()), &mut packed);
    write_bytes(&bits[..bits.len() - free_bytes], &mut packed);
    packed.extend(pairs);
    debug_assert!(unpack_record(&packed).is_some_and(|unpacked| unpacked == record));
    (packed.len() < record.len()).then_some(packed)
}

/// Returns `None` if `packed` is malformed.
pub(super) fn unpack_record(mut packed: &[u8]) -> Option<Vec<u8>> {
    let (length @ ..=MAX_RECORD_BYTES, format) = decode_next(&mut packed).ok()? else {
        return None;
    };
    let (decoder, mut id) = (RowDecoder::new(format)?, [0; _]);
    let mut reader = BitReader { bytes: read_bytes(&mut packed)?, bit_position: 0 };
    let mut record = Vec::with_capacity(length + MAX_ROW_BYTES);
    record.extend_from_slice(read_bytes(&mut packed)?);
    while !packed.is_empty() {
        for _ in 0..read_varint(&mut packed)? {
            let head = reader.read_field(format.get_head_bits());
            let (counterparty, terms, id_length) =
                decoder.read_body(head, &mut reader, &mut id, 0)?;
            let terms = TradeTerms { counterparty: MemberId(counterparty as u16), ..terms };
            write_trade_row(&id, [0, id_length], &terms, &mut record)?;
            (record.len() <= length).then_some(())?;
        }
        record.extend_from_slice(read_bytes(&mut packed)?);
    }
    (record.len() == length).then_some(record)
}

#[cfg(test)]
mod tests {
    use kairn_protocol::{Entry, Event, encode};
    use rand::{RngExt, SeedableRng};

    use super::*;
    use crate::test_events::Generator;

    fn generate_record(seed: u64, irregularity: f64) -> Vec<u8> {
        let events = Generator::new(seed, irregularity).generate_entries(12, 200).concat();
        let commands = events.into_iter().filter_map(|(_, event)| match event {
            Event::CommandRecorded(record) => Some(record.command),
            _ => None,
        });
        [&b"header"[..], &encode(&Entry::Commands(commands.collect())), b"trailer"].concat()
    }

    fn pack(record: &[u8]) -> Option<Vec<u8>> {
        pack_record(record, |record| record.get(b"header".len()..))
    }

    #[test]
    fn ordinary_rows_lose_a_quarter_of_their_bytes() {
        let record = generate_record(0, 0.0);
        let packed = pack(&record).unwrap();
        assert!(packed.len() * 4 < record.len() * 3, "{} of {}", packed.len(), record.len());
        assert_eq!(unpack_record(&packed), Some(record));
    }

    #[test]
    fn irregular_and_damaged_entries_keep_their_bytes() {
        let (mut rng, mut packed_count) = (rand_chacha::ChaCha8Rng::seed_from_u64(0), 0);
        for seed in 0..200 {
            let mut record = generate_record(seed, [0.0, 0.001, 0.02][seed as usize % 3]);
            for _ in 0..seed % 20 {
                let offset = rng.random_range(0..record.len());
                record[offset] = [0, 0x80, rng.random()][offset % 3];
            }
            if let Some(packed) = pack(&record) {
                assert!(unpack_record(&packed) == Some(record), "seed {seed}");
                packed_count += 1;
            }
        }
        assert!(packed_count > 150, "only {packed_count} records were packed");
    }

    /// The checksum is valid, so only a defect of a writer could store such a record.
    #[test]
    fn malformed_record_does_not_panic() {
        let packed = pack(&generate_record(0, 0.001)).unwrap();
        // The format is at the start, and the literals and row counts are at the end.
        let offsets = (0..150).chain(packed.len() - 300..packed.len());
        let values = [0, 1, 0x40, 0x41, 0x7f, 0xff];
        let cases = offsets.flat_map(|offset| values.map(|value| (offset, value)));
        let is_refused = |&(offset, value): &(usize, u8)| {
            let mut damaged = packed.clone();
            damaged[offset] = value;
            unpack_record(&damaged).is_none()
        };
        assert!(cases.filter(is_refused).count() > 100);
        assert!((0..300).all(|length| unpack_record(&packed[..length]).is_none()));
    }
}
