//! What the floor's nodes measured, and the merged report.

use std::{
    fmt, fs,
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use hdrhistogram::Histogram;
use kairn_protocol::{Digest, MemberId};
use serde::{Deserialize, Serialize};

use crate::{DEALER, Percentiles, files::find_files};

const SAMPLES_PREFIX: &str = "floor-";

/// `(microseconds, count)` pairs.
type Buckets = Vec<(u64, u64)>;

/// A histogram that rounds up by less than 1%.
pub(super) struct Durations(Histogram<u64>);

impl Default for Durations {
    fn default() -> Self {
        Self(Histogram::new(2).expect("2 significant digits are valid"))
    }
}

impl Durations {
    pub fn record(&mut self, duration: Duration) {
        self.0 += duration.as_micros() as u64;
    }

    pub fn list_buckets(&self) -> Buckets {
        self.0.iter_recorded().map(|it| (it.value_iterated_to(), it.count_at_value())).collect()
    }
}

#[derive(Serialize, Deserialize)]
pub(super) struct MemberSamples {
    pub member: MemberId,
    pub run_id: u64,
    pub plan_digest: Digest,
    /// The number of members in the plan.
    pub member_count: usize,
    pub sent_bytes: u64,
    pub ack_us: Buckets,
    pub send_delay_us: Buckets,
}

#[derive(Serialize, Deserialize)]
struct ReplicaSamples {
    run_id: u64,
    sync_us: Buckets,
}

/// The measurements of any number of nodes.
#[derive(Default, Serialize, Deserialize)]
pub struct FloorSamples {
    members: Vec<MemberSamples>,
    replicas: Vec<ReplicaSamples>,
}

#[derive(Debug, Serialize)]
pub struct FloorReport {
    /// From a submission's scheduled time to its acknowledgement at the member.
    pub ack_ms: Percentiles,
    pub dealer_ack_ms: Percentiles,
    /// The part of `ack_ms` before the member's thread took the submission.
    pub send_delay_ms: Percentiles,
    /// One sample for each write and fdatasync of the `replica_count` replicas that were merged.
    pub sync_ms: Option<Percentiles>,
    pub submission_count: u64,
    pub sent_bytes: u64,
    pub member_count: usize,
    pub replica_count: usize,
}

impl FloorSamples {
    pub(super) fn from_members(members: Vec<MemberSamples>) -> Self {
        Self { members, replicas: Vec::new() }
    }

    pub(super) fn from_sync_times(run_id: u64, sync_times: &Durations) -> Self {
        let replica = ReplicaSamples { run_id, sync_us: sync_times.list_buckets() };
        Self { members: Vec::new(), replicas: vec![replica] }
    }

    pub(super) fn append(&mut self, other: Self) {
        self.members.extend(other.members);
        self.replicas.extend(other.replicas);
    }

    /// Returns whether it has as many members as their plan.
    pub fn is_complete(&self) -> bool {
        self.members.first().is_some_and(|first| first.member_count == self.members.len())
    }

    /// Writes a new file in `directory`, which [`merge_floor_samples`] finds.
    pub fn save(&self, directory: &Path) -> Result<PathBuf> {
        let path = directory.join(format!("{SAMPLES_PREFIX}{:016x}.json", rand::random::<u64>()));
        fs::write(&path, serde_json::to_vec(self)?)
            .with_context(|| format!("cannot write {}", path.display()))?;
        Ok(path)
    }

    /// Fails unless it has every member exactly once, all from one run and plan.
    pub fn build_report(mut self) -> Result<FloorReport> {
        self.members.sort_by_key(|samples| samples.member);
        let Self { members, replicas } = &self;
        let first = members.first().context("there are no samples of any member")?;
        let mut run_ids =
            members.iter().map(|it| it.run_id).chain(replicas.iter().map(|it| it.run_id));
        ensure!(run_ids.all(|id| id == first.run_id), "the samples are from different runs");
        ensure!(
            members.iter().all(|samples| samples.plan_digest == first.plan_digest),
            "the members followed different plans"
        );
        for index in 0..first.member_count.max(members.len()) {
            let samples = members.get(index).filter(|it| it.member.to_index() <= index);
            let member = samples.with_context(|| format!("member {index} has no samples"))?.member;
            ensure!(member.to_index() == index, "member {member} has samples in two files");
        }
        let merge = |buckets: &mut dyn Iterator<Item = &Buckets>| {
            Percentiles::from_samples(buckets.flatten().copied())
        };
        Ok(FloorReport {
            ack_ms: merge(&mut members.iter().map(|it| &it.ack_us)),
            dealer_ack_ms: merge(&mut [&members[DEALER.to_index()].ack_us].into_iter()),
            send_delay_ms: merge(&mut members.iter().map(|it| &it.send_delay_us)),
            sync_ms: (!replicas.is_empty())
                .then(|| merge(&mut replicas.iter().map(|it| &it.sync_us))),
            submission_count: members.iter().flat_map(|it| &it.ack_us).map(|it| it.1).sum(),
            sent_bytes: members.iter().map(|it| it.sent_bytes).sum(),
            member_count: members.len(),
            replica_count: replicas.len(),
        })
    }
}

impl fmt::Display for FloorReport {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let (count, Percentiles { p50, p99, max }) = (self.submission_count, self.ack_ms);
        write!(formatter, "floor of {count} submissions: p50 {p50} ms, p99 {p99} ms, max {max} ms")
    }
}

/// Merges the files of [`FloorSamples::save`] below `directory`, at any depth.
pub fn merge_floor_samples(directory: &Path) -> Result<FloorReport> {
    let mut samples = FloorSamples::default();
    for path in find_files(directory, SAMPLES_PREFIX, ".json")? {
        let read_file = || anyhow::Ok(serde_json::from_slice(&fs::read(&path)?)?);
        samples.append(read_file().with_context(|| format!("cannot read {}", path.display()))?);
    }
    samples.build_report().with_context(|| format!("cannot merge {}", directory.display()))
}
