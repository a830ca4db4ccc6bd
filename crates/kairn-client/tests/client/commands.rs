//! Submission: pipelining, failover, refusals and sequences. Durations are virtual.

use std::{collections::BTreeMap, time::Duration};

use futures::future::{join_all, try_join_all};
use kairn_client::{Client, ClientError};
use kairn_protocol::{limits::*, *};
use tokio::time::Instant;
use tonic::Code;

use crate::fixture::*;

pub fn create_receipt(sequence: u64) -> Outcome {
    Outcome::Applied(Receipt::Revoked { amount: sequence })
}

/// Returns a client whose streams are open, and the replica of its active stream.
pub async fn connect_client(fixture: &Fixture) -> (Client, ReplicaId) {
    let client = fixture.create_client();
    client.submit(sign_command(&client, 1)).await.unwrap();
    sleep_ms(50).await;
    (client, fixture.get_last_receiver())
}

/// Submits `sequence`, and returns how long its receipt took.
pub async fn time_submission(client: &Client, sequence: u64) -> Duration {
    let start = Instant::now();
    let outcome = client.submit_without_timeout(sign_command(client, sequence)).await;
    assert_eq!(outcome, Ok(create_receipt(sequence)));
    start.elapsed()
}

#[tokio::test(start_paused = true)]
async fn pipelines_commands_in_order_and_matches_their_replies() {
    let fixture = Fixture::start().await;
    let (client, _) = connect_client(&fixture).await;
    let start = Instant::now();
    let submissions = (2..=1000).map(|sequence| client.submit(sign_command(&client, sequence)));
    let outcomes = try_join_all(submissions).await.unwrap();
    assert!(outcomes.into_iter().eq((2..=1000).map(create_receipt)));
    assert!(start.elapsed() < Duration::from_millis(20), "{:?}", start.elapsed());
    assert!(fixture.state.lock().received.iter().map(|(_, it)| it.sequence).eq(1..=1000));
}

#[tokio::test(start_paused = true)]
async fn leaves_a_killed_replica_within_two_round_trips() {
    let mut fixture = Fixture::start().await;
    let (client, active) = connect_client(&fixture).await;
    fixture.kill_replica(active);
    assert!(time_submission(&client, 2).await <= Duration::from_millis(4));
}

#[tokio::test(start_paused = true)]
async fn returns_to_a_restarted_replica() {
    let mut fixture = Fixture::start().await;
    let (client, active) = connect_client(&fixture).await;
    fixture.kill_replica(active);
    sleep_ms(1000).await;
    fixture.start_replica(active);
    sleep_ms(45_000).await;
    time_submission(&client, 2).await;
    assert_eq!(fixture.get_last_receiver(), active);
}

#[tokio::test(start_paused = true)]
async fn resends_the_same_bytes_when_a_reply_is_lost() {
    let fixture = Fixture::start().await;
    let (client, active) = connect_client(&fixture).await;
    fixture.network.set_link_blocked(&get_host(active), "client", true);
    let elapsed_ms = time_submission(&client, 2).await.as_millis();
    assert!((50..=60).contains(&elapsed_ms), "{elapsed_ms}");
    let state = fixture.state.lock();
    let [_, (first_replica, first), (second_replica, second)] = &state.received[..] else {
        panic!("expected three commands: {:?}", state.received);
    };
    assert!(first == second && first_replica != second_replica);
}

#[tokio::test(start_paused = true)]
async fn leaves_a_replica_that_refuses_for_its_own_reasons_or_drops_commands() {
    for refusal in [Some(Refusal::DiskFull), Some(Refusal::NoMajority), None] {
        let fixture = Fixture::start().await;
        let (client, active) = connect_client(&fixture).await;
        match refusal {
            Some(refusal) => drop(fixture.state.lock().refusals.insert(active, refusal)),
            None => drop(fixture.state.lock().dropping_replicas.insert(active)),
        }
        time_submission(&client, 2).await;
        assert_ne!(fixture.get_last_receiver(), active);
    }
}

#[tokio::test(start_paused = true)]
async fn backs_off_while_every_replica_refuses() {
    for refusal in [Refusal::BatchFull, Refusal::DiskFull] {
        let fixture = Fixture::start().await;
        fixture.state.lock().refusals = list_replica_ids().map(|id| (id, refusal)).collect();
        let client = fixture.create_client();
        let error = client.submit(sign_command(&client, 1)).await.unwrap_err();
        assert!(matches!(error, ClientError::OutcomeUnknown { sequence: 1, .. }), "{error}");
        assert!(error.to_string().contains(&refusal.to_string()), "{error}");
        assert!((5..=25).contains(&fixture.state.lock().received.len()));
    }
}

