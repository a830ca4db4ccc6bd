//! The ledger and the auditor are two implementations of one set of rules. They must agree on any
//! order of any commands.

use kairn_audit::Auditor;
use kairn_protocol::*;
use rand::{RngExt, SeedableRng, rngs::Xoshiro256PlusPlus};

use crate::{
    history::audit_chunks,
    network::{Network, derive_key},
};

const MAX_MEMBER_COUNT: u16 = 7;

struct Generator {
    network: Network,
    rng: Xoshiro256PlusPlus,
    accepted_trades: Vec<Trade>,
}

impl Generator {
    fn draw_member(&mut self) -> MemberId {
        MemberId(self.rng.random_range(0..self.network.member_count))
    }

    fn draw_asset_amount(&mut self) -> AssetAmount {
        let asset = AssetId(self.rng.random_range(0..3));
        AssetAmount { asset, amount: self.rng.random_range(0..60) }
    }

    /// Small ranges make duplicates, conflicts and invalid rows common.
    fn submit_trades(&mut self, member: MemberId) {
        let mut rows = Vec::new();
        for _ in 0..self.rng.random_range(0..5) {
            let terms = TradeTerms {
                side: if self.rng.random() { Side::Buy } else { Side::Sell },
                counterparty: MemberId(self.rng.random_range(0..=self.network.member_count)),
                instrument: AssetId([1, 2, 1, 2, 1, 2, 0, 3][self.rng.random_range(0..8)]),
                quantity: self.rng.random_range(0..30),
                amount: self.rng.random_range(0..30),
            };
            let row = (self.rng.random_range(0..2000).to_string(), terms);
            rows.extend(std::iter::repeat_n(row, self.rng.random_range(1..=2)));
        }
        let rows: Vec<_> =
            rows.iter().map(|(trade_id, terms)| (trade_id.as_str(), *terms)).collect();
        if let Outcome::Applied(Receipt::Trades(acks)) = self.network.submit_trades(member, &rows) {
            for (ack, (_, terms)) in acks.iter().zip(rows) {
                if let TradeAck::Accepted(number) = ack {
                    self.accepted_trades.push(terms.to_trade(member, number));
                }
            }
        }
    }

    fn instruct_recent_trade(&mut self) {
        let age = self.rng.random_range(0..12);
        let Some(&Trade { number: trade, buyer, seller, .. }) =
            self.accepted_trades.iter().nth_back(age)
        else {
            return;
        };
        let commands =
            [Command::Hold { trade }, Command::Release { trade }, Command::Cancel { trade }];
        let command = &commands[self.rng.random_range(0..commands.len())];
        for party in [buyer, seller] {
            if self.rng.random_bool(0.7) {
                self.network.execute(Principal::Member(party), command);
            }
        }
    }

    fn replace_key(&mut self, member: MemberId) {
        let key = derive_key(self.rng.random::<u64>());
        let (signer, command) = match self.rng.random() {
            true => (Principal::Member(member), Command::RotateKey { new_key: key.public_key() }),
            false => {
                (Principal::Recovery(member), Command::RecoverKey { new_key: key.public_key() })
            }
        };
        assert_eq!(self.network.execute(signer, &command), Outcome::Applied(Receipt::Done));
        self.network.rotated_keys.insert(Principal::Member(member), key);
    }

    fn draw_account_command(&mut self) -> Command {
        let item = self.draw_asset_amount();
        let limits =
            [AgreementLimit::Revoked, AgreementLimit::Value(80), AgreementLimit::Unlimited];
        let limit = limits[self.rng.random_range(0..limits.len())];
        match self.rng.random_range(0..7) {
            0..3 => Command::Authorise(vec![item]),
            3 => Command::Revoke { asset: item.asset },
            4 => Command::Withdraw(item),
            5 => Command::SetAgreements(vec![Agreement { submitter: self.draw_member(), limit }]),
            _ if self.rng.random() => Command::Fence,
            _ => Command::ReportReady,
        }
    }

