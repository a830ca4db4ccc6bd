//! One file's contents, as the page cache and as the disk hold them.

use rand::RngExt;
use rand_chacha::ChaCha20Rng;

/// The unit that a disk writes atomically.
const SECTOR_BYTES: usize = 512;

#[derive(Clone)]
enum Change {
    Write { offset: usize, bytes: Vec<u8> },
    SetLength(usize),
}

#[derive(Clone, Default)]
pub(super) struct Inode {
    cached: Vec<u8>,
    durable: Vec<u8>,
    unsynced_changes: Vec<Change>,
}

fn write_bytes(contents: &mut Vec<u8>, offset: usize, bytes: &[u8]) {
    let end = offset + bytes.len();
    if contents.len() < end {
        contents.resize(end, 0);
    }
    contents[offset..end].copy_from_slice(bytes);
}

impl Inode {
    pub(super) fn get_contents(&self) -> &[u8] {
        &self.cached
    }

    pub(super) fn write(&mut self, offset: usize, bytes: &[u8]) {
        write_bytes(&mut self.cached, offset, bytes);
        self.unsynced_changes.push(Change::Write { offset, bytes: bytes.to_vec() });
    }

    pub(super) fn set_length(&mut self, length: usize) {
        self.cached.resize(length, 0);
        self.unsynced_changes.push(Change::SetLength(length));
    }

    pub(super) fn sync(&mut self) {
        self.persist_changes(|| true);
    }

    /// Persists a random part of the unsynced sectors. As on Linux after a failed sync, the others
    /// stay readable, and no later sync writes them.
    pub(super) fn sync_partially(&mut self, rng: &mut ChaCha20Rng) {
        let probability = choose_survival_probability(rng);
        self.persist_changes(|| rng.random_bool(probability));
    }

    pub(super) fn cut_power(&mut self, rng: &mut ChaCha20Rng) {
        self.sync_partially(rng);
        self.cached.clone_from(&self.durable);
    }

    /// Returns false if `bit_index` is beyond the end of the file.
    pub(super) fn flip_bit(&mut self, bit_index: u64) -> bool {
        let offset = (bit_index / 8) as usize;
        for contents in [&mut self.cached, &mut self.durable] {
            if let Some(byte) = contents.get_mut(offset) {
                *byte ^= 1 << (bit_index % 8);
            }
        }
        offset < self.cached.len()
    }

    fn persist_changes(&mut self, mut is_persisted: impl FnMut() -> bool) {
        for change in self.unsynced_changes.drain(..) {
            match change {
                Change::SetLength(length) if is_persisted() => self.durable.resize(length, 0),
                Change::SetLength(_) => {}
                Change::Write { mut offset, bytes } => {
                    let head_length = bytes.len().min(SECTOR_BYTES - offset % SECTOR_BYTES);
                    let (head, tail) = bytes.split_at(head_length);
                    for sector in std::iter::once(head).chain(tail.chunks(SECTOR_BYTES)) {
                        if is_persisted() {
                            write_bytes(&mut self.durable, offset, sector);
                        }
                        offset += sector.len();
                    }
                }
            }
        }
    }
}

/// Returns the probability that one unsynced change survives: none, some, most or all of them.
pub(super) fn choose_survival_probability(rng: &mut ChaCha20Rng) -> f64 {
    [0.0, 0.0, 0.5, 0.9, 1.0][rng.random_range(0..5)]
}
