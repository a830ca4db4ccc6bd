//! Times each stage of the ledger on a generated workload, without signatures, network or disk.
//!
//! `cargo run --release -p kairn-ledger --example ledger_cost -- --workload dealer-default`

use std::{
    io::sink,
    time::{Duration, Instant},
};

use clap::Parser;
use kairn_ledger::*;
use kairn_protocol::*;
use kairn_testkit::{Workload, WorkloadKind, WorkloadSpec};

#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

/// Members send a group every 20 ms.
const GROUP_INTERVAL_US: u64 = 20_000;
const COMMANDS_PER_ENTRY: usize = 32;

#[derive(Parser)]
struct Arguments {
    #[arg(long, default_value = "peak")]
    workload: WorkloadKind,
    /// Trades a second. A batch has ten times as many.
    #[arg(long, default_value_t = 40_000)]
    rate: u64,
    #[arg(long, default_value_t = 4)]
    batches: u64,
    /// The number of batches, from the second, in which a defaulting dealer does not fund.
    #[arg(long)]
    outage_batches: Option<u64>,
    #[arg(long, default_value_t = 320)]
    members: usize,
    /// Gives every member a balance in every instrument.
    #[arg(long)]
    full_register: bool,
    /// With 1, no thread pool is used.
    #[arg(long, default_value_t = 1)]
    threads: usize,
    /// Does no work ahead of `Freeze` and `CloseFunding`, as in a replay.
    #[arg(long)]
    no_preparation: bool,
}

fn measure<T>(total: &mut Duration, work: impl FnOnce() -> T) -> T {
    let start = Instant::now();
    let result = work();
    *total += start.elapsed();
    result
}

fn derive_key(principal: Principal) -> SecretKey {
    SecretKey::from_seed(Digest::hash_value("benchmark key", &principal).0)
}

#[derive(Default)]
struct StageTimes {
    prepare: Duration,
    admission: Duration,
    settlement: Duration,
    readiness: Duration,
    freeze_preparation: Duration,
    /// The time after the events are complete.
    deferred: Duration,
}

struct Stages {
    admission: Admission,
    settlement: Settlement,
    events: EventBuffer,
    times: StageTimes,
    last_sequence: u64,
    /// Chains the events of the control entries, to compare runs.
    events_digest: Digest,
}

impl Stages {
    fn apply(&mut self, entry: Entry) -> Option<Progress> {
        let Self { admission, settlement, events, times, .. } = self;
        let prepared = measure(&mut times.prepare, || {
            prepare_entry(entry, admission.directory(), SignatureCheck::Skip)
        });
        // A workload has no repeated trade ids.
        let matches = vec![None; prepared.lookups().len()];
        let find_records = |_: &_| Err("a trade id is repeated");
        let output = measure(&mut times.admission, || {
            admission.apply(0, prepared, &matches, find_records).unwrap()
        });
        events.clear();
        let (applied, deferred_work) = measure(&mut times.settlement, || {
            settlement.begin_apply(output.admitted, events, &mut |_| {}).unwrap()
        });
        measure(&mut times.deferred, || drop(deferred_work));
        measure(&mut times.readiness, || settlement.is_funding_ready());
        for reply in output.replies.iter().chain(&applied.replies) {
            assert!(matches!(reply.outcome, Outcome::Applied(_)), "{reply:?}");
        }
        applied.progress
    }

    fn execute(&mut self, commands: &[(Principal, Command)]) {
        for commands in commands.chunks(COMMANDS_PER_ENTRY) {
            let commands = commands.iter().map(|(signer, command)| {
                self.last_sequence += 1;
                let (payload, signature) = (encode(command).into(), Signature([0; 64]));
                SignedCommand { signer: *signer, sequence: self.last_sequence, payload, signature }
            });
            let entry = Entry::Commands(commands.collect());
            self.apply(entry);
        }
    }

    /// Returns the milliseconds that a control entry takes in both stages, until its events are
    /// complete.
    fn time_entry(&mut self, entry: Entry) -> (f64, Progress) {
        let mut duration = Duration::ZERO;
        let progress = measure(&mut duration, || self.apply(entry));
        duration -= std::mem::take(&mut self.times.deferred).min(duration);
        for (_, event) in self.events.iter() {
            self.events_digest = Digest::hash_parts("events", &[&self.events_digest.0, event]);
        }
        (duration.as_secs_f64() * 1e3, progress.expect("the entry is in phase"))
    }

