//! Every guarantee, under load and each kind of fault.

use std::sync::Arc;

use kairn_protocol::*;
use kairn_replica::{CrashPoint, Faults, testing::*};
use kairn_testkit::verification::*;
use rand::{RngExt, SeedableRng, seq::SliceRandom};
use rand_chacha::ChaCha8Rng;

use crate::fixture::*;

/// Requires that no check fails, and that the load met the cases that the checks are for.
async fn check_faults(
    seed: u64,
    seconds: u64,
    inject_faults: impl AsyncFnOnce(&mut Fixture),
) -> Verdict {
    let mut fixture = Fixture::start(seed);
    let records = fixture.record_load(seed, seconds, inject_faults).await;
    let verdict = check_records(&records, &fixture.isolations).unwrap();
    assert!(verdict.list_violated().is_empty(), "seed {seed}:\n{verdict}");
    for name in ["trades_settled", "rolls", "duplicates", "conflicts", "standing_cash_draws"] {
        assert!(verdict.counts.get(name).is_some_and(|count| *count > 0), "no {name}:\n{verdict}");
    }
    verdict
}

#[tokio::test(start_paused = true)]
async fn power_loss_on_a_minority_and_then_on_all_loses_nothing() {
    check_faults(1, 16, async |fixture| {
        for replicas in [&select_minority(fixture.wait_for_recovery().await)[..], &REPLICAS] {
            replicas.iter().for_each(|id| fixture.cluster.cut_power(*id));
            sleep_ms(2500).await;
            fixture.cluster.start_all();
            fixture.wait_for_recovery().await;
            sleep_ms(1300).await;
        }
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn isolated_minority_refuses_while_the_majority_settles() {
    check_faults(2, 12, async |fixture| {
        let minority = select_minority(fixture.wait_for_recovery().await);
        let survivor = list_others(&minority)[0];
        let before = fixture.get_status(survivor).await.unwrap().pipeline.last_settled;
        fixture.isolate_replicas(&minority, 6000).await;
        let after = fixture.get_status(survivor).await.unwrap().pipeline.last_settled;
        assert!(after.0 >= before.0 + 3, "the majority went from batch {before} to {after}");
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn leader_crash_with_three_batches_in_flight_loses_and_repeats_nothing() {
    for crash_point in [CrashPoint::BeforeCommit, CrashPoint::AfterCommit] {
        let verdict = check_faults(3, 10, async |fixture| {
            let leader = fixture.wait_for_recovery().await;
            let faults = Faults {
                delay_settle: true,
                crash_at_freeze: Some(crash_point),
                ..Faults::default()
            };
            fixture.cluster.set_faults(leader, &faults);
            sleep_ms(5000).await;
            assert!(
                fixture.cluster.take_failure(leader).await.is_some(),
                "the leader did not crash"
            );
            fixture.cluster.set_faults(leader, &Faults::default());
            fixture.cluster.start_all();
        });
        assert_eq!(verdict.await.counts["max_batches_in_flight"], 3);
    }
}

#[tokio::test(start_paused = true)]
async fn stopping_each_follower_in_turn_barely_delays_acknowledgements() {
    let verdict = check_faults(4, 14, async |fixture| {
        for follower in list_others(&[fixture.wait_for_recovery().await]) {
            fixture.cluster.kill_replica(follower);
            sleep_ms(2000).await;
            fixture.cluster.start_all();
            fixture.wait_for_recovery().await;
        }
    });
    // In simulated time, so this bounds round trips and timeouts, not speed.
    let verdict = verdict.await;
    assert!(verdict.counts["ack_p99_ms"] <= 50, "{verdict}");
}

#[tokio::test(start_paused = true)]
async fn resubmission_after_an_outage_across_midnight_duplicates_nothing() {
    check_faults(5, 30, async |fixture| {
        REPLICAS.iter().for_each(|id| fixture.cluster.cut_power(*id));
        sleep_ms(20_000).await;
        // The replicas return a day later, and the load repeats trades from before the outage.
        for id in REPLICAS {
            let wall_clock = fixture.cluster.wall_clock.clone();
            fixture.cluster.get_machine(id).wall_clock = Arc::new(move || wall_clock() + DAY_MS);
        }
        let parameters = fixture.cluster.config.genesis.parameters.clone();
        fixture.cluster.start_all();
        let parameters = Parameters { max_clock_step_ms: DAY_MS, ..parameters };
        fixture.operator.execute(&Command::SetParameters(parameters)).await.unwrap();
        sleep_ms(4000).await;
        let next_close_ms = fixture.get_status(ReplicaId(1)).await.unwrap().pipeline.next_close_ms;
        assert!(next_close_ms > Some(START_TIME_MS + DAY_MS), "the ledger's date did not change");
    })
    .await;
}

/// Strikes a random minority, which half of the time includes the leader, and repairs it.
async fn inject_random_fault(fixture: &mut Fixture, random: &mut ChaCha8Rng) {
    let mut replicas = REPLICAS;
    replicas.shuffle(random);
    let leader = fixture.wait_for_recovery().await;
    let minority =
        if random.random() { select_minority(leader) } else { [replicas[0], replicas[1]] };
    let minority = &minority[..random.random_range(1..=2)];
    let old_disk = fixture.cluster.get_machine(minority[0]).disk.clone_image();
    sleep_ms(random.random_range(0..1500)).await;
    let cluster = &mut fixture.cluster;
    match random.random_range(0..9) {
        0 => minority.iter().for_each(|id| cluster.kill_replica(*id)),
        1 => minority.iter().for_each(|id| cluster.cut_power(*id)),
        2 => minority.iter().for_each(|id| cluster.replace_disk(*id, None)),
        3 => cluster.replace_disk(minority[0], Some(old_disk)),
        4 => REPLICAS.iter().for_each(|id| cluster.cut_power(*id)),
        5 => cluster.network.set_host_isolated(&get_replica_host(minority[0]), true),
        6 => fixture.block_links(minority, &list_others(minority)),
        7 => fixture.block_links(&list_others(minority), minority),
        _ => fixture.isolate_replicas(minority, 3000).await,
    }
    sleep_ms(random.random_range(0..2500)).await;
    fixture.cluster.network.heal();
    fixture.cluster.start_all();
}

/// `KAIRN_SEEDS=FIRST..END` selects other seeds.
#[test]
fn random_faults_violate_no_guarantee() {
    let seeds = std::env::var("KAIRN_SEEDS").unwrap_or("0..3".to_owned());
    let (first, end) = seeds.split_once("..").expect("KAIRN_SEEDS is FIRST..END");
    for seed in first.parse().unwrap()..end.parse().unwrap() {
        eprintln!("seed {seed}");
        let mut builder = tokio::runtime::Builder::new_current_thread();
        let runtime = builder.enable_all().start_paused(true).build().unwrap();
        runtime.block_on(check_faults(seed, 35, async |fixture| {
            let mut random = ChaCha8Rng::seed_from_u64(seed);
            for _ in 0..10 {
                inject_random_fault(fixture, &mut random).await;
            }
        }));
    }
}

/// The control: disks that ignore syncs lose acknowledged trades, and the checker must say so.
#[tokio::test(start_paused = true)]
async fn checker_detects_disks_that_lose_synced_writes() {
    let mut fixture = Fixture::start(6);
    let records = fixture.record_load(6, 6, async |fixture| {
        let images = REPLICAS.map(|id| (id, fixture.cluster.get_machine(id).disk.clone_image()));
        sleep_ms(60).await;
        images.into_iter().for_each(|(id, image)| fixture.cluster.replace_disk(id, Some(image)));
        fixture.cluster.start_all();
    });
    let verdict = check_records(&records.await, &[]).unwrap();
    assert!(verdict.list_violated().contains(&Guarantee::TradeDurability), "{verdict}");
}
