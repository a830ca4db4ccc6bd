//! `simulate`, `bench`, `demo` and `load`, on real replica processes.

use std::{collections::BTreeSet, fs, path::Path};

use kairn_testkit::{Exchange, FaultKind, FaultScope, RecordFile, read_records};
use serde_json::Value;

use crate::fixture::{Workspace, allocate_address};

const SMALL_WORKLOAD: &str = "--rate 400 --members 8 --instruments 30 --batch-interval-ms 1000";
const SLOW_FAULT_KINDS: &str = "slow-disk,slow-follower,rolling-restart,delay-settle";

fn format_fault_list(scopes: &[FaultScope]) -> String {
    let kinds = scopes.iter().copied().flat_map(FaultKind::list_in_scope);
    Vec::from_iter(kinds.map(|kind| kind.to_string())).join(",")
}

/// Runs a command with its nodes' data inside `workspace`, and returns the report on its last line.
#[track_caller]
fn get_report(workspace: &Workspace, arguments: &str) -> Value {
    let text = workspace.get_text(&format!("{arguments} --data-directory scratch"));
    assert_eq!(fs::read_dir(workspace.get_path("scratch")).unwrap().count(), 0);
    serde_json::from_str(text.lines().last().unwrap()).unwrap()
}

fn read_rows(workspace: &Workspace, name: &str) -> Vec<String> {
    workspace.read_file(name).lines().skip(1).map(str::to_owned).collect()
}

/// Writes a scenario whose results do not depend on timing: all trades can settle, and rows that
/// share a trade id come from one submitter.
fn write_scenario(workspace: &Workspace) {
    fs::create_dir(workspace.get_path("scenario")).unwrap();
    let write_file =
        |name: &str, text: &str| workspace.write_file(&format!("scenario/{name}"), text);
    write_file("scenario.toml", "batch_interval_ms = 2000\ndrain_batches = 2\n");
    write_file("members.csv", "member,batch_cash_limit\nBUYRDEFF,1000\nSELLFRPP,0\nIDLEITMM,\n");
    write_file("instruments.csv", "isin\nUS0378331005\n");
    write_file(
        "balances.csv",
        "member,asset,amount\nBUYRDEFF,EUR,1000\nSELLFRPP,US0378331005,50\n",
    );
    write_file(
        "trades.csv",
        "time_ms,trade_id,submitter,buyer,seller,isin,quantity,amount\n\
         0,A,BUYRDEFF,BUYRDEFF,SELLFRPP,US0378331005,10,100\n\
         0,A,BUYRDEFF,BUYRDEFF,SELLFRPP,US0378331005,10,100\n\
         10,A,BUYRDEFF,BUYRDEFF,SELLFRPP,US0378331005,11,100\n\
         20,B,BUYRDEFF,BUYRDEFF,NONEDEFF,US0378331005,1,1\n\
         30,B,SELLFRPP,BUYRDEFF,SELLFRPP,US0378331005,5,70\n",
    );
    write_file(
        "events.csv",
        "time_ms,action,member,asset,amount\n\
         0,deposit,IDLEITMM,EUR,30\n0,withdraw,IDLEITMM,EUR,20\n0,withdraw,IDLEITMM,EUR,20\n",
    );
}

#[test]
fn simulate_writes_the_results_that_replay_computes() {
    let workspace = Workspace::new();
    write_scenario(&workspace);
    let report = get_report(&workspace, "simulate scenario --output real --replicas 3 --speed 2");
    workspace.get_text("replay scenario --output replayed");

    assert_eq!(
        report,
        serde_json::from_str::<Value>(&workspace.read_file("real/report.json")).unwrap()
    );
    assert_eq!([&report["accepted"], &report["settled"], &report["pending"]], [2, 2, 0]);
    let read_results = |directory: &str| {
        let acks = read_rows(&workspace, &format!("{directory}/acks.csv"));
        // A slow machine may acknowledge a trade in a later batch, so the batch ids are left out.
        let statuses: Vec<_> =
            acks.iter().map(|row| row.split(',').take(3).collect::<String>()).collect();
        (statuses, read_rows(&workspace, &format!("{directory}/balances.csv")))
    };
    assert_eq!(read_results("real"), read_results("replayed"));
    let batch_count = read_rows(&workspace, "real/batches.csv").len();
    assert!(batch_count >= 3);
    assert_eq!(read_rows(&workspace, "real/replica_digests.csv").len(), 3 * batch_count);
}

