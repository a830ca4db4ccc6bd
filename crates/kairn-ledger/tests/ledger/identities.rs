//! The names of trades, members and instruments.

use kairn_protocol::*;

use crate::network::*;

#[test]
fn trades_with_one_id_conflict_only_if_they_share_a_party() {
    let number = |index| TradeNumber::new(BatchId(1), index);
    let conflict = TradeAck::Rejected(TradeRejection::ConflictingTerms);
    let rows = [
        (0, 1, Side::Buy, TradeAck::Accepted(number(0))),
        (2, 3, Side::Buy, TradeAck::Accepted(number(1))),
        (3, 2, Side::Sell, TradeAck::Duplicate(number(1))),
        (1, 0, Side::Sell, TradeAck::Duplicate(number(0))),
        (3, 2, Side::Buy, conflict),
        (3, 4, Side::Buy, conflict),
        (4, 2, Side::Buy, conflict),
        (4, 1, Side::Buy, conflict),
        (4, 5, Side::Buy, TradeAck::Accepted(number(2))),
    ];
    for commands_per_entry in [1, 2, rows.len()] {
        let mut network = Network::new(6, 1);
        let commands = (10..).zip(rows).map(|(sequence, (submitter, counterparty, side, _))| {
            let terms = TradeTerms { side, ..build_purchase(MemberId(counterparty), BOND, 1, 1) };
            network.sign_at(
                Principal::Member(MemberId(submitter)),
                sequence,
                &build_group(TODAY, &[("1001", terms)]),
            )
        });
        let commands: Vec<_> = commands.collect();
        // The second pass gets the stored outcomes.
        for _ in 0..2 {
            let replies = commands
                .chunks(commands_per_entry)
                .flat_map(|commands| network.apply(Entry::Commands(commands.into())).replies);
            let acks: Vec<_> = replies.flat_map(|reply| list_acks(reply.outcome)).collect();
            assert_eq!(acks, rows.map(|row| row.3));
        }
        assert_eq!(network.ledger.admission().index_checksums()[&TODAY].record_count, 1 + 2 + 2);
    }
}

#[test]
fn rejected_trade_does_not_reveal_the_counterpartys_ids() {
    let mut network = Network::new(3, 1);
    network.trade(ALICE, build_purchase(BOB, BOND, 1, 1));
    for limit in [AgreementLimit::Revoked, AgreementLimit::Value(1)] {
        network.send(BOB, build_agreement(CAROL, limit));
        let [used, unused] = ["T1", "T2"]
            .map(|id| network.submit_row(CAROL, TODAY, id, build_purchase(BOB, BOND, 1, 2)));
        assert_eq!(used, unused);
    }
}

#[test]
fn padded_trade_id_is_rejected() {
    let mut network = Network::new(2, 1);
    for (id, is_padded) in [("T1 ", true), (" T1", true), (" ", true), ("T 1", false)] {
        let ack = network.submit_flagged_row(ALICE, id, build_purchase(BOB, BOND, 1, 1));
        assert_eq!(ack == TradeAck::Rejected(TradeRejection::PaddedTradeId), is_padded, "{id:?}");
    }
}

#[test]
fn bic_with_the_primary_branch_code_is_the_same_member() {
    let mut network = Network::new(1, 1);
    for bics in [&["0000DEFFXXX"][..], &["BANKDEFFXXX", "BANKDEFF"]] {
        let admissions = (1..)
            .zip(bics)
            .map(|(index, bic)| MemberAdmission { bic: bic.to_string(), ..build_admission(index) });
        let outcome =
            network.execute(Principal::Operator, Command::AdmitMembers(admissions.collect()));
        assert!(
            matches!(outcome, Outcome::Rejected(Rejection::AlreadyRegistered(_))),
            "{outcome:?}"
        );
    }
    assert_eq!(network.ledger.admission().directory().find_member("0000DEFFXXX"), Some(ALICE));
}

#[test]
fn result_certifies_the_directory_at_the_close_of_funding() {
    let mut network = Network::new(2, 1);
    for change in
        [build_listing(1..2), Command::AdmitMembers(vec![build_admission(2)]), build_listing(2..4)]
    {
        assert!(network.freeze());
        network.operate(change);
        assert!(network.close_funding());
        let DirectoryView { bics, instruments, .. } =
            network.ledger.admission().directory().to_view(0, 0);
        let isins = instruments.iter().map(|(isin, _)| isin.as_str());
        let expected = BatchContext {
            epoch: HistoryEpochId(0),
            member_count: bics.len() as u32,
            instrument_count: instruments.len() as u32,
            directory_digest: compute_directory_digest(
                "EUR",
                bics.iter().map(String::as_str),
                isins,
            ),
        };
        assert_eq!(network.ledger.settlement().proposal().unwrap().result.context, Some(expected));
        network.settle();
    }
}
