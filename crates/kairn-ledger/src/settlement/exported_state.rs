//! What the state of rules 1 to 5 passes on at the activation of rules 6.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use kairn_protocol::{
    BacklogSummary, BlockHasher, CertificateChain, MemberId, Outcome, Principal, TradeKey,
};

use super::{cover::MemberState, register::Register};
use crate::{
    book_change::{PartyRecords, SubmittedTrade},
    sequence_window::SequenceWindow,
};

pub(super) struct ExportedState<Trades> {
    pub chain: CertificateChain,
    pub members: Vec<MemberState>,
    pub register: Register,
    pub outcomes: BTreeMap<Principal, Arc<SequenceWindow<Outcome>>>,
    pub funding_switches: BTreeMap<MemberId, bool>,
    pub uncredited_references: Arc<BTreeSet<TradeKey>>,
    pub trade_hashers: Vec<BlockHasher>,
    /// By member, as in its last statement.
    pub summaries: Vec<BacklogSummary>,
    pub accepted_trade_count: u64,
    pub settled_trade_count: u64,
    /// Every unsettled trade, in ascending order of number.
    pub trades: Trades,
}

pub(super) struct ExportedTrade {
    pub trade: SubmittedTrade,
    pub is_unmatched: bool,
    pub records: Option<PartyRecords>,
}
