//! The figures of the worked example in `docs/settlement.md`.

use kairn_netting::legacy::{Readmission, RollCause, RolledTrade};
use kairn_protocol::AssetId;

use crate::problem::{CASH, Problem};

#[test]
fn worked_example_settles_as_documented() {
    let [alder, birch, cedar, dahl] = [0, 1, 2, 3];
    let [bond, share] = [1, 2];
    let mut problem = Problem::without_cover(4);
    problem.add_sale(alder, birch, bond, 100, 1000);
    problem.add_sale(birch, cedar, bond, 100, 900);
    problem.add_sale(cedar, alder, share, 50, 600);
    problem.add_sale(alder, dahl, share, 40, 500);
    problem.add_sale(birch, dahl, share, 20, 250);
    problem.set_cover(alder, bond, 100);
    problem.set_cover(birch, share, 20);
    problem.set_cover(cedar, CASH, 300);
    problem.set_cover(cedar, share, 50);
    problem.set_cover(dahl, CASH, 300);

    let resolution = problem.resolve_checked();
    let exclusions = resolution.exclusions.iter();
    let exclusions =
        exclusions.map(|exclusion| (exclusion.round, exclusion.member.0, exclusion.shortfall));
    assert_eq!(Vec::from_iter(exclusions), [(1, dahl, 450), (2, birch, 100), (3, alder, 600)]);
    assert_eq!(resolution.rolled, [RolledTrade { trade_index: 3, cause: RollCause::BuyerCash }]);
    assert_eq!(resolution.shortfalls[usize::from(dahl)], [(AssetId::CASH, 450)]);

    let sent = resolution.transfers.iter().zip(0..).flat_map(|(transfers, sender)| {
        let debits = transfers.iter().filter(|transfer| transfer.amount < 0);
        debits.map(move |debit| (debit.asset.0, sender, debit.counterparty.0, -debit.amount))
    });
    let expected = [
        (bond, alder, cedar, 100),
        (share, birch, dahl, 20),
        (CASH, cedar, alder, 300),
        (share, cedar, alder, 50),
        (CASH, dahl, birch, 150),
        (CASH, dahl, alder, 100),
    ];
    assert_eq!(Vec::from_iter(sent), expected);

    problem.readmission = Readmission::Disabled;
    assert_eq!(problem.resolve_checked().counts.settled_count, 0);
}
