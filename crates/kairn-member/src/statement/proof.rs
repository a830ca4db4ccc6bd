//! The proof of a statement: a header, and one item per batch.

use std::sync::Arc;

use bytes::Bytes;
use kairn_protocol::{
    Certificate, CertifiedStatement, DecodeError, MemberId, OptionalTerms, RollReason,
    TaggedFields, Terminated, TradeDate, TradeNumber, decode_next, encode_into,
};
use serde::{Deserialize, Serialize};

use super::directory::ProofDirectory;
use crate::{
    BookedTrade, Movement,
    books::{Amounts, DayFails, RefinedReasons},
};

pub(super) const FORMAT_VERSION: u32 = 2;
/// Precedes the optional terms of the next trade. No trade has the number 0, which has this encoding.
const OPTIONAL_TERMS_MARKER: u8 = 0;
/// Precedes the link of the next trade, before its optional terms.
const CHILD_MARKER: u8 = 1;

#[derive(Serialize, Deserialize)]
pub(super) struct ProofHeader {
    pub member: MemberId,
    /// Leads from the genesis to the signers of `previous`, or of the first batch without it.
    pub signer_changes: Vec<Certificate>,
    /// The statement before the first batch, unless that is the member's first. It fixes where the
    /// movements start.
    pub previous: Option<CertifiedStatement>,
    pub opening: Amounts,
    pub directory: ProofDirectory,
}

/// `trades` are the member's trades that the batch acknowledged; see [`encode_trades`]. Some may be
/// absent if the certified statement has no digest of them.
#[derive(Serialize, Deserialize)]
pub(super) enum ProofBatch {
    /// A batch before the statement, whose trades `pending` were unsettled at the statement's start,
    /// or at the end of the preceding `Gap`.
    /// Only format 1 lacks `certified`.
    Earlier {
        certified: Option<CertifiedStatement>,
        trades: Bytes,
        pending: Vec<(TradeNumber, RollReason)>,
    },
    Listed {
        certified: CertifiedStatement,
        movements: Vec<Movement>,
        trades: Bytes,
        has_all_trades: bool,
    },
    Gap(Box<ProofGap>),
    /// The certificate of the batch after a complete statement, which closed on a later date.
    Next(Box<Certificate>),
    /// Precedes a `Listed` batch of rules 6. The certificate says that the member lacked cover, and this says why.
    Reasons(RefinedReasons),
    /// Follows a business day's last batch. No certificate covers it.
    Fails(Arc<DayFails>),
}

/// Skips batches that closed on other dates.
#[derive(Serialize, Deserialize)]
pub(super) struct ProofGap {
    /// That of the first skipped batch.
    pub first: Certificate,
    /// The other fields are as in [`ProofHeader`], for the batch after the gap.
    pub signer_changes: Vec<Certificate>,
    pub previous: CertifiedStatement,
    pub opening: Amounts,
}

pub(super) fn encode_trades(trades: impl Iterator<Item = BookedTrade>) -> Bytes {
    /// With a 36-character id. Growth by doubling would take up to three times the memory.
    const TYPICAL_TRADE_BYTES: usize = 64;
    let mut bytes = Vec::with_capacity(trades.size_hint().0 * TYPICAL_TRADE_BYTES);
    for trade in trades {
        if let Some(link) = trade.link {
            encode_into(&(CHILD_MARKER, link), &mut bytes);
        }
        if let Some(terms) = trade.optional_terms {
            encode_into(&(OPTIONAL_TERMS_MARKER, Terminated(terms)), &mut bytes);
        }
        encode_into(&(trade.number, trade.trade_date, trade.trade_id, trade.terms), &mut bytes);
    }
    bytes.into()
}

/// Decodes the first of the trades of [`encode_trades`], and advances `bytes` past it.
pub(super) fn decode_trade(bytes: &mut &[u8]) -> Result<BookedTrade, DecodeError> {
    let (mut link, mut optional_terms) = (None, None);
    if let Some(remainder) = bytes.strip_prefix(&[CHILD_MARKER]) {
        *bytes = remainder;
        link = Some(decode_next(bytes)?);
    }
    if let Some(remainder) = bytes.strip_prefix(&[OPTIONAL_TERMS_MARKER]) {
        *bytes = remainder;
        let Terminated::<OptionalTerms>(terms) = decode_next(bytes)?;
        optional_terms = Some(terms).filter(|terms| !terms.is_empty());
    }
    let (number, trade_date, trade_id, terms) = decode_next(bytes)?;
    Ok(BookedTrade {
        optional_terms,
        link,
        ..BookedTrade::new(number, (trade_date, trade_id), terms)
    })
}

/// Returns whether the batch after `previous` is the first of a series of `date`.
pub(super) fn is_date_start(date: TradeDate, previous: Option<&CertifiedStatement>) -> bool {
    previous.is_none_or(|it| it.certificate.result.get_business_date() != date)
}

/// Returns whether the batches between `previous` and `next` are a whole series of `date`, after which
/// the date ended.
pub(super) fn is_whole_date(
    date: TradeDate,
    previous: Option<&CertifiedStatement>,
    next: &Certificate,
) -> bool {
    is_date_start(date, previous) && next.result.get_business_date() > date
}
