//! History epochs and pauses.

use kairn_protocol::{Capability, Event, HistoryEpoch, TradeDate};

use crate::{
    Auditor, ViolationKind,
    chunk::Streams,
    parties::iter_member_ids,
    violation::{Check, find_mismatch, require},
};

impl Auditor {
    pub(crate) fn replay_begin_epoch(
        &mut self,
        epoch: HistoryEpoch,
        streams: &mut Streams,
    ) -> Check {
        let shared_batch_count = self.settle_indexes.partition_point(|it| *it < epoch.first_index);
        find_mismatch(&[
            ("id", epoch.id > self.summary.history_epoch),
            ("first_index", epoch.first_index <= self.log_position.0),
            ("last_settled", epoch.last_settled.0 == shared_batch_count as u64),
        ])
        .map_err(ViolationKind::WrongHistoryEpoch)?;
        self.summary.history_epoch = epoch.id;
        self.summary.restore_count += 1;
        self.schedule.is_paused = true;
        self.expect_broadcast("EpochBegan", &Event::EpochBegan(epoch), streams)?;
        if !self.get_active_rules().has(Capability::PermissionReset) {
            return Ok(());
        }
        (self.schedule.is_recovering, self.schedule.are_withdrawals_blocked) = (true, true);
        self.agreements.require_matching();
        for member in iter_member_ids(self.accounts.len()) {
            let account = &mut self.accounts[member.to_index()];
            (account.is_funding_enabled, account.is_recovering) = (false, true);
            account.sweep_threshold = None;
            self.revoke_all_authorisations(member);
        }
        self.expect_broadcast("PermissionsReset", &Event::PermissionsReset, streams)
    }

    pub(crate) fn replay_date_report(&mut self, date: TradeDate) -> Check {
        self.clock.reported_date = date;
        require(
            self.get_active_rules().has(Capability::DateReports),
            ViolationKind::EarlyDateReport,
        )
    }

    pub(crate) fn replay_pause(&mut self, is_paused: bool, streams: &mut Streams) -> Check {
        self.schedule.is_paused = is_paused;
        self.schedule.is_recovering &= is_paused;
        self.schedule.are_withdrawals_blocked &= is_paused;
        self.expect_broadcast("PauseChanged", &Event::PauseChanged { is_paused }, streams)
    }

    /// Expects `event` in the stream of every member, if rules 4 are active.
    pub(crate) fn expect_broadcast(
        &self,
        name: &'static str,
        event: &Event,
        streams: &mut Streams,
    ) -> Check {
        if !self.get_active_rules().has(Capability::NetworkNotices) {
            return Ok(());
        }
        iter_member_ids(self.accounts.len())
            .try_for_each(|member| streams.expect_event(member.into(), name, event))
    }
}
