//! The member's own instruction records, which the books update as the ledger does.

use kairn_protocol::{
    Instruction, InstructionOutcome, InstructionRecord, MemberId, RequestVersion, TermsDigest,
    TradeDate, TradeId, TradeInstruction, TradeKey, TradeNumber, TradeReference,
    limits::MAX_MARKED_IDS,
};

use crate::{AccountChange, Books, BooksError};

impl Books {
    /// Returns what the member has asked for a pending trade. An instruction of rules 1 to 5 has version 0.
    pub fn get_instruction_record(&self, number: TradeNumber) -> InstructionRecord {
        self.account.current.records.get(&number).copied().unwrap_or_else(|| {
            let (own, mut record) =
                (self.get_instructions(number).own, InstructionRecord::default());
            let requests = [
                (own.is_held, TradeInstruction::Hold),
                (own.is_cancel_requested, TradeInstruction::Cancel),
            ];
            for (_, instruction) in requests.into_iter().filter(|(is_requested, _)| *is_requested) {
                record.apply_instruction(instruction, RequestVersion(0));
            }
            record
        })
    }

    /// Returns what the member has asked, from rules 6, for an id that is not accepted yet.
    pub fn get_id_record(&self, date: TradeDate, key: TradeKey) -> Option<InstructionRecord> {
        self.account.current.id_records.get(&(date, key)).copied()
    }

    /// Returns the version under which a row of the member holds its trade, by its own flag or by an instruction for
    /// `counterparty`.
    #[inline]
    pub fn find_hold_version(
        &self,
        counterparty: MemberId,
        (row_version, is_held): (RequestVersion, bool),
    ) -> Option<RequestVersion> {
        let record = self.account.current.counterparty_records.get(&counterparty);
        record.and_then(|it| it.find_hold_version(row_version)).or(is_held.then_some(row_version))
    }

    /// Returns the ids of the rows with `counterparty` that were rejected for an agreement or a suspension, either
    /// after a loss of data or while they had an instruction. The member may submit those again.
    pub fn list_rejected_ids(&self, counterparty: MemberId) -> Vec<(TradeDate, TradeId)> {
        let ids = self.account.current.rejected_ids.iter().filter(|((date, key), (_, member))| {
            *member == counterparty && self.find_pending_by_key(*date, *key).is_none()
        });
        ids.map(|((date, _), (trade_id, _))| (*date, *trade_id)).collect()
    }

    pub(crate) fn note_rejected_id(
        &mut self,
        date: TradeDate,
        trade_id: TradeId,
        counterparty: MemberId,
    ) -> Result<(), BooksError> {
        let current = &self.account.current;
        let is_recovering = current.is_network_recovering || current.is_member_recovering;
        if self.get_id_record(date, trade_id.compute_key()).is_some()
            || is_recovering && current.rejected_ids.len() < MAX_MARKED_IDS
        {
            self.add_change(AccountChange::IdRejected(date, trade_id, counterparty))?;
        }
        Ok(())
    }

    /// Returns the digest with which a release accepts the terms of a pending trade.
    pub fn compute_terms_digest(&self, number: TradeNumber) -> Option<TermsDigest> {
        let root = self.find_root(number)?;
        let trade = root.terms.to_trade(self.checkpoint.member, root.number);
        Some(trade.compute_terms_digest(root.optional_terms.as_ref()))
    }

    pub(crate) fn apply_instructions(
        &mut self,
        items: &[(TradeReference, TradeInstruction)],
        outcomes: &[InstructionOutcome],
        version: RequestVersion,
    ) -> Result<(), BooksError> {
        use InstructionOutcome::{Applied, Cancelled, Recorded, Superseded};
        for (&(reference, instruction), &outcome) in items.iter().zip(outcomes) {
            match (reference, outcome) {
                (TradeReference::Number(number), Applied(_) | Cancelled(_) | Superseded) => {
                    self.apply_outcome(number, (instruction, version), outcome)?
                }
                (
                    TradeReference::Id(date, id),
                    Applied(_) | Cancelled(_) | Recorded | Superseded,
                ) => {
                    let key = id.compute_key();
                    let mut record = self.get_id_record(date, key);
                    if outcome == Recorded {
                        record.get_or_insert_default();
                    } else if let Some(pending) = self.find_pending_by_key(date, key) {
                        self.apply_outcome(pending.trade.number, (instruction, version), outcome)?;
                        continue;
                    }
                    if let Some(mut record) = record {
                        record.apply_instruction(instruction, version);
                        self.add_change(AccountChange::IdRecordSet((date, key), Some(record)))?;
                    }
                }
                _ => {}
            }
        }
        Ok(())
    }

