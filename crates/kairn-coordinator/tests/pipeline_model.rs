//! Model check of the batch pipeline under leader changes, on the real scheduler and ledger.
//!
//! The log is abstract: proposals commit in order, and a leader change keeps any prefix of the
//! uncommitted ones. A new leader starts from a stale view, so it repeats entries.

use std::collections::{BTreeMap, HashMap};

use kairn_coordinator::{
    clock::MajorityTime,
    schedule::{Action, Now, PipelineView, Scheduler},
};
use kairn_ledger::{Ledger, Progress, SettlementOptions};
use kairn_protocol::{
    BatchId, Command, Entry, Genesis, Parameters, Principal, ReplicaId, ReplicaKey, SecretKey,
    limits::MAX_BATCHES_IN_FLIGHT,
};
use parking_lot::Mutex;
use stateright::{Checker, HasDiscoveries, Model, Property};

const START_MS: u64 = 1_800_000_000_000;
/// The length of a clock step, of a batch and of the funding timeout.
const STEP_MS: u64 = 1000;
const MAX_STEP_COUNT: u64 = 3;
const MAX_UNCOMMITTED_COUNT: usize = 2;

const ORDER: &str = "each batch freezes, closes and settles once, in order, with three in flight";
const TIMEOUT: &str = "each leader waits a whole funding timeout";
const PROGRESS: &str = "every batch that is due settles once faults stop";
const FULL_PIPELINE: &str = "a leader changes with three batches in flight";

/// What the ledger makes of a log.
#[derive(Clone, Copy)]
struct Replay {
    view: PipelineView,
    is_ordered: bool,
    /// The number of entries that had an effect.
    effect_count: usize,
}

fn create_ledger() -> Ledger {
    let create_key = |seed| SecretKey::from_seed([seed; 32]);
    let genesis = Genesis {
        currency: "EUR".to_owned(),
        rules_version: kairn_protocol::RULES_VERSION,
        time_ms: START_MS,
        operator_key: create_key(1).public_key(),
        central_bank_key: create_key(2).public_key(),
        replicas: vec![ReplicaKey { id: ReplicaId(1), key: create_key(3).public_key() }],
        parameters: Parameters::default(),
    };
    let parameters = Parameters {
        batch_interval_ms: STEP_MS,
        funding_timeout_ms: STEP_MS,
        ..genesis.parameters
    };
    let genesis = Genesis { parameters, ..genesis };
    let mut ledger =
        Ledger::new(&genesis, vec![create_key(3)], SettlementOptions::default()).unwrap();
    ledger.execute(Principal::Operator, &Command::SetSchedule { first_close_ms: START_MS });
    ledger
}

