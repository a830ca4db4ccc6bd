//! What members repeat, or fail to repeat, after a restore.

use crate::{
    backup::{remove_data, resume_after_loss, start_restored_cluster},
    fixture::*,
};

/// Restores the directory `backup`, and starts both member nodes with empty disks.
fn restore_network(workspace: &mut Workspace) {
    for bic in [BUYER, SELLER] {
        workspace.kill_node(&format!("members/{bic}"));
        remove_data(workspace, &format!("members/{bic}"));
    }
    start_restored_cluster(workspace);
    [BUYER, SELLER].iter().for_each(|bic| workspace.start_member(bic));
}

/// Submits the purchases as both parties.
fn submit_matched_purchases(workspace: &Workspace, trade_ids: &[&str]) {
    workspace.submit_purchases(trade_ids);
    workspace.get_text(&format!("submit purchases.csv --as {SELLER}"));
}

#[test]
fn an_incomplete_cancellation_holds_its_trade_only_until_the_network_has_recovered() {
    let mut workspace = Workspace::start_trading_network("");
    workspace.get_text("backup backup");
    restore_network(&mut workspace);
    submit_matched_purchases(&workspace, &["SINGLE", "LISTED", "RELEASED"]);
    workspace.write_file("listed.csv", "trade_id\nLISTED\n");
    let cancellation = "cancel RELEASED --idempotency-key C1";
    for command in [
        "cancel SINGLE",
        "cancel --file listed.csv",
        cancellation,
        "release RELEASED",
        cancellation,
    ] {
        workspace.get_text(&format!("{command} --as {BUYER}"));
    }
    resume_after_loss(&workspace);
    workspace.start_batches();
    workspace.wait_for_trade_status("RELEASED", "settled");
    workspace.wait_for_holding(BUYER, ISIN, "balance", "1");
    for trade_id in ["SINGLE", "LISTED"] {
        workspace.wait_for_trade_status(trade_id, "pending");
    }

    workspace.get_text("operator pause");
    submit_matched_purchases(&workspace, &["LATER"]);
    workspace.get_text(&format!("cancel LATER --as {BUYER}"));
    workspace.get_text("operator resume");
    workspace.wait_for_trade_status("LATER", "settled");
}

#[test]
fn a_withdrawal_of_lost_proceeds_keeps_its_key_until_they_have_settled_again() {
    let mut workspace = Workspace::start_trading_network("");
    workspace.get_text("backup backup");
    restore_network(&mut workspace);
    let cash_withdrawal = format!("withdraw EUR 90 --idempotency-key W1 --as {BUYER}");
    workspace.expect_error(&cash_withdrawal, 1, "until the operator allows them");
    workspace.get_text("operator allow-withdrawals");
    workspace.get_text(&cash_withdrawal);
    submit_matched_purchases(&workspace, &["T1"]);
    let withdrawal = format!("withdraw {ISIN} 1 --idempotency-key W2 --as {BUYER}");
    workspace.expect_error(&withdrawal, 1, "once its trades have settled again");
    resume_after_loss(&workspace);
    workspace.start_batches();
    workspace.wait_for_holding(BUYER, ISIN, "balance", "1");
    workspace.get_text(&withdrawal);
    workspace.wait_for_holding(BUYER, "EUR", "balance", "9900");
}

#[test]
fn a_member_that_repeats_nothing_pays_nothing() {
    let mut workspace = Workspace::start_trading_network("");
    workspace.get_text(&format!("authorise {ISIN} 10 --as {SELLER}"));
    workspace.submit_purchases(&["T1"]);
    workspace.get_text("backup backup");
    restore_network(&mut workspace);
    assert_eq!(workspace.get_json(&format!("agreements --as {SELLER}"))[0]["mode"], "matched");
    workspace.get_text(&format!("funding resume --as {BUYER}"));
    workspace.get_text("operator resume");
    workspace.start_batches();
    workspace.wait_until("batch 2", |batch| !batch["certificate"].is_null());
    workspace.wait_for_trade_status("T1", "pending");
    workspace.get_text(&format!("funding resume --as {SELLER}"));
    workspace.wait_for_holding(SELLER, "EUR", "balance", "10");
}

#[test]
fn a_backup_that_follows_an_activation_has_the_new_rules() {
    let mut workspace = Workspace::start_network_with_rules(3);
    workspace.get_text(&format!("operator admit-auditor {}", workspace.generate_key("auditor")));
    workspace.activate_newest_rules();
    workspace.get_text("backup backup");
    restore_network(&mut workspace);
    workspace.get_text(&format!("agreements {BUYER} unlimited --mode matched --as {SELLER}"));
}

/// Returns a paused network, in which the buyer has queued `T2`.
fn queue_trade_during_pause() -> Workspace {
    let workspace = Workspace::start_trading_network("");
    workspace.get_text("operator parameters --max-batch-trades 1");
    workspace.get_text("operator pause");
    workspace.submit_purchases(&["T1"]);
    workspace
        .write_file("purchases.csv", &workspace.read_file("purchases.csv").replace("T1", "T2"));
    let mut submission =
        workspace.create_command(&format!("submit purchases.csv --as {BUYER}")).spawn().unwrap();
    wait_for_condition("T2 is not queued", || {
        workspace.get_text(&format!("queued --as {BUYER}")).contains("T2,")
    });
    submission.kill().and_then(|()| submission.wait()).unwrap();
    workspace
}

#[test]
fn a_trade_that_exceeds_a_paused_batch_can_be_held() {
    let workspace = queue_trade_during_pause();
    assert!(workspace.get_text(&format!("hold T2 --as {BUYER}")).contains("T2 is held"));
    workspace.get_text("operator resume");
    workspace.start_batches();
    workspace.wait_until("batch 3", |batch| !batch["certificate"].is_null());
    workspace
        .wait_until(&format!("pending --as {BUYER}"), |page| page.to_string().contains("own_hold"));
    workspace.get_text("audit");
}

#[test]
fn a_file_with_terms_holds_and_releases_a_queued_trade() {
    let workspace = queue_trade_during_pause();
    for action in ["hold", "release"] {
        let report = workspace.get_json(&format!("{action} --file purchases.csv --as {BUYER}"));
        assert_eq!([&report["applied_count"], &report["withdrawn_count"]], [1, 0], "{report}");
    }
}

#[test]
fn a_file_with_terms_cancels_a_queued_trade() {
    let workspace = queue_trade_during_pause();
    let report = workspace.get_json(&format!("cancel --file purchases.csv --as {BUYER}"));
    assert_eq!(report["withdrawn_count"], 1, "{report}");
}

#[test]
fn a_trade_that_exceeds_a_paused_batch_can_be_cancelled() {
    let workspace = queue_trade_during_pause();
    assert!(workspace.get_text(&format!("cancel T2 --as {BUYER}")).contains("is withdrawn"));
    assert!(!workspace.get_text(&format!("queued --as {BUYER}")).contains("T2,"));
}