#[test]
fn simulate_refuses_a_malformed_scenario_before_it_starts_anything() {
    let workspace = Workspace::new();
    write_scenario(&workspace);
    let trades = workspace.read_file("scenario/trades.csv");
    workspace.write_file("scenario/trades.csv", &trades.replace("30,B", "soon,B"));
    workspace.expect_error("simulate scenario --output results", 1, "trades.csv, line 6");
    assert!(!workspace.get_path("results").exists());
}

#[test]
fn bench_refuses_impossible_options() {
    let workspace = Workspace::new();
    let bench = "bench --members 2 --instruments 1";
    workspace.expect_error(&format!("{bench} --faults flood"), 2, "kill-leader");
    workspace.expect_error(
        &format!("{bench} --faults kill --replicas 2"),
        1,
        "at least 3 replicas",
    );
    workspace.expect_error(&format!("{bench} --faults restore"), 1, "--workload mixed");
    workspace.expect_error(&format!("{bench} --faults power-loss"), 1, "only in the simulation");
    workspace.expect_error(&format!("{bench} --speed 0"), 1, "speed is 0");
    workspace.expect_error(&format!("{bench} --replicas 10"), 1, "from 1 to 9");
}

#[test]
fn bench_keeps_every_promise_under_every_fault() {
    check_faults(&format_fault_list(&[FaultScope::Default]), 0);
}

#[test]
fn bench_keeps_every_promise_under_every_fault_with_gateways() {
    let faults = format_fault_list(&[FaultScope::Default, FaultScope::Gateway]);
    let report = check_faults(&faults, 2);
    assert_eq!(report["gateway_cpu_seconds"].as_array().unwrap().len(), 3);
    assert_eq!(report["replica_written_bytes"].as_array().unwrap().len(), 5);
}

fn check_faults(fault_list: &str, gateway_count: usize) -> Value {
    let workspace = Workspace::new();
    let arguments = format!(
        "bench {SMALL_WORKLOAD} --batches 30 --faults {fault_list} --gateways {gateway_count} --output results"
    );
    let report = get_report(&workspace, &arguments);
    assert_eq!([&report["accepted"], &report["settled"]], [12_000, 12_000]);
    assert_eq!(report["max_batches_in_flight"], 3);
    let faults = report["faults"].as_array().unwrap();
    let kinds: BTreeSet<_> = faults.iter().map(|fault| fault["kind"].as_str().unwrap()).collect();
    assert_eq!(kinds, fault_list.split(',').collect());
    let acks = read_rows(&workspace, "results/acks.csv");
    assert_eq!(acks.iter().filter(|row| row.contains(",accepted,")).count(), 12_000);
    report
}

#[test]
fn bench_settles_trades_with_random_ids_that_both_parties_submit() {
    let workspace = Workspace::new();
    let arguments = "--batches 4 --replicas 3 --matched --random-ids --output results";
    let report = get_report(&workspace, &format!("bench {SMALL_WORKLOAD} {arguments}"));
    assert_eq!([&report["accepted"], &report["settled"]], [1600, 1600]);
    let has_long_id = |row: &String| row.split(',').any(|field| field.len() == 52);
    assert!(read_rows(&workspace, "results/acks.csv").iter().all(has_long_id));
}

/// `market` and `gridlock` need more instruments than `SMALL_WORKLOAD` has.
const SMALL_MARKET: &str = "--rate 2000 --members 12 --instruments 300 --batch-interval-ms 1000";

#[test]
fn bench_ends_every_market_trade_that_can_settle_although_members_crash() {
    let workspace = Workspace::new();
    let options = "--workload market --backlog-trades 500 --batches 3 --faults kill-member";
    let report = get_report(&workspace, &format!("bench {SMALL_MARKET} {options} --replicas 1"));
    assert_eq!([&report["accepted"], &report["pending"]], [6500, 560]);
    let get_share = |name: &str| report["settled_share"][name]["count"].as_f64().unwrap();
    assert!(get_share("during_load") <= 0.95 && get_share("after_drain") > 0.989, "{report}");
    // The backlog, and the second submissions that follow the load, are not measured.
    let get_count = |name: &str| report[name]["trade_count"].as_u64().unwrap();
    assert!((11_000..11_600).contains(&(get_count("heavy_members") + get_count("light_members"))));
}

