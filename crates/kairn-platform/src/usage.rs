//! Records once a second where the time of this process and its cores goes, from Linux's `/proc`.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    fs,
    ops::Range,
    sync::Arc,
    time::{Duration, Instant},
};

use kairn_protocol::{Usage, UsageCounters, UsageSample};
use nix::sys::{
    resource::{UsageWho, getrusage},
    time::TimeValLike,
};
use parking_lot::Mutex;

use crate::{Environment, Threading, local_file_system::get_sync_totals};

const SAMPLE_INTERVAL: Duration = Duration::from_secs(1);
/// Every sample is kept for ten minutes, and then one in 30 s for six hours: about 150 KB in all.
const RECENT_SAMPLE_COUNT: usize = 600;
const OLD_SAMPLE_COUNT: usize = 720;
const OLD_SAMPLE_INTERVAL_MS: u64 = 30_000;
const STOLEN_PERIOD_MS: u64 = 10_000;
/// An idle machine counts as having had this demand, so that a few stolen ticks are no large share.
const MIN_DEMAND_US: u64 = 5_000_000;
/// The unit of `/proc/stat`, `USER_HZ`, on every architecture that Kairn builds for.
const TICK_US: u64 = 10_000;

/// The samples of one process, oldest first.
#[derive(Debug, Default)]
pub struct UsageHistory {
    old: VecDeque<UsageSample>,
    recent: VecDeque<UsageSample>,
}

impl UsageHistory {
    /// A sample of another process discards the earlier ones.
    pub fn add_sample(&mut self, sample: UsageSample) {
        match self.get_last_sample() {
            Some(last) if last.start_time_ms != sample.start_time_ms => *self = Self::default(),
            Some(last) if last.time_ms >= sample.time_ms => return,
            _ => {}
        }
        if self.recent.len() == RECENT_SAMPLE_COUNT
            && let Some(oldest) = self.recent.pop_front()
            && self
                .old
                .back()
                .is_none_or(|it| oldest.time_ms - it.time_ms >= OLD_SAMPLE_INTERVAL_MS)
        {
            if self.old.len() == OLD_SAMPLE_COUNT {
                self.old.pop_front();
            }
            self.old.push_back(oldest);
        }
        self.recent.push_back(sample);
    }

    pub fn get_last_sample(&self) -> Option<UsageSample> {
        self.recent.back().copied()
    }

    /// Returns the share of the demand for the cores that the hypervisor withheld in the last seconds.
    pub fn measure_stolen_percent(&self) -> u32 {
        let Some(last) = self.get_last_sample() else { return 0 };
        let start_ms = last.time_ms.saturating_sub(STOLEN_PERIOD_MS);
        self.measure_period(start_ms..last.time_ms).map_or(0, |Usage { counters, .. }| {
            let demand_us = counters.busy_us + counters.interrupt_us + counters.stolen_us;
            (100 * counters.stolen_us / demand_us.max(MIN_DEMAND_US)) as u32
        })
    }

    /// Returns the usage between the two samples that are nearest to the Unix times `period_ms`.
    pub fn measure_period(&self, period_ms: Range<u64>) -> Option<Usage> {
        let find_nearest = |time_ms: u64| {
            self.old.iter().chain(&self.recent).min_by_key(|it| it.time_ms.abs_diff(time_ms))
        };
        let (start, end) = (find_nearest(period_ms.start)?, find_nearest(period_ms.end)?);
        (start.time_ms < end.time_ms).then(|| Usage {
            duration_ms: end.time_ms - start.time_ms,
            core_count: end.core_count,
            counters: end.counters.subtract(&start.counters),
        })
    }
}

impl Environment {
    /// Samples this process on a thread of its own, until the result is dropped. The process's cores
    /// are those of the calling thread. In a simulation the history stays empty.
    pub fn record_usage(&self) -> Arc<Mutex<UsageHistory>> {
        let history = Arc::<Mutex<UsageHistory>>::default();
        if self.threading == Threading::Threads {
            let (weak_history, start_time_ms) = (Arc::downgrade(&history), self.get_time_ms());
            let mut sampler = Sampler::new(start_time_ms);
            let record_samples = move || {
                while let Some(history) = weak_history.upgrade() {
                    let sample = sampler.take_sample();
                    history.lock().add_sample(sample);
                    drop(history);
                    std::thread::sleep(SAMPLE_INTERVAL);
                }
            };
            let builder = std::thread::Builder::new().name("usage".to_owned());
            builder.spawn(record_samples).expect("cannot start a thread");
        }
        history
    }
}