#[tokio::test(start_paused = true)]
async fn a_timeout_says_unknown_and_a_command_without_one_outlasts_the_outage() {
    let mut fixture = Fixture::start().await;
    let (client, _) = connect_client(&fixture).await;
    list_replica_ids().for_each(|id| fixture.kill_replica(id));
    let durable = client.submit_without_timeout(sign_command(&client, 2));
    let message = client.submit(sign_command(&client, 3)).await.unwrap_err().to_string();
    assert!(message.contains("is unknown") && message.contains("refused"), "{message}");
    sleep_ms(600_000).await;
    fixture.start_replica(ReplicaId(4));
    assert_eq!(durable.await, Ok(create_receipt(2)));
    assert!(!fixture.state.lock().applied.contains_key(&3));
}

#[tokio::test(start_paused = true)]
async fn holds_back_sequences_beyond_the_window() {
    let fixture = Fixture::start().await;
    fixture.state.lock().refused_sequences.insert(1);
    let client = fixture.create_client();
    let submissions: Vec<_> =
        (1..=300).map(|it| client.submit(sign_command(&client, it))).collect();
    sleep_ms(2000).await;
    assert_eq!(fixture.state.lock().applied.keys().last(), Some(&(SEQUENCE_WINDOW as u64)));
    fixture.state.lock().refused_sequences.clear();
    try_join_all(submissions).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn spreads_clients_evenly_over_the_followers() {
    let fixture = Fixture::start().await;
    let clients: Vec<_> = (0..400).map(|seed| fixture.create_seeded_client(seed, 0)).collect();
    clients.iter().for_each(Client::open_submit_streams);
    for leader in [1, 2].map(ReplicaId) {
        fixture.state.lock().leader = Some(leader);
        sleep_ms(300).await;
        try_join_all(clients.iter().map(|it| it.submit(sign_command(it, 1)))).await.unwrap();
        let mut counts = BTreeMap::<_, u32>::new();
        for (replica, _) in fixture.state.lock().received.drain(..) {
            *counts.entry(replica).or_default() += 1;
        }
        assert!(!counts.contains_key(&leader), "{counts:?}");
        assert!(
            counts.len() == 4 && counts.values().all(|it| (70..=130).contains(it)),
            "{counts:?}"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn fails_waiting_commands_when_a_majority_does_not_know_the_key() {
    let fixture = Fixture::start().await;
    let failures = list_replica_ids().map(|id| (id, Code::Unauthenticated));
    fixture.state.lock().failures = failures.collect();
    let client = fixture.create_client();
    let result = client.submit_without_timeout(sign_command(&client, 1)).await;
    assert!(matches!(result, Err(ClientError::UnknownKey(_))), "{result:?}");
}

#[tokio::test(start_paused = true)]
async fn the_outcome_is_unknown_if_the_key_is_replaced_while_a_command_waits() {
    let fixture = Fixture::start().await;
    fixture.state.lock().dropping_replicas = list_replica_ids().collect();
    let client = fixture.create_client().with_timeout(Duration::from_secs(60));
    let replace_key = async {
        sleep_ms(500).await;
        let state = &mut *fixture.state.lock();
        assert!(!state.received.is_empty());
        state.failures = list_replica_ids().map(|id| (id, Code::Unauthenticated)).collect();
    };
    let (result, ()) = tokio::join!(client.execute(&Command::ReportReady), replace_key);
    let Err(ClientError::OutcomeUnknown { cause, .. }) = result else { panic!("{result:?}") };
    assert!(cause.contains("was replaced"), "{cause}");
}

#[tokio::test(start_paused = true)]
async fn refuses_an_oversized_command_and_a_second_use_of_a_waiting_sequence() {
    let fixture = Fixture::start().await;
    let client = fixture.create_client();
    let command = sign_command(&client, 1);
    let replace_payload = |length, sequence| SignedCommand {
        payload: vec![1; length].into(),
        sequence,
        ..command.clone()
    };
    let (other, oversized) = (replace_payload(9, 1), replace_payload(MAX_COMMAND_BYTES + 1, 2));
    let commands = [command.clone(), command.clone(), other, oversized];
    let results = join_all(commands.map(|command| client.submit(command))).await;
    assert_eq!(results[..2], [Ok(create_receipt(1)), Ok(create_receipt(1))]);
    assert!(results[2..].iter().all(|it| matches!(it, Err(ClientError::InvalidRequest(_)))));
}

#[tokio::test(start_paused = true)]
async fn equal_commands_from_two_processes_with_one_key_both_apply() {
    let fixture = Fixture::start().await;
    let clients = [1, 2].map(|seed| fixture.create_seeded_client(100, seed));
    try_join_all(clients.iter().map(|client| client.execute(&Command::ReportReady))).await.unwrap();
    assert_eq!(fixture.state.lock().applied.len(), 2);
}

#[tokio::test(start_paused = true)]
async fn execute_signs_again_after_a_sequence_collision() {
    let fixture = Fixture::start().await;
    let client = fixture.create_client();
    let taken = client.reserve_sequences(1).await.unwrap() + 1;
    fixture.state.lock().applied.insert(taken, sign_command(&client, taken));
    client.execute(&Command::Revoke { asset: AssetId::CASH }).await.unwrap();
    assert_eq!(fixture.state.lock().applied.len(), 2);
}

#[tokio::test(start_paused = true)]
async fn a_delayed_command_of_the_operator_stays_below_a_later_one() {
    let fixture = Fixture::start().await;
    fixture.state.lock().principal = Some(Principal::Operator);
    let [resume, pause] = [false, true].map(|is_paused| Command::SetPaused { is_paused });
    let find_last_sequence = |command: &Command| {
        let state = fixture.state.lock();
        let mut received = state.received.iter().map(|(_, signed)| signed);
        received.rfind(|signed| signed.decode_command().as_ref() == Ok(command)).unwrap().sequence
    };
    for seed in 0..20 {
        let has_timed_out = seed % 2 == 0;
        let timeout = Duration::from_secs(if has_timed_out { 1 } else { 60 });
        let earlier = fixture.create_seeded_client(100, seed).with_timeout(timeout);
        fixture.state.lock().dropping_replicas = list_replica_ids().collect();
        let execute_later = async {
            sleep_ms(2_000).await;
            fixture.network.set_host_isolated("client", true);
            sleep_ms(10).await;
            fixture.state.lock().dropping_replicas.clear();
            let later = fixture.create_host_client("other-client", 100, 100 + seed);
            later.execute(&pause).await.unwrap();
            fixture.network.set_host_isolated("client", false);
        };
        let (result, ()) = tokio::join!(earlier.execute(&resume), execute_later);
        assert_eq!(result.is_err(), has_timed_out);
        assert!(find_last_sequence(&resume) <= find_last_sequence(&pause), "seed {seed}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_resumption_is_not_sent_to_a_restored_network_under_rules_4() {
    let fixture = Fixture::start().await;
    fixture.state.lock().principal = Some(Principal::Operator);
    fixture.state.lock().dropping_replicas = list_replica_ids().collect();
    let client = fixture.create_client().with_timeout(Duration::from_secs(60));
    let restore_network = async {
        sleep_ms(500).await;
        fixture.network.set_host_isolated("client", true);
        sleep_ms(3_000).await;
        fixture.network.reset_connections("client");
        fixture.state.lock().dropping_replicas.clear();
        fixture.state.lock().history_epoch.id = HistoryEpochId(1);
        fixture.network.set_host_isolated("client", false);
    };
    let resume = Command::SetPaused { is_paused: false };
    let (result, ()) = tokio::join!(client.execute(&resume), restore_network);
    assert!(matches!(result, Err(ClientError::OutcomeUnknown { .. })), "{result:?}");
    assert!(fixture.state.lock().applied.is_empty());
}

#[tokio::test(start_paused = true)]
async fn an_exclusive_command_is_rejected_after_any_other_of_the_operator() {
    let fixture = Fixture::start().await;
    fixture.state.lock().principal = Some(Principal::Operator);
    let client = fixture.create_client();
    let bound = client.bind_to_current_state().await.unwrap();
    let commands: Vec<_> =
        (0..20).map(|first_close_ms| Command::SetSchedule { first_close_ms }).collect();
    try_join_all(commands.iter().map(|command| client.execute(command))).await.unwrap();
    let result = bound.execute_exclusively(&Command::RewindClock).await;
    assert!(matches!(result, Err(ClientError::Rejected(Rejection::SequenceReused { .. }))));
    assert_eq!(fixture.state.lock().applied.len(), commands.len());
}

#[tokio::test(start_paused = true)]
async fn dropping_the_client_ends_its_tasks() {
    let fixture = Fixture::start().await;
    let count_tasks = || tokio::runtime::Handle::current().metrics().num_alive_tasks();
    let initial_task_count = count_tasks();
    let (client, _) = connect_client(&fixture).await;
    let submission = client.submit(sign_command(&client, 2));
    drop(client);
    assert_eq!(submission.await, Err(ClientError::Closed));
    sleep_ms(10).await;
    assert_eq!(count_tasks(), initial_task_count);
}
