//! Three members trade while requests and replies are delayed, duplicated, reordered and lost, and nodes crash.

use std::{collections::BTreeMap, time::Duration};

use kairn_outbox::{NewRow, Submission};
use kairn_protocol::*;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::{network::*, node::*};

const STEP_COUNT: usize = 1500;

enum Message {
    Request(SignedCommand),
    Reply(u64, Outcome),
}

#[derive(Default)]
struct BackOffice {
    /// Its rows in order, each with whether it has been stored.
    rows: Vec<(NewRow, bool)>,
    /// The counterparties' trades that it has yet to submit.
    unsent_matches: Vec<NewRow>,
    submissions: Vec<Submission>,
    withdrawals: Vec<CommandResult>,
    /// The withdrawals whose outcome a crash has hidden.
    unknown_withdrawal_count: usize,
    confirmed_withdrawal_count: usize,
    /// The length of `rows` at the last crash.
    first_volatile_index: usize,
}

struct Simulation {
    random: ChaCha8Rng,
    network: Network,
    nodes: [Node; 3],
    offices: [BackOffice; 3],
    messages: Vec<(usize, Message)>,
    trade_count: u32,
}

impl Simulation {
    fn new(seed: u64) -> Self {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let parameters = Parameters {
            max_batch_trades: [30, 1000][random.random_range(0..2)],
            max_pending_trades: [8, 40, 10_000][random.random_range(0..3)],
            ..Parameters::default()
        };
        // Under matched agreements, a full quota of unmatched trades is freed only by their matches.
        let mode = [AgreementMode::Matched, AgreementMode::Trusted][random.random_range(0..2)];
        let mut network = Network::new(parameters, mode);
        let nodes = MEMBERS.map(|member| Node::start(&mut network, member));
        Self {
            random,
            network,
            nodes,
            offices: Default::default(),
            messages: Vec::new(),
            trade_count: 0,
        }
    }

    fn submit_rows(&mut self, index: usize, rows: Vec<NewRow>) {
        self.offices[index].rows.extend(rows.iter().map(|row| (row.clone(), false)));
        self.offices[index].submissions.push(self.nodes[index].submit(rows));
    }

    fn submit_new_trades(&mut self, index: usize) {
        let rows = (0..self.random.random_range(1..12)).map(|_| {
            let counterparty = MEMBERS[(index + self.random.random_range(1..3)) % 3];
            self.trade_count += 1;
            let trade_id = format!("T{}", self.trade_count);
            self.offices[counterparty.to_index()].unsent_matches.push(build_row(
                counterparty,
                MEMBERS[index],
                &trade_id,
            ));
            build_row(MEMBERS[index], counterparty, &trade_id)
        });
        let rows = rows.collect();
        self.submit_rows(index, rows);
    }

    fn deliver_message(&mut self) {
        // Most messages keep their order.
        let range = if self.random.random_bool(0.8) { 1 } else { self.messages.len() };
        let (index, message) = self.messages.remove(self.random.random_range(0..range));
        match message {
            _ if self.random.random_bool(0.1) => {}
            Message::Request(command) => {
                if self.random.random_bool(0.1) {
                    self.messages.push((index, Message::Request(command.clone())));
                }
                let reply = Message::Reply(command.sequence, self.network.submit(command));
                self.messages.push((index, reply));
            }
            Message::Reply(sequence, outcome) => self.nodes[index].handle_reply(sequence, outcome),
        }
    }

    fn crash_node(&mut self, index: usize) {
        let office = &mut self.offices[index];
        office.submissions.clear();
        office.first_volatile_index = office.rows.len();
        for mut result in office.withdrawals.drain(..) {
            match result.try_recv() {
                Ok(_) => office.confirmed_withdrawal_count += 1,
                Err(_) => office.unknown_withdrawal_count += 1,
            }
        }
        self.nodes[index].crash();
        if self.random.random_bool(0.5) {
            self.submit_new_trades(index);
        }
        self.nodes[index].claim_epoch(&mut self.network);
    }

    fn run_step(&mut self) {
        let index = self.random.random_range(0..3);
        let (node, office) = (&mut self.nodes[index], &mut self.offices[index]);
        match self.random.random_range(0..1000) {
            0..40 => self.submit_new_trades(index),
            40..80 => {
                let rows = std::mem::take(&mut office.unsent_matches);
                self.submit_rows(index, rows);
            }
            80..90 => {
                let withdrawal = AssetAmount { asset: AssetId::CASH, amount: 1 };
                office.withdrawals.push(node.send_command(Command::Withdraw(withdrawal)));
            }
            90..110 => {
                // The rows of a suspended member are rejected, and would be accepted if they were sent again.
                let is_suspended = self.random.random_bool(0.2);
                let command = Command::SetSuspended { member: CAROL, is_suspended };
                self.network.execute(Principal::Operator, command);
            }
            110..130 => {
                node.flush();
                office.rows[office.first_volatile_index..].iter_mut().for_each(|it| it.1 = true);
            }
            130..138 => self.crash_node(index),
            138..141 => node.renew_epoch(&mut self.network),
            141..160 => self.network.settle_batch(),
            160..260 => node.read_stream(&self.network, self.random.random_range(1..100)),
            260..320 => {
                let commands = node.sending.values().take(3).cloned();
                self.messages.extend(commands.map(|command| (index, Message::Request(command))));
            }
            _ if !self.messages.is_empty() => self.deliver_message(),
            _ => {}
        }
        let commands =
            self.nodes[index].take_commands(Duration::from_millis(self.random.random_range(0..10)));
        self.messages
            .extend(commands.into_iter().map(|command| (index, Message::Request(command))));
    }