    fn build_settle_entry(&self) -> Entry {
        let Proposal { result, digest, backlog, batch_salt } =
            Proposal::clone(self.settlement.proposal().unwrap());
        let signature = derive_key(Principal::Replica(ReplicaId(1))).sign(&digest);
        let certificate = Certificate {
            result,
            attestations: vec![Attestation { replica: ReplicaId(1), signature }],
        };
        Entry::Settle(Box::new(SettleEntry {
            certificate,
            backlog,
            batch_salt,
            is_snapshot_due: false,
        }))
    }
}

fn provision_stages(workload: &Workload, options: SettlementOptions) -> Stages {
    let scenario = workload.build_scenario();
    let get_key = |principal| derive_key(principal).public_key();
    let genesis = Genesis {
        currency: scenario.settings.currency.clone(),
        rules_version: RULES_VERSION,
        time_ms: 0,
        operator_key: get_key(Principal::Operator),
        central_bank_key: get_key(Principal::Issuer(IssuerId::CENTRAL_BANK)),
        replicas: vec![ReplicaKey {
            id: ReplicaId(1),
            key: get_key(Principal::Replica(ReplicaId(1))),
        }],
        parameters: scenario.build_parameters(true),
    };
    let members = (0..scenario.members.len() as u16).map(MemberId);
    let admissions = members.clone().map(|member| MemberAdmission {
        bic: scenario.members[member.to_index()].bic.clone(),
        key: get_key(Principal::Member(member)),
        recovery_key: get_key(Principal::Recovery(member)),
    });
    let operations = [
        Command::AdmitMembers(admissions.collect()),
        Command::AdmitIssuer { key: get_key(Principal::Issuer(kairn_scenario::DEPOSITORY)) },
        Command::SetSchedule { first_close_ms: 0 },
    ];
    let operations = operations.into_iter().chain(scenario.build_listing_commands());
    let commands = operations
        .map(|command| (Principal::Operator, command))
        .chain(scenario.build_opening_deposits())
        .chain(
            members.map(|member| (Principal::Member(member), scenario.build_agreements(member))),
        );
    let mut stages = Stages {
        admission: Admission::new(&genesis).unwrap(),
        settlement: Settlement::new(&genesis, options),
        events: EventBuffer::default(),
        times: StageTimes::default(),
        last_sequence: 0,
        events_digest: Digest::ZERO,
    };
    stages.execute(&commands.collect::<Vec<_>>());
    stages
}

fn deposit_every_instrument(stages: &mut Stages, member: MemberId) {
    let assets = (1..stages.admission.directory().asset_count() as u32).map(AssetId);
    let deposits: Vec<_> =
        assets.map(|asset| Deposit { member, asset, amount: 1_000_000 }).collect();
    for deposits in deposits.chunks(limits::MAX_COMMAND_ITEMS) {
        stages.execute(&[(
            Principal::Issuer(kairn_scenario::DEPOSITORY),
            Command::Deposit(deposits.to_vec()),
        )]);
    }
}

/// Answers the funding calls among `events` by the workload's policy.
fn build_authorisations(workload: &Workload, events: &EventBuffer) -> Vec<(Principal, Command)> {
    let calls = (0..).map(MemberId).zip(events.iter().skip(1));
    let authorisations = calls.filter_map(|(member, (_, event))| {
        let Ok(Event::FundingCalled(call)) = decode(event) else {
            panic!("expected a funding call")
        };
        let decision = workload.decide_funding(member, &call)?;
        let authorisation = BatchAuthorisation {
            batch_id: call.batch_id,
            call_digest: compute_call_digest(call.batch_id, member, &call.positions),
            cash_cap: decision.cash_cap,
            delivery_caps: decision.delivery_caps,
        };
        Some((Principal::Member(member), Command::AuthoriseBatch(authorisation)))
    });
    authorisations.collect()
}