#[test]
fn bench_settles_the_dated_trades_from_the_opening_on() {
    let workspace = Workspace::new();
    let options = "--workload opening --opening-trades 5000 --batches 2 --replicas 1";
    let report = get_report(&workspace, &format!("bench {SMALL_MARKET} {options}"));
    assert_eq!([&report["accepted"], &report["pending"]], [9000, 90]);
    let opening_index = report["opening"]["batch_id"].as_u64().unwrap() as usize - 1;
    let earlier = &report["batches"].as_array().unwrap()[..opening_index];
    assert!(earlier.iter().map(|it| it["settled_count"].as_u64().unwrap()).sum::<u64>() < 4000);
}

#[test]
fn bench_settles_every_gridlock_trade_in_the_drain() {
    let workspace = Workspace::new();
    let options = "--workload gridlock --batches 2 --replicas 1";
    let report = get_report(&workspace, &format!("bench {SMALL_MARKET} {options}"));
    assert_eq!([&report["accepted"], &report["settled"]], [4000, 4000]);
    assert!(report["settled_share"]["during_load"]["value"].as_f64() < Some(0.97), "{report}");
    assert_eq!(report["settled_share"]["after_drain"]["value"], 1.0);
}

#[test]
fn bench_settles_every_funded_trade_beside_a_flood_and_after_an_outage() {
    [0, 1].into_iter().for_each(check_flood_and_outage);
}

fn check_flood_and_outage(gateway_count: usize) {
    let arguments = format!(
        "bench {SMALL_WORKLOAD} --batches 20 --replicas 3 --gateways {gateway_count} --faults outage \
         --workload unpayable-flood --flood-trades 5000"
    );
    let report = get_report(&Workspace::new(), &arguments);
    assert_eq!([&report["settled_in_first_batch"], &report["pending"]], [8000, 5000]);
    let counts =
        ["heavy_members", "light_members"].map(|it| report[it]["trade_count"].as_u64().unwrap());
    assert!(counts[0] >= 5000 && counts[0] + counts[1] == 13_000, "{report}");
}

#[test]
fn bench_checks_the_mixed_workload_under_member_faults_and_a_restore() {
    check_member_faults(0);
}

#[test]
fn bench_checks_the_mixed_workload_under_member_faults_and_a_restore_with_gateways() {
    check_member_faults(2);
}

fn check_member_faults(gateway_count: usize) {
    // These are the kinds that no other test runs, so a new kind needs no change here.
    let kinds = format_fault_list(&[FaultScope::Extra, FaultScope::Mixed]);
    let other_tests_kinds = format!("outage,history-reads,{SLOW_FAULT_KINDS}");
    let mut faults = Vec::from_iter(kinds.split(','));
    faults.retain(|kind| other_tests_kinds.split(',').all(|other| other != *kind));
    let faults = faults.join(",") + ",partition";
    let arguments = format!(
        "bench {SMALL_WORKLOAD} --workload mixed --batches 30 --faults {faults} --gateways {gateway_count}"
    );
    let report = get_report(&Workspace::new(), &arguments);
    assert_eq!(report["faults"].as_array().unwrap().len(), faults.split(',').count());
    assert!(report["pending"] == 0 && report["cancelled"] != 0, "{report}");
}

#[test]
fn bench_reports_the_members_of_a_killed_follower_apart_from_the_others() {
    let arguments = "bench --rate 400 --members 32 --instruments 30 --batch-interval-ms 1000 \
                     --batches 6 --replicas 3 --faults kill";
    let has_both_groups = |_| {
        let report = get_report(&Workspace::new(), arguments);
        let fault = &report["faults"][0];
        let detail = fault["detail"].as_str().unwrap();
        assert!(detail.starts_with(&format!("replicas {} ", fault["struck_replicas"])), "{fault}");
        let get_counts = |key: &str| {
            ["struck_members", "other_members"].map(|it| fault[it][key].as_u64().unwrap())
        };
        assert_eq!(get_counts("member_count").iter().sum::<u64>(), 32);
        let find_zeros = |key| get_counts(key).map(|count| count == 0);
        for key in ["trade_count", "finality_count"] {
            assert_eq!(find_zeros(key), find_zeros("member_count"), "{key} in {fault}");
        }
        find_zeros("member_count") == [false; 2]
    };
    // Members leave a follower that lags, so on a busy host a run can have an empty group.
    assert!((0..20).any(has_both_groups), "no run had members on both followers");
}

