//! The books refuse each kind of wrong stream, book nothing, and recover from an honest one.

use kairn_books::{Books, BooksError};
use kairn_protocol::*;

use crate::network::{Network, Stream, derive_key, read_stream};

const MEMBER: MemberId = MemberId(0);
const SELLER: MemberId = MemberId(1);
const INSTRUMENT: AssetId = AssetId(1);
const BATCH: BatchId = BatchId(2);
const SETTLED_TRADE: TradeNumber = TradeNumber::new(BATCH, 0);
const HELD_TRADE: TradeNumber = TradeNumber::new(BATCH, 1);
const UNAUTHORISED: BooksError =
    BooksError::UnauthorisedDebit { batch_id: BATCH, asset: AssetId::CASH };

/// Batch 1 is empty. In batch 2 the member pays 100, of which 60 are from its batch authorisation
/// and 40 from its standing cap, and holds a second trade.
fn run_two_batches() -> Network {
    let mut network = Network::new(Parameters::default());
    network.freeze();
    network.close_funding();
    network.settle();
    network.deposit(MEMBER, AssetId::CASH, 1000);
    network.deposit(SELLER, INSTRUMENT, 50);
    network.execute(
        MEMBER,
        &Command::Authorise(vec![AssetAmount { asset: AssetId::CASH, amount: 40 }]),
    );
    for amount in [100, 7] {
        let terms = TradeTerms {
            side: Side::Sell,
            counterparty: MEMBER,
            instrument: INSTRUMENT,
            quantity: 5,
            amount,
        };
        network.submit_trade(SELLER, terms);
    }
    network.execute(MEMBER, &Command::Hold { trade: HELD_TRADE });
    network.freeze();
    network.authorise_batch(MEMBER, 60, Vec::new());
    network.authorise_batch(SELLER, 0, Vec::new());
    network.close_funding();
    network.settle();
    network
}

fn check_refusal(tamper: impl FnOnce(&mut Stream), expected: impl Into<BooksError>) {
    let network = run_two_batches();
    let honest = &network.streams[MEMBER.to_index()];
    let mut tampered = honest.clone();
    tamper(&mut tampered);
    let mut books = Books::new(&network.genesis, MEMBER);
    assert_eq!(read_stream(&mut books, &tampered, None), Err(expected.into()));
    books.rewind();
    assert_eq!((books.settled_batch(), books.compute_holdings()), (BatchId(1), Vec::new()));
    read_stream(&mut books, honest, None).unwrap();
    let balances: Vec<_> = books.compute_holdings().iter().map(|holding| holding.balance).collect();
    assert_eq!((books.settled_batch(), balances, books.count_pending()), (BATCH, vec![900, 5], 1));
}

/// Returns the newest event for which `select` returns a value.
fn find_last<T>(stream: &mut Stream, select: impl Fn(&mut Event) -> Option<&mut T>) -> &mut T {
    stream.iter_mut().rev().find_map(|(_, event)| select(event)).unwrap()
}

macro_rules! find_last {
    ($stream:expr, $pattern:pat => $value:expr) => {
        find_last($stream, |event| if let $pattern = event { Some($value) } else { None })
    };
}

fn get_certified(stream: &mut Stream) -> &mut CertifiedStatement {
    find_last!(stream, Event::Settled(certified) => certified)
}

fn edit_statement(certified: &mut CertifiedStatement, edit: impl FnOnce(&mut Statement)) {
    let mut statement = decode(&certified.statement).unwrap();
    edit(&mut statement);
    certified.statement = encode(&statement).into();
}

/// Signs `certified` as if every replica had computed it.
fn certify(certified: &mut CertifiedStatement) {
    let leaf = compute_statement_digest(&certified.statement);
    let Certificate { result, attestations } = &mut certified.certificate;
    result.statements_root = certified.proof.compute_root(leaf, MEMBER.to_index());
    for attestation in attestations {
        attestation.signature =
            derive_key("replica", attestation.replica.0).sign(&result.compute_digest());
    }
}

fn check_certified_refusal(edit: impl FnOnce(&mut Statement), expected: BooksError) {
    let tamper = |stream: &mut Stream| {
        edit_statement(get_certified(stream), edit);
        certify(get_certified(stream));
    };
    check_refusal(tamper, expected);
}

fn remove_command(stream: &mut Stream, is_target: fn(&Command) -> bool) {
    stream.retain(|(_, event)| match event {
        Event::CommandRecorded(recorded) => !is_target(&recorded.command.decode_command().unwrap()),
        _ => true,
    });
}

#[test]
fn refuses_a_call_that_differs_from_the_own_net() {
    let expected = BooksError::PositionsMismatch(BATCH);
    check_refusal(
        |stream| find_last!(stream, Event::FundingCalled(call) => call).positions[0].net -= 1,
        expected.clone(),
    );
    check_refusal(
        |stream| stream.retain(|(_, event)| !matches!(event, Event::CounterpartySubmitted(_))),
        BooksError::UnexpectedTrade(HELD_TRADE),
    );
    // The call leaves out a trade that is in its positions.
    let omit = |stream: &mut Stream| {
        let call = find_last!(stream, Event::FundingCalled(call) => call);
        call.carried.as_mut().unwrap().withdrawn =
            [SETTLED_TRADE, HELD_TRADE].into_iter().collect();
    };
    check_refusal(omit, expected);
}

