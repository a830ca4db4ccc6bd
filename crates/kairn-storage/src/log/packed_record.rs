//! A record whose trade ids are [packed](crate::id_codec), which saves a quarter of its bytes.
//!
//! It holds the original length, the bits of the rows' ids and sides, and a literal. Then come *runs*
//! of rows with one alphabet and length of id, each followed by a literal. A run holds the other
//! fields of its rows unchanged. Rows that fit no alphabet stay in a literal. That is format 2, and
//! [`super::packed_rows`] has format 3.

use std::ops::Range;

use kairn_protocol::{Principal, Signature, decode_next, limits::MAX_TRADE_ID_BYTES};

use super::{
    limits::MAX_RECORD_BYTES,
    packed_ids::{ALPHABETS, ENCODERS, measure_numbers},
    packed_rows,
};
use crate::{
    id_codec::IdDecoder,
    packing::{
        BitReader, BitWriter, get_offset, read_bytes, read_varint, write_bytes, write_truncated,
        write_varint,
    },
    trade_rows::parse_trade_group,
};

/// The index of the variant `Entry::Commands`.
const COMMANDS_TAG: u32 = 0;
/// A sync writes whole pages, so packing a shorter record would seldom save one.
const MIN_RECORD_BYTES: usize = 24 << 10;

/// Returns the part of a record that starts with an encoded [`kairn_protocol::Entry`].
pub type EntryLocator = fn(&[u8]) -> Option<&[u8]>;

#[derive(Clone, Copy)]
pub(super) struct Packing {
    pub locate_entry: EntryLocator,
    pub is_format_3: bool,
}

/// Returns where the rows of each trade group of `entry` are in `record`.
fn iter_groups(record: &[u8], mut entry: &[u8]) -> impl Iterator<Item = Range<usize>> {
    let command_count = match decode_next(&mut entry) {
        Ok((COMMANDS_TAG, command_count)) => command_count,
        _ => 0usize,
    };
    let payloads = (0..command_count).map_while(move |_| {
        let (.., payload): (Principal, u64, &[u8]) = decode_next(&mut entry).ok()?;
        entry.split_off(..size_of::<Signature>()).map(|_| payload)
    });
    let groups = payloads.filter_map(parse_trade_group);
    groups.map(|it| get_offset(record, it.rows)..get_offset(record, it.rows) + it.rows.len())
}

#[derive(Clone, Copy, Default)]
struct Run {
    alphabet: u8,
    id_length: u8,
    row_count: u16,
    /// Where `row_count` is in the output.
    count_offset: usize,
}

/// Returns `None` if `record` is short, or packing saves nothing.
pub(super) fn pack_record(record: &[u8], packing: Packing) -> Option<Vec<u8>> {
    (record.len() >= MIN_RECORD_BYTES).then_some(())?;
    let groups = iter_groups(record, (packing.locate_entry)(record)?);
    let packed = if packing.is_format_3 {
        packed_rows::pack_rows(record, groups)
    } else {
        pack_runs(record, groups)
    };
    debug_assert!(unpack_record(&packed).is_some_and(|unpacked| unpacked == record));
    (packed.len() < record.len()).then_some(packed)
}

fn pack_runs(record: &[u8], groups: impl Iterator<Item = Range<usize>>) -> Vec<u8> {
    // The bits of a row take fewer bytes than the row. The signature leaves the writer its slack.
    let (mut bits, mut runs) = (vec![0; record.len()], Vec::with_capacity(record.len() / 2));
    let (mut writer, encoders) = (BitWriter::new(&mut bits), &*ENCODERS);
    let (mut run, mut literal_start) = (Run::default(), 0);
    for Range { start: mut offset, end } in groups {
        while let [id_length, remainder @ ..] = &record[offset..]
            && usize::from(*id_length) <= MAX_TRADE_ID_BYTES
            && let Some((id, [side @ ..=1, remainder @ ..])) =
                remainder.split_at_checked((*id_length).into())
            && let Some((numbers, length)) = measure_numbers(remainder)
            && record.len() - remainder.len() + length <= end
        {
            let start = std::mem::replace(&mut offset, record.len() - remainder.len() + length);
            let continues_run = start == literal_start
                && *id_length == run.id_length
                && run.row_count < u16::MAX
                && encoders[usize::from(run.alphabet)].write_id(id, &mut writer);
            if !continues_run {
                let Some(alphabet) = encoders.iter().position(|it| it.write_id(id, &mut writer))
                else {
                    continue;
                };
                write_bytes(&record[literal_start..start], &mut runs);
                let (alphabet, count_offset) = (alphabet as u8, runs.len());
                run = Run { alphabet, id_length: *id_length, row_count: 0, count_offset };
                runs.extend_from_slice(&[0, 0, run.alphabet, run.id_length]);
            }
            (run.row_count, literal_start) = (run.row_count + 1, offset);
            runs[run.count_offset..][..2].copy_from_slice(&run.row_count.to_le_bytes());
            writer.write_word((*side).into(), 1);
            write_truncated(numbers, length, &mut runs);
        }
    }
    write_bytes(&record[literal_start..], &mut runs);

    let mut packed = Vec::with_capacity(record.len());
    write_varint(record.len() as u64, &mut packed);
    write_bytes(writer.into_bytes(), &mut packed);
    packed.extend(runs);
    packed
}