#[test]
fn bench_settles_everything_while_old_history_is_read() {
    for gateway_count in [0, 2] {
        let arguments = format!(
            "bench {SMALL_WORKLOAD} --batches 6 --faults history-reads --gateways {gateway_count}"
        );
        let report = get_report(&Workspace::new(), &arguments);
        assert_eq!([&report["accepted"], &report["settled"]], [2_400, 2_400]);
        let detail = report["faults"][0]["detail"].as_str().unwrap();
        assert!(detail.contains("statements") && !detail.contains(" 0 statements"), "{detail}");
    }
}

#[test]
fn bench_keeps_every_promise_with_slow_and_restarted_replicas() {
    for gateway_count in [0, 2] {
        check_faults(SLOW_FAULT_KINDS, gateway_count);
    }
}

#[test]
fn the_allocator_accepts_its_options() {
    let mut command = Workspace::new().create_command("--version");
    let output = command.current_dir("/").env("_RJEM_MALLOC_CONF", "confirm_conf:true").output();
    let log = String::from_utf8(output.unwrap().stderr).unwrap();
    assert!(log.contains("Set conf value: narenas:1") && !log.contains("Invalid"), "{log}");
}

#[test]
fn demo_shows_a_default_and_its_recovery() {
    let text = Workspace::new().get_text("demo --speed 4");
    for expected in
        ["/#token=", "batch 1 frozen", "members excluded", "funds again", " 0 pending", "passed"]
    {
        assert!(text.contains(expected), "{expected:?} is missing from:\n{text}");
    }
}

/// Rewrites the record in `directory`, as if the network had changed what its member sent.
fn forge_trade_amounts(directory: &Path) {
    let mut paths = fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path());
    let path = paths.find(|path| path.extension().is_some_and(|name| name == "bin")).unwrap();
    let (records, file) = (read_records(&path).unwrap(), RecordFile::create(&path).unwrap());
    for mut record in records {
        if let Exchange::Trades { trades, .. } = &mut record.exchange {
            trades[0].1.amount += 1;
        }
        file.write_record(&record);
    }
    file.close().unwrap();
}

/// Starts three replicas of a network for separate machines, and returns its members' directories.
fn start_distributed_network(workspace: &mut Workspace, options: &str) -> Vec<String> {
    let hosts: Vec<_> = (0..3).map(|_| allocate_address()).collect();
    workspace.write_file("hosts", &hosts.join("\n"));
    let size = if options.contains("market") { SMALL_MARKET } else { SMALL_WORKLOAD };
    workspace.get_text(&format!("init --hosts hosts {size} {options}"));
    for id in 1..=3 {
        let name = format!("network/replicas/{id}/replica.toml");
        workspace.write_file(&name, &workspace.read_file(&name).replace("0.0.0.0", "127.0.0.1"));
        workspace.start_replica(id);
    }
    // Each member's directory must be enough by itself.
    fs::rename(workspace.get_path("network/members"), workspace.get_path("machines")).unwrap();
    let machines = fs::read_dir(workspace.get_path("machines")).unwrap();
    let names = machines.map(|entry| Path::new("machines").join(entry.unwrap().file_name()));
    Vec::from_iter(names.map(|path| path.display().to_string()).collect::<BTreeSet<_>>())
}

/// Runs all members, and with `loses_member` kills the process of member 1 after batch 1.
fn run_distributed_members(
    workspace: &Workspace,
    mut directories: Vec<String>,
    loses_member: bool,
) {
    let arguments = format!("load members {} --output summaries/a", directories.remove(1));
    let mut process = workspace.create_command(&arguments).spawn().unwrap();
    let others = format!("load members {} --output summaries/b", directories.join(" "));
    std::thread::scope(|scope| {
        scope.spawn(|| workspace.get_text(&others));
        workspace.get_text("load provision");
        if loses_member {
            std::thread::sleep(std::time::Duration::from_millis(4500));
            process.kill().unwrap();
        } else {
            workspace.get_text("load drain --output summaries");
        }
    });
    assert_eq!(process.wait().unwrap().success(), !loses_member);
}