    fn apply_step(&mut self) {
        let (member, item) = (self.draw_member(), self.draw_asset_amount());
        match self.rng.random_range(0..100) {
            0..20 => self.submit_trades(member),
            20..50 => {
                let batch_id =
                    self.network.get_pipeline().last_closed.0 + self.rng.random_range(1..=2);
                let delivery_caps = Vec::from_iter(self.rng.random_bool(0.2).then_some(item));
                let cash_cap = self.rng.random_range(0..120);
                self.network.authorise_batch(member, BatchId(batch_id), cash_cap, delivery_caps);
            }
            50..70 => {
                let command = self.draw_account_command();
                self.network.execute(Principal::Member(member), &command);
            }
            70..75 => self.network.deposit_asset(member, item.asset, item.amount),
            75..82 => self.instruct_recent_trade(),
            82..85 => {
                let is_suspended = self.rng.random_bool(0.15);
                self.network
                    .execute(Principal::Operator, &Command::SetSuspended { member, is_suspended });
            }
            85 => self.replace_key(member),
            86 if self.network.member_count < MAX_MEMBER_COUNT => self.network.admit_member(),
            86..91 => {
                let offsets_ms = [0, 3, -3, 10_000, 25_000, -3_600_000, -3_600_001, -3_610_000];
                self.network.freeze_batch_at_offset(offsets_ms[self.rng.random_range(0..8)]);
            }
            91..95 => self.network.close_funding(),
            _ => self.network.settle_batch(),
        }
    }
}

/// Returns a network whose last entry is a `Settle`.
pub fn generate_history(seed: u64) -> Network {
    let max_retry_trades = if seed.is_multiple_of(2) { 1000 } else { 8 };
    let network = Network::new(4, 80, Parameters { max_retry_trades, ..Parameters::default() });
    let rng = Xoshiro256PlusPlus::seed_from_u64(seed);
    let mut generator = Generator { network, rng, accepted_trades: Vec::new() };
    (0..600).for_each(|_| generator.apply_step());
    let mut network = generator.network;
    network.run_batch();
    network
}

#[test]
fn every_history_of_the_ledger_passes() {
    let (mut settled, mut cancelled, mut pending) = (0, 0, 0);
    for seed in 0..100 {
        let network = generate_history(seed);
        let auditor = Auditor::new(&network.genesis).with_threads(seed as usize % 3);
        let auditor = auditor.with_trade_id_limit([1 << 20, 16, 1, 100][seed as usize % 4]);
        let auditor = audit_chunks(auditor, network.get_settled_chunks());
        let summary = auditor.unwrap_or_else(|error| panic!("seed {seed}: {error}")).summary;
        let settlement = network.ledger.settlement();
        assert_eq!(summary.settled, settlement.settled_trade_count(), "seed {seed}");
        assert_eq!(summary.pending, settlement.pending_trade_count(), "seed {seed}");
        assert_eq!(summary.settlement_digest, settlement.chain().digest, "seed {seed}");
        settled += summary.settled;
        cancelled += summary.cancelled;
        pending += summary.pending;
    }
    assert!(settled > 1000 && cancelled > 50 && pending > 1000, "{settled} {cancelled} {pending}");
}

#[test]
fn growth_from_a_single_replica_passes() {
    let mut network = Network::with_replicas(1, 2, 80, Parameters::default());
    let signer = Principal::Replica(ReplicaId(2));
    let (key, address) = (derive_key(signer).public_key(), "replica-2:7400".to_owned());
    for (signer, command, expected_count) in [
        (
            Principal::Operator,
            Command::AddReplica(ReplicaInfo { id: ReplicaId(2), key, address }),
            1,
        ),
        (signer, Command::ReportRules { version: RULES_VERSION }, 2),
    ] {
        network.execute(signer, &command);
        network.freeze_batch();
        network.close_funding();
        network.settle_batch();
        assert_eq!(network.ledger.settlement().chain().signers.len(), expected_count);
    }
    audit_chunks(Auditor::new(&network.genesis), network.get_settled_chunks()).unwrap();
}
