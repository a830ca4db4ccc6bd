//! Runs seeds of the simulation. See `docs/testing.md`.

use std::process::Command;

use kairn_testkit::simulation::{FaultKind, run_seed, run_seeds};

const SEED_COUNT: u64 = 200;
const DIGEST_PREFIX: &str = "trace digest: ";

#[test]
fn promises_hold_under_every_kind_of_fault() {
    let summary = run_seeds(0..SEED_COUNT, |_, _| {});
    assert!(summary.failures.is_empty(), "{:#?}", summary.failures);

    // A run in which nothing happens proves nothing.
    let faults = FaultKind::ALL.iter().map(|kind| format!("fault.{kind:?}"));
    let outcomes = [
        "booking.Cancelled",
        "booking.Rolled.OwnCash",
        "booking.Rolled.OwnHold",
        "booking.Rolled.OwnSecurities",
        "booking.Rolled.Suspended",
        "booking.Settled",
        "command.Revoke",
        "command.Withdraw",
        "command.Withdraw.rejected",
        "member.stopped_by_disk",
        "probe.refusal",
        "replica.crashed_at_freeze",
        "replica.diverged",
        "replica.replaced",
        "replica.stopped_by_disk",
        "trade.duplicate",
        "trade.rejected.AgreementLimitExceeded",
        "trade.rejected.ConflictingTerms",
    ];
    for name in faults.chain(outcomes.map(String::from)) {
        assert!(summary.counters.contains_key(&name), "no seed reached {name}");
    }
}

/// `seeds_reproduce_in_another_process` reads this test's output.
#[test]
fn seeds_reproduce_in_one_process() {
    for seed in 0..4 {
        let report = run_seed(seed).unwrap();
        assert_eq!(run_seed(seed).unwrap(), report, "seed {seed}");
        println!("{DIGEST_PREFIX}{}", report.trace_digest);
    }
}

#[test]
fn seeds_reproduce_in_another_process() {
    let mut command = Command::new(std::env::current_exe().unwrap());
    command.args(["--exact", "seeds_reproduce_in_one_process", "--nocapture"]);
    let stdout = String::from_utf8(command.output().unwrap().stdout).unwrap();
    let digests: Vec<_> =
        stdout.lines().filter_map(|line| Some(line.split_once(DIGEST_PREFIX)?.1)).collect();
    let expected: Vec<_> =
        (0..4).map(|seed| run_seed(seed).unwrap().trace_digest.to_string()).collect();
    assert_eq!(digests, expected);
    assert_ne!(digests[0], digests[1]);
}