#[test]
fn distributed_run_drains_the_mixed_workload_with_three_batches_in_flight() {
    let mut workspace = Workspace::new();
    let directories =
        start_distributed_network(&mut workspace, "--batches 10 --workload mixed --delay-settle");
    run_distributed_members(&workspace, directories, false);
    let report = workspace.get_json("load merge summaries --output results");
    assert_eq!([&report["pending"], &report["max_batches_in_flight"]], [0, 3]);
    let timings = workspace.read_file("results/timings.md");
    for start in ["leader", "follower", "member K", "`funding`", "`member_queue`"] {
        assert!(crate::timings::read_figures(&timings, start).len() >= 3, "{start}: {timings}");
    }
    let verdict = workspace.get_json("load verify summaries");
    assert!(!verdict["unchecked"].to_string().contains("every trade settles"), "{verdict}");
    assert!(verdict["counts"]["rolls"].as_u64() > Some(0), "{verdict}");
    // A probe that kept its stream open would use up the probe member's calls.
    for file in fs::read_dir(workspace.get_path("summaries/b")).unwrap() {
        for record in read_records(&file.unwrap().path()).unwrap_or_default() {
            if let Exchange::Trades { answer: Err(error), .. } = record.exchange {
                assert!(!error.contains(" open"), "{error}");
            }
        }
    }
}

#[test]
fn distributed_market_run_leaves_only_the_uncured_trades_pending() {
    let mut workspace = Workspace::new();
    let directories = start_distributed_network(&mut workspace, "--batches 2 --workload market");
    run_distributed_members(&workspace, directories, false);
    let merge = "load merge summaries --output results";
    let report = workspace.get_json(merge);
    assert_eq!([&report["accepted"], &report["pending"]], [4000, 40]);
    let counts = &workspace.get_json("load verify summaries")["counts"];
    assert_eq!([&counts["duplicates"], &counts["trades_pending"]], [4000, 40]);

    let name = "summaries/a/summary-KAABDEFF.json";
    let field = r#""duplicates":{"count":"#;
    workspace.write_file(name, &workspace.read_file(name).replacen(field, &format!("{field}1"), 1));
    workspace.expect_error(merge, 1, "member 1 received other trades than it matched");
}

#[test]
fn distributed_run_survives_a_member_that_never_starts_and_a_lost_replica() {
    let mut workspace = Workspace::new();
    let mut directories = start_distributed_network(&mut workspace, "--batches 4");
    fs::create_dir(workspace.get_path("network/members")).unwrap();
    let (from, to) = (directories.remove(1), "network/members/KAABDEFF");
    fs::rename(workspace.get_path(&from), workspace.get_path(to)).unwrap();
    let members = format!("load members {} --output summaries", directories.join(" "));
    std::thread::scope(|scope| {
        scope.spawn(|| workspace.get_text(&members));
        workspace.get_text("load provision --max-lost-members 1");
    });
    workspace.kill_node("replicas/1");
    let limits = "--max-lost-members 1 --max-lost-replicas 1";
    for step in ["merge summaries --output results", "verify summaries"] {
        let unchecked =
            workspace.get_json(&format!("load {step} {limits}"))["unchecked"].to_string();
        assert!(
            unchecked.contains("lost members") && unchecked.contains("lost replicas [1]"),
            "{unchecked}"
        );
    }
}

