//! `generate`, and matching and instructions in both `replay` and `simulate`.

use std::fs;

use serde_json::Value;

use crate::fixture::Workspace;

const SMALL_WORKLOAD: &str =
    "--rate 2000 --members 12 --instruments 200 --batches 3 --batch-interval-ms 1000 --seed 3";

/// Returns the first `column_count` fields of each row.
fn read_columns(workspace: &Workspace, name: &str, column_count: usize) -> Vec<String> {
    let cut_row = |row: &str| Vec::from_iter(row.split(',').take(column_count)).join(",");
    workspace.read_file(name).lines().skip(1).map(cut_row).collect()
}

#[test]
fn generated_scenario_replays_as_its_workload_does() {
    for (workload, rows_per_trade) in [("market", 2), ("gridlock", 1), ("peak --matched", 2)] {
        let workspace = Workspace::new();
        let workload = format!("--workload {workload} {SMALL_WORKLOAD}");
        let counts = workspace.get_json(&format!("generate scenario {workload}"));
        assert_eq!(counts["trade_row_count"], 6000 * rows_per_trade);
        let totals = workspace.get_json("replay scenario --output files");
        assert_eq!([&totals["accepted"], &totals["rejected"]], [&6000.into(), &Value::Null]);
        assert!(totals["settled"].as_u64().unwrap() > 5800, "{totals}");
        assert_eq!(workspace.get_json(&format!("replay {workload} --output direct")), totals);
        for name in ["acks", "outcomes", "positions", "transfers", "account_events", "balances"] {
            let read_file = |directory| workspace.read_file(&format!("{directory}/{name}.csv"));
            assert!(read_file("files") == read_file("direct"), "{workload}: {name}.csv");
        }

        let command = format!("replay {workload} --output direct --batches-only");
        assert_eq!(workspace.get_json(&command), totals);
        assert_eq!(fs::read_dir(workspace.get_path("direct")).unwrap().count(), 2);
        // Without the other files, `edge_count` and `leg_count` omit the waiting trades. Batch 1 has none.
        let read_counts = |name| {
            let mut rows = read_columns(&workspace, name, 12);
            for row in &mut rows[1..] {
                let mut fields = Vec::from_iter(row.split(','));
                fields.drain(2..4);
                *row = fields.join(",");
            }
            rows
        };
        assert_eq!(read_counts("files/batches.csv"), read_counts("direct/batches.csv"));
        let batches = workspace.read_file("direct/batches.csv");
        let mut close_times = batches.lines().map(|row| row.rsplit(',').next().unwrap());
        assert_eq!(close_times.next(), Some("close_us"));
        assert!(close_times.all(|time_us| time_us.parse::<u64>().unwrap() > 0));
    }
}

#[test]
fn generate_and_replay_refuse_what_they_cannot_do() {
    let workspace = Workspace::new();
    let command = format!("generate scenario --workload delivery-fails {SMALL_WORKLOAD}");
    workspace.expect_error(&command, 1, "a scenario cannot describe");
    workspace.write_file("notes.txt", "");
    workspace.expect_error(&format!("generate . {SMALL_WORKLOAD}"), 1, "it is not empty");
    workspace.expect_error("replay --output results", 2, "SCENARIO");
    for option in ["--rate 5", "--batches 2", "--workload market"] {
        workspace.expect_error(&format!("replay . --output results {option}"), 2, "cannot be used");
    }
}

/// No outcome depends on timing: a trade that must not settle is unmatched, or held from its acceptance.
#[test]
fn simulate_matches_holds_and_cancels_as_replay_does() {
    let workspace = Workspace::new();
    let write_file = |name, text| write_scenario_file(&workspace, name, text);
    write_file("scenario.toml", "batch_interval_ms = 700\nagreements = \"matched\"\n");
    write_file("members.csv", "member,batch_cash_limit\n$B,1000\n$S,0\n");
    write_file("instruments.csv", "isin\nUS0378331005\n");
    write_file("balances.csv", "member,asset,amount\n$S,US0378331005,500\n");
    write_file(
        "trades.csv",
        "time_ms,trade_id,submitter,buyer,seller,isin,quantity,amount,hold\n\
         1,unmatched,$B,$T,1,1,\n1,alone,$B,$T,2,2,\n1,withdrawn,$S,$T,4,4,\n\
         1,released,$B,$T,8,8,true\n1,cancelled,$B,$T,16,16,true\n1,held,$B,$T,32,32,\n\
         1,late,$B,$T,64,64,\n\
         3,released,$S,$T,8,8,\n3,cancelled,$S,$T,16,16,\n3,held,$S,$T,32,32,true\n\
         900,late,$S,$T,64,64,\n",
    );
    write_file(
        "events.csv",
        "time_ms,action,member,asset,amount,trade_id\n\
         0,deposit,$B,EUR,900,\n1,cancel,$B,,,withdrawn\n2,cancel,$B,,,alone\n\
         2,release,$S,,,released\n2,release,$S,,,cancelled\n2,release,$S,,,late\n\
         4,cancel,$B,,,cancelled\n4,cancel,$S,,,cancelled\n800,release,$B,,,released\n",
    );
    compare_runs(&workspace, &[("accepted", 6), ("settled", 2), ("cancelled", 2), ("pending", 2)]);
}

