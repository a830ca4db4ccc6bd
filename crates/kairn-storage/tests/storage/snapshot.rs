use std::{
    io::{Read, Write},
    path::Path,
};

use kairn_platform::Environment;
use kairn_protocol::Digest;
use kairn_storage::{Download, PageFileWriter, PageFiles, Result, Snapshot, SnapshotStore};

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
    let (state, shared_files) = (write_file(&index.to_le_bytes())?, vec![write_file(&[7; 600])?]);
    Ok(Snapshot { index, metadata: vec![index as u8], state, shared_files })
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
    assert_eq!(snapshot.shared_files[0].read_state()?, [7; 600]);
    Ok(snapshot.index)
}

/// Publishes a snapshot with a page for each of `page_ids`. Returns the bytes of its new files.
fn publish_pages(
    store: &SnapshotStore,
    page_ids: &[u16],
    retired_files: &mut Vec<Digest>,
) -> Result<u64> {
    let (index, mut files) =
        store.get_latest().map_or((0, Vec::new()), |it| (it.index, it.shared_files));
    files.retain(|file| !retired_files.contains(&file.get_info().digest));
    let mut writer = PageFileWriter::new(store, PageFiles::open(files)?);
    page_ids.iter().try_for_each(|id| writer.write_page(&build_page(*id)).map(drop))?;
    let pages = writer.finish()?;
    *retired_files = pages.retired_files;
    store.publish(Snapshot { shared_files: pages.files, ..build_snapshot(store, index + 1)? })?;
    Ok(pages.written_bytes)
}

fn build_page(id: u16) -> Vec<u8> {
    id.to_le_bytes().repeat(100)
}

fn check_pages(store: &SnapshotStore, page_ids: &[u16]) -> Result<()> {
    let [files, others] = PageFiles::partition_files(&store.get_latest().unwrap().shared_files)?;
    let pages = PageFiles::open([files, others].concat())?;
    for page in page_ids.iter().map(|id| build_page(*id)) {
        assert_eq!(pages.read_page(Digest(blake3::hash(&page).into()))?, Some(page));
    }
    assert_eq!(pages.read_page(Digest::ZERO)?, None);
    Ok(())
}

#[test]
fn unchanged_pages_are_written_again_only_to_bound_the_files_and_their_unused_bytes() {
    let (store, mut retired_files) = (open_store(&create_environment(0).1).unwrap(), Vec::new());
    let mut publish = |page_ids: Vec<u16>| {
        let written_bytes = publish_pages(&store, &page_ids, &mut retired_files).unwrap();
        check_pages(&store, &page_ids).unwrap();
        (written_bytes / 230, store.get_latest().unwrap().shared_files.len())
    };
    assert_eq!(publish((0..20).collect()), (20, 1));
    assert_eq!(publish((0..20).collect()), (0, 1));
    assert_eq!(publish((2..23).collect()), (3, 2));
    assert_eq!(publish((15..23).collect()), (0, 2));
    assert_eq!(publish((15..23).collect()), (5, 2), "the first file was mostly unused");
    let results: Vec<_> = (24..60).map(|end| publish((15..end).collect())).collect();
    assert_eq!(results.iter().map(|(_, file_count)| *file_count).max(), Some(16));
    assert_eq!(results.iter().filter(|(page_count, _)| *page_count > 1).count(), 2);
    assert_eq!(publish(Vec::new()), (0, 0));
}

#[test]
fn damaged_file_of_pages_never_yields_a_wrong_page() {
    let (disk, environment) = create_environment(0);
    let store = open_store(&environment).unwrap();
    publish_pages(&store, &[1, 2], &mut Vec::new()).unwrap();
    store.remove_unused_files().unwrap();
    flip_bits(&disk, 1, |environment, _, _| {
        let result = open_store(environment).and_then(|store| {
            store.get_latest().unwrap().state.read_state()?;
            check_pages(&store, &[1, 2])
        });
        assert!(result.unwrap_err().is_corrupt());
    });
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
