//! Translates between the network's indexes and the BICs and ISINs of the API.

use std::{cell::Cell, sync::Arc};

use kairn_client::{ClientError, Directory};
use kairn_member::{
    BookedTrade, Books, MemberNode, PendingTrade, TradeInstructions,
    books::Fail,
    statement::{
        NameSource, describe_trade,
        views::{describe_roll_reason, describe_wait_reason},
    },
};
use kairn_protocol::{AssetId, MemberId, Position, RollReason, TradeNumber, TradeNumberSet};

use super::types::{AssetTotal, I128, PendingTradeView, PositionView, TradeView, U64, U128};

/// What the books have on a pending trade.
pub(crate) struct PendingState {
    pub pending: PendingTrade,
    instructions: TradeInstructions,
    is_held_for_conflict: bool,
    wait_reason: Option<RollReason>,
    fail: Option<Fail>,
}

impl PendingState {
    pub fn new(books: &Books, pending: PendingTrade) -> Self {
        Self {
            instructions: books.get_instructions(pending.trade.number),
            is_held_for_conflict: books.is_conflict_held(pending.trade.number),
            wait_reason: books.find_wait_reason(&pending),
            fail: books.find_fail(pending.trade.number),
            pending,
        }
    }
}

pub(crate) struct Names {
    directory: Arc<Directory>,
    pub member: MemberId,
    has_missed: Cell<bool>,
}

impl Names {
    pub fn new(directory: Arc<Directory>, member: MemberId) -> Self {
        Self { directory, member, has_missed: Cell::new(false) }
    }

    /// Returns whether any look-up has failed.
    pub fn has_missed(&self) -> bool {
        self.has_missed.get()
    }

    fn note_miss<T>(&self, result: Option<T>) -> Option<T> {
        self.has_missed.update(|has_missed| has_missed || result.is_none());
        result
    }

    pub fn find_member(&self, bic: &str) -> Option<MemberId> {
        self.note_miss(self.directory.find_member(bic))
    }

    pub fn find_instrument(&self, isin: &str) -> Option<AssetId> {
        self.note_miss(self.directory.find_instrument(isin))
    }

    pub fn find_asset(&self, name: &str) -> Option<AssetId> {
        self.note_miss(self.directory.find_asset(name))
    }

    pub fn get_bic(&self, member: MemberId) -> String {
        let bic = self.note_miss(self.directory.get_bic(member));
        bic.map_or_else(|| format!("member {member}"), str::to_owned)
    }

    pub fn get_asset_name(&self, asset: AssetId) -> String {
        let name = self.note_miss(self.directory.get_asset_name(asset));
        name.map_or_else(|| format!("asset {asset}"), str::to_owned)
    }

    pub fn describe_trade(&self, booked: &BookedTrade) -> TradeView {
        describe_trade(self, self.member, booked)
    }

    pub fn describe_pending(
        &self,
        state @ PendingState { pending, instructions, is_held_for_conflict, .. }: &PendingState,
    ) -> PendingTradeView {
        PendingTradeView {
            trade: self.describe_trade(&pending.trade),
            roll_reason: pending.roll_reason.map(describe_roll_reason),
            wait_reason: describe_wait_reason(state.wait_reason),
            age_days: state.fail.map(|fail| fail.age_days),
            at_fault: state.fail.map(Into::into),
            is_held: instructions.own.is_held,
            is_held_by_counterparty: instructions.counterparty.is_held,
            is_cancel_requested: instructions.own.is_cancel_requested,
            is_cancel_requested_by_counterparty: instructions.counterparty.is_cancel_requested,
            has_own_record: pending.has_own_record,
            is_held_for_conflict: *is_held_for_conflict,
            awaits_own_submission: pending.is_unmatched && !pending.trade.is_own_submission,
            awaits_counterparty_submission: pending.is_unmatched && pending.trade.is_own_submission,
        }
    }

    pub fn describe_positions(&self, positions: &[Position]) -> Vec<PositionView> {
        let describe = |position: &Position| PositionView {
            asset: self.get_asset_name(position.asset),
            net: I128(position.net),
        };
        positions.iter().map(describe).collect()
    }

    pub fn describe_shortfalls(&self, shortfalls: &[(AssetId, u128)]) -> Vec<AssetTotal> {
        let describe = |&(asset, amount)| AssetTotal {
            asset: self.get_asset_name(asset),
            amount: U128(amount),
        };
        shortfalls.iter().map(describe).collect()
    }
}

impl NameSource for Names {
    fn get_asset_name(&self, asset: AssetId) -> String {
        Names::get_asset_name(self, asset)
    }

    fn get_bic(&self, member: MemberId) -> String {
        Names::get_bic(self, member)
    }
}

pub(super) fn describe_numbers(numbers: &TradeNumberSet) -> Vec<U64> {
    numbers.iter().map(|TradeNumber(number)| U64(number)).collect()
}

/// Like [`super::state::ApiState::convert`], for a few names. Two changes of thread would take longer.
pub(super) async fn resolve_names<T>(
    node: &MemberNode,
    resolve: impl Fn(&Names) -> T,
) -> Result<T, ClientError> {
    let run = |directory| {
        let names = Names::new(directory, node.member_id());
        (resolve(&names), names.has_missed())
    };
    let directory = &node.context().directory;
    if let (output, false) = run(directory.get()) {
        return Ok(output);
    }
    Ok(run(directory.refresh(node.client()).await?).0)
}
