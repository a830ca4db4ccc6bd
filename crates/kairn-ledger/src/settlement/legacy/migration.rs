//! Exports the state for the activation of rules 6.

use kairn_protocol::{InstructionRecord, MemberId, RequestVersion, Trade, TradeInstruction};

use super::LegacySettlement;
use crate::{
    book_change::SubmittedTrade,
    member_table::iter_member_ids,
    settlement::exported_state::{ExportedState, ExportedTrade},
};

impl LegacySettlement {
    /// Every frozen batch must have settled.
    pub fn export_state(&self) -> ExportedState<impl Iterator<Item = ExportedTrade>> {
        assert!(self.iter_frozen().next().is_none(), "a batch of the earlier rules is unsettled");
        let rolled = self.backlog.iter().map(|(trade, submitter, _)| (trade, submitter));
        let trades =
            rolled.chain(self.collecting.iter().map(|(trade, submitter)| (*trade, *submitter)));
        let members = iter_member_ids().take(self.members.len());
        ExportedState {
            chain: self.chain.clone(),
            members: self.members.clone(),
            register: self.register.clone(),
            outcomes: self.outcomes.clone(),
            funding_switches: self.funding_switches.clone(),
            uncredited_references: self.uncredited_references.clone(),
            trade_hashers: self.trade_hashers.clone(),
            summaries: members.map(|member| self.backlog_totals.get_summary(member)).collect(),
            accepted_trade_count: self.accepted_trade_count,
            settled_trade_count: self.settled_trade_count,
            trades: trades.map(|(trade, submitter)| self.export_trade(trade, submitter)),
        }
    }

    fn export_trade(&self, trade: Trade, submitter: MemberId) -> ExportedTrade {
        let instructions = self.instructions.get(trade.number);
        let records = [(0, trade.buyer), (1, trade.seller)].map(|(side, party)| {
            let mut record = InstructionRecord::default();
            let sequence = self.instructions.hold_sequences.get(&(trade.number, party));
            let version = RequestVersion(sequence.copied().unwrap_or_default());
            if instructions.is_held_by[side] {
                record.apply_instruction(TradeInstruction::Hold, version);
            }
            if instructions.is_cancelled_by[side] {
                record.apply_instruction(TradeInstruction::Cancel, version);
            }
            record
        });
        ExportedTrade {
            trade: SubmittedTrade { trade, is_submitted_by_buyer: submitter == trade.buyer },
            is_unmatched: self.instructions.unmatched.get_awaited_side(trade.number).is_some(),
            records: (records != [InstructionRecord::default(); 2]).then_some(records),
        }
    }
}
