//! From rules 6: what the stages tell each other about trades.

use kairn_protocol::{
    BatchId, InstructionRecord, MemberId, RequestVersion, Side, TermsDigest, Trade,
    TradeInstruction, TradeNumber,
};
use serde::{Deserialize, Serialize};

/// A trade, and the party that submitted it first. It counts against that party's quota.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct SubmittedTrade {
    pub trade: Trade,
    pub is_submitted_by_buyer: bool,
}

impl SubmittedTrade {
    /// Returns the submitter, and then its counterparty.
    #[inline]
    pub fn get_parties(&self) -> [MemberId; 2] {
        let Trade { buyer, seller, .. } = self.trade;
        if self.is_submitted_by_buyer { [buyer, seller] } else { [seller, buyer] }
    }

    pub fn find_side(&self, member: MemberId) -> Option<Side> {
        let parties = [(self.trade.buyer, Side::Buy), (self.trade.seller, Side::Sell)];
        parties.into_iter().find(|(party, _)| *party == member).map(|(_, side)| side)
    }
}

/// The buyer's record, and then the seller's.
pub(crate) type PartyRecords = [InstructionRecord; 2];

/// One change of the trades that `Settlement` holds.
#[derive(Debug)]
pub(crate) enum BookChange {
    /// A trade needs no match.
    Add(SubmittedTrade),
    /// A trade was matched in `Admission`.
    AddMatched(SubmittedTrade),
    /// `Settlement` holds the trade from now on, and decides its match and its instructions.
    HandOver {
        trade: SubmittedTrade,
        is_unmatched: bool,
        records: Option<Box<PartyRecords>>,
    },
    /// `party` has submitted these terms for a trade that `Admission` does not hold, or no longer does.
    Confirm {
        trade: Trade,
        party: MemberId,
        /// Present for a row with `after`, whose hash in the index is too short to trust.
        digest: Option<TermsDigest>,
    },
    /// One item of [`kairn_protocol::Command::MatchTrades`].
    Match {
        number: TradeNumber,
        party: MemberId,
        digest: TermsDigest,
    },
    Instruct(PartyInstruction),
    /// `successor` has just been handed over, and names `predecessor` in `after`.
    Link {
        successor: TradeNumber,
        predecessor: TradeNumber,
    },
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct PartyInstruction {
    pub number: TradeNumber,
    pub party: MemberId,
    pub instruction: TradeInstruction,
    pub version: RequestVersion,
}

/// The trades that one batch settled or cancelled, by agreement.
///
/// This is all that flows from `Settlement` back to `Admission`. It follows from the batch's certified
/// result, so it is not in the log; see [`crate::Admission::find_awaited_close`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct FinalTotals {
    pub(crate) batch_id: BatchId,
    /// By submitter, then by counterparty. Rows grow on demand.
    pub(crate) totals: Vec<Vec<PairTotal>>,
    /// The suspended members that had no balance when funding closed.
    pub(crate) empty_accounts: Vec<MemberId>,
}

impl FinalTotals {
    pub fn batch_id(&self) -> BatchId {
        self.batch_id
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct PairTotal {
    pub trade_count: u64,
    pub value: u128,
}
