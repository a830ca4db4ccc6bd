//! A packed record of format 3, for the groups of rules 6, which mix rows of every form and length.
//!
//! It holds [`MARKER`], the original length, the rows' bits and a literal. Then come, for each group, the
//! bytes of its rows and the next literal. A row's bits start with a *code*:
//!
//! | code | further bits | bytes |
//! |---|---|---|
//! | the id's length | the flags below, the slot of a known prefix, the [packed](crate::id_codec) id | the four numbers; with [`EXTENDED_FLAG`], all after the id, as a literal |
//! | [`MATCH_CODE`] | | the row after its first byte |
//! | [`LITERAL_CODE`] | | the row, as a literal |
//! | [`END_CODE`] | | none: the group has no more valid rows |
//!
//! An id of ISO 23897 starts with its issuer's LEI. The ids of a group have several issuers, so the group's
//! own prefix is empty, and both sides instead keep a table of the record's earlier prefixes.

use std::ops::Range;

use kairn_protocol::{MatchDigest, limits::MAX_TRADE_ID_BYTES};
use xxhash_rust::xxh3::xxh3_64;

use super::{
    limits::MAX_RECORD_BYTES,
    packed_ids::{ALPHABETS, ENCODERS, measure_numbers},
};
use crate::{
    id_codec::{IdBuffer, IdDecoder},
    packing::{
        BitReader, BitWriter, mask_bits, read_bytes, read_varint, write_bytes, write_truncated,
        write_varint,
    },
    trade_rows::{EncodedRow, TermsRow, read_row, write_match_row},
};

/// A record of format 2 starts with its length, which is not 0.
pub(super) const MARKER: u8 = 0;

const CODE_BITS: u32 = 6;
const END_CODE: u64 = 61;
const LITERAL_CODE: u64 = 62;
const MATCH_CODE: u64 = 63;
const _: () = assert!((MAX_TRADE_ID_BYTES as u64) < END_CODE);

const FLAG_BITS: u32 = 4;
const SELL_FLAG: u64 = 1;
const EXTENDED_FLAG: u64 = 1 << 1;
const KNOWN_PREFIX_FLAG: u64 = 1 << 2;
/// The index in [`ALPHABETS`] is the last flag.
const ALPHABET_SHIFT: u32 = 3;

const PREFIX_BYTES: usize = 20;
const SLOT_BITS: u32 = 12;

/// By the hash of a prefix: the offset in the record of the last id that has stored it.
struct PrefixTable(Vec<u32>);

impl PrefixTable {
    fn new() -> Self {
        Self(vec![0; 1 << SLOT_BITS])
    }

    #[inline(always)]
    fn get_prefix<'a>(&self, slot: u64, record: &'a [u8]) -> Option<&'a [u8; PREFIX_BYTES]> {
        record.get(self.0[slot as usize] as usize..)?.first_chunk()
    }

    #[inline(always)]
    fn compute_slot(id: &[u8]) -> Option<u64> {
        Some(mask_bits(xxh3_64(id.first_chunk::<PREFIX_BYTES>()?), SLOT_BITS))
    }
}

struct Packer<'a> {
    record: &'a [u8],
    prefixes: PrefixTable,
    bits: BitWriter<'a>,
    bytes: Vec<u8>,
}

impl Packer<'_> {
    /// Returns `None`, and writes nothing, if the row at `range` must be a literal.
    #[inline(always)]
    fn pack_terms_row(&mut self, row: &TermsRow, range: Range<usize>) -> Option<()> {
        let (id, id_offset) = (row.row.id_suffix, range.start + 1);
        (row.is_canonical && id.len() <= MAX_TRADE_ID_BYTES).then_some(())?;
        let side_offset = id_offset + id.len();
        let numbers = measure_numbers(&self.record[side_offset + 1..]).filter(|_| row.flags == 0);
        let slot = PrefixTable::compute_slot(id);
        let known_slot = slot.filter(|slot| {
            // The decoder cannot read a prefix that it has not yet written.
            self.prefixes.get_prefix(*slot, &self.record[..range.start]) == id.first_chunk()
        });
        let flags = (row.row.terms.side as u64 * SELL_FLAG)
            | (u64::from(numbers.is_none()) * EXTENDED_FLAG)
            | (u64::from(known_slot.is_some()) * KNOWN_PREFIX_FLAG);
        let (slot_bits, stored_id) =
            if known_slot.is_some() { (SLOT_BITS, &id[PREFIX_BYTES..]) } else { (0, id) };
        let start = self.bits.position;
        (0..).zip(&*ENCODERS).find(|(alphabet, encoder)| {
            let fields = known_slot.unwrap_or(0) << FLAG_BITS | alphabet << ALPHABET_SHIFT | flags;
            self.bits.write_word(
                fields << CODE_BITS | id.len() as u64,
                CODE_BITS + FLAG_BITS + slot_bits,
            );
            encoder.write_id(stored_id, &mut self.bits) || {
                self.bits.rewind(start);
                false
            }
        })?;
        if let (Some(slot), None) = (slot, known_slot) {
            self.prefixes.0[slot as usize] = id_offset as u32;
        }
        match numbers {
            Some((numbers, length)) => write_truncated(numbers, length, &mut self.bytes),
            None => write_bytes(&self.record[side_offset..range.end], &mut self.bytes),
        }
        Some(())
    }

    /// Returns the end of the valid rows at the start of `rows`.
    fn pack_group(&mut self, rows: Range<usize>) -> usize {
        let (record, mut start) = (self.record, rows.start);
        let mut input = &record[start..];
        while start < rows.end
            && let Some(row) = read_row(&mut input)
            && record.len() - input.len() <= rows.end
        {
            let range = start..record.len() - input.len();
            start = range.end;
            match row {
                EncodedRow::Match { is_canonical: true, .. } => {
                    self.bits.write_word(MATCH_CODE, CODE_BITS);
                    self.bytes.extend_from_slice(&record[range][1..]);
                }
                EncodedRow::Terms(row) if self.pack_terms_row(&row, range.clone()).is_some() => {}
                _ => {
                    self.bits.write_word(LITERAL_CODE, CODE_BITS);
                    write_bytes(&record[range], &mut self.bytes);
                }
            }
        }
        self.bits.write_word(END_CODE, CODE_BITS);
        start
    }
}

