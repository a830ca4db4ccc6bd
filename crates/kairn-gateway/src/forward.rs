//! Sends the waiting commands to one leader.

use std::time::Duration;

use kairn_api::Tick;
use tokio::time::{Instant, sleep, sleep_until};

use crate::{BundledCommand, Intake, intake::Resend};

/// The stream to the leader is reliable, so a command is lost only if the leader's queue overflows,
/// or the replica that would answer it skips its entry by installing a snapshot.
pub const RESEND_TIMEOUT: Duration = Duration::from_secs(3);

/// The way to one leader.
pub trait BundleSink: Send {
    /// Returns the times at which bundles leave. With `None`, a first command leaves at once.
    fn get_tick(&self) -> Option<Tick> {
        None
    }

    /// Returns the least time until the next bundle, or `None` if the way is broken.
    fn send_bundle(
        &mut self,
        commands: Vec<BundledCommand>,
    ) -> impl Future<Output = Option<Duration>> + Send;
}

/// Sends every waiting command to `sink`, and then each new one, until `sink` breaks.
///
/// `are_replies_current` is false while the source of replies lags. Its commands are then probably in
/// the log, and copies would add to the lag.
pub async fn forward_commands(
    intake: &Intake,
    mut sink: impl BundleSink,
    mut are_replies_current: impl FnMut() -> bool,
) {
    intake.resend_commands(Resend::All);
    let send = async {
        let mut has_more = true;
        loop {
            intake.wait_for_unsent().await;
            if !has_more && let Some(tick) = sink.get_tick() {
                sleep_until(tick.find_next(Instant::now())).await;
            }
            let commands;
            (commands, has_more) = intake.take_bundle();
            if commands.is_empty() {
                continue;
            }
            let start = Instant::now();
            let Some(interval) = sink.send_bundle(commands).await else { return };
            if has_more || interval.is_zero() {
                tokio::task::yield_now().await;
            } else {
                sleep_until(start + interval).await;
            }
        }
    };
    let resend = async {
        loop {
            sleep(RESEND_TIMEOUT / 3).await;
            intake.resend_commands(if are_replies_current() { Resend::Lost } else { Resend::None });
        }
    };
    tokio::select! {
        biased;
        () = send => {}
        () = resend => {}
    }
}
