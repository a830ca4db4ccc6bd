//! Crashes a member node at each disk operation of its first start on a directory of format 1.

use std::{fs, path::Path, sync::Arc, time::Duration};

use kairn_api::{NetworkConfig, TlsConnector, load_key};
use kairn_member::{MemberConfig, MemberError, MemberNode, NodeConfig};
use kairn_platform::{Environment, FileSystem, MemoryFileSystem};
use kairn_protocol::{AssetAmount, AssetId, Command};
use tokio::time::{sleep, timeout};

use crate::fixture::*;

fn copy_directory(path: &Path, disk: &MemoryFileSystem) {
    disk.create_directory(path).unwrap();
    for path in fs::read_dir(path).unwrap().map(|entry| entry.unwrap().path()) {
        match path.is_dir() {
            true => copy_directory(&path, disk),
            false => disk.replace_file(&path, &fs::read(&path).unwrap()).unwrap(),
        }
    }
}

async fn start_node(
    config: &MemberConfig,
    disk: &MemoryFileSystem,
) -> Result<MemberNode, MemberError> {
    let network = NetworkConfig::load(&config.network_file).unwrap();
    let key = load_key(&config.key_file).unwrap();
    let connector = Arc::new(TlsConnector::new(network.compute_network_id(), &key));
    let mut environment = Environment::from_system();
    environment.file_system = Arc::new(disk.clone());
    let (data_directory, funding) = (config.data_directory.clone(), config.funding.clone());
    let config = NodeConfig { network, data_directory, funding, funding_rule: None };
    MemberNode::start(config, key, environment, connector, None).await
}

/// Checks the buyer's idempotency key, and the seller's stop of funding.
async fn check_node(node: &MemberNode, bic: &str) {
    while !node.is_ready() {
        sleep(Duration::from_millis(5)).await;
    }
    assert_eq!(node.is_funding_enabled(), bic == BUYER);
    if bic == BUYER {
        // The fixture used the key for another request. A lost key would give `RulesTooOld`.
        let withdrawal = Command::Withdraw(AssetAmount { asset: AssetId::CASH, amount: 1 });
        let result = node.execute_command(withdrawal, Some("stored")).await;
        assert!(matches!(result, Err(MemberError::IdempotencyKeyReused)), "{result:?}");
    }
}

#[tokio::test]
async fn member_directory_of_format_1_survives_a_crash_at_any_step_of_its_migration() {
    let mut workspace = Workspace::unpack_fixture("format-1");
    workspace.start_replica(1);
    workspace.wait_for_replicas(1);
    for (seed, bic) in (0..).zip([BUYER, SELLER, BUYER, SELLER]) {
        let config_file = workspace.get_path(&format!("network/members/{bic}/member.toml"));
        let mut config = MemberConfig::load(&config_file).unwrap();
        config.network_file = workspace.get_path("network/network.toml");
        for operation_count in 0.. {
            let disk = MemoryFileSystem::new(seed << 32 | operation_count);
            copy_directory(&config.data_directory, &disk);
            disk.fail_after(operation_count);
            let result = start_node(&config, &disk).await.map(drop);
            println!("{bic}, seed {seed}, crash after {operation_count} operations: {result:?}");
            let disk = if seed < 2 { disk.cut_power() } else { disk.kill_process() };
            let node = start_node(&config, &disk).await.unwrap();
            timeout(Duration::from_secs(60), check_node(&node, bic)).await.unwrap();
            node.shut_down().await;
            // The stream has the seller's stop too, but would lack one that was never sent.
            let has_file = |name| disk.list_files().iter().any(|path| path.ends_with(name));
            assert_eq!(["funding-switch", "funding-stop"].map(has_file), [false, bic == SELLER]);
            match result {
                Ok(()) => {
                    assert!(operation_count > 4, "the start did not replace the checkpoint");
                    break;
                }
                Err(error) => assert!(format!("{error:?}").contains("injected"), "{error:?}"),
            }
        }
    }
}
