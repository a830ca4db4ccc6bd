//! The ranges of the network's parameters.

use kairn_protocol::{
    Capability, DAY_MS, Parameters, Rules,
    limits::{MAX_BATCH_TRADES, MAX_GROUP_TRADES},
};

/// Checks that each parameter is in the range in which batches keep settling.
pub fn validate_parameters(parameters: &Parameters, rules: Rules) -> Result<(), String> {
    let numbered_trade_count = u64::from(MAX_BATCH_TRADES);
    // The group that fills a batch is accepted whole, and its trades need numbers too.
    let largest_batch = numbered_trade_count - MAX_GROUP_TRADES as u64;
    // The ledger's clock catches up after an outage only by the excess of its step over the interval.
    let min_clock_step_ms = parameters
        .batch_interval_ms
        .saturating_mul(if rules.has(Capability::ClockCatchUp) { 2 } else { 1 });
    let ranges = [
        ("batch_interval_ms", parameters.batch_interval_ms, 1, DAY_MS),
        ("funding_timeout_ms", parameters.funding_timeout_ms, 1, 3_600_000),
        ("max_batch_trades", parameters.max_batch_trades.into(), 1, largest_batch),
        ("max_retry_trades", parameters.max_retry_trades.into(), 1, numbered_trade_count),
        ("max_pending_trades", parameters.max_pending_trades, 1, u64::MAX),
        ("retention_days", parameters.retention_days.into(), 5, 3660),
        ("max_clock_step_ms", parameters.max_clock_step_ms, min_clock_step_ms, u64::MAX),
    ];
    for (name, value, minimum, maximum) in ranges {
        if !(minimum..=maximum).contains(&value) {
            return Err(format!("{name} is {value}, expected {minimum} to {maximum}"));
        }
    }
    Ok(())
}