#[test]
fn distributed_run_survives_a_lost_machine_but_not_a_failed_process() {
    let mut workspace = Workspace::new();
    let directories = start_distributed_network(&mut workspace, "--batches 4");
    run_distributed_members(&workspace, directories.clone(), true);
    let (merge, verify) = ("load merge summaries --output results", "load verify summaries");
    workspace.expect_error(merge, 1, "member 1 has 0 summaries");
    workspace.expect_error(verify, 1, "Liveness");
    let [merge, verify] = [merge, verify].map(|it| format!("{it} --max-lost-members 1"));
    let report = workspace.get_json(&merge);
    assert!(report["lost_members"][0] == "KAABDEFF" && report["pending"] != 0, "{report}");
    assert!(workspace.get_text(&verify).contains("not checked: for the lost members [1]"));

    forge_trade_amounts(&workspace.get_path("summaries/b"));
    workspace.expect_error(&verify, 1, "violated guarantees: {TradeDurability}");
    workspace.expect_error(
        &format!("load members {} --output summaries/a", directories[1]),
        1,
        "already run",
    );
    workspace.expect_error(&merge, 1, "already run");
}

#[test]
fn distributed_run_passes_only_with_every_summary_and_record() {
    let mut workspace = Workspace::new();
    let directories = start_distributed_network(&mut workspace, "--batches 4");
    let commands = [
        "load provision".to_owned(),
        "load probe --output summaries --seconds 6".to_owned(),
        format!("load members {} --output summaries/a --crash-at-ms 1000", directories[0]),
        format!("load members {} --output summaries/b", directories[1..].join(" ")),
    ];
    std::thread::scope(|scope| {
        for command in &commands {
            scope.spawn(|| workspace.get_text(command));
        }
    });

    // The crashed member misses a funding call.
    let report = workspace.get_json("load merge summaries --output results --allow-rolls");
    assert_eq!([&report["accepted"], &report["settled"]], [1600, 1600]);
    workspace.expect_error("load merge summaries/b --output results", 1, "has 0 summaries");
    let verdict = workspace.get_json("load verify summaries");
    assert_eq!(verdict["counts"]["trades_settled"], 1600);
    let error = "violated guarantees: {TradeDurability, Authorisation, CommandsOnce, Liveness}";
    workspace.expect_error("load verify summaries/b", 1, error);
    forge_trade_amounts(&workspace.get_path("summaries/a"));
    workspace.expect_error("load verify summaries", 1, "violated guarantees: {TradeDurability}");

    // Whatever is left of this run fails the next one with the same keys.
    let rerun = format!("load members {} --output rerun", directories[0]);
    workspace.expect_error("load provision", 1, "already run");
    workspace.expect_error(&rerun, 1, "already run");
    let (data, kept) =
        (workspace.get_path(&format!("{}/data", directories[0])), workspace.get_path("kept"));
    fs::rename(&data, &kept).unwrap();
    workspace.expect_error(&rerun, 1, "already has commands of member");
    fs::rename(&kept, &data).unwrap();
    let restart_replicas = |workspace: &mut Workspace, empty_count| {
        (1..=3).for_each(|id| workspace.kill_node(&format!("replicas/{id}")));
        for id in 1..=3 {
            if id <= empty_count {
                fs::remove_dir_all(workspace.get_path(&format!("network/replicas/{id}/data")))
                    .unwrap();
                // A replica that has not served since its last start has no such file.
                fs::remove_file(workspace.get_path(&format!("network/replicas/{id}/data.served")))
                    .ok();
            }
            workspace.start_replica(id);
        }
    };
    restart_replicas(&mut workspace, 2);
    workspace.expect_error("load provision", 1, "replicas [3] have the data of an earlier run");
    restart_replicas(&mut workspace, 3);
    workspace.expect_error("load provision --wait-seconds 0", 1, "has not signed its agreements");
    workspace.expect_error(&rerun, 1, "is left from an earlier run");
}

#[test]
fn bench_history_deduplicates_within_the_window_and_rejects_beyond_it() {
    let arguments = "bench-history --days 8 --batches-per-day 9 --trades-per-batch 400 \
                     --members 4 --instruments 20 --flood-ms 100 --restarts 2";
    let report = get_report(&Workspace::new(), arguments);
    assert!(report["settled"].as_u64() > Some(8 * 9 * 400), "{report}");
    let has_any = |day: usize, key| report["days"][day - 1]["resubmissions"][key] != 0;
    assert!(has_any(6, "duplicate_count") && !has_any(6, "expired_count"), "{report}");
    assert!(has_any(7, "conflicting_count") && has_any(7, "expired_count"), "{report}");
    assert_eq!(report["restarts"].as_array().unwrap().len(), 2);
}
