//! The directory tree of a simulated disk, and its injected faults.

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    path::{Path, PathBuf},
    sync::Arc,
};

use parking_lot::Mutex;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha20Rng;

use super::inode::{Inode, choose_survival_probability};
use crate::file_system::get_parent_directory;

pub(super) type SharedInode = Arc<Mutex<Inode>>;

/// A creation, removal or rename, which reaches the disk atomically.
#[derive(Clone)]
pub(super) struct DirectoryChange {
    pub removed: Option<PathBuf>,
    pub added: Option<(PathBuf, SharedInode)>,
}

impl DirectoryChange {
    fn apply(&self, files: &mut BTreeMap<PathBuf, SharedInode>) {
        if let Some(path) = &self.removed {
            files.remove(path);
        }
        files.extend(self.added.clone());
    }

    /// Returns the directory whose sync makes this change durable.
    fn get_directory(&self) -> &Path {
        let path = self.added.as_ref().map(|(path, _)| path).or(self.removed.as_ref());
        get_parent_directory(path.expect("a change has a path"))
    }
}

#[derive(Clone)]
pub(super) struct Disk {
    pub rng: ChaCha20Rng,
    /// Incremented by each crash. Handles of earlier incarnations fail.
    pub incarnation: u64,
    pub directories: BTreeSet<PathBuf>,
    pub locked_directories: BTreeSet<PathBuf>,
    pub files: BTreeMap<PathBuf, SharedInode>,
    durable_files: BTreeMap<PathBuf, SharedInode>,
    unsynced_changes: Vec<DirectoryChange>,
    pub capacity_bytes: Option<u64>,
    pub operation_count: u64,
    pub max_operation_count: u64,
    pub is_next_sync_failing: bool,
}

pub(super) fn build_error(kind: io::ErrorKind, path: &Path) -> io::Error {
    io::Error::new(kind, format!("{}: {kind}", path.display()))
}

impl Disk {
    pub(super) fn new(seed: u64) -> Self {
        Self {
            rng: ChaCha20Rng::seed_from_u64(seed),
            incarnation: 0,
            directories: ["/", "."].map(PathBuf::from).into(),
            locked_directories: BTreeSet::new(),
            files: BTreeMap::new(),
            durable_files: BTreeMap::new(),
            unsynced_changes: Vec::new(),
            capacity_bytes: None,
            operation_count: 0,
            max_operation_count: u64::MAX,
            is_next_sync_failing: false,
        }
    }

    pub(super) fn get_inode(&self, path: &Path) -> io::Result<SharedInode> {
        self.files.get(path).cloned().ok_or_else(|| build_error(io::ErrorKind::NotFound, path))
    }

    pub(super) fn check_directory(&self, path: &Path) -> io::Result<()> {
        let is_present = self.directories.contains(path);
        is_present.then_some(()).ok_or_else(|| build_error(io::ErrorKind::NotFound, path))
    }

    pub(super) fn compute_used_bytes(&self) -> u64 {
        self.files.values().map(|inode| inode.lock().get_contents().len() as u64).sum()
    }

    pub(super) fn check_capacity(&self, inode: &SharedInode, new_length: u64) -> io::Result<()> {
        let growth = new_length.saturating_sub(inode.lock().get_contents().len() as u64);
        match self.capacity_bytes {
            Some(capacity) if growth > 0 && self.compute_used_bytes() + growth > capacity => {
                Err(io::ErrorKind::StorageFull.into())
            }
            _ => Ok(()),
        }
    }

    pub(super) fn change_directory(&mut self, change: DirectoryChange) -> io::Result<()> {
        self.check_directory(change.get_directory())?;
        change.apply(&mut self.files);
        self.unsynced_changes.push(change);
        Ok(())
    }

    pub(super) fn sync_directory(&mut self, path: &Path) {
        for change in self.unsynced_changes.extract_if(.., |change| change.get_directory() == path)
        {
            change.apply(&mut self.durable_files);
        }
    }

    pub(super) fn remove_directory(&mut self, path: &Path) {
        self.directories.retain(|directory| !directory.starts_with(path));
        self.files.retain(|file, _| !file.starts_with(path));
        self.durable_files.retain(|file, _| !file.starts_with(path));
        self.unsynced_changes.retain(|change| !change.get_directory().starts_with(path));
    }

    pub(super) fn begin_incarnation(&mut self) {
        self.incarnation += 1;
        self.locked_directories.clear();
        self.max_operation_count = u64::MAX;
        self.is_next_sync_failing = false;
    }

    pub(super) fn drop_unsynced_data(&mut self) {
        let probability = choose_survival_probability(&mut self.rng);
        for change in self.unsynced_changes.drain(..) {
            if self.rng.random_bool(probability) {
                change.apply(&mut self.durable_files);
            }
        }
        // A rename that is lost between two that survive leaves two names for one inode.
        for inode in self.durable_files.values_mut() {
            inode.lock().cut_power(&mut self.rng);
            let contents = inode.lock().clone();
            *inode = Arc::new(Mutex::new(contents));
        }
        self.files = self.durable_files.clone();
    }

    /// Returns a copy that shares no inode with `self`.
    pub(super) fn clone_image(&self) -> Self {
        let mut image = self.clone();
        let mut copies = BTreeMap::new();
        let added = image.unsynced_changes.iter_mut().filter_map(|change| change.added.as_mut());
        let named = image.files.values_mut().chain(image.durable_files.values_mut());
        for inode in named.chain(added.map(|(_, inode)| inode)) {
            let copy = copies.entry(Arc::as_ptr(inode));
            let copy = copy.or_insert_with(|| Arc::new(Mutex::new(inode.lock().clone())));
            *inode = Arc::clone(copy);
        }
        image.begin_incarnation();
        image
    }
}
