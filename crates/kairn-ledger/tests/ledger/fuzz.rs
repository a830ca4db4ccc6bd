//! Seeded random entries. The model checks every one, and a twin that keeps restarting from its
//! own snapshots, and never works ahead of a control entry, must produce the same bytes.

use std::collections::BTreeMap;

use kairn_protocol::{Capability, limits::MAX_AMOUNT, *};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::network::*;

const MEMBER_COUNT: u16 = 4;
const INSTRUMENT_COUNT: u32 = 3;

struct Generator {
    rng: ChaCha8Rng,
    /// The newest rules of the run.
    rules_version: u32,
    /// Whether some groups have the flag `adds_no_trade`.
    withdraws_ids: bool,
    sent: Vec<SignedCommand>,
    /// Each accepted trade, as the row with which its receiver would match it, and each withdrawn row.
    received: Vec<(MemberId, TradeDate, TradeId, TradeTerms)>,
}

impl Generator {
    fn new(seed: u64, rules_version: u32, withdraws_ids: bool) -> Self {
        Self {
            rng: ChaCha8Rng::seed_from_u64(seed),
            rules_version,
            withdraws_ids,
            sent: Vec::new(),
            received: Vec::new(),
        }
    }

    fn note_received_trades(&mut self, network: &Network) {
        for member in (0..MEMBER_COUNT).map(MemberId) {
            for event in network.list_events(member) {
                if let Event::TradeReceived { trade_date, trade_id, terms, .. } = event {
                    self.received.push((member, trade_date, trade_id, terms));
                }
            }
        }
    }

    /// Lets either party of each row of `group` submit it later.
    fn note_withdrawn_rows(&mut self, signer: Principal, group: &TradeGroup) {
        let Principal::Member(member) = signer else { return };
        for row in group.iter_rows().flatten() {
            let trade_id = TradeId::from_parts(&group.id_prefix, row.id_suffix).unwrap();
            let trade = row.terms.to_trade(member, TradeNumber(0));
            let party = self.pick(&[member, row.terms.counterparty]);
            self.received.push((party, group.trade_date, trade_id, trade.to_terms(party)));
        }
    }

    /// Uses a recent trade's id again: with equal terms, other terms, or other parties.
    fn generate_repeated_id(&mut self) -> (Principal, Command) {
        let index =
            self.rng.random_range(self.received.len().saturating_sub(4)..self.received.len());
        let (mut member, trade_date, trade_id, mut terms) = self.received[index];
        match self.rng.random_range(0..4) {
            0 => terms.amount = self.generate_amount(),
            1 => {
                (member, terms.counterparty) =
                    (MemberId(member.0 ^ 2), MemberId(terms.counterparty.0 ^ 2))
            }
            _ => {}
        }
        (Principal::Member(member), build_group(trade_date, &[(trade_id.as_str(), terms)]))
    }

    fn pick<T: Copy>(&mut self, choices: &[T]) -> T {
        choices[self.rng.random_range(0..choices.len())]
    }

    fn generate_amount(&mut self) -> u64 {
        if self.rng.random_ratio(1, 25) {
            self.pick(&[0, MAX_AMOUNT - 1, MAX_AMOUNT, MAX_AMOUNT + 1, u64::MAX])
        } else {
            self.rng.random_range(1..30)
        }
    }

    fn generate_member(&mut self) -> MemberId {
        let extra_count = u16::from(self.rng.random_ratio(1, 8)) * 2;
        MemberId(self.rng.random_range(0..MEMBER_COUNT + extra_count))
    }

    fn generate_asset_amount(&mut self) -> AssetAmount {
        let last_asset = INSTRUMENT_COUNT + u32::from(self.rng.random_ratio(1, 8));
        AssetAmount {
            asset: AssetId(self.rng.random_range(0..=last_asset)),
            amount: self.generate_amount(),
        }
    }

    fn generate_group(&mut self) -> Command {
        let rows = (0..self.rng.random_range(0..5)).map(|_| {
            let AssetAmount { asset, amount } = self.generate_asset_amount();
            let terms =
                build_purchase(self.generate_member(), asset, amount, self.generate_amount());
            let side = self.pick(&[Side::Buy, Side::Sell]);
            (self.rng.random_range(0..600).to_string(), TradeTerms { side, ..terms })
        });
        let rows: Vec<_> = rows.collect();
        build_group(TradeDate(TODAY.0 - 5 + self.pick(&[0, 5, 5, 5, 5, 6, 7])), &rows)
    }

