//! The operator pauses settlement, rewinds the clock and activates rules.

use std::{process::Stdio, time::Duration};

use kairn_api::NetworkConfig;
use kairn_protocol::{DAY_MS, RULES_VERSION};

use crate::fixture::*;

impl Workspace {
    fn set_genesis_rules(&self, rules_version: u32) {
        let path = self.get_path("network/network.toml");
        let mut network = NetworkConfig::load(&path).unwrap();
        network.genesis.rules_version = rules_version;
        network.save(&path).unwrap();
    }

    pub fn start_network_with_rules(rules_version: u32) -> Self {
        Self::start_configured_network(|workspace| workspace.set_genesis_rules(rules_version))
    }

    /// Starts a member node that waits for the activation of its rules.
    pub fn start_waiting_member(&mut self, bic: &str) {
        self.start_node(&format!("members/{bic}"), "member");
        self.wait_for_log(&format!("members/{bic}"), "waits until the operator runs");
    }

    /// Starts both member nodes and the batches, and returns once the newest rules are active.
    pub fn activate_newest_rules(&mut self) {
        [BUYER, SELLER].iter().for_each(|bic| self.start_waiting_member(bic));
        self.start_batches();
        let active_version = self.wait_until("status", |_| true)["rules_version"].as_u64().unwrap();
        // Rules 6 can follow only rules 5.
        for version in (active_version + 1).max(5)..=RULES_VERSION.into() {
            self.wait_until(&format!("operator activate-rules {version}"), |it| {
                it["is_active"] == true
            });
        }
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
    let mut workspace = Workspace::start_network_with_rules(3);
    [BUYER, SELLER].iter().for_each(|bic| workspace.start_waiting_member(bic));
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

#[test]
fn an_activation_reports_its_true_batch_and_keeps_an_outdated_member_suspended() {
    let mut workspace = Workspace::start_network_with_rules(3);
    workspace.start_waiting_member(BUYER);
    workspace.get_text(&format!("operator suspend {SELLER}"));
    workspace.wait_until("operator activate-rules 4 --first-batch 5", |_| true);
    let postponement = "operator activate-rules 4 --first-batch 9";
    workspace.expect_error(postponement, 1, "activate-rules 3 --first-batch 5");
    workspace.get_text("operator activate-rules 3 --first-batch 5");
    assert_eq!(workspace.get_json(postponement)["first_batch"], 9);
    let first_batch = workspace.get_json("operator activate-rules 4")["first_batch"].clone();
    workspace.start_batches();
    workspace.wait_until("batch", |batch| batch["certificate"]["result"]["rules_version"] == 4);
    assert_eq!(workspace.get_json("operator activate-rules 4")["first_batch"], first_batch);

    let reinstatement = format!("operator reinstate {SELLER}");
    workspace.expect_error(&reinstatement, 1, "has not reported rules 4");
    workspace.start_waiting_member(SELLER);
    workspace.wait_until(&reinstatement, |_| true);
}

#[test]
fn the_clock_step_stays_at_twice_the_interval_under_earlier_rules() {
    let workspace = Workspace::start_network_with_rules(3);
    let change = "operator parameters --batch-interval-ms 3600000";
    workspace.expect_error(&format!("{change} --max-clock-step-ms 3600000"), 1, "7200000");
    assert_eq!(workspace.get_json(change)["max_clock_step_ms"], 7_200_000);
}

#[test]
fn a_change_of_parameters_is_always_sent_and_undoes_no_concurrent_one() {
    let workspace = Workspace::start_trading_network("");
    let days = &workspace.get_json("operator parameters --as auditor")["retention_days"];
    let unchanged = format!("operator parameters --retention-days {days} --as auditor");
    assert_eq!(workspace.run_command(&unchanged).status.code(), Some(1));
    for trial in 0..20 {
        let changes = [("retention_days", 10 + trial), ("funding_timeout_ms", 3_000 + trial)];
        let processes = changes.map(|(name, value)| {
            let arguments = format!("operator parameters --{} {value}", name.replace('_', "-"));
            let mut command = workspace.create_command(&arguments);
            command.stdout(Stdio::null()).stderr(Stdio::null()).spawn().unwrap()
        });
        let successes = processes.map(|mut process| process.wait().unwrap().success());
        assert!(successes.contains(&true));
        let parameters = workspace.get_json("operator parameters");
        for ((name, value), is_success) in changes.into_iter().zip(successes) {
            assert_eq!(parameters[name] == value, is_success, "{name} in trial {trial}");
        }
    }
}

#[test]
fn an_activation_that_needs_a_larger_clock_step_is_not_sent() {
    let workspace = Workspace::start_configured_network(|workspace| {
        let path = workspace.get_path("network/network.toml");
        let mut network = NetworkConfig::load(&path).unwrap();
        network.genesis.rules_version = 4;
        network.genesis.parameters.max_clock_step_ms = network.genesis.parameters.batch_interval_ms;
        network.save(&path).unwrap();
    });
    workspace.expect_error("operator activate-rules 5", 1, "change it with `operator parameters`");
}
