//! Every guarantee under chosen faults, with more members and trades than a random seed has.

use std::{
    sync::{
        Arc,
        atomic::{AtomicI32, Ordering::Relaxed},
    },
    time::Duration,
};

use anyhow::Result;
use futures::future::try_join_all;
use kairn_api::Connector;
use kairn_protocol::*;
use kairn_testkit::{simulation::*, *};
use tokio::time::{Instant, sleep};

const REQUIRED_COUNTS: [&str; 5] =
    ["trades_settled", "rolls", "duplicates", "conflicts", "standing_cash_draws"];

/// Returns `seconds` of load from ten members on five replicas.
pub fn build_settings(seed: u64, seconds: u64) -> Settings {
    let (batch_interval_ms, funding_timeout_ms) = (1000, 400);
    let mut settings = Settings::generate(seed);
    let (rate, batch_count, member_count, instrument_count) = (200, seconds, 10, 40);
    settings.workload = WorkloadSpec {
        rate,
        batch_count,
        member_count,
        instrument_count,
        batch_interval_ms,
        ..settings.workload
    };
    settings.parameters =
        Parameters { batch_interval_ms, funding_timeout_ms, ..Default::default() };
    Settings {
        replica_count: 5,
        gateway_count: 0,
        max_network_delay_ms: 3,
        thread_delay_probability: 0.0,
        ..settings
    }
}

/// Runs `inject_faults` from the third second, with the replicas' ids, the leader's first. No check
/// may fail, and the load must meet the cases that the checks are for. It runs with gateways, and
/// returns the result of a second run without them.
pub fn check_faults(
    seed: u64,
    seconds: u64,
    inject_faults: impl AsyncFn(&Cluster, &[ReplicaId]) -> Result<()> + Sync,
) -> RunResult {
    let settings = build_settings(seed, seconds);
    check_settings(&Settings { gateway_count: 2, ..settings.clone() }, &inject_faults);
    check_settings(&settings, &inject_faults)
}

fn check_settings(
    settings: &Settings,
    inject_faults: &(impl AsyncFn(&Cluster, &[ReplicaId]) -> Result<()> + Sync),
) -> RunResult {
    let result = simulate(settings, async |cluster| {
        sleep(Duration::from_secs(3)).await;
        let mut replicas = cluster.monitor.list_replicas();
        replicas.swap(0, cluster.monitor.wait_for_leader().await?.replica.to_index() - 1);
        inject_faults(cluster, &replicas).await
    });
    let verdict = &result.as_ref().unwrap().verdict;
    assert!(verdict.list_violated().is_empty(), "{verdict}");
    for name in REQUIRED_COUNTS {
        assert!(verdict.counts.get(name) > Some(&0), "no {name}:\n{verdict}");
    }
    result.unwrap()
}

/// That is how `kairn bench` injects them.
#[test]
fn each_fault_of_the_process_driver_runs_alone_in_the_simulation() {
    let kinds = [FaultScope::Default, FaultScope::Extra, FaultScope::Mixed, FaultScope::Gateway];
    for (seed, kind) in (0..).zip(kinds.into_iter().flat_map(FaultKind::list_in_scope)) {
        for gateway_count in [kind.needs_gateways().into(), 2] {
            let settings = Settings { gateway_count, ..Settings::generate(seed) };
            let result = simulate(&settings, async |it| it.inject_in_turn(&[kind]).await);
            let report = result
                .unwrap_or_else(|error| panic!("{kind}, {gateway_count} gateways: {error:#}"))
                .report;
            assert_eq!((report.faults[0].kind, report.failures), (kind, Vec::new()));
            // Simulated replicas are never short of CPU time, so they must answer every read.
            let detail = &report.faults[0].detail;
            assert!(kind != FaultKind::HistoryReads || detail.ends_with(" 0 retries"), "{detail}");
        }
    }
}

#[test]
fn power_loss_on_a_minority_and_then_on_all_loses_nothing() {
    check_faults(1, 16, async |cluster, replicas| {
        for replicas in [&replicas[..2], replicas] {
            cluster
                .restart_replicas(replicas, Stop::PowerLoss, sleep(Duration::from_millis(2500)))
                .await?;
            cluster.monitor.wait_until_healthy().await?;
            sleep(Duration::from_millis(1300)).await;
        }
        Ok(())
    });
}

#[test]
fn isolated_minority_refuses_while_the_majority_settles() {
    check_faults(2, 12, async |cluster, replicas| {
        let survivor = cluster.monitor.get_probe(replicas[2]);
        let before = survivor.get_status().await?.pipeline.last_settled;
        cluster.isolate_replicas(&replicas[..2], sleep(Duration::from_secs(6))).await?;
        let after = survivor.get_status().await?.pipeline.last_settled;
        assert!(after.0 >= before.0 + 3, "the majority went from batch {before} to {after}");
        Ok(())
    });
}