    fn generate_instruction(&mut self, network: &Network) -> (Principal, Command) {
        let pending = &network.model.pending;
        let trade = pending.values().nth(self.rng.random_range(0..=pending.len().min(4)));
        let Trade { number: trade, buyer, seller, .. } = trade.copied().unwrap_or_default();
        let command = match self.rng.random_range(0..6) {
            5 => Command::RequireMatch { trades: vec![trade, TradeNumber(trade.0 + 1)] },
            0 => Command::Hold { trade },
            1 | 2 => Command::Release { trade },
            _ => Command::Cancel { trade },
        };
        (Principal::Member(self.pick(&[buyer, seller, buyer, seller, ALICE])), command)
    }

    fn generate_operator_command(&mut self) -> Command {
        match self.rng.random_range(0..11) {
            0 => Command::AdmitMembers(vec![build_admission(MEMBER_COUNT)]),
            1 => Command::SetSchedule { first_close_ms: self.pick(&[0, START_MS, u64::MAX]) },
            2 => Command::AddReplica(build_replica(self.rng.random_range(0..7))),
            3 => Command::RemoveReplica { replica: ReplicaId(self.rng.random_range(0..7)) },
            4 => Command::ActivateRules {
                version: self.pick(&[0, 1, 3, self.rules_version]),
                first_batch: BatchId(self.generate_amount()),
            },
            5 => Command::SetParameters(Parameters {
                is_readmission_enabled: self.rng.random_ratio(3, 4),
                max_retry_trades: self.pick(&[0, 1, 3, 10, 1000]),
                max_batch_trades: self.pick(&[5, 1000]),
                max_pending_trades: self.pick(&[10, u64::MAX]),
                max_clock_step_ms: self.pick(&[10_000, DAY_MS / 8]),
                ..Parameters::default()
            }),
            6 => Command::SetPaused { is_paused: self.rng.random() },
            7 => Command::RewindClock,
            _ => Command::SetSuspended {
                member: self.generate_member(),
                is_suspended: self.rng.random_ratio(1, 5),
            },
        }
    }

    fn generate_command(&mut self, network: &Network) -> (Principal, Command) {
        let (member, item) = (self.generate_member(), self.generate_asset_amount());
        if network.ledger.admission().is_paused() && self.rng.random_ratio(1, 8) {
            return (Principal::Operator, Command::SetPaused { is_paused: false });
        }
        let command = match self.rng.random_range(0..50) {
            0..10 => self.generate_group(),
            10..14 => Command::Authorise(vec![item, self.generate_asset_amount()]),
            14 => Command::Revoke { asset: item.asset },
            15 | 16 => Command::Withdraw(item),
            17 => Command::ReportReady,
            18 | 39 => {
                let limits = [
                    AgreementLimit::Revoked,
                    AgreementLimit::Value(item.amount),
                    AgreementLimit::Unlimited,
                    AgreementLimit::MatchedValue(item.amount),
                    AgreementLimit::MatchedUnlimited,
                ];
                Command::SetAgreements(vec![Agreement {
                    submitter: self.generate_member(),
                    limit: self.pick(&limits),
                }])
            }
            19..27 => {
                let batch_id =
                    BatchId(network.get_pipeline().last_closed.0 + self.pick(&[0, 1, 1, 1, 2]));
                let mut authorisation =
                    network.build_authorisation(member, batch_id, self.generate_amount());
                authorisation.delivery_caps.extend(self.rng.random_ratio(1, 4).then_some(item));
                Command::AuthoriseBatch(authorisation)
            }
            27..33 => return self.generate_instruction(network),
            33..38 => {
                let deposit = Deposit { member, asset: item.asset, amount: item.amount };
                let reference = format!("{member}-{}", item.amount);
                let command = if self.rng.random() {
                    Command::Deposit(vec![deposit])
                } else {
                    Command::DepositOnce(vec![ReferencedDeposit { reference, deposit }])
                };
                return (if item.asset == CASH { CENTRAL_BANK } else { DEPOSITORY }, command);
            }
            38 if self.rng.random_ratio(1, 10) => {
                // The member alternates between a key that signs nothing here and its usual one.
                let new_key =
                    self.pick(&[derive_key("spare").public_key(), build_admission(member.0).key]);
                return (Principal::Recovery(member), Command::RecoverKey { new_key });
            }
            40 => Command::ReportFundingEnabled { is_enabled: self.rng.random_ratio(2, 3) },
            41 if self.rng.random() => Command::ClaimEpoch {
                node: NodeId(1),
                is_promoted: false,
                nonce: self.rng.random(),
            },
            41 => Command::ReportRules { version: self.rules_version },
            42..47 if !self.received.is_empty() => return self.generate_repeated_id(),
            _ => return (Principal::Operator, self.generate_operator_command()),
        };
        (Principal::Member(member), command)
    }

