//! Gives each replica cores of its own, and the load driver the rest.

use std::io;

use anyhow::{Result, ensure};

/// Sets of core numbers. An empty set means that nothing is pinned.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct CoreAssignment {
    replicas: Vec<Vec<usize>>,
    pub driver: Vec<usize>,
    /// Whether there were too few cores to keep the replicas and the driver apart.
    pub is_overlapping: bool,
}

impl CoreAssignment {
    /// Divides the cores that this process may use.
    pub fn new(replica_count: usize, cores_per_replica: Option<usize>) -> Result<Self> {
        match cores_per_replica {
            Some(count) => Self::divide_cores(&list_allowed_cores()?, replica_count, count),
            None => Ok(Self::default()),
        }
    }

    fn divide_cores(
        cores: &[usize],
        replica_count: usize,
        cores_per_replica: usize,
    ) -> Result<Self> {
        ensure!(cores_per_replica > 0, "the number of cores per replica must be at least 1");
        let cores_per_replica = cores_per_replica.min(cores.len());
        let mut next_cores = cores.iter().copied().cycle();
        let replicas = (0..replica_count)
            .map(|_| next_cores.by_ref().take(cores_per_replica).collect())
            .collect();
        let driver = cores.get(replica_count * cores_per_replica..).unwrap_or_default().to_vec();
        Ok(Self { replicas, is_overlapping: driver.is_empty(), driver })
    }

    pub fn get_replica_cores(&self, index: usize) -> &[usize] {
        self.replicas.get(index).map_or(&[], Vec::as_slice)
    }
}

#[cfg(target_os = "linux")]
fn list_allowed_cores() -> Result<Vec<usize>> {
    let allowed = rustix::thread::sched_getaffinity(None)?;
    Ok((0..rustix::thread::CpuSet::MAX_CPU).filter(|core| allowed.is_set(*core)).collect())
}

#[cfg(not(target_os = "linux"))]
fn list_allowed_cores() -> Result<Vec<usize>> {
    anyhow::bail!("pinning replicas to cores needs Linux")
}

/// Restricts the calling thread, and those that it starts, to `cores`. It does not allocate.
pub fn pin_thread(cores: &[usize]) -> io::Result<()> {
    #[cfg(target_os = "linux")]
    if !cores.is_empty() {
        let mut set = rustix::thread::CpuSet::new();
        cores.iter().for_each(|core| set.set(*core));
        rustix::thread::sched_setaffinity(None, &set)?;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn driver_gets_the_cores_that_no_replica_has() {
        let assignment = CoreAssignment::divide_cores(&[2, 3, 4, 5, 6], 2, 2).unwrap();
        assert_eq!(assignment.replicas, [[2, 3], [4, 5]]);
        assert_eq!((assignment.driver, assignment.is_overlapping), (vec![6], false));
    }

    #[test]
    fn replicas_share_cores_on_a_small_machine() {
        let assignment = CoreAssignment::divide_cores(&[0, 1], 3, 1).unwrap();
        assert_eq!(assignment.replicas, [[0], [1], [0]]);
        assert!(assignment.is_overlapping);
    }
}
