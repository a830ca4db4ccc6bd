//! The terms that a plain trade lacks, and the digests of a trade's terms.

use serde::{Deserialize, Serialize};

use crate::{
    Digest, Side, Trade, TradeDate, TradeId, TradeKey, short_message::ShortMessage,
    tagged::define_tagged_fields,
};

define_tagged_fields! {
    /// Both parties must submit equal values. See `journal/business-day.md`.
    #[derive(Copy)]
    pub struct OptionalTerms {
        1 => pub settlement_date: Option<TradeDate>,
        2 => pub kind: TradeKind,
        /// An earlier trade of the same two parties, which must settle first.
        3 => pub after: Option<(TradeDate, TradeId)>,
        4 => pub allows_partial: bool,
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum TradeKind {
    /// Delivery versus payment.
    #[default]
    Dvp,
    /// Securities only: the amount is 0.
    Free,
    /// Cash only, from the buyer: the instrument is [`crate::AssetId::CASH`], and the quantity is 0.
    Payment,
}

impl OptionalTerms {
    /// Returns all terms but `after` in 20 bits, which are 0 for the defaults.
    #[inline]
    fn pack_scalars(&self) -> u64 {
        let date = self.settlement_date.map_or(0, |date| 1 << 16 | u64::from(date.0));
        date | (self.kind as u64) << 17 | u64::from(self.allows_partial) << 19
    }
}

impl TradeKind {
    /// Returns the party that gives and receives nothing. It must submit the trade itself.
    pub fn get_debited_side(self) -> Option<Side> {
        match self {
            Self::Dvp => None,
            Self::Free => Some(Side::Sell),
            Self::Payment => Some(Side::Buy),
        }
    }
}

/// 128 bits of a hash of a trade's parties and terms, without its number, date and id.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct TermsDigest(pub [u8; 16]);

/// 64 bits of a hash of a trade's date, id, parties and terms; see [`crate::Row::Match`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MatchDigest(pub [u8; 8]);

impl Trade {
    pub fn compute_terms_digest(&self, optional: Option<&OptionalTerms>) -> TermsDigest {
        TermsDigest(self.hash_terms(TradeDate(0), TradeKey(0), optional).to_le_bytes())
    }

    #[inline]
    pub fn compute_match_digest(
        &self,
        trade_date: TradeDate,
        key: TradeKey,
        optional: Option<&OptionalTerms>,
    ) -> MatchDigest {
        MatchDigest((self.hash_terms(trade_date, key, optional) as u64).to_le_bytes())
    }

    #[inline(always)]
    pub(crate) fn pack_terms(
        &self,
        date: TradeDate,
        key: TradeKey,
        optional: Option<&OptionalTerms>,
    ) -> [[u8; 8]; 6] {
        let parties = u64::from(self.buyer.0) << 16 | u64::from(self.seller.0);
        let names = u64::from(self.instrument.0) << 32 | parties;
        let dates = u64::from(date.0) | optional.map_or(0, OptionalTerms::pack_scalars) << 16;
        let words = [key.0 as u64, (key.0 >> 64) as u64, dates, names, self.quantity, self.amount];
        let mut bytes = [[0; 8]; 6];
        for (bytes, word) in bytes.iter_mut().zip(words) {
            *bytes = word.to_le_bytes();
        }
        bytes
    }

    #[inline]
    fn hash_terms(&self, date: TradeDate, key: TradeKey, optional: Option<&OptionalTerms>) -> u128 {
        let words = self.pack_terms(date, key, optional);
        match optional.filter(|terms| terms.after.is_some()) {
            None => ShortMessage::new(words.as_flattened()).compute_hash(),
            Some(terms) => {
                let digest = Digest::hash_value("kairn optional terms", &(words, terms));
                u128::from_le_bytes(*digest.0.first_chunk().expect("a digest has 32 bytes"))
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;
    use crate::{AssetId, MemberId, TradeNumber};

    #[test]
    fn every_term_changes_the_digests_and_the_number_does_not() {
        let (buyer, seller) = (MemberId(1), MemberId(2));
        let trade = Trade { quantity: 3, amount: 4, buyer, seller, ..Trade::default() };
        let partial = OptionalTerms { allows_partial: true, ..OptionalTerms::default() };
        let variants = [
            (trade, None),
            (trade, Some(&partial)),
            (Trade { buyer: seller, seller: buyer, ..trade }, None),
            (Trade { quantity: 4, amount: 3, ..trade }, None),
            (Trade { instrument: AssetId(1), ..trade }, None),
        ];
        let digests = variants.map(|(trade, terms)| trade.compute_terms_digest(terms));
        assert_eq!(BTreeSet::from(digests).len(), variants.len());
        let renumbered = Trade { number: TradeNumber(9), ..trade };
        assert_eq!(renumbered.compute_terms_digest(Some(&OptionalTerms::default())), digests[0]);

        let ids = [(1, 1), (1, 2), (2, 1)];
        let digests = ids
            .map(|(date, key)| trade.compute_match_digest(TradeDate(date), TradeKey(key), None).0);
        assert_eq!(BTreeSet::from(digests).len(), ids.len());
    }
}