struct Sampler {
    start: Instant,
    start_time_ms: u64,
    counters: UsageCounters,
    /// The last readings by thread and by disk. Either can disappear, so their sums could decrease.
    run_queue_us: BTreeMap<String, u64>,
    disk_busy_us: BTreeMap<String, u64>,
}

fn read_text(path: &str) -> String {
    fs::read_to_string(path).unwrap_or_default()
}

impl Sampler {
    fn new(start_time_ms: u64) -> Self {
        let (counters, run_queue_us, disk_busy_us) = Default::default();
        Self { start: Instant::now(), start_time_ms, counters, run_queue_us, disk_busy_us }
    }

    fn take_sample(&mut self) -> UsageSample {
        let counters = &mut self.counters;
        if let Ok(usage) = getrusage(UsageWho::RUSAGE_SELF) {
            counters.process_user_us = usage.user_time().num_microseconds() as u64;
            counters.process_kernel_us = usage.system_time().num_microseconds() as u64;
        }
        (counters.sync_count, counters.sync_us) = get_sync_totals();
        let threads = read_run_queue_times();
        counters.run_queue_us += iter_increases(&self.run_queue_us, &threads).sum::<u64>();
        let disks = parse_disk_times(&read_text("/proc/diskstats"));
        counters.disk_busy_us += iter_increases(&self.disk_busy_us, &disks).max().unwrap_or(0);
        (self.run_queue_us, self.disk_busy_us) = (threads, disks);
        let cores = parse_allowed_cores(&read_text("/proc/thread-self/status"));
        set_core_times(counters, &read_text("/proc/stat"), &cores);
        UsageSample {
            start_time_ms: self.start_time_ms,
            time_ms: self.start_time_ms + self.start.elapsed().as_millis() as u64,
            core_count: cores.len() as u32,
            counters: *counters,
        }
    }
}

fn iter_increases(
    previous: &BTreeMap<String, u64>,
    current: &BTreeMap<String, u64>,
) -> impl Iterator<Item = u64> {
    current.iter().map(|(name, value)| value.saturating_sub(previous.get(name).map_or(0, |it| *it)))
}

fn read_run_queue_times() -> BTreeMap<String, u64> {
    let threads = fs::read_dir("/proc/self/task").into_iter().flatten().flatten();
    let read_thread = |thread: fs::DirEntry| {
        let text = fs::read_to_string(thread.path().join("schedstat")).ok()?;
        let delay_ns: u64 = text.split_whitespace().nth(1)?.parse().ok()?;
        Some((thread.file_name().into_string().ok()?, delay_ns / 1000))
    };
    threads.filter_map(read_thread).collect()
}

fn parse_disk_times(diskstats: &str) -> BTreeMap<String, u64> {
    let parse_line = |line: &str| {
        let fields = Vec::from_iter(line.split_whitespace());
        Some(((*fields.get(2)?).to_owned(), fields.get(12)?.parse::<u64>().ok()? * 1000))
    };
    diskstats.lines().filter_map(parse_line).collect()
}

fn parse_allowed_cores(status: &str) -> BTreeSet<u32> {
    let list = status.lines().find_map(|line| line.strip_prefix("Cpus_allowed_list:"));
    let parse_range = |text: &str| {
        let (first, last) = text.split_once('-').unwrap_or((text, text));
        Some(first.parse().ok()?..=last.parse().ok()?)
    };
    list.unwrap_or_default().trim().split(',').filter_map(parse_range).flatten().collect()
}