/// The seller lacks the bonds for `big`, so that it cannot settle before its split.
#[test]
fn simulate_plays_dates_kinds_repos_and_splits_as_replay_does() {
    let workspace = Workspace::new();
    let write_file = |name, text| write_scenario_file(&workspace, name, text);
    write_file(
        "scenario.toml",
        "batch_interval_ms = 700\ntrade_date = 2027-01-08\ncutoff_ms = 1000\nopening_ms = 2500\n",
    );
    write_file("members.csv", "member,batch_cash_limit\n$B,1000\n$S,1000\n");
    write_file("instruments.csv", "isin\nUS0378331005\n");
    write_file("balances.csv", "member,asset,amount\n$S,US0378331005,500\n$B,EUR,900\n");
    write_file(
        "trades.csv",
        "time_ms,trade_id,submitter,buyer,seller,isin,quantity,amount,settlement_date,kind,after,allows_partial\n\
         1,start,$S,$T,10,20,,,,\n1,end,$B,$S,$B,US0378331005,10,21,2027-01-09,,start,\n\
         1,later,$B,$T,1,1,2027-01-11,,,\n1,gift,$S,$T,4,,,free,,\n1,fee,$B,$B,$S,,,8,,payment,,\n\
         1,big,$B,$T,2000,200,,,,true\n",
    );
    write_file(
        "events.csv",
        "time_ms,action,member,asset,amount,trade_id\n900,split,$S,,1000,big\n2900,hold,$B,,,big\n\
         2901,split,$S,,100,big·1\n2902,release,$B,,,big·3\n2903,cancel,$B,,,big·2\n2903,cancel,$S,,,big·2\n",
    );
    let expected =
        [("accepted", 6), ("settled", 5), ("cancelled", 1), ("split", 2), ("pending", 2)];
    compare_runs(&workspace, &expected);

    write_file("scenario.toml", "batch_interval_ms = 36000000\ntrade_date = 2027-01-08\n");
    workspace.expect_error(
        "simulate scenario --output real",
        1,
        "settlement_date of trade end opens during",
    );
}

fn write_scenario_file(workspace: &Workspace, name: &str, text: &str) {
    fs::create_dir_all(workspace.get_path("scenario")).unwrap();
    let text = text.replace("$T", "$B,$S,US0378331005");
    let text = text.replace("$B", "BUYRDEFF").replace("$S", "SELLFRPP");
    workspace.write_file(&format!("scenario/{name}"), &text);
}

fn compare_runs(workspace: &Workspace, expected_totals: &[(&str, u64)]) {
    let totals = workspace.get_json("replay scenario --output replayed");
    let text =
        workspace.get_text("simulate scenario --output real --replicas 1 --data-directory scratch");
    let report: Value = serde_json::from_str(text.lines().last().unwrap()).unwrap();
    for &(key, expected) in expected_totals {
        assert_eq!([&totals[key], &report[key]], [expected; 2], "{key}");
    }
    // A slow machine may acknowledge or settle a trade in a later batch, so the batch ids are left out.
    for (name, column_count) in [("acks", 3), ("outcomes", 2), ("balances", 3)] {
        let read_rows = |directory: &str| {
            let mut rows =
                read_columns(workspace, &format!("{directory}/{name}.csv"), column_count);
            rows.sort();
            rows
        };
        assert_eq!(read_rows("real"), read_rows("replayed"), "{name}.csv");
    }
}
