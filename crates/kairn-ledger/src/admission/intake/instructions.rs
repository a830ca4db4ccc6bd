//! Finds the trades that instructions name, and records those for ids that are not accepted.

use kairn_protocol::{
    InstructionOutcome, MemberId, RequestVersion, SplitRequest, TermsDigest, TradeDate,
    TradeInstruction, TradeKey, TradeNumber, TradeReference,
};

use super::TradeIntake;
use crate::{
    admission::{entry_index::EntryIndex, terms::DateWindow},
    admitted::RoutedInstruction,
    book_change::{BookChange, PartyInstruction},
};

impl TradeIntake {
    /// `lookup_indexes` has one item for each [`TradeReference::Id`] of `items`.
    pub fn route_instructions(
        &mut self,
        (party, version): (MemberId, RequestVersion),
        items: &[(TradeReference, TradeInstruction)],
        (index, lookup_indexes): (&EntryIndex, &[u32]),
        dates: &DateWindow,
    ) -> (Vec<BookChange>, Vec<RoutedInstruction>) {
        let (mut hand_overs, mut lookup_indexes) = (Vec::new(), lookup_indexes.iter());
        let routed = items.iter().map(|&(reference, instruction)| {
            let number = match reference {
                TradeReference::Number(number) => number,
                TradeReference::Id(date, _) => {
                    let lookup_index = *lookup_indexes.next().expect("each id has a lookup");
                    let record = dates
                        .is_indexed(date)
                        .then(|| index.find_member_trade(lookup_index, party));
                    match record.flatten() {
                        Some(record) => record.number,
                        None if !dates.accepted.contains(&date) => {
                            return RoutedInstruction::Decided(
                                InstructionOutcome::DateOutsideWindow,
                            );
                        }
                        None => {
                            let id = (date, index.get_trade_key(lookup_index));
                            let outcome = self.instruct_id(party, id, instruction, version);
                            return RoutedInstruction::Decided(outcome);
                        }
                    }
                }
            };
            hand_overs.extend(self.unmatched.hand_over_trade(number, party));
            if instruction == TradeInstruction::Cancel {
                self.unmatched.remove_cancelled_trade(number, party);
            }
            RoutedInstruction::Forwarded(PartyInstruction { number, party, instruction, version })
        });
        let routed = routed.collect();
        (hand_overs, routed)
    }

    /// Only `Settlement` can compare a [`TermsDigest`], so each trade that waits for `party` leaves the table first.
    pub fn route_matches(
        &mut self,
        party: MemberId,
        items: &[(TradeNumber, TermsDigest)],
    ) -> Vec<BookChange> {
        let mut changes = Vec::with_capacity(items.len());
        for &(number, digest) in items {
            changes.extend(self.unmatched.hand_over_trade(number, party));
            self.unmatched.match_trade(number, party, |_| true);
            changes.push(BookChange::Match { number, party, digest });
        }
        changes
    }

    /// Lets `Settlement` tell an unmatched trade that `party` splits from one that does not exist.
    pub fn hand_over_parents(
        &mut self,
        party: MemberId,
        items: &[SplitRequest],
    ) -> Vec<BookChange> {
        items.iter().filter_map(|item| self.unmatched.hand_over_trade(item.trade, party)).collect()
    }

    fn instruct_id(
        &mut self,
        party: MemberId,
        id: (TradeDate, TradeKey),
        instruction: TradeInstruction,
        version: RequestVersion,
    ) -> InstructionOutcome {
        if instruction == TradeInstruction::Dispute {
            return InstructionOutcome::NotDisputable;
        }
        let record = self.id_records.get_or_insert_record(party, id);
        match record.map(|record| record.instructions.apply_instruction(instruction, version)) {
            Some(true) => InstructionOutcome::Recorded,
            Some(false) => InstructionOutcome::Superseded,
            None => InstructionOutcome::TooManyRecords,
        }
    }
}
