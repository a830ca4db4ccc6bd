//! Fast encoders of funding calls and statements. They write the same bytes as [`crate::encode`].
//!
//! A batch's calls and statements hold millions of varints of unpredictable length, and are encoded
//! between its close and its finality. postcard mispredicts a branch for most of those varints.

use crate::{FundingCall, Position, Statement, encode_into, funding_call::CARRIED_MARKER};

/// The index of [`crate::Event::FundingCalled`] among the variants.
const FUNDING_CALLED_TAG: u8 = 5;

const BLOCK_ROWS: usize = 64;
/// An `AssetId` and an `i128` take at most 24 bytes, and a write may touch seven more.
const BLOCK_BYTES: usize = 24 * BLOCK_ROWS + 8;

/// Writes varints into a block on the stack. Its length stays in a register, unlike a vector's.
struct BlockWriter<'a> {
    block: &'a mut [u8; BLOCK_BYTES],
    length: usize,
}

impl BlockWriter<'_> {
    /// Has no branch on the length of the varint if `value` is below 2^28.
    #[inline(always)]
    fn write_index(&mut self, value: u32) {
        if value >> 28 != 0 {
            return self.write_long(value.into());
        }
        self.write_groups(spread_groups(value.into()));
    }

    /// Has no branch on the length of the varint if `value` is below 2^56.
    #[inline(always)]
    fn write_unsigned(&mut self, value: u128) {
        if value >> 56 != 0 {
            return self.write_long(value);
        }
        let value = value as u64;
        self.write_groups(spread_groups((value & 0x0fff_ffff) | (value >> 28 << 32)));
    }

    /// Writes a zigzag varint, whose bytes do not depend on the width of the integer type.
    #[inline(always)]
    fn write_signed(&mut self, value: i128) {
        self.write_unsigned(((value << 1) ^ (value >> 127)) as u128);
    }

    /// `groups` has seven bits of the value in each byte.
    #[inline(always)]
    fn write_groups(&mut self, groups: u64) {
        let last_index = (groups | 1).ilog2() / 8;
        let continuation_bits = 0x8080_8080_8080_8080 & !(u64::MAX << (8 * last_index));
        self.block[self.length..][..8].copy_from_slice(&(groups | continuation_bits).to_le_bytes());
        self.length += last_index as usize + 1;
    }

    #[inline(always)]
    fn write_long(&mut self, value: u128) {
        let output = &mut self.block[self.length..];
        self.length += postcard::to_slice(&value, output).expect("the block fits its rows").len();
    }
}

/// Spreads the low 28 bits of each half of `value` over that half's four bytes.
#[inline(always)]
fn spread_groups(value: u64) -> u64 {
    let value = (value & 0x0000_3fff_0000_3fff) | ((value & 0x0fff_c000_0fff_c000) << 2);
    (value & 0x007f_007f_007f_007f) | ((value & 0x3f80_3f80_3f80_3f80) << 1)
}

/// Appends a sequence of `rows`, each of at most 24 bytes.
#[inline(always)]
fn encode_rows<T>(rows: &[T], buffer: &mut Vec<u8>, write_row: impl Fn(&T, &mut BlockWriter)) {
    encode_into(&rows.len(), buffer);
    let mut block = [0; BLOCK_BYTES];
    for rows in rows.chunks(BLOCK_ROWS) {
        let mut writer = BlockWriter { block: &mut block, length: 0 };
        for row in rows {
            write_row(row, &mut writer);
        }
        buffer.extend_from_slice(&writer.block[..writer.length]);
    }
}

/// The encoding of a member's positions, which both its funding call and the call's digest need.
#[derive(Clone, Debug)]
pub struct EncodedPositions(pub(crate) Vec<u8>);

impl EncodedPositions {
    pub fn new(positions: &[Position]) -> Self {
        let mut buffer = Vec::with_capacity(8 * positions.len() + 16);
        encode_rows(positions, &mut buffer, |position, writer| {
            writer.write_index(position.asset.0);
            writer.write_signed(position.net);
        });
        Self(buffer)
    }
}

impl FundingCall<EncodedPositions> {
    /// Appends the encoding of this call as an [`crate::Event::FundingCalled`].
    pub(crate) fn encode_event(&self, buffer: &mut Vec<u8>) {
        buffer.push(FUNDING_CALLED_TAG);
        if self.carried.is_some() {
            encode_into(&CARRIED_MARKER, buffer);
        }
        encode_into(&(self.batch_id, self.close_time_ms), buffer);
        self.retried.copy_encoding(buffer);
        buffer.extend_from_slice(&self.positions.0);
        let cash = (self.worst_case_cash, self.cash_headroom, self.standing_cash_headroom);
        encode_into(&cash, buffer);
        if self.carried.is_some() {
            encode_into(&self.carried, buffer);
        }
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
        encode_rows(&self.transfers, &mut buffer, |transfer, writer| {
            writer.write_index(transfer.asset.0);
            writer.write_index(transfer.counterparty.0.into());
            writer.write_signed(transfer.amount.into());
        });
        encode_rows(&self.balances, &mut buffer, |balance, writer| {
            writer.write_index(balance.asset.0);
            writer.write_unsigned(balance.amount.into());
        });
        encode_into(&(&self.standing_draws, self.rolled.len()), &mut buffer);
        for (reason, numbers) in &self.rolled {
            encode_into(reason, &mut buffer);
            numbers.copy_encoding(&mut buffer);
        }
        self.cancelled.copy_encoding(&mut buffer);
        encode_into(&(&self.shortfalls, self.movements_digest, self.salt), &mut buffer);
        if !self.extension.is_empty() {
            encode_into(&self.extension, &mut buffer);
        }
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
                carried: Some(CarriedTrades { withdrawn: build_numbers(), ..Default::default() }),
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
            extension: StatementExtension {
                backlog: BacklogSummary { trade_count: 5, checksum: [4; 8] },
                trades_digest: Some(Digest([5; 32])),
            },
        };
        assert_eq!(statement.encode(), encode(&statement));
        assert_eq!(decode(&statement.encode()), Ok(statement));
    }
}
