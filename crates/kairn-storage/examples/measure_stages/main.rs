//! Measures the processor time that a `market` trade takes in preparation, `Admission` with the trade-id
//! index, and `Settlement`. As on a replica, each stage has its own thread.
//!
//! ```text
//! measure_stages DIRECTORY TRADES_PER_SECOND BATCH_MS REPEAT_COUNT MEMBER_COUNT GROUP_INTERVAL_MS
//! ```
//!
//! It collects two batches. Their `Freeze` is not timed, and neither closes. History is not written.

#[path = "../../../kairn/src/allocator.rs"]
mod allocator;
mod market;

use std::{
    error::Error,
    path::Path,
    sync::{Arc, mpsc},
    thread,
    time::Duration,
};

use kairn_ledger::*;
use kairn_platform::Environment;
use kairn_protocol::*;
use kairn_signatures::{Source, Verifier};
use kairn_storage::{PartialLookup, SnapshotStore, TradeIndex, TradeIndexOptions};
use parking_lot::{Mutex, RwLock};
use rustix::time::{ClockId, clock_gettime};

const BATCH_COUNT: usize = 2;
/// A replica updates the index's retained records every 250 ms.
const ENTRIES_PER_RETENTION: LogIndex = 250;

/// The processor time of the calling thread in one step, by batch. The last item has all other entries.
#[derive(Default)]
struct StepTimes([Duration; BATCH_COUNT + 1]);

impl StepTimes {
    fn measure_step<T>(&mut self, batch_index: usize, step: impl FnOnce() -> T) -> T {
        let read_clock = || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap();
        let (start, result) = (read_clock(), step());
        self.0[batch_index] += read_clock() - start;
        result
    }
}

fn prepare_payload(payload: &[u8], directory: &Directory, verifier: &Verifier) -> PreparedEntry {
    let verify_items = |items: &[_], signers: &[(_, Principal)]| {
        let sources = signers.iter().map(|it| Source { signer: it.1, gateway: None });
        verifier.verify_signatures(items, &Vec::from_iter(sources))
    };
    let entries = vec![decode(payload).unwrap()];
    prepare_endorsed_entries(entries, directory, |_, _, _| None, verify_items).remove(0)
}

