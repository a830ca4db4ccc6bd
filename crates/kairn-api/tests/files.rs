//! Configuration and key files.

use std::{fs, os::unix::fs::PermissionsExt};

use kairn_api::{NetworkConfig, generate_key_file, load_key, validate_address};
use kairn_protocol::{Genesis, Parameters, PublicKey, ReplicaId, ReplicaInfo, ReplicaKey};

#[test]
fn a_key_file_is_private_and_never_overwritten() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("keys/member.pem");
    let key = generate_key_file(&path).unwrap();
    assert_eq!(fs::metadata(&path).unwrap().permissions().mode() & 0o777, 0o600);
    assert!(generate_key_file(&path).unwrap_err().to_string().contains("never overwritten"));
    assert_eq!(load_key(&path).unwrap().public_key(), key.public_key());

    fs::set_permissions(&path, fs::Permissions::from_mode(0o644)).unwrap();
    assert!(load_key(&path).unwrap_err().to_string().contains("chmod 600"));
}

#[test]
fn an_invalid_network_file_is_refused_with_its_name_and_the_cause() {
    let (id, key) = (ReplicaId(1), PublicKey([1; 32]));
    let genesis = Genesis {
        currency: "EUR".to_owned(),
        rules_version: kairn_protocol::RULES_VERSION,
        time_ms: 1,
        operator_key: PublicKey([2; 32]),
        central_bank_key: PublicKey([3; 32]),
        replicas: vec![ReplicaKey { id, key }],
        parameters: Parameters::default(),
    };
    let replicas = vec![ReplicaInfo { id, key, address: "one.example:7400".to_owned() }];
    let network = NetworkConfig { genesis, replicas };
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("network.toml");
    network.save(&path).unwrap();
    assert_eq!(NetworkConfig::load(&path).unwrap(), network);

    let text = fs::read_to_string(&path).unwrap();
    for (valid, invalid, expected) in [
        (":7400", "", "host:port"),
        ("EUR", "euro", "genesis.currency"),
        ("retention_days", "retention", "unknown field `retention`"),
        ("time_ms = 1", "time_ms = -1", "line 3"),
    ] {
        fs::write(&path, text.replace(valid, invalid)).unwrap();
        let message = NetworkConfig::load(&path).unwrap_err().to_string();
        assert!(message.contains("network.toml") && message.contains(expected), "{message}");
    }
}

#[test]
fn an_address_needs_a_host_and_a_port() {
    for address in ["host:1", "10.0.0.1:7400", "[::1]:7400"] {
        validate_address(address).unwrap();
    }
    for address in ["", "host", ":1", "host:70000", "https://host:1", "user@host:1"] {
        validate_address(address).unwrap_err();
    }
}
