//! What the trade-id index holds besides the first trade with each date and id.
//!
//! - A later trade with that date and id, between two other members, has a *party key* for each.
//! - A request key or a deposit reference has a *permanent record* of its first use.

use kairn_protocol::{
    Deposit, Digest, LogIndex, MemberId, PERMANENT_DATE, Principal, TradeDate, TradeKey,
    TradeNumber, TradeRecord,
};
use serde::Serialize;

fn derive_key(domain: &str, value: &impl Serialize) -> TradeKey {
    TradeKey(u128::from_le_bytes(
        *Digest::hash_value(domain, value).0.first_chunk().expect("32 bytes"),
    ))
}

pub(crate) fn compute_party_key(key: TradeKey, party: MemberId) -> TradeKey {
    derive_key("kairn party key", &(key, party))
}

pub(crate) fn compute_request_key(signer: Principal, key: Digest) -> TradeKey {
    derive_key("kairn request key", &(signer, key))
}

pub(crate) fn compute_reference_key(issuer: Principal, reference: &str) -> TradeKey {
    derive_key("kairn deposit reference", &(issuer, reference))
}

/// 64 bits of the digest of the request, or of the deposit, for which a key is used.
#[derive(Clone, Copy, Debug)]
pub(crate) struct ContentHash(u64);

impl ContentHash {
    pub fn from_request(request: Digest) -> Self {
        Self(derive_key("kairn request content", &request).0 as u64)
    }

    pub fn from_deposit(deposit: &Deposit) -> Self {
        Self(derive_key("kairn deposit content", deposit).0 as u64)
    }

    /// Returns the permanent record of a first use at `log_index`.
    pub fn to_record(self, log_index: LogIndex) -> TradeRecord {
        let (buyer, seller) = Default::default();
        TradeRecord { number: TradeNumber(log_index), terms_hash: self.0, buyer, seller }
    }

    pub fn matches(self, record: &TradeRecord) -> bool {
        record.terms_hash == self.0
    }
}

pub(crate) fn get_log_index(permanent_record: TradeRecord) -> LogIndex {
    permanent_record.number.0
}

#[inline]
pub(crate) fn is_party(record: &TradeRecord, member: MemberId) -> bool {
    record.buyer == member || record.seller == member
}

/// Returns the trade with this date and key to which `member` is a party. `get_record` reads the
/// trade-id index.
pub fn find_member_trade<E>(
    member: MemberId,
    trade_date: TradeDate,
    key: TradeKey,
    get_record: impl Fn(TradeDate, TradeKey) -> Result<Option<TradeRecord>, E>,
) -> Result<Option<TradeRecord>, E> {
    match get_record(trade_date, key)? {
        Some(first) if !is_party(&first, member) => {
            get_record(trade_date, compute_party_key(key, member))
        }
        record => Ok(record),
    }
}

/// Returns the log index at which `signer` first used the request key `key`. `get_record` reads the
/// trade-id index.
pub fn find_request_index<E>(
    signer: Principal,
    key: Digest,
    get_record: impl Fn(TradeDate, TradeKey) -> Result<Option<TradeRecord>, E>,
) -> Result<Option<LogIndex>, E> {
    Ok(get_record(PERMANENT_DATE, compute_request_key(signer, key))?.map(get_log_index))
}
