//! Trades that wait for their second party to submit equal terms.

use std::{collections::BTreeMap, ops::Range, sync::Arc};

use kairn_protocol::{
    BatchId, Event, EventBuffer, MemberId, Side, Trade, TradeAck, TradeAcks, TradeNumber,
};
use serde::{Deserialize, Serialize};

use super::LegacySettlement;
use crate::{prepare::PreparedGroup, settlement::recording::push_notices};

const BLOCK_TRADES: u64 = u64::BITS as u64;

/// A sparse bit set, because all of a member's trades may be unmatched for a moment, or for days. A
/// block covers consecutive numbers, and has one word for each awaited [`Side`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct UnmatchedTrades(Arc<BTreeMap<u64, [u64; 2]>>);

/// Returns the block of `number`, and its bit in a word.
#[inline]
fn locate_bit(number: TradeNumber) -> (u64, u64) {
    (number.0 / BLOCK_TRADES, 1 << (number.0 % BLOCK_TRADES))
}

fn get_block_range(batch_id: BatchId) -> Range<u64> {
    let [start, end] = [batch_id, batch_id.next()].map(|it| locate_bit(TradeNumber::new(it, 0)).0);
    start..end
}

impl UnmatchedTrades {
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Returns the side of the party that has yet to submit the trade.
    #[inline]
    pub fn get_awaited_side(&self, number: TradeNumber) -> Option<Side> {
        let (block, bit) = locate_bit(number);
        let words = self.0.get(&block)?;
        [Side::Buy, Side::Sell].into_iter().find(|side| words[*side as usize] & bit != 0)
    }

    pub fn insert(&mut self, number: TradeNumber, awaited_side: Side) {
        let (block, bit) = locate_bit(number);
        Arc::make_mut(&mut self.0).entry(block).or_default()[awaited_side as usize] |= bit;
    }

    pub fn remove(&mut self, number: TradeNumber) {
        let ((block, bit), blocks) = (locate_bit(number), Arc::make_mut(&mut self.0));
        let Some(words) = blocks.get_mut(&block) else { return };
        *words = words.map(|word| word & !bit);
        if *words == [0; 2] {
            blocks.remove(&block);
        }
    }

    pub fn has_new_trades(&self, batch_id: BatchId) -> bool {
        self.0.range(get_block_range(batch_id)).next().is_some()
    }

    /// Returns the trades that `batch_id` acknowledged, in ascending order.
    pub fn iter_new_trades(&self, batch_id: BatchId) -> impl Iterator<Item = TradeNumber> {
        self.0.range(get_block_range(batch_id)).flat_map(|(block, words)| {
            let offsets =
                (0..BLOCK_TRADES).filter(|offset| (words[0] | words[1]) >> offset & 1 != 0);
            offsets.map(move |offset| TradeNumber(block * BLOCK_TRADES + offset))
        })
    }
}

/// The trades that one command matched, or made unmatched, by party.
#[derive(Default)]
pub(super) struct MatchChanges(BTreeMap<MemberId, Vec<TradeNumber>>);

impl MatchChanges {
    pub fn push(&mut self, trade: &Trade) {
        for party in [trade.buyer, trade.seller] {
            self.0.entry(party).or_default().push(trade.number);
        }
    }

    pub fn into_notices(self, is_matched: bool) -> impl Iterator<Item = (MemberId, Event)> {
        self.0
            .into_iter()
            .map(move |(party, trades)| (party, Event::MatchChanged { trades, is_matched }))
    }
}

impl LegacySettlement {
    /// Notes the new unmatched trades of `group`, and the trades that its duplicates match.
    pub(super) fn update_matches(
        &mut self,
        submitter: MemberId,
        group: &PreparedGroup,
        acks: &TradeAcks,
        events: &mut EventBuffer,
    ) {
        let (mut added, mut matched) = (MatchChanges::default(), MatchChanges::default());
        for (row, ack) in group.rows.iter().zip(acks.iter()) {
            let unmatched = &mut self.instructions.unmatched;
            match (row, ack) {
                (Some(row), TradeAck::Accepted(number)) if row.is_unmatched => {
                    let trade = row.terms.to_trade(submitter, number);
                    unmatched.insert(number, trade.to_terms(row.terms.counterparty).side);
                    added.push(&trade);
                }
                (Some(row), TradeAck::Duplicate(number))
                    if unmatched.get_awaited_side(number) == Some(row.terms.side) =>
                {
                    let trade = row.terms.to_trade(submitter, number);
                    unmatched.remove(number);
                    self.update_backlog_tag(&trade);
                    matched.push(&trade);
                }
                _ => {}
            }
        }
        push_notices(added.into_notices(false).chain(matched.into_notices(true)), events);
    }

    pub(super) fn require_match(
        &mut self,
        member: MemberId,
        numbers: &[TradeNumber],
    ) -> MatchChanges {
        let mut changes = MatchChanges::default();
        for &number in numbers {
            if let Ok((trade, submitter)) = self.find_instructable_trade(member, number)
                && submitter != member
                && self.instructions.unmatched.get_awaited_side(number).is_none()
            {
                self.instructions.unmatched.insert(number, trade.to_terms(member).side);
                self.update_backlog_tag(&trade);
                self.note_withheld_trade(number);
                changes.push(&trade);
            }
        }
        changes
    }
}