#[test]
fn refuses_the_certified_settlement_of_a_trade_that_the_member_has_not_matched() {
    let network = run_two_batches();
    // Without the member's agreement, neither the trade's notice nor that of a match binds it.
    let mut stream = network.streams[MEMBER.to_index()].clone();
    remove_command(&mut stream, |command| matches!(command, Command::SetAgreements(_)));
    let index = stream.iter().rposition(|it| matches!(it.1, Event::FundingCalled(_))).unwrap();
    let notice = Event::MatchChanged { trades: vec![SETTLED_TRADE], is_matched: true };
    stream.insert(index, (stream[index].0, notice));
    let result = read_stream(&mut Books::new(&network.genesis, MEMBER), &stream, None);
    assert_eq!(result, Err(BooksError::UnmatchedTradeSettled(SETTLED_TRADE)));
}

#[test]
fn refuses_a_trade_and_a_call_that_were_changed_together() {
    let tamper = |stream: &mut Stream| {
        let trades = stream.iter_mut().filter_map(|(_, event)| match event {
            Event::CounterpartySubmitted(notice) => Some(notice),
            _ => None,
        });
        trades.take(1).for_each(|notice| notice.terms.amount += 1);
        find_last!(stream, Event::FundingCalled(call) => call).positions[0].net -= 1;
    };
    check_refusal(tamper, BooksError::PositionsMismatch(BATCH));
}

#[test]
fn refuses_a_repeated_or_unknown_trade() {
    let repeat = |stream: &mut Stream| {
        find_last!(stream, Event::CounterpartySubmitted(notice) => notice).number = SETTLED_TRADE
    };
    check_refusal(repeat, BooksError::UnexpectedTrade(SETTLED_TRADE));
    let unknown = TradeNumber::new(BatchId(1), 9);
    let retry = |stream: &mut Stream| {
        find_last!(stream, Event::FundingCalled(call) => call).retried.push(unknown)
    };
    check_refusal(retry, BooksError::UnexpectedTrade(unknown));
}

#[test]
fn refuses_a_deposit_that_the_certificate_does_not_cover() {
    let tamper = |stream: &mut Stream| {
        find_last!(stream, Event::Deposited(amounts) => amounts)[0].amount += 1
    };
    check_refusal(tamper, BooksError::MovementsMismatch(BATCH));
}

#[test]
fn refuses_a_command_that_the_member_did_not_sign() {
    let tamper = |stream: &mut Stream| {
        let recorded = find_last!(stream, Event::CommandRecorded(recorded) => recorded);
        recorded.command.payload =
            encode(&Command::Authorise(vec![AssetAmount { asset: AssetId::CASH, amount: 60 }]))
                .into();
    };
    check_refusal(tamper, BooksError::ForeignCommand(4));
}

#[test]
fn refuses_a_statement_without_a_majority_or_a_proof() {
    check_refusal(
        |stream| get_certified(stream).certificate.attestations.truncate(1),
        CertificateError::NoMajority(BATCH),
    );
    let edit = |stream: &mut Stream| {
        edit_statement(get_certified(stream), |statement| statement.transfers[0].amount -= 1)
    };
    check_refusal(edit, StatementError::NotCertified(BATCH));
}

#[test]
fn refuses_a_valid_certificate_of_another_history() {
    let tamper = |stream: &mut Stream| {
        get_certified(stream).certificate.result.previous_digest = Digest::ZERO;
        certify(get_certified(stream));
    };
    check_refusal(tamper, BooksError::Forked(BATCH));
}

#[test]
fn refuses_certified_transfers_that_are_not_the_net() {
    let expected = BooksError::TransfersMismatch(BATCH);
    check_certified_refusal(|statement| statement.transfers[0].amount -= 1, expected.clone());
    check_certified_refusal(|statement| statement.transfers.truncate(1), expected.clone());
    check_certified_refusal(|statement| statement.rolled.clear(), expected);
    check_certified_refusal(
        |statement| statement.balances[0].amount += 1,
        BooksError::BalancesMismatch(BATCH),
    );
    let roll_twice = |statement: &mut Statement| statement.rolled.push(statement.rolled[0].clone());
    check_certified_refusal(roll_twice, BooksError::UnexpectedTrade(HELD_TRADE));
}

#[test]
fn refuses_a_certified_debit_above_what_the_member_signed() {
    check_certified_refusal(|statement| statement.standing_draws.clear(), UNAUTHORISED);
    check_certified_refusal(|statement| statement.standing_draws[0].amount += 1, UNAUTHORISED);
    check_refusal(
        |stream| remove_command(stream, |command| matches!(command, Command::AuthoriseBatch(_))),
        UNAUTHORISED,
    );
    check_refusal(
        |stream| remove_command(stream, |command| matches!(command, Command::Authorise(_))),
        UNAUTHORISED,
    );
}

