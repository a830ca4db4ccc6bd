//! Times each stage of the ledger on a generated workload, without signatures, network or disk.
//! Every member's books verify its stream.
//!
//! `cargo run --release -p kairn-ledger --example ledger_cost -- --workload dealer-default`

mod books;
mod flood;

use std::{
    collections::HashMap,
    io::sink,
    time::{Duration, Instant},
};

use clap::Parser;
use kairn_ledger::*;
use kairn_protocol::*;
use kairn_testkit::{DEALER, Workload, WorkloadKind, WorkloadSpec};

use crate::{books::MemberBooks, flood::FloodArguments};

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
    /// The number of batches, from the second, in which the dealer does not fund.
    #[arg(long)]
    outage_batches: Option<u64>,
    #[arg(long, default_value_t = 320)]
    members: usize,
    /// Gives every member a balance in every instrument.
    #[arg(long)]
    full_register: bool,
    /// Gives every member this standing cash cap. The trades of a member that does not answer a call
    /// then go through readmission, almost without cover.
    #[arg(long)]
    standing_cash_cap: Option<u64>,
    /// With 1, no thread pool is used.
    #[arg(long, default_value_t = 1)]
    threads: usize,
    /// Does no work ahead of `Freeze` and `CloseFunding`, as in a replay.
    #[arg(long)]
    no_preparation: bool,
    /// Runs no member's books.
    #[arg(long)]
    no_books: bool,
    /// Holds one new trade in each batch.
    #[arg(long)]
    hold_one: bool,
    #[arg(long, default_value_t = RULES_VERSION)]
    rules: u32,
    /// The most rolled trades that a batch retries before rules 4.
    #[arg(long, default_value_t = Parameters::default().max_retry_trades)]
    max_retry_trades: u32,
    /// The number of further batches, without new trades.
    #[arg(long, default_value_t = 0)]
    idle_batches: u64,
    /// Gives every trade the next date, and opens that after the last batch.
    #[arg(long)]
    opening: bool,
    #[arg(long, default_value_t = 1)]
    seed: u64,
    #[command(flatten)]
    flood: FloodArguments,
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
    /// A part of `settlement`.
    readmission: Duration,
}

struct Stages {
    admission: Admission,
    settlement: Settlement,
    events: EventBuffer,
    times: StageTimes,
    books: MemberBooks,
    /// By signer, and by whether it is a stream of trades.
    next_sequences: HashMap<(Principal, bool), u64>,
    /// Chains the events of the control entries, to compare runs.
    events_digest: Digest,
    optional_terms: Option<Box<OptionalTerms>>,
    /// That of each `Freeze`.
    time_ms: u64,
}

impl Stages {
    fn apply(&mut self, entry: Entry) -> Option<Progress> {
        let Self { admission, settlement, events, times, .. } = self;
        let mut prepared = measure(&mut times.prepare, || {
            prepare_entry(entry, admission.directory(), SignatureCheck::Skip)
        });
        if admission.find_awaited_close(&prepared).is_some() {
            prepared.set_final_totals(settlement.get_final_totals().expect("the batch has closed"));
        }
        // A workload has no repeated trade ids.
        let matches = vec![None; prepared.lookups().len()];
        let find_records = |_: &_| Err("a trade id is repeated");
        let output = measure(&mut times.admission, || {
            admission.apply(0, prepared, &matches, find_records).unwrap()
        });
        events.clear();
        let start = Instant::now();
        let publish = |output, _: &_| (output, start.elapsed());
        let mut readmission_start = None::<Instant>;
        let on_step = &mut |step| {
            times.readmission += readmission_start.map_or(Duration::ZERO, |it| it.elapsed());
            readmission_start = (step == Some(Step::Readmission)).then(Instant::now);
        };
        let (applied, duration) =
            settlement.apply_and_publish(output.admitted, events, on_step, publish).unwrap();
        times.settlement += duration;
        times.deferred += start.elapsed() - duration;
        measure(&mut times.readiness, || settlement.is_funding_ready());
        for reply in output.replies.iter().chain(&applied.replies) {
            assert!(matches!(reply.outcome, Outcome::Applied(_)), "{reply:?}");
        }
        self.books.append_events(&self.events);
        applied.progress
    }

