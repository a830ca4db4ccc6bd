//! The latest settlement date that a trade without `settlement_date` can honour.

use kairn_member_api::types::{NetworkState, NodeStatus};
use kairn_protocol::TradeDate;

/// What a node's status says about the business date. The default follows the UTC date.
#[derive(Clone, Copy, Debug, Default)]
pub struct BusinessDate {
    date: Option<TradeDate>,
    /// The date is still open after midnight (UTC), so a trade would settle on it.
    is_behind_utc: bool,
}

impl BusinessDate {
    /// `request_time_ms` is the Unix time before `status` was requested.
    pub fn from_status(status: &NodeStatus, request_time_ms: u64) -> Self {
        let date = status.business_date.parse().ok();
        let is_open = !matches!(status.network_state, NetworkState::Closed);
        let utc_date = TradeDate::from_time_ms(request_time_ms);
        Self { date, is_behind_utc: is_open && date.is_some_and(|date| date < utc_date) }
    }

    /// Returns the `today` of [`crate::TradeMapper::map_trade`] at the Unix time `time_ms`. It
    /// advances at midnight (UTC) without a newer status, so an outage rejects no trade.
    pub fn get_today(self, time_ms: u64) -> TradeDate {
        let utc_date = TradeDate::from_time_ms(time_ms);
        self.date
            .map_or(utc_date, |date| if self.is_behind_utc { date } else { date.max(utc_date) })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn today_follows_the_utc_date_unless_another_business_date_is_open() {
        let get_today = |day, is_behind_utc| {
            let business_date = BusinessDate { date: Some(TradeDate(day)), is_behind_utc };
            business_date.get_today(TradeDate(100).to_time_ms()).0
        };
        assert_eq!(
            [get_today(99, false), get_today(99, true), get_today(101, false)],
            [100, 99, 101]
        );
    }
}
