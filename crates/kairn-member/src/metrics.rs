//! The counters of one member node.

use kairn_http::StateTimes;
use kairn_protocol::TradeAck;
use parking_lot::Mutex;
use prometheus_client::{
    metrics::{counter::Counter, gauge::Gauge},
    registry::Registry,
};
use tokio::time::Instant;

#[derive(Default)]
pub struct Metrics {
    pub accepted_trades: Counter,
    pub duplicate_trades: Counter,
    pub rejected_trades: Counter,
    pub authorised_batches: Counter,
    pub refused_pages: Counter,
    pub overdue_calls: Counter,
    pub queued_trades: Gauge,
    pub open_commands: Gauge,
    pub(crate) outbox_delays: Mutex<StateTimes>,
    books_delays: Mutex<StateTimes>,
}

impl Metrics {
    pub fn create_registry(&self) -> Registry {
        let mut registry = Registry::with_prefix("kairn_member");
        let counters = [
            ("accepted_trades", "Submitted trades that were accepted", &self.accepted_trades),
            ("duplicate_trades", "Submitted trades that were duplicates", &self.duplicate_trades),
            (
                "rejected_trades",
                "Submitted trades that the network rejected",
                &self.rejected_trades,
            ),
            ("authorised_batches", "Funding calls answered in time", &self.authorised_batches),
            ("refused_pages", "Pages of events that failed verification", &self.refused_pages),
            ("overdue_calls", "Funding calls that another replica had first", &self.overdue_calls),
        ];
        for (name, help, counter) in counters {
            registry.register(name, help, counter.clone());
        }
        registry.register("queued_trades", "Trades not yet signed", self.queued_trades.clone());
        registry.register(
            "open_commands",
            "Commands without an outcome",
            self.open_commands.clone(),
        );
        let times = [
            ("outbox_delay_seconds", "Time in which no group could be signed", &self.outbox_delays),
            ("books_delay_seconds", "Time in which no page could be read", &self.books_delays),
        ];
        for (name, help, times) in times {
            times.lock().clone().register_metric(&mut registry, name, help);
        }
        registry
    }

    /// `None` means that the books wait for a page.
    pub(crate) fn set_books_delay(&self, cause: Option<&'static str>) {
        self.books_delays.lock().set_state(cause, Instant::now());
    }

    pub fn count_acks(&self, acks: impl Iterator<Item = TradeAck>) {
        let (mut accepted_count, mut duplicate_count, mut rejected_count) = (0, 0, 0);
        acks.for_each(|ack| match ack {
            TradeAck::Accepted(_) => accepted_count += 1,
            TradeAck::Duplicate(_) => duplicate_count += 1,
            TradeAck::Rejected(_) => rejected_count += 1,
        });
        self.accepted_trades.inc_by(accepted_count);
        self.duplicate_trades.inc_by(duplicate_count);
        self.rejected_trades.inc_by(rejected_count);
    }

    pub fn set_outbox_size(&self, queued_trade_count: usize, open_command_count: usize) {
        self.queued_trades.set(queued_trade_count as i64);
        self.open_commands.set(open_command_count as i64);
    }
}
