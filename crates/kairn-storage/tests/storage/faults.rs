//! Drivers that inject each possible fault into a workload.

use std::path::{Path, PathBuf};

use kairn_platform::{Environment, FileSystem, MemoryFileSystem};
use kairn_storage::Result;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

pub fn create_environment(seed: u64) -> (MemoryFileSystem, Environment) {
    let disk = MemoryFileSystem::new(seed);
    let environment = Environment::in_memory(&disk, seed);
    (disk, environment)
}

/// For each disk operation of `workload`, fails the disk there, crashes, and calls `check` with the
/// model that the workload has built. For odd seeds the process is killed, and power is lost only
/// after `check` has recovered; `check` then runs again.
pub fn crash_at_every_operation<Model: Default>(
    seed_count: u64,
    workload: impl Fn(&Environment, u64, &mut Model) -> Result<()>,
    check: impl Fn(&Environment, &mut Model),
) {
    for seed in 0..seed_count {
        for operation_count in 0.. {
            let disk = MemoryFileSystem::new(seed << 32 | operation_count);
            disk.fail_after(operation_count);
            let mut model = Model::default();
            let result = workload(&Environment::in_memory(&disk, seed), seed, &mut model);
            println!("seed {seed}, crash after {operation_count} operations: {result:?}");
            if let Err(error) = &result {
                assert!(error.to_string().contains("injected"), "{error}");
            }
            if seed % 2 == 1 {
                check(&Environment::in_memory(&disk.kill_process(), !seed), &mut model);
            }
            check(&Environment::in_memory(&disk.cut_power(), seed + 1), &mut model);
            if result.is_ok() {
                break;
            }
        }
    }
}

/// Calls `check` on copies of `disk`, each with one bit flipped at every `stride`-th byte.
pub fn flip_bits(disk: &MemoryFileSystem, stride: usize, check: impl Fn(&Environment, &Path, u64)) {
    for path in disk.list_files() {
        let length = disk.open_file(&path).unwrap().get_length().unwrap();
        for offset in (0..length).step_by(stride) {
            let image = disk.clone_image();
            image.flip_bit(&path, offset * 8 + offset % 8).unwrap();
            println!("flipped a bit at offset {offset} of {}", path.display());
            check(&Environment::in_memory(&image, 0), &path, offset);
        }
    }
}

/// Calls `check` on copies of `disk`, each with one file truncated, overwritten in part, replaced
/// with another file, or removed.
pub fn damage_files(disk: &MemoryFileSystem, seed_count: u64, check: impl Fn(&Environment)) {
    let paths: Vec<PathBuf> = disk.list_files();
    for seed in 0..seed_count {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let image = disk.clone_image();
        let [path, other_path] = [(); 2].map(|()| &paths[rng.random_range(0..paths.len())]);
        let mut contents = image.read_file(path).unwrap().unwrap();
        let offset = rng.random_range(0..=contents.len());
        let end = contents.len().min(offset + rng.random_range(1..64));
        match seed % 5 {
            0 => contents.truncate(offset),
            1 => contents[offset..end].fill_with(|| rng.random()),
            2 => contents[offset..end].fill([0, 0xff][rng.random_range(0..2)]),
            3 => contents = image.read_file(other_path).unwrap().unwrap(),
            _ => contents.clear(),
        }
        if contents.is_empty() {
            image.remove_file(path).unwrap();
        } else {
            image.replace_file(path, &contents).unwrap();
        }
        println!("seed {seed} damaged {}", path.display());
        check(&Environment::in_memory(&image, seed));
    }
}