#[test]
fn leader_crash_with_three_batches_in_flight_loses_and_repeats_nothing() {
    let result = check_faults(3, 12, async |it, _| {
        it.inject_fault(FaultKind::KillLeaderAtFreeze, false).await
    });
    assert_eq!(result.verdict.counts["max_batches_in_flight"], 3);
    assert_eq!(result.verdict.counts["replica_exits.InjectedCrash"], 2);
    assert!(result.report.faults.iter().all(|fault| fault.is_under_load));
}

#[test]
fn stopping_each_follower_in_turn_barely_delays_acknowledgements() {
    let result = check_faults(4, 14, async |cluster, replicas| {
        let start = Instant::now();
        for follower in replicas[1..].chunks(1) {
            cluster.restart_replicas(follower, Stop::Kill, sleep(Duration::from_secs(2))).await?;
            cluster.monitor.wait_until_healthy().await?;
        }
        assert!(start.elapsed() <= Duration::from_secs(11), "the faults outlast the load");
        Ok(())
    });
    // In simulated time, so this bounds round trips and timeouts, not speed.
    assert!(result.report.ack_ms.p99 <= 50.0, "{}", result.report);
    // These also cover the drain.
    assert!(result.verdict.counts["ack_p99_ms"] <= 50, "{}", result.verdict);
    assert!(result.verdict.counts["ack_max_ms"] <= 100, "{}", result.verdict);
}

#[test]
fn backup_may_start_before_the_opening_caps_are_granted() {
    for is_immediate in [true, false] {
        let RunResult { mut records, evidence, verdict, .. } =
            simulate(&build_settings(1, 6), async |cluster| match is_immediate {
                true => cluster.inject_fault(FaultKind::Restore, true).await,
                false => cluster.inject_in_turn(&[FaultKind::Restore]).await,
            })
            .unwrap();
        assert!(verdict.list_violated().is_empty(), "{verdict}");
        // The later backup has the opening caps. It counts as a slow one that began before them.
        let is_keyless_cap = |it: &&Record| {
            matches!(
                it.exchange,
                Exchange::Command { key: None, command: Command::Authorise(_), .. }
            )
        };
        let start_us = records.iter().find(is_keyless_cap).unwrap().end_us - 1;
        let restore = records.iter_mut().find(|it| it.exchange == Exchange::Restored).unwrap();
        restore.start_us = restore.start_us.min(start_us);
        let verdict = check_records(&evidence.genesis, evidence.member_count, &records, 0).unwrap();
        assert!(verdict.list_violated().is_empty(), "{verdict}");
        assert!(verdict.counts.get("uncertain_commands") > Some(&0), "{verdict}");
    }
}

#[test]
fn fault_record_separates_the_members_of_a_killed_follower_from_the_others() {
    // No follower lags here, so either has none of the 32 members with a probability of 2^-32.
    let mut settings = Settings { replica_count: 3, ..build_settings(1, 6) };
    settings.workload.member_count = 32;
    let result =
        simulate(&settings, async |cluster| cluster.inject_in_turn(&[FaultKind::Kill]).await);
    let fault = &result.unwrap().report.faults[0];
    assert_eq!(fault.struck_members.member_count + fault.other_members.member_count, 32);
    for group in [&fault.struck_members, &fault.other_members] {
        assert!(
            group.member_count > 0 && group.trade_count > 0 && group.finality_count > 0,
            "{fault:?}"
        );
    }
}

#[test]
fn resubmission_after_an_outage_across_midnight_duplicates_nothing() {
    check_faults(5, 30, async |cluster, replicas| {
        let genesis = &cluster.monitor.endpoint.network.genesis;
        let parameters = Parameters { max_clock_step_ms: DAY_MS, ..genesis.parameters.clone() };
        cluster.restart_replicas(replicas, Stop::PowerLoss, sleep(Duration::from_secs(20))).await?;
        // The replicas return a day later, and the load repeats trades from before the outage.
        replicas
            .iter()
            .try_for_each(|it| cluster.set_clock_offset(Host::Replica(*it), DAY_MS as i64))?;
        let query = Query::Network { is_linearizable: true };
        while let Answer::Network(view) = cluster.monitor.client.query(&query).await?
            && view.time_ms < genesis.time_ms + DAY_MS
        {
            // The workload sets the parameters too.
            cluster.authorities.execute_command(Command::SetParameters(parameters.clone())).await?;
            sleep(Duration::from_millis(500)).await;
        }
        Ok(())
    });
}

#[test]
fn random_faults_violate_no_guarantee() {
    let check_counts = |seed, result: &Result<SeedReport>| {
        let counts = &result.as_ref().unwrap().counts;
        assert!(REQUIRED_COUNTS.iter().all(|name| counts[*name] > 0), "seed {seed}: {counts:?}");
    };
    for gateway_count in [0, 2] {
        run_seeds(
            0..3,
            |seed| Settings { gateway_count, ..build_settings(seed, 35) },
            check_counts,
        );
    }
}

