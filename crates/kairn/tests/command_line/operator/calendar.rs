//! The operator sets the calendar, and confirms the time.

use jiff::Timestamp;
use kairn_protocol::{DAY_MS, TradeDate};

use crate::fixture::*;

const HOUR_MS: u64 = 3_600_000;

fn format_row(date: TradeDate, opening_ms: u64, cutoff_ms: u64) -> String {
    let [opening, cutoff] =
        [opening_ms, cutoff_ms].map(|it| Timestamp::from_millisecond(it as i64).unwrap());
    format!("{date},{opening},{cutoff}\n")
}

#[test]
fn closed_network_accepts_trades_without_a_problem_and_settles_them_at_the_opening() {
    let workspace = Workspace::start_trading_network("");
    workspace.start_batches();
    assert!(workspace.get_json("operator calendar")["days"].is_null());
    let now_ms = Timestamp::now().as_millisecond() as u64;
    // Tomorrow may open today, so the test also passes across midnight.
    let date = TradeDate::from_time_ms(now_ms + DAY_MS);
    let write_calendar = |opening_ms| {
        let later = TradeDate(date.0 + 2);
        let rows = format_row(later, later.to_time_ms(), later.to_time_ms() + HOUR_MS)
            + &format_row(date, opening_ms, date.to_time_ms() + 2 * HOUR_MS);
        workspace.write_file("calendar.csv", &format!("date,opening,cutoff\n{rows}"));
    };
    write_calendar(now_ms + HOUR_MS);
    assert_eq!(workspace.get_json("operator calendar calendar.csv")["day_count"], 2);
    workspace.wait_until("status", |it| it["business_day"]["is_open"] == false);

    workspace.submit_purchases(&["T1"]);
    let pending = format!("pending --as {BUYER}");
    workspace.wait_until(&pending, |it| it.to_string().contains("network_closed"));
    assert!(workspace.get_text("status").contains(&format!("closed; {date} opens at")));
    let problems = workspace.get_json("status")["problems"].clone();
    assert!(problems.as_array().unwrap().iter().all(|it| it["is_outage"] == false), "{problems}");

    write_calendar(now_ms);
    workspace.get_text("operator calendar calendar.csv");
    workspace.wait_for_trade_status("T1", "settled");
    workspace.wait_until("status", |it| it["business_day"]["is_open"] == true);
    workspace.wait_until("operator calendar", |it| it["days"][0]["opening_ms"] == now_ms);

    workspace.get_text("operator confirm-time");
    workspace.expect_error(
        "operator confirm-time --time 2020-01-01T00:00Z",
        1,
        "correct whichever is wrong",
    );
    for (rows, expected) in [
        ("2030-01-07,07:00,17:00\n", "opening \"07:00\" is not a time with an offset"),
        (
            "2030-01-07,2030-01-07T17:00Z,2030-01-07T07:00Z\n",
            "line 2: business date 2030-01-07 has an opening",
        ),
        ("2020-01-07,2020-01-07T07:00Z,2020-01-07T17:00Z\n", "has ended"),
        ("", "has 0 days"),
    ] {
        workspace.write_file("bad.csv", &format!("date,opening,cutoff\n{rows}"));
        workspace.expect_error("operator calendar bad.csv", 1, expected);
    }
}
