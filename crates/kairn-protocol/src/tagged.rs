//! Tagged fields: the extensible end of a positional encoding.
//!
//! Each field that differs from its default is encoded as a one-byte tag and its value, in ascending
//! order of tag. An absent field costs nothing. To add a field, give it a new tag, and gate its use
//! with a [`crate::Capability`]. Never reuse a tag.
//!
//! Decoding is strict, because a skipped field could change the meaning of a trade: an unknown tag, a
//! repeated or descending tag, and an encoded default value are errors.

use serde::{
    Deserialize, Deserializer, Serialize, Serializer,
    de::{self, SeqAccess},
    ser::SerializeTuple,
};

/// Follows the last field of [`Terminated`] fields.
const END_TAG: u8 = 0;

/// A struct that `define_tagged_fields!` has defined.
///
/// Its own binary encoding ends where the input ends, so it must be the last part of a payload, an
/// event or a statement. Anywhere else, wrap it in [`Terminated`].
pub trait TaggedFields: Default + PartialEq {
    #[doc(hidden)]
    fn write_fields<S: SerializeTuple>(&self, output: &mut S) -> Result<(), S::Error>;

    #[doc(hidden)]
    fn read_value<'de, A: SeqAccess<'de>>(
        &mut self,
        tag: u8,
        input: &mut A,
    ) -> Result<(), A::Error>;

    /// Returns whether every field has its default value.
    #[inline]
    fn is_empty(&self) -> bool {
        *self == Self::default()
    }
}

/// Tagged fields that other values may follow. The terminator takes one byte.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Terminated<T>(pub T);

pub(crate) fn serialize_fields<T: TaggedFields, S: Serializer>(
    fields: &T,
    is_terminated: bool,
    serializer: S,
) -> Result<S::Ok, S::Error> {
    // postcard does not encode the length of a tuple.
    let mut output = serializer.serialize_tuple(usize::MAX)?;
    fields.write_fields(&mut output)?;
    if is_terminated {
        output.serialize_element(&END_TAG)?;
    }
    output.end()
}

pub(crate) fn deserialize_fields<'de, T: TaggedFields, D: Deserializer<'de>>(
    is_terminated: bool,
    deserializer: D,
) -> Result<T, D::Error> {
    deserializer.deserialize_tuple(usize::MAX, FieldVisitor { fields: T::default(), is_terminated })
}

/// Reads the value of one field, which must differ from its default.
pub(crate) fn read_present_value<'de, T, A>(input: &mut A) -> Result<T, A::Error>
where
    T: Default + PartialEq + Deserialize<'de>,
    A: SeqAccess<'de>,
{
    let value: T = crate::codec::read_field(input)?;
    if value == T::default() {
        return Err(de::Error::custom("a tagged field has its default value"));
    }
    Ok(value)
}

struct FieldVisitor<T> {
    fields: T,
    is_terminated: bool,
}

impl<'de, T: TaggedFields> de::Visitor<'de> for FieldVisitor<T> {
    type Value = T;

    fn expecting(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        formatter.write_str("tagged fields")
    }

    fn visit_seq<A: SeqAccess<'de>>(mut self, mut input: A) -> Result<T, A::Error> {
        let mut previous_tag = END_TAG;
        loop {
            // Reading one byte fails only at the end of the input.
            match (input.next_element::<u8>().ok().flatten(), self.is_terminated) {
                (Some(END_TAG), true) | (None, false) => return Ok(self.fields),
                (Some(tag), _) if tag > previous_tag => {
                    self.fields.read_value(tag, &mut input)?;
                    previous_tag = tag;
                }
                _ => return Err(de::Error::custom("the tags do not ascend to their end")),
            }
        }
    }
}

impl<T: TaggedFields> Serialize for Terminated<T> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serialize_fields(&self.0, true, serializer)
    }
}

impl<'de, T: TaggedFields> Deserialize<'de> for Terminated<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserialize_fields(true, deserializer).map(Self)
    }
}

/// Defines a struct of [`TaggedFields`], for the binary encoding only. List the tags in ascending
/// order, from 1.
macro_rules! define_tagged_fields {
    (
        $(#[$attribute:meta])*
        pub struct $name:ident {
            $($(#[$field_attribute:meta])* $tag:literal => pub $field:ident: $field_type:ty,)*
        }
    ) => {
        $(#[$attribute])*
        #[derive(Clone, Debug, Default, PartialEq, Eq)]
        pub struct $name {
            $($(#[$field_attribute])* pub $field: $field_type,)*
        }

        const _: () = {
            let mut previous_tag = 0u8;
            $(assert!(previous_tag < $tag, "tags must ascend from 1"); previous_tag = $tag;)*
            let _ = previous_tag;
        };

        impl $crate::TaggedFields for $name {
            fn write_fields<S: serde::ser::SerializeTuple>(&self, output: &mut S) -> Result<(), S::Error> {
                $(if self.$field != <$field_type>::default() {
                    output.serialize_element::<(u8, _)>(&($tag, &self.$field))?;
                })*
                Ok(())
            }

            fn read_value<'de, A: serde::de::SeqAccess<'de>>(&mut self, tag: u8, input: &mut A) -> Result<(), A::Error> {
                match tag {
                    $($tag => self.$field = $crate::tagged::read_present_value(input)?,)*
                    _ => return Err(serde::de::Error::custom(format_args!("tag {tag} is unknown"))),
                }
                Ok(())
            }
        }

        impl serde::Serialize for $name {
            fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
                $crate::tagged::serialize_fields(self, false, serializer)
            }
        }

        impl<'de> serde::Deserialize<'de> for $name {
            fn deserialize<D: serde::Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
                $crate::tagged::deserialize_fields(false, deserializer)
            }
        }
    };
}
pub(crate) use define_tagged_fields;

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{decode, encode};

    define_tagged_fields! {
        pub struct Earlier {
            1 => pub count: u64,
        }
    }

    define_tagged_fields! {
        pub struct Later {
            1 => pub count: u64,
            2 => pub is_set: bool,
            5 => pub name: Option<String>,
        }
    }

    #[test]
    fn absent_fields_take_no_bytes() {
        assert_eq!(encode(&(7u8, Later::default())), [7]);
        assert_eq!(decode(&[7]), Ok((7u8, Later::default())));
        assert_eq!(encode(&Later { is_set: true, ..Later::default() }), [2, 1]);
    }

    #[test]
    fn adding_a_field_changes_no_earlier_encoding() {
        let bytes = encode(&Earlier { count: 300 });
        assert_eq!(decode(&bytes), Ok(Later { count: 300, ..Later::default() }));
    }

    #[test]
    fn terminated_fields_can_precede_other_values() {
        let fields = Later { count: 1, is_set: false, name: Some("A".to_owned()) };
        let value = (Terminated(fields), Terminated(Later::default()), 9u8);
        assert_eq!(encode(&value), [1, 1, 5, 1, 1, b'A', 0, 0, 9]);
        assert_eq!(decode(&encode(&value)), Ok(value));
        assert!(decode::<Terminated<Later>>(&[1, 1]).is_err());
    }

    #[test]
    fn unknown_repeated_descending_default_and_truncated_fields_are_errors() {
        for bytes in [&[3, 1][..], &[1, 1, 1, 2], &[2, 1, 1, 1], &[1, 0], &[1], &[1, 0x80], &[0]] {
            assert!(decode::<Later>(bytes).is_err(), "{bytes:?}");
        }
    }
}
