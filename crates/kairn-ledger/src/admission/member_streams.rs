//! From rules 6: keeps each of a member's two streams in order, and applies its trade groups.

use std::sync::Arc;

use kairn_protocol::{
    Command, CommandStream, MemberId, NodeEpoch, Outcome, Principal, Receipt, Refusal, Rejection,
    RowResults, prefetch_line,
};

use super::{
    Admission,
    entry_index::EntryIndex,
    intake::{GroupRules, TradeStream},
    order::check_version,
};
use crate::{
    admitted::{AdmittedRows, Effect},
    lookahead::PrefetchStep,
    prepare::{Payload, PreparedCommand},
};

impl Admission {
    pub(super) fn get_active_epoch(&self, member: MemberId) -> NodeEpoch {
        NodeEpoch::from_sequence(self.get_next_sequence(Principal::Member(member)) - 1)
    }

    /// Returns the next sequence of one of the member's streams, or `None` before rules 6.
    pub fn get_stream_sequence(&self, member: MemberId, stream: CommandStream) -> Option<u64> {
        let trade_stream = self.intake.as_ref()?.streams.get(member.to_index())?;
        Some(match stream {
            CommandStream::Control => self.get_next_sequence(Principal::Member(member)),
            CommandStream::Trades => trade_stream.next_sequence(),
        })
    }

    /// Returns why a new, authentic command of a member's control stream does not consume its sequence.
    pub(super) fn check_control_sequence(&self, command: &PreparedCommand) -> Option<Outcome> {
        let (sequence, next_sequence) =
            (command.signed.sequence, self.get_next_sequence(command.signed.signer));
        if !command.signed.is_tagged() {
            // A node of earlier rules can decode this, and keeps its rows.
            Some(Outcome::Refused(Refusal::Overloaded))
        } else if matches!(command.get_command(), Some(Command::ClaimEpoch { .. })) {
            let expected_sequence = command.signed.decode_parts().ok()?.expected_sequence?;
            (expected_sequence != next_sequence)
                .then_some(Outcome::Rejected(Rejection::SequenceReused { next_sequence }))
        } else if sequence == next_sequence {
            None
        } else {
            Some(Outcome::Refused(Refusal::OutOfOrder { next_sequence }))
        }
    }

    /// Follows the use of a control `sequence`. A claim begins its epoch even if it is rejected.
    pub(super) fn update_trade_epoch(&mut self, member: MemberId, sequence: u64) {
        let epoch = NodeEpoch::from_sequence(sequence);
        if sequence == epoch.claim_sequence() {
            self.get_intake_mut().streams[member.to_index()] = Arc::new(TradeStream::new(epoch));
        }
    }

    /// Returns the answer to a command with a sequence of the trade stream, unless it is that stream's next.
    pub(super) fn check_trade_sequence(
        &self,
        member: MemberId,
        command: &PreparedCommand,
    ) -> Option<Outcome> {
        let Some(stream) = self.intake.as_ref()?.streams.get(member.to_index()) else {
            return Some(Outcome::Rejected(Rejection::UnknownSigner));
        };
        let (sequence, next_sequence) = (command.signed.sequence, stream.next_sequence());
        let stored = stream.find_result(sequence);
        let repeated = stored.filter(|(digest, _)| *digest == command.digest);
        let (epoch, active_epoch) =
            (NodeEpoch::from_sequence(sequence), self.get_active_epoch(member));
        let rules = self.get_active_rules();
        if let Err(rejection) =
            self.signers.check_signature(command, &self.directory, rules, repeated.is_some())
        {
            return Some(Outcome::Rejected(rejection));
        }
        Some(if let Some((_, outcome)) = repeated {
            outcome.clone()
        } else if epoch < active_epoch {
            Outcome::Rejected(Rejection::StaleEpoch { active_epoch })
        } else if stored.is_some() {
            Outcome::Rejected(Rejection::SequenceReused { next_sequence })
        } else if sequence < next_sequence || epoch > active_epoch {
            Outcome::Rejected(Rejection::SequenceOutsideWindow { next_sequence })
        } else if sequence > next_sequence {
            Outcome::Refused(Refusal::OutOfOrder { next_sequence })
        } else {
            return None;
        })
    }

    /// Starts to load what `command` needs, if it is a trade group.
    #[inline(always)]
    pub(super) fn prefetch_group(
        &self,
        command: &PreparedCommand,
        index: &EntryIndex,
        step: PrefetchStep,
    ) {
        if let (Some(intake), Principal::Member(member), Ok(Payload::Rows(group))) =
            (&self.intake, command.signed.signer, &command.payload)
        {
            if let PrefetchStep::Pointees = step {
                prefetch_line(&command.signed.payload, 0);
            }
            intake.prefetch_group(member, group, index, step);
        }
    }

    /// Applies the next command of the member's trade stream.
    pub(super) fn apply_trade_command(
        &mut self,
        submitter: MemberId,
        command: &mut PreparedCommand,
        index: &mut EntryIndex,
    ) -> (Outcome, Effect) {
        let (outcome, effect) = match self.admit_rows(submitter, command, index) {
            Ok((results, rows)) => {
                (Outcome::Applied(Receipt::Rows(results)), Effect::Rows(Box::new(rows)))
            }
            Err(rejection) => (Outcome::Rejected(rejection), Effect::None),
        };
        let stream = &mut self.get_intake_mut().streams[submitter.to_index()];
        Arc::make_mut(stream).store_result(command.digest, outcome.clone());
        (outcome, effect)
    }

    fn admit_rows(
        &mut self,
        submitter: MemberId,
        command: &mut PreparedCommand,
        index: &mut EntryIndex,
    ) -> Result<(RowResults, AdmittedRows), Rejection> {
        let (Payload::Rows(group), true) = (command.take_payload()?, command.signed.is_tagged())
        else {
            let cause = "the trade stream takes only SubmitRows, in a tagged payload";
            return Err(Rejection::Invalid(cause.to_owned()));
        };
        self.check_history_epoch(group.history_epoch)?;
        check_version(group.highest_version, command.signed.sequence)?;
        let first_number = self.get_next_trade_number();
        let rules = GroupRules {
            submitter,
            dates: self.get_date_window(),
            requires_match: self.is_recovering(submitter),
            first_number,
            directory: &self.directory,
        };
        let intake = self.intake.as_mut().expect("rules 6 have an intake");
        let (results, rows) = intake.admit_rows(rules, group, index);
        self.add_accepted_trades(rows.accepted.len() as u32);
        Ok((RowResults::new(first_number, &results), rows))
    }
}