#[test]
fn refuses_the_certified_settlement_of_a_held_trade() {
    let settle_held_trade = |statement: &mut Statement| {
        statement.rolled = vec![(RollReason::OwnCash, [SETTLED_TRADE].into_iter().collect())];
        (statement.transfers[0].amount, statement.balances[0].amount) = (-7, 993);
    };
    check_certified_refusal(settle_held_trade, BooksError::InstructionIgnored(HELD_TRADE));
}

#[test]
fn refuses_signers_that_the_genesis_does_not_lead_to() {
    let network = run_two_batches();
    let mut certificate = get_certified(&mut network.streams[0].clone()).certificate.clone();
    certificate.result.next_signers.truncate(1);
    let result = Books::new(&network.genesis, MEMBER).add_signer_change(&certificate);
    assert_eq!(result, Err(CertificateError::NoMajority(BATCH).into()));
}

#[test]
fn no_corrupted_byte_panics_or_changes_a_booked_balance() {
    let network = run_two_batches();
    let mut frames = Vec::new();
    for (log_index, event) in &network.streams[0] {
        encode_into(&EventFrame { log_index: *log_index, event: &encode(event) }, &mut frames);
    }
    for (offset, mask) in (0..frames.len()).flat_map(|offset| [(offset, 0x01), (offset, 0x80)]) {
        let mut corrupted = frames.clone();
        corrupted[offset] ^= mask;
        let mut books = Books::new(&network.genesis, MEMBER);
        let result =
            books.apply_page(&corrupted, network.ledger.log_index(), None, &mut Default::default());
        if result.is_ok() && books.settled_batch() == BATCH {
            let balances: Vec<_> =
                books.compute_holdings().iter().map(|holding| holding.balance).collect();
            assert_eq!(balances, [900, 5], "offset {offset}");
        }
    }
}

/// Batch 3 tries a trade that the member cannot pay for. Returns the error of the tampered stream.
fn read_tampered_backlog(rules_version: u32, tamper: impl FnOnce(&mut Stream)) -> BooksError {
    let mut network = Network::with_rules(rules_version, Parameters::default());
    let terms = TradeTerms {
        side: Side::Buy,
        counterparty: SELLER,
        instrument: INSTRUMENT,
        quantity: 5,
        amount: 9,
    };
    let [_, held] = [(); 2].map(|()| network.submit_trade(MEMBER, terms).unwrap());
    network.execute(SELLER, &Command::Hold { trade: held });
    for _ in 0..3 {
        network.freeze();
        network.close_funding();
        network.settle();
    }
    let honest = &network.streams[MEMBER.to_index()];
    let (mut books, mut tampered) = (Books::new(&network.genesis, MEMBER), honest.clone());
    tamper(&mut tampered);
    let error = read_stream(&mut books, &tampered, None).unwrap_err();
    books.rewind();
    read_stream(&mut books, honest, None).unwrap();
    assert_eq!(books.count_pending(), 2);
    error
}

#[test]
fn refuses_carried_trades_that_differ_from_its_own() {
    let [carried, held] = [0, 1].map(|index| TradeNumber::new(BatchId(1), index));
    let edit_call = |edit: &dyn Fn(&mut CarriedTrades)| {
        read_tampered_backlog(5, |stream| {
            edit(find_last!(stream, Event::FundingCalled(call) => call).carried.as_mut().unwrap())
        })
    };
    assert_eq!(
        edit_call(&|it| it.totals.checksum[0] ^= 1),
        BooksError::PositionsMismatch(BatchId(3))
    );
    assert_eq!(edit_call(&|it| it.withdrawn.push(held)), BooksError::UnexpectedTrade(held));
    // This call is consistent, but not the certified one.
    let withdraw = |it: &mut CarriedTrades| {
        *it = CarriedTrades { withdrawn: [carried].into_iter().collect(), ..Default::default() }
    };
    assert_eq!(edit_call(&withdraw), BooksError::PositionsMismatch(BatchId(3)));
}

#[test]
fn refuses_the_certified_settlement_of_a_waiting_trade_without_its_transfers() {
    let [waiting, held] = [0, 1].map(|index| TradeNumber::new(BatchId(1), index));
    for rules_version in [5, 6] {
        let list_as_settled = |number| {
            read_tampered_backlog(rules_version, |stream| {
                edit_statement(get_certified(stream), |statement| statement.retried.push(number));
                certify(get_certified(stream));
            })
        };
        assert_eq!(list_as_settled(waiting), BooksError::TransfersMismatch(BatchId(3)));
        assert_eq!(list_as_settled(held), BooksError::UnexpectedTrade(held));
    }
}

#[test]
fn refuses_a_received_trade_with_another_id() {
    let trade_id = TradeId::new(b"other").unwrap();
    check_refusal(
        |stream| find_last!(stream, Event::CounterpartySubmitted(it) => it).trade_id = trade_id,
        BooksError::TradesMismatch(BATCH),
    );
}