    fn generate_signed(&mut self, network: &Network, index_in_entry: u64) -> SignedCommand {
        if !self.sent.is_empty() && self.rng.random_ratio(1, 10) {
            return self.sent[self.rng.random_range(0..self.sent.len())].clone();
        }
        let (signer, command) = self.generate_command(network);
        let next_sequence = network.ledger.admission().get_next_sequence(signer);
        let sequence = match command {
            Command::ClaimEpoch { .. } if self.rng.random_ratio(3, 4) => {
                NodeEpoch::from_sequence(next_sequence).next().claim_sequence()
            }
            // A gap, which a later command fills out of order.
            _ => (next_sequence + index_in_entry)
                .saturating_add_signed(self.pick(&[0, 0, 10, 20, -9])),
        };
        let key = RequestKey::new(&[self.rng.random_range(0..50)], &self.rng.random::<bool>());
        let payload = match command.clone() {
            Command::SubmitTrades(group) if self.withdraws_ids && self.rng.random_ratio(1, 8) => {
                self.note_withdrawn_rows(signer, &group);
                let epoch = network.ledger.admission().history_epoch().id;
                SignedCommand::encode_payload_without_new_trades(group, self.rng.random(), epoch)
            }
            Command::SubmitTrades(group) => {
                SignedCommand::encode_trade_payload(group, self.rng.random_ratio(1, 3))
            }
            Command::ClaimEpoch { .. } => SignedCommand::encode_payload(&command, None),
            _ => {
                SignedCommand::encode_payload(&command, self.rng.random_ratio(1, 4).then_some(key))
            }
        };
        let mut signed = network.sign_payload(signer, sequence, payload);
        // A mutated replica key would be one that cannot sign here.
        if self.rng.random_ratio(1, 8) && !matches!(command, Command::AddReplica(_)) {
            let mut payload = signed.payload.to_vec();
            let index = self.rng.random_range(0..payload.len());
            payload[index] = self.rng.random();
            signed.payload = payload.into();
            signed.signature =
                derive_key(signer).sign(&signed.compute_digest(network.get_network_id()));
        }
        self.sent.push(signed.clone());
        signed
    }

    fn generate_entry(&mut self, network: &Network) -> Entry {
        let pipeline = network.get_pipeline();
        match self.rng.random_range(0..10) {
            0 => Entry::Freeze {
                batch_id: pipeline.collecting_batch(),
                time_ms: self.pick(&[0, START_MS, START_MS + DAY_MS, u64::MAX]),
            },
            3 if network.ledger.admission().get_active_rules().has(Capability::NetworkNotices)
                && self.rng.random_ratio(1, 20) =>
            {
                Entry::BeginEpoch {
                    last_settled: BatchId(u64::MAX),
                    id: HistoryEpochId(self.rng.random_range(0..9)),
                    first_index: LogIndex::MAX,
                }
            }
            1 | 2 => {
                let close = Entry::CloseFunding { batch_id: pipeline.last_closed.next() };
                network.ledger.build_settle_entry().unwrap_or(close)
            }
            _ => {
                let indexes = 0..self.rng.random_range(0..4);
                Entry::Commands(indexes.map(|index| self.generate_signed(network, index)).collect())
            }
        }
    }
}

/// The commands have no event that the model needs.
fn activate_rules(network: &mut Network, version: u32) {
    let replicas = (1..7).map(|id| Principal::Replica(ReplicaId(id)));
    for signer in replicas.chain((0..=MEMBER_COUNT).map(|id| Principal::Member(MemberId(id)))) {
        network.ledger.execute(signer, &Command::ReportRules { version });
    }
    let first_batch = network.get_pipeline().collecting_batch();
    network.ledger.execute(Principal::Operator, &Command::ActivateRules { version, first_batch });
}

