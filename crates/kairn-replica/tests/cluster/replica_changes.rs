//! Which keys and addresses count as a replica's while the set changes, and after a restore.

use kairn_platform::{FileSystem, MemoryFileSystem};
use kairn_protocol::*;
use kairn_replica::{backup::allow_lost_majority, testing::*};

use crate::fixture::*;

const REPLICAS: [ReplicaId; 3] = [ReplicaId(1), ReplicaId(2), ReplicaId(3)];
const ADDED: ReplicaId = ReplicaId(4);

async fn remove_replica(fixture: &Fixture, replica: ReplicaId) {
    fixture.operator.execute(&Command::RemoveReplica { replica }).await.unwrap();
}

async fn wait_for_batches(fixture: &mut Fixture, replica: ReplicaId, batch_count: u64) {
    let status = fixture.wait_for_status(replica, |status| status.is_serving).await;
    fixture.wait_for_batch(replica, BatchId(status.pipeline.last_settled.0 + batch_count)).await;
}

#[tokio::test(start_paused = true)]
async fn replaced_key_is_revoked_before_the_new_replica_has_started() {
    let mut fixture = Fixture::start_network(RULES_VERSION, 3).await;
    let [remaining, _, replaced] = REPLICAS;
    fixture.cluster.replace_disk(replaced, None);
    remove_replica(&fixture, replaced).await;
    fixture.add_replica(ADDED).await;
    fixture.wait_for_status(remaining, |status| status.confirms_removal(replaced)).await;
    fixture.cluster.start_replica(replaced);
    wait_for_batches(&mut fixture, remaining, 10).await;
    let files = fixture.cluster.get_machine(replaced).disk.list_files();
    assert!(
        !files.iter().any(|path| path.extension().is_some_and(|it| it == "chunk")),
        "{files:?}"
    );
}

#[tokio::test(start_paused = true)]
async fn voter_is_not_removed_while_the_others_lack_a_running_majority() {
    let mut fixture = Fixture::start().await;
    [1, 2].into_iter().for_each(|id| fixture.cluster.kill_replica(ReplicaId(id)));
    remove_replica(&fixture, ReplicaId(3)).await;
    sleep_ms(5_000).await;
    fixture.add_replica(ReplicaId(6)).await;
    fixture.cluster.start_replica(ReplicaId(6));
    fixture.wait_for_status(ReplicaId(4), |status| status.confirms_removal(ReplicaId(3))).await;
}

#[tokio::test(start_paused = true)]
async fn problems_name_the_old_signers_and_the_loss_of_their_majority() {
    let mut fixture = Fixture::start_network(RULES_VERSION, 3).await;
    let [replaced, failed, remaining] = REPLICAS;
    fixture.operator.execute(&Command::SetPaused { is_paused: true }).await.unwrap();
    remove_replica(&fixture, replaced).await;
    fixture.add_replica(ADDED).await;
    fixture.cluster.start_replica(ADDED);
    fixture.wait_for_status(remaining, |it| it.voters == [failed, remaining, ADDED]).await;
    sleep_ms(2_000).await;
    assert_eq!(fixture.list_problem_codes(remaining).await, ["paused", "signers_changing"]);

    fixture.cluster.kill_replica(failed);
    sleep_ms(3_000).await;
    fixture.operator.execute(&Command::SetPaused { is_paused: false }).await.unwrap();
    sleep_ms(100).await;
    assert_eq!(fixture.list_problem_codes(remaining).await[0], "no_signer_majority");
    fixture.cluster.start_replica(failed);
    wait_for_batches(&mut fixture, remaining, 4).await;
    assert_eq!(fixture.list_problem_codes(remaining).await, [""; 0]);
}

#[tokio::test(start_paused = true)]
async fn majority_of_the_replicas_is_replaced_with_the_leader() {
    let mut fixture = Fixture::start().await;
    let leader = fixture.find_leader().await;
    let list_ids = |offsets: [u64; 3]| offsets.map(|offset| ReplicaId((leader.0 + offset) % 5 + 1));
    let ([first, second, observer], added) = (list_ids([0, 1, 2]), [6, 7, 8].map(ReplicaId));
    for (old, new) in [first, second, leader].into_iter().zip(added) {
        remove_replica(&fixture, old).await;
        fixture.cluster.config.replicas.retain(|replica| replica.id != old);
        fixture.add_replica(new).await;
        if old == second {
            fixture.cluster.start_replica(added[0]);
            fixture.wait_for_status(added[0], |status| status.is_serving).await;
        }
        wait_for_batches(&mut fixture, observer, 3).await;
    }
    fixture.cluster.start_all();
    for id in added {
        let status = fixture.wait_for_status(id, |it| it.confirms_removal(leader)).await;
        assert!(status.voters.len() <= 5, "{status:?}");
    }
    fixture.wait_for_status(observer, |status| status.voters.ends_with(&added)).await;
}