    fn execute(&mut self, commands: &[(Principal, Command)]) {
        for commands in commands.chunks(COMMANDS_PER_ENTRY) {
            let commands = commands.iter().map(|(signer, it)| self.sign_command(*signer, it));
            let entry = Entry::Commands(commands.collect());
            self.apply(entry);
        }
    }

    fn has_ordered_streams(&self) -> bool {
        self.admission.get_active_rules().has(Capability::OrderedStreams)
    }

    fn sign_command(&mut self, signer: Principal, command: &Command) -> SignedCommand {
        let first_sequence = match (signer, command) {
            (Principal::Member(member), Command::SubmitRows(_)) => {
                self.admission.get_stream_sequence(member, CommandStream::Trades)
            }
            _ => None,
        };
        let next_sequence = self.next_sequences.entry((signer, first_sequence.is_some()));
        let next_sequence = next_sequence.or_insert(first_sequence.unwrap_or(1));
        let sequence = std::mem::replace(next_sequence, *next_sequence + 1);
        let payload = match self.has_ordered_streams() {
            true => SignedCommand::encode_tagged_payload(command, &CommandFields::default()),
            false => encode(command).into(),
        };
        // The books verify the signatures of all other commands.
        if !matches!(signer, Principal::Member(_))
            || matches!(command, Command::SubmitTrades(_) | Command::SubmitRows(_))
        {
            return SignedCommand { signer, sequence, payload, signature: Signature([0; 64]) };
        }
        let network_id = self.admission.directory().network_id();
        SignedCommand::sign_payload(network_id, signer, sequence, payload, &derive_key(signer))
    }

    fn build_group<'a>(
        &self,
        trades: impl Iterator<Item = (&'a [u8], TradeTerms)> + Clone,
    ) -> Command {
        if !self.has_ordered_streams() {
            return Command::SubmitTrades(TradeGroup::pack(TradeDate(0), trades));
        }
        let rows = Vec::from_iter(trades.map(|(trade_id, terms)| {
            let row = TermsRow::new(TradeId::new(trade_id).unwrap(), terms, RequestVersion(1));
            Row::Terms(TermsRow { optional_terms: self.optional_terms.clone(), ..row })
        }));
        Command::SubmitRows(RowGroup::pack(TradeDate(0), 0, rows.iter()))
    }