    /// Ends the faults, and matches whatever is unmatched, until no row waits.
    fn drain_outboxes(&mut self) {
        self.network.execute(
            Principal::Operator,
            Command::SetSuspended { member: CAROL, is_suspended: false },
        );
        for index in 0..3 {
            let rows = std::mem::take(&mut self.offices[index].unsent_matches);
            self.submit_rows(index, rows);
        }
        let parameters = self.network.ledger.admission().directory().parameters().clone();
        for round in 0..400 {
            if round == 20 {
                // A trade whose match was lost or rejected uses its quota for ever.
                let parameters = Parameters { max_pending_trades: 10_000, ..parameters.clone() };
                self.network.execute(Principal::Operator, Command::SetParameters(parameters));
            }
            self.nodes
                .iter_mut()
                .for_each(|node| node.run_for(&mut self.network, Duration::from_millis(100)));
            if self
                .nodes
                .iter()
                .all(|node| node.state.count_rows() + node.state.count_commands() == 0)
            {
                return;
            }
            self.network.settle_batch();
        }
        panic!("rows remain: {:?}", self.nodes.each_ref().map(|node| node.state.count_rows()));
    }

    /// Returns the numbers of deferred rows, of rejected rows and of matches by number.
    fn check_member(&mut self, index: usize) -> [usize; 3] {
        let (office, results) =
            (&mut self.offices[index], self.network.list_results(MEMBERS[index]));
        assert!(office.submissions.iter().all(Submission::is_answered));
        let mut final_results = BTreeMap::new();
        for (id, result) in results.iter().filter(|it| !matches!(it.1, RowResult::Deferred(_))) {
            let find_match = || {
                let is_match = |row: &&NewRow| {
                    self.network.find_number(row).map(RowResult::Duplicate) == Some(*result)
                };
                office.rows.iter().map(|it| &it.0).find(is_match).unwrap().trade.trade_id
            };
            let id = id.unwrap_or_else(find_match).to_string();
            assert_eq!(final_results.insert(id.clone(), *result), None, "{id} has two results");
        }
        for (trade, ack) in &self.nodes[index].answers {
            let expected = match final_results[trade.trade_id.as_str()] {
                RowResult::Accepted { number, .. } => TradeAck::Accepted(number),
                RowResult::Duplicate(number) => TradeAck::Duplicate(number),
                RowResult::Rejected(rejection) => TradeAck::Rejected(rejection),
                RowResult::Deferred(_) => unreachable!(),
            };
            assert_eq!(*ack, expected);
        }
        let mut last_numbers = BTreeMap::new();
        for (row_index, (NewRow { trade, .. }, is_durable)) in office.rows.iter().enumerate() {
            match final_results.get(trade.trade_id.as_str()) {
                Some(RowResult::Accepted { number, .. }) => {
                    let previous = last_numbers.insert(trade.terms.counterparty, *number);
                    assert!(previous < Some(*number), "{} was overtaken", trade.trade_id);
                }
                Some(_) => {}
                None => assert!(
                    !is_durable && row_index < office.first_volatile_index,
                    "{} is lost",
                    trade.trade_id
                ),
            }
        }
        let answered_count =
            office.withdrawals.iter_mut().map(|it| it.try_recv().unwrap().unwrap()).count();
        let confirmed_count = office.confirmed_withdrawal_count + answered_count;
        let recorded = self.network.iter_recorded(MEMBERS[index]);
        let applied_count = recorded
            .filter(|it| matches!(it.command.decode_command(), Ok(Command::Withdraw(_))))
            .count();
        assert!(
            (confirmed_count..=confirmed_count + office.unknown_withdrawal_count)
                .contains(&applied_count)
        );
        self.nodes[index].flush();
        self.nodes[index].crash();
        assert_eq!(self.nodes[index].state.count_rows(), 0, "the log has an answered row");
        [
            results.iter().filter(|it| matches!(it.1, RowResult::Deferred(_))).count(),
            results.iter().filter(|it| matches!(it.1, RowResult::Rejected(_))).count(),
            results.iter().filter(|it| it.0.is_none()).count(),
        ]
    }
}

/// `KAIRN_OUTBOX_SEEDS` sets the number of seeds.
#[test]
fn each_row_gets_one_result_in_order_and_no_stored_row_is_lost() {
    let seed_count = std::env::var("KAIRN_OUTBOX_SEEDS").map_or(24, |text| text.parse().unwrap());
    let mut totals = [0; 3];
    for seed in 0..seed_count {
        println!("seed {seed}");
        let mut simulation = Simulation::new(seed);
        (0..STEP_COUNT).for_each(|_| simulation.run_step());
        simulation.drain_outboxes();
        for counts in [0, 1, 2].map(|index| simulation.check_member(index)) {
            totals.iter_mut().zip(counts).for_each(|(total, count)| *total += count);
        }
    }
    println!("deferred, rejected, matched by number: {totals:?}");
    assert!(totals.iter().all(|total| *total > 100), "the seeds miss a case: {totals:?}");
}
