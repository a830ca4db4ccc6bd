//! How each kind of node spent the time of the load.

use kairn_protocol::{Principal, Usage};

use super::{
    RunTimings,
    table::{ABSENT, format_share, format_table},
};
use crate::DEALER;

/// The first seven are shares of the time of a process's cores, and the others of the elapsed time.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(super) struct Shares {
    pub computing: f64,
    pub kernel: f64,
    pub interrupts: f64,
    pub other_processes: f64,
    pub stolen: f64,
    pub io_wait: f64,
    pub idle: f64,
    pub sync: f64,
    pub disk_busy: f64,
    pub run_queue: f64,
}

impl Shares {
    /// Returns `None` if the system has no counters of its cores.
    pub fn from_usage(Usage { counters, duration_ms, .. }: &Usage) -> Option<Self> {
        let process_us = counters.process_user_us + counters.process_kernel_us;
        // The cores are sampled at each timer tick, and so can show less than the process's exact time.
        let busy_us = counters.busy_us.max(process_us);
        let core_us = busy_us
            + counters.interrupt_us
            + counters.stolen_us
            + counters.io_wait_us
            + counters.idle_us;
        let of_cores = |time_us: u64| time_us as f64 / core_us as f64;
        let of_period = |time_us: u64| time_us as f64 / 1000.0 / *duration_ms as f64;
        (counters.busy_us + counters.idle_us > 0).then(|| Self {
            computing: of_cores(counters.process_user_us),
            kernel: of_cores(counters.process_kernel_us),
            interrupts: of_cores(counters.interrupt_us),
            other_processes: of_cores(busy_us - process_us),
            stolen: of_cores(counters.stolen_us),
            io_wait: of_cores(counters.io_wait_us),
            idle: of_cores(counters.idle_us),
            sync: of_period(counters.sync_us),
            disk_busy: of_period(counters.disk_busy_us),
            run_queue: of_period(counters.run_queue_us),
        })
    }

    fn compute_busy(&self) -> f64 {
        1.0 - self.idle - self.io_wait
    }
}

fn create_row(name: String, usage: Option<Usage>) -> Vec<String> {
    let Some((usage, it)) = usage.and_then(|usage| Some((usage, Shares::from_usage(&usage)?)))
    else {
        return [name].into_iter().chain(std::iter::repeat_n(ABSENT.to_owned(), 12)).collect();
    };
    let cores = [
        it.computing,
        it.kernel,
        it.interrupts,
        it.other_processes,
        it.stolen,
        it.io_wait,
        it.idle,
    ];
    let shares = cores.into_iter().chain([it.sync, it.disk_busy, it.run_queue]).map(format_share);
    let seconds = format!("{:.0}", usage.duration_ms as f64 / 1000.0);
    [name, usage.core_count.to_string(), seconds].into_iter().chain(shares).collect()
}

/// Returns rows for the median node, that at 90% and the busiest one, or for each of fewer nodes.
fn summarise_nodes(kind: &str, mut nodes: Vec<(String, Option<Usage>)>) -> Vec<Vec<String>> {
    if nodes.len() <= 3 {
        return nodes
            .into_iter()
            .map(|(name, usage)| create_row(format!("{kind} {name}"), usage))
            .collect();
    }
    let get_busy = |usage: &Option<Usage>| {
        usage.as_ref().and_then(Shares::from_usage).map_or(0.0, |it| it.compute_busy())
    };
    nodes.sort_by(|left, right| get_busy(&left.1).total_cmp(&get_busy(&right.1)));
    let ranks = [("busiest", 100), ("90th percentile", 90), ("median", 50)];
    let mut ranks =
        Vec::from(ranks.map(|(rank, percent)| (rank, (nodes.len() * percent).div_ceil(100) - 1)));
    ranks.dedup_by_key(|(_, index)| *index);
    let create_ranked_row = |(rank, index): (&str, usize)| {
        create_row(format!("{kind} {} ({rank})", nodes[index].0), nodes[index].1)
    };
    ranks.into_iter().rev().map(create_ranked_row).collect()
}

pub(super) fn format_machines(timings: &RunTimings) -> String {
    let (mut rows, mut gateways) = (Vec::new(), Vec::new());
    for node in &timings.servers.nodes {
        match node.node {
            Principal::Replica(id) if timings.servers.leader == Some(id) => {
                rows.insert(0, create_row(format!("leader {id}"), node.usage));
            }
            Principal::Replica(id) => rows.push(create_row(format!("follower {id}"), node.usage)),
            Principal::Gateway(id) => gateways.push((id.to_string(), node.usage)),
            _ => {}
        }
    }
    rows.extend(summarise_nodes("gateway", gateways));
    let processes = timings.member_processes.iter().map(|(process, usage)| {
        let mut members = timings.members.iter().filter(|it| it.process == Some(*process));
        let bic = members.next().map_or("", |member| &member.bic);
        let name = match members.count() {
            0 => bic.to_owned(),
            count => format!("{bic} and {count} more"),
        };
        (name, Some(*usage))
    });
    rows.extend(summarise_nodes("member", processes.collect()));
    let dealer = timings.members.iter().find(|member| member.id == DEALER);
    let process = dealer.and_then(|it| it.process).filter(|_| timings.member_processes.len() > 3);
    rows.extend(
        process.map(|it| {
            create_row("the dealer".to_owned(), timings.member_processes.get(&it).copied())
        }),
    );
    let headers = [
        "Node",
        ">Cores",
        ">Seconds",
        ">Computing",
        ">Kernel: sending, system calls",
        ">Interrupts",
        ">Other processes",
        ">Stolen",
        ">Waiting for disk",
        ">Idle",
        ">In fdatasync",
        ">Disk busy",
        ">Waiting for a core",
    ];
    format!(
        "## The machines during the load\n\nThe columns from Computing to Idle divide the time of the cores \
         that the node may use. Other processes include the nodes that share those cores. The last three are \
         shares of the elapsed time, the first and the last of them summed over threads. An idle node waits \
         for the next trade, or for the hops and steps above.\n\n{}",
        format_table(&headers, rows)
    )
}

#[test]
fn shares_of_the_cores_add_up_to_the_whole() {
    let counters = kairn_protocol::UsageCounters {
        process_user_us: 500_000,
        process_kernel_us: 250_000,
        busy_us: 1_000_000,
        stolen_us: 250_000,
        idle_us: 750_000,
        sync_us: 500_000,
        ..Default::default()
    };
    let shares = Shares::from_usage(&Usage { duration_ms: 1000, core_count: 2, counters });
    let (computing, kernel, other_processes, stolen, idle) = (0.25, 0.125, 0.125, 0.125, 0.375);
    let expected =
        Shares { computing, kernel, other_processes, stolen, idle, sync: 0.5, ..Shares::default() };
    assert_eq!(shares, Some(expected));
    assert_eq!(Shares::from_usage(&Usage::default()), None);
}
