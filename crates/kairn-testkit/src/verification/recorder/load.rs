//! The open-loop load: trades, and the commands that race with their settlement.

use std::{sync::Arc, time::Duration};

use kairn_client::ClientError;
use kairn_member::{MemberError, MemberNode, NewTrade};
use kairn_protocol::{
    AssetAmount, AssetId, Command, Deposit, TradeAck, TradeId, TradeTerms,
    limits::MAX_COMMAND_ITEMS,
};
use rand::RngExt;
use tokio::time::{Instant, sleep, sleep_until};

use super::{
    Options, Recorder,
    workload::{Profile, Workload, get_profile},
};
use crate::verification::{Exchange, RecordSink};

const TICK_MS: u64 = 20;

/// What the parties do with a trade some time after its acknowledgement.
struct Instruction {
    /// `Some` to cancel the trade, `None` to hold it and release it later.
    counterparty_node: Option<MemberNode>,
    delay: Duration,
}

impl Recorder {
    pub(super) async fn send_command(&self, node: &MemberNode, command: Command) {
        let start_us = self.get_time_us();
        let answer = self.wait_for_answer(async {
            match node.execute_command(command.clone(), None).await {
                Err(MemberError::Rejected(rejection)) => Ok(Err(rejection)),
                result => result.map(Ok),
            }
        });
        let (answer, member, command) = (answer.await, Some(node.member_id()), Box::new(command));
        self.record_exchange(start_us, Exchange::Command { member, command, answer });
    }

    pub(super) async fn send_deposits(&self, deposits: Vec<Deposit>) {
        let (cash, securities): (Vec<_>, Vec<_>) =
            deposits.into_iter().partition(|deposit| deposit.asset == AssetId::CASH);
        for (issuer, deposits) in [(&self.central_bank, cash), (&self.depository, securities)] {
            for deposits in deposits.chunks(MAX_COMMAND_ITEMS) {
                let start_us = self.get_time_us();
                let command = Box::new(Command::Deposit(deposits.to_vec()));
                let answer = self.wait_for_answer(async {
                    match issuer.execute(&command).await {
                        Err(ClientError::Rejected(rejection)) => Ok(Err(rejection)),
                        result => result.map(Ok),
                    }
                });
                let answer = answer.await;
                self.record_exchange(start_us, Exchange::Command { member: None, command, answer });
            }
        }
    }

    /// Submits `trades`, and then applies `instruction` to the first.
    async fn send_trades(
        self: Arc<Self>,
        node: MemberNode,
        trades: Vec<(TradeId, TradeTerms)>,
        instruction: Option<Instruction>,
    ) {
        let (start_us, trade_date) = (self.get_time_us(), self.trade_date);
        let rows = trades.iter().map(|&(trade_id, terms)| NewTrade { trade_date, trade_id, terms });
        let request = async { node.submit_trades(rows.collect()).await?.wait_for_acks().await };
        let answer = self.wait_for_answer(request).await;
        let first_ack = answer.as_ref().ok().and_then(|acks| acks.first().copied());
        let (member, trade_id) = (node.member_id(), trades[0].0);
        let exchange = Exchange::Trades { member, replica: None, is_repeat: false, trades, answer };
        self.record_exchange(start_us, exchange);

        let Some(TradeAck::Accepted(trade)) = first_ack else { return };
        *self.last_acknowledged.lock() = Some(trade_id);
        let Some(Instruction { counterparty_node, delay }) = instruction else { return };
        let (first, second) = match counterparty_node {
            Some(_) => (Command::Cancel { trade }, Command::Cancel { trade }),
            None => (Command::Hold { trade }, Command::Release { trade }),
        };
        self.send_command(&node, first).await;
        sleep(delay).await;
        self.send_command(counterparty_node.as_ref().unwrap_or(&node), second).await;
    }
}

/// Sends on a fixed schedule, whether or not earlier requests have been answered.
pub async fn drive_load(
    recorder: &Arc<Recorder>,
    nodes: &[MemberNode],
    workload: &mut Workload,
    options: &Options,
) {
    let start = Instant::now();
    let mut due_trades = 0.0;
    for elapsed_ms in (0..options.duration.as_millis() as u64).step_by(TICK_MS as usize) {
        sleep_until(start + Duration::from_millis(elapsed_ms)).await;
        // One second in seven has twice the mean rate, so bursts drift across the batch boundary.
        let burst_factor = if elapsed_ms / 1000 % 7 == 6 { 2.0 } else { 5.0 / 6.0 };
        due_trades += burst_factor * (options.rate * TICK_MS) as f64 / 1000.0;
        let mut groups = vec![Vec::new(); nodes.len()];
        while due_trades >= 1.0 {
            let (member, trade_id, terms) = workload.generate_trade();
            groups[member.to_index()].push((trade_id, terms));
            due_trades -= 1.0;
        }
        for (node, trades) in nodes.iter().zip(groups) {
            // Each member acts about eight times a batch.
            if workload.random.random_range(0..options.batch_interval_ms) < 8 * TICK_MS {
                change_cover(recorder, node, workload);
            }
            let Some((_, terms)) = trades.first() else { continue };
            let random = &mut workload.random;
            let instruction = random.random_bool(0.01).then(|| Instruction {
                counterparty_node: random
                    .random_bool(0.5)
                    .then(|| nodes[terms.counterparty.to_index()].clone()),
                delay: Duration::from_millis(random.random_range(0..options.batch_interval_ms)),
            });
            recorder.requests.spawn(recorder.clone().send_trades(
                node.clone(),
                trades,
                instruction,
            ));
        }
    }
}

/// Raises or revokes the standing cash cap of `node`'s member, or moves its cash.
fn change_cover(recorder: &Arc<Recorder>, node: &MemberNode, workload: &mut Workload) {
    let (member, asset) = (node.member_id(), AssetId::CASH);
    let amount = workload.random.random_range(1..workload.cash_unit / 4);
    let command = match (get_profile(member), workload.random.random_range(0..8)) {
        (Profile::StandingCap, 0) | (Profile::TightCap, 0..4) => Command::Revoke { asset },
        (Profile::StandingCap | Profile::TightCap, _) => {
            Command::Authorise(vec![AssetAmount { asset, amount }])
        }
        (Profile::ShortOfCash, 0) => {
            Command::Deposit(vec![Deposit { member, asset, amount: 6 * amount }])
        }
        (Profile::ShortOfCash, _) => Command::Withdraw(AssetAmount { asset, amount }),
        _ => return,
    };
    let (requests, recorder, node) = (&recorder.requests, recorder.clone(), node.clone());
    requests.spawn(async move {
        match command {
            Command::Deposit(deposits) => recorder.send_deposits(deposits).await,
            command => recorder.send_command(&node, command).await,
        }
    });
}
