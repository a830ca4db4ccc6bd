//! The ids of names, when the history changes between two nodes of one process.

use std::fs;

use kairn_api::load_key;
use kairn_member_api::types::{CommandRequest, U64};
use kairn_protocol::*;
use tokio::net::{TcpListener, TcpStream};

use crate::{fixture::*, process_fixture::*};

const LISTED_ISIN: &str = "DE0001102580";
const OTHER_ISIN: &str = "US5949181045";

fn forward_connection(mut inbound: TcpStream, target: &ProcessFixture) {
    let address = target.network.replicas[0].address.clone();
    tokio::spawn(async move {
        let mut outbound = TcpStream::connect(address).await?;
        inbound.set_nodelay(true)?;
        outbound.set_nodelay(true)?;
        tokio::io::copy_bidirectional(&mut inbound, &mut outbound).await
    });
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn node_after_a_key_rotation_uses_no_id_of_a_lost_history() {
    // Two networks with one genesis are the histories before and after a restore.
    let lost = ProcessFixture::start_today().await;
    let restored = ProcessFixture::start(lost.network.genesis.time_ms).await;
    for (fixture, isins) in [(&lost, &[LISTED_ISIN][..]), (&restored, &[OTHER_ISIN, LISTED_ISIN])] {
        let isins = isins.iter().map(ToString::to_string).collect();
        let listing = Command::ListInstruments { issuer: IssuerId(1), isins };
        fixture.connect("operator").execute(&listing).await.unwrap();
    }
    let (config, mut network) = (lost.create_config(BUYER), lost.network.clone());
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    network.replicas[0].address = listener.local_addr().unwrap().to_string();
    network.save(&config.network_file).unwrap();

    let run_proxy = async {
        let next_key_file = config.key_file.with_added_extension("next");
        let is_between_nodes = || {
            next_key_file.exists()
                && fs::File::open(&config.data_directory).unwrap().try_lock().is_ok()
        };
        loop {
            let (inbound, _) = listener.accept().await.unwrap();
            // The second node cannot start before a new connection has confirmed its key.
            if is_between_nodes() {
                let new_key = load_key(&next_key_file).unwrap().public_key();
                let member = restored.connect(&get_bic(BUYER));
                member.execute(&Command::RotateKey { new_key }).await.unwrap();
                fs::remove_dir_all(&config.data_directory).unwrap();
                forward_connection(inbound, &restored);
                break;
            }
            forward_connection(inbound, &lost);
        }
        loop {
            forward_connection(listener.accept().await.unwrap().0, &restored);
        }
    };
    let check_ids = async {
        let buyer = MemberProcess::start(config.clone()).await;
        let request = CommandRequest::Authorise { asset: LISTED_ISIN.to_owned(), amount: U64(7) };
        buyer.api.execute_command(&request, "before").await.unwrap();
        buyer.api.rotate_key().await.unwrap();
        wait_until(async || buyer.api.execute_command(&request, "after").await.ok()).await;
        let key = load_key(&config.key_file).unwrap();
        let member = kairn_client::Client::connect_tls(&restored.network, key).await.unwrap();
        let account = member.get_account(BUYER).await.unwrap();
        let capped = account.holdings.iter().filter(|holding| holding.standing_cap == 7);
        assert_eq!(Vec::from_iter(capped.map(|holding| holding.asset)), [AssetId(3)]);
        buyer.stop().await;
    };
    tokio::select! {
        () = run_proxy => {}
        () = check_ids => {}
    }
}