fn finish_batch(stages: &mut Stages, workload: &Workload, batch_id: BatchId, is_prepared: bool) {
    let trade_count = f64::from(stages.admission.collecting_trade_count().max(1));
    let StageTimes { prepare, admission, settlement, freeze_preparation, .. } =
        std::mem::take(&mut stages.times);
    let [prepare, admission, collect] =
        [prepare, admission, settlement].map(|time| time.as_secs_f64() * 1e9 / trade_count);
    let (freeze_ms, _) = stages.time_entry(Entry::Freeze { batch_id, time_ms: 0 });
    let mut close_preparation = Duration::ZERO;
    while is_prepared && measure(&mut close_preparation, || stages.settlement.prepare_close()) {}
    let [ahead_ms, funding_ms] =
        [freeze_preparation, close_preparation].map(|time| time.as_secs_f64() * 1e3);
    stages.execute(&build_authorisations(workload, &stages.events));
    let readiness_ms = stages.times.readiness.as_secs_f64() * 1e3;
    let (close_ms, _) = stages.time_entry(Entry::CloseFunding { batch_id });
    let (settle_ms, Progress::Settled { report, .. }) =
        stages.time_entry(stages.build_settle_entry())
    else {
        panic!("expected a settled batch");
    };
    let BatchCounts { trade_count, settled_count, backlog_count, .. } = report.counts;
    println!(
        "{batch_id:>5} {trade_count:>9} {settled_count:>9} {backlog_count:>9} | {prepare:>7.0} {admission:>6.0} \
         {collect:>7.0} | {ahead_ms:>7.1} {freeze_ms:>7.1} {funding_ms:>7.1} {readiness_ms:>6.1} {close_ms:>7.1} {settle_ms:>7.1}"
    );
    stages.times = StageTimes::default();
}

fn time_snapshot(stages: &Stages) {
    let [mut clone_time, mut write_time, mut read_time] = [Duration::ZERO; 3];
    let (admission, settlement) = measure(&mut clone_time, || {
        (stages.admission.clone(), stages.settlement.take_snapshot().unwrap())
    });
    let write = |writer: &mut dyn std::io::Write| {
        admission.write_snapshot(writer).and(settlement.clone().write(writer)).unwrap()
    };
    measure(&mut write_time, || write(&mut sink()));
    let mut bytes = Vec::new();
    write(&mut bytes);
    let mut reader = &bytes[..];
    let _restored = measure(&mut read_time, || {
        let admission = Admission::read_snapshot(&mut reader).unwrap();
        (admission, Settlement::read_snapshot(&mut reader, Default::default()).unwrap())
    });
    println!(
        "snapshot: {} bytes, clone {clone_time:.1?}, write {write_time:.1?}, read {read_time:.1?}",
        bytes.len()
    );
}

fn run_benchmark(arguments: &Arguments) {
    let spec = WorkloadSpec {
        rate: arguments.rate,
        batch_count: arguments.batches,
        member_count: arguments.members,
        outage_batches: arguments.outage_batches,
        ..WorkloadSpec::new(arguments.workload)
    };
    let (interval_us, members) =
        (spec.batch_interval_ms * 1000, (0..spec.member_count as u16).map(MemberId));
    let workload = Workload::new(spec).unwrap();
    let mut stages = provision_stages(
        &workload,
        SettlementOptions { is_parallel: arguments.threads > 1, ..Default::default() },
    );
    if arguments.full_register {
        members.clone().for_each(|member| deposit_every_instrument(&mut stages, member));
    }
    stages.times = StageTimes::default();
    let mut sources: Vec<_> =
        members.map(|member| (member, workload.generate_trades(member).peekable())).collect();

    println!("{:35} | ns a trade{:12} | ms a batch", "", "");
    println!(
        "batch    trades   settled   backlog | prepare  admit collect |   ahead  freeze funding  ready   close  settle"
    );
    for time_us in (1..=arguments.batches * interval_us / GROUP_INTERVAL_US)
        .map(|tick| tick * GROUP_INTERVAL_US)
    {
        let mut groups = Vec::new();
        for (member, source) in &mut sources {
            let due: Vec<_> =
                std::iter::from_fn(|| source.next_if(|trade| trade.time_us < time_us)).collect();
            groups.extend(due.chunks(limits::MAX_GROUP_TRADES).map(|trades| {
                let rows = trades.iter().map(|trade| (trade.trade_id.as_bytes(), trade.terms));
                (
                    Principal::Member(*member),
                    Command::SubmitTrades(TradeGroup::pack(TradeDate(0), rows)),
                )
            }));
        }
        stages.execute(&groups);
        let is_prepared = !arguments.no_preparation;
        if time_us.is_multiple_of(interval_us) {
            finish_batch(&mut stages, &workload, BatchId(time_us / interval_us), is_prepared);
        } else if is_prepared {
            let Stages { admission, settlement, times, .. } = &mut stages;
            measure(&mut times.freeze_preparation, || {
                settlement.prepare_freeze(admission.directory())
            });
        }
    }
    println!("digest of the control entries' events: {}", stages.events_digest);
    time_snapshot(&stages);
}

fn main() {
    let arguments = Arguments::parse();
    let pool = rayon::ThreadPoolBuilder::new().num_threads(arguments.threads).build().unwrap();
    pool.install(|| run_benchmark(&arguments));
}
