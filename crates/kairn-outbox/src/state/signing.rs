//! Signs what is due.

use kairn_protocol::{Command, CommandFields, Row, RowGroup, SignedCommand, TradeNumber};
use tokio::time::Instant;

use super::{OutboxState, Phase};
use crate::{effect::Effect, group_stream::OpenGroup};

/// The owner releases the outbox's lock after this many groups.
const MAX_GROUPS_PER_CALL: usize = 4;

impl OutboxState {
    pub(super) fn sign_commands(&mut self) {
        if let Phase::Active(signer) = &self.phase {
            self.control.sign_requests(signer, &mut self.effects);
        }
    }

    pub fn has_effects(&self) -> bool {
        !self.effects.is_empty()
    }

    /// Signs the groups that are due, and returns what is to be done. Call it again at [`Self::find_send_time`].
    pub fn take_effects(&mut self, now: Instant) -> Vec<Effect> {
        for _ in 0..MAX_GROUPS_PER_CALL {
            if self.find_send_time().is_some_and(|time| time <= now) {
                self.sign_group(now);
            }
        }
        std::mem::take(&mut self.effects)
    }

    /// Returns when the next group is due, if a row is ready and the windows have room.
    pub fn find_send_time(&self) -> Option<Instant> {
        let (ready_time, is_full) = self.find_ready_time()?;
        self.groups.find_send_time(ready_time, is_full)
    }

    fn find_ready_time(&self) -> Option<(Instant, bool)> {
        let can_sign = matches!(self.phase, Phase::Active(_))
            && self.takeover_index.is_none()
            && !self.control.is_key_expiring;
        let (unread, size_limit) =
            (self.groups.get_unread_sequences(), self.groups.get_size_limit());
        self.scheduler.find_ready_time(unread.start, size_limit).filter(|_| can_sign)
    }

    fn sign_group(&mut self, now: Instant) {
        let (Phase::Active(signer), Some((ready_time, _))) = (&self.phase, self.find_ready_time())
        else {
            return;
        };
        let (unread, size_limit) =
            (self.groups.get_unread_sequences(), self.groups.get_size_limit());
        let selection = self.scheduler.select_rows(&mut self.rows, unread.clone(), size_limit, now);
        if selection.rows.is_empty() {
            return;
        }
        let mut matches = Vec::new();
        let (rows, packed): (Vec<_>, Vec<_>) = (selection.rows.iter())
            .map(|&handle| {
                let row = self.rows.get_row(handle).expect("the row was just selected");
                let packed = match row.match_number {
                    TradeNumber(0) => row.row.to_terms_row(row.version),
                    number => {
                        matches.push((number, row.version));
                        Row::Match { number, digest: row.row.compute_match_digest(self.member) }
                    }
                };
                ((handle, row.version), packed)
            })
            .unzip();
        // The books take `first_version` for the version of each match.
        let match_version = matches.iter().map(|(_, version)| *version).max();
        matches.retain(|(_, version)| Some(*version) < match_version);
        self.order.record_match_versions(&matches);
        let header = (selection.trade_date.unwrap_or_default(), (unread.end - unread.start) as u32);
        let group = RowGroup::pack_from_version(header, match_version, packed.iter());
        let fields =
            CommandFields { history_epoch: Some(signer.history_epoch), ..Default::default() };
        let payload = SignedCommand::encode_tagged_payload(&Command::SubmitRows(group), &fields);
        let command = signer.sign_payload(unread.end, payload);
        self.groups.push_group(OpenGroup {
            sequence: command.sequence,
            signature: command.signature,
            is_partial: !selection.is_full && rows.len() < size_limit,
            rows,
            send_time: now,
            outcome: None,
        });
        self.effects.push(Effect::Send { command, queue_time: Some(now - ready_time) });
    }
}
