//! The operator pauses settlement, rewinds the clock and activates rules 4.

use std::time::Duration;

use kairn_api::NetworkConfig;
use kairn_protocol::DAY_MS;

use crate::fixture::*;

impl Workspace {
    pub fn start_trading_network_with_rules(rules_version: u32) -> Self {
        Self::start_configured_trading_network(|workspace| {
            let path = workspace.get_path("network/network.toml");
            let mut network = NetworkConfig::load(&path).unwrap();
            network.genesis.rules_version = rules_version;
            network.save(&path).unwrap();
        })
    }
}

#[test]
fn a_paused_network_takes_instructions_and_settles_only_after_resume() {
    let workspace = Workspace::start_trading_network("");
    workspace.start_batches();
    workspace.wait_until("batch", |_| true);
    workspace.get_text("operator pause");
    let batch_id = workspace.submit_purchases(&["T1", "HELD"])["results"][0]["batch_id"].clone();
    std::thread::sleep(Duration::from_millis(1_500));
    workspace.expect_error(&format!("batch {batch_id}"), 1, "has not frozen");
    workspace.get_text(&format!("hold HELD --as {BUYER}"));

    workspace.get_text("operator resume");
    workspace.wait_for_trade_status("T1", "settled");
    workspace.wait_for_holding(BUYER, ISIN, "balance", "1");
}

#[test]
fn rewind_clock_lets_a_ledger_that_is_ahead_accept_the_current_date() {
    let workspace =
        Workspace::start_trading_network("fault_injection = { control_file = 'faults.toml' }");
    let set_clock_offsets = |offset_ms: u64| {
        for id in 1..=3 {
            let faults = format!("clock_offset_ms = {offset_ms}");
            workspace.write_file(&format!("network/replicas/{id}/faults.toml"), &faults);
        }
    };
    workspace.submit_purchases(&["T0"]);
    workspace.get_text(&format!("operator parameters --max-clock-step-ms {}", 365 * DAY_MS));
    workspace.start_batches();
    set_clock_offsets(365 * DAY_MS);
    workspace.wait_until("batch", |batch| {
        let close_time_ms = batch["certificate"]["result"]["close_time_ms"].as_u64();
        close_time_ms > Some(workspace.trade_date.to_time_ms() + 364 * DAY_MS)
    });
    workspace.get_text("operator pause");
    set_clock_offsets(0);
    let row = format!("T1,{BUYER},{SELLER},{ISIN},1,10,{}", workspace.trade_date);
    workspace.write_file("trades.csv", &format!("{TRADES_HEADER}\n{row}\n"));
    let submit = format!("submit trades.csv --as {BUYER}");
    workspace.expect_error(&submit, 1, "1 of 1 trades were rejected");

    workspace.get_text("operator resume");
    // A rewind has no effect until the replicas have read their corrected clocks.
    wait_for_condition("the current date is still rejected", || {
        workspace.get_text("operator rewind-clock");
        workspace.run_command(&submit).status.success()
    });
    assert_eq!(workspace.submit_purchases(&["T0"])["duplicate"], 1);
    workspace.wait_for_trade_status("T1", "settled");
}

#[test]
fn activate_rules_names_the_members_that_have_not_reported() {
    let workspace = Workspace::start_trading_network_with_rules(3);
    for command in ["pause", "resume", "rewind-clock"] {
        workspace.expect_error(&format!("operator {command}"), 1, "needs rules 4");
    }
    let absent_members = ["AAAADEFF", "BBBBDEFF"];
    for bic in absent_members {
        workspace.get_text(&format!("keygen {bic} --bic {bic}"));
        workspace.get_text(&format!("operator admit-member {bic}/admission.toml"));
    }
    for (index, bic) in absent_members.iter().enumerate() {
        let expected =
            format!("have not reported rules 4: {}\n", absent_members[index..].join(", "));
        wait_for_condition(&format!("no error says {expected:?}"), || {
            let output = workspace.run_command("operator activate-rules 4");
            assert!(!output.status.success());
            String::from_utf8_lossy(&output.stderr).contains(&expected)
        });
        workspace.get_text(&format!("operator suspend {bic}"));
    }
    workspace.get_text("operator activate-rules 4");
}
