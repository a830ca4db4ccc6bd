//! Random commands in every phase of overlapping batches.

use std::collections::BTreeSet;

use kairn_protocol::*;
use rand::{RngExt, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;

use super::{calendar::build_day, network::*};
use crate::network::{CASH, TODAY, build_purchase};

const MEMBER_COUNT: u16 = 4;
/// The days from today to the last one that the random steps reach.
const LAST_DAY: u16 = 8;
/// Two of the instruments share a shard of the close.
const ASSETS: [AssetId; 4] = [CASH, AssetId(1), AssetId(2), AssetId(65)];

struct Generator {
    rng: ChaCha8Rng,
    market: Market,
    /// Each submitted id, with its terms. The number is that of its acceptance, if any.
    trades: Vec<(String, Trade, OptionalTerms)>,
    /// Whether the history has optional terms, splits and a calendar.
    has_business_days: bool,
    /// The days since the first.
    day_count: u16,
    step_index: u64,
}

impl Generator {
    fn pick_member(&mut self) -> MemberId {
        MemberId(self.rng.random_range(0..MEMBER_COUNT))
    }

    fn pick_amount(&mut self) -> AssetAmount {
        AssetAmount {
            asset: *ASSETS.choose(&mut self.rng).unwrap(),
            amount: self.rng.random_range(1..60),
        }
    }

    /// Returns the version of a request that may have been delayed.
    fn pick_version(&mut self) -> u64 {
        self.step_index.saturating_sub(self.rng.random_range(0..20))
    }

    /// Returns a recent trade, and one of its parties.
    fn pick_trade(&mut self) -> Option<(String, Trade, OptionalTerms, MemberId)> {
        let (trade_id, trade, terms) =
            self.trades[self.trades.len().saturating_sub(25)..].choose(&mut self.rng)?.clone();
        Some((trade_id, trade, terms, *[trade.buyer, trade.seller].choose(&mut self.rng)?))
    }

    /// Returns optional terms, and adapts `trade` to them.
    fn pick_optional_terms(&mut self, trade: &mut Trade) -> OptionalTerms {
        if !self.has_business_days {
            return OptionalTerms::default();
        }
        let mut terms = OptionalTerms { allows_partial: self.rng.random(), ..Default::default() };
        if self.rng.random_ratio(1, 3) {
            let day_count = self.day_count + self.rng.random_range(0..3);
            terms.settlement_date = build_dated_terms(day_count).settlement_date;
        }
        if let Some((trade_id, earlier, ..)) =
            self.pick_trade().filter(|_| self.rng.random_ratio(1, 3))
        {
            (trade.buyer, trade.seller) = (earlier.seller, earlier.buyer);
            terms.after = build_successor_terms(&trade_id).after;
        }
        match self.rng.random_range(0..8) {
            0 => (terms.kind, trade.amount) = (TradeKind::Free, 0),
            1 => (terms.kind, trade.instrument, trade.quantity) = (TradeKind::Payment, CASH, 0),
            _ => {}
        }
        terms
    }

    fn split_trade(&mut self) {
        let pending = self.market.observer.list_pending_trades();
        let Some(trade) = pending.choose(&mut self.rng) else { return };
        let party = if self.rng.random_ratio(9, 10) { trade.seller } else { trade.buyer };
        _ = self.market.split_trade(party, trade.number, self.rng.random_range(0..=trade.quantity));
    }

    /// Instructs a pending trade by number, which reaches children too.
    fn instruct_pending_trade(&mut self) {
        let pending = self.market.observer.list_pending_trades();
        let Some(trade) = pending.choose(&mut self.rng) else { return };
        let instruction =
            *[TradeInstruction::Hold, TradeInstruction::Cancel].choose(&mut self.rng).unwrap();
        for party in [trade.buyer, trade.seller].into_iter().take(self.rng.random_range(1..3)) {
            self.market.instruct(
                party,
                self.step_index,
                TradeReference::Number(trade.number),
                instruction,
            );
        }
    }

    /// Moves the next close to the cut-off, past it, or to the next opening.
    fn advance_clock(&mut self) {
        let view = self.market.ledger.admission().to_calendar_view();
        let day = view.days.unwrap()[0];
        let is_open = view.business_day.is_some_and(BusinessDay::stays_open);
        let delay_ms = if self.rng.random() { 0 } else { 600_000 };
        let first_close_ms = if is_open { day.cutoff_ms + delay_ms } else { day.opening_ms };
        if day.date.0 < TODAY.0 + LAST_DAY {
            self.day_count = day.date.0 - TODAY.0;
            self.market.operate(Command::SetSchedule { first_close_ms });
        }
    }

    fn submit_new_trade(&mut self) {
        let (buyer, seller, instrument) =
            (self.pick_member(), self.pick_member(), ASSETS[self.rng.random_range(1..4)]);
        let terms = build_purchase(
            seller,
            instrument,
            self.rng.random_range(1..20),
            self.rng.random_range(1..40),
        );
        let (mut trade, trade_id) =
            (terms.to_trade(buyer, TradeNumber(0)), format!("T{}", self.rng.random_range(0..400)));
        let optional_terms = self.pick_optional_terms(&mut trade);
        let submitter = if self.rng.random() { trade.buyer } else { trade.seller };
        let row = TermsRow {
            is_held: self.rng.random_ratio(1, 20),
            ..add_terms(build_row(&trade_id, trade.to_terms(submitter)), optional_terms)
        };
        if let RowResult::Accepted { number, .. } = self.market.submit_row(submitter, row) {
            trade.number = number;
        }
        self.trades.push((trade_id, trade, optional_terms));
    }

    fn repeat_trade(&mut self) {
        let Some((trade_id, mut trade, optional_terms, party)) = self.pick_trade() else { return };
        trade.amount += u64::from(self.rng.random_ratio(1, 12));
        let (terms, version) = (trade.to_terms(party), RequestVersion(self.pick_version()));
        let row = match self.rng.random() {
            true => build_match(party, &trade_id, terms, trade.number),
            false => Row::Terms(TermsRow {
                version,
                is_held: self.rng.random_ratio(1, 20),
                ..add_terms(build_row(&trade_id, terms), optional_terms)
            }),
        };
        self.market.submit_rows(party, &[row]);
    }

    fn instruct_trade(&mut self) {
        let Some((trade_id, trade, terms, party)) = self.pick_trade() else { return };
        let release = TradeInstruction::Release {
            accepted_terms: Some(trade.compute_terms_digest(Some(&terms))),
        };
        let instructions = [
            TradeInstruction::Hold,
            release,
            release,
            release,
            TradeInstruction::Dispute,
            TradeInstruction::Cancel,
        ];
        let (instruction, version) =
            (*instructions.choose(&mut self.rng).unwrap(), self.pick_version());
        let reference = if self.rng.random() {
            build_id(&trade_id)
        } else {
            TradeReference::Number(trade.number)
        };
        if self.rng.random_ratio(1, 10) {
            self.market.send(party, version, Command::RequireMatch { trades: vec![trade.number] });
        } else {
            self.market.instruct(party, version, reference, instruction);
        }
    }

    fn send_account_command(&mut self) {
        let (member, amount, version) =
            (self.pick_member(), self.pick_amount(), self.pick_version());
        let mode = if self.rng.random() { AgreementMode::Matched } else { AgreementMode::Trusted };
        let limit = AgreementLimit::new(mode, self.rng.random_ratio(1, 4).then_some(200));
        let command = match self.rng.random_range(0..5) {
            0 => Command::Withdraw(amount),
            1 => Command::Authorise(vec![amount]),
            2 => Command::Revoke { asset: amount.asset },
            3 => Command::SetAgreements(vec![Agreement { submitter: self.pick_member(), limit }]),
            _ => Command::ReportFundingEnabled { is_enabled: self.rng.random_ratio(5, 6) },
        };
        self.market.send(member, version, command);
    }

    fn advance_pipeline(&mut self) {
        let PipelineState { last_frozen, last_closed, last_settled, .. } =
            self.market.ledger.admission().pipeline();
        if last_frozen == last_settled || self.rng.random_ratio(1, 4) {
            self.market.freeze_batch();
        } else if last_closed > last_settled {
            self.market.apply(self.market.ledger.build_settle_entry().unwrap());
        } else {
            for member in self.market.list_members() {
                let cash_cap = if self.rng.random_ratio(1, 6) { 20 } else { u64::MAX };
                let caps = Some(self.pick_amount())
                    .filter(|cap| cap.asset != CASH && self.rng.random_ratio(1, 6));
                if self.rng.random_ratio(7, 8) {
                    self.market.answer_call(
                        member,
                        last_closed.next(),
                        cash_cap,
                        Vec::from_iter(caps),
                    );
                }
            }
            self.market.apply(Entry::CloseFunding { batch_id: last_closed.next() });
        }
    }

    fn apply_step(&mut self) {
        self.step_index += 1;
        match self.rng.random_range(0..if self.has_business_days { 113 } else { 100 }) {
            100..108 => self.split_trade(),
            108..111 => self.instruct_pending_trade(),
            111.. => self.advance_clock(),
            ..25 => self.submit_new_trade(),
            25..50 => self.repeat_trade(),
            50..62 => self.instruct_trade(),
            62..70 => self.send_account_command(),
            70..80 => {
                let (member, AssetAmount { asset, amount }) =
                    (self.pick_member(), self.pick_amount());
                self.market.deposit(member, asset, amount);
            }
            80..83 => {
                let (member, is_suspended) = (self.pick_member(), self.rng.random_ratio(1, 5));
                self.market.operate(Command::SetSuspended { member, is_suspended });
            }
            _ => self.advance_pipeline(),
        }
    }

    /// Removes every obstacle, so that each trade that is not cancelled settles.
    fn drain_trades(&mut self) {
        let (market, version) = (&mut self.market, self.step_index + 1);
        market.ledger.build_settle_entry().map(|entry| market.apply(entry));
        while let Some(batch_id) = market.ledger.settlement().get_funding_batch() {
            market.settle_batch(batch_id);
        }
        for member in market.list_members() {
            market.operate(Command::SetSuspended { member, is_suspended: false });
            market.send(member, version, Command::ReportFundingEnabled { is_enabled: true });
            ASSETS.into_iter().for_each(|asset| market.deposit(member, asset, 1_000_000));
        }
        for trade in market.observer.list_pending_trades() {
            let (trade_id, root, terms) = market.observer.get_submission(trade.number);
            let release = TradeInstruction::Release {
                accepted_terms: Some(root.compute_terms_digest(Some(&terms))),
            };
            for party in [trade.buyer, trade.seller] {
                market.instruct(party, version, TradeReference::Number(trade.number), release);
                market.submit_row(
                    party,
                    add_terms(build_row(trade_id.as_str(), root.to_terms(party)), terms),
                );
            }
        }
        if self.has_business_days {
            market
                .operate(Command::SetSchedule { first_close_ms: compute_time_ms(LAST_DAY + 2, 8) });
        }
        // A chain of successors takes one batch for each link.
        (0..if self.has_business_days { 16 } else { 2 }).for_each(|_| _ = market.run_batch());
    }
}

/// With `has_business_days`, the ids stay in the retention window and the quotas are tight.
fn build_parameters(has_business_days: bool) -> Parameters {
    match has_business_days {
        true => Parameters { retention_days: 30, max_pending_trades: 60, ..Parameters::default() },
        false => Parameters::default(),
    }
}

fn generate_history(seed: u64, has_business_days: bool) -> Market {
    let mut market = Market::from_parameters(build_parameters(has_business_days))
        .provision(MEMBER_COUNT, AgreementMode::Matched);
    if has_business_days {
        market.operate(Command::SetCalendar((0..=LAST_DAY + 2).map(build_day).collect()));
    }
    let mut generator = Generator {
        rng: ChaCha8Rng::seed_from_u64(seed),
        market,
        trades: Vec::new(),
        step_index: 0,
        has_business_days,
        day_count: 0,
    };
    (0..600).for_each(|_| generator.apply_step());
    generator.drain_trades();
    generator.market
}

#[test]
fn every_trade_becomes_final_once_and_each_batch_passes_the_observer() {
    let (mut settled_count, mut cancelled_count) = (0, 0);
    for seed in 0..40 {
        let market = generate_history(seed, false);
        assert_eq!(market.observer.list_pending_trades(), [], "seed {seed}");
        assert_eq!(market.ledger.settlement().list_member_backlogs(), []);
        settled_count += market.observer.settled.len();
        cancelled_count += market.observer.cancelled.len();
    }
    assert!(
        settled_count > 2_000 && cancelled_count > 20,
        "{settled_count} settled, {cancelled_count} cancelled"
    );
}

#[test]
fn every_dated_linked_or_split_trade_becomes_final_once_and_frees_its_quota() {
    let mut reasons = BTreeSet::new();
    for seed in 0..std::env::var("KAIRN_FUZZ_SEEDS").map_or(30, |count| count.parse().unwrap()) {
        let mut market = generate_history(seed, true);
        assert_eq!(market.observer.list_pending_trades(), [], "seed {seed}");
        assert_eq!(market.ledger.settlement().find_awaited_date(), None);
        reasons.extend(market.observer.reasons.values().copied());

        // Exactly a quarter of the quota fits again, and exactly the agreement's limit.
        let limit = AgreementLimit::Value(15);
        for (submitter, grantor) in
            [(0, 1), (1, 2), (3, 0)].map(|it| (MemberId(it.0), MemberId(it.1)))
        {
            market.send(
                grantor,
                10_000,
                Command::SetAgreements(vec![Agreement { submitter, limit }]),
            );
            let terms = build_purchase(grantor, ASSETS[1], 1, 1);
            let rows =
                (0..16).map(|index| Row::Terms(build_row(&format!("Q{submitter}-{index}"), terms)));
            let results = market.submit_rows(submitter, &Vec::from_iter(rows));
            assert!(
                results[..15].iter().all(|it| matches!(it, RowResult::Accepted { .. })),
                "seed {seed}"
            );
            assert_eq!(results[15], RowResult::Rejected(TradeRejection::AgreementLimitExceeded));
        }
    }
    assert!(RollReason::ALL[12..16].iter().all(|it| reasons.contains(it)), "got {reasons:?}");
}

#[test]
fn replica_that_restarts_after_every_entry_has_the_same_events_and_snapshots() {
    for seed in 100..108 {
        let has_business_days = seed >= 104;
        let [mut running, mut restarting] =
            [(); 2].map(|()| Market::from_parameters(build_parameters(has_business_days)).ledger);
        for entry in generate_history(seed, has_business_days).log {
            let [expected, actual] =
                [&mut running, &mut restarting].map(|it| it.apply(entry.clone()).unwrap().replies);
            assert_eq!((actual, restarting.events()), (expected, running.events()), "seed {seed}");
            assert!(write_snapshot(&restarting) == write_snapshot(&running), "seed {seed}");
            restart_ledger(&mut restarting);
            while running.prepare_step() {}
        }
    }
}
