use std::{
    io::{Read, Write},
    path::Path,
};

use kairn_platform::Environment;
use kairn_storage::{Download, Result, Snapshot, SnapshotStore};

use crate::faults::{crash_at_every_operation, create_environment, flip_bits};

pub fn open_store(environment: &Environment) -> Result<SnapshotStore> {
    SnapshotStore::open(environment, Path::new("/snapshots"))
}

/// Returns a snapshot whose state is its index, and whose one index file is always the same.
pub fn build_snapshot(store: &SnapshotStore, index: u64) -> Result<Snapshot> {
    let write_file = |bytes: &[u8]| {
        let mut writer = store.create_state_file()?;
        writer.write_all(bytes)?;
        writer.finish()
    };
    let (state, index_files) = (write_file(&index.to_le_bytes())?, vec![write_file(&[7; 600])?]);
    Ok(Snapshot { index, metadata: vec![index as u8], state, index_files })
}

/// Returns the number of bytes that were copied.
pub fn run_download(source: &SnapshotStore, download: &mut Download) -> Result<usize> {
    let mut byte_count = 0;
    while let Some((info, offset)) = download.get_next_request() {
        let bytes = source.read_bytes(info.digest, offset, 250)?;
        download.write(&bytes)?;
        byte_count += bytes.len();
    }
    Ok(byte_count)
}

fn check_latest(environment: &Environment) -> Result<u64> {
    let Some(snapshot) = open_store(environment)?.get_latest() else { return Ok(0) };
    assert_eq!(snapshot.metadata, [snapshot.index as u8]);
    assert_eq!(snapshot.state.read_state()?, snapshot.index.to_le_bytes());
    assert_eq!(snapshot.index_files[0].read_state()?, [7; 600]);
    Ok(snapshot.index)
}

#[test]
fn crash_leaves_a_complete_snapshot_that_is_at_least_the_published_one() {
    let source = open_store(&create_environment(0).1).unwrap();
    let remote = build_snapshot(&source, 3).unwrap();
    crash_at_every_operation(
        20,
        |environment, _, published_index: &mut u64| {
            let store = open_store(environment)?;
            for index in 1..=2 {
                store.publish(build_snapshot(&store, index)?)?;
                *published_index = index;
            }
            let mut download = store.begin_download(remote.to_manifest())?;
            run_download(&source, &mut download)?;
            store.publish(download.finish()?)?;
            *published_index = 3;
            Ok(())
        },
        |environment, published_index| {
            let index = check_latest(environment).unwrap();
            assert!(index >= std::mem::replace(published_index, index));
            open_store(environment).unwrap().remove_unused_files().unwrap();
        },
    );
}

#[test]
fn only_increasing_indexes_are_published_and_files_stay_while_held() {
    let (disk, environment) = create_environment(0);
    let store = open_store(&environment).unwrap();
    let held = build_snapshot(&store, 1).unwrap();
    assert!(store.publish(build_snapshot(&store, 2).unwrap()).unwrap());
    let digest = held.state.get_info().digest;
    assert!(store.read_bytes(digest, 0, 1).is_ok());
    assert!(!store.publish(held).unwrap());
    store.remove_unused_files().unwrap();
    assert!(store.read_bytes(digest, 0, 1).unwrap_err().is_missing());
    assert_eq!((check_latest(&environment).unwrap(), disk.list_files().len()), (2, 3));
}

#[test]
fn large_state_is_streamed() {
    let store = open_store(&create_environment(0).1).unwrap();
    let expected: Vec<u8> = (0..1_000_000u32).flat_map(u32::to_le_bytes).collect();
    let mut writer = store.create_state_file().unwrap();
    expected.chunks(99_991).for_each(|piece| writer.write_all(piece).unwrap());
    let mut actual = Vec::new();
    writer.finish().unwrap().open_state().unwrap().read_to_end(&mut actual).unwrap();
    assert!(actual == expected);
}

#[test]
fn every_flipped_bit_is_detected_and_a_download_repairs_only_that_file() {
    let (disk, environment) = create_environment(0);
    let source = open_store(&environment).unwrap();
    source.publish(build_snapshot(&source, 1).unwrap()).unwrap();
    let manifest = source.get_latest().unwrap().to_manifest();
    flip_bits(&disk, 1, |environment, path, _| {
        assert!(check_latest(environment).unwrap_err().is_corrupt());
        let Some(info) = manifest.iter_files().find(|info| path.ends_with(info.digest.to_string()))
        else {
            return;
        };
        let store = open_store(environment).unwrap();
        let mut download = store.begin_download(manifest.clone()).unwrap();
        assert_eq!(run_download(&source, &mut download).unwrap() as u64, info.length);
        assert_eq!(check_latest(environment).unwrap(), 1);
    });
}

#[test]
fn download_refuses_wrong_bytes_and_restarts_the_file() {
    let source = open_store(&create_environment(0).1).unwrap();
    let remote = build_snapshot(&source, 1).unwrap();
    let store = open_store(&create_environment(1).1).unwrap();
    assert!(store.begin_download(remote.to_manifest()).unwrap().finish().is_err());
    let mut download = store.begin_download(remote.to_manifest()).unwrap();
    let (info, _) = download.get_next_request().unwrap();
    assert!(download.write(&vec![0; info.length as usize]).unwrap_err().is_corrupt());
    assert!(download.write(&vec![0; info.length as usize + 1]).is_err());
    assert!(download.write(&[]).is_err());
    assert_eq!(download.get_next_request(), Some((info, 0)));
    run_download(&source, &mut download).unwrap();
    assert_eq!(download.finish().unwrap().to_manifest(), remote.to_manifest());
}
