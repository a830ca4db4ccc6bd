//! A gateway that is far from all followers but one.

use super::*;

const DISTANT_DELAY: Duration = Duration::from_millis(15);

#[tokio::test(start_paused = true)]
async fn gateway_reads_events_from_its_nearest_follower() {
    for follower_index in 0..2 {
        let mut fixture = GatewayFixture::start().await;
        let leader = fixture.network.find_leader().await;
        let mut distant = Vec::from_iter((1..=5).map(ReplicaId).filter(|id| *id != leader));
        let nearest = distant.remove(follower_index);
        let cluster = &mut fixture.network.cluster;
        for id in distant {
            let delay = Some(DISTANT_DELAY..=DISTANT_DELAY);
            cluster.network.set_link_delay(&get_replica_host(id), "gateway", delay);
        }
        // A link keeps its shortest round trip.
        cluster.network.reset_connections("gateway");
        sleep_ms(6_000).await;

        let info = fixture.info.clone();
        let keyring = fixture.create_keyring(BUYER, 5);
        let (request, mut opener) =
            keyring.create_subscription(info.key, SIGNER.stream_id(), 0, [1; 32]);
        let mut client =
            create_settlement_client(fixture.create_channel(BUYER, &info.address, info.key));
        let mut pages = client.subscribe(request).await.unwrap().into_inner();
        let (source, _) = opener.open_page(pages.message().await.unwrap().unwrap()).unwrap();
        assert_eq!(source, nearest);
    }
}
