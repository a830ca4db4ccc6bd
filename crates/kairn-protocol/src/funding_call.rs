//! What one member is told when a batch freezes.

use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

use crate::{
    AssetId, BatchId, Digest, EncodedPositions, MemberId, TradeNumberSet, codec::read_field,
    encode, encoded_positions::CARRIED_MARKER,
};

/// A member's net in one asset. A negative `net` is a debit.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Position {
    pub asset: AssetId,
    pub net: i128,
}

/// Sent at `Freeze` to every member, whether or not it has trades in the batch.
///
/// The member's trades in the batch are those that the batch acknowledged, and the carried ones or,
/// before rules 4, `retried`.
///
/// From rules 6, `positions` is the net of the trades that join the batch: those that it acknowledged,
/// less `carried.withdrawn`, and the earlier ones in `retried`. The trades that wait for cover are in no
/// list and no position, and `carried.totals` is empty.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct FundingCall<P = Vec<Position>> {
    pub batch_id: BatchId,
    /// The batch's scheduled close, as a Unix time.
    pub close_time_ms: u64,
    /// The member's rolled trades that rejoin with this batch. From rules 4 they are then *carried*:
    /// they are in each batch whose call has `carried`, until they settle or are withdrawn.
    pub retried: TradeNumberSet,
    /// The frozen non-zero positions, in ascending order of asset, without the carried trades.
    pub positions: P,
    /// The sum of the member's debit cash edges: the most that member exclusion can leave it owing.
    pub worst_case_cash: u128,
    /// The member's cash balance, less the most that earlier batches can still draw.
    pub cash_headroom: u64,
    /// The member's standing cash cap, less the most that earlier batches can still draw.
    pub standing_cash_headroom: u64,
    /// Present if the batch carries a trade of the member, or withdraws one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub carried: Option<CarriedTrades>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CarriedTrades {
    /// The trades that are no longer carried because they are held, cancelled or unmatched, or a
    /// party is suspended.
    pub withdrawn: TradeNumberSet,
    pub totals: CarriedTotals,
}

impl CarriedTrades {
    pub(crate) fn append_encoding(&self, buffer: &mut Vec<u8>) {
        let Self { withdrawn, totals } = self;
        withdrawn.append_encoding(buffer);
        crate::encode_into(totals, buffer);
    }
}

/// A summary of a member's carried trades, which it compares with its own net of them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CarriedTotals {
    pub trade_count: u64,
    /// The net cash. It is negative if the member pays.
    pub cash: i128,
    /// A linear checksum of the nets in instruments, so that one trade updates it in constant time.
    pub checksum: [u8; 8],
}

impl CarriedTotals {
    #[inline]
    pub fn add_position(&mut self, Position { asset, net }: Position) {
        if asset == AssetId::CASH {
            self.cash += net;
        } else {
            let weight = xxhash_rust::xxh3::xxh3_64(&asset.0.to_le_bytes()) | 1;
            let term = weight.wrapping_mul(net as u64);
            self.checksum = u64::from_le_bytes(self.checksum).wrapping_add(term).to_le_bytes();
        }
    }

    pub fn from_positions(trade_count: u64, positions: impl IntoIterator<Item = Position>) -> Self {
        let mut totals = Self { trade_count, ..Self::default() };
        positions.into_iter().for_each(|position| totals.add_position(position));
        totals
    }
}

impl FundingCall {
    /// Returns the digest that an authorisation of this call, and its statement, name.
    pub fn compute_digest(&self, member: MemberId) -> Digest {
        let positions = EncodedPositions::new(&self.positions);
        self.extend_digest(positions.compute_digest(self.batch_id, member))
    }
}

impl<P> FundingCall<P> {
    /// Returns the call's digest, given [`EncodedPositions::compute_digest`] of its positions.
    pub fn extend_digest(&self, positions_digest: Digest) -> Digest {
        self.carried.as_ref().map_or(positions_digest, |carried| {
            let mut bytes = encode(&positions_digest);
            self.retried.append_encoding(&mut bytes);
            carried.append_encoding(&mut bytes);
            Digest::hash_parts("kairn carried trades", &[&bytes])
        })
    }
}

impl EncodedPositions {
    pub fn compute_digest(&self, batch_id: BatchId, member: MemberId) -> Digest {
        Digest::hash_parts("kairn funding call", &[&encode(&(batch_id, member)), &self.0])
    }
}

impl Serialize for FundingCall {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        #[derive(Serialize)]
        struct Marked<'a>(BatchId, #[serde(with = "FundingCall")] &'a FundingCall);

        if self.carried.is_none() || serializer.is_human_readable() {
            Self::serialize(self, serializer)
        } else {
            Marked(CARRIED_MARKER, self).serialize(serializer)
        }
    }
}

impl<'de> Deserialize<'de> for FundingCall {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        /// With the marker.
        const MAX_FIELD_COUNT: usize = 9;
        if deserializer.is_human_readable() {
            Self::deserialize(deserializer)
        } else {
            deserializer.deserialize_tuple(MAX_FIELD_COUNT, BinaryCallVisitor)
        }
    }
}

struct BinaryCallVisitor;

impl<'de> de::Visitor<'de> for BinaryCallVisitor {
    type Value = FundingCall;

    fn expecting(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        formatter.write_str("a funding call")
    }

    fn visit_seq<A: de::SeqAccess<'de>>(self, mut fields: A) -> Result<FundingCall, A::Error> {
        let first_id = read_field(&mut fields)?;
        let has_carried = first_id == CARRIED_MARKER;
        Ok(FundingCall {
            batch_id: if has_carried { read_field(&mut fields)? } else { first_id },
            close_time_ms: read_field(&mut fields)?,
            retried: read_field(&mut fields)?,
            positions: read_field(&mut fields)?,
            worst_case_cash: read_field(&mut fields)?,
            cash_headroom: read_field(&mut fields)?,
            standing_cash_headroom: read_field(&mut fields)?,
            carried: if has_carried { read_field(&mut fields)? } else { None },
        })
    }
}