#[tokio::test(start_paused = true)]
async fn restart_finds_a_replica_that_has_moved_since_the_last_snapshot() {
    let mut fixture = Fixture::start_network(RULES_VERSION, 3).await;
    let moved = REPLICAS[2];
    for port in [7401, 7402] {
        let address = format!("{}:{port}", get_replica_host(moved));
        let replica = ReplicaInfo { address: address.clone(), ..describe_replica(moved) };
        fixture.cluster.kill_replica(moved);
        fixture.operator.execute(&Command::AddReplica(replica.clone())).await.unwrap();
        fixture.cluster.get_machine(moved).config.listen_address = address;
        fixture.cluster.config.replicas[2] = replica;
        fixture.operator = create_client(&mut fixture.cluster, "operator");
        fixture.cluster.start_replica(moved);
        if port == 7401 {
            // The pause keeps the first address in the snapshots.
            wait_for_batches(&mut fixture, moved, 7).await;
            fixture.operator.execute(&Command::SetPaused { is_paused: true }).await.unwrap();
        }
    }
    REPLICAS.into_iter().for_each(|id| fixture.cluster.cut_power(id));
    fixture.cluster.start_all();
    for id in REPLICAS {
        fixture.wait_for_status(id, |status| status.is_serving).await;
    }
}

/// Restarts replicas 1 and 2 from `backup`, in a new history epoch, and resumes settlement.
async fn restore_two_replicas(fixture: &mut Fixture, backup: MemoryFileSystem, lost_ids: &[u64]) {
    let ids: Vec<_> = fixture.cluster.machines.keys().copied().collect();
    ids.into_iter().for_each(|id| fixture.cluster.cut_power(id));
    for (id, disk) in REPLICAS.into_iter().zip([backup, MemoryFileSystem::new(0)]) {
        fixture.cluster.replace_disk(id, Some(disk));
        let machine = fixture.cluster.get_machine(id);
        machine.config.lost_replicas = lost_ids.into();
        let (disk, config) = (machine.disk.clone(), machine.config.clone());
        allow_lost_majority(&fixture.cluster.create_environment(&disk), &config).unwrap();
        fixture.cluster.start_replica(id);
    }
    fixture.operator = create_client(&mut fixture.cluster, "operator");
    fixture.operator.execute(&Command::SetPaused { is_paused: false }).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn replica_that_a_restore_has_undone_copies_no_history() {
    for is_in_network_file in [false, true] {
        let mut fixture = Fixture::start_network(RULES_VERSION, 3).await;
        fixture.wait_for_status(REPLICAS[0], |status| status.snapshot_index > 0).await;
        let backup = fixture.cluster.get_machine(REPLICAS[0]).disk.clone_image();
        fixture.join_replica(ADDED).await;
        wait_for_batches(&mut fixture, ADDED, 4).await;
        let newest_file = fixture.cluster.config.clone();
        fixture.cluster.config.replicas.retain(|it| is_in_network_file || it.id != ADDED);
        if is_in_network_file {
            // The restore waits for a replica of the file unless it is listed as lost.
            restore_two_replicas(&mut fixture, backup, &[3, ADDED.0]).await;
            for id in [REPLICAS[0], REPLICAS[1]] {
                fixture.cluster.kill_replica(id);
                fixture.cluster.get_machine(id).config.lost_replicas = [3].into();
                fixture.cluster.start_replica(id);
            }
        } else {
            restore_two_replicas(&mut fixture, backup, &[3]).await;
        }
        fixture.cluster.config = newest_file;
        fixture.cluster.start_replica(REPLICAS[2]);
        wait_for_batches(&mut fixture, REPLICAS[0], 5).await;
        fixture.cluster.kill_replica(REPLICAS[2]);

        let disk = fixture.cluster.get_machine(ADDED).disk.clone();
        let chunk_path = format!("{DATA_DIRECTORY}/history/000000000001.chunk");
        disk.remove_file(chunk_path.as_ref()).unwrap();
        fixture.cluster.start_replica(ADDED);
        sleep_ms(20_000).await;
        assert!(disk.read_file(chunk_path.as_ref()).unwrap().is_none());
    }
}

#[tokio::test(start_paused = true)]
async fn lost_replica_that_returns_after_a_restore_causes_no_change_of_leader() {
    let mut fixture = Fixture::start_network(RULES_VERSION, 3).await;
    let backup = fixture.cluster.get_machine(REPLICAS[0]).disk.clone_image();
    for index in 0..500 {
        fixture.purchase(&format!("T{index}")).await;
    }
    wait_for_batches(&mut fixture, REPLICAS[2], 7).await;
    restore_two_replicas(&mut fixture, backup, &[3]).await;
    let term = fixture.wait_for_status(REPLICAS[0], |status| status.is_serving).await.term;
    fixture.cluster.start_replica(REPLICAS[2]);
    sleep_ms(5_000).await;
    assert_eq!(fixture.get_status(REPLICAS[0]).await.unwrap().term, term);
}
