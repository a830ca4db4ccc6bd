//! Processes that have a replica's key, on other machines than the one that serves.

use std::time::Duration;

use kairn_protocol::*;
use kairn_replica::{backup::allow_lost_majority, testing::*};

use crate::fixture::*;

const REPLICAS: [ReplicaId; 3] = [ReplicaId(1), ReplicaId(2), ReplicaId(3)];

/// Returns stopped machines with copies of the disks, configurations and network file of `cluster`.
fn copy_machines(cluster: &MemoryCluster) -> MemoryCluster {
    let mut copy = MemoryCluster::new(2, 3, Parameters::default());
    (copy.network, copy.config) = (cluster.network.clone(), cluster.config.clone());
    for (id, machine) in &mut copy.machines {
        let source = &cluster.machines[id];
        machine.disk = source.disk.clone_image().kill_process();
        (machine.config, machine.wall_clock) = (source.config.clone(), source.wall_clock.clone());
    }
    copy
}

fn set_port(cluster: &mut MemoryCluster, id: ReplicaId, port: u16) -> ReplicaInfo {
    let address = format!("{}:{port}", get_replica_host(id));
    cluster.get_machine(id).config.listen_address.clone_from(&address);
    let replica = cluster.config.replicas.iter_mut().find(|it| it.id == id).unwrap();
    replica.address = address;
    replica.clone()
}

fn restore_on_other_machines(cluster: &MemoryCluster) -> MemoryCluster {
    let mut copies = copy_machines(cluster);
    for id in REPLICAS {
        set_port(&mut copies, id, 7500);
        let machine = copies.get_machine(id);
        if id != REPLICAS[0] {
            machine.disk = kairn_platform::MemoryFileSystem::new(id.0);
        }
        let (disk, config) = (machine.disk.clone(), machine.config.clone());
        allow_lost_majority(&copies.create_environment(&disk), &config).unwrap();
    }
    copies
}

async fn move_replica(fixture: &mut Fixture, id: ReplicaId, port: u16) {
    fixture.cluster.kill_replica(id);
    let replica = set_port(&mut fixture.cluster, id, port);
    fixture.operator.execute(&Command::AddReplica(replica)).await.unwrap();
    fixture.operator = create_client(&mut fixture.cluster, "operator");
    fixture.cluster.start_replica(id);
    fixture.wait_for_status(id, |status| status.is_serving).await;
}

async fn wait_for_snapshots(fixture: &mut Fixture) {
    let index = fixture.operator.get_status().await.unwrap().applied_index;
    for id in REPLICAS {
        fixture.wait_for_status(id, |status| status.snapshot_index > index).await;
    }
}

async fn check_all_serve_in_first_epoch(fixture: &mut Fixture) {
    sleep_ms(10_000).await;
    for id in REPLICAS {
        let status = fixture.wait_for_status(id, |status| status.is_serving).await;
        assert!(status.term < 1_000, "{status:?}");
    }
    fixture.purchase("later").await;
}

#[tokio::test(start_paused = true)]
async fn two_old_machines_do_not_stop_the_moved_replicas() {
    let mut fixture = Fixture::start_network(RULES_VERSION, 3).await;
    let mut old_machines = copy_machines(&fixture.cluster);
    for id in &REPLICAS[1..] {
        move_replica(&mut fixture, *id, 7401).await;
    }
    REPLICAS[1..].iter().for_each(|id| old_machines.start_replica(*id));
    check_all_serve_in_first_epoch(&mut fixture).await;
}

#[tokio::test(start_paused = true)]
async fn peer_whose_snapshot_has_the_old_address_does_not_stop_the_moved_replica() {
    let (mut fixture, [peer, _, moved]) =
        (Fixture::start_network(RULES_VERSION, 3).await, REPLICAS);
    move_replica(&mut fixture, moved, 7401).await;
    wait_for_snapshots(&mut fixture).await;
    fixture.operator.execute(&Command::SetPaused { is_paused: true }).await.unwrap();
    sleep_ms(2_000).await;
    let mut old_machines = copy_machines(&fixture.cluster);
    move_replica(&mut fixture, moved, 7402).await;
    old_machines.start_replica(moved);
    sleep_ms(2_000).await;
    fixture.cluster.kill_replica(peer);
    fixture.cluster.start_replica(peer);
    check_all_serve_in_first_epoch(&mut fixture).await;
}

#[tokio::test(start_paused = true)]
async fn peer_that_replays_the_old_address_does_not_stop_the_moved_replica() {
    let (mut fixture, [peer, _, moved]) =
        (Fixture::start_network(RULES_VERSION, 3).await, REPLICAS);
    fixture.operator.execute(&Command::SetPaused { is_paused: true }).await.unwrap();
    move_replica(&mut fixture, moved, 7401).await;
    for group in 0..40 {
        let ids = Vec::from_iter((0..2_000).map(|index| format!("{index:04}{group:046}")));
        fixture.members[0].execute(&build_purchases(&ids)).await.unwrap();
    }
    let mut old_machines = copy_machines(&fixture.cluster);
    move_replica(&mut fixture, moved, 7402).await;
    old_machines.start_replica(moved);
    fixture.cluster.replace_disk(peer, None);
    // The entries between the two addresses then take several polls.
    fixture.cluster.network.set_bandwidth(Some(1 << 20));
    fixture.cluster.start_replica(peer);
    check_all_serve_in_first_epoch(&mut fixture).await;
}

/// The copies find the ledger's address of replica 3 in their snapshot, or only once they have a leader.
#[tokio::test(start_paused = true)]
async fn restore_on_other_machines_does_not_change_the_running_network() {
    for is_address_in_snapshot in [true, false] {
        let mut fixture = Fixture::start_network(RULES_VERSION, 3).await;
        if !is_address_in_snapshot {
            fixture.operator.execute(&Command::SetPaused { is_paused: true }).await.unwrap();
        }
        move_replica(&mut fixture, REPLICAS[2], 7401).await;
        if is_address_in_snapshot {
            wait_for_snapshots(&mut fixture).await;
        }
        let mut copies = restore_on_other_machines(&fixture.cluster);
        copies.start_all();
        check_all_serve_in_first_epoch(&mut fixture).await;
    }
}

/// The first restart raises that replica's generation above its copy's, whose calls then need no verification.
#[tokio::test(start_paused = true)]
async fn replica_that_restarts_during_a_rehearsal_still_refuses_the_copies() {
    for restarted in [REPLICAS[0], REPLICAS[1]] {
        let mut fixture = Fixture::start_network(RULES_VERSION, 3).await;
        fixture.operator.execute(&Command::SetPaused { is_paused: true }).await.unwrap();
        move_replica(&mut fixture, REPLICAS[2], 7401).await;
        let mut copies = restore_on_other_machines(&fixture.cluster);
        copies.start_all();
        sleep_ms(3_000).await;
        copies.kill_replica(REPLICAS[2]);
        sleep_ms(2_000).await;
        for id in [restarted, REPLICAS[2], restarted] {
            fixture.cluster.kill_replica(id);
            // The copies' calls arrive before the floors.
            fixture.cluster.network.set_default_delay(Duration::ZERO..=Duration::from_millis(100));
            fixture.cluster.start_replica(id);
            sleep_ms(3_000).await;
        }
        check_all_serve_in_first_epoch(&mut fixture).await;
    }
}
