//! A funding call whose positions are encoded once, for both its event and its digest.

use crate::{
    BatchId, FundingCall, Position, encode_into,
    varint_rows::{convert_to_zigzag, encode_rows},
};

/// The index of [`crate::Event::FundingCalled`] among the variants.
const FUNDING_CALLED_TAG: u8 = 5;

/// No batch has this id. It precedes the binary encoding of a call that has `carried`.
pub(crate) const CARRIED_MARKER: BatchId = BatchId(0);

/// The encoding of a member's positions, which both its funding call and the call's digest need.
#[derive(Clone, Debug)]
pub struct EncodedPositions(pub(crate) Vec<u8>);

impl EncodedPositions {
    pub fn new(positions: &[Position]) -> Self {
        let mut buffer = Vec::with_capacity(8 * positions.len() + 16);
        if positions.iter().all(|position| i64::try_from(position.net).is_ok()) {
            let get_fields = |it: &Position| [it.asset.0.into(), convert_to_zigzag(it.net as i64)];
            encode_rows(positions, get_fields, &mut buffer);
        } else {
            encode_into(positions, &mut buffer);
        }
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
        self.retried.append_encoding(buffer);
        buffer.extend_from_slice(&self.positions.0);
        let cash = (self.worst_case_cash, self.cash_headroom, self.standing_cash_headroom);
        encode_into(&cash, buffer);
        if let Some(carried) = &self.carried {
            encode_into(&Some(()), buffer);
            carried.append_encoding(buffer);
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
        let (member, small) = (MemberId(3), &positions[..6 * 62]);
        assert_eq!(EncodedPositions::new(small).0, encode(small));
        let call = build_call(small.to_vec());
        let digest = EncodedPositions::new(small).compute_digest(call.batch_id, member);
        let lists = (digest, &call.retried, call.carried.as_ref().unwrap());
        assert_eq!(call.compute_digest(member), Digest::hash_value("kairn carried trades", &lists));

        let mut bytes = Vec::new();
        build_call(EncodedPositions::new(&positions)).encode_event(&mut bytes);
        let event = Event::FundingCalled(Box::new(build_call(positions)));
        assert_eq!(bytes, encode(&event));
        assert_eq!(decode(&bytes), Ok(event));
    }
}
