//! Runs a workload through the ledger with signed commands, and times the audit of its history.
//!
//! `cargo run --release -p kairn-audit --example measure_audit -- WORKLOAD RATE THREADS`

use std::{collections::BTreeMap, error::Error, time::Instant};

use kairn_audit::Auditor;
use kairn_ledger::{Ledger, SettlementOptions, SignatureCheck, prepare_entry};
use kairn_protocol::*;
use kairn_scenario::{DEPOSITORY, Scenario};
use kairn_testkit::{Workload, WorkloadSpec};

/// The allocator of the `kairn` binary.
#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

const TRADE_DATE: TradeDate = TradeDate(20_000);
/// A member node sends at most one group in this time.
const GROUP_INTERVAL_US: u64 = 20_000;

fn derive_key(principal: Principal) -> SecretKey {
    SecretKey::from_seed(Digest::hash_value("benchmark key", &principal).0)
}

/// A ledger, and the streams of its open chunk.
struct Recorder {
    ledger: Ledger,
    keys: BTreeMap<Principal, SecretKey>,
    streams: BTreeMap<StreamId, Vec<u8>>,
}

impl Recorder {
    fn apply_entry(&mut self, entry: Entry) {
        let entry = prepare_entry(entry, self.ledger.admission().directory(), SignatureCheck::Skip);
        self.ledger.apply_prepared(entry, &mut |_| {}).expect("one replica cannot diverge");
        for (stream, event) in self.ledger.events().iter() {
            let frame = EventFrame { log_index: self.ledger.log_index(), event };
            encode_into(&frame, self.streams.entry(stream).or_default());
        }
    }

    fn apply_command(&mut self, signer: Principal, command: &Command) {
        let admission = self.ledger.admission();
        let (network_id, sequence) =
            (admission.chain().network_id, admission.get_next_sequence(signer));
        let key = self.keys.entry(signer).or_insert_with(|| derive_key(signer));
        let command = SignedCommand::sign(network_id, signer, sequence, command, key);
        self.apply_entry(Entry::Commands(vec![command]));
    }

    fn provision_ledger(&mut self, scenario: &Scenario) {
        let admissions = scenario.iter_member_ids().map(|member| MemberAdmission {
            bic: scenario.members[member.to_index()].bic.clone(),
            key: derive_key(Principal::Member(member)).public_key(),
            recovery_key: derive_key(Principal::Recovery(member)).public_key(),
        });
        let commands = [
            Command::AdmitIssuer { key: derive_key(Principal::Issuer(DEPOSITORY)).public_key() },
            Command::AdmitMembers(admissions.collect()),
            Command::SetSchedule { first_close_ms: TRADE_DATE.to_time_ms() },
        ];
        for command in commands.into_iter().chain(scenario.build_listing_commands()) {
            self.apply_command(Principal::Operator, &command);
        }
        for member in scenario.iter_member_ids() {
            self.apply_command(Principal::Member(member), &scenario.build_agreements(member));
        }
        for (issuer, command) in scenario.build_opening_deposits() {
            self.apply_command(issuer, &command);
        }
    }

    fn settle_batch(&mut self, workload: &Workload, batch_id: BatchId) {
        self.apply_entry(Entry::Freeze { batch_id, time_ms: TRADE_DATE.to_time_ms() });
        let events: Vec<_> =
            self.ledger.events().iter().skip(1).map(|(_, it)| decode(it)).collect();
        for (member, event) in (0..).map(MemberId).zip(events) {
            if let Ok(Event::FundingCalled(call)) = event
                && let Some(decision) = workload.decide_funding(member, &call)
            {
                let command = Command::AuthoriseBatch(BatchAuthorisation {
                    batch_id,
                    call_digest: call.compute_digest(member),
                    cash_cap: decision.cash_cap,
                    delivery_caps: decision.delivery_caps,
                });
                self.apply_command(Principal::Member(member), &command);
            }
        }
        self.apply_entry(Entry::CloseFunding { batch_id });
        self.apply_entry(self.ledger.build_settle_entry().expect("funding has closed"));
    }
}

