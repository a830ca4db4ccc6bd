//! Runs seeds of the simulation. See `docs/testing.md`.

use std::process::Command;

use kairn_testkit::{FaultKind, simulation::*};

const SEED_COUNT: u64 = 200;
const DIGEST_PREFIX: &str = "trace digest: ";

#[test]
fn promises_hold_under_every_kind_of_fault() {
    let summary = run_seeds(0..SEED_COUNT, Settings::generate, |_, _| {});
    assert!(summary.failures.is_empty(), "{:#?}", summary.failures);

    // A run in which nothing happens proves nothing.
    let kinds = FaultKind::ALL.iter().filter(|kind| kind.can_overlap());
    let faults = kinds.map(|kind| format!("faults.{kind}"));
    let outcomes = "trades_settled trades_cancelled duplicates shared_ids withdrawals_rejected \
        revocations withdrawals withdrawals_blocked withdrawals_allowed repeated_deposits superseded_commands \
        rolled.OwnCash rolled.OwnSecurities rolled.OwnHold rolled.OwnUnmatched rolled.Suspended \
        rejected.AgreementLimitExceeded rejected.ConflictingTerms rejected.Withdrawn \
        superseded_instructions matches_by_number deferred.BatchFull deferred.PairQuota \
        deferred.PendingQuota queued_conflict_holds rejected.DateOutsideWindow replica_exits.InjectedCrash replica_exits.Diverged \
        replica_exits.Disk replicas_replaced member_disk_errors refusals active_set_reductions \
        misbehavior.Delay misbehavior.Drop misbehavior.Reorder misbehavior.Repeat misbehavior.Lie \
        misbehavior.Omit rolled.NotDue rolled.NetworkClosed rolled.AwaitsPredecessor rolled.Split rolled.InstrumentBlocked splits \
        rejected_split.AlreadySplit rejected_split.NotPending rejected.UnknownPredecessor cancelled_successors \
        instructed_children free_deliveries payments";
    for name in faults.chain(outcomes.split_whitespace().map(String::from)) {
        assert!(summary.counts.get(&name) > Some(&0), "no seed reached {name}");
    }
}

/// `seeds_reproduce_in_another_process` reads this test's output.
#[test]
fn seeds_reproduce_in_one_process() {
    for seed in 0..4 {
        let report = run_seed(&Settings::generate(seed)).unwrap();
        assert_eq!(run_seed(&Settings::generate(seed)).unwrap(), report, "seed {seed}");
        println!("{DIGEST_PREFIX}{}", report.trace_digest);
    }
}

#[test]
fn seeds_reproduce_in_another_process() {
    let mut command = Command::new(std::env::current_exe().unwrap());
    command.args(["--exact", "seeds::seeds_reproduce_in_one_process", "--nocapture"]);
    let stdout = String::from_utf8(command.output().unwrap().stdout).unwrap();
    let digests: Vec<_> =
        stdout.lines().filter_map(|line| Some(line.split_once(DIGEST_PREFIX)?.1)).collect();
    let expected: Vec<_> = (0..4)
        .map(|seed| run_seed(&Settings::generate(seed)).unwrap().trace_digest.to_string())
        .collect();
    assert_eq!(digests, expected);
    assert_ne!(digests[0], digests[1]);
}
