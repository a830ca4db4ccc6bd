//! Converts the trade path's state at the activation of rules 6.

use kairn_protocol::{
    AgreementLimit, InstructionRecord, MemberId, Principal, RequestVersion, TradeInstruction,
};

use super::LegacyIntake;
use crate::{
    admission::{
        intake::{IdRecord, PairState, TradeIntake},
        order::{CommandOrder, Subject},
    },
    member_table::iter_member_ids,
};

impl LegacyIntake {
    /// `order` tells a revoked agreement from one that was never set.
    pub fn convert_state(self, order: &CommandOrder) -> TradeIntake {
        let (mut intake, member_count) = (TradeIntake::default(), self.exposures.len());
        intake.add_members(member_count);
        for (submitter, exposure) in iter_member_ids().zip(&self.exposures) {
            let build_pair = |grantor: MemberId| {
                let limit = exposure.get_limit(grantor);
                let is_set = limit != AgreementLimit::Revoked
                    || order.has_subject(Principal::Member(grantor), Subject::Agreement(submitter));
                PairState {
                    limit: is_set.then_some(limit),
                    unsettled: exposure.sum_pair_trades(grantor),
                }
            };
            intake.agreements.set_pairs(
                submitter,
                iter_member_ids().take(member_count).map(build_pair).collect(),
            );
        }
        for (member, id, mark) in self.marked_ids.merge_marks() {
            let (mut instructions, version) =
                (InstructionRecord::default(), RequestVersion(mark.sequence));
            let requests = [
                (mark.is_held == Some(true), TradeInstruction::Hold),
                (mark.is_withdrawn, TradeInstruction::Cancel),
            ];
            for (_, instruction) in requests.into_iter().filter(|(is_requested, _)| *is_requested) {
                instructions.apply_instruction(instruction, version);
            }
            intake.id_records.insert_record(
                member,
                id,
                IdRecord { instructions, needs_match: mark.needs_match },
            );
        }
        intake
    }
}