/// `groups` are the ascending ranges of rows in `record`. A signature follows each.
pub(super) fn pack_rows(record: &[u8], groups: impl Iterator<Item = Range<usize>>) -> Vec<u8> {
    // The bits of a row take fewer bytes than the row. The signature leaves the writer its slack.
    let mut bit_buffer = vec![0; record.len()];
    let (bits, bytes) = (BitWriter::new(&mut bit_buffer), Vec::with_capacity(record.len() / 2));
    let (mut packer, mut literal_start) =
        (Packer { record, prefixes: PrefixTable::new(), bits, bytes }, 0);
    for rows in groups {
        write_bytes(&record[literal_start..rows.start], &mut packer.bytes);
        literal_start = packer.pack_group(rows);
    }
    write_bytes(&record[literal_start..], &mut packer.bytes);

    let mut packed = Vec::with_capacity(record.len());
    packed.push(MARKER);
    write_varint(record.len() as u64, &mut packed);
    write_bytes(packer.bits.into_bytes(), &mut packed);
    packed.extend(packer.bytes);
    packed
}

/// `packed` follows the marker. Returns `None` if it is malformed.
pub(super) fn unpack_rows(mut packed: &[u8]) -> Option<Vec<u8>> {
    let length = read_varint(&mut packed).filter(|it| *it <= MAX_RECORD_BYTES as u64)? as usize;
    let mut reader = BitReader { bytes: read_bytes(&mut packed)?, bit_position: 0 };
    let (decoders, mut prefixes) = (ALPHABETS.map(IdDecoder::new), PrefixTable::new());
    let (mut record, mut id): (_, IdBuffer) = (Vec::with_capacity(length), [0; _]);
    record.extend_from_slice(read_bytes(&mut packed)?);
    while !packed.is_empty() {
        let id_length = match reader.read_word(CODE_BITS) {
            END_CODE | LITERAL_CODE => {
                record.extend_from_slice(read_bytes(&mut packed)?);
                continue;
            }
            MATCH_CODE => {
                let change = read_varint(&mut packed)?;
                write_match_row(change, packed.split_off(..size_of::<MatchDigest>())?, &mut record);
                continue;
            }
            id_length => id_length as usize,
        };
        let (flags, mut prefix_length) = (reader.read_word(FLAG_BITS), 0);
        if flags & KNOWN_PREFIX_FLAG != 0 {
            *id.first_chunk_mut()? = *prefixes.get_prefix(reader.read_word(SLOT_BITS), &record)?;
            prefix_length = PREFIX_BYTES;
        }
        let decoder = decoders[(flags >> ALPHABET_SHIFT) as usize].as_ref()?;
        decoder.read_id(
            &mut reader,
            id_length.checked_sub(prefix_length)?,
            &mut id,
            prefix_length,
        )?;
        record.push(id_length as u8);
        if prefix_length == 0
            && let Some(slot) = PrefixTable::compute_slot(&id[..id_length])
        {
            prefixes.0[slot as usize] = record.len() as u32;
        }
        write_truncated::<MAX_TRADE_ID_BYTES>(id.first_chunk()?, id_length, &mut record);
        if flags & EXTENDED_FLAG != 0 {
            record.extend_from_slice(read_bytes(&mut packed)?);
        } else {
            let (numbers, length) = measure_numbers(packed)?;
            record.push((flags & SELL_FLAG) as u8);
            write_truncated(numbers, length, &mut record);
            packed = &packed[length..];
        }
    }
    (record.len() == length).then_some(record)
}
