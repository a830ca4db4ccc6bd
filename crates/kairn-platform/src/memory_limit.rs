//! The memory that Linux lets this process use.

use std::path::Path;

/// Returns the lowest of the machine's memory and the limits of the process's control groups.
pub(crate) fn read_memory_limit(read_file: impl Fn(&Path) -> Option<String>) -> Option<u64> {
    let read_field = |path: &str, prefix: &str| {
        let contents = read_file(Path::new(path))?;
        Some(contents.lines().find_map(|line| line.strip_prefix(prefix))?.trim().to_owned())
    };
    let total_kib: u64 =
        read_field("/proc/meminfo", "MemTotal:")?.strip_suffix(" kB")?.parse().ok()?;
    let group = read_field("/proc/self/cgroup", "0::/").unwrap_or_default();
    let group_limits = Path::new(&group).ancestors().filter_map(|group| {
        read_file(&Path::new("/sys/fs/cgroup").join(group).join("memory.max"))?.trim().parse().ok()
    });
    Some(group_limits.fold(total_kib * 1024, u64::min))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn parent_group_limits_the_process() {
        let files = [
            ("/proc/meminfo", "MemTotal:   8000 kB\nMemFree: 1 kB\n"),
            ("/proc/self/cgroup", "0::/system.slice/kairn.service\n"),
            ("/sys/fs/cgroup/system.slice/kairn.service/memory.max", "max\n"),
            ("/sys/fs/cgroup/system.slice/memory.max", "4096\n"),
        ];
        let limits = [0, 3, 4].map(|file_count| {
            read_memory_limit(|path| {
                let file = files[..file_count].iter().find(|(name, _)| path == Path::new(name));
                file.map(|(_, contents)| contents.to_string())
            })
        });
        assert_eq!(limits, [None, Some(8_192_000), Some(4096)]);
    }
}
