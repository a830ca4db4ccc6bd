//! Commands without a running network.

use crate::fixture::*;

#[test]
fn keygen_overwrites_nothing_and_puts_no_private_key_in_the_admission_request() {
    let workspace = Workspace::new();
    workspace.expect_error("keygen bank --bic bank", 1, "is not a BIC");
    let result = workspace.get_json(&format!("keygen bank --bic {BUYER}"));
    let public_key = result["public_key"].as_str().unwrap();
    let admission = workspace.read_file("bank/admission.toml");
    assert!(admission.contains(public_key) && admission.lines().count() == 3, "{admission}");

    workspace.expect_error("keygen bank", 1, "never overwritten");
    workspace.expect_error(&format!("keygen bank --bic {SELLER}"), 1, "never overwritten");
    assert_eq!(workspace.get_text("key show bank/key.pem").trim(), public_key);
}

#[test]
fn a_missing_or_stopped_network_is_explained() {
    let workspace = Workspace::new();
    workspace.expect_error("status", 1, "kairn init");
    workspace.expect_error("balances", 1, "--as BIC");
    workspace.expect_error("replica --config absent.toml", 1, "absent.toml");
    workspace.create_network(3);
    workspace.expect_error("status --as nobody", 1, "no key.pem for nobody");
    workspace.expect_error("status", 1, "no majority of the 3 replicas");
    let message = workspace.expect_error("batch 1 --timeout-ms 200 --json", 1, "unavailable");
    let error: serde_json::Value = serde_json::from_str(&message).unwrap();
    assert_eq!(error["is_outcome_unknown"], false);
}

#[test]
fn an_invalid_argument_is_reported_as_json() {
    let workspace = Workspace::new();
    let message = workspace.expect_error("withdraw EUR 12.50 --json", 2, "12.50");
    let error: serde_json::Value = serde_json::from_str(&message).unwrap();
    assert_eq!(error["is_outcome_unknown"], false);
    assert!(workspace.expect_error("withdraw EUR 12.50", 2, "12.50").starts_with("error: "));
    assert!(workspace.get_text("withdraw --json --help").contains("Usage:"));
}

#[test]
fn a_closed_standard_error_does_not_change_the_exit_code() {
    let (reader, writer) = std::io::pipe().unwrap();
    drop(reader);
    let status = Workspace::new().create_command("status").stderr(writer).status().unwrap();
    assert_eq!(status.code(), Some(1));
}

#[test]
fn an_amount_that_is_not_a_positive_whole_number_is_a_usage_error() {
    for amount in ["0", "1.50", "1e6", "9223372036854775808"] {
        Workspace::new().expect_error(&format!("deposit {BUYER} EUR {amount}"), 2, "minor units");
    }
}

#[test]
fn replay_writes_the_results_of_the_example_scenario() {
    let workspace = Workspace::new();
    let example = concat!(env!("CARGO_MANIFEST_DIR"), "/../../examples/dealer-default");
    std::os::unix::fs::symlink(example, workspace.get_path("example")).unwrap();
    let totals = workspace.get_json("replay example --output results");
    let expected = serde_json::json!({ "accepted": 7, "settled": 7, "pending": 0, "rejected": 1 });
    assert_eq!(totals, expected);
    assert!(workspace.read_file("results/report.json").contains("\"settled\": 7"));
    workspace.expect_error("replay absent --output results", 1, "absent/scenario.toml");
}

#[test]
fn replay_settles_every_trade_of_a_generated_scenario() {
    let workspace = Workspace::new();
    let status = std::process::Command::new("python3")
        .arg(concat!(env!("CARGO_MANIFEST_DIR"), "/../../examples/generate_scenario.py"))
        .arg(workspace.get_path("scenario"))
        .args("--rate 100 --batches 3 --members 30 --instruments 200".split(' '))
        .status();
    assert!(status.expect("this test needs python3").success());
    let totals = workspace.get_json("replay scenario --output results");
    assert_eq!(totals, serde_json::json!({ "accepted": 3000, "settled": 3000, "pending": 0 }));
}
