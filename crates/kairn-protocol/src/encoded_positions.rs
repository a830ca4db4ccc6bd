//! A funding call whose positions are encoded once, for both its event and its digest.

use crate::{FundingCall, Position, encode_into, funding_call::CARRIED_MARKER};

/// The index of [`crate::Event::FundingCalled`] among the variants.
const FUNDING_CALLED_TAG: u8 = 5;

/// The encoding of a member's positions, which both its funding call and the call's digest need.
#[derive(Clone, Debug)]
pub struct EncodedPositions(pub(crate) Vec<u8>);

impl EncodedPositions {
    pub fn new(positions: &[Position]) -> Self {
        let mut buffer = Vec::with_capacity(8 * positions.len() + 16);
        encode_into(positions, &mut buffer);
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
        encode_into(&(self.batch_id, self.close_time_ms, &self.retried), buffer);
        buffer.extend_from_slice(&self.positions.0);
        let cash = (self.worst_case_cash, self.cash_headroom, self.standing_cash_headroom);
        encode_into(&cash, buffer);
        if self.carried.is_some() {
            encode_into(&self.carried, buffer);
        }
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
}
