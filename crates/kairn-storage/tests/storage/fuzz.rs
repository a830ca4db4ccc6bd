//! Files whose checksums are valid but whose contents are not, as a faulty peer could send them.
//! Each reader must return an error or a value, and never panic or allocate without bound.

use std::{io::Write, path::Path};

use kairn_platform::{Environment, FileSystem, MemoryFileSystem};
use kairn_protocol::BatchId;
use kairn_storage::{Chunk, Manifest, Result, TradeIndex};
use rand::{RngExt, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::{faults::create_environment, history, log, snapshot, trade_index};

const SEED_COUNT: u64 = 3000;
/// The magic and the version.
const PREFIX_BYTES: usize = 12;
const CHECKSUM_BYTES: usize = 8;

/// Changes the payload of the `envelope`, and corrects its checksum.
fn mutate_envelope(envelope: &mut [u8], rng: &mut ChaCha8Rng) {
    let (body, checksum) = envelope.split_last_chunk_mut::<CHECKSUM_BYTES>().unwrap();
    let payload = &mut body[PREFIX_BYTES..];
    let start = rng.random_range(0..payload.len());
    match rng.random_range(0..3) {
        0 => payload[start] ^= 1 << rng.random_range(0..8),
        1 => payload[start] = rng.random(),
        _ => {
            let value = *[0, 1, 1 << 31, 1 << 63, u64::MAX - 1, u64::MAX].choose(rng).unwrap();
            let word = payload[start / 8 * 8..].iter_mut();
            word.zip(u64::to_le_bytes(value)).for_each(|(byte, new_byte)| *byte = new_byte);
        }
    }
    *checksum = xxh3_64(body).to_le_bytes();
}

/// Returns the first envelope from `start`: the shortest range that ends with its own checksum.
fn find_envelope(contents: &mut [u8], start: usize) -> Option<&mut [u8]> {
    let bytes = &mut contents[start..];
    let end = (PREFIX_BYTES + 1..=bytes.len().checked_sub(CHECKSUM_BYTES)?)
        .find(|end| bytes[*end..][..CHECKSUM_BYTES] == xxh3_64(&bytes[..*end]).to_le_bytes())?;
    Some(&mut bytes[..end + CHECKSUM_BYTES])
}

/// Calls `read` on copies of `disk`, each with one envelope changed. Some must be refused.
fn fuzz_envelopes(disk: &MemoryFileSystem, read: impl Fn(&Environment) -> Result<()>) {
    read(&Environment::in_memory(&disk.clone_image(), 0)).unwrap();
    let mut envelopes = Vec::new();
    for path in disk.list_files() {
        let mut contents = disk.read_file(&path).unwrap().unwrap();
        let starts: Vec<_> = memchr::memmem::find_iter(&contents, b"KAIRN").collect();
        for start in starts {
            if find_envelope(&mut contents, start).is_some() {
                envelopes.push((path.clone(), start));
            }
        }
    }
    let mut error_count = 0;
    for seed in 0..SEED_COUNT {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let (image, (path, start)) = (disk.clone_image(), envelopes.choose(&mut rng).unwrap());
        let mut contents = image.read_file(path).unwrap().unwrap();
        mutate_envelope(find_envelope(&mut contents, *start).unwrap(), &mut rng);
        image.replace_file(path, &contents).unwrap();
        println!("seed {seed} changed the envelope at offset {start} of {}", path.display());
        error_count += u64::from(read(&Environment::in_memory(&image, seed)).is_err());
    }
    assert!(error_count > SEED_COUNT / 10, "only {error_count} files were refused");
}

#[test]
fn log_survives_malformed_headers() {
    let (disk, environment) = create_environment(0);
    let log = log::open_log(&environment).unwrap();
    log::append_synced(&log, 5);
    fuzz_envelopes(&disk, |environment| {
        let log = log::open_log(environment)?;
        log::read_all(&log)?;
        log.append(log.get_range().end, &[b"record"])
    });
}

#[tokio::test]
async fn history_survives_malformed_headers_and_block_indexes() {
    let (disk, environment) = create_environment(0);
    let mut writer = history::open_history(&environment, 0).unwrap();
    history::append_through(&mut writer, 30).unwrap();
    writer.get_handle().sync().unwrap();
    fuzz_envelopes(&disk, |environment| {
        let handle = history::open_history(environment, 3)?.get_handle();
        for (stream, cursor) in history::STREAMS.into_iter().zip([0, 9, 15, 29]) {
            let _ = handle.read(stream, cursor, 100);
        }
        for batch_id in [1, 2, 3].map(BatchId) {
            let chunk = Chunk::open(environment, Path::new("/history"), batch_id)?;
            for stream in chunk.list_streams() {
                chunk.read(stream, 0, usize::MAX)?;
            }
            handle.verify_chunk(batch_id)?;
        }
        Ok(())
    });
}

#[tokio::test]
async fn trade_index_survives_malformed_manifests_and_headers() {
    let (disk, environment) = create_environment(0);
    let (store, mut index, _) = trade_index::open_latest(&environment).unwrap();
    trade_index::insert_trades(&mut index, 0..300).unwrap();
    trade_index::publish_checkpoint(&store, index.checkpoint(), 300).unwrap();
    fuzz_envelopes(&disk, |environment| read_index(trade_index::open_latest(environment)?.1));
}

/// The summary of a run of format 2 gives its block boundaries and the widths of its rows' fields.
#[tokio::test]
async fn trade_index_survives_malformed_run_summaries() {
    const HEADER_BYTES: usize = PREFIX_BYTES + 5 * 8 + CHECKSUM_BYTES;
    // Two boundaries, 64 fingerprints and the row format.
    const SUMMARY_BYTES: usize = 2 * 4 + 64 * 3 + 10;
    let (disk, environment) = create_environment(0);
    let (store, mut index, _) = trade_index::open_latest(&environment).unwrap();
    trade_index::insert_trades(&mut index, 0..64).unwrap();
    trade_index::publish_checkpoint(&store, index.checkpoint(), 64).unwrap();
    let read_file = |path: &Path| disk.read_file(path).unwrap().unwrap();
    let path = disk.list_files().into_iter().find(|it| read_file(it).starts_with(b"KAIRNIDX"));
    let (path, mut error_count) = (path.unwrap(), 0);
    let original = read_file(&path);
    let salt = u64::from_le_bytes(*original[PREFIX_BYTES + 8..].first_chunk().unwrap());
    let values = [0, 1, 16, 17, 56, 57, 64, 65, u8::MAX];
    for (offset, value) in (0..SUMMARY_BYTES).flat_map(|it| values.map(|value| (it, value))) {
        let (image, mut contents) = (disk.clone_image(), original.clone());
        let (summary, remainder) = contents[HEADER_BYTES..].split_at_mut(SUMMARY_BYTES);
        summary[offset] = value;
        let checksum = xxh3_64_with_seed(summary, salt ^ HEADER_BYTES as u64);
        remainder[..CHECKSUM_BYTES].copy_from_slice(&checksum.to_le_bytes());
        image.replace_file(&path, &contents).unwrap();
        let result = trade_index::open_latest(&Environment::in_memory(&image, 0))
            .and_then(|(_store, index, _)| read_index(index));
        assert!(result.is_ok() || contents != original, "the test's checksum is wrong: {result:?}");
        error_count += usize::from(result.is_err());
    }
    assert!(error_count > SUMMARY_BYTES * values.len() / 2, "only {error_count} were refused");
}

fn read_index(mut index: TradeIndex) -> Result<()> {
    let keys: Vec<_> = (0..400).map(trade_index::build_trade).map(|it| (it.0, it.1)).collect();
    index.lookup(&keys)?;
    index.compute_checksums()?;
    trade_index::insert_trades(&mut index, 400..500)
}

#[test]
fn download_refuses_a_manifest_whose_lengths_are_wrong() {
    let source = snapshot::open_store(&create_environment(0).1).unwrap();
    let mut writer = source.create_state_file().unwrap();
    writer.write_all(&[7; 600]).unwrap();
    let file = writer.finish().unwrap();
    for length in [0, 1, 250, file.get_info().length - 1] {
        let state = kairn_storage::FileInfo { length, ..file.get_info() };
        let manifest = Manifest { index: 1, metadata: Vec::new(), state, shared_files: Vec::new() };
        let target = snapshot::open_store(&create_environment(1).1).unwrap();
        let result = target.begin_download(manifest).and_then(|mut download| {
            snapshot::run_download(&source, &mut download)?;
            download.finish()
        });
        assert!(result.is_err(), "length {length} was accepted");
    }
}