    /// A superseded instruction changes the record too: a release lifts a hold although a dispute remains.
    pub(crate) fn apply_outcome(
        &mut self,
        number: TradeNumber,
        (instruction, version): (TradeInstruction, RequestVersion),
        outcome: InstructionOutcome,
    ) -> Result<(), BooksError> {
        if let TradeInstruction::Release { .. } = instruction
            && outcome == InstructionOutcome::Superseded
            && let Some(terms) = self.compute_terms_digest(number)
        {
            let mut record = self.get_instruction_record(number);
            record.apply_instruction(instruction, version);
            // A hold of rules 1 to 5 superseded it. Only the ledger has that hold's version.
            if !record.is_holding(|| terms) {
                return Ok(());
            }
        }
        self.instruct_trade(number, instruction, version)
    }

    /// It ignores a trade that the checkpoint's batch has ended, whose events a restart reads again.
    pub(crate) fn instruct_trade(
        &mut self,
        number: TradeNumber,
        instruction: TradeInstruction,
        version: RequestVersion,
    ) -> Result<(), BooksError> {
        if self.find_row(number).is_none() {
            return Ok(());
        }
        let mut record = self.get_instruction_record(number);
        record.apply_instruction(instruction, version);
        if instruction == TradeInstruction::Cancel {
            self.apply_sole_cancellation(number, true)?;
        }
        self.set_record(number, record)
    }

    /// Moves the record of an id, if there is one, to the trade that has just been accepted with it.
    #[inline]
    pub(crate) fn move_id_record(
        &mut self,
        id: (TradeDate, TradeKey),
        number: TradeNumber,
    ) -> Result<(), BooksError> {
        let Some(record) = self.get_id_record(id.0, id.1) else { return Ok(()) };
        self.add_change(AccountChange::IdRecordSet(id, None))?;
        self.set_record(number, record)
    }

    fn is_disputing(&self, number: TradeNumber, record: &InstructionRecord) -> bool {
        record.is_disputing(|| self.compute_terms_digest(number).expect("the trade is pending"))
    }

    fn set_record(
        &mut self,
        trade: TradeNumber,
        record: InstructionRecord,
    ) -> Result<(), BooksError> {
        let is_disputing = self.is_disputing(trade, &record);
        let is_held = is_disputing
            || record
                .is_holding(|| self.compute_terms_digest(trade).expect("the trade is pending"));
        self.add_change(AccountChange::RecordSet { trade, record, is_held, is_disputing })
    }

    /// Notes the hold or the dispute of a row that names an accepted trade. The ledger ignores it if a closed
    /// batch settles the trade, so it applies only with the event that follows the group.
    pub(crate) fn note_row_instruction(
        &mut self,
        number: TradeNumber,
        instruction: TradeInstruction,
        version: RequestVersion,
    ) -> Result<(), BooksError> {
        let (is_dispute, mut record) =
            (instruction == TradeInstruction::Dispute, self.get_instruction_record(number));
        record.apply_instruction(instruction, version);
        // A dispute that a later release has answered causes no event.
        if is_dispute && !self.is_disputing(number, &record) {
            return self.set_record(number, record);
        }
        let noted = self.row_instructions.entry((number, is_dispute)).or_default();
        *noted = version.max(*noted);
        Ok(())
    }

    /// Applies `ConflictHeld` if `is_dispute`, and otherwise `IdHoldApplied`.
    pub(crate) fn apply_hold_notice(
        &mut self,
        trade: TradeNumber,
        is_dispute: bool,
    ) -> Result<(), BooksError> {
        let instruction =
            if is_dispute { TradeInstruction::Dispute } else { TradeInstruction::Hold };
        match self.row_instructions.get(&(trade, is_dispute)) {
            Some(version) => self.instruct_trade(trade, instruction, *version),
            None if self.account.current.records.contains_key(&trade) => Ok(()),
            // The request was made under rules 1 to 5.
            None if is_dispute => self.add_change(AccountChange::ConflictHeld(trade)),
            None => {
                let instruction = Instruction::Hold;
                self.add_change(AccountChange::Instructed { trade, instruction, is_own: true })
            }
        }
    }
}