/// The control: every disk loses its last 60 ms, although those writes were synced.
#[test]
fn checker_detects_disks_that_lose_synced_writes() {
    let (settings, mut verdict) = (build_settings(6, 6), None);
    let result = simulate(&settings, async |cluster| {
        let (monitor, replicas) = (&cluster.monitor, cluster.monitor.list_replicas());
        sleep(Duration::from_secs(3)).await;
        try_join_all(replicas.iter().map(|it| cluster.save_disk_copy(*it))).await?;
        sleep(Duration::from_millis(60)).await;
        let restore_copies = async {
            // A member that detected the loss would end the run before the checker has its record.
            for member in (0..settings.workload.member_count as u16).map(MemberId) {
                cluster.driver.set_paused(Host::Member(member, 0), true)?;
            }
            try_join_all(replicas.iter().map(|it| cluster.restore_disk_copy(*it))).await
        };
        cluster.restart_replicas(&replicas, Stop::PowerLoss, restore_copies).await??;
        let mut records = cluster.recorder.take_records();
        // A check reports only its first violation, which must be a lost acceptance.
        records.retain(|record| match &record.exchange {
            Exchange::Trades { answer: Ok(acks), .. } => {
                acks.iter().all(|ack| matches!(ack, TradeAck::Accepted(_)))
            }
            _ => false,
        });
        let through_index = monitor.client.get_identity().await?.log_index;
        monitor.wait_until_healthy().await?;
        for stream in (0..=settings.workload.member_count as u32).map(StreamId) {
            let add_page = |frames| {
                let exchange = Exchange::Page { stream, through_index, frames };
                records.push(Record { start_us: 0, end_us: 0, exchange });
            };
            monitor.read_stream(replicas[0], stream, through_index, add_page).await?;
        }
        let genesis = &monitor.endpoint.network.genesis;
        verdict = Some(check_records(genesis, settings.workload.member_count, &records, 0)?);
        anyhow::bail!("the members cannot continue")
    });
    let violations = verdict.unwrap_or_else(|| panic!("{:?}", result.err())).list_violations();
    let is_loss =
        |it: &String| it.starts_with("TradeDurability") && it.contains("got Some(Accepted");
    assert!(violations.iter().any(is_loss), "{violations:#?}");
}

#[test]
fn fault_report_splits_latencies_by_struck_member_and_not_by_latency() {
    let mut summaries =
        simulate(&Settings::generate(0), async |_| Ok(())).unwrap().evidence.summaries;
    summaries.truncate(2);
    // The struck member is the faster one. Only the samples at 1.1 s overlap the fault.
    for (summary, latency_us) in summaries.iter_mut().zip([7_000, 50_001]) {
        summary.latency_timeline = Default::default();
        for (time_us, latency_us) in [(900_000, 1), (1_100_000, latency_us), (1_500_000, 1)] {
            summary.latency_timeline.record_latency(time_us, latency_us);
        }
        summary.batches.truncate(1);
        let batch = &mut summary.batches[0];
        (batch.final_time_us, batch.finality_us) = (1_100_000 + 2 * latency_us, 2 * latency_us);
    }
    let measure_sides = |time_ms, repaired_ms| {
        let struck_member_ids = [DEALER].into();
        let mut fault =
            FaultRecord { time_ms, repaired_ms, struck_member_ids, ..Default::default() };
        fault.measure_impact(&summaries, &Default::default());
        let sides = [fault.struck_members, fault.other_members];
        (sides.map(|it| (it.trade_count, it.ack_ms.p50, it.finality_ms.max)), fault.slow_ack_share)
    };
    assert_eq!(measure_sides(1000, 1500), ([(1, 7.0, 14.0), (1, 51.0, 100.002)], 0.5));
    assert_eq!([measure_sides(0, 1100), measure_sides(1300, 2000)].map(|it| it.0[1].2), [0.0; 2]);
}

/// Its first channels, as many as it counts, go to an in-memory address without a listener.
struct FailingConnector(Arc<dyn Connector>, AtomicI32);

impl Connector for FailingConnector {
    fn create_channel(&self, address: &str, server_key: PublicKey) -> kairn_api::Channel {
        let is_failing = self.1.fetch_sub(1, Relaxed) > 0;
        self.0.create_channel(if is_failing { "absent:1" } else { address }, server_key)
    }
}

#[test]
fn stream_is_read_after_four_failed_connections_and_not_after_five() {
    check_faults(8, 6, async |cluster, replicas| {
        let endpoint = cluster.monitor.endpoint.clone();
        let connector = Arc::new(FailingConnector(endpoint.connector.clone(), 9.into()));
        let mut monitor = ReplicaMonitor::new(endpoint, cluster.recorder.clone());
        monitor.endpoint.connector = connector.clone();
        let log_index = cluster.monitor.client.get_identity().await?.log_index;

        let copy_stream = || monitor.record_stream_copy(replicas[0], StreamId::NETWORK, log_index);
        let error = copy_stream().await.unwrap_err();
        assert_eq!(connector.1.load(Relaxed), 4, "{error:#}");
        copy_stream().await
    });
}
