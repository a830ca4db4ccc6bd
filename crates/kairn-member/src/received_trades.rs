//! Finds a counterparty's trade that the network has lost after telling this node of it.
//!
//! Such a trade makes the next statement fail verification. So does a trade that one wrong replica has invented,
//! which must not stop the node. That replica would send the trade again, and one on an old disk does not.

use std::{collections::VecDeque, time::Duration};

use kairn_client::Client;
use kairn_protocol::{
    BatchId, Event, LogIndex, MemberId, ReplicaId, SubmissionNotice, TradeDate, TradeId,
    TradeNumber, decode_events,
};

use crate::{MemberError, Rollback, continuity::retry_query};

/// A replica that sends no page for this long gives no evidence.
const PAGE_TIMEOUT: Duration = Duration::from_millis(1500);

/// The last trade of one page. A loss takes a suffix of the log, so it takes this trade with any other of the page.
struct ReceivedTrade {
    replica: ReplicaId,
    /// The cursor before the page, and after it.
    cursors: (LogIndex, LogIndex),
    number: TradeNumber,
    id: (TradeDate, TradeId),
}

/// The trades that no statement has confirmed yet, oldest first.
#[derive(Default)]
pub(crate) struct ReceivedTrades(VecDeque<ReceivedTrade>);

impl ReceivedTrades {
    pub fn record_page(
        &mut self,
        replica: ReplicaId,
        cursors: (LogIndex, LogIndex),
        notices: &[SubmissionNotice],
        settled_batch: BatchId,
    ) {
        self.0.extend(notices.last().map(|notice| ReceivedTrade {
            replica,
            cursors,
            number: notice.number,
            id: (notice.trade_date, notice.trade_id),
        }));
        while self.0.pop_front_if(|trade| trade.number.batch_id() <= settled_batch).is_some() {}
    }

    /// Fails if the ledger lacks a trade, and the replica that sent it no longer does. `end_index` is the end of the
    /// log. It forgets all trades, because the books read them again.
    pub async fn check_survival(
        &mut self,
        client: &Client,
        member: MemberId,
        end_index: LogIndex,
    ) -> Result<(), MemberError> {
        let trades = Vec::from(std::mem::take(&mut self.0));
        for trades in trades.chunk_by(|left, right| left.replica == right.replica) {
            let Some(trade) = find_retracted_trade(client, member, trades, end_index).await else {
                continue;
            };
            let view = retry_query(|| client.get_trade(trade.id.0, trade.id.1)).await?;
            if view.is_none_or(|view| view.number != trade.number) {
                return Err(Rollback::ReceivedTrade(trade.id.1.to_string()).into());
            }
        }
        Ok(())
    }
}

/// Returns the last of `trades`, which one replica has sent, that its stream now lacks.
async fn find_retracted_trade<'a>(
    client: &Client,
    member: MemberId,
    trades: &'a [ReceivedTrade],
    end_index: LogIndex,
) -> Option<&'a ReceivedTrade> {
    let (first, end_index) = (trades.first()?, trades.last()?.cursors.1.min(end_index));
    let mut stream = client.with_replica(first.replica).subscribe(member.into(), first.cursors.0);
    let mut is_found = vec![false; trades.len()];
    while stream.cursor() < end_index {
        let cursor = stream.cursor();
        let read_page = async {
            loop {
                match stream.next_page().await {
                    Ok(heartbeat) if heartbeat.through_index <= cursor => {}
                    result => break result,
                }
            }
        };
        let page = tokio::time::timeout(PAGE_TIMEOUT, read_page).await.ok()?.ok()?;
        for event in decode_events(&page.frames) {
            if let (_, Event::CounterpartySubmitted(notice)) = event.ok()?
                && let Ok(index) = trades.binary_search_by_key(&notice.number, |it| it.number)
            {
                is_found[index] |= trades[index].id == (notice.trade_date, notice.trade_id);
            }
        }
    }
    trades.iter().zip(is_found).rfind(|(_, is_found)| !is_found).map(|(trade, _)| trade)
}