/// `log` has each payload with the index of its batch. Returns the times, and a digest of the final state.
fn apply_log(directory: &Path, log: &[(usize, Vec<u8>)]) -> ([StepTimes; 5], Digest) {
    let (environment, genesis) = (Environment::from_system(), market::build_genesis());
    let store = SnapshotStore::open(&environment, directory).unwrap();
    let mut index =
        TradeIndex::open(&environment, &store, TradeIndexOptions::default(), &[]).unwrap();
    let (reader, admission) = (index.get_reader(), Mutex::new(Admission::new(&genesis).unwrap()));
    let mut settlement = Settlement::new(&genesis, SettlementOptions::default());
    let ledger_directory = RwLock::new(admission.lock().directory().clone());
    let mut times: [StepTimes; 5] = Default::default();
    let [preparation_times, run_times, memtable_times, admission_times, settlement_times] =
        &mut times;
    let (prepared_sender, prepared) = mpsc::sync_channel::<(_, PreparedEntry, PartialLookup)>(4);
    let (admitted_sender, admitted) = mpsc::sync_channel(4);
    let (retention_sender, retentions) = mpsc::channel();

    let mut run_preparation = |sender: mpsc::SyncSender<_>| {
        let verifier = Verifier::default();
        for (batch, payload) in log {
            let directory = Arc::clone(&ledger_directory.read());
            let prepare = || prepare_payload(payload, &directory, &verifier);
            let entry = preparation_times.measure_step(*batch, prepare);
            let lookup = run_times.measure_step(*batch, || reader.start_lookup(entry.lookups()));
            sender.send((*batch, entry, lookup.unwrap())).unwrap();
        }
    };
    let mut run_admission = |input: mpsc::Receiver<_>, sender: mpsc::SyncSender<_>, retention| {
        for (log_index, (batch, entry, lookup)) in (1..).zip(input) {
            let (entry, mut admission): (PreparedEntry, _) = (entry, admission.lock());
            let find_matches = || index.finish_lookup(entry.lookups(), lookup).unwrap();
            let matches = memtable_times.measure_step(batch, find_matches);
            let apply = || admission.apply(log_index, entry, &matches, |it| index.lookup(it));
            let output = admission_times.measure_step(batch, apply).unwrap();
            memtable_times.measure_step(batch, || index.insert(&output.new_records)).unwrap();
            output.replies.iter().for_each(check_reply);
            *ledger_directory.write() = admission.directory().clone();
            drop(admission);
            sender.send((batch, output.admitted)).unwrap();
            if log_index % ENTRIES_PER_RETENTION == 0 {
                mpsc::Sender::send(&retention, ()).unwrap();
            }
        }
    };
    let run_retention = |input: mpsc::Receiver<()>| {
        let list_expected = |numbers| {
            let expected = admission.lock().copy_expected_matches(numbers);
            expected.map(ExpectedMatches::list_numbers).unwrap_or_default()
        };
        input.iter().for_each(|()| reader.update_retained_records(list_expected).unwrap());
    };
    let mut events = EventBuffer::with_implicit_trades();
    thread::scope(|scope| {
        let name_thread = |name: &str| thread::Builder::new().name(name.to_owned());
        name_thread("preparation").spawn_scoped(scope, || run_preparation(prepared_sender))?;
        let admit = || run_admission(prepared, admitted_sender, retention_sender);
        name_thread("admission").spawn_scoped(scope, admit)?;
        name_thread("retention").spawn_scoped(scope, || run_retention(retentions))?;
        name_thread("settlement").spawn_scoped(scope, || {
            for (batch, entry) in admitted {
                events.clear();
                let apply = || settlement.apply(entry, &mut events, &mut |_| {});
                settlement_times.measure_step(batch, apply).unwrap();
            }
        })?;
        std::io::Result::Ok(())
    })
    .unwrap();
    let mut state = Vec::from_iter(events.iter().flat_map(|it| it.1).copied());
    admission.lock().write_snapshot(&mut state).unwrap();
    (times, Digest::hash_parts("state", &[&state]))
}

fn check_reply(reply: &Reply) {
    let is_expected = |it| matches!(it, Ok(RowResult::Accepted { .. } | RowResult::Duplicate(_)));
    match &reply.outcome {
        Outcome::Applied(Receipt::Rows(it)) => assert!(it.iter().all(is_expected), "{reply:?}"),
        outcome => assert!(matches!(outcome, Outcome::Applied(_)), "{reply:?}"),
    }
}

fn main() -> Result<(), Box<dyn Error>> {
    let [_, directory, rate, batch_ms, repeat_count, member_count, group_interval_ms] =
        &Vec::from_iter(std::env::args())[..]
    else {
        return Err("expected DIRECTORY TRADES_PER_SECOND BATCH_MS REPEAT_COUNT MEMBER_COUNT GROUP_INTERVAL_MS".into());
    };
    let (entry_trades, batch_ms) = (rate.parse::<u64>()? / 1000, batch_ms.parse::<u64>()?);
    let network_id = Admission::new(&market::build_genesis())?.directory().network_id();
    let mut market =
        market::Market::new(network_id, member_count.parse()?, group_interval_ms.parse()?);
    let mut log =
        Vec::from_iter(market.generate_set_up().iter().map(|it| (BATCH_COUNT, encode(it))));
    for batch in 0..BATCH_COUNT {
        log.extend((0..batch_ms).map(|_| (batch, encode(&market.generate_entry(entry_trades)))));
        log.push((BATCH_COUNT, encode(&market.generate_freeze())));
    }

    let runtime = tokio::runtime::Runtime::new()?;
    let _guard = runtime.enter();
    println!(
        "ns a trade in each batch:\npreparation  index runs    memtable   Admission  Settlement"
    );
    for _ in 0..repeat_count.parse()? {
        let (times, digest) = apply_log(tempfile::tempdir_in(directory)?.path(), &log);
        for StepTimes([first, second, _]) in times {
            let trade_count = u128::from(entry_trades * batch_ms);
            print!("{:>6} {:>4} ", first.as_nanos() / trade_count, second.as_nanos() / trade_count);
        }
        println!(" digest {digest:.8}");
    }
    Ok(())
}
