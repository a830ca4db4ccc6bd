//! The commands that a gateway has taken and not yet answered.

mod conditions;
mod date;
mod quota;
mod reply;
mod summary;
mod window;

use std::time::Duration;

use kairn_api::{CommandId, must_wake_sender, wait_for_wake};
use kairn_http::{Hop, HopStats};
use kairn_protocol::{Refusal, SignedCommand};
use parking_lot::Mutex;
use tokio::{sync::Notify, time::Instant};

pub use self::{
    conditions::IntakeConditions,
    reply::{Reply, WaiterKey},
    summary::{OLD_TRADE_AGE_BATCHES, REPEATED_TRADE_COST_BYTES, ReplySummary, RowCounts},
    window::RESEND_TIMEOUT,
};
use self::{date::find_date_refusal, window::Window};
pub(crate) use self::{reply::ReplySender, window::Resend};
use crate::{BundledCommand, ReplyMetrics};

#[derive(Default)]
pub struct Intake {
    window: Mutex<Window>,
    /// Signals that a bundle is due before [`Self::wait_for_bundle`] would look by itself.
    is_bundle_due: Notify,
    pub metrics: Mutex<ReplyMetrics>,
}

impl Intake {
    /// Takes `command`, and later sends its reply to `stream`.
    pub(crate) fn take_command(
        &self,
        command: BundledCommand,
        id: CommandId,
        conditions: &IntakeConditions,
        stream: &ReplySender,
    ) -> Result<(), Refusal> {
        let IntakeConditions { known_time_ms, max_time_ms, .. } = *conditions;
        if let Some(refusal) = find_date_refusal(&command.command, known_time_ms, max_time_ms) {
            return Err(refusal);
        }
        self.update_window(|window, now| {
            window.insert_command(command, id, conditions, stream, now)
        })
    }

    /// Applies `update`, and wakes the sender of bundles if it has to act.
    fn update_window<T>(&self, update: impl FnOnce(&mut Window, Instant) -> T) -> T {
        let (window, now) = (&mut *self.window.lock(), Instant::now());
        let result = update(window, now);
        if window
            .find_bundle_time(now)
            .is_some_and(|time| must_wake_sender(window.wake_time, time, now))
        {
            self.is_bundle_due.notify_one();
        }
        result
    }

    /// Sends a replica's own command to the leader once, unless another replaces it first.
    pub fn send_unanswered(&self, command: SignedCommand) {
        self.update_window(|window, _| window.own_command = Some(command));
    }

    /// Passes replies to the streams that wait for them. `build_reply` runs only for those.
    pub fn deliver_replies<T>(
        &self,
        replies: impl IntoIterator<Item = (WaiterKey, T)>,
        build_reply: impl Fn(u64, T) -> Reply,
    ) {
        self.update_window(|window, now| {
            let mut is_awaited = false;
            for (key, item) in replies {
                is_awaited |= window.answer_command(&key, || build_reply(key.sequence, item), now);
            }
            if is_awaited {
                window.hop_stats.count_message(Hop::GatewayRoundTrip);
            }
        })
    }

    pub fn get_hop_stats(&self) -> HopStats {
        self.window.lock().hop_stats.clone()
    }

    /// Returns the quota bytes of all unanswered commands.
    pub fn get_waiting_bytes(&self) -> usize {
        self.window.lock().get_waiting_bytes()
    }

    /// Returns the commands of the next bundle once it is due. It is cancel-safe.
    pub(crate) async fn wait_for_bundle(&self) -> Vec<BundledCommand> {
        loop {
            let wake_time = {
                let (window, now) = (&mut *self.window.lock(), Instant::now());
                while window.find_bundle_time(now) == Some(now) {
                    let commands = window.take_bundle(now);
                    if !commands.is_empty() {
                        return commands;
                    }
                }
                window.wake_time = window.find_bundle_time(now);
                window.wake_time
            };
            wait_for_wake(&self.is_bundle_due, wake_time).await;
        }
    }

    pub(crate) fn set_bundle_interval(&self, interval: Duration) {
        self.window.lock().set_bundle_interval(interval);
    }

    pub(crate) fn resend_commands(&self, selection: Resend) {
        self.update_window(|window, now| window.resend_commands(selection, now));
    }
}
