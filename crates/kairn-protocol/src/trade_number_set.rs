//! Sets of trade numbers, which a default makes millions long.

use serde::{
    Deserialize, Deserializer, Serialize, Serializer,
    de::{SeqAccess, Visitor},
};

use crate::{TradeNumber, decode_next, encode_into};

/// Ascending trade numbers, stored as differences: about one or two bytes each.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TradeNumberSet {
    differences: Varints,
    last: u64,
}

/// A sequence of integers that is stored as varints.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
struct Varints {
    bytes: Vec<u8>,
    count: usize,
}

impl TradeNumberSet {
    /// Appends `number`, which must be greater than all earlier ones.
    #[inline(always)]
    pub fn push(&mut self, number: TradeNumber) {
        assert!(number.0 > self.last, "trade number {number} is not above {}", self.last);
        self.differences.push(number.0 - self.last);
        self.last = number.0;
    }

    /// Appends the numbers of `later`, which must be greater than all earlier ones.
    pub fn append(&mut self, later: &Self) {
        let mut bytes = &later.differences.bytes[..];
        let Ok(first) = decode_next(&mut bytes) else { return };
        self.push(TradeNumber(first));
        self.differences.bytes.extend_from_slice(bytes);
        self.differences.count += later.len() - 1;
        self.last = later.last;
    }

    /// Returns the length of the stored differences, which is about that of the encoding.
    pub fn count_bytes(&self) -> usize {
        self.differences.bytes.len()
    }

    #[inline]
    pub fn iter(&self) -> impl Iterator<Item = TradeNumber> + '_ {
        self.differences.iter().scan(0u64, |number, difference| {
            *number = number.saturating_add(difference);
            Some(TradeNumber(*number))
        })
    }

    /// Appends the set's encoding, which has its stored bytes.
    pub(crate) fn append_encoding(&self, buffer: &mut Vec<u8>) {
        encode_into(&self.differences.count, buffer);
        buffer.extend_from_slice(&self.differences.bytes);
        encode_into(&self.last, buffer);
    }

    pub fn contains(&self, number: TradeNumber) -> bool {
        self.iter().find(|candidate| *candidate >= number) == Some(number)
    }

    pub fn len(&self) -> usize {
        self.differences.count
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }
}

impl Varints {
    /// Nearly all values take one or two bytes, and which of the two is unpredictable.
    #[inline(always)]
    fn push(&mut self, value: u64) {
        self.count += 1;
        if value >> 14 != 0 {
            return push_long_varint(value, &mut self.bytes);
        }
        let is_long = value >> 7 != 0;
        let end = self.bytes.len() + 1 + usize::from(is_long);
        self.bytes.extend_from_slice(&[value as u8 | (u8::from(is_long) << 7), (value >> 7) as u8]);
        self.bytes.truncate(end);
    }

    #[inline]
    fn iter(&self) -> impl Iterator<Item = u64> + '_ {
        let mut bytes = &self.bytes[..];
        (0..self.count).map(move |_| match bytes {
            &[low, high, ..] if low & high < 0x80 => {
                let is_long = low >> 7;
                bytes = &bytes[1 + usize::from(is_long)..];
                u64::from(low & 0x7F) | u64::from(high * is_long) << 7
            }
            _ => decode_next(&mut bytes).expect("the set holds `count` varints"),
        })
    }
}

#[cold]
fn push_long_varint(value: u64, buffer: &mut Vec<u8>) {
    encode_into(&value, buffer);
}

impl Serialize for Varints {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_seq(self.iter())
    }
}

impl<'de> Deserialize<'de> for Varints {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_seq(Self::default())
    }
}

impl<'de> Visitor<'de> for Varints {
    type Value = Self;

    fn expecting(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        formatter.write_str("a sequence of integers")
    }

    fn visit_seq<A: SeqAccess<'de>>(mut self, mut values: A) -> Result<Self, A::Error> {
        while let Some(value) = values.next_element()? {
            self.push(value);
        }
        Ok(self)
    }
}

impl FromIterator<TradeNumber> for TradeNumberSet {
    fn from_iter<I: IntoIterator<Item = TradeNumber>>(ascending_numbers: I) -> Self {
        let mut set = Self::default();
        ascending_numbers.into_iter().for_each(|number| set.push(number));
        set
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn appending_equals_pushing_each_number() {
        let numbers = [1, 2, 200, 20_000, 1 << 40, (1 << 40) + 1].map(TradeNumber);
        for split_index in 0..=numbers.len() {
            let (lower, upper) = numbers.split_at(split_index);
            let mut set = TradeNumberSet::from_iter(lower.iter().copied());
            set.append(&upper.iter().copied().collect());
            assert_eq!(set, TradeNumberSet::from_iter(numbers));
        }
    }
}
