//! Restores and pauses.

use kairn_protocol::*;

use crate::network::*;

const RESUME: Command = Command::SetPaused { is_paused: false };

fn begin_epoch(network: &mut Network, id: u64, first_index: LogIndex) {
    network.apply(Entry::BeginEpoch {
        last_settled: BatchId(u64::MAX),
        id: HistoryEpochId(id),
        first_index,
    });
}

#[test]
fn restored_network_settles_only_its_closed_batch_until_it_resumes() {
    for rules_version in [3, RULES_4] {
        let mut network = Network::with_rules(rules_version, 2, 1);
        network.fund(ALICE, CASH, 3);
        network.fund(BOB, BOND, 3);
        let [_, frozen, collecting] = [(); 3].map(|()| {
            let trade = network.trade(ALICE, build_purchase(BOB, BOND, 1, 1));
            network.freeze();
            trade
        });
        assert!(network.close_funding());
        begin_epoch(&mut network, 5, LogIndex::MAX);
        assert_eq!(network.list_events(ALICE).len(), usize::from(rules_version == RULES_4));
        assert_eq!(network.settle().unwrap().settled_count, 1);
        network.restore_snapshot(&network.write_snapshot().unwrap()).unwrap();
        assert!(!network.close_funding() && !network.freeze());

        assert_eq!(network.send(BOB, Command::Hold { trade: frozen }), DONE);
        for member in [ALICE, BOB] {
            network.send(member, Command::Cancel { trade: collecting });
        }
        network.operate(RESUME);
        network.finish_batch();
        network.run_batch();
        assert_eq!(network.get_holding(ALICE, BOND).balance, 1);
    }
}

#[test]
fn epoch_begins_once_and_later_results_carry_it() {
    let mut network = Network::new(2, 1);
    network.run_batch();
    begin_epoch(&mut network, 5, 3);
    network.operate(RESUME);
    begin_epoch(&mut network, 5, 4);
    let expected = HistoryEpoch { id: HistoryEpochId(5), first_index: 3, last_settled: BatchId(1) };
    assert_eq!(network.ledger.admission().history_epochs(), [HistoryEpoch::default(), expected]);
    assert!(network.freeze() && network.close_funding());
    assert_eq!(
        network.ledger.settlement().proposal().unwrap().result.context.unwrap().epoch,
        expected.id
    );
    begin_epoch(&mut network, 6, LogIndex::MAX);
    assert_eq!(network.ledger.admission().history_epoch().first_index, network.ledger.log_index());
}

#[test]
fn resumption_from_before_a_restore_does_not_end_its_pause() {
    for rules_version in [RULES_4, RULES_5] {
        let mut network = Network::with_rules(rules_version, 2, 1);
        begin_epoch(&mut network, 5, LogIndex::MAX);
        let mut resume_in_epoch = |id| {
            let payload =
                SignedCommand::encode_payload_in_epoch(&RESUME, None, Some(HistoryEpochId(id)));
            let sequence = network.ledger.admission().get_next_sequence(Principal::Operator);
            network.submit(&network.sign_payload(Principal::Operator, sequence, payload))
        };
        let outcomes = [0, 5].map(&mut resume_in_epoch);
        match rules_version {
            RULES_4 => outcomes.into_iter().for_each(assert_invalid),
            _ => assert_eq!(outcomes, [Outcome::Rejected(Rejection::WrongHistoryEpoch), DONE]),
        }
    }
}