/// Returns the counts of the settled batches, and counts the words of each outcome's debug text.
fn run_seed(
    seed: u64,
    rules_version: u32,
    withdraws_ids: bool,
    word_counts: &mut BTreeMap<String, u64>,
) -> Vec<BatchCounts> {
    let mut generator = Generator::new(seed, rules_version, withdraws_ids);
    // A quarter of the networks activate `rules_version` during the run.
    let mut network = Network::with_rules(
        if seed.is_multiple_of(4) { rules_version - 1 } else { rules_version },
        MEMBER_COUNT,
        INSTRUMENT_COUNT as usize,
    );
    // In a network without assets, a trade that must wait would roll anyway.
    for member in (0..MEMBER_COUNT).map(MemberId).filter(|_| !seed.is_multiple_of(3)) {
        (0..=INSTRUMENT_COUNT).for_each(|asset| network.fund(member, AssetId(asset), 50));
    }
    let mut preparation_rng = ChaCha8Rng::seed_from_u64(!seed);
    let mut twin = network.clone();
    let mut counts = Vec::new();
    for entry_index in 0..600 {
        if entry_index == 150 {
            [&mut network, &mut twin].into_iter().for_each(|it| activate_rules(it, rules_version));
        }
        let entry = generator.generate_entry(&network);
        let command_count = if let Entry::Commands(commands) = &entry { commands.len() } else { 0 };
        let (output, twin_output) =
            (network.apply(entry.clone()), twin.ledger.apply(entry).unwrap());
        assert_eq!(output.replies.len(), command_count);
        assert_eq!(
            (&output.replies, &output.progress),
            (&twin_output.replies, &twin_output.progress)
        );
        assert_eq!(network.ledger.events(), twin.ledger.events(), "seed {seed}");
        generator.note_received_trades(&network);
        for reply in &output.replies {
            let text = format!("{:?}", reply.outcome);
            for word in text
                .split(|it: char| !it.is_alphabetic())
                .filter(|it| it.starts_with(char::is_uppercase))
            {
                *word_counts.entry(word.to_owned()).or_default() += 1;
            }
        }
        network.ledger.is_funding_ready();
        while preparation_rng.random_ratio(3, 4) && network.ledger.prepare_step() {}
        if generator.rng.random_ratio(1, 5)
            && let Some(bytes) = twin.write_snapshot()
        {
            assert_eq!(network.write_snapshot().as_ref(), Some(&bytes), "seed {seed}");
            twin.restore_snapshot(&bytes).unwrap();
        }
        if let Some(kairn_ledger::Progress::Settled { report, .. }) = output.progress {
            counts.push(report.counts);
        }
    }
    counts
}

#[test]
fn random_entries_keep_every_promise_across_restores() {
    run_seeds(RULES_4, false);
}

#[test]
fn random_entries_keep_every_promise_across_restores_under_rules_5() {
    run_seeds(RULES_5, false);
}

#[test]
fn random_entries_with_withdrawn_ids_keep_every_promise_across_restores() {
    run_seeds(RULES_5, true);
}

/// `KAIRN_FUZZ_SEEDS` sets the number of seeds for a longer run.
fn run_seeds(rules_version: u32, withdraws_ids: bool) {
    let seed_count = std::env::var("KAIRN_FUZZ_SEEDS").map_or(100, |count| count.parse().unwrap());
    let mut word_counts = BTreeMap::new();
    let counts: Vec<_> = (0..seed_count)
        .flat_map(|seed| run_seed(seed, rules_version, withdraws_ids, &mut word_counts))
        .collect();
    for variant in [
        "ConflictingTermsHeld",
        "Duplicate",
        "FundingStopped",
        "ReferenceReused",
        "RequestKeyReused",
        "RequestRepeated",
        "StaleEpoch",
        "Superseded",
    ] {
        assert!(
            word_counts.get(variant) > Some(&(seed_count / 4)),
            "too few outcomes are {variant}: {word_counts:?}"
        );
    }
    assert!(!withdraws_ids || word_counts.get("Withdrawn") > Some(&seed_count), "{word_counts:?}");
    let sum_counts = |get_count: fn(&BatchCounts) -> u64| counts.iter().map(get_count).sum::<u64>();
    // A run that settles, retries or cancels nothing proves nothing.
    assert!(sum_counts(|counts| counts.settled_count) > 10 * seed_count);
    assert!(sum_counts(|counts| counts.retried_count) > 10 * seed_count);
    assert!(sum_counts(|counts| counts.cancelled_count) > seed_count);
}
