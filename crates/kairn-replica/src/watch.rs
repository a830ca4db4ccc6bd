//! Waits for a value of a watch channel.

use tokio::sync::watch;

/// Waits until the value of `sender` satisfies `condition`.
pub(crate) async fn wait_until<T>(sender: &watch::Sender<T>, condition: impl FnMut(&T) -> bool) {
    sender.subscribe().wait_for(condition).await.expect("the borrowed sender is alive");
}