fn main() -> Result<(), Box<dyn Error>> {
    let [_, kind, rate, thread_count] = &std::env::args().collect::<Vec<_>>()[..] else {
        return Err("expected the arguments WORKLOAD RATE THREADS".into());
    };
    let spec =
        WorkloadSpec { rate: rate.parse()?, batch_count: 4, ..WorkloadSpec::new(kind.parse()?) };
    let workload = Workload::new(spec.clone())?;
    let scenario = workload.build_scenario();
    let start = Instant::now();
    let trades = scenario.iter_member_ids().flat_map(|member| workload.generate_trades(member));
    let trade_count = trades.map(std::hint::black_box).count();
    println!("generator: {} ns per trade", start.elapsed().as_nanos() / trade_count as u128);

    let replica_key = derive_key(Principal::Replica(ReplicaId(1)));
    let genesis = Genesis {
        currency: scenario.settings.currency.clone(),
        rules_version: RULES_VERSION,
        time_ms: TRADE_DATE.to_time_ms(),
        operator_key: derive_key(Principal::Operator).public_key(),
        central_bank_key: derive_key(Principal::Issuer(IssuerId::CENTRAL_BANK)).public_key(),
        replicas: vec![ReplicaKey { id: ReplicaId(1), key: replica_key.public_key() }],
        parameters: scenario.build_parameters(true),
    };
    let ledger = Ledger::new(&genesis, vec![replica_key], SettlementOptions::default())?;
    let mut recorder = Recorder { ledger, keys: BTreeMap::new(), streams: BTreeMap::new() };
    recorder.provision_ledger(&scenario);
    let mut auditor = Auditor::new(&genesis).with_threads(thread_count.parse()?);
    let mut submitters: Vec<_> = scenario
        .iter_member_ids()
        .map(|it| (it, workload.generate_trades(it).peekable()))
        .collect();

    for batch in 1..=spec.batch_count + 1 {
        let interval_us = spec.batch_interval_ms * 1000;
        for start_us in
            ((batch - 1) * interval_us..batch * interval_us).step_by(GROUP_INTERVAL_US as usize)
        {
            for (member, trades) in &mut submitters {
                let is_due = |time_us| time_us < start_us + GROUP_INTERVAL_US;
                let due: Vec<_> =
                    std::iter::from_fn(|| trades.next_if(|it| is_due(it.time_us))).collect();
                for group in due.chunks(limits::MAX_GROUP_TRADES) {
                    let rows = group.iter().map(|trade| (trade.trade_id.as_bytes(), trade.terms));
                    let command = Command::SubmitTrades(TradeGroup::pack(TRADE_DATE, rows));
                    recorder.apply_command(Principal::Member(*member), &command);
                }
            }
        }
        recorder.settle_batch(&workload, BatchId(batch));
        let pages: Vec<_> = std::mem::take(&mut recorder.streams).into_iter().collect();
        let (start, command_count) = (Instant::now(), auditor.get_summary().command_count);
        let summary = auditor.audit_chunk(&pages)?;
        let (seconds, counts) = (start.elapsed().as_secs_f64(), summary.report.counts);
        println!(
            "batch {batch}: {} commands, {} of {} new trades settled, {} members excluded in {} \
             rounds, backlog {}; audited in {seconds:.2} s, {:.0} new trades/s",
            auditor.get_summary().command_count - command_count,
            summary.new_settled_count,
            summary.new_count,
            counts.excluded_count,
            counts.exclusion_rounds,
            counts.backlog_count,
            summary.new_count as f64 / seconds,
        );
    }
    let start = Instant::now();
    auditor.finish()?;
    println!("trade ids verified in {:.2} s", start.elapsed().as_secs_f64());
    Ok(())
}
