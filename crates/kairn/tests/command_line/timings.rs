//! `timings.md`, and the latencies of each batch in `report.json`.

use serde_json::Value;

use crate::fixture::Workspace;

const BENCH: &str = "bench --rate 400 --members 8 --instruments 30 --batch-interval-ms 1000 --batches 4 \
                     --replicas 3 --data-directory scratch";

/// Returns the numbers in the first table row of `markdown` whose first cell begins with `start`.
#[track_caller]
pub fn read_figures(markdown: &str, start: &str) -> Vec<f64> {
    let row = markdown.lines().find(|line| line.starts_with(&format!("| {start}")));
    let cells = row.unwrap_or_else(|| panic!("no row begins with {start}: {markdown}")).split('|');
    cells.filter_map(|cell| cell.trim().trim_end_matches('%').parse().ok()).collect()
}

#[test]
fn bench_writes_where_the_time_went() {
    let workspace = Workspace::new();
    let times = r#"{"p50": 2.0, "p99": 4.0, "max": 9.0}"#;
    workspace.write_file("floor.json", &format!(r#"{{"ack_ms": {times}, "sync_ms": {times}}}"#));
    let text =
        workspace.get_text(&format!("{BENCH} --gateways 1 --output results --floor floor.json"));
    let report: Value = serde_json::from_str(text.lines().last().unwrap()).unwrap();
    let timings = workspace.read_file("results/timings.md");

    let [measured, limit, _] = read_figures(&timings, "acknowledgement, p99")[..] else {
        panic!("{timings}")
    };
    assert!(
        (measured - report["ack_ms"]["p99"].as_f64().unwrap()).abs() < 0.1 && limit == 4.0,
        "{timings}"
    );
    assert_eq!(read_figures(&timings, "finality, p99").len(), 3, "{timings}");
    for start in ["leader", "follower", "gateway 1", "member K"] {
        let share_sum: f64 = read_figures(&timings, start)[2..9].iter().sum();
        assert!((96.0..=104.0).contains(&share_sum), "{start}: {timings}");
    }
    for start in ["`member_queue`", "`gateway_queue`", "`commit`"] {
        assert_eq!(read_figures(&timings, start).len(), 5, "{start}: {timings}");
    }
    for start in ["replicas have signed", "members have verified their calls", "members' answers"] {
        assert_eq!(read_figures(&timings, start).len(), 8, "{start}: {timings}");
    }
    assert!(!read_figures(&timings, "verified statement").is_empty());

    let batches = report["batches"].as_array().unwrap();
    let loaded = Vec::from_iter(batches.iter().filter(|batch| !batch["ack_ms"].is_null()));
    let find_max =
        |key: &str| loaded.iter().filter_map(|it| it[key]["max"].as_f64()).fold(0.0, f64::max);
    for key in ["ack_ms", "dealer_ack_ms", "http_ack_ms"] {
        let ratio = find_max(key) / report[key]["max"].as_f64().unwrap();
        assert!((0.98..1.02).contains(&ratio), "{key}: {report}");
    }
    let ratio = read_figures(&timings, "total")[1] / find_max("finality_ms");
    assert!((0.95..1.05).contains(&ratio), "{timings}");
}

#[test]
fn bench_refuses_a_bad_floor_before_it_starts_anything() {
    let workspace = Workspace::new();
    workspace.write_file("report.json", r#"{"ack_ms": {"p50": 2.0, "p99": 4.0, "max": 9.0}}"#);
    for file in ["report.json", "absent.json"] {
        let arguments = format!("{BENCH} --output results --floor {file}");
        workspace.expect_error(&arguments, 1, "as the JSON of `kairn load floor`");
    }
    workspace.expect_error(&format!("{BENCH} --floor report.json"), 2, "--output");
    assert!(!workspace.get_path("results").exists());
}
