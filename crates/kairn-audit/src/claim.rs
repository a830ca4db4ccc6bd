//! What one acknowledgement says about its trade id, and whether the earlier ones confirm it.

use std::{
    hash::{BuildHasher, RandomState},
    sync::LazyLock,
};

use hashbrown::HashMap;
use kairn_protocol::{
    BatchId, LogIndex, MemberId, OptionalTerms, Trade, TradeAck, TradeKey, TradeNumber,
    TradeRejection,
};

use crate::{Violation, ViolationKind, parties::get_parties};

pub(crate) const CLAIM_BYTES: usize = 56;
const CONFLICT: TradeAck = TradeAck::Rejected(TradeRejection::ConflictingTerms);
pub(crate) const OUTSIDE_WINDOW: TradeAck = TradeAck::Rejected(TradeRejection::DateOutsideWindow);
/// The rejections that the ledger gives only after it has looked the id up.
const CLAIMING_REJECTIONS: [TradeRejection; 9] = [
    TradeRejection::ConflictingTerms,
    TradeRejection::ConflictingTermsHeld,
    TradeRejection::PaddedTradeId,
    TradeRejection::MemberSuspended,
    TradeRejection::NoAgreement,
    TradeRejection::AgreementLimitExceeded,
    TradeRejection::Withdrawn,
    TradeRejection::UnknownPredecessor,
    // Only for a date after the window.
    TradeRejection::DateOutsideWindow,
];

/// Whose trades with a row's id decide its answer.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum IdScope {
    /// Before rules 4.
    Network,
    /// The row fails a rule that precedes the one on the counterparty's trades.
    Submitter,
    BothParties,
    /// The answer says only whether the submitter has a trade with the id: see [`Claim::from_existence`].
    Existence,
    /// The answer says whether the row's `after` is valid: see [`Claim::from_predecessor`].
    Predecessor,
}

/// Where a row is in the history.
#[derive(Clone, Copy)]
pub(crate) struct RowOrigin {
    /// The batch of the chunk.
    pub(crate) batch_id: BatchId,
    pub(crate) log_index: LogIndex,
    pub(crate) submitter: MemberId,
    pub(crate) row: u16,
}

/// One row's acknowledgement, with what identifies the row.
#[derive(Clone, Copy)]
pub(crate) struct Claim {
    pub(crate) key: [u64; 2],
    terms_hash: u64,
    counterparty: MemberId,
    ack: TradeAck,
    scope: IdScope,
    origin: RowOrigin,
}

impl Claim {
    /// Returns `None` if `ack` does not depend on earlier trades.
    #[inline]
    pub(crate) fn new(
        key: TradeKey,
        trade: &Trade,
        ack: TradeAck,
        scope: IdScope,
        origin: RowOrigin,
    ) -> Option<Self> {
        if let TradeAck::Rejected(rejection) = ack
            && !CLAIMING_REJECTIONS.contains(&rejection)
        {
            return None;
        }
        let (key, terms_hash) = (split_key(key), hash_terms(trade));
        let counterparty = trade.to_terms(origin.submitter).counterparty;
        Some(Self { key, terms_hash, counterparty, ack, scope, origin })
    }

    /// Claims that the submitter of `origin` is party to a trade with `key`, or that it is not.
    pub(crate) fn from_existence(key: TradeKey, has_trade: bool, origin: RowOrigin) -> Self {
        let ack = if has_trade { CONFLICT } else { OUTSIDE_WINDOW };
        let (counterparty, scope) = (origin.submitter, IdScope::Existence);
        Self { key: split_key(key), terms_hash: 0, counterparty, ack, scope, origin }
    }

    /// Claims that the submitter of `origin` has a trade with `key` and `counterparty`, which a batch after
    /// `migration_batch` accepted, or that it has none. That batch takes the position of the terms.
    pub(crate) fn from_predecessor(
        (key, counterparty, migration_batch): (TradeKey, MemberId, BatchId),
        has_trade: bool,
        origin: RowOrigin,
    ) -> Self {
        let (terms_hash, scope) = (migration_batch.0, IdScope::Predecessor);
        Self { terms_hash, counterparty, scope, ..Self::from_existence(key, has_trade, origin) }
    }

    /// A repeat must then have equal `terms` too.
    #[inline]
    pub(crate) fn with_optional_terms(self, terms: Option<&OptionalTerms>) -> Self {
        let Some(OptionalTerms { settlement_date, kind, after, allows_partial }) = terms else {
            return self;
        };
        let after = after.as_ref().map(|(date, trade_id)| (date.0, trade_id.as_bytes()));
        let fields = (settlement_date.map(|it| it.0), *kind as u8, after, allows_partial);
        Self { terms_hash: TERMS_HASHER.hash_one((self.terms_hash, fields)), ..self }
    }

    #[inline]
    pub(crate) fn encode(&self) -> [u8; CLAIM_BYTES] {
        let (ack_kind, ack_value) = match self.ack {
            TradeAck::Accepted(number) => (0, number.0),
            TradeAck::Duplicate(number) => (1, number.0),
            TradeAck::Rejected(rejection) => {
                let index = CLAIMING_REJECTIONS.iter().position(|it| *it == rejection);
                (2, index.expect("`new` accepts no other rejection") as u64)
            }
        };
        let RowOrigin { batch_id, log_index, submitter, row } = self.origin;
        let fields = [ack_kind << 8 | self.scope as u16, submitter.0, self.counterparty.0, row];
        let packed = fields.into_iter().fold(0, |packed, field| packed << 16 | u64::from(field));
        let words =
            [self.key[0], self.key[1], self.terms_hash, ack_value, batch_id.0, log_index, packed];
        words.map(u64::to_le_bytes).as_flattened().try_into().expect("seven words")
    }

