//! Integers that JSON carries as strings.

use std::{fmt, marker::PhantomData, num::ParseIntError, str::FromStr};

use serde::{Deserialize, Deserializer, Serialize, Serializer, de};
use utoipa::ToSchema;

/// Parses a JSON string without copying it.
struct IntegerVisitor<T>(PhantomData<T>);

impl<T: FromStr<Err = ParseIntError>> de::Visitor<'_> for IntegerVisitor<T> {
    type Value = T;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("a string")
    }

    fn visit_str<E: de::Error>(self, text: &str) -> Result<T, E> {
        text.parse().map_err(E::custom)
    }
}

macro_rules! define_integer_string {
    ($name:ident($integer:ty), $pattern:literal) => {
        /// A decimal integer in a string, since a JSON number loses precision above 2^53.
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, ToSchema)]
        #[schema(value_type = String, pattern = $pattern)]
        pub struct $name(pub $integer);

        impl fmt::Display for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                self.0.fmt(formatter)
            }
        }

        impl Serialize for $name {
            fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
                serializer.serialize_str(itoa::Buffer::new().format(self.0))
            }
        }

        impl<'de> Deserialize<'de> for $name {
            fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
                deserializer.deserialize_str(IntegerVisitor(PhantomData)).map(Self)
            }
        }
    };
}

define_integer_string!(U64(u64), "^[0-9]+$");
define_integer_string!(U128(u128), "^[0-9]+$");
define_integer_string!(I128(i128), "^-?[0-9]+$");
