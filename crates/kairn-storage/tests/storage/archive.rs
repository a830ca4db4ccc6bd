//! An archive that is unmounted, foreign, exchanged or hung.

use std::{
    io,
    path::Path,
    sync::{Arc, RwLock, mpsc},
    time::Duration,
};

use kairn_platform::{DiskSpace, Environment, File, FileSystem, MemoryFileSystem, Threading};
use kairn_protocol::BatchId;
use kairn_storage::{History, HistoryHandle, HistoryOptions, StorageError};

use crate::{faults::create_environment, history::*};

const ARCHIVE: &str = "/archive";

/// Stands for a mount or an unmount.
fn move_files(disk: &MemoryFileSystem, source: &str, target: &str) {
    let (source, target) = (Path::new(source), Path::new(target));
    disk.create_directory(target).unwrap();
    for name in disk.list_directory(source).unwrap() {
        disk.rename_file(&source.join(&name), &target.join(&name)).unwrap();
    }
}

/// Returns a disk with batches 1 and 2 in the archive, and 3 and 4 in the history directory.
fn create_archive() -> (MemoryFileSystem, Environment) {
    let (disk, environment) = create_environment(0);
    assert_eq!(create_history(&environment, 4).get_handle().archive_chunks(BatchId(2)).unwrap(), 2);
    (disk, environment)
}

/// Leaves the files that release 0.5.0 writes.
fn remove_markers(disk: &MemoryFileSystem) {
    for path in ["/archive/owner", "/history.archive-id", "/history.records"] {
        disk.remove_file(Path::new(path)).unwrap();
    }
}

fn open_with(environment: &Environment, batch: u64, options: HistoryOptions) -> History {
    History::open(environment, Path::new("/history"), options, BatchId(batch), batch * 10).unwrap()
}

fn build_options(archive_directory: &str) -> HistoryOptions {
    HistoryOptions { archive_directory: Some(archive_directory.into()), ..Default::default() }
}

fn check_refused(handle: &HistoryHandle) {
    for error in [handle.check_archive().err(), handle.archive_chunks(BatchId(4)).err()] {
        assert!(matches!(error, Some(StorageError::UnknownArchive { .. })), "{error:?}");
    }
}

#[tokio::test]
async fn no_chunk_moves_to_an_unmounted_archive() {
    let source = create_history(&create_environment(1).1, 4).get_handle();
    for (is_release_0_5, has_mount_point) in
        [(false, false), (false, true), (true, false), (true, true)]
    {
        let (disk, environment) = create_archive();
        if is_release_0_5 {
            remove_markers(&disk);
        }
        move_files(&disk, ARCHIVE, "/volume");
        if !has_mount_point {
            disk.remove_directory(Path::new(ARCHIVE)).unwrap();
        }
        let handle = open_history(&environment, 4).unwrap().get_handle();
        verify_candidates(&handle, &source).unwrap();
        check_refused(&handle);
        assert_eq!(list_missing_chunks(&handle), [1, 2].map(BatchId));
        assert!(disk.list_files().iter().all(|path| !path.starts_with(ARCHIVE)));

        move_files(&disk, "/volume", ARCHIVE);
        handle.check_archive().unwrap();
        check_files(&handle);
        verify_candidates(&handle, &source).unwrap();
        assert_eq!(handle.archive_chunks(BatchId(4)).unwrap(), 2);
        check_streams(&handle, 0, 500).unwrap();
    }
}

#[tokio::test]
async fn first_archive_is_not_created_in_an_empty_mount_point() {
    let (disk, environment) = create_environment(0);
    disk.create_directory(Path::new("/mount")).unwrap();
    let mut history = open_with(&environment, 0, build_options("/mount/replica-1"));
    append_through(&mut history, 40).unwrap();
    history.get_handle().sync().unwrap();
    check_refused(&history.get_handle());
    disk.create_directory(Path::new("/mount/replica-1")).unwrap();
    history.get_handle().check_archive().unwrap();
}

#[tokio::test]
async fn archive_of_another_node_is_neither_read_nor_changed() {
    let (disk, environment) = create_archive();
    let options = HistoryOptions { archive_owner: "other".to_owned(), ..build_options(ARCHIVE) };
    let (expected_files, handle) =
        (disk.list_files(), open_with(&environment, 4, options).get_handle());
    check_refused(&handle);
    assert_eq!(list_missing_chunks(&handle), [1, 2].map(BatchId));
    assert_eq!(disk.list_files(), expected_files);
}