fn set_core_times(counters: &mut UsageCounters, stat: &str, cores: &BTreeSet<u32>) {
    let mut times_us = [0; 8];
    for line in stat.lines() {
        let mut fields = line.split_whitespace();
        let core = fields.next().and_then(|name| name.strip_prefix("cpu")?.parse().ok());
        if core.is_some_and(|core| cores.contains(&core)) {
            for (time_us, field) in times_us.iter_mut().zip(fields) {
                *time_us += field.parse::<u64>().unwrap_or(0) * TICK_US;
            }
        }
    }
    let [user, nice, kernel, idle, io_wait, interrupt, soft_interrupt, stolen] = times_us;
    (counters.busy_us, counters.interrupt_us) = (user + nice + kernel, interrupt + soft_interrupt);
    (counters.stolen_us, counters.io_wait_us, counters.idle_us) = (stolen, io_wait, idle);
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_sample(start_time_ms: u64, second: u64) -> UsageSample {
        let counters = UsageCounters { sync_count: second, ..Default::default() };
        UsageSample { start_time_ms, time_ms: second * 1000, core_count: 1, counters }
    }

    #[test]
    fn core_times_cover_only_the_allowed_cores() {
        let cores = parse_allowed_cores("Name:\tkairn\nCpus_allowed_list:\t0,2-3\n");
        assert_eq!(cores, BTreeSet::from([0, 2, 3]));
        let stat = "cpu  9 9 9 9 9 9 9 9 0 0\ncpu0 1 2 3 4 5 6 7 8 0 0\ncpu1 9 9 9 9 9 9 9 9 0 0\n\
                    cpu2 1 0 0 0 0 0 0 1 0 0\nintr 5 5\n";
        let mut counters = UsageCounters::default();
        set_core_times(&mut counters, stat, &cores);
        let UsageCounters { busy_us, interrupt_us, stolen_us, io_wait_us, idle_us, .. } = counters;
        let ticks = [busy_us, interrupt_us, stolen_us, io_wait_us, idle_us].map(|it| it / TICK_US);
        assert_eq!(ticks, [7, 13, 9, 5, 4]);
    }

    #[test]
    fn disk_time_is_the_tenth_counter() {
        let times = parse_disk_times(" 254 0 vda 1 2 3 4 5 6 7 8 9 10 11\nshort line\n");
        assert_eq!(times, BTreeMap::from([("vda".to_owned(), 10_000)]));
    }

    #[test]
    fn history_is_bounded_and_measures_old_periods_more_coarsely() {
        let mut history = UsageHistory::default();
        (0..30_000).for_each(|second| history.add_sample(create_sample(0, second)));
        assert_eq!(
            history.old.len() + history.recent.len(),
            OLD_SAMPLE_COUNT + RECENT_SAMPLE_COUNT
        );
        let count_syncs = |period| history.measure_period(period).map(|it| it.counters.sync_count);
        assert_eq!(count_syncs(29_900_200..29_911_000), Some(11));
        assert_eq!(count_syncs(15_001_000..15_070_000), Some(60));
        assert_eq!(count_syncs(0..1_000_000), None);
    }

    #[test]
    fn stolen_share_is_of_the_recent_demand() {
        let (mut history, mut counters) = (UsageHistory::default(), UsageCounters::default());
        assert_eq!(history.measure_stolen_percent(), 0);
        let phases = [(1_500_000, 500_000, 25), (2_000_000, 0, 0), (10_000, 10_000, 2)];
        for (phase, (busy_us, stolen_us, expected)) in (0..).zip(phases) {
            for second in 20 * phase..20 * (phase + 1) {
                counters.busy_us += busy_us;
                counters.stolen_us += stolen_us;
                history.add_sample(UsageSample { counters, ..create_sample(0, second) });
            }
            assert_eq!(history.measure_stolen_percent(), expected);
        }
    }

    #[test]
    fn restart_of_the_process_discards_its_samples() {
        let mut history = UsageHistory::default();
        for (start_time_ms, second) in [(0, 1), (0, 2), (2500, 3), (2500, 3), (2500, 4)] {
            history.add_sample(create_sample(start_time_ms, second));
        }
        assert_eq!(history.measure_period(0..9000).map(|it| it.duration_ms), Some(1000));
    }

    #[test]
    #[cfg(target_os = "linux")]
    fn sample_of_this_process_has_its_cores_and_their_time() {
        let sample = Sampler::new(0).take_sample();
        assert!(sample.core_count > 0 && sample.counters.busy_us > 0, "{sample:?}");
    }
}
