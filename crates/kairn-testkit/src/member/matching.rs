//! Submits each trade that a member receives, so that both parties have submitted it.

use std::{convert::Infallible, time::Duration};

use anyhow::{Result, ensure};
use futures::{StreamExt, stream::FuturesUnordered};
use kairn_protocol::{TradeAck, TradeNumber, limits::MAX_GROUP_TRADES};

use super::{Member, SubmittedTrade};

/// Shorter than the time for which a node collects a group.
const POLL_INTERVAL: Duration = Duration::from_millis(5);

impl Member {
    /// Returns only if a submission does not get the number of the received trade.
    pub(super) async fn match_trades(&self) -> Result<Infallible> {
        let mut submissions = FuturesUnordered::new();
        let mut ticks = tokio::time::interval(POLL_INTERVAL);
        ticks.set_missed_tick_behavior(tokio::time::MissedTickBehavior::Skip);
        loop {
            tokio::select! {
                biased;
                Some(result) = submissions.next() => result?,
                _ = ticks.tick() => {
                    let trades = std::mem::take(&mut *self.unmatched_trades.lock());
                    let chunks = trades.chunks(MAX_GROUP_TRADES);
                    submissions.extend(chunks.map(|it| self.submit_matches(it.to_vec())));
                }
            }
        }
    }

    async fn submit_matches(&self, received: Vec<(TradeNumber, SubmittedTrade)>) -> Result<()> {
        let (numbers, trades): (Vec<_>, Vec<_>) = received.into_iter().unzip();
        for (number, ack) in numbers.into_iter().zip(self.submit_trades(&trades).await?) {
            let (member, is_same) = (self.id, ack == TradeAck::Duplicate(number));
            ensure!(is_same, "the match of trade {number} by member {member} got {ack:?}");
        }
        Ok(())
    }
}
