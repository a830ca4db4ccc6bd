//! Tells the ledger the current date. Its own clock moves only at a `Freeze`, so without this it
//! could not accept today's trades late in a long pause, or before a postponed close.

use std::time::Duration;

use kairn_protocol::{Capability, Entry, TradeDate};

use super::propose_entry;
use crate::{node::Node, watch::wait_until};

const POLL_INTERVAL: Duration = Duration::from_millis(200);

pub(super) async fn report_dates(node: &Node) {
    wait_until(&node.health.is_serving, |is_serving| *is_serving).await;
    loop {
        if let Some(date) = find_unreported_date(node)
            && let Ok(index) = propose_entry(node, &Entry::ReportDate(date)).await
        {
            node.wait_for_admission(index).await;
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

/// From rules 6, a date outside the ledger's window is rejected for good. So no trade is proposed before
/// the date by a majority's clocks, and none at all while that is unknown: this then returns false.
///
/// `proposed_date` is the last that this function has proposed in the term.
pub(super) fn propose_date_before_trades(
    node: &Node,
    proposed_date: &mut Option<TradeDate>,
) -> bool {
    if !node.progress.admission.borrow().rules.is_some_and(|it| it.has(Capability::OrderedStreams))
    {
        return true;
    }
    let date = find_unreported_date(node);
    if let Some(date) = date.filter(|date| Some(*date) != *proposed_date) {
        drop(propose_entry(node, &Entry::ReportDate(date)));
    }
    *proposed_date = date;
    node.consensus.get_majority_time().is_some()
}

/// Returns the current date, if a report of it would change the ledger's date.
fn find_unreported_date(node: &Node) -> Option<TradeDate> {
    let ledger_date = node.progress.admission.borrow().ledger_date?;
    let time = node.consensus.get_majority_time()?;
    let [min_date, max_date] = [time.time_ms, time.max_time_ms].map(TradeDate::from_time_ms);
    let date = ledger_date.min(max_date).max(min_date);
    let clock_date = TradeDate::from_time_ms(node.progress.pipeline.borrow().ledger_time_ms);
    (date.max(clock_date) != ledger_date).then_some(date)
}