/// Returns `None` if `packed` is malformed.
pub(super) fn unpack_record(mut packed: &[u8]) -> Option<Vec<u8>> {
    if let [packed_rows::MARKER, packed @ ..] = packed {
        return packed_rows::unpack_rows(packed);
    }
    let length = read_varint(&mut packed).filter(|it| *it <= MAX_RECORD_BYTES as u64)? as usize;
    let mut reader = BitReader { bytes: read_bytes(&mut packed)?, bit_position: 0 };
    let (decoders, mut id) = (ALPHABETS.map(IdDecoder::new), [0; _]);
    let mut record = Vec::with_capacity(length);
    record.extend_from_slice(read_bytes(&mut packed)?);
    while let Some(&[low, high, alphabet, id_length]) = packed.split_off(..4) {
        let decoder = decoders.get(usize::from(alphabet))?.as_ref()?;
        for _ in 0..u16::from_le_bytes([low, high]) {
            decoder.read_id(&mut reader, id_length.into(), &mut id, 0)?;
            record.push(id_length);
            write_truncated::<MAX_TRADE_ID_BYTES>(id.first_chunk()?, id_length.into(), &mut record);
            record.push(reader.read_word(1) as u8);
            let (numbers, length) = measure_numbers(packed)?;
            write_truncated(numbers, length, &mut record);
            packed = &packed[length..];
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

    fn generate_record(seed: u64, irregularity: f64, has_row_groups: bool) -> Vec<u8> {
        let create = if has_row_groups { Generator::with_row_groups } else { Generator::new };
        let events = create(seed, irregularity).generate_entries(16, 200).concat();
        let commands = events.into_iter().filter_map(|(_, event)| match event {
            Event::CommandRecorded(record) => Some(record.command),
            _ => None,
        });
        [&b"header"[..], &encode(&Entry::Commands(commands.collect())), b"trailer"].concat()
    }

    fn pack(record: &[u8], is_format_3: bool) -> Option<Vec<u8>> {
        pack_record(record, Packing { locate_entry: |it| it.get(b"header".len()..), is_format_3 })
    }

    #[test]
    fn ordinary_rows_lose_a_fifth_of_their_bytes() {
        let record = generate_record(0, 0.0, false);
        let packed = pack(&record, false).unwrap();
        assert!(packed.len() * 5 < record.len() * 4, "{} of {}", packed.len(), record.len());
        assert_eq!(unpack_record(&packed), Some(record));
    }

    #[test]
    fn row_groups_lose_two_fifths_of_their_bytes_in_format_3() {
        let record = generate_record(0, 0.0, true);
        let packed = pack(&record, true).unwrap();
        assert!(packed.len() * 100 < record.len() * 62, "{} of {}", packed.len(), record.len());
        assert_eq!(unpack_record(&packed), Some(record));
    }

    #[test]
    fn irregular_and_damaged_entries_keep_their_bytes() {
        let (mut rng, mut packed_count) = (rand_chacha::ChaCha8Rng::seed_from_u64(0), 0);
        for seed in 0..200 {
            let mut record =
                generate_record(seed, [0.0, 0.001, 0.02][seed as usize % 3], seed / 20 % 2 == 1);
            for _ in 0..seed % 20 {
                let offset = rng.random_range(0..record.len());
                record[offset] = [0, 0x80, rng.random()][offset % 3];
            }
            if let Some(packed) = pack(&record, seed / 40 % 2 == 0) {
                assert!(unpack_record(&packed) == Some(record), "seed {seed}");
                packed_count += 1;
            }
        }
        assert!(packed_count > 150, "only {packed_count} records were packed");
    }

    #[test]
    fn malformed_record_does_not_panic() {
        [false, true].into_iter().for_each(check_malformed_records);
    }

    /// The checksum is valid, so only a defect of a writer could store such a record.
    fn check_malformed_records(is_format_3: bool) {
        let packed = pack(&generate_record(0, 0.001, is_format_3), is_format_3).unwrap();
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
