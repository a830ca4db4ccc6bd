//! Entries with the tags that a leader of release 0.5.0 logged.

use bytes::Bytes;
use kairn_api::CommandId;
use kairn_gateway::Endorsement;
use kairn_protocol::*;
use kairn_replica::testing::{DATA_DIRECTORY, derive_key};
use kairn_storage::{Log, LogOptions};

use super::{BUYER, GatewayFixture};

/// Replaces the suffix `old` with `new` in the one record of the stopped replica's log that has it.
fn replace_record_suffix(fixture: &mut GatewayFixture, id: ReplicaId, old: &[u8], new: &[u8]) {
    let disk = fixture.network.cluster.get_machine(id).disk.clone();
    let prefix = format!("{DATA_DIRECTORY}/consensus/log-");
    let segment =
        disk.list_files().into_iter().find(|it| it.to_string_lossy().starts_with(&prefix));
    let environment = fixture.network.cluster.create_environment(&disk);
    let log = Log::open(&environment, segment.unwrap().parent().unwrap(), LogOptions::default());
    let log = log.unwrap();
    let range = log.get_range();
    let mut records = log.read(range.clone(), usize::MAX).unwrap();
    assert_eq!(records.len() as u64, range.end - range.start);
    let offset = records.iter().position(|record| record.ends_with(old)).unwrap();
    records[offset] = [records[offset].strip_suffix(old).unwrap(), new].concat().into();
    log.truncate_suffix(range.start + offset as u64).unwrap();
    log.append(range.start + offset as u64, &records[offset..]).unwrap();
    log.sync().unwrap();
}

/// The command's signature is invalid, so only its tags can make it apply.
#[tokio::test(start_paused = true)]
async fn logged_tag_counts_only_if_it_is_the_members_and_only_before_rules_5() {
    for (rules_version, tag_key_name, trade_count) in
        [(4, BUYER, 1), (4, "another key", 0), (5, BUYER, 0)]
    {
        let mut fixture = GatewayFixture::start_with_rules(rules_version).await;
        // No batch closes and no snapshot is taken, so every replica replays the entry.
        fixture.network.operator.execute(&Command::SetPaused { is_paused: true }).await.unwrap();
        crate::fixture::sleep_ms(2_000).await;
        let command = fixture.sign_purchase("another key", 0);
        let command_id = CommandId::new(&command, fixture.get_network_id());
        fixture.send_bundle(command, BUYER, (BUYER, 5)).await;
        let tags = fixture.create_keyring(tag_key_name, 5).create_authenticator(&command_id);
        let [untagged, tagged] = [Bytes::new(), tags].map(|authenticator| {
            let (gateway, member_key) = (fixture.info.id, derive_key(BUYER).public_key());
            encode(&vec![Some(Endorsement { gateway, member_key, authenticator })])
        });
        for id in (1..=5).map(ReplicaId) {
            fixture.network.cluster.kill_replica(id);
            replace_record_suffix(&mut fixture, id, &untagged, &tagged);
        }
        fixture.network.cluster.start_all();
        fixture.network.operator.execute(&Command::SetPaused { is_paused: false }).await.unwrap();
        fixture.check_trade_count(trade_count).await;
    }
}
