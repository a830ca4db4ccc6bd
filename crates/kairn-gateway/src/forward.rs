//! Sends the waiting commands to one leader.

use std::time::Duration;

use tokio::time::sleep;

use crate::{
    BundledCommand, Intake,
    intake::{RESEND_TIMEOUT, Resend},
};

/// The connection to one leader.
pub trait BundleSink: Send {
    /// Returns the least time between two bundles while one is unanswered, or `None` if the connection is closed.
    fn send_bundle(
        &mut self,
        commands: Vec<BundledCommand>,
    ) -> impl Future<Output = Option<Duration>> + Send;
}

/// Sends every waiting command to `sink`, and then each new one, until `sink` is closed.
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
        loop {
            let commands = intake.wait_for_bundle().await;
            let Some(interval) = sink.send_bundle(commands).await else { return };
            intake.set_bundle_interval(interval);
            tokio::task::yield_now().await;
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
