//! The trade groups and instructions of rules 1 to 5.

use kairn_protocol::{
    Command, Instruction, LogIndex, Receipt, RequestVersion, TradeAck, TradeAcks, TradeGroup,
    TradeId,
};

use crate::{
    AccountChange, BookedTrade, Books, BooksError,
    trade::{MatchState, NewTrade},
};

impl Books {
    pub(crate) fn add_legacy_group(
        &mut self,
        log_index: LogIndex,
        group: &TradeGroup,
        acks: &TradeAcks,
        sequence: u64,
    ) -> Result<(), BooksError> {
        for (row, ack) in group.iter_rows().zip(acks.iter()) {
            let row = row?;
            let (TradeAck::Accepted(number) | TradeAck::Duplicate(number)) = ack else { continue };
            let trade = BookedTrade {
                optional_terms: None,
                link: None,
                number,
                trade_date: group.trade_date,
                trade_id: TradeId::from_parts(&group.id_prefix, row.id_suffix)
                    .ok_or(BooksError::OutcomeMismatch(sequence))?,
                terms: row.terms,
                is_own_submission: true,
            };
            match ack {
                TradeAck::Accepted(_) => {
                    self.add_trade(&NewTrade::new(&trade, MatchState::OwnRecord))?
                }
                _ => self.mark_own_record(log_index, &trade, RequestVersion(0)),
            }
        }
        Ok(())
    }

    /// Applies the part of an instruction that depends on the trade, or on `receipt`.
    pub(crate) fn apply_legacy_instruction(
        &mut self,
        command: &Command,
        receipt: &Receipt,
    ) -> Result<(), BooksError> {
        match *command {
            Command::Cancel { trade } => self.apply_sole_cancellation(trade, true),
            Command::Instruct { instruction, ref trades } => {
                receipt.select_instructed(trades).try_for_each(|trade| {
                    if instruction == Instruction::Cancel {
                        self.apply_sole_cancellation(trade, true)?;
                    }
                    self.add_change(AccountChange::Instructed { trade, instruction, is_own: true })
                })
            }
            _ => Ok(()),
        }
    }
}