#[tokio::test]
async fn chunks_of_an_exchanged_archive_do_not_count_until_they_are_verified() {
    let (disk, _) = create_archive();
    let source = create_history(&create_environment(1).1, 4).get_handle();
    disk.remove_file(Path::new("/archive/owner")).unwrap();
    let handle = open_history(&Environment::in_memory(&disk, 2), 4).unwrap().get_handle();
    assert_eq!(list_missing_chunks(&handle), [1, 2].map(BatchId));
    verify_candidates(&handle, &source).unwrap();
    check_streams(&handle, 0, 500).unwrap();
}

/// Blocks each call below `/archive` while `gate` is locked for writing.
struct HangingFileSystem {
    disk: MemoryFileSystem,
    gate: Arc<RwLock<()>>,
}

impl HangingFileSystem {
    fn wait_for_disk(&self, path: &Path) -> &MemoryFileSystem {
        if path.starts_with(ARCHIVE) {
            drop(self.gate.read());
        }
        &self.disk
    }
}

impl FileSystem for HangingFileSystem {
    fn create_file(&self, path: &Path) -> io::Result<Arc<dyn File>> {
        self.wait_for_disk(path).create_file(path)
    }
    fn open_file(&self, path: &Path) -> io::Result<Arc<dyn File>> {
        self.wait_for_disk(path).open_file(path)
    }
    fn remove_file(&self, path: &Path) -> io::Result<()> {
        self.wait_for_disk(path).remove_file(path)
    }
    fn create_directory(&self, path: &Path) -> io::Result<()> {
        self.wait_for_disk(path).create_directory(path)
    }
    fn remove_directory(&self, path: &Path) -> io::Result<()> {
        self.wait_for_disk(path).remove_directory(path)
    }
    fn list_directory(&self, path: &Path) -> io::Result<Vec<String>> {
        self.wait_for_disk(path).list_directory(path)
    }
    fn sync_directory(&self, path: &Path) -> io::Result<()> {
        self.wait_for_disk(path).sync_directory(path)
    }
    fn get_disk_space(&self, path: &Path) -> io::Result<DiskSpace> {
        self.wait_for_disk(path).get_disk_space(path)
    }
    fn lock_directory(&self, path: &Path) -> io::Result<Box<dyn Send + Sync>> {
        self.wait_for_disk(path).lock_directory(path)
    }
    fn rename_file(&self, from: &Path, to: &Path) -> io::Result<()> {
        self.wait_for_disk(from).rename_file(from, to)
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn hung_archive_blocks_only_the_thread_that_moves_chunks() {
    let ((disk, mut environment), gate) = (create_archive(), Arc::new(RwLock::new(())));
    environment.file_system = Arc::new(HangingFileSystem { disk, gate: gate.clone() });
    environment.threading = Threading::Threads;
    let options =
        HistoryOptions { archive_timeout: Duration::from_secs(2), ..build_options(ARCHIVE) };
    let mut history = open_with(&environment, 4, options.clone());
    let handle = history.get_handle();
    let wait_for_archive = || {
        while handle.check_archive().is_err() {
            std::thread::sleep(Duration::from_millis(10));
        }
        check_files(&handle);
    };
    wait_for_archive();
    std::thread::scope(|scope| {
        // The hang ends by itself, so that a caller without a timeout fails the test.
        let ((hang, end_receiver), (start_sender, start_receiver)) =
            (mpsc::channel::<()>(), mpsc::channel());
        let gate = &gate;
        scope.spawn(move || {
            let _guard = gate.write().unwrap();
            start_sender.send(()).unwrap();
            end_receiver.recv_timeout(Duration::from_secs(120))
        });
        start_receiver.recv().unwrap();
        scope.spawn(|| handle.archive_chunks(BatchId(3)));
        assert!(handle.read(STREAMS[0], 0, 100).is_err());
        assert!(handle.check_archive().unwrap_err().to_string().contains("has not answered"));
        assert_eq!(list_missing_chunks(&handle), [1, 2].map(BatchId));
        check_streams(&handle, 20, 500).unwrap();
        history.reset(BatchId(4), 40).unwrap();
        let restarted = open_with(&environment, 4, options).get_handle();
        assert_eq!(list_missing_chunks(&restarted), [1, 2].map(BatchId));
        drop(hang);
    });
    wait_for_archive();
    assert_eq!(list_missing_chunks(&handle), []);
}
