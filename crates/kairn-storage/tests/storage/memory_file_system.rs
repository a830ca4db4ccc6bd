//! The other tests prove something only if the simulated disk really loses data.

use std::{collections::BTreeSet, io::ErrorKind, path::Path};

use kairn_platform::{FileSystem, MemoryFileSystem};

fn write_then_cut_power(seed: u64, is_file_synced: bool, is_name_synced: bool) -> Option<Vec<u8>> {
    let disk = MemoryFileSystem::new(seed);
    let file = disk.create_file(Path::new("/file")).unwrap();
    file.write_all_at(&[1; 1024], 0).unwrap();
    if is_file_synced {
        file.sync_data().unwrap();
    }
    if is_name_synced {
        disk.sync_directory(Path::new("/")).unwrap();
    }
    let restarted = disk.cut_power();
    assert!(file.get_length().is_err());
    restarted.read_file(Path::new("/file")).unwrap()
}

#[test]
fn power_loss_drops_and_tears_only_unsynced_data() {
    let collect_outcomes = |is_file_synced, is_name_synced| -> BTreeSet<_> {
        (0..200).map(|seed| write_then_cut_power(seed, is_file_synced, is_name_synced)).collect()
    };
    let complete = Some(vec![1; 1024]);
    assert_eq!(collect_outcomes(true, true), [complete.clone()].into());
    assert_eq!(collect_outcomes(true, false), [None, complete.clone()].into());
    let reordered = [[0; 512], [1; 512]].concat();
    let expected = [Some(vec![]), Some(vec![1; 512]), Some(reordered), complete];
    assert_eq!(collect_outcomes(false, true), expected.into());
}

#[test]
fn image_is_independent_and_capacity_and_locks_are_enforced() {
    let (disk, path) = (MemoryFileSystem::new(0), Path::new("/file"));
    let file = disk.create_file(path).unwrap();
    file.write_all_at(b"old", 0).unwrap();
    let image = disk.clone_image();
    disk.set_capacity(3);
    file.write_all_at(b"new", 0).unwrap();
    assert_eq!(file.write_all_at(b"!", 3).unwrap_err().kind(), ErrorKind::StorageFull);
    assert_eq!(image.read_file(path).unwrap().unwrap(), b"old");

    let _lock = disk.lock_directory(Path::new("/")).unwrap();
    assert!(disk.lock_directory(Path::new("/")).is_err());
    assert!(disk.kill_process().lock_directory(Path::new("/")).is_ok());
}