fn replay_log(log: &[Action]) -> Replay {
    let mut ledger = create_ledger();
    let mut settle_entries = BTreeMap::new();
    let (mut frozen, mut closed, mut settled, mut is_ordered) = (0, 0, 0, true);
    for action in log {
        let entry = match *action {
            Action::Freeze { batch_id, time_ms } => Entry::Freeze { batch_id, time_ms },
            Action::CloseFunding { batch_id } => Entry::CloseFunding { batch_id },
            Action::Settle { batch_id } => Entry::clone(&settle_entries[&batch_id]),
            Action::StepDown => continue,
        };
        let (count, batch_id) = match (ledger.apply(entry).unwrap().progress, *action) {
            (None, _) => continue,
            (Some(Progress::Frozen { .. }), Action::Freeze { batch_id, .. }) => {
                (&mut frozen, batch_id)
            }
            (Some(Progress::FundingClosed(_)), Action::CloseFunding { batch_id }) => {
                settle_entries.insert(batch_id, ledger.build_settle_entry().unwrap());
                (&mut closed, batch_id)
            }
            (Some(Progress::Settled { .. }), Action::Settle { batch_id }) => {
                (&mut settled, batch_id)
            }
            _ => panic!("{action:?} had the effect of another entry"),
        };
        *count += 1;
        is_ordered &= *count == batch_id.0
            && (settled..=frozen.min(settled + 1)).contains(&closed)
            && frozen + 1 - settled <= MAX_BATCHES_IN_FLIGHT;
    }
    let view = PipelineView {
        needs_majority_time: false,
        history_epoch: Default::default(),
        is_paused: false,
        pipeline: ledger.admission().pipeline(),
        ledger_time_ms: ledger.admission().time_ms(),
        max_collection_ms: ledger.admission().get_max_collection_ms(),
        batch_interval_ms: STEP_MS,
        funding_timeout_ms: STEP_MS,
        commit_duration_ms: 0,
        last_called: BatchId(frozen),
        // Even batches are funded at once, and odd ones wait for the timeout.
        last_funded: BatchId(frozen.min(settled + 1) & !1),
        last_computed: BatchId(closed),
        last_certified: BatchId(closed),
    };
    Replay { view, is_ordered, effect_count: (frozen + closed + settled) as usize }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    /// The committed entries that had an effect.
    log: Vec<Action>,
    uncommitted: Vec<Action>,
    scheduler: Scheduler,
    /// The length of the prefix of `log` that the leader has applied.
    applied_count: usize,
    time_ms: u64,
    term_start_ms: u64,
    clock_offset_ms: i64,
    has_changed_leader: bool,
    has_closed_early: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Step {
    AdvanceClock,
    Poll,
    Commit,
    Apply,
    ChangeLeader { kept_count: usize, clock_offset_ms: i64 },
}

#[derive(Default)]
struct PipelineModel {
    replays: Mutex<HashMap<Vec<Action>, Replay>>,
    /// A defect, to show that the check can fail: a new leader continues the old one's timers.
    keeps_timers: bool,
}

impl PipelineModel {
    fn get_replay(&self, log: &[Action]) -> Replay {
        *self.replays.lock().entry(log.to_vec()).or_insert_with(|| replay_log(log))
    }

    fn execute(&self, state: &mut State, step: Step) {
        match step {
            Step::AdvanceClock => state.time_ms += STEP_MS,
            Step::Poll => {
                let view = self.get_replay(&state.log[..state.applied_count]).view;
                let time_ms =
                    (START_MS + state.time_ms).saturating_add_signed(state.clock_offset_ms);
                let majority_time = Some(MajorityTime { time_ms, max_time_ms: u64::MAX });
                let now = Now { monotonic_ms: state.time_ms, own_time_ms: time_ms, majority_time };
                let plan = state.scheduler.poll(&view, &Default::default(), now);
                let closes_unfunded = plan.actions.iter().any(|action| {
                    matches!(action, Action::CloseFunding { batch_id } if *batch_id > view.last_funded)
                });
                state.has_closed_early |=
                    closes_unfunded && state.time_ms < state.term_start_ms + STEP_MS;
                state.uncommitted.extend(plan.actions);
            }
            Step::Commit => {
                state.log.push(state.uncommitted.remove(0));
                state.log.truncate(self.get_replay(&state.log).effect_count);
            }
            Step::Apply => state.applied_count += 1,
            Step::ChangeLeader { kept_count, clock_offset_ms } => {
                state.uncommitted.truncate(kept_count);
                state.applied_count = state.applied_count.saturating_sub(1);
                (state.term_start_ms, state.clock_offset_ms) = (state.time_ms, clock_offset_ms);
                state.has_changed_leader = true;
                if !self.keeps_timers {
                    state.scheduler = Scheduler::default();
                }
            }
        }
    }

    /// Runs a fair schedule, and returns whether the collecting batch settles.
    fn can_settle(&self, mut state: State) -> bool {
        let batch_id = self.get_replay(&state.log).view.pipeline.collecting_batch();
        (0..20).any(|_| {
            self.execute(&mut state, Step::AdvanceClock);
            self.execute(&mut state, Step::Poll);
            while !state.uncommitted.is_empty() {
                self.execute(&mut state, Step::Commit);
            }
            state.applied_count = state.log.len();
            self.get_replay(&state.log).view.pipeline.last_settled >= batch_id
        })
    }
}

impl Model for PipelineModel {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        steps.extend((state.time_ms < MAX_STEP_COUNT * STEP_MS).then_some(Step::AdvanceClock));
        steps.extend((state.uncommitted.len() < MAX_UNCOMMITTED_COUNT).then_some(Step::Poll));
        steps.extend((!state.uncommitted.is_empty()).then_some(Step::Commit));
        steps.extend((state.applied_count < state.log.len()).then_some(Step::Apply));
        for kept_count in (0..=state.uncommitted.len()).filter(|_| !state.has_changed_leader) {
            let offsets_ms = [-(STEP_MS as i64), 0, STEP_MS as i64];
            steps.extend(
                offsets_ms
                    .map(|clock_offset_ms| Step::ChangeLeader { kept_count, clock_offset_ms }),
            );
        }
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let mut next = state.clone();
        self.execute(&mut next, step);
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(ORDER, |model, state| model.get_replay(&state.log).is_ordered),
            Property::<Self>::always(TIMEOUT, |_, state| !state.has_closed_early),
            Property::<Self>::always(PROGRESS, |model, state| model.can_settle(state.clone())),
            Property::<Self>::sometimes(FULL_PIPELINE, |model, state| {
                let pipeline = model.get_replay(&state.log).view.pipeline;
                let is_new_leader =
                    state.has_changed_leader && state.scheduler == Scheduler::default();
                is_new_leader && pipeline.count_batches_in_flight() == MAX_BATCHES_IN_FLIGHT
            }),
        ]
    }
}

#[test]
fn pipeline_keeps_its_order_and_progress_across_a_leader_change() {
    let checker = PipelineModel::default().checker().spawn_dfs().join();
    println!("{} states", checker.unique_state_count());
    checker.assert_properties();
}

#[test]
fn inherited_timers_close_funding_early() {
    let checker = PipelineModel { keeps_timers: true, ..Default::default() }.checker();
    let checker = checker.finish_when(HasDiscoveries::AnyFailures).spawn_bfs().join();
    checker.assert_any_discovery(TIMEOUT);
}
