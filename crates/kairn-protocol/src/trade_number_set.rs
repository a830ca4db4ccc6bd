//! Sets of trade numbers, which a default makes millions long.

use serde::{Deserialize, Serialize};

use crate::{TradeNumber, decode_next, encode_into};

/// Ascending trade numbers, stored as differences: about one or two bytes each.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "WireSet", into = "WireSet")]
pub struct TradeNumberSet {
    /// The elements of [`WireSet::differences`], encoded, so that encoding the set is a copy.
    differences: Vec<u8>,
    count: usize,
    last: u64,
}

#[derive(Serialize, Deserialize)]
struct WireSet {
    differences: Vec<u64>,
    last: u64,
}

impl TradeNumberSet {
    /// Appends `number`, which must be greater than all earlier ones.
    #[inline(always)]
    pub fn push(&mut self, number: TradeNumber) {
        assert!(number.0 > self.last, "trade number {number} is not above {}", self.last);
        push_varint(number.0 - self.last, &mut self.differences);
        self.count += 1;
        self.last = number.0;
    }

    #[inline]
    pub fn iter(&self) -> impl Iterator<Item = TradeNumber> + '_ {
        self.iter_differences().scan(0u64, |number, difference| {
            *number = number.saturating_add(difference);
            Some(TradeNumber(*number))
        })
    }

    pub fn contains(&self, number: TradeNumber) -> bool {
        self.iter().find(|candidate| *candidate >= number) == Some(number)
    }

    pub fn len(&self) -> usize {
        self.count
    }

    pub fn is_empty(&self) -> bool {
        self.count == 0
    }

    #[inline]
    fn iter_differences(&self) -> impl Iterator<Item = u64> + '_ {
        let mut bytes = &self.differences[..];
        (0..self.count).map(move |_| match bytes {
            [byte @ ..0x80, remainder @ ..] => {
                bytes = remainder;
                u64::from(*byte)
            }
            _ => decode_next(&mut bytes).expect("the set holds `count` varints"),
        })
    }

    /// Appends the same bytes as [`encode_into`].
    pub(crate) fn copy_encoding(&self, buffer: &mut Vec<u8>) {
        encode_into(&self.count, buffer);
        buffer.extend_from_slice(&self.differences);
        encode_into(&self.last, buffer);
    }
}

/// Nearly all differences take one or two bytes, and which of the two is unpredictable.
#[inline(always)]
fn push_varint(value: u64, buffer: &mut Vec<u8>) {
    if value >> 14 != 0 {
        return push_long_varint(value, buffer);
    }
    let is_long = value >> 7 != 0;
    let end = buffer.len() + 1 + usize::from(is_long);
    buffer.extend_from_slice(&[value as u8 | (u8::from(is_long) << 7), (value >> 7) as u8]);
    buffer.truncate(end);
}

#[cold]
fn push_long_varint(value: u64, buffer: &mut Vec<u8>) {
    encode_into(&value, buffer);
}

impl From<WireSet> for TradeNumberSet {
    fn from(wire: WireSet) -> Self {
        let mut differences = Vec::with_capacity(wire.differences.len());
        wire.differences.iter().for_each(|difference| push_varint(*difference, &mut differences));
        Self { differences, count: wire.differences.len(), last: wire.last }
    }
}

impl From<TradeNumberSet> for WireSet {
    fn from(set: TradeNumberSet) -> Self {
        Self { differences: set.iter_differences().collect(), last: set.last }
    }
}

impl FromIterator<TradeNumber> for TradeNumberSet {
    fn from_iter<I: IntoIterator<Item = TradeNumber>>(ascending_numbers: I) -> Self {
        let mut set = Self::default();
        ascending_numbers.into_iter().for_each(|number| set.push(number));
        set
    }
}
