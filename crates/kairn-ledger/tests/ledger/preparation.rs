//! Work ahead of `Freeze` and `CloseFunding` changes no byte, whatever happens after it.
//! `fuzz` also prepares at random entries, but its batches rarely settle whole.

use kairn_protocol::*;

use crate::network::*;

type Change = fn(&mut Network, TradeNumber);

/// Commands that each invalidate some prepared work. The trade is one of Alice's from Bob.
const CHANGES: [Change; 11] = [
    |_, _| {},
    |network, _| _ = network.deposit(ALICE, CASH, 5),
    |network, _| _ = network.send(BOB, Command::Withdraw(AssetAmount { asset: BOND, amount: 9 })),
    |network, trade| _ = network.send(ALICE, Command::Hold { trade }),
    |network, trade| {
        network.send(ALICE, Command::Cancel { trade });
        network.send(BOB, Command::Cancel { trade });
    },
    |network, _| network.operate(Command::SetSuspended { member: BOB, is_suspended: true }),
    |network, _| network.operate(Command::AdmitMembers(vec![build_admission(3)])),
    |network, _| network.change_parameters(|parameters| parameters.max_retry_trades = 1),
    |network, _| _ = network.trade(CAROL, build_purchase(BOB, BOND, 1, 1)),
    // The standing caps must cover the rest.
    |network, _| _ = network.authorise_batch(ALICE, 2, 3),
    |network, _| {
        let mut authorisation = network.build_authorisation(BOB, BatchId(2), 0);
        authorisation.delivery_caps.push(AssetAmount { asset: BOND, amount: 1 });
        network.send(BOB, Command::AuthoriseBatch(authorisation));
    },
];

#[derive(Clone, Copy, Debug, PartialEq)]
enum FirstBatch {
    Settles,
    Rolls,
    IsHeld,
}

/// Returns the events of the `Settle` of batch 2, and the snapshot after it.
fn run_two_batches(
    first_batch: FirstBatch,
    change: Change,
    is_change_before_freeze: bool,
    is_prepared: bool,
) -> (EventBuffer, Option<Vec<u8>>) {
    let mut network = Network::new(3, 2);
    let fund_members = |network: &mut Network| {
        network.fund(ALICE, CASH, 100);
        network.fund(BOB, BOND, 10);
    };
    let prepare = |network: &mut Network| while is_prepared && network.ledger.prepare_step() {};
    let trade_twice = |network: &mut Network| {
        [1, 2].map(|quantity| network.trade(ALICE, build_purchase(BOB, BOND, quantity, 10)))
    };
    let old_trades = trade_twice(&mut network);
    match first_batch {
        FirstBatch::Settles => fund_members(&mut network),
        FirstBatch::Rolls => {}
        FirstBatch::IsHeld => {
            old_trades.into_iter().for_each(|trade| _ = network.send(BOB, Command::Hold { trade }))
        }
    }
    network.run_batch();
    if first_batch != FirstBatch::Settles {
        fund_members(&mut network);
    }
    let new_trades = trade_twice(&mut network);
    let trade = if first_batch == FirstBatch::Settles { new_trades[0] } else { old_trades[0] };
    prepare(&mut network);
    if is_change_before_freeze {
        change(&mut network, trade);
    }
    assert!(network.freeze());
    prepare(&mut network);
    for member in [ALICE, BOB, CAROL] {
        assert_eq!(network.authorise_batch(member, 2, 100), DONE);
    }
    if !is_change_before_freeze {
        change(&mut network, trade);
    }
    network.finish_batch();
    (network.ledger.events().clone(), network.write_snapshot())
}

#[test]
fn prepared_work_changes_no_event_and_no_snapshot() {
    for first_batch in [FirstBatch::Settles, FirstBatch::Rolls, FirstBatch::IsHeld] {
        for (index, change) in CHANGES.into_iter().enumerate() {
            for is_before_freeze in [false, true] {
                let [expected, actual] = [false, true].map(|is_prepared| {
                    run_two_batches(first_batch, change, is_before_freeze, is_prepared)
                });
                assert!(actual == expected, "{first_batch:?}, change {index}, {is_before_freeze}");
            }
        }
    }
}
