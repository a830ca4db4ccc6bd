//! Each instrument's status and paying agent.

use hashbrown::HashMap;
use kairn_protocol::{
    AssetId, BatchId, InstrumentStatus, MemberId, Side, TradeId, TradeKind, TradeRejection,
    TradeTerms,
};

#[derive(Default)]
pub(crate) struct Servicing {
    /// The blocked and the retired instruments.
    pub(super) statuses: HashMap<AssetId, InstrumentStatus>,
    /// By ISIN.
    pub(super) paying_agents: HashMap<String, MemberId>,
    /// The first blocked batch of each instrument whose waiting trades an earlier batch may still settle.
    pub(super) recent_blocks: HashMap<AssetId, BatchId>,
    /// The first retired batch of each instrument whose trades a `Freeze` has yet to cancel.
    pub(super) recent_retirements: HashMap<AssetId, BatchId>,
}

impl Servicing {
    pub(super) fn is_blocked(&self, asset: AssetId) -> bool {
        self.statuses.contains_key(&asset)
    }

    pub(crate) fn is_retired(&self, asset: AssetId) -> bool {
        self.statuses.get(&asset) == Some(&InstrumentStatus::Retired)
    }

    /// Returns why the id or the instrument of a new trade is rejected.
    pub(super) fn find_rejection(
        &self,
        submitter: MemberId,
        trade_id: &TradeId,
        (terms, kind): (&TradeTerms, TradeKind),
    ) -> Option<TradeRejection> {
        match trade_id.find_distribution_isin() {
            Some(isin) => {
                let is_payer = kind == TradeKind::Payment && terms.side == Side::Buy;
                let is_permitted = is_payer && self.paying_agents.get(isin) == Some(&submitter);
                (!is_permitted).then_some(TradeRejection::ReservedTradeId)
            }
            None => self.is_retired(terms.instrument).then_some(TradeRejection::InstrumentRetired),
        }
    }
}