    /// Returns the milliseconds that a control entry takes in both stages, until its events are
    /// complete.
    fn time_entry(&mut self, entry: Entry) -> (f64, Progress) {
        let get_total = |times: &StageTimes| times.prepare + times.admission + times.settlement;
        let start = get_total(&self.times);
        let progress = self.apply(entry);
        let duration = get_total(&self.times) - start;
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

fn provision_stages(
    workload: &Workload,
    arguments: &Arguments,
    options: SettlementOptions,
) -> Stages {
    let mut scenario = workload.build_scenario();
    scenario.settings.agreements = AgreementMode::Trusted;
    let get_key = |principal| derive_key(principal).public_key();
    let genesis = Genesis {
        currency: scenario.settings.currency.clone(),
        rules_version: arguments.rules,
        time_ms: 0,
        operator_key: get_key(Principal::Operator),
        central_bank_key: get_key(Principal::Issuer(IssuerId::CENTRAL_BANK)),
        replicas: vec![ReplicaKey {
            id: ReplicaId(1),
            key: get_key(Principal::Replica(ReplicaId(1))),
        }],
        parameters: Parameters {
            max_retry_trades: arguments.max_retry_trades,
            ..scenario.build_parameters(true)
        },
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
        next_sequences: HashMap::new(),
        books: MemberBooks::new(&genesis, scenario.members.len(), !arguments.no_books),
        events_digest: Digest::ZERO,
        optional_terms: arguments.opening.then(|| {
            Box::new(OptionalTerms { settlement_date: Some(TradeDate(1)), ..Default::default() })
        }),
        time_ms: 0,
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

fn finish_batch(
    stages: &mut Stages,
    workload: &Workload,
    batch_id: BatchId,
    arguments: &Arguments,
) {
    let is_prepared = !arguments.no_preparation;
    let trade_count = f64::from(stages.admission.collecting_trade_count().max(1));
    let StageTimes { prepare, admission, settlement, freeze_preparation, .. } =
        std::mem::take(&mut stages.times);
    let [prepare, admission, collect] =
        [prepare, admission, settlement].map(|time| time.as_secs_f64() * 1e9 / trade_count);
    let books_ns = stages.books.read_events().as_secs_f64() * 1e9 / trade_count;
    let (freeze_ms, _) = stages.time_entry(Entry::Freeze { batch_id, time_ms: stages.time_ms });
    let mut close_preparation = Duration::ZERO;
    while is_prepared && measure(&mut close_preparation, || stages.settlement.prepare_close()) {}
    let [ahead_ms, funding_ms] =
        [freeze_preparation, close_preparation].map(|time| time.as_secs_f64() * 1e3);
    let mut byte_count = stages.events.count_bytes();
    let books_call_ms = stages.books.read_events().as_secs_f64() * 1e3;
    let mut authorisations = stages.books.build_authorisations(workload, &stages.events);
    if arguments.outage_batches.is_some_and(|count| (2..2 + count).contains(&batch_id.0)) {
        authorisations.retain(|(signer, _)| *signer != Principal::Member(DEALER));
    }
    stages.execute(&authorisations);
    let readiness_ms = stages.times.readiness.as_secs_f64() * 1e3;
    let (close_ms, _) = stages.time_entry(Entry::CloseFunding { batch_id });
    let after_ms = std::mem::take(&mut stages.times.deferred).as_secs_f64() * 1e3;
    let entry = stages.build_settle_entry();
    byte_count += encode(&entry).len();
    let (settle_ms, Progress::Settled { report, .. }) = stages.time_entry(entry) else {
        panic!("expected a settled batch");
    };
    let apply_ms = stages.times.deferred.as_secs_f64() * 1e3;
    let books_settle_ms = stages.books.read_events().as_secs_f64() * 1e3;
    let kilobytes = (byte_count + stages.events.count_bytes()) / 1000;
    let tried_count = books::count_tried_trades(&stages.events);
    let BatchCounts { trade_count, settled_count, backlog_count, settled_value, .. } =
        report.counts;
    let BatchCounts { excluded_count, readmission_trade_visits, .. } = report.counts;
    let readmission_ms = stages.times.readmission.as_secs_f64() * 1e3;
    println!(
        "{batch_id:>5} {trade_count:>9} {settled_count:>9} {backlog_count:>9} {tried_count:>8} {kilobytes:>6} | \
         {prepare:>7.0} {admission:>6.0} {collect:>7.0} | {ahead_ms:>7.1} {freeze_ms:>7.1} {funding_ms:>7.1} \
         {readiness_ms:>6.1} {close_ms:>7.1} {after_ms:>7.1} {settle_ms:>7.1} {apply_ms:>7.1} | {books_ns:>8.0} \
         {books_call_ms:>7.1} {books_settle_ms:>9.1} | {excluded_count:>8} \
         {readmission_trade_visits:>9} {readmission_ms:>7.1} | {settled_value}"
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

fn read_resident_bytes() -> u64 {
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    let line = status.lines().find_map(|line| line.strip_prefix("VmRSS:")).unwrap();
    line.trim_end_matches("kB").trim().parse::<u64>().unwrap() << 10
}

/// `start_bytes` is the resident memory before the first trade.
fn measure_opening(
    stages: &mut Stages,
    workload: &Workload,
    arguments: &Arguments,
    start_bytes: u64,
) {
    let added_bytes = read_resident_bytes().saturating_sub(start_bytes);
    let trade_count = stages.settlement.pending_trade_count().max(1);
    println!("{trade_count} trades wait, at {} resident bytes each", added_bytes / trade_count);
    stages.time_ms = DAY_MS;
    stages.execute(&[(Principal::Operator, Command::ConfirmTime { time_ms: DAY_MS })]);
    for _ in 0..2 {
        finish_batch(stages, workload, stages.admission.pipeline().collecting_batch(), arguments);
    }
}

fn run_benchmark(arguments: &Arguments) {
    let spec = WorkloadSpec {
        rate: arguments.rate,
        batch_count: arguments.batches,
        member_count: arguments.members,
        outage_batches: arguments
            .outage_batches
            .filter(|_| arguments.workload == WorkloadKind::DealerDefault),
        seed: arguments.seed,
        ..WorkloadSpec::new(arguments.workload)
    };
    let (interval_us, members) =
        (spec.batch_interval_ms * 1000, (0..spec.member_count as u16).map(MemberId));
    let workload = Workload::new(spec).unwrap();
    let mut stages = provision_stages(
        &workload,
        arguments,
        SettlementOptions { is_parallel: arguments.threads > 1, ..Default::default() },
    );
    if arguments.full_register {
        members.clone().for_each(|member| deposit_every_instrument(&mut stages, member));
    }
    if let Some(amount) = arguments.standing_cash_cap {
        let command = Command::Authorise(vec![AssetAmount { asset: AssetId::CASH, amount }]);
        members.clone().for_each(|it| stages.execute(&[(Principal::Member(it), command.clone())]));
    }
    flood::submit_flood(&mut stages, &workload, &arguments.flood);
    stages.times = StageTimes::default();
    // Each trade is submitted once, under a trusted agreement.
    let generate_trades = |member| {
        let (workload, batch_ids) = (&workload, (1..=arguments.batches).map(BatchId));
        batch_ids.flat_map(move |batch_id| workload.generate_batch_trades(member, batch_id))
    };
    let mut sources: Vec<_> = members.map(|it| (it, generate_trades(it).peekable())).collect();
    let mut deposits = workload.generate_deposits().peekable();
    let start_bytes = read_resident_bytes();

    println!(
        "{:51} | ns a trade{:12} | ms a batch{:52} | books of all members{:6} | readmission",
        "", "", "", ""
    );
    println!(
        "batch    trades   settled   backlog    tried     kB | prepare  admit collect |   ahead  freeze funding  \
         ready   close   after  settle   apply | ns/trade call_ms settle_ms | excluded    visits      ms | settled value"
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
                (Principal::Member(*member), stages.build_group(rows))
            }));
        }
        stages.execute(&groups);
        while let Some(due) = deposits.next_if(|it| it.time_us < time_us) {
            stages.execute(&kairn_scenario::build_deposit_commands(&due.deposits));
        }
        let is_prepared = !arguments.no_preparation;
        if arguments.hold_one
            && time_us % interval_us == GROUP_INTERVAL_US
            && let Some((signer, _)) = groups.first()
        {
            let trade = TradeNumber::new(stages.admission.pipeline().collecting_batch(), 0);
            let command = match stages.has_ordered_streams() {
                true => Command::InstructTrades(vec![(
                    TradeReference::Number(trade),
                    TradeInstruction::Hold,
                )]),
                false => Command::Hold { trade },
            };
            stages.execute(&[(*signer, command)]);
        }
        if time_us.is_multiple_of(interval_us) {
            finish_batch(&mut stages, &workload, BatchId(time_us / interval_us), arguments);
        } else if is_prepared {
            let Stages { admission, settlement, times, .. } = &mut stages;
            measure(&mut times.freeze_preparation, || {
                settlement.prepare_freeze(admission.directory())
            });
        }
    }
    for batch in 1..=arguments.idle_batches {
        finish_batch(&mut stages, &workload, BatchId(arguments.batches + batch), arguments);
    }
    if arguments.opening {
        drop(sources);
        measure_opening(&mut stages, &workload, arguments, start_bytes);
    }
    println!("digest of the control entries' events: {}", stages.events_digest);
    time_snapshot(&stages);
}

fn main() {
    let arguments = Arguments::parse();
    let pool = rayon::ThreadPoolBuilder::new().num_threads(arguments.threads).build().unwrap();
    pool.install(|| run_benchmark(&arguments));
}
