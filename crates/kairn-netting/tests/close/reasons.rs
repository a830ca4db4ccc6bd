use kairn_netting::close::{Blocker, MemberFunding, Shortfall, explain_rolls};
use kairn_protocol::{AssetId, MemberId, RollReason, Trade};

const BOND: AssetId = AssetId(1);

/// Member 0 has 1,000 in cash, of which its caps allow 100, and 30 bonds.
fn get_balance_and_cover(asset: AssetId) -> (u64, u64) {
    if asset == AssetId::CASH { (1000, 100) } else { (30, 30) }
}

const FUNDING: MemberFunding = MemberFunding {
    member: MemberId(0),
    get_balance_and_cover: &get_balance_and_cover,
    is_unanswered: false,
    staying_out_for: None,
};

fn create_trade(seller: u16, quantity: u64, amount: u64) -> Trade {
    let (buyer, seller) = (MemberId(1 - seller), MemberId(seller));
    Trade { quantity, amount, instrument: BOND, buyer, seller, ..Trade::default() }
}

#[test]
fn each_trade_gets_the_reason_of_its_own_blocker() {
    let (sale, purchase, large_purchase) =
        (create_trade(0, 50, 10), create_trade(1, 5, 400), create_trade(1, 5, 1001));
    let trades = [
        (&sale, Blocker::Securities),
        (&purchase, Blocker::Cash),
        (&large_purchase, Blocker::Cash),
        (&sale, Blocker::Cash),
        (&purchase, Blocker::Securities),
    ];
    let explanation = explain_rolls(&FUNDING, trades);
    use RollReason::*;
    assert_eq!(
        explanation.reasons,
        [OwnSecurities, OwnNotAuthorised, OwnCash, CounterpartyCash, CounterpartySecurities]
    );
    let cash = Shortfall { asset: AssetId::CASH, cover: 1301, balance: 401 };
    assert_eq!(explanation.shortfalls, [cash, Shortfall { asset: BOND, cover: 20, balance: 20 }]);

    let explanation = explain_rolls(&MemberFunding { is_unanswered: true, ..FUNDING }, trades);
    assert_eq!(explanation.reasons[..3], [OwnSecurities, OwnNoAnswer, OwnCash]);
}

#[test]
fn covered_purchase_of_a_member_that_stayed_out_names_the_asset_that_it_lacked() {
    let funding = MemberFunding { staying_out_for: Some(BOND), ..FUNDING };
    let explanation = explain_rolls(&funding, [(&create_trade(1, 5, 100), Blocker::Cash)]);
    assert_eq!(
        (explanation.reasons, explanation.shortfalls),
        (vec![RollReason::OwnSecurities], vec![])
    );
}
