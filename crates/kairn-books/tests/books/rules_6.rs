//! Random histories under rules 6, from a genesis and across the activation. The books must accept every honest
//! stream wherever they restart, and the two parties of a trade must agree on its state.

use std::collections::{BTreeMap, BTreeSet};

use kairn_books::{Books, PendingTrade, get_carried};
use kairn_protocol::*;
use kairn_replica::testing::get_fuzz_seed_count;
use rand::{RngExt, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;

use crate::{
    agreement::{Trades, apply_random_step},
    network::{INSTRUMENT_COUNT, MEMBER_COUNT, Network, TODAY, iter_members, read_stream},
    rules_4::apply_rules_4_command,
};

struct History {
    network: Network,
    trades: Trades,
    /// By member: books that never restart, and books that often do.
    books: Vec<[Books; 2]>,
    rng: ChaCha8Rng,
}

impl History {
    fn choose_pending(&mut self, member: MemberId) -> Option<PendingTrade> {
        let pending = Vec::from_iter(self.books[member.to_index()][0].iter_pending(TradeNumber(0)));
        pending[pending.len().saturating_sub(10)..].choose(&mut self.rng).copied()
    }

    /// Returns a row that matches a recent trade, repeats it, or conflicts with it.
    fn build_second_row(&mut self, member: MemberId) -> Option<Row<TradeId>> {
        let trade = self.choose_pending(member)?.trade;
        let (number, mut terms) = (trade.number, trade.terms);
        if self.rng.random() {
            let key = trade.trade_id.compute_key();
            let digest = terms.to_trade(member, number).compute_match_digest(TODAY, key, None);
            return Some(Row::Match { number, digest });
        }
        terms.amount ^= u64::from(self.rng.random_ratio(1, 3));
        let row = TermsRow::new(trade.trade_id, terms, self.choose_version());
        Some(Row::Terms(TermsRow { is_held: self.rng.random_ratio(1, 8), ..row }))
    }

    /// Some requests are delayed past later ones.
    fn choose_version(&mut self) -> RequestVersion {
        let delay = if self.rng.random_ratio(1, 4) { self.rng.random_range(0..100) } else { 0 };
        RequestVersion(self.network.ledger.log_index().saturating_sub(delay))
    }

    fn build_instruction(
        &mut self,
        member: MemberId,
    ) -> Option<(TradeReference, TradeInstruction)> {
        let trade = self.choose_pending(member)?.trade;
        let reference = match self.rng.random_range(0..5) {
            0 => TradeReference::Id(TODAY, self.network.get_next_trade_id()),
            1 => TradeReference::Id(TODAY, trade.trade_id),
            _ => TradeReference::Number(trade.number),
        };
        let accepted_terms = self.books[member.to_index()][0].compute_terms_digest(trade.number);
        let instruction = match self.rng.random_range(0..10) {
            0..2 => TradeInstruction::Hold,
            2 => TradeInstruction::Dispute,
            3 => TradeInstruction::Release { accepted_terms: Some(TermsDigest([0; 16])) },
            4..7 => TradeInstruction::Release { accepted_terms },
            _ => TradeInstruction::Cancel,
        };
        Some((reference, instruction))
    }

    fn apply_current_command(&mut self) {
        let member = MemberId(self.rng.random_range(0..MEMBER_COUNT));
        let (version, asset) = (self.choose_version(), AssetId(self.rng.random_range(0..2)));
        let limits = [AgreementLimit::Unlimited, AgreementLimit::MatchedUnlimited];
        let command = match self.rng.random_range(0..20) {
            0..7 => {
                let rows = Vec::from_iter((0..3).filter_map(|_| self.build_second_row(member)));
                Command::SubmitRows(RowGroup::pack(TODAY, 0, rows.iter()))
            }
            7..13 => Command::InstructTrades(
                (0..2).filter_map(|_| self.build_instruction(member)).collect(),
            ),
            13 => Command::RequireMatch {
                trades: Vec::from_iter(self.choose_pending(member).map(|it| it.trade.number)),
            },
            14 => Command::Authorise(vec![AssetAmount { asset, amount: 40 }]),
            15 => Command::Revoke { asset },
            16 => Command::ReportFundingEnabled { is_enabled: self.rng.random_ratio(3, 4) },
            17 => Command::ReportRules { version: 6 },
            _ => {
                let submitter = MemberId(self.rng.random_range(0..MEMBER_COUNT));
                let limit = *limits.choose(&mut self.rng).unwrap();
                Command::SetAgreements(vec![Agreement { submitter, limit }])
            }
        };
        self.network.execute_versioned(member, version, &command);
    }

    fn change_instrument_status(&mut self) {
        use InstrumentStatus::*;
        let asset = AssetId(self.rng.random_range(1..=INSTRUMENT_COUNT));
        let status = *[Active, Active, Active, Active, Blocked, Blocked, Blocked, Retired]
            .choose(&mut self.rng)
            .unwrap();
        if self.network.ledger.admission().directory().get_instrument(asset).status != Retired {
            let command = Command::ServiceAssets {
                action: AssetAction::SetStatus(status),
                assets: vec![asset],
            };
            self.network.execute_unsigned(Principal::Issuer(IssuerId(1)), &command);
        }
    }

    fn check_books(&mut self) {
        for (stream, [running, restarted]) in self.network.streams.iter().zip(&mut self.books) {
            let is_restart = self.rng.random_ratio(1, 10);
            if is_restart {
                *restarted =
                    Books::from_checkpoint(decode(&encode(restarted.checkpoint())).unwrap());
            }
            assert_eq!(read_stream(running, stream, None), Ok(()));
            assert_eq!(read_stream(restarted, stream, None), Ok(()));
            if let Some((_, Event::FundingCalled(call))) = stream.last()
                && self.network.is_current()
                && get_carried(call).is_none()
            {
                check_waiting_net(running, call);
            }
            if is_restart {
                assert_eq!(describe_books(restarted), describe_books(running));
            }
        }
        let (admission, settlement) =
            (self.network.ledger.admission(), self.network.ledger.settlement());
        for (member, [books, _]) in iter_members().zip(&self.books) {
            let own_trades = self.trades.iter().filter(|(_, parties)| parties.contains(&member));
            let expected = own_trades.map(|(number, _)| *number).filter(|number| {
                settlement.is_trade_pending(*number) || admission.is_match_expected(*number)
            });
            let pending = Vec::from_iter(books.iter_pending(TradeNumber(0)));
            assert!(expected.eq(pending.iter().map(|pending| pending.trade.number)));
            pending.iter().for_each(|pending| self.check_parties_agree(books, pending));
            if settlement.proposal().is_none() {
                let account = settlement.get_account(member, admission.list_agreements(member));
                assert_eq!(books.compute_holdings(), account.holdings);
                assert_eq!(books.list_agreements(), account.agreements);
            }
        }
    }

    /// The member derives its own hold from its commands, and the ledger tells its counterparty.
    fn check_parties_agree(&self, books: &Books, pending: &PendingTrade) {
        let (number, other_books) =
            (pending.trade.number, &self.books[pending.trade.terms.counterparty.to_index()][0]);
        let (own, other) = (books.get_instructions(number), other_books.get_instructions(number));
        assert_eq!(own.own, other.counterparty, "{pending:?}");
        let other_pending = other_books.find_pending(number).unwrap();
        if books.find_parking_reason(pending) != Some(RollReason::Cancelling) {
            assert_eq!(pending.is_unmatched, other_pending.is_unmatched, "{pending:?}");
        }
        let key = pending.trade.trade_id.compute_key();
        assert_eq!(books.find_pending_by_key(TODAY, key), Some(*pending));
    }

    /// With ample cover, exactly the trades without a parking reason settle.
    fn check_parking_reasons(&mut self) {
        for member in iter_members() {
            for asset in (0..=INSTRUMENT_COUNT).map(AssetId) {
                self.network.deposit(member, asset, 1 << 30);
                let increase = AssetAmount { asset, amount: 1 << 30 };
                self.network.execute(member, &Command::Authorise(vec![increase]));
            }
        }
        // A trade that the close has selected settles, whatever has happened since.
        (0..3).for_each(|_| {
            self.network.close_funding();
            self.network.settle();
        });
        self.check_books();
        let directory = self.network.ledger.admission().directory();
        let list_parked = |[books, _]: &[Books; 2]| {
            let is_parked = |pending: &PendingTrade| {
                let instrument = directory.get_instrument(pending.trade.terms.instrument);
                instrument.status != InstrumentStatus::Retired
                    && books
                        .find_parking_reason(pending)
                        .is_some_and(|it| it != RollReason::Cancelling)
            };
            Vec::from_iter(
                books.iter_pending(TradeNumber(0)).filter(is_parked).map(|it| it.trade.number),
            )
        };
        let parked = Vec::from_iter(self.books.iter().map(list_parked));
        (0..6).for_each(|_| self.network.run_batch());
        self.check_books();
        for ([books, _], parked) in self.books.iter().zip(parked) {
            for pending in books.iter_pending(TradeNumber(0)) {
                let reason = books.find_parking_reason(&pending);
                assert!(
                    reason.is_some_and(|it| it != RollReason::Cancelling),
                    "{pending:?}: {reason:?}"
                );
            }
            assert!(parked.iter().all(|number| books.find_pending(*number).is_some()));
        }
    }
}

/// Compares the waiting net of `call`, which is the last event of `books`, with a scan of the pending trades.
fn check_waiting_net(books: &Books, call: &FundingCall) {
    let is_waiting = |pending: &PendingTrade| {
        pending.roll_reason.is_some_and(|it| it.is_own_shortage() || it.is_counterparty_shortage())
            && books.find_parking_reason(pending).is_none()
            && !call.retried.contains(pending.trade.number)
    };
    let (mut expected, mut expected_count) = (BTreeMap::<AssetId, i128>::new(), 0);
    for pending in books.iter_pending(TradeNumber(0)).filter(is_waiting) {
        let terms = pending.trade.terms;
        let sign = if terms.side == Side::Buy { 1 } else { -1 };
        *expected.entry(AssetId::CASH).or_default() -= sign * i128::from(terms.amount);
        *expected.entry(terms.instrument).or_default() += sign * i128::from(terms.quantity);
        expected_count += 1;
    }
    expected.retain(|_, net| *net != 0);
    let waiting = books.list_calls().pop().unwrap().waiting;
    let totals = waiting.map(|it| it.compute_totals()).unwrap_or_default();
    let nets = BTreeMap::from_iter(totals.positions.iter().map(|it| (it.asset, it.net)));
    assert_eq!((totals.trade_count, nets), (expected_count, expected));
}

fn describe_books(books: &Books) -> String {
    let pending = books.iter_pending(TradeNumber(0)).map(|pending| {
        let number = pending.trade.number;
        let records = (books.get_instructions(number), books.get_instruction_record(number));
        (
            pending,
            records,
            books.get_submission_version(number),
            books.find_parking_reason(&pending),
        )
    });
    let sequences =
        [CommandStream::Control, CommandStream::Trades].map(|it| books.get_last_sequence(it));
    format!(
        "{:?}",
        (Vec::from_iter(pending), books.list_calls(), sequences, books.prepare_shortfalls()())
    )
}

/// Returns the roll reasons that the statements of rules 6 gave.
fn run_history(seed: u64, rules_version: u32, has_blocks: bool) -> BTreeSet<RollReason> {
    let mut rng = ChaCha8Rng::seed_from_u64(seed);
    let is_readmission_enabled = rng.random_ratio(3, 4);
    let network = Network::with_rules(
        rules_version,
        Parameters { is_readmission_enabled, ..Default::default() },
    );
    let books =
        iter_members().map(|it| [(); 2].map(|()| Books::new(&network.genesis, it))).collect();
    let mut history = History { network, trades: Trades::new(), books, rng };
    history.network.holds_some_rows = true;
    history.check_books();
    for step in 0..700 {
        let History { network, trades, rng, .. } = &mut history;
        match rng.random_range(0..3) {
            _ if step == 250 && rules_version < 6 => network.activate_rules_6(),
            _ if has_blocks && step % 40 == 39 => history.change_instrument_status(),
            0 if network.is_current() => history.apply_current_command(),
            0 => apply_rules_4_command(network, trades, rng),
            _ => apply_random_step(network, trades, rng),
        }
        history.check_books();
    }
    history.check_parking_reasons();
    let statements =
        history.network.streams.iter().flatten().filter_map(|(_, event)| match event {
            Event::Settled(it) if it.certificate.result.rules_version == 6 => {
                decode::<Statement>(&it.statement).ok()
            }
            _ => None,
        });
    statements.flat_map(|statement| statement.rolled).map(|(reason, _)| reason).collect()
}

fn check_histories(rules_version: u32, has_blocks: bool) {
    let reasons = (0..get_fuzz_seed_count(6)).flat_map(|seed| {
        println!("seed {seed}");
        run_history(seed, rules_version, has_blocks)
    });
    let expected = RollReason::ALL
        .into_iter()
        .take(10)
        .chain(has_blocks.then_some(RollReason::InstrumentBlocked));
    assert_eq!(BTreeSet::from_iter(reasons), expected.collect());
}

#[test]
fn books_follow_random_histories_from_a_genesis() {
    check_histories(6, false);
}

#[test]
fn books_follow_random_histories_with_blocks_and_retirements() {
    check_histories(6, true);
}

#[test]
fn books_follow_random_histories_across_the_activation() {
    check_histories(5, false);
}
