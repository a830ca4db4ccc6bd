//! Queries, history and the directory.

use std::{collections::BTreeMap, time::Duration};

use futures::future::try_join_all;
use kairn_client::{Client, ClientError, DirectoryCache};
use kairn_protocol::*;
use tokio::time::Instant;
use tonic::Code;

use crate::fixture::*;

/// A scripted replica puts its id in `log_index`.
async fn get_answering_replica(client: &Client) -> ReplicaId {
    ReplicaId(client.get_identity().await.unwrap().log_index)
}

#[tokio::test(start_paused = true)]
async fn a_query_reaches_the_only_working_replica() {
    for working in list_replica_ids() {
        let mut fixture = Fixture::start().await;
        let others: Vec<_> = list_replica_ids().filter(|id| *id != working).collect();
        fixture.kill_replica(others[0]);
        fixture.network.set_host_isolated(&get_host(others[1]), true);
        let failures = [(others[2], Code::Unauthenticated), (others[3], Code::FailedPrecondition)];
        fixture.state.lock().failures = failures.into();
        assert_eq!(get_answering_replica(&fixture.create_client()).await, working);
    }
}

#[tokio::test(start_paused = true)]
async fn query_that_one_replica_does_not_know_goes_to_the_others() {
    let fixture = Fixture::start().await;
    for upgraded in list_replica_ids() {
        let others = list_replica_ids().filter(|id| *id != upgraded).collect();
        fixture.state.lock().outdated_replicas = others;
        assert_eq!(get_answering_replica(&fixture.create_client()).await, upgraded);
    }
    fixture.state.lock().outdated_replicas = list_replica_ids().collect();
    let error = fixture.create_client().get_identity().await.unwrap_err();
    assert!(matches!(&error, ClientError::InvalidRequest(cause) if cause.contains("upgrade")));
}

#[tokio::test(start_paused = true)]
async fn a_query_ends_at_its_deadline_with_the_last_cause() {
    let fixture = Fixture::start().await;
    fixture.network.set_host_isolated("client", true);
    let (start, timeout) = (Instant::now(), Duration::from_secs(4));
    let error = fixture.create_client().with_timeout(timeout).get_identity().await.unwrap_err();
    assert!(matches!(&error, ClientError::Unavailable { cause } if cause.contains("replica-")));
    assert_eq!(start.elapsed(), timeout);
}

#[tokio::test(start_paused = true)]
async fn a_wrong_network_id_is_an_error_without_a_wait() {
    let mut fixture = Fixture::start().await;
    fixture.config.genesis.time_ms += 1;
    let start = Instant::now();
    let error = fixture.create_client().get_identity().await.unwrap_err();
    assert!(matches!(&error, ClientError::WrongNetwork(cause) if cause.contains("network-id")));
    assert!(start.elapsed() < Duration::from_millis(20));
}

#[tokio::test(start_paused = true)]
async fn a_directed_query_does_not_fail_over() {
    let mut fixture = Fixture::start().await;
    let client = fixture.create_client();
    for id in list_replica_ids() {
        assert_eq!(get_answering_replica(&client.with_replica(id)).await, id);
    }
    fixture.kill_replica(ReplicaId(2));
    client.with_replica(ReplicaId(2)).get_identity().await.unwrap_err();
    client.with_replica(ReplicaId(9)).get_identity().await.unwrap_err();
}

#[tokio::test(start_paused = true)]
async fn an_answer_of_another_type_is_an_error() {
    let result = Fixture::start().await.create_client().get_status().await;
    assert!(matches!(result, Err(ClientError::InvalidResponse(_))), "{result:?}");
}

#[tokio::test(start_paused = true)]
async fn history_is_read_again_from_the_start_after_a_partial_transfer() {
    let fixture = Fixture::start().await;
    let client = fixture.create_client();
    let preferred = get_answering_replica(&client).await;
    fixture.state.lock().failures.insert(preferred, Code::Unavailable);
    let expected = BTreeMap::from([(StreamId(0), b"ab".to_vec()), (StreamId(2), b"x".to_vec())]);
    assert_eq!(client.read_history(BatchId(1)).await, Ok(Some(expected)));
    assert_eq!(client.read_history(BatchId(2)).await, Ok(None));
}

#[tokio::test(start_paused = true)]
async fn history_is_read_from_another_replica_after_a_silent_one() {
    let fixture = Fixture::start().await;
    let client = fixture.create_client().with_timeout(Duration::from_secs(1));
    let preferred = get_answering_replica(&client).await;
    fixture.network.set_host_isolated(&get_host(preferred), true);
    assert!(client.read_history(BatchId(1)).await.unwrap().is_some());
    // The next batches do not wait for the silent replica.
    tokio::time::sleep(Duration::from_secs(5)).await;
    let start = Instant::now();
    assert!(client.read_history(BatchId(1)).await.unwrap().is_some());
    assert!(start.elapsed() < Duration::from_secs(1));
}

#[tokio::test(start_paused = true)]
async fn outlives_every_replica_of_its_network_file() {
    let mut fixture = Fixture::start().await;
    let client = fixture.create_client();
    let [kept, added] = [1, 6].map(|id| describe_replica(ReplicaId(id)));
    let unchanged = ReplicaInfo { address: String::new(), ..kept.clone() };
    fixture.state.lock().replicas = vec![unchanged, added.clone()];
    fixture.start_replica(added.id);
    sleep_ms(60_000).await;
    assert_eq!(client.list_replicas(), [kept, added.clone()]);
    list_replica_ids().for_each(|id| fixture.kill_replica(id));
    assert_eq!(get_answering_replica(&client).await, added.id);
}

#[tokio::test(start_paused = true)]
async fn the_directory_cache_shares_queries_and_fetches_only_new_names() {
    let fixture = Fixture::start().await;
    let (client, cache) = (fixture.create_client(), DirectoryCache::default());
    fixture.state.lock().bics.push("AAAADEFF".to_owned());
    try_join_all((0..100).map(|_| cache.refresh(&client))).await.unwrap();
    let old = cache.get();

    fixture.state.lock().bics.push("BBBBDEFF".to_owned());
    fixture.state.lock().isins.push("US0378331005".to_owned());
    let new = cache.refresh(&client).await.unwrap();
    assert_eq!(fixture.state.lock().directory_queries, [0, 1, 1]);
    assert_eq!([&old, &new].map(|it| it.find_member("BBBBDEFF")), [None, Some(MemberId(1))]);
    assert_eq!((new.find_asset("EUR"), new.find_instrument("EUR")), (Some(AssetId::CASH), None));
    assert_eq!(new.find_instrument("US0378331005"), Some(AssetId(1)));
    assert_eq!(new.get_asset_name(AssetId(1)), Some("US0378331005"));
    assert_eq!(new.get_issuer(AssetId(1)), Some(IssuerId(1)));
}