    #[inline]
    pub(crate) fn decode(bytes: &[u8; CLAIM_BYTES]) -> Self {
        let [low, high, terms_hash, ack_value, batch, log_index, packed] =
            std::array::from_fn(|index| u64::from_le_bytes(bytes.as_chunks().0[index]));
        let [kinds, submitter, counterparty, row] =
            [48, 32, 16, 0].map(|shift| (packed >> shift) as u16);
        let ack = match kinds >> 8 {
            0 => TradeAck::Accepted(TradeNumber(ack_value)),
            1 => TradeAck::Duplicate(TradeNumber(ack_value)),
            _ => TradeAck::Rejected(CLAIMING_REJECTIONS[ack_value as usize]),
        };
        let scope = [
            IdScope::Network,
            IdScope::Submitter,
            IdScope::BothParties,
            IdScope::Existence,
            IdScope::Predecessor,
        ][usize::from(kinds as u8)];
        let origin =
            RowOrigin { batch_id: BatchId(batch), log_index, submitter: MemberId(submitter), row };
        Self {
            key: [low, high],
            terms_hash,
            counterparty: MemberId(counterparty),
            ack,
            scope,
            origin,
        }
    }
}

#[derive(Clone, Copy)]
struct AcceptedTrade {
    number: TradeNumber,
    terms_hash: u64,
    parties: [MemberId; 2],
}

/// The trades that the verified claims of one date accepted.
pub(crate) struct AcceptedTrades {
    /// The first trade of each id.
    first: HashMap<[u64; 2], AcceptedTrade>,
    /// Each later trade of an id, under both of its parties.
    later: HashMap<([u64; 2], MemberId), AcceptedTrade>,
}

impl AcceptedTrades {
    pub(crate) fn with_capacity(trade_count: usize) -> Self {
        Self { first: HashMap::with_capacity(trade_count), later: HashMap::new() }
    }

    /// `claim` must follow all earlier ones in the log.
    #[inline]
    pub(crate) fn verify_claim(&mut self, claim: &Claim) -> Result<(), Violation> {
        let Claim { key, terms_hash, counterparty, ack: actual, scope, origin } = *claim;
        let RowOrigin { batch_id, log_index, submitter, row } = origin;
        let first = self.first.get(&key);
        let find_trade = |party| match first? {
            first if scope == IdScope::Network || first.parties.contains(&party) => Some(first),
            _ => self.later.get(&(key, party)),
        };
        let expected = match find_trade(submitter) {
            Some(own) if own.terms_hash == terms_hash => Some(TradeAck::Duplicate(own.number)),
            Some(_) => Some(CONFLICT),
            None if scope == IdScope::BothParties => find_trade(counterparty).map(|_| CONFLICT),
            None => None,
        };
        let row = row.into();
        let kind = match (expected, actual) {
            _ if scope == IdScope::Existence => match expected.is_some() {
                has_trade if has_trade == is_conflict(actual) => return Ok(()),
                has_trade => {
                    ViolationKind::WrongIdLookup { member: submitter, item: row, has_trade }
                }
            },
            _ if scope == IdScope::Predecessor => {
                let has_trade = find_trade(submitter).is_some_and(|trade| {
                    trade.parties.contains(&counterparty) && trade.number.batch_id().0 > terms_hash
                });
                if has_trade == is_conflict(actual) {
                    return Ok(());
                }
                ViolationKind::WrongPredecessor { submitter, row, has_trade }
            }
            (None, TradeAck::Accepted(number)) => {
                let parties = [submitter, counterparty];
                let accepted = AcceptedTrade { number, terms_hash, parties };
                if first.is_some() {
                    self.later.extend(parties.map(|party| ((key, party), accepted)));
                } else {
                    self.first.insert(key, accepted);
                }
                return Ok(());
            }
            (None, TradeAck::Rejected(_)) if !is_conflict(actual) => return Ok(()),
            (None, _) => ViolationKind::FalseRepeat { submitter, row, actual },
            // The replay has checked whether the conflict holds the trade.
            (Some(CONFLICT), _) if is_conflict(actual) || actual == OUTSIDE_WINDOW => return Ok(()),
            (Some(expected), _) if expected == actual => return Ok(()),
            (Some(expected), _) => ViolationKind::WrongAck { submitter, row, expected, actual },
        };
        Err(Violation { batch_id, log_index, kind })
    }
}

/// Returns whether `ack` claims that an earlier trade has the id, with other terms.
#[inline]
pub(crate) fn is_conflict(ack: TradeAck) -> bool {
    matches!(ack, CONFLICT | TradeAck::Rejected(TradeRejection::ConflictingTermsHeld))
}

#[inline]
fn split_key(key: TradeKey) -> [u64; 2] {
    [key.0 as u64, (key.0 >> 64) as u64]
}

/// It has a random key, so a member cannot construct different terms with the same hash.
static TERMS_HASHER: LazyLock<RandomState> = LazyLock::new(RandomState::new);

#[inline]
fn hash_terms(trade: &Trade) -> u64 {
    let [buyer, seller] = get_parties(trade).map(|party| u64::from(party.0));
    let names = buyer << 48 | seller << 32 | u64::from(trade.instrument.0);
    TERMS_HASHER.hash_one([names, trade.quantity, trade.amount])
}
