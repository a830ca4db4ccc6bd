//! Fast encoders of funding calls and statements. They write the same bytes as [`crate::encode`].
//!
//! A batch's calls and statements hold millions of varints of unpredictable length, and are encoded
//! between its close and its finality. postcard mispredicts a branch for most of those varints.

use crate::{FundingCall, Position, Statement, encode_into};

/// The index of [`crate::Event::FundingCalled`] among the variants.
const FUNDING_CALLED_TAG: u8 = 5;

/// Appends a varint, without a branch on its length if `value` is below 2^56.
#[inline]
pub(crate) fn push_varint(value: u64, buffer: &mut Vec<u8>) {
    if value >> 56 != 0 {
        return push_long_varint(value.into(), buffer);
    }
    // Spreads the eight groups of seven bits over eight bytes.
    let word = (value & 0x0fff_ffff) | ((value & 0x00ff_ffff_f000_0000) << 4);
    let word = (word & 0x0000_3fff_0000_3fff) | ((word & 0x0fff_c000_0fff_c000) << 2);
    let word = (word & 0x007f_007f_007f_007f) | ((word & 0x3f80_3f80_3f80_3f80) << 1);
    let last_index = (word | 1).ilog2() / 8;
    let continuation_bits = 0x8080_8080_8080_8080 & !(u64::MAX << (8 * last_index));
    let end = buffer.len() + last_index as usize + 1;
    buffer.extend_from_slice(&(word | continuation_bits).to_le_bytes());
    buffer.truncate(end);
}

#[cold]
fn push_long_varint(value: u128, buffer: &mut Vec<u8>) {
    encode_into(&value, buffer);
}

/// Appends a zigzag varint, whose bytes do not depend on the width of the integer type.
#[inline]
fn push_signed_varint(value: i128, buffer: &mut Vec<u8>) {
    let zigzag = ((value << 1) ^ (value >> 127)) as u128;
    match u64::try_from(zigzag) {
        Ok(zigzag) => push_varint(zigzag, buffer),
        Err(_) => push_long_varint(zigzag, buffer),
    }
}

/// The encoding of a member's positions, which both its funding call and the call's digest need.
#[derive(Clone, Debug)]
pub struct EncodedPositions(pub(crate) Vec<u8>);

impl EncodedPositions {
    pub fn new(positions: &[Position]) -> Self {
        let mut buffer = Vec::with_capacity(8 * positions.len() + 16);
        encode_into(&positions.len(), &mut buffer);
        for position in positions {
            push_varint(position.asset.0.into(), &mut buffer);
            push_signed_varint(position.net, &mut buffer);
        }
        Self(buffer)
    }
}

impl FundingCall<EncodedPositions> {
    /// Appends the encoding of this call as an [`crate::Event::FundingCalled`].
    pub(crate) fn encode_event(&self, buffer: &mut Vec<u8>) {
        encode_into(&(FUNDING_CALLED_TAG, self.batch_id, self.close_time_ms), buffer);
        self.retried.copy_encoding(buffer);
        buffer.extend_from_slice(&self.positions.0);
        let cash = (self.worst_case_cash, self.cash_headroom, self.standing_cash_headroom);
        encode_into(&cash, buffer);
    }
}

impl Statement {
    /// Returns the same bytes as [`crate::encode`].
    pub fn encode(&self) -> Vec<u8> {
        let rolled_count: usize = self.rolled.iter().map(|(_, numbers)| numbers.len()).sum();
        let row_count = self.transfers.len() + self.balances.len() + self.shortfalls.len();
        let capacity = 8 * row_count + 2 * (self.retried.len() + rolled_count) + 256;
        let mut buffer = Vec::with_capacity(capacity);
        encode_into(&(self.batch_id, self.member, self.call_digest), &mut buffer);
        self.retried.copy_encoding(&mut buffer);
        encode_into(&self.transfers.len(), &mut buffer);
        for transfer in &self.transfers {
            push_varint(transfer.asset.0.into(), &mut buffer);
            push_varint(transfer.counterparty.0.into(), &mut buffer);
            push_signed_varint(transfer.amount.into(), &mut buffer);
        }
        encode_into(&self.balances.len(), &mut buffer);
        for balance in &self.balances {
            push_varint(balance.asset.0.into(), &mut buffer);
            push_varint(balance.amount, &mut buffer);
        }
        encode_into(&(&self.standing_draws, self.rolled.len()), &mut buffer);
        for (reason, numbers) in &self.rolled {
            encode_into(reason, &mut buffer);
            numbers.copy_encoding(&mut buffer);
        }
        self.cancelled.copy_encoding(&mut buffer);
        encode_into(&(&self.shortfalls, self.movements_digest, self.salt), &mut buffer);
        buffer
    }
}

#[cfg(test)]
mod tests {
    use crate::*;

    /// Returns the values on both sides of every power of two.
    fn iter_boundaries() -> impl Iterator<Item = i128> + Clone {
        (0..127).flat_map(|shift| [-1, 0, 1].map(|offset| (1i128 << shift) + offset))
    }

    fn build_numbers() -> TradeNumberSet {
        (0..64).map(|shift| TradeNumber(1 << shift)).collect()
    }

    #[test]
    fn funding_call_has_the_bytes_of_postcard() {
        let nets = iter_boundaries().flat_map(|net| [net, -net]);
        let positions: Vec<_> =
            nets.map(|net| Position { asset: AssetId(net as u32), net }).collect();
        fn build_call<P>(positions: P) -> FundingCall<P> {
            FundingCall {
                batch_id: BatchId(300),
                close_time_ms: 1 << 40,
                retried: build_numbers(),
                positions,
                worst_case_cash: u128::MAX,
                cash_headroom: 7,
                standing_cash_headroom: 8,
            }
        }
        let mut bytes = Vec::new();
        build_call(EncodedPositions::new(&positions)).encode_event(&mut bytes);
        let event = Event::FundingCalled(Box::new(build_call(positions)));
        assert_eq!(bytes, encode(&event));
        assert_eq!(decode(&bytes), Ok(event));
    }

    #[test]
    fn statement_has_the_bytes_of_postcard() {
        let amounts = iter_boundaries()
            .map(|value| AssetAmount { asset: AssetId(value as u32), amount: value as u64 });
        let transfers = amounts.clone().map(|AssetAmount { asset, amount }| StatementTransfer {
            asset,
            counterparty: MemberId(amount as u16),
            amount: (amount as i64).wrapping_neg(),
        });
        let statement = Statement {
            batch_id: BatchId(300),
            member: MemberId(200),
            call_digest: Digest([1; 32]),
            retried: build_numbers(),
            transfers: transfers.collect(),
            balances: amounts.clone().collect(),
            standing_draws: amounts.take(9).collect(),
            rolled: vec![(RollReason::Suspended, build_numbers().iter().skip(1).collect())],
            cancelled: build_numbers().iter().take(3).collect(),
            shortfalls: vec![(AssetId(4), u128::MAX)],
            movements_digest: Digest([2; 32]),
            salt: Digest([3; 32]),
        };
        assert_eq!(statement.encode(), encode(&statement));
        assert_eq!(decode(&statement.encode()), Ok(statement));
    }
}
